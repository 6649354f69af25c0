//! A rule counts the spellings of one name together, and each by itself, and pages a burst once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rand::prelude::*;
use spoor_catalog::{FIFTH, SIXTH};

use super::cases::{NONE, a, b, correlation, count, native, pays};
use super::debts::stall_switch;
use super::edits::SETUPS;
use super::readings::relayed;
use super::rig::{EPOCH, Rig, line};
use super::shards::{divide_eagerly, shards};
use crate::fixture::{Cluster, seconds};

const FAULTS: [&str; 4] = ["none", "restart", "lost windows", "lost page"];

/// One line a second.
fn each(names: &[&str], from: i64) -> String {
    (from..).zip(names).map(|(second, name)| a(name, [second])).collect()
}

async fn under_format(format: u16, rules: &str, setup: fn(&mut spoor_alerts::Config)) -> Rig {
    let mut cluster = Cluster::new(1);
    cluster.catalog_config.latest_format = format;
    setup(&mut cluster.config);
    Rig::on(cluster, rules).await
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_threshold_adds_up_the_values_that_are_equal() {
    let hosts = |names: [&str; 3]| {
        String::from_iter((0..).zip(names).map(|(at, it)| line(at, it, &format!(r#""a":true,"h":{at}"#))))
    };
    let cases = [
        (count(">= 3"), each(&["admin", "Admin", "ADMIN"], 0), "admin 3"),
        (count(">= 3"), each(&["ΣΟΦΟΣ", "Σοφος", "σοφοσ"], 0), "σοφοσ 3"),
        (count(">= 2"), each(&["10.0.0.1", "::ffff:10.0.0.1"], 0), "10.0.0.1 2"),
        (count(">= 2"), each(&["0:0:0:0:0:0:0:1", "::1"], 0), "::1 2"),
        (count(">= 2"), each(&["00-1A-2B-3C-4D-5E", "001a.2b3c.4d5e"], 0), "001a2b3c4d5e 2"),
        (native("stats distinct(h) as n by user | where n >= 3"), hosts(["Ann", "aNn", "anN"]), "ann 3"),
        (
            native("stats sum(v) as s by user | where s > 100"),
            pays("ann", 0, "60") + &pays("ANN", 1, "60"),
            "ann 120",
        ),
        (correlation("type: temporal_ordered, rules: [a, b]"), a("Ann", [0]) + &b("ANN", 1), "ann 2"),
    ];
    for (rules, text, expected) in cases {
        let mut rig = Rig::new(&rules).await;
        rig.land(&text).await;
        assert_eq!(rig.outcome().await, [expected]);
        assert_eq!(rig.alerts().await[0].window.as_ref().unwrap().group[1].1, "any spelling");
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_pages_once_whichever_group_is_met_first_and_whatever_happens_between_its_files() {
    for setup in SETUPS {
        for fault in FAULTS {
            let mut rig = Rig::with(1, &count(">= 3"), setup).await;
            let files = [
                each(&["ann", "ann", "Bob", "Bob", "Bob", "cat"], 0),
                each(&["Ann", "BOB", "bob", "boB", "Cat"], 10),
                each(&["ann", "ANN", "ANN", "ANN", "CAT"], 20),
                each(&["ann", "Ann", "ANN"], 200),
            ];
            for text in files {
                rig.land(&text).await;
                rig.suffer(fault).await;
            }
            assert_eq!(rig.outcome().await, ["Bob 3", "ann 3", "ann 3", "cat 3"], "{fault}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_that_does_not_slide_has_the_matches_of_every_spelling() {
    let mut outcomes = Vec::new();
    for name in ["ann", "Ann"] {
        let cases = [
            (count("= 3"), each(&["ann", name, "ann"], 0)),
            (
                correlation("type: event_count, rules: [a], condition: {gte: 3, lte: 9}"),
                each(&["ann", name, "ann"], 0),
            ),
        ];
        for (rules, text) in cases {
            let mut rig = Rig::new(&rules).await;
            rig.land(&text).await;
            outcomes.push(rig.outcome().await);
        }
    }
    assert_eq!(outcomes, [["ann 3"]; 4]);
}

fn range() -> String {
    correlation("type: event_count, rules: [a], condition: {gte: 3, lte: 9}")
}

#[tokio::test(start_paused = true)]
async fn so_has_an_average() {
    let mut rig = Rig::new(&native("stats avg(v) as m by user | where m = 50")).await;
    rig.land(&(pays("ann", 0, "20") + &pays("ANN", 1, "80"))).await;
    assert_eq!(rig.outcome().await, ["ann 50"]);
}

#[tokio::test(start_paused = true)]
async fn each_reading_adds_up_its_spellings_and_a_burst_still_pages_once() {
    let inner = count("= 3").replace("id: r", "---\nid: inner");
    let reader = correlation("type: event_count, rules: [inner], condition: {eq: 1}") + &inner;
    // The shipper's `relay` has too many lines.
    let files = [
        each(&["ann", "bob", "bob", "cat"], 0),
        relayed("ann", 4, 1) + &relayed("bob", 5, 1) + &relayed("dan", 6, 1),
        relayed("ANN", 7, 1) + &relayed("Dan", 8, 1) + &each(&["Cat", "CAT"], 9),
    ];
    // Either may come first: a second reading, or a second spelling.
    for (rules, value, first, order, setup, fault) in [
        (count("= 3"), 3, "x", [0, 1, 2], SETUPS[2], "restart"),
        (count("= 3"), 3, "X", [2, 0, 1], SETUPS[0], "lost windows"),
        (reader, 1, "x", [0, 1, 2], SETUPS[0], "lost windows"),
    ] {
        let mut rig = Rig::with(1, &rules, setup).await;
        rig.land(&each(&[first], 0)).await;
        for at in order {
            rig.land(&files[at]).await;
        }
        for _ in 0..2 {
            rig.suffer(fault).await;
            let owed = ["ann", "bob", "cat"].map(|name| format!("{name} {value}"));
            assert_eq!(rig.outcome().await, owed, "{fault} {order:?} {rules}");
        }
        let groups = rig.alerts().await.into_iter().filter_map(|it| Some(it.window?.group));
        let readings = BTreeSet::from_iter(groups.map(|it| format!("{}: {}", it[0].1, it[1].1)));
        assert_eq!(Vec::from_iter(readings), ["ann: line, any spelling", "bob: line", "cat: any spelling"]);
    }
}

/// The joint window opens first, and the last line of Ann's own lands over a span after its first.
#[tokio::test(start_paused = true)]
async fn a_spellings_own_window_alerts_before_the_joint_one_that_opened_earlier() {
    for (setup, fault) in SETUPS.into_iter().flat_map(|setup| FAULTS.map(|fault| (setup, fault))) {
        let mut rig = Rig::with(1, &range(), setup).await;
        rig.land(&each(&["ann", "ANN", "bob", "Bob"], 0)).await;
        seconds(30.0).await;
        rig.land(&each(&["Ann", "Ann", "BOB"], 40)).await;
        rig.suffer(fault).await;
        seconds(70.0).await;
        rig.land(&a("Ann", [100])).await;
        assert_eq!(rig.outcome().await, ["Ann 3", "bob 3"], "{fault}");
        rig.suffer(fault).await;
        rig.land(&each(&["bob", "bob"], 10)).await;
        assert_eq!(rig.outcome().await, ["Ann 3", "bob 3"], "{fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_held_verdict_of_one_spelling_does_not_repeat_the_joint_alert_of_the_edited_rule() {
    let mut is_stuck = Arc::default();
    let mut rig = Rig::with(1, &count("= 2"), |config| is_stuck = stall_switch(config)).await;
    is_stuck.store(true, Relaxed);
    rig.land(&each(&["ann", "ann", "Ann"], 0)).await;
    seconds(900.0).await;
    assert!(rig.save(&count(">= 4")).await);
    rig.land(&a("ANN", [5])).await;
    is_stuck.store(false, Relaxed);
    assert_eq!(rig.outcome().await, ["ann 4"]);
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_joins_the_windows_that_are_open_and_judges_no_closed_one() {
    for setup in SETUPS {
        let mut rig = under_format(FIFTH, &range(), setup).await;
        rig.land(&each(&["Ann", "Ann", "Ann", "bob", "Bob", "BOB"], 0)).await;
        assert_eq!(rig.outcome().await, ["Ann 3"]);
        rig.land(&each(&["Cat", "cat", "CAT", "Dan", "Dan"], 0)).await;
        rig.upgrade().await;
        rig.land(&each(&["ann", "dan"], 20)).await;
        assert_eq!(rig.outcome().await, ["Ann 3", "cat 3", "dan 3"]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_finds_a_spelling_that_lies_only_in_a_page() {
    let mut rig = under_format(FIFTH, &count(">= 3"), SETUPS[2]).await;
    rig.land(&each(&["Ann", "Ann"], 0)).await;
    rig.upgrade().await;
    rig.land(&a("ann", [5])).await;
    assert_eq!(rig.outcome().await, ["ann 3"]);
}

#[tokio::test(start_paused = true)]
async fn groups_that_format_5_had_halved_are_joined_with_their_counts_and_their_mutes() {
    let all = |name: &str, second| String::from_iter((0..20).map(|at| a(&format!("{name}{at}"), [second])));
    let inner = count(">= 3").replace("id: r", "---\nid: inner");
    let reader = correlation("type: event_count, rules: [inner], condition: {gte: 1}") + &inner;
    for (rules, value) in [(count(">= 3"), 3), (range(), 3), (reader, 1)] {
        for (fault, is_behind) in FAULTS.into_iter().flat_map(|fault| [(fault, false), (fault, true)]) {
            let mut rig = under_format(FIFTH, &rules, divide_eagerly).await;
            for second in 1..6 {
                rig.land(&all("busy", second * 1_000)).await;
            }
            rig.land(&(all("Paged", 0).repeat(3) + &all("Missed", 0) + &all("missed", 1).repeat(2))).await;
            let (before, ids) = (rig.outcome().await, rig.node.all_ids().await);
            assert!(before.len() == 20 && shards(&rig.node).await.len() > 1, "{before:?}");
            rig.land(&(all("Open", 0) + &all("OPEN", 1))).await;
            if is_behind {
                rig.stop().await;
                rig.land(&all("New", 0)).await;
            }
            rig.upgrade().await;
            rig.suffer(fault).await;
            rig.land(
                &(all("open", 2)
                    + &all("paged", 2)
                    + &all("PAGED", 2).repeat(2)
                    + &all("new", 1)
                    + &all("NEW", 2)),
            )
            .await;
            let names = if is_behind { &["open", "new"][..] } else { &["open"] };
            let joint = names.iter().flat_map(|name| (0..20).map(move |at| format!("{name}{at} {value}")));
            let mut owed = Vec::from_iter(joint.chain(before));
            owed.sort();
            assert_eq!(rig.outcome().await, owed, "{fault} {is_behind} {rules}");
            let now = rig.node.all_ids().await;
            assert!(ids.iter().all(|id| now.contains(id)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_alerts_of_format_5_keep_their_ids() {
    let text = each(&["aB", "Ab", "aB", "Ab", "aB", "Ab", "Cat", "cat", "Cat", "Cat"], 0);
    for rules in [count(">= 3"), count("< 4")] {
        let mut ids = Vec::new();
        for format in [FIFTH, SIXTH] {
            let mut rig = under_format(format, &rules, |_| {}).await;
            rig.land(&text).await;
            assert!(rig.outcome().await.len() >= 3);
            ids.push(rig.node.all_ids().await);
        }
        assert_eq!(ids[0], ids[1]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_loses_no_count_and_pages_nothing_again() {
    for setup in [SETUPS[0], SETUPS[2], SETUPS[3]] {
        let mut rig = under_format(FIFTH, &count(">= 3"), setup).await;
        rig.land(&each(&["Ann", "Ann", "Bob", "Bob", "Bob", "Cat", "CAT", "Dan", "DAN", "dan"], 0)).await;
        assert_eq!(rig.outcome().await, ["Bob 3"]);
        rig.upgrade().await;
        rig.land(&each(&["Ann", "BOB", "bob", "Bob", "cat"], 20)).await;
        assert_eq!(rig.outcome().await, ["Ann 3", "Bob 3", "cat 3"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_reads_a_threshold_is_told_of_a_burst_once() {
    let inner = count(">= 2").replace("id: r", "---\nid: inner").replace("1m", "10s");
    for setup in SETUPS {
        for fault in FAULTS {
            let sequence = correlation("type: temporal_ordered, rules: [inner, b]") + &inner;
            let twice = correlation("type: event_count, rules: [inner], condition: {gte: 2}") + &inner;
            for (rules, last) in [(sequence, b("aNN", 30)), (twice, each(&["aNN", "ANn"], 30))] {
                let mut rig = Rig::with(1, &rules, setup).await;
                for text in [each(&["ann", "Ann"], 0), each(&["Ann"], 2)] {
                    rig.land(&text).await;
                    rig.suffer(fault).await;
                }
                assert_eq!(rig.so_far().await, NONE, "{fault} {rules}");
                rig.land(&last).await;
                assert_eq!(rig.outcome().await, ["ann 2"], "{fault} {rules}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_threshold_that_becomes_a_ceiling_keeps_its_joint_counts_and_mutes() {
    for setup in SETUPS {
        let mut rig = Rig::with(1, &count(">= 3"), setup).await;
        rig.land(&each(&["ann", "Ann"], 0)).await;
        assert!(rig.save(&count("= 2")).await);
        rig.land(&each(&["ann"], 5)).await;
        assert_eq!(rig.outcome().await, ["ann 2"]);
        assert!(rig.save(&count(">= 4")).await);
        rig.suffer("restart").await;
        rig.land(&each(&["ANN"], 6)).await;
        seconds(10.0).await;
        rig.land(&each(&["bob", "Bob", "BOB"], 7)).await;
        assert_eq!(rig.outcome().await, ["ann 2"]);
        rig.land(&each(&["BoB"], 10)).await;
        assert_eq!(rig.outcome().await, ["ann 2", "bob 4"]);
    }
}

/// Each user's bursts are far apart, so each must page if and only if it has enough lines.
#[tokio::test(start_paused = true)]
async fn bursts_in_any_spelling_and_any_order_page_if_they_are_large_enough() {
    let range = correlation("type: event_count, rules: [a], condition: {gte: 5, lte: 8}");
    for (seed, rules) in (0..12).flat_map(|seed| [(seed, count(">= 5")), (seed, range.clone())]) {
        let (random, mut lines, mut owed) = (&mut StdRng::seed_from_u64(seed), Vec::new(), BTreeSet::new());
        for (user, burst) in (0..12).flat_map(|user| (0..3).map(move |burst| (user, burst))) {
            let size = random.random_range(1..9);
            owed.extend((size >= 5).then(|| (format!("user{user}"), burst)));
            for _ in 0..size {
                let name = ["user", "User", "USER"][random.random_range(0..=user % 3)];
                lines.push(a(&format!("{name}{user}"), [burst * 1_000 + random.random_range(0..50)]));
            }
        }
        lines.shuffle(random);
        let mut rig = Rig::with(seed, &rules, SETUPS[seed as usize % 4]).await;
        for file in lines.chunks(12) {
            rig.land(&file.concat()).await;
            rig.suffer(FAULTS.choose(random).unwrap()).await;
        }
        seconds(600.0).await;
        let windows = rig.alerts().await.into_iter().filter_map(|it| it.window);
        let mut paged = Vec::from_iter(
            windows.map(|it| (it.group[0].1.to_lowercase(), (it.time.from.seconds() - EPOCH) / 1_000)),
        );
        paged.sort();
        assert_eq!(paged, Vec::from_iter(owed), "seed {seed}");
    }
}
