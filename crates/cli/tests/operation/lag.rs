//! Lag on real processes, whatever the clocks say.

use std::time::{Duration, Instant};

use object_store::ObjectStoreExt;
use spoor_lab::harness::{Cluster, Node, Setup, bucket, wait_for};
use spoor_lab::store::{Args, Faults, Server};

use crate::setup;

const PATIENCE: Duration = Duration::from_secs(120);

/// A file lands while no node runs, and cannot be read, so it goes on waiting after the restart.
async fn lag_after_an_outage(clock_ahead: i64) {
    let scratch = tempfile::tempdir().unwrap();
    let store =
        Server::start(Args { clock_ahead, ..Args::local(scratch.path().join("store")) }).await.unwrap();
    let mut cluster =
        Cluster::start(Setup { s3_endpoint: Some(store.endpoint()), ..setup(scratch.path()) }, 1)
            .await
            .unwrap();
    cluster.add_source("logs", "s3://logs/app").await.unwrap();
    cluster.wait_until_indexed().await.unwrap();
    cluster.nodes[0].process.terminate().await.unwrap();
    let sent = Instant::now();
    bucket(&store.endpoint(), "logs").unwrap().put(&"app/a.log".into(), "x".into()).await.unwrap();
    let landed = Instant::now();
    tokio::time::sleep(Duration::from_secs(4)).await;
    let fail = async |only: &str| {
        let faults = Faults { error_rate: 1.0, only: Some(only.into()), ..Faults::default() };
        store.admin().set_faults(&faults).await.unwrap();
    };

    fail("logs").await;
    cluster.nodes[0] = Node::start(&cluster.setup).await.unwrap();
    let client = cluster.client(0);
    assert_eq!(client.status().await.unwrap().get("lag_seconds"), Some(&serde_json::Value::Null));
    assert!(cluster.run(&["status"]).await.unwrap().starts_with("lag    not known"));
    let searched = String::from_utf8(cluster.try_run(&["search", "x"]).await.unwrap().stderr).unwrap();
    assert!(searched.contains("indexing lag not known"), "{searched}");
    let (_, metrics) = crate::request(client.url(), None, "GET /metrics", serde_json::Value::Null).await;
    assert!(metrics.contains("spoor_lag_seconds{source=\"logs\"} +Inf\n"), "{metrics}");

    fail("logs/app/a.log").await;
    let known = || async {
        let waited = landed.elapsed().as_secs_f64();
        Ok(client.status().await?["lag_seconds"].as_f64().map(|lag| (waited, lag)))
    };
    let (waited, lag) = wait_for("the lag to be known", PATIENCE, known).await.unwrap();
    // After a restart of all nodes, a file counts from the source's watermark, which is still its start by the store's clock.
    let (now, since_sent) = (jiff::Timestamp::now(), sent.elapsed().as_secs_f64());
    let sources = cluster.run(&["source", "list", "-ojsonl"]).await.unwrap();
    let source: serde_json::Value =
        serde_json::from_str(sources.lines().find(|it| it.contains("s3://logs/app")).unwrap()).unwrap();
    let watermark: jiff::Timestamp = source["added_at"].as_str().unwrap().parse().unwrap();
    let since_watermark = now.duration_since(watermark).as_secs_f64() + clock_ahead as f64;
    let most = (since_sent + 3.0).max(since_watermark + 2.0);
    assert!(waited - 1.0 < lag && lag < most, "{lag} after {waited}");
}

#[tokio::test(flavor = "multi_thread")]
async fn after_an_outage_lag_is_first_not_known_and_then_right_by_any_clock() {
    futures::future::join_all([0, 300, -2 * 86_400].map(lag_after_an_outage)).await;
}
