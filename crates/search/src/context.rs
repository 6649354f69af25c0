//! The lines around a line, wherever its log has been rotated to since.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde_json::Value;
use spoor_catalog::{FileEntry, FileOutcome, Ledger, Snapshot};
use spoor_model::{FIRST_ASIDE, FileId, TimeRange};
use tokio::time::Instant;

use crate::coordinator::{Question, source_named};
use crate::position::version_name;
use crate::{ContextRequest, Event, Events, Line, Reservation, SearchError, Searcher, Status};

const MOST_LINES: u64 = 1_000;
/// A line's neighbours are looked for this near its time first.
const NEAR: Duration = Duration::from_secs(600);
/// A search gives lines by their times, so they are held to be put in order. More than this are fetched in pieces.
const PIECE_BYTES: usize = 16 << 20;

/// Where a line's neighbours are looked for.
struct Place {
    snapshot: Arc<Snapshot>,
    file: FileId,
    time: TimeRange,
}

/// What a search gave.
struct Found {
    /// In file order. Empty if they are too large to keep.
    lines: Vec<Line>,
    /// The number and the size of every line, in file order.
    sizes: Vec<(u64, usize)>,
    /// The line with the number that was asked for is not the one that was meant.
    is_another: bool,
    /// The lines have left their file.
    is_gone: bool,
    /// The summary, or an error.
    last: Option<Event>,
    memory: Reservation,
}

impl Searcher {
    /// Lines in file order, then a summary.
    pub async fn context(&self, mut request: ContextRequest) -> Result<Events, SearchError> {
        let started = Instant::now();
        if request.before.max(request.after) > MOST_LINES {
            return Err(SearchError::Invalid(format!(
                "at most {MOST_LINES} lines on each side can be shown"
            )));
        }
        let mut around = self.around(&request, &request.file, started).await?;
        if around.as_ref().is_none_or(|(_, found)| found.is_another) {
            around = match self.line_now(&request, started).await? {
                Some(line) => {
                    request.record = line.record;
                    self.around(&request, &line.file, started).await?
                }
                None if around.is_some() => return Err(SearchError::LineGone(request.file)),
                None => None,
            };
        } else if request.raw.is_none()
            && request.gone.is_none()
            && self.fits_several_lines(&request, started).await?
        {
            return Err(SearchError::Invalid(format!(
                "`{}` and a log that was rotated from it each have such a line; say which with `--raw`, \
                 or `--gone=false` for the present file (`raw` and `gone` in the API)",
                request.file
            )));
        }
        let ContextRequest { source, file, record, .. } = &request;
        let absent =
            || SearchError::NotFound(format!("record {record} of `{file}` in `{source}` is not indexed"));
        let (place, Found { lines, sizes, is_another, last, memory, .. }) = around.ok_or_else(absent)?;
        if is_another {
            return Err(SearchError::LineGone(request.file));
        }
        if lines.len() == sizes.len() {
            return Ok(held_by(memory, lines).chain(stream::iter(last)).boxed());
        }
        let shared = Arc::new((self.clone(), request, place));
        let pieces = stream::iter(pieces(&sizes)).then(move |(records, count)| {
            let shared = shared.clone();
            async move {
                let (searcher, request, place) = &*shared;
                let error = match searcher.find(request, place, records, usize::MAX, Instant::now()).await {
                    Ok(found) if found.lines.len() == count => return held_by(found.memory, found.lines),
                    Ok(_) => "some of the lines could no longer be read; ask again".to_owned(),
                    Err(error) => error.to_string(),
                };
                stream::iter([Event::Error { error }]).boxed()
            }
        });
        let until_an_error = |has_failed: &mut bool, event| {
            let is_error = matches!(event, Event::Error { .. });
            std::future::ready((!std::mem::replace(has_failed, is_error)).then_some(event))
        };
        Ok(pieces.flatten().chain(stream::iter(last)).scan(false, until_an_error).boxed())
    }

    /// Keeps the lines if they take no more than `most_bytes`.
    async fn find(
        &self,
        request: &ContextRequest,
        place: &Place,
        records: Range<u64>,
        most_bytes: usize,
        started: Instant,
    ) -> Result<Found, SearchError> {
        let mut question = Question::context(&self.local, request, Some(place.file), records, place.time);
        question.snapshot = Some(place.snapshot.clone());
        let (mut events, mut bytes) = (self.ask(question, started).await?, 0);
        let memory = self.reserve(&request.principal);
        let mut found = Found {
            lines: Vec::new(),
            sizes: Vec::new(),
            is_another: false,
            is_gone: false,
            last: None,
            memory,
        };
        while let Some(event) = events.next().await {
            match event {
                // The mark may be all that tells the line that was asked for from another.
                Event::Line(line) if line.gone_unknown && request.gone.is_some() => {
                    return Err(SearchError::Unavailable("the list of indexed files cannot be read".into()));
                }
                Event::Line(line) => {
                    let size = line_bytes(&line);
                    found.is_another |= request.is_another(&line);
                    found.is_gone = line.gone;
                    found.sizes.push((line.record, size));
                    bytes += size;
                    if bytes <= most_bytes {
                        found.memory.hold(bytes).map_err(|_| SearchError::Overloaded)?;
                        found.lines.push(line);
                    } else {
                        found.lines.clear();
                    }
                }
                Event::Progress(_) => {}
                last => found.last = Some(last),
            }
        }
        found.lines.sort_by_key(|line| line.record);
        found.sizes.sort_unstable();
        Ok(found)
    }

    /// In the version of the file that has the line, or else in its current one. None if that has no such record.
    ///
    /// Every version is asked, since a request that fits two must not be answered from whichever comes first.
    async fn around(
        &self,
        request: &ContextRequest,
        file: &str,
        started: Instant,
    ) -> Result<Option<(Place, Found)>, SearchError> {
        let ledger = self.local.catalog.confirmed_ledger().await?;
        let source = source_named(ledger.snapshot(), &request.source)?.source.id;
        let present = ledger.file(source, file).await?;
        let current = match present.clone() {
            Some(entry) => self.around_in(request, &ledger, entry, started).await?,
            None => None,
        };
        if request.time.is_none()
            && request.raw.is_none()
            && request.gone != Some(true)
            && request.version.is_none()
            && request.alerted_in.is_none()
        {
            return Ok(current);
        }
        let (mut fitting, otherwise) = match current {
            Some(around) if !around.1.is_another => (vec![around], None),
            other => (Vec::new(), other),
        };
        let displaced = ledger.displaced(source, file).await?;
        let meant = request.version_among(displaced.iter().chain(&present));
        for entry in displaced {
            if request.time.is_some_and(|time| !entry.time().contains(time)) {
                continue;
            }
            let around = self.around_in(request, &ledger, entry, started).await?;
            // A version that was read in place has no lines left here, but may have under a rotated name.
            fitting.extend(around.filter(|(_, found)| !found.is_another && !found.sizes.is_empty()));
            if fitting.iter().any(|(place, _)| Some(place.file) == meant) {
                fitting.retain(|(place, _)| Some(place.file) == meant);
                break;
            }
            // The mark only breaks a tie, since a line may have gone, or come back, since it was shown.
            let is_as_marked = |(_, found): &(Place, Found)| request.gone == Some(found.is_gone);
            if fitting.iter().any(is_as_marked) {
                fitting.retain(is_as_marked);
            }
            fitting.truncate(2);
        }
        if let [(_, first), _] = &mut fitting[..] {
            let several = format!("several versions of `{file}` have such a line");
            if request.time.is_none() || request.raw.is_none() || request.gone.is_none() {
                return Err(SearchError::Invalid(format!(
                    "{several}; say which with `--time`, `--raw` and `--gone` or `--gone=false` \
                     (`time`, `raw` and `gone` in the API)"
                )));
            }
            // The request names no version, or one that has been indexed again since.
            if let Some(Event::Summary(summary)) = &mut first.last {
                summary.warnings.push(format!("These are the lines of one version, but {several}."));
            }
        }
        Ok(fitting.into_iter().next().or(otherwise))
    }

    /// None if this version has no such record.
    async fn around_in(
        &self,
        request: &ContextRequest,
        ledger: &Ledger,
        entry: FileEntry,
        started: Instant,
    ) -> Result<Option<(Place, Found)>, SearchError> {
        // What surrounds a title or a header is taken to be the start of its file.
        let record = if request.record >= FIRST_ASIDE { 1 } else { request.record };
        let FileOutcome::Indexed { records, time: whole_file, .. } = entry.outcome else { return Ok(None) };
        // What remains of a text counts only its own lines, but they keep their numbers.
        let may_be_rest = entry.facts.gone || entry.name() != entry.file.key;
        let (id, highest) = (entry.file.id, if may_be_rest { FIRST_ASIDE - 1 } else { records });
        if !(1..=highest).contains(&record) {
            return Ok(None);
        }
        let wanted = record.saturating_sub(request.before).max(1)..highest.min(record + request.after) + 1;
        let near = request
            .time
            .filter(|_| !may_be_rest)
            .map(|time| TimeRange { from: time.minus(NEAR), to: time.plus(NEAR) });
        // It is not among the lines that are given, so it must be asked for by itself.
        let mut is_another = false;
        if request.record >= FIRST_ASIDE && (request.time.is_some() || request.raw.is_some()) {
            let place = Place { snapshot: ledger.snapshot().clone(), file: id, time: TimeRange::ALL };
            let aside = request.record..request.record.saturating_add(1);
            let found = self.find(request, &place, aside, 0, started).await?;
            is_another = found.is_another || found.sizes.is_empty();
        }
        let mut around = None;
        for time in near.filter(|near| !near.covers(whole_file)).into_iter().chain([whole_file]) {
            let place =
                Place { snapshot: ledger.snapshot().clone(), file: id, time: time.intersect(whole_file) };
            let mut found = self.find(request, &place, wanted.clone(), PIECE_BYTES, started).await?;
            found.is_another |= is_another;
            let end = if record > records { wanted.end } else { wanted.end.min(records + 1) };
            let is_whole =
                found.sizes.iter().filter(|(number, _)| *number < end).count() as u64 == end - wanted.start;
            // The source's gaps are then of other files.
            if is_whole
                && entry.facts.cut_short.is_none()
                && let Some(Event::Summary(summary)) = &mut found.last
            {
                (summary.status, summary.uncovered) = (Status::Complete, Vec::new());
            }
            let is_complete =
                matches!(&found.last, Some(Event::Summary(it)) if it.status == Status::Complete);
            let has_line = found.sizes.iter().any(|(number, _)| *number == record);
            if may_be_rest
                && !is_whole
                && has_line
                && let Some(Event::Summary(summary)) = &mut found.last
            {
                summary
                    .warnings
                    .push("Neighbours that have moved on to another version or file are left out.".into());
            }
            // It has moved on, has passed its retention, or was collected under the search.
            let lacks_line =
                !has_line && (is_complete || may_be_rest && (record > records || !found.sizes.is_empty()));
            around = (!lacks_line).then_some((place, found));
            if is_whole {
                break;
            }
        }
        Ok(around)
    }

    /// By number and time, under the file's name and those that rotation may have given it.
    async fn fits_several_lines(
        &self,
        request: &ContextRequest,
        started: Instant,
    ) -> Result<bool, SearchError> {
        let Some(time) = request.time else { return Ok(false) };
        let records = request.record..request.record.saturating_add(1);
        let question = Question::context(&self.local, request, None, records, TimeRange::at(time));
        let (mut events, mut first) = (self.ask(question, started).await?, None);
        while let Some(event) = events.next().await {
            if let Event::Line(line) = event
                && is_rotation_of(&request.file, &line.file)
                && *first.get_or_insert_with(|| line.raw.clone()) != line.raw
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A rotated log keeps its folder, and each line its number and its time. In a rewritten one a line may have
    /// another number, and is then known only by its text.
    async fn line_now(
        &self,
        request: &ContextRequest,
        started: Instant,
    ) -> Result<Option<Line>, SearchError> {
        match self.line_among(request, request.record..request.record.saturating_add(1), started).await? {
            None if request.raw.is_some() => self.line_among(request, 1..FIRST_ASIDE, started).await,
            found => Ok(found),
        }
    }

    async fn line_among(
        &self,
        request: &ContextRequest,
        records: Range<u64>,
        started: Instant,
    ) -> Result<Option<Line>, SearchError> {
        let Some(time) = request.time else { return Ok(None) };
        let question = Question::context(&self.local, request, None, records, TimeRange::at(time));
        let mut events = self.ask(question, started).await?;
        let folder = |file: &str| file.rsplit_once('/').map(|(folder, _)| folder.to_owned());
        // Without its text, only the name tells it from a line that another log wrote in the same second.
        let is_kin = |line: &Line| match line.record == request.record {
            true => request.raw.is_some() || is_rotation_of(&request.file, &line.file),
            false => *line.file == *request.file || is_rotation_of(&request.file, &line.file),
        };
        let fits = |line: &Line| {
            request.describes(line) && folder(&line.file) == folder(&request.file) && is_kin(line)
        };
        let kinship = |line: &Line| {
            let alike = line.file.bytes().zip(request.file.bytes()).take_while(|(a, b)| a == b).count();
            (alike, Reverse(line.record.abs_diff(request.record)))
        };
        let mut closest: Option<Line> = None;
        while let Some(event) = events.next().await {
            let Event::Line(line) = event else { continue };
            match &closest {
                _ if !fits(&line) => {}
                Some(closest) if closest.raw != line.raw => return Ok(None),
                Some(closest) if kinship(closest) > kinship(&line) => {}
                _ => closest = Some(line),
            }
        }
        Ok(closest)
    }
}

fn held_by(memory: Reservation, lines: Vec<Line>) -> Events {
    let event = move |line| {
        let _until_the_last = &memory;
        Event::Line(line)
    };
    stream::iter(lines).map(event).boxed()
}

/// Runs of records that can be held at once, each with how many lines it has.
fn pieces(sizes: &[(u64, usize)]) -> Vec<(Range<u64>, usize)> {
    let (mut pieces, mut bytes) = (Vec::<(Range<u64>, usize)>::new(), 0);
    for &(record, size) in sizes {
        match pieces.last_mut().filter(|_| bytes + size <= PIECE_BYTES) {
            Some((records, count)) => (records.end, *count, bytes) = (record + 1, *count + 1, bytes + size),
            None => {
                pieces.push((record..record + 1, 1));
                bytes = size;
            }
        }
    }
    pieces
}

fn line_bytes(line: &Line) -> usize {
    let fields: usize = line.fields.iter().flatten().map(member_bytes).sum();
    size_of::<Line>() + line.raw.len() + line.raw_base64.as_ref().map_or(0, String::len) + fields
}

fn member_bytes((name, value): (&String, &Value)) -> usize {
    size_of::<String>() + name.len() + value_bytes(value)
}

/// About what it takes in memory.
pub fn value_bytes(value: &Value) -> usize {
    let within = match value {
        Value::String(text) => text.len(),
        Value::Array(items) => items.iter().map(value_bytes).sum(),
        Value::Object(members) => members.iter().map(member_bytes).sum(),
        _ => 0,
    };
    size_of::<Value>() + within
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

impl ContextRequest {
    /// A version has the batches of those before it too, so the earliest that has the alert's is the one that raised it.
    fn version_among<'a>(&self, entries: impl Iterator<Item = &'a FileEntry>) -> Option<FileId> {
        let is_named = |entry: &&FileEntry| {
            self.version.as_ref().is_some_and(|it| *it == version_name(entry.file.id))
                || self.alerted_in.is_some_and(|batch| entry.alerts.contains(&batch))
        };
        entries
            .filter(is_named)
            .min_by_key(|it| (it.alerts.len(), it.file.version.modified))
            .map(|it| it.file.id)
    }

    /// Whether it stands in the place of the line that was asked for.
    fn is_another(&self, line: &Line) -> bool {
        line.record == self.record && !self.describes(line)
    }

    fn describes(&self, line: &Line) -> bool {
        match &self.raw {
            Some(raw) => *raw == line.raw,
            None if self.gone == Some(true) && !line.gone && *line.file == *self.file => false,
            // A guessed time is its file's. Once that differs, nothing tells a log that has grown from a new one.
            None => self.time.is_none_or(|time| time == line.time),
        }
    }
}
