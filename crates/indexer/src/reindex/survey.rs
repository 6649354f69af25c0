//! Marks the files that an upgrade may read otherwise, by the [traces](Trace) of its changes. It reads no log.
//!
//! Marks last, so a survey that is cut off can start again on any node. See journal/surveys.md.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Amend, Command, FileEntry, FileOutcome, Segment, Snapshot, SourceState, Survey};
use spoor_model::{FileRef, Reading, SegmentId, SegmentMeta, Seq, SourceId, TimeRange};
use spoor_query::{Expr, Pattern, Test};
use spoor_records::{Difference, Forms, Framing, Trace, is_framed, is_read_before};
use spoor_segment::{Generation, Plan, Scope, SegmentError, SegmentReader};
use spoor_store::Reader;

use super::bounds::{Cover, times_of_any_reading};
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

/// The words that some changes leave in the index.
struct Hunt {
    plan: Plan,
    /// With a framing, it seeks the blocks that are framed so and lack the words.
    among: Option<Framing>,
    /// The first version of the reading that has those changes.
    reading: u16,
    may_redate: bool,
}

/// What the index has shown beside the marks.
#[derive(Default)]
struct Sighted {
    unreadable: Vec<Arc<SegmentMeta>>,
    /// The sources with a marked file whose lines may get other times.
    redated: BTreeSet<SourceId>,
}

pub(super) async fn run(node: &Node) -> Result<(), Error> {
    let snapshot = node.catalog.confirmed().await?;
    let awaited = |state: &SourceState| Some((state.source.id, state.reindexing.awaited_survey()?));
    let orders = BTreeMap::from_iter(snapshot.sources().filter_map(awaited));
    let has_some = |it: &&Segment| it.meta.sources.iter().any(|source| orders.contains_key(source));
    let segments = snapshot.segments().filter(has_some).map(|it| it.meta.id).collect();
    let readings = snapshot.sources().filter(|it| orders.contains_key(&it.source.id)).flat_map(|it| {
        let first =
            if it.reindexing.is_from_before_format_6() { Reading::OF_FORMAT_6 } else { Reading::VERSION };
        first..=it.reindexing.reading()
    });
    let hunts = Vec::from_iter(BTreeSet::from_iter(readings).into_iter().flat_map(hunts_for));
    drop(snapshot);
    let sighted = by_index(node, segments, &Vec::from_iter(orders.keys().copied()), &hunts).await?;
    for (source, order) in orders {
        by_ledger(node, source, order, &sighted).await?;
    }
    Ok(())
}

/// For the changes that this version of the reading has brought.
fn hunts_for(reading: u16) -> impl Iterator<Item = Hunt> {
    let word = |text: &&str| Expr::anywhere(Test::Pattern(Pattern::word(text)));
    let one_of = move |texts: &&[&str]| Expr::any(texts.iter().map(word));
    let by_absence = differences(reading - 1, reading).filter_map(move |it| {
        let Trace::FramedWithout(framing, words) = it.trace else { return None };
        let plan = Plan::new(&Expr::all(words.iter().map(word)));
        Some(Hunt { plan, among: Some(framing), reading, may_redate: it.may_redate() })
    });
    let by_presence = [false, true].into_iter().filter_map(move |may_redate| {
        let brought = differences(reading - 1, reading).filter(|it| it.may_redate() == may_redate);
        let words = Vec::from_iter(brought.filter_map(|it| match it.trace {
            Trace::Words(lists) => Some(Expr::all(lists.iter().map(one_of))),
            _ => None,
        }));
        (!words.is_empty()).then(|| Hunt {
            plan: Plan::new(&Expr::any(words)),
            among: None,
            reading,
            may_redate,
        })
    });
    by_presence.chain(by_absence)
}

fn differences(earlier: u16, later: u16) -> impl Iterator<Item = Difference> {
    Difference::all().filter(move |it| it.is_new_to(earlier) && !it.is_new_to(later))
}

/// It follows the segments through merges, since it may take too long to hold a snapshot.
async fn by_index(
    node: &Node,
    mut left: Vec<SegmentId>,
    sources: &[SourceId],
    hunts: &[Hunt],
) -> Result<Sighted, Error> {
    let (mut done, mut sighted) = (BTreeSet::new(), Sighted::default());
    while !left.is_empty() && !hunts.is_empty() {
        let (ledger, mut live) = (node.catalog.ledger(), BTreeSet::new());
        let _pin = node.catalog.pin(ledger.snapshot());
        for id in left.split_off(left.len().saturating_sub(8 * SEGMENTS_AT_ONCE)) {
            live.extend(ledger.live_segment(id).await?.filter(|it| done.insert(*it)));
        }
        let segments = Vec::from_iter(live.iter().filter_map(|id| ledger.snapshot().segment(*id)));
        let surveys = Vec::from_iter(segments.into_iter().map(|it| in_segment(node, it, sources, hunts)));
        let mut surveys = stream::iter(surveys).buffer_unordered(SEGMENTS_AT_ONCE);
        while let Some(Sighted { unreadable, redated }) = surveys.try_next().await? {
            sighted.unreadable.extend(unreadable);
            sighted.redated.extend(redated);
        }
    }
    Ok(sighted)
}

async fn in_segment(
    node: &Node,
    segment: &Segment,
    sources: &[SourceId],
    hunts: &[Hunt],
) -> Result<Sighted, Error> {
    let mut sighted = Sighted::default();
    // The ledger shows the files of the first generation, and those of a lost segment get today's reading as it is rebuilt.
    if Generation::of(&segment.meta) == Generation::First || segment.is_lost() {
        return Ok(sighted);
    }
    let scope = Scope { sources: Some(sources.to_vec()), hidden: segment.hidden.to_vec(), ..Scope::ALL };
    let find = async {
        let (reader, mut found) =
            (SegmentReader::new(Reader::from(node.config.index.clone()), &segment.meta)?, Vec::new());
        for hunt in hunts {
            let mut files = HashMap::new();
            let mut sought = reader.probe(&hunt.plan, &scope).await?;
            if hunt.among.is_some() {
                sought = reader.probe(&Plan::new(&Expr::all([])), &scope).await?.difference(&sought);
            }
            for blocks in sought.chunks(BLOCKS_AT_ONCE) {
                let rows = reader.blocks(&blocks, &scope).await?;
                let old = rows.into_iter().map(|row| row.info).filter(|it| is_read_before(it, hunt.reading));
                let old = old.filter(|it| hunt.among.is_none_or(|framing| is_framed(it, framing)));
                files.extend(old.map(|info| (info.file.id, info.file)));
            }
            found.push(Vec::from_iter(files.into_values()));
        }
        Ok::<_, SegmentError>(found)
    };
    let found = match find.await {
        Ok(found) => found,
        Err(error) if is_damage(&error) => {
            return Ok(Sighted { unreadable: vec![segment.meta.clone()], ..sighted });
        }
        Err(error) => return Err(Error::unavailable(error)),
    };
    for (hunt, files) in hunts.iter().zip(found) {
        sighted.redated.extend(files.iter().map(|it| it.source).filter(|_| hunt.may_redate));
        for files in files.chunks(FILES_PER_COMMIT) {
            mark(node, files.to_vec(), hunt.reading).await?;
        }
    }
    Ok(sighted)
}

/// An amendment passes over an entry that was displaced meanwhile, so this looks until it sees the marks.
async fn mark(node: &Node, mut files: Vec<Arc<FileRef>>, reading: u16) -> Result<(), Error> {
    while !files.is_empty() {
        let ledger = &node.catalog.confirmed_ledger().await?;
        let lookups = stream::iter(files).map(|file| async move { ledger.entry_of(&file).await });
        let entries: Vec<_> = lookups.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        let is_to_mark = |it: &FileEntry| !it.facts.may_be_misread && it.is_read_before(reading);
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

/// If the entry shows the trace, how one of the file's blocks must be framed too.
fn framing_of(trace: Trace, state: &SourceState, entry: &FileEntry) -> Option<Framing> {
    let facts = &entry.facts;
    match trace {
        Trace::ReadInPart => is_read_in_part(entry).then_some(Framing::Any),
        Trace::MalformedJson => {
            (facts.guessed_times + facts.records_without_fields > 0).then_some(Framing::Json)
        }
        Trace::LongBeforeItsFile => (state.source.settings.retention_days.is_some()
            && entry.has_long_past_times())
        .then_some(Framing::Any),
        Trace::LongPastMention => (entry.has_long_past_times()
            && Forms(facts.forms).has_all(&["time-elsewhere"]))
        .then_some(Framing::Any),
        Trace::Forms(names, framing) => Forms(facts.forms).has_all(names).then_some(framing),
        Trace::Words(_) | Trace::FramedWithout(..) | Trace::Missing(_) => None,
    }
}

/// A reason to read a file again, which holds if one of its blocks is framed so.
struct Suspicion {
    framing: Framing,
    may_redate: bool,
}

fn suspicions(state: &SourceState, entry: &FileEntry, sighted: &Sighted) -> Vec<Suspicion> {
    let (source, version) = (state.source.id, entry.facts.reading.version);
    // A segment that cannot be read may be put back as it was.
    let is_unseen =
        sighted.unreadable.iter().any(|it| it.sources.contains(&source) && it.time.overlaps(entry.time()));
    if version < Reading::OF_FORMAT_5 || is_unseen {
        return vec![Suspicion { framing: Framing::Any, may_redate: true }];
    }
    let by_words = Suspicion { framing: Framing::Any, may_redate: sighted.redated.contains(&source) };
    let by_entry = differences(version, state.reindexing.reading()).filter_map(|it| {
        Some(Suspicion { framing: framing_of(it.trace, state, entry)?, may_redate: it.may_redate() })
    });
    by_entry.chain(entry.facts.may_be_misread.then_some(by_words)).collect()
}

fn is_read_in_part(FileEntry { facts, outcome, .. }: &FileEntry) -> bool {
    // Of a local log that ends inside a record, 0.4.0 only warned.
    let was_warned_of =
        matches!(outcome, FileOutcome::Indexed { warning: Some(it), .. } if it.contains(ENDS_IN_RECORD));
    facts.records_read_in_part > 0 || facts.cut_short.is_some() || was_warned_of
}

/// Ends the source's survey.
async fn by_ledger(node: &Node, source: SourceId, order: Seq, sighted: &Sighted) -> Result<(), Error> {
    let ledger = node.catalog.confirmed_ledger().await?;
    let Some(state) = ledger.snapshot().source(source) else { return Ok(()) };
    // A new retention may not have moved the bound yet.
    let retained_from = state.bound_at(node.environment.now()).max(state.retained_from);
    let (state, mut found) = (&SourceState { retained_from, ..state.clone() }, Survey::default());
    let (reading, mut marked, mut formless_until) = (state.reindexing.reading(), Cover::default(), None);
    let mut groups = ledger.entries(source, ALL_KEYS).try_chunks(FILES_PER_COMMIT);
    while let Some(mut group) = groups.try_next().await.map_err(|failed| failed.1)? {
        found.has_misdated |=
            !state.source.is_internal() && group.iter().any(|it| state.may_have_misdated(it));
        group.retain(|it| it.is_read_before(reading));
        let formless = group.iter().filter(|it| {
            it.facts.reading.version == Reading::OF_FORMAT_6
                && it.is_untraceable_for(reading)
                && it.facts.kept.is_none()
        });
        formless_until = formless.map(|it| times_of_any_reading(it).to).max().max(formless_until);
        let traced = traced_among(node, state, &group, sighted).await?;
        found.has_marked |= !traced.is_empty();
        traced.iter().for_each(|(_, time)| marked.add(*time));
        let unmarked = traced.into_iter().filter(|(it, _)| !it.facts.may_be_misread);
        mark(node, unmarked.map(|(it, _)| it.file.clone().into()).collect(), reading).await?;
    }
    let rules = node.rules.for_snapshot(&node.catalog.latest()).await.map_err(Error::unavailable)?;
    found.is_indivisible = rules.need_every_line_of(&state.source);
    let end = match reading > Reading::OF_FORMAT_6 {
        true => {
            Command::EndSurveyWithTimes { source, order, found, marked: marked.into_ranges(), formless_until }
        }
        false => Command::EndSurvey { source, order, found },
    };
    node.catalog.commit(end).await?;
    Ok(())
}

/// Each with the times that its lines have now, or may have once it is read again.
async fn traced_among<'a>(
    node: &Node,
    state: &SourceState,
    entries: &'a [FileEntry],
    sighted: &Sighted,
) -> Result<Vec<(&'a FileEntry, TimeRange)>, Error> {
    let suspects = Vec::from_iter(entries.iter().map(|it| (it, suspicions(state, it, sighted))));
    let needs_rows = |all: &[Suspicion]| all.iter().any(|it| it.framing != Framing::Any);
    let unsettled = suspects.iter().filter(|it| needs_rows(&it.1)).map(|it| it.0);
    let latest = node.catalog.ledger();
    let _pin = node.catalog.pin(latest.snapshot());
    let mut held = HeldBlocks::of(node, &latest, unsettled.collect()).await?;
    Ok(Vec::from_iter(suspects.into_iter().filter_map(|(entry, all)| {
        let rows = needs_rows(&all).then(|| held.take_undamaged(entry)).flatten();
        let holds = |it: &&Suspicion| {
            it.framing == Framing::Any
                || rows.as_ref().is_none_or(|rows| rows.iter().any(|row| is_framed(&row.info, it.framing)))
        };
        let may_redate = all.iter().filter(holds).map(|it| it.may_redate).max()?;
        Some((entry, if may_redate { times_of_any_reading(entry) } else { entry.time() }))
    })))
}
