//! Decides whether a record matches. Search, rules and `where` all come here.

mod check;
mod computation;
mod condition;
mod glob;
mod indicators;
mod joined;
mod relation;
mod sets;
mod url_part;

use std::cell::RefCell;

use indexmap::IndexMap;
use spoor_model::Timestamp;
use spoor_records::{FieldPath, Kind, Parser, Record, Value};

use self::check::{Check, Context, Subject};
pub(crate) use self::check::{compile_regex, is_domain_at};
pub use self::computation::{Computation, ComputationBuffers};
use self::indicators::AnyIndicator;
pub use self::indicators::{IndicatorMatcher, SweepBuffers};
use self::relation::any_relates;
pub use self::sets::{Interner, SharedLists};
pub(crate) use self::sets::{NetworkSet, sought_bytes};
use crate::{Edge, Expr, Leaf, Origin, Relation, Spellings, Test, UrlPart};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the regular expression /{regex}/ cannot be used: {reason}")]
pub struct InvalidRegex {
    pub regex: String,
    pub reason: String,
}

/// A compiled [`Expr`]. Share it between threads freely.
#[derive(Debug)]
pub struct Matcher(Node);

#[derive(Debug)]
enum Node {
    All(Vec<Node>),
    Any(Vec<Node>),
    Not(Box<Node>),
    /// Alternatives that read the same text, so that it is fetched and folded once.
    Text {
        scope: Scope,
        checks: Vec<Check>,
        accepts_null: bool,
    },
    Exists(FieldPath),
    Null(FieldPath),
    FieldRef {
        field: FieldPath,
        other: FieldPath,
        relation: Relation,
        case_sensitive: bool,
    },
    Steps(Computation),
    Format(String),
    Since(Timestamp),
    AsWritten(Box<Node>),
    Indicators(Box<AnyIndicator>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Scope {
    Pieces,
    /// Every piece, for tests that pass on the record's whole text whenever they pass on a piece. The reverse
    /// holds too, if no match can span JSON's punctuation.
    PiecesInText {
        spans_json: bool,
    },
    Values(FieldPath),
    /// The values, and the keys and values inside those that are objects.
    Inside(FieldPath),
    Joined(FieldPath, Option<u8>, FieldPath),
    InUrl(FieldPath, UrlPart),
}

thread_local! {
    static FOLDED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

impl Matcher {
    pub fn new(expr: &Expr) -> Result<Self, InvalidRegex> {
        compile(expr).map(Self)
    }

    /// Gives up each long list that another matcher has too, whatever field that one reads it from.
    pub fn sharing(mut self, lists: &SharedLists) -> Self {
        self.0.share(lists);
        self
    }

    /// A header is no event, so it is found only by what it says: not by `*` or `NOT x`, which an empty line passes.
    pub fn matches(&self, record: &Record<'_>) -> bool {
        self.matches_from(record, Origin::default())
    }

    /// For an expression whose steps may read `@source` or `@file`, as no rule's can.
    pub(crate) fn matches_from(&self, record: &Record<'_>, origin: Origin<'_>) -> bool {
        FOLDED.with_borrow_mut(|buffer| {
            Spellings::either_way(|spellings| {
                self.matches_in(record, &mut Context { buffer, spellings, origin })
            })
        })
    }

    /// As [`Self::matches`], for one of several conditions that must hold together.
    pub fn matches_with(&self, record: &Record<'_>, spellings: &Spellings) -> bool {
        FOLDED.with_borrow_mut(|buffer| {
            self.matches_in(record, &mut Context::without_origin(buffer, spellings))
        })
    }

    fn matches_in(&self, record: &Record<'_>, context: &mut Context<'_>) -> bool {
        self.0.holds(record, context)
            && (!record.is_aside()
                || self.0.is_said(true, record, &Parser::default().parse_line(b""), context))
    }

    /// For a condition that only narrows another, and so need not find a header by itself.
    pub fn holds(&self, record: &Record<'_>) -> bool {
        Spellings::either_way(|spellings| self.holds_with(record, spellings))
    }

    pub fn holds_with(&self, record: &Record<'_>, spellings: &Spellings) -> bool {
        FOLDED.with_borrow_mut(|buffer| self.0.holds(record, &mut Context::without_origin(buffer, spellings)))
    }
}

fn compile(expr: &Expr) -> Result<Node, InvalidRegex> {
    Ok(match expr {
        Expr::And(terms) => Node::All(cheapest_first(terms.iter().map(compile).collect::<Result<_, _>>()?)),
        Expr::Or(terms) => compile_alternatives(terms)?,
        Expr::Not(inner) => Node::Not(Box::new(compile(inner)?)),
        Expr::Leaf(_) => compile_alternatives(std::slice::from_ref(expr))?,
    })
}

fn compile_alternatives(terms: &[Expr]) -> Result<Node, InvalidRegex> {
    let mut nodes = Vec::new();
    let mut by_scope: IndexMap<Scope, Vec<&Test>> = IndexMap::new();
    for term in terms {
        let Expr::Leaf(leaf @ Leaf { field, test }) = term else {
            nodes.push(compile(term)?);
            continue;
        };
        nodes.push(match (field.clone(), test) {
            (_, Test::Steps(steps)) => Node::Steps(Computation::new(steps)?),
            (_, Test::Format(format)) => Node::Format(format.clone()),
            (_, &Test::Since(time)) => Node::Since(time),
            (_, Test::AsWritten(inner)) => Node::AsWritten(Box::new(compile(inner)?)),
            (_, Test::Indicators(targets)) => Node::Indicators(AnyIndicator::new(targets).into()),
            (_, Test::Subsearch(_) | Test::List(_)) => {
                return Err(InvalidRegex {
                    regex: leaf.to_string(),
                    reason: "its values are not known here".into(),
                });
            }
            (Some(field), Test::Exists) => Node::Exists(field),
            (Some(field), Test::Null) => Node::Null(field),
            (Some(field), &Test::FieldRef { ref other, relation, case_sensitive }) => {
                Node::FieldRef { field, other: other.clone(), relation, case_sensitive }
            }
            (None, Test::Exists) => Node::All(Vec::new()),
            (None, Test::Null | Test::FieldRef { .. } | Test::Joined { .. } | Test::InUrl(..)) => continue,
            _ => {
                by_scope.entry(scope_of(leaf)).or_default().push(test.of_text());
                continue;
            }
        });
    }
    for (scope, tests) in by_scope {
        let accepts_null = tests.iter().any(|test| names_null(test));
        nodes.push(Node::Text { scope, checks: check::compile(&tests)?, accepts_null });
    }
    Ok(if nodes.len() == 1 { nodes.remove(0) } else { Node::Any(cheapest_first(nodes)) })
}

fn scope_of(Leaf { field, test }: &Leaf) -> Scope {
    let anchored = match test {
        Test::Pattern(pattern) => pattern.start == Edge::Value || pattern.end == Edge::Value,
        Test::Network { whole, .. } | Test::Mac { whole, .. } => *whole,
        Test::Regex(_) | Test::Domain(_) => false,
        _ => true,
    };
    let is_json_syntax = |c: char| "\"{}[]:,".contains(c) || c.is_whitespace();
    match (field, test) {
        (Some(field), Test::Joined { first, mark, .. }) => Scope::Joined(first.clone(), *mark, field.clone()),
        (Some(field), Test::InUrl(part, _)) => Scope::InUrl(field.clone(), *part),
        (Some(field), _) if anchored => Scope::Values(field.clone()),
        (Some(field), _) => Scope::Inside(field.clone()),
        (None, _) if anchored => Scope::Pieces,
        (None, Test::Pattern(pattern)) => Scope::PiecesInText {
            spans_json: pattern
                .as_literal()
                .is_none_or(|text| text.is_empty() || text.contains(is_json_syntax)),
        },
        (None, Test::Domain(name)) => Scope::PiecesInText { spans_json: name.contains(is_json_syntax) },
        (None, Test::Network { .. } | Test::Mac { .. }) => Scope::PiecesInText { spans_json: false },
        (None, Test::Regex(regex)) if ignores_surroundings(regex) => Scope::PiecesInText { spans_json: true },
        (None, _) => Scope::Pieces,
    }
}

/// It has no `^`, `$` or `\b`.
fn ignores_surroundings(regex: &str) -> bool {
    crate::regex_size::is_affordable(regex)
        && regex_syntax::parse(regex).is_ok_and(|hir| hir.properties().look_set().is_empty())
}

fn names_null(test: &Test) -> bool {
    matches!(test, Test::Pattern(pattern) if pattern.start != Edge::Open
        && pattern.end != Edge::Open
        && pattern.as_literal().is_some_and(|text| text.eq_ignore_ascii_case("null")))
}

fn cheapest_first(mut nodes: Vec<Node>) -> Vec<Node> {
    nodes.sort_by_cached_key(Node::cost);
    nodes
}

fn has_text(value: &Value<'_>) -> bool {
    !matches!(value.kind, Kind::Null | Kind::Object)
}

impl Node {
    fn share(&mut self, lists: &SharedLists) {
        match self {
            Self::All(nodes) | Self::Any(nodes) => nodes.iter_mut().for_each(|node| node.share(lists)),
            Self::Not(node) | Self::AsWritten(node) => node.share(lists),
            Self::Text { checks, .. } => checks.iter_mut().for_each(|check| check.share(lists)),
            _ => {}
        }
    }

    /// Rough, and only for ordering.
    fn cost(&self) -> usize {
        match self {
            Self::All(nodes) | Self::Any(nodes) => nodes.iter().map(Self::cost).sum(),
            Self::Not(node) | Self::AsWritten(node) => node.cost(),
            Self::Text { scope, checks, .. } => {
                let texts = if *scope == Scope::Pieces { 20 } else { 1 };
                texts * checks.iter().map(Check::cost).sum::<usize>()
            }
            Self::Exists(_) | Self::Null(_) | Self::Format(_) | Self::Since(_) => 1,
            Self::FieldRef { .. } => 4,
            Self::Indicators(_) => 30,
            Self::Steps(_) => 1000,
        }
    }

    /// Whether it comes out as `wanted`, with some test that does so on this record and not on an empty one.
    fn is_said(
        &self,
        wanted: bool,
        record: &Record<'_>,
        empty: &Record<'_>,
        context: &mut Context<'_>,
    ) -> bool {
        self.holds(record, context) == wanted
            && match self {
                Self::All(nodes) | Self::Any(nodes) => {
                    nodes.iter().any(|it| it.is_said(wanted, record, empty, context))
                }
                Self::Not(node) => node.is_said(!wanted, record, empty, context),
                // Its checks are alternatives.
                Self::Text { scope, checks, accepts_null } if wanted => checks.iter().any(|check| {
                    let mut passes = |record: &Record<'_>| {
                        scope.any_text(record, *accepts_null, |text| {
                            check.passes(&mut Subject::new(text, context), record)
                        })
                    };
                    passes(record) && !passes(empty)
                }),
                Self::AsWritten(node) if wanted => {
                    record.holds_as_written(|record| node.is_said(true, record, empty, context))
                }
                Self::Since(_) | Self::Steps(_) => false,
                _ => self.holds(empty, context) != wanted,
            }
    }

    fn holds(&self, record: &Record<'_>, context: &mut Context<'_>) -> bool {
        match self {
            Self::All(nodes) => nodes.iter().all(|node| node.holds(record, context)),
            Self::Any(nodes) => nodes.iter().any(|node| node.holds(record, context)),
            Self::Not(node) => !node.holds(record, context),
            Self::Text { scope, checks, accepts_null } => scope.any_text(record, *accepts_null, |text| {
                let mut subject = Subject::new(text, context);
                checks.iter().any(|check| check.passes(&mut subject, record))
            }),
            Self::Exists(field) => record.get(field).next().is_some(),
            Self::Null(field) => record.get(field).all(|value| value.kind == Kind::Null),
            Self::FieldRef { field, other, relation, case_sensitive } => {
                let counts = |value: &Value<'_>| *relation == Relation::Differs || has_text(value);
                let values =
                    |path| record.get(path).chain(record.shadowed(path)).filter(counts).map(|it| it.bytes);
                any_relates(values(field), *relation, values(other), *case_sensitive, context.buffer)
            }
            Self::AsWritten(node) => {
                record.is_decoded() && record.holds_as_written(|record| node.holds(record, context))
            }
            Self::Indicators(indicators) => indicators.is_in(record, context.spellings),
            Self::Since(time) => record.time() >= *time,
            // A rule has nobody to refuse, so a line of which too much is made passes: padding must not hide an intruder.
            Self::Steps(computation) => computation.finds(record, context, &mut Vec::new()) != Ok(false),
            Self::Format(format) => record.formats().any(|it| it == format),
        }
    }
}

impl Scope {
    #[inline]
    fn any_text(
        &self,
        record: &Record<'_>,
        accepts_null: bool,
        mut passes: impl FnMut(&[u8]) -> bool,
    ) -> bool {
        match self {
            Self::PiecesInText { spans_json } => {
                passes(record.text()) && (!spans_json || record.pieces().any(passes))
            }
            Self::Pieces => record.pieces().any(passes),
            Self::Joined(first, mark, second) => {
                joined::joined(record, first, *mark, second).any(|text| passes(&text))
            }
            Self::InUrl(field, part) => url_part::any_text(record, field, *part, passes),
            Self::Values(field) | Self::Inside(field) => {
                let mut holds_object = false;
                let found = record.get(field).any(|value| match value.kind {
                    Kind::Null => accepts_null,
                    Kind::Object => {
                        holds_object = true;
                        false
                    }
                    _ => passes(value.bytes),
                });
                found
                    || record.may_have_readings() && record.decoded(field).any(&mut passes)
                    || (matches!(self, Self::Inside(_))
                        && (holds_object
                            || record.may_have_readings()
                                && record.shadowed(field).any(|it| it.kind == Kind::Object))
                        && record.pieces_of(field).any(passes))
            }
        }
    }
}
