//! Single histories that once gave a wrong outcome.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use spoor_alerts::AlertFilter;
use spoor_catalog::Command;
use spoor_model::{LogSource, ObjectKind, Overwrites, SourceSettings, Timestamp};

use super::rig::{BASES, EPOCH, Rig, line};
use crate::fixture::seconds;

pub const NONE: [&str; 0] = [];

pub fn native(pipeline: &str) -> String {
    format!("id: r\nwindow: 1m\nquery: 'a=true | {pipeline}'\n")
}

pub fn count(condition: &str) -> String {
    native(&format!("count by user | where count {condition}"))
}

fn largest() -> String {
    native("stats max(v) as m by user | where m > 100")
}

pub fn correlation(rest: &str) -> String {
    format!("{BASES}id: r\ncorrelation: {{group-by: [user], timespan: 1m, {rest}}}\n")
}

pub fn a(user: &str, seconds: impl IntoIterator<Item = i64>) -> String {
    seconds.into_iter().map(|second| line(second, user, r#""a":true"#)).collect()
}

pub fn b(user: &str, second: i64) -> String {
    line(second, user, r#""b":true"#)
}

pub fn pays(user: &str, second: i64, amount: &str) -> String {
    line(second, user, &format!(r#""a":true,"v":{amount}"#))
}

/// So many groups of one match each.
pub fn crowd(size: usize) -> String {
    (0..size).map(|user| a(&format!("u{user}"), [10])).collect()
}

#[tokio::test(start_paused = true)]
async fn a_match_that_comes_after_its_windows_verdict_is_judged() {
    let mut rig = Rig::new(&largest()).await;
    rig.land(&pays("eve", 0, "5")).await;
    assert_eq!(rig.outcome().await, NONE);
    rig.land(&pays("eve", 30, "999")).await;
    assert_eq!(rig.outcome().await, ["eve 999"]);
    // Its window shares some seconds with the one that has alerted.
    rig.land(&pays("eve", -20, "101")).await;
    assert_eq!(rig.outcome().await.len(), 2);
    rig.land(&pays("eve", -30, "5")).await;
    assert_eq!(rig.outcome().await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_late_match_is_judged_with_those_that_had_their_verdict() {
    let mut rig = Rig::new(&count("< 3")).await;
    rig.land(&a("web", 1..20)).await;
    assert_eq!(rig.outcome().await, NONE);
    rig.land(&(a("web", [0]) + &a("quiet", [0]))).await;
    assert_eq!(rig.outcome().await, ["quiet 1"]);
}

#[tokio::test(start_paused = true)]
async fn older_lines_that_keep_coming_hold_up_no_newer_window() {
    let mut rig = Rig::new(&largest()).await;
    rig.land(&pays("eve", 0, "999")).await;
    for day in 1..5 {
        rig.land(&pays("eve", -86_400 * day, "5")).await;
        seconds(60.0).await;
    }
    assert_eq!(rig.so_far().await, ["eve 999"]);
}

#[tokio::test(start_paused = true)]
async fn a_historical_alert_mutes_no_live_match() {
    let mut rig = Rig::new(&count(">= 3")).await;
    rig.land_as(&a("root", 0..3), true).await;
    rig.land(&a("root", 10..20)).await;
    rig.land_as(&a("root", 20..30), true).await;
    assert_eq!(rig.outcome().await, ["root 3h", "root 4"]);
}

#[tokio::test(start_paused = true)]
async fn a_window_is_live_although_a_historical_match_completes_it() {
    let mut rig = Rig::new(&correlation("type: temporal_ordered, rules: [a, b]")).await;
    rig.land(&b("eve", 30)).await;
    rig.land_as(&a("eve", [0]), true).await;
    assert_eq!(rig.outcome().await, ["eve 2"]);
}

#[tokio::test(start_paused = true)]
async fn a_burst_alerts_once_although_its_files_come_newest_first() {
    let mut rig = Rig::new(&count(">= 3")).await;
    for start in [30, 20, 10, 0] {
        rig.land(&a("eve", start..start + 10)).await;
    }
    assert_eq!(rig.outcome().await, ["eve 3"]);
}

#[tokio::test(start_paused = true)]
async fn repeated_values_still_say_where_a_window_starts() {
    let mut rig = Rig::new(&native("stats distinct(v) as n by user | where n >= 3")).await;
    let tries = |tries: &[(i64, &str)]| String::from_iter(tries.iter().map(|(at, v)| pays("eve", *at, v)));
    rig.land(&tries(&[(0, "1"), (12, "1"), (54, "1")])).await;
    rig.land(&tries(&[(66, "2"), (66, "3"), (90, "4"), (96, "5"), (102, "6")])).await;
    assert_eq!(rig.outcome().await, ["eve 3", "eve 3"]);
}

#[tokio::test(start_paused = true)]
async fn a_sequence_sees_every_moment_at_which_its_inner_threshold_holds() {
    let inner = "---\nid: many\ncorrelation: {type: event_count, rules: [a], group-by: [user], timespan: 1m, condition: {gte: 10}}";
    let mut rig = Rig::new(&(correlation("type: temporal_ordered, rules: [many, b]") + inner)).await;
    rig.land(
        &(a("steady", (0..88).step_by(3)) + &b("steady", 88) + &a("swapped", 6..21) + &b("swapped", 10)),
    )
    .await;
    rig.land(&a("swapped", 0..6)).await;
    assert_eq!(rig.outcome().await, ["steady 2", "swapped 2"]);
}

#[tokio::test(start_paused = true)]
async fn a_burst_that_is_found_as_historical_and_then_as_live_counts_once() {
    let inner = "---\nid: many\ncorrelation: {type: event_count, rules: [a], group-by: [user], timespan: 20s, condition: {gte: 2}}";
    let mut rig =
        Rig::new(&(correlation("type: event_count, rules: [many], condition: {gte: 2}") + inner)).await;
    rig.land_as(&a("eve", 0..2), true).await;
    rig.land(&a("eve", 2..4)).await;
    assert_eq!(rig.so_far().await, NONE);
    rig.land(&a("eve", 40..42)).await;
    assert_eq!(rig.so_far().await, ["eve 2"]);
}

#[tokio::test(start_paused = true)]
async fn lines_of_one_second_keep_the_order_of_their_file() {
    let mut rig = Rig::new(&correlation("type: temporal_ordered, rules: [a, b]")).await;
    rig.land(&[a("right", [0]), b("right", 0), b("wrong", 0), a("wrong", [0]), b("apart", 0)].concat()).await;
    rig.land(&a("apart", [0])).await;
    assert_eq!(rig.outcome().await, ["apart 2", "right 2"]);
}

#[tokio::test(start_paused = true)]
async fn a_log_that_takes_the_name_of_another_is_another_file() {
    for kind in ["temporal_ordered", "event_count, condition: {gte: 2}"] {
        for first in [0, 1, 31, u32::MAX - 1] {
            let rig = Rig::new(&correlation(&format!("type: {kind}, rules: [a, b]"))).await;
            let old = [b("wrong", 0), a("wrong", [0]), a("same place", [0]), a("across", [0])].concat();
            let new = [b("across", 0), b("other", 0), b("same place", 0)].concat();
            for (generation, text) in [(first, old), (first + 1, new)] {
                rig.node.land_generation("logs", ("app.log", generation), &text, false).await;
            }
            let expected =
                &["across 2", "same place 2", "wrong 2"][..2 + usize::from(kind.contains("count"))];
            assert_eq!(rig.outcome().await, expected, "{kind}, {first}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sequence_is_found_across_32_generations() {
    let rig = Rig::new(&correlation("type: temporal_ordered, rules: [a, b]")).await;
    rig.node.land_generation("logs", ("app.log", 0), &(a("other", [0]) + &a("eve", [0])), false).await;
    rig.node.land_generation("logs", ("app.log", 32), &b("eve", 0), false).await;
    assert_eq!(rig.outcome().await, ["eve 2"]);
}

#[tokio::test(start_paused = true)]
async fn a_missing_field_and_an_empty_one_are_two_groups() {
    let inner = "---\nid: each\ncorrelation: {type: event_count, rules: [a], group-by: [user], timespan: 1s, condition: {gte: 1}}";
    for rules in [count(">= 2"), correlation("type: event_count, rules: [each], condition: {gte: 2}") + inner]
    {
        let mut rig = Rig::new(&rules).await;
        let both = |second| a("", [second]) + &a("", [second + 5]).replace(r#""user":"","#, "");
        for (second, expected) in [(0, &[][..]), (10, &[" 2"; 2]), (20, &[" 2"; 2]), (30, &[" 2"; 2])] {
            rig.land(&both(second)).await;
            assert_eq!(rig.so_far().await, expected, "{rules}");
            rig.lose_windows().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_field_that_an_inner_group_lacks_is_no_value() {
    let inner = "---\nid: each\ncorrelation: {type: event_count, rules: [a], group-by: [user, v], timespan: 1s, condition: {gte: 1}}";
    let rules = correlation("type: value_count, rules: [each], condition: {field: v, gte: 2}") + inner;
    let mut rig = Rig::new(&rules).await;
    let with = |user, value| line(0, user, &format!(r#""a":true,"v":"{value}""#));
    let without = |user| line(0, user, r#""a":true"#);
    let lines = [
        with("one", "x"),
        without("one"),
        with("empty", ""),
        without("empty"),
        with("two", ""),
        with("two", "x"),
    ];
    rig.land(&lines.concat()).await;
    assert_eq!(rig.outcome().await, ["two 2"]);
}

#[tokio::test(start_paused = true)]
async fn a_line_that_two_inputs_match_counts_once() {
    let mut rig = Rig::new(&correlation("type: event_count, rules: [a, b], condition: {gte: 3}")).await;
    let both = |user| line(0, user, r#""a":true,"b":true"#);
    rig.land(&(both("two").repeat(2) + &both("three").repeat(3))).await;
    assert_eq!(rig.outcome().await, ["three 3"]);
}

#[tokio::test(start_paused = true)]
async fn sums_are_exact() {
    for (condition, amounts, alerts) in [
        (">= 0.8", ["0.1", "0.7"], 1),
        ("> 0.3", ["0.1", "0.2"], 0),
        ("> 9007199254740993", ["9007199254740993", "1"], 1),
        ("> 9007199254740995", ["9007199254740995", "0"], 0),
        ("= 0.3", ["0.1", "0.2"], 1),
    ] {
        let mut rig = Rig::new(&native(&format!("stats sum(v) as s by user | where s {condition}"))).await;
        rig.land(&String::from_iter(amounts.map(|amount| pays("ann", 0, amount)))).await;
        assert_eq!(rig.outcome().await.len(), alerts, "{condition}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_sum_is_tried_only_with_all_the_refunds_of_an_instant() {
    let mut rig = Rig::new(&native("stats sum(v) as s by user | where s > 6")).await;
    rig.land(&pays("ann", 30, "-1").repeat(2)).await;
    rig.land_as(&pays("ann", 0, "8"), true).await;
    assert_eq!(rig.so_far().await, ["ann 8h"]);
}

#[tokio::test(start_paused = true)]
async fn a_window_that_starts_after_a_refund_waits_for_its_end() {
    for loses_windows in [false, true] {
        let mut rig = Rig::new(&native("stats sum(v) as s by user | where s >= 100")).await;
        let start = |user| pays(user, 0, "-50") + &pays(user, 1, "60") + &pays(user, 2, "60");
        rig.land(&["quiet", "undone", "followed"].map(start).concat()).await;
        if loses_windows {
            rig.lose_windows().await;
        }
        assert_eq!(rig.so_far().await, [""; 0]);
        rig.land(&(pays("undone", 6, "-100") + &pays("followed", 9_000, "1"))).await;
        assert_eq!(rig.so_far().await, ["followed 120"]);
        assert_eq!(rig.outcome().await, ["followed 120", "quiet 120"]);
    }
}

#[tokio::test(start_paused = true)]
async fn what_is_under_an_alert_lowers_the_next_sum_only_by_its_net_refund() {
    let mut rig = Rig::new(&native("stats sum(v) as s by user | where s >= 100")).await;
    let all =
        [("small", "0", "-1"), ("even", "5000", "-5000"), ("more", "5000", "-950"), ("less", "1", "-950")];
    for (user, payment, refund) in all {
        rig.land(&(pays(user, 0, "100") + &pays(user, 50, payment))).await;
        rig.land(&pays(user, 55, refund)).await;
        rig.land(&pays(user, 65, "1000")).await;
    }
    let expected = ["even 100", "even 1000", "less 100", "more 100", "more 1000", "small 100", "small 999"];
    assert_eq!(rig.so_far().await, expected);
}

/// So many payments of 0.001, spread over the seconds from 51 to 54.
fn small_payments(user: &str, count: i64) -> String {
    (0..count).map(|at| pays(user, 51 + at % 4, "0.001")).collect()
}

#[tokio::test(start_paused = true)]
async fn thousands_of_values_under_an_alert_push_out_neither_a_refund_nor_its_payment() {
    let mut rig = Rig::new(&native("stats sum(v) as s by user | where s >= 100")).await;
    for (user, before, after) in [("owes", "-5000", "0"), ("even", "5000", "-5000"), ("less", "0", "-103")] {
        rig.land(&(pays(user, 0, "100") + &pays(user, 50, before) + &small_payments(user, 3_000))).await;
        rig.land(&pays(user, 55, after)).await;
        rig.land(&(pays(user, 65, "1000") + &pays(user, 70, "-9000"))).await;
    }
    assert_eq!(rig.outcome().await, ["even 100", "even 1000", "less 100", "less 900", "owes 100"]);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_payments_under_an_alert_does_not_fill_the_memory() {
    let rule = native("stats sum(v) as s by user | where s >= 100");
    let mut rig = Rig::with(1, &rule, |it| it.counting_bytes = 400_000).await;
    for minute in 0..3 {
        let flood = (0..6_000).map(|at| pays("ann", minute * 6_100 + at, "100"));
        rig.land(&String::from_iter(flood)).await;
    }
    assert_eq!(rig.pages().await, []);
    assert_eq!(rig.outcome().await.len(), 297);
}

#[tokio::test(start_paused = true)]
async fn a_late_first_refund_counts_with_its_payment() {
    let mut rig = Rig::new(&native("stats sum(v) as s by user | where s >= 100")).await;
    let later = String::from_iter((1_000..4_050).map(|second| pays("ann", second, "100")));
    rig.land(&(pays("ann", 0, "100") + &pays("ann", 50, "5000") + &later)).await;
    rig.land(&(pays("ann", 55, "-5000") + &pays("ann", 65, "1000") + &pays("ann", 70, "-9000"))).await;
    assert!(rig.outcome().await.contains(&"ann 1000".to_owned()));
}

#[tokio::test(start_paused = true)]
async fn it_counts_with_just_the_payments_of_its_window_however_many_came_since() {
    #[derive(Clone, Copy, Debug)]
    enum Meanwhile {
        Nothing,
        Restart,
        LostWindows,
        AddedAgain,
        Removed,
        RemovedForGood,
    }
    use Meanwhile::*;
    for meanwhile in [Nothing, Restart, LostWindows, AddedAgain, Removed, RemovedForGood] {
        let mut rig = Rig::new(&native("stats sum(v) as s by user | where s >= 100")).await;
        // The window that ends at 65 starts at 5.
        let start = [(0, "100"), (4, "7000"), (5, "4000.25"), (5, "0.25"), (60, "500")];
        let later = (1_000..6_000).map(|second| (second, "9000"));
        let log = String::from_iter(start.into_iter().chain(later).map(|(at, paid)| pays("ann", at, paid)));
        rig.land(&log).await;
        match meanwhile {
            Nothing => {}
            Restart => {
                rig.stop().await;
                rig.start().await;
            }
            LostWindows => rig.lose_windows().await,
            AddedAgain => {
                add_the_source_again(&rig, Default::default()).await;
                rig.land_as(&log, true).await;
            }
            Removed => add_the_source_again(&rig, Default::default()).await,
            RemovedForGood => {
                remove_the_source(&rig).await;
                rig.source = "other";
            }
        }
        rig.land(&(pays("ann", 55, "-5000") + &pays("ann", 65, "1000") + &pays("ann", 70, "-9000"))).await;
        let mut outcome = rig.outcome().await;
        outcome.retain(|alert| alert != "ann 9000");
        assert_eq!(outcome, ["ann 100", "ann 500.5"], "{meanwhile:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_sequence_alerts_only_for_a_span_that_overlaps_no_alert() {
    let mut rig = Rig::new(&correlation("type: temporal_ordered, rules: [a, b]")).await;
    for (user, earlier) in [("muted", String::new()), ("a", a("a", [20])), ("b", b("b", 20))] {
        rig.land(&(a(user, [100]) + &b(user, 101))).await;
        rig.land(&(earlier + &a(user, [70]) + &b(user, 71))).await;
    }
    let starts = rig.alerts().await.into_iter().map(|it| it.window.unwrap().time.from.seconds() - EPOCH);
    assert_eq!(Vec::from_iter(starts), [100, 100, 20, 100, 20]);
}

#[tokio::test(start_paused = true)]
async fn a_rule_remembers_its_other_input_until_a_long_sum_is_over() {
    let sum = "type: value_sum, rules: [a], condition: {field: v, gte: 100}";
    let inner = format!("---\nid: sum\ncorrelation: {{group-by: [user], timespan: 26h, {sum}}}\n");
    let mut rig = Rig::new(&(correlation("type: temporal, rules: [sum, b]") + &inner)).await;
    rig.land(&(pays("ann", 0, "-50") + &pays("ann", 1, "120") + &b("ann", 2))).await;
    seconds(26.0 * 3600.0).await;
    assert_eq!(rig.outcome().await, ["ann 2"]);
}

#[tokio::test(start_paused = true)]
async fn a_sum_beyond_a_double_shows_the_largest() {
    for (condition, amount, shown) in [("> 1.5e308", "1e308", f64::MAX), ("< 1", "-1e308", f64::MIN)] {
        let mut rig = Rig::new(&native(&format!("stats sum(v) as s by user | where s {condition}"))).await;
        rig.land(&pays("ann", 0, amount).repeat(2)).await;
        assert_eq!(rig.outcome().await, [format!("ann {shown}")]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_query_starts_afresh() {
    let sigma = correlation("type: event_count, rules: [a], condition: {gte: 3}");
    for (old, new) in [
        (count(">= 3"), count(">= 3").replace("a=", "b=")),
        (sigma.clone(), sigma.replace("{a: true", "{b: true")),
    ] {
        let mut rig = Rig::new(&old).await;
        rig.land(&(a("ann", 0..2) + &a("eve", 0..3))).await;
        assert!(rig.save(&new).await);
        rig.land(&(b("ann", 5) + &b("eve", 5).repeat(3))).await;
        assert_eq!(rig.outcome().await, ["eve 3", "eve 3"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_disabled_correlation_does_not_silence_its_inputs() {
    let mut rig =
        Rig::new(&(correlation("type: event_count, rules: [a], condition: {gte: 3}") + "enabled: false"))
            .await;
    rig.land(&a("eve", 0..3)).await;
    let alerts = rig.node.list(AlertFilter::default()).await;
    assert_eq!(Vec::from_iter(alerts.iter().map(|alert| &alert.rule)), ["a"; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_new_rule_cannot_take_the_place_of_one_that_a_correlation_names() {
    let rules = correlation("type: event_count, rules: [logon], condition: {gte: 3}");
    let rig = Rig::new(&rules.replace("id: a\n", "id: a\nname: logon\n")).await;
    for key in ["name", "id"] {
        assert!(!rig.save(&format!("{key}: logon\nquery: vpn")).await, "{key}");
    }
}

async fn remove_the_source(rig: &Rig) {
    let id = rig.node.catalog.latest().source_named("logs").unwrap().source.id;
    rig.node.catalog.commit(Command::RemoveSource { id }).await.unwrap();
}

async fn add_source(rig: &Rig, name: &str, url: &str, settings: SourceSettings) {
    let add = Command::AddSource { name: name.into(), url: url.into(), added_at: Timestamp(0), settings };
    rig.node.catalog.commit(add).await.unwrap();
}

pub async fn add_the_source_again(rig: &Rig, settings: SourceSettings) {
    remove_the_source(rig).await;
    add_source(rig, "logs", "s3://logs", settings).await;
}

/// For files of one instant that come back under other names, and could as well be new.
fn merging() -> SourceSettings {
    SourceSettings { overwrites: Overwrites::Merge, ..Default::default() }
}

async fn change_the_source(rig: &Rig, by_adding_it_again: bool) {
    if by_adding_it_again {
        return add_the_source_again(rig, Default::default()).await;
    }
    let id = rig.node.catalog.latest().source_named("logs").unwrap().source.id;
    let (replaces, settings) = Default::default();
    rig.node.catalog.commit(Command::UpdateSource { id, replaces, settings }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_a_source_with_its_files_or_its_name_takes_a_removed_ones_place() {
    let sources = [("logs", "s3://moved", 3), ("new", "s3://logs/a", 3), ("new", "s3://logs-2", 6)];
    for (name, url, expected) in sources {
        for fault in ["none", "counting is down", "lost windows"] {
            let mut rig = Rig::new(&count(&format!("= {expected}"))).await;
            rig.land(&a("ann", 0..3)).await;
            if fault == "counting is down" {
                rig.stop().await;
            }
            remove_the_source(&rig).await;
            add_source(&rig, name, url, Default::default()).await;
            rig.source = name;
            rig.land_as(&a("ann", 0..3), true).await;
            match fault {
                "counting is down" => rig.start().await,
                "lost windows" => rig.lose_windows().await,
                _ => {}
            }
            assert_eq!(rig.outcome().await, [format!("ann {expected}")], "{url}, {fault}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_sources_matches_alert_before_they_give_way() {
    let mut rig = Rig::new(&count(">= 3")).await;
    rig.stop().await;
    rig.land(&(a("eve", 0..3) + &a("ann", 0..2))).await;
    add_the_source_again(&rig, Default::default()).await;
    rig.land_as(&(a("eve", [0]) + &a("ann", 0..2)), true).await;
    rig.start().await;
    assert_eq!(rig.outcome().await, ["eve 3"]);
    rig.land(&a("ann", [3])).await;
    assert_eq!(rig.outcome().await, ["ann 3", "eve 3"]);
}

#[tokio::test(start_paused = true)]
async fn a_line_that_is_read_again_stands_for_only_one_of_its_equals() {
    let mut rig = Rig::new(&count("= 4")).await;
    rig.land(&a("ann", [0])).await;
    rig.land(&a("ann", [0, 0])).await;
    add_the_source_again(&rig, merging()).await;
    rig.land_as(&a("ann", [0]), true).await;
    rig.land(&a("ann", [1])).await;
    assert_eq!(rig.outcome().await, ["ann 4"]);
}

#[tokio::test(start_paused = true)]
async fn the_matches_of_a_file_that_is_gone_still_count_after_its_source_is_added_again() {
    // The file that stays, and what has taken the key of the other.
    for (key, historical) in [("new.json", false), ("gone.json", false), ("gone.json", true)] {
        for fault in ["none", "restart", "lost windows", "lost page"] {
            let mut rig = Rig::with(1, &count(">= 5"), |config| config.counting_bytes = 10_000).await;
            rig.node.land("gone.json", &a("eve", 0..3)).await;
            rig.node.land("kept.json", &a("eve", [3])).await;
            rig.land(&crowd(300)).await;
            add_the_source_again(&rig, Default::default()).await;
            rig.node.land_in("logs", "kept.json", &a("eve", [3]), true).await;
            seconds(10.0).await;
            rig.suffer(fault).await;
            assert_eq!(rig.so_far().await, NONE);
            rig.node.land_in("logs", key, &a("eve", [4]), historical).await;
            assert_eq!(rig.outcome().await, ["eve 5"], "{key}, {fault}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn packed_payments_give_way_only_at_the_instants_that_are_read_again() {
    let mut rig = Rig::new(&native("stats sum(v) as s by user | where s >= 100")).await;
    let kept = pays("ann", 0, "100") + &pays("ann", 10, "200");
    let later = String::from_iter((1_000..6_000).map(|second| pays("ann", second, "9000")));
    rig.land(&(kept.clone() + &pays("ann", 50, "4000") + &later)).await;
    add_the_source_again(&rig, Default::default()).await;
    rig.land_as(&kept, true).await;
    rig.land(&(pays("ann", 55, "-5000") + &pays("ann", 65, "1000") + &pays("ann", 70, "-9000"))).await;
    let mut outcome = rig.outcome().await;
    outcome.retain(|alert| alert != "ann 9000");
    assert_eq!(outcome, ["ann 100", "ann 200"]);
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_is_added_under_another_name_counts_once_even_if_it_has_moved() {
    for url in ["s3://logs", "s3://moved"] {
        for fault in ["none", "lost windows"] {
            let mut rig = Rig::new(&count("= 4")).await;
            rig.node.land("auth.json", &a("ann", 0..3)).await;
            seconds(10.0).await;
            remove_the_source(&rig).await;
            add_source(&rig, "new", url, Default::default()).await;
            rig.node.land_in("new", "auth.json", &a("ann", 0..4), true).await;
            seconds(10.0).await;
            rig.suffer(fault).await;
            assert_eq!(rig.outcome().await, ["ann 4"], "{url}, {fault}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_that_is_read_again_as_other_text_counts_once() {
    let rig = Rig::new(&count("= 3")).await;
    rig.node.land("auth.json", &a("ann", 0..3)).await;
    seconds(10.0).await;
    add_the_source_again(&rig, Default::default()).await;
    rig.node.land_in("logs", "auth.json", &a("ann", 0..3).replace('{', "{ "), true).await;
    assert_eq!(rig.outcome().await, ["ann 3"]);
}

#[tokio::test(start_paused = true)]
async fn equal_lines_that_are_read_again_each_count_once() {
    let mut rig = Rig::new(&count("= 4")).await;
    let files = [a("ann", [0]), a("ann", [0, 0])];
    for historical in [false, true] {
        if historical {
            add_the_source_again(&rig, merging()).await;
        }
        for file in &files {
            rig.land_as(file, historical).await;
        }
    }
    rig.land(&a("ann", [1])).await;
    assert_eq!(rig.outcome().await, ["ann 4"]);
}

#[tokio::test(start_paused = true)]
async fn undated_lines_of_a_new_file_count_whether_their_source_was_changed_or_added_again() {
    let undated = "{\"user\":\"ann\",\"a\":true}\n".repeat(3);
    for is_added_again in [true, false] {
        let mut rig = Rig::new(&count(">= 4")).await;
        rig.land(&undated).await;
        change_the_source(&rig, is_added_again).await;
        rig.land(&undated).await;
        assert_eq!(rig.outcome().await, ["ann 4"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_alerts_across_adding_its_source_again_although_its_first_file_is_gone() {
    for (historical, key) in [(false, "new.json"), (true, "new.json"), (false, "gone.json")] {
        for loses_windows in [false, true] {
            let mut rig = Rig::new(&count(">= 4")).await;
            rig.node.land("gone.json", &a("eve", 1..4)).await;
            seconds(10.0).await;
            add_the_source_again(&rig, Default::default()).await;
            if loses_windows {
                rig.lose_windows().await;
            }
            rig.node.land_in("logs", key, &a("eve", [4]), historical).await;
            assert_eq!(rig.outcome().await.len(), 1, "{historical} {key} {loses_windows}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_read_again_in_another_zone_counts_once() {
    let rig = Rig::new(&count(">= 4").replace("1m", "2h")).await;
    let line = |second| format!("{{\"time\":\"2026-03-01 10:00:0{second}\",\"user\":\"ann\",\"a\":true}}\n");
    rig.node.land("auth.json", &String::from_iter((0..3).map(line))).await;
    seconds(10.0).await;
    let mut settings = SourceSettings::default();
    settings.read.timezone = Some("Europe/Paris".into());
    add_the_source_again(&rig, settings).await;
    rig.node.land_in("logs", "auth.json", &String::from_iter((0..3).map(line)), true).await;
    assert_eq!(rig.outcome().await, NONE);
    rig.node.land("later.json", &line(3)).await;
    assert_eq!(rig.outcome().await, ["ann 4"]);
    assert_eq!(rig.alerts().await[0].window.as_ref().unwrap().time.from.seconds(), EPOCH - 3_600);
}

/// The last line is a copy in one history and a new event in the other, and nothing in it tells which.
#[tokio::test(start_paused = true)]
async fn a_line_with_the_time_and_text_of_a_gone_one_is_new_unless_its_source_merges() {
    for (overwrites, expected) in [(Overwrites::Keep, &["ann 4"][..]), (Overwrites::Merge, &NONE)] {
        for (key, historical) in
            [("new.json", false), ("new.json", true), ("old.json", false), ("old.json", true)]
        {
            let rig = Rig::new(&count(">= 4")).await;
            rig.node.land("old.json", &a("ann", 0..3)).await;
            seconds(10.0).await;
            add_the_source_again(&rig, SourceSettings { overwrites, ..Default::default() }).await;
            rig.node.land_in("logs", key, &a("ann", [2]), historical).await;
            assert_eq!(rig.outcome().await, expected, "{key} {historical}");
        }
    }
}

/// While the source is away, its log is rotated. Or it is rotated twice, with an equal event in between, and the older
/// generation is dropped. Both leave the same file, and only counting it misses no alert.
#[tokio::test(start_paused = true)]
async fn a_rotated_log_of_one_line_is_taken_for_a_next_one_after_its_source_is_added_again() {
    let (first, second) = (a("ann", [0]), a("ann", [0]));
    let (once, twice) = (vec![&first], vec![&first, &second]);
    assert_eq!(once.last(), twice.last());
    for (overwrites, generations) in [(Overwrites::Keep, twice), (Overwrites::Merge, once)] {
        let rig = Rig::new(&count(">= 2")).await;
        rig.node.land("auth.json", generations[0]).await;
        add_the_source_again(&rig, SourceSettings { overwrites, ..Default::default() }).await;
        rig.node.land_in("logs", "auth.1.json", generations.last().unwrap(), true).await;
        assert_eq!(rig.outcome().await.len(), generations.len() / 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_was_rotated_before_its_source_was_added_again_counts_once() {
    let rig = Rig::new(&count(">= 2")).await;
    let log = b("bob", 0) + &a("ann", [1]);
    rig.node.land("auth.json", &log).await;
    add_the_source_again(&rig, Default::default()).await;
    rig.node.land_in("logs", "auth.1.json", &log, true).await;
    assert_eq!(rig.outcome().await, NONE);
}

#[tokio::test(start_paused = true)]
async fn a_line_with_the_time_and_text_of_an_old_one_is_new_if_its_source_was_only_changed() {
    let mut rig = Rig::new(&count(">= 4")).await;
    rig.land(&a("ann", 0..3)).await;
    change_the_source(&rig, false).await;
    rig.land(&a("ann", [2])).await;
    assert_eq!(rig.outcome().await, ["ann 4"]);
}

#[tokio::test(start_paused = true)]
async fn a_file_of_two_instants_that_comes_back_renumbered_counts_once_by_default() {
    let dated = a("ann", [0, 0, 1]);
    for (condition, expected) in [(">= 4", &NONE[..]), ("= 3", &["ann 3"])] {
        let mut rig = Rig::new(&count(condition)).await;
        rig.land(&dated).await;
        add_the_source_again(&rig, Default::default()).await;
        rig.land_as(&(b("bob", 0) + &dated), true).await;
        assert_eq!(rig.outcome().await, expected, "{condition}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_with_only_the_time_of_an_old_one_is_new() {
    let mut rig = Rig::new(&count(">= 4")).await;
    rig.land(&a("ann", 0..3)).await;
    add_the_source_again(&rig, Default::default()).await;
    rig.land(&pays("ann", 2, "1")).await;
    assert_eq!(rig.outcome().await, ["ann 4"]);
}

#[tokio::test(start_paused = true)]
async fn a_source_that_is_added_again_counts_once() {
    let mut rig = Rig::new(&count(">= 5")).await;
    rig.land(&a("ann", 0..3)).await;
    add_the_source_again(&rig, Default::default()).await;
    rig.land_as(&a("ann", 0..3), true).await;
    assert_eq!(rig.so_far().await, NONE);
    rig.land(&a("ann", 3..5)).await;
    assert_eq!(rig.so_far().await, ["ann 5"]);
}

#[tokio::test(start_paused = true)]
async fn it_also_counts_once_if_its_lines_have_other_times_or_numbers() {
    let undated = r#"{"user":"ann","a":true}"#.to_owned() + "\n";
    let dated = a("ann", [0, 0, 1]);
    for (before, after) in [(undated.repeat(3), undated.repeat(3)), (dated.clone(), b("bob", 0) + &dated)] {
        for (condition, expected) in [(">= 4", &NONE[..]), ("= 3", &["ann 3"])] {
            let mut rig = Rig::new(&count(condition)).await;
            rig.land(&before).await;
            add_the_source_again(&rig, merging()).await;
            rig.land_as(&after, true).await;
            assert_eq!(rig.outcome().await, expected, "{condition} {after}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_live_line_takes_the_place_of_no_other_of_a_removed_source() {
    let undated = r#"{"user":"ann","a":true}"#.to_owned() + "\n";
    let dated = a("ann", 0..3);
    for (before, after) in [(undated.repeat(3), undated.repeat(3)), (dated.clone(), dated.replace('{', "{ "))]
    {
        let mut rig = Rig::new(&count("= 6")).await;
        rig.land(&before).await;
        add_the_source_again(&rig, Default::default()).await;
        rig.land(&after).await;
        assert_eq!(rig.outcome().await, ["ann 6"], "{after}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_source_swallows_no_like_lines_of_another() {
    let mut rig = Rig::new(&count(">= 6")).await;
    rig.land(&a("ann", 0..3)).await;
    rig.node.land_in("other", "a.json", &b("bob", 0), false).await;
    seconds(10.0).await;
    let id = rig.node.catalog.latest().source_named("logs").unwrap().source.id;
    rig.node.catalog.commit(Command::RemoveSource { id }).await.unwrap();
    rig.node.land_in("other", "b.json", &(b("bob", 0) + &a("ann", 0..3)), false).await;
    seconds(10.0).await;
    assert_eq!(rig.so_far().await, ["ann 6"]);
}

#[tokio::test(start_paused = true)]
async fn a_line_that_lands_again_under_another_number_counts_once() {
    let mut rig = Rig::new(&count(">= 4")).await;
    rig.node.land("auth.json", &a("ann", 0..3)).await;
    seconds(10.0).await;
    add_the_source_again(&rig, Default::default()).await;
    rig.node.land("auth.1.json", &(b("bob", 0) + &a("ann", 0..3))).await;
    seconds(10.0).await;
    assert_eq!(rig.so_far().await, NONE);
    rig.land(&a("ann", [2])).await;
    assert_eq!(rig.so_far().await, ["ann 4"]);
}

#[tokio::test(start_paused = true)]
async fn a_line_that_lands_again_at_another_time_counts_once() {
    let undated =
        String::from_iter((0..3).map(|at| format!("{{\"user\":\"ann\",\"a\":true,\"try\":{at}}}\n")));
    let rig = Rig::new(&count(">= 4")).await;
    rig.node.land("auth.json", &undated).await;
    seconds(10.0).await;
    add_the_source_again(&rig, Default::default()).await;
    rig.node.land("auth.json", &undated).await;
    assert_eq!(rig.outcome().await, NONE);
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_counted_a_namesake_is_left_out_with_its_alerts() {
    let mut rig = Rig::new(&count(">= 2")).await;
    let filter = AlertFilter { without_namesakes: true, ..Default::default() };
    for user in ["earlier", "later"] {
        rig.land(&a(user, [0])).await;
        rig.node.land_in("other", user, &a(user, [1]), false).await;
        seconds(10.0).await;
        let seen = rig.node.list(filter.clone()).await;
        assert!(matches!(&seen[..], [it] if it.source == "other" && it.raw.contains(user)), "{seen:?}");
        add_the_source_again(&rig, Default::default()).await;
        assert_eq!(rig.node.list(filter.clone()).await, []);
    }
    assert_eq!(rig.so_far().await, ["earlier 2", "later 2"]);
}

#[tokio::test(start_paused = true)]
async fn alerts_that_an_earlier_release_may_have_had_from_a_namesake_are_left_out() {
    let mut rig = Rig::new(&count(">= 2")).await;
    rig.land(&a("ann", [0])).await;
    rig.node.land_in("other", "a.json", &a("ann", [1]), false).await;
    seconds(10.0).await;
    add_the_source_again(&rig, Default::default()).await;
    forget_who_has_the_name(&rig).await;
    let filter = AlertFilter { without_namesakes: true, ..Default::default() };
    assert_eq!(rig.node.list(filter.clone()).await, []);

    // As a node does when it starts.
    let catalog = rig.node.catalog.clone();
    catalog.commit(catalog.latest().note_earlier_holders().unwrap()).await.unwrap();
    assert!(catalog.latest().note_earlier_holders().is_none());
    rig.land(&a("bob", 0..2)).await;
    seconds(10.0).await;
    let seen = rig.node.list(filter.clone()).await;
    assert!(matches!(&seen[..], [it] if it.raw.contains("bob")), "{seen:?}");

    let id = catalog.latest().source_named("logs").unwrap().source.id;
    catalog.commit(Command::RemoveSource { id }).await.unwrap();
    assert_eq!(rig.node.list(filter.clone()).await, seen);
    forget_who_has_the_name(&rig).await;
    assert_eq!(rig.node.list(filter).await, []);
}

#[tokio::test(start_paused = true)]
async fn an_earlier_release_that_removed_no_source_keeps_its_alerts_in_sight() {
    let mut rig = Rig::new(&count(">= 2")).await;
    rig.land(&a("ann", 0..2)).await;
    seconds(10.0).await;
    forget_who_has_the_name(&rig).await;
    assert_eq!(rig.node.list(AlertFilter { without_namesakes: true, ..Default::default() }).await.len(), 1);
}

/// Earlier releases wrote no such register.
async fn forget_who_has_the_name(rig: &Rig) {
    let name = "source-name/logs";
    let version = rig.node.catalog.confirmed().await.unwrap().register(name).unwrap().version;
    let registers = vec![spoor_catalog::RegisterUpdate::delete(name, version)];
    rig.node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn lost_windows_are_rebuilt_with_their_counts_and_their_alerts() {
    let mut rig = Rig::new(&count(">= 3")).await;
    rig.land(&(a("open", 0..2) + &a("alerted", 0..3))).await;
    rig.lose_windows().await;
    rig.land(&(a("open", [2]) + &a("alerted", 3..6))).await;
    assert_eq!(rig.outcome().await, ["alerted 3", "open 3"]);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_other_groups_pushes_out_no_count() {
    let mut rig = Rig::new(&count(">= 3")).await;
    rig.land(&(a("slow", 0..2) + &a("twice", 0..3))).await;
    rig.land(&crowd(150_000)).await;
    rig.land(&a("new", 0..2)).await;
    // The last file's changes are stored apart from the crowd.
    rig.stop().await;
    rig.start().await;
    rig.land(&(a("slow", [20]) + &a("twice", 20..23) + &a("new", [20]))).await;
    assert_eq!(rig.so_far().await, ["new 3", "slow 3", "twice 3"]);
}

#[tokio::test(start_paused = true)]
async fn no_line_is_kept_with_the_windows() {
    let mut rig = Rig::new(&count("< 3")).await;
    let noise =
        String::from_iter((0..5_000u64).map(|it| format!("{:x}", it.wrapping_mul(0x9e37_79b9_7f4a_7c15))));
    let long = line(0, "eve", &format!(r#""a":true,"text":"{noise}""#));
    rig.land(&long).await;
    let blob = rig.node.catalog.latest().register("counting").unwrap().blobs[0];
    let stays_small = |bytes: Vec<u8>| Some(bytes).inspect(|bytes| assert!(bytes.len() < 1_000));
    rig.cluster.damage(&blob.key(ObjectKind::Blob), stays_small).await;
    assert_eq!(rig.outcome().await, ["eve 1"]);
    assert_eq!(rig.alerts().await[0].raw, long.trim_end());
}

#[tokio::test(start_paused = true)]
async fn the_line_of_a_waiting_window_outlasts_the_retention_of_alerts() {
    let mut rig = Rig::new(&count("< 3").replace("1m", "26h")).await;
    rig.node.keep_alerts_for(Some(1)).await;
    rig.land(&a("eve", [0])).await;
    rig.cluster.skip_ahead(2.0 * 86_400.0);
    assert!(rig.save(&count("< 3").replace("1m", "26h").replace("< 3", "< 2")).await);
    seconds(27.0 * 3600.0).await;
    assert_eq!(rig.alerts().await[0].raw, a("eve", [0]).trim_end());
}

#[tokio::test(start_paused = true)]
async fn matches_that_have_alerted_take_no_room() {
    let mut rig = Rig::with(1, &count(">= 5"), |it| it.counting_bytes = 20_000).await;
    for file in 0..10 {
        rig.land(&a(&format!("scanner{file}"), [0; 1_000])).await;
    }
    assert_eq!((rig.so_far().await.len(), rig.pages().await.len()), (10, 0));
}

#[tokio::test(start_paused = true)]
async fn an_alert_says_if_its_matches_have_guessed_times() {
    for rule in [count(">= 2"), count("< 3")] {
        let mut rig = Rig::new(&rule).await;
        rig.land(&a("dated", 0..2)).await;
        rig.land(&"{\"user\":\"undated\",\"a\":true}\n".repeat(2)).await;
        assert_eq!(rig.outcome().await, ["dated 2", "undated 2"]);
        for alert in rig.alerts().await {
            let is_marked = serde_json::to_value(&alert).unwrap()["times_guessed"] == true;
            assert_eq!(is_marked, alert.raw.contains("undated"));
        }
    }
}

/// With the seconds for which a file has been pending, which the test sets.
async fn lagging(rule: &str) -> (Rig, Arc<AtomicU64>) {
    let lag = Arc::new(AtomicU64::new(0));
    let read = lag.clone();
    let read = Arc::new(move |_| [Some(Duration::from_secs(read.load(Relaxed))); 2]);
    (Rig::with(1, rule, |config| config.indexing_lag = read).await, lag)
}

#[tokio::test(start_paused = true)]
async fn a_ceiling_waits_for_a_file_that_is_pending_and_says_so() {
    let (mut rig, lag) = lagging(&count("< 3")).await;
    rig.land(&(a("slow", [0]) + &a("quiet", [0]))).await;
    lag.store(10_000, Relaxed);
    assert_eq!(rig.outcome().await, NONE);
    assert!(rig.status().await.held_seconds["r"] > 300);
    rig.land(&a("slow", 1..3)).await;
    lag.store(0, Relaxed);
    assert_eq!(rig.outcome().await, ["quiet 1"]);
    assert!(rig.status().await.held_seconds.is_empty());
}

/// Until the stuck file is read, the two histories are the same.
#[tokio::test(start_paused = true)]
async fn a_stuck_file_holds_a_verdict_that_it_could_undo_unless_the_rule_leaves_its_source_out() {
    let a_day = 25.0 * 3600.0;
    for (stuck_file, expected) in [(b("bob", 0), &["quiet 1"][..]), (a("quiet", 1..3), &[])] {
        let (mut rig, lag) = lagging(&count("< 3")).await;
        rig.land(&a("quiet", [0])).await;
        lag.store(1_000_000, Relaxed);
        seconds(a_day).await;
        assert!(rig.so_far().await.is_empty() && rig.status().await.held_seconds["r"] as f64 > a_day - 300.0);
        rig.node.land_in("other", "stuck.json", &stuck_file, false).await;
        lag.store(0, Relaxed);
        assert_eq!(rig.outcome().await, expected);
    }
    let only_logs_is_read = |id: spoor_model::SourceId| [(id.0 == 1).then_some(Duration::ZERO); 2];
    let rule = count("< 3") + "sources: [logs]\n";
    let mut rig = Rig::with(1, &rule, |config| config.indexing_lag = Arc::new(only_logs_is_read)).await;
    rig.land(&a("quiet", [0])).await;
    assert_eq!(rig.outcome().await, ["quiet 1"]);
}

#[tokio::test(start_paused = true)]
async fn matches_that_could_not_be_read_count_once_they_can() {
    count_matches_that_come_back("none").await;
    count_matches_that_come_back("lost windows").await;
}

async fn count_matches_that_come_back(fault: &str) {
    let mut rig = Rig::new(&count(">= 3")).await;
    rig.land(&a("eve", [0])).await;
    rig.stop().await;
    rig.land(&(a("eve", 1..3) + &a("ann", 0..2))).await;
    let ledger = rig.node.catalog.confirmed_ledger().await.unwrap();
    let source = ledger.snapshot().source_named("logs").unwrap().source.id;
    let batch = ledger.file(source, "2.json").await.unwrap().unwrap().alerts[0].key(ObjectKind::Alerts);
    let meanwhile = async {
        let duties = rig.cluster.double(&rig.node);
        seconds(600.0).await;
        assert!(duties.status().await.unwrap().counting.last_loss.is_some() && rig.so_far().await.is_empty());
        duties.stop().await;
    };
    tokio::join!(rig.cluster.lie_about(&batch, None, 3_600.0), meanwhile);
    match fault {
        "none" => rig.start().await,
        _ => rig.suffer(fault).await,
    }
    assert_eq!(rig.outcome().await, ["eve 3"]);
    rig.lose_windows().await;
    assert_eq!(rig.outcome().await, ["eve 3"]);
}

#[tokio::test(start_paused = true)]
async fn a_ceiling_does_not_wait_for_a_source_that_is_declared_to_be_of_another_kind() {
    for (stuck_kind, expected) in [("okta", &["quiet 1"][..]), ("shop", &[])] {
        let stuck = Arc::new(std::sync::OnceLock::new());
        let read = stuck.clone();
        let lag = move |id| [(read.get() != Some(&id)).then_some(Duration::ZERO); 2];
        let rule = count("< 3") + "logsource: {product: shop}\n";
        let mut rig = Rig::with(1, &rule, |config| config.indexing_lag = Arc::new(lag)).await;
        for state in rig.node.catalog.confirmed().await.unwrap().sources() {
            let product = if state.source.name == "logs" { "shop" } else { stuck_kind };
            let logsource = Some(LogSource { product: Some(product.into()), ..Default::default() });
            let settings = SourceSettings { logsource, ..Default::default() };
            let (id, replaces) = (state.source.id, Default::default());
            rig.node.catalog.commit(Command::UpdateSource { id, replaces, settings }).await.unwrap();
            if state.source.name != "logs" {
                stuck.get_or_init(|| id);
            }
        }
        rig.land(&a("quiet", [0])).await;
        assert_eq!(rig.outcome().await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_match_is_remembered_for_as_long_as_a_file_is_pending() {
    let (mut rig, lag) = lagging(&count(">= 2")).await;
    rig.land(&a("eve", [0])).await;
    lag.store(100_000, Relaxed);
    seconds(26.0 * 3600.0).await;
    rig.land(&a("other", [0])).await;
    rig.land(&a("eve", [1])).await;
    assert_eq!(rig.so_far().await, ["eve 2"]);
}

#[tokio::test(start_paused = true)]
async fn the_status_shows_the_backlog_and_its_age() {
    let mut rig = Rig::new(&count(">= 3")).await;
    rig.stop().await;
    rig.land(&a("eve", 0..7)).await;
    seconds(50.0).await;
    let status = rig.status().await;
    assert!(status.backlog == 7 && (60.0..70.0).contains(&status.lag_seconds), "{status:?}");
    rig.start().await;
    assert_eq!(rig.status().await, Default::default());
}

#[tokio::test(start_paused = true)]
async fn matches_that_were_lost_unread_are_not_taken_for_none() {
    let mut rig = Rig::new(&count("< 3")).await;
    rig.land(&(a("web", [0]) + &a("few", [0]))).await;
    rig.stop().await;
    rig.land(&(a("web", 1..20) + &a("few", [1]) + &a("unseen", 1..20))).await;
    let ledger = rig.node.catalog.confirmed_ledger().await.unwrap();
    let source = ledger.snapshot().source_named("logs").unwrap().source.id;
    let batch = ledger.file(source, "2.json").await.unwrap().unwrap().alerts[0];
    rig.cluster.damage(&batch.key(ObjectKind::Alerts), |_| None).await;
    rig.start().await;
    rig.land(&a("unseen", [20])).await;
    assert_eq!(rig.outcome().await, ["few 2"]);
    assert!(rig.status().await.not_judged.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_new_log_that_repeats_a_removed_sources_name_and_line_counts_again() {
    for (was_there, expected) in [(false, &["ann 4"][..]), (true, &NONE)] {
        let rig = Rig::new(&count(">= 4")).await;
        rig.node.land("auth.json", &a("ann", [0, 0])).await;
        seconds(10.0).await;
        add_the_source_again(&rig, Default::default()).await;
        rig.node.land_in("logs", "auth.json", &a("ann", [0, 0]), was_there).await;
        assert_eq!(rig.outcome().await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_whose_matches_trickle_in_for_days_alerts_once() {
    let mut rig = Rig::new(&largest()).await;
    rig.land(&pays("eve", 0, "999")).await;
    for second in 1..3 {
        seconds(14.0 * 3600.0).await;
        rig.land(&pays("eve", second, "5")).await;
    }
    assert_eq!(rig.outcome().await, ["eve 999"]);
}

#[tokio::test(start_paused = true)]
async fn what_a_rule_missed_while_it_was_disabled_is_not_taken_for_none() {
    let ceiling = correlation("type: event_count, rules: [a], condition: {lt: 3}").replace("1m", "5m");
    for id in ["id: r\n", "id: a\n"] {
        let mut rig = Rig::new(&ceiling).await;
        rig.land(&a("busy", [0])).await;
        assert!(rig.save(&ceiling.replace(id, &format!("{id}enabled: false\n"))).await);
        rig.land(&a("busy", 1..5)).await;
        assert!(rig.save(&ceiling).await);
        rig.land(&a("quiet", [1000])).await;
        assert_eq!(rig.outcome().await, ["quiet 1"], "{id}");
        assert!(rig.status().await.not_judged.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_verdict_that_fell_due_while_its_rule_was_disabled_mutes_nothing() {
    let mut rig = Rig::new(&largest()).await;
    rig.land(&pays("eve", 0, "999")).await;
    assert!(rig.save(&(largest() + "enabled: false\n")).await);
    assert_eq!(rig.outcome().await, NONE);
    assert!(rig.save(&largest()).await);
    rig.land(&pays("eve", 30, "1000")).await;
    assert_eq!(rig.outcome().await, ["eve 1000"]);
}

#[tokio::test(start_paused = true)]
async fn a_like_line_of_another_source_counts_beside_a_removed_sources_match() {
    let on_host = |host: u32| line(0, "ann", &format!(r#""a":true,"host":{host}"#));
    let hash = |host| xxhash_rust::xxh3::xxh3_64(on_host(host).trim_end().as_bytes()) as u16;
    let colliding = (2..).find(|&host| hash(host) == hash(0)).unwrap();
    let mut raised = Vec::new();
    for host in [1, 0, colliding] {
        let mut rig = Rig::new(&count(">= 2")).await;
        rig.land(&on_host(0)).await;
        rig.node.land_in("other", "a.json", &b("bob", 0), false).await;
        seconds(10.0).await;
        let id = rig.node.catalog.latest().source_named("logs").unwrap().source.id;
        rig.node.catalog.commit(Command::RemoveSource { id }).await.unwrap();
        rig.node.land_in("other", "b.json", &on_host(host), false).await;
        raised.push(rig.outcome().await);
    }
    assert_eq!(raised, [["ann 2"]; 3]);
}

#[tokio::test(start_paused = true)]
async fn one_line_is_no_two_steps_of_a_sequence() {
    let both = |user| line(0, user, r#""a":true,"b":true"#);
    let inner = count(">= 1").replace("id: r", "---\nid: inner");
    for first in ["a", "inner"] {
        let sequence = correlation(&format!("type: temporal_ordered, rules: [{first}, b]"));
        let mut rig = Rig::new(&(sequence + &inner)).await;
        rig.land(&(both("once") + &both("twice").repeat(2) + &both("then") + &b("then", 1))).await;
        assert_eq!(rig.outcome().await, ["then 2", "twice 2"], "{first}");
    }
}

/// Two histories are equal until a file is read, and call for opposite verdicts.
#[tokio::test(start_paused = true)]
async fn no_verdict_is_right_before_a_stuck_file_is_read_and_no_wait_outlasts_a_late_one() {
    for (is_stuck, user) in [(true, "ann"), (true, "bob"), (false, "ann"), (false, "bob")] {
        let lag = Arc::new(AtomicU64::new(if is_stuck { 86_400 } else { 0 }));
        let reported = lag.clone();
        let mut rig = Rig::with(1, &count("< 3"), |config| {
            config.indexing_lag = Arc::new(move |_| [Some(Duration::from_secs(reported.load(Relaxed))); 2]);
        })
        .await;
        rig.land(&a("ann", [0])).await;
        seconds(3_600.0).await;
        let is_held = rig.status().await.held_seconds.contains_key("r");
        assert_eq!((rig.so_far().await.is_empty(), is_held), (is_stuck, is_stuck));
        rig.land(&a(user, 1..4)).await;
        lag.store(0, Relaxed);
        // The true alert is never missed, and the false one comes only if nothing told of the file.
        assert_eq!(rig.outcome().await == ["ann 1"], user == "bob" || !is_stuck);
    }
}
