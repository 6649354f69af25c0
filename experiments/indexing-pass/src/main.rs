//! Indexes each file that a line of the input names, and answers with the nanoseconds, the bytes of logs, and a
//! checksum of the segment and the matches. `RULES` may name a folder of rules.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::ControlFlow;
use std::path::Path;

use spoor_model::{Environment, Source, SourceId, TimeRange, Timestamp};
use spoor_records::{Parser, loose_file, read_file};
use spoor_rules::{Detector, RuleSet};
use spoor_segment::{Builder, build_segment};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn thread_nanos() -> i64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a local value.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

fn read_tree(path: &Path) -> Vec<Vec<u8>> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| read_tree(&entry.path())).collect(),
        Err(_) => std::fs::read(path).into_iter().collect(),
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (name, url, settings, added_at) = Default::default();
    let source = Source { id: SourceId(0), name, url, settings, added_at };
    let texts = std::env::var_os("RULES").map_or(Vec::new(), |folder| read_tree(folder.as_ref()));
    let rules = RuleSet::compile(texts.iter().flat_map(|yaml| spoor_rules::load(yaml)).flatten());
    let mut detector = Detector::new(&rules, &source);
    let (mut parser, mut builder) = (Parser::default(), Builder::default());
    let environment = Environment::seeded(0, std::sync::Arc::new(spoor_model::SystemClock));
    for path in std::io::stdin().lines() {
        let (path, mut checksum) = (path?, DefaultHasher::new());
        let (file, stored, started) =
            (loose_file(&path, Timestamp(0)), std::fs::read(&path)?, thread_nanos());
        let summary = read_file(&stored[..], file, &Default::default(), Default::default(), |block| {
            let mut range = TimeRange::EMPTY;
            builder.start_block(block);
            parser.each_run(block, block.records(), |run, _| {
                let run = run.iter().map(|(_, record)| record);
                range = run.clone().map(|it| TimeRange::at(it.time())).fold(range, TimeRange::hull);
                builder.add_records(run.clone());
                for record in run {
                    detector.detect(record, |found| (record.number(), &found.rule.id).hash(&mut checksum));
                }
            });
            builder.end_block(block.info(range), block.sidecar());
            ControlFlow::Continue(())
        })?;
        let segment = build_segment(vec![builder.take()], &environment, 0);
        let nanos = thread_nanos() - started;
        segment.iter().flat_map(|it| &it.objects).for_each(|(_, bytes)| bytes.hash(&mut checksum));
        format!("{:?} {}", detector.recognised(), summary.garbled_records).hash(&mut checksum);
        println!("{nanos} {} {}", summary.bytes, checksum.finish());
    }
    Ok(())
}
