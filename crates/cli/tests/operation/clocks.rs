//! Deadlines go by the store's clock, however wrong a node's own is.

use std::time::Duration;

use serde_json::{Value, json};
use spoor_lab::harness::{Cluster, Setup, wait_for};
use spoor_lab::store::{Args, Server};

use crate::access::create_token;
use crate::{add_log, add_rules, setup};

const DAY: i64 = 86_400;

async fn deadlines_with_store_ahead(clock_ahead: i64) {
    let scratch = tempfile::tempdir().unwrap();
    let store =
        Server::start(Args { clock_ahead, ..Args::local(scratch.path().join("store")) }).await.unwrap();
    let (index, s3_endpoint) = ("s3://index/spoor".into(), Some(store.endpoint()));
    let cluster = Cluster::start(Setup { index, s3_endpoint, ..setup(scratch.path()) }, 1).await.unwrap();
    add_rules(&cluster, "id: any\nquery: intruder").await;
    add_log(&cluster, "web", "2020-03-01T00:00:00Z intruder ip=10.9.9.9\n").await;
    cluster.wait_until_indexed().await.unwrap();
    let client = cluster.client(0);
    let post = async |call: &str, request| {
        serde_json::from_slice::<Value>(&client.post(call, &request).await.unwrap()).unwrap()
    };
    let assert_in_a_day = |end: &Value| {
        let end: jiff::Timestamp = end.as_str().unwrap().parse().unwrap();
        let left = end.duration_since(jiff::Timestamp::now()).as_secs() - clock_ahead;
        assert!((DAY - 600..DAY + 600).contains(&left), "{end}");
    };

    // A date that is too late would hide from a restore's operator which changes are lost.
    let backup = cluster.run(&["backup", "s3://backup/spoor", "--json"]).await.unwrap();
    let taken_at: jiff::Timestamp =
        serde_json::from_str::<Value>(&backup).unwrap()["taken_at"].as_str().unwrap().parse().unwrap();
    assert_in_a_day(&json!(taken_at + Duration::from_hours(24)));

    let job = post("jobs", json!({ "query": "intruder" })).await;
    assert_in_a_day(&job["expires_at"]);
    cluster.run(&["query", "result", job["id"].as_str().unwrap()]).await.unwrap();

    let alert = async || Ok(client.get("alerts").await?.into_iter().find(|it| it["rule"] == "any"));
    let alert = wait_for("the alert", Duration::from_secs(120), alert).await.unwrap();
    let id = alert["id"].as_str().unwrap();
    cluster.run(&["alerts", "except", id, "--field=ip", "--expires=1d"]).await.unwrap();
    let rules = client.get("rules").await.unwrap();
    assert_in_a_day(rules.iter().find_map(|it| it.get("expires")).unwrap());

    let token = create_token(&cluster, &["ada", "--role=admin", "--expires=1d"]).await;
    let tokens = client.clone().with_token(Some(token)).get("tokens").await.unwrap();
    assert_in_a_day(&tokens[0]["expires_at"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fast_node_dates_and_judges_jobs_exceptions_and_tokens_by_the_store() {
    deadlines_with_store_ahead(-2 * DAY).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_a_slow_one() {
    deadlines_with_store_ahead(2 * DAY).await;
}
