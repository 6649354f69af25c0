//! A verdict that files hold up when its rule is changed comes once they are read, on all their lines, and once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use spoor_alerts::{Config, Searched};
use spoor_model::ObjectKind;

use super::cases::{a, correlation, count};
use super::edits::{OFF, SETUPS, remove};
use super::rig::{BASES, Rig};
use super::shards::{search_slowly, shards};
use crate::fixture::seconds;

/// While it is set, the indexing lag is unknown.
pub fn stall_switch(config: &mut Config) -> Arc<AtomicBool> {
    let switch = Arc::new(AtomicBool::new(false));
    let is_stuck = switch.clone();
    config.indexing_lag = Arc::new(move |_| [(!is_stuck.load(Relaxed)).then(Default::default); 2]);
    switch
}

/// The windows of `quiet`, `pair` and `busy` have a line each, and are long due.
async fn held(rules: &str, setup: impl FnOnce(&mut Config)) -> (Rig, Arc<AtomicBool>) {
    held_for(900.0, rules, setup).await
}

async fn held_for(span: f64, rules: &str, setup: impl FnOnce(&mut Config)) -> (Rig, Arc<AtomicBool>) {
    let mut is_stuck = Arc::default();
    let mut rig = Rig::with(1, rules, |config| {
        setup(config);
        is_stuck = stall_switch(config);
    })
    .await;
    is_stuck.store(true, Relaxed);
    rig.land(&(a("quiet", [0]) + &a("pair", [0]) + &a("busy", [0]))).await;
    seconds(span).await;
    (rig, is_stuck)
}

async fn read_stuck_file(rig: &mut Rig, is_stuck: &AtomicBool) {
    rig.land(&(a("pair", [1]) + &a("busy", 1..5))).await;
    is_stuck.store(false, Relaxed);
}

#[tokio::test(start_paused = true)]
async fn a_held_verdict_outlasts_any_change_of_its_rule() {
    let rule = count("< 3");
    let edits = [rule.clone() + OFF, count("= 9"), rule.replace("a=", "b="), rule.clone() + "title: Few"];
    let mut faults = ["none", "restart", "lost windows"].into_iter().cycle();
    for setup in SETUPS {
        for (edit, fault) in edits.iter().map(Some).chain([None]).zip(&mut faults) {
            let (mut rig, is_stuck) = held(&rule, setup).await;
            match edit {
                Some(edit) => assert!(rig.save(edit).await),
                None => remove(&rig, "r").await,
            }
            seconds(60.0).await;
            rig.suffer(fault).await;
            assert!(rig.outcome().await.is_empty());
            assert!(rig.status().await.held_seconds["r"] > 1_200, "{edit:?} {fault}");
            read_stuck_file(&mut rig, &is_stuck).await;
            assert_eq!(rig.outcome().await, ["pair 2", "quiet 1"], "{edit:?} {fault}");
            rig.suffer(fault).await;
            assert_eq!(rig.outcome().await, ["pair 2", "quiet 1"], "{edit:?} {fault}");
            let status = spoor_alerts::CountingStatus { last_loss: None, ..rig.status().await };
            assert_eq!(status, Default::default());
            assert_eq!(rig.node.catalog.latest().registers("counting-debts").count(), 0);
            assert!(edit.is_some() || shards(&rig.node).await.is_empty());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_stuck_file_s_lines_can_meet_a_removed_rule_and_a_window_that_was_not_due_stays_dropped() {
    let (mut rig, is_stuck) = held(&count("= 2"), |_| {}).await;
    rig.land(&a("open", 900..902)).await;
    remove(&rig, "r").await;
    read_stuck_file(&mut rig, &is_stuck).await;
    assert_eq!(rig.outcome().await, ["pair 2"]);
}

#[tokio::test(start_paused = true)]
async fn a_window_that_several_versions_of_its_rule_owe_alerts_once() {
    for search_seconds in [0.0, 400.0] {
        for setup in SETUPS {
            let slow = |config: &mut Config| {
                setup(config);
                search_slowly(config, search_seconds);
            };
            let (mut rig, is_stuck) = held(&count("< 3"), slow).await;
            for edit in [count("< 3") + "title: Few", count("< 4"), count("< 3")] {
                assert!(rig.save(&edit).await);
                seconds(30.0).await;
            }
            read_stuck_file(&mut rig, &is_stuck).await;
            seconds(5_000.0).await;
            assert_eq!(rig.outcome().await, ["pair 2", "quiet 1"]);
            assert_eq!(rig.status().await, Default::default());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_one_whose_rule_is_divided_among_shards_meanwhile() {
    let divide = |config: &mut Config| (config.counting_busy_matches, config.counting_round_matches) = (5, 1);
    for edit in [count("< 4"), count("= 9")] {
        let (mut rig, is_stuck) = held(&count("< 3"), divide).await;
        assert!(rig.save(&edit).await);
        seconds(30.0).await;
        assert!(shards(&rig.node).await.is_empty());
        for _ in 0..8 {
            rig.land(&a("loud", 0..10)).await;
        }
        assert_eq!(shards(&rig.node).await.len(), 2);
        read_stuck_file(&mut rig, &is_stuck).await;
        assert_eq!(rig.outcome().await, ["pair 2", "quiet 1"]);
        assert_eq!(rig.status().await, Default::default());
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_gets_each_held_finding_once_whichever_of_the_two_rules_changes() {
    let inner = |condition| count(condition).replace("id: r", "---\nid: inner");
    for condition in ["gte: 1", "lt: 3"] {
        let reader = correlation(&format!("type: event_count, rules: [inner], condition: {{{condition}}}"));
        for setup in SETUPS {
            for edit in [None, Some(inner("= 9")), Some(inner("< 4"))] {
                let (mut rig, is_stuck) = held(&(reader.clone() + &inner("< 3")), setup).await;
                match &edit {
                    Some(edit) => assert!(rig.save(edit).await),
                    None => remove(&rig, "r").await,
                }
                read_stuck_file(&mut rig, &is_stuck).await;
                seconds(600.0).await;
                assert_eq!(rig.outcome().await, ["pair 1", "quiet 1"], "{condition} {edit:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_rule_s_verdict_waits_for_a_search_that_works_and_says_so() {
    let fails = Arc::new(AtomicBool::new(true));
    let failing = |config: &mut Config| {
        let (fails, search) = (fails.clone(), config.search.clone());
        config.search = Arc::new(move |what, time| match fails.load(Relaxed) {
            true => futures::stream::iter([Searched::Gap(time, "no store".into())]).boxed(),
            false => search(what, time),
        });
    };
    let (mut rig, is_stuck) = held(&count("< 3"), failing).await;
    remove(&rig, "r").await;
    read_stuck_file(&mut rig, &is_stuck).await;
    assert_eq!((rig.outcome().await.len(), rig.status().await.not_judged["r"]), (0, 3));
    fails.store(false, Relaxed);
    assert_eq!(rig.outcome().await, ["pair 2", "quiet 1"]);
}

#[tokio::test(start_paused = true)]
async fn a_held_verdict_outlasts_a_slow_save_during_which_a_match_is_counted() {
    let (mut rig, is_stuck) = held(&count("< 3"), |_| {}).await;
    let other = rig.cluster.start("b").await;
    other.catalog.leave().await;
    seconds(30.0).await;
    rig.cluster.network.set_lag("b", Duration::from_secs(1));
    let land = async {
        for file in 0..20 {
            rig.node.land(&format!("loud{file}.json"), &a("loud", 900..903)).await;
            seconds(0.2).await;
        }
    };
    tokio::join!(other.alerts.rules().remove(["r".to_owned()]), land).0.unwrap();
    read_stuck_file(&mut rig, &is_stuck).await;
    assert_eq!(rig.outcome().await, ["pair 2", "quiet 1"]);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_ends_although_it_had_counted_past_a_slow_save() {
    let waiting = count("< 3").replace("id: r", "---\nid: waiting");
    for files in [2, 4, 8, 12, 16, 20] {
        let mut rig = Rig::new(&(count(">= 3") + &waiting)).await;
        rig.land(&a("quiet", [0])).await;
        let other = rig.cluster.start("b").await;
        other.catalog.leave().await;
        seconds(30.0).await;
        rig.cluster.network.set_lag("b", Duration::from_secs(1));
        let land = async {
            for file in 0..files {
                rig.node.land(&format!("loud{file}.json"), &a(&format!("loud{file}"), 0..3)).await;
                seconds(0.2).await;
            }
            rig.stop().await;
        };
        tokio::join!(other.alerts.rules().remove(["waiting".to_owned()]), land).0.unwrap();
        rig.lose_windows().await;
        rig.land(&a("later", 0..3)).await;
        assert_eq!(rig.outcome().await.len(), files + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_held_window_pages_once_after_an_edit_of_its_query() {
    let rule = count("< 3");
    for edit in [rule.replace("a=true", "a=true user=*"), rule.replace("a=true", "a=true OR b=true")] {
        // Either may be the first to judge it, or both may at once.
        for (wait, setup) in [0.0, 600.0].into_iter().flat_map(|wait| SETUPS.map(|it| (wait, it))) {
            let (mut rig, is_stuck) = held(&rule, setup).await;
            assert!(rig.save(&edit).await);
            rig.land(&(a("pair", [1]) + &a("busy", 1..5))).await;
            seconds(wait).await;
            is_stuck.store(false, Relaxed);
            seconds(30.0).await;
            rig.suffer("lost windows").await;
            assert_eq!(rig.outcome().await, ["pair 2", "quiet 1"], "{edit} {wait}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn so_it_does_whenever_the_hold_ends_and_whichever_shards_have_the_rule_s_lives() {
    let edited = |condition| count(condition).replace("a=true", "a=true user=*");
    let again = edited("< 5").replace("user=*", "user=* NOT b=true");
    let cases =
        [(vec![edited(">= 2")], &[-50, -15, -10, -7, -4, 0, 4, 50][..]), (vec![edited("< 5"), again], &[0])];
    for (edits, tenths) in cases.iter().flat_map(|(edits, all)| all.iter().map(move |it| (edits, *it))) {
        let (mut rig, is_stuck) = held_for(200.0, &count("< 5"), SETUPS[1]).await;
        for edit in edits {
            assert!(rig.save(edit).await);
            rig.land(&(a("pair", [1]) + &a("busy", 1..5))).await;
            seconds(if edits.len() > 1 { 200.0 } else { 5.0 }).await;
        }
        let land = async {
            seconds(5.0).await;
            rig.node.land("late.json", &a("quiet", [1, 2])).await;
        };
        let release = async {
            seconds(5.0 + f64::from(tenths) / 10.0).await;
            is_stuck.store(false, Relaxed);
        };
        tokio::join!(land, release);
        seconds(200.0).await;
        let outcome = rig.so_far().await;
        let pages = |user| outcome.iter().filter(|it| it.starts_with(user)).count();
        assert!(pages("pair") == 1 && pages("quiet") == 1, "{edits:?} {tenths}: {outcome:?}");
        assert_eq!(rig.node.catalog.latest().registers("counting-debts").count(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_pages_all_the_time_does_not_keep_its_held_verdict_waiting() {
    let (rig, is_stuck) = held_for(200.0, &count("< 3"), SETUPS[1]).await;
    assert!(rig.save(&count(">= 1").replace("a=true", "a=true user=*")).await);
    for file in 0..60 {
        is_stuck.store(file < 10, Relaxed);
        rig.node.land(&format!("storm{file}.json"), &a(&format!("u{file}"), [900])).await;
        seconds(0.2).await;
    }
    assert!(rig.so_far().await.contains(&"quiet 1".to_owned()));
    seconds(60.0).await;
    assert_eq!(rig.so_far().await.len(), 63);
}

#[tokio::test(start_paused = true)]
async fn another_shard_s_held_verdict_mutes_only_its_own_window_whatever_happens_next() {
    let rule = count("< 3");
    for fault in ["none", "restart", "lost windows"] {
        let (mut rig, is_stuck) = held(&rule, SETUPS[1]).await;
        assert!(!shards(&rig.node).await.is_empty());
        assert!(rig.save(&rule.replace("a=true", "a=true user=*")).await);
        rig.land(&(a("pair", [1, 500]) + &a("busy", 1..5) + &a("new", [1]))).await;
        is_stuck.store(false, Relaxed);
        seconds(30.0).await;
        rig.suffer(fault).await;
        assert_eq!(rig.outcome().await, ["new 1", "pair 1", "pair 2", "quiet 1"], "{fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_held_verdict_outlasts_its_stored_windows() {
    let inner = count("< 3").replace("id: r", "---\nid: inner");
    let reader = correlation("type: event_count, rules: [inner], condition: {gte: 1}") + &inner;
    let exception = "---\nid: x\nfilter: {rules: [r, b], s: {user: quiet}, condition: not s}\n";
    let filtered = format!("{BASES}{}{exception}", count("< 3"));
    let cases: [(_, &[_], &[_]); 3] = [
        (count("< 3"), &["r"], &["pair 2", "quiet 1"]),
        (reader, &["r", "inner"], &["pair 1", "quiet 1"]),
        (filtered, &["x", "r"], &["pair 2"]),
    ];
    for setup in SETUPS {
        for (rules, ids, expected) in &cases {
            let (mut rig, is_stuck) = held(rules, setup).await;
            rig.node
                .alerts
                .rules()
                .remove(Vec::from_iter(ids.iter().map(|it| it.to_string())))
                .await
                .unwrap();
            seconds(60.0).await;
            rig.stop().await;
            let snapshot = rig.node.catalog.confirmed().await.unwrap();
            let blobs =
                BTreeSet::from_iter(snapshot.registers("counting-debts").flat_map(|(_, it)| &it.blobs));
            assert!(!blobs.is_empty());
            for blob in blobs {
                rig.cluster.damage(&blob.key(ObjectKind::Blob), |_| None).await;
            }
            rig.start().await;
            read_stuck_file(&mut rig, &is_stuck).await;
            assert_eq!(rig.outcome().await, *expected, "{rules}");
            assert_eq!(rig.node.catalog.latest().registers("counting-debts").count(), 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_held_verdict_outlasts_the_retention_of_alerts() {
    let (mut rig, is_stuck) =
        held(&count("< 3"), |config| config.counting_interval = Duration::from_secs(600)).await;
    rig.node.keep_alerts_for(Some(1)).await;
    remove(&rig, "r").await;
    seconds(90_000.0).await;
    read_stuck_file(&mut rig, &is_stuck).await;
    seconds(3_000.0).await;
    assert_eq!(rig.outcome().await, ["pair 2", "quiet 1"]);
}
