//! Marks the files that an upgrade may read otherwise, by the [traces](Trace) of its changes. It reads no log.
//!
//! Marks last, so a survey that is cut off can start again on any node. See journal/surveys.md.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Amend, Command, FileEntry, FileOutcome, Segment, Snapshot, SourceState, Survey};
use spoor_model::{FileRef, Reading, SegmentId, SegmentMeta, Seq, SourceId};
use spoor_query::{Expr, Pattern, Test};
use spoor_records::{Trace, is_framed_as_json, is_of_earlier_reading};
use spoor_segment::{Generation, Plan, Scope, SegmentError, SegmentReader};
use spoor_store::Reader;

use super::queue::ALL_KEYS;
use crate::Error;
use crate::node::Node;
use crate::pipeline::{ENDS_IN_RECORD, HeldBlocks};
use crate::readable::is_damage;

/// Each asks for a few dozen pages, and hunts share the store with them.
const SEGMENTS_AT_ONCE: usize = 8;
const LOOKUPS_AT_ONCE: usize = 64;
const FILES_PER_COMMIT: usize = 2_000;
/// Bounds the rows that are held at once.
const BLOCKS_AT_ONCE: usize = 4_096;

pub(super) fn is_awaited(snapshot: &Snapshot) -> bool {
    snapshot.sources().any(|state| state.reindexing.awaited_survey().is_some())
}

pub(super) async fn run(node: &Node) -> Result<(), Error> {
    let snapshot = node.catalog.confirmed().await?;
    let awaited = |state: &SourceState| Some((state.source.id, state.reindexing.awaited_survey()?));
    let orders = BTreeMap::from_iter(snapshot.sources().filter_map(awaited));
    let has_some = |it: &&Segment| it.meta.sources.iter().any(|source| orders.contains_key(source));
    let segments = snapshot.segments().filter(has_some).map(|it| it.meta.id).collect();
    drop(snapshot);
    let traces = Trace::all_since(Reading::OF_FORMAT_5).unwrap_or_default();
    let unreadable =
        by_index(node, segments, &Vec::from_iter(orders.keys().copied()), &plan_of(&traces)).await?;
    for (source, order) in orders {
        by_ledger(node, source, order, &unreadable).await?;
    }
    Ok(())
}

fn plan_of(traces: &[Trace]) -> Plan {
    let one_of =
        |texts: &&[&str]| Expr::any(texts.iter().map(|it| Expr::anywhere(Test::Pattern(Pattern::word(it)))));
    Plan::new(&Expr::any(traces.iter().filter_map(|trace| match trace {
        Trace::Words(lists) => Some(Expr::all(lists.iter().map(one_of))),
        _ => None,
    })))
}

/// Gives the segments that are damaged. It follows the others through merges, since it may take too long to hold a snapshot.
async fn by_index(
    node: &Node,
    mut left: Vec<SegmentId>,
    sources: &[SourceId],
    plan: &Plan,
) -> Result<Vec<Arc<SegmentMeta>>, Error> {
    let (mut done, mut unreadable) = (BTreeSet::new(), Vec::new());
    while !left.is_empty() {
        let (ledger, mut live) = (node.catalog.ledger(), BTreeSet::new());
        let _pin = node.catalog.pin(ledger.snapshot());
        for id in left.split_off(left.len().saturating_sub(8 * SEGMENTS_AT_ONCE)) {
            live.extend(ledger.live_segment(id).await?.filter(|it| done.insert(*it)));
        }
        let segments = Vec::from_iter(live.iter().filter_map(|id| ledger.snapshot().segment(*id)));
        let surveys = Vec::from_iter(segments.into_iter().map(|it| in_segment(node, it, sources, plan)));
        let damaged: Vec<_> = stream::iter(surveys).buffer_unordered(SEGMENTS_AT_ONCE).try_collect().await?;
        unreadable.extend(damaged.into_iter().flatten());
    }
    Ok(unreadable)
}

/// Gives the segment if it is damaged.
async fn in_segment(
    node: &Node,
    segment: &Segment,
    sources: &[SourceId],
    plan: &Plan,
) -> Result<Option<Arc<SegmentMeta>>, Error> {
    // The ledger shows the files of the first generation, and those of a lost segment get today's reading as it is rebuilt.
    if Generation::of(&segment.meta) == Generation::First || segment.is_lost() {
        return Ok(None);
    }
    let scope = Scope { sources: Some(sources.to_vec()), hidden: segment.hidden.to_vec(), ..Scope::ALL };
    let find = async {
        let reader = SegmentReader::new(Reader::from(node.config.index.clone()), &segment.meta)?;
        let mut files = HashMap::new();
        for blocks in reader.probe(plan, &scope).await?.chunks(BLOCKS_AT_ONCE) {
            let rows = reader.blocks(&blocks, &scope).await?;
            let old = rows.into_iter().map(|row| row.info).filter(is_of_earlier_reading);
            files.extend(old.map(|info| (info.file.id, info.file)));
        }
        Ok::<_, SegmentError>(Vec::from_iter(files.into_values()))
    };
    let files = match find.await {
        Ok(files) => files,
        Err(error) if is_damage(&error) => return Ok(Some(segment.meta.clone())),
        Err(error) => return Err(Error::unavailable(error)),
    };
    for files in files.chunks(FILES_PER_COMMIT) {
        mark(node, files.to_vec()).await?;
    }
    Ok(None)
}

/// An amendment passes over an entry that was displaced meanwhile, so this looks until it sees the marks.
async fn mark(node: &Node, mut files: Vec<Arc<FileRef>>) -> Result<(), Error> {
    while !files.is_empty() {
        let ledger = &node.catalog.confirmed_ledger().await?;
        let lookups = stream::iter(files).map(|file| async move { ledger.entry_of(&file).await });
        let entries: Vec<_> = lookups.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let is_to_mark = |it: &FileEntry| !it.facts.may_be_misread && it.is_read_before(Reading::VERSION);
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        files = Vec::new();
        for entry in entries.into_iter().flatten().filter(is_to_mark) {
            by_source.entry(entry.file.source).or_default().push(entry.amend(Amend::MarkMisread));
            files.push(entry.file.into());
        }
        by_source.retain(|source, _| ledger.snapshot().source(*source).is_some());
        files.retain(|file| by_source.contains_key(&file.source));
        for (source, files) in by_source {
            node.catalog.commit(Command::Amend { source, files }).await?;
        }
    }
    Ok(())
}

/// What an entry says of its file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Clear,
    TracedIfJson,
    Traced,
}

fn verdict(state: &SourceState, entry: &FileEntry, traces: Option<&[Trace]>) -> Verdict {
    let facts = &entry.facts;
    let of_trace = |trace: &Trace| match trace {
        Trace::ReadInPart if is_read_in_part(entry) => Verdict::Traced,
        Trace::MalformedJson if facts.guessed_times + facts.records_without_fields > 0 => {
            Verdict::TracedIfJson
        }
        Trace::LongBeforeItsFile
            if state.source.settings.retention_days.is_some() && entry.has_long_past_times() =>
        {
            Verdict::Traced
        }
        _ => Verdict::Clear,
    };
    match traces {
        Some(traces) if !facts.may_be_misread => traces.iter().map(of_trace).fold(Verdict::Clear, Ord::max),
        _ => Verdict::Traced,
    }
}

fn is_read_in_part(FileEntry { facts, outcome, .. }: &FileEntry) -> bool {
    // Of a local log that ends inside a record, 0.4.0 only warned.
    let was_warned_of =
        matches!(outcome, FileOutcome::Indexed { warning: Some(it), .. } if it.contains(ENDS_IN_RECORD));
    facts.records_read_in_part > 0 || facts.cut_short.is_some() || was_warned_of
}

/// Ends the source's survey. A file that an `unreadable` segment may hold is marked, since that may be put back as it was.
async fn by_ledger(
    node: &Node,
    source: SourceId,
    order: Seq,
    unreadable: &[Arc<SegmentMeta>],
) -> Result<(), Error> {
    let ledger = node.catalog.confirmed_ledger().await?;
    let Some(state) = ledger.snapshot().source(source) else { return Ok(()) };
    // A new retention may not have moved the bound yet.
    let retained_from = state.bound_at(node.environment.now()).max(state.retained_from);
    let (state, mut found) = (&SourceState { retained_from, ..state.clone() }, Survey::default());
    let (mut groups, mut traces) =
        (ledger.entries(source, ALL_KEYS).try_chunks(FILES_PER_COMMIT), HashMap::new());
    while let Some(mut group) = groups.try_next().await.map_err(|failed| failed.1)? {
        found.has_misdated |=
            !state.source.is_internal() && group.iter().any(|it| state.may_have_misdated(it));
        group.retain(|it| it.is_read_before(Reading::VERSION));
        let verdicts = Vec::from_iter(group.iter().map(|entry| {
            let version = entry.facts.reading.version;
            let traces = traces.entry(version).or_insert_with(|| Trace::all_since(version));
            let is_unseen =
                unreadable.iter().any(|it| it.sources.contains(&source) && it.time.overlaps(entry.time()));
            (entry, verdict(state, entry, traces.as_deref().filter(|_| !is_unseen)))
        }));
        let unsettled = verdicts.iter().filter(|it| it.1 == Verdict::TracedIfJson).map(|it| it.0);
        let latest = node.catalog.ledger();
        let _pin = node.catalog.pin(latest.snapshot());
        let mut held = HeldBlocks::of(node, &latest, unsettled.collect()).await?;
        let traced = Vec::from_iter(verdicts.into_iter().filter_map(|(entry, verdict)| {
            let mut is_json = || {
                held.take_undamaged(entry)
                    .is_none_or(|rows| rows.iter().any(|row| is_framed_as_json(&row.info)))
            };
            (verdict == Verdict::Traced || verdict == Verdict::TracedIfJson && is_json()).then_some(entry)
        }));
        found.has_marked |= !traced.is_empty();
        let unmarked = traced.into_iter().filter(|it| !it.facts.may_be_misread);
        mark(node, unmarked.map(|it| it.file.clone().into()).collect()).await?;
    }
    let rules = node.rules.for_snapshot(&node.catalog.latest()).await.map_err(Error::unavailable)?;
    found.is_indivisible = rules.need_every_line_of(&state.source);
    node.catalog.commit(Command::EndSurvey { source, order, found }).await?;
    Ok(())
}
