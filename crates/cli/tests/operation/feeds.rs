//! Clients that follow the alerts.

use std::time::Duration;

use spoor_lab::harness::{Cluster, Node, wait_for};

use crate::access::create_token;
use crate::{http, setup};

#[tokio::test(flavor = "multi_thread")]
async fn feeds_take_a_quarter_of_a_nodes_descriptors_and_more_are_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let setup = setup(scratch.path());
    let mut limited = spoor_lab::harness::Setup { spoor: "sh".into(), ..setup.clone() }.command();
    limited.args(["-c", r#"ulimit -n 512 && exec "$0" "$@""#]).arg(&setup.spoor);
    let node = Node::start_as(limited, &setup).await.unwrap();
    let client = http().tls_certs_only([]).build().unwrap();
    let cluster = Cluster { setup, nodes: vec![node] };
    let first = create_token(&cluster, &["ada", "--role=admin"]).await;
    let second = create_token(&cluster, &["bo", "--token", &first]).await;
    let url = format!("{}/api/v1/alerts?follow=true", cluster.client(0).url());
    let follow_as = |token| client.get(&url).bearer_auth(token).send();
    let follow = || follow_as(&second);

    // One caller leaves a quarter of them to others.
    let mut feeds = Vec::new();
    for (token, places) in [(&first, 96), (&second, 32)] {
        for _ in 0..places {
            feeds.push(follow_as(token).await.unwrap().error_for_status().unwrap());
        }
        assert_eq!(follow_as(token).await.unwrap().status(), 429);
    }
    let reader = cluster.client(0).clone().with_token(Some(second.clone()));
    assert!(reader.get("alerts").await.unwrap().is_empty());

    feeds.pop();
    let is_taken = || async { Ok(follow().await?.status().is_success().then_some(())) };
    wait_for("a closed feed to make room", Duration::from_secs(120), is_taken).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_ends_when_its_node_has_lost_the_catalog() {
    let scratch = tempfile::tempdir().unwrap();
    let node = Node::start(&setup(scratch.path())).await.unwrap();
    let client = http().tls_certs_only([]).build().unwrap();
    let feed = client.get(format!("{}/api/v1/alerts?follow=true", node.client.url())).send();
    let feed = feed.await.unwrap().error_for_status().unwrap();
    let head = scratch.path().join("index/catalog/head");
    let keep_damaged = async {
        loop {
            std::fs::write(&head, "no head").unwrap();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        text = feed.text() => assert!(text.ok().is_none_or(|text| text.contains("the catalog does not answer"))),
        _ = tokio::time::timeout(Duration::from_secs(120), keep_damaged) => panic!("the feed stays silent"),
    }
}
