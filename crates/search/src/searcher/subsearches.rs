//! Runs a query's subsearches, all on the snapshot that the query itself then takes. See journal/pivots.md.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use serde_json::Value;
use spoor_catalog::{Pin, SIXTH, Snapshot};
use spoor_model::{TimeRange, Timestamp};
use spoor_query::{Function, MAX_INDICATORS, NEEDS_UPGRADE, Pipeline, quote};
use tokio::time::Instant;

use crate::coordinator::Question;
use crate::{
    Cost, Event, Events, Explanation, GapCode, GapReason, Reservation, SearchError, SearchRequest, Searcher,
    Stats, Status, Uncovered,
};

/// Of one query, those inside others included.
const MOST_SUBSEARCHES: usize = 16;
const MOST_VALUE_BYTES: usize = 16 << 20;
const LACKS_VALUES: &str = "in a subsearch: values may be missing, and with them lines of any time";
const NOT_UTF8: &str = "a value is not UTF-8, so the lines that have it cannot be told";

/// What the subsearches add to their query's summary, and what they hold until it has begun.
#[derive(Default)]
pub(super) struct Subsearches {
    count: usize,
    uncovered: Vec<Uncovered>,
    warnings: Vec<String>,
    stats: Stats,
    /// What each that had to scan was to cost.
    scans: Vec<Cost>,
    pin: Option<Pin>,
    memory: Vec<Reservation>,
}

impl Subsearches {
    /// An answer that was made from partial values may lack lines anywhere in its `time`, or under `NOT` have too many.
    pub fn added_to(self, events: Events, time: TimeRange) -> Events {
        if self.count == 0 {
            return events;
        }
        let Self { mut uncovered, mut warnings, stats, scans, .. } = self;
        uncovered.iter_mut().for_each(|gap| gap.reason.insert_str(0, "in a subsearch: "));
        let codes = BTreeSet::from_iter(uncovered.iter().map(|gap| gap.code));
        uncovered.extend(codes.into_iter().map(|code| GapReason::fixed(code, LACKS_VALUES).over("*", time)));
        let add = move |mut event| {
            if let Event::Summary(summary) = &mut event {
                if !uncovered.is_empty() {
                    summary.status = Status::Partial;
                }
                summary.uncovered.append(&mut uncovered);
                summary.warnings.append(&mut warnings);
                summary.stats += Stats { elapsed_seconds: 0.0, ..stats };
                summary.stats.limited_bytes += stats.limited_bytes;
            }
            event
        };
        stream::iter(scans).map(Event::Scan).chain(events.map(add)).boxed()
    }
}

impl Searcher {
    /// A query and its subsearches share one scan limit, so it gets what those that have run have left.
    pub(super) async fn ask_after(
        &self,
        all: &Subsearches,
        mut question: Question,
        started: Instant,
    ) -> Result<Events, SearchError> {
        question.scanned_before = all.stats.limited_bytes.min(question.scan_limit);
        question.scan_limit -= question.scanned_before;
        self.ask(question, started).await
    }

    /// Adds what the request's subsearches would cost. Its bindings must name them.
    pub(super) async fn explain_subsearches(
        &self,
        request: SearchRequest,
        snapshot: &Arc<Snapshot>,
        whole: &mut Explanation,
    ) -> Result<(), SearchError> {
        let mut queries = Vec::from_iter(request.bindings.keys().cloned());
        for _ in 0..MOST_SUBSEARCHES {
            let Some(query) = queries.pop() else { break };
            let mut inner = self.subsearch(query, &request).await?;
            self.assume_values(&mut inner).await?;
            queries.extend(inner.bindings.keys().cloned());
            let (question, query) = self.question(inner).await?;
            let own = self.explanation(&question, &query, snapshot.clone())?;
            whole.lookups += own.lookups;
            if own.must_scan {
                whole.cost = if whole.must_scan { whole.cost.plus(own.cost) } else { own.cost };
                whole.must_scan = true;
                whole.index += &format!("\nin a subsearch, {}", own.index);
            }
        }
        Ok(())
    }

    /// The request that gives the values of one of the outer request's subsearches, in its first column.
    async fn subsearch(&self, query: String, outer: &SearchRequest) -> Result<SearchRequest, SearchError> {
        let (limit, cursor, bindings) = Default::default();
        let mut request = SearchRequest { query, limit, cursor, bindings, ..outer.clone() };
        let pipeline = self.read_query(&request, spoor_query::parse).await??.pipeline;
        match &pipeline {
            // Workers then send each value once, and not once for each line.
            Pipeline::Lines { limit: None, fields } => {
                request.query += &format!(" | stats count as \"@lines\" by {}", fields[0])
            }
            // JSON would respell a number such as `990.50`, which then equals no line's.
            Pipeline::Aggregate { aggregate, .. }
                if aggregate
                    .measures
                    .iter()
                    .any(|it| matches!(it.function, Function::Min(_) | Function::Max(_))) =>
            {
                let column = quote(&pipeline.columns()[0]);
                request.query += &format!(" | eval value = tostring(field({column})) | fields value")
            }
            _ => {}
        }
        Ok(request)
    }

    /// Gives each subsearch one value in place of its own, which is enough to check or explain the query.
    pub(super) async fn assume_values(&self, request: &mut SearchRequest) -> Result<(), SearchError> {
        if spoor_query::may_have_subsearches(&request.query) {
            let queries = self.read_query(request, spoor_query::subsearches).await??;
            let assumed = |query| (query, ["each value of the subsearch".to_owned()].into());
            request.bindings = queries.into_iter().map(assumed).collect();
        }
        if !request.bindings.is_empty() && self.local.catalog.format() < SIXTH {
            return Err(SearchError::Invalid(NEEDS_UPGRADE.into()));
        }
        Ok(())
    }

    /// Fills in the request's bindings and snapshot, if it has subsearches.
    pub(super) fn run_subsearches<'a>(
        &'a self,
        request: &'a mut SearchRequest,
        all: &'a mut Subsearches,
    ) -> BoxFuture<'a, Result<(), SearchError>> {
        let run = async move {
            self.assume_values(request).await?;
            if request.bindings.is_empty() {
                return Ok(());
            }
            all.count += request.bindings.len();
            if all.count > MOST_SUBSEARCHES {
                return Err(SearchError::Invalid(format!(
                    "a query may have {MOST_SUBSEARCHES} subsearches in all"
                )));
            }
            // Each page must get the same values, so the first one's snapshot and start hold.
            let (question, catalog) = (self.question(request.clone()).await?.0, &self.local.catalog);
            let snapshot = match (&question.cursor, request.snapshot.take()) {
                (None, Some(snapshot)) => snapshot,
                (None, None) => catalog.confirmed().await?,
                (Some(cursor), _) => {
                    catalog.confirmed().await?;
                    catalog.at(cursor.snapshot).await?.ok_or(SearchError::CursorExpired)?
                }
            };
            all.pin.get_or_insert_with(|| catalog.pin(&snapshot));
            request.snapshot = Some(snapshot);
            let from = Some(question.time().from).filter(|it| *it > Timestamp::MIN);
            for query in std::mem::take(&mut request.bindings).into_keys() {
                let inner = SearchRequest { from, ..self.subsearch(query.clone(), request).await? };
                let values = self.values_of(inner, all).await?;
                if values.is_empty() {
                    all.warnings.push(format!(
                        "The subsearch `{query}` gave no value. Run it by itself to see whether a name in it is misspelt."
                    ));
                }
                request.bindings.insert(query, values);
            }
            Ok(())
        };
        run.boxed()
    }

    async fn values_of(
        &self,
        mut request: SearchRequest,
        all: &mut Subsearches,
    ) -> Result<Arc<[String]>, SearchError> {
        self.run_subsearches(&mut request, all).await?;
        let (mut values, mut bytes, mut memory) = (BTreeSet::new(), 0, self.reserve(&request.principal));
        let question = self.question(request).await?.0;
        let TimeRange { from, to } = question.time();
        let mut events = self.ask_after(all, question, Instant::now()).await?;
        while let Some(event) = events.next().await {
            match event {
                Event::Row { values: row } => {
                    for text in row.into_iter().take(1).flat_map(|(_, cell)| texts_of(cell)) {
                        let length = text.len();
                        bytes += if values.insert(text) { length } else { 0 };
                    }
                    check_size(values.len(), bytes)?;
                    memory.hold_body(bytes + values.len() * size_of::<String>())?;
                }
                Event::Scan(cost) => all.scans.push(cost),
                Event::Summary(summary) => {
                    all.stats += summary.stats;
                    all.stats.limited_bytes += summary.stats.limited_bytes;
                    all.warnings.extend(summary.warnings.iter().map(|it| format!("In a subsearch: {it}")));
                    all.uncovered
                        .extend(summary.uncovered.into_iter().filter(|gap| gap.code != GapCode::Limit));
                    if values.iter().any(|value| value.contains(char::REPLACEMENT_CHARACTER)) {
                        let (source, reason) = ("*".into(), NOT_UTF8.into());
                        all.uncovered.push(Uncovered {
                            source,
                            from,
                            to,
                            code: GapCode::Undecoded,
                            reason,
                            file: None,
                        });
                    }
                    all.memory.push(memory);
                    return Ok(values.into_iter().collect());
                }
                Event::Error { error, .. } => {
                    return Err(SearchError::TooLarge(format!("a subsearch failed: {error}")));
                }
                _ => {}
            }
        }
        Err(SearchError::Unavailable("a subsearch was cut short".into()))
    }
}

/// A null is no value, and an object equals none.
fn texts_of(cell: Value) -> Vec<String> {
    match cell {
        Value::Null | Value::Object(_) => Vec::new(),
        Value::String(text) => vec![text],
        Value::Array(cells) => cells.into_iter().flat_map(texts_of).collect(),
        other => vec![other.to_string()],
    }
}

fn check_size(values: usize, bytes: usize) -> Result<(), SearchError> {
    if values > MAX_INDICATORS || bytes > MOST_VALUE_BYTES {
        return Err(SearchError::TooLarge(format!(
            "a subsearch may give {MAX_INDICATORS} values, of {} MiB together; narrow it, or end it with `top`",
            MOST_VALUE_BYTES >> 20
        )));
    }
    Ok(())
}
