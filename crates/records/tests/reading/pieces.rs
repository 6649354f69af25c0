//! A line that a container's runtime has written in pieces is one record.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::harness::{Reading, as_in_format_6, gzip, read, values};
use crate::open_files::read_open;

const TIME: &str = "2026-03-01T10:00:00.123456789Z";
const DOCKER_PIECE: usize = 16 << 10;

fn cri(stream: &str, text: &str, is_last: bool) -> String {
    format!("{TIME} {stream} {} {text}\n", if is_last { 'F' } else { 'P' })
}

fn docker(stream: &str, text: &str, is_last: bool) -> String {
    let text = json!(format!("{text}{}", if is_last { "\n" } else { "" }));
    format!("{{\"log\":{text},\"stream\":\"{stream}\",\"time\":\"{TIME}\"}}\n")
}

type Runtime = fn(&str, &str, bool) -> String;

/// A log in which the pieces of both streams mix at random, and its lines in the order of their first pieces.
fn mixed(random: &mut StdRng, runtime: Runtime, piece: usize, lines: usize) -> (String, Vec<String>) {
    let (mut log, mut whole, mut left) = (String::new(), Vec::new(), [None::<String>, None]);
    while whole.len() < lines || left.iter().any(Option::is_some) {
        let at = random.random_range(0..2);
        let stream = ["stdout", "stderr"][at];
        if left[at].is_none() && whole.len() < lines {
            let length = [3, piece - 1, piece, piece + 1, 2 * piece + 5][random.random_range(0..5)];
            let text = format!("n={} \"a\" \\ ", whole.len()).repeat(length)[..length].to_owned();
            whole.push(runtime(stream, &text, true).trim_end_matches('\n').to_owned());
            left[at] = Some(text);
        }
        let Some(mut text) = left[at].take() else { continue };
        left[at] = (text.len() >= piece).then(|| text.split_off(piece));
        log += &runtime(stream, &text, left[at].is_none());
    }
    (log, whole)
}

#[test]
fn the_pieces_of_each_stream_are_joined_wherever_blocks_end() {
    for seed in 0..4 {
        for (runtime, piece, lines) in [(cri as Runtime, 20, 60), (docker, DOCKER_PIECE, 8)] {
            let (log, whole) = mixed(&mut StdRng::seed_from_u64(seed), runtime, piece, lines);
            for (block_bytes, read_bytes) in [(1, 1_000), (20 * piece, 7_000), (1 << 20, usize::MAX)] {
                for file in [log.clone().into_bytes(), gzip(log.as_bytes())] {
                    let outcome =
                        Reading { block_bytes, read_bytes, ..Reading::default() }.run(&file).unwrap();
                    assert!(outcome.raws() == whole, "seed {seed}, blocks of {block_bytes}");
                    assert!(!outcome.summary.ends_in_record);
                }
            }
        }
    }
}

#[test]
fn a_growing_log_gives_no_line_before_its_last_piece() {
    for (runtime, piece, step) in [(cri as Runtime, 20, 1), (docker, DOCKER_PIECE, 997)] {
        let (log, whole) = mixed(&mut StdRng::seed_from_u64(1), runtime, piece, 8);
        let ends = log.match_indices('\n').flat_map(|(at, _)| [at, at + 1]);
        for cut in (1..log.len()).step_by(step).chain(ends) {
            let (records, _) = read_open(&log.as_bytes()[..cut], 1 << 20);
            assert!(whole.starts_with(&records), "cut at {cut}");
        }
        assert!(read_open(log.as_bytes(), 1 << 20) == (whole, false));
    }
}

#[test]
fn an_event_has_the_fields_of_all_its_pieces_and_a_block_of_0_5_0_keeps_its_records() {
    let event =
        json!({ "a": "x".repeat(DOCKER_PIECE - 20), "src": "203.0.113.77", "user": "ann" }).to_string();
    let (first, rest) = event.split_at(DOCKER_PIECE);
    for (runtime, name) in [(cri as Runtime, "src"), (docker, "log.src")] {
        let log = runtime("stdout", first, false) + &runtime("stdout", rest, true);
        assert_eq!(values(&read(&log).records[0], name), ["203.0.113.77"]);
        assert_eq!(as_in_format_6(&log).records.len(), 2);
    }
}

#[test]
fn a_character_that_the_cut_divides_is_whole_again() {
    let log = [
        format!("{TIME} stdout P caf").as_bytes(),
        b"\xc3\n",
        format!("{TIME} stdout F ").as_bytes(),
        b"\xa9\n",
    ]
    .concat();
    let outcome = read(log);
    assert_eq!(
        (outcome.raws(), outcome.summary.garbled_records),
        (vec![&*format!("{TIME} stdout F café")], 0)
    );
}

#[test]
fn a_line_whose_last_piece_is_missing_is_named_and_holds_up_no_other_for_long() {
    let [first, second] = ["ab", "cd"].map(|it| it.repeat(8 << 10));
    let rotated = cri("stdout", &first, false) + &cri("stdout", &second, false);
    let outcome = read(&rotated);
    assert_eq!(outcome.raws(), [format!("{TIME} stdout P {first}{second}")]);
    assert!(outcome.summary.ends_in_record);
    let soon = rotated + &cri("stderr", "soon", true);
    assert_eq!(read_open(soon.as_bytes(), 1 << 20), (Vec::new(), true));
    let later = soon + "2026-03-01T10:01:01Z stderr F later\n";
    assert_eq!(read_open(later.as_bytes(), 1 << 20).0.len(), 3);
    assert!(read(&later).summary.ends_in_record);
}

#[test]
fn last_output_with_no_line_end_is_whole_once_its_log_has_ended() {
    for after in [String::new(), cri("stderr", "exit", true), cri("stderr", "exit", false)] {
        let log = cri("stdout", r#"{"status":"ok"}"#, false) + &after;
        let outcome = read(&log);
        assert_eq!(outcome.raws(), Vec::from_iter(log.lines()));
        assert!(!outcome.summary.ends_in_record, "{log}");
        assert_eq!(read_open(log.as_bytes(), 1 << 20), (Vec::new(), true));
    }
}

#[test]
fn a_shippers_records_with_no_line_ends_stay_apart() {
    let log = [10, DOCKER_PIECE + 1, 10].map(|length| docker("stdout", &"x".repeat(length), false)).concat();
    let outcome = read(log);
    assert_eq!((outcome.records.len(), outcome.summary.ends_in_record), (3, false));
}
