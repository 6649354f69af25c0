//! What each form of query means.

use std::cmp::Ordering;

use super::address::{self, Network};
use super::letters::{ends_word, joins, starts_word};
use super::mac;
use super::record::{Record, Text, Value};

/// A parsed query: `"a b".parse::<Filter>()`.
#[derive(Debug)]
pub struct Filter(pub(super) Node);

#[derive(Debug)]
pub(super) enum Node {
    All(Vec<Node>),
    Any(Vec<Node>),
    Not(Box<Node>),
    Anywhere(Test),
    InField(String, Test),
    Differs(String, Test),
    Exists(String),
}

#[derive(Debug)]
pub(super) enum Test {
    /// Folded literal parts, with any text between them. An empty first or last part leaves that end open.
    Pattern {
        parts: Vec<String>,
        whole: bool,
    },
    Network {
        network: Network,
        whole: bool,
    },
    /// Folded.
    Domain(String),
    Mac {
        spellings: Vec<String>,
        whole: bool,
    },
    Regex(regex::Regex),
    Compare {
        bound: String,
        accepted: &'static [Ordering],
    },
}

impl Filter {
    pub fn matches(&self, record: &Record) -> bool {
        self.0.matches(record)
    }
}

impl Node {
    /// Whether it gives `verdict` through some term that would not on a line with no text.
    pub(super) fn rests_on_text(&self, verdict: bool, record: &Record, empty: &Record) -> bool {
        self.matches(record) == verdict
            && match self {
                Self::All(nodes) | Self::Any(nodes) => {
                    nodes.iter().any(|it| it.rests_on_text(verdict, record, empty))
                }
                Self::Not(node) => node.rests_on_text(!verdict, record, empty),
                _ => self.matches(empty) != verdict,
            }
    }

    fn matches(&self, record: &Record) -> bool {
        let scalars = |field: &str| {
            record.values(field).into_iter().filter_map(|value| match value {
                Value::Scalar(text) => Some(text),
                Value::Null | Value::Container => None,
            })
        };
        match self {
            Node::All(nodes) => nodes.iter().all(|node| node.matches(record)),
            Node::Any(nodes) => nodes.iter().any(|node| node.matches(record)),
            Node::Not(node) => !node.matches(record),
            Node::Anywhere(test) => record.pieces.iter().any(|piece| test.passes(piece)),
            Node::InField(field, test) => scalars(field).any(|text| test.passes(text)),
            Node::Differs(field, test) => {
                scalars(field).next().is_some() && !scalars(field).any(|text| test.passes(text))
            }
            Node::Exists(field) => !record.values(field).is_empty(),
        }
    }
}

impl Test {
    fn passes(&self, text: &Text) -> bool {
        match self {
            Test::Pattern { parts, whole } => has_pattern(text.folded(), parts, *whole),
            Test::Network { network, whole: true } => {
                address::parse(&text.exact).is_some_and(|a| network.contains(a))
            }
            Test::Network { network, whole: false } => {
                text.exact.contains(['.', ':'])
                    && address::find_all(&text.exact).iter().any(|&a| network.contains(a))
            }
            Test::Mac { spellings, whole: true } => {
                spellings.iter().any(|spelling| spelling == text.folded())
            }
            Test::Mac { spellings, whole: false } => spellings.iter().any(|spelling| {
                let text = text.folded();
                occurrences(text, spelling).any(|(before, after)| {
                    starts_word(text, before) && ends_word(text, after) && !mac::is_in_uuid(spelling, after)
                })
            }),
            Test::Domain(domain) => has_domain(text.folded(), domain),
            Test::Regex(regex) => regex.is_match(&text.exact),
            Test::Compare { bound, accepted } => {
                compare(&text.exact, bound).is_some_and(|way| accepted.contains(&way))
            }
        }
    }
}

/// The text before and after each occurrence, overlapping ones included.
fn occurrences<'a>(text: &'a str, part: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
    let starts = if text.contains(part) { 0..text.len() + 1 } else { 0..0 };
    starts.filter_map(move |start| Some((text.get(..start)?, text[start..].strip_prefix(part)?)))
}

fn has_pattern(text: &str, parts: &[String], whole: bool) -> bool {
    // A star after a folder takes nothing from what the folder finds.
    let ends_in_path = parts.iter().rfind(|it| !it.is_empty()).is_some_and(|it| it.ends_with(['\\', '/']));
    let starts_in_path = parts.first().is_some_and(|first| {
        first.starts_with('\\') && !first.starts_with(r"\\") || first.starts_with('/') && ends_in_path
    });
    let starts_well =
        |before: &str| before.is_empty() || !whole && (starts_in_path || starts_word(text, before));
    let ends_well = |after: &str| after.is_empty() || !whole && (ends_in_path || ends_word(text, after));
    match parts {
        [] => false,
        [only] => occurrences(text, only).any(|(before, after)| starts_well(before) && ends_well(after)),
        // The earliest place for each part leaves the most room for the rest.
        [first, middle @ .., last] => {
            let start =
                occurrences(text, first).find(|(before, _)| starts_well(before)).map(|(_, after)| after);
            let rest = middle.iter().fold(start, |rest, part| Some(rest?.split_once(part.as_str())?.1));
            rest.is_some_and(|rest| occurrences(rest, last).any(|(_, after)| ends_well(after)))
        }
    }
}

fn has_domain(text: &str, domain: &str) -> bool {
    occurrences(text, domain).any(|(before, after)| {
        let continues_left = !starts_word(text, before) || before.ends_with(['-', '_']);
        let continues = |after: &str| {
            !ends_word(text, after)
                || after.strip_prefix(['.', '-', '_']).is_some_and(|rest| rest.starts_with(joins))
        };
        let may_have_port = domain
            .trim_end_matches(|c: char| c.is_ascii_digit() || "-_".contains(c))
            .ends_with(|c: char| c != '.');
        let port = after
            .strip_prefix('.')
            .filter(|it| may_have_port && it.starts_with(|c: char| c.is_ascii_digit()));
        !continues_left
            && !continues(port.map_or(after, |it| it.trim_start_matches(|c: char| c.is_ascii_digit())))
    })
}

/// None unless both are numbers. Integers are compared exactly.
pub(super) fn compare(left: &str, right: &str) -> Option<Ordering> {
    if let (Ok(left), Ok(right)) = (left.parse::<i128>(), right.parse::<i128>()) {
        return Some(left.cmp(&right));
    }
    let number = |text: &str| text.parse::<f64>().ok().filter(|number| number.is_finite());
    number(left)?.partial_cmp(&number(right)?)
}
