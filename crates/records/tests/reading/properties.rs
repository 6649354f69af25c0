//! Seeded random files. `SPOOR_FUZZ_ROUNDS` multiplies the number of them.
//!
//! The harness reopens every block and checks the contract of every record, so a test here that only reads
//! a file still asserts a good deal.

use std::io::{Read, Write};

use flate2::Compression;
use flate2::write::GzEncoder;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use spoor_model::{CopyPolicy, ReadSettings};
use spoor_records::{BlockReader, Parser, ReadError, Sections, narrow, needs_sidecar};

use crate::formats::CASES;
use crate::harness::{Reading, gzip, zstd};

pub fn for_seeds(count: u64, test: impl Fn(&mut StdRng) + std::panic::RefUnwindSafe) {
    let rounds = std::env::var("SPOOR_FUZZ_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap());
    for seed in 0..count * rounds {
        let outcome = std::panic::catch_unwind(|| test(&mut StdRng::seed_from_u64(seed)));
        assert!(outcome.is_ok(), "seed {seed}");
    }
}

pub fn pick<T: Copy>(random: &mut StdRng, choices: &[T]) -> T {
    *choices.choose(random).unwrap()
}

pub fn reading(random: &mut StdRng) -> Reading {
    Reading {
        block_bytes: pick(random, &[1, 7, 64, 300, 5000, 40_000]),
        read_bytes: pick(random, &[1, 13, 4096, usize::MAX]),
        ..Reading::default()
    }
}

/// Members, frames and deflate blocks end at random bytes, so records straddle all of them.
pub fn compress(random: &mut StdRng, text: &[u8]) -> Vec<u8> {
    let part_bytes = random.random_range(text.len() / 4 + 1..text.len() * 2 + 2);
    match random.random_range(0..6) {
        0 => text.to_vec(),
        1 => text.chunks(part_bytes).flat_map(zstd).collect(),
        2 => gzip(&gzip(text)),
        _ => text
            .chunks(part_bytes)
            .flat_map(|part| {
                let mut encoder = GzEncoder::new(Vec::new(), Compression::new(random.random_range(0..10)));
                for piece in part.chunks(random.random_range(part.len() / 20 + 1..part.len() + 2)) {
                    encoder.write_all(piece).unwrap();
                    encoder.flush().unwrap();
                }
                encoder.finish().unwrap()
            })
            .collect(),
    }
}

fn string(random: &mut StdRng) -> String {
    let parts = [
        "a",
        "B",
        ".",
        "\\",
        "\"",
        "\n",
        "}{",
        "]",
        "é",
        "😀",
        "\u{1}",
        "10.1.2.3",
        "a longer run of plain words",
    ];
    (0..random.random_range(0..6)).map(|_| pick(random, &parts)).collect()
}

fn value(random: &mut StdRng, depth: u32) -> Value {
    match random.random_range(0..if depth < 3 { 7 } else { 5 }) {
        0 => json!(random.random::<i64>()),
        1 => json!(pick(random, &[Some(true), Some(false), None])),
        2..5 => json!(string(random)),
        5 => (0..random.random_range(0..4)).map(|_| value(random, depth + 1)).collect(),
        _ => object(random, depth + 1),
    }
}

fn object(random: &mut StdRng, depth: u32) -> Value {
    Value::Object((0..random.random_range(0..6)).map(|_| (string(random), value(random, depth))).collect())
}

fn leaves(value: &Value, path: Option<&str>, out: &mut Vec<(String, String)>) {
    match value {
        Value::Object(members) => members.iter().for_each(|(key, value)| {
            leaves(value, Some(&path.map_or(key.clone(), |path| format!("{path}.{key}"))), out);
        }),
        Value::Array(elements) => elements.iter().for_each(|element| leaves(element, path, out)),
        scalar => out.push((path.unwrap().into(), scalar.as_str().map_or(scalar.to_string(), String::from))),
    }
}

#[test]
fn json_in_any_wrapping_gives_the_fields_that_serde_json_sees() {
    for_seeds(400, |random| {
        let count = pick(random, &[1, 3, 30, 30, 600]);
        let objects: Vec<_> = (0..count).map(|_| object(random, 0)).collect();
        let print = pick(random, &[|value: &Value| format!("{value}"), |value: &Value| format!("{value:#}")]);
        let separator = pick(random, &["\n", "\r\n", "", " ", "\n\n"]);
        let documents = match random.random_range(0..4) {
            0 => vec![json!(objects)],
            1 => objects.chunks(7).map(|chunk| json!({ "Records": chunk })).collect(),
            _ => objects.clone(),
        };
        let text = documents.iter().map(print).collect::<Vec<_>>().join(separator);
        let outcome = reading(random).run(&compress(random, text.as_bytes())).unwrap();
        assert_eq!(outcome.records.len(), objects.len());
        for (record, object) in outcome.records.iter().zip(&objects) {
            let mut expected = Vec::new();
            leaves(object, None, &mut expected);
            assert_eq!(record.fields, expected);
        }
    });
}

#[test]
fn csv_gives_back_the_cells_that_were_written() {
    for_seeds(200, |random| {
        let rows: Vec<_> = (0..pick(random, &[1, 5, 200]))
            .map(|id| [id.to_string(), string(random), string(random)])
            .collect();
        let delimiter = pick(random, &[",", ";", "\t"]);
        let quoted = |row: &[String; 3]| {
            row.each_ref().map(|cell| format!("\"{}\"", cell.replace('"', "\"\""))).join(delimiter)
        };
        let lines: Vec<_> =
            [["id", "x", "y"].join(delimiter)].into_iter().chain(rows.iter().map(quoted)).collect();
        let text = lines.join(pick(random, &["\n", "\r\n"]));
        let outcome =
            Reading { key: "a.csv.gz", ..reading(random) }.run(&compress(random, text.as_bytes())).unwrap();
        let read = outcome
            .records
            .iter()
            .map(|record| record.fields.iter().map(|(_, cell)| cell.clone()).collect::<Vec<_>>());
        assert_eq!(read.collect::<Vec<_>>(), rows);
    });
}

pub fn mangle(random: &mut StdRng, bytes: &mut Vec<u8>) {
    let insertions = [
        "\"",
        "\"\"",
        "\\",
        "\n",
        "\r",
        "{",
        "}",
        "[",
        "]",
        ",",
        ":",
        " ",
        "=",
        "|",
        "\t",
        "#",
        "'",
        "\u{feff}",
        "\0",
        "é",
        "::1",
        "2001:db8::1",
        "\\u00",
        "\\x41",
        "9999999999999999999",
        "{\"Records\":[",
    ];
    for _ in 0..random.random_range(1..5) {
        let start = random.random_range(0..=bytes.len());
        let end = bytes.len().min(start + pick(random, &[0, 0, 1, 1, 5, 40]));
        let insertion = if random.random_bool(0.7) { pick(random, &insertions) } else { "" };
        bytes.splice(start..end, insertion.bytes());
    }
}

#[test]
fn mangled_files_give_the_same_records_whatever_the_block_size() {
    for_seeds(10_000, |random| {
        let mut text = Vec::new();
        let favourite = pick(random, CASES).0;
        for _ in 0..random.random_range(1..5) {
            let mut part =
                if random.random_bool(0.7) { favourite } else { pick(random, CASES).0 }.as_bytes().to_vec();
            mangle(random, &mut part);
            text.extend(part.into_iter().chain(pick(random, &["\n", "\n", "\r\n", ""]).bytes()));
        }
        assert_eq!(reading(random).run(&text).unwrap().raws(), Reading::default().run(&text).unwrap().raws());
    });
}

#[test]
fn a_mangled_compressed_file_is_unchanged_or_says_that_it_is_damaged() {
    let text: String = (0..3000).map(|n| format!("line {}\n", n * n)).collect();
    let file = gzip(text.as_bytes());
    for_seeds(300, |random| {
        let mut body = file[10..].to_vec();
        mangle(random, &mut body);
        let outcome = Reading { block_bytes: 5000, ..reading(random) }.run(&[&file[..10], &body].concat());
        match outcome {
            Ok(outcome) => {
                assert!(outcome.summary.unreadable.is_some() || outcome.raws().into_iter().eq(text.lines()))
            }
            Err(error) => assert!(!matches!(error, ReadError::Io(_))),
        }
    });
}

/// zlib and zstd say how much of the text can be had.
#[test]
fn a_file_that_is_cut_short_gives_every_whole_record_before_the_cut() {
    for_seeds(400, |random| {
        let (start, separator) = pick(random, &[("", "\n"), ("{\"Records\":[", ","), ("n\tword\n", "\r\n")]);
        let record = |n: u32| match start {
            "n\tword\n" => format!("{n}\tw{}", n * n),
            _ => format!("{{\"n\":{}}}", n * n),
        };
        let records: Vec<_> = (0..pick(random, &[30, 3000])).map(record).collect();
        let text = format!("{start}{}{separator}", records.join(separator));
        let is_gzip = random.random_bool(0.7);
        let mut file: Vec<u8> = match is_gzip {
            true => gzip(text.as_bytes()),
            false => text.as_bytes().chunks(200).flat_map(zstd).collect(),
        };
        file.truncate(random.random_range(file.len() / 2..file.len()));
        let mut readable = Vec::new();
        let mut decoder: Box<dyn Read> = match is_gzip {
            true => Box::new(flate2::read::GzDecoder::new(&file[..])),
            false => Box::new(zstd::Decoder::new(&file[..]).unwrap()),
        };
        if decoder.read_to_end(&mut readable).is_ok() {
            return;
        }
        let ends =
            readable.iter().filter(|&&byte| byte == if separator == "\r\n" { b'\n' } else { b'}' }).count();
        let whole = ends.saturating_sub(usize::from(separator == "\r\n"));
        match (Reading {
            key: "a.tsv.gz",
            block_bytes: pick(random, &[300, 5000, 1 << 20]),
            ..reading(random)
        })
        .run(&file)
        {
            Ok(outcome) => {
                assert_eq!(outcome.raws(), records[..whole]);
                assert!(outcome.summary.unreadable.unwrap().contains("cut short"));
            }
            Err(error) => assert!(whole == 0 && error.to_string().contains("cut short"), "{error}"),
        }
    });
}

#[test]
fn a_block_reopened_from_mangled_parts_is_an_error_or_has_its_bytes() {
    for_seeds(1000, |random| {
        let text = pick(random, CASES).0.repeat(8);
        let file = compress(random, text.as_bytes());
        let outcome = Reading { block_bytes: 300, ..Reading::default() }.run(&file).unwrap();
        let Some((mut info, mut sidecar)) = outcome.blocks.choose(random).cloned() else { return };
        let sections = Sections::only(random.random_range(0..Sections::MOST as u8));
        let narrowed_first = random.random_bool(0.5);
        info = narrow(&info, sections).filter(|_| narrowed_first).unwrap_or(info);
        let mut raw = file[info.raw.start as usize..info.raw.end as usize].to_vec();
        let part =
            [&mut raw, &mut sidecar, &mut info.resume].into_iter().nth(random.random_range(0..3)).unwrap();
        match random.random_range(0..=part.len()) {
            index if index < part.len() => part[index] = random.random(),
            _ => mangle(random, part),
        }
        info = narrow(&info, sections).filter(|_| random.random_bool(0.3)).unwrap_or(info);
        if let Ok(block) = BlockReader::default().open(&info, &raw, &sidecar) {
            assert!(memchr::memmem::find(text.as_bytes(), block.bytes()).is_some());
            block.records().for_each(|raw| _ = Parser::default().parse(&block, raw).time());
        }
    });
}

fn large_text() -> String {
    let mut random = StdRng::seed_from_u64(1);
    (0..20_000)
        .map(|n| {
            format!(
                "line {n} {:x} {}\n",
                random.random::<u128>(),
                "padding ".repeat(random.random_range(0..250))
            )
        })
        .collect()
}

#[test]
fn large_gzip_files_are_read_in_place_a_small_range_at_a_time() {
    let mut random = StdRng::seed_from_u64(2);
    let text: String =
        (0..60_000).map(|n| format!("line {n} from host-{:x} is fine\n", random.random::<u64>())).collect();
    let file = gzip(text.as_bytes());
    let outcome = Reading { block_bytes: 256 << 10, ..Reading::default() }.run(&file).unwrap();
    assert!(outcome.raws().into_iter().eq(text.lines()));
    assert!(outcome.blocks.len() >= 8 && !needs_sidecar(&outcome.blocks[0].0));
    let fetched: u64 = outcome.blocks.iter().map(|(info, _)| info.raw.end - info.raw.start).sum();
    assert!(
        (file.len() as u64 - 18..file.len() as u64 * 21 / 20).contains(&fetched),
        "{fetched} of {}",
        file.len()
    );

    // In order, a block has its window from the one before it.
    let mut reader = BlockReader::default();
    for (info, _) in &outcome.blocks {
        reader.open(info, &file[info.raw.start as usize..info.raw.end as usize], &[]).unwrap();
    }

    let sections = |(info, _): &(_, _)| {
        [0, 3, 7].map(|eighth| narrow(info, Sections::only(eighth * (Sections::MOST / 8) as u8)).unwrap())
    };
    let sections: Vec<_> = outcome.blocks[..8].iter().flat_map(sections).collect();
    let for_sections: u64 = sections.iter().map(|info| info.raw.end - info.raw.start).sum();
    assert!(for_sections / 24 < fetched / outcome.blocks.len() as u64 / 3, "{for_sections} and {fetched}");
}

#[test]
fn only_what_cannot_be_reached_is_copied() {
    let text = large_text();
    let copied = |file: &[u8], copy| {
        let outcome = Reading::with(ReadSettings { copy, ..ReadSettings::default() }).run(file).unwrap();
        assert!(outcome.raws().into_iter().eq(text.lines()));
        outcome.blocks.iter().map(|(info, _)| info.raw.is_empty()).collect::<Vec<_>>()
    };
    let frames: Vec<u8> = text.as_bytes().chunks(1 << 20).flat_map(zstd).collect();
    assert!(!copied(&frames, CopyPolicy::Auto).contains(&true));
    let ordinary_frames: Vec<u8> = text.as_bytes().chunks(15 << 20).flat_map(zstd).collect();
    assert_eq!(copied(&ordinary_frames, CopyPolicy::Auto), [false, false]);
    assert!(!copied(&frames, CopyPolicy::Always).contains(&false));
    assert!(matches!(copied(&zstd(text.as_bytes()), CopyPolicy::Auto)[..], [_, _, _, true, .., true]));
}
