//! A large new file on several nodes at once.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use spoor_indexer::Config;
use spoor_store::testing::Faults;

use crate::cluster::{Cluster, eventually, gzip, lines};

const LINES: u64 = 6_000;
const LINES_PER_ALERT: usize = 500;

async fn three_nodes(configure: fn(usize, &mut Config)) -> Cluster {
    with_three_nodes(Cluster::of(0).await, configure).await
}

async fn with_three_nodes(mut cluster: Cluster, configure: fn(usize, &mut Config)) -> Cluster {
    for number in 0..3 {
        let one_thread = |config: &mut Config| {
            (config.threads, config.file_work_per_thread) = (1, 1);
            configure(number, config);
        };
        cluster.add_node(one_thread).await;
    }
    cluster.add_rule("evil").await;
    cluster.add_source().await;
    eventually(async || cluster.nodes.iter().all(|node| node.catalog.members().len() == 3)).await;
    cluster.settle().await;
    cluster
}

fn text() -> String {
    let line = |n| {
        let word = if n % LINES_PER_ALERT as u64 == 0 { "evil" } else { "fine" };
        format!("2026-03-01T10:00:00Z {word} {n:<1000}\n")
    };
    (0..LINES).map(line).collect()
}

async fn land(cluster: &Cluster, bytes: impl Into<Vec<u8>>) {
    cluster.put("large.gz", bytes).await;
    cluster.node().indexer.notify(br#"{"s3Bucket":"bucket","s3ObjectKey":["logs/large.gz"]}"#).await.unwrap();
}

/// Gives the number of segments.
async fn land_and_check(cluster: &Cluster) -> usize {
    land(cluster, text()).await;
    check(cluster).await
}

async fn check(cluster: &Cluster) -> usize {
    eventually(async || cluster.files_indexed().await == 1).await;
    let alerts = (1..=LINES).step_by(LINES_PER_ALERT).map(|record| ("large.gz".to_owned(), record, false));
    assert_eq!(cluster.alerts().await, Vec::from_iter(alerts));
    assert_eq!(cluster.ledger().await["large.gz"], Ok(LINES));
    assert_eq!(cluster.records_in_segments(), LINES);
    cluster.node().catalog.latest().segments().count()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_line_is_in_one_stripe_and_alerts_once() {
    let cluster = three_nodes(|_, _| {}).await;
    assert_eq!(land_and_check(&cluster).await, 3);
    assert!(cluster.nodes.iter().all(|node| node.logs.reads() > 2), "each node has read the file");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partner_whose_reads_hang_holds_nothing_up() {
    let cluster = three_nodes(|_, _| {}).await;
    let stalled = Faults { stall_rate: 1.0, stall: Duration::from_secs(3_600), ..Faults::default() };
    let discovers =
        |number: &usize| cluster.nodes[*number].catalog.owns(&format!("discovery/{}", source(&cluster)));
    cluster.nodes[(0..3).rfind(|number| !discovers(number)).unwrap()].logs.set_faults(stalled);
    land_and_check(&cluster).await;
}

fn source(cluster: &Cluster) -> u32 {
    cluster.node().catalog.latest().sources().next().unwrap().source.id.0
}

#[tokio::test(flavor = "multi_thread")]
async fn stripes_that_were_cut_differently_are_not_put_together() {
    let cluster = three_nodes(|number, config| config.block_bytes = 16_384 << number).await;
    assert_eq!(land_and_check(&cluster).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_or_a_partner_that_dies_midway_loses_and_doubles_nothing() {
    for kills_holder in [true, false] {
        let mut cluster = three_nodes(|_, _| {}).await;
        let slow = Faults { read_latency: Duration::from_millis(500), ..Faults::default() };
        cluster.nodes.iter().for_each(|node| node.logs.set_faults(slow));
        land(&cluster, text()).await;
        eventually(async || cluster.nodes.iter().any(|node| node.indexer.has_work())).await;
        let victim = cluster.nodes.iter().position(|node| node.indexer.has_work() == kills_holder).unwrap();
        cluster.kill(victim);
        cluster.nodes.remove(victim);
        check(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_cut_short_or_has_a_huge_line_ends_as_on_one_node() {
    let whole = gzip(&format!("evil\n{}evil\n", lines(200_000)));
    let with_huge_line = gzip(&format!("{}{}\n", text(), "x".repeat(70 << 20)));
    for bytes in [&whole[..whole.len() * 3 / 4], &with_huge_line[..]] {
        let mut outcomes = Vec::new();
        for configure in
            [|_, _: &mut Config| {}, |_, config: &mut Config| config.file_work_per_thread = u64::MAX]
        {
            let cluster = three_nodes(configure).await;
            land(&cluster, bytes).await;
            cluster.settle().await;
            outcomes.push((cluster.ledger().await, cluster.alerts().await, cluster.records_in_segments()));
        }
        assert_eq!(outcomes[0], outcomes[1]);
        assert!(!outcomes[0].1.is_empty());
    }
}

/// Each block has the same line, whose alerts differ only in their numbers.
#[tokio::test(flavor = "multi_thread")]
async fn equal_lines_in_different_stripes_get_the_ids_that_one_node_gives_them() {
    let block =
        format!("2026-03-01T10:00:00Z evil\n{}", format!("2026-03-01T10:00:00Z {:1000}x\n", "").repeat(500));
    let mut outcomes = Vec::new();
    for configure in [|_, _: &mut Config| {}, |_, config: &mut Config| config.file_work_per_thread = u64::MAX]
    {
        let cluster = three_nodes(configure).await;
        land(&cluster, block.repeat(12)).await;
        eventually(async || cluster.files_indexed().await == 1).await;
        let segments = cluster.node().catalog.latest().segments().count();
        let alerts = cluster.node().alerts.list(Default::default()).await.unwrap();
        let ids: BTreeSet<_> = alerts.map_ok(|it| it.id.to_string()).try_collect().await.unwrap();
        outcomes.push((segments, ids));
    }
    assert_eq!((outcomes[0].0, outcomes[1].0, outcomes[0].1.len()), (3, 1, 12));
    assert_eq!(outcomes[0].1, outcomes[1].1);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_file_is_shared_while_a_node_of_the_last_release_may_be_among_them() {
    let mut cluster = Cluster::of(0).await;
    cluster.catalog_config.latest_format = spoor_catalog::FIFTH;
    assert_eq!(land_and_check(&with_three_nodes(cluster, |_, _| {}).await).await, 1);
}
