//! Measures reading on one core: `cargo run --release -p spoor-records --example measure [--copy] FILE...`
//!
//! Files are held in memory. Speeds are of uncompressed bytes, from the best of three runs.

use std::error::Error;
use std::hint::black_box;
use std::ops::ControlFlow;
use std::time::Instant;

use spoor_model::{CopyPolicy, ReadSettings, TimeRange, Timestamp};
use spoor_records::{Block, BlockReader, Parser, ReadError, ReadOptions, loose_file, read_file};

fn read_all(
    files: &[(String, Vec<u8>)],
    settings: &ReadSettings,
    mut each: impl FnMut(usize, &Block<'_>),
) -> Result<(), ReadError> {
    for (index, (path, bytes)) in files.iter().enumerate() {
        read_file(
            &bytes[..],
            loose_file(path, Timestamp::default()),
            settings,
            ReadOptions::default(),
            |block| {
                each(index, block);
                ControlFlow::Continue(())
            },
        )?;
    }
    Ok(())
}

fn seconds(mut work: impl FnMut() -> Result<(), ReadError>) -> Result<f64, ReadError> {
    (0..3).try_fold(f64::MAX, |best, _| {
        let start = Instant::now();
        work().map(|()| best.min(start.elapsed().as_secs_f64()))
    })
}

fn main() -> Result<(), Box<dyn Error>> {
    let (flags, paths): (Vec<_>, Vec<_>) =
        std::env::args().skip(1).partition(|argument| argument == "--copy");
    let copy = if flags.is_empty() { CopyPolicy::Auto } else { CopyPolicy::Always };
    let settings = ReadSettings { copy, ..ReadSettings::default() };
    let files = paths.into_iter().map(|path| std::fs::read(&path).map(|bytes| (path, bytes)));
    let files = files.collect::<Result<Vec<_>, _>>()?;

    let (mut blocks, mut parser, mut parsing) = (Vec::new(), Parser::default(), 0.0);
    read_all(&files, &settings, |file, block| {
        blocks.push((file, block.info(TimeRange::ALL), block.sidecar().to_vec()));
        let parse = || {
            for raw in block.records() {
                let record = parser.parse(block, raw);
                black_box((record.time(), record.text()));
            }
            Ok(())
        };
        parsing += seconds(parse).expect("parsing cannot fail");
    })?;
    let streaming = seconds(|| read_all(&files, &settings, |_, block| _ = black_box(block.record_count())))?;
    let mut reader = BlockReader::default();
    let reopening = seconds(|| {
        blocks.iter().try_for_each(|(file, info, sidecar)| {
            let raw = &files[*file].1[info.raw.start as usize..info.raw.end as usize];
            reader.open(info, raw, sidecar).map(drop)
        })
    })?;

    let count = blocks.len() as f64;
    let bytes: f64 = blocks.iter().map(|(_, info, _)| f64::from(info.bytes)).sum();
    let ranges: f64 = blocks.iter().map(|(_, info, _)| (info.raw.end - info.raw.start) as f64).sum();
    let sidecars: f64 = blocks.iter().map(|(.., sidecar)| sidecar.len() as f64).sum();
    let speed = |seconds: f64| bytes / 1e6 / seconds;
    println!(
        "{:.0} MB, {count} blocks | MB/s: stream {:.0}, parse {:.0}, reopen {:.0} | sidecars {:.3}% | a block: {:.1} KB, {:.3} ms",
        bytes / 1e6,
        speed(streaming),
        speed(parsing),
        speed(reopening),
        sidecars / bytes * 100.0,
        (ranges + sidecars) / count / 1e3,
        reopening / count * 1e3,
    );
    Ok(())
}
