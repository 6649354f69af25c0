//! What is a record, what is text between records, and that none of it is lost.

use crate::harness::{Reading, one, read, time, values};

#[test]
fn text_between_records_is_kept_apart_and_has_their_time() {
    let cases: [(&str, &[&str]); 6] = [
        (
            "Blocked for 192.0.2.9\n,\ntime,user\n2026-03-21 22:00,ann\n,\ntime,user\n2026-03-21 23:00,bob",
            &["Blocked for 192.0.2.9", "time,user"],
        ),
        (
            "#Software: Gate 7\n#Fields: date time c-ip\n2026-03-21 22:00:00 a\n#Remark: moved\n2026-03-21 23:00:00 b",
            &["#Software: Gate 7", "#Fields: date time c-ip", "#Remark: moved"],
        ),
        (
            r#"{"from":"gw","Records":[{"ts":1774130400},{"ts":1774134000}], "to": {"a": 1}}"#,
            &[r#"{"from":"gw"}"#, r#"{"to": {"a": 1}}"#],
        ),
        (
            r#"{"messageType":"DATA_MESSAGE","owner":"1","logEvents":[{"timestamp":1774130400000},{"timestamp":1}]}"#,
            &[r#"{"messageType":"DATA_MESSAGE"}"#],
        ),
        (
            "{\n \"@odata.context\": \"x\",\n \"value\": [{\"ts\":1774130400},\n{}],\n \"@odata.nextLink\": \"y\"\n}",
            &[r#"{"@odata.context": "x"}"#, r#"{"value":[]}"#, r#"{"@odata.nextLink": "y"}"#],
        ),
        (
            "<?xml version=\"1.0\"?>\n<Events><Event><System><TimeCreated SystemTime='2026-03-21T22:00:00Z'/></System></Event>\n<!-- gap --><Event>\n<System/>\n</Event></Events>",
            &["<?xml version=\"1.0\"?>", "<!-- gap -->"],
        ),
    ];
    for (file, asides) in cases {
        let outcome = read(file);
        assert_eq!((outcome.summary.records, &outcome.aside_raws()[..]), (2, asides), "{file}");
        assert!(outcome.asides.iter().all(|aside| aside.time == time("2026-03-21T22:00")), "{file}");
    }
}

#[test]
fn a_page_gives_its_records_and_a_record_keeps_its_lists() {
    for (file, records) in [
        (r#"{"value":[A,A]}{"value":[A]}"#, 3),
        (r#"{"@odata.context":"x","value":[]}"#, 0),
        (r#"{"kind":"a#b","items":[{"a":1},{"a":2}],"nextPageToken":"x"}"#, 2),
        (r#"{"records":[A,A],"nextLink":"x"}"#, 2),
        (r#"{"queryEndTime":"2026-03-22T00:00:00Z","clicks":[A],"none":[],"mails":[A,A]}"#, 3),
        (r#"{"took":3,"hits":{"total":{"value":2},"hits":[A,A]}}"#, 2),
        (r#"{"errors":[{"code":1}],"tenant":"t","signIns":[A,A]}"#, 2),
        ("{\"host\":\"h\",\"events\":[A,A,A]}\n{\"host\":\"i\",\"events\":[A]}", 2),
        (r#"{"items":[A,A],"time":"2026-03-21T22:00:00Z"}"#, 1),
        (r#"{"user":"ann","items":[{"sku":1},{"sku":2}]}"#, 1),
        (r#"{"value":[1,2]}"#, 1),
    ] {
        let file = file.replace('A', r#"{"at":"2026-03-21T22:00:00Z"}"#);
        assert_eq!(read(&file).summary.records, records, "{file}");
    }
}

#[test]
fn a_column_may_have_any_name() {
    for name in
        ["iso3166", "event_4625", "2fa", "4625", "props{}.x", "How long did it take you to log in today?"]
    {
        for file in [
            format!("time,{name},user\n2026-03-21 22:00,x,ann\n2026-03-21 22:01,y,bob\n"),
            format!("{name},time,user\nx,2026-03-21 22:00,ann\n{name},time,user\ny,2026-03-21 22:01,bob\n"),
        ] {
            let records = read(&file).records;
            assert_eq!((records.len(), values(&records[0], name)), (2, vec!["x"]), "{file}");
        }
    }
    assert_eq!(values(&one("2fa,iso3166,user\nyes,FR,ann"), "user"), ["ann"]);
    let names: Vec<_> = (0..3000).map(|at| format!("a_rather_long_name_of_column_{at}")).collect();
    assert_eq!(values(&one(format!("{}\n{}", names.join(","), ["1"; 3000].join(","))), &names[2999]), ["1"]);
}

#[test]
fn a_table_with_no_names_is_reported() {
    let warning =
        |key, file: &str| Reading { key, ..Reading::default() }.run(file.as_bytes()).unwrap().summary.warning;
    assert!(warning("a.csv", "192.0.2.1,ann\n192.0.2.2,bob").unwrap().contains("format to csv"));
    assert!(warning("log", "192.0.2.1;ann;1;2\n192.0.2.2;bob;3;4").is_some());
    assert_eq!(warning("log", &"2026-03-21 22:00:00,120 INFO ids 1,2\n".repeat(5)), None);
    assert_eq!(warning("log", "hello, world\ngoodbye, moon"), None);
}

#[test]
fn a_counted_message_ends_where_its_count_says() {
    let messages =
        ["<13>Mar  1 10:00:00 h a: 5 <1>é", "<13>1 - h a - - - two\nlines 12", "<13>Mar  1 10:00:02 h a: z"];
    let counted = |error: isize, end: &str| -> String {
        messages.iter().map(|it| format!("{} {it}{end}", it.len().strict_add_signed(error))).collect()
    };
    for file in [counted(0, ""), counted(0, "\n"), counted(1, "\n"), counted(0, "\r\n"), counted(9, "\n")] {
        assert_eq!(read(&file).raws(), messages, "{file}");
    }
    assert_eq!(values(&read("up\n26 <13>Mar  1 10:00:02 h a: z").records[1], "host"), ["h"]);
}

#[test]
fn an_event_that_is_cut_off_swallows_no_other() {
    let event = "<Event><System><EventID>1</EventID></System></Event>";
    let outcome = read(format!("{}\n{event}stray text\n{event}", &event[..36]));
    assert_eq!(outcome.raws(), [&event[..36], event, "stray text", event]);
    assert_eq!(values(&outcome.records[0], "EventID"), ["1"]);
}

#[test]
fn odd_tables_and_framings_keep_their_fields() {
    for file in [
        "user,4625,n\nbob,1,1\nann,1,1",
        "user,2026-03-01,2026-03-02\nbob,1,1\nann,1,1",
        "user,a,b\nbob,1,2\n\nip,user,c,d\n192.0.2.1,ann,3,4",
        "<34>Mar  1 10:00:00 h a: user=bob\0<34>1 - h a - - - user=ann\0",
    ] {
        let records = read(file).records;
        assert_eq!((records.len(), values(&records[1], "user")), (2, vec!["ann"]), "{file}");
    }
}

#[test]
fn broken_json_keeps_the_fields_that_can_be_told() {
    for (record, text) in [
        (r#"{"x":"C:\Windows\x","a":{"user":"ann"},"n":[1,2]}"#, r"C:\Windows\x"),
        (r#"{"x":"C:\","a":{"user":"ann"},"n":[1,2]}"#, r"C:\"),
        (r#"{"x":"say "no" twice","a":{"user":"ann"},"n":[1,2]}"#, r#"say "no" twice"#),
        (r#"{"a":{"user":"\u0061nn"},"n":[1,2],"x":"cut he"#, "cut he"),
    ] {
        let record = one(record);
        assert_eq!(
            ["x", "a.user", "n"].map(|name| values(&record, name)),
            [vec![text], vec!["ann"], vec!["1", "2"]]
        );
    }
}
