//! Gives each block to the old code and the new in turn, so that other work on the machine slows both alike.
//!
//! `ab time TASKS FOLDER...` prints ns a byte for each line of TASKS. `ab same ROUNDS FOLDER...` checks that both read
//! every line alike, and as many mangled copies of it.

use std::path::{Path, PathBuf};

use cpu_time::ThreadTime;
use rand::{RngExt, SeedableRng, rngs::StdRng};

macro_rules! side {
    ($side:ident, $model:ident, $records:ident, $query:ident, $rules:ident) => {
        mod $side {
            use std::hint::black_box;
            use std::ops::ControlFlow;

            use $model::{Source, SourceId, Timestamp};
            use $query::*;
            use $records::{Block, OwnedBlock, Parser, loose_file, read_file};

            pub fn blocks(file: &[u8], key: &str) -> Vec<OwnedBlock> {
                let (mut blocks, name) = (Vec::new(), loose_file(key, Timestamp(1_800_000_000_000_000_000)));
                _ = read_file(file, name, &Default::default(), Default::default(), |block| {
                    blocks.push(block.to_owned());
                    ControlFlow::Continue(())
                });
                blocks
            }

            pub fn describe(file: &[u8], key: &str) -> Vec<String> {
                let (mut parser, mut all) = (Parser::default(), Vec::new());
                for block in blocks(file, key) {
                    let block = block.as_block();
                    for raw in block.records() {
                        let record = parser.parse(&block, raw);
                        let text = record.text().escape_ascii();
                        let mut line = format!(
                            "{} | {text} {} {}",
                            raw.bytes.escape_ascii(),
                            record.format(),
                            record.time().0
                        );
                        record.pieces().for_each(|piece| line += &format!(" <{}>", piece.escape_ascii()));
                        for field in record.fields() {
                            let mut path = Vec::new();
                            field.write_path(&mut path);
                            let path = String::from_utf8_lossy(&path);
                            for path in [&path[..], path.rsplit_once('.').map_or("", |(parent, _)| parent)] {
                                for value in record.get(&path.into()).take(3) {
                                    line +=
                                        &format!(" {path}={:?}:{}", value.kind, value.bytes.escape_ascii());
                                }
                            }
                        }
                        all.push(line);
                    }
                }
                all
            }

            pub fn task(line: &str) -> Box<dyn FnMut(&Block<'_>) -> usize> {
                let mut parser = Parser::default();
                match line.split_once(' ').unwrap_or((line, "")) {
                    ("!parse", _) => Box::new(move |block| {
                        block
                            .records()
                            .map(|raw| {
                                let it = parser.parse(block, raw);
                                black_box(it.time());
                                it.text().len()
                            })
                            .sum()
                    }),
                    ("!frame", _) => Box::new(|block| {
                        let mut count = 0;
                        _ = read_file(
                            block.bytes(),
                            loose_file("", Timestamp(0)),
                            &Default::default(),
                            Default::default(),
                            |it| {
                                count += it.record_count();
                                ControlFlow::Continue(())
                            },
                        );
                        count
                    }),
                    ("!rules", folder) => {
                        let texts: Vec<_> = crate::files(folder.as_ref())
                            .iter()
                            .map(|it| std::fs::read(it).unwrap())
                            .collect();
                        let set = $rules::RuleSet::compile(
                            texts.iter().flat_map(|yaml| $rules::load(yaml)).flatten(),
                        );
                        let (name, url, added_at, settings) = Default::default();
                        let mut detector = $rules::Detector::new(
                            &set,
                            &Source { id: SourceId(0), name, url, added_at, settings },
                        );
                        Box::new(move |block| {
                            let mut count = 0;
                            for raw in block.records() {
                                let record = parser.parse(block, raw);
                                black_box((record.time(), record.text()));
                                detector.detect(&record, |_| count += 1);
                            }
                            count
                        })
                    }
                    ("!sweep", count) => {
                        let indicator = |number: u64| {
                            let bits = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
                            match number % 3 {
                                0 => format!("www.h{bits:x}.com"),
                                1 => std::net::Ipv4Addr::from_bits((bits >> 32) as u32).to_string(),
                                _ => format!("{bits:016x}").repeat(4),
                            }
                        };
                        let list =
                            IndicatorList::from_items((0..count.parse().unwrap()).map(indicator)).unwrap();
                        let (matcher, mut buffers) =
                            (IndicatorMatcher::new(&list.indicators), SweepBuffers::default());
                        Box::new(move |block| {
                            block
                                .records()
                                .map(|raw| matcher.find(&parser.parse(block, raw), &mut buffers).len())
                                .sum()
                        })
                    }
                    _ => {
                        crate::search!($side, line, parser)
                    }
                }
            }
        }
    };
}
macro_rules! search {
    (old, $line:ident, $parser:ident) => {{
        let query = parse($line).unwrap();
        let (prefilter, matcher) = (Prefilter::new(&query.filter), Matcher::new(&query.filter).unwrap());
        let (mut partial, mut buffers) = (Partial::new(&query.pipeline), Default::default());
        let (no_prefilter, mut resting) = (Prefilter::default(), 0u8);
        Box::new(move |block| {
            let (mut hits, mut candidates) = (0, 0);
            for index in
                (if resting > 0 { &no_prefilter } else { &prefilter }).candidates(block, &mut buffers)
            {
                let record = $parser.parse(block, block.record(index));
                candidates += 1;
                if matcher.matches(&record) {
                    hits += 1;
                    partial.iter_mut().for_each(|it| it.add(&record, Origin::default()).unwrap());
                }
            }
            resting = if resting == 0 && candidates > block.record_count() * 3 / 4 {
                7
            } else {
                resting.saturating_sub(1)
            };
            hits
        })
    }};
    (new, $line:ident, $parser:ident) => {{
        let query = parse($line).unwrap();
        let scan = Scan::new(&query.filter, Some(&query.pipeline)).unwrap();
        let (mut partial, mut buffers) = (Partial::new(&query.pipeline), Default::default());
        Box::new(move |block| {
            let mut hits = 0;
            let add = |record: &new_records::Record<'_>| {
                hits += 1;
                partial.as_mut().map_or(Ok(()), |it| it.add(record, Origin::default()))
            };
            scan.each_match(block, &mut buffers, add).unwrap();
            hits
        })
    }};
}
use search;
side!(old, old_model, old_records, old_query, old_rules);
side!(new, new_model, new_records, new_query, new_rules);

fn files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = path.read_dir() else {
        return path.exists().then(|| path.to_owned()).into_iter().collect();
    };
    let mut all: Vec<_> = entries.flat_map(|entry| files(&entry.unwrap().path())).collect();
    all.sort();
    all
}

fn time(tasks: &str, folder: &Path) {
    const BYTES: usize = 60_000_000;
    let (mut pairs, mut held) = (Vec::new(), 0);
    for path in files(folder) {
        let (file, key) = (std::fs::read(&path).unwrap(), path.to_string_lossy());
        let more: Vec<_> = old::blocks(&file, &key).into_iter().zip(new::blocks(&file, &key)).collect();
        held += more.iter().map(|(it, _)| it.as_block().bytes().len()).sum::<usize>();
        pairs.extend(more);
        if held > BYTES / 2 {
            break;
        }
    }
    let only_new = std::env::var("ONLY_NEW").map_or(0, |rounds| rounds.parse().unwrap());
    print!("{:12}", folder.file_name().unwrap().to_string_lossy());
    for line in tasks.lines() {
        let (mut old, mut new, mut seconds, mut bytes) = (old::task(line), new::task(line), [0.0; 2], 0);
        for (a, b) in &pairs {
            assert_eq!(old(&a.as_block()), new(&b.as_block()), "{line}");
        }
        for (a, b) in pairs.iter().cycle() {
            // A block that has just been inflated is in the cache.
            let mut timed = |side: usize, block: &[u8], work: &mut dyn FnMut() -> usize| {
                std::hint::black_box(block.iter().step_by(64).fold(0, |all, byte| all ^ byte));
                let start = ThreadTime::now();
                work();
                seconds[side] += start.elapsed().as_secs_f64();
            };
            let (a, b) = (a.as_block(), b.as_block());
            if only_new == 0 {
                timed(0, a.bytes(), &mut || old(&a));
            }
            timed(1, b.bytes(), &mut || new(&b));
            bytes += a.bytes().len();
            if bytes > BYTES * only_new.max(1) {
                break;
            }
        }
        print!(" | {:.3} {:.3}", seconds[0] * 1e9 / bytes as f64, seconds[1] * 1e9 / bytes as f64);
    }
    println!();
}

fn same(rounds: usize, folder: &Path) {
    const INSERTIONS: &[&str] = &[
        "\"",
        "\"\"",
        "\\",
        "\\\\",
        "\\\"",
        "\\n",
        "\\b",
        "\\u00",
        "\\u0041",
        "\\ud83d\\ude00",
        "\\x41",
        "\n",
        "\r",
        "{",
        "}",
        "[",
        "]",
        "[]",
        "{}",
        ",",
        ", ",
        ":",
        " ",
        "  ",
        "=",
        "|",
        "\t",
        "#",
        "'",
        "(",
        ")",
        ";",
        "-",
        ".",
        "0",
        "9",
        "e",
        "Z",
        "+",
        "T",
        "é",
        "\0",
        "\x1b[0m",
        " a=b",
        "/",
    ];
    let (mut random, mut count) = (StdRng::seed_from_u64(1), 0);
    for path in files(folder).into_iter().take(60) {
        let key = path.to_string_lossy();
        let file = std::fs::read(&path).unwrap();
        let Some(first) = old::blocks(&file, &key).into_iter().next() else { continue };
        let text = std::process::Command::new("zcat").arg("-f").arg(&path).output().unwrap().stdout;
        let text = &text[..text.len().min(first.as_block().bytes().len()).min(100_000)];
        for round in 0..=rounds {
            let mut text = text.to_vec();
            for _ in 0..if round == 0 { 0 } else { text.len() / random.random_range(60..3000) + 1 } {
                let start = random.random_range(0..=text.len());
                let end = text.len().min(start + [0, 0, 0, 1, 1, 5][random.random_range(0..6)]);
                text.splice(
                    start..end,
                    INSERTIONS.get(random.random_range(0..INSERTIONS.len() + 8)).unwrap_or(&"").bytes(),
                );
            }
            let (old, new) = (old::describe(&text, &key), new::describe(&text, &key));
            old.iter().zip(&new).for_each(|(old, new)| assert!(old == new, "{key}\n{old}\n{new}"));
            assert_eq!(old.len(), new.len(), "{key}");
            count += old.len();
        }
    }
    println!("{}: {count} records alike", folder.display());
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    for folder in &arguments[2..] {
        match &arguments[0][..] {
            "time" => time(&arguments[1], folder.as_ref()),
            _ => same(arguments[1].parse().unwrap(), folder.as_ref()),
        }
    }
}
