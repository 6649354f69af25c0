//! Text that a client can put in a line changes nothing else of it, and takes only linear time to read.

use std::ops::ControlFlow;
use std::time::Duration;

use rand::RngExt;
use spoor_model::ReadSettings;
use spoor_records::{Block, Parser, PreviewRecord, ReadOptions, loose_file, read_file};

use crate::harness::{one, time, values};
use crate::properties::{for_seeds, pick};

const PARTS: &[&str] = &[
    " ",
    " ",
    "a",
    "\"",
    "\\",
    "[",
    "]",
    "{",
    "}",
    "(",
    ")",
    "|",
    ",",
    " - ",
    "192.0.2.200",
    "%41",
    " CEF:0|a|b|c|d|e|1|rt=1000000000000 n=1",
    " LEEF:1.0|a|b|c|d|devTime=1000000000000",
    " 1,2019/01/01 00:00:00,7,TRAFFIC,end,1,2019/01/01 00:00:00",
    " a - - [01/Jan/2019:00:00:00 +0000] \"GET / HTTP/1.1\" 200 1",
    "2019-01-01 00:00:00",
    " start=2019-01-01",
    " ts=1500000000",
    "{\"ts\":1500000000}",
    "; time:\"1500000000\"",
    ", client: 192.0.2.200, server: b",
    " type=X msg=audit(1500000000.000:1): ",
];

fn with_backslashes(text: &str) -> String {
    text.replace('\\', "\\\\").replace('"', "\\\"")
}

/// A line with a place for the text, how its writer escapes that, and fields that must stay as they are.
type Template = (&'static str, fn(&str) -> String, &'static [&'static str]);

const TEMPLATES: &[Template] = &[
    (
        r#"203.0.113.9 - - [01/Mar/2026:10:07:00 +0000] "GET /a HTTP/1.1" 200 12 "-" "§""#,
        with_backslashes,
        &["client_ip", "uri", "status", "referer"],
    ),
    (
        r#"203.0.113.9 - § [01/Mar/2026:10:07:00 +0000] "GET /a HTTP/1.1" 401 12 "-" "curl""#,
        with_backslashes,
        &["client_ip", "uri", "status", "user_agent"],
    ),
    (
        "#Fields: date time q c-ip agent status\n2026-03-01 10:07:00 § 203.0.113.9 § 500",
        |text| text.replace(' ', "+"),
        &["c-ip", "status"],
    ),
    (
        r#"2026/03/01 10:07:00 [error] 7#7: *1 open() "/§" failed, client: 203.0.113.9, server: a, request: "GET /§""#,
        |text| text.replace('"', "%22"),
        &["client_ip", "server", "level"],
    ),
    (
        "Mar  1 10:07:00 gw sshd[7]: Invalid user § from 203.0.113.9",
        str::to_owned,
        &["host", "program", "pid"],
    ),
    ("<38>1 2026-03-01T10:07:00Z gw sshd 7 - - Invalid user §", str::to_owned, &["host", "program", "pid"]),
    ("2026-03-01 10:07:00,120 WARN result=failed login as §", str::to_owned, &["result"]),
    ("WARN [pool-1] 2026-03-01 10:07:00,120 Auth.java:52 - login as §", str::to_owned, &[]),
    (r#"time=2026-03-01T10:07:00Z user="§" result=failed"#, with_backslashes, &["result"]),
    (r#"{"user":"§","ts":"2026-03-01T10:07:00Z","result":"failed"}"#, with_backslashes, &["result", "ts"]),
    ("time,user,result\n2026-03-01T10:07:00Z,\"§\",failed", |text| text.replace('"', "\"\""), &["result"]),
    (
        "CEF:0|v|p|1|2|n|3|rt=1772359620000 suser=§ act=deny",
        |text| text.replace('\\', "\\\\").replace('=', "\\="),
        &["deviceVendor", "rt", "act"],
    ),
];

#[test]
fn a_clients_text_changes_no_format_time_or_other_field() {
    for_seeds(6000, |random| {
        let (template, escape, names) = pick(random, TEMPLATES);
        let text: String = (0..random.random_range(1..6)).map(|_| pick(random, PARTS)).collect();
        let meaning = |text: &str| {
            let record = one(template.replace('§', &escape(text)));
            let fields = Vec::from_iter(names.iter().map(|name| values(&record, name).join("\n")));
            (record.format, record.time, record.time_is_guessed, fields)
        };
        assert_eq!(meaning(&text), meaning("ann"), "{text} in {template}");
    });
}

/// Of this thread alone, so that a busy machine does not count.
fn time_on_cpu(work: impl FnOnce()) -> Duration {
    let so_far = || {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let ticks = stat.rsplit(')').next().unwrap().split_whitespace().skip(11).take(2);
        Duration::from_millis(10 * ticks.map(|it| it.parse::<u64>().unwrap()).sum::<u64>())
    };
    let before = so_far();
    work();
    so_far() - before
}

/// Reading takes some tens of milliseconds if it is linear, and from ten seconds to minutes if it is not.
#[track_caller]
fn assert_linear(line: &str) {
    let spent = time_on_cpu(|| _ = PreviewRecord::from(&Parser::default().parse_line(line.as_bytes())));
    assert!(spent < Duration::from_secs(4), "{spent:?} for {}", &line[..200]);
}

#[test]
fn repeated_text_is_read_in_linear_time() {
    let more =
        ["\"a ", "a=\"", "a={\"", "a=[", "a=(", "a=)", "] ", "\\\" a=", "{\"\":", "a=\"\\\" ", "- ", "<1>"];
    for part in PARTS.iter().chain(&more) {
        let text = part.repeat(400_000 / part.len());
        for (template, ..) in [0, 1, 3, 4, 6, 8, 9, 11].map(|index| TEMPLATES[index]) {
            let (start, _) = template.split_once('§').unwrap();
            assert_linear(&template.replace('§', &text));
            assert_linear(&format!("{start}{text}"));
        }
        for start in ["", "Mar  1 10:07:00 gw tag "] {
            assert_linear(&serde_json::json!({ "message": format!("{start}{text}") }).to_string());
        }
    }
}

#[test]
fn any_number_of_layers_is_read_in_linear_time() {
    for (start, layer) in
        [("%", "25"), ("&", "amp;"), (r"\", "x5c"), ("%", "%25"), ("%", "3"), ("%252525252525252525", "&a")]
    {
        assert_linear(&format!("go={start}{}41", layer.repeat(400_000 / layer.len())));
    }
}

#[test]
fn rows_that_each_close_and_open_a_quote_are_read_in_linear_time() {
    for header in ["", "time,user,n\n"] {
        let rows = "2026-03-01 10:07:00,a,1\n".repeat(50) + &"2026-03-01 10:07:00,a\",\"b\n".repeat(40_000);
        let (file, settings) = (loose_file("log", time("2026-03-02")), ReadSettings::default());
        let (text, mut records) = (format!("{header}{rows}"), 0);
        let spent = time_on_cpu(|| {
            let go_on = |_: &Block<'_>| ControlFlow::Continue(());
            records =
                read_file(text.as_bytes(), file, &settings, ReadOptions::default(), go_on).unwrap().records;
        });
        assert!(spent < Duration::from_secs(4) && records == 40_050, "{spent:?} for {records}");
    }
}

#[test]
fn entries_and_messages_that_never_end_are_read_in_linear_time() {
    let opening = "[01/Mar/2026:10:07:00 +0000] Ze 192.0.2.1 5 192.0.2.2 80";
    let entries = String::from_iter((0..50_000).map(|id| format!("--{id}-A--\n{opening}\n")));
    let objects =
        format!(r#"{{"records":[{{"category":"FlowLogFlowEvent","flows":[{}"#, "\n{\"a\":".repeat(50_000));
    let messages = "9999999 <13>Mar  1 10:00:00 h a: é".repeat(50_000);
    for file in [entries, objects, messages] {
        let (name, settings) = (loose_file("log", time("2026-03-02")), ReadSettings::default());
        let count = |_: &Block<'_>| ControlFlow::Continue(());
        let spent = time_on_cpu(|| {
            _ = read_file(file.as_bytes(), name, &settings, ReadOptions::default(), count).unwrap()
        });
        assert!(spent < Duration::from_secs(4), "{spent:?} for {}", &file[..60]);
    }
}

#[test]
fn a_list_of_times_is_read_in_linear_time() {
    for time in ["\"2026-03-01 10:07:00\",", "\"2026-03-01\","] {
        assert_linear(&format!(r#"{{"history":{{"event_date":[{}1]}}}}"#, time.repeat(40_000)));
    }
}
