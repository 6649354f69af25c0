//! Notes, when a text is dismissed by name, which of the recorded matches are its own.
//!
//! Its batches also hold the lines that later versions have kept, and those of other files. Once it is dismissed nothing
//! could tell them apart, and a search cannot either: another encoding or release gives a line that stays another text.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use spoor_catalog::{FileEntry, Ledger, RecordedBatch, RegisterChange, RegisterUpdate, SIXTH, Snapshot};
use spoor_model::rotation::{earlier_generations, former_names};
use spoor_model::{ObjectId, ObjectKind, SourceId, TimeRange};
use xxhash_rust::xxh3::xxh3_64;

use super::{PREFIX, ZONES, source_of};
use crate::batch::{
    Appendix, ERASED, Entry, MatchedTexts, SEVERAL_SOURCES, Section, sections_of, unless_damaged,
};
use crate::error::{AlertsError, Result};
use crate::scheduling::alerted;
use crate::stored::{Backend, Trailing, encode, pack};
use crate::{Lineage, RuleBook};

const TEXTS_PER_COMMIT: usize = 100;
const LONGEST_WINDOW: Duration = Duration::from_hours(366 * 24);

#[derive(Serialize, Deserialize)]
pub(super) struct Dismissed {
    pub source: SourceId,
    /// The keys under which it may have alerted.
    pub names: BTreeSet<String>,
    pub time: TimeRange,
    /// Otherwise the versions that 0.5.0 read have each dated its lines anew.
    pub states_its_times: bool,
    batches: BTreeSet<ObjectId>,
    /// A blob with its [`OwnMatches`].
    own: Trailing<Option<ObjectId>>,
}

/// Which of the matches under a dismissed text's names are of its lines.
#[derive(Serialize, Deserialize)]
pub enum OwnMatches {
    /// The hashes of their texts, as its copy has shown them.
    Texts(BTreeSet<u64>),
    /// For a text without a copy: those of its times, but for the records of these sorted numbers, which other files have taken.
    AllBut(Vec<u64>),
}

impl OwnMatches {
    pub fn without_copy(entry: &FileEntry) -> Self {
        Self::AllBut(entry.facts.given.clone())
    }
}

/// A scheduled rule's alert has the name that a search gave its line, which the file's entry never learns of. That is its present
/// or its first, in its source or in the one that this was split from.
fn names_in_searches(entry: &FileEntry, snapshot: &Snapshot) -> Vec<String> {
    let stream = entry.facts.stream.iter();
    let others = stream.flat_map(|it| it.first_name.iter().chain(&it.links)).map(String::as_str);
    let mut names = Vec::from_iter(others.chain([entry.name()]).map(str::to_owned));
    if let Some(own) = snapshot.source(entry.file.source).map(|it| &it.source)
        && let Some(outer) = own.settings.split_from.as_ref().and_then(|name| snapshot.source_named(name))
        && let Some(folder) = own.url.strip_prefix(&outer.source.url)
    {
        let in_outer =
            |name| Lineage::name_in(&outer.source.name, &format!("{}/{name}", folder.trim_matches('/')));
        names.extend(Vec::from_iter(names.iter().map(in_outer)));
    }
    names
}

impl Dismissed {
    fn of(entry: &FileEntry, snapshot: &Snapshot, own: Option<ObjectId>) -> Self {
        let stream = entry.facts.stream.as_ref();
        let alerted_as = stream.map_or_else(|| former_names(entry.name()), |it| it.alerted_as.clone());
        Self {
            source: entry.file.source,
            names: alerted_as.into_iter().chain(names_in_searches(entry, snapshot)).collect(),
            time: entry.time(),
            states_its_times: !entry.stated().is_empty(),
            batches: entry.alerts.iter().copied().collect(),
            own: Trailing(own),
        }
    }

    /// A scheduled rule's alerts are not committed with any file, so they are found by the periods that hold its times,
    /// in whichever zone they were read.
    pub async fn add_periods(&mut self, book: &RuleBook, ledger: &Ledger) -> Result<()> {
        let snapshot = ledger.snapshot();
        let rules = match book.as_written(snapshot).await {
            Err(AlertsError::RulesLost(_)) => return Ok(()),
            rules => rules?,
        };
        let Some(state) = snapshot.source(self.source).filter(|_| !self.time.is_empty()) else {
            return Ok(());
        };
        // A wrong date must not make it go through centuries.
        let from = self.time.from.minus(ZONES).max(state.source.added_at.minus(LONGEST_WINDOW));
        let latest = book.backend().shared_time().plus(LONGEST_WINDOW);
        for rule in rules.rules() {
            let Some(schedule) = rule.schedule() else { continue };
            let ends = TimeRange { from, to: self.time.to.plus(ZONES + schedule.window).min(latest) };
            if !ends.is_empty() {
                self.batches.extend(alerted::batches(ledger, &rule.info().id, ends).await?);
            }
        }
        Ok(())
    }

    /// Gives each match that its batches have under one of its names, and that has not been erased. It comes with the
    /// source of its label, and the name of its line's.
    async fn each_named_match(
        &self,
        backend: &Backend,
        ledger: &Ledger,
        mut meet: impl FnMut(&RecordedBatch, (SourceId, &str), Entry),
    ) -> Result<()> {
        // A period may have been searched between two rotations. Other alerts under such a name are a namesake's.
        let on_the_way = BTreeSet::from_iter(self.names.iter().flat_map(|it| earlier_generations(it)));
        for object in ledger.all_alert_batches_of(self.batches.clone()).await? {
            let Some(batch) = ledger.alert_batch_of(object).await? else { continue };
            let has_outside_names = self.names.iter().any(|name| Lineage::name_in("", name) == *name);
            let appendix = Appendix::of(&batch)?;
            for at in sections_of(&batch)? {
                let label = at.label.source;
                if label != self.source && !has_outside_names && label != SEVERAL_SOURCES {
                    continue;
                }
                let is_named = |source: &String, file: &String, may_be_scheduled: bool| {
                    let is_own = source_of(ledger.snapshot(), (label, source)) == self.source;
                    is_own && (self.names.contains(file) || may_be_scheduled && on_the_way.contains(file))
                        || self.names.contains(&Lineage::name_in(source, file))
                };
                // Most of the periods' batches have only other files, which the catalog can tell without a read.
                let remains = appendix.remains(&backend.without_waiting(), at.place.section).await?;
                if remains.is_some_and(|it| !it.files().any(|(source, file)| is_named(source, file, true))) {
                    continue;
                }
                let Some(Section { source, entries, .. }) = unless_damaged(at.read(backend).await)? else {
                    continue;
                };
                let named = entries.into_iter().filter(|it| {
                    it.raw != ERASED && is_named(&source, &it.file, it.counted.period().is_some())
                });
                named.for_each(|entry| meet(&batch, (label, &source), entry));
            }
        }
        Ok(())
    }

    pub async fn own_matches(&self, backend: &Backend) -> Result<OwnMatches> {
        match self.own.0 {
            Some(blob) => backend.read_packed(ObjectKind::Blob, blob, None).await,
            // 0.5.0 noted none.
            None => Ok(OwnMatches::AllBut(Vec::new())),
        }
    }

    /// Gives those of the matches under its names that are its own.
    pub async fn each_own_match(
        &self,
        own: &OwnMatches,
        backend: &Backend,
        ledger: &Ledger,
        mut meet: impl FnMut(&RecordedBatch, (SourceId, &str), Entry),
    ) -> Result<()> {
        let is_own = |entry: &Entry| match own {
            OwnMatches::Texts(hashes) => hashes.contains(&xxh3_64(entry.raw.as_bytes())),
            OwnMatches::AllBut(given) => {
                (self.time.contains(entry.time) || !self.states_its_times)
                    && given.binary_search(&entry.record).is_err()
            }
        };
        let meet_own = |batch: &RecordedBatch, source: (SourceId, &str), entry| {
            if is_own(&entry) {
                meet(batch, source, entry);
            }
        };
        self.each_named_match(backend, ledger, meet_own).await
    }
}

/// Is shown the records of a text's copy, and finds the matches that were recorded of them, under whatever reading.
#[derive(Default)]
pub struct MatchFinder {
    /// By the number that their record had.
    matches: HashMap<u64, BTreeSet<String>>,
    matched: MatchedTexts,
    /// The copy's records that are like one of those.
    records: MatchedTexts,
    /// The hashes of those that are the start of a record, since its writer paused there.
    beginnings: BTreeSet<u64>,
}

impl MatchFinder {
    pub fn meet(&mut self, number: u64, record: &[u8]) {
        let record = String::from_utf8_lossy(record);
        if self.matched.covers(&record) {
            self.records.add(&record);
        }
        let begun = self.matches.get(&number).into_iter().flatten().filter(|it| record.starts_with(*it));
        self.beginnings.extend(begun.map(|it| xxh3_64(it.as_bytes())));
    }

    pub fn finish(self) -> OwnMatches {
        let own = self.matches.values().flatten().filter(|it| self.records.covers(it));
        OwnMatches::Texts(own.map(|it| xxh3_64(it.as_bytes())).chain(self.beginnings).collect())
    }
}

impl RuleBook {
    /// An entry does not list the alerts of scheduled rules.
    pub async fn may_have_alerted(&self, ledger: &Ledger, entry: &FileEntry) -> Result<bool> {
        Ok(!entry.alerts.is_empty()
            || (entry.records() > 0 || entry.is_gap())
                && !self.match_finder(ledger, entry).await?.matches.is_empty())
    }

    pub async fn match_finder(&self, ledger: &Ledger, entry: &FileEntry) -> Result<MatchFinder> {
        let mut finder = MatchFinder::default();
        let add = |_: &RecordedBatch, _: (SourceId, &str), entry: Entry| {
            finder.matched.add(&entry.raw);
            finder.matches.entry(entry.record).or_default().insert(entry.raw.to_string());
        };
        let mut dismissed = Dismissed::of(entry, ledger.snapshot(), None);
        dismissed.add_periods(self, ledger).await?;
        dismissed.each_named_match(self.backend(), ledger, add).await?;
        Ok(finder)
    }

    /// Call it before these texts are dismissed by name, which forgets where they have alerted. Their lines leave their
    /// alerts once their times are indexed again.
    pub async fn note_dismissal(&self, texts: &[(&FileEntry, OwnMatches)]) -> Result<()> {
        let backend = self.backend();
        for texts in texts.chunks(TEXTS_PER_COMMIT).filter(|_| backend.catalog.format() >= SIXTH) {
            // It is refused only if its blobs have fallen behind the fence of uploads.
            loop {
                let notes = Vec::from_iter(texts.iter().map(|(entry, own)| note_of(backend, entry, own)));
                if backend.transact(try_join_all(notes).await?, Vec::new()).await?.is_some() {
                    break;
                }
            }
        }
        Ok(())
    }
}

async fn note_of(backend: &Backend, entry: &FileEntry, own: &OwnMatches) -> Result<RegisterUpdate> {
    let blob = backend.new_object();
    backend.upload(ObjectKind::Blob, blob, pack(own).into()).await?;
    let value = encode(&Dismissed::of(entry, &backend.catalog.latest(), Some(blob))).into();
    let name = format!("{PREFIX}{:x}", backend.environment.random());
    Ok(RegisterUpdate { name, expected: None, change: RegisterChange::Set { value, blobs: vec![blob] } })
}
