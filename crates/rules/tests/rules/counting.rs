//! Correlations and native counting rules: windows in event time, whatever the order of arrival.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use spoor_model::{FileId, ObjectId, TimeRange, Timestamp};
use spoor_query::Matcher;
use spoor_records::{Parser, loose_file};
use spoor_rules::{
    Correlator, CountedAlert, CountingBacktest, Detector, FoundLine, Horizon, Limits, Line, LinePlace,
    Observed, RuleSet, Trial, alert_id,
};

use crate::{for_each_record, rule_set, source};

const EPOCH: i64 = 1_772_359_200;

/// Seconds after `EPOCH`, the kind (which base rule it matches), the user and a value.
type Event<'a> = (i64, &'a str, &'a str, &'a str);

fn line((second, kind, user, value): Event<'_>) -> String {
    let time = Timestamp::from_seconds(EPOCH + second);
    let value = if value.starts_with('[') { value.to_owned() } else { format!(r#""{value}""#) };
    format!(r#"{{"time":"{time}","kind":"{kind}","user":"{user}","v":{value}}}"#)
}

fn correlation(section: &str) -> RuleSet {
    let base = |kind| format!("id: {kind}\ndetection: {{s: {{kind: {kind}}}, condition: s}}\n---\n");
    let bases = ["a", "b", "c"].map(base).concat();
    rule_set(&format!("{bases}id: r\ncorrelation: {{group-by: [user], timespan: 5m, {section}}}\n"))
}

/// The user and value of each window of the rule `r`, from `rule test`. A backtest must give the same.
fn windows(set: &RuleSet, events: &[Event<'_>]) -> Vec<(String, f64)> {
    let (source, log) = (source("s"), events.iter().map(|&event| line(event) + "\n").collect::<String>());
    let mut trial = Trial::new(set, &source);
    trial.read(log.as_bytes(), loose_file("f", Timestamp::default()), |_| {}).unwrap();
    let mut found = trial.finish().unwrap();
    found.retain(|finding| finding.alert.rule.id == "r");

    let mut backtest =
        CountingBacktest::new(set, set.get("r").unwrap(), std::slice::from_ref(&source)).unwrap();
    for search in 0..backtest.searches().len() {
        let matcher = Matcher::new(&backtest.searches()[search].filter).unwrap();
        let fields = backtest.searches()[search].fields.clone();
        for_each_record(log.as_bytes(), &source, |record| {
            if matcher.matches(record) {
                let line = FoundLine {
                    file: "f",
                    version: FileId(0),
                    record: record.number(),
                    time: record.time(),
                    raw: record.raw(),
                };
                let asked =
                    |field: &_| fields.contains(field).then(|| spoor_query::project_field(field, record));
                backtest.feed(search, line, |field| asked(field).unwrap_or_default()).unwrap();
            }
        });
    }
    assert_eq!(backtest.finish().unwrap(), found);
    found.into_iter().flat_map(|finding| finding.window).map(|it| (it.group[0].1.clone(), it.value)).collect()
}

fn assert_windows(set: &RuleSet, events: &[Event<'_>], expected: &[(&str, f64)]) {
    let expected: Vec<_> = expected.iter().map(|&(user, value)| (user.to_owned(), value)).collect();
    assert_eq!(windows(set, events), expected);
    assert_eq!(windows(set, &events.iter().rev().copied().collect::<Vec<_>>()), expected);
}

/// A live correlator that is stored and restored after every step, as across restarts. It has the shortest retention.
struct Live {
    set: RuleSet,
    state: Vec<u8>,
    pages: BTreeMap<ObjectId, Vec<u8>>,
    lines: Vec<Line>,
    /// Otherwise each line is in a file of its own, so nothing orders those of one second.
    is_one_file: bool,
}

impl Live {
    fn new(set: RuleSet) -> Self {
        let state = postcard::to_stdvec(&Correlator::default()).unwrap();
        Self { set, state, pages: BTreeMap::new(), lines: Vec::new(), is_one_file: true }
    }

    fn correlator(&self) -> Correlator {
        postcard::from_bytes(&self.state).unwrap()
    }

    /// All that is left is a note, of a fixed size, of what has expired.
    fn is_empty(&self) -> bool {
        let correlator = self.correlator();
        correlator.bytes() == 0 && correlator.pages().next().is_none() && self.state.len() < 500
    }

    fn land(&mut self, events: &[Event<'_>], second: i64) -> Vec<CountedAlert> {
        self.land_behind(events, second, second)
    }

    /// Only what was recorded by `all_read` is known to have been read.
    fn land_behind(&mut self, events: &[Event<'_>], second: i64, all_read: i64) -> Vec<CountedAlert> {
        let (mut correlator, source, now) =
            (self.correlator(), source("s"), Timestamp::from_seconds(EPOCH + second));
        let (mut detector, mut parser) = (Detector::new(&self.set, &source), Parser::default());
        for &event in events {
            let (raw, time) = (line(event), Timestamp::from_seconds(EPOCH + event.0));
            let (source, record) = (source.id, self.lines.len() as u64 + 1);
            let file = if self.is_one_file { "f".into() } else { record.to_string() };
            let id = alert_id("", source, &file, record, raw.as_bytes());
            detector.detect(&parser.parse_line(raw.as_bytes()), |matched| {
                let line = LinePlace { batch: record, ..LinePlace::default() };
                let observed =
                    Observed { line, source, file: &file, record, text: "", time, historical: false };
                correlator.observe(&self.set, observed, matched.tallies, now);
            });
            self.lines.push(Line { id, source, file, record, time, raw });
        }
        let at = Timestamp::from_seconds(EPOCH + all_read);
        let horizon = Horizon { retention: Some((Duration::ZERO, at)), ..Horizon::at(at) };
        let with_line = |it: spoor_rules::Verdict| {
            let line = self.lines[it.line.batch as usize - 1].clone();
            it.with_line(line)
        };
        let (mut alerts, limits) = (Vec::new(), Limits { memory: 16 << 20, page: 4 << 20 });
        loop {
            alerts.extend(correlator.advance(&self.set, &horizon).into_iter().map(with_line));
            let new_object = || ObjectId { born: 0, random: rand::random() };
            for (object, page) in correlator.tidy(&self.set, &horizon, limits, new_object) {
                self.pages.insert(object, page.into());
            }
            if !correlator.is_unfinished() {
                break;
            }
            for read in Vec::from_iter(correlator.wanted_pages()) {
                let page = &self.pages[&read.object()];
                let part = |range: Option<std::ops::Range<u64>>| {
                    range.map_or(&page[..], |it| &page[it.start as usize..it.end as usize]).to_vec().into()
                };
                correlator
                    .restore(&self.set, &read, &Vec::from_iter(read.ranges().into_iter().map(part)))
                    .unwrap();
            }
        }
        self.state = postcard::to_stdvec(&correlator).unwrap();
        alerts
    }
}

const THREE: &str = "type: event_count, rules: [a], condition: {gte: 3}";

fn at<'a>(seconds: &[i64], user: &'a str) -> Vec<Event<'a>> {
    seconds.iter().map(|&second| (second, "a", user, "")).collect()
}

#[test]
fn windows_slide_and_a_burst_alerts_once() {
    let events =
        [at(&[290, 310, 590], "edge"), at(&[0, 200, 301], "slow"), at(&[1, 1, 1, 2, 3, 4, 5], "burst")]
            .concat();
    let native = rule_set("id: r\nwindow: 5m\nquery: kind=a | count by user | where count > 2");
    for set in [correlation(THREE), native] {
        assert_windows(&set, &events, &[("burst", 3.0), ("edge", 3.0)]);
    }
}

#[test]
fn each_measure_is_taken_over_its_window() {
    let values = |user, values: &[&'static str]| -> Vec<Event<'_>> {
        (0..).zip(values).map(|(second, value)| (second, "a", user, *value)).collect()
    };
    let events = [values("x", &["10", "10", "10", "50"]), values("y", &["1", "2", "3", "none"])].concat();
    let cases = [
        ("value_count", "gte: 3", ("y", 3.0)),
        ("value_count", "lt: 3", ("x", 2.0)),
        ("value_sum", "gt: 30", ("x", 80.0)),
        ("value_sum", "eq: 6", ("y", 6.0)),
        ("value_avg", "gt: 2", ("x", 20.0)),
        ("value_median", "neq: 10", ("y", 2.0)),
        ("value_percentile", "percentile: 75, gt: 2, lte: 3", ("y", 2.5)),
        ("value_percentile", "gt: 50", ("x", 75.0)),
    ];
    for (kind, bounds, expected) in cases {
        let set = correlation(&format!("type: {kind}, rules: [a], condition: {{field: v, {bounds}}}"));
        assert_windows(&set, &events, &[expected]);
    }
    let pipelines = [
        ("stats distinct(v) as n by user | where n >= 3", ("y", 3.0)),
        ("stats max(v) by user | where max(v) = 50", ("x", 50.0)),
        ("stats min(v) by user | where min(v) != 10", ("y", 1.0)),
    ];
    for (pipeline, expected) in pipelines {
        assert_windows(
            &rule_set(&format!("id: r\nwindow: 5m\nquery: kind=a | {pipeline}")),
            &events,
            &[expected],
        );
    }
}

#[test]
fn temporal_rules_need_every_input_and_perhaps_their_order() {
    let kinds = |user, kinds: &[(i64, &'static str)]| -> Vec<Event<'_>> {
        kinds.iter().map(|&(second, kind)| (second, kind, user, "")).collect()
    };
    let events = [
        kinds("mixed", &[(0, "b"), (1, "a"), (2, "c")]),
        kinds("ordered", &[(10, "c"), (11, "a"), (12, "b"), (13, "a"), (14, "c")]),
        kinds("slow", &[(20, "a"), (200, "b"), (400, "c")]),
    ];
    let of = |kind: &str| correlation(&format!("rules: [a, b, c], type: {kind}"));
    assert_windows(&of("temporal"), &events.concat(), &[("mixed", 3.0), ("ordered", 3.0)]);
    assert_windows(&of("temporal_ordered"), &events.concat(), &[("ordered", 3.0)]);
    assert_windows(&of("temporal, condition: {gte: 2}"), &events[2], &[("slow", 2.0)]);
}

#[test]
fn correlations_chain_through_aliases_and_silence_their_inputs() {
    let chained = |generate| {
        correlation(&format!(
            "type: temporal_ordered, rules: [many, b], aliases: {{user: {{b: v}}}}, generate: {generate}}}\n---\n\
             id: many\ncorrelation: {{group-by: [user], timespan: 1m, {THREE}"
        ))
    };
    let events = [at(&[0, 1, 2], "x"), at(&[0, 1], "y"), vec![(9, "b", "", "x"), (9, "b", "", "y")]].concat();
    assert_windows(&chained(false), &events, &[("x", 2.0)]);
    for (generate, expected) in [(false, &["c", "r"][..]), (true, &["b", "c", "r", "many"])] {
        let set = chained(generate);
        let alerting = set.rules().iter().filter(|rule| set.alerts_by_itself(rule));
        assert_eq!(alerting.map(|rule| &rule.info().id).collect::<Vec<_>>(), expected);
        assert_eq!(Live::new(set).land(&events, 10).len(), 1 + usize::from(generate));
    }
}

#[test]
fn a_late_match_completes_a_window_across_restarts() {
    let mut live = Live::new(correlation(THREE));
    assert_eq!(live.land(&at(&[0, 200], "x"), 210), []);
    assert_eq!(live.land(&at(&[7000], "x"), 7000), []);
    let alerts = live.land(&at(&[100], "x"), 7200);
    // It shows the window's last line, as it would had they come in order.
    assert_eq!(alerts.iter().map(|it| (it.alert.record, it.window.value)).collect::<Vec<_>>(), [(2, 3.0)]);
    assert_eq!(live.land(&at(&[50, 60, 70], "x"), 7300), []);
}

#[test]
fn a_ceiling_waits_until_its_window_is_over() {
    let mut live = Live::new(correlation("type: event_count, rules: [a], condition: {lt: 3}"));
    assert_eq!(live.land(&[at(&[10], "few"), at(&[10, 20], "many")].concat(), 30), []);
    assert_eq!(live.land(&at(&[300], "many"), 310), []);
    assert_eq!(live.correlator().next_due(), Some(Timestamp::from_seconds(EPOCH + 450)));
    assert_eq!(live.land(&[], 449), []);
    assert_eq!(live.land(&[], 450).iter().map(|it| &*it.window.group[0].1).collect::<Vec<_>>(), ["few"]);
    assert_eq!(live.land(&at(&[15], "many"), 500), []);
    assert_eq!((live.land(&[], 9000), live.correlator().next_due()), (vec![], None));
}

/// Fewer than two findings of a rule that counts `a` for four minutes.
fn ceiling_over(condition: &str) -> Live {
    Live::new(correlation(&format!(
        "type: event_count, rules: [inner], condition: {{lt: 2}}}}\n---\nid: inner\n\
         correlation: {{group-by: [user, v], timespan: 4m, type: event_count, rules: [a], condition: {condition}"
    )))
}

#[test]
fn a_chained_ceiling_waits_from_when_its_input_was_read() {
    let mut live = ceiling_over("{gte: 1}");
    assert_eq!(live.land_behind(&[(0, "a", "twice", "1"), (0, "a", "once", "1")], 5000, 0), []);
    assert_eq!(live.land(&[], 5001), []);
    assert_eq!(live.land(&[(200, "a", "twice", "2")], 5200), []);
    assert_eq!(live.land(&[], 5420).iter().map(|it| &*it.window.group[0].1).collect::<Vec<_>>(), ["once"]);
}

#[test]
fn a_chained_ceiling_waits_for_inputs_that_wait_themselves() {
    let mut live = ceiling_over("{lt: 5}");
    // The findings are dated 240 and 530, but the second comes 530 s after the first.
    let events =
        [(0, "a", "twice", "1"), (240, "a", "twice", "1"), (530, "a", "twice", "2"), (0, "a", "once", "1")];
    let mut groups = Vec::new();
    for second in (0..2000).step_by(10) {
        let landing = Vec::from_iter(events.into_iter().filter(|event| event.0 == second));
        groups.extend(live.land(&landing, second).into_iter().map(|it| it.window.group[0].1.clone()));
    }
    assert_eq!(groups, ["once"]);
}

#[test]
fn a_window_that_alerted_while_counting_was_behind_stays_settled() {
    let (mut live, now) = (Live::new(correlation(THREE)), 3 * 86_400);
    assert_eq!(live.land_behind(&at(&[0, 1, 2], "x"), now, 0).len(), 1);
    assert_eq!(live.land(&[], now + 1), []);
    assert_eq!(live.land(&at(&[3, 4, 5], "x"), now + 2), []);
}

#[test]
fn state_is_bounded_and_its_pages_give_every_group_back() {
    let users: Vec<_> = (0..40_000).map(|user| format!("{user:0500}")).collect();
    let mut live = Live::new(correlation(THREE));
    live.land(&(0..).zip(&users).map(|(second, user)| (second, "a", &**user, "")).collect::<Vec<_>>(), 0);
    assert!(live.state.len() < 16 << 20 && !live.pages.is_empty());
    for user in [0, 39_999] {
        assert_eq!(live.land(&at(&[user; 2], &users[user as usize]), 1).len(), 1);
    }
    live.land(&[], 3 * 24 * 3600);
    assert!(live.is_empty());

    // Neither repeats of a value take room, nor the matches of a span that has alerted.
    for section in ["type: value_count, rules: [a], condition: {field: v, gte: 2}", THREE] {
        let mut live = Live::new(correlation(section));
        live.land(&at(&Vec::from_iter(0..3000), "x"), 0);
        assert!(live.state.len() < 1000, "{section}: {}", live.state.len());
    }
}

fn after_repeats_of_one_value() -> Live {
    let mut live = Live::new(correlation("type: value_count, rules: [a], condition: {field: v, gte: 2}"));
    assert_eq!(live.land(&Vec::from_iter((0..3000).map(|second| (second, "a", "x", "same"))), 0), []);
    live
}

#[test]
fn repeats_of_one_value_are_kept_for_a_late_match_of_another() {
    for late in [-300, 1500, 3299] {
        let mut live = after_repeats_of_one_value();
        assert!(live.state.len() < 3000 * 80);
        assert_eq!(live.land(&[(late, "a", "x", "other")], 1).len(), 1, "{late}");
        live.land(&[], 2 * 24 * 3600);
        assert!(live.is_empty());
    }
}

#[test]
fn repeats_of_one_value_take_next_to_no_room() {
    let mut live = after_repeats_of_one_value();
    let stored_bytes = live.state.len();
    assert!(live.correlator().bytes() < 10_000);
    assert_eq!(live.land(&[(1000, "a", "x", "other")], 1).len(), 1, "of {stored_bytes} bytes");
    assert!(stored_bytes < 1000);
}

#[test]
fn a_repeat_that_arrived_late_is_remembered_from_then_on() {
    for times in [[0, 100, 50], [7, 7, 7]] {
        let mut live = Live::new(correlation("type: value_count, rules: [a], condition: {field: v, gte: 2}"));
        live.land(&at(&times[..2], "x"), 0);
        live.land(&at(&times[2..], "x"), 20 * 3600);
        live.land(&[], 30 * 3600);
        assert_eq!(live.land(&[(60, "a", "x", "other")], 30 * 3600).len(), 1, "{times:?}");
    }
}

#[test]
fn a_sum_is_met_once_a_refund_has_slid_out() {
    let set = correlation("type: value_sum, rules: [a], condition: {field: v, gte: 100}");
    let pays = |all: &[(i64, &'static str)]| Vec::from_iter(all.iter().map(|&(at, v)| (at, "a", "x", v)));
    let start = [(0, "-50"), (0, "1"), (100, "60"), (200, "60")];
    assert_windows(&set, &pays(&start), &[("x", 120.0)]);
    for (second, expected) in [(300, &[][..]), (301, &[("x", 120.0)])] {
        assert_windows(&set, &pays(&[&start[..], &[(second, "-50")]].concat()), expected);
    }
}

#[test]
fn each_element_of_an_array_is_measured_as_in_a_search() {
    let native = |measure: &str, condition: &str| {
        rule_set(&format!(
            "id: r\nwindow: 5m\nquery: kind=a | stats {measure} as n by user | where n {condition}"
        ))
    };
    let lines = |values: &[&'static str]| Vec::from_iter((0..).zip(values).map(|(at, v)| (at, "a", "x", *v)));
    let numbers = lines(&[r#"[50, "50", "-", 0.1]"#, "[0.2, 900, -1000, 1000]", "7"]);
    for (measure, value) in
        [("sum(v)", 1007.3), ("avg(v)", 125.9125), ("min(v)", -1000.0), ("max(v)", 1000.0)]
    {
        assert_windows(&native(measure, &format!("= {value}")), &numbers, &[("x", value)]);
    }
    assert_windows(&native("sum(v)", ">= 1000"), &numbers, &[("x", 1000.3)]);
    let huge = lines(&["[9007199254740993, 1]", "[-9007199254740993, 0]"]);
    assert_windows(&native("sum(v)", "= 1"), &huge, &[("x", 1.0)]);
    assert_windows(&native("avg(v)", "= 0.25"), &huge, &[("x", 0.25)]);

    let two = ["a", r#"["b"]"#, r#"["a", "b"]"#, r#"["b", "a", "b"]"#];
    assert_windows(&native("distinct(v)", ">= 3"), &lines(&two), &[]);
    assert_windows(
        &native("distinct(v)", ">= 4"),
        &lines(&[&two[..], &[r#"["c", "d"]"#]].concat()),
        &[("x", 4.0)],
    );
    // Both inputs match each line.
    let twice = rule_set(
        "id: a\nquery: kind=a\n---\nid: b\nquery: user=x\n---\nid: r\ncorrelation: {group-by: [user], timespan: 5m, \
        type: value_median, rules: [a, b], condition: {field: v, eq: 2}}",
    );
    assert_windows(&twice, &lines(&["[1, 1, 1]", "[3, 4, 9]"]), &[("x", 2.0)]);
}

#[test]
fn a_sum_is_shown_as_the_nearest_double() {
    let set = correlation("type: value_sum, rules: [a], condition: {field: v, gte: 1}");
    assert_windows(&set, &[(0, "a", "x", "[1e300, 1e-300]")], &[("x", 1e300)]);
}

/// One line, with the numbers up to 1,000 modulo `different`.
fn assert_takes_little_room(measure: &str, different: usize, expected: f64) {
    let values = format!("{:?}", Vec::from_iter((0..1_000).map(|it| it % different)));
    let mut live =
        Live::new(correlation(&format!("type: {measure}, rules: [a], condition: {{field: v, gt: 0}}")));
    live.land(&[(0, "a", "x", &values)], 0);
    let bytes = live.correlator().bytes();
    assert_eq!(live.land(&[], 1_000)[0].window.value, expected);
    assert!(bytes < values.len(), "{measure} takes {bytes} bytes");
}

#[test]
fn an_average_and_equal_elements_take_less_room_than_their_line() {
    assert_takes_little_room("value_avg", 1_000, 499.5);
    assert_takes_little_room("value_median", 10, 4.5);
    assert_takes_little_room("value_median", 3, 1.0);
}

#[test]
fn a_refund_under_an_alert_still_counts() {
    let set = correlation("type: value_sum, rules: [a], condition: {field: v, gte: 100}");
    let events = [(0, "100"), (275, "-500"), (325, "100"), (350, "-500")].map(|(at, v)| (at, "a", "x", v));
    assert_windows(&set, &events, &[("x", 100.0)]);
    assert_windows(&set, &events[..3], &[("x", 100.0), ("x", 100.0)]);
}

#[test]
fn a_backtest_gives_no_verdict_after_a_refund_if_its_range_cuts_the_window() {
    let set = rule_set("id: r\nwindow: 5m\nquery: kind=a | stats sum(v) as s | where s >= 100");
    for (end, expected) in [(200, 0), (400, 1)] {
        let mut backtest = CountingBacktest::new(&set, set.get("r").unwrap(), &[source("s")]).unwrap();
        for (record, value) in [(1, -50), (2, 60), (3, 60)] {
            let time = Timestamp::from_seconds(EPOCH + record as i64);
            backtest
                .feed(0, FoundLine { file: "f", version: FileId(0), record, time, raw: b"" }, |_| {
                    value.into()
                })
                .unwrap();
        }
        backtest.not_searched(TimeRange { from: Timestamp::from_seconds(EPOCH + end), to: Timestamp::MAX });
        assert_eq!(backtest.finish().unwrap().len(), expected);
    }
}

#[test]
fn a_new_threshold_keeps_the_count_and_a_new_grouping_does_not() {
    for (changed, expected) in [("{gte: 4}", 1), ("{gte: 4}, aliases: {user: {a: kind}}", 0)] {
        let mut live = Live::new(correlation(THREE));
        live.land(&at(&[0, 1], "a"), 0);
        live.set = correlation(&THREE.replace("{gte: 3}", changed));
        assert_eq!(live.land(&at(&[2, 3], "a"), 0).len(), expected);
    }
}

/// Against brute force: every alert is true, and every true window is alerted or overlaps one that is.
#[test]
fn any_order_of_arrival_finds_every_window() {
    type Holds = fn(&[Event<'_>]) -> bool;
    let rules: [(&str, Holds); 4] = [
        ("type: event_count, rules: [a, b, c], condition: {gte: 5}", |window| window.len() >= 5),
        ("type: value_count, rules: [a, b, c], condition: {field: v, gte: 3}", |window| {
            window.iter().map(|event| event.3).collect::<BTreeSet<_>>().len() >= 3
        }),
        ("type: value_sum, rules: [a, b, c], condition: {field: v, gte: 8}", |window| {
            window.iter().flat_map(|event| event.3.parse::<u32>()).sum::<u32>() >= 8
        }),
        ("type: temporal_ordered, rules: [a, b, c]", |window| {
            let mut kinds = window.iter().map(|event| event.1);
            ["a", "b", "c"].iter().all(|wanted| kinds.any(|kind| kind == *wanted))
        }),
    ];
    for ((section, holds), is_one_file) in rules.into_iter().flat_map(|rule| [(rule, true), (rule, false)]) {
        let (set, mut alerted) = (correlation(section), 0);
        for seed in 0..150 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut event = |_| {
                let (kind, value) = (random.random_range(0..3), random.random_range(0..5));
                (
                    random.random_range(0..200) * 10,
                    ["a", "b", "c"][kind],
                    "x",
                    ["1", "1", "1", "2", "3"][value],
                )
            };
            let mut events: Vec<Event<'_>> = (0..20).map(&mut event).collect();
            events.shuffle(&mut random);
            let mut live = Live { is_one_file, ..Live::new(set.clone()) };
            let batches = events.chunks(random.random_range(1..6));
            let alerts: Vec<_> = batches.flat_map(|batch| live.land(batch, 3000)).collect();
            // Lines of one second keep the order of their file.
            if is_one_file {
                events.sort_by_key(|event| event.0)
            } else {
                events.sort_unstable()
            }
            let between =
                |from, to| Vec::from_iter(events.iter().copied().filter(|it| (from..=to).contains(&it.0)));
            let spans = alerts
                .iter()
                .map(|it| (it.window.time.from.seconds() - EPOCH, it.window.time.to.seconds() - EPOCH));
            let spans: Vec<_> = spans.collect();
            assert!(spans.iter().all(|&(from, to)| to - from <= 300 && holds(&between(from, to))), "{seed}");
            for &(start, ..) in events.iter().filter(|it| holds(&between(it.0, it.0 + 300))) {
                assert!(spans.iter().any(|(from, _)| (from - start).abs() <= 300), "{section} {seed}");
            }
            assert_eq!(alerts.iter().map(|it| it.alert.id).collect::<BTreeSet<_>>().len(), alerts.len());
            alerted += alerts.len();
        }
        assert!(alerted > 50, "{section}");
    }
}

#[test]
fn a_disabled_rule_neither_alerts_nor_counts_nor_filters() {
    let three = at(&[0, 1, 2], "x");
    assert_eq!(Live::new(correlation(THREE)).land(&three, 0).len(), 1);
    let base = "id: a\ndetection: {s: {kind: a}, condition: s}\n";
    let counts = format!("id: r\ncorrelation: {{group-by: [user], timespan: 5m, {THREE}}}\n");
    let filter = "id: f\nfilter: {rules: [a], s: {user: x}, condition: not s}\n";
    for (disabled, alerts) in [([true, false, true], 0), ([false, true, true], 0), ([false, false, true], 1)]
    {
        let rules = [base, &counts, filter].into_iter().zip(disabled);
        let set = rule_set(
            &Vec::from_iter(rules.map(|(it, off)| format!("{it}enabled: {}\n", !off))).join("---\n"),
        );
        assert_eq!(set.alerts_by_itself(set.get("a").unwrap()), disabled[1]);
        assert_eq!(Live::new(set).land(&three, 0).len(), alerts, "{disabled:?}");
    }
}

#[test]
fn a_backtest_gives_no_verdict_on_a_window_that_its_range_cuts() {
    for (condition, expected) in
        [("count by user | where count < 3", 1), ("stats max(v) by user | where max(v) > 0", 2)]
    {
        let set = rule_set(&format!("id: r\nwindow: 5m\nquery: kind=a | {condition}"));
        let mut backtest = CountingBacktest::new(&set, set.get("r").unwrap(), &[source("s")]).unwrap();
        for record in [1, 1000] {
            let time = Timestamp::from_seconds(EPOCH + record as i64);
            backtest
                .feed(0, FoundLine { file: "f", version: FileId(0), record, time, raw: b"" }, |_| 1.into())
                .unwrap();
        }
        backtest.not_searched(TimeRange { from: Timestamp::from_seconds(EPOCH + 1100), to: Timestamp::MAX });
        assert_eq!(backtest.finish().unwrap().len(), expected, "{condition}");
    }
}

#[test]
fn a_window_whose_matches_have_grown_old_is_not_taken_for_empty() {
    let mut live = Live::new(correlation("type: event_count, rules: [a], condition: {lt: 3}"));
    assert_eq!(live.land(&at(&[1, 2, 3], "x"), 0), []);
    assert_eq!(live.land(&[], 2 * 86_400), []);
    assert_eq!(live.land(&[at(&[0], "x"), at(&[0], "y")].concat(), 2 * 86_400), []);
    assert_eq!(live.land(&[], 3 * 86_400).iter().map(|it| &*it.window.group[0].1).collect::<Vec<_>>(), ["y"]);
    assert_eq!(live.correlator().doubted(), [("r".to_owned(), 1)]);
}

/// Stored windows and matches carry it, so a release that computes it otherwise must migrate them.
#[test]
fn the_shape_of_a_rule_stays_as_it_is_stored() {
    let mut live = Live::new(correlation(THREE));
    live.land(&at(&[0], "x"), 0);
    assert_eq!(postcard::from_bytes::<(u8, String, u64)>(&live.state).unwrap().2, 7_700_834_046_222_717_130);
}

#[test]
fn names_that_are_not_utf8_stay_apart() {
    let set = rule_set(
        "id: same\nwindow: 5m\nquery: kind=a | count by user | where count >= 2\n---\n\
         id: several\nwindow: 5m\nquery: kind=a | stats distinct(user) as n | where n >= 2",
    );
    let mut trial = Trial::new(&set, &source("s"));
    let log = b"kind=a n=1 user=\xe0\xe1\nkind=a n=2 user=\xe1\xe2\n";
    trial.read(&log[..], loose_file("f", Timestamp::default()), |_| {}).unwrap();
    assert_eq!(Vec::from_iter(trial.finish().unwrap().iter().map(|it| &it.alert.rule.id)), ["several"]);
}

#[test]
fn a_native_rule_reads_fields_as_its_search_does_whatever_the_field_map() {
    let mut source = source("s");
    source.settings.field_map.insert("user".into(), "actor".into());
    let set = rule_set(
        "id: native\nquery: user=ann\n---\nid: sigma\ndetection: {s: {user: bob}, condition: s}\n---\n\
         id: r\nwindow: 5m\nquery: user=ann | count by user | where count >= 1",
    );
    let log = r#"{"user":"ann","actor":"bob"}"#;
    let mut trial = Trial::new(&set, &source);
    let mut ids = BTreeSet::new();
    let file = loose_file("f", Timestamp::default());
    trial.read(log.as_bytes(), file, |it| ids.extend([it.alert.rule.id.clone()])).unwrap();
    assert_eq!(Vec::from_iter(ids), ["native", "sigma"]);
    assert_eq!(trial.finish().unwrap()[0].window.as_ref().unwrap().group[0].1, "ann");
    let search = set.backtest_filter(set.get("native").unwrap(), &source).unwrap();
    let matcher = Matcher::new(&search).unwrap();
    for_each_record(log.as_bytes(), &source, |record| assert!(matcher.matches(record)));
}
