//! A rule that alerts on the first line with each combination of some fields' values.

mod bursts;
mod candidate;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_query::{Expr, LineStep, Pattern, Readings, Test};

pub use self::bursts::{Burst, Bursts};
pub use self::candidate::Candidate;
use crate::counting::{shorten, span};
use crate::id::combination_key;
use crate::routing::names_as_written;
use crate::searched_row::{SearchedRow, query_for};
use crate::yaml::Node;

const FIELDS_MAX: usize = 8;
/// A longer value is sought by its beginning.
const SOUGHT_BYTES_MAX: usize = 256;
/// More values of one field are tried in bundles, which repeat them in the condition.
const BRANCHES_MAX: usize = 128;

#[derive(Clone, Debug)]
pub struct FirstSeen {
    fields: Vec<String>,
    /// None for all that is kept.
    pub window: Option<Duration>,
    /// The stages that add fields to its lines.
    additions: String,
    /// Those of its fields that they add.
    computed: Vec<String>,
}

/// Equal only for equal values of equal fields.
pub type CombinationKey = [u8; 16];

/// What one line has in a rule's fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Combination {
    pub key: CombinationKey,
    values: Vec<SightedValue>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct SightedValue {
    field: String,
    shown: String,
    /// A condition on the field finds this much of `shown` in every line with the value.
    sought_bytes: usize,
    /// That is all of the value, or of its first element.
    is_whole: bool,
}

impl FirstSeen {
    pub(crate) fn read(document: &Node, query: &spoor_query::Query) -> Result<Self, String> {
        let fields = document.texts("first_seen")?;
        if !(1..=FIELDS_MAX).contains(&fields.len()) {
            return Err(format!("`first_seen` names 1 to {FIELDS_MAX} fields, as in `[user, country]`"));
        }
        for (at, field) in fields.iter().enumerate() {
            if field.is_empty() || spoor_query::Input::is_built_in(field) {
                return Err(format!("`first_seen` takes fields of the record, not `{field}`"));
            }
            if fields[..at].contains(field) {
                return Err(format!("`first_seen` names `{field}` twice"));
            }
        }
        if document.get("logsource").is_some() {
            return Err("`first_seen` takes `sources` and the logs' own field names, not `logsource`".into());
        }
        if query.pipeline != (spoor_query::Pipeline::Lines { limit: None, fields: Vec::new() }) {
            return Err("`first_seen` needs a query that gives lines, with no count, sort or limit".into());
        }
        let additions = || LineStep::additions(query.filter.steps());
        let is_computed = |field: &&String| additions().any(|it| it.names().contains(&field.as_str()));
        Ok(Self {
            window: document.get("window").map(|_| span(document, "window")).transpose()?,
            additions: additions().map(|it| format!(" | {it}")).collect(),
            computed: fields.iter().filter(is_computed).cloned().collect(),
            fields,
        })
    }

    pub(crate) fn fields(&self) -> &[String] {
        &self.fields
    }

    /// None if the line lacks one of the fields. Each has the value that a search's table shows.
    pub(crate) fn combination(&self, read: impl Fn(&str) -> Readings<Vec<String>>) -> Option<Combination> {
        let elements = |field: &String| {
            Some(read(field).under(Default::default()).clone()).filter(|elements| !elements.is_empty())
        };
        let all = self.fields.iter().map(elements).collect::<Option<Vec<_>>>()?;
        let values = self.fields.iter().zip(&all).map(|(field, elements)| SightedValue::new(field, elements));
        Some(Combination { key: combination_key(&self.fields, &all), values: values.collect() })
    }

    /// False for a match from before `first_seen` was changed.
    pub fn has_fields_of(&self, combination: &Combination) -> bool {
        combination.values.iter().map(|it| &it.field).eq(&self.fields)
    }

    /// To be run with the rule's filter in place of its own.
    pub fn query(&self) -> String {
        query_for(&self.additions, self.fields.iter().map(String::as_str))
    }

    /// Of a row of [`Self::query`].
    pub fn key_of(&self, row: &SearchedRow) -> Option<CombinationKey> {
        self.combination(|name| names_as_written().read(name, |field| row.value(field))).map(|it| it.key)
    }

    /// Each line with one of these combinations meets them all, as may others. The first reads no computed field, so
    /// the index can use it.
    pub fn conditions<'a>(&self, sought: impl Iterator<Item = &'a Combination> + Clone) -> Vec<Expr> {
        let on = |with_computed: bool| {
            let is_taken = |it: &&SightedValue| with_computed || !self.computed.contains(&it.field);
            let taken = |it: &'a Combination| Vec::from_iter(it.values.iter().filter(is_taken));
            let mut all = Vec::from_iter(sought.clone().map(taken));
            all.sort_by(|a, b| a.iter().map(|it| it.sought()).cmp(b.iter().map(|it| it.sought())));
            has_any_of(&all, 0)
        };
        [on(false)].into_iter().chain((!self.computed.is_empty()).then(|| on(true))).collect()
    }
}

/// A line has one of these sorted rows of values, from the field at `depth` on. An OR of ANDs would try each row on
/// each line, so this is a tree. An OR of values of one field is a single lookup.
fn has_any_of(rows: &[Vec<&SightedValue>], depth: usize) -> Expr {
    let any = |each: Vec<Expr>| if each.contains(&Expr::TRUE) { Expr::TRUE } else { Expr::any(each) };
    if rows.first().is_some_and(|it| it.len() == depth) {
        return Expr::TRUE;
    }
    let alike = Vec::from_iter(rows.chunk_by(|a, b| a[depth].sought() == b[depth].sought()));
    let value = |rows: &&[Vec<&SightedValue>]| rows[0][depth].condition();
    let branch = |rows: &&[Vec<&SightedValue>]| Expr::all([value(rows), has_any_of(rows, depth + 1)]);
    if alike.len() <= BRANCHES_MAX || rows[0].len() == depth + 1 {
        return any(alike.iter().map(branch).collect());
    }
    let bundle = |some: &[_]| {
        Expr::all([any(some.iter().map(value).collect()), any(some.iter().map(branch).collect())])
    };
    any(alike.chunks(alike.len().isqrt()).map(bundle).collect())
}

impl Combination {
    /// Each field with its value. A long one is cut.
    pub fn shown(&self) -> Vec<(String, String)> {
        self.values.iter().map(|it| (it.field.clone(), it.shown.clone())).collect()
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        self.values.iter().map(|it| size_of_val(it) + it.field.len() + it.shown.len()).sum()
    }
}

impl SightedValue {
    fn new(field: &str, elements: &[String]) -> Self {
        let first = &elements[0];
        // No condition compares an object's JSON, or the way in which a byte that is not UTF-8 is shown.
        let plain = match first.starts_with(['{', '[']) {
            true => 0,
            false => first.find(char::REPLACEMENT_CHARACTER).unwrap_or(first.len()),
        };
        let sought_bytes = first.floor_char_boundary(plain.min(SOUGHT_BYTES_MAX));
        let (field, shown) = (field.to_owned(), shorten(elements.join(", ")));
        Self { field, shown, sought_bytes, is_whole: sought_bytes == first.len() }
    }

    fn sought(&self) -> (&str, bool) {
        (&self.shown[..self.sought_bytes], self.is_whole)
    }

    fn condition(&self) -> Expr {
        use spoor_query::Edge::{Open, Value};
        let test = match self.sought().0 {
            "" => return Expr::TRUE,
            whole if self.is_whole => Test::equal_to(whole),
            start => Test::Pattern(Pattern::literal(Value, start, Open)),
        };
        Expr::field(self.field.as_str().into(), test)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most tests that a line of these values meets, where those of one field under an OR are one, and whether it passes.
    fn trial(condition: &Expr, line: &[Expr]) -> (usize, bool) {
        match condition {
            Expr::Or(all) if all.iter().all(|it| matches!(it, Expr::Leaf(_))) => {
                (1, all.iter().any(|it| line.contains(it)))
            }
            Expr::Or(all) => {
                all.iter().map(|it| trial(it, line)).fold((0, false), |a, b| (a.0 + b.0, a.1 || b.1))
            }
            Expr::And(all) => all.iter().fold((0, true), |(tests, passes), it| {
                let (more, own) = if passes { trial(it, line) } else { (0, false) };
                (tests + more, own)
            }),
            leaf => (1, line.contains(leaf)),
        }
    }

    #[test]
    fn a_line_meets_few_tests_however_many_combinations_are_sought() {
        let fields = vec!["user".to_owned(), "host".to_owned()];
        let rule = FirstSeen { fields, window: None, additions: String::new(), computed: Vec::new() };
        let pair = |user: usize, host: usize| {
            let values =
                [("user", user), ("host", host)].map(|(it, n)| SightedValue::new(it, &[format!("v{n}")]));
            Combination { key: Default::default(), values: values.into() }
        };
        for users in [1, 100, 400, 2048] {
            let sought = Vec::from_iter((0..2048).map(|n| pair(n % users, n)));
            let condition = rule.conditions(sought.iter()).remove(0);
            for (user, host) in (0..2100).step_by(97).flat_map(|n| [(n % users, n), ((n + 1) % 2048, n)]) {
                let line = Vec::from_iter(pair(user, host).values.iter().map(SightedValue::condition));
                let (tests, passes) = trial(&condition, &line);
                assert!(tests <= 130, "{tests} for {users} users");
                assert_eq!(passes, host < 2048 && user == host % users);
            }
        }
    }
}
