//! Feeds in JSON, such as STIX bundles and MISP events.

use std::borrow::Cow;
use std::fmt;
use std::sync::LazyLock;

use regex::{Captures, Regex};
use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use super::builder::{Added, Builder};
use super::entry::bare_title;
use super::hosts::{is_among, regex};
use super::layout::Role;
use super::ranges::{End, Ends};

/// MISP's types of attribute that talk about the others.
const COMMENTARY_TYPES: &str = "comment text other datetime";
/// Keys whose value makes a network of the address beside it.
const LENGTH_KEYS: &str = "prefix prefixlen prefixlength length bits cidr mask netmask subnetmask masklen";
/// Keys under which an answer of an API has its list.
const PAYLOAD_KEYS: &str = "data items results";
/// Keys of an object that has a list for each kind of indicator.
const COLLECTION_KEYS: &str = "iocs indicators observables";
/// Keys whose words describe an indicator.
const LABEL_KEYS: &str = "labels categories types indicator_types malware_families sources";
/// STIX's types of object whose indicator is text, each with the key that has it.
const NAMED_BY: [(&str, &str); 2] = [("mutex", "name"), ("windows-registry-key", "key")];
const MOST_STRINGS_HELD: usize = 256;

/// Adds the entries of a JSON document or of JSON lines, without ever holding one whole. None if the text is neither.
pub(super) fn json(text: &str, builder: &mut Builder) -> Option<Added> {
    read(text, Feed { builder, added: Ok(()), number: None, counts_items: true })
}

/// The same for one line of a list, whose number its entries keep.
pub(super) fn json_line(line: &str, builder: &mut Builder) -> Option<Added> {
    read(line, Feed { builder, added: Ok(()), number: None, counts_items: false })
}

/// Escapes the backslashes of a string such as `"C:\temp\b.dat"`, which would give control characters.
pub(super) fn with_typed_paths(text: &str) -> Cow<'_, str> {
    static PATH: LazyLock<Regex> =
        LazyLock::new(|| regex(r#"[\[,: \t\n]"[A-Za-z]:(?:\\[bfnrt][^"\\\n]*)+""#));
    PATH.replace_all(text, |found: &Captures<'_>| found[0].replace('\\', r"\\"))
}

fn read(text: &str, mut feed: Feed<'_>) -> Option<Added> {
    if !text.trim_start().starts_with(['[', '{']) {
        return None;
    }
    let text = with_typed_paths(text);
    let mut documents = serde_json::Deserializer::from_str(&text);
    while feed.added.is_ok() && documents.end().is_err() {
        if let Some(text) = (Under { feed: &mut feed, role: Role::Listed, place: Place::Top })
            .deserialize(&mut documents)
            .ok()?
        {
            feed.add(Role::Listed, &text);
        }
    }
    Some(feed.added)
}

struct Feed<'a> {
    builder: &'a mut Builder,
    added: Added,
    /// The value that was just read, if it is a whole number.
    number: Option<u64>,
    counts_items: bool,
}

impl Feed<'_> {
    fn add(&mut self, role: Role, text: &str) {
        if self.added.is_ok() {
            self.builder.line +=
                usize::from(self.counts_items && role <= Role::File || self.builder.line == 0);
            self.added =
                self.builder.add_cell(role, text.trim()).and_then(|()| self.builder.add_implied(text));
        }
    }
}

/// Reads one value. A string is handed back, since the type of its object may be still to come.
struct Under<'a, 'b> {
    feed: &'a mut Feed<'b>,
    role: Role,
    place: Place,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Top,
    /// If it is an object, each array in it is a list.
    Collection,
    /// If it is an array, its strings are entries.
    List,
    Other,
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
        let Self { feed, role, place } = self;
        let of_strings = if (role, place) == (Role::Other, Place::List) { Role::Listed } else { role };
        while let Some(item) = items.next_element_seed(Under { feed, role, place: Place::Other })? {
            item.iter().for_each(|text| feed.add(of_strings, text));
        }
        Ok(None)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        let (feed, mut strings, mut ends) = (self.feed, Vec::new(), Ends::default());
        let mut least = if self.role >= Role::Commentary { self.role } else { Role::Listed };
        let (mut length, mut named_by) = (None, None);
        while let Some(key) = members.next_key::<String>()? {
            if feed.added.is_ok() {
                feed.added = match self.role {
                    Role::Reference => feed.builder.add_cell(Role::Reference, &key),
                    _ => feed.builder.add_title(&key),
                };
            }
            let role = Role::of(&key).max(least);
            let place = match self.place {
                _ if is_among(COLLECTION_KEYS, &key) => Place::Collection,
                Place::Top if is_among(PAYLOAD_KEYS, &key) => Place::List,
                Place::Collection if !is_among(LABEL_KEYS, &key) => Place::List,
                _ => Place::Other,
            };
            let value = members.next_value_seed(Under { feed, role, place })?;
            if key == "type" {
                named_by =
                    NAMED_BY.iter().find(|(kind, _)| value.as_deref() == Some(kind)).map(|(_, key)| *key);
            }
            if let Some(text) = value.as_ref().filter(|it| feed.added.is_ok() && it.len() < 64) {
                feed.added = feed.builder.add_ranges(End::of(&key).and_then(|end| ends.with(end, text)));
            }
            let number = feed.number.take().filter(|_| value.is_none()).map(|it| it.to_string());
            if is_among(LENGTH_KEYS, &bare_title(&key)) {
                length = number.or_else(|| value.clone().filter(|it| it.len() < 16)).or(length);
            }
            match value {
                Some(kind) if key == "type" && kind == "link" => least = Role::Reference,
                Some(kind) if key == "type" && is_among(COMMENTARY_TYPES, &kind) => {
                    least = least.max(Role::Commentary)
                }
                Some(text) if strings.len() < MOST_STRINGS_HELD => strings.push((key, role, text)),
                Some(text) => feed.add(role, &text),
                None => {}
            }
        }
        for (length, (.., text)) in length.iter().cycle().zip(&strings) {
            if feed.added.is_ok() && text.len() < 64 {
                feed.added = feed.builder.add_implied(&format!("{text},{length}"));
            }
        }
        for (key, role, text) in strings {
            feed.add(if named_by == Some(&key) { least } else { role.max(least) }, &text);
        }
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

    fn visit_u64<E>(self, number: u64) -> Result<Self::Value, E> {
        self.feed.number = Some(number);
        if self.role == Role::Listed {
            self.feed.builder.add_number(number);
        }
        Ok(None)
    }

    fn visit_f64<E>(self, _: f64) -> Result<Self::Value, E> {
        Ok(None)
    }
}
