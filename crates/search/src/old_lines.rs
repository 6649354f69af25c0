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
use spoor_query::{Indicator, Members, Reference, quote};
use tokio::time::Instant;

use crate::coordinator::{Question, is_undecoded};
use crate::job::{Fields, Goal};
use crate::lines::HeldIndicators;
use crate::local_node::LocalNode;
use crate::{Event, IndicatorReport, SearchError, SearchRequest, Searcher, SweepRequest, Uncovered};

const PRINCIPAL: &str = "(watched lists)";

impl OldLines for Searcher {
    fn count(&self, hunt: Hunt) -> BoxFuture<'_, Result<Found<Option<Sightings>>, HuntError>> {
        let counted = async move {
            let (mut items, snapshot) = (vec![None; hunt.targets.len()], hunt.snapshot.clone());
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
    async fn old_lines(
        &self,
        hunt: Hunt,
        limit: Option<u64>,
        mut room: usize,
    ) -> Result<Found<OldLine>, HuntError> {
        let (mut items, mut files) = (Vec::new(), HashMap::<_, Arc<FileRef>>::new());
        let take = |event| {
            let Event::Line(line) = event else { return Ok(()) };
            let HeldIndicators { file, indicators } =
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
                raw: raw.into(),
                targets: indicators,
            });
            Ok(())
        };
        let unread = self.run(hunt, move |local, hunt| search(local, hunt, limit), take).await?;
        Ok(Found { items, unread })
    }

    /// Gives what it could not read.
    async fn run(
        &self,
        mut hunt: Hunt,
        question: impl FnOnce(&LocalNode, Hunt) -> Result<Question, SearchError> + Send + 'static,
        mut take: impl FnMut(Event) -> Result<(), Stop>,
    ) -> Result<Option<(TimeRange, String)>, Stop> {
        hunt.time.to = hunt.time.to.max(hunt.time.from);
        let (snapshot, local) = (hunt.snapshot.clone(), self.local.clone());
        let _pin = local.catalog.pin(&snapshot);
        let text = format!("(a hunt for {} entries of the list {})", hunt.targets.len(), hunt.list);
        let mut question = self.read_aside(PRINCIPAL, move || question(&local, hunt)).await??;
        (question.text, question.snapshot, question.is_bound) = (text, Some(snapshot.clone()), true);
        let mut events = self.ask(question, Instant::now()).await?;
        while let Some(event) = events.next().await {
            match event {
                Event::Summary(summary) => return unread(summary.uncovered, &snapshot),
                Event::Error { error } => return Err(failed(error)),
                event => take(event)?,
            }
        }
        Err(failed("the search was cut short"))
    }
}

/// Each indicator is named by its place.
fn sweep(
    local: &LocalNode,
    Hunt { targets, time, max_scan_bytes, .. }: Hunt,
) -> Result<Question, SearchError> {
    let request = SweepRequest {
        from: Some(time.from),
        to: Some(time.to),
        max_scan_bytes: max_scan_bytes.or(Some(local.config.scan_limit_bytes)),
        principal: PRINCIPAL.to_owned(),
        ..SweepRequest::default()
    };
    let indicator = |(at, target): (usize, _)| Indicator { text: at.to_string(), target, doubt: None };
    Question::sweep(local, request, targets.into_iter().enumerate().map(indicator).collect())
}

fn search(local: &LocalNode, hunt: Hunt, limit: Option<u64>) -> Result<Question, SearchError> {
    let members = Members { indicators: hunt.targets.into(), ..Members::default() };
    let request = SearchRequest {
        query: format!("list({})", quote(&hunt.list)),
        bindings: [(Reference::List(hunt.list), members.into())].into(),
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

/// Files that have failed, or have text that could not be decoded, are settled by the commit that mends them.
fn unread(mut gaps: Vec<Uncovered>, snapshot: &Snapshot) -> Result<Option<(TimeRange, String)>, Stop> {
    if gaps.iter().any(|gap| gap.reason == Uncovered::SCAN_LIMIT) {
        return Err(Stop::Failed(HuntError::OverScanLimit));
    }
    // A line that is given twice would alert twice.
    if gaps.iter().any(|gap| gap.reason == Uncovered::DIVIDING) {
        return Err(failed(Uncovered::DIVIDING));
    }
    gaps.retain(|Uncovered { source, reason, .. }| {
        let failed_files = snapshot.source_named(source).and_then(|state| state.gap());
        ![Uncovered::LIMIT, Uncovered::SKIPPED, Uncovered::EXPIRED].contains(&reason.as_str())
            && failed_files.is_none_or(|(_, cause)| cause != *reason)
            && !is_undecoded(reason)
    });
    let time =
        gaps.iter().fold(TimeRange::EMPTY, |all, gap| all.hull(TimeRange { from: gap.from, to: gap.to }));
    Ok(gaps.first().map(|gap| (time, format!("{}: {}", gap.source, gap.reason))))
}
