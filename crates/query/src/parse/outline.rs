//! The parts of a query, for a program that builds other queries from it and has no parser of its own.

use serde::Serialize;

use super::columns::Subject;
use super::cursor::Cursor;
use super::{ParseError, filter, parse};
use crate::{Aggregate, Expr, Input, Key, Part, Pipeline, Query, RowOperator, Test};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Outline {
    /// What comes before the stages, written so that a term after it narrows it. Empty if it matches every line.
    pub filter: String,
    /// From the first `|`, as typed.
    pub stages: String,
    /// The filter together with every `where`, `eval` and `parse` that works on lines.
    pub matching: String,
    /// Of its rows. Empty when it gives lines.
    pub columns: Vec<String>,
    /// The columns that hold the values of the field with their name.
    pub field_columns: Vec<String>,
    /// The texts, names, addresses and networks that it looks for, without those that it excludes.
    pub sought: Vec<String>,
    /// Without its conditions on `@source`, since a rule lists its sources. None if it tests `@file`, as no rule can.
    pub for_rule: Option<String>,
    /// Stages add fields to the lines, which only a `where` after `matching` can test.
    pub adds_fields: bool,
}

pub fn outline(text: &str) -> Result<Outline, ParseError> {
    let query = parse(text)?;
    let mut cursor = Cursor::new(text);
    let first = filter::whole_filter(&mut cursor, Subject::Search)?;
    let (typed, stages) = text.split_at(cursor.at);
    let filter = open_ended(typed.trim(), &first);
    let columns = query.pipeline.columns();
    let mut field_columns = field_columns(&query.pipeline);
    field_columns.retain(|name| columns.contains(name));
    let mut sought = Vec::new();
    add_sought(&query.filter, &mut sought);
    let whole = query.whole_filter();
    Ok(Outline {
        matching: if whole == first { filter.clone() } else { whole.to_string() },
        filter,
        adds_fields: !query.filter.steps().is_empty(),
        stages: stages.trim().to_owned(),
        columns,
        field_columns,
        sought,
        for_rule: for_rule(query, text),
    })
}

fn for_rule(mut query: Query, text: &str) -> Option<String> {
    let (origins, mut tests_file) = (std::mem::take(&mut query.origins), false);
    for condition in &origins {
        condition.for_each_leaf(&mut |leaf| {
            tests_file |= leaf.field.as_ref().is_some_and(|it| it.as_str() == Input::FILE_PATH)
        });
    }
    (!tests_file).then(|| if origins.is_empty() { text.to_owned() } else { query.to_string() })
}

/// The spelling nearest to the typed one whose meaning a further term cannot change.
fn open_ended(typed: &str, filter: &Expr) -> String {
    // Its slash would close the regular expression that a word such as `/etc` opens.
    const TERM: &str = "\"a/ b\"";
    let narrowed = parse(TERM).map(|term| Expr::all([filter.clone(), term.filter]));
    let spelled_out = filter.to_string();
    [String::new(), typed.to_owned(), format!("({typed})"), spelled_out.clone()]
        .into_iter()
        .find(|text| parse(&format!("{text} {TERM}")).map(|query| query.filter) == narrowed)
        .unwrap_or_else(|| format!("({spelled_out})"))
}

fn field_columns(pipeline: &Pipeline) -> Vec<String> {
    let name = |input: &Input| matches!(input, Input::Field(_)).then(|| input.name().to_owned());
    let keys = |aggregate: &Aggregate| -> Vec<String> {
        let of_key = |key: &Key| if let Key::Value(input) = key { name(input) } else { None };
        aggregate.by.iter().filter_map(of_key).collect()
    };
    let mut names = match pipeline {
        Pipeline::Lines { fields, .. }
        | Pipeline::Sorted { fields, .. }
        | Pipeline::Timeline { fields, .. } => fields.iter().filter_map(name).collect(),
        Pipeline::FieldSummary { .. } => Vec::new(),
        Pipeline::Aggregate { aggregate, .. } => keys(aggregate),
    };
    for step in pipeline.steps() {
        match step {
            RowOperator::Aggregate(later) => names.retain(|name| keys(later).contains(name)),
            other => names.retain(|name| !other.names().contains(&&**name)),
        }
    }
    names
}

fn add_sought(filter: &Expr, sought: &mut Vec<String>) {
    match filter {
        Expr::And(terms) | Expr::Or(terms) => terms.iter().for_each(|term| add_sought(term, sought)),
        Expr::Not(_) => {}
        Expr::Leaf(leaf) => match &leaf.test {
            Test::Pattern(pattern) => sought.extend(pattern.parts.iter().filter_map(|part| match part {
                Part::Literal(text) => Some(text.clone()),
                _ => None,
            })),
            Test::Network { network, .. } => sought.push(network.to_string()),
            Test::Mac { mac, .. } => sought.push(mac.to_string()),
            Test::Domain(name) => sought.push(name.clone()),
            _ => {}
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_term_after_the_filter_narrows_it() {
        for (query, filter, stages) in [
            ("cmd:/mimikatz|rubeus/i", "cmd:/mimikatz|rubeus/i", ""),
            ("a or\"b|c\" |count by x", "a or\"b|c\"", "|count by x"),
            ("a OR b | limit 1", "(a OR b)", "| limit 1"),
            ("* | count", "", "| count"),
            ("| count", "", "| count"),
            ("/etc", "\"/etc\"", ""),
        ] {
            let outline = outline(query).unwrap();
            assert_eq!((&*outline.filter, &*outline.stages), (filter, stages), "{query}");
        }
    }

    #[test]
    fn only_a_where_on_lines_is_part_of_what_matches() {
        let outline = outline("ann NOT bob | where n>5 | count by host | where count>1").unwrap();
        assert_eq!(outline.matching, "\"ann\" AND NOT \"bob\" AND n>5");
        assert_eq!(outline.sought, ["ann"]);
    }

    #[test]
    fn what_matches_keeps_the_tests_of_source_and_file() {
        for text in ["@source=web", "ann @file:2026", "ann | where @source=\"web\" | count by host"] {
            let (query, matching) = (parse(text).unwrap(), parse(&outline(text).unwrap().matching).unwrap());
            assert_eq!((matching.origins, matching.filter), (query.origins, query.filter));
        }
    }

    #[test]
    fn a_column_is_a_field_by_its_origin_and_not_by_its_name() {
        for (query, fields) in [
            ("| fields time, count, @time", &["time", "count"][..]),
            ("| stats count as user by host, @time(1h)", &["host"]),
            ("| count by host, user | stats sum(count) as user by host", &["host"]),
            ("| count by host | fields count", &[]),
        ] {
            assert_eq!(outline(query).unwrap().field_columns, fields, "{query}");
        }
    }
}
