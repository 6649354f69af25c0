//! The structured forms of threat feeds: STIX patterns, and JSON such as STIX bundles and MISP events.

use std::fmt;
use std::sync::LazyLock;

use regex::Regex;
use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use super::Indicator;
use super::builder::{Added, Builder};
use super::entry::bare_title;
use super::hosts::{is_among, regex};
use super::layout::Role;

/// The last parts of STIX paths that only narrow another comparison.
const QUALIFIERS: &str = "type protocols dstport srcport size mimetype requestmethod datatype ishidden";
/// MISP's types of attribute that talk about the others.
const COMMENTARY_TYPES: &str = "comment text other datetime";
const MOST_STRINGS_HELD: usize = 256;

/// Each value that a STIX pattern compares with, or the comparison and why it cannot be searched for. None if
/// the text is no pattern. Values joined by AND are searched for one by one, which can only find more.
pub(super) fn stix(text: &str) -> Option<Vec<Result<Indicator, (&str, String)>>> {
    static START: LazyLock<Regex> =
        LazyLock::new(|| regex(r"^[( ]*\[[( ]*[a-z][a-z0-9-]+:[a-z_]+\S* ?[=!<>A-Z]"));
    static COMPARISON: LazyLock<Regex> = LazyLock::new(|| {
        let string = r"'(?:[^'\\]|\\.)*'";
        regex(&format!(
            r"([a-z0-9-]+):((?:[\w.*\[\]-]|{string})+)\s*(NOT\s+\S+|[!<>]?=|[<>]|[A-Z]+)\s*(\((?:{string}|[^')])*\)|[a-z]?{string}|[\w.-]+)"
        ))
    });
    static STRING: LazyLock<Regex> = LazyLock::new(|| regex(r"'((?:[^'\\]|\\.)*)'"));
    static ESCAPE: LazyLock<Regex> = LazyLock::new(|| regex(r"\\([\\'])"));
    if !text.starts_with(['[', '(']) || !START.is_match(text) {
        return None;
    }
    let mut found = Vec::new();
    for comparison in COMPARISON.captures_iter(text) {
        let (whole, [object, path, operator, values]) = comparison.extract();
        let last = bare_title(path.rsplit('.').next().unwrap_or(path).trim_end_matches("[*]"));
        if is_among(QUALIFIERS, &last) {
            continue;
        }
        if !matches!(operator, "=" | "IN" | "ISSUBSET") || !values.starts_with(['\'', '(']) {
            found.push(Err((whole, "a sweep takes only `=`, `IN` and `ISSUBSET` with text".to_owned())));
            continue;
        }
        let label = match object {
            "ipv4-addr" | "ipv6-addr" => "ip",
            _ if last == "value" || path.contains("hashes") => "indicator",
            _ => "text",
        };
        for value in STRING.captures_iter(values) {
            let text = ESCAPE.replace_all(&value[1], "$1").into_owned();
            let read = Indicator::parse(&format!("{label}:{text}"));
            found.push(read.map(|it| Indicator { text, ..it }).map_err(|reason| (whole, reason)));
        }
    }
    if found.is_empty() {
        found.push(Err((text, "the pattern names no indicator".to_owned())));
    }
    Some(found)
}

/// A bullet or a label may stand before a pattern, and a remark after it.
pub(super) fn stix_within(line: &str) -> Option<&str> {
    let from_start = &line[line.find('[')?..];
    Some(from_start.rfind(']').map_or(from_start, |end| &from_start[..=end])).filter(|it| stix(it).is_some())
}

/// Adds the entries of a JSON document or of JSON lines, without ever holding one whole. None if the text is neither.
pub(super) fn json(text: &str, builder: &mut Builder) -> Option<Added> {
    if !text.trim_start().starts_with(['[', '{']) {
        return None;
    }
    let (mut documents, mut feed) =
        (serde_json::Deserializer::from_str(text), Feed { builder, added: Ok(()) });
    while feed.added.is_ok() && documents.end().is_err() {
        if let Some(text) =
            (Under { feed: &mut feed, role: Role::Listed }).deserialize(&mut documents).ok()?
        {
            feed.add(Role::Listed, &text);
        }
    }
    Some(feed.added)
}

struct Feed<'a> {
    builder: &'a mut Builder,
    added: Added,
}

impl Feed<'_> {
    fn add(&mut self, role: Role, text: &str) {
        if self.added.is_ok() {
            self.builder.line += usize::from(role <= Role::File || self.builder.line == 0);
            self.added = self.builder.add_cell(role, text.trim());
        }
    }
}

/// Reads one value. A string is handed back, since the type of its object may be still to come.
struct Under<'a, 'b> {
    feed: &'a mut Feed<'b>,
    role: Role,
}

impl<'de> DeserializeSeed<'de> for Under<'_, '_> {
    type Value = Option<String>;

    fn deserialize<D: Deserializer<'de>>(self, value: D) -> Result<Self::Value, D::Error> {
        value.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Under<'_, '_> {
    type Value = Option<String>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JSON")
    }

    fn visit_str<E>(self, text: &str) -> Result<Self::Value, E> {
        Ok(Some(text.to_owned()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        let Self { feed, role } = self;
        while let Some(item) = items.next_element_seed(Under { feed, role })? {
            item.iter().for_each(|text| feed.add(role, text));
        }
        Ok(None)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        let (feed, mut strings) = (self.feed, Vec::new());
        let mut least = if self.role >= Role::Commentary { self.role } else { Role::Listed };
        while let Some(key) = members.next_key::<String>()? {
            if feed.added.is_ok() && self.role != Role::Reference {
                feed.added = feed.builder.add_title(&key);
            }
            let role = Role::of(&key).max(least);
            match members.next_value_seed(Under { feed, role })? {
                Some(kind) if key == "type" && kind == "link" => least = Role::Reference,
                Some(kind) if key == "type" && is_among(COMMENTARY_TYPES, &kind) => {
                    least = least.max(Role::Commentary)
                }
                Some(text) if strings.len() < MOST_STRINGS_HELD => strings.push((role, text)),
                Some(text) => feed.add(role, &text),
                None => {}
            }
        }
        strings.into_iter().for_each(|(role, text)| feed.add(role.max(least), &text));
        Ok(None)
    }

    fn visit_unit<E>(self) -> Result<Self::Value, E> {
        Ok(None)
    }

    fn visit_bool<E>(self, _: bool) -> Result<Self::Value, E> {
        Ok(None)
    }

    fn visit_i64<E>(self, _: i64) -> Result<Self::Value, E> {
        Ok(None)
    }

    fn visit_u64<E>(self, _: u64) -> Result<Self::Value, E> {
        Ok(None)
    }

    fn visit_f64<E>(self, _: f64) -> Result<Self::Value, E> {
        Ok(None)
    }
}
