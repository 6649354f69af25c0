//! Rebuilds damaged segments: their files are indexed again as replacements, and then they are dropped.
//!
//! All are rebuilt together. A segment that is missing cannot say which files it had, and finding those takes a pass over
//! its sources' whole ledger, which must not be made once for each of thousands.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Bound::Unbounded;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Command, FileEntry, FileOutcome, Ledger, Segment};
use spoor_model::{FileRef, SegmentId, SourceId};
use spoor_segment::SegmentReader;
use spoor_store::Reader;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::discovery::{Order, order};
use crate::node::Node;
use crate::readable::is_damage;
use crate::task::{Reason, Task};

const DUTY: &str = "rebuild";
const LOOK_EVERY: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(3_600);
const FILES_PER_ORDER: usize = 10_000;
const LOOKUPS_AT_ONCE: usize = 64;
const SEGMENTS_AT_ONCE: usize = 8;

pub(crate) async fn run(node: Arc<Node>) {
    let mut pauses: HashMap<SegmentId, (Instant, Duration)> = HashMap::new();
    loop {
        sleep(LOOK_EVERY).await;
        if !node.catalog.owns(DUTY) {
            continue;
        }
        let snapshot = node.catalog.latest();
        pauses.retain(|&id, _| snapshot.segment(id).is_some_and(|it| it.damaged.is_some()));
        let damaged = snapshot.segments().filter(|it| it.damaged.is_some()).map(|it| it.meta.id);
        let is_due = |id: &SegmentId| pauses.get(id).is_none_or(|(tried, pause)| tried.elapsed() >= *pause);
        let due = Vec::from_iter(damaged.filter(is_due));
        if due.is_empty() {
            continue;
        }
        if let Err(error) = rebuild(&node, due.clone()).await {
            tracing::warn!(%error, "cannot rebuild damaged segments yet");
        }
        for id in due {
            let pause = pauses.get(&id).map_or(FIRST_PAUSE, |(_, pause)| (*pause * 2).min(LONGEST_PAUSE));
            pauses.insert(id, (Instant::now(), pause));
        }
    }
}

async fn rebuild(node: &Node, reported: Vec<SegmentId>) -> Result<(), Error> {
    let checks = stream::iter(reported).map(|id| if_damaged(node, id)).buffer_unordered(SEGMENTS_AT_ONCE);
    // One that cannot be checked now must not hold up the others.
    let (mut damaged, mut outcome) = (BTreeSet::new(), Ok(()));
    for checked in checks.collect::<Vec<_>>().await {
        match checked {
            Ok(id) => damaged.extend(id),
            Err(error) => outcome = Err(error),
        }
    }
    let mut files = CurrentFiles::of(node, &damaged).await?;
    while let Some(step) = files.next().await? {
        let mut by_source = BTreeMap::<SourceId, Vec<Task>>::new();
        for (file, _) in step {
            let reason = Reason::Rebuild(file.id);
            by_source.entry(file.source).or_default().push(Task::of(file, reason));
        }
        for (source, tasks) in by_source {
            order(node, source, Order::Redo(tasks)).await?;
        }
    }
    // While one holds lines that are nowhere else, it stays, and answers that meet the damage name a gap.
    let mut files = CurrentFiles::of(node, &damaged).await?;
    while let Some(step) = files.next().await? {
        for (file, holders) in step {
            damaged.retain(|id| !holders.contains(id));
            outcome = Err(Error::Unavailable(format!("{} cannot be read as it was", file.key)));
        }
    }
    let snapshot = node.catalog.latest();
    let inputs = Vec::from_iter(damaged.into_iter().filter(|id| snapshot.segment(*id).is_some()));
    if !inputs.is_empty() {
        let retire = Command::Merge { inputs: inputs.clone(), output: None, dropped: Vec::new() };
        node.catalog.commit(retire).await?;
        inputs.iter().for_each(|id| tracing::info!(segment = %id, "a damaged segment has been replaced"));
    }
    outcome
}

/// The report may have come of a bad read, and reading the segment costs far less than indexing its files.
async fn if_damaged(node: &Node, id: SegmentId) -> Result<Option<SegmentId>, Error> {
    let Some(Segment { meta, damaged, .. }) = node.catalog.latest().segment(id).cloned() else {
        return Ok(None);
    };
    let reader = SegmentReader::new(Reader::from(node.config.index.clone()), &meta);
    match async { reader?.verify().await }.await {
        Ok(()) => {
            tracing::info!(segment = %id, "a segment that was reported as damaged is sound");
            node.catalog.commit(Command::MarkSound { segment: id }).await?;
            Ok(None)
        }
        Err(error) if is_damage(&error) => {
            tracing::info!(segment = %id, damage = damaged, "rebuilding a damaged segment from its log files");
            Ok(Some(id))
        }
        Err(error) => Err(Error::unavailable(error)),
    }
}

/// A file, with those of the damaged segments that have lines of it.
type Held = (FileRef, Vec<SegmentId>);

/// The files whose current version has lines within retention in some segments, a step at a time.
struct CurrentFiles<'a> {
    node: &'a Node,
    ledger: Ledger,
    /// Those that have not been asked for their files yet.
    unasked: Vec<SegmentId>,
    /// Named by the last one that was asked, and not looked up yet.
    named: Vec<(Arc<FileRef>, SegmentId)>,
    /// Those that could not say.
    unreadable: BTreeSet<SegmentId>,
    /// The entries of their sources, once all have been asked.
    entries: Option<stream::BoxStream<'static, Result<FileEntry, spoor_catalog::CatalogError>>>,
    /// Where merges have taken the segments that files were published with.
    successors: HashMap<SegmentId, Option<SegmentId>>,
}

impl<'a> CurrentFiles<'a> {
    async fn of(node: &'a Node, segments: &BTreeSet<SegmentId>) -> Result<Self, Error> {
        let (ledger, unasked) = (node.catalog.confirmed_ledger().await?, segments.iter().copied().collect());
        let (named, unreadable, entries, successors) = Default::default();
        Ok(Self { node, ledger, unasked, named, unreadable, entries, successors })
    }

    async fn next(&mut self) -> Result<Option<Vec<Held>>, Error> {
        while self.named.len() < FILES_PER_ORDER
            && let Some(id) = self.unasked.pop()
        {
            self.ask(id).await?;
        }
        if self.named.is_empty() {
            self.next_from_ledger().await
        } else {
            self.look_up_named().await.map(Some)
        }
    }

    async fn ask(&mut self, id: SegmentId) -> Result<(), Error> {
        let Some(segment) = self.ledger.snapshot().segment(id) else { return Ok(()) };
        let reader = SegmentReader::new(Reader::from(self.node.config.index.clone()), &segment.meta);
        let hidden: HashSet<_> = segment.hidden.iter().collect();
        match async { reader?.files().await }.await {
            Ok(files) => {
                let shown = files.into_iter().filter(|file| !hidden.contains(&file.id));
                self.named.extend(shown.map(|file| (file, id)));
            }
            Err(error) if is_damage(&error) => _ = self.unreadable.insert(id),
            Err(error) => return Err(Error::unavailable(error)),
        }
        Ok(())
    }

    async fn look_up_named(&mut self) -> Result<Vec<Held>, Error> {
        let (step, ledger) =
            (self.named.split_off(self.named.len().saturating_sub(FILES_PER_ORDER)), &self.ledger);
        let current = |(file, id): (Arc<FileRef>, SegmentId)| async move {
            let entry = ledger.entry_of(&file).await?.filter(|entry| is_retained_in(ledger, entry, id));
            Ok(entry.map(|entry| (entry.file, vec![id])))
        };
        let current = stream::iter(step).map(current).buffered(LOOKUPS_AT_ONCE);
        current.try_filter_map(|file| std::future::ready(Ok(file))).try_collect().await
    }

    async fn next_from_ledger(&mut self) -> Result<Option<Vec<Held>>, Error> {
        let (ledger, mut step) = (&self.ledger, Vec::new());
        let segment = |id: &SegmentId| ledger.snapshot().segment(*id).map(|it| &it.meta);
        let entries = self.entries.get_or_insert_with(|| {
            let sources =
                BTreeSet::from_iter(self.unreadable.iter().filter_map(segment).flat_map(|it| &it.sources));
            let of_each =
                Vec::from_iter(sources.into_iter().map(|it| ledger.files(*it, (Unbounded, Unbounded))));
            stream::iter(of_each).flatten().fuse().boxed()
        });
        while step.len() < FILES_PER_ORDER
            && let Some(entry) = entries.try_next().await?
        {
            let FileOutcome::Indexed { time, .. } = entry.outcome else { continue };
            let mut holders = Vec::new();
            for &first in &entry.segments {
                let live = match self.successors.entry(first) {
                    Entry::Occupied(known) => *known.get(),
                    Entry::Vacant(unknown) => *unknown.insert(ledger.live_segment(first).await?),
                };
                let may_have_lines = |id: &SegmentId| {
                    segment(id).is_some_and(|it| it.time.overlaps(time))
                        && is_retained_in(ledger, &entry, *id)
                };
                holders.extend(live.filter(|id| self.unreadable.contains(id) && may_have_lines(id)));
            }
            if !holders.is_empty() {
                step.push((entry.file, holders));
            }
        }
        Ok(Some(step).filter(|step| !step.is_empty()))
    }
}

fn is_retained_in(ledger: &Ledger, entry: &FileEntry, segment: SegmentId) -> bool {
    let snapshot = ledger.snapshot();
    snapshot.source(entry.file.source).zip(snapshot.segment(segment)).is_some_and(|(state, segment)| {
        entry.is_listed() && state.searchable_from() < entry.time().to.min(segment.meta.time.to)
    })
}
