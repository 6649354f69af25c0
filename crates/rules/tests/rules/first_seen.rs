//! What a rule with `first_seen` makes of lines, before any search.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use spoor_model::{Source, SourceId, TimeRange, Timestamp};
use spoor_query::{Expr, Matcher};
use spoor_records::Parser;
use spoor_rules::{Candidate, Finding, Rule, RuleSet, Trial, load};

fn rule(text: &str) -> Rule {
    load(format!("id: r\n{text}").as_bytes()).remove(0).unwrap()
}

fn findings(rule: &Rule, lines: &[u8]) -> Vec<Finding> {
    let (added_at, settings) = Default::default();
    let source = Source { id: SourceId(1), name: "s".into(), url: String::new(), added_at, settings };
    let mut trial = Trial::new(&RuleSet::compile([rule.clone()]), &source);
    let file = spoor_records::loose_file("f", Timestamp::from_seconds(1_780_000_000));
    trial.read(lines, file, |it| panic!("{it:?} alerted as it was read")).unwrap();
    trial.finish().unwrap()
}

#[test]
fn a_line_is_first_if_no_other_with_its_values_lies_within_the_window_before_it() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let window = random.random_bool(0.8).then(|| random.random_range(1..8));
        let mut lines =
            Vec::from_iter((1..=30u64).map(|record| {
                (1_772_359_200 + random.random_range(0..60), record, random.random_range(0..3))
            }));
        let line = |(second, _, user): &_| json!({ "time": Timestamp::from_seconds(*second), "user": user });
        let text = String::from_iter(lines.iter().map(|it| format!("{}\n", line(it))));
        let span = window.map(|it| format!("window: {it}s")).unwrap_or_default();
        let found = findings(&rule(&format!("query: '*'\nfirst_seen: [user]\n{span}")), text.as_bytes());
        lines.sort();
        let mut latest = BTreeMap::new();
        lines.retain(|&(second, _, user)| {
            latest.insert(user, second).is_none_or(|last| window.is_some_and(|it| second - last > it))
        });
        assert!(found.iter().map(|it| it.alert.record).eq(lines.iter().map(|it| it.1)), "{seed}");
    }
}

/// Otherwise the search for earlier lines would miss them.
#[test]
fn each_odd_value_is_one_combination_and_its_line_meets_the_conditions_for_it() {
    let long = |end: &str| format!("\"{}{end}\"", "é".repeat(600)).into_bytes();
    let values = r#""ann" "Ann" "" "*" "null" 5 1.10 1e3 true "10.0.0.1" "10.0.0.1:22" "010.0.0.1" "10.0.0.0/8" "::1"
        "AA-BB-CC-DD-EE-FF" "aabbccddeeff" "a%20b" "\u0020a\n" "e\u0301" "ad\u200bmin" "a\"b\\c" "{x" [] ["a","b"] "a,\u0020b"
        [7,{"k":1}] {"k":"v"} "{\"k\":\"w\"}" "\ufffd" "\ud800""#;
    let mut values = Vec::from_iter(values.split_whitespace().map(|it| it.as_bytes().to_vec()));
    values.extend([long("a"), long("b"), b"\"jos\xe9\"".to_vec(), b"\"jos\xe8\"".to_vec()]);
    let lines = Vec::from_iter(values.iter().map(|it| [br#"{"k":1,"v":"#, &it[..], b"}\n"].concat()));
    // An empty array has no value, and half a surrogate pair is read as U+FFFD.
    for (text, least) in
        [("'*'\nfirst_seen: [v, k]", lines.len() - 2), ("'* | eval w = v'\nfirst_seen: [w, k]", 30)]
    {
        let rule = rule(&format!("query: {text}"));
        let filter = spoor_query::parse(&rule.query().unwrap()).unwrap().filter;
        let found =
            findings(&rule, &[lines.concat(), lines.concat(), b"{\"k\":1,\"v\":null}".to_vec()].concat());
        assert!((least..=lines.len()).contains(&found.len()), "{text}: {}", found.len());
        for Finding { alert, combination, .. } in found {
            let conditions = rule.first_seen().unwrap().conditions(combination.iter());
            let matcher =
                Matcher::new(&conditions.into_iter().fold(filter.clone(), Expr::and_where)).unwrap();
            let meets = |line: &[u8]| matcher.matches(&Parser::default().parse_line(line.trim_ascii_end()));
            assert!(meets(&lines[alert.record as usize - 1]), "{text}: {}", alert.raw);
            assert!(!meets(br#"{"k":2,"v":"ann"}"#));
        }
    }
}

#[test]
fn a_line_that_no_unjudged_match_explains_makes_a_combination_known() {
    let Finding { alert, combination, .. } =
        findings(&rule("query: '*'\nfirst_seen: [u]"), b"{\"u\":1}").remove(0);
    let (combination, mut bursts) = (combination.unwrap(), spoor_rules::Bursts::new(None));
    bursts.add(combination.clone(), alert.clone(), false, None);
    bursts.note_later(combination.key, alert.time, "half a li");
    let mut candidate = bursts.finish().remove(0).candidate;
    assert!(!candidate.is_known_by(1, &alert.raw) && !candidate.is_known_by(2, "half a line"));
    assert!(candidate.is_known_by(3, &alert.raw) && candidate.is_known_by(1, "another"));
    candidate.note_unreadable(1);
    assert!(!candidate.is_known_by(3, "another") && candidate.is_known_by(4, "another"));
    assert!(Candidate::new(combination, TimeRange::ALL, None).is_known_by(1, &alert.raw));
}

#[test]
fn what_first_seen_cannot_do_is_refused() {
    for (text, reason) in [
        ("query: x\nfirst_seen: []", "1 to 8 fields"),
        ("query: x\nfirst_seen: [a, a]", "twice"),
        ("query: x\nfirst_seen: ['@source']", "fields of the record"),
        ("query: x\nfirst_seen: [a]\nwindow: soon", "such as 90s"),
        ("query: x | count by a | where count > 1\nfirst_seen: [a]\nwindow: 1h", "gives lines"),
        ("query: x\nfirst_seen: [a]\nlogsource: {product: aws}", "not `logsource`"),
        ("query: x\nfirst_seen: [a]\nschedule: 1h\nwindow: 1h", "no `schedule`"),
        ("detection: {a: {b: c}, condition: a}\nfirst_seen: [a]", "goes with a `query`"),
    ] {
        let refusal = load(format!("id: r\n{text}").as_bytes()).remove(0).unwrap_err();
        assert!(refusal.reason.contains(reason), "{text}: {refusal}");
    }
    let first = rule("query: x\nfirst_seen: [a]");
    assert_eq!(first.needs_sixth_format(), Some("`first_seen`"));
    let counts = "id: c\ncorrelation: {type: event_count, rules: [r], timespan: 5m, condition: {gte: 2}}";
    let set = RuleSet::compile([first, Rule::restore(counts, 1).unwrap()]);
    assert!(set.refusals()[0].reason.contains("cannot be counted"));
}
