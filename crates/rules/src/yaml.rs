//! YAML as a tree that keeps each scalar's spelling, because `1.10` and `0x1410` are text to a rule.

use std::collections::HashMap;

use saphyr_parser::{Event, Parser, ScalarStyle};

use crate::size::Allowance;

const MAX_DEPTH: usize = 32;
/// Bounds what aliases can expand to. The largest public rule has a hundredth of this.
const MAX_WEIGHT: usize = 32 << 20;
/// Five times the values that a rule may hold.
const MAX_NODES: usize = 1_000_000;
const CORE_TYPES: [&str; 7] = ["str", "int", "float", "bool", "null", "seq", "map"];
const NODE_WEIGHT: usize = size_of::<Node>();

#[derive(Clone, Debug, serde::Serialize)]
pub enum Node {
    Null,
    /// `plain` is true when unquoted, so that it may be a number or a boolean.
    Scalar {
        text: String,
        plain: bool,
    },
    List(Vec<Node>),
    Map(Vec<(String, Node)>),
}

impl Node {
    /// A key that is present and not null.
    pub fn get(&self, key: &str) -> Option<&Self> {
        let Self::Map(entries) = self else { return None };
        entries
            .iter()
            .find(|(name, value)| name == key && !matches!(value, Self::Null))
            .map(|(_, value)| value)
    }

    pub fn require(&self, key: &str) -> Result<&Self, String> {
        self.get(key).ok_or_else(|| format!("`{key}` is missing"))
    }

    pub fn as_text(&self) -> Option<&str> {
        match self {
            Self::Scalar { text, .. } => Some(text),
            _ => None,
        }
    }

    pub fn as_bool(&self) -> Option<bool> {
        self.as_text()?.to_ascii_lowercase().parse().ok()
    }

    /// A list's items, or this alone.
    pub fn items(&self) -> &[Self] {
        match self {
            Self::List(items) => items,
            other => std::slice::from_ref(other),
        }
    }

    pub fn text(&self, key: &str) -> Result<Option<&str>, String> {
        self.get(key).map(|node| node.as_text().ok_or_else(|| format!("`{key}` must be text"))).transpose()
    }

    pub fn required_text(&self, key: &str) -> Result<&str, String> {
        self.text(key)?.ok_or_else(|| format!("`{key}` is missing"))
    }

    /// One text or a list of them; empty when the key is missing.
    pub fn texts(&self, key: &str) -> Result<Vec<String>, String> {
        let items = self.get(key).map_or(&[][..], Self::items);
        let texts: Option<_> = items.iter().map(|item| item.as_text().map(str::to_owned)).collect();
        texts.ok_or_else(|| format!("`{key}` must be text or a list of texts"))
    }

    /// The entries of the map under this key; empty when the key is missing.
    pub fn entries(&self, key: &str) -> Result<&[(String, Self)], String> {
        match self.get(key) {
            None => Ok(&[]),
            Some(Self::Map(entries)) => Ok(entries),
            Some(_) => Err(format!("`{key}` must be a map")),
        }
    }

    /// For sections where a misspelt key would change what the rule does.
    pub fn allow_only(&self, section: &str, known: &[&str]) -> Result<(), String> {
        match self.entries(section)?.iter().find(|(key, _)| !known.contains(&key.as_str())) {
            Some((key, _)) => Err(format!("`{section}` has no `{key}`; it takes {}", known.join(", "))),
            None => Ok(()),
        }
    }

    /// Of a map's values, but for those under these keys.
    pub fn weight_beside(&self, keys: &[&str]) -> usize {
        let Self::Map(entries) = self else { return 0 };
        entries.iter().filter(|(key, _)| !keys.contains(&key.as_str())).map(|(_, value)| value.weight()).sum()
    }

    fn depth(&self) -> usize {
        match self {
            Self::Null | Self::Scalar { .. } => 0,
            Self::List(items) => 1 + items.iter().map(Self::depth).max().unwrap_or(0),
            Self::Map(entries) => 1 + entries.iter().map(|(_, value)| value.depth()).max().unwrap_or(0),
        }
    }

    fn weight(&self) -> usize {
        NODE_WEIGHT
            + match self {
                Self::Null => 0,
                Self::Scalar { text, .. } => text.len(),
                Self::List(items) => items.iter().map(Self::weight).sum(),
                Self::Map(entries) => entries.iter().map(|(key, value)| key.len() + value.weight()).sum(),
            }
    }
}

/// Undoes what editors add: a byte order mark, UTF-16, and CRLF or CR.
pub fn decode(bytes: &[u8]) -> Result<String, String> {
    let utf16 = |rest: &[u8], unit: fn([u8; 2]) -> u16| {
        let (pairs, odd) = rest.as_chunks();
        let units: Vec<u16> = pairs.iter().copied().map(unit).collect();
        String::from_utf16(&units).ok().filter(|_| odd.is_empty())
    };
    let text = match bytes {
        [0xff, 0xfe, rest @ ..] => utf16(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => utf16(rest, u16::from_be_bytes),
        _ => String::from_utf8(bytes.to_vec()).ok(),
    };
    let text = text.ok_or("the file is neither UTF-8 nor UTF-16 text")?;
    Ok(text
        .replace("\r\n", "\n")
        .replace('\r', "\n")
        .replace("\n\u{feff}", "\n")
        .trim_start_matches('\u{feff}')
        .to_owned())
}

/// Each document with the number of lines before it. Cut ahead of parsing, so one error spoils only one.
pub fn documents(text: &str) -> Vec<(usize, &str)> {
    let mut found = Vec::new();
    let (mut start, mut lines_before, mut at) = (0, 0, 0);
    for (number, line) in text.split_inclusive('\n').enumerate() {
        let rest = line.strip_prefix("---").or_else(|| line.strip_prefix("..."));
        let marker =
            rest.is_some_and(|rest| rest.bytes().next().is_none_or(|byte| byte.is_ascii_whitespace()));
        if marker || (line.starts_with('%') && at == start) {
            found.push((lines_before, &text[start..at]));
            let bare = !marker || line[3..].trim().is_empty();
            (start, lines_before) = if bare { (at + line.len(), number + 1) } else { (at + 4, number) };
        }
        at += line.len();
    }
    found.push((lines_before, &text[start..]));
    found.retain(|(_, text)| {
        text.lines().map(str::trim).any(|line| !line.is_empty() && !line.starts_with('#'))
    });
    found
}

/// What its aliases expand to is charged to the allowance, also if it is refused.
pub fn parse(document: &str, lines_before: usize, allowance: &Allowance) -> Result<Node, String> {
    let mut builder = Builder::default();
    let outcome = build(&mut builder, document, lines_before);
    allowance.spend(builder.weight);
    outcome.map(|()| builder.root.unwrap_or(Node::Null))
}

/// A tag that is not one of YAML's own types would be dropped, and the rule mean something else than it says.
pub fn check_tags(document: &str) -> Result<(), String> {
    if !document.contains('!') {
        return Ok(());
    }
    for (event, _) in Parser::new_from_str(document).map_while(Result::ok) {
        if let Event::Scalar(.., Some(tag))
        | Event::SequenceStart(_, Some(tag))
        | Event::MappingStart(_, Some(tag)) = event
            && !(tag.is_yaml_core_schema() && CORE_TYPES.contains(&&*tag.suffix))
        {
            return Err(format!(
                "the YAML tag `{}` is not supported; quote a value that starts with `!`",
                tag.suffix
            ));
        }
    }
    Ok(())
}

fn build(builder: &mut Builder, document: &str, lines_before: usize) -> Result<(), String> {
    for event in Parser::new_from_str(document) {
        let (event, span) = event.map_err(|error| {
            format!("invalid YAML on line {}: {}", lines_before + error.marker().line(), error.info())
        })?;
        builder
            .take(event)
            .map_err(|reason| format!("line {}: {reason}", lines_before + span.start.line()))?;
    }
    Ok(())
}

#[derive(Default)]
struct Builder {
    /// The anchor and the children so far of each unfinished list or map.
    open: Vec<(usize, Vec<Node>)>,
    anchors: HashMap<usize, Node>,
    weight: usize,
    nodes: usize,
    root: Option<Node>,
}

impl Builder {
    fn take(&mut self, event: Event<'_>) -> Result<(), String> {
        let (anchor, node) = match event {
            Event::SequenceStart(anchor, _) | Event::MappingStart(anchor, _) => {
                self.open.push((anchor, Vec::new()));
                return if self.open.len() > MAX_DEPTH { Err("nested too deeply".into()) } else { Ok(()) };
            }
            Event::SequenceEnd | Event::MappingEnd => {
                let (anchor, children) = self.open.pop().unwrap_or_default();
                (anchor, if event == Event::SequenceEnd { Node::List(children) } else { map(children)? })
            }
            Event::Scalar(text, style, anchor, tag) => {
                let plain = style == ScalarStyle::Plain && tag.is_none_or(|tag| tag.suffix != "str");
                let null = plain && matches!(&*text, "" | "~" | "null" | "Null" | "NULL");
                (anchor, if null { Node::Null } else { Node::Scalar { text: text.into_owned(), plain } })
            }
            Event::Alias(anchor) => {
                let node = self.anchors.get(&anchor).ok_or("an alias refers to itself")?;
                if self.open.len() + node.depth() > MAX_DEPTH {
                    return Err("nested too deeply".into());
                }
                self.weight += node.weight();
                (0, node.clone())
            }
            _ => return Ok(()),
        };
        if anchor != 0 {
            self.weight += node.weight();
            self.anchors.insert(anchor, node.clone());
        }
        if self.weight > MAX_WEIGHT {
            return Err("aliases expand too far".into());
        }
        self.nodes += 1;
        if self.nodes > MAX_NODES {
            return Err(format!("it is too large: a rule may have {MAX_NODES} keys and values"));
        }
        match self.open.last_mut() {
            Some((_, children)) => children.push(node),
            None => self.root = Some(node),
        }
        Ok(())
    }
}

fn map(children: Vec<Node>) -> Result<Node, String> {
    let (mut entries, mut merged) = (Vec::new(), Vec::new());
    let mut seen = std::collections::HashSet::new();
    let mut children = children.into_iter();
    while let (Some(key), Some(value)) = (children.next(), children.next()) {
        let Node::Scalar { text: key, plain } = key else { return Err("a key must be text".into()) };
        match value {
            Node::Map(more) if plain && key == "<<" => merged.extend(more),
            _ if plain && key == "<<" => return Err("`<<` takes one map".into()),
            // Keeping only the last, as most parsers do, would silently drop a condition.
            _ if !seen.insert(key.clone()) => {
                return Err(format!("the key `{key}` appears twice in one map"));
            }
            value => entries.push((key, value)),
        }
    }
    entries.extend(merged.into_iter().filter(|(key, _)| !seen.contains(key)));
    Ok(Node::Map(entries))
}
