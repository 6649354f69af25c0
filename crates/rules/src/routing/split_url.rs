//! A pattern for a whole URL, in logs that keep its path and its query apart.

use spoor_query::{Edge, Expr, Part, Pattern, Test};
use spoor_records::FieldPath;

use super::is;

/// Each copies the pattern, so one with more is held against the joined URL, which the index narrows less.
const CUTS_MAX: usize = 8;

/// Web servers write this for what a request lacks.
pub fn is_dash(field: &FieldPath) -> Expr {
    Expr::field(field.clone(), Test::Pattern(Pattern::literal(Edge::Value, "-", Edge::Value)))
}

fn has_query(query: &FieldPath) -> Expr {
    is(query.as_str(), &["-", ""]).negated()
}

/// One condition for each place in the pattern where the question mark between the two could stand.
pub fn across(pattern: &Pattern, path: &str, query: &FieldPath) -> Vec<Expr> {
    let cuts = pattern.parts.iter().enumerate().flat_map(|(at, part)| {
        let literal = |text: &str| Some(Part::Literal(text.to_owned()));
        let sides = match part {
            Part::Literal(text) => {
                Vec::from_iter(text.split_once('?').map(|(left, right)| (literal(left), literal(right))))
            }
            Part::AnyRun => vec![(Some(Part::AnyRun), Some(Part::AnyRun))],
            Part::AnyChar => vec![(None, None)],
            Part::OneOf(_) => Vec::new(),
        };
        sides.into_iter().map(move |sides| (at, sides))
    });
    let condition = |(at, (left, right)): (usize, (Option<Part>, Option<Part>))| {
        let test = |start, parts: Vec<Part>, end| {
            Test::Pattern(Pattern::new(start, parts, end).with_case(pattern.case_sensitive))
        };
        let before = pattern.parts[..at].iter().cloned().chain(left).collect();
        let after = right.into_iter().chain(pattern.parts[at + 1..].iter().cloned()).collect();
        Expr::all([
            Expr::field(FieldPath::new(path), test(pattern.start, before, Edge::Value)),
            Expr::field(query.clone(), test(Edge::Value, after, pattern.end)),
            has_query(query),
        ])
    };
    match cuts.clone().nth(CUTS_MAX) {
        None => cuts.map(condition).collect(),
        Some(_) => vec![joined(Test::Pattern(pattern.clone()), path, query)],
    }
}

pub fn regex_across(regex: &str, path: &str, query: &FieldPath) -> Expr {
    joined(Test::Regex(regex.to_owned()), path, query)
}

fn joined(test: Test, path: &str, query: &FieldPath) -> Expr {
    let test = Test::Joined { first: FieldPath::new(path), mark: Some(b'?'), test: Box::new(test) };
    Expr::all([Expr::field(query.clone(), test), has_query(query)])
}
