//! Times that 0.5.0 got wrong, and that its blocks must keep.

use serde_json::json;

use crate::harness::{FILE_TIME, as_in_format_6, one, time};

const EVENT: &str = "2026-03-01T09:00:00Z";
const OTHER: &str = "2026-03-01T10:00:00Z";

#[test]
fn an_event_in_azures_envelope_has_its_own_time_and_not_that_of_its_export() {
    let of = |category| json!({ "time": OTHER, "category": category, "properties": { "Timestamp": EVENT } });
    for record in
        [of("AdvancedHunting-DeviceEvents"), json!({ "time": OTHER, "originalEventTimestamp": EVENT })]
    {
        assert_eq!(one(record.to_string()).time, time(EVENT));
        assert_eq!(as_in_format_6(&record.to_string()).records[0].time, time(OTHER));
    }
    assert_eq!(one(of("Orders").to_string()).time, time(OTHER));
}

#[test]
fn a_time_in_an_id_yields_to_the_next_however_it_is_joined() {
    for joiners in ["__", "--", "_-_"] {
        let line = format!("backfill{joiners}{OTHER} {EVENT} INFO exported");
        assert_eq!(one(&line).time, time(EVENT), "{line}");
        assert_eq!(as_in_format_6(&line).records[0].time, time(OTHER), "{line}");
        assert!(one(format!("backfill{joiners}{OTHER} exported")).time_is_guessed);
    }
}

#[test]
fn a_long_past_date_after_words_is_a_guess() {
    for line in ["purged through DATE by ann", "alpha DATE up", r#"{"msg":"purged through DATE by ann"}"#] {
        let long_past = line.replace("DATE", "2020-01-01T00:00:00Z");
        assert!(
            one(&long_past).time_is_guessed && !as_in_format_6(&long_past).records[0].time_is_guessed,
            "{line}"
        );
        assert!(!one(line.replace("DATE", FILE_TIME)).time_is_guessed, "{line}");
    }
}
