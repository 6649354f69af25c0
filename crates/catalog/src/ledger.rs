//! Reading the ledger: recent rows in memory, over the runs.

use std::collections::BTreeSet;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use spoor_model::{FileRef, ObjectId, ObjectKind, SegmentId, Seq, SourceId, TimeRange, Timestamp};
use spoor_store::Path;

use crate::log::{Bucket, RunRef};
use crate::replica::{Replica, View};
use crate::runs::filter;
use crate::runs::scan::{self, Blocks};
use crate::state::alert_lists;
use crate::state::alerted::{Alerted, AlertedLately};
use crate::state::census::CensusPart;
use crate::state::rows::{self, Key, Table};
use crate::state::succession::displaced_key;
use crate::{
    AlertPosition, Arrival, CatalogError, FileEntry, Lead, RecordedBatch, RewrittenBatch, Snapshot,
    SourceTotals, codec,
};

const LOOKUPS_IN_FLIGHT: usize = 256;

type Entries = BoxStream<'static, Result<FileEntry, CatalogError>>;

/// The files and alert batches that the catalog has recorded. Reads see at least [`Self::snapshot`]'s
/// commits; one that outlasts a compaction moves on to a newer ledger.
#[derive(Clone)]
pub struct Ledger {
    replica: Arc<Replica>,
    view: Arc<View>,
}

impl Ledger {
    pub(crate) fn new(replica: Arc<Replica>, view: Arc<View>) -> Self {
        Self { replica, view }
    }

    pub fn snapshot(&self) -> &Arc<Snapshot> {
        &self.view.state.snapshot
    }

    pub(crate) fn view(&self) -> &View {
        &self.view
    }

    /// The keys of the catalog's own objects, and of the live segments and blobs.
    pub fn named_objects(&self) -> BTreeSet<Path> {
        let of_kind =
            |kind| self.snapshot().live_objects(kind).into_iter().map(move |id| id.key(kind).into());
        ObjectKind::ALL
            .into_iter()
            .flat_map(of_kind)
            .chain(Bucket::paths_of(&self.view.head.layout))
            .collect()
    }

    pub async fn file(&self, source: SourceId, key: &str) -> Result<Option<FileEntry>, CatalogError> {
        let key = Table::Files.file_key(source, key);
        self.get(&key).await?.map(|value| FileEntry::decode(source, &key, &value)).transpose()
    }

    /// The entry of this very version, under its key or displaced from it.
    pub async fn entry_of(&self, file: &FileRef) -> Result<Option<FileEntry>, CatalogError> {
        match self.file(file.source, &file.key).await? {
            Some(entry) if entry.file.id == file.id => Ok(Some(entry)),
            _ => {
                Ok(self.displaced(file.source, &file.key).await?.into_iter().find(|it| it.file.id == file.id))
            }
        }
    }

    /// False once the batch has expired, and its object is left to the collector.
    pub async fn keeps_alerts(&self, object: ObjectId) -> Result<bool, CatalogError> {
        Ok(self.get(&Table::AlertObjects.object_key(object)).await?.is_some())
    }

    /// None if it has expired or been rewritten, or format 4 recorded it and it has not been revised since.
    pub async fn alert_batch_of(&self, object: ObjectId) -> Result<Option<RecordedBatch>, CatalogError> {
        match self.get(&Table::AlertObjects.object_key(object)).await?.filter(|it| !it.is_empty()) {
            Some(position) => self
                .get(&rows::alert_batch_key(codec::decode(&position)?))
                .await?
                .map(|it| codec::decode(&it))
                .transpose(),
            None => Ok(None),
        }
    }

    /// Those that [`FileEntry::alerts`] stand for, with each object that has taken the place of one.
    pub async fn all_alert_batches_of(
        &self,
        mut named: BTreeSet<ObjectId>,
    ) -> Result<BTreeSet<ObjectId>, CatalogError> {
        let mut opened = BTreeSet::new();
        while let Some(list) = named.first().copied().filter(alert_lists::is_list) {
            named.remove(&list);
            if opened.insert(list) {
                let row = self.get(&Table::AlertLists.object_key(list)).await?;
                named.extend(codec::decode::<Vec<ObjectId>>(&row.unwrap_or_default())?);
            }
        }
        let mut newest = Vec::from_iter(named.iter().copied());
        while !newest.is_empty() && self.has_rewritten_a_batch_after(0) {
            let rows = self
                .get_all(newest.iter().map(|it| Table::RewrittenAlerts.object_key(*it)).collect())
                .await?;
            let rewrites =
                rows.into_iter().filter_map(|(_, row)| row).map(|it| codec::decode::<RewrittenBatch>(&it));
            newest = rewrites.map(|it| Ok(it?.new)).collect::<Result<_, CatalogError>>()?;
            named.extend(&newest);
        }
        Ok(named)
    }

    fn has_rewritten_a_batch_after(&self, commit: Seq) -> bool {
        self.snapshot().register(RewrittenBatch::REGISTER).is_some_and(|it| it.version > commit)
    }

    /// In no order. Only an erasure rewrites a batch, so they are few.
    pub async fn batches_rewritten_after(&self, commit: Seq) -> Result<Vec<RewrittenBatch>, CatalogError> {
        if !self.has_rewritten_a_batch_after(commit) {
            return Ok(Vec::new());
        }
        let all =
            self.values(Table::RewrittenAlerts.all_keys(), |_, value| codec::decode::<RewrittenBatch>(value));
        all.try_filter(|it| std::future::ready(it.seq > commit)).try_collect().await
    }

    /// As [`Command::NoteAlertTraces`](crate::Command::NoteAlertTraces) has left it.
    pub async fn alert_traces(&self, batch: ObjectId) -> Result<Option<bytes::Bytes>, CatalogError> {
        self.get(&Table::AlertTraces.object_key(batch)).await
    }

    /// The entries of the files that had this key before its present one.
    pub async fn displaced(&self, source: SourceId, key: &str) -> Result<Vec<FileEntry>, CatalogError> {
        let (first, last) = (displaced_key(key, 0), displaced_key(key, u64::MAX));
        self.entries(source, (Bound::Included(&first), Bound::Included(&last))).try_collect().await
    }

    /// The dated texts that have left their files, whose lines reach to `from` or later, and whose names are in this one's
    /// folder and have its first word.
    pub fn gone_since(&self, source: SourceId, name: &str, from: Timestamp) -> Entries {
        let [start, end] = [from, Timestamp::MAX].map(|time| rows::gone_by_time_key(source, name, time));
        self.values(start..end, move |key, value| FileEntry::decode(source, key, value))
    }

    /// All notes of a log that overlap these times of one day, among later ones, unless there are `most`.
    pub async fn alerted(
        &self,
        log: u64,
        time: TimeRange,
        most: usize,
    ) -> Result<Vec<Alerted>, CatalogError> {
        let lately =
            self.get(&AlertedLately::key(log)).await?.map(|row| codec::decode::<AlertedLately>(&row));
        if !lately.transpose()?.is_some_and(|it| it.may_meet(time, 0)) {
            return Ok(Vec::new());
        }
        self.values(Alerted::keys_from(log, time.from), |_, row| codec::decode::<Alerted>(row))
            .take(most)
            .try_collect()
            .await
    }

    /// The part of the source's census that covers this key, or else the next.
    pub async fn census_from(&self, source: SourceId, key: &str) -> Result<Option<CensusPart>, CatalogError> {
        let keys = rows::census_key(source, Some(key))..rows::successor(&rows::census_key(source, None));
        let mut view = self.view.clone();
        loop {
            match first_in(&view, &keys).await {
                Ok(value) => return value.map(|it| codec::decode(&it)).transpose(),
                Err(error) => view = outlive(&self.replica, &view, error).await?,
            }
        }
    }

    /// The newest streams that have this [`Clue`](crate::Clue), newest first.
    pub async fn leads(&self, source: SourceId, clue: u64) -> Result<Vec<Lead>, CatalogError> {
        self.get(&rows::clue_key(source, clue)).await?.map_or(Ok(Vec::new()), |row| codec::decode(&row))
    }

    /// The entry that holds the stream, unless it has passed to another name.
    pub async fn follow(&self, source: SourceId, lead: &Lead) -> Result<Option<FileEntry>, CatalogError> {
        match self.file(source, &lead.name).await? {
            Some(entry) if entry.stream_id() == lead.stream => Ok(Some(entry)),
            _ => self.file(source, &displaced_key(&lead.name, lead.stream)).await,
        }
    }

    /// The links and copies whose lines are visible under another name. It reads no others.
    pub fn duplicate_files(&self, source: SourceId, keys: (Bound<&str>, Bound<&str>)) -> Entries {
        self.entries_in(Table::DuplicateFiles, source, keys)
    }

    /// The alert batches that a rotated log had before there were streams.
    pub async fn log_alerts(&self, source: SourceId, log: &str) -> Result<Vec<ObjectId>, CatalogError> {
        let row = self.get(&Table::LogAlerts.file_key(source, log)).await?;
        row.map_or(Ok(Vec::new()), |row| codec::decode(&row))
    }

    /// The indexed and the failed files, in byte order of key, as S3 lists.
    pub fn files(&self, source: SourceId, keys: (Bound<&str>, Bound<&str>)) -> Entries {
        self.entries(source, keys).try_filter(|entry| std::future::ready(entry.is_listed())).boxed()
    }

    /// As [`Self::files`], with those that are only remembered.
    pub fn entries(&self, source: SourceId, keys: (Bound<&str>, Bound<&str>)) -> Entries {
        self.entries_in(Table::Files, source, keys)
    }

    /// The files that failed, were cut short, or could not be indexed again. It reads no others.
    pub fn troubled_files(&self, source: SourceId) -> Entries {
        let count =
            |it: &SourceTotals| it.files_failed + it.files_dismissed + it.files_cut_short + it.files_kept;
        if self.snapshot().source(source).is_none_or(|state| count(&state.totals) == 0) {
            return stream::empty().boxed();
        }
        self.entries_in(Table::TroubledFiles, source, (Bound::Unbounded, Bound::Unbounded))
    }

    /// The files with text that could not be decoded, unless that was dismissed. It reads no others.
    pub fn undecoded_files(&self, source: SourceId) -> Entries {
        if self.snapshot().source(source).is_none_or(|state| state.totals.files_undecoded == 0) {
            return stream::empty().boxed();
        }
        self.entries_in(Table::UndecodedFiles, source, (Bound::Unbounded, Bound::Unbounded))
    }

    /// The indexed files that have been deleted. It reads no others.
    pub fn gone_files(&self, source: SourceId) -> Entries {
        self.entries_in(Table::GoneFiles, source, (Bound::Unbounded, Bound::Unbounded))
    }

    fn entries_in(&self, table: Table, source: SourceId, keys: (Bound<&str>, Bound<&str>)) -> Entries {
        self.values(table.file_range(source, keys), move |key, value| FileEntry::decode(source, key, value))
    }

    /// In commit order, up to the snapshot's [`Snapshot::alert_position`].
    pub fn alert_batches(
        &self,
        after: AlertPosition,
    ) -> BoxStream<'static, Result<RecordedBatch, CatalogError>> {
        self.alert_batches_through(after, AlertPosition::MAX)
    }

    /// The same, with nothing read ahead past `last`.
    pub fn alert_batches_through(
        &self,
        after: AlertPosition,
        last: AlertPosition,
    ) -> BoxStream<'static, Result<RecordedBatch, CatalogError>> {
        let last = last.min(self.snapshot().alert_position());
        let keys = rows::alert_batch_key(after.min(last) + 1)..rows::alert_batch_key(last + 1);
        // Positions only rise, so a reader that keeps up never needs the runs. But expiry rewrites old rows.
        let first = self.view.state.recent_rows.get(&keys.start).and_then(|(_, value)| value.as_ref());
        let first = first.and_then(|value| codec::decode::<RecordedBatch>(value).ok());
        if first.is_some_and(|first| first.seq > self.view.state.flushed) {
            let recent = recent_rows(&self.view, keys).into_iter().filter_map(|(_, value)| value);
            return stream::iter(recent).map(|value| codec::decode(&value)).boxed();
        }
        self.values(keys, |_, value| codec::decode(value))
    }

    /// Those of each later commit up to the snapshot's. They are complete after [`Snapshot::arrivals_read`].
    pub fn arrivals(&self, after: Seq) -> BoxStream<'static, Result<Vec<Arrival>, CatalogError>> {
        let keys = Arrival::keys(after.min(self.snapshot().seq()), self.snapshot().seq());
        if after >= self.view.state.flushed {
            let recent = recent_rows(&self.view, keys).into_iter().filter_map(|(_, value)| value);
            return stream::iter(recent).map(|value| codec::decode(&value)).boxed();
        }
        self.values(keys, |_, value| codec::decode(value))
    }

    /// The segment of this ledger's snapshot that merges have made of `id`; `None` if it was dropped.
    pub async fn live_segment(&self, mut id: SegmentId) -> Result<Option<SegmentId>, CatalogError> {
        while self.snapshot().segment(id).is_none() {
            let Some(forward) = self.get(&Table::Forwards.object_key(id)).await? else { return Ok(None) };
            let Some(successor) = codec::decode(&forward)? else { return Ok(None) };
            id = successor;
        }
        Ok(Some(id))
    }

    /// Those of `candidates` that the catalog does not name, live or retired, and never can, because
    /// they were born before the upload fence. The answer is safe however stale this ledger is.
    pub async fn orphans(
        &self,
        kind: ObjectKind,
        candidates: &[ObjectId],
    ) -> Result<Vec<ObjectId>, CatalogError> {
        let snapshot = self.snapshot();
        let mut orphans = candidates.to_vec();
        orphans.retain(|object| object.born < snapshot.upload_fence());
        let mut named: BTreeSet<ObjectId> = match kind {
            ObjectKind::Segment | ObjectKind::Blob => snapshot.live_objects(kind),
            ObjectKind::Alerts => {
                // In key order, so that neighbours share a block.
                let sorted = BTreeSet::from_iter(orphans.iter().copied());
                let keys: Vec<_> =
                    sorted.iter().map(|object| Table::AlertObjects.object_key(*object)).collect();
                sorted
                    .into_iter()
                    .zip(self.get_all(keys).await?)
                    .filter_map(|(object, row)| row.1.map(|_| object))
                    .collect()
            }
        };
        named.extend(
            snapshot.retired().filter(|retired| retired.kind == kind).flat_map(|retired| &retired.objects),
        );
        orphans.retain(|object| !named.contains(object));
        let mut spared =
            BTreeSet::from_iter(orphans.iter().copied().filter(|object| snapshot.spares(*object)));
        if kind == ObjectKind::Alerts && !spared.is_empty() {
            spared = self.never_recorded(spared).await?;
        }
        orphans.retain(|object| !spared.contains(object));
        Ok(orphans)
    }

    /// A restore spares only what it does not know. A batch that was rewritten or has expired is known, and may hold erased lines.
    async fn never_recorded(
        &self,
        mut batches: BTreeSet<ObjectId>,
    ) -> Result<BTreeSet<ObjectId>, CatalogError> {
        self.batches_rewritten_after(0).await?.iter().for_each(|it| _ = batches.remove(&it.old));
        let traces =
            self.get_all(batches.iter().map(|it| Table::AlertTraces.object_key(*it)).collect()).await?;
        Ok(batches
            .into_iter()
            .zip(traces)
            .filter_map(|(batch, row)| row.1.is_none().then_some(batch))
            .collect())
    }

    /// In the order of `keys`.
    pub(crate) async fn get_all(&self, keys: Vec<Key>) -> Result<Vec<rows::Row>, CatalogError> {
        let lookups = stream::iter(keys).map(|key| async { self.get(&key).await.map(|value| (key, value)) });
        lookups.buffered(LOOKUPS_IN_FLIGHT).try_collect().await
    }

    async fn get(&self, key: &Key) -> Result<Option<Bytes>, CatalogError> {
        let mut view = self.view.clone();
        loop {
            match get(&view, key).await {
                Err(error) => view = outlive(&self.replica, &view, error).await?,
                found => return found,
            }
        }
    }

    /// The rows as of exactly this ledger's commit, or an error.
    pub(crate) fn exact_rows(&self) -> Blocks {
        scan(&self.view, rows::all_keys())
    }

    /// The rows in memory and in all runs but these.
    pub(crate) fn rows_outside(&self, runs: &[RunRef], keys: Range<Key>) -> Blocks {
        let others = self.view.runs.iter().filter(|run| !runs.contains(&run.reference)).cloned().collect();
        scan(&View { runs: others, ..View::clone(&self.view) }, keys)
    }

    fn values<T: Send + 'static>(
        &self,
        keys: Range<Key>,
        decode: impl Fn(&[u8], &[u8]) -> Result<T, CatalogError> + Copy + Send + 'static,
    ) -> BoxStream<'static, Result<T, CatalogError>> {
        let start = (scan(&self.view, keys.clone()), keys, self.clone());
        let blocks = stream::try_unfold(start, |(mut blocks, mut keys, mut ledger)| async move {
            tokio::task::coop::consume_budget().await;
            loop {
                match blocks.try_next().await {
                    Ok(None) => return Ok::<_, CatalogError>(None),
                    Ok(Some(block)) => {
                        keys.start = block.last().map_or(keys.start, |row| rows::successor(&row.0));
                        return Ok(Some((block, (blocks, keys, ledger))));
                    }
                    Err(error) => {
                        ledger.view = outlive(&ledger.replica, &ledger.view, error).await?;
                        blocks = scan(&ledger.view, keys.clone());
                    }
                }
            }
        });
        let decode_all = move |block: Vec<rows::Row>| {
            stream::iter(block.into_iter().filter_map(move |(key, value)| Some(decode(&key, &value?))))
        };
        blocks.map_ok(decode_all).try_flatten().boxed()
    }
}

/// A view to carry on with, if the error only means that a run has been compacted away.
async fn outlive(
    replica: &Arc<Replica>,
    view: &View,
    error: CatalogError,
) -> Result<Arc<View>, CatalogError> {
    if !matches!(error, CatalogError::Missing(_)) {
        return Err(error);
    }
    let newer = replica.confirm().await?;
    if newer.head.layout.runs == view.head.layout.runs { Err(error) } else { Ok(newer) }
}

async fn get(view: &View, key: &Key) -> Result<Option<Bytes>, CatalogError> {
    if let Some((_, value)) = view.state.recent_rows.get(key) {
        return Ok(value.clone());
    }
    // Most keys are in no run, so all must be asked; asking together costs one wait.
    let hash = filter::hash(key);
    let lookups = view.runs.iter().enumerate().map(|(age, run)| async move {
        run.get(key, hash).await.map(|row| row.map(|(_, value)| (age, value)))
    });
    let found: Vec<_> = lookups.collect::<FuturesUnordered<_>>().try_collect().await?;
    Ok(found.into_iter().flatten().max_by_key(|(age, _)| *age).and_then(|(_, value)| value))
}

/// For a table whose rows are never deleted.
async fn first_in(view: &View, keys: &Range<Key>) -> Result<Option<Bytes>, CatalogError> {
    let in_runs = futures::future::try_join_all(view.runs.iter().map(|run| run.first_in(keys))).await?;
    let recent = view.state.recent_rows.range(keys.clone()).next();
    let recent = recent.map(|(key, (_, value))| (key.clone(), value.clone()));
    let newest_first = recent.into_iter().chain(in_runs.into_iter().flatten().rev());
    Ok(newest_first.min_by(|a, b| a.0.cmp(&b.0)).and_then(|(_, value)| value))
}

fn recent_rows(view: &View, keys: Range<Key>) -> Vec<rows::Row> {
    view.state.recent_rows.range(keys).map(|(key, (_, value))| (key.clone(), value.clone())).collect()
}

fn scan(view: &View, keys: Range<Key>) -> Blocks {
    if keys.is_empty() {
        return stream::empty().boxed();
    }
    let recent = stream::iter([Ok(recent_rows(view, keys.clone()))]).boxed();
    scan::merge(view.runs.iter().map(|run| run.clone().scan(keys.clone())).chain([recent]))
}
