//! Which files have lines in the damaged segments.
//!
//! An entry names the segments that its file was published with, and following those through their merges takes reads
//! from all over the ledger. So the pass over all entries goes only by times and commits, and takes some files too
//! many. The exact answer is found for a step of files at a time: they are near in time, and so share those reads.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{CatalogError, FileEntry, FileOutcome, Ledger, SourceState};
use spoor_model::{FileId, FileRef, SegmentId, SegmentMeta, Seq, SourceId, TimeRange, Timestamp};

pub(super) const LOOKUPS_AT_ONCE: usize = 64;

pub(super) struct Damaged {
    pub meta: Arc<SegmentMeta>,
    pub added: Seq,
    /// `None` if it cannot say which files it has.
    pub files: Option<NamedFiles>,
}

pub(super) struct NamedFiles {
    ids: HashSet<FileId>,
    names: BTreeMap<SourceId, Names>,
}

/// The first and the last.
type Names = (String, String);

fn hull((first, last): Names, other: Option<Names>) -> Names {
    other.into_iter().fold((first, last), |all, other| (all.0.min(other.0), all.1.max(other.1)))
}

impl NamedFiles {
    pub fn of(files: &[Arc<FileRef>]) -> Self {
        let mut names = BTreeMap::new();
        for file in files {
            let known = names.remove(&file.source);
            names.insert(file.source, hull((file.key.clone(), file.key.clone()), known));
        }
        Self { ids: files.iter().map(|file| file.id).collect(), names }
    }
}

/// What bounds the files of one source in all damaged segments.
#[derive(Default)]
pub(super) struct Bounds {
    /// Sorted, and apart from each other.
    times: Vec<TimeRange>,
    last_added: Seq,
    /// Of the files that segments have named.
    pub names: Option<Names>,
    pub has_unnamed_files: bool,
}

pub(super) struct Damage {
    pub segments: BTreeMap<SegmentId, Damaged>,
    pub sources: BTreeMap<SourceId, Bounds>,
}

/// A file, with the damaged segments that have lines of it and the times of those lines.
pub(super) struct Held {
    pub entry: FileEntry,
    pub holders: Vec<(SegmentId, TimeRange)>,
}

/// The times of the file's lines that are within retention.
pub(super) fn retained_time(state: &SourceState, entry: &FileEntry) -> TimeRange {
    let FileOutcome::Indexed { time, .. } = entry.outcome else { return TimeRange::EMPTY };
    time.intersect(TimeRange { from: state.searchable_from(), to: Timestamp::MAX })
}

impl Damage {
    pub fn new(mut damaged: Vec<Damaged>) -> Self {
        damaged.sort_by_key(|segment| segment.meta.time.from);
        let mut sources = BTreeMap::<_, Bounds>::new();
        for Damaged { meta, added, files } in &damaged {
            for source in &meta.sources {
                let bounds = sources.entry(*source).or_default();
                match bounds.times.last_mut() {
                    Some(last) if meta.time.from <= last.to => *last = last.hull(meta.time),
                    _ => bounds.times.push(meta.time),
                }
                bounds.last_added = bounds.last_added.max(*added);
                bounds.has_unnamed_files |= files.is_none();
                if let Some(names) = files.as_ref().and_then(|files| files.names.get(source)) {
                    bounds.names = Some(hull(names.clone(), bounds.names.take()));
                }
            }
        }
        Self { segments: damaged.into_iter().map(|segment| (segment.meta.id, segment)).collect(), sources }
    }

    /// A time from which the file has no line in a damaged segment. `None` if it surely has none at all.
    pub fn may_hold_until(&self, state: &SourceState, entry: &FileEntry) -> Option<Timestamp> {
        let (Bounds { times, last_added, .. }, own) =
            (self.sources.get(&entry.file.source)?, retained_time(state, entry));
        let latest = times[..times.partition_point(|time| time.from < own.to)].last()?;
        let is_older = entry.segments.iter().any(|first| first.born <= *last_added);
        (is_older && latest.overlaps(own)).then(|| own.to.min(latest.to))
    }

    /// Those of the files that have lines in a damaged segment.
    pub async fn held(&self, ledger: &Ledger, entries: Vec<FileEntry>) -> Result<Vec<Held>, CatalogError> {
        let firsts = BTreeSet::from_iter(entries.iter().flat_map(|entry| entry.segments.iter().copied()));
        let follow = |first| async move { ledger.live_segment(first).await.map(|live| (first, live)) };
        let live: HashMap<_, _> =
            stream::iter(firsts).map(follow).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let if_held = |entry: FileEntry| {
            let own = retained_time(ledger.snapshot().source(entry.file.source)?, &entry);
            let holders = entry.segments.iter().filter_map(|first| self.segments.get(&live[first]?));
            let holders = holders
                .filter(|it| it.meta.time.overlaps(own))
                .filter(|it| it.files.as_ref().is_none_or(|files| files.ids.contains(&entry.file.id)));
            let holders = Vec::from_iter(holders.map(|it| (it.meta.id, it.meta.time.intersect(own))));
            (!holders.is_empty()).then_some(Held { entry, holders })
        };
        Ok(entries.into_iter().filter_map(if_held).collect())
    }
}
