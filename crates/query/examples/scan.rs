//! Times queries over log files on one thread, in CPU time, as a search worker runs them.
//!
//! `cargo run --release -p spoor-query --example scan -- QUERIES FILE...`, with one query a line in QUERIES.
//! The lines `!open`, `!addresses` and `!sweep N` time decompression alone, the address finder and a sweep.

use std::error::Error;
use std::ops::ControlFlow;
use std::time::Duration;

use cpu_time::ThreadTime;
use spoor_model::{BlockInfo, TimeRange, Timestamp};
use spoor_query::text::find_addresses;
use spoor_query::{IndicatorList, IndicatorMatcher, Origin, Partial, Scan, parse};
use spoor_records::{Block, BlockReader, Parser, loose_file, read_file};

type Outcome<T> = Result<T, Box<dyn Error>>;
/// Says how many things it found in a block.
type Work = Box<dyn FnMut(&Block<'_>) -> usize>;

struct StoredBlock {
    info: BlockInfo,
    raw: Vec<u8>,
    sidecar: Vec<u8>,
}

fn main() -> Outcome<()> {
    let mut arguments = std::env::args().skip(1);
    let queries = std::fs::read_to_string(arguments.next().ok_or("give a file of queries, then log files")?)?;
    let mut blocks = Vec::new();
    for path in arguments {
        let file = std::fs::read(&path)?;
        read_file(
            &file[..],
            loose_file(&path, Timestamp(0)),
            &Default::default(),
            Default::default(),
            |block| {
                let info = block.info(TimeRange::ALL);
                let raw = file[info.raw.start as usize..info.raw.end as usize].to_vec();
                blocks.push(StoredBlock { info, raw, sidecar: block.sidecar().to_vec() });
                ControlFlow::Continue(())
            },
        )?;
    }
    let megabytes = blocks.iter().map(|block| f64::from(block.info.bytes) / 1e6).sum::<f64>();
    println!("{megabytes:.0} MB. MB/s with decompression, MB/s without, found, query");
    for line in queries.lines() {
        let (mut work, mut reader) = (work_for(line)?, BlockReader::default());
        let (started, mut working, mut found) = (ThreadTime::now(), Duration::ZERO, 0);
        for StoredBlock { info, raw, sidecar } in &blocks {
            let block = reader.open(info, raw, sidecar)?;
            let opened = ThreadTime::now();
            found += work(&block);
            working += opened.elapsed();
        }
        let speed = |time: Duration| megabytes / time.as_secs_f64();
        println!("{:7.0} {:9.0} {found:9}  {line}", speed(started.elapsed()), speed(working));
    }
    Ok(())
}

fn work_for(line: &str) -> Outcome<Work> {
    Ok(match line.split_once(' ').unwrap_or((line, "")) {
        ("!open", _) => Box::new(|block| block.record_count()),
        ("!addresses", _) => Box::new(|block| {
            let mut found = 0;
            block.records().for_each(|record| find_addresses(record.bytes, |_| found += 1));
            found
        }),
        ("!sweep", count) => sweep(count.parse()?)?,
        _ => search(line)?,
    })
}

fn search(query: &str) -> Outcome<Work> {
    let query = parse(query)?;
    let (scan, mut partial) =
        (Scan::new(&query.filter, Some(&query.pipeline))?, Partial::new(&query.pipeline));
    let mut buffers = Default::default();
    Ok(Box::new(move |block| {
        let mut hits = 0;
        let outcome = scan.each_match(block, Origin::default(), &mut buffers, |record, context| {
            hits += 1;
            partial.as_mut().map_or(Ok(()), |partial| partial.add(record, context))
        });
        outcome.map(|()| hits).expect("the table fits in memory")
    }))
}

/// Of addresses, domains and hashes in equal parts.
fn sweep(count: u64) -> Outcome<Work> {
    let indicator = |number: u64| {
        let bits = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        match number % 3 {
            0 => format!("www.h{bits:x}.com"),
            1 => std::net::Ipv4Addr::from_bits((bits >> 32) as u32).to_string(),
            _ => format!("{bits:016x}").repeat(4),
        }
    };
    let matcher = IndicatorMatcher::new(&IndicatorList::from_items((0..count).map(indicator))?.indicators);
    let (mut parser, mut buffers) = (Parser::default(), Default::default());
    Ok(Box::new(move |block| {
        block.records().map(|raw| matcher.find(&parser.parse(block, raw), &mut buffers).len()).sum()
    }))
}
