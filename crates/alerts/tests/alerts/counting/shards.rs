//! Counting is divided by rule and by group as it gets busy, and gives the same alerts.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{FutureExt, StreamExt};
use object_store::ObjectStoreExt;
use spoor_alerts::{AlertFilter, Config};
use spoor_model::ObjectKind;
use spoor_store::object_path;

use super::cases::{NONE, a, b, correlation, count, crowd};
use super::rig::{BASES, Rig, line};
use crate::fixture::{Cluster, Node, seconds};

/// Any match calls for a partition, and three rounds with one for halving.
pub fn divide_eagerly(config: &mut Config) {
    (config.counting_busy_matches, config.counting_round_matches) = (1, 1);
}

pub fn search_slowly(config: &mut Config, span: f64) {
    let search = config.search.clone();
    config.search = Arc::new(move |what, time| {
        let rows = search(what, time);
        seconds(span).map(|()| rows).flatten_stream().boxed()
    });
}

/// Beside the root.
pub async fn shards(node: &Node) -> Vec<String> {
    node.catalog.confirmed().await.unwrap().registers("counting/").map(|(name, _)| name.into()).collect()
}

fn of_b(id: &str) -> String {
    count(">= 2").replace("a=", "b=").replace("id: r", &format!("---\nid: {id}"))
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_is_minutes_behind_delays_no_other() {
    let limits = |config: &mut Config| (config.counting_bytes, config.counting_page_bytes) = (10_000, 1_000);
    let mut rig = Rig::with(1, &(count(">= 2").replace("id: r", "id: busy") + &of_b("r")), limits).await;
    rig.land(&b("eve", 0)).await;
    rig.node.land("flood.json", &(crowd(20_000) + &b("eve", 1))).await;
    seconds(5.0).await;
    assert_eq!((rig.so_far().await, rig.status().await.backlog), (vec!["eve 2".into()], 20_000));
    assert_eq!((rig.outcome().await.len(), rig.status().await), (1, Default::default()));
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_whose_search_is_slow() {
    let mut rig = Rig::with(1, &of_b("other"), |config| search_slowly(config, 60.0)).await;
    rig.land(&a("few", [40])).await;
    assert!(rig.save(&count("< 3")).await);
    rig.land(&a("few", [30])).await;
    for user in 1..=60 {
        rig.node.land(&format!("b{user}.json"), &b(&user.to_string(), 0).repeat(2)).await;
        seconds(5.0).await;
        assert_eq!(
            rig.node.list(AlertFilter { rule: Some("other".into()), ..Default::default() }).await.len(),
            user
        );
    }
    assert_eq!(rig.outcome().await, ["few 2"]);
}

#[tokio::test(start_paused = true)]
async fn a_busy_rules_groups_are_spread_over_the_nodes_with_their_counts_and_their_mutes() {
    for bytes in [1 << 20, 5_000] {
        let mut cluster = Cluster::new(1);
        divide_eagerly(&mut cluster.config);
        cluster.config.counting_bytes = bytes;
        let mut rig = Rig::on(cluster, &count(">= 12")).await;
        let others =
            [rig.cluster.start("b").await, rig.cluster.start("c").await, rig.cluster.start("d").await];
        rig.land(&a("alerted", 0..12)).await;
        for _ in 0..11 {
            rig.land(&(crowd(200) + &a("alerted", 0..12))).await;
        }
        let all = shards(&rig.node).await;
        let owners = BTreeSet::from_iter(all.iter().map(|shard| rig.node.catalog.owner(shard)));
        assert!(all.len() == 8 && owners.len() > 2, "{all:?} {owners:?}");
        assert_eq!(rig.so_far().await, ["alerted 12"]);
        others.iter().for_each(|node| rig.cluster.kill(node));
        rig.land(&crowd(200)).await;
        let outcome = rig.outcome().await;
        assert!(outcome.len() == 201 && BTreeSet::from_iter(&outcome).len() == 201, "{outcome:?}");
        assert_eq!(rig.status().await, Default::default());
    }
}

#[tokio::test(start_paused = true)]
async fn a_partition_keeps_its_counts_under_a_new_threshold_and_goes_with_its_rule() {
    let mut rig = Rig::with(1, &count(">= 100"), |config| {
        divide_eagerly(config);
        config.counting_bytes = 1_000;
    })
    .await;
    for _ in 0..5 {
        rig.land(&crowd(50)).await;
    }
    assert!(rig.save(&count(">= 6")).await);
    rig.land(&crowd(50)).await;
    assert_eq!((rig.so_far().await.len(), shards(&rig.node).await.len()), (50, 2));
    assert!(rig.save(&of_b("r")).await);
    seconds(10.0).await;
    assert_eq!((shards(&rig.node).await, rig.pages().await), (vec![], vec![]));
    rig.land(&b("eve", 0).repeat(2)).await;
    assert_eq!(rig.outcome().await.len(), 51);
}

#[tokio::test(start_paused = true)]
async fn a_new_rule_reads_two_that_are_counted_apart() {
    let inner = |id, of| {
        format!(
            "id: {id}\ncorrelation: {{type: event_count, rules: [{of}], group-by: [user], timespan: 1m, condition: {{gte: 2}}}}\n"
        )
    };
    let mut rig =
        Rig::with(1, &format!("{BASES}{}---\n{}", inner("aa", "a"), inner("bb", "b")), divide_eagerly).await;
    rig.land(&(a("ann", [0]) + &b("bob", 0))).await;
    assert_eq!(shards(&rig.node).await.len(), 2);
    assert!(rig.save(&correlation("type: temporal, rules: [aa, bb], generate: true")).await);
    rig.land(&(a("eve", 0..2) + &b("eve", 5).repeat(2) + &a("ann", [1]))).await;
    let mut raised =
        Vec::from_iter(rig.node.list(AlertFilter::default()).await.into_iter().map(|it| it.rule));
    raised.sort();
    assert_eq!(raised, ["aa", "aa", "bb", "r"]);
}

/// The rule `inner`, in several shards, and perhaps so many other busy rules that no further one can be set apart.
async fn with_divided_inner(condition: &str, others: usize) -> Rig {
    let inner = correlation(&format!("type: event_count, rules: [a], condition: {{{condition}}}"));
    let mut rig = Rig::with(1, &inner.replace("id: r", "id: inner"), divide_eagerly).await;
    for _ in 0..5 {
        rig.land(&crowd(50)).await;
    }
    for other in 0..others {
        assert!(rig.save(&of_b(&format!("other{other}"))).await);
        rig.land(&b("bob", 0)).await;
    }
    assert_eq!(shards(&rig.node).await.len(), 2 + others);
    rig
}

fn reader_of_inner(condition: &str) -> String {
    correlation(&format!("type: event_count, rules: [inner], generate: true, condition: {{{condition}}}"))
}

#[tokio::test(start_paused = true)]
async fn a_new_rule_sees_a_divided_ones_burst_that_began_before_it_was_saved() {
    for (fault, others) in [("none", 0), ("restart", 0), ("lost windows", 0), ("none", 63)] {
        let mut rig = with_divided_inner("gte: 9", others).await;
        rig.land(&(a("eve", 0..8) + &a("over", 0..9))).await;
        assert!(rig.save(&reader_of_inner("gte: 1")).await);
        rig.land(&a("u1", 0..4)).await;
        rig.suffer(fault).await;
        rig.land(&(a("eve", [8]) + &a("over", 10..19))).await;
        assert_eq!(rig.outcome().await, ["eve 1", "u1 1"], "{fault} {others}");
        assert_eq!(rig.status().await.backlog, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn it_also_sees_a_window_that_was_waiting_and_none_that_had_closed() {
    for fault in ["none", "restart", "lost windows"] {
        let mut rig = with_divided_inner("lt: 3", 0).await;
        rig.land(&a("closed", [0])).await;
        seconds(600.0).await;
        rig.land(&(a("few", [0]) + &a("enough", 0..2))).await;
        assert!(rig.save(&reader_of_inner("gte: 1")).await);
        rig.land(&a("enough", [2])).await;
        rig.suffer(fault).await;
        assert_eq!(rig.outcome().await, ["few 1"], "{fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn rules_that_read_each_other_are_divided_only_by_a_field_that_both_group_by() {
    let inner = "---\nid: pair\ncorrelation: {type: event_count, rules: [a], group-by: [host, user], timespan: 1m, condition: {gte: 2}}";
    for (aliases, expected) in [("", 2), (", aliases: {user: {pair: host}}", 1)] {
        let outer = correlation(&format!("type: event_count, rules: [pair], condition: {{gte: 9}}{aliases}"));
        let mut rig = Rig::with(1, &(outer + inner), divide_eagerly).await;
        for host in (0..9).chain(0..9) {
            assert!(!aliases.is_empty() || rig.so_far().await == NONE);
            let visit = |user: u32| line(0, &user.to_string(), &format!(r#""a":true,"host":"h{host}""#));
            rig.land(&String::from_iter((0..9).map(visit))).await;
        }
        assert_eq!((rig.outcome().await.len(), shards(&rig.node).await.len()), (9, expected), "{aliases}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_round_stores_only_its_new_matches() {
    let mut rig = Rig::new(&count(">= 5041")).await;
    rig.land(&(crowd(5_000) + &a("busy", [30; 5_000]))).await;
    let blobs = |rig: &Rig| rig.node.catalog.latest().register("counting").unwrap().blobs.clone();
    let size = async |rig: &Rig, at: usize| {
        rig.cluster.bucket.head(&object_path(&blobs(rig)[at].key(ObjectKind::Blob))).await.unwrap().size
    };
    rig.land(&a("first", [0])).await;
    let (whole, mut written) = (size(&rig, 0).await, 0);
    for second in 0..40 {
        rig.land(&a("busy", [second])).await;
        written += size(&rig, blobs(&rig).len() - 1).await;
    }
    assert!(written < whole / 4 && blobs(&rig).len() <= 17, "{written} {whole}");
    rig.suffer("restart").await;
    assert_eq!(rig.so_far().await, NONE);
    rig.land(&a("busy", [0])).await;
    assert_eq!((rig.so_far().await, rig.status().await), (vec!["busy 5041".into()], Default::default()));
}

#[tokio::test(start_paused = true)]
async fn groups_that_are_far_from_their_threshold_read_no_page() {
    let mut rig = Rig::with(1, &count(">= 5"), |config| config.counting_bytes = 100_000).await;
    for _ in 0..4 {
        rig.land(&crowd(1_000)).await;
        // Reading any of them would show as a loss.
        for _ in rig.pages().await {
            rig.lose_a_page().await;
        }
    }
    assert_eq!(rig.status().await, Default::default());
    rig.land(&crowd(1_000)).await;
    assert_eq!(rig.outcome().await.len(), 1_000);
}

#[tokio::test(start_paused = true)]
async fn a_busy_group_stays_in_memory_although_its_alert_is_all_that_it_keeps() {
    let mut rig = Rig::with(1, &count(">= 50"), |config| config.counting_bytes = 100_000).await;
    for round in 0..10 {
        let strangers = String::from_iter((0..100).map(|user| a(&format!("{round}.{user}"), [0])));
        rig.land(&(strangers + &a("busy", 0..50))).await;
        for _ in rig.pages().await {
            rig.lose_a_page().await;
        }
    }
    assert_eq!((rig.so_far().await, rig.status().await), (vec!["busy 50".into()], Default::default()));
}

#[tokio::test(start_paused = true)]
async fn a_busy_rule_that_cannot_be_set_apart_shows_its_backlog_and_loses_nothing() {
    let others = String::from_iter((0..64).map(|other| of_b(&format!("other{other}"))));
    let mut rig = Rig::with(1, &(count(">= 2") + &others), |config| {
        (config.counting_busy_matches, config.counting_bytes, config.counting_page_bytes) =
            (1, 10_000, 1_000);
    })
    .await;
    rig.land(&b("bob", 0)).await;
    seconds(120.0).await;
    rig.node.land("flood.json", &crowd(5_000)).await;
    seconds(2.0).await;
    assert_eq!((shards(&rig.node).await.len(), rig.status().await.backlog), (64, 5_000));
    rig.land(&(crowd(100) + &b("bob", 1))).await;
    assert_eq!((rig.outcome().await.len(), rig.node.all_ids().await.len()), (100, 164));
    assert_eq!(rig.status().await, Default::default());
}
