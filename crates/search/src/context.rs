//! The lines around a line, wherever its log has been rotated to since.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use spoor_catalog::{FileEntry, FileOutcome, Ledger, Snapshot, SourceState};
use spoor_model::rotation::follows;
use spoor_model::{FIRST_ASIDE, FileId, TimeRange, Timestamp};
use spoor_rules::{alert_id, in_generation};
use tokio::time::Instant;

use crate::coordinator::{Question, source_named};
use crate::{
    ContextRequest, Event, Events, Line, Reservation, SearchError, Searcher, Status, Uncovered, VersionChoice,
};

const MOST_LINES: u64 = 1_000;
/// A line's neighbours are looked for this near its time first.
const NEAR: Duration = Duration::from_secs(600);
/// A search gives lines by their times, so they are held to be put in order. More than this are fetched in pieces.
const PIECE_BYTES: usize = 16 << 20;

/// Where a line's neighbours are looked for.
struct FileScope {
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

/// What a request says of a version that has a fitting line. It only breaks a tie, since a line may have gone, come back or
/// been rotated since it was shown.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Preference {
    #[default]
    None,
    IsAsMarked,
    RaisedTheAlert,
}

/// A version that may have the line and cannot be asked, since it was dismissed or is unreadable.
struct UnreadVersion {
    preference: Preference,
    /// If it is that of a version which can be read, so are its lines.
    digest: Option<u64>,
}

impl UnreadVersion {
    fn of(request: &ContextRequest, entry: &FileEntry) -> Self {
        Self { preference: request.preference_for(entry, entry.facts.gone), digest: entry.facts.digest }
    }

    /// One under another name, of which nothing more is known.
    fn rotated(request: &ContextRequest) -> Self {
        let preference = if request.gone == Some(true) { Preference::IsAsMarked } else { Preference::None };
        Self { preference, digest: None }
    }
}

/// The versions that fit a request best.
#[derive(Default)]
struct Fitting {
    preference: Preference,
    choices: Vec<VersionChoice>,
    first: Option<(FileScope, Found)>,
    /// Of the first.
    digest: Option<u64>,
}

impl Fitting {
    fn add(&mut self, request: &ContextRequest, entry: &FileEntry, around: (FileScope, Found)) {
        let gone = if around.1.sizes.is_empty() { entry.facts.gone } else { around.1.is_gone };
        let preference = request.preference_for(entry, gone);
        match preference.cmp(&self.preference) {
            Ordering::Less => return,
            Ordering::Equal => {}
            Ordering::Greater => *self = Self { preference, ..Self::default() },
        }
        let (file, modified) = (entry.name().to_owned(), entry.file.version.modified);
        self.choices.push(VersionChoice { version: version_of(entry), file, gone, modified });
        if self.first.is_none() {
            (self.first, self.digest) = (Some(around), entry.facts.digest);
        }
    }

    fn the_only_one(mut self, unread: &[UnreadVersion]) -> Result<Option<(FileScope, Found)>, SearchError> {
        self.choices.sort_by_key(|it| Reverse(it.modified));
        let may_be_meant = |it: &UnreadVersion| {
            it.preference >= self.preference && (it.digest.is_none() || it.digest != self.digest)
        };
        let has_lines = self.first.as_ref().is_some_and(|(_, found)| !found.sizes.is_empty());
        if self.choices.len() > 1 {
            Err(SearchError::SeveralVersions(self.choices))
        } else if has_lines && unread.iter().any(may_be_meant) {
            Err(SearchError::UnreadVersion(self.choices))
        } else {
            Ok(self.first)
        }
    }
}

fn version_of(entry: &FileEntry) -> String {
    format!("{:016x}", entry.stream_id())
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
        let mut unread = Vec::new();
        let mut around = self.around(&request, &request.file, &mut unread, started).await?;
        if around.as_ref().is_none_or(|(_, found)| found.is_another) {
            around = match self.line_now(&request, started).await? {
                Some(line) => {
                    request.record = line.record;
                    // A line under another name or number is no likelier than one that may be where it was asked for.
                    unread
                        .iter_mut()
                        .for_each(|it| it.preference = it.preference.max(Preference::IsAsMarked));
                    self.around(&request, &line.file, &mut unread, started).await?
                }
                None if around.is_some() => return Err(SearchError::LineGone(request.file)),
                None => None,
            };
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
        place: &FileScope,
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
    /// Those that cannot be asked are added to `unread`.
    async fn around(
        &self,
        request: &ContextRequest,
        file: &str,
        unread: &mut Vec<UnreadVersion>,
        started: Instant,
    ) -> Result<Option<(FileScope, Found)>, SearchError> {
        let ledger = self.local.catalog.confirmed_ledger().await?;
        let state = source_named(ledger.snapshot(), &request.source)?;
        let source = state.source.id;
        let current = ledger.file(source, file).await?;
        let mut otherwise = match &current {
            Some(entry) => self.around_in(request, &ledger, entry, started).await?,
            None => None,
        };
        let ContextRequest { time, raw, gone, version, .. } = request;
        if time.is_none() && raw.is_none() && version.is_none() && *gone != Some(true) {
            return Ok(otherwise);
        }
        let mut fitting = Fitting::default();
        if let Some((entry, around)) = current.as_ref().zip(otherwise.take_if(|it| !it.1.is_another)) {
            fitting.add(request, entry, around);
        }
        let mut others = ledger.displaced(source, file).await?;
        let from = time.unwrap_or(Timestamp::MIN);
        let mut lost = ledger.dismissed_since(source, file, from);
        // Most keys have only ever had one text.
        if current.is_none_or(|it| it.facts.generation > 0 || it.facts.stream.is_none()) {
            others.extend(self.rotated_from(request, &ledger, file, unread, started).await?);
            lost = lost.chain(ledger.gone_since(source, file, from)).boxed();
        }
        while let Some(entry) = lost.try_next().await? {
            if entry.is_gap() && (entry.name() == file || may_have_had_name(&entry, file)) {
                others.push(entry);
            }
        }
        for entry in others.iter().filter(|it| time.is_none_or(|time| it.time().contains(time))) {
            match self.around_in(request, &ledger, entry, started).await? {
                Some((_, found)) if found.is_another => {}
                Some(around) if !around.1.sizes.is_empty() => fitting.add(request, entry, around),
                Some((_, found)) if found.last.as_ref().is_none_or(|last| has_unread(last, state)) => {
                    unread.push(UnreadVersion::of(request, entry))
                }
                None if entry.is_gap() => unread.push(UnreadVersion::of(request, entry)),
                _ => {}
            }
        }
        Ok(fitting.the_only_one(if version.is_some() { &[] } else { unread })?.or(otherwise))
    }

    /// The texts that may once have had this name, under other names that have a line of the request's number and time.
    async fn rotated_from(
        &self,
        request: &ContextRequest,
        ledger: &Ledger,
        file: &str,
        unread: &mut Vec<UnreadVersion>,
        started: Instant,
    ) -> Result<Vec<FileEntry>, SearchError> {
        let Some(time) = request.time else { return Ok(Vec::new()) };
        let records = request.record..request.record.saturating_add(1);
        let mut question = Question::context(&self.local, request, None, records, TimeRange::at(time));
        question.snapshot = Some(ledger.snapshot().clone());
        let state = source_named(ledger.snapshot(), &request.source)?;
        let (mut events, mut names) = (self.ask(question, started).await?, BTreeSet::new());
        while let Some(event) = events.next().await {
            match event {
                Event::Line(line) if *line.file != *file => drop(names.insert(line.file)),
                Event::Error { error } => return Err(SearchError::Unavailable(error)),
                last if has_unread(&last, state) => unread.push(UnreadVersion::rotated(request)),
                _ => {}
            }
        }
        let had_the_name = |entry: &FileEntry| may_have_had_name(entry, file);
        let (source, mut entries) = (state.source.id, Vec::new());
        for name in names {
            let versions = ledger.displaced(source, &name).await?;
            entries
                .extend(ledger.file(source, &name).await?.into_iter().chain(versions).filter(had_the_name));
        }
        Ok(entries)
    }

    /// None if this version has no such record, or another was asked for.
    async fn around_in(
        &self,
        request: &ContextRequest,
        ledger: &Ledger,
        entry: &FileEntry,
        started: Instant,
    ) -> Result<Option<(FileScope, Found)>, SearchError> {
        if request.version.as_ref().is_some_and(|it| *it != version_of(entry)) {
            return Ok(None);
        }
        // What surrounds a title or a header is taken to be the start of its file.
        let record = if request.record >= FIRST_ASIDE { 1 } else { request.record };
        let (id, records, whole_file) = match entry.outcome {
            FileOutcome::Indexed { records, time, .. } if (1..=records).contains(&record) => {
                (entry.id_of_blocks(), records, time)
            }
            _ => return Ok(None),
        };
        let wanted = record.saturating_sub(request.before).max(1)..records.min(record + request.after) + 1;
        let near = request.time.map(|time| TimeRange { from: time.minus(NEAR), to: time.plus(NEAR) });
        let mut around = None;
        for time in near.filter(|near| !near.covers(whole_file)).into_iter().chain([whole_file]) {
            let place =
                FileScope { snapshot: ledger.snapshot().clone(), file: id, time: time.intersect(whole_file) };
            let mut found = self.find(request, &place, wanted.clone(), PIECE_BYTES, started).await?;
            let is_whole = found.sizes.len() as u64 == wanted.end - wanted.start;
            // The source's gaps are then of other files.
            if is_whole
                && entry.facts.cut_short.is_none()
                && let Some(Event::Summary(summary)) = &mut found.last
            {
                (summary.status, summary.uncovered) = (Status::Complete, Vec::new());
            }
            around = Some((place, found));
            if is_whole {
                break;
            }
        }
        // It has passed its retention, or was collected under the search.
        let is_gone = |found: &Found| matches!(&found.last, Some(Event::Summary(it)) if it.status == Status::Complete && it.lines == 0);
        Ok(around.filter(|(_, found)| !is_gone(found)))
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

fn may_have_had_name(entry: &FileEntry, file: &str) -> bool {
    let (name, first) = (entry.name(), entry.facts.stream.as_ref().and_then(|it| it.first_name.as_deref()));
    let is_kin = folder(name) == folder(file) && is_rotation_of(file, name);
    first == Some(file) || (is_kin && (first.is_some() || follows(name, file)))
}

/// Whether a search ended without some blocks that it wanted. The gaps of the whole source do not tell.
fn has_unread(last: &Event, source: &SourceState) -> bool {
    let Event::Summary(summary) = last else { return matches!(last, Event::Error { .. }) };
    let failed_files = source.gap().map(|(_, reason)| reason).unwrap_or_default();
    let of_source = [&failed_files, Uncovered::EXPIRED, Uncovered::RESTORING, Uncovered::DIVIDING];
    summary.uncovered.iter().any(|gap| !of_source.contains(&gap.reason.as_str()))
}

fn folder(file: &str) -> Option<&str> {
    file.rsplit_once('/').map(|(folder, _)| folder)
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
    fn preference_for(&self, entry: &FileEntry, is_gone: bool) -> Preference {
        let has_name = entry.name() == self.file;
        let has_raised = self.alert.as_ref().zip(self.raw.as_ref()).is_some_and(|(alert, raw)| {
            let id = alert_id(&alert.rule, entry.file.source, &self.file, self.record, raw.as_bytes());
            in_generation(id, entry.facts.generation).to_string() == alert.id
        });
        if has_name && has_raised {
            Preference::RaisedTheAlert
        } else if self.gone == Some(is_gone) && (has_name || is_gone) {
            Preference::IsAsMarked
        } else {
            Preference::None
        }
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
