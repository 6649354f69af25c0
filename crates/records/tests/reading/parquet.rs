//! The files in `parquet/` were written by pyarrow and DuckDB, through `cli/tests/real_tools/parquet_tables.py`.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_loggen::{Pages, write_parquet};
use spoor_model::{LineEnd, ReadSettings};
use spoor_records::{Preview, ReadError, limits, loose_file, preview};

use crate::harness::{FILE_TIME, Reading, gzip, one, read, time};

fn sample(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/reading/parquet/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn table(lines: &str) -> Vec<u8> {
    let mut file = Vec::new();
    write_parquet(lines.as_bytes(), Pages::Zstd, &mut file).unwrap();
    file
}

/// Without the harness's checks, which are too slow for huge records or thousands of files.
fn glance(file: &[u8]) -> Result<Preview, ReadError> {
    preview(file, loose_file("log", time(FILE_TIME)), &ReadSettings::default(), usize::MAX)
}

#[test]
fn each_type_is_spelt_as_a_log_would_spell_it() {
    let record = one(sample("kinds.parquet"));
    let members = [
        r#""time":"2026-03-04T10:00:00.123456789Z""#,
        r#""millis":"2026-03-04T10:00:00Z""#,
        r#""local":"1969-12-31T23:59:59.999999""#,
        r#""far":4611686018427387904"#,
        r#""day":"1969-12-31""#,
        r#""clock":"23:59:59.5""#,
        r#""fine_clock":"00:00:00.000000001""#,
        r#""small":-128,"unsigned":4294967295"#,
        r#""half":1.5,"single":0.1,"infinite":"-Infinity""#,
        r#""cents":-0.05,"wide":11111111111111111111111111111111111111111111111111.500"#,
        r#""uuid":"7a52cdd1-1031-46cf-90c4-8a24bc70abe1""#,
        r#""json":{"a": [1]},"not_json":"1,\"admin\":true""#,
        r#""text":"é \"\\\n\u0001","unmarked_text":"GET /""#,
        "\"payload\":[\"ff6576696c\",\"\u{fffd}evil\"]",
        r#""fixed":["4142","AB"]"#,
        r#""by_struct":[{"key":{"k":1},"value":"v"}]"#,
    ];
    assert_eq!(record.raw, format!("{{{}}}", members.join(",")));
    for record in [record, one(sample("int96.parquet"))] {
        assert_eq!((record.time, record.time_is_guessed), (time("2026-03-04T10:00:00.123456789Z"), false));
    }
}

#[test]
fn a_local_timestamp_is_in_the_sources_zone() {
    let first_time = |timezone: &str| {
        let settings = ReadSettings { timezone: Some(timezone.into()), ..Default::default() };
        let records = Reading::with(settings).run(&sample("nested.parquet")).unwrap().records;
        records.iter().find(|it| it.raw.contains("local")).unwrap().time
    };
    assert_eq!(first_time("+01:00").plus(std::time::Duration::from_hours(1)), first_time("UTC"));
}

#[test]
fn a_row_is_one_record_whatever_it_looks_like_and_whatever_the_source_says_of_text() {
    let page = r#"{"Records":[{"eventTime":"2026-03-04T10:00:00Z"},{"eventTime":"2026-03-04T10:00:01Z"}]}"#;
    let lines = [page, r#"{"user":"zoë"}"#, "{}"];
    let file = table(&lines.join("\n"));
    assert_eq!(read(&file).raws(), lines);
    assert_eq!(read(gzip(&file)).summary.encodings, ["gzip", "parquet"]);
    let (format, encoding, line_end) = (Some("csv".into()), Some("windows-1251".into()), Some(LineEnd::Cr));
    let settings = ReadSettings { format, encoding, line_end, ..Default::default() };
    assert_eq!(Reading::with(settings).run(&file).unwrap().records, read(&file).records);
}

#[test]
fn an_empty_table_and_a_tables_summary_have_no_rows() {
    for name in ["empty.parquet", "_metadata"] {
        assert_eq!(read(sample(name)).summary.records, 0, "{name}");
    }
}

#[test]
fn a_log_may_start_with_the_letters_of_the_signature() {
    for line in ["PAR1 gateway is up", "PARENT\tchild", "PAR1"] {
        assert_eq!(one(format!("{line}\r\n")).raw, line);
    }
}

#[test]
fn what_cannot_be_read_fails_with_its_cause() {
    let whole = sample("nested.parquet");
    // A schema of 200,001 groups, each the only child of the last.
    let deep =
        [&b"\x15\x02\x19\xfc\xc1\x9a\x0c"[..], &b"\x35\0\x18\0\x15\x02\0".repeat(200_001), b"\0"].concat();
    for (file, cause) in [
        (sample("encrypted.parquet"), "is encrypted"),
        (sample("encrypted-column.parquet"), "is encrypted"),
        (sample("brotli.parquet"), "Brotli"),
        (sample("variant.parquet"), "VARIANT"),
        (whole[..whole.len() - 1].to_vec(), "cut short"),
        (whole[..5].to_vec(), "cut short"),
        (gzip(&whole)[..1500].to_vec(), "gzip"),
        ([b"PAR1", &deep[..], &(deep.len() as u32).to_le_bytes(), b"PAR1"].concat(), "nest over"),
    ] {
        let error = glance(&file).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_row_that_is_too_long_is_left_out_alone() {
    let value = format!("\"{}\"", "x".repeat(limits::RECORD_BYTES / 32));
    let file = table(&format!("{{\"n\":1}}\n{{\"list\":[{}]}}\n{{\"n\":3}}", vec![value; 34].join(",")));
    let read = glance(&file).unwrap();
    assert_eq!(Vec::from_iter(read.records.iter().map(|it| &it.raw)), [r#"{"n":1}"#, r#"{"n":3}"#]);
    assert!(read.warning.unwrap().contains("record 2 is longer"));
}

#[test]
fn a_page_that_fails_its_checksum_ends_the_rows() {
    let mut file = sample("checksums.parquet");
    let rows = read(&file).records;
    let footer_bytes = u32::from_le_bytes(*file[..file.len() - 4].last_chunk().unwrap()) as usize;
    let last_of_the_pages = file.len() - 8 - footer_bytes - 1;
    file[last_of_the_pages] ^= 1;
    let outcome = read(&file);
    assert_eq!(outcome.records, rows[..20]);
    assert!(outcome.summary.unreadable.unwrap().contains("checksum mismatch, in column `unmapped"));
}

#[test]
fn damage_gives_an_error_or_whole_rows() {
    let (whole, mut random, mut noticed) = (sample("nested.parquet"), StdRng::seed_from_u64(1), 0);
    for _ in 0..3_000 {
        let mut file = whole.clone();
        file[random.random_range(8..whole.len())] = random.random();
        let read = glance(&file);
        noticed += usize::from(!read.as_ref().is_ok_and(|it| it.warning.is_none()));
        assert!(!matches!(read, Err(ReadError::Io(_))), "it would be tried again for ever");
        for record in read.iter().flat_map(|it| &it.records) {
            assert!(record.raw.parse::<serde_json::Value>().is_ok(), "{}", record.raw);
        }
    }
    assert!(noticed > 1_000, "{noticed}");
}

#[test]
fn bytes_are_one_value_in_whichever_spelling() {
    let record = one(sample("kinds.parquet"));
    let found = ["payload", "fixed", "by_struct.key.k"].map(|name| crate::harness::values(&record, name));
    assert_eq!(found, [["ff6576696c"], ["AB"], ["1"]]);
}

#[test]
fn two_files_in_one_do_not_pass_for_the_first() {
    let joined = [table(r#"{"a":"x"}"#), table(r#"{"a":"y"}"#)].concat();
    assert!(glance(&joined).unwrap_err().to_string().contains("joined"));
}

#[test]
fn a_value_in_the_page_index_is_no_seam_between_files() {
    use ::parquet::data_type::ByteArrayType;
    let schema = ::parquet::schema::parser::parse_message_type("message m { required binary a (STRING); }");
    let writer = ::parquet::file::writer::SerializedFileWriter::new(
        Vec::new(),
        schema.unwrap().into(),
        Default::default(),
    );
    let mut writer = writer.unwrap();
    let mut group = writer.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<ByteArrayType>().write_batch(&["zgrab PAR1PAR1".into()], None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    assert!(glance(&writer.into_inner().unwrap()).is_ok());
}

#[test]
fn without_checksums_a_damaged_value_is_a_sound_file_of_another_value() {
    let plain = |user| {
        let (rows, mut file) =
            (["ann", user, "zoe"].map(|it| format!("{{\"user\":\"{it}\"}}\n")).concat(), Vec::new());
        write_parquet(rows.as_bytes(), Pages::Snappy, &mut file).unwrap();
        file
    };
    let mut damaged = plain("bob");
    let at = memchr::memmem::find(&damaged, b"bob").unwrap();
    damaged[at] ^= 0x10;
    assert_eq!(damaged, plain("rob"));
    assert_eq!(read(&damaged).raws()[1], r#"{"user":"rob"}"#);
}
