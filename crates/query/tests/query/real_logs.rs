//! In every real format, the prefilter keeps each record for any value, word or address that it holds.

use std::collections::BTreeSet;
use std::io::Read;
use std::ops::ControlFlow;
use std::path::PathBuf;

use spoor_model::Timestamp;
use spoor_query::text::{Network, find_addresses};
use spoor_query::{Expr, Pattern, Test};
use spoor_records::{Kind, Parser, ReadOptions, Record, loose_file, read_file};

use crate::fixture::matches_in;

fn searches_that_must_find(record: &Record<'_>) -> Vec<Expr> {
    let mut searches = Vec::new();
    for field in record.fields().filter(|field| field.value.kind == Kind::String) {
        let mut path = Vec::new();
        field.write_path(&mut path);
        let (Ok(path), Ok(text)) = (str::from_utf8(&path), str::from_utf8(field.value.bytes)) else {
            continue;
        };
        let mut tests = vec![Test::Pattern(Pattern::word(text))];
        find_addresses(text.as_bytes(), |found| {
            tests.push(Test::Network { network: Network::single(found.address), whole: false });
        });
        searches.extend(tests.into_iter().filter(|_| !text.is_empty()).map(Expr::anywhere));
        searches.push(Expr::field(path.into(), Test::Pattern(Pattern::whole(text))));
    }
    searches
}

/// Returns how many searches it made.
fn check_start_of(name: &str, file: impl Read) -> usize {
    let (mut parser, mut blocks, mut checked) = (Parser::default(), 0, 0);
    let options = ReadOptions { block_bytes: 4_000, ..Default::default() };
    read_file(file, loose_file(name, Timestamp(0)), &Default::default(), options, |block| {
        for raw in block.records().take(3) {
            let record = parser.parse(block, raw);
            for search in searches_that_must_find(&record) {
                assert!(
                    matches_in(&search, block).contains(&raw.number),
                    "{name} record {}: {search}",
                    raw.number
                );
                checked += 1;
            }
        }
        blocks += 1;
        if blocks < 30 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })
    .unwrap_or_else(|error| panic!("{name}: {error}"));
    checked
}

#[test]
#[ignore = "needs SPOOR_TEST_DATA"]
fn a_record_is_found_by_each_of_its_values() {
    let logs = PathBuf::from(std::env::var_os("SPOOR_TEST_DATA").unwrap()).join("logs");
    let manifest = std::fs::read_to_string(logs.join("MANIFEST.tsv")).unwrap();
    let names: BTreeSet<&str> = manifest.lines().skip(1).filter_map(|line| line.split('\t').next()).collect();
    let mut checked = 0;
    for name in names {
        let file = std::fs::File::open(logs.join(name)).unwrap();
        if !name.ends_with(".tar.gz") {
            checked += check_start_of(name, file);
            continue;
        }
        for member in
            tar::Archive::new(flate2::read::GzDecoder::new(file)).entries().unwrap().map(Result::unwrap)
        {
            let path = member.path().unwrap().display().to_string();
            if manifest.contains(&format!("{name}\t{path}\t")) {
                checked += check_start_of(&path, member);
            }
        }
    }
    println!("{checked} searches");
    assert!(checked > 100_000);
}
