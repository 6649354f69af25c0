//! A record's own time wins over one that it mentions, all of its text is used, and a guess is marked.

use spoor_model::{DateOrder, ReadSettings, TimeRange, Timestamp};

use crate::harness::{FILE_TIME, Reading, time};

const TEN: &str = "2026-03-01T10:07:00Z";

/// The last record's time and whether it is a guess, which must not depend on where blocks end.
fn last_with(reading: Reading, file: &str) -> (Timestamp, bool) {
    let [whole, cut] = [reading.block_bytes, 1].map(|block_bytes| {
        let reading = Reading { block_bytes, settings: reading.settings.clone(), ..reading };
        let record = reading.run(file.as_bytes()).unwrap().records.pop().unwrap();
        (Timestamp::from_seconds(record.time.seconds()), record.time_is_guessed)
    });
    assert_eq!(whole, cut, "{file}");
    whole
}

fn last(file: &str) -> (Timestamp, bool) {
    last_with(Reading::default(), file)
}

#[track_caller]
fn assert_at_ten(files: &[&str]) {
    for file in files {
        assert_eq!(last(file), (time(TEN), false), "{file}");
    }
}

fn in_zone(name: &str) -> Reading {
    Reading::with(ReadSettings { timezone: Some(name.into()), ..ReadSettings::default() })
}

#[test]
fn a_date_in_the_message_yields_to_the_lines_time() {
    assert_at_ten(&[
        "INFO 2026-03-01 10:07:00,123 export user=ann start=2019-01-01",
        "INFO 2026-03-01 10:07:00,123 export ts=2019-01-01T00:00:00Z",
        r#"WARN [web] 2026-03-01 10:07:00 changed {"created_at":"2019-05-01T08:00:00Z"}"#,
        "ERROR [req=7] 2026-03-01 10:07:00 failed time=2019-01-01T00:00:00Z",
        "INFO [req=7] 2026-03-01 10:07:00 export date=2019-01-01",
        r#"INFO 2026-03-01 10:07:00 agent x; time:"1500000000""#,
        r#"level=info time=2026-03-01T10:07:00Z body={"ts":"2019-05-01T08:00:00Z"}"#,
    ]);
}

#[test]
fn the_last_instant_lies_in_a_range() {
    let record = crate::harness::one(r#"{"ts":"2262-04-11T23:47:16.854775807Z"}"#);
    assert!(TimeRange::at(record.time).contains(record.time) && TimeRange::ALL.contains(record.time));
}

#[test]
fn a_short_year_stands_where_it_is_nearest_the_files_time() {
    assert_at_ten(&[
        "26/03/01 10:07:00 INFO up",
        "26-03-01 10:07:00 up",
        "13/02/26 09:00 up\n01/03/26 10:07 up",
    ]);
    assert_eq!(last("24/03/25 10:07:00 up"), (time("2025-03-24T10:07"), true));
}

#[test]
fn an_hour_is_no_year() {
    assert_at_ten(&[
        "812:M 01 Mar 10:07:00.123 # up",
        "Sun  1 Mar 10:07:00 GMT 2026 up",
        "01/Mar/26:10:07:00 up",
    ]);
}

#[test]
fn a_date_that_a_later_line_mentions_is_not_its_time() {
    for mention in [
        "Last-Modified: Tue, 01 Jan 2019 08:00:00 GMT",
        "Date: Tue, 01 Jan 2036 08:00:00 GMT",
        "  \"created_at\": \"2019-05-01T08:00:00Z\",",
        "GET /a?from=2019-05-01T08:00:00Z HTTP/1.1",
    ] {
        assert_at_ten(&[&format!("[01/Mar/2026:10:07:00 +0000] entry\nfirst\n{mention}\nverdict")]);
    }
    assert_eq!(last("2026-03-01 10:07:00 up\nDate: 2026-03-01T08:07:00Z"), (time(TEN), true));
    assert_at_ten(&[
        "2026-02-01 00:00:00 opened\nTime: 2026-03-01 10:07:00\nquery",
        "Date: 2026-04-01 10:07:00\nnewest first\nDate: 2026-03-01 10:07:00\nolder",
    ]);
}

#[test]
fn a_clock_alone_takes_the_date_above_as_a_guess() {
    for lines in [
        "10:07:00,123 WARN failed",
        "[10:07:00] failed\n\tat a.B.c",
        "INFO 10:07:00 up",
        "01. Mär 2026 10:07:00 up",
    ] {
        assert_eq!(last(&format!("Opened 2026-03-01 00:00:05\n{lines}")), (time(TEN), true), "{lines}");
    }
    assert_eq!(last("2026-02-27 20:00:00 up\n03:00:00 a\n23:00:00 b\n10:07:00 c"), (time(TEN), true));
    assert_at_ten(&[
        "2026-03-01 00:00:05 up\n260301 10:07:00 denied",
        "2026-03-01 10:07:00 up\nElapsed 00:00:05",
    ]);
}

#[test]
fn a_subjects_date_yields_to_the_events_time() {
    assert_at_ten(&[
        r#"{"log_time":"2026-03-01T10:07:00Z","created_at":"2019-05-01T08:00:00Z"}"#,
        r#"{"published":"2021-12-10T10:15:00Z","detected_at":"2026-03-01T10:07:00Z"}"#,
        r#"{"start":"2019-01-01T00:00:00Z","meta":{"event_time":"2026-03-01T10:07:00Z"}}"#,
        r#"{"@t":"2026-03-01T10:07:00Z","Date":"2019-05-01T00:00:00"}"#,
        r#"{"createdAt":"2019-05-01T08:00:00Z","login_time":"2026-03-01T10:07:00Z"}"#,
        r#"{"created_at":"2026-03-01T10:07:00Z","last_login":"2019-05-01T08:00:00Z"}"#,
    ]);
}

#[test]
fn a_date_is_joined_with_the_clock_beside_it() {
    assert_at_ten(&[
        "Event Date,Event Time,User\n2026-03-01,10:07:00,ann",
        "Datum,Uhrzeit,User\n01.03.2026,10:07:00,ann",
        "Login Date,Duration,Login Time\n2026-03-01,00:00:05,10:07:00",
        r#"{"login_time":"10:07:00","user":"ann","login_date":"2026-03-01"}"#,
    ]);
    assert_eq!(last("Date,Duration\n2026-03-01,00:00:05").0, time("2026-03-01"));
}

#[test]
fn all_that_follows_a_clock_is_used() {
    assert_at_ten(&[
        "2026-03-01 22:07:00 GMT +12:00 [4] up",
        "2026-03-01 12:07:00:123 +0200 up",
        "2026-03-01 12:07:00  +0200 up",
        r#"{"time":"2026-03-01 12:07:00 GMT +2"}"#,
        r#"{"time":"2026-03-01 02:07:00 Pst"}"#,
        r#"{"time":"2026-03-01 05:07:00","tz":"us/eastern"}"#,
        r#"{"time":"2026-03-01 05:07:00","tz":"eastern standard time"}"#,
        r#"{"time":"2026-03-01 10:07:00 a.m."}"#,
    ]);
    for clock in ["10:07:00 p.m.", "10:07 P. M.", "10:07:00:123 PM"] {
        assert_eq!(last(&format!("Time,User\n2026-03-01 {clock},ann")), (time("2026-03-01T22:07"), false));
    }
    assert!(last("Time,User\n2026-03-01 10:07:00 nachm.,ann").1);
}

#[test]
fn a_number_may_be_no_count_since_1970() {
    assert_at_ten(&[
        r#"{"Timestamp":639079564200000000}"#,
        r#"{"Timestamp":"202603011007"}"#,
        r#"{"Timestamp":20260301100700123}"#,
    ]);
    assert!(last(r#"{"Timestamp":2026030110}"#).1);
    let old = r#"{"Timestamp":794052420}"#;
    assert_eq!(last(old), (time(FILE_TIME), true));
    let since_1970 =
        Reading::with(ReadSettings { time_format: Some("%s".into()), ..ReadSettings::default() });
    assert_eq!(last_with(since_1970, old), (time("1995-03-01T10:07"), false));
    assert_eq!(last("#fields\tts\tuid\n794052420.0\ta"), (time("1995-03-01T10:07"), false));
}

#[test]
fn a_w3c_log_may_say_that_its_times_are_local() {
    let log = |kind| format!("#Time Format: {kind}\n#Fields: date time action\n2026-03-01 05:07:00 DROP");
    assert_eq!(last_with(in_zone("America/New_York"), &log("Local")), (time(TEN), false));
    assert_eq!(last_with(in_zone("America/New_York"), &log("UTC")).0, time("2026-03-01T05:07"));
}

#[test]
fn settings_do_what_the_manual_says() {
    let none = ReadSettings::default;
    for (settings, file) in [
        (
            ReadSettings { time_format: Some("%Y-%m-%d %H.%M.%S".into()), ..none() },
            r#"{"timestamp":"2026-03-01 10.07.00","seen":"2019-05-01T08:00:00Z"}"#,
        ),
        (
            ReadSettings { time_field: Some("Login Time (UTC+3)".into()), ..none() },
            "Login Time (UTC+3),User\n2026-03-01 13:07:00,ann",
        ),
        (ReadSettings { date_order: Some(DateOrder::MonthFirst), ..none() }, "03.01.2026 10:07:00 up"),
    ] {
        assert_eq!(last_with(Reading::with(settings), file), (time(TEN), false), "{file}");
    }
    let as_text = Reading::with(ReadSettings { format: Some("text".into()), ..none() });
    assert_eq!(crate::harness::values(&as_text.run(b"login user=ann").unwrap().records[0], "user"), ["ann"]);
}

#[test]
fn what_cannot_be_known_is_marked() {
    let among_others = "2026-03-01 10:06:00 Export started\n2026-03-01 10:07:00 PST export done";
    assert_eq!(last_with(in_zone("UTC"), among_others), (time(TEN), true));
    assert!(last_with(in_zone("Europe/Paris"), "2025-10-26 02:07:00 up").1);
    assert!(!last_with(in_zone("Europe/Paris"), "2025-10-26 03:07:00 up").1);
    assert!(last("2026-03-01 10:07:00 CST up\n\tat a.B.c").1);
}

#[test]
fn the_files_name_may_give_the_year() {
    let named = |key, line| last_with(Reading { key, ..Reading::default() }, line);
    for key in ["auth.log-20240601", "2024/06/01/auth.log", "year=2024/month=06/a"] {
        assert_eq!(named(key, "Jun  1 10:07:00 h a: up"), (time("2024-06-01T10:07"), false), "{key}");
    }
    assert_eq!(named("2024/06/01/auth.log", "Mar  1 10:07:00 h a: up"), (time(TEN), true));
    assert_eq!(
        named("since-2020-01-01/auth.log", "Dec 31 23:00:00 h a: up"),
        (time("2026-12-31T23:00"), true)
    );
}

#[test]
fn an_earlier_moment_is_a_guess_and_never_ages_a_record() {
    assert_eq!(last(r#"{"host":"a","firstSeen":"2019-05-01T10:00:00Z"}"#), (time(FILE_TIME), true));
    assert_eq!(last(r#"{"lastModified":"2026-12-31T23:00:00Z"}"#), (time("2026-12-31T23:00"), true));
    assert_at_ten(&[r#"{"firstSeen":"2019-05-01T10:00:00Z","lastSeen":"2026-03-01T10:07:00Z"}"#]);
}
