//! The tools as a model is told of them. The comments on the arguments are a part of that.

use rmcp::model::{JsonObject, Tool, ToolAnnotations};
use rmcp::schemars::{self, JsonSchema};
use serde::Deserialize;
use spoor_model::{Level, Timestamp};

use crate::error::ApiError;

const HUNT: &str = r#"Searches the logs, and gives lines, newest first, or the rows of an aggregate. Aggregates are exact, so count before you list.
A query is a filter, then stages after `|`.
Filter: `10.1.2.3`, `10.0.0.0/8`, `domain(evil.com)`, `word`, `"two words"`, `*part*`, `/regex/`, `field=value`, `field=*.exe`, `field:word`, `field>5`, `field in (a, b)`, `field in (search Q | fields g)`, `list(NAME)` for any of a stored list's indicators, `field in list(NAME)`, `NOT x`, `a OR b`, or `*` for all. A space means AND; AND mixed with OR needs parentheses. Case is ignored. A `*` in quotes is no wildcard.
Stages: `count by f`, `top 10 f`, `histogram 1h`, `stats count, sum(f), distinct(f), values(f), p95(f), stdev(f), min(@time), last(f) by g`, `where count > 5`, `where user = "ann"`, `sort -f`, `limit 10`, `fields @time, @source, f`, `parse f /user (?<user>\S+)/`, `eval x = coalesce(a, b)`, `delta @time by g`, `lookup NAME by f output g`."#;
const SWEEP: &str = "Looks for many indicators at once. Gives the count, first and last time and sources of each that was \
    seen, with a query for `hunt`, and names any that could not be searched for.";
const FIELDS: &str =
    "Gives a source's fields, commonest first, each with an example and, if it has few, its top values.";
const ALERTS: &str = "Lists the alerts of detection rules, the most recently recorded first.";

pub(super) fn tools() -> Vec<Tool> {
    fn tool<T: JsonSchema + 'static>(name: &'static str, description: &'static str) -> Tool {
        let hints = ToolAnnotations::new().read_only(true).open_world(false);
        Tool::new(name, description, JsonObject::new()).with_input_schema::<T>().with_annotations(hints)
    }
    vec![
        tool::<Hunt>("hunt", HUNT),
        tool::<Sweep>("sweep", SWEEP),
        tool::<Fields>("fields", FIELDS),
        tool::<Alerts>("alerts", ALERTS),
        tool::<Rules>("rules", "Lists the detection rules, with the IDs that `alerts` takes."),
        tool::<Lists>("lists", "Gives the stored lists of indicators and tables that `hunt` can use."),
        tool::<Sources>("sources", "Lists the sources of logs that you may search, with their sizes."),
    ]
}

/// A time such as `2026-03-01` or `2026-03-01T10:00:00Z`, or so long ago, such as `90m`, `24h` or `30d`.
#[derive(Deserialize, JsonSchema)]
#[schemars(inline)]
pub(super) struct Moment(String);

impl Moment {
    pub fn is_relative(&self) -> bool {
        spoor_query::parse_duration(&self.0).is_some()
    }
}

pub(super) fn time_of(moment: Option<Moment>, now: Timestamp) -> Result<Option<Timestamp>, ApiError> {
    let read = |Moment(text)| {
        spoor_query::parse_duration(&text).map_or_else(|| text.parse(), |ago| Ok(now.minus(ago)))
    };
    moment.map(read).transpose().map_err(ApiError::invalid)
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Hunt {
    pub query: String,
    pub from: Option<Moment>,
    pub to: Option<Moment>,
    /// Names, in which `*` is any text. All sources if left out.
    pub sources: Option<Vec<String>>,
    /// The most lines or rows: 20 unless given, and up to 500.
    pub limit: Option<u64>,
    /// From the answer before, with the same query, for the next older lines.
    pub cursor: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Sweep {
    /// Addresses, networks, domains, URLs, hashes or other text. Defanged ones are restored.
    pub indicators: Vec<String>,
    pub from: Option<Moment>,
    pub to: Option<Moment>,
    /// Names, in which `*` is any text. All sources if left out.
    pub sources: Option<Vec<String>>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Fields {
    pub source: String,
    /// A filter as in `hunt`, to see the fields of one kind of event.
    pub filter: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Alerts {
    /// A rule's ID, as `rules` gives it.
    pub rule: Option<String>,
    pub source: Option<String>,
    /// One of informational, low, medium, high and critical.
    #[schemars(with = "Option<String>")]
    pub min_level: Option<Level>,
    /// `open` or `closed`.
    pub status: Option<String>,
    pub since: Option<Moment>,
    /// 20 unless given, and up to 500.
    pub limit: Option<u64>,
    /// From the answer before, for the next older alerts.
    pub cursor: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Sources {
    /// Only those whose name fits this, in which `*` is any text.
    pub name: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Rules {
    /// Only those whose ID, title or tags hold this text, in any case.
    pub text: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Lists {}
