//! Lines that are long, or have many alerts.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use spoor_alerts::{AlertFilter, DestinationKind, batch_is_corrupt};
use spoor_catalog::SIXTH;
use spoor_model::ObjectKind;

use crate::erasure::erase;
use crate::fixture::{Cluster, DATED_LOG, Node, seconds, word_rule};

const RULES: usize = 40;

/// It meets every rule, and compresses to half.
fn line(name: &str, bytes: usize) -> String {
    let mut random = StdRng::seed_from_u64(name.bytes().map(u64::from).sum());
    let words = String::from_iter((0..RULES).map(|at| format!("w{at}x ")));
    let bulk = String::from_iter((0..bytes / 9).map(|_| format!(" {:08x}", random.random::<u32>())));
    format!("2026-05-28T20:00:00Z {name} {words}{bulk}\n")
}

async fn with_rules(cluster: &Cluster) -> Node {
    let node = cluster.start("a").await;
    node.add_rules((0..RULES).map(|at| word_rule(&format!("w{at}x")))).await;
    node
}

/// The key and bytes of the first batch.
async fn batch(cluster: &Cluster, node: &Node) -> (String, Vec<u8>) {
    let batch = node.catalog.ledger().alert_batches(0).try_next().await.unwrap().unwrap();
    let key = batch.meta.object.key(ObjectKind::Alerts);
    let bytes = cluster.bucket.get(&key.as_str().into()).await.unwrap().bytes().await.unwrap();
    (key, bytes.into())
}

async fn shown(node: &Node) -> Vec<(u64, String)> {
    let alerts = node.list(AlertFilter { no_wait: true, ..Default::default() }).await;
    let mut lines = Vec::from_iter(alerts.iter().map(|it| (it.record, format!("{}\n", it.raw))));
    lines.sort();
    lines
}

fn for_each_rule(lines: &[String]) -> Vec<(u64, String)> {
    (1..).zip(lines).flat_map(|(record, line)| vec![(record, line.clone()); RULES]).collect()
}

#[tokio::test(start_paused = true)]
async fn a_line_is_stored_once_and_each_of_its_alerts_shows_it() {
    let cluster = Cluster::new(1);
    let node = with_rules(&cluster).await;
    node.add_destination("hook", DestinationKind::Webhook).await;
    // The equal ones are numbered, which writes the batch anew.
    let lines = [("ann", 300_000), ("bob", 0), ("ann", 300_000), ("cy", 20_000), ("dee", 100_000)];
    let lines = lines.map(|(name, bytes)| line(name, bytes));
    node.land(DATED_LOG, &lines.concat()).await;
    let (_, bytes) = batch(&cluster, &node).await;
    assert!(bytes.len() < 300_000 && !batch_is_corrupt(&bytes), "{} bytes", bytes.len());
    assert!(shown(&node).await == for_each_rule(&lines));

    seconds(30.0).await;
    let alerts = node.list(AlertFilter::default()).await;
    for alert in &alerts[..lines.len()] {
        assert!(node.alerts.find(&alert.id, AlertFilter::default()).await.unwrap().unwrap().raw == alert.raw);
    }
    assert_eq!(node.drained("hook").await.delivered, 5 * RULES as u64);
    assert_eq!(BTreeSet::from_iter(cluster.receiver.ids("hook")).len(), 5 * RULES);
    let sent = cluster.receiver.requests("hook");
    assert!(sent.iter().all(|it| it.body["data"]["alerts"][0]["raw"] == lines[0][..400]));

    node.land(DATED_LOG, &lines.concat()).await;
    assert_eq!(node.all_ids().await.len(), 5 * RULES, "its lines are known to have alerted");
}

#[tokio::test(start_paused = true)]
async fn each_section_has_its_own_lines_while_format_6_is_in_force() {
    let mut cluster = Cluster::new(1);
    cluster.catalog_config.latest_format = SIXTH;
    let (old, lines) = (with_rules(&cluster).await, [line("ann", 100_000)]);
    old.land("a.log", &lines[0]).await;
    assert!(batch(&cluster, &old).await.1.len() > RULES * 40_000);
    let node = cluster.upgrade(&old).await;
    node.land("a.log", &lines[0]).await;
    assert!(shown(&node).await == for_each_rule(&lines));
}

#[tokio::test(start_paused = true)]
async fn an_erased_line_leaves_its_page_and_the_others_stay() {
    let cluster = Cluster::new(1);
    let node = with_rules(&cluster).await;
    let mut lines = ["ann", "hunter2", "bob", "cy"].map(|name| line(name, 70_000));
    node.land("a.log", &lines.concat()).await;
    erase(&node, "a.log", &lines.concat().replace(&lines[1], "")).await;
    lines[1] = "(erased)\n".to_owned();
    assert!(shown(&node).await == for_each_rule(&lines));
    let text = zstd::decode_all(&batch(&cluster, &node).await.1[..]).unwrap();
    assert!(text.len() < 250_000 && !String::from_utf8_lossy(&text).contains("hunter2"));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_page_costs_only_the_sections_that_need_it() {
    let cluster = Cluster::new(1);
    let node = with_rules(&cluster).await;
    node.add_rules([word_rule("evil")]).await;
    let text = line("ann", 100_000) + "2026-05-28T20:00:00Z evil\n";
    node.land("a.log", &text).await;
    let ids = node.all_ids().await;
    let change = |mut bytes: Vec<u8>| {
        bytes[1_000] ^= 1;
        Some(bytes)
    };
    cluster.damage(&batch(&cluster, &node).await.0, change).await;
    let alerts = node.list(AlertFilter::default()).await;
    assert!(alerts.iter().all(|it| it.unreadable == (it.rule != "evil")));
    node.land("a.log", &text).await;
    assert_eq!(node.all_ids().await, ids);
}

#[tokio::test(start_paused = true)]
async fn a_listing_holds_few_of_the_long_lines_that_are_small_in_the_store() {
    let node = Cluster::new(1).start("a").await;
    node.add_rules([word_rule("evil")]).await;
    for number in 0..12 {
        node.land(&format!("{number}.log"), &format!("evil {}\n", " ".repeat(6 << 20) + ".")).await;
    }
    let listing = node.alerts.list_within(AlertFilter::default(), |bytes| bytes < 20 << 20).await.unwrap();
    let slowly = listing.then(async |alert| {
        seconds(1.0).await;
        alert.map(|it| it.raw.len() >> 20)
    });
    assert_eq!(slowly.try_collect::<Vec<_>>().await, Ok(vec![6; 12]));
}

#[tokio::test(start_paused = true)]
async fn the_alerts_of_counting_rules_share_their_line_too() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    let rule = |at| format!("id: r{at}\nwindow: 1h\nquery: 'w{at}x | count | where count >= 1'\n");
    node.add_rules((0..RULES).map(rule)).await;
    let lines = [line("ann", 100_000)];
    node.land("a.log", &lines[0]).await;
    seconds(60.0).await;
    assert!(shown(&node).await == for_each_rule(&lines));
    let sizes = cluster.bucket.list(Some(&"alerts".into())).map_ok(|it| it.size);
    let sizes: Vec<_> = sizes.try_collect().await.unwrap();
    assert!(sizes.iter().sum::<u64>() < 200_000, "{sizes:?}");
}
