//! Correlations that read correlations take memory by their text, and not by the number of paths through them.

use std::time::Duration;

use spoor_model::{FileId, TimeRange, Timestamp};
use spoor_records::loose_file;
use spoor_rules::{CountingBacktest, Finding, FoundLine, RuleSet, TooLarge, Trial};

use crate::{refusal, rule_set, source};

/// Levels of so many rules, each of which names all of the level below. `section` has a rule's level and place.
fn tower(widths: &[usize], section: impl Fn(usize, usize) -> String) -> String {
    let mut rules = Vec::from_iter((0..widths[0]).map(|at| format!("id: l0r{at}\nquery: evil")));
    for level in 1..widths.len() {
        let names =
            Vec::from_iter((0..widths[level - 1]).map(|at| format!("l{}r{at}", level - 1))).join(", ");
        let rule =
            |at| format!("id: l{level}r{at}\ncorrelation: {{rules: [{names}], {}}}", section(level, at));
        rules.extend((0..widths[level]).map(rule));
    }
    rules.join("\n---\n")
}

fn temporal(widths: &[usize]) -> RuleSet {
    rule_set(&tower(widths, |_, _| "type: temporal, timespan: 1h".into()))
}

fn tried(set: &RuleSet, log: &str, most_bytes: usize) -> Result<Vec<Finding>, TooLarge> {
    let mut trial = Trial::new(set, &source("s"));
    trial.limit_memory(Box::new(move |bytes| bytes <= most_bytes));
    trial.read(log.as_bytes(), loose_file("f", Timestamp::default()), |_| {}).unwrap();
    trial.finish()
}

fn lines(count: i64, user: impl Fn(i64) -> String) -> String {
    let time = |at| Timestamp::from_seconds(1_772_359_200 + at);
    (0..count).map(|at| format!("time={} what=evil user={}\n", time(at), user(at))).collect()
}

#[test]
fn a_line_is_passed_on_once_however_many_inputs_have_it() {
    for (widths, count) in [(&[20, 20, 20, 20, 1][..], 200), (&[6, 6, 6, 6, 6, 6, 6, 6, 1], 20)] {
        let found = tried(&temporal(widths), &lines(count, |_| "ann".into()), 32 << 20).unwrap();
        let top = format!("l{}r0", widths.len() - 1);
        assert_eq!(Vec::from_iter(found.iter().map(|it| &it.alert.rule.id)), [&top]);
    }
}

#[test]
fn counting_stops_at_its_limit_of_memory() {
    let log = lines(200, |_| "ann".into());
    // The first is too large only once findings are passed on.
    for widths in [&[1, 50, 50, 1][..], &[1, 1000]] {
        assert_eq!(tried(&temporal(widths), &log, 4 << 20).err(), Some(TooLarge));
    }
}

#[test]
fn findings_that_are_passed_on_in_many_passes_are_all_counted_before_a_window_closes() {
    for (inner, users) in [("gte: 1", 1), ("lt: 9", 1), ("gte: 1", 100)] {
        let section = |level, at| match (level, at) {
            (1, _) => format!("type: event_count, group-by: [user], timespan: 1s, condition: {{{inner}}}"),
            (_, 0) => "type: event_count, timespan: 1d, condition: {lt: 10000}".to_owned(),
            _ => "type: event_count, timespan: 1d, condition: {gt: 10000}".to_owned(),
        };
        // Long keys and many readers leave room for only some dozens of findings in a pass.
        let log = lines(300, |at| format!("{}{}", at % users, "x".repeat(500)));
        let found = tried(&rule_set(&tower(&[1, 1, 1500], section)), &log, usize::MAX).unwrap();
        let values = Vec::from_iter(found.iter().map(|it| it.window.as_ref().unwrap().value));
        assert_eq!(values, [if users == 1 { 150.0 } else { 300.0 }], "{inner}");
    }
}

#[test]
fn a_backtest_counts_only_what_its_rule_reads_and_its_gaps_do_not_multiply() {
    let section = |level: usize, at: usize| {
        let span = 1 + at * 8usize.pow(level as u32 - 1);
        format!("type: temporal, timespan: {span}s")
    };
    for (set, id) in
        [(temporal(&[1, 1000]), "l1r0"), (rule_set(&tower(&[1, 8, 8, 8, 8, 8, 8, 8, 1], section)), "l8r0")]
    {
        let mut backtest = CountingBacktest::new(&set, set.get(id).unwrap(), &[source("s")]).unwrap();
        backtest.limit_memory(Box::new(|bytes| bytes < 4 << 20));
        let time = Timestamp::from_seconds(1_772_359_200);
        for record in 0..100 {
            backtest
                .feed(0, FoundLine { file: "f", version: FileId(0), record, time, raw: b"" }, |_| 1.into())
                .unwrap();
            backtest.not_searched(TimeRange::at(time.minus(Duration::from_secs(1 + record * 86_400))));
        }
        assert_eq!(backtest.finish().unwrap().len(), 1);
    }
}

#[test]
fn rules_that_would_multiply_a_line_or_their_own_text_are_refused() {
    // Each input has the first of ten fields swapped with another, so a line comes in ever more orders.
    let swapped = |level: usize, _| {
        let input = |at| format!("l{}r{at}", level - 1);
        let first = Vec::from_iter((1..10).map(|at| format!("{}: f{at}", input(at)))).join(", ");
        let others = String::from_iter((1..10).map(|at| format!(", f{at}: {{{}: f0}}", input(at))));
        let fields = Vec::from_iter((0..10).map(|at| format!("f{at}"))).join(", ");
        format!("type: temporal, timespan: 1h, group-by: [{fields}], aliases: {{f0: {{{first}}}{others}}}")
    };
    rule_set(&tower(&[10, 10, 10, 1], swapped));
    assert!(refusal(&tower(&[10, 10, 10, 10, 1], swapped)).contains("one line could reach it"));
    let plain = |_, _| "type: temporal, timespan: 1h".to_owned();
    assert!(refusal(&tower(&[100, 100, 101], plain)).contains("may name 1000000 rules"));
    let grouped = |fields: String| move |_, _| format!("type: temporal, timespan: 1h, group-by: [{fields}]");
    assert!(refusal(&tower(&[2, 1], grouped(["a"; 101].join(",")))).contains("100 fields"));
    assert!(refusal(&tower(&[1000, 1], grouped("a".repeat(200_000)))).contains("too large"));
}

#[test]
fn the_same_swap_at_every_level_does_not_multiply_a_line() {
    let swapped = |level: usize, _| {
        let first = format!("l{}r0", level - 1);
        let aliases = format!("{{user: {{{first}: what}}, what: {{{first}: user}}}}");
        format!("type: temporal, timespan: 1h, group-by: [user, what], aliases: {aliases}")
    };
    let set = rule_set(&tower(&[10, 10, 10, 10, 1], swapped));
    assert_eq!(tried(&set, &lines(200, |_| "evil".into()), 32 << 20).unwrap().len(), 1);
}

#[test]
fn aliases_at_one_level_limit_neither_the_depth_nor_the_width_above_them() {
    let section = |level: usize, _| {
        let aliases = if level == 1 { ", aliases: {user: {l0r0: what}}" } else { "" };
        format!("type: temporal, timespan: 1h, group-by: [user]{aliases}")
    };
    for widths in [&[3, 3, 3, 3, 3, 3, 3, 3, 1][..], &[40, 40, 1]] {
        let found = tried(&rule_set(&tower(widths, section)), &lines(5, |_| "evil".into()), 32 << 20);
        assert_eq!(found.unwrap().len(), 1);
    }
}
