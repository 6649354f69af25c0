//! Measures reading on one core: `cargo run --release -p spoor-records --example reading [--copy] FILE...`
//!
//! Files are held in memory. Speeds are of uncompressed bytes. Each file or block counts with its best time
//! in several rounds, which keeps other work on the machine out of the figures.

use std::error::Error;
use std::hint::black_box;
use std::ops::ControlFlow;
use std::time::Instant;

use spoor_model::{CopyPolicy, ReadSettings, TimeRange, Timestamp};
use spoor_records::{
    Block, BlockReader, Parser, ReadError, ReadOptions, Sections, loose_file, narrow, needs_sidecar,
    read_file,
};

fn read(
    file: &(String, Vec<u8>),
    settings: &ReadSettings,
    mut each: impl FnMut(&Block<'_>),
) -> Result<(), ReadError> {
    let (bytes, file) = (&file.1[..], loose_file(&file.0, Timestamp::default()));
    let sink = |block: &Block<'_>| {
        each(block);
        ControlFlow::Continue(())
    };
    read_file(bytes, file, settings, ReadOptions::default(), sink).map(drop)
}

fn seconds<T>(items: &[T], work: impl FnMut(&T) -> Result<(), ReadError>) -> Result<f64, ReadError> {
    Ok(best_seconds(items, work)?.iter().sum())
}

fn best_seconds<T>(
    items: &[T],
    mut work: impl FnMut(&T) -> Result<(), ReadError>,
) -> Result<Vec<f64>, ReadError> {
    const ROUNDS: usize = 5;
    let mut best = vec![f64::MAX; items.len()];
    for _ in 0..ROUNDS {
        for (item, best) in items.iter().zip(&mut best) {
            let start = Instant::now();
            work(item)?;
            *best = best.min(start.elapsed().as_secs_f64());
        }
    }
    Ok(best)
}

fn main() -> Result<(), Box<dyn Error>> {
    let (flags, paths): (Vec<_>, Vec<_>) =
        std::env::args().skip(1).partition(|argument| argument == "--copy");
    let copy = if flags.is_empty() { CopyPolicy::Auto } else { CopyPolicy::Always };
    let settings = ReadSettings { copy, ..ReadSettings::default() };
    let files = paths.into_iter().map(|path| std::fs::read(&path).map(|bytes| (path, bytes)));
    let files = files.collect::<Result<Vec<_>, _>>()?;

    let (mut blocks, mut parser, mut parsing) = (Vec::new(), Parser::default(), 0.0);
    for file in &files {
        read(file, &settings, |block| {
            blocks.push((&file.1, block.info(TimeRange::ALL), block.sidecar().to_vec()));
            let parse = |block: &&Block<'_>| {
                for raw in block.records() {
                    let record = parser.parse(block, raw);
                    black_box((record.time(), record.text()));
                }
                Ok(())
            };
            parsing += seconds(&[block], parse).expect("parsing cannot fail");
        })?;
    }
    let streaming =
        seconds(&files, |file| read(file, &settings, |block| _ = black_box(block.record_count())))?;
    let mut reader = BlockReader::default();
    let reopening = seconds(&blocks, |(file, info, sidecar)| {
        reader.open(info, &file[info.raw.start as usize..info.raw.end as usize], sidecar).map(drop)
    })?;

    // A hunt's line is as likely to be in one byte of the logs as in another.
    let mut hits = Vec::new();
    for (file, whole, sidecar) in &blocks {
        let sections = (0..Sections::MOST as u8).filter_map(|section| narrow(whole, Sections::only(section)));
        let mut sections: Vec<_> = sections.collect();
        if sections.is_empty() {
            sections.push(whole.clone());
        }
        for (at, info) in sections.into_iter().enumerate() {
            let sidecar = if needs_sidecar(&info) { &sidecar[..] } else { &[] };
            hits.push((at, &file[info.raw.start as usize..info.raw.end as usize], sidecar, info));
        }
    }
    // A block's sections lie far apart in a round, or the processor would learn the branches of the bytes that they share.
    hits.sort_by_key(|&(at, ..)| at);
    let times = best_seconds(&hits, |(_, raw, sidecar, info)| reader.open(info, raw, sidecar).map(drop))?;
    let (mut hit_bytes, mut hit_seconds) = (0.0, 0.0);
    for ((_, raw, sidecar, info), seconds) in hits.iter().zip(times) {
        hit_bytes += (raw.len() + sidecar.len()) as f64 * f64::from(info.bytes);
        hit_seconds += seconds * f64::from(info.bytes);
    }

    let count = blocks.len() as f64;
    let bytes: f64 = blocks.iter().map(|(_, info, _)| f64::from(info.bytes)).sum();
    let ranges: f64 = blocks.iter().map(|(_, info, _)| (info.raw.end - info.raw.start) as f64).sum();
    let sidecars: f64 = blocks.iter().map(|(.., sidecar)| sidecar.len() as f64).sum();
    let speed = |seconds: f64| bytes / 1e6 / seconds;
    println!(
        "{:.0} MB, {count} blocks | MB/s: stream {:.0}, parse {:.0}, reopen {:.0} | sidecars {:.3}% | a block: {:.1} KB, {:.3} ms | a hit: {:.1} KB, {:.3} ms",
        bytes / 1e6,
        speed(streaming),
        speed(parsing),
        speed(reopening),
        sidecars / bytes * 100.0,
        (ranges + sidecars) / count / 1e3,
        reopening / count * 1e3,
        hit_bytes / bytes / 1e3,
        hit_seconds / bytes * 1e3,
    );
    Ok(())
}
