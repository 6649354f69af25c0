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
        let half = read(format!("{header}\n{}", &row[..row.find("fourth").unwrap()]));
        assert_eq!(half.aside_raws(), [header]);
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
                // Less than a priority is taken for the rest of a message whose count is too small.
                let is_apart = cut.contains('>') || !end.is_empty();
                assert!(!is_apart || raws.len() == 13 && raws[5] == messages[5], "{raws:#?}");
            }
        }
    }
    let quoting = format!("<13>Mar  1 10:00:00 h app: got {}", frame(&messages[0]));
    assert_eq!(read(frame(&quoting).repeat(2)).raws(), [&quoting; 2]);
}

const ACCESS: &str = r#"203.0.113.9 - - [01/Mar/2026:10:06:00 +0000] "GET /a HTTP/1.1" 200 1 "-" "a client_ip=192.0.2.1 \x22" rt=7"#;
const ERROR: &str = r#"2026/03/01 10:06:00 [error] 7#7: *1 denied, client: 203.0.113.9, server: a, request: "GET /", host: "b""#;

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
#[ignore = "known issue: with no line ends, a counted message that is cut inside its count or after another cut one joins the one before it"]
fn known_issue_cut_message_joins_the_one_before() {
    let whole = "26 <13>Mar  1 10:00:02 h a: z";
    let counts = ["927 ", &"927 <13>Mar  1 10:00:02 h a: cut".repeat(2)]
        .map(|cut| read(format!("{whole}{cut}{whole}")).records.len());
    assert_eq!(counts, [3, 4]);
}
