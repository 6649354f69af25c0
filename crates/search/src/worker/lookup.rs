//! The pieces that read the index: from a segment to the blocks worth reading.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::try_join_all;
use spoor_model::{SegmentMeta, TimeRange};
use spoor_query::text::Address;
use spoor_query::{Function, Input, Key, Origin, Partial, Pipeline};
use spoor_segment::{BlockSet, NamedPlans, Scope, SegmentError, SegmentReader, Sightings, ZONE_BLOCKS, Zone};
use spoor_store::Reader;

use super::compiled::{Compiled, SweepPlans};
use super::sighting_reads::SightingReads;
use super::stores::unhedged;
use super::summaries::summarise;
use crate::job::{Goal, JobSource, takes_unread};
use crate::outcome::Outcome;
use crate::piece::{FEW_BLOCKS, LOOKUP_WEIGHT, Piece, Witness, Work};
use crate::protocol::{SegmentView, Task, Terms};

/// Lines of so many scattered blocks can wait for each other, so their times need not be known before they are read.
const MOST_BLOCKS_IN_ANY_ORDER: usize = 2048;
const BLOCKS_PER_SCAN: usize = 24;
/// Under a limit, the newest blocks are picked by their own times. Those of so many zones are one small request.
const MOST_ZONES_TIMED: usize = 128;
const BLOCKS_PER_TIMED_SCAN: usize = 8;
const REQUESTS_PER_LOOKUP: u64 = 2;
/// A common word is in millions of a segment's blocks, and a piece for each zone of each segment would swamp
/// the coordinator. So a probe hands out the newest, and one piece for the rest.
const FIRST_BATCH_BLOCKS: u64 = 16 << 10;
const FIRST_BATCH_BLOCKS_UNDER_A_LIMIT: u64 = 4 << 10;
const BATCH_GROWTH: u64 = 8;
const MOST_BATCH_BLOCKS: u64 = 256 << 10;

pub struct Lookup<'a> {
    compiled: &'a Compiled,
    meta: &'a SegmentMeta,
    view: &'a SegmentView,
    terms: &'a Terms,
    /// How many more blocks the slice may read of those that its probes find.
    allowance: &'a AtomicUsize,
    to_read_here: Vec<Piece>,
    segment: SegmentReader,
    outcome: Outcome,
}

impl<'a> Lookup<'a> {
    /// Also gives the blocks that this slice is to read.
    pub async fn run(
        compiled: &'a Compiled,
        index: &Reader,
        task: &'a Task,
        piece: &'a Piece,
        allowance: &'a AtomicUsize,
    ) -> Result<(Outcome, Vec<Piece>), SegmentError> {
        if let Work::Route(router) = &piece.work {
            let named = router.ask(index, compiled.plans()).await?;
            let mut outcome = Outcome { routed: vec![(piece.segment, named)], ..Outcome::default() };
            outcome.done.requests.routers = unhedged(index.totals());
            return Ok((outcome, Vec::new()));
        }
        let (view, terms, (to_read_here, outcome)) =
            (&task.segments[&piece.segment], &task.terms, Default::default());
        let (meta, segment) = (&*view.meta, SegmentReader::new(index.clone(), &view.meta)?);
        let segment = segment.with_early_lines(
            meta.sources.iter().filter_map(|id| compiled.job.sources.get(id)).any(|it| it.expired.is_some()),
        );
        let mut lookup = Self { compiled, meta, view, terms, allowance, to_read_here, segment, outcome };
        match piece.work {
            Work::List(ref blocks) => lookup.outcome.next = lookup.list(blocks).await?,
            Work::Scan(ref blocks) => lookup.to_read_here = lookup.list(blocks).await?,
            Work::Older { batch, .. } => {
                let mut zones = lookup.segment.zones(&lookup.candidates().await?.1, &lookup.scope()).await?;
                zones.retain(|zone| zone.time.to <= piece.time.to);
                lookup.hand_out(zones, batch).await?;
            }
            Work::Outermost(ref witness) => lookup.outermost(witness).await?,
            Work::Probe { ref indicators, .. } => lookup.probe(indicators.as_ref(), index).await?,
            Work::Route(_) | Work::Read(_) => unreachable!("they have no segment's record"),
        }
        Ok((lookup.outcome, lookup.to_read_here))
    }

    async fn probe(&mut self, indicators: Option<&NamedPlans>, index: &Reader) -> Result<(), SegmentError> {
        let mut before_rows = None;
        match self.compiled.job.goal {
            Goal::Aggregate { counted_address: Some(address), ref pipeline } => match pipeline {
                Pipeline::Aggregate { aggregate, .. } if !self.is_one_group(&aggregate.by, pipeline) => {
                    self.count_in_groups(address, pipeline).await?
                }
                _ => self.count(address, pipeline).await?,
            },
            Goal::Sweep(_) => self.sweep(self.compiled.sweep_plans(indicators)).await?,
            _ => {
                let candidates;
                (self.outcome, candidates) = self.candidates().await?;
                before_rows = Some(index.totals());
                self.schedule(&candidates).await?
            }
        }
        self.outcome.done.segments = 1;
        self.outcome.done.blocks_probed = self.meta.blocks.into();
        let found = || self.outcome.next.iter().chain(&self.to_read_here);
        let sums = (found().map(Piece::blocks).sum(), found().map(|piece| self.bytes_of(piece)).sum());
        (self.outcome.done.blocks_found, self.outcome.done.bytes_found) = sums;
        let Outcome { done, seen, partial, .. } = &mut self.outcome;
        let purpose = match (done.blocks_found == 0 && seen.is_empty() && partial.is_none(), indicators) {
            (false, _) => &mut done.requests.probes,
            (true, Some(_)) => &mut done.requests.false_probes,
            (true, None) => &mut done.requests.loose_probes,
        };
        *purpose = unhedged(before_rows.unwrap_or_else(|| index.totals()));
        Ok(())
    }

    fn bytes_of(&self, piece: &Piece) -> u64 {
        match &piece.work {
            Work::Read(read) => read.block.info.bytes.into(),
            Work::List(blocks) | Work::Scan(blocks) => self.usual_bytes(blocks.whole_blocks()),
            _ => self.usual_bytes(piece.blocks() as f64),
        }
    }

    fn usual_bytes(&self, blocks: f64) -> u64 {
        (self.meta.log_bytes as f64 * blocks / f64::from(self.meta.blocks)) as u64
    }

    /// The blocks to read, after whatever the summaries give in place of the others.
    async fn candidates(&self) -> Result<(Outcome, BlockSet), SegmentError> {
        if let Some(pipeline) = self.compiled.job.summed_up() {
            return summarise(&self.compiled.job, pipeline, &self.segment, &self.scope()).await;
        }
        let (plans, scopes) = (self.compiled.plans(), self.scopes(|source| source.filter));
        let probes = scopes.iter().map(|(filter, scope)| self.segment.probe(&plans[*filter], scope));
        Ok((Outcome::default(), BlockSet::union_of(try_join_all(probes).await?)))
    }

    /// Whether all the segment's lines belong to the same row.
    fn is_one_group(&self, by: &[Key], pipeline: &Pipeline) -> bool {
        !by.contains(&Key::Value(Input::Source)) && takes_unread(pipeline, self.meta.time)
    }

    async fn count_in_groups(&mut self, address: Address, pipeline: &Pipeline) -> Result<(), SegmentError> {
        let Some(mut partial) = Partial::new(pipeline) else { return Ok(()) };
        let mut unread = Vec::new();
        for scope in self.exact_scopes().values() {
            let take = |source, time, lines| {
                let source = self.compiled.job.sources.get(&source).map_or("", |source| &source.name);
                partial.add_unread(lines, time, Origin { source, file: "" }).unwrap_or_else(|too_large| {
                    self.outcome.refusal = Some(too_large.to_string());
                    true
                })
            };
            unread.push(self.segment.count_address_in_parts(address, scope, take).await?);
        }
        self.outcome.partial = Some(partial);
        self.schedule(&BlockSet::union_of(unread)).await
    }

    async fn count(&mut self, address: Address, pipeline: &Pipeline) -> Result<(), SegmentError> {
        let needs_times = matches!(pipeline, Pipeline::Aggregate { aggregate, .. }
            if aggregate.measures.iter().any(|measure| measure.function != Function::Count));
        let segment = &self.segment;
        let sight = |scope| async move {
            match needs_times {
                true => Ok(segment.sightings(&[address], scope).await?.remove(0)),
                false => segment.count_address(address, scope).await.map(|(lines, unread)| Sightings {
                    lines,
                    unread,
                    ..Sightings::default()
                }),
            }
        };
        let scopes = self.exact_scopes();
        let sightings = try_join_all(scopes.values().map(sight)).await?;
        self.outcome.partial = Partial::new(pipeline);
        let mut reads = SightingReads::new(self.meta);
        for (sighting, scope) in sightings.into_iter().zip(scopes.values()) {
            let add = |partial: &mut Partial| {
                let otherwise = if needs_times { TimeRange::EMPTY } else { self.meta.time };
                partial.add_unread(sighting.lines, sighting.seen.unwrap_or(otherwise), Origin::default())
            };
            assert_eq!(self.outcome.partial.as_mut().map(add), Some(Ok(true)), "the table needs no lines");
            reads.add(sighting, scope, None);
        }
        self.outcome.next.extend(reads.into_pieces());
        Ok(())
    }

    /// Addresses are counted by the index. Every other indicator is counted in whichever blocks are read.
    async fn sweep(&mut self, plans: SweepPlans<'_>) -> Result<(), SegmentError> {
        let (scope, scopes) = (self.scope(), self.exact_scopes());
        let sightings =
            try_join_all(scopes.values().map(|scope| self.segment.sightings(&plans.addresses, scope)));
        let (sightings, candidates) =
            futures::try_join!(sightings, self.segment.probe_many(&plans.plans, &scope))?;

        let mut reads = SightingReads::new(self.meta);
        for (sightings, scope) in sightings.into_iter().zip(scopes.values()) {
            for (&indicator, sighting) in plans.address_indicators.iter().zip(sightings) {
                if sighting.lines > 0 {
                    // With no times, the blocks to read hold the first and the last line.
                    let time = sighting.seen.unwrap_or(TimeRange::EMPTY);
                    self.outcome.see(indicator, sighting.lines, time, sighting.sources.iter().copied());
                }
                reads.add(sighting, scope, Some(indicator));
            }
        }
        let others = BlockSet::union_of(candidates).difference(&reads.numbers());
        self.outcome.next.extend(reads.into_pieces());
        self.schedule(&others).await
    }

    async fn outermost(&mut self, lost: &Witness) -> Result<(), SegmentError> {
        let scope =
            Scope { time: lost.rest, sources: lost.sources.clone(), hidden: self.view.hidden.clone() };
        let address = self.compiled.counted_address(lost.indicator).expect("only an address has witnesses");
        let (blocks, witness) = self.segment.outermost(address, &scope, lost.end, lost.next_blocks).await?;
        let mut reads = SightingReads::new(self.meta);
        reads.add_in_place_of(lost, blocks, witness, &scope);
        self.outcome.done.blocks_found = reads.numbers().len() as u64;
        self.outcome.next.extend(reads.into_pieces());
        Ok(())
    }

    async fn schedule(&mut self, blocks: &BlockSet) -> Result<(), SegmentError> {
        let goal = &self.compiled.job.goal;
        let (limited, count) = (goal.limit().is_some(), blocks.len());
        let are_listed = self.needs_listing(blocks, self.meta.blocks);
        if count <= FEW_BLOCKS && !limited && self.may_read_here(count) {
            self.to_read_here.extend(self.list(blocks).await?);
            return Ok(());
        }
        // A segment of one zone has no finer times to offer than its rows.
        if count <= FEW_BLOCKS && (limited || are_listed)
            || self.meta.blocks <= ZONE_BLOCKS && are_listed && !limited
        {
            let is_due =
                |piece: &Piece| Some(piece.time.to) > self.terms.read_down_to && self.may_read_here(1);
            let (due, others): (Vec<_>, Vec<_>) = self.list(blocks).await?.into_iter().partition(is_due);
            self.to_read_here.extend(due);
            self.outcome.next.extend(others);
            return Ok(());
        }
        let is_in_range = self.meta.blocks <= ZONE_BLOCKS || self.scope().time.covers(self.meta.time);
        if !limited && !are_listed && is_in_range && count <= MOST_BLOCKS_IN_ANY_ORDER {
            self.scan_later(blocks, self.meta.time, self.usual_bytes(count as f64));
            return Ok(());
        }
        if self.picks_by_time() && blocks.groups(ZONE_BLOCKS).len() <= MOST_ZONES_TIMED {
            return self.hand_out_by_time(blocks).await;
        }
        let batch = match goal {
            // These leave out the blocks that the index has counted, which a second probe would not.
            Goal::Sweep(_) | Goal::Aggregate { counted_address: Some(_), .. } => u64::MAX,
            _ if limited => FIRST_BATCH_BLOCKS_UNDER_A_LIMIT,
            _ => FIRST_BATCH_BLOCKS,
        };
        self.hand_out(self.segment.zones(blocks, &self.scope()).await?, batch).await
    }

    fn may_read_here(&self, blocks: usize) -> bool {
        self.allowance.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(blocks)).is_ok()
    }

    /// Makes pieces of the zones, which come newest first, as far as about `batch` blocks.
    async fn hand_out(&mut self, mut zones: Vec<Zone>, batch: u64) -> Result<(), SegmentError> {
        let id = self.meta.id;
        let mut newer_blocks = 0;
        // Zones that end at the same time stay together, since only that time says which were put off.
        let cut = zones.array_windows().position(|[newer, older]| {
            newer_blocks += newer.blocks.len() as u64;
            newer_blocks >= batch && older.time.to < newer.time.to
        });
        if let Some(older) = cut.map(|last| zones.split_off(last + 1)) {
            let time = older.iter().fold(TimeRange::EMPTY, |time, zone| time.hull(zone.time));
            let blocks = older.iter().map(|zone| zone.blocks.len() as u64).sum();
            let batch = MOST_BATCH_BLOCKS.min(batch * BATCH_GROWTH);
            let work = Work::Older { blocks, batch };
            self.outcome.next.push(Piece::new(id, time, LOOKUP_WEIGHT, work));
        }
        let picks_by_time = self.picks_by_time();
        let thick = zones.extract_if(.., |zone| picks_by_time && zone.blocks.len() > BLOCKS_PER_TIMED_SCAN);
        self.hand_out_by_time(&BlockSet::union_of(thick.map(|zone| zone.blocks))).await?;
        for (zone, places) in join_sparse(zones) {
            if self.needs_listing(&zone.blocks, ZONE_BLOCKS) {
                let weight = LOOKUP_WEIGHT * places.div_ceil(REQUESTS_PER_LOOKUP);
                self.outcome.next.push(Piece::new(id, zone.time, weight, Work::List(zone.blocks)));
            } else {
                self.scan_later(&zone.blocks, zone.time, zone.log_bytes);
            }
        }
        Ok(())
    }

    fn picks_by_time(&self) -> bool {
        self.compiled.job.goal.limit().is_some()
            && self.segment.has_block_times()
            && self.terms.wave.is_none()
    }

    /// In runs, newest first, so that no row is read of a block that the limit leaves out.
    async fn hand_out_by_time(&mut self, blocks: &BlockSet) -> Result<(), SegmentError> {
        let times = self.segment.block_times(blocks, &self.scope()).await?;
        for run in times.chunks(BLOCKS_PER_TIMED_SCAN) {
            let time = run.iter().fold(TimeRange::EMPTY, |all, (_, time)| all.hull(*time));
            let own = blocks.subset(run.iter().map(|(number, _)| *number));
            if run.len() > 1 && run.iter().all(|(_, own)| own.to == time.to) {
                // Lines of one time are ordered by file and record, which only the rows have.
                self.outcome.next.push(Piece::new(self.meta.id, time, LOOKUP_WEIGHT, Work::List(own)));
            } else {
                self.scan_later(&own, time, self.usual_bytes(run.len() as f64));
            }
        }
        Ok(())
    }

    /// Whether the coordinator must know these blocks one by one, which costs a second request for each
    /// sidecar. Blocks that lie thick may each hold many lines, which must leave in order as they come.
    fn needs_listing(&self, blocks: &BlockSet, among: u32) -> bool {
        let goal = &self.compiled.job.goal;
        let are_thick = match goal.limit() {
            Some(_) => blocks.len() > BLOCKS_PER_SCAN,
            None => blocks.whole_blocks() > f64::from(among) / 4.0,
        };
        // A query that asks for a number of workers has its blocks spread over them singly.
        goal.is_ordered() && are_thick
            || self.terms.wave.is_some() && (goal.is_ordered() || blocks.len() <= FEW_BLOCKS)
    }

    /// `whole_bytes` is the size of the blocks with all their sections.
    fn scan_later(&mut self, blocks: &BlockSet, time: TimeRange, whole_bytes: u64) {
        for chunk in blocks.chunks(BLOCKS_PER_SCAN) {
            let bytes = whole_bytes as f64 * chunk.whole_blocks() / blocks.len() as f64;
            self.outcome.next.push(Piece::scan(self.meta.id, time, chunk, bytes as u64));
        }
    }

    async fn list(&self, blocks: &BlockSet) -> Result<Vec<Piece>, SegmentError> {
        let mut blocks = self.segment.blocks(blocks, &self.scope()).await?;
        blocks.retain(|block| self.compiled.job.wants(&block.info));
        blocks.sort_unstable_by_key(|block| block.number);
        Ok(blocks.into_iter().map(|block| Piece::read(self.meta.id, block.into())).collect())
    }

    /// Covers all that the query may see of the segment, and perhaps some lines that retention has given up.
    fn scope(&self) -> Scope {
        let nothing = || Scope { time: TimeRange::EMPTY, sources: Some(Vec::new()), hidden: Vec::new() };
        self.scopes(|_| ()).remove(&()).unwrap_or_else(nothing)
    }

    /// Together exactly what the query may see, for counts that no later check corrects.
    fn exact_scopes(&self) -> BTreeMap<TimeRange, Scope> {
        self.scopes(|source| source.time.intersect(self.meta.time))
    }

    /// One scope for each group of the query's sources that the segment holds.
    fn scopes<K: Ord>(&self, group: impl Fn(&JobSource) -> K) -> BTreeMap<K, Scope> {
        let mut scopes = BTreeMap::new();
        for id in &self.meta.sources {
            let wanted =
                self.compiled.job.sources.get(id).filter(|source| source.reach().overlaps(self.meta.time));
            let Some(source) = wanted else { continue };
            let scope = scopes.entry(group(source)).or_insert_with(|| Scope {
                time: TimeRange::EMPTY,
                sources: None,
                hidden: self.view.hidden.clone(),
            });
            scope.time = scope.time.hull(source.reach());
            scope.sources.get_or_insert_default().push(*id);
        }
        for scope in scopes.values_mut() {
            scope.sources.take_if(|sources| sources.len() == self.meta.sources.len());
        }
        scopes
    }
}

/// In a huge segment even 10,000 hits lie one to a zone, and a piece for each would cost more than its
/// request. So zones that follow each other in time are joined while they are small. Also gives how many were.
fn join_sparse(zones: Vec<Zone>) -> Vec<(Zone, u64)> {
    let mut joined: Vec<(Zone, u64)> = Vec::new();
    for zone in zones {
        match joined.last_mut().filter(|(last, _)| last.blocks.len() + zone.blocks.len() <= BLOCKS_PER_SCAN) {
            Some((last, count)) => {
                last.absorb(zone);
                *count += 1;
            }
            None => joined.push((zone, 1)),
        }
    }
    joined
}
