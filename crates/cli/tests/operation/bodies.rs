use serde_json::json;
use spoor_lab::harness::Cluster;

use crate::{add_log, request, setup};

#[tokio::test]
async fn a_request_of_millions_of_items_is_refused_before_it_is_parsed() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "web", "2026-03-01T00:00:00Z 10.1.2.3\n").await;
    let (server, many) = (cluster.client(0).url(), json!(vec!["web"; 1_000_001]));
    for (call, body) in [
        ("POST /api/v1/search", json!({ "query": "x", "sources": many })),
        ("POST /api/v1/explain", json!({ "query": "x", "sources": many })),
        ("POST /api/v1/outline", json!({ "query": "x", "sources": many })),
        ("POST /api/v1/sweep", json!({ "indicators": many })),
        ("POST /api/v1/sweep", json!({ "indicators": ["10.1.2.3"], "sources": many })),
        ("POST /api/v1/backtests", json!({ "text": "id: a\nquery: x", "sources": many })),
        ("POST /api/v1/rules", json!({ "files": [], "replace": many })),
        ("POST /api/v1/sources/web/dismissals", json!({ "files": many })),
        ("PATCH /api/v1/sources/web", json!({ "exclude": vec![json!({ "a": [0] }); 400_000] })),
    ] {
        let (status, text) = request(server, None, call, body).await;
        assert!(status == 400 && text.contains("at most 1000000 values"), "{call}: {status} {text:.200}");
    }
    let repeats = json!({ "indicators": vec!["10.1.2.3"; 200_000] });
    assert_eq!(request(server, None, "POST /api/v1/sweep", repeats).await.0, 200);
    let no_list = json!({ "query": "x", "sources": null });
    assert_eq!(request(server, None, "POST /api/v1/search", no_list).await.0, 200);
}

#[tokio::test]
async fn an_empty_list_of_sources_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(setup(scratch.path()), 1).await.unwrap();
    add_log(&cluster, "web", "2026-03-01T00:00:00Z 10.1.2.3\n").await;
    for (call, body) in [
        ("POST /api/v1/search", json!({ "query": "10.1.2.3", "sources": [] })),
        ("POST /api/v1/explain", json!({ "query": "10.1.2.3", "sources": [] })),
        ("POST /api/v1/sweep", json!({ "indicators": ["10.1.2.3"], "sources": [] })),
        ("POST /api/v1/backtests", json!({ "text": "id: a\nquery: 10.1.2.3", "sources": [] })),
    ] {
        let (status, text) = request(cluster.client(0).url(), None, call, body).await;
        assert!(status == 400 && text.contains("`sources` is empty"), "{call}: {status} {text}");
    }
}

#[tokio::test]
async fn a_body_that_no_idle_node_could_hold_is_not_worth_retrying() {
    let scratch = tempfile::tempdir().unwrap();
    let mut setup = crate::setup(scratch.path());
    setup.node_args.push("--search-memory=64MiB".into());
    let cluster = Cluster::start(setup, 1).await.unwrap();
    // It passes the bound only with its last bytes, so that the refusal does not cut off the upload.
    let list = json!({ "list": "a".repeat((16 << 20) - 10) });
    let (status, refusal) = crate::request(cluster.client(0).url(), None, "POST /api/v1/sweep", list).await;
    assert_eq!(status, 422, "{refusal}");
}
