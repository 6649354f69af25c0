//! What more lines can do to the rows of a query: which columns stay as they are, and whether a row can go.

use spoor_query::{
    Aggregate, Comparison, Expr, Function, Input, Key, Leaf, Pipeline, Query, RowOperator, Test,
};

/// Of a cell, as its row gains lines.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trend {
    Stays,
    Rises,
    Falls,
    Any,
}

#[derive(Clone, Debug)]
pub(crate) struct Trends {
    columns: Vec<(String, Trend)>,
    /// The columns that the rows were made by, unless one has since been dropped or written over.
    keys: Option<Vec<String>>,
    /// If each row is a line, the columns that can change while it stays that line.
    unsteady: &'static [&'static str],
    /// No further line can take a row away.
    pub keeps_rows: bool,
    /// It gives only its newest lines. Each of them has matched, but further ones can take its place.
    pub is_cut: bool,
}

impl Trends {
    pub fn of_rule(text: &str) -> Self {
        let Ok(query) = spoor_query::parse(text) else {
            return Self { columns: Vec::new(), keys: None, unsteady: &[], is_cut: false, keeps_rows: false };
        };
        let staying =
            |names: &mut dyn Iterator<Item = &str>| names.map(|it| (it.to_owned(), Trend::Stays)).collect();
        let mut this = Self {
            columns: Vec::new(),
            keys: None,
            unsteady: &[],
            is_cut: false,
            keeps_rows: subsearches_only_add(text, &query),
        };
        match &query.pipeline {
            Pipeline::Lines { fields, .. } | Pipeline::Timeline { fields, .. } => {
                this.columns = staying(&mut fields.iter().map(|it| it.name()));
            }
            Pipeline::Sorted { fields, limit, .. } => {
                this.columns = staying(&mut fields.iter().map(|it| it.name()));
                this.keeps_rows &= limit.is_none();
            }
            Pipeline::Aggregate { aggregate, .. } => this.columns = after(aggregate, |_| Trend::Stays),
            Pipeline::FieldSummary { .. } => this.columns = staying(&mut ["field"].into_iter()),
        }
        this.is_cut = matches!(query.pipeline, Pipeline::Lines { limit: Some(_), .. });
        this.take_keys();
        query.pipeline.steps().iter().for_each(|step| this.follow(step));
        if gives_lines(&query.pipeline) {
            if this.stays(Input::Raw.name()) {
                this.keys = Some(vec![Input::Raw.name().to_owned()]);
            } else if this.keeps_rows && !this.is_cut && query.lists().is_empty() {
                // Equal rows are paired one for one, so fewer keys lose nothing while no row can go.
                this.unsteady = &["@file", "@record"];
            }
        }
        this
    }

    /// What is computed from the keys adds nothing to them, and changes with a list that it looks up.
    pub fn tells_rows_apart(&self, column: &str) -> bool {
        self.keys.as_ref().map_or_else(|| self.stays(column), |keys| has_name(keys, column))
            && !self.unsteady.contains(&column)
    }

    fn take_keys(&mut self) {
        let staying = self.columns.iter().filter(|(_, trend)| *trend == Trend::Stays);
        self.keys = Some(staying.map(|(name, _)| name.clone()).collect());
    }

    fn stays(&self, column: &str) -> bool {
        self.of(column) == Trend::Stays
    }

    fn of(&self, name: &str) -> Trend {
        let alike = || self.columns.iter().find(|(it, _)| it.eq_ignore_ascii_case(name));
        self.columns.iter().find(|(it, _)| it == name).or_else(alike).map_or(Trend::Any, |(_, trend)| *trend)
    }

    fn set(&mut self, name: &str, trend: Trend) {
        self.keys.take_if(|keys| has_name(keys, name));
        self.columns.retain(|(it, _)| it != name);
        self.columns.push((name.to_owned(), trend));
    }

    fn follow(&mut self, step: &RowOperator) {
        match step {
            RowOperator::Where(condition) => self.keeps_rows &= self.goes_on_holding(condition),
            RowOperator::Sort(_) => {}
            RowOperator::Limit(_) => self.keeps_rows = false,
            RowOperator::Fields(kept) => {
                self.keys.take_if(|keys| !keys.iter().all(|key| has_name(kept, key)));
                self.columns = kept.iter().map(|it| (it.clone(), self.of(it))).collect()
            }
            RowOperator::Aggregate(aggregate) => {
                self.keeps_rows &=
                    aggregate.by.iter().all(|it| matches!(it, Key::Value(it) if self.stays(it.name())));
                self.columns = after(aggregate, |name| self.of(name));
                self.take_keys();
            }
            RowOperator::Add(addition) => {
                let stays = addition.inputs().iter().all(|it| self.stays(it.name()));
                let trend = if stays { Trend::Stays } else { Trend::Any };
                addition.names().into_iter().for_each(|name| self.set(name, trend));
            }
            RowOperator::Delta(delta) => delta.of.iter().for_each(|(_, name)| self.set(name, Trend::Any)),
        }
    }

    fn goes_on_holding(&self, condition: &Expr) -> bool {
        use Comparison::{Greater, GreaterOrEqual, Less, LessOrEqual};
        match condition {
            Expr::And(terms) | Expr::Or(terms) => terms.iter().all(|it| self.goes_on_holding(it)),
            Expr::Leaf(Leaf { field: Some(column), test: Test::Compare(how, _) | Test::Time(how, _) }) => {
                matches!(
                    (self.of(column.as_str()), how),
                    (Trend::Stays, _)
                        | (Trend::Rises, Greater | GreaterOrEqual)
                        | (Trend::Falls, Less | LessOrEqual)
                )
            }
            _ => {
                let mut stays = true;
                condition.for_each_leaf(&mut |Leaf { field, test }| {
                    stays &= field.as_ref().is_some_and(|it| self.stays(it.as_str()))
                        && !matches!(test, Test::FieldRef { other, .. } if !self.stays(other.as_str()));
                });
                stays
            }
        }
    }
}

fn gives_lines(pipeline: &Pipeline) -> bool {
    !matches!(pipeline, Pipeline::Aggregate { .. } | Pipeline::FieldSummary { .. })
        && !pipeline.steps().iter().any(|it| matches!(it, RowOperator::Aggregate(_)))
}

fn has_name(names: &[String], name: &str) -> bool {
    names.iter().any(|it| it.eq_ignore_ascii_case(name))
}

/// A sum may have negative values, so it can go either way.
fn after(Aggregate { by, measures }: &Aggregate, trend_of: impl Fn(&str) -> Trend) -> Vec<(String, Trend)> {
    let of = |function: &Function| match (function, function.input().map(|it| trend_of(it.name()))) {
        (Function::Count, _)
        | (Function::CountOf(_) | Function::Distinct(_), Some(Trend::Stays))
        | (Function::Max(_), Some(Trend::Stays | Trend::Rises)) => Trend::Rises,
        (Function::Min(_), Some(Trend::Stays | Trend::Falls)) => Trend::Falls,
        _ => Trend::Any,
    };
    let keys = by.iter().map(|key| (key.name().to_owned(), Trend::Stays));
    keys.chain(measures.iter().map(|it| (it.name.clone(), of(&it.function)))).collect()
}

/// Whether each can only gain values, and the query only gain lines by them.
fn subsearches_only_add(text: &str, query: &Query) -> bool {
    fn affirmed<'a>(condition: &'a Expr, found: &mut Vec<&'a String>) {
        match condition {
            Expr::And(terms) | Expr::Or(terms) => terms.iter().for_each(|it| affirmed(it, found)),
            Expr::Leaf(Leaf { test: Test::Subsearch(inner), .. }) => found.push(inner),
            _ => {}
        }
    }
    let (mut found, mut uses) = (Vec::new(), 0);
    affirmed(&query.filter, &mut found);
    let mut count = |leaf: &Leaf| uses += usize::from(matches!(leaf.test, Test::Subsearch(_)));
    query.filter.for_each_leaf(&mut count);
    for step in query.pipeline.steps() {
        if let RowOperator::Where(condition) = step {
            condition.for_each_leaf(&mut count);
        }
    }
    let only_gains = |inner: &String| {
        let trends = Trends::of_rule(inner);
        found.contains(&inner)
            && !trends.is_cut
            && trends.keeps_rows
            && trends.columns.iter().all(|(_, trend)| *trend == Trend::Stays)
    };
    uses == found.len() && spoor_query::subsearches(text).is_ok_and(|all| all.iter().all(only_gains))
}

#[test]
fn a_row_is_kept_only_if_no_further_line_can_undo_it() {
    let (by_user, last) =
        ("x | stats count, sum(n) as s, min(n) as m by user |", "x | stats max(@time) as t by h |");
    for (start, rest, keeps_rows, staying) in [
        ("x", "NOT y | limit 5", true, ""),
        ("x", "| fields a, b", true, "a b"),
        ("x", "| sort n | limit 5 | fields a", false, "a"),
        ("x", "| sort n", true, "@raw"),
        ("x", "| eval f = @file | fields f, @raw", true, "@raw"),
        ("x", "| limit 1 | fields user, @file", true, "user @file"),
        ("x", "ip in list(bad) | fields user, @file", true, "user @file"),
        ("x", "| fields user, @file, @record", true, "user"),
        ("x", "| sort n | limit 1 | fields n, @file", false, "n @file"),
        ("x", "| lookup people by user output team | fields user, team", true, "user team"),
        ("x", "| count by @file", true, "@file"),
        ("x", "| fields user, @file | count by @file", true, "@file"),
        ("x", "| top user", false, "user"),
        (by_user, "where count >= 3 m < 1 NOT user=root | sort count", true, "user"),
        (by_user, "where count < 3", false, "user"),
        (by_user, "where count = 3", false, "user"),
        (by_user, "where count > 3 OR m > 1", false, "user"),
        (by_user, "where NOT count > 3", false, "user"),
        (by_user, "where s > 3", false, "user"),
        (by_user, "eval who = lower(user), n = count | fields who, n", true, "who"),
        (by_user, "lookup people by user output office", true, "user"),
        (by_user, "eval who = lower(user), user = 1", true, "user who"),
        (by_user, "eval count = 0 - count | where count > -3", false, "user"),
        (by_user, "where count > 1 | stats count as users | where users > 9", true, ""),
        (by_user, "stats count as users by m", false, "m"),
        (last, "where t < 2026-03-01T10:00:00Z", false, "h"),
        (last, "where t > 2026-03-01T10:00:00Z", true, "h"),
        ("x", "a in (search y | fields a)", true, ""),
        ("x", "NOT a in (search y | fields a)", false, ""),
        ("x", "a in (search y | count by a | where count < 2 | fields a)", false, ""),
    ] {
        let query = format!("{start} {rest}");
        let (trends, columns) =
            (Trends::of_rule(&query), spoor_query::parse(&query).unwrap().pipeline.columns());
        let stay = Vec::from_iter(columns.into_iter().filter(|it| trends.tells_rows_apart(it))).join(" ");
        assert_eq!((trends.keeps_rows, &*stay), (keeps_rows, staying), "{query}");
    }
}

#[test]
#[ignore = "known issue: a row does not carry its line, so one without `@raw` is known only by its cells"]
fn known_issue_a_row_is_known_by_its_line_whatever_its_columns() {
    assert!(!Trends::of_rule("x | eval f = @file | fields user, f").tells_rows_apart("f"));
}
