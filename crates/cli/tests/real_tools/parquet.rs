//! Parquet that pyarrow and DuckDB wrote gives the rows and the answers that DuckDB reads from it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde_json::Value;

use crate::python;

#[derive(Deserialize)]
struct Expected {
    rows: BTreeMap<String, Vec<Value>>,
    searches: BTreeMap<String, BTreeSet<(String, u64)>>,
    aggregates: BTreeMap<String, Vec<Value>>,
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_PYTHON, with pyarrow and duckdb"]
async fn rows_and_answers_equal_duckdbs() {
    let scratch = tempfile::tempdir().unwrap();
    let path = |name| scratch.path().join(name).display().to_string();
    python::run("parquet_tables.py", [scratch.path()]).await;
    let expected: Expected = serde_json::from_slice(&std::fs::read(path("expected.json")).unwrap()).unwrap();
    let cluster = python::node_on_logs(scratch.path(), "lake").await;
    let client = cluster.client(0);

    let all = client.search("*").await.unwrap();
    assert_eq!(all.complete_lines().unwrap().len(), expected.rows.values().flatten().count());
    for line in all.lines {
        let row = &expected.rows[&line.file][line.record as usize - 1];
        assert_eq!(&line.raw.parse::<Value>().unwrap(), row, "{} {}", line.file, line.record);
        assert_eq!(line.time.to_string(), row["time"], "{}", line.file);
    }
    for (query, rows) in &expected.searches {
        let found = client.search(query).await.unwrap().complete_lines().unwrap();
        assert!(!rows.is_empty(), "{query}");
        assert_eq!(
            &BTreeSet::from_iter(found.into_iter().map(|(_, file, row)| (file, row))),
            rows,
            "{query}"
        );
    }
    let sorted = |rows: &[Value]| BTreeSet::from_iter(rows.iter().map(Value::to_string));
    for (query, rows) in &expected.aggregates {
        assert_eq!(sorted(&client.search(query).await.unwrap().rows), sorted(rows), "{query}");
    }
    let swept = client.sweep(&["10.0.3.7".into()]).await.unwrap();
    assert_eq!(swept.rows[0]["count"], expected.searches["10.0.3.7"].len());
}
