//! What format 4 misread is read rightly now, and as before while a node of that format may have to read the blocks.

use spoor_model::{ReadSettings, Timestamp};
use spoor_records::PreviewRecord;

use crate::harness::{FILE_TIME, Reading, one, read, time, values};

/// The harness reopens each block too, so this also shows that a block of format 4 keeps its reading.
fn as_before(file: &str) -> PreviewRecord {
    let outcome = Reading { version: 3, ..Reading::default() }.run(file.as_bytes()).unwrap();
    assert!(outcome.blocks.iter().all(|(info, _)| info.resume[0] == 9));
    outcome.records[0].clone()
}

fn dated(record: &PreviewRecord) -> (Timestamp, bool) {
    (Timestamp::from_seconds(record.time.seconds()), record.time_is_guessed)
}

#[track_caller]
fn assert_redated(file: &str, expected: &str, is_guessed: bool) {
    assert_eq!(dated(&one(file)), (time(expected), is_guessed), "{file}");
    assert_ne!(dated(&as_before(file)), (time(expected), is_guessed), "{file}");
}

const TEN: &str = "2026-03-01T10:00:00Z";

#[test]
fn a_zone_between_syslogs_time_and_its_host_is_no_host() {
    for clock in ["13:00:00 MSK", "18:00:00.123 SGT", "23:00:00 NZDT", "07:00:00 BRT", "13:00:00 MSK+3"] {
        for rest in
            [": %ASA-4-106023: Deny", "sshd[7]: hi", "%ASA-4-106023: Deny", "a=1", "CEF:0|a|b|1|2|c|3|"]
        {
            let line = format!("<164>Mar  1 {clock} fw1.example {rest}");
            assert_redated(&line, TEN, false);
            assert_eq!(values(&one(&line), "host"), ["fw1.example"], "{line}");
        }
    }
}

#[test]
fn a_word_that_may_be_syslogs_zone_or_its_host_makes_the_time_a_guess() {
    for rest in [
        "13:00:00 MSK %ASA-4-1: x",
        "13:00:00 MSK fw1 link down",
        "13:00:00 msk fw1 su: x",
        "12:00:00 CAT fw1 su: x",
        "15:30:00 IST fw1 su: x",
        "10:00:00 ALMT fw1 su: x",
    ] {
        assert_redated(&format!("Mar  1 {rest}"), TEN, true);
    }
    let settings = ReadSettings { timezone: Some("UTC".into()), ..ReadSettings::default() };
    let settled = Reading::with(settings).run(b"Mar  1 10:00:00 MSK sshd[7]: x").unwrap();
    assert_eq!(dated(&settled.records[0]), (time(TEN), false));
}

#[test]
fn a_time_inside_an_id_or_a_statement_is_not_the_lines() {
    for line in [
        r#""Query","7_2026-01-10T08:00:00","2026-03-01T10:00:00 UTC","drop_table""#,
        "req-7-2026-01-10T08:00:00 2026-03-01T10:00:00Z done",
        r"1772359200000123,db,ann,QUERY,'delete from t where d<\'2020-01-01 00:00:00\'',0",
        "1772359200|ann|delete from t where d<'2020-01-01 00:00:00'",
    ] {
        assert_redated(line, TEN, false);
    }
    for line in [
        "ann,QUERY,delete from t where d<'2020-01-01 00:00:00'",
        r#"ann "purge all up to 2020-01-01 00:00:00""#,
    ] {
        assert_redated(line, FILE_TIME, true);
    }
}

#[test]
fn a_record_of_many_events_has_the_last_ones_time_as_a_guess() {
    for record in [
        r#"{"incident":[{"evidence":[{"steps":[{"timeUnixNano":"1772000000000000000"},{"timeUnixNano":"1772359200000000000"}]}]}]}"#,
        r#"{"tables":[{"name":"a","rows":[["2026-02-01T10:00:00Z","x"],["2026-03-01T10:00:00Z","y"]]}]}"#,
    ] {
        assert_redated(record, TEN, true);
    }
}

#[test]
fn no_part_of_a_fields_time_is_passed_over_in_silence() {
    assert_redated(r#"{"date":"2026-03-01","start":1772359200}"#, TEN, false);
    assert_redated(r#"{"time":"2026-03-01 10:00:00 CH"}"#, TEN, true);
}

#[test]
fn a_value_is_whole_between_bars_or_tabs_and_in_check_points_brackets() {
    for line in [
        r#"<134>1 2026-03-01T10:00:00Z gw CheckPoint 9 - [a:"x\]"; product:"Threat Emulation"; b:"2"]"#,
        "<134>1 2026-03-01T10:00:00Z gw CheckPoint 9 - - a=1|product=Threat Emulation|b=2|",
        "product=Threat Emulation|a=1|b=2",
        "a=1 | b=2 | product=Threat Emulation",
        "a=1\tproduct=Threat Emulation\tb=2",
    ] {
        let record = one(line);
        assert_eq!(
            [values(&record, "product"), values(&record, "b")],
            [["Threat Emulation"], ["2"]],
            "{line}"
        );
        assert_ne!(values(&as_before(line), "product"), ["Threat Emulation"]);
    }
    for line in ["user=bob logged in | took=3", "user=bob a=1|b=2|c=3", "a=1|b=2|user=bob c=3"] {
        assert_eq!(values(&one(line), "user"), ["bob"], "{line}");
    }
}

#[test]
fn what_a_writer_has_only_begun_is_no_whole_file() {
    assert!(Reading::default().run(b"PAR1").unwrap_err().to_string().contains("still being written"));
    assert!(Reading { key: "a.json.gz", ..Reading::default() }.run(&[0; 4096]).is_err());
    assert!(read("{\"a\":1}\n{\"a\":").summary.ends_in_record);
    assert!(!read("{\"a\":\n{\"a\":1}").summary.ends_in_record);
}

#[test]
fn raw_deflate_after_text_may_hide_lines() {
    let lines = String::from_iter((0..5_000u64).map(|it| format!("user{} logged in\n", it.pow(3))));
    let file = [&lines.as_bytes()[..2_000], b"\n", &crate::harness::gzip(lines.as_bytes())[10..]].concat();
    assert!(Reading::default().run(&file).unwrap().summary.may_hide_lines);
}

#[test]
fn a_cell_ends_with_its_line() {
    let record = one(r#"{"message":"Started.\r\n\ta=1\r\n\tb=2\r\n\tHost=pwsh -w 1\r\nDetails: none"}"#);
    assert_eq!(values(&record, "message.Host"), ["pwsh -w 1"]);
}

#[test]
fn a_batch_is_not_one_record() {
    let batch = r#"{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1772000000000000000"},{"timeUnixNano":"1772359200000000000"}]}]}]}"#;
    assert_eq!(read(batch).records.len(), 2);
}

#[test]
fn an_id_in_the_first_cell_does_not_beat_a_time_that_the_line_states() {
    for rest in [
        " user=bob time=2026-03-01T10:00:00Z a=1",
        ",bob,2026-03-01T10:00:00Z,x",
        " bob 2026-03-01T10:00:00Z x",
        " INFO 2026-03-01T10:00:00Z bob",
    ] {
        assert_eq!(one(format!("1759064000{rest}")).time, one("2026-03-01T10:00:00Z x").time, "{rest}");
    }
}

#[test]
fn a_date_in_a_header_a_cell_or_a_field_stays_sure() {
    for line in [
        "alpha sshd[7]: DATE up",
        "prod web DATE INFO up",
        "[my own tag] DATE up",
        "bob logged in,DATE",
        "bob logged in | DATE | x",
        "bob   remote login  DATE",
        "app - main - DATE - up",
        "login of bob failed when=\"DATE\"",
        "login failed time: DATE",
    ] {
        let line = line.replace("DATE", "2020-01-01 00:00:00");
        assert_eq!(dated(&one(&line)), (time("2020-01-01T00:00:00Z"), false), "{line}");
    }
}

#[test]
fn bookkeeping_is_known_by_its_name_and_what_it_holds() {
    let records = |key, file: &[u8]| {
        let summary = Reading { key, read_bytes: 3, ..Reading::default() }.run(file).unwrap().summary;
        assert_eq!(summary.warning.is_some(), summary.records == 0, "{key}");
        summary.records
    };
    let iceberg = format!(
        "{{\n \"format-version\" : 2,\n \"last-updated-ms\" : 1,\n \"snapshots\" : [{}{{}}]}}",
        "{\"a\":1},".repeat(20_000)
    );
    let delta = "{\"add\":{\"path\":\"a\"}}\n".repeat(9_000);
    let wide = format!("{{\"metaData\":{{\"schemaString\":\"{}\"}}}}", "x".repeat(99_000));
    for (key, own) in [
        ("WAF/2.0/metadata/5e1f-m0.avro", &b"Obj\x01"[..]),
        ("metadata/snap-1.avro", b"Obj\x01"),
        ("metadata/a.stats", b"PFA1"),
        ("metadata/version-hint.text", b"12\n"),
        ("metadata/v1.metadata.json", iceberg.as_bytes()),
        ("metadata/v1.gz.metadata.json", &crate::harness::gzip(iceberg.as_bytes())),
        ("_delta_log/0.json", delta.as_bytes()),
        ("_delta_log/1.json", wide.as_bytes()),
        ("_delta_log/_last_checkpoint", br#"{"version":10,"size":13}"#),
        ("_delta_log/.0.json.crc", b"crc\0\0\0\x02\0"),
        ("_spark_metadata/0", b"v1\n{\"path\":\"a\",\"isDir\":false,\"blockReplication\":1}"),
        (".hoodie/hoodie.properties", b"#Saved\nhoodie.table.name=t\n"),
        (".hoodie/1.commit", br#"{"partitionToWriteStats":{}}"#),
        ("t/_committed_7", br#"{"added":["a"],"removed":[]}"#),
        ("t/_SUCCESS", b""),
    ] {
        assert_eq!(records(key, own), 0, "{key}");
        for log in [r#"{"a":1}"#, r#"{"add":1,"user":"ann"}"#, "ann logged in", r#"{"user":"#] {
            assert_eq!(records(key, log.as_bytes()), 1, "{key}: {log}");
        }
    }
    assert_eq!(records("_delta_log/0.json", b"{\"add\":{}}\n{\"user\":\"ann\"}"), 2);
    for key in ["metadata/app.json", "app.metadata.json", "a.crc", "_delta_log"] {
        assert_eq!(records(key, br#"{"add":{}}"#), 1, "{key}");
    }
    assert!(
        Reading { key: "_delta_log/logs.zip", ..Reading::default() }.run(b"PK\x03\x04\x14\0\0\0").is_err()
    );
}

#[test]
fn a_clients_returns_split_no_line_however_many_they_are() {
    for (end, last_end) in [("\n", "\n"), ("\n", ""), ("\r\n", "\r"), ("\n\r", "\n\r"), ("\r\r\n", "\r\r")] {
        for count in [3, 5_000] {
            let file = vec!["name=a\rb\rc\rd"; count].join(end) + last_end;
            assert_eq!(read(file).records.len(), count, "{end:?}");
        }
    }
}

#[test]
fn the_shortest_deflate_after_text_may_hide_lines_and_noise_does_not() {
    use std::io::Read;

    use flate2::read::{DeflateEncoder, ZlibEncoder};
    let text = "2026-03-01 10:00:00 ann logged in\n".repeat(200);
    let hides = |text: &str, rest: &[u8]| read([text.as_bytes(), rest].concat()).summary.may_hide_lines;
    for count in 1..60u64 {
        let lines =
            String::from_iter((0..count).map(|it| format!("user{} logged in\n", (it + count).pow(3))));
        let (mut raw, mut zlib) = (Vec::new(), Vec::new());
        DeflateEncoder::new(lines.as_bytes(), Default::default()).read_to_end(&mut raw).unwrap();
        ZlibEncoder::new(lines.as_bytes(), Default::default()).read_to_end(&mut zlib).unwrap();
        assert!(hides(&text, &raw) && hides(text.trim_end(), &raw) && hides(&text, &zlib), "{count}");
        let noise = (0..40).flat_map(|it| xxhash_rust::xxh3::xxh3_64_with_seed(&[it], count).to_le_bytes());
        assert!(!hides(&text, &Vec::from_iter(noise)), "{count}");
    }
}

#[test]
fn a_date_after_a_host_and_a_program_is_the_lines_own_and_sure_unless_it_is_long_past() {
    for (hour, is_guessed) in [("2026-12-31T23", false), ("2020-01-01T00", true)] {
        let written = hour.replace('T', " ");
        let outcome =
            read(format!("alpha sshd {written}:00:00 refused ann\nalpha sshd {written}:30:00 refused bob\n"));
        let expected = ["00", "30"].map(|it| (time(&format!("{hour}:{it}:00Z")), is_guessed));
        assert_eq!(Vec::from_iter(outcome.records.iter().map(dated)), expected);
    }
}

#[test]
fn a_log_that_ends_in_a_progress_bar_keeps_its_line_feeds() {
    for updates in [20, 20_000] {
        let file = format!("user=ann\nuser=bob note=a\rb\n{}", "copied 7%\r".repeat(updates));
        assert_eq!(read(file).records.len(), 3, "{updates}");
    }
}

#[test]
fn a_date_in_prose_is_kept_as_a_guess_unless_a_layout_names_it() {
    const WRITTEN: &str = "2020-01-01T00:00:00Z";
    for line in [
        "ann set the limit to DATE",
        "ann logged in at DATE",
        "token expires at 2030-01-01 00:00:00, said on DATE",
        "ann set limit 7 to [DATE] for bob",
        "user7 -> limit (DATE)",
        "将期限设为 DATE",
        "a=1 b=2 c=3 moved back to DATE",
    ] {
        let line = line.replace("DATE", "2020-01-01 00:00:00");
        assert_redated(&line, WRITTEN, true);
        let settings =
            ReadSettings { time_format: Some("%Y-%m-%d %H:%M:%S".into()), ..ReadSettings::default() };
        let settled = Reading::with(settings).run(line.as_bytes()).unwrap();
        assert_eq!(dated(&settled.records[0]), (time(WRITTEN), false), "{line}");
    }
}

#[test]
fn an_id_that_looks_like_a_later_time_dates_neither_its_line_nor_the_next() {
    let lines =
        [1_759_064_000, 1_780_000_000, 1_000_000_007].map(|id| format!("{id} bob logged in at {TEN}\n"));
    assert_eq!(Vec::from_iter(read(lines.concat()).records.iter().map(dated)), [(time(TEN), true); 3]);
}

/// The first line starts with its time and the second with an ID, and nothing tells them apart.
#[test]
fn date_in_prose_beats_the_first_cell_as_a_guess() {
    for line in ["1772359200 ann set the expiry to DATE", "1759064000 bob logged in at DATE"] {
        let record = &read(line.replace("DATE", "2020-01-01 00:00:00")).records[0];
        assert_eq!(dated(record), (time("2020-01-01T00:00:00Z"), true));
    }
}

#[test]
fn a_date_in_a_message_is_as_sure_as_in_the_bare_line() {
    for (line, is_guessed) in [
        ("ann set the limit to DATE", true),
        ("ann set limit 7 to [DATE] for bob", true),
        ("DATE ann set the limit", false),
        ("[DATE] ann set the limit", false),
        ("INFO [main] DATE ann set the limit", false),
        ("alpha sshd DATE refused ann", true),
    ] {
        let line = line.replace("DATE", "2020-01-01 00:00:00");
        let wrapped = format!(r#"{{"msg":"{line}"}}"#);
        let written = time("2020-01-01T00:00:00Z");
        assert_eq!([&line, &wrapped].map(|it| dated(&one(it))), [(written, is_guessed); 2], "{line}");
        assert_eq!(dated(&as_before(&wrapped)), (written, false), "{line}");
    }
}

#[test]
fn brotli_inside_a_line_is_noticed_after_many_garbled_lines() {
    use std::io::Read;

    let text = "2026-03-01 10:00:00 ann logged in\n".repeat(200);
    let lines = String::from_iter((0..30u64).map(|it| format!("user{} logged in\n", it.pow(3))));
    let mut stream = Vec::new();
    brotli::CompressorReader::new(lines.as_bytes(), 4096, 5, 22).read_to_end(&mut stream).unwrap();
    let garbled = b"2026-03-01 10:00:00 bad request \x16\x03\x01\xfc\x03 from a client\n".repeat(1000);
    let hides = |rest: &[u8]| {
        read([text.as_bytes(), &garbled, text.trim_end().as_bytes(), rest].concat()).summary.may_hide_lines
    };
    assert_eq!([hides(&stream), hides(b"")], [true, false]);
    // With too many places to try, any may be its start.
    assert!(hides(&[&garbled[..], text.trim_end().as_bytes(), &stream].concat()));
}

#[test]
fn a_quote_after_a_clients_return_hides_no_later_pair() {
    for quote in ['\'', '"'] {
        let outcome = read(format!("a=1\nua=x\rm={quote}y user=eve msg={quote}done{quote}\n"));
        assert_eq!(values(&outcome.records[1], "user"), ["eve"]);
    }
}

#[test]
fn the_shortest_brotli_after_text_may_hide_lines_and_noise_does_not() {
    use std::io::Read;

    let text = "2026-03-01 10:00:00 ann logged in\n".repeat(200);
    let hides = |parts: &[&[u8]]| read(parts.concat()).summary.may_hide_lines;
    for count in 1..60u64 {
        let lines =
            String::from_iter((0..count).map(|it| format!("user{} logged in\n", (it + count).pow(3))));
        for (quality, window) in [(1, 22), (5, 16), (11, 24)] {
            let mut stream = Vec::new();
            brotli::CompressorReader::new(lines.as_bytes(), 4096, quality, window)
                .read_to_end(&mut stream)
                .unwrap();
            let is_stored = String::from_utf8_lossy(&stream).contains(&lines);
            for [before, after] in [[&text, ""], [text.trim_end(), ""], [&text, &text]] {
                assert!(
                    is_stored || hides(&[before.as_bytes(), &stream, after.as_bytes()]),
                    "{count} {quality}"
                );
            }
        }
    }
    for seed in 0..300 {
        let noise = Vec::from_iter(
            (0..2).flat_map(|it| xxhash_rust::xxh3::xxh3_64_with_seed(&[it], seed).to_le_bytes()),
        );
        assert!(!hides(&[text.as_bytes(), &noise, text.repeat(12).as_bytes()]), "{seed}");
    }
}
