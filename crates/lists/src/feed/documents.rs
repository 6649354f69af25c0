//! Cuts a text into documents of JSON, and takes those apart one level at a time, so that none is ever held as a tree.

use std::io::{BufRead, Seek};
use std::ops::Range;

use indexmap::IndexMap;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use super::invalid;
use super::piece::{Context, Piece};
use super::text::{Text, lines_in};
use crate::error::Result;

/// Each level reads all below it once more.
pub(super) const MOST_DEPTH: usize = 24;
const MOST_MEMBERS_OF_A_ROW: usize = 256;
/// A longer array is the list itself, and no remark on an entry.
const MOST_STRINGS_IN_A_CELL: usize = 16;

const BETWEEN_VALUES: [char; 5] = [' ', '\t', '\r', '\n', ','];

type Members<'a> = IndexMap<String, &'a RawValue>;

pub(super) fn members(text: &str) -> Members<'_> {
    if text.starts_with('{') { serde_json::from_str(text).unwrap_or_default() } else { Members::new() }
}

/// Of a sound array. None of anything else.
pub(super) fn elements(text: &str) -> impl Iterator<Item = &RawValue> {
    let mut rest = text.strip_prefix('[').unwrap_or_default();
    std::iter::from_fn(move || {
        rest = rest.trim_start_matches(BETWEEN_VALUES);
        let element = <&RawValue>::deserialize(&mut serde_json::Deserializer::from_str(rest)).ok()?;
        rest = &rest[element.get().len()..];
        Some(element)
    })
}

/// Of a string, a number or a truth value.
pub(super) fn scalar(text: &str) -> Option<String> {
    match text.as_bytes().first()? {
        b'"' => serde_json::from_str(text).ok(),
        b'[' | b'{' | b'n' => None,
        _ => Some(text.to_owned()),
    }
}

/// A line may also start with a bracket, as a pattern of STIX, an address with a port or a GUID does.
pub(super) fn starts(text: &str) -> bool {
    let mut start = text.bytes().filter(|it| !it.is_ascii_whitespace());
    match (start.next(), start.next()) {
        (Some(b'{'), Some(b'"' | b'}')) | (Some(b'['), Some(b'"' | b'{' | b'[' | b']')) => true,
        (Some(b'['), _) => serde_json::from_str::<IgnoredAny>(text).is_ok(),
        _ => false,
    }
}

/// The whole documents that the unread text starts with.
pub(super) struct Documents {
    /// Each with its line.
    places: Vec<(usize, Range<usize>)>,
    pub length: usize,
}

impl Documents {
    pub fn next_in<R: BufRead + Seek>(text: &mut Text<R>) -> Result<Self> {
        let (mut places, mut at, mut line) = (Vec::new(), 0, text.line);
        loop {
            let rest = text.unread()[at..].trim_start_matches(BETWEEN_VALUES);
            let start = text.unread().len() - rest.len();
            let first_line = line + lines_in(&text.unread()[at..start]);
            let mut documents = serde_json::Deserializer::from_str(rest).into_iter::<IgnoredAny>();
            let first_line_only = rest.find('\n').unwrap_or(rest.len());
            let is_unended =
                text.is_all_read() && !text.ends_with_a_line && first_line_only + 1 >= rest.len();
            let cut_short =
                || invalid("the file's JSON is cut short, so nothing was changed; download it again");
            let length = match documents.next() {
                None => return Ok(Self { places, length: start }),
                Some(Ok(_)) => documents.byte_offset(),
                Some(Err(_)) if is_unended && rest.starts_with(['[', '{']) => return Err(cut_short()),
                Some(Err(error)) if error.is_eof() && at > 0 => return Ok(Self { places, length: at }),
                Some(Err(error)) if error.is_eof() => match text.extend()? {
                    true => continue,
                    false => return Err(cut_short()),
                },
                // One broken line among others is reported when it is read.
                Some(Err(error)) if (error.line(), error.column()) <= (2, 1) && first_line > 1 => {
                    first_line_only
                }
                Some(Err(error)) => {
                    let line = first_line + error.line() - 1;
                    return Err(invalid(format!(
                        "the file's JSON is broken on line {line}, so nothing was changed"
                    )));
                }
            };
            places.push((first_line, start..start + length));
            (at, line) = (start + length, first_line + lines_in(&rest[..length]));
        }
    }

    pub fn each<'a>(&self, text: &'a str) -> impl Iterator<Item = (usize, &'a str)> {
        self.places.iter().map(move |(line, place)| (*line, &text[place.clone()]))
    }
}

/// Visits the objects within arrays, and within the objects that only wrap them under one of these keys.
pub(super) fn each_object(
    piece: &mut Piece,
    document: &str,
    wrappers: &[&str],
    context: &Context<'_>,
    visit: &mut dyn FnMut(&mut Piece, &str),
) {
    each_object_at(0, piece, document, wrappers, context, visit);
}

fn each_object_at(
    depth: usize,
    piece: &mut Piece,
    text: &str,
    wrappers: &[&str],
    context: &Context<'_>,
    visit: &mut dyn FnMut(&mut Piece, &str),
) {
    let object = if wrappers.iter().any(|key| text.contains(key)) { members(text) } else { Members::new() };
    // An attribute may name its event, and observed data of STIX 2.0 has `objects` of its own.
    let is_item = object.contains_key("value") || object.contains_key("first_observed");
    match wrappers.iter().find_map(|key| object.get(*key)).filter(|_| !is_item) {
        _ if depth > MOST_DEPTH => piece.reject(text, "it is nested too deeply"),
        Some(inner) => each_object_at(depth + 1, piece, inner.get(), wrappers, context, visit),
        None if text.starts_with('{') => visit(piece, text),
        None if text.starts_with('[') => {
            let mut elements = elements(text);
            while let Some(element) = elements.next().filter(|_| context.charge(piece)) {
                each_object_at(depth + 1, piece, element.get(), wrappers, context, visit);
            }
        }
        None if text == "null" => {}
        None => piece.reject(text, "it is no object"),
    }
}

/// An object's strings, numbers, truth values and short arrays of strings.
pub(super) fn row_of(object: &str) -> Map<String, Value> {
    let cell = |(key, value): (String, &RawValue)| {
        let cell = match value.get().as_bytes()[0] {
            b'{' | b'n' => return None,
            b'[' => {
                let strings = elements(value.get()).filter(|it| it.get().starts_with('"'));
                let strings = Vec::from_iter(
                    strings.take(MOST_STRINGS_IN_A_CELL + 1).filter_map(|it| scalar(it.get())),
                );
                Some(strings).filter(|it| (1..=MOST_STRINGS_IN_A_CELL).contains(&it.len()))?.into()
            }
            _ => serde_json::from_str(value.get()).ok()?,
        };
        Some((key, cell))
    };
    members(object).into_iter().filter_map(cell).take(MOST_MEMBERS_OF_A_ROW).collect()
}
