//! What is appended to a log in another encoding is read as the text that it is.

use std::io::Read;

use rand::RngExt;
use rand::rngs::StdRng;
use spoor_records::text_of;

use crate::harness::{Reading, gzip, read, zstd};
use crate::properties::{compress, for_seeds, pick, reading};

const EARLY: &str = "2026-03-01 09:00:00 backup step done\r\n";
const LATE: &str = "2026-03-01 10:07:00 group changed by Zoë, 上海\r\n";

fn little(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn big(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_be_bytes).collect()
}

#[track_caller]
fn assert_reads_as(file: &[u8], text: &str) {
    let outcome = read(file);
    assert_eq!(outcome.raws(), Vec::from_iter(text.lines()));
    assert_eq!((outcome.summary.garbled_records, outcome.summary.unreadable), (0, None));
}

const WRITERS: [fn(&str) -> Vec<u8>; 7] = [
    |text| text.into(),
    little,
    |text| little(&format!("\u{feff}{text}")),
    |text| big(&format!("\u{feff}{text}")),
    |text| format!("\u{feff}{text}").into(),
    |text| gzip(text.as_bytes()),
    |text| gzip(&little(&format!("\u{feff}{text}"))),
];

#[test]
fn a_log_may_go_on_in_any_other_encoding() {
    for (early, late) in [(1, 1), (1, 60), (60, 1), (3000, 20)] {
        let (early, late) = (EARLY.repeat(early), LATE.repeat(late));
        for first in &WRITERS[..5] {
            for second in WRITERS {
                let file = [first(&early), second(&late), first(EARLY)].concat();
                let outcome = Reading { block_bytes: 9000, ..Reading::default() }.run(&file).unwrap();
                assert_eq!(outcome.raws(), Vec::from_iter(format!("{early}{late}{EARLY}").lines()));
            }
        }
    }
}

#[test]
fn a_line_may_change_its_encoding_where_its_end_is_missing() {
    for early in [EARLY.trim_end(), &EARLY.trim_end()[1..]] {
        let text = format!("{}{early}", EARLY.repeat(40));
        let whole = format!("{text}{LATE}{}", LATE.trim_end());
        assert_reads_as(&[text.as_bytes(), &little(&whole[text.len()..])].concat(), &whole);
        assert_reads_as(&[&little(&text), &whole.as_bytes()[text.len()..]].concat(), &whole);
    }
}

#[test]
fn a_line_that_is_misjudged_costs_no_other() {
    let early = EARLY.repeat(40);
    // Its bytes are those of `a=1 b=2 c=3 d=4 ` and a line feed.
    let odd = "㵡‱㵢′㵣″㵤‴上\r\n";
    for file in [
        little(&format!("{early}{odd}{LATE}{LATE}")),
        [early.as_bytes(), &little(&format!("Иван\n{LATE}{LATE}"))].concat(),
    ] {
        assert!(read(file).raws().ends_with(&[LATE.trim_end(); 2]));
    }
}

#[test]
fn only_the_blocks_from_the_change_on_are_copied() {
    let file = [EARLY.repeat(9000).as_bytes(), &little(LATE)].concat();
    for file in [gzip(&file), file] {
        let blocks = Reading { block_bytes: 50_000, ..Reading::default() }.run(&file).unwrap().blocks;
        assert!(!blocks[0].0.raw.is_empty() && blocks[blocks.len() - 1].0.raw.is_empty());
    }
}

#[test]
fn utf16_of_any_script_is_not_taken_for_bytes() {
    for words in [
        "上",
        "早上好，世上",
        "あいうえおかきくけこさしすせそ《上》",
        "ਰਾਮਰਾਮਰਾਮਰਾਮਰਾਮ",
        "ગુજરાતી",
        "ഊര",
        "\u{3000}\u{3000}\u{3000}\u{3000}一一上",
        "╔═════════┊",
        "…………上",
        "→≠■☀✔→≠■☀✔⌊",
        "Привет Њ",
    ] {
        let text = format!("{words}\n1 {words} 2\r\n{words}{words}\n{words}");
        for write in [little, big] {
            assert_reads_as(&write(&format!("\u{feff}{text}")), &text);
        }
    }
    let long = format!("{}\n", "a😀".repeat(40_000));
    assert_reads_as(&little(&format!("\u{feff}{long}")), &long);
}

#[test]
fn a_binary_message_that_starts_like_another_encoding_costs_no_other_line() {
    let many = String::from_iter((0..9000).map(|number| format!("{}\n", number * 7919)));
    let member = gzip(many.as_bytes());
    let stored = b"\x1f\x8b\x08\0\0\0\0\0\0\x03\0\xff\xff\0\0";
    for message in
        [&member[..20], &member[..9000], stored, b"\xff\xfea", b"a\0b\0c\0d\0", b"a\0b\0c\0d\0\n\0\x01"]
    {
        let lines = EARLY.repeat(100).replace('\r', "");
        let outcome = read([lines.as_bytes(), message, b"\n", lines.as_bytes()].concat());
        assert_eq!(outcome.raws().iter().filter(|raw| **raw == EARLY.trim_end()).count(), 200);
    }
}

/// The indexer tells a log's new lines from those that it has judged by the text's start.
#[test]
fn a_mixed_log_has_one_text_however_it_is_read_and_however_it_grows() {
    let lines = [EARLY, LATE, "2026-03-01T10:07:00Z a=1 b=2\n", "{\"user\":\"ann\",\"at\":1772359620}\n"];
    for_seeds(300, |random: &mut StdRng| {
        let (mut file, mut text) = (Vec::new(), String::new());
        for stretch in 0..random.random_range(2..6) {
            let more = String::from_iter((0..pick(random, &[1, 3, 50])).map(|_| pick(random, &lines)));
            file.extend(pick(random, if stretch == 0 { &WRITERS[..5] } else { &WRITERS })(&more));
            text += &more;
            let mut found = String::new();
            text_of(&mut &file[..]).unwrap().read_to_string(&mut found).unwrap();
            assert_eq!(found.replace('\u{feff}', ""), text);
        }
        let file = if random.random_bool(0.3) { compress(random, &file) } else { file };
        assert_eq!(reading(random).run(&file).unwrap().raws(), read(text).raws());
    });
}

#[test]
#[ignore = "known issue: zstd after plain text, and a code page other than Windows-1252, are reported but not read"]
fn known_issue_encoding_changes_in_file() {
    let (early, russian) = (EARLY.repeat(60), encoding_rs::WINDOWS_1251.encode("user=Иван\n").0);
    assert_reads_as(&[early.as_bytes(), &zstd(EARLY.repeat(9).as_bytes())].concat(), &EARLY.repeat(69));
    assert_reads_as(&russian, "user=Иван\n");
}
