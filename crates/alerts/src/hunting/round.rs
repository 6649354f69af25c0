//! Hunts up to 100,000 entries: counts their old lines, records those of the entries that have few, and sums up the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use spoor_catalog::{Command, CommitError, FileEntry, Ledger, Refusal, Snapshot};
use spoor_lists::{
    Entry, Hunt, HuntError, List, OldLine, Progress, Sightings, SummedUp, next_version, version_in,
};
use spoor_model::{ObjectKind, Source, TimeRange, Timestamp};
use spoor_rules::RuleSet;

use super::flood::StillFound;
use super::recording::{Holder, Recording, holder_of, push};
use super::schedule::{Shortfall, Task};
use super::{Hunter, MOST_FLOODS, flood};
use crate::batch::{BatchWriter, Flood, Listing, rule_hash};
use crate::error::{AlertsError, Result};
use crate::list_fence;
use crate::retention::retention_days;

const LINES_AT_ONCE: u64 = 100_000;
const LINE_BYTES_AT_ONCE: usize = 128 << 20;
/// About 25 minutes, after which a count that lacks some lines is better than none.
const TRIES_FOR_AN_EXACT_COUNT: u32 = 9;

pub(super) struct Round<'a> {
    hunter: Hunter<'a>,
    list: &'a List,
    /// For the list's exceptions.
    rules: RuleSet,
    progress: Progress,
    task: &'a Task,
    left: Shortfall,
    /// Another node has changed the progress, or the list has been removed.
    is_overtaken: bool,
}

struct CountedFlood<'a> {
    entry: &'a Entry,
    flood: Flood,
    time: TimeRange,
    sources: Vec<Arc<Source>>,
}

impl<'a> Round<'a> {
    pub fn new(
        hunter: Hunter<'a>,
        (list, rules): (&'a List, RuleSet),
        progress: Progress,
        task: &'a Task,
    ) -> Self {
        Self { hunter, list, rules, progress, task, left: Shortfall::default(), is_overtaken: false }
    }

    pub fn into_shortfall(self) -> Shortfall {
        self.left
    }

    /// Takes entries in order of rank, once the fence has passed them. Gives the progress as it is stored by now, or
    /// None if the round was overtaken.
    pub async fn run(&mut self, entries: &[Entry]) -> Result<Option<Progress>> {
        let (mut floods, others): (Vec<&Entry>, Vec<_>) =
            entries.iter().partition(|entry| self.progress.floods.contains_key(&entry.rank().id));
        let snapshot = self.hunter.backend.catalog.confirmed().await?;
        let counts = self.count(&others, self.task.time, &snapshot, u64::MAX).await?;
        let seen = others.into_iter().zip(counts).filter_map(|(entry, it)| Some((entry, it?.lines)));
        let seen = Vec::from_iter(seen.filter(|(_, lines)| *lines > 0));
        let mut new_floods = Vec::new();
        for of_one_update in seen.chunk_by(|(a, _), (b, _)| a.added == b.added) {
            let few = self.without_floods(of_one_update, &mut new_floods).await?;
            self.record(&few, &mut new_floods).await?;
        }
        floods.extend(self.mark(new_floods).await?);
        floods.retain(|entry| self.progress.floods[&entry.rank().id].revision < entry.added.revision);
        floods.sort_by_key(|entry| entry.added);
        for of_one_update in floods.chunk_by(|a, b| a.added == b.added) {
            if !self.is_overtaken {
                self.sum_up(of_one_update).await?;
            }
        }
        Ok((!self.is_overtaken).then(|| self.progress.clone()))
    }

    fn hunt(&self, entries: &[&Entry], time: TimeRange, snapshot: &Arc<Snapshot>) -> Hunt {
        let from = entries.iter().map(|entry| self.list.since(entry.added)).min().unwrap_or(Timestamp::MAX);
        let rule = self.list.rule();
        Hunt {
            list: self.list.name.clone(),
            targets: entries.iter().map(|entry| entry.listed.target.clone()).collect(),
            sources: (snapshot.sources().map(|it| &it.source).filter(|it| self.list.reads(it)))
                .map(|source| (source.id, self.rules.filters_of_list(&rule.id, source)))
                .collect(),
            time: time.intersect(TimeRange { from, ..TimeRange::ALL }),
            snapshot: snapshot.clone(),
            max_scan_bytes: self.list.settings.max_scan_bytes,
        }
    }

    /// None for an entry that alone would read too much. Those are found by halving, so that they hold up no other.
    async fn count(
        &mut self,
        entries: &[&Entry],
        time: TimeRange,
        snapshot: &Arc<Snapshot>,
        exact_above: u64,
    ) -> Result<Vec<Option<Sightings>>> {
        let _pin = self.hunter.backend.catalog.pin(snapshot);
        let (mut counts, mut waiting) = (Vec::new(), vec![entries]);
        while let Some(some) = waiting.pop().filter(|some| !some.is_empty()) {
            match self.hunter.old_lines.count(self.hunt(some, time, snapshot), exact_above).await {
                Ok(found) => {
                    counts.extend(found.items);
                    self.left.add_unread(found.unread);
                }
                Err(HuntError::OverScanLimit) if some.len() == 1 => counts.push(None),
                Err(HuntError::OverScanLimit) => {
                    waiting.extend([&some[some.len() / 2..], &some[..some.len() / 2]])
                }
                Err(error) => return Err(failure(error)),
            }
        }
        let costly =
            Vec::from_iter(entries.iter().zip(&counts).filter(|(_, it)| it.is_none()).map(|(it, _)| *it));
        self.leave(&costly, &HuntError::OverScanLimit.to_string());
        Ok(counts)
    }

    fn leave(&mut self, entries: &[&Entry], reason: &str) {
        if let [first, others @ ..] = entries {
            let text: String = first.listed.text.chars().take(100).collect();
            let more = if others.is_empty() {
                String::new()
            } else {
                format!(", like {} more entries,", others.len())
            };
            self.left.too_costly.get_or_insert(format!("`{text}`{more} was not hunted: {reason}"));
        }
    }

    /// The first count may have covered more time than these entries', and lines that have alerted live.
    async fn without_floods<'e>(
        &mut self,
        seen: &[(&'e Entry, u64)],
        floods: &mut Vec<&'e Entry>,
    ) -> Result<Vec<(&'e Entry, u64)>> {
        let (backend, most) = (self.hunter.backend, self.hunter.limits.flood_lines);
        let (mut few, many): (Vec<_>, Vec<_>) = seen.iter().copied().partition(|(_, lines)| *lines <= most);
        let (many, ledger) =
            (Vec::from_iter(many.into_iter().map(|(entry, _)| entry)), backend.catalog.ledger());
        let counts = self.count(&many, self.task.time, ledger.snapshot(), most).await?;
        let alerted = flood::alerted(backend, &ledger, self.list, &many).await?;
        for ((entry, count), alerted) in many.into_iter().zip(counts).zip(alerted) {
            match count {
                Some(count)
                    if count.lines > alerted.len() as u64 + most
                        && !self.had_alerted(entry, count.lines).await? =>
                {
                    floods.push(entry)
                }
                count => few.extend(count.map(|count| (entry, count.lines))),
            }
        }
        Ok(few)
    }

    /// Whether all but a few of its lines have had alerts that have expired. Only their files' histories tell.
    async fn had_alerted(&self, entry: &Entry, lines: u64) -> Result<bool> {
        let (Hunter { backend, old_lines, limits, .. }, entries) = (self.hunter, &[entry][..]);
        let snapshot = backend.catalog.latest();
        if lines > LINES_AT_ONCE || retention_days(&snapshot)?.is_none() {
            return Ok(false);
        }
        match old_lines.lines(self.hunt(entries, self.task.time, &snapshot), LINE_BYTES_AT_ONCE).await {
            Ok(found) if found.unread.is_none() => {
                let recording = Recording { backend, list: self.list, progress: &self.progress, entries };
                Ok(recording.count(found.items).await? <= limits.flood_lines)
            }
            Err(error @ HuntError::Failed(_)) => Err(failure(error)),
            _ => Ok(false),
        }
    }

    /// Each search takes all of an entry's lines, since equal lines of a file must be seen together.
    async fn record<'e>(&mut self, seen: &[(&'e Entry, u64)], floods: &mut Vec<&'e Entry>) -> Result<()> {
        let Hunter { backend, old_lines, .. } = self.hunter;
        let mut waiting = vec![seen];
        while let Some(some) = waiting.pop().filter(|some| !some.is_empty()) {
            let entries = Vec::from_iter(some.iter().map(|(entry, _)| *entry));
            let found = match some.iter().map(|(_, lines)| lines).sum::<u64>() {
                lines if lines > LINES_AT_ONCE && some.len() > 1 => Err(HuntError::TooManyLines),
                _ => {
                    let hunt = self.hunt(&entries, self.task.time, &backend.catalog.latest());
                    old_lines.lines(hunt, LINE_BYTES_AT_ONCE).await
                }
            };
            match found {
                Ok(found) => {
                    let (list, progress, entries) = (self.list, &self.progress, &entries[..]);
                    let unread = Recording { backend, list, progress, entries }.record(found.items).await?;
                    found.unread.into_iter().chain(unread).for_each(|it| self.left.add_unread(Some(it)));
                }
                Err(error @ HuntError::Failed(_)) => return Err(failure(error)),
                Err(_) if some.len() > 1 => {
                    waiting.extend([&some[some.len() / 2..], &some[..some.len() / 2]])
                }
                Err(HuntError::TooManyLines) => floods.extend(entries),
                Err(error @ HuntError::OverScanLimit) => self.leave(&entries, &error.to_string()),
            }
        }
        Ok(())
    }

    /// Tells indexing to leave their old lines alone. Gives those that there was room for.
    async fn mark<'e>(&mut self, mut entries: Vec<&'e Entry>) -> Result<Vec<&'e Entry>> {
        if !entries.is_empty() && self.progress.floods.len() + entries.len() > MOST_FLOODS {
            let marked = BTreeSet::from_iter(self.progress.floods.keys().copied());
            let listed = self.hunter.rules.lists().still_listed(self.list, &marked).await?;
            self.progress.floods.retain(|id, _| listed.contains(id));
            let beyond = entries.split_off((MOST_FLOODS - listed.len()).min(entries.len()));
            self.leave(&beyond, &format!("the list has {MOST_FLOODS} entries with a flood of lines already"));
        }
        self.progress.floods.extend(entries.iter().map(|entry| (entry.rank().id, SummedUp::default())));
        if !entries.is_empty() {
            let registers = vec![next_version(&self.hunter.backend.catalog.latest())];
            self.commit(self.progress.clone(), Command::Transact { registers, alerts: Vec::new() }).await?;
        }
        Ok(entries)
    }

    /// Records one alert for each, on one of its lines.
    async fn sum_up(&mut self, entries: &[&Entry]) -> Result<()> {
        let Hunter { backend, old_lines, .. } = self.hunter;
        // Until then, a job that does not know of the marks could alert on a line that has been counted.
        list_fence::raise(backend, version_in(&backend.catalog.latest()), self.hunter.limits.patience)
            .await?;
        let (ledger, earlier) = (backend.catalog.ledger(), self.left.unread.take());
        let snapshot = ledger.snapshot();
        let _pin = backend.catalog.pin(snapshot);
        let counts = self.count(entries, TimeRange::ALL, snapshot, 0).await?;
        let partial = self.left.unread.is_some();
        self.left.add_unread(earlier);
        if partial && self.task.tries < TRIES_FOR_AN_EXACT_COUNT {
            return Ok(());
        }
        let alerted = flood::alerted(backend, &ledger, self.list, entries).await?;
        let mut floods = Vec::new();
        for ((entry, count), alerted) in entries.iter().zip(counts).zip(alerted) {
            let Some(Sightings { lines, time, sources }) = count else { continue };
            let hunt = self.hunt(&[entry], TimeRange::ALL, snapshot);
            let found = flood::still_found(old_lines, &hunt, alerted, LINE_BYTES_AT_ONCE).await;
            let StillFound { lines: alerted, is_unsure, unread } = found.map_err(failure)?;
            if !partial && unread.is_some() {
                self.left.add_unread(unread);
                continue;
            }
            let (count, last_seen) = (lines.saturating_sub(alerted), Timestamp(time.to.0.saturating_sub(1)));
            let flood =
                Flood { count, alerted, first_seen: time.from, last_seen, partial: partial || is_unsure };
            let sources =
                sources.iter().filter_map(|id| Some(snapshot.source(*id)?.source.clone())).collect();
            floods.push(CountedFlood { entry, flood, time, sources });
        }
        // A count takes long, and a log that is being written has a new version by then. Only its line is sought again.
        let mut waiting = vec![&floods[..]];
        while let Some(some) = waiting.pop().filter(|_| !self.is_overtaken) {
            if !self.record_floods(some).await? {
                let (first, second) = some.split_at(some.len() / 2);
                waiting.extend([second, first].into_iter().filter(|it| !it.is_empty()));
            }
        }
        Ok(())
    }

    /// False if the file of one of their lines has changed meanwhile.
    async fn record_floods(&mut self, floods: &[CountedFlood<'_>]) -> Result<bool> {
        let (backend, ledger) = (self.hunter.backend, self.hunter.backend.catalog.ledger());
        let (snapshot, rule, object) = (ledger.snapshot(), Arc::new(self.list.rule()), backend.new_object());
        let _pin = backend.catalog.pin(snapshot);
        let (mut writer, mut files, mut progress) =
            (BatchWriter::in_format(backend.catalog.format()), BTreeMap::new(), self.progress.clone());
        for &CountedFlood { entry, flood, time, ref sources } in floods {
            let (id, count) = (entry.rank().id, flood.count);
            let earlier = progress.floods[&id];
            // As when it is hunted further back, and nothing older is found.
            let is_repeat = (earlier.count, earlier.first_seen) == (count, time.from);
            if count > 0 && !is_repeat {
                let (line, unread) = self.a_line_of(entry, time, &ledger).await?;
                if line.is_none() && (unread.is_none() || self.task.tries < TRIES_FOR_AN_EXACT_COUNT) {
                    self.left
                        .add_unread(unread.or(Some((time, "a line that was counted was not found".into()))));
                    continue;
                }
                let names = sources.iter().map(|it| it.name.clone()).collect();
                let time_guessed = line.as_ref().is_some_and(|(line, _)| line.time_guessed);
                let listing =
                    Listing { flood: Some((flood, names)), ..Listing::new(entry, id, time_guessed) };
                if let Some((line, file)) = line {
                    push(&mut writer, snapshot, (self.list, &rule), (listing, true), (&file, &line));
                    files.insert(file.file.id, file.as_hunted(object));
                } else if let Some(source) = sources.first() {
                    writer.push_flood_without_line(listing, (self.list, &rule), source, flood.last_seen);
                }
            }
            progress
                .floods
                .insert(id, SummedUp { revision: entry.added.revision, count, first_seen: time.from });
        }
        let mut commands = Vec::new();
        if let Some(batch) = writer.finish(object) {
            let mut numbering = self.hunter.rules.numbering();
            let batch = numbering.number(batch).await?;
            backend.upload(ObjectKind::Alerts, batch.meta.object, batch.bytes).await?;
            let (files, rule) = (files.into_values().collect(), rule_hash(&rule.id));
            commands.extend(
                [Command::RecordHunt { files, alerts: vec![batch.meta], rule }]
                    .into_iter()
                    .chain(numbering.command()),
            );
        }
        self.commit(progress, Command::Together(commands)).await
    }

    /// The newest that can be read, with its file. Also gives what could not be.
    async fn a_line_of(
        &self,
        entry: &Entry,
        time: TimeRange,
        ledger: &Ledger,
    ) -> Result<(Option<(OldLine, Box<FileEntry>)>, Option<(TimeRange, String)>)> {
        let mut unread = None;
        // The index has counted lines whose files may be gone.
        for time in [TimeRange::at(Timestamp(time.to.0 - 1)), time] {
            let hunt = self.hunt(&[entry], time, ledger.snapshot());
            let found = self.hunter.old_lines.a_line(hunt).await.map_err(failure)?;
            if let Some(line) = found.items.into_iter().next()
                && let Holder::File(file) = holder_of(ledger, &line).await?
            {
                return Ok((Some((line, file)), None));
            }
            unread = found.unread;
        }
        Ok((None, unread))
    }

    /// False if it was refused for its files. After any other refusal the round starts again.
    async fn commit(&mut self, mut progress: Progress, command: Command) -> Result<bool> {
        let store = Command::Transact { registers: vec![progress.store()], alerts: Vec::new() };
        match self.hunter.backend.catalog.commit(Command::Together(vec![store, command])).await {
            Ok(committed) => {
                progress.stored_by(committed.seq);
                self.progress = progress;
            }
            Err(CommitError::Refused(Refusal::FilesChanged(_) | Refusal::AlertedMeanwhile)) => {
                return Ok(false);
            }
            Err(CommitError::Refused(refusal)) if !matches!(refusal, Refusal::Invalid(_)) => {
                self.is_overtaken = true
            }
            Err(error) => return Err(error.into()),
        }
        Ok(true)
    }
}

fn failure(error: HuntError) -> AlertsError {
    AlertsError::Unavailable(format!("a list cannot be hunted: {error}"))
}
