//! An access log is read by its source's `log_format`, with nothing guessed.

use std::ops::ControlFlow;

use spoor_model::ReadSettings;
use spoor_records::{Parser, PreviewRecord, ReadOptions, check_settings, loose_file, read_file};

use crate::harness::{FILE_TIME, time, values};
use crate::settings::read_with;

const REQUEST: &str = r#"[01/Mar/2026:10:07:00 +0000] "GET /a HTTP/1.1" 200 1"#;
const COMMON: &str = r#"%h %l %u %t \"%r\" %>s %b"#;

fn last(layout: &str, file: &str) -> PreviewRecord {
    read_with(file, |it| it.log_format = Some(layout.into())).records.pop().unwrap()
}

#[track_caller]
fn assert_fields(layout: &str, line: &str, expected: &[(&str, &str)]) {
    let record = last(layout, &format!("{line}\n").repeat(3));
    for (name, value) in expected {
        assert_eq!(values(&record, name), [*value], "{name} in {line}");
    }
    assert_eq!(
        (&*record.format, record.time, record.time_is_guessed),
        ("web-access", time("2026-03-01T10:07"), false)
    );
}

/// With no setting, both are clients.
#[test]
fn the_layout_tells_a_host_from_a_client_with_a_planted_address() {
    let line = format!("a.example - 203.0.113.9 - bob {REQUEST}");
    assert_fields(COMMON, &line, &[("client_ip", "a.example"), ("user", "203.0.113.9 - bob")]);
    let after_host = r#"$host $http_x_forwarded_for $remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent"#;
    assert_fields(
        after_host,
        &line,
        &[("vhost", "a.example"), ("client_ip", "203.0.113.9"), ("user", "bob")],
    );
    let forwarded = line.replacen(" - ", " 10.0.0.1, 10.0.0.2 ", 1);
    assert_fields(
        after_host,
        &forwarded,
        &[("forwarded_for", "10.0.0.1, 10.0.0.2"), ("client_ip", "203.0.113.9")],
    );
}

#[test]
fn no_text_of_a_client_moves_a_column() {
    let user = "a [01/Jan/2019:00:00:00 +0000] [b";
    let line = format!(r#"203.0.113.9 - {user} {REQUEST} "a\" \"b" "c\x22 d\\""#);
    let combined = format!(r#"{COMMON} "%{{Referer}}i" "%{{User-agent}}i""#);
    assert_fields(
        &combined,
        &line,
        &[("user", user), ("uri", "/a"), ("referer", "a\" \"b"), ("user_agent", "c\" d\\")],
    );
}

#[test]
fn any_columns_have_their_names() {
    assert_fields(
        "$time_iso8601 $remote_addr:$remote_port $request_method $uri$is_args$args $upstream_addr rt=$request_time",
        "2026-03-01T11:07:00+01:00 2001:db8::9:4711 GET /a?b=c 10.0.0.1:80, 10.0.0.2:80 : 10.0.0.3:80 rt=0.5",
        &[("client_ip", "2001:db8::9"), ("client_port", "4711"), ("uri", "/a?b=c"), ("request_time", "0.5")],
    );
    assert_fields(
        r"${timestamp}\t${c-ip}\t${sc-status}",
        "1772359620.000\t203.0.113.9\t200",
        &[("c-ip", "203.0.113.9")],
    );
    assert_fields(
        "%{%Y-%m-%d %H:%M:%S}t %a|%{X-Id}i|%D",
        "2026-03-01 10:07:00 203.0.113.9|a b|7",
        &[("http_x_id", "a b")],
    );
}

#[test]
fn the_layout_holds_for_a_line_that_a_record_carries() {
    let line = format!("a.example - 203.0.113.9 - bob {REQUEST}");
    let in_syslog = last(COMMON, &format!("Mar  1 10:07:00 web1 httpd[5]: {line}"));
    assert_eq!(values(&in_syslog, "client_ip"), ["a.example"]);
    let in_json = last(COMMON, &serde_json::json!({ "log": line }).to_string());
    assert_eq!(values(&in_json, "log.client_ip"), ["a.example"]);
}

#[test]
fn a_request_that_does_not_fit_is_counted_and_another_format_is_kept() {
    let error = "2026/03/01 10:06:00 [error] 7#7: *1 denied, client: 203.0.113.9, server: a";
    let file = format!("203.0.113.9 - - {REQUEST}\n203.0.113.9 - - {REQUEST} \"-\" \"curl\"\n{error}\n");
    let (settings, mut found) =
        (ReadSettings { log_format: Some(COMMON.into()), ..ReadSettings::default() }, Vec::new());
    read_file(
        file.as_bytes(),
        loose_file("log", time(FILE_TIME)),
        &settings,
        ReadOptions::default(),
        |block| {
            for raw in block.records() {
                let mut parser = Parser::default();
                let record = parser.parse(block, raw);
                found.push((record.format(), record.lacks_fields()));
            }
            ControlFlow::Continue(())
        },
    )
    .unwrap();
    assert_eq!(found, [("web-access", false), ("text", true), ("web-error", false)]);
}

#[test]
fn what_is_no_layout_is_refused() {
    for (layout, cause) in [
        ("combined", "has no variable"),
        ("%h %J", "unknown variable at `%J`"),
        ("%h %é", "unknown variable"),
        ("$a ${b", "unknown variable"),
        ("$host$uri", "beside `host`"),
        ("%h %Dus", "beside `request_microseconds`"),
        (&"$a ".repeat(2000), "longer than"),
    ] {
        let settings = ReadSettings { log_format: Some(layout.into()), ..ReadSettings::default() };
        let refusal = check_settings(&settings).unwrap_err().to_string();
        assert!(refusal.contains(cause), "{refusal}");
    }
}
