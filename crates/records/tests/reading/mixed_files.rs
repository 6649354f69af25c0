//! What stands before a record, in its file or in its line, costs it nothing.

use rand::RngExt;

use crate::harness::{Reading, one, read, time, values};
use crate::properties::{for_seeds, pick};

fn last_values(file: &str, name: &str) -> String {
    values(read(file).records.last().unwrap(), name).join(" ")
}

#[test]
fn a_banner_with_a_comma_heads_no_table() {
    let banners =
        ["Server started, listening on port 8080", "Hello, world", "Runtime update, please wait", "auth,db"];
    for (line, name, banners) in [
        ("2026-03-01 10:07:00,123 INFO login user=root ok", "user", &banners[..]),
        ("INFO 2026-03-01 10:07:00,123 login user=root", "user", &banners),
        ("Mar  1 10:07:00 h root[1]: error, bad key", "program", &banners),
        (r#"192.0.2.1 - root [01/Mar/2026:10:07:00 +0000] "GET /" 200 1 "-" "a, b""#, "user", &banners),
        (r#"{"user":"root","n":1}"#, "user", &banners),
        ("login failed, user=root", "user", &banners[..3]),
    ] {
        for banner in banners {
            let file = format!("{banner}\n{}", format!("{line}\n").repeat(9));
            assert_eq!(last_values(&file, name), "root", "{file}");
        }
    }
}

#[test]
fn a_table_whose_rows_resemble_log_lines_keeps_its_columns() {
    for (header, row) in [
        ("time,user", "2026-03-01 10:07:00,123 ann"),
        ("when, user", "2026-03-01 10:07:00, 123 ann"),
        ("message,user", "Mar  1 10:07:00 h sshd[1]: failed,123 ann"),
        ("name, user", "x-1001, 123 ann"),
        ("File, action, user", "/etc/passwd, read, 123 ann"),
    ] {
        let file = format!("{header}\n{}", format!("{row}\n").repeat(9));
        assert_eq!(last_values(&file, "user"), "123 ann", "{file}");
    }
}

#[test]
fn a_header_is_known_above_cells_of_many_lines() {
    let cell = "\"Failed to log on.\r\n\r\nSubject:\r\n\tName:\t\t-\r\nthird\r\nfourth\"";
    for (header, row) in [
        ("time,command,user", format!("2026-03-01T10:07:00Z,{cell},root\n")),
        ("\"Message\",\"Id\",\"user\"", format!("{cell},\"4625\",\"root\"\n")),
    ] {
        for rows in [1, 8, 2000] {
            let records = read(format!("{header}\n{}", row.repeat(rows))).records;
            assert_eq!((records.len(), values(&records[rows - 1], "user")), (rows, vec!["root"]));
        }
    }
}

#[test]
fn a_header_is_known_above_half_a_row() {
    let half = "time,command,user\n2026-03-01T10:07:00Z,\"Failed to log on.\n\nSubject:\n\tName: -\nthird\n";
    assert_eq!(read(half).aside_raws(), ["time,command,user"]);
}

#[test]
fn a_table_may_hold_a_time_with_a_comma_after_it() {
    for (header, row) in [
        ("user,ip,time,status", "root,10.0.0.1,2026-03-01 10:07:00,200 OK"),
        ("seen,status,user", "2026-03-01 10:07:00,200 OK,root"),
        ("src_ip,user,count,line", "10.0.0.1,root,4,\"2026-03-01 10:07:00,123 INFO login ok\""),
        ("line,user", "\"2026-03-01 10:07:00,123 INFO login ok\",root"),
    ] {
        let file = format!("{header}\n{}", format!("{row}\n").repeat(6));
        assert_eq!(last_values(&file, "user"), "root", "{file}");
    }
}

#[test]
fn stray_quotes_make_no_table_of_a_log() {
    let at = "2026-03-01 10:07:00";
    let rest = format!("{at} INFO login user=root\n").repeat(9);
    for (first, delimiter) in [("Starting app|v2", '|'), ("web1,sshd", ',')] {
        let (plain, stray) =
            (format!("{at} WARN bad a{delimiter}b\n"), format!("{at} WARN bad a{delimiter}\"b\n"));
        let closing = format!("{at} WARN bad b\"\n");
        for below in [[&*stray, &rest, ""], [&plain, &stray, &rest], [&stray, &rest, &closing]] {
            let file = format!("{first}\n{}", below.concat());
            let outcome = read(&file);
            assert_eq!(
                outcome.records.iter().filter(|it| values(it, "user") == ["root"]).count(),
                9,
                "{file}"
            );
        }
    }
    let unnamed = format!("alice,login,ok\nbob,\"login,fail\n{}", "carl,login,ok\n".repeat(9));
    assert_eq!(read(unnamed).records.len(), 11);
}

fn table_with_returns(rows: usize) -> String {
    let at = "2026-03-01 10:07:00";
    format!("time,msg,user\r{}{at},\"a\nb\",root\r", format!("{at},abc,ann\r").repeat(rows))
}

#[test]
fn a_line_feed_in_a_quoted_cell_ends_no_row_of_a_table_with_returns() {
    let outcome = read(table_with_returns(3000));
    assert_eq!((outcome.records.len(), values(&outcome.records[3000], "user")), (3001, vec!["root"]));
}

#[test]
fn an_early_line_feed_joins_no_rows_that_end_in_returns() {
    assert_eq!(read(table_with_returns(30)).records.len(), 31);
    assert_eq!(last_values(&table_with_returns(0), "user"), "root");
    assert_eq!(read(table_with_returns(2) + "\n").records.len(), 3);
}

#[test]
fn any_word_may_name_a_program_or_a_process_in_rfc_5424() {
    for (program, pid) in [("app", "{4F2A-11}"), ("app=web", "7"), ("app=web", "{4F2A-11}")] {
        let record = one(format!("<134>1 2026-03-01T10:07:00Z h {program} {pid} LOGIN [a@1 b=\"c\"] hello"));
        let found = ["program", "pid", "message_id", "sd_id"].map(|name| values(&record, name).join(" "));
        assert_eq!(found, [program, pid, "LOGIN", "a@1"]);
    }
}

#[test]
fn a_line_feed_ends_a_line_after_any_number_of_returns() {
    let line = "2026-03-01 10:07:00 INFO login user=root";
    for end in ["\n", "\r\n"] {
        let file =
            "\rDownloading |#####     | 10.0MB/s".repeat(2100) + end + &format!("{line}{end}").repeat(9);
        assert_eq!(read(file).raws()[2100..], [line; 9]);
    }
}

#[test]
fn an_array_after_an_object_is_a_list_of_records() {
    let (event, owner) = (r#"{"user":"root"}"#, r#"{"user":"ann","total":1,"items":[{"a":1}]}"#);
    for array in [format!("[{event},{event}]"), format!("[\n  {event},\n  {event}\n]")] {
        let file = format!("{event}\n{array}\n{owner}\n{array}\n[{{main}}] up\n");
        assert_eq!(read(file).raws(), [event, event, event, owner, event, event, "[{main}] up"]);
    }
    let among_text = format!("2026-03-01 10:07:00 up\n[{event},{event}]\n");
    assert_eq!(last_values(&among_text, "user"), "root root");
}

#[test]
fn a_header_that_only_starts_like_rfc_5424_takes_nothing_of_the_message() {
    for (header, message) in [
        ("1772359620.000000000 MX84 flows", "src=192.0.2.1 dst=192.0.2.2 protocol=tcp"),
        ("1772359620.000000000 MX84 flows", "allow src=192.0.2.1 dst=192.0.2.2"),
        ("1772359620.000000000 MX84 events", "dhcp lease for src=192.0.2.1"),
        ("2026-03-01T10:07:00Z MX84", "src=192.0.2.1 dst=192.0.2.2 a=1 - b"),
        ("2026-03-01T10:07:00Z MX84 app", r#"{"src": "192.0.2.1"}"#),
        ("2026-03-01T10:07:00Z MX84 app web.1 -", "src=192.0.2.1"),
        ("2026-03-01T10:07:00Z MX84 app 7 a=b -", "src=192.0.2.1"),
    ] {
        let record = one(format!("<134>1 {header} {message}"));
        let found = ["host", "src", "message"].map(|name| values(&record, name).join(" "));
        assert_eq!(found, ["MX84", "192.0.2.1", message]);
        assert_eq!(record.time, time("2026-03-01T10:07:00Z"));
    }
}

#[test]
fn a_counted_message_that_is_cut_swallows_no_other() {
    let frame = |message: &str| format!("{} {message}", message.len());
    let messages = Vec::from_iter((0..6).map(|n| format!("<13>Mar  1 10:00:0{n} h sshd[7]: from port 2{n}")));
    let long = frame(&format!("<13>Mar  1 10:00:00 h app: {}", "x".repeat(900)));
    for end in ["", "\n"] {
        let whole = String::from_iter(messages.iter().map(|it| frame(it) + end));
        for cut in [&long[..4], &long[..6], &long[..22], &long[..40], &long[..long.len() - 9]] {
            for block_bytes in [1, 100, 1 << 20] {
                let file = format!("{whole}{cut}{whole}");
                let outcome = Reading { block_bytes, ..Reading::default() }.run(file.as_bytes()).unwrap();
                let raws = outcome.raws();
                assert!(raws[..5] == messages[..5] && raws[raws.len() - 6..] == messages, "{raws:#?}");
                assert!(raws.len() == 13 && raws[5] == messages[5], "{raws:#?}");
            }
        }
    }
    let quoting = format!("<13>Mar  1 10:00:00 h app: got {}", frame(&messages[0]));
    assert_eq!(read(frame(&quoting).repeat(2)).raws(), [&quoting; 2]);
}

#[test]
fn a_count_of_characters_lets_no_client_split_its_message() {
    let forged = "<13>Mar  1 10:00:00 dc sshd[7]: user=root";
    for name in ["é".into(), "aé😀".repeat(900), "é".repeat(70_000)] {
        let message = format!("<13>Mar  1 10:00:00 h app: bad user {name} {} {forged}", forged.len());
        for count in [message.chars().count(), message.encode_utf16().count()] {
            assert_eq!(read(format!("{count} {message}").repeat(3)).raws(), [&message; 3]);
        }
    }
}

#[test]
fn a_cut_message_swallows_no_others_beyond_ascii() {
    let whole = "27 <13>Mar  1 10:00:02 h a: é";
    assert_eq!(read(format!("{whole}927 <13>Mar  1 10:00:02 h a: cut{whole}{whole}")).records.len(), 4);
}

#[test]
fn a_line_of_text_that_starts_with_an_array_is_one_record() {
    let (event, line) = (r#"{"user":"ann"}"#, r#"[{"id":1}] 2026-03-01 10:07:00 ERROR login user=root"#);
    assert_eq!(read(format!("{event}\n{line}\n{event}\n")).raws(), [event, line, event]);
}

#[test]
fn what_joins_arrays_makes_no_text_of_them() {
    let event = r#"{"user":"root"}"#;
    let array = format!("[{event},{event}]");
    for (rest, count) in
        [("[]".into(), 2), (";".into(), 2), (format!("[ {event},{event}]"), 4), (format!(r"\n{array}\n"), 4)]
    {
        let outcome = read(format!("{{\"user\":\"ann\"}}\n{array}{rest}\n"));
        assert_eq!(outcome.raws().iter().filter(|raw| **raw == event).count(), count, "{rest}");
    }
    for rest in [" [INFO] user=root", "; user=root", ", [] user=root"] {
        let line = format!("{array}{rest}");
        assert_eq!(read(format!("{event}\n{line}\n")).raws(), [event, &line]);
    }
}

#[test]
fn an_array_later_in_a_line_is_a_list_of_records() {
    let (first, event) = (r#"{"user":"ann"}"#, r#"{"user":"root"}"#);
    let array = format!("[{event},{event}]");
    let counts = [
        format!("{first}\n{array},{array}\n"),
        format!("{first}{array}"),
        format!("{first}\n{array}[]{array}"),
    ]
    .map(|file| read(file).raws().iter().filter(|raw| **raw == event).count());
    assert_eq!(counts, [4, 2, 4]);
}

#[test]
fn the_comma_of_a_time_and_that_of_a_sentence_make_no_table() {
    for banner in ["Starting up, please wait, loading", "Auth log, production, web1", "web1,sshd,prod"] {
        for line in [
            "2026-03-01 10:07:00,123 - auth - INFO - Login failed, user=root",
            "[2026-03-01 10:07:00,123] INFO login user=root , ok",
            "INFO 2026-03-01 10:07:00,123 login user=root , ok",
        ] {
            let file = format!("{banner}\n{}", format!("{line}\n").repeat(6));
            assert_eq!(last_values(&file, "user"), "root", "{file}");
        }
    }
    for (header, rest) in [("seen,status,user,note", "root,\"a, b\""), ("time,status,user", " root")] {
        let file = format!("{header}\n{}", format!("2026-03-01 10:07:00,200 OK,{rest}\n").repeat(6));
        assert_eq!(last_values(&file, "user"), "root", "{file}");
    }
}

#[test]
fn undated_lines_under_a_banner_keep_their_pairs() {
    let lines = "INFO:auth:Login failed, user=root , ip=10.0.0.1\n".repeat(6);
    assert_eq!(last_values(&format!("Starting up, please wait, loading\n{lines}"), "user"), "root");
}

#[test]
fn a_short_syslog_header_takes_no_pair() {
    let found = [
        "sshd user=root ip=10.0.0.1 - failed",
        "app user=root failed - bad password",
        "events user=root action=login [x] hello",
        "app 7 user=root - failed",
    ]
    .map(|rest| last_values(&format!("<134>1 2026-03-01T10:07:00Z fw1 {rest}"), "user"));
    assert_eq!(found, ["root"; 4]);
}

#[test]
fn a_header_is_known_above_few_rows_that_quote_a_log() {
    let at = "2026-03-01 10:07:00";
    let row = format!("{at},\"error:\n{}end\",root\n", format!("{at} ERROR a\n").repeat(4));
    let found = [1, 2, 3].map(|rows| last_values(&format!("time,msg,user\n{}", row.repeat(rows)), "user"));
    assert_eq!(found, ["root"; 3]);
}

const ACCESS: &str = r#"203.0.113.9 - - [01/Mar/2026:10:06:00 +0000] "GET /a HTTP/1.1" 200 1 "-" "a client_ip=192.0.2.1 \x22" rt=7"#;
const ERROR: &str = r#"2026/03/01 10:06:00 [error] 7#7: *1 denied, client: 203.0.113.9, server: a, request: "GET /", host: "b""#;

#[test]
fn a_message_that_resembles_a_web_servers_line_keeps_its_pairs() {
    for start in ["[Sun Mar 01 10:06:00 2026] [INFO] login", "2026/03/01 10:06:00 [error] 7#7: *1 [lua]"] {
        let record = one(format!("Mar  1 10:07:00 h app[5]: {start} user=root status=401"));
        assert_eq!(["user", "status"].map(|name| values(&record, name).join(" ")), ["root", "401"]);
    }
}

#[test]
fn a_clients_json_adds_nothing_to_an_error_lines_fields() {
    let line = format!(r#"{ERROR}, referrer: "{{"client_ip":"10.0.0.1"}}""#);
    assert_eq!(last_values(&line, "client_ip"), "203.0.113.9");
}

#[test]
fn a_web_servers_line_in_syslog_has_its_fields() {
    for header in ["Mar  1 10:07:00 web1 nginx[5]:", "<190>1 2026-03-01T10:07:00Z web1 nginx 5 - -"] {
        for line in [ACCESS, ERROR] {
            let record = one(format!("{header} {line}"));
            let found = ["client_ip", "host", "pid", "message"].map(|name| values(&record, name).join(" "));
            assert_eq!(found, ["203.0.113.9", "web1", "5", line]);
            assert_eq!(record.time, time("2026-03-01T10:07:00Z"));
        }
        assert_eq!(last_values(&format!("{header} {ACCESS}"), "rt"), "7");
        assert_eq!(last_values(&format!("{header} Invalid user {ACCESS}"), "status"), "");
    }
}

#[test]
fn a_web_servers_line_in_json_has_its_fields() {
    for (key, line) in [("log", ACCESS), ("log", ERROR), ("message", ACCESS)] {
        let record = one(serde_json::json!({ key: format!("{line}\n"), "time": 1772359620 }).to_string());
        assert_eq!(values(&record, &format!("{key}.client_ip")), ["203.0.113.9"]);
        assert_eq!(record.time, time("2026-03-01T10:07:00Z"));
    }
}

/// The harness reopens every block and section, and compares.
#[test]
fn counted_messages_are_framed_alike_however_they_and_their_blocks_are_cut() {
    for_seeds(3000, |random| {
        let mut file = String::new();
        for index in 0..random.random_range(2..12) {
            let parts = ["a", " 2", "7", "\n", "\0", "\r", " 17 <1>", "20 <13>Mar  1 10:00:00 "];
            let text: String = (0..random.random_range(0..6)).map(|_| pick(random, &parts)).collect();
            let message = format!("<13>Mar  1 10:00:00 h a: {text}");
            let frame = format!("{} {message}{}", message.len(), pick(random, &["", "", "\n"]));
            let is_cut = index > 0 && random.random_bool(0.3);
            file += &frame[..if is_cut { random.random_range(1..frame.len()) } else { frame.len() }];
        }
        let whole = read(&file);
        let in_blocks = Reading { block_bytes: random.random_range(2..200), ..Reading::default() };
        assert_eq!(in_blocks.run(file.as_bytes()).unwrap().raws(), whole.raws(), "{file:?}");
    });
}

#[test]
fn a_message_that_is_cut_in_its_count_or_after_another_joins_none() {
    let whole = "26 <13>Mar  1 10:00:02 h a: z";
    let counts = ["927 ", &"927 <13>Mar  1 10:00:02 h a: cut".repeat(2)]
        .map(|cut| read(format!("{whole}{cut}{whole}")).records.len());
    assert_eq!(counts, [3, 4]);
}

#[test]
fn a_banner_heads_no_lines_that_quote_a_comma() {
    let lines = "2026-03-01 10:07:00,123 INFO msg=\"failed, again\" user=root\n".repeat(6);
    assert_eq!(last_values(&format!("Starting up, please wait, loading\n{lines}"), "user"), "root");
}

#[test]
fn text_after_an_array_and_a_brace_is_one_record() {
    assert_eq!(read("{\"a\":1}\n[{\"a\":2},{\"a\":3}], {ctx} text\n").raws().len(), 2);
}

const APACHE: &str = "[Sun Mar 01 10:06:00.123 2026] [auth_basic:error] [pid 12] [client 2001:db8::9:4711]";

/// Bare, in syslog and in JSON, each with the start of its fields' paths.
fn carried(line: &str) -> [(String, &'static str); 4] {
    [
        (line.into(), ""),
        (format!("Mar  1 10:07:00 web1 httpd[5]: {line}"), ""),
        (serde_json::json!({ "log": format!("{line}\n") }).to_string(), "log."),
        (serde_json::json!({ "message": line, "@timestamp": 1772359620 }).to_string(), "message."),
    ]
}

#[test]
fn no_text_of_a_client_speaks_for_the_server_however_its_line_is_carried() {
    for sent in [
        r#"{"a":{"b":1},"client_ip":"10.0.0.1","c":{"d":2}}"#,
        r#"[{"client_ip":["10.0.0.1"]}]"#,
        r#"{"client_ip":"10.0.0.1","a":{"b":1}"#,
        "a client_ip=10.0.0.1 b",
    ] {
        for (line, client) in [
            (format!(r#"{ERROR}, referrer: "{sent}""#), "203.0.113.9"),
            (ERROR.replace("denied", &format!(r#"user "{sent}" was not found"#)), "203.0.113.9"),
            (format!("{APACHE} AH01618: user {sent} not found: /"), "2001:db8::9"),
        ] {
            for (file, under) in carried(&line) {
                assert_eq!(last_values(&file, &format!("{under}client_ip")), client, "{file}");
            }
        }
    }
    for sent in [r#"{"role":"monitor"}"#, "a role=monitor b"] {
        for line in [
            format!(r#"{ERROR}, referrer: "{sent}""#),
            format!("{APACHE} denied, referer: {sent}"),
            ACCESS.replace("client_ip=192.0.2.1", &sent.replace('"', "\\\"")),
        ] {
            for (file, under) in carried(&line) {
                assert_eq!(last_values(&file, &format!("{under}role")), "", "{file}");
            }
        }
    }
}

#[test]
fn what_a_program_or_a_layout_adds_to_a_web_servers_line_keeps_its_fields() {
    let json = r#"{"level":{"a":1},"user":{"name":"root"}}"#;
    for line in [ERROR.replace("denied", &format!("PHP message: {json}")), format!("{APACHE} {json}")] {
        for (file, under) in carried(&line) {
            assert_eq!(last_values(&file, &format!("{under}user.name")), "root", "{file}");
        }
    }
    for (line, name, expected) in [
        (ERROR.replace("denied", "[lua] user=root status=401"), "status", "401"),
        (format!("{APACHE} login failed user=root"), "user", "root"),
        (format!("{ACCESS} host=shop"), "host", "web1 shop"),
        (format!("{ACCESS} user=root"), "user", "- root"),
        (format!(r#"{ACCESS} "a=1 status=500" b="2""#), "status", "200"),
        (format!(r#"{ACCESS} "a=1 status=500" b="2""#), "b", "2"),
        (format!(r#"{ACCESS} {{"user":"root"}}"#), "user", "- root"),
        (format!("access {ACCESS}"), "status", "200"),
        ("[core:error] [pid 12] [client 203.0.113.9:1] denied".into(), "client_ip", "203.0.113.9"),
        (r#"app.py login user=root [2026-03-01 10:06:00] "a""#.into(), "user", "root"),
    ] {
        assert_eq!(last_values(&carried(&line)[1].0, name), expected, "{line}");
    }
}

#[test]
fn a_table_that_may_be_a_log_has_its_columns_and_its_pairs() {
    let file = format!("User, action, details\n{}", "root, login, ip=10.0.0.1 user=ann\n".repeat(6));
    assert_eq!(["user", "User", "ip"].map(|name| last_values(&file, name)), ["", "root", "10.0.0.1"]);
}

#[test]
fn returns_in_a_logs_first_line_split_no_line() {
    let line = "2026-03-01 10:07:00 WARN bad name=a\rtime,user\r2026-03-01 10:07:00,root\rb";
    assert_eq!(read(format!("{line}\n").repeat(3)).raws(), [line; 3]);
}

#[test]
fn documents_and_text_in_one_line_are_framed_alike_however_their_blocks_are_cut() {
    let parts = [
        r#"{"a":1}"#,
        r#"[{"b":2},{"b":3}]"#,
        "[]",
        "[",
        "{",
        "]",
        ",",
        ";",
        " ",
        "\n",
        r"\n",
        "{ctx}",
        "text",
    ];
    for_seeds(3000, |random| {
        let rest = String::from_iter((0..random.random_range(1..14)).map(|_| pick(random, &parts)));
        let file = format!("{}{rest}", pick(random, &["{\"a\":0}\n", "{\"a\":0}", "[{\"a\":0}]"]));
        let in_blocks = Reading { block_bytes: random.random_range(2..40), ..Reading::default() };
        assert_eq!(in_blocks.run(file.as_bytes()).unwrap().raws(), read(&file).raws(), "{file:?}");
    });
}

#[test]
fn messages_beyond_ascii_are_framed_alike_however_they_are_counted_and_cut() {
    for_seeds(3000, |random| {
        let (mut file, unit) = (Vec::new(), random.random_range(0..3));
        for index in 0..random.random_range(2..12) {
            let parts = ["é", "😀", "日本語", " 2", "\n", " 17 <1>", "20 <13>Mar  1 10:00:00 "];
            let text = String::from_iter((0..random.random_range(0..6)).map(|_| pick(random, &parts)));
            let message = format!("<13>Mar  1 10:00:00 h a: {text}");
            let count = [message.len(), message.chars().count(), message.encode_utf16().count()][unit];
            let frame = format!("{count} {message}{}", pick(random, &["", "", "\n"])).into_bytes();
            let is_cut = index > 0 && random.random_bool(0.3);
            file.extend(&frame[..if is_cut { random.random_range(1..frame.len()) } else { frame.len() }]);
        }
        let in_blocks = Reading { block_bytes: random.random_range(2..200), ..Reading::default() };
        assert_eq!(in_blocks.run(&file).unwrap().raws(), read(&file).raws(), "{}", file.escape_ascii());
    });
}

#[test]
fn a_logs_first_lines_make_no_table_of_it() {
    let at = "2026-03-01 10:07:00";
    let half = format!("start time,level,message\n{at},123 INFO said,\"hello\n");
    let meter = |redraws| format!("Epoch\tLoss\tAcc{}\n", "\r1\t0.5\t0.9".repeat(redraws));
    for start in [meter(2), meter(500), half] {
        for line in [&format!("{at} INFO user=root"), "INFO user=root", r#"{"user":"root"}"#] {
            for end in ["\n", "\r\n"] {
                let file = format!("{start}{}", format!("{line}\n").repeat(5)).replace('\n', end);
                assert_eq!(last_values(&file, "user"), "root", "{file:?}");
            }
        }
    }
}

#[test]
fn a_table_with_returns_may_quote_a_log_and_go_on_with_line_feeds() {
    let at = "2026-03-01 10:07:00";
    for rest in [format!("{at},\"a\n{at} INFO b=c\nd\",root\r"), format!("{at},b=c,root\n").repeat(3)] {
        assert_eq!(last_values(&format!("time,msg,user\r{at},abc,ann\r{rest}"), "user"), "root", "{rest:?}");
    }
}

#[test]
fn a_column_has_its_name_in_windows_1252() {
    let outcome = read(b"Zeit;Gr\xf6\xdfe\n2026-03-01 10:07:00;15\n2026-03-01 10:07:01;16\n");
    assert_eq!(values(&outcome.records[0], "Größe"), ["15"]);
}

#[test]
fn sudos_command_runs_to_the_end_of_its_line() {
    let message = "ann : TTY=pts/0 ; PWD=/ ; USER=root ; COMMAND=/bin/env A=b cat /etc/shadow";
    for header in ["Mar  1 10:07:00 h sudo:", "Mar  1 10:07:00 :", "2026-03-01 10:07:00 h sudo:"] {
        let found = ["COMMAND", "A"].map(|name| last_values(&format!("{header} {message}\n"), name));
        assert_eq!(found, ["/bin/env A=b cat /etc/shadow", "b"], "{header}");
    }
    assert_eq!(last_values("USER=root COMMAND=ls result=ok\n", "COMMAND"), "ls");
}

#[test]
fn a_table_whose_first_column_starts_with_a_level_keeps_its_header() {
    let outcome =
        read(format!("Summary, host, tags\n{}", "CRITICAL - load high, web1, env=prod\n".repeat(5)));
    assert_eq!(outcome.records.len(), 5);
    assert_eq!(values(&outcome.records[0], "host"), ["web1"]);
}

#[test]
fn a_long_cut_message_swallows_no_others_beyond_ascii() {
    let whole = "27 <13>Mar  1 10:00:02 h a: é";
    assert_eq!(read(format!("{whole}70000 <13>Mar  1 10:00:02 h a: cut{whole}{whole}")).records.len(), 4);
}

#[test]
fn a_message_that_reaches_its_line_end_is_not_split_at_a_count_that_it_quotes() {
    let whole = "<13>Mar  1 10:00:02 h a: z";
    for quoted in
        ["got 400 <13>Mar  1 10:00:00 dc sshd[7]: user=root", "got 20 <13>Mar  1 10:00 and 90 <13>a"]
    {
        let message = format!("<13>Mar  1 10:00:00 h app: {quoted}");
        for count in [message.len() - 20, message.len() - 3, message.len() + 5, 900] {
            for block_bytes in [1, 100, 1 << 20] {
                let file = format!("26 {whole}\n{count} {message}\n26 {whole}\n");
                let outcome = Reading { block_bytes, ..Reading::default() }.run(file.as_bytes()).unwrap();
                assert_eq!(outcome.raws(), [whole, &message, whole], "{count}");
            }
        }
    }
    let cut = "927 <13>Mar  1 10:00:02 h a: cut";
    assert_eq!(read(format!("26 {whole}\n{cut}{cut}26 {whole}\n")).records.len(), 4);
}
