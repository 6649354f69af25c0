//! What clients did and were told, and the judgements that follow from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use spoor_alerts::ListedAlert;
use spoor_catalog::{FileEntry, Snapshot};
use spoor_model::{BlockInfo, FileId, FileRef, Seq, TimeRange};

use crate::crews;
use crate::logs::{FileName, Version, describe_alert, source_name};

pub type Versions = BTreeMap<FileName, Version>;

#[derive(Default)]
pub struct History {
    /// The last version of each file, also of those that another has succeeded.
    pub landed: Versions,
    /// Every version that has landed.
    pub by_etag: BTreeMap<String, (FileName, Version)>,
    pub attempts: BTreeMap<FileId, (FileName, Version)>,
    pub refused: BTreeSet<FileId>,
    pub acknowledged: BTreeSet<FileId>,
    /// The newest acknowledged version of each file.
    pub saved: Versions,
    /// Registers that were to be created, by whether that was acknowledged or refused.
    pub marks: BTreeMap<String, bool>,
    pub delivered: BTreeSet<String>,
    /// The entries whose listing was acknowledged, each with what had landed by then.
    pub listed: BTreeMap<String, Versions>,
    snapshots: BTreeMap<Seq, Arc<Snapshot>>,
}

impl History {
    pub fn attempt(&mut self, file: &FileRef) {
        self.attempts.insert(file.id, self.by_etag[&*file.version.etag.text()]);
        // A job that is refused for one file reads the others again, under the same IDs.
        self.refused.remove(&file.id);
    }

    pub fn may_be_published(&self, name: FileName, version: Version) -> bool {
        self.attempts.iter().any(|(id, file)| *file == (name, version) && !self.refused.contains(id))
    }

    pub fn acknowledge(&mut self, id: FileId) {
        let (name, version) = self.attempts[&id];
        self.acknowledged.insert(id);
        self.saved.entry(name).and_modify(|saved| *saved = version.max(*saved)).or_insert(version);
    }

    pub fn is_succeeded(&self, name: FileName) -> bool {
        self.landed.contains_key(&FileName { successor: name.successor + 1, ..name })
    }

    /// The log files as they are now.
    pub fn present(&self) -> Versions {
        self.landed.clone().into_iter().filter(|(name, _)| !self.is_succeeded(*name)).collect()
    }

    /// A version that was overwritten before it was read is not owed.
    pub fn owed_in_the_end(&self) -> Versions {
        self.saved.clone().into_iter().chain(self.present()).collect()
    }

    /// The index copies a key's versions from the second that it saves. So only the first can be lost with its file.
    pub fn may_be_lost(&self, name: FileName) -> bool {
        let saved = self.acknowledged.iter().map(|id| self.attempts[id]);
        let until_it = saved.filter(|(other, _)| other.has_key_of(name) && *other <= name);
        self.is_succeeded(name) && BTreeSet::from_iter(until_it).len() <= 1
    }

    /// The ETags of the uploads that were overwritten, and whose commit was never acknowledged. This bucket's ETags are no
    /// hashes, so not even a log that has only grown proves that it has their lines.
    fn overwritten_unread(&self) -> impl Iterator<Item = (&str, FileName)> {
        let read = BTreeSet::from_iter(self.acknowledged.iter().map(|id| self.attempts[id]));
        let is_unread = move |upload @ (name, version): &(FileName, Version)| {
            crate::logs::overwrites(name.source) != spoor_model::Overwrites::Replace
                && (self.is_succeeded(*name) || self.landed[name] != *version)
                && !read.contains(upload)
        };
        self.by_etag.iter().filter(move |(_, it)| is_unread(it)).map(|(etag, (name, _))| (&**etag, *name))
    }

    /// A gap for failed files must count no more than may be lost. Gives those that it covers.
    pub fn lost_under(&self, source: &str, time: TimeRange, reason: &str) -> Result<Vec<FileName>> {
        let names = self.landed.keys().copied().filter(|name| source_name(name.source) == source);
        let mut lost = Vec::from_iter(names.filter(|name| self.may_be_lost(*name)));
        let counted = reason.split(' ').next().and_then(|count| count.parse().ok());
        let unread = self.overwritten_unread().filter(|(_, name)| source_name(name.source) == source).count();
        ensure!(
            counted.is_some_and(|count: usize| count <= lost.len() + unread),
            "nothing excuses `{reason}` in {source}, as only {lost:?} may be lost"
        );
        lost.retain(|name| time.contains(name.time()));
        Ok(lost)
    }

    pub fn newest_seen(&self) -> Seq {
        self.snapshots.keys().next_back().copied().unwrap_or(0)
    }

    /// There is one order of commits.
    pub fn check_agreement(&mut self, snapshot: &Arc<Snapshot>) -> Result<()> {
        let first = self.snapshots.entry(snapshot.seq()).or_insert_with(|| snapshot.clone());
        ensure!(first == snapshot, "two nodes disagree about commit {}", snapshot.seq());
        Ok(())
    }

    /// A search for every line found one whole version of each file, no older than `saved` when it began.
    pub fn check_answer(
        &self,
        saved: &Versions,
        snapshot: &Snapshot,
        blocks: &[BlockInfo],
    ) -> Result<Versions> {
        let mut records = BTreeMap::<FileId, Vec<u64>>::new();
        for block in blocks {
            let numbers = block.first_record..block.first_record + u64::from(block.records);
            records.entry(block.file.id).or_default().extend(numbers);
        }
        let mut found = Versions::new();
        for (id, mut numbers) in records {
            let (name, version) = self.attempts[&id];
            numbers.sort_unstable();
            ensure!(!self.refused.contains(&id), "{name:?} is visible although its commit was refused");
            ensure!(numbers.iter().copied().eq(1..=version.lines.into()), "{name:?} gave lines {numbers:?}");
            ensure!(found.insert(name, version).is_none(), "{name:?} is visible twice");
        }
        let mut lost = Vec::new();
        for (state, (time, reason)) in snapshot.sources().filter_map(|state| Some((state, state.gap()?))) {
            lost.extend(self.lost_under(&state.source.name, time, &reason)?);
        }
        for (name, version) in saved.iter().filter(|(name, _)| snapshot.source(name.source).is_some()) {
            let visible = found.get(name);
            ensure!(
                visible >= Some(version) || (visible.is_none() && lost.contains(name)),
                "{name:?} was saved as {version:?}, but a search found {visible:?}"
            );
        }
        let counted: u64 = snapshot.sources().map(|state| state.totals.records).sum();
        let lines: u64 = found.values().map(|version| u64::from(version.lines)).sum();
        ensure!(counted == lines, "the catalog counts {counted} lines, but a search found {lines}");
        Ok(found)
    }

    /// A gap for an unread upload has no start, and so spans the times of other files. It must not pass for theirs.
    pub fn check_ledger(&self, entries: &[FileEntry], owed: &Versions, visible: &Versions) -> Result<()> {
        let unread = BTreeMap::from_iter(self.overwritten_unread());
        for FileEntry { file, .. } in entries.iter().filter(|it| it.was_overwritten_unread()) {
            ensure!(unread.contains_key(&*file.version.etag.text()), "a gap for {file:?}, which was read");
        }
        let gaps =
            entries.iter().filter(|it| it.is_gap()).map(|it| self.by_etag[&*it.file.version.etag.text()].0);
        let gaps = BTreeSet::from_iter(gaps);
        if let Some(name) = owed.keys().find(|name| !visible.contains_key(name) && !gaps.contains(name)) {
            bail!("{name:?} was saved, and is neither visible nor a gap of its own");
        }
        let entries = Vec::from_iter(entries.iter().filter(|entry| !entry.is_unread()));
        let listed = entries.iter().map(|entry| self.attempts[&entry.file.id]).collect::<Versions>();
        ensure!(listed.len() == entries.len() && listed == *visible, "the ledger and the segments disagree");
        Ok(())
    }

    /// Every match of a version known to be published is recorded once, and delivered.
    pub fn check_alerts(&self, alerts: &[ListedAlert], visible: &Versions) -> Result<()> {
        let (mut recorded, mut ids) = (BTreeSet::new(), BTreeSet::new());
        for alert in alerts {
            let described = describe_alert(&alert.rule, &alert.raw);
            ensure!(
                ids.insert(&alert.id) && (crews::is_ours(alert) || recorded.insert(described.clone())),
                "recorded twice: {described}"
            );
            ensure!(self.delivered.contains(&alert.id), "never delivered: {described}");
        }
        let acknowledged = self.acknowledged.iter().map(|id| self.attempts[id]);
        for (name, version) in acknowledged.chain(visible.clone()) {
            if let Some(lost) = name.alerts(version).find(|alert| !recorded.contains(alert)) {
                bail!("never recorded: {lost}");
            }
        }
        for (_, (name, version)) in self.attempts.iter().filter(|(id, _)| !self.refused.contains(id)) {
            name.alerts(*version).for_each(|alert| _ = recorded.remove(&alert));
        }
        recorded.first().map_or(Ok(()), |stray| bail!("recorded without a published match: {stray}"))
    }

    pub fn check_crews(&self, alerts: &[ListedAlert], visible: &Versions, have_closed: bool) -> Result<()> {
        let surely = || self.acknowledged.iter().map(|id| self.attempts[id]).chain(visible.clone());
        let first = crews::probes(surely().filter(|(_, version)| *version == Version::FIRST));
        let perhaps =
            self.attempts.iter().filter(|(id, _)| !self.refused.contains(id)).map(|(_, file)| *file);
        crews::check(alerts, [first, crews::probes(surely()), crews::probes(perhaps)], have_closed)
    }

    pub fn check_marks(&self, snapshot: &Snapshot) -> Result<()> {
        for (mark, &acknowledged) in &self.marks {
            let fault =
                if acknowledged { "an acknowledged change was lost" } else { "a refused change took effect" };
            ensure!(snapshot.register(mark).is_some() == acknowledged, fault);
        }
        Ok(())
    }
}
