//! Feeds in JSON, such as STIX bundles and MISP events, and lines that are a part of JSON or of Python's like of it.

use std::fmt;
use std::sync::LazyLock;

use regex::Regex;
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

use super::builder::{Added, Builder, ListError};
use super::columns::REMARKS;
use super::doubts::DoubtKind;
use super::entry::{bare_title, has_shape};
use super::hosts::{is_among, regex};
use super::ranges::{End, Ends};
use super::respellings::numbered_address;
use super::spot::holds_any;
use super::titles::Role;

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

/// Finds the documents in a list.
pub(super) struct Documents {
    /// How much more may be read in vain. Each line of a broken document may start another that breaks as late.
    patience: usize,
}

impl Documents {
    pub fn within(list: &str) -> Self {
        Self { patience: 8 * list.len() }
    }

    /// Adds the entries of the document that starts the text, without ever holding it whole, and gives its length.
    pub fn read(&mut self, text: &str, builder: &mut Builder) -> Result<Option<usize>, ListError> {
        if !text.trim_start_matches([' ', '\t']).starts_with(['[', '{']) || self.patience == 0 {
            return Ok(None);
        }
        let mut documents = serde_json::Deserializer::from_str(text).into_iter::<IgnoredAny>();
        if let Some(Err(error)) = documents.next() {
            let read = text.split_inclusive('\n').take(error.line()).map(str::len).sum();
            self.patience = self.patience.saturating_sub(read);
            return Ok(None);
        }
        let document = &text[..documents.byte_offset()];
        let mut feed = Feed { builder, added: Ok(()), path: Vec::new(), number: None };
        let top = Under { feed: &mut feed, role: Role::Listed };
        let outcome = top.deserialize(&mut serde_json::Deserializer::from_str(document));
        feed.added?;
        if let Err(error) = outcome {
            builder.reject(document, &format!("only a part of its JSON was read: {error}"))?;
        }
        let end = text[document.len()..].trim_start_matches([',', ' ']);
        Ok(Some(text.len() - end.strip_prefix('\n').unwrap_or(end).len()))
    }
}

/// Adds the strings of a line such as `"key": "value",` or `('a', 'b')`. False if it is no such line.
pub(super) fn read_fragment(line: &str, builder: &mut Builder) -> Result<bool, ListError> {
    static MEMBER: LazyLock<Regex> = LazyLock::new(|| {
        let string = r#""(?:[^"\\]|\\.)*"|'[^']*'"#;
        regex(&format!(r"(?<key>{string}) *: *(?:(?<value>{string})|(?<bare>[\w.+-]*))|(?<item>{string})"))
    });
    let is_bracketed = line.starts_with(['[', '{', '(']);
    let rest = MEMBER.replace_all(line, "");
    let is_whole = rest.split(" #").next().unwrap_or_default().chars().all(|c| "[]{}(), ".contains(c));
    let is_row = || MEMBER.captures_iter(line).filter(|it| it.name("item").is_some()).count() > 1;
    if !is_whole && is_bracketed && line.trim_start_matches(['[', '{', ' ']).starts_with(['"', '\'']) {
        builder.reject(line, "its JSON is broken; only what looks like an indicator was searched for")?;
        return builder.add_cell(REMARKS, Role::Other, line).map(|()| true);
    }
    if !is_whole || holds_any(&rest) || !is_bracketed && is_row() {
        return Ok(false);
    }
    for member in MEMBER.captures_iter(line) {
        let part = |name| member.name(name).map(|it| unquoted(it.as_str()));
        let path = Vec::from_iter(part("key"));
        let role = path.first().map_or(Role::Listed, |key| Role::of(key));
        for key in &path {
            builder.add_title(key)?;
            let value = part("value").unwrap_or_default();
            builder.add_end(key, &value)?;
        }
        let mut feed = Feed { builder, added: Ok(()), path, number: None };
        match part("value").or_else(|| part("item")) {
            Some(text) => feed.add(role, &text),
            None => feed.add_bare(member["bare"].trim_start_matches("null")),
        }
        feed.added?;
    }
    Ok(true)
}

/// The backslashes of `"C:\temp"` are no escapes.
fn unquoted(string: &str) -> String {
    let inner = &string[1..string.len() - 1];
    let unescaped = serde_json::from_str::<String>(&format!("\"{inner}\"")).ok();
    let is_path = inner.starts_with('%') || inner.contains(":\\");
    unescaped.filter(|it| !is_path || !it.contains(char::is_control)).unwrap_or_else(|| inner.to_owned())
}

struct Feed<'a> {
    builder: &'a mut Builder,
    added: Added,
    /// The keys above the value that is being read.
    path: Vec<String>,
    /// The value that was just read, if it is a whole number.
    number: Option<u64>,
}

impl Feed<'_> {
    /// None if the value is left out on purpose. What is under no key is a plain list.
    fn role(&mut self, by_title: Role) -> Option<Role> {
        if !self.builder.columns.are_chosen() || self.path.is_empty() {
            return Some(by_title);
        }
        let columns = &mut self.builder.columns;
        // All that lies under a chosen key is its value.
        let mut is_chosen = columns.take(&self.path.join("."));
        for above in (1..self.path.len()).map(|keys| self.path[..keys].join(".")) {
            is_chosen |= columns.is_chosen(&above) && columns.take(&above);
        }
        // Keys say for sure that a value is in no column that is chosen by its title.
        self.builder.outcomes += usize::from(!is_chosen && columns.are_titled());
        is_chosen.then_some(Role::Listed)
    }

    /// The last key, with the one above it if only both say that the value names a file.
    fn title(&self) -> String {
        match &self.path[..] {
            [.., above, last]
                if Role::of(last) != Role::File && Role::of(&format!("{above}.{last}")) == Role::File =>
            {
                format!("{above}.{last}")
            }
            path => path.last().map_or(REMARKS, |key| key).to_owned(),
        }
    }

    fn add(&mut self, role: Role, text: &str) {
        if self.added.is_ok()
            && let Some(role) = self.role(role)
        {
            let column = self.title();
            self.added = self
                .builder
                .add_cell(&column, role, text.trim())
                .and_then(|()| self.builder.add_implied(text));
        }
    }

    /// A number or a truth value is an entry only in a chosen column.
    fn add_bare(&mut self, text: &str) {
        if self.builder.columns.are_chosen() {
            self.add(Role::Other, text);
        } else if text.is_empty() {
            self.builder.outcomes += 1;
        } else {
            self.builder.note_unsearched_in(self.path.last().map_or(REMARKS, |key| key), text);
        }
    }

    fn add_under(&mut self, key: String, role: Role, text: &str) {
        self.path.push(key);
        self.add(role, text);
        self.path.pop();
    }

    fn is_in_list(&self) -> bool {
        match &self.path[..] {
            [key] => is_among(PAYLOAD_KEYS, key),
            [.., above, key] => is_among(COLLECTION_KEYS, above) && !is_among(LABEL_KEYS, key),
            [] => false,
        }
    }
}

/// Reads one value. A string is handed back, since what says that it is an entry may be still to come.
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

impl Under<'_, '_> {
    fn visit_bare<E>(self, value: impl ToString) -> Result<Option<String>, E> {
        self.feed.add_bare(&value.to_string());
        Ok(None)
    }
}

impl<'de> Visitor<'de> for Under<'_, '_> {
    type Value = Option<String>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JSON")
    }

    fn visit_str<E>(self, text: &str) -> Result<Self::Value, E> {
        // Whoever typed `"C:\temp\b.dat"` meant no tab.
        let is_typed_path = matches!(text.as_bytes(), [_, b':', 0x08..=0x0d, ..]);
        let typed = || serde_json::Value::from(text).to_string().trim_matches('"').to_owned();
        Ok(Some(if is_typed_path { typed() } else { text.to_owned() }))
    }

    /// Strings that stand in one array with an indicator are entries too.
    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        let Self { feed, role } = self;
        let mut of_strings = if role == Role::Other && feed.is_in_list() { Role::Listed } else { role };
        let mut strings = Vec::new();
        while let Some(item) = items.next_element_seed(Under { feed, role })? {
            if of_strings == Role::Other && item.as_ref().is_some_and(|it| has_shape(it) && !it.contains(' '))
            {
                of_strings = Role::Listed;
            }
            strings.extend(item);
            if strings.len() == MOST_STRINGS_HELD || of_strings != Role::Other {
                strings.drain(..).for_each(|text| feed.add(of_strings, &text));
            }
        }
        strings.iter().for_each(|text| feed.add(of_strings, text));
        Ok(None)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        let (feed, mut strings, mut length) = (self.feed, Vec::new(), None);
        let mut least = if self.role >= Role::Commentary { self.role } else { Role::Listed };
        while let Some(key) = members.next_key::<String>()? {
            if feed.added.is_ok() && !feed.builder.columns.are_chosen() {
                feed.added = match self.role {
                    Role::Reference if holds_any(&key) => {
                        feed.builder.add_cell(REMARKS, Role::Reference, &key)
                    }
                    _ => feed.builder.add_title(&key),
                };
            }
            feed.path.push(key.clone());
            let role = Role::of(&feed.title()).max(least);
            let value = members.next_value_seed(Under { feed, role })?;
            feed.path.pop();
            let number = feed.number.take().filter(|_| value.is_none());
            if is_among(LENGTH_KEYS, &bare_title(&key)) {
                let text = || value.clone().filter(|it| it.len() < 16);
                length = number.map(|it| it.to_string()).or_else(text).or(length);
            }
            match value.as_deref().filter(|_| key == "type") {
                Some("link") => least = Role::Reference,
                Some(kind) if is_among(COMMENTARY_TYPES, kind) => least = least.max(Role::Commentary),
                _ => {}
            }
            match value {
                Some(text) if strings.len() < MOST_STRINGS_HELD => strings.push((key, role, text)),
                Some(text) => feed.add_under(key, role, &text),
                None => {}
            }
        }
        if feed.added.is_ok() {
            feed.added = add_networks(&strings, length.as_deref(), feed.builder);
        }
        let has_type = |kind: &str| strings.iter().any(|(key, _, text)| key == "type" && text == kind);
        let named_by = NAMED_BY.iter().find(|(kind, _)| has_type(kind)).map(|(_, key)| *key);
        for (key, role, text) in strings {
            let role = if named_by == Some(&key) { least } else { role.max(least) };
            feed.add_under(key, role, &text);
        }
        Ok(None)
    }

    fn visit_unit<E>(self) -> Result<Self::Value, E> {
        self.feed.builder.outcomes += 1;
        Ok(None)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Self::Value, E> {
        self.visit_bare(value)
    }

    fn visit_i64<E>(self, number: i64) -> Result<Self::Value, E> {
        self.visit_bare(number)
    }

    fn visit_u64<E>(self, number: u64) -> Result<Self::Value, E> {
        self.feed.number = Some(number);
        if self.feed.role(self.role) == Some(Role::Listed)
            && let Some(address) = numbered_address(&number.to_string())
        {
            self.feed.builder.doubt(&address, DoubtKind::Respelled);
        }
        self.visit_bare(number)
    }

    fn visit_f64<E>(self, number: f64) -> Result<Self::Value, E> {
        self.visit_bare(number)
    }
}

/// Those that an object gives by a first and a last address, or by an address and a length or a mask.
fn add_networks(members: &[(String, Role, String)], length: Option<&str>, builder: &mut Builder) -> Added {
    let short = members.iter().filter(|(.., text)| text.len() < 64);
    let mut ends = Ends::default();
    for (key, _, text) in short {
        if builder.columns.are_chosen() && !builder.columns.is_chosen(key) {
            continue;
        }
        builder.add_ranges(End::of(key).and_then(|end| ends.with(end, text)))?;
        if let Some(length) = length {
            builder.add_implied(&format!("{text},{length}"))?;
        }
    }
    Ok(())
}
