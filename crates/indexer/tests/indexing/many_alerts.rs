//! One line with very many alerts.

use std::io::Cursor;

use futures::TryStreamExt;
use spoor_catalog::SIXTH;
use spoor_lists::Update;
use spoor_model::TimeRange;

use crate::cluster::{Cluster, eventually};

/// Gives the sizes of the batches once a line with so many entries of a watched list and so much else has alerted.
async fn batches_of_line(cluster: &Cluster, entries: usize, bulk: u64) -> Vec<u64> {
    let (node, source) = (cluster.node(), cluster.add_source().await);
    let addresses = Vec::from_iter((0..entries).map(|at| format!("100.64.{}.{}", at / 200, at % 200 + 1)));
    let update = Update { name: "feed".into(), watch: Some(true), is_confirmed: true, ..Update::default() };
    node.alerts.rules().lists().update(&update, Cursor::new(addresses.join("\n"))).await.unwrap();
    let word = |at: u64| format!(" {:016x}", xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()));
    let line = format!("blocked {}{}\n", addresses.join(" "), String::from_iter((0..bulk / 17).map(word)));
    cluster.put("a.log", line.clone()).await;
    eventually(async || cluster.files_indexed().await == 1).await;
    node.indexer.reindex(source.id, TimeRange::ALL).await.unwrap();
    eventually(async || node.catalog.latest().source(source.id).unwrap().reindexing.is_counted()).await;
    cluster.settle().await;

    let alerts = node.alerts.list(Default::default()).await.unwrap();
    let whole: Vec<_> = alerts.map_ok(|it| it.raw == line.trim_end()).try_collect().await.unwrap();
    assert_eq!(whole, vec![true; entries]);
    cluster.index.list(Some(&"alerts".into())).map_ok(|it| it.size).try_collect().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_with_many_indicators_is_stored_once() {
    let sizes = batches_of_line(&Cluster::of(1).await, 1_000, 200_000).await;
    assert!(matches!(sizes[..], [..200_000]), "{sizes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn before_format_7_its_alerts_go_on_their_way_whenever_they_fill_a_batch() {
    let mut cluster = Cluster::of(0).await;
    cluster.catalog_config.latest_format = SIXTH;
    cluster.add_node(|_| {}).await;
    let sizes = batches_of_line(&cluster, 100, 1_000_000).await;
    assert!(sizes.len() > 1 && sizes.iter().all(|it| *it < 32 << 20), "{sizes:?}");
}
