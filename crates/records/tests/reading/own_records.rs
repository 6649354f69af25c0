//! Each event of a file is one record, and reads the same wherever blocks and sections end.

use rand::RngExt;
use rand::rngs::StdRng;

use crate::formats::CASES;
use crate::harness::{FILE_TIME, Reading, read, time, values};
use crate::properties::{compress, for_seeds, mangle, pick, reading};

const EVENT: &str = r#"{"at":"2026-03-01T10:07:00Z"}"#;

fn count(file: &str) -> u64 {
    read(file.replace('§', EVENT)).summary.records
}

#[test]
fn a_page_with_two_lists_is_framed_alike_wherever_it_is_cut() {
    for key in ["records", "Records", "items"] {
        let page = format!("{{\n \"{key}\": [{EVENT}],\n \"events\": [{EVENT},\n{EVENT},\n{EVENT}]\n}}\n");
        for block_bytes in [40, 70, 333] {
            let outcome = Reading { block_bytes, ..Reading::default() }.run(page.repeat(40).as_bytes());
            assert_eq!(outcome.unwrap().raws(), [EVENT; 160], "{key}");
        }
    }
}

#[test]
fn a_log_whose_lines_start_with_a_level_is_no_table() {
    for millis in [",007", " a,b"] {
        let line =
            |thread: &str| format!("INFO  [{thread}] 2026-03-01 10:06:00{millis} A.java:88 - user=ann\n");
        let records = read(line("main").replace("user=ann", "Up") + &line("pool-1").repeat(3)).records;
        assert_eq!((records.len(), values(&records[3], "user")), (4, vec!["ann"]));
    }
}

#[test]
fn a_binary_message_costs_no_other_line() {
    let (line, noise) = (b"2026-03-01T10:07:00Z web1 sshd[7]: Failed\n", [0x16, 3, 0, 0xc0, 0x13].repeat(60));
    assert_eq!(read([&line[..], &noise, b"\n", &line.repeat(9)].concat()).records.len(), 11);
}

#[test]
fn a_hole_of_zeros_is_no_record() {
    let hole = "\0".repeat(40 << 20);
    for (file, expected) in [
        (format!("{hole}a,b\n1,2\n"), &["1,2"][..]),
        (format!("one\ntw{hole}three\n"), &["one", "tw", "three"]),
        (format!("{{}}{hole}{{}}"), &["{}", "{}"]),
    ] {
        assert_eq!(Reading::default().run(file.as_bytes()).unwrap().raws(), expected);
    }
}

#[test]
fn pages_stay_pages_after_other_replies() {
    assert_eq!(count("{\"items\":[§,§]}\n{\"items\":[]}\n{\"items\":[§,§]}"), 4);
    assert_eq!(count("{\"items\":[§,§]}\n{\"retry\":429}\n{\"items\":[§,§]}"), 5);
    assert_eq!(count("{\"error\":429}\n{\"items\":[§,§]}"), 3);
    assert_eq!(count("[§,§]\n{\"error\":429}\n[§,§]"), 5);
}

#[test]
fn an_event_with_its_own_time_is_no_envelope() {
    for list in ["[]", r#"[{"Type":"A"}]"#, "[§,§]"] {
        for event in [r#"{"ts":1772359620,"q":"a","Records":L}"#, r#"{"Records":L,"q":"a","ts":1772359620}"#]
        {
            let records =
                read(format!("{}\n", event.replace('L', list).replace('§', EVENT)).repeat(2)).records;
            assert_eq!(Vec::from_iter(records.iter().map(|it| values(it, "q"))), [["a"], ["a"]], "{event}");
        }
    }
}

#[test]
fn the_elements_of_a_batch_keep_its_other_fields() {
    for batch in [
        r#"{"host":{"name":"a"},"alerts":[§,§]}"#,
        r#"{"alerts":[§,§],"host":{"name":"a"}}"#,
        r#"{"host":{"name":"b"},"Records":[§]}{"host":{"name":"a"},"Records":[§]}"#,
    ] {
        let records = read(batch.replace('§', EVENT)).records;
        assert_eq!((records.len(), values(&records[1], "host.name")), (2, vec!["a"]), "{batch}");
    }
}

/// Pages of these lengths, each with its elements at `L`.
fn pages(page: &str, element: &str, lengths: &[usize], joint: &str) -> String {
    let page = |&length| page.replace('L', &format!("[{}]", vec![element; length].join(",")));
    Vec::from_iter(lengths.iter().map(page)).join(joint)
}

const TIMED: &str = r#"{"id":7,"eventTime":"2026-03-01T10:07:00Z"}"#;

#[track_caller]
fn assert_parted(page: &str, element: &str, lengths: &[usize], at: &str) {
    let indented = page.replace('{', "{\n  ").replace(',', ",\n  ").replace('}', "\n}");
    for (page, joint) in [(page, "\n"), (page, ""), (&indented, "\n")] {
        let records = read(pages(page, element, lengths, joint)).records;
        assert_eq!(records.len(), lengths.iter().sum::<usize>(), "{lengths:?} in {page}");
        for record in records {
            assert_eq!((values(&record, "id"), record.time), (vec!["7"], time(at)), "{page}");
            assert_eq!(values(&record, "host").len(), page.matches("host").count(), "{page}");
        }
    }
}

#[test]
fn a_page_gives_its_records_whatever_stands_beside_its_list() {
    for page in [
        r#"{"Records":L,"errors":[],"ts":1772400000}"#,
        r#"{"ts":1772400000,"Records":L}"#,
        r#"{"Records":L,"host":"a"}"#,
        r#"{"host":"a","Records":L,"NextToken":"b","ts":1772400000}"#,
    ] {
        let own = if page.contains("ts") { "2026-03-01T21:20" } else { FILE_TIME };
        for lengths in [&[1][..], &[2, 0, 1], &[60, 60, 3]] {
            assert_parted(page, TIMED, lengths, "2026-03-01T10:07");
            assert_parted(page, r#"{"id":7}"#, lengths, own);
        }
    }
    for page in [
        r#"{"Records":L,"host":"a","ts":1772400000}"#,
        r#"{"ts":1772400000,"host":"a","records":L}"#,
        r#"{"items":L,"host":"a","ts":1772400000,"next_cursor":"b"}"#,
    ] {
        assert_parted(page, TIMED, &[5, 5, 1], "2026-03-01T10:07");
    }
}

#[test]
fn a_page_of_any_length_gives_its_records() {
    for page in
        [r#"{"Records":L,"errors":[],"ts":1772400000}"#, r#"{"host":"a","tags":[{"b":1}],"Records":L}"#]
    {
        let element = format!(r#"{{"id":7,"text":"{}"}}"#, "a".repeat(4000));
        let records = read(pages(page, &element, &[20, 70, 2], "\n")).records;
        assert_eq!(records.iter().filter(|it| values(it, "id") == ["7"]).count(), 92, "{page}");
    }
}

#[test]
fn an_event_with_errors_or_a_next_step_keeps_its_list_and_its_time() {
    for member in [r#""errors":[]"#, r#""errors":[{"a":1}]"#, r#""next":"/home""#] {
        let old = r#"[{"created_at":"2019-03-01T09:00:00Z"}]"#;
        let event = format!(r#"{{"time":"2026-03-01T10:07:00Z","user":"ann",{member},"data":{old}}}"#);
        for count in [1, 3] {
            let records = read(format!("{event}\n").repeat(count)).records;
            assert_eq!(
                Vec::from_iter(records.iter().map(|it| it.time)),
                vec![time("2026-03-01T10:07"); count]
            );
        }
    }
    assert_parted(r#"{"items":L,"errors":[],"ts":1772400000}"#, TIMED, &[2, 1], "2026-03-01T10:07");
    assert_parted(r#"{"items":L,"errors":[],"host":"a"}"#, TIMED, &[2, 1], "2026-03-01T10:07");
}

#[test]
fn a_long_member_of_a_page_pushes_out_no_other() {
    for length in (4070..4100).step_by(3) {
        let page = format!(r#"{{"Records":L,"agent":"{}","host":"a"}}"#, "a".repeat(length));
        assert_parted(&page, TIMED, &[2, 2], "2026-03-01T10:07");
    }
}

#[test]
fn an_elements_own_time_beats_its_pages() {
    let records = read(format!(r#"{{"Records":[{{"id":1}},{TIMED}],"ts":1772400000}}"#)).records;
    assert_eq!([records[0].time, records[1].time], [time("2026-03-01T21:20"), time("2026-03-01T10:07")]);
}

#[test]
fn records_are_parted_whatever_joins_them() {
    for joint in ["\0", "\0\0", "\0\n", "\\n", "\\r\\n", "\n\x1e"] {
        assert_eq!(read(format!("{EVENT}{joint}").repeat(3)).raws(), [EVENT; 3], "{joint:?}");
    }
    let message = "<38>2026-03-01T09:08:00Z web1 sshd[7]: up";
    for [first, second] in [["\0", "\n"], ["\n", "\0"]] {
        assert_eq!(read([message, first, message, second, message, "\n"].concat()).raws(), [message; 3]);
    }
}

#[test]
fn a_long_quoted_cell_stays_in_its_row() {
    let file =
        format!("id,script,user\n1,ls,ann\n2,\"{}\",bob\n", format!("{}\n", "x".repeat(99)).repeat(11_000));
    let records = Reading { key: "a.csv", ..Reading::default() }.run(file.as_bytes()).unwrap().records;
    assert_eq!((records.len(), values(&records[1], "user")), (2, vec!["bob"]));
}

fn json_part(random: &mut StdRng) -> String {
    let member = |random: &mut StdRng| {
        let key = pick(
            random,
            &["records", "Records", "items", "data", "host", "next", "ts", "logEvents", "error", "errors"],
        );
        let value = pick(
            random,
            &["[]", "[§]", "[§,\n§,§]", "[{},{}]", "[§,1]", "1772359620", "\"a\"", "{\"hits\":[§]}"],
        );
        format!("\"{key}\":{value}")
    };
    let members = Vec::from_iter((0..random.random_range(1..4)).map(|_| member(random)));
    let object = format!("{{{}}}", members.join(pick(random, &[",", ",\n"])));
    [
        pick(random, &[&object[..], &object, &object, "[§,§]", "§"]),
        pick(random, &["\n", "\n", "", "\0", "\\n"]),
    ]
    .concat()
    .replace('§', EVENT)
}

fn text_part(random: &mut StdRng) -> String {
    let lines = [
        "2026-03-01 10:07:00 up",
        "2026-03-02 01:00:00 CST up",
        "2026-03-01 10:07:00 MET quota",
        "09:00:00 up",
        "23:00:00 up",
        "Date: 2019-01-01 08:00:00",
        "Date: 2026-04-01 08:00:00",
        "\tat a.B.c",
        "<13>Mar  1 10:07:00 h a: up",
    ];
    [pick(random, &lines), pick(random, &["\n", "\n", "\n", "\0", "\0\n"])].concat()
}

fn table_part(random: &mut StdRng) -> String {
    let rows = [
        "time,user,n",
        "user,time,ip,n",
        ",,",
        "",
        "2026-03-01 10:07,ann,1",
        "1,\"a",
        "2,b\",3",
        "2026-03-01 10:07,\"a\nb\",1",
        r#"1,"a\"",2"#,
    ];
    format!("{}\n", pick(random, &rows))
}

/// The harness also reopens each block and each section alone, with nothing after it.
#[test]
fn a_record_reads_the_same_for_any_block_size_and_starting_point() {
    for_seeds(4000, |random| {
        let case = |random: &mut StdRng| format!("{}\n", pick(random, CASES).0);
        let part = pick(random, &[json_part, json_part, text_part, table_part, case]);
        let mut text: Vec<u8> =
            (0..pick(random, &[1, 3, 12, 40])).flat_map(|_| part(random).into_bytes()).collect();
        if random.random_bool(0.3) {
            mangle(random, &mut text);
        }
        let whole = Reading::default().run(&text).unwrap();
        let file = if random.random_bool(0.2) { compress(random, &text) } else { text.clone() };
        assert_eq!(reading(random).run(&file).unwrap().records, whole.records, "{}", text.escape_ascii());
    });
}

#[test]
fn a_list_that_breaks_off_is_reported() {
    for (file, expected) in [
        (r#"{"Records":[{},{"a":"tw"#, true),
        (r#"{"Records":[{},"#, true),
        ("[{},\n", true),
        ("[{}]\n{\"a", false),
    ] {
        assert_eq!(read(file).summary.ends_in_list, expected, "{file}");
    }
}

#[test]
fn text_in_another_encoding_than_the_files_is_counted() {
    let (early, late) =
        ("2026-03-01 09:00:00 step done\r\n".repeat(60), "2026-03-01 10:07:00 group changed by ann\r\n");
    let utf16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let chinese = "用户登录失败，请检查您的用户名和密码是否正确，然后再试一次。ログインにしっぱいしましたのでもういちどおためしください\n";
    for (file, expected) in [
        ([early.as_bytes(), &utf16(late)].concat(), 0),
        ([early.as_bytes(), b"got ", &utf16("ann"), b" from bob\n"].concat(), 1),
        ([&utf16(&early), late.as_bytes()].concat(), 0),
        ([&utf16(&early), late.trim_end().as_bytes(), b"\x01\x01", &utf16(late)].concat(), 1),
        ([early.as_bytes(), b"M\xfcller\n"].concat(), 1),
        (utf16(&format!("{early}{chinese}")), 0),
        (format!("{early}{chinese}").into(), 0),
    ] {
        assert_eq!(read(file).summary.garbled_records, expected);
    }
}

#[test]
fn one_odd_row_does_not_let_two_stray_quotes_join_the_others() {
    let file = format!("id,note\n1,\"open\n{}3,a,b\n\n4,27\"\n", "2,fine\n".repeat(20));
    assert_eq!(
        Reading { key: "a.csv", ..Reading::default() }.run(file.as_bytes()).unwrap().records.len(),
        23
    );
}
