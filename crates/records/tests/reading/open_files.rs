//! A file that is still being written gives only records that it will go on having.

use std::ops::ControlFlow;

use serde_json::{Value, json};
use spoor_model::{ReadSettings, TimeRange, Timestamp};
use spoor_records::{Block, FileSummary, Following, ReadOptions, follow_file, is_asides, loose_file};

use crate::harness::Reading;

const KEY: &str = "a.csv";

/// Its records, and whether any was left out.
pub fn read_open(text: &[u8], block_bytes: usize) -> (Vec<String>, bool) {
    read_open_with(text, block_bytes, &ReadSettings::default())
}

fn read_open_with(mut text: &[u8], block_bytes: usize, settings: &ReadSettings) -> (Vec<String>, bool) {
    let mut records = Vec::new();
    let mut sink = |block: &Block<'_>| {
        let own = block.records().filter(|_| !is_asides(&block.info(TimeRange::ALL)));
        records.extend(own.map(|record| String::from_utf8_lossy(record.bytes).into_owned()));
        ControlFlow::Continue(())
    };
    let (file, following) = (
        loose_file(KEY, Timestamp::default()),
        Following { is_open: true, on_text: &mut |_| {}, earlier_asides: None, first_time: None },
    );
    let options = ReadOptions { block_bytes, ..Default::default() };
    let summary = follow_file(&mut text, file, settings, options, following, &mut sink);
    (records, summary.unwrap().is_unfinished)
}

pub fn summary_of_open(key: &str, mut text: &[u8]) -> FileSummary {
    let following = Following { is_open: true, on_text: &mut |_| {}, earlier_asides: None, first_time: None };
    let (file, sink) =
        (loose_file(key, Timestamp::default()), &mut |_: &Block<'_>| ControlFlow::Continue(()));
    follow_file(&mut text, file, &ReadSettings::default(), ReadOptions::default(), following, sink).unwrap()
}

fn time(second: usize) -> String {
    format!("2026-03-01T04:00:{second:02}Z")
}

fn events() -> Vec<Value> {
    let event = |n| json!({ "cmd": "run", "ids": [1, { "n": n }], "ts": time(n), "user": { "name": "ann" } });
    (0..6).map(event).collect()
}

#[track_caller]
pub fn assert_no_cut_gives_half_a_record(text: &str, first_cut: usize) {
    assert_no_cut_gives_half_a_record_with(text, first_cut, &ReadSettings::default());
}

#[track_caller]
fn assert_no_cut_gives_half_a_record_with(text: &str, first_cut: usize, settings: &ReadSettings) {
    let whole = Reading { key: KEY, ..Reading::default() }.run(text.as_bytes()).unwrap();
    let whole = whole.raws();
    assert_eq!(whole.len(), 6);
    for block_bytes in [40, 1 << 20] {
        for cut in first_cut..text.len() {
            let (records, _) = read_open_with(&text.as_bytes()[..cut], block_bytes, settings);
            assert!(
                records == whole[..records.len().min(6)],
                "{:?} {:?}",
                records.last(),
                &text[cut.saturating_sub(60)..cut]
            );
        }
        let (records, is_unfinished) = read_open_with(text.as_bytes(), block_bytes, settings);
        assert!(records == whole && !is_unfinished);
    }
}

#[test]
fn the_zeros_that_a_writer_has_yet_to_fill_change_nothing() {
    let lines = format!("one\ntwo\0\0\0three\n{}four\n", "\0".repeat(100));
    let documents = String::from_iter(events().iter().map(|it| format!("{it:#}\n")));
    for (text, block_bytes) in [(&lines, 4), (&lines, 1 << 20), (&documents, 40)] {
        for start in (1..=text.len()).map(|cut| &text.as_bytes()[..cut]).filter(|it| !it.ends_with(b"\0")) {
            let filled = [start, &[0; 70_000]].concat();
            assert_eq!(read_open(&filled, block_bytes), read_open(start, block_bytes), "{start:?}");
        }
    }
    assert_eq!(read_open(lines.as_bytes(), 4).0, ["one", "two\0\0\0three", "four"]);
    assert_eq!(read_open(b"<13>one\0<13>two\0", 4), (vec!["<13>one".into(), "<13>two".into()], false));
}

#[test]
fn half_an_indented_document_waits() {
    assert_no_cut_gives_half_a_record(&String::from_iter(events().iter().map(|it| format!("{it:#}\n"))), 1);
}

#[test]
fn half_an_element_of_an_indented_list_waits() {
    assert_no_cut_gives_half_a_record(&format!("{:#}\n", json!(events())), 1);
}

#[test]
fn half_an_element_of_a_page_waits() {
    for page in [json!({ "Records": events() }), json!({ "items": events(), "meta": { "a": 1, "b": 2 } })] {
        assert_no_cut_gives_half_a_record(&format!("{page:#}\n"), 1);
        assert_no_cut_gives_half_a_record(&format!("{page}\n"), 1);
    }
}

#[test]
fn half_a_row_of_several_lines_waits() {
    let rows =
        String::from_iter((0..6).map(|n| format!("{},ann,\"run it\nthen this\nand more\"\n", time(n))));
    let text = format!("ts,user,cmd\n{rows}");
    assert_no_cut_gives_half_a_record(&text, text.find("run").unwrap());
}

#[test]
fn half_a_cell_that_looks_like_rows_is_rows_unless_the_format_says_csv() {
    let row = |n| format!("{},ann,\"run it\n{},bob,then this\nand more\"\n", time(n), time(n));
    let text = format!("ts,user,cmd\n{}", String::from_iter((0..6).map(row)));
    // So far, these are also the bytes of a client's stray quote, which must hold up no alert.
    let (records, is_unfinished) = read_open(&text.as_bytes()[..text.find("and more").unwrap()], 1 << 20);
    assert_eq!((records.len(), is_unfinished), (2, false));
    let settings = ReadSettings { format: Some("csv".into()), ..ReadSettings::default() };
    assert_no_cut_gives_half_a_record_with(&text, text.find("run").unwrap(), &settings);
}

#[test]
fn a_stray_quote_or_a_broken_document_holds_up_no_later_record() {
    let row = |n, cell| format!("{},ann,{cell}\n", time(n));
    let table = format!("ts,user,cmd\n{}{}{}{}", row(0, "a"), row(1, "b"), row(2, "\"c"), row(3, "d"));
    for text in [&table, "{\"a\":1}\n{\"a\":\n{\"a\":3}\n{\"a\":4}\n"] {
        let (records, is_unfinished) = read_open(text.as_bytes(), 1 << 20);
        assert_eq!((records.len(), is_unfinished), (4, false), "{text}");
    }
}
