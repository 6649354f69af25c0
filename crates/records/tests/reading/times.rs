use spoor_model::{DateOrder, ReadSettings};
use spoor_records::{PreviewRecord, check_settings};

use crate::harness::{FILE_TIME, Reading, gzip, one, read, time, values};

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

fn times(file: &str) -> Vec<Option<String>> {
    let shown = |record: &PreviewRecord| (!record.time_is_guessed).then(|| record.time.to_string());
    read(file).records.iter().map(shown).collect()
}

const TEN: &str = "2026-03-21T22:00:00Z";

#[test]
fn any_field_at_any_depth_gives_the_time_of_the_event() {
    for record in [
        r#"{"id":"7","data":{"date":"2026-03-21T22:00:00.000Z"}}"#,
        r#"{"metadata":{"offset":1774130401,"eventCreationTime":1774130400000},"event":{"ProcessStartTime":1774000000}}"#,
        r#"{"threatTime":"2026-03-20T01:00:00Z","clickTime":"2026-03-21T22:00:00Z"}"#,
        r#"{"event":{"datetime":"Sat Mar 21 22:00:00 2026","epochtime":"1774130400"}}"#,
        r#"{"a":[{"b":{"c":{"d":{"zeitpunkt":"21.03.2026 22:00:00"}}}}]}"#,
        r#"{"expiresAt":"2030-01-01T00:00:00Z","user":{"dob":"1980-01-01T00:00:00Z"},"x":"2026-03-21T22:00:00Z"}"#,
        r#"{"user":{"created":"2019-01-01T00:00:00Z"},"tls":{"not_after":"2027-01-01T00:00:00Z"},"e":{"at":1774130400}}"#,
        r#"{"lastSeen":"2026-03-01T00:00:00Z","ingested":"2026-03-22T00:00:00Z","x":{"loggedOn":"2026-03-21 22:00"}}"#,
        r#"{"created_at":"2019-01-01T00:00:00Z","occurred_at":"2026-03-21T22:00:00Z"}"#,
        r#"{"date":"2026-03-21","seenTime":"2026-03-21T22:00:00Z"}"#,
        r#"{"entry":{"date":"2026-03-21","time":"22:00:00"}}"#,
        r#"{"t":{"$date":"2026-03-21T22:00:00Z"}}"#,
        r#"{"enrolledTime":"2020-01-01T00:00:00Z","created":"2021-01-01T00:00:00Z","a":{"t":1774130400}}"#,
        r#"{"eventTime":134186040000000000}"#,
        r#"{"a":{"logged":1774130400}}"#,
        r#"{"time":"20260322010000.000000+180"}"#,
        r#"{"time":"21-MAR-26 10.00.00.000000 PM +00:00"}"#,
        r#"{"time":"March 21st 2026, 22:00:00.000"}"#,
        "2026年3月22日 07:00:00 JST up",
        "<134>2026:03:21-22:00:00 utm ulogd[1]: up",
        "[1774130400] SERVICE ALERT: up",
        r#"[action:"Accept"; time:"1774130400"; src:"192.0.2.1"]"#,
        "I20260321 22:00:00.000000 1 main.cc:5] up",
        "User,Login Time (UTC+3)\nann,2026-03-22 01:00:00",
        r#"{"logonTime":"134186040000000000"}"#,
        r#"{"stream":"stdout","log":"INFO 2026-03-21 22:00:00 up"}"#,
        r#"{"log":"{\"when\":1774130400}"}"#,
        "user=ann expires=2030-01-01T00:00:00Z logged=1 seen=1774130400",
        "token expires at 2030-01-01 00:00:00, 2026-03-21 22:00:00",
        "I0321 22:00:00.000000       1 main.go:5] up",
        "Birthday,Valid until,Zeitpunkt\n1980-01-01 00:00,2030-01-01 00:00,2026-03-21 22:00",
    ] {
        assert_eq!(times(record), [Some(TEN.into())], "{record}");
    }
    for record in [
        r#"{"password_expiry":"2030-01-01T00:00:00Z","birthDate":"1980-01-01"}"#,
        r#"{"account":{"createdAt":"2019-01-01T00:00:00Z"}}"#,
        r#"{"id":1774130400,"bytes":1774130400000,"response_time":1774130400,"uptime":1774130400}"#,
        r#"{"policy":{"Version":"2012-10-17"}}"#,
        "user,birth date\nann,1980-01-01",
    ] {
        assert_eq!(times(record), [None], "{record}");
    }
}

#[test]
fn a_zone_counts_however_it_is_stated() {
    for record in [
        "2026-03-22 01:00:00.000 MSK [4] up",
        "2026-03-22 01:00:00 +03 [4] up",
        "2026-03-21 17:00:00 -05: up",
        "2026-03-22 01:00:00 (MSK) up",
        r#"{"ts":"2026-03-21 17:00:00","offset":"-05:00"}"#,
        r#"{"ts":"2026-03-21 22:00:00","offset":3600,"timezoneOffset":300}"#,
        "2026-03-22 09:00:00 AEDT up",
        "2026-03-22 00:00:00 CAT [4] up",
        "2026-03-22 00:00:00 CAT ERROR down",
        "2026-03-22 01:00:00 +03 up",
        "2026-03-22 08:00:00 +1000 up",
        "2026-03-21 22:00:00 CAT /etc",
        "2026-03-21 22:00:00 cat notes",
        "2026-03-21 22:00:00 cat",
        "2026-03-21 22:00:00 -12 errors",
        "2026-03-21 22:00:00 +1234 points",
        "2026-03-21 22:00:00 start/stop done",
        "2026-03-21 23:00:00 europe/paris up",
        "[2026-03-21 23:00:00 cet] up",
        "sat mar 21 23:00:00 cet 2026 up",
        "Mar 21 22:00:00 msk sshd[1]: a host's name",
        r#"{"time":"2026-03-21 15:00:00 pdt"}"#,
        r#"{"time":"2026-03-22 00:00:00 cat"}"#,
        r#"{"time":"2026-03-21 23:00:00","tz":"cet"}"#,
        r#"{"time":"2026-03-21 18:00:00","tz":"america/new_york"}"#,
        "2026-03-21 23:00:00 Europe/Paris up",
        "2026-03-21 15:00:00 Pacific Daylight Time up",
        "2026-03-21 22:00:00 Central Timer up",
        "2026-03-21 22:00:00 ET POLICY curl",
        r#"{"time":"2026-03-22 00:00:00 Eastern European Standard Time"}"#,
        r#"{"time":"3/21/2026 6:00 PM ET"}"#,
        r#"{"time":"2026-03-21 15:00:00","tz":"PT"}"#,
        r#"{"time":"2026-03-22 00:00:00","gmt_offset":120}"#,
        r#"{"backend_timestamp":"2026-03-21T22:05:00Z","device_timestamp":"2026-03-21T22:00:00Z"}"#,
        "Sun Mar 22 07:00:00 KST 2026 up",
        "Sun Mar 22 07:00:00 2026 KST up",
        "<5>Mar 22 00:00:00 EET: up",
        "Mar 21 22:00:00 CAT sshd[1]: a host's name",
        "Mar 21 22:00:00 2001:db8::5 sshd[1]: a host's address",
        "2026-03-21 22:00:00 GET /",
        r#"{"time":"2026-03-21T18:00:00[America/New_York]"}"#,
        r#"{"time":"2026-03-21T18:00:00","timezone":"America/New_York"}"#,
        r#"{"time":"2026-03-21T18:00:00","TimeZone":"Eastern Standard Time"}"#,
        r#"{"time":"2026-03-21T22:00:00Z","timezone":"Asia/Tokyo"}"#,
        r#"{"time":"2026-03-21T22:00:00","zone":"2","geo":{"timezone":"Asia/Tokyo"}}"#,
        r#"{"e":{"when":"2026-03-22 03:30:00","tz":"+05:30"}}"#,
        r#"{"ts":"2026-03-21 17:00:00","utc_offset":-300}"#,
        r#"{"ts":"2026-03-22 01:00:00","tz":"GMT+3"}"#,
        r#"date=2026-03-21 time=17:00:00 tz="-0500" action=deny"#,
        "CEF:0|a|b|1|2|c|3|rt=Mar 22 2026 07:00:00 dtz=Asia/Tokyo",
        "when,Time Zone,user\n2026-03-22 01:00,MSK,ann",
    ] {
        assert_eq!(times(record), [Some(TEN.into())], "{record}");
    }
}

#[test]
fn an_ambiguous_zone_is_a_guess_until_the_source_settles_it() {
    let in_zone = |zone: Option<&str>| {
        let settings = ReadSettings { timezone: zone.map(String::from), ..ReadSettings::default() };
        let record = Reading::with(settings).run(b"2026-01-21 12:00:00 CST up").unwrap().records.remove(0);
        (record.time, record.time_is_guessed)
    };
    assert_eq!(in_zone(None), (time("2026-01-21T18:00"), true));
    assert_eq!(in_zone(Some("Europe/Paris")), (time("2026-01-21T18:00"), true));
    assert_eq!(in_zone(Some("America/Chicago")), (time("2026-01-21T18:00"), false));
    assert_eq!(in_zone(Some("Asia/Shanghai")), (time("2026-01-21T04:00"), false));
}

#[test]
fn an_unknown_zone_is_a_guess_and_a_word_is_no_zone() {
    let read = |line: &str, zone: Option<&str>| {
        let settings = ReadSettings { timezone: zone.map(String::from), ..ReadSettings::default() };
        let record = Reading::with(settings).run(line.as_bytes()).unwrap().records.remove(0);
        (record.time, record.time_is_guessed)
    };
    for line in [
        "2021-01-21 12:00:00 XYZT up",
        "[2021-01-21 12:00:00.000 ALMT] up",
        "2021-01-21 12:00:00 (ALMT) up",
        "2021-01-21 12:00:00 Asia/Nowhere up",
        "2021-01-21 12:00:00 Nepal Standard Time up",
        "Thu Jan 21 12:00:00 ALMT 2021 up",
        "Jan 21 12:00:00 2021 ALMT up",
        "[2021-01-21 12:00:00 almt] up",
        "2021-01-21 12:00:00 asia/nowhere up",
        "thu jan 21 12:00:00 almt 2021 up",
        r#"{"time": "2021-01-21 12:00:00 xyzt"}"#,
        r#"{"time": "2021-01-21 12:00:00", "tz": "almt"}"#,
        "2021-01-21 12:00:00 cst up",
        "2021-01-21 12:00:00 msk up",
        "2021-01-21 12:00:00 almt up",
        "2021-01-21 12:00:00.000 pgt: up",
        "2021-01-21 12:00:00 chadt up",
        "thu jan 21 12:00:00 chadt 2021 up",
        "2021-01-21 12:00:00 MET quota",
        "2021-01-21 12:00:00 -11 errors",
        r#"{"time": "2021-01-21 12:00:00 XYZT"}"#,
        r#"{"time": "2021-01-21 12:00:00", "tz": "Nepal Standard Time"}"#,
    ] {
        assert_eq!(read(line, None), (time("2021-01-21T12:00"), true), "{line}");
        assert_eq!(read(line, Some("+05:00")), (time("2021-01-21T07:00"), false), "{line}");
    }
    for word in
        ["INFO", "ERROR", "CRIT", "ALERT", "GET", "POST", "MYHOST", "WEBT-01", "Start Time", "Api/Users"]
    {
        let line = format!("2021-01-21 12:00:00 {word} up");
        assert_eq!(read(&line, None), (time("2021-01-21T12:00"), false), "{line}");
    }
    for word in ["boot", "get", "nft", "first", "guest"] {
        let line = format!("2021-01-21 12:00:00 {word} up");
        assert_eq!(read(&line, None), (time("2021-01-21T12:00"), false), "{line}");
    }
    assert_eq!(read("Jan 21 12:00:00 VAULT sshd[1]: up", None), (time("2026-01-21T12:00"), false));
    let with_offset = r#"{"time": "2021-01-21 12:00:00 ALMT", "tz": "ALMT", "utc_offset": "+05:00"}"#;
    assert_eq!(read(with_offset, None), (time("2021-01-21T07:00"), false));
}

#[test]
fn what_may_be_a_zone_or_a_word_is_a_zone_among_lines_that_state_theirs() {
    let ten = || Some(TEN.to_string());
    for line in
        ["2026-03-22 01:00:00 EAT up\n", "2026-03-22 08:00:00 +10 up\n", "2026-03-21 23:00:00 cet up\n"]
    {
        assert_eq!(times(&format!("2026-03-21 22:00:00 UTC up\n{line}")), [ten(), ten()], "{line}");
        assert_eq!(times(&format!("{line}{line}2026-03-21 22:00:00 up")), [None, None, ten()], "{line}");
        for block_bytes in [60, 5000] {
            let records = Reading { block_bytes, ..Reading::default() }
                .run(line.repeat(301).as_bytes())
                .unwrap()
                .records;
            assert!(
                records.iter().all(|record| record.time == time(TEN) && !record.time_is_guessed),
                "{line}"
            );
        }
    }
    assert_eq!(times("2026-03-21 22:00:00 MET quota\n2026-03-21 22:00:00 +10 points"), [None, None]);
}

#[test]
fn a_date_in_a_frame_of_a_trace_is_not_its_time() {
    let file = "2026-03-21 22:00:00 ERROR failed\n\tat app.Job.run(2020-01-01 10:00:00)\n";
    assert_eq!(times(file), [Some(TEN.into()), Some(TEN.into())]);
}

#[test]
fn a_stack_trace_has_the_time_of_its_first_line_wherever_blocks_end() {
    let (mut file, mut expected) = (String::from("starting\n"), vec![time(FILE_TIME)]);
    for (minute, frames) in [(10, 0), (11, 3), (12, 900), (13, 0), (14, 40)] {
        file += &format!("2026-03-21 22:{minute}:00,000 ERROR failed\n");
        file += "a.TokenException: good from 2020-01-01 10:00:00\nCaused by: b.C: at 2021-01-01 10:00:00\n";
        file += &"\tat a.B.c(B.java:8) depth=1\n".repeat(frames);
        expected.extend(vec![time(&format!("2026-03-21T22:{minute}")); 3 + frames]);
    }
    for (block_bytes, file) in [1, 300, 5000, 1 << 20]
        .into_iter()
        .flat_map(|it| [(it, gzip(file.as_bytes())), (it, file.clone().into())])
    {
        let records = Reading { block_bytes, ..Reading::default() }.run(&file).unwrap().records;
        assert_eq!(records.iter().map(|record| record.time).collect::<Vec<_>>(), expected, "{block_bytes}");
        assert_eq!(records.iter().filter(|record| record.time_is_guessed).count(), 1);
    }
    let ten = || Some(TEN.to_string());
    assert_eq!(times("2026-03-21 22:00:00 up\nCEF:0|a|b|1|2|c|3|"), [ten(), None]);
    assert_eq!(times("{\"ts\":1774130400}\npanic: no\n{\"a\":1}\nagain"), [ten(), ten(), None, None]);
}
