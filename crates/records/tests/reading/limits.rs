//! Input past a limit is refused or left out without being held, and damage is never silent.

use std::io::{self, Read};
use std::ops::ControlFlow;

use spoor_model::{ReadSettings, Timestamp};
use spoor_records::{
    Block, BlockReader, FileSummary, Parser, ReadError, ReadOptions, limits, loose_file, read_file,
};

use crate::harness::{Reading, gzip, one, zstd};

fn stream(input: impl Read) -> Result<FileSummary, ReadError> {
    let file = loose_file("log", Timestamp::default());
    read_file(input, file, &ReadSettings::default(), ReadOptions::default(), |_| ControlFlow::Continue(()))
}

fn assert_refused(input: impl Read, cause: &str) {
    match stream(input) {
        Err(ReadError::Refused(message)) => assert!(message.contains(cause), "{message}"),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_record_past_the_limit_costs_only_itself() {
    let starts_and_ends = [
        ("ok\n", "\nok\n"),
        ("{}\n{\"a\":\"", "\"}\n{}"),
        ("{}\n{\"a\":\"", "\n{}"),
        ("{\"Records\":[{},{\"a\":\"", "}\\\"\"},{}]}"),
        ("a,b\n1,2\n3,", "\n4,5"),
    ];
    for (start, end) in starts_and_ends {
        for length in [limits::RECORD_BYTES + 1, 2 * limits::RECORD_BYTES] {
            let (file, mut held) = (loose_file("a.csv", Timestamp::default()), 0);
            let input = start.as_bytes().chain(io::repeat(b'x').take(length as u64)).chain(end.as_bytes());
            let summary = read_file(input, file, &ReadSettings::default(), ReadOptions::default(), |block| {
                held += block.bytes().len();
                ControlFlow::Continue(())
            });
            let FileSummary { records, unreadable, .. } = summary.unwrap();
            assert!(records == 2 && held < 100, "{start}: {records} records in {held} bytes");
            assert!(unreadable.unwrap().contains("record 2 is longer than the limit of 32 MiB"));
        }
    }
}

#[test]
fn a_record_at_the_limit_is_read() {
    let line = |length| io::repeat(b'x').take(length as u64).chain(&b"\n"[..]);
    assert_eq!(stream(line(limits::RECORD_BYTES)).unwrap().records, 1);
    assert_refused(line(limits::RECORD_BYTES + 1), "longer than the limit");
}

#[test]
fn a_compression_bomb_is_refused() {
    let frame = zstd(&[&[b'x'; 1 << 20][..], b"\n"].concat());
    assert_refused(&frame.repeat(10_000)[..], "expands more than 1000 times");
    assert_refused(&gzip(&frame.repeat(10_000))[..], "expands more than 1000 times");
    assert_refused(&(0..5).fold(b"a\n".to_vec(), |file, _| gzip(&file))[..], "layers");
}

#[test]
fn neither_depth_nor_bulk_hides_the_other_fields() {
    let objects = |depth| format!("{}1{}", r#"{"a":"#.repeat(depth), "}".repeat(depth));
    let arrays = |depth| format!(r#"{}"]\"",1{}"#, "[".repeat(depth), "]".repeat(depth));
    let bulk = format!("[{}0]", "0,".repeat(1 << 20));
    assert_eq!(one(objects(limits::NESTING)).fields[0].1, "1");
    assert_eq!(one(objects(limits::NESTING + 1)).fields[0].1, r#"{"a":1}"#);
    for cover in [objects(300), objects(200_000), arrays(255), arrays(256), arrays(200_000), bulk] {
        let record = format!(r#"{{"x":{cover},"user":"ann","tags":["b"],"ts":1774130400}}"#);
        let (file, mut seen) =
            (format!(r#"{{"Records":[{record},{{"user":"ann","tags":["b"],"ts":1774130400}}]}}"#), 0);
        let check = |block: &Block<'_>| {
            for raw in block.records() {
                let mut parser = Parser::default();
                let record = parser.parse(block, raw);
                let first = |name: &str| record.get(&name.into()).next().unwrap().bytes;
                assert_eq!((first("user"), first("tags")), (&b"ann"[..], &b"b"[..]));
                assert_eq!(record.time().seconds(), 1_774_130_400);
                seen += 1;
            }
            ControlFlow::Continue(())
        };
        let name = loose_file("log", Timestamp::default());
        read_file(file.as_bytes(), name, &ReadSettings::default(), ReadOptions::default(), check).unwrap();
        assert_eq!(seen, 2);
    }
}

#[test]
fn damage_is_told_from_trouble_with_the_input() {
    let text: String = (0..20_000).map(|n| format!("line {n}\n")).collect();
    let mut file = gzip(text.as_bytes());

    struct Broken;
    impl Read for Broken {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::ErrorKind::UnexpectedEof.into())
        }
    }
    for whole in [file.clone(), gzip(&file), zstd(text.as_bytes())] {
        let outcome = stream(whole[..whole.len() / 2].chain(Broken));
        assert!(
            matches!(&outcome, Err(ReadError::Io(error)) if error.kind() == io::ErrorKind::UnexpectedEof)
        );
    }

    assert_eq!(stream(file.chain(&[0; 100][..])).unwrap().records, 20_000);
    let followed = stream(file.chain(&b"more text"[..])).unwrap();
    assert_eq!((followed.records, followed.unreadable.is_some()), (20_000, true));
    assert!(matches!(stream(&file[..12]), Err(ReadError::Damaged(_))));
    let checksum = file.len() - 8;
    file[checksum] ^= 1;
    for whole in [gzip(&file), file] {
        assert_eq!(stream(&whole[..]).unwrap().unreadable.unwrap(), "damaged: gzip: incorrect data check");
    }
}

#[test]
fn a_block_whose_bytes_changed_does_not_open() {
    let (info, sidecar) = &Reading::default().run(b"a\nb\n").unwrap().blocks[0];
    assert!(matches!(BlockReader::default().open(info, b"a\nc\n", sidecar), Err(ReadError::Damaged(_))));
}

/// Looking ahead from each of these lines would take hours.
#[test]
fn lines_that_each_go_on_into_the_next_are_records_however_many() {
    let long = format!("{{\"a\":\"{}\",\"b\":\n", "x".repeat(1000));
    let past_the_limit = (limits::RECORD_BYTES + (12 << 20)) / long.len();
    let cases = [
        (&long[..], past_the_limit, "", 0),
        ("{\"a\":\n", 1_000_000, "", 0),
        ("{\"a\":[{},\n", 500_000, "stop\n", 1),
        ("{\"Records\":\n", 500_000, "{\"a\":\n1}\n", 1),
    ];
    for (line, count, end, more) in cases {
        let summary = stream(format!("{{}}\n{}{end}", line.repeat(count)).as_bytes()).unwrap();
        assert_eq!(summary.records, 1 + count as u64 + more, "{line}");
    }
}
