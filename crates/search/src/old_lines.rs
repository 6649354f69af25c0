//! Searches on behalf of the hunts for a watched list's new entries.

use std::collections::HashMap;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use spoor_catalog::Snapshot;
use spoor_lists::{Found, Hunt, HuntError, OldLine, OldLines, Sightings};
use spoor_model::{FileRef, TimeRange};
use spoor_query::{Expr, Indicator, Test};
use tokio::time::Instant;

use crate::coordinator::Question;
use crate::job::{Fields, Goal};
use crate::lines::HeldIndicators;
use crate::local_node::LocalNode;
use crate::{Event, GapCode, IndicatorReport, SearchError, SearchRequest, Searcher, SweepRequest, Uncovered};

const PRINCIPAL: &str = "(watched lists)";

impl OldLines for Searcher {
    fn count(
        &self,
        hunt: Hunt,
        exact_above: u64,
    ) -> BoxFuture<'_, Result<Found<Option<Sightings>>, HuntError>> {
        let counted = async move {
            let mut found = self.sweep_for(hunt.clone()).await?;
            let has_exceptions = hunt.sources.values().any(|filter| *filter != Expr::TRUE);
            for (target, item) in hunt.targets.iter().zip(&mut found.items).filter(|_| has_exceptions) {
                if let Some(sightings) = item.as_mut().filter(|it| it.lines > exact_above) {
                    let unread;
                    (*sightings, unread) =
                        self.count_one(Hunt { targets: vec![target.clone()], ..hunt.clone() }).await?;
                    found.unread = found.unread.take().or(unread);
                }
            }
            Ok(found)
        };
        counted.boxed()
    }

    fn lines(&self, hunt: Hunt, most_bytes: usize) -> BoxFuture<'_, Result<Found<OldLine>, HuntError>> {
        self.old_lines(hunt, None, most_bytes).boxed()
    }

    fn a_line(&self, hunt: Hunt) -> BoxFuture<'_, Result<Found<OldLine>, HuntError>> {
        self.old_lines(hunt, Some(1), usize::MAX).boxed()
    }
}

enum Stop {
    /// It would be a scan beyond the limit.
    Refused,
    Failed(HuntError),
}

impl From<Stop> for HuntError {
    fn from(stop: Stop) -> Self {
        if let Stop::Failed(error) = stop { error } else { Self::OverScanLimit }
    }
}

impl From<SearchError> for Stop {
    fn from(error: SearchError) -> Self {
        if matches!(error, SearchError::OverLimit(_)) { Self::Refused } else { failed(error) }
    }
}

fn failed(cause: impl ToString) -> Stop {
    Stop::Failed(HuntError::Failed(cause.to_string()))
}

impl Searcher {
    /// It knows no exceptions.
    async fn sweep_for(&self, hunt: Hunt) -> Result<Found<Option<Sightings>>, HuntError> {
        let unseen = hunt.sources.is_empty().then(Sightings::none);
        let (mut items, snapshot) = (vec![unseen; hunt.targets.len()], hunt.snapshot.clone());
        let take = |event| {
            if let Event::Indicator(report) = event
                && let Some(item) = report.indicator.parse().ok().and_then(|at: usize| items.get_mut(at))
            {
                *item = Some(sightings(report, &snapshot));
            }
            Ok(())
        };
        let unread = match self.run(hunt, sweep, take).await {
            // All of them need a scan.
            Err(Stop::Refused) => None,
            outcome => outcome?,
        };
        Ok(Found { items, unread })
    }

    async fn count_one(&self, hunt: Hunt) -> Result<(Sightings, Option<(TimeRange, String)>), HuntError> {
        let (mut all, snapshot) = (Sightings::none(), hunt.snapshot.clone());
        let take = |event| {
            let Event::Row { values } = event else { return Ok(()) };
            let time = |name: &str| Some(TimeRange::at(values.get(name)?.as_str()?.parse().ok()?));
            all.lines += values["count"].as_u64().unwrap_or_default();
            all.time = time("first").into_iter().chain(time("last")).fold(all.time, TimeRange::hull);
            let source = values["@source"].as_str().and_then(|name| snapshot.source_named(name));
            all.sources.extend(source.map(|it| it.source.id));
            Ok(())
        };
        let query = "* | stats count, min(@time) as first, max(@time) as last by @source";
        let unread = self.run(hunt, move |local, hunt| search(local, hunt, query, None), take).await?;
        Ok((all, unread))
    }

    async fn old_lines(
        &self,
        hunt: Hunt,
        limit: Option<u64>,
        mut room: usize,
    ) -> Result<Found<OldLine>, HuntError> {
        let (mut items, mut files) = (Vec::new(), HashMap::<_, Arc<FileRef>>::new());
        let take = |event| {
            let Event::Line(line) = event else { return Ok(()) };
            let HeldIndicators { file, indicators, has_own_time } =
                HeldIndicators::from_fields(line.fields).map_err(failed)?;
            let raw = line
                .raw_base64
                .map_or(Ok(line.raw.into_bytes()), |it| STANDARD.decode(it))
                .map_err(failed)?;
            let bytes = indicators.len() * (size_of::<OldLine>() + raw.len());
            room = room.checked_sub(bytes).ok_or(Stop::Failed(HuntError::TooManyLines))?;
            items.push(OldLine {
                file: files.entry(file.id).or_insert(file).clone(),
                record: line.record,
                time: line.time,
                time_guessed: line.time_guessed,
                has_own_time,
                raw: raw.into(),
                targets: indicators,
            });
            Ok(())
        };
        let unread = self.run(hunt, move |local, hunt| search(local, hunt, "", limit), take).await?;
        Ok(Found { items, unread })
    }

    /// Gives what it could not read.
    async fn run(
        &self,
        mut hunt: Hunt,
        question: impl FnOnce(&LocalNode, Hunt) -> Result<Question, SearchError> + Send + 'static,
        mut take: impl FnMut(Event) -> Result<(), Stop>,
    ) -> Result<Option<(TimeRange, String)>, Stop> {
        if hunt.sources.is_empty() {
            return Ok(None);
        }
        hunt.time.to = hunt.time.to.max(hunt.time.from);
        let (snapshot, local) = (hunt.snapshot.clone(), self.local.clone());
        let _pin = local.catalog.pin(&snapshot);
        let text = format!("(a hunt for {} entries of the list {})", hunt.targets.len(), hunt.list);
        let mut question = self.read_aside(PRINCIPAL, move || question(&local, hunt)).await??;
        (question.text, question.snapshot) = (text, Some(snapshot));
        let mut events = self.ask(question, Instant::now()).await?;
        while let Some(event) = events.next().await {
            match event {
                Event::Summary(summary) => return unread(summary.uncovered),
                Event::Error { error, .. } => return Err(failed(error)),
                event => take(event)?,
            }
        }
        Err(failed("the search was cut short"))
    }
}

fn names_of_sources(Hunt { sources, snapshot, .. }: &Hunt) -> Option<Vec<String>> {
    Some(sources.keys().filter_map(|id| Some(snapshot.source(*id)?.source.name.clone())).collect())
}

/// Each indicator is named by its place.
fn sweep(local: &LocalNode, hunt: Hunt) -> Result<Question, SearchError> {
    let request = SweepRequest {
        from: Some(hunt.time.from),
        to: Some(hunt.time.to),
        sources: names_of_sources(&hunt),
        max_scan_bytes: hunt.max_scan_bytes.or(Some(local.config.scan_limit_bytes)),
        principal: PRINCIPAL.to_owned(),
        ..SweepRequest::default()
    };
    let indicator = |(at, target): (usize, _)| Indicator { text: at.to_string(), target, doubt: None };
    Question::sweep(local, request, hunt.targets.into_iter().enumerate().map(indicator).collect())
}

/// With no pipeline, each line says which indicators it holds.
fn search(
    local: &LocalNode,
    hunt: Hunt,
    pipeline: &str,
    limit: Option<u64>,
) -> Result<Question, SearchError> {
    let (sources, any) = (names_of_sources(&hunt), Expr::anywhere(Test::Indicators(hunt.targets.into())));
    let filters = hunt.sources.into_iter().map(|(id, filter)| (id, Expr::all([any.clone(), filter])));
    let request = SearchRequest {
        query: pipeline.to_owned(),
        filters: Some(filters.collect()),
        sources,
        from: Some(hunt.time.from),
        to: Some(hunt.time.to),
        limit,
        max_scan_bytes: hunt.max_scan_bytes,
        principal: PRINCIPAL.to_owned(),
        ..SearchRequest::default()
    };
    let (mut question, _) = Question::search(local, request)?;
    if let Goal::Lines(goal) = &mut question.goal {
        goal.fields = Fields::HeldIndicators;
    }
    Ok(question)
}

fn sightings(report: IndicatorReport, snapshot: &Snapshot) -> Sightings {
    let ends = report.first_seen.into_iter().chain(report.last_seen);
    Sightings {
        lines: report.count,
        time: ends.map(TimeRange::at).fold(TimeRange::EMPTY, TimeRange::hull),
        sources: report
            .sources
            .iter()
            .filter_map(|name| Some(snapshot.source_named(name)?.source.id))
            .collect(),
    }
}

/// It names every code, so that a new one must be thought of here.
fn unread(gaps: Vec<Uncovered>) -> Result<Option<(TimeRange, String)>, Stop> {
    use GapCode::*;
    let mut unread = None::<(TimeRange, String)>;
    for Uncovered { source, from, to, code, reason, .. } in gaps {
        match code {
            ScanLimit => return Err(Stop::Failed(HuntError::OverScanLimit)),
            // A line that is given twice would alert twice.
            Splitting => return Err(failed(reason)),
            // The caller knows what it asked for, and what has expired is owed nothing.
            Limit | Skipped | Expired => {}
            // The commit that brings such lines settles them.
            FilesFailed | Undecoded | Backfill | Restoring => {}
            FileDeleted | FileChanged | FileUnreadable | OlderReading | IndexMissing | IndexDamaged
            | IndexLost | Unavailable | Stalled | Crashed | FirstPage | TooMany | Other => {
                let (time, _) =
                    unread.get_or_insert_with(|| (TimeRange::EMPTY, format!("{source}: {reason}")));
                *time = time.hull(TimeRange { from, to });
            }
        }
    }
    Ok(unread)
}
