//! Runs expressions over text the way a search worker does.

use std::ops::ControlFlow;

use rand::RngExt;
use rand::rngs::StdRng;
use spoor_model::Timestamp;
use spoor_query::{Expr, Origin, Partial, Pipeline, Scan, ScanBuffers, TooLarge, parse, project};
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
    scan.each_match(block, Default::default(), buffers, |record, _| {
        found.push(record.number());
        Ok::<_, TooLarge>(())
    })
    .unwrap();
}

pub fn pick<'a>(random: &mut StdRng, choices: &[&'a str]) -> &'a str {
    choices[random.random_range(0..choices.len())]
}

pub fn joined(random: &mut StdRng, choices: &[&str], most: usize) -> String {
    (0..random.random_range(1..=most)).map(|_| pick(random, choices)).collect()
}

/// The rows of a whole query. Its blocks go to the workers in turn, and all that travels takes the wire format.
pub fn rows(query: &str, file: &[u8], workers: usize) -> Result<serde_json::Value, TooLarge> {
    fn sent<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> T {
        postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
    }
    let query = sent(&parse(query).unwrap_or_else(|error| panic!("{}", error.render(query))));
    assert_eq!(parse(&query.to_string()).as_ref(), Ok(&query), "{query} must read back as itself");
    let (scan, mut buffers) =
        (Scan::new(&query.filter, Some(&query.pipeline)).unwrap(), ScanBuffers::default());
    let mut partials = Partial::new(&query.pipeline).map_or(Vec::new(), |empty| vec![empty; workers]);
    let (origin, mut rows, mut outcome) = (Origin { source: "web", file: "eu/a.log" }, Vec::new(), Ok(()));
    for_each_block(file, 200, |block| {
        partials.rotate_left(usize::from(workers > 1 && !matches!(query.pipeline, Pipeline::Lines { .. })));
        outcome = outcome.clone().and(scan.each_match(block, origin, &mut buffers, |record, context| {
            let Pipeline::Lines { fields, .. } = &query.pipeline else {
                return partials[0].add(record, context);
            };
            rows.push(project(fields, record, context));
            Ok(())
        }));
    });
    outcome?;
    if let Some(mut whole) = partials.pop() {
        partials.iter().try_for_each(|partial| whole.merge(sent(partial)))?;
        rows.extend(whole.finish()?);
    }
    Ok(rows.into())
}
