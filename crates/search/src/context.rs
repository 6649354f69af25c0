//! The lines around a line, wherever its log has been rotated to since.

use std::time::Duration;

use futures::{StreamExt, stream};
use spoor_catalog::{FileEntry, FileOutcome, Ledger};
use spoor_model::{FIRST_ASIDE, TimeRange};
use tokio::time::Instant;

use crate::coordinator::{Question, source_named};
use crate::{ContextRequest, Event, Events, Line, SearchError, Searcher, Status};

const MOST_LINES: u64 = 1_000;
/// A line's neighbours are looked for this near its time first.
const NEAR: Duration = Duration::from_secs(600);

impl Searcher {
    /// Lines in file order, then a summary.
    pub async fn context(&self, request: ContextRequest) -> Result<Events, SearchError> {
        let started = Instant::now();
        if request.before.max(request.after) > MOST_LINES {
            return Err(SearchError::Invalid(format!(
                "at most {MOST_LINES} lines on each side can be shown"
            )));
        }
        let is_another = |line: &Line| request.is_another(line);
        let mut events = self.around(&request, &request.file, started).await?;
        let is_stale = events.as_ref().is_none_or(|events| lines(events).any(is_another));
        if is_stale {
            events = match self.file_now(&request, started).await? {
                Some(file) => self.around(&request, &file, started).await?,
                None if events.is_some() => return Err(SearchError::LineGone(request.file)),
                None => None,
            };
        }
        let ContextRequest { source, file, record, .. } = &request;
        let absent =
            || SearchError::NotFound(format!("record {record} of `{file}` in `{source}` is not indexed"));
        let mut events = events.ok_or_else(absent)?;
        if lines(&events).any(is_another) {
            return Err(SearchError::LineGone(request.file));
        }
        events.retain(|event| !matches!(event, Event::Progress(_)));
        events.sort_by_key(|event| if let Event::Line(line) = event { line.record } else { u64::MAX });
        Ok(stream::iter(events).boxed())
    }

    /// In the version of the file that has the line, or else in its current one. None if that has no such record.
    async fn around(
        &self,
        request: &ContextRequest,
        file: &str,
        started: Instant,
    ) -> Result<Option<Vec<Event>>, SearchError> {
        let ledger = self.local.catalog.confirmed_ledger().await?;
        let source = source_named(ledger.snapshot(), &request.source)?.source.id;
        let current = match ledger.file(source, file).await? {
            Some(entry) => self.around_in(request, &ledger, entry, started).await?,
            None => None,
        };
        let has_line = |events: &Option<Vec<Event>>| {
            events.as_ref().is_some_and(|events| !lines(events).any(|line| request.is_another(line)))
        };
        let Some(time) = request.time.filter(|_| !has_line(&current)) else { return Ok(current) };
        for entry in ledger.displaced(source, file).await? {
            if matches!(entry.outcome, FileOutcome::Indexed { time: all, .. } if all.contains(time)) {
                let events = self.around_in(request, &ledger, entry, started).await?;
                if has_line(&events) {
                    return Ok(events);
                }
            }
        }
        Ok(current)
    }

    /// None if this version has no such record.
    async fn around_in(
        &self,
        request: &ContextRequest,
        ledger: &Ledger,
        entry: FileEntry,
        started: Instant,
    ) -> Result<Option<Vec<Event>>, SearchError> {
        // What surrounds a title or a header is taken to be the start of its file.
        let record = if request.record >= FIRST_ASIDE { 1 } else { request.record };
        let (id, records, whole_file) = match entry.outcome {
            FileOutcome::Indexed { records, time, .. } if (1..=records).contains(&record) => {
                (entry.file.id, records, time)
            }
            _ => return Ok(None),
        };
        let wanted = record.saturating_sub(request.before).max(1)..records.min(record + request.after) + 1;
        let near = request.time.map(|time| TimeRange { from: time.minus(NEAR), to: time.plus(NEAR) });
        let mut events = Vec::new();
        for time in near.filter(|near| !near.covers(whole_file)).into_iter().chain([whole_file]) {
            let (records, time) = (wanted.clone(), time.intersect(whole_file));
            let mut question = Question::context(&self.local, request, Some(id), records, time);
            question.snapshot = Some(ledger.snapshot().clone());
            events = self.ask(question, started).await?.collect().await;
            if lines(&events).count() as u64 == wanted.end - wanted.start {
                break;
            }
        }
        // It has passed its retention, or was collected under the search.
        let is_gone = matches!(events.last(), Some(Event::Summary(it)) if it.status == Status::Complete && it.lines == 0);
        Ok(Some(events).filter(|_| !is_gone))
    }

    /// A rotated log keeps its folder, and each line keeps its number and its time.
    async fn file_now(
        &self,
        request: &ContextRequest,
        started: Instant,
    ) -> Result<Option<String>, SearchError> {
        let Some(time) = request.time else { return Ok(None) };
        let record = request.record..request.record.saturating_add(1);
        let question = Question::context(&self.local, request, None, record, TimeRange::at(time));
        let events: Vec<_> = self.ask(question, started).await?.collect().await;
        let folder = |file: &str| file.rsplit_once('/').map(|(folder, _)| folder.to_owned());
        // Without its text, only the name tells it from a line that another log wrote in the same second.
        let is_kin = |file: &str| request.raw.is_some() || is_rotation_of(&request.file, file);
        let fits = |line: &&Line| {
            request.describes(line) && folder(&line.file) == folder(&request.file) && is_kin(&line.file)
        };
        let (mut fitting, first) = (lines(&events).filter(fits), lines(&events).find(fits));
        if fitting.any(|line| first.is_some_and(|first| first.raw != line.raw)) {
            return Ok(None);
        }
        let kinship =
            |line: &&Line| line.file.bytes().zip(request.file.bytes()).take_while(|(a, b)| a == b).count();
        Ok(lines(&events).filter(fits).max_by_key(kinship).map(|line| line.file.to_string()))
    }
}

/// `app.log` becomes `app.log.1`, `app.log.2.gz`, `app.log-20260301` or `app-20260301.log`.
fn is_rotation_of(name: &str, other: &str) -> bool {
    let is_counter = |c: char| c.is_ascii_digit() || "._-".contains(c);
    let [name, other] = [name, other].map(|name| {
        let plain =
            [".gz", ".zst", ".bz2", ".xz", ".lz4", ".old"].iter().find_map(|it| name.strip_suffix(it));
        let plain = plain.unwrap_or(name);
        let counter = &plain[plain.trim_end_matches(is_counter).len()..];
        &plain[..plain.len() - counter.trim_start_matches(|c: char| c.is_ascii_digit()).len()]
    });
    let (stem, ending) = name.split_at(name.rfind('.').unwrap_or(name.len()));
    let inserted = other.strip_prefix(stem).and_then(|rest| rest.strip_suffix(ending));
    inserted.is_some_and(|it| !it.starts_with(|c: char| c.is_ascii_digit()) && it.chars().all(is_counter))
}

fn lines(events: &[Event]) -> impl Iterator<Item = &Line> {
    events.iter().filter_map(|event| if let Event::Line(line) = event { Some(line) } else { None })
}

impl ContextRequest {
    /// Whether it stands in the place of the line that was asked for.
    fn is_another(&self, line: &Line) -> bool {
        line.record == self.record && !self.describes(line)
    }

    fn describes(&self, line: &Line) -> bool {
        match &self.raw {
            Some(raw) => *raw == line.raw,
            // A guessed time is its file's. Once that differs, nothing tells a log that has grown from a new one.
            None => self.time.is_none_or(|time| time == line.time),
        }
    }
}
