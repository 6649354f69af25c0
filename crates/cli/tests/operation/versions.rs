//! A key whose overwritten version stays searchable beside the next.

use serde_json::{Value, json};

use crate::stored::Site;
use crate::{add_rules, request};

fn log(lines: &[(u32, &str)]) -> String {
    let line =
        |(minute, id): &(u32, &str)| json!({ "time": format!("2026-03-01T00:0{minute}:00Z"), "id": id });
    lines.iter().map(|it| format!("{}\n", line(it))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_of_two_versions_in_one_second_are_all_paged_and_counted() {
    let site = Site::new().await;
    let cluster = site.start().await;
    cluster.run(&["source", "add", "app", "s3://site/app", "--copy=always"]).await.unwrap();
    for lines in [[(0, "a"), (1, "b"), (1, "same"), (1, "c")], [(1, "d"), (1, "e"), (1, "same"), (2, "f")]] {
        site.put("app/latest.json", log(&lines)).await;
        cluster.wait_until_indexed().await.unwrap();
    }
    let ask = async |request: Value| cluster.client(0).search_with(&request).await.unwrap();
    let whole = Vec::from_iter(ask(json!({ "query": "*" })).await.lines.into_iter().map(|line| line.raw));
    assert_eq!(whole.len(), 8);
    for limit in 1..=4 {
        let (mut paged, mut cursor) = (Vec::new(), None);
        while paged.is_empty() || cursor.is_some() {
            let page = ask(json!({ "query": "*", "limit": limit, "cursor": cursor })).await;
            paged.extend(page.lines.into_iter().map(|line| line.raw));
            cursor = page.summary.cursor;
        }
        assert_eq!(paged, whole, "in pages of {limit}");
    }

    add_rules(&cluster, "id: twice\nquery: 'id=same | count by id | where count >= 2'\nwindow: 5m\n").await;
    let found = cluster.run(&["rule", "backtest", "twice", "--from=2026-03-01", "-ojsonl"]).await.unwrap();
    assert!(found.contains("latest.json"), "{found}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backtest_and_a_context_take_two_versions_for_two_files() {
    let site = Site::new().await;
    let cluster = site.start().await;
    cluster.run(&["source", "add", "app", "s3://site/app", "--copy=always"]).await.unwrap();
    let old = [(0, "a"), (1, "fail"), (1, "neighbour"), (1, "lock")];
    for lines in [&old[..], &[(1, "d"), (1, "success"), (2, "f")]] {
        site.put("app/latest.json", log(lines)).await;
        cluster.wait_until_indexed().await.unwrap();
    }
    let bases = ["fail", "lock", "success"].map(|id| format!("id: {id}\nquery: id={id}\n---\n")).concat();
    let rules = "id: steps\ncorrelation: {type: temporal_ordered, rules: [lock, success], timespan: 5m}\n---\n\
        id: both\ncorrelation: {type: event_count, rules: [fail, success], timespan: 5m, condition: {gte: 2}}\n";
    add_rules(&cluster, &(bases + rules)).await;
    let mut found = Vec::new();
    for rule in ["steps", "both"] {
        let rows = cluster.run(&["rule", "backtest", rule, "--from=2026-03-01", "-ojsonl"]).await.unwrap();
        found.push(rows.contains("latest.json"));
    }
    for record in [2, 4] {
        let asked = json!({
            "source": "app", "file": "latest.json", "record": record,
            "time": "2026-03-01T00:01:00Z", "raw": log(&old[record - 1..record]).trim(),
        });
        let (status, text) = request(cluster.client(0).url(), None, "POST /api/v1/context", asked).await;
        found.push(status == 200 && text.contains("neighbour") && !text.contains("success"));
    }
    assert_eq!(found, [true; 4]);
}
