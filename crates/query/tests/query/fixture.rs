//! Runs expressions over text the way a search worker does.

use std::ops::ControlFlow;

use rand::RngExt;
use rand::rngs::StdRng;
use spoor_model::Timestamp;
use spoor_query::{Expr, Scan, ScanBuffers};
use spoor_records::{Block, Parser, ReadOptions, Record, loose_file, read_file};

pub fn for_each_block(file: &[u8], block_bytes: usize, mut visit: impl FnMut(&Block<'_>)) {
    let (name, options) = (
        loose_file("test.log", Timestamp::from_seconds(1_780_000_000)),
        ReadOptions { block_bytes, ..Default::default() },
    );
    let sink = |block: &Block<'_>| {
        visit(block);
        ControlFlow::Continue(())
    };
    read_file(file, name, &Default::default(), options, sink).unwrap();
}

pub fn for_each_record(file: &[u8], mut visit: impl FnMut(&Record<'_>)) {
    let mut parser = Parser::default();
    for_each_block(file, 1 << 20, |block| block.records().for_each(|raw| visit(&parser.parse(block, raw))));
}

/// The numbers of the matching records, found through the prefilter.
pub fn scan(filter: &Expr, file: &[u8], block_bytes: usize) -> Vec<u64> {
    let (scan, mut buffers, mut found) =
        (Scan::new(filter, None).unwrap(), ScanBuffers::default(), Vec::new());
    for_each_block(file, block_bytes, |block| add_matches(&scan, block, &mut buffers, &mut found));
    found
}

pub fn matches_in(filter: &Expr, block: &Block<'_>) -> Vec<u64> {
    let mut found = Vec::new();
    add_matches(&Scan::new(filter, None).unwrap(), block, &mut ScanBuffers::default(), &mut found);
    found
}

fn add_matches(scan: &Scan, block: &Block<'_>, buffers: &mut ScanBuffers, found: &mut Vec<u64>) {
    let Ok(()) = scan.each_match(block, buffers, |record| {
        found.push(record.number());
        Ok::<_, std::convert::Infallible>(())
    });
}

pub fn pick<'a>(random: &mut StdRng, choices: &[&'a str]) -> &'a str {
    choices[random.random_range(0..choices.len())]
}

pub fn joined(random: &mut StdRng, choices: &[&str], most: usize) -> String {
    (0..random.random_range(1..=most)).map(|_| pick(random, choices)).collect()
}
