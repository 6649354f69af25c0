//! A log that is read from bookmark to bookmark gives what reading each version whole does.

use std::ops::ControlFlow;

use spoor_model::{CopyPolicy, ReadSettings, TimeRange};
use spoor_records::{
    Block, BlockReader, Bookmark, FileSummary, Following, Parser, ReadOptions, follow_from, loose_file,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{FILE_TIME, gzip, time};

/// What a file starts with, and its nth record.
type Kind = (&'static str, fn(u64) -> String);

fn instant(n: u64) -> String {
    format!("2026-03-01T10:{:02}:{:02}Z", n / 60 % 60, n % 60)
}

const KINDS: [Kind; 9] = [
    ("", |n| format!("{{\"time\":\"{}\",\"n\":{n},\"pad\":\"{n:0>900}\"}}\n", instant(n))),
    ("", |n| format!("\r\n{{\"time\":\"{}\",\"n\":{n},\"pad\":\"{n:0>900}\"}}", instant(n))),
    ("", |n| format!("{{\n  \"time\": \"{}\",\n  \"pad\": \"{n:0>900}\"\n}}\n", instant(n))),
    ("", |n| format!("{{\"records\":[{{\"time\":\"{}\"}},{{\"pad\":\"{n:0>900}\"}}]}}\n", instant(n))),
    ("\u{feff}", |n| format!("{} ERROR {n:0>900}\n  at frame {n}\n  at main\n", instant(n))),
    ("25/02/2026 10:00:00 start\n", |n| format!("01/03/2026 10:00:{:02} event {n:0>900}\n", n % 60)),
    ("time,n,text\n", |n| format!("{},{n},\"two\nlines {n:0>900}\"\n", instant(n))),
    ("#Fields: date time c-ip cs-uri\n", |n| format!("2026-03-01 10:00:{:02} 10.0.0.1 /{n:0>900}\n", n % 60)),
    ("", |n| format!("<13>Mar  1 10:00:{:02} host app[{n}]: {n:0>900}\n", n % 60)),
];

/// Each may change how the text around it is read.
fn oddities() -> Vec<Vec<u8>> {
    let texts: [&[u8]; _] = [
        b"{\"open\":\n",
        b"}\n",
        b"[\n",
        b"[{\"a\":1},\n",
        b"]\n",
        b"\"\n",
        b"\n",
        b"\r",
        b" and more\n",
        b"\0\0\0",
        b"\xe9t\xe9\n",
        b"\xff\xfeu\0t\0f\0\n\0",
        b"\xef\xbb\xbf",
        b"#Fields: date time s-ip\n",
        b"time,n,text\n",
        b"\nname,size\n",
    ];
    texts.map(Vec::from).into_iter().chain([gzip(b"a compressed line\n")]).collect()
}

#[derive(Clone, Default)]
struct Read {
    /// Each as a search finds it.
    records: Vec<(u64, String)>,
    text: Vec<u8>,
    summary: FileSummary,
    bookmark: Option<Bookmark>,
}

impl Read {
    fn go_on(mut self, mut input: &[u8], is_open: bool, block_bytes: usize) -> Option<Self> {
        let mut sink = |block: &Block<'_>| {
            let (mut reader, mut parser, info) =
                (BlockReader::default(), Parser::default(), block.info(TimeRange::ALL));
            let block = reader.open(&info, &[], block.sidecar()).unwrap();
            for raw in block.records() {
                let record = parser.parse(&block, raw);
                let parsed =
                    (record.time(), record.time_is_guessed(), record.format(), record.lacks_fields());
                self.records.push((raw.number, format!("{parsed:?} {}", String::from_utf8_lossy(raw.bytes))));
            }
            ControlFlow::Continue(())
        };
        let following =
            Following { is_open, on_text: &mut |text| self.text.extend(text), earlier_asides: None };
        let (file, settings) = (
            loose_file("a.log", time(FILE_TIME)),
            ReadSettings { copy: CopyPolicy::Always, ..Default::default() },
        );
        let options = ReadOptions { block_bytes };
        let summary =
            follow_from(&mut self.bookmark, &mut input, file, &settings, options, following, &mut sink)
                .ok()?;
        self.records.sort();
        Some(Self { summary: FileSummary { blocks: 0, ..summary }, ..self })
    }
}

/// Gives how many of its versions were read from a bookmark.
fn play(seed: u64) -> usize {
    let ((start, record), oddities, mut state) = (KINDS[seed as usize % KINDS.len()], oddities(), seed);
    let mut below = |bound: usize| {
        state = xxh3_64(&state.to_le_bytes());
        state as usize % bound
    };
    let (mut log, mut lengths) = (Vec::from(start), Vec::new());
    for n in 0..85 {
        let addition =
            if n >= 72 && below(6) == 0 { oddities[below(oddities.len())].clone() } else { record(n).into() };
        if n >= 64 {
            let line_end = addition.iter().position(|&byte| byte == b'\n').map_or(0, |at| at + 1);
            lengths.push(
                log.len() + [below(addition.len()), line_end, addition.len() - 1, addition.len()][below(4)],
            );
        }
        log.extend(addition);
    }
    let (mut last, mut resumed, block_bytes) = (Read::default(), 0, [1_500, 30_000, 1 << 20][below(3)]);
    for length in lengths {
        let is_open = below(4) > 0;
        let whole = Read::default().go_on(&log[..length], is_open, block_bytes).unwrap();
        let tail = last.bookmark.is_some().then(|| &log[last.text.len()..length]);
        last = match tail.and_then(|tail| last.go_on(tail, is_open, block_bytes)) {
            Some(joined) => {
                let differing = joined.records.iter().zip(&whole.records).find(|(a, b)| a != b);
                assert_eq!((differing, &joined.summary), (None, &whole.summary), "seed {seed}, at {length}");
                assert!(
                    joined.records == whole.records && joined.text == whole.text,
                    "seed {seed}, at {length}"
                );
                resumed += 1;
                joined
            }
            None => whole,
        };
    }
    resumed
}

#[test]
fn what_was_appended_is_read_alone_as_it_is_with_the_rest() {
    let seeds = std::env::var("SPOOR_BOOKMARK_SEEDS").map_or(90, |seeds| seeds.parse().unwrap());
    let mut resumed = [0; KINDS.len()];
    // In this one a list of records breaks off just before a bookmark.
    (0..seeds).chain([1_128]).for_each(|seed| resumed[seed as usize % KINDS.len()] += play(seed));
    println!("versions that were read from a bookmark, by kind: {resumed:?}");
    assert!(resumed.iter().all(|&versions| versions >= 20), "{resumed:?}");
}
