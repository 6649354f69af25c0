//! Backtests on a node whose clock is not the store's.

use std::time::Duration;

use object_store::ObjectStoreExt;
use serde_json::json;
use spoor_lab::harness::{Cluster, Setup, bucket};
use spoor_lab::store::{Args, Server};
use spoor_model::Environment;

use crate::{request, setup};

#[tokio::test(flavor = "multi_thread")]
async fn a_backtest_goes_by_the_stores_clock() {
    let scratch = tempfile::tempdir().unwrap();
    let args = Args { clock_ahead: -3 * 3_600, ..Args::local(scratch.path().join("store")) };
    let store = Server::start(args).await.unwrap();
    let line = |user, hours_ago| json!({"time": Environment::system().now().minus(Duration::from_hours(hours_ago)), "user": user});
    let log = format!("{}\n{}\n", line("over", 6), line("open", 3));
    bucket(&store.endpoint(), "logs").unwrap().put(&"app/a.json".into(), log.into()).await.unwrap();
    let setup =
        Setup { s3_endpoint: Some(store.endpoint()), index: "s3://index/a".into(), ..setup(scratch.path()) };
    let cluster = Cluster::start(setup, 1).await.unwrap();
    cluster.add_source("logs", "s3://logs/app").await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    let rule = json!({"text": "id: r\nwindow: 1h\nquery: 'user=* | count by user | where count < 3'\n"});
    let (_, found) = request(cluster.nodes[0].client.url(), None, "POST /api/v1/backtests", rule).await;
    assert!(found.contains(r#"{"user":"over"}"#) && !found.contains(r#"{"user":"open"}"#), "{found}");
}
