//! The two passes against a parser that goes byte by byte, on every instruction set.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::structure::any_scalar;
use super::*;
use crate::table::nodes::signature_of;
use crate::text::escapes::unescape;
use crate::text::vector::levels;

/// A path, and what stands there. Objects are as written.
type Entry = (Vec<u8>, Kind, Vec<u8>);

fn plain_string(rest: &mut &[u8]) -> Option<Vec<u8>> {
    let (text, mut end) = (rest.trim_ascii_start().strip_prefix(b"\"")?, 0);
    while *text.get(end)? != b'"' {
        end += 1 + usize::from(text[end] == b'\\');
    }
    *rest = &text[end + 1..];
    unescape(&text[..end])
}

fn take(rest: &mut &[u8], byte: u8) -> bool {
    rest.trim_ascii_start().strip_prefix(&[byte]).map(|after| *rest = after).is_some()
}

fn plain_value(rest: &mut &[u8], path: Option<&[u8]>, out: &mut Vec<Entry>) -> Option<()> {
    *rest = rest.trim_ascii_start();
    let (start, index, own_path) = (*rest, out.len(), path.unwrap_or_default().to_vec());
    if take(rest, b'{') {
        while !take(rest, b'}') {
            let key = plain_string(rest)?;
            if !take(rest, b':') {
                return None;
            }
            plain_value(rest, Some(&path.map_or(key.clone(), |path| [path, b".", &key].concat())), out)?;
            if !take(rest, b',') && !rest.trim_ascii_start().starts_with(b"}") {
                return None;
            }
        }
    } else if take(rest, b'[') {
        if !take(rest, b']') {
            loop {
                plain_value(rest, Some(&own_path), out)?;
                if !take(rest, b',') {
                    return take(rest, b']').then_some(());
                }
            }
        }
    } else if rest.starts_with(b"\"") {
        return plain_string(rest).map(|text| out.push((own_path, Kind::String, text)));
    } else {
        let (kind, length) = any_scalar(rest)?;
        *rest = &rest[length..];
        out.push((own_path, kind, start[..length].to_vec()));
        return Some(());
    }
    if path.is_some() {
        out.insert(index, (own_path, Kind::Object, start[..start.len() - rest.len()].to_vec()));
    }
    Some(())
}

fn parse_plainly(mut document: &[u8]) -> Option<Vec<Entry>> {
    if !matches!(document.trim_ascii_start(), [b'{', ..] | [b'[', b'"' | b'{' | b'[', ..]) {
        return None;
    }
    let mut entries = Vec::new();
    plain_value(&mut document, None, &mut entries)?;
    document.trim_ascii().is_empty().then_some(entries)
}

/// With `prefix`, the document ends a line of another format.
fn parse_quickly(prefix: &[u8], document: &[u8], table: &mut Table) -> Option<Vec<Entry>> {
    let line = [prefix, document].concat();
    table.clear();
    let mut fields = Fields::new(table, &line, &line, 0);
    match prefix {
        [] => parse_record(&line, &mut fields)?,
        _ => parse_embedded(&line[prefix.len()..], &mut fields)?,
    }
    let view = table.view(&line, &[]);
    let entry = |(index, node)| {
        let (mut path, value) = (Vec::new(), view.value(index));
        view.write_path(node, &mut path);
        assert_eq!(table.nodes.signatures()[index], signature_of(&path));
        (path, value.kind, value.bytes.to_vec())
    };
    Some(table.nodes.all().iter().enumerate().map(entry).collect())
}

fn pick<'a>(random: &mut StdRng, choices: &[&'a str]) -> &'a str {
    choices.choose(random).unwrap()
}

fn string(random: &mut StdRng) -> String {
    let parts = [
        "a",
        "a",
        "b.",
        "é",
        "}",
        ":",
        r"\\",
        r"\\\\\\",
        r#"\""#,
        r"\/",
        r"\n",
        r"\r\t",
        r"\b",
        r"\f",
        r"\u0022",
        r"\u00e9",
        r"\ud83d\ude00",
        r"\ud83d",
        "a run of plain words that fills most of a chunk",
    ];
    let most = *[2, 2, 5, 40].choose(random).unwrap();
    format!("\"{}\"", (0..random.random_range(0..most)).map(|_| pick(random, &parts)).collect::<String>())
}

fn value(random: &mut StdRng, depth: u32) -> String {
    let scalars = [
        "0",
        "12",
        "-3",
        "1.5",
        "1767730175.974526",
        "1e5",
        "2.5E-3",
        "1234567890123456789012345678901",
        "123456789012345678901234567890.123",
        "true",
        "false",
        "null",
        "NaN",
        "-Infinity",
    ];
    let space = pick(random, &["", "", "", " ", "\n\t"]);
    let count = random.random_range(0..if depth == 0 { 9 } else { 4 });
    match if depth == 0 { random.random_range(5..20) } else { random.random_range(0..9 - depth) } {
        0..3 => string(random),
        3..5 => pick(random, &scalars).into(),
        5 => format!(
            "[{}{space}]",
            (0..count).map(|_| value(random, depth + 1)).collect::<Vec<_>>().join(&format!(",{space}"))
        ),
        _ => {
            let members =
                (0..count).map(|_| format!("{}{space}:{space}{}", string(random), value(random, depth + 1)));
            format!("{{{space}{}}}", members.collect::<Vec<_>>().join(&format!("{space},{space}")))
        }
    }
}

#[test]
fn whole_and_broken_documents_parse_as_they_do_byte_by_byte() {
    let faults = [
        "", "\"", "\\", r#"\""#, r"\n", r"\u0020", r"\u007d", r"\x", ",", ":", "{", "}", "[", "]", ".", "e",
        "1", " ", "\0",
    ];
    let (mut random, mut parsed) = (StdRng::seed_from_u64(1), 0);
    let mut tables: Vec<_> = levels().into_iter().map(|level| Table { level, ..Table::default() }).collect();
    for _ in 0..20_000 {
        let mut document = value(&mut random, 0).into_bytes();
        for _ in 0..random.random_range(0..3) {
            let at = random.random_range(0..=document.len());
            document.splice(
                at..document.len().min(at + random.random_range(0..2)),
                pick(&mut random, &faults).bytes(),
            );
        }
        let expected = parse_plainly(&document);
        parsed += usize::from(expected.is_some());
        for table in &mut tables {
            assert_eq!(parse_quickly(b"", &document, table), expected, "{}", document.escape_ascii());
            if starts_record(&document) {
                assert_eq!(
                    parse_quickly(b"app: ", &document, table),
                    expected,
                    "{}",
                    document.escape_ascii()
                );
            }
        }
    }
    assert!((8000..16_000).contains(&parsed), "{parsed}");
}
