//! A rule is not shown the lines that were indexed before it was saved, and must not take them for none.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::StreamExt;
use spoor_alerts::{Config, Searched};
use spoor_catalog::Command;
use spoor_model::{TimeRange, Timestamp};

use super::cases::{NONE, a, correlation, count, crowd};
use super::rig::{EPOCH, Rig};
use crate::fixture::seconds;

const OTHER_RULE: &str = "id: other\nquery: b=true\n";

async fn order_reindexing(rig: &Rig, time: TimeRange) {
    let source = rig.node.catalog.latest().source_named(rig.source).unwrap().source.id;
    rig.node.catalog.commit(Command::Reindex { source, time }).await.unwrap();
}

async fn finish_reindexing(rig: &Rig) {
    let snapshot = rig.node.catalog.confirmed().await.unwrap();
    let (source, as_of) = (snapshot.source_named(rig.source).unwrap().source.id, snapshot.seq());
    rig.node.catalog.commit(Command::CountReindexing { source, as_of, files: 0 }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_historical_window_waits_for_the_files_that_are_still_to_be_indexed_again() {
    let mut rig = Rig::new(&count("< 3")).await;
    order_reindexing(&rig, TimeRange::ALL).await;
    rig.land_as(&(a("busy", [30, 31]) + &a("quiet", [30])), true).await;
    rig.land(&a("live", [9_000])).await;
    assert_eq!(rig.outcome().await, ["live 1"]);
    rig.land_as(&a("busy", [0, 1]), true).await;
    finish_reindexing(&rig).await;
    assert_eq!(rig.outcome().await, ["live 1", "quiet 1h"]);
}

#[tokio::test(start_paused = true)]
async fn a_window_that_a_reindexed_range_cuts_waits_for_an_order_for_the_rest() {
    let edge = Timestamp::from_seconds(EPOCH + 35);
    let early = a("busy", [30, 31]) + &a("quiet", [30]) + &a("inside", [-100]);
    let halves = [
        (TimeRange { from: Timestamp::MIN, to: edge }, "early.json", early),
        (TimeRange { from: edge, to: Timestamp::MAX }, "late.json", a("busy", [40, 41, 42])),
    ];
    for orders in [&[0][..], &[0, 1], &[1, 0]] {
        let mut rig = Rig::new(OTHER_RULE).await;
        for (_, key, text) in &halves {
            rig.node.land(key, text).await;
        }
        assert!(rig.save(&count("< 3")).await);
        for (time, key, text) in orders.iter().map(|at| &halves[*at]) {
            order_reindexing(&rig, *time).await;
            rig.node.land_in("logs", key, text, true).await;
            // A backfill meanwhile is new to every rule.
            rig.land_as(&a("backfilled", [9_000]), true).await;
            finish_reindexing(&rig).await;
            seconds(600.0).await;
            rig.lose_windows().await;
        }
        seconds(if orders.len() == 1 { 25.0 * 3600.0 } else { 600.0 }).await;
        let (all, not_judged) = (["backfilled 1h", "inside 1h", "quiet 1h"], rig.status().await.not_judged);
        assert_eq!(rig.so_far().await, all[..orders.len() + 1], "{orders:?}");
        assert_eq!(not_judged.get("r"), (orders.len() == 1).then_some(&2), "{orders:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_is_saved_or_enabled_during_a_backfill_judges_no_window_that_it_cuts() {
    for before in [OTHER_RULE.to_owned(), count("< 3") + "enabled: false\n", count("< 3").replace("a=", "b=")]
    {
        let mut rig = Rig::new(&before).await;
        let read_before = a("busy", [40, 41]);
        rig.land_as(&read_before, true).await;
        assert!(rig.save(&count("< 3")).await);
        rig.land_as(&(a("busy", [30, 31]) + &a("quiet", [30]) + &a("far", [-9_000])), true).await;
        assert_eq!((rig.outcome().await, rig.status().await.not_judged["r"]), (vec!["far 1h".into()], 2));
        order_reindexing(&rig, TimeRange::ALL).await;
        rig.node.land_in("logs", "1.json", &read_before, true).await;
        finish_reindexing(&rig).await;
        assert_eq!(rig.outcome().await, ["far 1h", "quiet 1h"], "{before}");
        assert!(rig.status().await.not_judged.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn reindexing_one_of_two_sources_gives_no_verdict_until_the_other_follows_however_late() {
    let mut rig = Rig::with(1, OTHER_RULE, |config| config.counting_bytes = 5_000).await;
    let files = [("logs", a("busy", [30, 31]) + &crowd(100)), ("other", a("busy", [40, 41]))];
    for (source, text) in &files {
        rig.node.land_in(source, "a.json", text, false).await;
    }
    assert!(rig.save(&count("< 3")).await);
    for (source, text) in &files {
        seconds(if *source == "other" { 26.0 * 3600.0 } else { 0.0 }).await;
        assert_eq!(rig.so_far().await, NONE);
        rig.source = source;
        order_reindexing(&rig, TimeRange::ALL).await;
        rig.node.land_in(source, "a.json", text, true).await;
        finish_reindexing(&rig).await;
    }
    let outcome = rig.outcome().await;
    assert!(outcome.len() == 100 && outcome.iter().all(|it| it.starts_with('u')), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn reindexing_does_not_bring_a_new_rule_the_findings_of_an_older_one() {
    let inner = "id: each\ncorrelation: {type: event_count, rules: [a], group-by: [user], timespan: 1s, condition: {gte: 1}}\n";
    let outer = correlation("type: event_count, rules: [each], condition: {lt: 2}");
    let mut rig = Rig::new(&(super::rig::BASES.to_owned() + inner)).await;
    rig.land_as(&a("busy", [40]), true).await;
    assert!(rig.save(&outer).await);
    rig.land_as(&a("busy", [30]), true).await;
    order_reindexing(&rig, TimeRange::ALL).await;
    rig.node.land_in("logs", "1.json", &a("busy", [40]), true).await;
    finish_reindexing(&rig).await;
    assert_eq!((rig.outcome().await, rig.status().await.not_judged["r"]), (vec![], 1));
}

#[tokio::test(start_paused = true)]
async fn a_live_window_counts_the_lines_that_were_indexed_before_its_rule_was_saved() {
    for (fault, bytes) in [("none", 1 << 20), ("restart", 1 << 20), ("lost windows", 1 << 20), ("none", 0)] {
        let limits =
            |config: &mut Config| (config.counting_bytes, config.counting_group_bytes) = (bytes, bytes);
        let mut rig = Rig::with(1, OTHER_RULE, limits).await;
        let older = a("within", [40, 41]) + &a("before", [10, 11]) + &a("few", [40]) + &a("unasked", [40]);
        rig.land(&(older + &a("equal", [30, 30]) + &a("ahead", [99_000_001, 99_000_002]))).await;
        assert!(rig.save(&count("< 3")).await);
        rig.land(&["within", "before", "few", "equal", "quiet"].map(|user| a(user, [30])).concat()).await;
        assert_eq!(rig.outcome().await, ["few 2", "quiet 1"], "{fault} {bytes}");
        rig.suffer(fault).await;
        rig.land(&a("ahead", [99_000_000])).await;
        assert_eq!(rig.outcome().await, ["few 2", "quiet 1"], "{fault} {bytes}");
        assert!(rig.status().await.not_judged.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_live_verdict_waits_visibly_while_its_older_lines_cannot_be_searched() {
    let gaps = Arc::new(AtomicUsize::new(1));
    let break_search = |config: &mut Config| {
        let (search, gaps) = (config.search.clone(), gaps.clone());
        config.search = Arc::new(move |what, time| {
            let gap = futures::stream::iter([Searched::Gap(time, "the store is down".into())]);
            search(what, time).chain(gap.take(gaps.load(Relaxed))).boxed()
        });
    };
    let mut rig = Rig::with(1, OTHER_RULE, break_search).await;
    rig.land(&(a("busy", [40, 41]) + &a("few", [40]))).await;
    assert!(rig.save(&count("< 3")).await);
    rig.land(&(a("busy", [30]) + &a("few", [30]))).await;
    assert_eq!((rig.outcome().await, rig.status().await.not_judged["r"]), (vec![], 1));
    gaps.store(0, Relaxed);
    assert_eq!((rig.outcome().await, rig.status().await), (vec!["few 2".into()], Default::default()));
}

#[tokio::test(start_paused = true)]
async fn a_live_window_of_findings_is_withheld_if_older_lines_may_have_given_more() {
    // Until counting has looked ahead, a line that is dated ahead might be an older one.
    only_windows_near_older_lines_are_withheld(true).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "known issue: a line that is indexed between a rule's save and its survey is taken for an older one, so its window is not judged"]
async fn known_issue_line_indexed_just_after_a_save_is_taken_for_an_older_one() {
    only_windows_near_older_lines_are_withheld(false).await;
}

async fn only_windows_near_older_lines_are_withheld(waits_for_the_survey: bool) {
    let inner = "---\nid: each\ncorrelation: {type: event_count, rules: [a], group-by: [user], timespan: 1s, condition: {gte: 1}}\n";
    let mut rig = Rig::new(OTHER_RULE).await;
    let older = a("busy", [40, 999_000_000]);
    rig.land(&older).await;
    assert!(rig.save(&(correlation("type: event_count, rules: [each], condition: {lt: 2}") + inner)).await);
    if waits_for_the_survey {
        seconds(10.0).await;
    }
    let soon = rig.node.environment.now().seconds() - EPOCH + 300;
    rig.land(&(a("busy", [30]) + &a("quiet", [30]) + &a("later", [soon]))).await;
    assert_eq!((rig.outcome().await, rig.status().await.not_judged["r"]), (vec!["later 1".into()], 2));
    order_reindexing(&rig, TimeRange::ALL).await;
    rig.node.land_in("logs", "1.json", &older, true).await;
    finish_reindexing(&rig).await;
    assert_eq!(rig.outcome().await, ["busy 1h", "later 1", "quiet 1"]);
}

#[tokio::test(start_paused = true)]
async fn so_is_one_whose_older_lines_are_dated_after_the_save() {
    let inner = "---\nid: each\ncorrelation: {type: event_count, rules: [a], group-by: [user], timespan: 1s, condition: {gte: 1}}\n";
    for fault in ["none", "restart", "lost windows"] {
        let mut rig = Rig::new(OTHER_RULE).await;
        let ahead = rig.node.environment.now().seconds() - EPOCH + 7_200;
        rig.land(&a("busy", [0, ahead + 10, 999_000_000])).await;
        assert!(
            rig.save(&(correlation("type: event_count, rules: [each], condition: {lt: 2}") + inner)).await
        );
        seconds(10.0).await;
        rig.land(&(a("busy", [ahead]) + &a("sooner", [ahead - 900]) + &a("later", [ahead + 900]))).await;
        rig.suffer(fault).await;
        assert_eq!(rig.outcome().await, ["later 1", "sooner 1"], "{fault}");
        assert_eq!(rig.status().await.not_judged["r"], 1, "{fault}");
    }
}
