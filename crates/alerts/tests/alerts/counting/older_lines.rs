//! A rule is not shown the lines that were indexed before it was saved, and must not take them for none.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use futures::StreamExt;
use spoor_alerts::{Config, Searched};
use spoor_catalog::Command;
use spoor_model::{TimeRange, Timestamp};

use super::cases::{NONE, a, add_the_source_again, correlation, count, crowd, native, pays};
use super::rig::{EPOCH, Rig};
use super::shards::search_slowly;
use crate::fixture::seconds;

const OTHER_RULE: &str = "id: other\nquery: b=true\n";
/// A fault, and counting's memory.
const HARDSHIPS: [(&str, usize); 4] =
    [("none", 1 << 20), ("restart", 1 << 20), ("lost windows", 1 << 20), ("none", 0)];
/// In bytes. With no room at all, a sliding window would be scanned once for each of its bytes.
pub const FOUR_MATCHES: usize = 352;

async fn with_memory(bytes: usize) -> Rig {
    Rig::with(1, OTHER_RULE, |it| (it.counting_bytes, it.counting_group_bytes) = (bytes, bytes)).await
}

fn inner(rest: &str) -> String {
    format!("id: inner\ncorrelation: {{rules: [a], group-by: [user], timespan: 5s, {rest}}}\n")
}

pub fn bursts() -> String {
    inner("type: event_count, condition: {gte: 2}")
}

pub fn reader(condition: &str, inner: &str) -> String {
    correlation(&format!("type: event_count, rules: [inner], condition: {{{condition}}}")) + "---\n" + inner
}

fn large_sum() -> String {
    native("stats sum(v) as s by user | where s > 100")
}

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
async fn a_live_window_counts_the_lines_that_were_indexed_before_its_rule_was_saved() {
    for (fault, bytes) in HARDSHIPS {
        let mut rig = with_memory(bytes).await;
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

/// Each search has so many gaps as the number says.
async fn with_failing_search() -> (Rig, Arc<AtomicUsize>) {
    let gaps = Arc::new(AtomicUsize::new(1));
    let break_search = |config: &mut Config| {
        let (search, gaps) = (config.search.clone(), gaps.clone());
        config.search = Arc::new(move |what, time| {
            let gap = futures::stream::iter([Searched::Gap(time, "the store is down".into())]);
            search(what, time).chain(gap.take(gaps.load(Relaxed))).boxed()
        });
    };
    (Rig::with(1, OTHER_RULE, break_search).await, gaps)
}

#[tokio::test(start_paused = true)]
async fn a_live_verdict_waits_visibly_while_its_older_lines_cannot_be_searched() {
    let (mut rig, gaps) = with_failing_search().await;
    rig.land(&(a("busy", [40, 41]) + &a("few", [40]))).await;
    assert!(rig.save(&count("< 3")).await);
    rig.land(&(a("busy", [30]) + &a("few", [30]))).await;
    assert_eq!((rig.outcome().await, rig.status().await.not_judged["r"]), (vec![], 1));
    gaps.store(0, Relaxed);
    assert_eq!((rig.outcome().await, rig.status().await), (vec!["few 2".into()], Default::default()));
}

#[tokio::test(start_paused = true)]
async fn a_window_of_findings_counts_those_that_older_lines_give() {
    for (fault, bytes) in HARDSHIPS {
        let mut rig = with_memory(bytes).await;
        let older = a("busy", [40, 41]) + &a("across", [50]) + &a("longer", [28, 29]) + &a("stray", [50]);
        rig.land(&(older + &a("before", [10, 11]) + &a("unasked", [40, 41]))).await;
        assert!(rig.save(&reader("lt: 2", &bursts())).await);
        let users = ["busy", "across", "longer", "stray", "before", "quiet"];
        rig.land(&(users.map(|user| a(user, [30, 31])).concat() + &a("across", [51]))).await;
        rig.suffer(fault).await;
        assert_eq!(rig.outcome().await, ["longer 1", "quiet 1", "stray 1"], "{fault} {bytes}");
        rig.suffer(fault).await;
        assert_eq!(rig.outcome().await, ["longer 1", "quiet 1", "stray 1"], "{fault} {bytes}");
        assert!(rig.status().await.not_judged.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn so_it_does_if_the_inner_rule_waits_for_its_windows() {
    for (fault, bytes) in HARDSHIPS {
        let mut rig = with_memory(bytes).await;
        rig.land(&(a("twice", [50]) + &a("once", [50, 51]) + &a("never", [31]))).await;
        assert!(rig.save(&reader("lt: 3", &inner("type: event_count, condition: {lt: 2}"))).await);
        rig.land(&["twice", "once", "never"].map(|user| a(user, [30])).concat()).await;
        rig.suffer(fault).await;
        assert_eq!(rig.outcome().await, ["once 1", "twice 2"], "{fault} {bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_rule_counts_the_past_findings_of_an_older_one() {
    for (historical, alert) in [(false, "quiet 1"), (true, "quiet 1h")] {
        let mut rig = Rig::new(&(super::rig::BASES.to_owned() + &bursts())).await;
        rig.land_as(&a("busy", [40, 41]), historical).await;
        assert!(rig.save(&reader("lt: 2", &bursts())).await);
        rig.land_as(&(a("busy", [30, 31]) + &a("quiet", [30, 31])), historical).await;
        order_reindexing(&rig, TimeRange::ALL).await;
        rig.node.land_in("logs", "1.json", &a("busy", [40, 41]), true).await;
        finish_reindexing(&rig).await;
        assert_eq!((rig.outcome().await, rig.status().await), (vec![alert.into()], Default::default()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_that_is_indexed_just_after_a_save_gets_its_verdict() {
    for (span, pause) in [("1s", 0.0), ("1s", 10.0), ("5s", 0.0)] {
        let each = inner("type: event_count, condition: {gte: 1}").replace("5s", span);
        let mut rig = Rig::new(OTHER_RULE).await;
        let older = a("busy", [40, 999_000_000]);
        rig.land(&older).await;
        assert!(rig.save(&reader("lt: 2", &each)).await);
        seconds(pause).await;
        let soon = rig.node.environment.now().seconds() - EPOCH + 300;
        rig.land(&(a("busy", [30]) + &a("quiet", [30]) + &a("later", [soon]))).await;
        assert_eq!(rig.outcome().await, ["later 1", "quiet 1"]);
        assert!(rig.status().await.not_judged.is_empty());
        order_reindexing(&rig, TimeRange::ALL).await;
        rig.node.land_in("logs", "1.json", &older, true).await;
        finish_reindexing(&rig).await;
        assert_eq!(rig.outcome().await, ["busy 1h", "later 1", "quiet 1"]);
    }
}

#[tokio::test(start_paused = true)]
async fn older_lines_that_are_dated_after_the_save_give_their_findings_too() {
    for (fault, bytes) in HARDSHIPS {
        let mut rig = with_memory(bytes).await;
        let ahead = rig.node.environment.now().seconds() - EPOCH + 7_200;
        let burst = |user, second| a(user, [second, second]);
        rig.land(&(a("busy", [0, ahead + 10, 999_000_000]) + &burst("whole", ahead + 2_010))).await;
        assert!(rig.save(&reader("lt: 2", &bursts())).await);
        rig.land(&burst("sooner", ahead - 900)).await;
        assert_eq!(rig.outcome().await, ["sooner 1"], "{fault} {bytes}");
        rig.land(&(burst("busy", ahead) + &a("busy", [ahead + 11]) + &burst("quiet", ahead))).await;
        rig.land(&(burst("later", ahead + 900) + &burst("whole", ahead + 2_000))).await;
        rig.suffer(fault).await;
        assert_eq!(rig.outcome().await, ["later 1", "quiet 1", "sooner 1"], "{fault} {bytes}");
        assert!(rig.status().await.not_judged.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_sliding_sum_counts_the_values_that_were_indexed_before_its_rule_was_saved() {
    for (fault, bytes) in HARDSHIPS {
        let mut rig = with_memory(bytes.max(FOUR_MATCHES)).await;
        let older = [("refunded", 35, "-50"), ("even", 34, "50"), ("even", 35, "-50"), ("less", 35, "-10")];
        let older = older.map(|(user, second, amount)| pays(user, second, amount)).concat();
        let equal = pays("equal", 35, "-15");
        rig.land(&(older + &equal + &pays("unasked", 35, "500") + &pays("ahead", 99_000_035, "-50"))).await;
        assert!(rig.save(&large_sum()).await);
        let twice = |user, second| pays(user, second, "60") + &pays(user, second + 10, "60");
        rig.suffer(fault).await;
        let users = ["refunded", "even", "less", "equal", "plain"];
        rig.land(&(users.map(|user| twice(user, 30)).concat() + &equal)).await;
        assert_eq!(rig.so_far().await, ["even 110", "less 110", "plain 120"], "{fault} {bytes}");
        rig.suffer(fault).await;
        rig.land(&(twice("ahead", 99_000_030) + &pays("refunded", 41, "35"))).await;
        assert_eq!(
            rig.outcome().await,
            ["even 110", "less 110", "plain 120", "refunded 105"],
            "{fault} {bytes}"
        );
        assert!(rig.status().await.not_judged.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_sum_that_older_values_undo_gives_its_reader_no_finding() {
    for (fault, bytes) in HARDSHIPS {
        let mut rig = with_memory(bytes.max(FOUR_MATCHES)).await;
        rig.land(&pays("refunded", 31, "-50")).await;
        assert!(rig.save(&reader("gte: 2", &inner("type: value_sum, condition: {field: v, gt: 100}"))).await);
        let users = ["refunded", "plain"];
        rig.land(&users.map(|user| pays(user, 30, "60") + &pays(user, 32, "60")).concat()).await;
        rig.suffer(fault).await;
        rig.land(&users.map(|user| pays(user, 50, "200")).concat()).await;
        assert_eq!(rig.outcome().await, ["plain 2"], "{fault} {bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_findings_waits_visibly_for_a_search_too() {
    let (mut rig, gaps) = with_failing_search().await;
    rig.land(&[31, 50, 51].map(|second| pays("other", second, "-50")).concat()).await;
    assert!(rig.save(&reader("lt: 2", &bursts())).await);
    rig.land(&["other", "plain"].map(|user| pays(user, 30, "60") + &pays(user, 32, "60")).concat()).await;
    assert_eq!(rig.outcome().await, NONE);
    assert!(rig.status().await.not_judged.contains_key("r"));
    rig.suffer("restart").await;
    gaps.store(0, Relaxed);
    assert_eq!((rig.outcome().await, rig.status().await), (vec!["plain 1".into()], Default::default()));
}

#[tokio::test(start_paused = true)]
async fn a_sliding_sum_alerts_on_what_is_known_if_its_search_fails() {
    let (mut rig, gaps) = with_failing_search().await;
    rig.land(&[31, 50, 51].map(|second| pays("other", second, "-50")).concat()).await;
    assert!(rig.save(&large_sum()).await);
    rig.land(&["other", "plain"].map(|user| pays(user, 30, "60") + &pays(user, 32, "60")).concat()).await;
    assert_eq!(rig.outcome().await, ["plain 120"]);
    rig.suffer("restart").await;
    gaps.store(0, Relaxed);
    assert_eq!((rig.outcome().await, rig.status().await), (vec!["plain 120".into()], Default::default()));
}

#[tokio::test(start_paused = true)]
async fn a_rule_that_was_disabled_searches_again() {
    for (rule, alert) in [(large_sum(), "plain 120"), (count("< 3"), "plain 2")] {
        let twice = |user| pays(user, 30, "60") + &pays(user, 40, "60");
        let mut rig = Rig::new(OTHER_RULE).await;
        rig.land(&pays("older", 35, "1")).await;
        assert!(rig.save(&rule).await);
        rig.land(&twice("plain")).await;
        assert_eq!(rig.outcome().await, [alert]);
        assert!(rig.save(&(rule.clone() + "enabled: false\n")).await);
        rig.land(&pays("refunded", 35, "-50")).await;
        assert!(rig.save(&rule).await);
        rig.land(&twice("refunded")).await;
        assert_eq!(rig.outcome().await, [alert]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sum_searches_again_for_a_file_that_was_being_indexed_during_its_save() {
    let is_indexed = Arc::new(AtomicBool::new(false));
    let hold_back = |config: &mut Config| {
        let (search, is_found, has_no_lag) = (config.search.clone(), is_indexed.clone(), is_indexed.clone());
        config.search = Arc::new(move |what, time| match is_found.load(Relaxed) {
            true => search(what, time),
            false => futures::stream::empty().boxed(),
        });
        config.indexing_lag = Arc::new(move |_| [has_no_lag.load(Relaxed).then(Default::default); 2]);
    };
    let twice = |user| pays(user, 30, "60") + &pays(user, 40, "60");
    let mut rig = Rig::with(1, OTHER_RULE, hold_back).await;
    rig.land(&pays("refunded", 35, "-50")).await;
    assert!(rig.save(&large_sum()).await);
    rig.land(&twice("plain")).await;
    assert_eq!(rig.outcome().await, ["plain 120"]);
    is_indexed.store(true, Relaxed);
    rig.land(&twice("refunded")).await;
    assert_eq!(rig.outcome().await, ["plain 120"]);
}

#[tokio::test(start_paused = true)]
async fn a_value_that_a_search_found_counts_once_after_its_source_is_added_again() {
    for bytes in [1 << 20, FOUR_MATCHES] {
        let mut rig = with_memory(bytes).await;
        let files = [pays("older", 35, "60"), pays("large", 40, "200") + &pays("small", 30, "60")];
        rig.land(&files[0]).await;
        assert!(rig.save(&large_sum()).await);
        rig.land(&files[1]).await;
        add_the_source_again(&rig, Default::default()).await;
        for (key, text) in ["1.json", "2.json"].into_iter().zip(&files) {
            rig.node.land_in("logs", key, text, true).await;
        }
        assert_eq!(rig.outcome().await, ["large 200"], "{bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_that_equals_an_older_one_and_is_indexed_after_the_search_counts_too() {
    for ((fault, bytes), historical) in HARDSHIPS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = with_memory(bytes.max(FOUR_MATCHES)).await;
        let equal = pays("ann", 35, "30");
        rig.land(&(pays("ann", 34, "-50") + &equal)).await;
        assert!(rig.save(&large_sum()).await);
        rig.land(&(pays("ann", 30, "75") + &pays("ann", 40, "35"))).await;
        assert_eq!(rig.outcome().await, NONE, "{fault} {bytes}");
        rig.suffer(fault).await;
        rig.land_as(&equal, historical).await;
        assert_eq!(rig.outcome().await, ["ann 120"], "{fault} {bytes} {historical}");
    }
}

#[tokio::test(start_paused = true)]
async fn equal_lines_of_one_number_in_two_texts_of_one_file_both_count() {
    let with_a_gone_text = |config: &mut Config| {
        let search = config.search.clone();
        config.search = Arc::new(move |what, time| {
            let is_older =
                |it: &Searched| std::future::ready(matches!(it, Searched::Row(row) if row.file == "1.json"));
            search(what.clone(), time).filter(is_older).chain(search(what, time)).boxed()
        });
    };
    let mut rig = Rig::with(1, OTHER_RULE, with_a_gone_text).await;
    rig.land(&pays("ann", 35, "-5")).await;
    assert!(rig.save(&large_sum()).await);
    rig.land(&pays("ann", 40, "120")).await;
    assert_eq!(rig.outcome().await, ["ann 110"]);
}

#[tokio::test(start_paused = true)]
async fn a_line_counts_once_though_each_search_finds_it_under_another_name() {
    let rotate = |config: &mut Config| {
        let (search, searches) = (config.search.clone(), AtomicUsize::new(0));
        config.search = Arc::new(move |what, time| {
            let suffix = format!(".{}", searches.fetch_add(1, Relaxed));
            let rename = move |mut found| {
                if let Searched::Row(row) = &mut found {
                    row.file += &suffix;
                }
                found
            };
            search(what, time).map(rename).boxed()
        });
    };
    let mut rig = Rig::with(1, OTHER_RULE, rotate).await;
    rig.land(&pays("ann", 35, "-50")).await;
    assert!(rig.save(&large_sum()).await);
    rig.land(&(pays("ann", 30, "60") + &pays("ann", 40, "60"))).await;
    assert_eq!(rig.outcome().await, NONE);
    rig.land(&pays("ann", 35, "35")).await;
    assert_eq!(rig.outcome().await, ["ann 105"]);
}

#[tokio::test(start_paused = true)]
async fn a_window_that_waits_counts_a_found_line_once_after_its_source_is_added_again() {
    for (fault, bytes) in [("none", 1 << 20), ("restart", 1 << 20), ("none", 0)] {
        let mut rig = with_memory(bytes).await;
        let files = [pays("ann", 35, "0"), pays("ann", 30, "150") + &pays("gone", 30, "150")];
        rig.land(&files[0]).await;
        rig.node.land("gone.json", &pays("gone", 35, "0")).await;
        assert!(rig.save(&native("stats avg(v) as m by user | where m > 100")).await);
        rig.land(&files[1]).await;
        assert_eq!(rig.outcome().await, NONE, "{fault} {bytes}");
        add_the_source_again(&rig, Default::default()).await;
        rig.suffer(fault).await;
        for (key, text) in ["1.json", "2.json"].into_iter().zip(&files) {
            rig.node.land_in("logs", key, text, true).await;
        }
        rig.land(&pays("ann", 40, "180")).await;
        assert_eq!(rig.outcome().await, ["ann 110"], "{fault} {bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_across_the_save_and_a_windows_end_counts_in_one_window() {
    for (fault, bytes) in HARDSHIPS {
        let mut rig = with_memory(bytes).await;
        rig.land(&(a("across", [88, 89]) + &a("then", [88, 89]))).await;
        assert!(rig.save(&reader("lt: 2", &bursts())).await);
        rig.land(&(a("across", [30, 30, 91, 92]) + &a("then", [30, 30, 91, 92, 120, 121]))).await;
        rig.suffer(fault).await;
        assert_eq!(rig.outcome().await, ["then 1"], "{fault} {bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn packed_payments_that_a_search_finds_count_once() {
    for bytes in [(1 << 20, 1 << 20), (0, 250_000)] {
        let mut rig =
            Rig::with(1, OTHER_RULE, |it| (it.counting_bytes, it.counting_group_bytes) = bytes).await;
        rig.land(&(pays("other", 0, "1") + &pays("other", 200, "1"))).await;
        assert!(rig.save(&large_sum()).await);
        rig.land(&pays("ann", 30, "200")).await;
        rig.land(&String::from_iter((0..2_100).map(|at| pays("ann", 40 + at / 70, "1")))).await;
        assert_eq!(rig.outcome().await, ["ann 200"], "{bytes:?}");
        // With these, the window is too large for the packed ones to come back into memory.
        let filling = String::from_iter((0..3_000).map(|at| pays("ann", 70 + at / 300, "0")));
        rig.land(&(filling + &pays("ann", 80, "-2150") + &pays("ann", 91, "200"))).await;
        assert_eq!(rig.outcome().await, ["ann 150", "ann 200"], "{bytes:?}");
    }
}

fn pays_twice(users: [&str; 2], second: i64) -> String {
    users.map(|user| pays(user, second, "60") + &pays(user, second + 2, "60")).concat()
}

#[tokio::test(start_paused = true)]
async fn a_sliding_sum_heeds_older_refunds_though_its_search_is_slow_or_fails_once() {
    for (is_slow, fault) in [(true, "none"), (false, "none"), (false, "restart"), (false, "lost windows")] {
        let hinder = |config: &mut Config| {
            let (search, has_failed) = (config.search.clone(), AtomicBool::new(is_slow));
            config.search = Arc::new(move |what, time| match has_failed.swap(true, Relaxed) {
                true => search(what, time),
                false => futures::stream::iter([Searched::Gap(time, "a node has died".into())]).boxed(),
            });
            if is_slow {
                search_slowly(config, 5.0);
            }
        };
        let mut rig = Rig::with(1, OTHER_RULE, hinder).await;
        rig.land(&pays("refunded", 31, "-50")).await;
        assert!(rig.save(&large_sum()).await);
        rig.land(&pays_twice(["refunded", "plain"], 30)).await;
        rig.suffer(fault).await;
        seconds(60.0).await;
        assert_eq!(rig.so_far().await, ["plain 120"], "{is_slow} {fault}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_save_of_another_rule_does_not_end_a_sum_s_wait_for_its_second_search() {
    for then in ["none", "restart", "lost windows", "removed", "disabled"] {
        let is_readable = Arc::new(AtomicBool::new(false));
        let hinder = |config: &mut Config| {
            let (search, is_readable) = (config.search.clone(), is_readable.clone());
            config.search = Arc::new(move |what, time| match is_readable.load(Relaxed) {
                true => search(what, time),
                false => futures::stream::iter([Searched::Gap(time, "403".into())]).boxed(),
            });
        };
        let mut rig = Rig::with(1, OTHER_RULE, hinder).await;
        rig.land(&pays("refunded", 31, "-50")).await;
        assert!(rig.save(&large_sum()).await);
        rig.land(&pays_twice(["refunded", "plain"], 30)).await;
        assert!(rig.save("id: unrelated\nquery: yyy").await);
        seconds(8.0).await;
        is_readable.store(true, Relaxed);
        match then {
            "removed" => rig.node.alerts.rules().remove(["r".to_owned()]).await.unwrap(),
            "disabled" => assert!(rig.save(&(large_sum() + "enabled: false\n")).await),
            fault => rig.suffer(fault).await,
        }
        assert_eq!(rig.outcome().await, ["plain 120"], "{then}");
    }
}

/// The lines of the first minute are lost to searches.
fn lose_first_minute(config: &mut Config) {
    let (search, from) = (config.search.clone(), Timestamp::from_seconds(EPOCH));
    let lost = TimeRange { from, to: Timestamp::from_seconds(EPOCH + 60) };
    config.search = Arc::new(move |what, time| {
        let is_left = move |it: &Searched| {
            std::future::ready(matches!(it, Searched::Row(it) if !lost.contains(it.time)))
        };
        let gap = lost.overlaps(time).then(|| Searched::Gap(lost, "a file was deleted".into()));
        search(what, time).filter(is_left).chain(futures::stream::iter(gap)).boxed()
    });
}

/// Nothing that can be read tells the two amounts apart, so both alert.
#[tokio::test(start_paused = true)]
async fn a_sliding_sum_does_without_just_the_older_lines_that_stay_unreadable() {
    for (lost, is_removed) in [("-50", false), ("0", false), ("0", true)] {
        let mut rig = Rig::with(1, OTHER_RULE, lose_first_minute).await;
        rig.land(&(pays("ann", 31, lost) + &pays("refunded", 901, "-50"))).await;
        assert!(rig.save(&large_sum()).await);
        rig.land(&pays_twice(["ann", "bob"], 30)).await;
        rig.land(&pays_twice(["refunded", "plain"], 900)).await;
        if is_removed {
            rig.node.alerts.rules().remove(["r".to_owned()]).await.unwrap();
        }
        seconds(60.0).await;
        assert_eq!(rig.so_far().await, ["ann 120", "bob 120", "plain 120"], "{lost} {is_removed}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_search_for_older_lines_has_the_lists_of_its_rule() {
    let mut rig = Rig::new(OTHER_RULE).await;
    let staff = spoor_lists::Update { name: "staff".into(), is_table: Some(true), ..Default::default() };
    rig.node.alerts.rules().lists().update(&staff, std::io::Cursor::new("user\nann\nbob\n")).await.unwrap();
    rig.land(&a("ann", [2, 3, 4])).await;
    assert!(rig.save(&native("where user in list(staff) | count by user | where count < 3")).await);
    rig.land(&(a("ann", [1]) + &a("bob", [1]))).await;
    assert_eq!(rig.outcome().await, ["bob 1"]);
}

#[tokio::test(start_paused = true)]
async fn a_lasting_gap_among_the_older_lines_leaves_a_verdict_unconfirmed() {
    let lose_for_good = |config: &mut Config| {
        lose_first_minute(config);
        let search = config.search.clone();
        let for_good = |found| match found {
            Searched::Gap(time, reason) => Searched::LastingGap(time, reason),
            row => row,
        };
        config.search = Arc::new(move |what, time| search(what, time).map(for_good).boxed());
    };
    for fault in ["none", "restart"] {
        let mut rig = Rig::with(1, OTHER_RULE, lose_for_good).await;
        rig.land(&(a("lost", [30]) + &a("enough", [1_801, 1_802]))).await;
        assert!(rig.save(&count("< 3")).await);
        rig.land(&a("far", [1_800])).await;
        assert_eq!(rig.outcome().await, ["far 1"]);
        rig.suffer(fault).await;
        rig.land(&(a("near", [31]) + &a("enough", [1_800]))).await;
        assert_eq!(rig.outcome().await, ["far 1", "near 1"]);
        let are_unconfirmed = Vec::from_iter(rig.alerts().await.iter().map(|it| it.unconfirmed.is_some()));
        assert_eq!(are_unconfirmed, [false, true], "{fault}");
    }
}

/// The catalog knows the times of older lines only to the hour.
#[tokio::test(start_paused = true)]
async fn a_window_that_shares_only_its_hour_with_older_lines_gets_its_true_verdict() {
    let (mut rig, older) = (Rig::new(OTHER_RULE).await, a("first", [0, 0]) + &a("last", [3_599, 3_599]));
    rig.land(&older).await;
    assert!(rig.save(&count("< 3")).await);
    rig.land(&(a("first", [-60]) + &a("last", [3_659]) + &a("live", [1_800]))).await;
    rig.land_as(&(a("within", [1_800]) + &a("before", [-61]) + &a("after", [3_600])), true).await;
    assert_eq!(rig.outcome().await, ["after 1h", "before 1h", "live 1"]);
    assert_eq!(rig.status().await.not_judged["r"], 1);
    let [from, to] = [0, 3_600].map(|it| Timestamp::from_seconds(EPOCH + it));
    order_reindexing(&rig, TimeRange { from, to }).await;
    rig.node.index_again("1.json", &older).await;
    finish_reindexing(&rig).await;
    assert_eq!(rig.outcome().await, ["after 1h", "before 1h", "live 1", "within 1h"]);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_keeps_the_verdict_of_a_reader_that_was_edited_while_its_input_waited() {
    let few = inner("type: event_count, condition: {lt: 3}");
    let mut rig = Rig::new(&reader("gt: 1, lt: 3", &few)).await;
    rig.land(&a("judged", [0])).await;
    assert!(rig.outcome().await.is_empty());
    rig.land(&a("waiting", [0])).await;
    assert!(rig.save(&reader("lt: 2", &few)).await);
    seconds(180.0).await;
    assert!(rig.so_far().await.is_empty());
    rig.suffer("lost windows").await;
    assert_eq!(rig.outcome().await, ["waiting 1"]);
}

#[tokio::test(start_paused = true)]
async fn a_finding_that_searches_gave_under_two_filters_keeps_its_verdict() {
    let except = |user| format!("id: x\nfilter: {{rules: [a], s: {{user: {user}}}, condition: not s}}\n");
    let mut rig = Rig::new(&reader("lt: 2", &inner("type: event_count, condition: {lt: 3}"))).await;
    rig.land(&a("first", [0])).await;
    seconds(80.0).await;
    rig.land(&a("second", [1])).await;
    seconds(160.0).await;
    assert!(rig.save(&except("zed")).await);
    seconds(205.0).await;
    assert_eq!(rig.so_far().await, ["first 1"]);
    assert!(rig.save(&except("yan")).await);
    assert_eq!(rig.outcome().await, ["first 1", "second 1"]);
}
