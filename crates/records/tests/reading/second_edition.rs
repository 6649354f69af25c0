//! A block of the second edition gives the records, times and fields that its index was made from.

use std::ops::Range;

use spoor_records::{BlockReader, Parser, PreviewRecord};

use crate::first_edition::stored;
use crate::harness::read;

pub fn assert_reopens(file: &str, raw: Range<u64>, resume: &[u8], expected: &[&str]) {
    let describe = |record: PreviewRecord| {
        let fields = record.fields.iter().map(|(name, value)| format!(" {name}={value}"));
        format!("{} {}{}", record.format, record.time, String::from_iter(fields))
    };
    let (info, bytes) = stored(file, raw, resume, expected.len());
    let (mut reader, mut parser) = (BlockReader::default(), Parser::default());
    let block = reader.open(&info, bytes, &[]).unwrap();
    let reopened = block.records().map(|raw| describe(PreviewRecord::from(&parser.parse(&block, raw))));
    assert_eq!(Vec::from_iter(reopened), expected);
    assert_ne!(
        Vec::from_iter(read(file).records.into_iter().map(describe)),
        expected,
        "the case shows nothing"
    );
}

/// Commit 698e884 gave these resume points and records. Never change them.
#[test]
fn what_is_read_otherwise_today_is_reopened_as_it_was() {
    assert_reopens(
        "INFO 2026-03-01 10:07:00,123 up start=2019-01-01\n10:08:00 (a=1, b=2)\nLast-Modified: Tue, 01 Jan 2019 08:00:00 GMT\nMar  1 10:07:00 h sshd: user CEF:0|a|b|c|d|e|1|n=1\n2026-03-01 10:07:00 CAT /etc\n01 Mar 10:07:00 x={\"a\": 1} y=1\0\n",
        0..226,
        b"\x03\x00\x87\x33\xb6\xcb\x00\x00\x0a\x00\x01\x00\x00\x00\x00\x00\x00",
        &[
            "text 2019-01-01T00:00:00Z start=2019-01-01",
            "text 2019-01-01T00:00:00Z a=1 b=2)",
            "text 2019-01-01T08:00:00Z",
            "cef 2026-03-01T10:07:00Z timestamp=Mar  1 10:07:00 host=h program=sshd cefVersion=0 deviceVendor=a deviceProduct=b deviceVersion=c deviceEventClassId=d name=e severity=1 n=1",
            "text 2026-03-01T08:07:00Z",
            "key-value 2010-03-01T07:00:00Z x={\"a\": y=1\0 a=1",
        ],
    );
    assert_reopens(
        "{\"items\":[{\"ts\":1772359620}]}\n{\"items\":[]}\n{\"items\":[{\"ts\":1772359620}]}\n{\"log_time\":1772359620,\"created_at\":1500000000}\n{\"ts\":202603011007}\0{}\n",
        0..144,
        b"\x03\x00\xfa\x32\x09\xc1\x01\x0a\x00\x00\x00\x00\x00\x00\x00\x00",
        &[
            "json 2026-03-01T10:07:00Z ts=1772359620",
            "json 2027-01-01T00:02:00Z",
            "json 2026-03-01T10:07:00Z items.ts=1772359620",
            "json 2017-07-14T02:40:00Z log_time=1772359620 created_at=1500000000",
            "json 1976-06-02T22:36:51.007Z ts=202603011007 ts=202603011007",
        ],
    );
    assert_reopens(
        "{\"ts\":1772359620,\"Records\":[{\"a\":1},{\"firstSeen\":1500000000}]}",
        0..62,
        b"\x03\x00\x73\x3f\x9c\x0d\x01\x0a\x05\x00\x00\x00\x00\x00\x00\x00",
        &["json 2027-01-01T00:02:00Z a=1", "json 2017-07-14T02:40:00Z firstSeen=1500000000"],
    );
    assert_reopens(
        "Event Date,Event Time,User\n2026-03-01,10:07:00,\"a\\\",b\"\nEvent Date,User,Host\n",
        0..76,
        b"\x03\x00\x26\xd6\x40\x0d\x00\x00\x0a\x00\x01\x00\x00\x00\x00\x00\x00",
        &["text 2027-01-01T00:02:00Z", "text 2027-01-01T00:02:00Z", "text 2027-01-01T00:02:00Z"],
    );
}
