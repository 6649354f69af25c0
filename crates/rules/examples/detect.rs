//! `detect RULES_DIR LOGFILE...` prints each match, and how fast one thread parses and matches.

use std::hint::black_box;
use std::ops::ControlFlow;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, fs};

use spoor_model::{Source, SourceId, SourceSettings, Timestamp};
use spoor_records::{Parser, ReadOptions, Record, loose_file, read_file};
use spoor_rules::{Detector, RuleSet, load};

fn read_tree(path: &Path) -> Vec<Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| read_tree(&entry.unwrap().path())).collect(),
        Err(_) => vec![fs::read(path).unwrap()],
    }
}

/// Returns the uncompressed size and the time taken.
fn pass(log: &[u8], source: &Source, mut visit: impl FnMut(&Record<'_>)) -> (u64, Duration) {
    let (started, mut parser) = (Instant::now(), Parser::default());
    let file = loose_file("log", Timestamp::default());
    let summary = read_file(log, file, &source.settings.read, ReadOptions::default(), |block| {
        block.records().for_each(|raw| visit(&parser.parse(block, raw)));
        ControlFlow::Continue(())
    });
    (summary.unwrap().bytes, started.elapsed())
}

fn megabytes_a_second(log: &[u8], source: &Source, mut visit: impl FnMut(&Record<'_>)) -> f64 {
    let passes = (0..25).map(|_| pass(log, source, &mut visit));
    passes.map(|(bytes, time)| bytes as f64 / 1e6 / time.as_secs_f64()).fold(0.0, f64::max)
}

fn main() {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let (rules, logs) = arguments.split_first().expect("a folder of rules");
    let (texts, started) = (read_tree(Path::new(rules)), Instant::now());
    let set = RuleSet::compile(texts.iter().flat_map(|yaml| load(yaml)).flatten());
    eprintln!("{} rules loaded in {:.0?}", set.rules().len(), started.elapsed());
    let (name, settings) = ("logs".to_owned(), SourceSettings::default());
    let source =
        Source { id: SourceId(0), name, url: String::new(), added_at: Timestamp::default(), settings };
    for path in logs {
        let (log, mut detector, mut matches) =
            (fs::read(path).unwrap(), Detector::new(&set, &source), Vec::new());
        let (_, first) = pass(&log, &source, |record| {
            detector.detect(record, |matched| matches.push((record.number(), matched.rule.clone())));
        });
        matches.iter().for_each(|(record, rule)| println!("{path}\t{record}\t{}\t{}", rule.id, rule.title));
        // What indexing asks of a record anyway.
        let read = |record: &Record<'_>| _ = black_box((record.time(), record.text()));
        let mut detect = |record: &Record<'_>| detector.detect(record, |matched| _ = black_box(matched));
        let (reading, detecting) =
            (megabytes_a_second(&log, &source, read), megabytes_a_second(&log, &source, &mut detect));
        let both = megabytes_a_second(&log, &source, |record| {
            read(record);
            detect(record);
        });
        let added = 1e3 / both - 1e3 / reading;
        eprintln!(
            "{path}: {} matches, first pass {first:.0?}, parse and match {detecting:.0} MB/s, \
             {added:.2} ns a byte on top of reading at {reading:.0} MB/s",
            matches.len()
        );
    }
}
