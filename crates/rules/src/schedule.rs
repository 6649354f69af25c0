//! A rule that is a search, run again and again. Its *periods* end at each multiple of `schedule` since 1970.

use std::time::Duration;

use spoor_model::{TimeRange, Timestamp};
use spoor_query::{LineStep, ListUse, Row, ScheduledQuery};

use crate::counting::span;
use crate::trends::Trends;
use crate::yaml::Node;

/// Stands for the sources of a scheduled rule that names none. Only a right to every source covers it.
pub const EVERY_SOURCE: &str = "*";
/// Each of its alerts names them all.
const SOURCES_MAX: usize = 1_000;
const USUAL_DELAY_MAX: Duration = Duration::from_secs(120);

#[derive(Clone, Debug)]
pub struct Schedule {
    pub every: Duration,
    pub window: Duration,
    /// How long a line may take to land in its source, which no lag shows.
    pub delay: Duration,
    query: ScheduledQuery,
    /// Of its rows. Empty if it gives lines.
    pub(crate) columns: Vec<String>,
    /// The fields that it adds to lines.
    pub(crate) computed: Vec<String>,
    trends: Trends,
}

impl Schedule {
    pub(crate) fn read(document: &Node) -> Result<Self, String> {
        if document.get("logsource").is_some() {
            return Err(
                "a scheduled rule takes `sources` and the logs' own field names, not `logsource`".into()
            );
        }
        if document.get("tests").is_some() {
            return Err("a scheduled rule searches the index, so it takes no `tests`; try it with `spoor rule backtest`".into());
        }
        if document.get("window").is_none() {
            return Err("a scheduled rule needs a `window`, which is how far back each search goes".into());
        }
        if document.texts("sources")?.len() > SOURCES_MAX {
            return Err(format!(
                "a scheduled rule may name {SOURCES_MAX} sources; leave them out to search all"
            ));
        }
        let (every, window) = (span(document, "schedule")?, span(document, "window")?);
        let delay =
            document.get("delay").map_or(Ok(every.min(USUAL_DELAY_MAX)), |_| span(document, "delay"))?;
        let (query, parsed) = ScheduledQuery::parse(document.required_text("query")?)
            .map_err(|error| format!("`query`: {error}"))?;
        let computed =
            LineStep::fields(parsed.filter.steps()).iter().map(|it| it.name().to_owned()).collect();
        let trends = Trends::of_rule(&query.at(Timestamp::default()));
        Ok(Self { every, window, delay, query, columns: parsed.pipeline.columns(), computed, trends })
    }

    /// Whether a row of a partial answer may be missing from the whole one, as that of `count < 3` may.
    pub fn can_be_undone(&self) -> bool {
        !self.trends.keeps_rows
    }

    /// Whether a line can leave a period's answer only by changing, and not for a newer one.
    pub fn gives_every_line(&self) -> bool {
        self.trends.keeps_rows && !self.trends.is_cut
    }

    /// The cells by which the row is known again once it has gained lines, or its rule or a list has changed.
    pub fn group_of(&self, row: &Row) -> Row {
        let telling = row.iter().filter(|(column, _)| self.trends.tells_rows_apart(column));
        let mut group = Row::from_iter(telling.map(|(column, value)| (column.clone(), value.clone())));
        group.sort_keys();
        group
    }

    /// The first end of a period that is later than this time.
    pub fn end_after(&self, time: Timestamp) -> Timestamp {
        self.end_by(time).plus(self.every)
    }

    /// The last that is no later.
    pub fn end_by(&self, time: Timestamp) -> Timestamp {
        Timestamp(time.0.saturating_sub(time.0.rem_euclid(self.every.as_nanos() as i64)))
    }

    pub fn end_before(&self, time: Timestamp) -> Timestamp {
        self.end_by(Timestamp(time.0.saturating_sub(1)))
    }

    /// What the period with this end searches for, and in which times.
    pub fn search(&self, end: Timestamp) -> (String, TimeRange) {
        (self.query.at(end), TimeRange { from: end.minus(self.window), to: end })
    }

    /// That period's query and all its subsearches.
    pub fn queries(&self, end: Timestamp) -> Vec<String> {
        let (mut all, mut waiting) = (Vec::new(), vec![self.query.at(end)]);
        while let Some(query) = waiting.pop() {
            waiting.extend(spoor_query::subsearches(&query).unwrap_or_default());
            all.push(query);
        }
        all
    }

    /// The stored lists that those use. Each search reads them for itself.
    pub(crate) fn lists(&self) -> Vec<(String, ListUse)> {
        let queries = self.queries(Timestamp::default());
        queries.iter().flat_map(|it| spoor_query::parse(it)).flat_map(|it| it.lists()).collect()
    }

    pub(crate) fn hints(&self) -> Vec<String> {
        let unseen = "Its `window` is shorter than its `schedule`, so some lines are in no period.";
        let hints = spoor_query::hints(&self.query.at(Timestamp::default()));
        hints.into_iter().chain((self.window < self.every).then(|| unseen.to_owned())).collect()
    }
}
