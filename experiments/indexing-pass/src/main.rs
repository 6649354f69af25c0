//! Indexes each file that a line of the input names, and answers with the nanoseconds and the bytes of logs.

use std::ops::ControlFlow;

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

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (name, url, settings, added_at) = Default::default();
    let source = Source { id: SourceId(0), name, url, settings, added_at };
    let mut detector = Detector::new(&RuleSet::default(), &source);
    let (mut parser, mut builder) = (Parser::default(), Builder::default());
    let environment = Environment::system();
    for path in std::io::stdin().lines() {
        let path = path?;
        let (file, stored, started) =
            (loose_file(&path, Timestamp(0)), std::fs::read(&path)?, thread_nanos());
        let summary = read_file(&stored[..], file, &Default::default(), Default::default(), |block| {
            let mut range = TimeRange::EMPTY;
            builder.start_block(block);
            for raw in block.records() {
                let record = parser.parse(block, raw);
                range = range.hull(TimeRange::at(record.time()));
                builder.add_record(&record);
                detector.detect(&record, |_| {});
            }
            builder.end_block(block.info(range), block.sidecar());
            ControlFlow::Continue(())
        })?;
        build_segment(vec![builder.take()], &environment, 0);
        println!("{} {}", thread_nanos() - started, summary.bytes);
    }
    Ok(())
}
