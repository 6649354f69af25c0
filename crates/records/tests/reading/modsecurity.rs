//! An entry of ModSecurity's audit log is one record, whatever a client put into it.

use rand::RngExt;

use crate::harness::{Reading, one, read, time, values};
use crate::open_files::{assert_no_cut_gives_half_a_record, read_open};
use crate::product_logs::times;
use crate::properties::{for_seeds, pick};

const OPENING: &str = "[01/Mar/2026:05:07:00 --0500] Zx 203.0.113.9 555 192.0.2.1 443";

/// Without its last boundary.
fn cut_entry(id: &str, body: &str) -> String {
    format!(
        "--{id}-A--\n{OPENING}\n--{id}-B--\nPOST /login HTTP/1.1\nHost: shop.example\nUser-Agent: sqlmap/1.8\n\n\
         --{id}-C--\n{body}\n--{id}-F--\nHTTP/1.1 403 Forbidden\n\n--{id}-H--\nMessage: Access denied"
    )
}

fn entry(id: &str, body: &str) -> String {
    format!("{}\n\n--{id}-Z--", cut_entry(id, body))
}

#[test]
fn an_entry_has_the_fields_of_its_request() {
    for (id, end) in [("a1b2c3d4", "\n"), ("-Xy12AbCd--", "\n"), ("a1b2c3d4", "\r\n"), ("a1b2c3d4", "\r")] {
        let body = "user=root status=200\n{\"cmd\":\"id\",\"client_ip\":\"10.0.0.1\"}";
        let record = one(entry(id, body).replace('\n', end));
        let names = ["client_ip", "method", "uri", "vhost", "user_agent", "status", "verdict", "user", "cmd"];
        assert_eq!(
            names.map(|name| values(&record, name).join(" ")),
            [
                "203.0.113.9",
                "POST",
                "/login",
                "shop.example",
                "sqlmap/1.8",
                "403",
                "Access denied",
                "root",
                "id"
            ]
        );
        assert_eq!((&*record.format, record.time), ("modsecurity", time("2026-03-01T10:07")));
    }
}

#[test]
fn nothing_in_a_request_parts_or_redates_its_entry() {
    let forged = entry("ffffffff", "a").replace("2026", "2019");
    for sent in [
        "Date: Fri, 01 May 2026 08:00:00 GMT",
        r#"{"ts":"2019-01-01T00:00:00Z","cmd":"id"}"#,
        "ts=1500000000 a=1 b=2",
        "2019-01-01 00:00:00 x",
        "[01/Jan/2019:00:00:00 +0000]",
        "03:00:00 x",
        "CEF:0|a|b|c|d|e|1|rt=1000000000000 msg=two words",
        &OPENING.replace("2026", "2019"),
        &forged,
        &forged.repeat(3),
    ] {
        let entries = [entry("a1b2c3d4", sent), entry("b1b2c3d4", sent)];
        assert_eq!(read(entries.join("\n\n")).raws(), entries);
        assert_eq!(times(&entries.join("\n\n")), [Some(time("2026-03-01T10:07")); 2], "{sent}");
        let inside = format!("Message: Warning\n--a0b0c0d0-Z--\n{}", cut_entry("a1b2c3d4", sent));
        assert_eq!(times(&inside)[2], Some(time("2026-03-01T10:07")), "{sent}");
        for id in ["a1b2c3d4", "-Xy12AbCd--"] {
            let unended = [cut_entry(id, sent), cut_entry(id, sent).replace("05:07:00", "05:06:00")];
            let expected = ["2026-03-01T10:07", "2026-03-01T10:06"].map(|it| Some(time(it)));
            // With no last boundary, a forged entry cannot be told from the next one.
            assert!(sent.contains("-A--") || times(&unended.join("\n")) == expected, "{id} {sent}");
        }
    }
}

#[test]
fn an_entry_that_was_cut_short_swallows_and_holds_up_no_other() {
    let entries = [cut_entry("aa", "a"), entry("bb", "b"), cut_entry("aa", "c"), entry("aa", "d")];
    let file = entries[..2].join("\n") + "\n";
    assert_eq!(read(&file).raws(), entries[..2]);
    assert_eq!(read_open(file.as_bytes(), 1 << 20), (entries[..2].to_vec(), false));
    assert_eq!(read(entries[2..].join("\n")).raws(), entries[2..]);
}

#[test]
fn half_an_entry_waits() {
    let text = String::from_iter((0..6).map(|id| entry(&format!("a{id}"), "a=b") + "\n"));
    assert_no_cut_gives_half_a_record(&text, text.find("--a0-B").unwrap());
}

#[test]
fn another_log_that_quotes_an_entry_keeps_its_lines() {
    let file =
        format!("2026-03-01 10:07:00 bad name\n--a-Z--\n{}\n2026-03-01 10:08:00 up", cut_entry("aa", "a"));
    assert_eq!(read(&file).raws(), Vec::from_iter(file.lines().filter(|line| !line.is_empty())));
}

#[test]
fn entries_are_framed_alike_however_they_and_their_blocks_are_cut() {
    let parts = [
        "--a-A--\n",
        "--b-A--\n",
        "--c-A--\n",
        "--a-Z--\n",
        "--b-Z--\n",
        "--b-Z--",
        "text",
        "\n",
        "\r\n",
        "\0",
    ];
    for_seeds(2000, |random| {
        let rest = String::from_iter((0..random.random_range(1..14)).map(|_| pick(random, &parts)));
        let file = format!("--a-A--\n{OPENING}\n{rest}");
        let in_blocks = Reading { block_bytes: random.random_range(2..120), ..Reading::default() };
        assert_eq!(in_blocks.run(file.as_bytes()).unwrap().raws(), read(&file).raws(), "{file:?}");
    });
}
