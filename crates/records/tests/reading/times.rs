use spoor_model::{DateOrder, ReadSettings};
use spoor_records::check_settings;

use crate::harness::{FILE_TIME, Reading, one, read, time, values};

#[test]
fn spellings() {
    let at_ten = [
        "2026-03-21T22:00:00Z",
        "2026-03-21 22:00",
        "2026-03-22T03:30:00+05:30",
        "2026-03-21 23:00:00 +0100",
        "2026-03-21 23:00:00+01",
        "2026-03-21 17:00:00 EST",
        "2026/3/21 22:00:00",
        "21.03.2026 22:00:00",
        "21/03/2026 22:00",
        "3/21/2026 10:00:00 PM",
        "3/21/26 22:00",
        "21 Mar 2026 22:00:00",
        "21-Mar-2026 22:00",
        "Sat, 21 Mar 2026 22:00:00 GMT",
        "March 21, 2026 10:00 pm",
        "Sat Mar 21 22:00:00 UTC 2026",
        "Mar 21, 2026 @ 22:00:00.000",
        "2026-03-21\u{a0}22:00:00\u{a0}",
        "21\u{a0}Mar\u{a0}2026\u{a0}23:00\u{a0}CET",
        "March\u{a0}21,\u{a0}2026\u{a0}10:00\u{202f}PM",
        "20260321T220000Z",
        "20260321220000",
        "1774130400",
        "1774130400000",
        "1774130400000000",
        "1774130400000000000",
        "1.7741304e9",
        "/Date(1774130400000)/",
    ];
    for spelling in at_ten {
        assert_eq!(
            one(format!(r#"{{"time":"{spelling}"}}"#)).time,
            time("2026-03-21T22:00:00Z"),
            "{spelling}"
        );
    }
    assert_eq!(one("Date,User\n46102.75,ann\n").time, time("2026-03-21T18:00:00Z"));
    assert_eq!(one("Event Time,User\n46102.916666667,ann\n").time, time("2026-03-21T22:00:00Z"));
    assert!(one("Response Time,time,User\n46102.5,46102,ann\n").time_is_guessed);
    assert_eq!(one("Date,Time,User\n21/03/2026,22:00:00,ann\n").time, time("2026-03-21T22:00:00Z"));
}

#[test]
fn what_is_no_time_is_flagged() {
    for value in
        ["0.25", "17", "2026-02-30T10:00:00Z", "0001-01-01T00:00:00Z", "9999-12-31", "10.1.22", "soon", ""]
    {
        let record = one(format!(r#"{{"time":"{value}"}}"#));
        assert_eq!((record.time, record.time_is_guessed), (time(FILE_TIME), true), "{value}");
    }
}

#[test]
fn nanoseconds_are_kept() {
    assert_eq!(one("2026-01-01T00:00:00.000000100Z x").time.0 % 1_000_000_000, 100);
    assert_eq!(one(r#"{"ts":1767225600.000000200}"#).time.0 % 1_000_000_000, 200);
}

#[test]
fn the_year_comes_from_the_file() {
    assert_eq!(one("Dec 31 23:59:59 h sshd: x").time, time("2026-12-31T23:59:59Z"));
    assert_eq!(one("Jan  1 09:00:00 h sshd: x").time, time("2027-01-01T09:00:00Z"));
    assert_eq!(one("Feb 29 09:00:00 h sshd: x").time, time("2024-02-29T09:00:00Z"));
}

#[test]
fn day_and_month_are_never_guessed() {
    let file = "time,user\n01/02/2026 10:00,ann\n";
    let outcome = read(file);
    assert!(outcome.records[0].time_is_guessed);
    assert!(outcome.summary.warning.unwrap().contains("date_order"));

    let with_evidence = read(format!("{file}13/02/2026 10:00,bob\n"));
    assert_eq!(
        (with_evidence.records[0].time, with_evidence.summary.warning),
        (time("2026-02-01T10:00"), None)
    );

    let settings = ReadSettings { date_order: Some(DateOrder::MonthFirst), ..ReadSettings::default() };
    assert_eq!(
        Reading::with(settings).run(file.as_bytes()).unwrap().records[0].time,
        time("2026-01-02T10:00")
    );
}

#[test]
fn settings_choose_the_field_layout_and_zone() {
    let settings = ReadSettings {
        time_field: Some("meta.seen".into()),
        time_format: Some("%Y|%j|%H%M".into()),
        timezone: Some("Europe/Paris".into()),
        ..ReadSettings::default()
    };
    let file = "{\"ts\":1772359200,\"meta\":{\"seen\":\"2026|182|1200\"}}\n{\"ts\":\"2026-01-01 12:00\"}\n{\"ts\":\"2026-01-01T12:00Z\"}";
    let times: Vec<_> = Reading::with(settings)
        .run(file.as_bytes())
        .unwrap()
        .records
        .iter()
        .map(|record| record.time)
        .collect();
    assert_eq!(times, [time("2026-07-01T10:00"), time("2026-01-01T11:00"), time("2026-01-01T12:00")]);

    let zone =
        |name: &str| check_settings(&ReadSettings { timezone: Some(name.into()), ..ReadSettings::default() });
    assert!(zone("+05:30").is_ok() && zone("UTC").is_ok() && zone("Mars/Olympus").is_err());
    assert!(
        check_settings(&ReadSettings { time_format: Some("yyyy-MM-dd".into()), ..ReadSettings::default() })
            .is_err()
    );
}

#[test]
fn colour_codes_hide_neither_the_time_nor_the_fields() {
    let record = one("\x1b[2m2026-03-21 22:00:00\x1b[0m \x1b[1;31mERROR\x1b[0m \x1b[3muser\x1b[0m=ann");
    assert_eq!(record.time, time("2026-03-21T22:00:00Z"));
    assert_eq!(values(&record, "user"), ["ann"]);
    assert_eq!(values(&record, "plain_text"), ["2026-03-21 22:00:00 ERROR user=ann"]);
}
