//! A block that an earlier release indexed gives the records and times that its index was made from.

use std::ops::Range;

use spoor_model::{BlockInfo, TimeRange};
use spoor_records::{BlockReader, Parser, loose_file};

use crate::harness::{FILE_TIME, read, time};

/// A block of a plain file as some release stored it, and its bytes.
pub fn stored<'a>(file: &'a str, raw: Range<u64>, resume: &[u8], records: usize) -> (BlockInfo, &'a [u8]) {
    let bytes = &file.as_bytes()[raw.start as usize..raw.end as usize];
    let info = BlockInfo {
        file: loose_file("log", time(FILE_TIME)),
        first_record: 1,
        records: records as u32,
        bytes: bytes.len() as u32,
        time: TimeRange::ALL,
        raw,
        resume: resume.into(),
    };
    (info, bytes)
}

fn assert_reopens(file: &str, raw: Range<u64>, resume: &[u8], expected: &[(&str, &str)]) {
    let (info, bytes) = stored(file, raw, resume, expected.len());
    let (mut reader, mut parser) = (BlockReader::default(), Parser::default());
    let block = reader.open(&info, bytes, &[]).unwrap();
    for (raw, (format, at)) in block.records().zip(expected) {
        let record = parser.parse(&block, raw);
        assert_eq!((record.format(), record.time()), (*format, time(at)), "{}", raw.bytes.escape_ascii());
    }
    let today = read(file).records.into_iter().map(|record| record.time);
    assert!(today.ne(expected.iter().map(|(_, at)| time(at))), "the case shows nothing");
}

/// 0.2.0 gave these resume points, formats and times. Never change them.
#[test]
fn what_is_read_otherwise_today_is_reopened_as_it_was() {
    assert_reopens(
        "2026-03-04 12:15:01 MSK failed\n\tat a.B.c\n2026-03-04 12:15:02 +03 up\nMar  1 10:17:00 2001:db8::5 a: b\n19 <13>1 - h a - - - x\nLEEF:1.0|a|b|1|2|devTime=1772359200000\n<Event><System/></Event>\n",
        0..188,
        b"\x02\x00\xae\x4d\xe9\x64\x00\x00\x0a\x00\x01\x00\x00\x00\x00\x00",
        &[
            ("text", "2026-03-04T12:15:01Z"),
            ("text", FILE_TIME),
            ("text", "2026-03-04T12:15:02Z"),
            ("text", "2001-03-01T10:17:00Z"),
            ("text", FILE_TIME),
            ("text", FILE_TIME),
            ("text", FILE_TIME),
        ],
    );
    assert_reopens(
        "{\"value\":[{\"time\":\"2026-03-01T10:00:00Z\"},{}]}\n{\"a\":{\"date\":\"2026-03-01T10:00:00Z\"}}\n{\"ts\":\"2026-03-01 10:00\",\"tz\":\"+03:00\"}\n{\"occurred_at\":1772359200,\"created_at\":1700000000}\n",
        0..176,
        b"\x02\x00\x11\x8f\x4b\x59\x01\x0a\x00\x01\x00\x00\x00\x00\x00",
        &[
            ("json", FILE_TIME),
            ("json", FILE_TIME),
            ("json", "2026-03-01T10:00:00Z"),
            ("json", "2023-11-14T22:13:20Z"),
        ],
    );
    assert_reopens("expires,when\n2030-01-01 00:00,2026-03-01 10:00\n", 12..47, b"\x02\x00\xc6\x53\xe6\xaa\x03\x04\x2c\x02\x07\x65\x78\x70\x69\x72\x65\x73\x04\x77\x68\x65\x6e\x00\x00\x0a\x00\x01\x00\x00\x00\x00\x00", &[("csv", "2030-01-01T00:00:00Z")]);
    assert_reopens(
        &format!(
            "{{\"Records\":[{{\"ts\":1772359200,\"x\":{}{}}},{{}}]}}\n",
            "[".repeat(300),
            "]".repeat(300)
        ),
        0..640,
        b"\x02\x00\x16\x59\x43\xa8\x01\x0a\x00\x00\x00\x00\x00\x00\x00",
        &[("text", FILE_TIME)],
    );
}
