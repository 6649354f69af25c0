//! A line gives the same fields and time whatever carries it, and a block of 0.3.0 those that it was indexed with.

use serde_json::json;
use spoor_model::ReadSettings;

use crate::harness::{Reading, one, time, values};

fn shipped(line: &str) -> String {
    json!({ "message": line }).to_string()
}

#[test]
fn a_wrapped_line_has_all_its_fields_under_the_wrapper() {
    for (line, ..) in crate::formats::CASES.iter().filter(|case| !case.0.contains(['\n', '{', '\x1b'])) {
        let (bare, wrapped) = (one(line), one(shipped(line)));
        for (name, _) in &bare.fields {
            assert_eq!(values(&wrapped, &format!("message.{name}")), values(&bare, name), "{name} in {line}");
        }
    }
}

#[test]
fn a_record_with_no_time_has_that_of_its_line_and_not_of_a_pair_in_it() {
    for line in [
        "type=EXECVE msg=audit(1772359620.000:1): a0=x",
        "CEF:0|a|b|c|d|e|1|rt=1772359620000",
        "2026-03-01 10:07:00 INFO job done start=2019-01-01T00:00:00Z",
    ] {
        assert_eq!(one(shipped(line)).time, time("2026-03-01T10:07"), "{line}");
        let dated = json!({"time": "2026-03-02T00:00:00Z", "message": line}).to_string();
        assert_eq!(one(dated).time, time("2026-03-02"), "{line}");
    }
}

#[test]
fn a_relays_header_keeps_its_fields_beside_those_of_the_line_in_its_message() {
    let record = one(r#"Mar  1 10:07:00 relay fwd[1]: Feb  1 09:00:00 db app[7]: {"a":{"b":1}}"#);
    for (name, value) in [("host", "relay"), ("message.host", "db"), ("syslog_program", "app"), ("a.b", "1")]
    {
        assert_eq!(values(&record, name), [value], "{name}");
    }
    assert_eq!(record.time, time("2026-03-01T10:07"));
}

#[test]
fn headers_in_headers_are_read_only_so_deep() {
    let record = one("Mar  1 10:07:00 h a: ".repeat(50_000) + "user=ann");
    assert_eq!((values(&record, "user"), values(&record, "message.host").len()), (vec!["ann"], 1));
}

#[test]
fn cef_after_a_loggers_header_has_its_own_time_only_if_the_source_is_of_cef() {
    for header in ["2026-03-01 10:07:00 INFO [main] a.Audit -", "WARN 2026-03-01 10:07:00 [main] a.Search -"]
    {
        let line = format!("{header} CEF:0|a|b|c|d|e|1|rt=1772323200000");
        let of_cef = Reading::with(ReadSettings { format: Some("cef".into()), ..Default::default() });
        assert_eq!(of_cef.run(line.as_bytes()).unwrap().records[0].time, time("2026-03-01T00:00"));
        assert_eq!(one(&line).time, time("2026-03-01T10:07"));
    }
}

#[test]
fn a_wrapper_setting_that_names_no_field_is_refused() {
    for (wrapper, is_ok) in [("none", true), ("log, a.b", true), ("log,", false), ("none,log", false)] {
        let settings = ReadSettings { wrapper: Some(wrapper.into()), ..Default::default() };
        assert_eq!(spoor_records::check_settings(&settings).is_ok(), is_ok, "{wrapper}");
    }
}
