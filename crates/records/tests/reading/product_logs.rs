//! Lines as products write them, beside text that only looks like them.

use spoor_model::{ReadSettings, Timestamp};

use crate::harness::{Reading, one, read, time, values};

const CEF: &str = "CEF:0|a|b|c|d|e|1|rt=1000000000000 msg=two words";
const REQUEST: &str = r#"203.0.113.9 - - [01/Mar/2026:10:07:00 +0000] "GET /a HTTP/1.1" 200 1"#;
const LOGGERS: [&str; 7] = [
    "2026-03-01 10:07:00 INFO ",
    "2026-03-01 10:07:00,123 INFO [pool-1 thread-2] com.acme.Audit - ",
    "2026-03-01 10:07:00,123 - audit - INFO - ",
    "2026-03-01 10:07:00.123  INFO 812 --- [main] c.a.Audit : ",
    "2026-03-01 10:07:00,123 audit WARNING ",
    "[2026-03-01 10:07:00] ",
    "[2026-03-01T10:07:00,123][INFO ][audit] ",
];

/// The time of each record, which must be no guess and not depend on where blocks end.
pub fn times(file: &str) -> Vec<Option<Timestamp>> {
    let [whole, cut] =
        [Reading::default(), Reading { block_bytes: 1, ..Reading::default() }].map(|reading| {
            let records = reading.run(file.as_bytes()).unwrap().records;
            Vec::from_iter(records.iter().map(|it| (!it.time_is_guessed).then_some(it.time)))
        });
    assert_eq!(whole, cut, "{file}");
    whole
}

#[test]
fn an_event_keeps_its_format_after_a_loggers_or_a_relays_header() {
    let relays = [
        "Mar  1 10:07:00 gw fw[12]: [ID 702911 user.notice] ",
        "Mar  1 10:07:00 gw fw: message repeated 2 times: [ ",
        "<14>Mar  1 10:07:00 gw forwarder - logs - ",
        "<134> 03/21/2026:10:07:00 GMT ns 0-PPE-0 : default APPFW APPFW_STARTURL 1234 0 :  ",
    ];
    for header in LOGGERS.iter().chain(&relays) {
        assert_eq!(values(&one(format!("{header}{CEF}")), "msg"), ["two words"], "{header}");
        assert_eq!(one(format!("{header}LEEF:1.0|a|b|c|d|n=1")).format, "leef", "{header}");
    }
}

#[test]
fn a_message_that_quotes_an_event_stays_a_message() {
    for start in [
        "2026-03-01 10:07:00 login failed 2019-01-01 00:00:00 ",
        "2026-03-01 10:07:00 login failed <1>",
        "2026-03-01 10:07:00 WARN login failed - ",
        "2026-03-01 10:07:00 WARN failed: ",
        "2026-03-01 10:07:00 WARN user - a - ",
        "2026-03-01 10:07:00 WARN login [a] ",
        "2026-03-01 10:07:00 WARN login INFO ",
        "2026-03-01 10:07:00 WARN [main] a.Auth - user - ",
        "Mar  1 10:07:00 gw sshd[7]: user [ID 1 a.b] ",
        "Mar  1 10:07:00 gw sshd[7]: message repeated 2 times: [ user ",
    ] {
        assert_eq!(one(format!("{start}{CEF}")).time, time("2026-03-01T10:07"), "{start}");
    }
    assert_eq!(one(format!("2026-06-01 10:07:00 login {REQUEST}")).time, time("2026-06-01T10:07"));
}

#[test]
fn a_loggers_time_wins_over_that_of_cef_in_its_message() {
    let record = one(format!("2026-03-01 10:07:00 WARN [main] a.Search - {CEF}"));
    assert_eq!(record.time, time("2026-03-01T10:07"));
}

#[test]
fn a_source_of_cef_reads_it_after_any_text() {
    let as_cef = Reading::with(ReadSettings { format: Some("cef".into()), ..ReadSettings::default() });
    let outcome = as_cef.run(format!("Mar  1 10:07:00 gw fw: reason=hit {CEF}").as_bytes()).unwrap();
    assert_eq!(values(&outcome.records[0], "msg"), ["two words"]);
}

#[test]
fn a_request_keeps_its_fields_after_what_is_logged_with_it() {
    let others = [
        "2026-03-01T10:07:00.1Z stdout F a.example:443 ",
        "2026-03-01T10:07:00.1Z stdout F 192.0.2.1, 192.0.2.2, ",
        "2026-02-28 23:07:00 INFO ",
        "for=192.0.2.1, 192.0.2.2, ",
    ];
    for before in LOGGERS[..5].iter().chain(&others) {
        assert_eq!(values(&one(format!("{before}{REQUEST}")), "client_ip"), ["203.0.113.9"], "{before}");
    }
}

#[test]
fn a_raw_quote_never_hides_nginxs_client() {
    let clients = |path: &str, target: &str, referrer: &str| {
        let record = one(format!(
            r#"2026/03/01 10:07:00 [error] 7#7: *1 open() "/{path}" failed (2: No such file), client: 203.0.113.9, server: a, request: "GET /{target} HTTP/1.1", host: "a", referrer: "{referrer}""#
        ));
        values(&record, "client_ip").join(" ")
    };
    let planted = ", client: 192.0.2.200, server: b";
    for text in [format!("x\"{planted}"), format!("x\"{planted}, host: \"c"), format!("\"\"\"{planted}")] {
        assert_eq!(clients(&text, "x%22", "-"), "203.0.113.9", "{text}");
        assert_eq!(clients("x\"y", "x%22y", &text.replace('"', "")), "203.0.113.9", "{text}");
        assert_eq!(clients("x", "x", &text), "203.0.113.9", "{text}");
    }
    let whole = format!("x\"{planted}, request: \"GET / HTTP/1.1");
    assert_eq!(clients("x", "x", &whole), "203.0.113.9");
    // A path that holds this and a referrer that does can give the same line.
    assert_eq!(clients(&whole, "x%22", "-"), "192.0.2.200 203.0.113.9");
}

#[test]
fn a_title_or_a_sentence_does_not_date_the_entries_under_it() {
    let (march, february) = (Some(time("2026-03-01T10:07")), Some(time("2026-02-01T10:07")));
    for title in ["Exported", "Report generated on", "Generated:", "The system time was changed at"] {
        let file = format!(
            "{title} 2026-05-31 10:07:00\nTime: 2026-03-01 10:07:00\nUser: bob\n  Date: 2026-02-01T10:07:00"
        );
        assert_eq!(times(&file)[1..], [march, march, february], "{title}");
    }
}

#[test]
fn a_deed_from_before_a_record_was_made_is_not_its_event() {
    for other in ["access_granted_at", "request_opened"] {
        let record =
            one(format!(r#"{{"created_at":"2026-03-01T10:07:00Z","{other}":"2019-01-01T00:00:00Z"}}"#));
        assert_eq!(record.time, time("2026-03-01T10:07"), "{other}");
    }
    let late = r#"{"created_at":"2026-04-01T00:00:00Z","detected_at":"2026-03-01T10:07:00Z"}"#;
    assert_eq!(one(late).time, time("2026-03-01T10:07"));
}

#[test]
fn a_row_with_a_further_cell_is_no_header() {
    let table = Reading { key: "a.csv", ..Reading::default() };
    let outcome =
        table.run(b"name,kind\na.example,domain\nb.example,domain,high\nc.example,domain,low").unwrap();
    assert_eq!(Vec::from_iter(outcome.records.iter().flat_map(|it| values(it, "kind"))), ["domain"; 3]);
}

#[test]
fn a_networks_zone_is_no_time_zone() {
    for (zone, clock) in [("west", "10:07"), ("West", "10:07"), ("cet", "11:07")] {
        let record = one(format!(r#"{{"time":"2026-03-01 {clock}:00","zone":"{zone}"}}"#));
        assert_eq!((record.time, record.time_is_guessed), (time("2026-03-01T10:07"), false), "{zone}");
    }
}

#[test]
fn a_detection_or_a_flows_end_is_no_earlier_moment() {
    for name in ["threat_detected_at", "last_packet", "LAST_SWITCHED", "last"] {
        let line = format!(r#"{{"first":"2026-03-01T10:00:00Z","{name}":"2026-03-01T10:07:00Z"}}"#);
        let expected = Some(time("2026-03-01T10:07"));
        assert_eq!(times(&line), [expected], "{name}");
    }
}

#[test]
fn a_time_beside_a_level_is_the_lines_own_in_any_order() {
    for line in [" INFO [main] 2026-03-01 10:07:00,000 A.java up", "db: 2026-03-01 10:07:00 INFO up"] {
        let found = times(&format!("ERROR [main] 2026-04-01 00:00:00,000 A.java down\n{line}"));
        assert_eq!(found[1], Some(time("2026-03-01T10:07")), "{line}");
    }
}

fn found(line: &str, names: &[&str]) -> String {
    let record = one(line);
    let found = Vec::from_iter(names.iter().map(|name| values(&record, name).join("+")));
    format!("{} {}", record.format, found.join(" "))
}

#[test]
fn cef_and_leef_follow_a_tags_colon_or_a_byte_order_mark() {
    for header in ["<131>Mar  1 10:07:00 h ASM:", "<134>1 2026-03-01T10:07:00Z h ASM - - - \u{feff}"] {
        for (format, event) in
            [("cef", "CEF:0|F5|ASM|1|2|SQL|5|act=a b"), ("leef", "LEEF:1.0|F5|ASM|1|E|act=a b")]
        {
            let names = ["host", "program", "deviceVendor", "act"];
            assert_eq!(found(&format!("{header}{event}"), &names), format!("{format} h ASM F5 a b"));
            assert_eq!(one(format!("Mar  1 10:07:00 h sshd: user:{event}")).format, "syslog");
        }
    }
}

#[test]
fn a_line_keeps_its_format_after_an_exporters_time() {
    for before in ["", "h0 ", "stderr F "] {
        for (line, name, expected) in [
            ("Mar  1 09:07:00 h sshd[12]: Failed password", "program", "syslog sshd"),
            ("<13>1 2026-03-01T09:07:00Z h sshd 12 - - Failed password", "host", "syslog h"),
            (
                "2 1 eni-1 192.0.2.1 192.0.2.2 1 22 6 3 4 1772359200 1772359260 ACCEPT OK",
                "dstport",
                "vpc-flow 22",
            ),
            ("type=SYSCALL msg=audit(1772359200.1:7): uid=0", "sequence", "auditd 7"),
            ("2026/03/01 09:07:00 [error] 7#7: *1 a=1, client: 192.0.2.1, server: a", "a", "web-error 1"),
            ("Mar  1 09:07:00 was the last login of user=root", "user", "text root"),
        ] {
            let line = format!("2026-03-01T10:07:00.000Z {before}{line}");
            assert_eq!(found(&line, &[name]), expected, "{line}");
            assert_eq!(one(&line).time, time("2026-03-01T10:07:00Z"), "{line}");
        }
    }
}

#[test]
fn busyboxs_program_follows_its_selector() {
    let line = |word| format!("Mar  1 10:07:00 h {word} sshd[12]: Failed");
    assert_eq!(
        found(&line("auth.info"), &["selector", "program", "message"]),
        "syslog auth.info sshd Failed"
    );
    assert_eq!(found(&line("example.info"), &["program"]), "syslog ");
}

#[test]
fn a_header_before_a_request_is_no_host_and_no_forwarded_address() {
    for (before, expected) in [
        ("2026-03-01T10:07:00.1Z stdout F", "web-access  "),
        ("2026-03-01 10:07:00,120 INFO", "web-access  "),
        ("2026-03-01T10:07:00.1Z stdout F a.example:443", "web-access a.example:443 "),
        ("2026-03-01T10:07:00.1Z stdout F 192.0.2.1,", "web-access  192.0.2.1"),
    ] {
        let line = format!(r#"{before} 203.0.113.9 - - [01/Mar/2026:10:07:00 +0000] "GET /" 200 1"#);
        assert_eq!(found(&line, &["vhost", "forwarded_for"]), expected, "{before}");
    }
}

#[test]
fn exchanges_names_may_stand_above_its_directives() {
    let names = "DateTime,Protocol,AnchorMailbox";
    let rows = "2026-03-01T10:07:00.000Z,Ecp,ServerInfo\r\n".repeat(3);
    let outcome =
        read(format!("{names}\r\n#Software: Exchange\r\n#Version: 15\r\n#Fields: {names}\r\n{rows}"));
    assert_eq!(Vec::from_iter(outcome.records.iter().flat_map(|it| values(it, "Protocol"))), ["Ecp"; 3]);
    assert_eq!((outcome.records[0].time, outcome.asides.len()), (time("2026-03-01T10:07"), 4));
}

#[test]
fn a_header_is_found_under_the_legend_of_windowss_dhcp_log() {
    let legend = "\t\tDHCP Service Activity Log\n\nEvent ID  Meaning\n00\tThe log was started.\n\
        01\tThe log was stopped.\n\nQResult: 0: NoQuarantine, 1:Quarantine, 2:Drop Packet, 3:Probation\n\n";
    let rows = "10,03/21/26,10:07:00,Assign,10.0.0.1,kali\n".repeat(3);
    let records = read(format!("{legend}ID,Date,Time,Description,IP Address,Host Name\n{rows}")).records;
    assert_eq!(Vec::from_iter(records.iter().flat_map(|it| values(it, "Host Name"))), ["kali"; 3]);
    assert_eq!((records.len(), records[0].time), (3, time("2026-03-21T10:07")));
}

#[test]
fn a_syslog_host_is_no_zone_and_no_half_of_the_day() {
    for (host, tag) in [("JST-01", "sshd[1]"), ("UTC-1", "kernel"), ("CET-02", "CRON[7]"), ("pm", "sshd[1]")]
    {
        let record = one(format!("Mar  1 10:07:00 {host} {tag}: hello"));
        assert_eq!((record.time, values(&record, "host")), (time("2026-03-01T10:07"), vec![host]));
    }
    for (rest, clock) in [("GMT-5 h sshd[1]:", "15:07"), ("GMT-5 error:", "15:07"), ("pm app:", "22:07")] {
        assert_eq!(one(format!("Mar  1 10:07:00 {rest} hello")).time, time(&format!("2026-03-01T{clock}")));
    }
}

#[test]
fn an_events_rendering_adds_no_value_to_its_data() {
    let event = |data| {
        format!(
            "<Event><System><EventID>4698</EventID></System><EventData><Data Name='{data}'>Updater</Data></EventData>\
            <RenderingInfo><Task>Other</Task></RenderingInfo></Event>"
        )
    };
    let names = ["TaskName", "RenderedTask"];
    assert_eq!(found(&event("TaskName"), &names), "windows-xml Updater Other");
    assert_eq!(found(&event("User"), &names), "windows-xml Other ");
}

#[test]
fn tomcats_values_in_single_quotes_move_no_column() {
    let header = "#Fields: date time cs-uri-query cs(User-Agent) cs(Referer) sc-status\n#Version: 2.0\n";
    for (software, written, expected) in [
        ("Apache Tomcat/8.5", "a=b 'Mozilla/5.0 (Windows NT)' -", ["a=b", "Mozilla/5.0 (Windows NT)", "-"]),
        ("Apache Tomcat/8.5", "'a 'curl' ''", ["'a", "curl", ""]),
        ("Apache Tomcat/8.5", "- 'a'' 500 ''' 'b c'", ["-", "a' 500 '", "b c"]),
        ("Apache Tomcat/9.0", "- \"a 'b' c\" -", ["-", "a 'b' c", "-"]),
        ("Microsoft Internet Information Services 10.0", "- 'a' -", ["-", "'a'", "-"]),
    ] {
        let earlier = "#Software: Apache Tomcat/7\n";
        let record =
            one(format!("{header}{earlier}#Software: {software}\n2026-03-01 10:07:00 {written} 200"));
        let found = ["cs-uri-query", "cs(User-Agent)", "cs(Referer)"].map(|it| values(&record, it).join("|"));
        assert_eq!(found, expected);
        assert_eq!((values(&record, "sc-status"), record.time), (vec!["200"], time("2026-03-01T10:07:00Z")));
    }
}

#[test]
fn a_quote_that_tomcat_has_doubled_is_one() {
    let header = "#Fields: date time cs(User-Agent)\n#Software: Apache Tomcat/8.5\n";
    let record = one(format!("{header}2026-03-01 10:07:00 'a'' OR 1=1'"));
    assert_eq!(values(&record, "cs(User-Agent)"), ["a' OR 1=1"]);
}

#[test]
fn fortigates_zone_counts_behind_a_header_that_has_none() {
    let event = r#"date=2026-03-01 time=13:07:00 devname="a" logid="0100032002" tz="+0300" action="login""#;
    for (header, expected) in [
        ("<189>Mar  1 13:07:00 fw", "10:07:00"),
        ("Mar  1 10:07:01 192.0.2.1", "10:07:00"),
        ("2026-03-01T10:07:01Z fw sshd[7]:", "10:07:01"),
        ("Mar  1 10:07:01 h app[7]:", "10:07:01"),
        ("Mar  1 10:07:01 h Invalid user", "10:07:01"),
    ] {
        assert_eq!(
            one(format!("{header} {event}")).time,
            time(&format!("2026-03-01T{expected}Z")),
            "{header}"
        );
    }
}
