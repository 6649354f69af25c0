//! Counts, and first and last sightings, of addresses from the index.

use std::cmp::Reverse;

use foldhash::HashMap;
use futures::future::{try_join, try_join_all};
use serde::{Deserialize, Serialize};
use spoor_model::{SourceId, TimeRange};
use spoor_query::text::Address;

use super::{Scope, SegmentReader};
use crate::codec::candidate::Candidate;
use crate::codec::times::ZONE_BLOCKS;
use crate::key::Table;
use crate::lists::postings::{Postings, Seen};
use crate::terms::SOURCE_KEYS;
use crate::terms::addresses::{address_key, key_address};
use crate::{BlockSet, SegmentError};

/// What the index alone knows of the lines in scope that hold one address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sightings {
    /// Exact, for all blocks but `unread`.
    pub lines: u64,
    /// From the first to just after the last of those lines. None if there are none, or if `unread` is
    /// sure to hold an earlier and a later one.
    pub seen: Option<TimeRange>,
    /// Of those lines, sorted.
    pub sources: Vec<SourceId>,
    /// Blocks left out of the above, which the caller must read and add: those that straddle a time
    /// bound, and the few that may hold the first or last line when the scope cuts some lines off.
    pub unread: Vec<Candidate>,
    /// The blocks of `unread` that are sure to hold that earlier and that later line. If one cannot be
    /// read, [`SegmentReader::outermost`] gives the next.
    pub witnesses: Vec<(End, u32)>,
}

/// Which of an address's lines is sought.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    First,
    Last,
}

/// A block's number, and its lines that hold the address.
type Posting = (u32, u32);

/// How much a caller needs to know of an address's lines.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Detail {
    Sum,
    Blocks,
    /// Also the times at these ends, for which so many blocks at each are to be read.
    Times(&'static [End], usize),
}

impl Detail {
    /// For each end, the innermost of the ranges that are to be read there.
    fn witnesses<T: Copy>(self, ranges: &mut [(T, TimeRange)]) -> Vec<(End, T, TimeRange)> {
        let Self::Times(ends, blocks) = self else { return Vec::new() };
        let Some(rank) = blocks.min(ranges.len()).checked_sub(1) else { return Vec::new() };
        let witness = |&end: &End| {
            let (_, &mut (which, range), _) = match end {
                End::First => ranges.select_nth_unstable_by_key(rank, |(_, range)| range.to),
                End::Last => ranges.select_nth_unstable_by_key(rank, |(_, range)| Reverse(range.from)),
            };
            (end, which, range)
        };
        ends.iter().map(witness).collect()
    }
}

/// One address's postings, narrowed step by step.
#[derive(Default)]
struct Tally {
    /// The lines of a long list that did not have to be read.
    summed: u64,
    counted: Vec<Posting>,
    /// Known while no line has been left out.
    seen: Option<TimeRange>,
    /// No line lies outside the scope's time.
    within_time: bool,
    /// Blocks that the time of their zone does not settle.
    doubtful: Vec<Posting>,
    unread: Vec<Candidate>,
    witnesses: Vec<(End, u32)>,
}

impl SegmentReader {
    /// For a caller who may want lines from before a scope's time, in the blocks that straddle its start.
    pub fn with_early_lines(self, has_early_lines: bool) -> Self {
        Self { has_early_lines, ..self }
    }

    /// For `ADDRESS | count`: the exact number of lines in scope that hold the address anywhere, but for
    /// those in the returned blocks, which straddle a time bound and must be read.
    pub async fn count_address(
        &self,
        address: Address,
        scope: &Scope,
    ) -> Result<(u64, Vec<Candidate>), SegmentError> {
        let tally = self.tally(&[address], scope, Detail::Sum).await?.remove(&address);
        Ok(tally.map(|tally| (tally.summed + lines(&tally.counted), tally.unread)).unwrap_or_default())
    }

    /// For an address's histogram. Offers `take` numbers of lines, each of one source and somewhere within a
    /// time. What it refuses is offered again by zone and then by block. Returns the blocks that must be read:
    /// those refused, and those that straddle a time bound.
    pub async fn count_address_in_parts(
        &self,
        address: Address,
        scope: &Scope,
        mut take: impl FnMut(SourceId, TimeRange, u64) -> bool,
    ) -> Result<BlockSet, SegmentError> {
        let tally = self.tally(&[address], scope, Detail::Blocks).await?.remove(&address).unwrap_or_default();
        let mut unread: Vec<u32> = tally.unread.iter().map(|block| block.number).collect();
        let bounds = tally.seen.unwrap_or(self.tables.meta.time).intersect(scope.time);
        let (counted, lines_in) = (numbers(&tally.counted), HashMap::from_iter(tally.counted));
        let mut take = |source, time: TimeRange, blocks: &BlockSet| {
            let lines = blocks.iter().map(|number| u64::from(lines_in[&number])).sum();
            blocks.is_empty() || take(source, time.intersect(bounds), lines)
        };

        let sources = if counted.is_empty() { Vec::new() } else { self.blocks_by_source().await? };
        let sources = sources.into_iter().map(|(source, blocks)| (source, blocks.intersection(&counted)));
        let sources: Vec<_> = sources.filter(|(source, blocks)| !take(*source, bounds, blocks)).collect();
        let mut refused = Vec::new();
        if !sources.is_empty() {
            let blocks = BlockSet::union_of(sources.iter().map(|(_, blocks)| blocks.clone()));
            for zone in self.zones(&blocks, &Scope::ALL).await? {
                let parts =
                    sources.iter().map(|(source, blocks)| (*source, zone.blocks.intersection(blocks)));
                refused.extend(
                    parts.filter(|(source, part)| !take(*source, zone.time, part)).map(|(_, part)| part),
                );
            }
        }
        let offer = |Candidate { number, info, .. }| {
            if !take(info.file.source, info.time, &BlockSet::from_iter([number])) {
                unread.push(number);
            }
        };
        self.each_block(&BlockSet::union_of(refused), offer).await?;
        Ok(unread.into_iter().collect())
    }

    /// For sweeps: one answer per address, sharing page reads.
    pub async fn sightings(
        &self,
        addresses: &[Address],
        scope: &Scope,
    ) -> Result<Vec<Sightings>, SegmentError> {
        let tallies = self.tally(addresses, scope, Detail::Times(&[End::First, End::Last], 1)).await?;
        let sources = if tallies.is_empty() { Vec::new() } else { self.blocks_by_source().await? };
        let sightings = |tally: &Tally| {
            let counted = numbers(&tally.counted);
            let sources = sources.iter().filter(|(_, blocks)| !blocks.intersection(&counted).is_empty());
            Sightings {
                lines: lines(&tally.counted),
                seen: tally.seen,
                sources: sources.map(|&(source, _)| source).collect(),
                unread: tally.unread.clone(),
                witnesses: tally.witnesses.clone(),
            }
        };
        Ok(addresses.iter().map(|address| tallies.get(address).map(sightings).unwrap_or_default()).collect())
    }

    /// Goes on from a witness that could not be read, to which the scope's time reaches. Gives about `blocks`
    /// more blocks at that end, and if there are others, the witness among them.
    pub async fn outermost(
        &self,
        address: Address,
        scope: &Scope,
        end: End,
        blocks: usize,
    ) -> Result<(Vec<Candidate>, Option<u32>), SegmentError> {
        let ends: &[End] = if end == End::First { &[End::First] } else { &[End::Last] };
        let tally = self.tally(&[address], scope, Detail::Times(ends, blocks)).await?.remove(&address);
        let Tally { mut unread, witnesses, .. } = tally.unwrap_or_default();
        // Those that straddle a bound were read with that witness or before it.
        unread.retain(|block| scope.time.covers(block.info.time));
        Ok((unread, witnesses.first().map(|&(_, number)| number)))
    }

    async fn blocks_by_source(&self) -> Result<Vec<(SourceId, BlockSet)>, SegmentError> {
        if let [only] = self.tables.meta.sources[..] {
            return Ok(vec![(only, (0..self.tables.meta.blocks).into())]);
        }
        let mut sources = Vec::new();
        let add = |key, postings: &Postings| {
            sources.push((SourceId(key as u32), postings.blocks.iter().copied().collect()))
        };
        self.owners(vec![SOURCE_KEYS], add).await?;
        sources.sort_unstable_by_key(|&(source, _)| source);
        Ok(sources)
    }

    /// Has an entry for each address that may have a line in scope.
    async fn tally(
        &self,
        addresses: &[Address],
        scope: &Scope,
        detail: Detail,
    ) -> Result<HashMap<Address, Tally>, SegmentError> {
        if self.is_outside(scope) {
            return Ok(HashMap::default());
        }
        let with_times = matches!(detail, Detail::Times(..));
        let sums_suffice = detail == Detail::Sum && self.excluded_owners(scope).is_empty();
        let reads =
            [Table::Ipv4, Table::Ipv6].map(|table| self.tally_table(table, addresses, scope, sums_suffice));
        let reads = try_join_all(reads);
        let (tables, excluded) = try_join(reads, self.excluded(scope)).await?;
        let mut tallies: HashMap<Address, Tally> = tables.into_iter().flatten().collect();
        tallies.retain(|_, tally| {
            let before = tally.counted.len();
            tally.counted.retain(|&(number, _)| !excluded.contains(number));
            tally.seen = tally.seen.filter(|_| tally.counted.len() == before && tally.within_time);
            tally.summed > 0 || !tally.counted.is_empty()
        });
        let unsettled = |tally: &&mut Tally| !tally.within_time || with_times && tally.seen.is_none();
        self.settle_by_time(tallies.values_mut().filter(unsettled).collect(), scope.time, detail).await?;
        Ok(tallies)
    }

    async fn tally_table(
        &self,
        table: Table,
        addresses: &[Address],
        scope: &Scope,
        sums_suffice: bool,
    ) -> Result<Vec<(Address, Tally)>, SegmentError> {
        let keys = addresses.iter().copied().map(address_key).filter(|(of, _)| *of == table);
        let keys = keys.map(|(_, key)| key..=key).collect();
        let bounds = |seen: Option<Seen>| seen.map_or(self.tables.meta.time, Seen::range);
        let reach =
            if self.has_early_lines { TimeRange { to: scope.time.to, ..TimeRange::ALL } } else { scope.time };
        let mut tallies = Vec::new();
        let mut add = |key, postings: &Postings| {
            if reach.overlaps(bounds(postings.seen)) {
                let counted = postings.blocks.iter().copied().zip(postings.lines.iter().copied()).collect();
                let (seen, within_time) =
                    (postings.seen.map(Seen::range), scope.time.covers(bounds(postings.seen)));
                tallies.push((
                    key_address(table, key),
                    Tally { counted, seen, within_time, ..Tally::default() },
                ));
            }
        };
        let mut long = self.entries(table, keys, &mut add).await?;
        long.retain(|list| reach.overlaps(bounds(list.seen)));
        let (summed, unsummed): (Vec<_>, Vec<_>) =
            long.into_iter().partition(|list| sums_suffice && scope.time.covers(bounds(list.seen)));
        self.read_lists(unsummed.into_iter().map(|list| (list.clone(), list.key())).collect(), add).await?;
        for list in summed {
            let tally = Tally { summed: list.total_lines(), within_time: true, ..Tally::default() };
            tallies.push((key_address(table, list.key()), tally));
        }
        Ok(tallies)
    }

    /// Sorts blocks by the time of their zones, and then those that are left by their own.
    async fn settle_by_time(
        &self,
        mut tallies: Vec<&mut Tally>,
        time: TimeRange,
        detail: Detail,
    ) -> Result<(), SegmentError> {
        let all = BlockSet::union_of(tallies.iter().map(|tally| numbers(&tally.counted)));
        let zones = self.zones(&all, &Scope { time, ..Scope::ALL }).await?;
        let zone_times: HashMap<u32, TimeRange> = zones
            .iter()
            .filter_map(|zone| Some((zone.blocks.iter().next()? / ZONE_BLOCKS, zone.time)))
            .collect();
        for tally in &mut tallies {
            let time_of = |number: u32| zone_times.get(&(number / ZONE_BLOCKS)).copied();
            (tally.counted, tally.doubtful, _) = sort_out(&tally.counted, time_of, time, detail);
        }

        let doubtful = BlockSet::union_of(tallies.iter().map(|tally| numbers(&tally.doubtful)));
        let mut blocks: HashMap<u32, Candidate> = HashMap::default();
        self.each_block(&doubtful, |block| drop(blocks.insert(block.number, block))).await?;
        for tally in tallies {
            let time_of = |number: u32| blocks.get(&number).map(|block| block.info.time);
            let (counted, unread, witnesses) = sort_out(&tally.doubtful, time_of, time, detail);
            tally.counted.extend(counted);
            if !tally.counted.is_empty() {
                tally.witnesses = witnesses;
            }
            tally.unread = unread.iter().map(|(number, _)| blocks[number].clone()).collect();
        }
        Ok(())
    }
}

fn numbers(postings: &[Posting]) -> BlockSet {
    postings.iter().map(|&(number, _)| number).collect()
}

fn lines(postings: &[Posting]) -> u64 {
    postings.iter().map(|&(_, lines)| u64::from(lines)).sum()
}

/// Drops the postings outside `time`, and parts those that can simply be counted from those that need a
/// closer look: they straddle a bound, or may hold a line that `detail` asks for. Also gives the witnesses.
fn sort_out(
    postings: &[Posting],
    time_of: impl Fn(u32) -> Option<TimeRange>,
    time: TimeRange,
    detail: Detail,
) -> (Vec<Posting>, Vec<Posting>, Vec<(End, u32)>) {
    let timed = postings.iter().filter_map(|&posting| Some((posting, time_of(posting.0)?)));
    let (mut inside, straddling): (Vec<_>, Vec<_>) =
        timed.filter(|(_, range)| time.overlaps(*range)).partition(|(_, range)| time.covers(*range));
    let witnesses = detail.witnesses(&mut inside);
    let (mut counted, mut doubtful) = (Vec::new(), Vec::from_iter(straddling.iter().map(|it| it.0)));
    for (posting, range) in inside {
        let may_be_outermost = witnesses.iter().any(|(end, _, witness)| match end {
            End::First => range.from < witness.to,
            End::Last => range.to > witness.from,
        });
        if may_be_outermost { &mut doubtful } else { &mut counted }.push(posting);
    }
    (counted, doubtful, witnesses.into_iter().map(|(end, (number, _), _)| (end, number)).collect())
}
