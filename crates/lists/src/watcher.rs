//! Finds the entries of the watched lists in the blocks that are indexed.
//!
//! A block's keys pass a filter, and then name the few entries that it may hold, as a hunt's probe names blocks.
//! Only if there are any are its records looked at, by the matcher of sweeps.

use std::sync::Arc;

use foldhash::HashSet;
use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::Snapshot;
use spoor_model::{RuleInfo, Seq};
use spoor_query::{
    Expr, IndicatorMatcher, Origin, Scan, ScanBuffers, SweepBuffers, Target, Test, TooMuchComputed,
};
use spoor_records::{Block, Record};
use spoor_segment::{IndexedBlocks, Prefixes};

use crate::blobs::{Blobs, compute};
use crate::entry::{Entry, EntryId, Rank};
use crate::error::Result;
use crate::filter::Filter;
use crate::list::{List, version_in};
use crate::part::{EVERY_BLOCK, Marks, PageReader, Pages, Part, TriggerTable, check_of};
use crate::progress::Progress;

const PARTS_READ_AT_ONCE: usize = 8;

/// One version of all watched lists. Share it between threads freely.
#[derive(Default)]
pub struct Watcher {
    version: Seq,
    lists: Vec<Arc<WatchedList>>,
    parts: Vec<LoadedPart>,
    filter: Arc<Filter>,
    prefixes: Prefixes,
    /// The entries that the index cannot narrow.
    in_any_block: Option<Candidates>,
}

pub struct WatchedList {
    pub list: List,
    pub rule: Arc<RuleInfo>,
    floods: HashSet<EntryId>,
}

/// An entry, as its list is watched.
#[derive(Clone)]
pub struct Watched {
    pub list: Arc<WatchedList>,
    pub entry: Entry,
    pub rank: Rank,
}

impl Watched {
    pub fn is_in(&self, record: &Record<'_>) -> bool {
        let matcher = IndicatorMatcher::new(&[&self.entry.listed.target]);
        !matcher.find(record, &mut SweepBuffers::default()).is_empty()
    }

    /// Whether all its old lines are one alert.
    pub fn is_flood(&self) -> bool {
        self.list.floods.contains(&self.rank.id)
    }
}

#[derive(Clone)]
struct LoadedPart {
    list: Arc<WatchedList>,
    part: Part,
    pages: Pages,
    triggers: TriggerTable,
    removed: Marks,
}

/// Keep one per thread.
#[derive(Default)]
pub struct WatchBuffers {
    triggers: Vec<u64>,
    pages: PageReader,
    scan: ScanBuffers,
    sweep: SweepBuffers,
}

struct Candidates {
    entries: Vec<Watched>,
    /// Parses only the records that may hold any.
    scan: Scan,
    matcher: IndicatorMatcher,
}

impl Watcher {
    /// Reads only the parts that `earlier` lacks.
    pub(crate) async fn load(blobs: &Blobs, snapshot: &Snapshot, earlier: &Self) -> Result<Self> {
        let mut lists = Vec::new();
        for list in List::all(snapshot)?.into_iter().filter(|list| list.settings.watch) {
            let floods = Progress::of(snapshot, &list.name)?.floods.into_keys().collect();
            lists.push(Arc::new(WatchedList { rule: list.rule().into(), list, floods }));
        }
        let mut loads = Vec::new();
        for list in &lists {
            loads.extend(list.list.parts.iter().filter(|part| part.roles.indicator).map(|part| async move {
                let known = earlier.parts.iter().find(|it| it.part.pages == part.pages);
                LoadedPart::load(blobs, list, part, known)
                    .await
                    .map_err(|error| error.in_list(&list.list.name))
            }));
        }
        let parts: Vec<_> = stream::iter(loads).buffered(PARTS_READ_AT_ONCE).try_collect().await?;
        let are_same = parts.iter().map(|it| it.part.pages).eq(earlier.parts.iter().map(|it| it.part.pages));
        let (version, filter) = (version_in(snapshot), earlier.filter.clone());
        compute(move || {
            let mut watcher = Self { version, lists, parts, filter, ..Self::default() };
            let tables = || watcher.parts.iter().map(|part| &part.triggers);
            if !are_same {
                let count = tables().map(|table| table.triggers().len()).sum();
                watcher.filter = Filter::of(count, tables().flat_map(TriggerTable::triggers)).into();
            }
            tables().for_each(|table| watcher.prefixes |= table.prefixes);
            watcher.in_any_block =
                watcher.candidates(&[EVERY_BLOCK], |_| true, &mut PageReader::default())?;
            Ok(watcher)
        })
        .await
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn version(&self) -> Seq {
        self.version
    }

    pub fn lists(&self) -> &[Arc<WatchedList>] {
        &self.lists
    }

    /// Visits each record of the block with each entry that it holds. `indexed` has the keys of all its records.
    pub fn each_match<'a>(
        &self,
        block: &Block<'_>,
        indexed: impl Iterator<Item = &'a IndexedBlocks>,
        buffers: &mut WatchBuffers,
        mut visit: impl FnMut(&Record<'_>, &Watched),
    ) -> Result<()> {
        let WatchBuffers { triggers, pages, scan, sweep } = buffers;
        triggers.clear();
        indexed.for_each(|blocks| blocks.add_triggers(self.prefixes, triggers));
        let (passed, mut checks) = (self.filter.passing(triggers), None::<HashSet<u32>>);
        let has_check = |check| {
            checks.get_or_insert_with(|| triggers.iter().copied().map(check_of).collect()).contains(&check)
        };
        for candidates in self.candidates(&passed, has_check, pages)?.iter().chain(&self.in_any_block) {
            let scanned = candidates.scan.each_match(block, Origin::default(), scan, |record, _| {
                let held = candidates.matcher.find(record, sweep);
                held.iter().for_each(|&at| visit(record, &candidates.entries[at as usize]));
                Ok::<_, TooMuchComputed>(())
            });
            scanned.expect("a list's filter computes no field");
        }
        Ok(())
    }

    fn candidates(
        &self,
        triggers: &[u64],
        mut has_check: impl FnMut(u32) -> bool,
        reader: &mut PageReader,
    ) -> Result<Option<Candidates>> {
        let (mut entries, mut numbers) = (Vec::new(), Vec::new());
        for part in &self.parts {
            triggers.iter().for_each(|trigger| part.triggers.expect(*trigger));
        }
        for LoadedPart { list, part, pages, triggers: table, removed } in &self.parts {
            let filed = triggers.iter().flat_map(|trigger| table.entries_of(*trigger));
            let live =
                filed.filter(|&(check, number)| !removed.has(number) && (check == 0 || has_check(check)));
            numbers.extend(live.map(|(_, number)| number));
            numbers.sort_unstable();
            numbers.dedup();
            for number in numbers.drain(..) {
                let mut entry = reader.entry(pages, number)?;
                entry.added = list.list.watched(part.resolve(entry.added));
                entries.push(Watched { list: list.clone(), rank: entry.rank(), entry });
            }
        }
        Ok((!entries.is_empty()).then(|| {
            let targets: Arc<[Target]> = entries.iter().map(|it| it.entry.listed.target.clone()).collect();
            let matcher = IndicatorMatcher::new(&targets);
            let scan = Scan::new(&Expr::anywhere(Test::Indicators(targets)), None);
            Candidates { entries, scan: scan.expect("indicators always compile"), matcher }
        }))
    }
}

impl LoadedPart {
    async fn load(blobs: &Blobs, list: &Arc<WatchedList>, part: &Part, known: Option<&Self>) -> Result<Self> {
        let removed = match known.filter(|known| known.part.removed == part.removed) {
            Some(known) => known.removed.clone(),
            None => part.read_removed(blobs).await?,
        };
        let (pages, triggers) = match known {
            Some(known) => (known.pages.clone(), known.triggers.clone()),
            None => {
                let (pages, triggers) = tokio::try_join!(blobs.read(part.pages), read_triggers(blobs, part))?;
                (Pages::new(pages), triggers)
            }
        };
        Ok(Self { list: list.clone(), part: part.clone(), pages, triggers, removed })
    }
}

/// A release that makes other keys of a block makes the table anew.
async fn read_triggers(blobs: &Blobs, part: &Part) -> Result<TriggerTable> {
    if let Some(stored) = TriggerTable::new(blobs.read(part.triggers).await?)? {
        return Ok(stored);
    }
    let entries = part.read_all_but(blobs, &Marks::default()).await?;
    let made = compute(move || TriggerTable::new(TriggerTable::encode(&entries).into())).await?;
    Ok(made.expect("it has the present rules"))
}
