//! What a record must contain for an expression to hold. Prefilters and the index prune by it.

use regex_syntax::hir::{Class, Hir, HirKind};

use crate::regex_size::syntax_tree;
use crate::text::{Network, fold, fold_char, is_unspaced, parted_hashes};
use crate::{Addition, Edge, Expr, Input, Leaf, LineStep, Part, Pattern, Test, Variation};

/// A necessary condition on a record's searchable text, never a sufficient one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Required {
    /// Empty when any record may match.
    All(Vec<Required>),
    /// Empty when none can.
    Any(Vec<Required>),
    Literal(Literal),
    /// An address of this network.
    Network(Network),
    /// These digits, folded, with a space between each two bytes, in a record that knows that spelling.
    SpacedHash(String),
}

/// Text that occurs in the folded text of one piece or value.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Literal {
    /// Folded, and never empty.
    pub text: String,
    /// No joining letter or digit comes before it.
    pub starts_word: bool,
    /// No joining letter or digit comes after it.
    pub ends_word: bool,
}

/// The most spellings of one stretch of a regular expression that are worth listing.
const MAX_SPELLINGS: usize = 16;
/// Each alternative for a parsed field takes several lookups in every segment.
const MOST_PARTS_SOUGHT: usize = 100;
/// Seeking more in raw text is no quicker than matching them.
const MOST_INDICATORS_SOUGHT: usize = 1_000;

impl Required {
    pub const NOTHING: Self = Self::All(Vec::new());

    pub fn is_nothing(&self) -> bool {
        *self == Self::NOTHING
    }

    pub fn all(terms: impl IntoIterator<Item = Self>) -> Self {
        let flatten = |term| if let Self::All(inner) = term { inner } else { vec![term] };
        let mut flat: Vec<Self> = terms.into_iter().flat_map(flatten).collect();
        if flat.len() == 1 { flat.remove(0) } else { Self::All(flat) }
    }

    pub fn any(terms: impl IntoIterator<Item = Self>) -> Self {
        let flatten = |term| if let Self::Any(inner) = term { inner } else { vec![term] };
        let mut flat: Vec<Self> = terms.into_iter().flat_map(flatten).collect();
        if flat.iter().any(Self::is_nothing) {
            Self::NOTHING
        } else if flat.len() == 1 {
            flat.remove(0)
        } else {
            Self::Any(flat)
        }
    }

    /// For a text that may have been cut from a word: at its start, and perhaps at its end.
    fn opened(self, at_end: bool) -> Self {
        match self {
            Self::All(terms) => Self::all(terms.into_iter().map(|it| it.opened(at_end))),
            Self::Any(terms) => Self::any(terms.into_iter().map(|it| it.opened(at_end))),
            Self::Literal(Literal { text, ends_word, .. }) => {
                Self::Literal(Literal { text, starts_word: false, ends_word: ends_word && !at_end })
            }
            Self::Network(_) | Self::SpacedHash(_) => self,
        }
    }

    /// For text that lies in two values, which meet at one of these marks.
    fn cut_at(self, mark: char) -> Self {
        match self {
            Self::All(terms) => Self::all(terms.into_iter().map(|it| it.cut_at(mark))),
            Self::Any(terms) => Self::any(terms.into_iter().map(|it| it.cut_at(mark))),
            Self::Literal(Literal { text, starts_word, ends_word }) => {
                let last = text.matches(mark).count();
                let piece = |(at, piece)| Self::literal(piece, starts_word || at > 0, ends_word || at < last);
                Self::all(text.split(mark).enumerate().map(piece))
            }
            Self::SpacedHash(_) if mark != ' ' => self,
            Self::Network(_) | Self::SpacedHash(_) => Self::NOTHING,
        }
    }

    fn literal(text: &str, starts_word: bool, ends_word: bool) -> Self {
        match text {
            "" => Self::NOTHING,
            _ => Self::Literal(Literal {
                text: fold(text),
                starts_word: starts_word && !text.starts_with(is_unspaced),
                ends_word: ends_word && !text.ends_with(is_unspaced),
            }),
        }
    }
}

impl Expr {
    pub fn required(&self) -> Required {
        self.required_to_be(true)
    }

    fn required_to_be(&self, wanted: bool) -> Required {
        match (self, wanted) {
            (Self::And(terms), true) | (Self::Or(terms), false) => {
                Required::all(terms.iter().map(|term| term.required_to_be(wanted)))
            }
            (Self::Or(terms), true) | (Self::And(terms), false) => {
                Required::any(terms.iter().map(|term| term.required_to_be(wanted)))
            }
            (Self::Not(inner), _) => inner.required_to_be(!wanted),
            (Self::Leaf(leaf), true) => leaf.test.required(),
            (Self::Leaf(_), false) => Required::NOTHING,
        }
    }
}

impl Test {
    pub fn required(&self) -> Required {
        let varying = |test: &Self| match (test, test.variation()) {
            (Self::Pattern(pattern), Some(Variation::Marks(_))) => {
                let digits = pattern.as_literal().unwrap_or_default();
                let parted = parted_hashes(digits).map(|it| Required::literal(&it, true, true));
                Required::any(
                    parted.into_iter().chain([Required::SpacedHash(fold(digits)), of_pattern(pattern)]),
                )
            }
            _ => test.required_as_typed(),
        };
        Required::any([self].into_iter().chain(&self.respelt()).map(varying))
    }

    /// Less what other spellings allow.
    pub fn required_as_typed(&self) -> Required {
        match self {
            Self::Pattern(pattern) => of_pattern(pattern),
            Self::Regex(regex) => {
                syntax_tree(regex).map_or(Required::NOTHING, |hir| of_regex(&hir).into_required())
            }
            Self::Network { network, .. } => Required::Network(*network),
            Self::Mac { mac, .. } => {
                Required::any(mac.spellings().iter().map(|text| Required::literal(text, true, true)))
            }
            Self::Domain(name) => Required::literal(name, true, true),
            Self::Steps(steps) => of_steps(steps),
            Self::AsWritten(inner) => inner.required(),
            // A URL's path starts right after the letters of its host.
            Self::InUrl(_, test) => test.required().opened(false),
            Self::Joined { mark, test, .. } => test.required().cut_at(mark.unwrap_or(b'/').into()),
            Self::Indicators(targets) if targets.len() <= MOST_INDICATORS_SOUGHT => {
                Required::any(targets.iter().map(|target| target.to_index_expr().required()))
            }
            Self::Compare(..)
            | Self::Indicators(_)
            | Self::List(_)
            | Self::Subsearch(_)
            | Self::Exists
            | Self::Null
            | Self::FieldRef { .. }
            | Self::Time(..)
            | Self::TimePart { .. }
            | Self::Since(_)
            | Self::AsTime(_)
            | Self::Format(_) => Required::NOTHING,
        }
    }
}

/// A parsed field is a part of another field, or else the line's own. Either way the line holds its text.
fn of_steps(steps: &[LineStep]) -> Required {
    let (mut is_in_line, mut required) = (Vec::new(), Vec::new());
    for (at, step) in steps.iter().enumerate() {
        match step {
            // Not of `@raw`, whose escapes the index has only as what they say.
            LineStep::Add(Addition::Parse { input, groups, .. }) => {
                for (_, earlier) in groups {
                    let holds = |input: &Input| match input {
                        Input::Computed { slot, .. } => is_in_line[*slot],
                        other => matches!(other, Input::Field(_)),
                    };
                    is_in_line.push(holds(input) && earlier.iter().all(holds));
                }
            }
            LineStep::Add(other) => is_in_line.extend(other.names().iter().map(|_| false)),
            LineStep::EitherWay(_) => {}
            LineStep::Where(condition) => {
                let mut parts = LineStep::fields(&steps[..at]);
                parts.retain(|it| matches!(it, Input::Computed { slot, .. } if is_in_line[*slot]));
                required.push(of_parts(condition, &parts));
            }
        }
    }
    Required::all(required)
}

/// A part may have been cut from the middle of a word.
fn of_parts(condition: &Expr, parts: &[Input]) -> Required {
    match condition {
        Expr::And(terms) => Required::all(terms.iter().map(|term| of_parts(term, parts))),
        Expr::Or(terms) if terms.len() <= MOST_PARTS_SOUGHT => {
            Required::any(terms.iter().map(|term| of_parts(term, parts)))
        }
        Expr::Leaf(Leaf { test: test @ Test::Pattern(pattern), .. })
            if condition.reads_any(parts)
                && !pattern.as_literal().is_some_and(|it| it.eq_ignore_ascii_case("null")) =>
        {
            test.required().opened(true)
        }
        _ => Required::NOTHING,
    }
}

fn of_pattern(pattern: &Pattern) -> Required {
    Required::all(pattern.parts.iter().enumerate().map(|(index, part)| match part {
        Part::Literal(text) => Required::literal(
            text,
            index == 0 && pattern.start != Edge::Open,
            index + 1 == pattern.parts.len() && pattern.end != Edge::Open,
        ),
        _ => Required::NOTHING,
    }))
}

enum Knowledge {
    /// Folded, the match is one of these.
    Spellings(Vec<String>),
    Contains(Required),
}

impl Knowledge {
    fn into_required(self) -> Required {
        match self {
            Self::Spellings(all) => {
                Required::any(all.iter().map(|text| Required::literal(text, false, false)))
            }
            Self::Contains(required) => required,
        }
    }

    fn spellings(all: impl IntoIterator<Item = String>) -> Self {
        let mut all: Vec<String> = all.into_iter().collect();
        all.sort_unstable();
        all.dedup();
        Self::Spellings(all)
    }
}

fn of_regex(hir: &Hir) -> Knowledge {
    const UNKNOWN: Knowledge = Knowledge::Contains(Required::NOTHING);
    match hir.kind() {
        HirKind::Empty | HirKind::Look(_) => Knowledge::spellings([String::new()]),
        HirKind::Literal(literal) => {
            str::from_utf8(&literal.0).map_or(UNKNOWN, |text| Knowledge::spellings([fold(text)]))
        }
        HirKind::Class(class) => small_class(class).map_or(UNKNOWN, Knowledge::spellings),
        HirKind::Capture(capture) => of_regex(&capture.sub),
        HirKind::Repetition(repetition) => {
            match (repetition.min, repetition.max, of_regex(&repetition.sub)) {
                (0, Some(1), Knowledge::Spellings(all)) => {
                    Knowledge::spellings(all.into_iter().chain([String::new()]))
                }
                (0, ..) => UNKNOWN,
                (.., once) => Knowledge::Contains(once.into_required()),
            }
        }
        HirKind::Concat(parts) => of_sequence(parts),
        HirKind::Alternation(branches) => of_choice(branches.iter().map(of_regex).collect()),
    }
}

fn small_class(class: &Class) -> Option<Vec<String>> {
    const MAX_MEMBERS: usize = 4;
    let class = match class {
        Class::Unicode(class) => class,
        Class::Bytes(class) => &class.to_unicode_class()?,
    };
    let members = class.iter().flat_map(|range| range.start()..=range.end());
    let members: Vec<String> = members.take(MAX_MEMBERS + 1).map(|c| fold_char(c).into()).collect();
    (members.len() <= MAX_MEMBERS).then_some(members)
}

fn of_sequence(parts: &[Hir]) -> Knowledge {
    let (mut finished, mut run) = (Vec::new(), vec![String::new()]);
    for part in parts {
        match of_regex(part) {
            Knowledge::Spellings(next) if run.len() * next.len() <= MAX_SPELLINGS => {
                run = run
                    .iter()
                    .flat_map(|head| next.iter().map(move |tail| format!("{head}{tail}")))
                    .collect();
            }
            Knowledge::Spellings(next) => {
                finished.push(Knowledge::Spellings(std::mem::replace(&mut run, next)))
            }
            other => {
                finished
                    .extend([Knowledge::Spellings(std::mem::replace(&mut run, vec![String::new()])), other]);
            }
        }
    }
    if finished.is_empty() {
        return Knowledge::spellings(run);
    }
    finished.push(Knowledge::Spellings(run));
    Knowledge::Contains(Required::all(finished.into_iter().map(Knowledge::into_required)))
}

fn of_choice(branches: Vec<Knowledge>) -> Knowledge {
    let listed: Option<Vec<&Vec<String>>> = branches
        .iter()
        .map(|branch| if let Knowledge::Spellings(all) = branch { Some(all) } else { None })
        .collect();
    match listed {
        Some(lists) => Knowledge::spellings(lists.into_iter().flatten().cloned()),
        None => Knowledge::Contains(Required::any(branches.into_iter().map(Knowledge::into_required))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_regular_expression_requires_its_literals() {
        let part = |text| Required::literal(text, false, false);
        let of = |regex: &str| Test::Regex(regex.into()).required();
        assert_eq!(of(r"Invoke-\w+\.ps1"), Required::all([part("invoke-"), part(".ps1")]));
        assert_eq!(of(r"(?i)cmd(\.exe)? /c"), Required::any([part("cmd /c"), part("cmd.exe /c")]));
        assert_eq!(of(r"evil|\d+"), Required::NOTHING);
        assert_eq!(of(r"(abc)*x{2,}"), part("x"));
    }
}
