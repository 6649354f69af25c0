//! A line gives the same fields and time whatever carries it.

use rand::RngExt;
use serde_json::json;
use spoor_model::ReadSettings;

use crate::formats::CASES;
use crate::harness::{Reading, one, time, values};
use crate::properties::{for_seeds, mangle, pick};

fn shipped(line: &str) -> String {
    json!({ "message": line }).to_string()
}

#[test]
fn a_wrapped_line_has_all_its_fields_under_the_wrapper() {
    for (line, ..) in CASES.iter().filter(|case| !case.0.contains(['\n', '{'])) {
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

#[test]
fn a_wrapped_line_is_also_read_without_its_colours() {
    assert_eq!(
        values(&one(shipped("\x1b[36mINFO\x1b[0m login \x1b[36muser\x1b[0m=ann")), "message.user"),
        ["ann"]
    );
}

#[test]
fn pairs_in_a_wrapped_records_values_are_no_fields_of_it() {
    let record = one(shipped(r#"Mar  1 10:07:00 h app[7]: INFO {"user":"ann","query":"a user=bob"}"#));
    assert_eq!(
        [values(&record, "message.user"), values(&record, "message.syslog_program")],
        [["ann"], ["app"]]
    );
}

/// The harness checks what the index and the prefilters rely on.
#[test]
fn mangled_lines_keep_the_contract_in_any_carriers() {
    let carriers: [fn(&str) -> String; 8] = [
        shipped,
        |line| json!({"log": format!("{line}\n"), "type": "a"}).to_string(),
        |line| json!({"SYSLOG_IDENTIFIER": "audit", "MESSAGE": line}).to_string(),
        |line| json!({"event": {"original": line}}).to_string(),
        |line| format!("Mar  1 10:07:00 h app[1]: {line}"),
        |line| format!("<13>Mar  1 10:07:00 h tag {line}"),
        |line| format!("2026-03-01T10:07:00Z stdout F {line}"),
        |line| format!("time,log\n2026-03-01T10:07:00Z,\"{}\"", line.replace('"', "\"\"")),
    ];
    for_seeds(6000, |random| {
        let mut bytes = pick(random, CASES).0.as_bytes().to_vec();
        if random.random_bool(0.7) {
            mangle(random, &mut bytes);
        }
        let mut text = String::from_utf8_lossy(&bytes).into_owned();
        for _ in 0..random.random_range(1..5) {
            text = pick(random, &carriers)(&text);
        }
        let wrapper = pick(random, &[None, None, Some("log"), Some("event.original,message"), Some("none")]);
        let settings = ReadSettings { wrapper: wrapper.map(String::from), ..Default::default() };
        Reading::with(settings).run(text.as_bytes()).unwrap();
        // Only a named wrapper lets a field yield its name, so each text is also held to the contract without one.
        if wrapper.is_some() {
            Reading::default().run(text.as_bytes()).unwrap();
        }
    });
}

#[test]
fn a_header_keeps_its_fields_before_a_wrapped_line_and_gives_up_the_lines_pairs() {
    let record = one(format!("Mar  1 10:07:00 h app[7]: INFO {}", shipped(r#"a=1 user="ann lee""#)));
    assert_eq!([values(&record, "host"), values(&record, "user")], [vec!["h"], vec![]]);
    assert_eq!(values(&record, "message.user"), ["ann lee"]);
}

#[test]
fn a_message_may_hold_cef_after_a_relays_header_or_a_request_in_the_sources_layout() {
    let journal = |line| json!({"SYSLOG_IDENTIFIER": "app", "MESSAGE": line}).to_string();
    for (header, vendors) in [("<14>gw ", 1), ("Mar  1 10:07:00 gw ", 1), ("user ", 0)] {
        let record = one(journal(format!("{header}CEF:0|a|b|c|d|e|1|n=1")));
        assert_eq!(values(&record, "MESSAGE.deviceVendor").len(), vendors, "{header}");
    }
    let settings =
        ReadSettings { log_format: Some("[$time_local] $remote_addr $status".into()), ..Default::default() };
    let line = "Mar  1 10:07:00 h nginx: [01/Mar/2026:10:07:00 +0000] 192.0.2.1 404";
    assert_eq!(values(&Reading::with(settings).run(line.as_bytes()).unwrap().records[0], "status"), ["404"]);
}
