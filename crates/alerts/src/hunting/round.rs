//! Hunts up to 100,000 entries: counts their old lines, records those of the entries that have few, and sums up the others.

use std::collections::BTreeSet;
use std::sync::Arc;

use spoor_catalog::{RegisterUpdate, Snapshot};
use spoor_lists::{Entry, Hunt, HuntError, List, Progress, Sightings, next_version, version_in};
use spoor_model::{AlertBatchMeta, ObjectKind, TimeRange, Timestamp};

use super::flood::StillFound;
use super::recording::Recording;
use super::schedule::{Shortfall, Task};
use super::{Hunter, flood};
use crate::batch::{BatchWriter, Flood, ListMatch, Listing};
use crate::error::{AlertsError, Result};
use crate::list_fence;

const LINES_AT_ONCE: u64 = 100_000;
const LINE_BYTES_AT_ONCE: usize = 128 << 20;
/// Every node holds them, in the list's progress.
const MOST_FLOODS: usize = 10_000;
/// About 25 minutes, after which a count that lacks some lines is better than none.
const TRIES_FOR_AN_EXACT_COUNT: u32 = 9;

pub(super) struct Round<'a> {
    hunter: Hunter<'a>,
    list: &'a List,
    progress: Progress,
    task: &'a Task,
    left: Shortfall,
    /// Another node has changed the progress, or the list has been removed.
    is_overtaken: bool,
}

impl<'a> Round<'a> {
    pub fn new(hunter: Hunter<'a>, list: &'a List, progress: Progress, task: &'a Task) -> Self {
        Self { hunter, list, progress, task, left: Shortfall::default(), is_overtaken: false }
    }

    pub fn into_shortfall(self) -> Shortfall {
        self.left
    }

    /// Takes entries in order of rank, once the fence has passed them. Gives the progress as it is stored by now, or
    /// None if the round was overtaken.
    pub async fn run(&mut self, entries: &[Entry]) -> Result<Option<Progress>> {
        let (mut floods, others): (Vec<&Entry>, Vec<_>) =
            entries.iter().partition(|entry| self.progress.floods.contains_key(&entry.rank()));
        let snapshot = self.hunter.backend.catalog.confirmed().await?;
        let counts = self.count(&others, self.task.time, &snapshot).await?;
        let seen = others.into_iter().zip(counts).filter_map(|(entry, it)| Some((entry, it?.lines)));
        let seen = Vec::from_iter(seen.filter(|(_, lines)| *lines > 0));
        let mut new_floods = Vec::new();
        for of_one_update in seen.chunk_by(|(a, _), (b, _)| a.added == b.added) {
            let few = self.without_floods(of_one_update, &mut new_floods).await?;
            self.record(&few, &mut new_floods).await?;
        }
        floods.extend(self.mark(new_floods).await?);
        floods.retain(|entry| self.progress.floods.get(&entry.rank()) == Some(&false));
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
        Hunt {
            list: self.list.name.clone(),
            targets: entries.iter().map(|entry| entry.listed.target.clone()).collect(),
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
    ) -> Result<Vec<Option<Sightings>>> {
        let _pin = self.hunter.backend.catalog.pin(snapshot);
        let (mut counts, mut waiting) = (Vec::new(), vec![entries]);
        while let Some(some) = waiting.pop().filter(|some| !some.is_empty()) {
            match self.hunter.old_lines.count(self.hunt(some, time, snapshot)).await {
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
        let counts = self.count(&many, self.task.time, ledger.snapshot()).await?;
        let alerted = flood::alerted(backend, &ledger, self.list, &many).await?;
        for ((entry, count), alerted) in many.into_iter().zip(counts).zip(alerted) {
            match count {
                Some(count) if count.lines > alerted.len() as u64 + most => floods.push(entry),
                count => few.extend(count.map(|count| (entry, count.lines))),
            }
        }
        Ok(few)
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
                    let (rule, progress, entries) = (self.list.rule().into(), &self.progress, &entries[..]);
                    let unread = Recording { backend, rule, progress, entries }.record(found.items).await?;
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
            let listed = self.hunter.lists.still_listed(self.list, &marked).await?;
            self.progress.floods.retain(|rank, _| listed.contains(rank));
            let beyond = entries.split_off((MOST_FLOODS - listed.len()).min(entries.len()));
            self.leave(&beyond, &format!("the list has {MOST_FLOODS} entries with a flood of lines already"));
        }
        self.progress.floods.extend(entries.iter().map(|entry| (entry.rank(), false)));
        if !entries.is_empty() {
            self.commit(vec![next_version(&self.hunter.backend.catalog.latest())], Vec::new()).await?;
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
        let (snapshot, rule) = (ledger.snapshot(), Arc::new(self.list.rule()));
        let _pin = backend.catalog.pin(snapshot);
        let counts = self.count(entries, TimeRange::ALL, snapshot).await?;
        let partial = self.left.unread.is_some();
        self.left.add_unread(earlier);
        if partial && self.task.tries < TRIES_FOR_AN_EXACT_COUNT {
            return Ok(());
        }
        let (alerted, mut writer) =
            (flood::alerted(backend, &ledger, self.list, entries).await?, BatchWriter::default());
        for ((entry, count), alerted) in entries.iter().zip(counts).zip(alerted) {
            let Some(Sightings { lines, time, sources }) = count else { continue };
            let hunt = self.hunt(&[entry], TimeRange::ALL, snapshot);
            let found = flood::still_found(old_lines, &hunt, alerted, LINE_BYTES_AT_ONCE).await;
            let StillFound { lines: alerted, is_unsure, unread } = found.map_err(failure)?;
            if !partial && unread.is_some() {
                self.left.add_unread(unread);
                continue;
            }
            if lines > alerted {
                let last_seen = Timestamp(time.to.0 - 1);
                let hunt = self.hunt(&[entry], TimeRange::at(last_seen), snapshot);
                let found = old_lines.a_line(hunt).await.map_err(failure)?;
                let Some((line, state)) =
                    found.items.first().and_then(|it| Some((it, snapshot.source(it.file.source)?)))
                else {
                    self.left.add_unread(
                        found.unread.or(Some((time, "a line that was counted was not found".into()))),
                    );
                    continue;
                };
                let names =
                    sources.iter().filter_map(|id| Some(snapshot.source(*id)?.source.name.clone())).collect();
                let flood = Flood {
                    count: lines - alerted,
                    alerted,
                    first_seen: time.from,
                    last_seen,
                    partial: partial || is_unsure,
                };
                writer.push_listed(ListMatch {
                    rule: rule.clone(),
                    listing: Listing {
                        flood: Some((flood, names)),
                        ..Listing::new(entry, entry.rank().id, line.time_guessed)
                    },
                    source: state.source.clone(),
                    file: line.file.clone(),
                    generation: entry.added.revision as u32,
                    record: line.record,
                    time: line.time,
                    historical: true,
                    alerts: true,
                    raw: line.raw.clone(),
                });
            }
            self.progress.floods.insert(entry.rank(), true);
        }
        let batch = writer.finish(backend.new_object());
        if let Some(batch) = &batch {
            backend.upload(ObjectKind::Alerts, batch.meta.object, batch.bytes.clone()).await?;
        }
        self.commit(Vec::new(), Vec::from_iter(batch.map(|batch| batch.meta))).await
    }

    /// With the progress.
    async fn commit(
        &mut self,
        mut registers: Vec<RegisterUpdate>,
        alerts: Vec<AlertBatchMeta>,
    ) -> Result<()> {
        registers.push(self.progress.store());
        match self.hunter.backend.transact(registers, alerts).await? {
            Some(commit) => self.progress.stored_by(commit),
            None => self.is_overtaken = true,
        }
        Ok(())
    }
}

fn failure(error: HuntError) -> AlertsError {
    AlertsError::Unavailable(format!("a list cannot be hunted: {error}"))
}
