//! Looks up a query's lists and runs its subsearches, all on the snapshot that the query itself then takes.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use serde_json::Value;
use spoor_catalog::{Pin, Snapshot};
use spoor_lists::{List, ListsError};
use spoor_query::{MAX_INDICATORS, Members, Pipeline, Reference, Test};

use crate::position::Cursor;
use crate::{Event, Events, SearchError, SearchRequest, Searcher, Stats, Status, Uncovered};

/// Of one query, those inside its subsearches included.
const MOST_REFERENCES: usize = 16;
const MOST_VALUE_BYTES: usize = 16 << 20;
const NOT_UTF8: &str = "a value is not UTF-8, so the lines that have it cannot be told";

/// What the subsearches add to their query's summary.
#[derive(Default)]
pub(super) struct Inner {
    uncovered: Vec<Uncovered>,
    stats: Stats,
    references: usize,
    pins: Vec<Pin>,
}

impl Inner {
    /// An answer that was made from partial values may lack lines, or under `NOT` have too many.
    pub fn added_to(self, events: Events) -> Events {
        if self.references == 0 {
            return events;
        }
        let Self { mut uncovered, stats, .. } = self;
        uncovered.iter_mut().for_each(|gap| gap.reason.insert_str(0, "in a subsearch: "));
        let add = move |mut event| {
            if let Event::Summary(summary) = &mut event {
                summary.uncovered.append(&mut uncovered);
                summary.stats += Stats { elapsed_seconds: 0.0, ..stats };
                if !summary.uncovered.is_empty() {
                    summary.status = Status::Partial;
                }
            }
            event
        };
        events.map(add).boxed()
    }
}

/// What to do about a subsearch.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Subsearches {
    Run,
    /// For an explanation, which reads no logs.
    AssumeOneValue,
}

impl From<ListsError> for SearchError {
    fn from(error: ListsError) -> Self {
        match error {
            ListsError::Invalid(message) => Self::Invalid(message),
            ListsError::NotFound(_) => Self::NotFound(error.to_string()),
            ListsError::TooLarge(message) => Self::TooLarge(message),
            ListsError::Unavailable(_) | ListsError::Damaged(_) => Self::Unavailable(error.to_string()),
        }
    }
}

impl Searcher {
    /// Fills in the request's bindings and snapshot, if it has any references.
    pub(super) fn bind<'a>(
        &'a self,
        request: &'a mut SearchRequest,
        subsearches: Subsearches,
        inner: &'a mut Inner,
    ) -> BoxFuture<'a, Result<(), SearchError>> {
        let bound = async move {
            if !spoor_query::may_have_references(&request.query) {
                return Ok(());
            }
            let references = self.read_query(request, spoor_query::references).await??;
            if references.is_empty() {
                return Ok(());
            }
            inner.references += references.len();
            if inner.references > MOST_REFERENCES {
                return Err(SearchError::Invalid(format!(
                    "a query may have {MOST_REFERENCES} lists and subsearches"
                )));
            }
            let snapshot = self.snapshot_of(request).await?;
            inner.pins.push(self.local.catalog.pin(&snapshot));
            request.snapshot = Some(snapshot.clone());
            for reference in references {
                let members = match &reference {
                    Reference::List(name) => self.list(name, &snapshot).await?,
                    Reference::Subsearch(_) if subsearches == Subsearches::AssumeOneValue => {
                        members_of(["each value of the subsearch".to_owned()].into())
                    }
                    Reference::Subsearch(query) => members_of(self.values_of(query, request, inner).await?),
                };
                request.bindings.insert(reference, members);
            }
            Ok(())
        };
        bound.boxed()
    }

    async fn snapshot_of(&self, request: &SearchRequest) -> Result<Arc<Snapshot>, SearchError> {
        if let Some(snapshot) = &request.snapshot {
            return Ok(snapshot.clone());
        }
        let confirmed = self.local.catalog.confirmed().await?;
        let Some(cursor) = &request.cursor else { return Ok(confirmed) };
        let cursor = Cursor::decode(cursor, &request.query, &self.local.config.cursor_key)?;
        self.local.catalog.at(cursor.snapshot).await?.ok_or(SearchError::CursorExpired)
    }

    async fn list(&self, name: &str, snapshot: &Snapshot) -> Result<Arc<Members>, SearchError> {
        let list = List::named(snapshot, name)?;
        // A cursor's snapshot has today's registers.
        if list.version > Some(snapshot.seq()) {
            return Err(SearchError::CursorExpired);
        }
        let lists = self.local.config.lists.as_ref().ok_or_else(|| ListsError::NotFound(name.to_owned()))?;
        Ok(lists.members(&list).await?)
    }

    /// Over the sources and the time of the request around it.
    async fn values_of(
        &self,
        query: &str,
        outer: &SearchRequest,
        inner: &mut Inner,
    ) -> Result<BTreeSet<String>, SearchError> {
        let SearchRequest {
            from,
            to,
            sources,
            default_sources,
            max_scan_bytes,
            tuning,
            snapshot,
            not_before,
            principal,
            ..
        } = outer.clone();
        let query = query.to_owned();
        let mut request = SearchRequest {
            query,
            from,
            to,
            sources,
            default_sources,
            max_scan_bytes,
            tuning,
            snapshot,
            not_before,
            principal,
            ..SearchRequest::default()
        };
        // Workers then send each value once, and not once for each line.
        if let Pipeline::Lines { limit: None, fields } =
            self.read_query(&request, spoor_query::parse).await??.pipeline
        {
            request.query += &format!(" | count by {}", fields[0]);
        }
        self.bind(&mut request, Subsearches::Run, inner).await?;
        let (mut values, mut bytes) = (BTreeSet::new(), 0);
        let mut events = self.search_bound(request, tokio::time::Instant::now()).await?;
        while let Some(event) = events.next().await {
            match event {
                Event::Row { values: row } => {
                    let cell = row.into_iter().next().map(|(_, cell)| cell).unwrap_or_default();
                    for text in texts_of(cell) {
                        let length = text.len();
                        bytes += if values.insert(text) { length } else { 0 };
                    }
                    check_size(values.len(), bytes)?;
                }
                Event::Summary(summary) => {
                    inner.stats += summary.stats;
                    inner
                        .uncovered
                        .extend(summary.uncovered.into_iter().filter(|gap| gap.reason != Uncovered::LIMIT));
                    if values.iter().any(|value| value.contains(char::REPLACEMENT_CHARACTER)) {
                        let all = spoor_model::TimeRange::ALL;
                        let (from, to) = (from.unwrap_or(all.from), to.unwrap_or(all.to));
                        inner.uncovered.push(Uncovered {
                            source: "*".into(),
                            from,
                            to,
                            reason: NOT_UTF8.into(),
                        });
                    }
                    return Ok(values);
                }
                Event::Error { error } => {
                    return Err(SearchError::TooLarge(format!("a subsearch failed: {error}")));
                }
                _ => {}
            }
        }
        Err(SearchError::Unavailable("a subsearch was cut short".into()))
    }
}

fn members_of(values: BTreeSet<String>) -> Arc<Members> {
    Members { values: values.iter().map(|value| Test::equal_to(value)).collect(), ..Members::default() }
        .into()
}

/// A null is no value.
fn texts_of(cell: Value) -> Vec<String> {
    match cell {
        Value::Null => Vec::new(),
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
