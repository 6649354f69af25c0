//! Random `parse`, `eval`, `delta` and `stats` pipelines give the tables that DuckDB gives for the same in SQL.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::python;

/// DuckDB divides and interpolates in binary floats. Spoor's exactness is tested in `spoor-query`.
fn are_alike(ours: &Value, theirs: &Value) -> bool {
    let number = ours.as_f64().or_else(|| ours.as_str()?.parse().ok());
    match (number, theirs.as_f64()) {
        (Some(ours), Some(theirs)) => (ours - theirs).abs() <= 1e-9 * theirs.abs().max(1.0),
        _ => ours == theirs,
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SPOOR_TEST_PYTHON, with duckdb"]
async fn computed_tables_equal_duckdbs() {
    let scratch = tempfile::tempdir().unwrap();
    python::run("formulas.py", [scratch.path()]).await;
    let expected: BTreeMap<String, Vec<Vec<Value>>> =
        serde_json::from_slice(&std::fs::read(scratch.path().join("expected.json")).unwrap()).unwrap();
    assert!(expected.values().map(Vec::len).sum::<usize>() > 1000);
    let cluster = python::node_on_logs(scratch.path(), "logs").await;
    for (query, rows) in &expected {
        let answer = cluster.client(0).search(query).await.unwrap();
        assert_eq!(answer.summary.status, "complete");
        assert_eq!(answer.rows.len(), rows.len(), "{query}");
        for (ours, theirs) in answer.rows.iter().zip(rows) {
            let cells = ours.as_object().unwrap().values();
            assert!(
                cells.len() == theirs.len() && cells.zip(theirs).all(|(a, b)| are_alike(a, b)),
                "{query}\n{ours}\n{theirs:?}"
            );
        }
    }
}
