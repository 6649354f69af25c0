//! A queue that fails now and then, or that a failing source shares with a sound one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use serde_json::{Value, json};
use spoor_model::SourceSettings;
use spoor_store::Cloud;
use spoor_store::testing::{Broken, Faults, FaultyStore, Verb};

use crate::cluster::{Cluster, LOGS, eventually};

/// A message is its object's key, and never comes back.
#[derive(Default)]
struct Queue {
    waiting: VecDeque<String>,
    deleted: Vec<String>,
    /// Each fails.
    renewals: usize,
    /// The node of each request.
    callers: Vec<String>,
    denied_node: Option<&'static str>,
    /// It refuses what is signed in any other year.
    is_in_2001: bool,
}

impl Queue {
    fn answer(&mut self, node: &str, action: &str, request: &Value) -> (StatusCode, Value) {
        self.callers.push(node.to_owned());
        if self.denied_node == Some(node) {
            return (StatusCode::FORBIDDEN, json!({"__type": "AccessDenied"}));
        }
        let message = |key: String| {
            let event = json!({"Records": [{"s3": {"bucket": {"name": "bucket"}, "object": {"key": key}}}]});
            json!({"ReceiptHandle": key, "Body": event.to_string()})
        };
        match action {
            "AmazonSQS.ReceiveMessage" => {
                (StatusCode::OK, json!({"Messages": Vec::from_iter(self.waiting.pop_front().map(message))}))
            }
            "AmazonSQS.DeleteMessageBatch" => {
                self.deleted.push(request["Entries"][0]["ReceiptHandle"].as_str().unwrap().into());
                (StatusCode::OK, json!({}))
            }
            _ => {
                self.renewals += 1;
                (StatusCode::INTERNAL_SERVER_ERROR, json!({"__type": "InternalFailure"}))
            }
        }
    }
}

async fn with_queue(name: &str, threads: usize) -> (Cluster, Arc<Mutex<Queue>>) {
    start(Cluster::of(0).await, 1, name, threads).await
}

async fn start(
    mut cluster: Cluster,
    nodes: usize,
    name: &str,
    threads: usize,
) -> (Cluster, Arc<Mutex<Queue>>) {
    let (queue, listener) =
        (Arc::<Mutex<Queue>>::default(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (endpoint, served) = (format!("http://{}", listener.local_addr().unwrap()), queue.clone());
    let serve = async move |headers: HeaderMap, body: String| {
        let credential = headers["authorization"].to_str().unwrap().split_once("Credential=").unwrap().1;
        let node = credential.split_once('/').unwrap().0;
        if served.lock().is_in_2001 && !headers["x-amz-date"].as_bytes().starts_with(b"2001") {
            let date = [("date", "Fri, 01 Jun 2001 00:00:00 GMT")];
            return (StatusCode::FORBIDDEN, date, "Signature expired").into_response();
        }
        let (status, reply) =
            served.lock().answer(node, headers["x-amz-target"].to_str().unwrap(), &body.parse().unwrap());
        if reply["Messages"] == json!([]) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        (status, reply.to_string()).into_response()
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(serve)).into_future());
    for node in (0..nodes).map(|number| format!("node{number}")) {
        let secret = ("AWS_SECRET_ACCESS_KEY", "secret");
        let cloud = Cloud::new([("AWS_ENDPOINT_URL", &*endpoint), ("AWS_ACCESS_KEY_ID", &*node), secret]);
        cluster.add_node(|config| (config.cloud, config.threads) = (cloud, threads)).await;
        eventually(async || cluster.node().catalog.owner("any").is_some()).await;
    }
    // Or the first would read the queue too, until it hears of the others.
    eventually(async || cluster.nodes.iter().all(|node| node.catalog.members().len() == nodes)).await;
    // Until the next source is one that the last node discovers.
    for id in (1..).take_while(|id| !cluster.node().catalog.owns(&format!("discovery/{id}"))) {
        let (name, url) = (format!("s{id}"), format!("s3://bucket/s{id}"));
        cluster.node().indexer.add_source(&name, &url, Default::default()).await.unwrap();
    }
    let settings =
        SourceSettings { sqs_queue_url: Some(format!("{endpoint}/1/{name}")), ..Default::default() };
    cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
    cluster.put("sound", "a line\n").await;
    (cluster, queue)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_messages_of_a_source_that_fails_hold_up_no_others() {
    let check = async |name, failing: usize, awaited: &str| {
        let (cluster, queue) = with_queue(name, 2).await;
        cluster.node().indexer.add_source("other", "s3://bucket/other", Default::default()).await.unwrap();
        let broken = Some(Broken { verb: Verb::Get, keys: "other/", after: Duration::ZERO });
        cluster.node().logs.set_faults(Faults { broken, ..Faults::default() });
        queue.lock().waiting.extend((0..failing).map(|n| format!("other/{n}")).chain(["logs/sound".into()]));
        eventually(async || queue.lock().deleted.iter().any(|key| key == awaited)).await;
    };
    // A FIFO queue gives no later message of a group until the first is deleted.
    tokio::join!(check("standard", 1_010, "logs/sound"), check("ordered.fifo", 1, "other/0"));
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_whose_files_wait_hold_up_no_others() {
    let (cluster, queue) = with_queue("standard", 0).await;
    cluster.node().indexer.add_source("other", "s3://bucket/other", Default::default()).await.unwrap();
    for key in (0..1_600).map(|n| format!("other/{n}")) {
        cluster.bucket.put(&key.as_str().into(), "a line\n".into()).await.unwrap();
        queue.lock().waiting.push_back(key);
    }
    queue.lock().waiting.push_back("logs/sound".into());
    eventually(async || queue.lock().waiting.is_empty()).await;
    eventually(async || cluster.node().indexer.status().await.files_pending() == 1_601).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_that_fails_is_tried_again() {
    let (_cluster, queue) = with_queue("standard", 0).await;
    queue.lock().waiting.push_back("logs/sound".into());
    eventually(async || queue.lock().renewals > 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_node_reads_the_queue_for_one_that_it_refuses() {
    let (_cluster, queue) = start(Cluster::of(0).await, 2, "standard", 2).await;
    queue.lock().denied_node = Some("node1");
    queue.lock().waiting.push_back("logs/sound".into());
    eventually(async || !queue.lock().deleted.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_cut_off_from_the_leader_stops_taking_messages() {
    let (cluster, queue) = start(Cluster::of(0).await, 2, "standard", 0).await;
    let has_called = |node| queue.lock().callers.iter().any(|it| it == node);
    eventually(async || has_called("node1")).await;
    cluster.network.isolate("node1");
    let are_one = |callers: &[String; 100]| callers.iter().all(|it| *it == callers[0]);
    let has_moved = || has_called("node0") || cluster.node().catalog.is_leader();
    eventually(async || has_moved() && queue.lock().callers.last_chunk().is_some_and(are_one)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_about_no_known_source_is_kept_until_the_catalog_is_confirmed() {
    let mut cluster = Cluster::of(0).await;
    let index = FaultyStore::new(cluster.index.clone(), 1, Faults::default());
    cluster.index = Arc::new(index.clone());
    let (_cluster, queue) = start(cluster, 1, "standard", 0).await;
    eventually(async || !queue.lock().callers.is_empty()).await;
    index.set_faults(Faults { cut_off: true, ..Faults::default() });
    queue.lock().waiting.push_back("new/a.log".into());
    eventually(async || queue.lock().renewals > 0).await;
    assert!(queue.lock().deleted.is_empty());
    index.set_faults(Faults::default());
    eventually(async || !queue.lock().deleted.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_queue_that_refuses_this_clock_is_read_by_its_own() {
    let (_cluster, queue) = with_queue("standard", 2).await;
    queue.lock().is_in_2001 = true;
    queue.lock().waiting.push_back("logs/sound".into());
    eventually(async || !queue.lock().deleted.is_empty()).await;
}
