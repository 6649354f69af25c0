//! A filter with `expires` ends by the time of the line, so every run over the same lines gives the same alerts.

use spoor_rules::Rule;

use crate::{matches, refusal, rule_set, source};

fn filter(expires: &str) -> String {
    format!("id: f\n{expires}\nfilter: {{rules: [r], s: {{ip: 10.9.9.9}}, condition: not s}}\n")
}

fn fired(expires: &str, log: &str) -> Vec<u64> {
    let set = rule_set(&format!("id: r\nquery: failure\n---\n{}", filter(expires)));
    matches(&set, &source("s"), log.as_bytes()).into_iter().map(|(record, _)| record).collect()
}

#[test]
fn a_filter_has_no_effect_from_the_time_that_it_expires() {
    let times = ["2026-02-28T23:59:59Z", "2026-03-01T00:00:00Z", "2026-03-01T12:00:00Z"];
    let log =
        times.map(|time| format!(r#"{{"time":"{time}","result":"failure","ip":"10.9.9.9"}}"#)).join("\n");
    assert_eq!(fired("", &log), [0; 0]);
    assert_eq!(fired("expires: 2026-03-01", &log), [2, 3]);
    assert_eq!(fired("expires: 2026-03-01T13:00:00+02:00", &log), [3]);
}

#[test]
fn a_filter_does_not_hide_a_header_that_its_rule_finds() {
    let log = "time,failure,ip\n2026-03-01T10:00:00Z,no,10.1.1.1\n2026-03-01T10:00:01Z,no,10.1.1.2\n";
    for expires in ["", "expires: 2020-01-01"] {
        assert_eq!(fired(expires, log), [spoor_model::FIRST_ASIDE]);
    }
}

#[test]
fn an_expiry_that_would_be_ignored_is_refused_unless_it_was_saved() {
    for yaml in [
        filter("expires: next week"),
        "id: f\nfilter: {rules: any, expires: 2020-01-01, s: {a: b}, condition: not s}".into(),
        "id: r\nexpires: 2020-01-01\ndetection: {s: {a: b}, condition: s}".into(),
    ] {
        assert!(refusal(&yaml).contains("`expires`"), "{yaml}");
        assert_eq!(Rule::restore(&yaml, 1).unwrap().expires(), None);
    }
}
