//! What each form of query means.

use std::cmp::Ordering;

use super::address::{self, Network};
use super::letters::{ends_word, joins, starts_word};
use super::record::{Record, Text, Value, fold};
use super::{mac, spelling};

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

/// What counts beside the text as it is written and the query as it is typed.
#[derive(Clone, Copy)]
pub(super) struct Way {
    readings: bool,
    spellings: bool,
}

impl Filter {
    pub fn matches(&self, record: &Record) -> bool {
        let variants = record.variants.iter().filter(|_| self.0.excludes());
        [record].into_iter().chain(variants).any(|record| self.ways().any(|way| self.0.matches(way, record)))
    }

    /// A reading or a spelling can find a line and never exclude one.
    pub(super) fn ways(&self) -> impl Iterator<Item = Way> {
        let all = [(true, true), (true, false), (false, true), (false, false)];
        let ways = all.map(|(readings, spellings)| Way { readings, spellings });
        ways.into_iter().take(if self.0.excludes() { 4 } else { 1 })
    }
}

impl Node {
    fn excludes(&self) -> bool {
        match self {
            Self::All(nodes) | Self::Any(nodes) => nodes.iter().any(Self::excludes),
            Self::Not(_) | Self::Differs(..) => true,
            _ => false,
        }
    }

    /// Whether it gives `verdict` through some term that would not on a line with no text.
    pub(super) fn rests_on_text(&self, verdict: bool, way: Way, record: &Record, empty: &Record) -> bool {
        self.matches(way, record) == verdict
            && match self {
                Self::All(nodes) | Self::Any(nodes) => {
                    nodes.iter().any(|it| it.rests_on_text(verdict, way, record, empty))
                }
                Self::Not(node) => node.rests_on_text(!verdict, way, record, empty),
                _ => self.matches(way, empty) != verdict,
            }
    }

    fn matches(&self, way: Way, record: &Record) -> bool {
        let passes = |test: &Test, text: &Text| {
            (way.readings || !text.is_reading)
                && (test.passes(text) || way.spellings && test.passes_respelt(text))
        };
        let scalars = |field: &str| {
            record.values(field).into_iter().filter_map(|value| match value {
                Value::Scalar(text) => Some(text),
                Value::Null | Value::Container => None,
            })
        };
        match self {
            Node::All(nodes) => nodes.iter().all(|node| node.matches(way, record)),
            Node::Any(nodes) => nodes.iter().any(|node| node.matches(way, record)),
            Node::Not(node) => !node.matches(way, record),
            Node::Anywhere(test) => record.pieces.iter().any(|piece| passes(test, piece)),
            Node::InField(field, test) => scalars(field).any(|text| passes(test, text)),
            Node::Differs(field, test) => {
                scalars(field).next().is_some() && !scalars(field).any(|text| passes(test, text))
            }
            Node::Exists(field) => !record.values(field).is_empty(),
        }
    }
}

impl Test {
    fn passes_respelt(&self, text: &Text) -> bool {
        let in_own_script = || spelling::without_punycode(text.folded());
        let may_be_punycode = |name: &String| !name.is_ascii() || name.contains("xn--");
        match self {
            Test::Network { network, whole: true } => {
                spelling::host(&text.exact).and_then(address::parse).is_some_and(|it| network.contains(it))
            }
            Test::Domain(name) if may_be_punycode(name) => {
                has_domain(&in_own_script(), &spelling::without_punycode(name))
            }
            Test::Pattern { parts, whole } => {
                let respelt =
                    |spell: &dyn Fn(&str) -> String| Vec::from_iter(parts.iter().map(|it| spell(it)));
                let mut literals = parts.iter().filter(|it| !it.is_empty());
                let only = literals.next().filter(|_| literals.next().is_none());
                if let Some(digits) = only.filter(|it| it.len() >= 32).and_then(|it| spelling::hash(it)) {
                    let typed = respelt(&|part| spelling::hash(part).unwrap_or_default());
                    has_pattern(&spelling::with_hash_joined(text.folded(), &digits), &typed, *whole)
                } else if parts.iter().any(|it| it.contains('.') && may_be_punycode(it)) {
                    has_pattern(&in_own_script(), &respelt(&spelling::without_punycode), *whole)
                } else {
                    let host = spelling::host(&text.exact);
                    let mapped = spelling::mapped(host.unwrap_or(&text.exact));
                    *whole && host.into_iter().chain(mapped).any(|host| *parts == [fold(host)])
                }
            }
            _ => false,
        }
    }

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
