//! Every word of a file of JSON is in a record or in an aside, however the file is framed.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::rngs::StdRng;
use spoor_records::{Framing, is_framed};

use crate::harness::{Outcome, as_in_format_6, read};
use crate::properties::{for_seeds, pick, reading};

const EVENT: &str = r#"{"time":"2026-03-21T22:00:00Z"}"#;
/// The words by which an envelope is known. Its records have the last three as the names of fields.
const OF_ENVELOPES: [&str; 6] = ["Records", "records", "logEvents", "owner", "logGroup", "logStream"];
const OTHER_KNOWN_KEYS: [&str; 10] =
    ["value", "items", "hits", "data", "_embedded", "total", "nextToken", "errors", "messageType", "status"];

/// It occurs once in its file, so that no other place can stand in for it.
fn word(random: &mut StdRng) -> String {
    format!("\"w{:x}\"", random.random::<u64>())
}

fn value(random: &mut StdRng, depth: u32, space: &str) -> String {
    let list = |random: &mut StdRng, element: &dyn Fn(&mut StdRng) -> String| {
        let elements = Vec::from_iter((0..random.random_range(0..4)).map(|_| element(random)));
        format!("[{space}{}]", elements.join(&format!(",{space}")))
    };
    match random.random_range(0..if depth == 0 { 2 } else { 8 }) {
        0 => word(random),
        1 => random.random::<u32>().to_string(),
        2 => object(random, depth - 1, space),
        3 => list(random, &|random| value(random, depth - 1, space)),
        _ => list(random, &|random| EVENT.replace('}', &format!(",{}:{}}}", word(random), word(random)))),
    }
}

fn object(random: &mut StdRng, depth: u32, space: &str) -> String {
    let member = |_| {
        let key = match random.random_range(0..3) {
            0 => word(random),
            1 => format!("{:?}", pick(random, &OF_ENVELOPES)),
            _ => format!("{:?}", pick(random, &OTHER_KNOWN_KEYS)),
        };
        let value = value(random, depth, space);
        (format!("{key}:{space}{value}"), random.random_bool(0.7))
    };
    let members = Vec::from_iter((0..6).map(member).scan(true, |goes_on, (member, has_next)| {
        std::mem::replace(goes_on, *goes_on && has_next).then_some(member)
    }));
    format!("{{{space}{}{space}}}", members.join(&format!(",{space}")))
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty())
}

fn lost_words<'a>(file: &'a str, outcome: &Outcome) -> Vec<&'a str> {
    let lines = outcome.records.iter().chain(&outcome.asides);
    let texts = lines.flat_map(|line| line.fields.iter().map(|(_, value)| value).chain([&line.raw]));
    let found = BTreeSet::from_iter(texts.flat_map(|text| words(text)).chain(OF_ENVELOPES));
    words(file).filter(|word| !found.contains(word)).collect()
}

#[test]
fn no_word_of_random_documents_is_lost() {
    for_seeds(1500, |random| {
        let (space, joint) = (pick(random, &["", " ", "\n  "]), pick(random, &["\n", "", ",\n", "\r\n"]));
        let documents = (0..random.random_range(1..4)).map(|_| match random.random_bool(0.9) {
            true => object(random, 3, space),
            false => value(random, 3, space),
        });
        let file = Vec::from_iter(documents).join(joint);
        let outcome = reading(random).run(file.as_bytes()).unwrap();
        assert_eq!(lost_words(&file, &outcome), [""; 0], "{file}");
    });
}

#[test]
fn the_key_of_grouped_events_is_an_aside_and_its_old_blocks_have_a_trace() {
    let grouped = format!(r#"{{"203.0.113.9": [{EVENT}], "data": {{"svc_backup": [{EVENT}]}}}}"#);
    let long = grouped.replace(EVENT, &[EVENT; 2000].join(","));
    for file in [grouped.clone(), format!("{grouped}\n{grouped}\n"), long] {
        let (today, old) = (read(&file), as_in_format_6(&file));
        assert_eq!(today.aside_raws(), [r#"{"203.0.113.9":[]}"#, r#"{"data":{}}"#, r#"{"svc_backup":[]}"#]);
        assert_eq!((old.raws(), old.asides.len()), (today.raws(), 0));
        assert!(old.blocks.iter().any(|(info, _)| is_framed(info, Framing::Page)));
    }
    for file in [format!("{EVENT}\n{EVENT}\n"), format!("[{}]", [EVENT; 20_000].join(","))] {
        assert!(!as_in_format_6(&file).blocks.iter().any(|(info, _)| is_framed(info, Framing::Page)));
    }
}

#[test]
fn what_no_event_of_cloudwatch_has_of_its_envelope_is_an_aside() {
    for file in [
        r#"{"logGroup":"payments","logEvents":[]}"#,
        r#"{"logGroup":"payments","owner":123456789012,"logEvents":[{"id":"1"}]}"#,
        r#"{"logGroup":"payments","logGroup":"orders","logEvents":[{"id":"1"}]}"#,
    ] {
        assert_eq!(lost_words(file, &read(file)), [""; 0], "{file}");
    }
}
