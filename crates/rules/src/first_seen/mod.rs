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
            let all =
                |it: &Combination| Expr::all(it.values.iter().filter(is_taken).map(SightedValue::condition));
            let each = Vec::from_iter(sought.clone().map(all));
            if each.contains(&Expr::TRUE) { Expr::TRUE } else { Expr::any(each) }
        };
        [on(false)].into_iter().chain((!self.computed.is_empty()).then(|| on(true))).collect()
    }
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

    fn condition(&self) -> Expr {
        use spoor_query::Edge::{Open, Value};
        let test = match &self.shown[..self.sought_bytes] {
            "" => return Expr::TRUE,
            whole if self.is_whole => Test::equal_to(whole),
            start => Test::Pattern(Pattern::literal(Value, start, Open)),
        };
        Expr::field(self.field.as_str().into(), test)
    }
}
