//! Drives a query's pieces until none is left, and knows how new a line still to come can be.

use std::collections::HashSet;
use std::sync::Arc;

use futures::FutureExt;
use spoor_catalog::{Pin, Snapshot};
use spoor_model::{SegmentId, Timestamp};
use spoor_store::Abilities;

use super::backlog::{Flight, Flights, Occupancy, Queue};
use super::filtering::Filtering;
use super::outages::{Outage, Outages};
use super::question::{Question, Selection};
use super::recall::{Found, Known, Recall};
use super::routes::{Routes, Target, report_damage};
use crate::filters::Verdicts;
use crate::job::Goal;
use crate::large_tables::bytes_on_lines;
use crate::local_node::LocalNode;
use crate::outcome::{Cause, Done, Outcome};
use crate::piece::{LOOKUP_WEIGHT, Load, PIECE_BYTES, Piece, Work, cut, probe_weight};
use crate::position::Position;
use crate::protocol::{Lane, MOST_QUICK_WEIGHT, SegmentView, Task, Terms, Vitals};
use crate::scatter::{Scatter, Settled};
use crate::schedule::hedging::Role;
use crate::schedule::pace::{Demand, Pace};
use crate::schedule::placement::FAN_OUT;
use crate::segment_groups::Groups;
use crate::{SearchError, Stats, Tuning};

const HUNT_WORKERS_PER_CORE: usize = 4;
const LEAST_HUNT_WORKERS: usize = 8;
const MOST_SLICES_OF_ROUTERS: usize = 64;
const MOST_WAITING_READS: usize = 500_000;
/// After this many, it is the query that crashes workers and not a record.
const MOST_CRASHED_PIECES: usize = 64;

/// The work that is due belongs in this lane, and nothing more starts until the query has moved there.
pub struct Outgrown(pub Lane);

pub struct Gather {
    local: Arc<LocalNode>,
    question: Arc<Question>,
    pub selection: Selection,
    _pin: Pin,
    pub terms: Terms,
    scatter: Scatter,
    /// It has been taken from there, and is yet to be handed on.
    settled: Option<Settled>,
    pace: Pace,
    routes: Routes,
    filtering: Filtering,
    /// All are asked at once, whatever the pace of the other lookups.
    routers: Queue,
    lookups: Queue,
    reads: Queue,
    flights: Flights,
    /// Of all that has been started, which decides its lane.
    weight: u64,
    /// Of the probes that a filter would have saved. Those tell of the cluster's state, and not of a large hunt.
    unfiltered_weight: u64,
    /// Of the segments that were probed newest first, a window at a time.
    blocks_in_windows: u64,
    pub done: Done,
    /// Set once there is no point in trying the remaining pieces.
    hopeless: Option<Cause>,
    outages: Outages,
    crashed_pieces: usize,
    /// Lines from an earlier run of the same job, not yet handed on.
    recalled: Option<Outcome>,
    spent_recalling: Stats,
    found: Found,
}

impl Gather {
    /// Starts on the snapshot at hand while the bucket confirms it, which saves a hunt one round trip.
    /// Nothing is accepted before the two have been reconciled.
    pub async fn confirmed(
        local: &Arc<LocalNode>,
        question: &Arc<Question>,
        memory: usize,
    ) -> Result<Self, SearchError> {
        let mut early = Self::without_probes(local, question, local.catalog.latest()).ok();
        if let Some(recall) = recall_for(local, question)
            && let Some(known) =
                early.as_ref().and_then(|early| recall.find(&question.principal, &early.selection))
            && let Some(early) = early
        {
            return early.resume(recall, &known).await;
        }
        if let Some(early) = &mut early {
            early.add_probes(&early.selection.segments.clone());
            if !question.must_scan {
                _ = early.dispatch(question.first_demand(), false, memory);
            }
        }
        let follow_filters = async {
            while let Some(early) = &mut early
                && let Some(verdicts) = early.filtering.next(true).await
            {
                early.follow_filters(verdicts);
                _ = early.dispatch(question.first_demand(), false, memory);
            }
            std::future::pending().await
        };
        let snapshot = tokio::select! {
            biased;
            snapshot = local.catalog.confirmed() => snapshot?,
            never = follow_filters => never,
        };
        match early {
            Some(early) if early.selection.snapshot.seq() == snapshot.seq() => Ok(early),
            Some(early) => early.reconcile(snapshot),
            None => Self::new(local, question, snapshot),
        }
    }

    /// Takes over what is known of the older segments, and probes only the rest.
    async fn resume(mut self, recall: &Recall, known: &Known) -> Result<Self, SearchError> {
        let files = recall.files_intact(known, &self.question.index_url, &self.selection, &self.terms);
        let (snapshot, (intact, spent)) = tokio::try_join!(self.local.catalog.confirmed(), files.map(Ok))?;
        let job = self.selection.job.bytes.clone();
        if snapshot.seq() != self.selection.snapshot.seq() {
            self = Self::without_probes(&self.local, &self.question, snapshot.clone())?;
        }
        self.spent_recalling = spent;
        let holds = intact && known.applies_to(&snapshot) && self.selection.job.bytes == job;
        let probed =
            if holds { known.uncovered(&self.selection.segments) } else { self.selection.segments.clone() };
        self.add_probes(&probed);
        if holds {
            self.done.segments += (self.selection.segments.len() - probed.len()) as u64;
            self.recalled = Some(Outcome { lines: known.lines_in(&snapshot), ..Outcome::default() });
        }
        Ok(self)
    }

    /// Call it only once every piece is done and no line was cut.
    pub fn remember(&mut self) {
        if let Some(recall) = recall_for(&self.local, &self.question) {
            recall.keep(&self.question.principal, &self.selection, std::mem::take(&mut self.found));
        }
    }

    pub fn new(
        local: &Arc<LocalNode>,
        question: &Arc<Question>,
        snapshot: Arc<Snapshot>,
    ) -> Result<Self, SearchError> {
        let mut gather = Self::without_probes(local, question, snapshot)?;
        gather.add_probes(&gather.selection.segments.clone());
        Ok(gather)
    }

    fn without_probes(
        local: &Arc<LocalNode>,
        question: &Arc<Question>,
        snapshot: Arc<Snapshot>,
    ) -> Result<Self, SearchError> {
        let (pin, selection) = (local.catalog.pin(&snapshot), question.select(snapshot)?);
        let scatter =
            Scatter::new(local.clone(), Role::Coordinator, question.tuning.hedging, Vitals::default());
        let cores = scatter.neighbours().cores;
        let workers = question.tuning.workers.unwrap_or(match question.lane {
            Lane::Quick | Lane::Large => (cores * HUNT_WORKERS_PER_CORE).max(LEAST_HUNT_WORKERS),
            Lane::Background | Lane::Sweep => match cores * local.config.background_workers_per_core {
                workers @ ..=FAN_OUT => workers,
                // A relay answers when its slowest worker does, so about half of those that count as busy are done.
                workers => 2 * workers,
            },
        });
        let limited = matches!(question.first_demand(), Demand::Lines(_));
        let workers = workers.clamp(1, local.config.most_workers);
        let mut pace = Pace::new(workers, question.tuning.workers.is_some(), limited, question.must_scan);
        if selection.confined {
            pace.confine();
        }
        Ok(Self {
            local: local.clone(),
            question: question.clone(),
            _pin: pin,
            terms: Terms {
                job: selection.job.bytes.clone(),
                sources: selection.job.sources.clone(),
                large_job: selection.job.large.clone(),
                compiled_bytes: question.goal.compiled_bytes(&selection.job.bytes)
                    + bytes_on_lines(&question.filters),
                principal: question.principal.as_str().into(),
                lane: question.lane,
                hedging: question.tuning.hedging,
                wave: None,
                read_down_to: None,
                is_near_scan_limit: false,
            },
            selection,
            scatter,
            settled: None,
            pace,
            routes: Routes::default(),
            filtering: Filtering::default(),
            weight: 0,
            unfiltered_weight: 0,
            blocks_in_windows: 0,
            routers: Queue::new(question.goal.is_ordered()),
            lookups: Queue::new(question.goal.is_ordered()),
            reads: Queue::new(question.goal.is_ordered()),
            flights: Flights::default(),
            done: Done::default(),
            hopeless: None,
            outages: Outages::default(),
            crashed_pieces: 0,
            recalled: None,
            spent_recalling: Stats::default(),
            found: Found::default(),
        })
    }

    fn reconcile(mut self, snapshot: Arc<Snapshot>) -> Result<Self, SearchError> {
        let selection = self.question.select(snapshot.clone())?;
        if selection.job.bytes != self.selection.job.bytes {
            return Self::new(&self.local, &self.question, snapshot);
        }
        self._pin = self.local.catalog.pin(&snapshot);
        let old = std::mem::replace(&mut self.selection, selection);
        let stale = old.segments.not_in(&self.selection.segments);
        self.routes.leave_out(&stale);
        let stale: HashSet<SegmentId> = stale.iter().map(|segment| segment.meta.id).collect();
        if !stale.is_empty() {
            let touches_stale = |task: &Task| task.pieces.iter().any(|piece| stale.contains(&piece.segment));
            for (id, task) in self.scatter.withdraw(touches_stale) {
                self.flights.remove(id);
                task.pieces.iter().for_each(|piece| self.enqueue(piece.clone()));
            }
            self.lookups.retain(|piece| !stale.contains(&piece.segment));
            self.done.segments -= self.filtering.leave_out(&stale) as u64;
        }
        self.add_probes(&self.selection.segments.not_in(&old.segments));
        Ok(self)
    }

    fn add_probes(&mut self, segments: &Groups) {
        let (pieces, mut unrouted) = self.routes.plan(&self.question, segments);
        self.filtering.ask(&self.local, &self.question, &self.selection.snapshot, &mut unrouted);
        pieces.into_iter().for_each(|piece| self.routers.push(piece));
        self.probe(unrouted.into_iter().map(|id| (id, None)).collect());
    }

    fn probe(&mut self, targets: Vec<Target>) {
        for (id, indicators) in targets {
            let meta = &self.selection.snapshot.segment(id).expect("only selected segments are probed").meta;
            let weight = match (&indicators, &self.question.goal) {
                (Some(named), Goal::Sweep(_)) => probe_weight(named.len()),
                _ => self.question.probe_weight,
            };
            self.lookups.push(Piece::new(
                id,
                meta.time,
                weight,
                Work::Probe { blocks: meta.blocks.into(), indicators },
            ));
        }
    }

    fn follow_filters(&mut self, Verdicts { ruled_out, may_match, unfiltered, .. }: Verdicts) {
        self.done.segments += ruled_out.len() as u64;
        self.unfiltered_weight += unfiltered.len() as u64 * self.question.probe_weight;
        self.probe(may_match.into_iter().chain(unfiltered).map(|id| (id, None)).collect());
    }

    /// A router that cannot be asked leaves no gap: its members are probed instead.
    fn follow_routers(&mut self, outcome: &mut Outcome) {
        for (router, named) in std::mem::take(&mut outcome.routed) {
            if let objects @ Some(_) = self.routes.damage_in(router, &named) {
                tokio::spawn(report_damage(self.local.catalog.clone(), router, objects));
            }
            let (targets, ruled_out) = self.routes.answered(router, &named);
            self.done.segments += ruled_out as u64;
            self.pace.routed(targets.len(), ruled_out);
            self.probe(targets);
        }
        outcome.unread.retain(|unread| {
            let Some(members) = self.routes.unanswered(unread.segment) else { return true };
            self.probe(members);
            if matches!(unread.cause, Cause::IndexMissing | Cause::IndexDamaged(_)) {
                tokio::spawn(report_damage(self.local.catalog.clone(), unread.segment, None));
            }
            false
        });
    }

    /// No line still to come is greater. None if none is to come.
    pub fn frontier(&self) -> Option<&Position> {
        self.waiting_bound().max(self.bound_under_way())
    }

    fn bound_under_way(&self) -> Option<&Position> {
        self.flights.bound().max(self.filtering.bound())
    }

    fn waiting_bound(&self) -> Option<&Position> {
        self.routers.bound().max(self.lookups.bound()).max(self.reads.bound())
    }

    /// Forgets the waiting pieces that can give only lines less than `floor`.
    pub fn ignore_below(&mut self, floor: &Position) {
        self.lookups.drop_below(floor);
        self.reads.drop_below(floor);
    }

    /// Starts what the pace allows. When `crowded`, lines are piling up behind a slice under way, and only
    /// pieces that hold them back too are started. `memory` is the query's share of the node's.
    pub fn dispatch(&mut self, demand: Demand, crowded: bool, memory: usize) -> Result<(), Outgrown> {
        self.pace.memory = memory;
        if self.hopeless.is_some() || crowded && self.bound_under_way() > self.waiting_bound() {
            return Ok(());
        }
        let within_limit = self.question.scan_limit.saturating_sub(self.done.scanned_bytes);
        let window = self.pace.read_window(demand).min(within_limit).max(1);
        let (lookups, reads) = self.take_due(window, within_limit, self.pace.probes_for(demand));
        let weight: u64 = lookups.iter().chain(&reads).map(|piece| piece.weight).sum();
        // What is sure to follow counts too, so that a large hunt leaves the quick lane before it has used it.
        let waiting =
            if self.question.reads_all_it_finds() { (self.lookups.load + self.reads.load).weight } else { 0 };
        let excused = self.unfiltered_weight.min(MOST_QUICK_WEIGHT);
        let lane = Lane::for_weight((self.weight + weight + waiting).saturating_sub(excused))
            .max(Lane::for_weight(self.weight_of_all_probes()).min(Lane::Large));
        let lane = if self.has_become_scan() { Lane::Background } else { lane };
        if lane > self.terms.lane {
            lookups.into_iter().chain(reads).for_each(|piece| self.enqueue(piece));
            return Err(Outgrown(lane));
        }
        self.weight += weight;
        self.terms.read_down_to = match demand {
            // Its probes start together, so any of them may find newer blocks than another.
            Demand::Lines(_) if self.selection.confined => Some(Timestamp::MAX),
            _ => self.lookups.bound().map(|bound| bound.time),
        };
        let at_most: u64 = lookups.iter().chain(&reads).map(|piece| piece.most_scanned_bytes(true)).sum();
        // Workers then hand back the blocks that they find, and so try none that has been given up.
        self.terms.is_near_scan_limit = self.flights.occupancy().most_scanned_bytes + at_most > within_limit
            || self.outages.doubts_a_source();
        self.launch_lookups(lookups);
        self.launch(reads, false);
        Ok(())
    }

    /// Lookups and reads, the newest of either first, until the reading that they are expected to bring fills
    /// the window. No block is taken that might not fit in the bytes that are still `within_limit`.
    fn take_due(&mut self, window: u64, within_limit: u64, least_probes: u64) -> (Vec<Piece>, Vec<Piece>) {
        let taken = self.flights.occupancy();
        let (mut load, mut workers) = (taken.load, self.free_workers(taken) as f64);
        let sampled = self.blocks_in_windows.saturating_sub(load.probed_blocks);
        // Like a router, a keeper may yet name newer segments.
        let keepers = Load { routers: self.filtering.bound().is_some().into(), ..Load::default() };
        let probe_window =
            self.pace.probe_window(load + keepers + self.routers.load + self.lookups.load, sampled);
        let most_read_bytes = (MOST_WAITING_READS * PIECE_BYTES).min(self.pace.memory / 4);
        let lookups_left = load.routers + load.probes + load.listed_blocks + self.lookups.len() as u64;
        let gathers = !self.question.must_scan && self.pace.awaits_full_width(self.reads.len(), lookups_left);
        // Trickling single pieces would cost a call each, so wait until there is room for a fair share.
        let fair_share = self.reads.load.read_weight.min(self.pace.share(false)).min(window / 2);
        let may_read = !gathers && load.read_weight + fair_share <= window;
        let (mut lookups, mut reads) = (Vec::new(), Vec::new());
        let mut promised_bytes = taken.most_scanned_bytes;
        while workers > 0.0 {
            let has_room = load.read_weight + self.pace.weight_expected(load) < window;
            let next_lookup = self.lookups.peek().filter(|_| self.reads.load.memory_bytes < most_read_bytes);
            let read_is_next = !gathers
                && self.reads.len() > 0
                && (next_lookup.is_none() || self.reads.bound() >= self.lookups.bound());
            let queue = match next_lookup {
                _ if self.routers.len() > 0 => &mut self.routers,
                _ if read_is_next && may_read && load.read_weight < window => &mut self.reads,
                Some(next)
                    if !read_is_next
                        && has_room
                        && (next.load().probes == 0
                            || load.probed_blocks < probe_window
                            || (probe_window > 0 && load.named < least_probes)) =>
                {
                    &mut self.lookups
                }
                _ => break,
            };
            let bytes = queue.peek().map_or(0, |piece| piece.most_scanned_bytes(false));
            if bytes > 0 && promised_bytes + bytes > within_limit {
                if bytes > within_limit {
                    self.hopeless = Some(Cause::OverLimit);
                }
                break;
            }
            promised_bytes += bytes;
            let piece = queue.pop().expect("it is not empty");
            load = load + piece.load();
            workers -= piece.weight as f64 / self.pace.share(piece.is_lookup()).max(1) as f64;
            if piece.is_lookup() { &mut lookups } else { &mut reads }.push(piece);
        }
        if probe_window < u64::MAX {
            self.blocks_in_windows += load.probed_blocks - taken.load.probed_blocks;
        }
        (lookups, reads)
    }

    /// What summaries leave is read whole, so more than a little of it is a scan.
    pub fn has_become_scan(&self) -> bool {
        self.question.uses_summaries && self.done.bytes_found > MOST_QUICK_WEIGHT
    }

    pub fn has_met_limit(&self) -> bool {
        self.hopeless == Some(Cause::OverLimit)
    }

    pub fn move_to(&mut self, lane: Lane) {
        self.terms.lane = lane;
    }

    fn free_workers(&self, taken: Occupancy) -> usize {
        self.pace.workers().saturating_sub(taken.workers).min(FAN_OUT.saturating_sub(taken.slices) * FAN_OUT)
    }

    /// As far as the routers that have answered show it.
    fn weight_of_all_probes(&self) -> u64 {
        match self.question.reads_all_it_finds() && self.flights.occupancy().load.routers > 0 {
            true => self.pace.named_expected(self.selection.segments.len()) * LOOKUP_WEIGHT,
            false => 0,
        }
    }

    /// A slice answers when its slowest read does. So a hunt's routers get one each, and what one names is probed at once.
    fn launch_lookups(&mut self, mut lookups: Vec<Piece>) {
        if self.terms.lane == Lane::Quick
            && self.question.tuning.workers.is_none()
            && self.local.pool.resident().is_some()
        {
            let routers =
                lookups.extract_if(.., |piece| piece.load().routers > 0 && !piece.suspect).collect();
            cut(routers, MOST_SLICES_OF_ROUTERS)
                .into_iter()
                .for_each(|pieces| self.launch_slice(pieces, 1, true));
        }
        self.launch(lookups, true);
    }

    fn launch(&mut self, batch: Vec<Piece>, lookups: bool) {
        let (taken, weight) = (self.flights.occupancy(), batch.iter().map(|piece| piece.weight).sum());
        let (suspects, batch): (Vec<_>, Vec<_>) = batch.into_iter().partition(|piece| piece.suspect);
        let wanted = match lookups && self.terms.lane == Lane::Large {
            true => self.pace.workers_for_probes(
                weight,
                batch.len(),
                self.weight.max(self.weight_of_all_probes()),
            ),
            false => self.pace.workers_for(weight, batch.len(), lookups),
        };
        let workers = wanted.min(self.free_workers(taken));
        self.terms.wave = self.question.tuning.workers.map(|_| self.local.next_wave());
        if workers == 0 {
            batch.into_iter().for_each(|piece| self.enqueue(piece));
        } else {
            let slices = cut(batch, self.pace.slices_for(workers, FAN_OUT - taken.slices, taken.direct));
            let (each, extra) = (workers / slices.len(), workers % slices.len());
            for (index, pieces) in slices.into_iter().enumerate() {
                self.launch_slice(pieces, each + usize::from(index < extra), lookups);
            }
        }
        for suspect in suspects {
            if self.free_workers(self.flights.occupancy()) > 0 {
                self.launch_slice(vec![suspect], 1, lookups);
            } else {
                self.enqueue(suspect);
            }
        }
    }

    fn launch_slice(&mut self, pieces: Vec<Piece>, workers: usize, lookups: bool) {
        let weight = if lookups { 0 } else { pieces.iter().map(|piece| piece.weight).sum() };
        let view_of = |id| {
            let segment = self.selection.snapshot.segment(id)?;
            Some(SegmentView { meta: segment.meta.clone(), hidden: segment.hidden.clone() })
        };
        let task = Task::new(self.terms.clone(), pieces, view_of, workers, self.pace.output_allowed(weight));
        let flight = Flight::new(&task, self.question.goal.is_ordered());
        self.flights.insert(self.scatter.launch(task), flight);
    }

    fn enqueue(&mut self, piece: Piece) {
        match piece.work {
            Work::Route(_) => self.routers.push(piece),
            _ if piece.is_lookup() => self.lookups.push(piece),
            _ => self.reads.push(piece),
        }
    }

    /// The next outcome, less its further pieces, or None once nothing is under way. Safe to drop midway.
    pub async fn next(&mut self) -> Option<Outcome> {
        let outcome = match self.recalled.take() {
            Some(recalled) => recalled,
            None => self.next_from_workers().await?,
        };
        self.found.add(&outcome.lines, !outcome.unread.is_empty());
        Some(outcome)
    }

    async fn next_from_workers(&mut self) -> Option<Outcome> {
        if self.settled.is_none() {
            let Load { routers, probes, .. } = self.flights.occupancy().load;
            self.settled = tokio::select! {
                biased;
                Some(verdicts) = self.filtering.next(routers + probes > 0) => {
                    self.follow_filters(verdicts);
                    return Some(Outcome::default());
                }
                Some(settled) = self.scatter.next() => Some(settled),
                else => None,
            };
        }
        self.ask_no_further_for_gone_files().await;
        let Some(settled) = self.settled.take() else { return self.abandon() };
        self.flights.remove(settled.id);
        let mut outcome = settled.outcome;
        // Blocks that all turn out to be another source's count too, or the pace would never grow past them.
        let weight = match outcome.done.weight == 0 && outcome.next.is_empty() && outcome.unread.is_empty() {
            true => settled.task.pieces.iter().filter(|it| !it.is_lookup()).map(|it| it.weight).sum(),
            false => outcome.done.weight,
        };
        self.judge_prospects(&settled.task, &mut outcome);
        while !outcome.next.is_empty() {
            for piece in std::mem::take(&mut outcome.next) {
                match self.outages.cause_for(&piece) {
                    Some(cause) => outcome.give_up(&piece, cause.clone()),
                    None => self.enqueue(piece),
                }
            }
        }

        let lines = outcome.lines.iter().map(|block| block.len() as u64).sum();
        self.pace.has_read(weight, lines, outcome.found_bytes());
        self.pace.probed(&outcome.done);
        self.done += outcome.done;
        if self.is_over_limit() {
            self.hopeless = Some(Cause::OverLimit);
        }
        self.follow_routers(&mut outcome);
        Some(outcome)
    }

    /// A listing has asked every node for those already.
    async fn ask_no_further_for_gone_files(&mut self) {
        let Some(settled) = &mut self.settled else { return };
        for piece in &mut settled.outcome.next {
            let Some(file) = piece.block().filter(|_| piece.failures > 0).map(|it| it.info.file.clone())
            else {
                continue;
            };
            let ledger = self.local.catalog.ledger();
            if settled.outcome.done.store_failures == 0
                && ledger.snapshot().source(file.source).is_some_and(|it| {
                    it.totals.files_gone > 0 && Abilities::of(&it.source.url).is_file_system
                })
                && ledger
                    .entry_of(&file)
                    .await
                    .is_ok_and(|it| it.is_some_and(|it| it.facts.gone && !it.facts.copied))
            {
                self.scatter.second_opinions.waive(piece);
            }
        }
    }

    /// A query that cannot end within its limit stops as soon as that is known. But the blocks found may be
    /// those of any source, which a confined caller must not learn of.
    fn is_over_limit(&self) -> bool {
        let is_foreseen = self.question.reads_all_it_finds() && !self.selection.confined;
        let limit = self.question.scan_limit;
        // The bytes found are reckoned from average blocks, which may be other sources'.
        self.done.scanned_bytes >= limit
            || is_foreseen && self.done.bytes_found > limit && !self.selection.covers_at_most(limit)
    }

    /// The most that its pieces and the slices under way may take.
    pub fn memory_bytes(&self) -> usize {
        self.flights.occupancy().output_bytes + (self.reads.load + self.lookups.load).memory_bytes
    }

    /// The pieces of a source that is given up join the outcome's next ones.
    fn judge_prospects(&mut self, task: &Task, outcome: &mut Outcome) {
        self.crashed_pieces += outcome.unread.iter().filter(|unread| unread.cause == Cause::Crashed).count();
        match self.outages.note(&task.pieces, outcome) {
            Some(Outage::Index(cause)) => self.hopeless = Some(cause),
            Some(Outage::SomeSource) => {
                let is_given_up = |piece: &Piece| self.outages.cause_for(piece).is_some();
                let may_read_it =
                    |task: &Task| !task.terms.is_near_scan_limit || task.pieces.iter().any(is_given_up);
                for (id, task) in self.scatter.withdraw(may_read_it) {
                    self.flights.remove(id);
                    outcome.next.extend(task.pieces.iter().cloned());
                }
                outcome.next.extend(std::iter::from_fn(|| self.reads.pop()));
            }
            None => {}
        }
        if self.hopeless == Some(Cause::Stalled) {
            // Slices that were queueing behind the stalled ones would each take the full patience again.
            for (id, task) in self.scatter.withdraw(|_| true) {
                self.flights.remove(id);
                task.pieces.iter().for_each(|piece| self.enqueue(piece.clone()));
            }
        }
        if self.crashed_pieces >= MOST_CRASHED_PIECES {
            self.hopeless = Some(Cause::Crashed);
        }
    }

    fn abandon(&mut self) -> Option<Outcome> {
        let (cause, mut outcome) = (self.hopeless.clone().unwrap_or(Cause::Stalled), Outcome::default());
        while let Some(piece) = (outcome.next.pop()).or_else(|| {
            [&mut self.routers, &mut self.lookups, &mut self.reads].into_iter().find_map(Queue::pop)
        }) {
            match self.routes.unanswered(piece.segment) {
                Some(members) => self.probe(members),
                None => outcome.give_up(&piece, cause.clone()),
            }
        }
        (!outcome.unread.is_empty()).then_some(outcome)
    }

    pub fn stats(&self) -> Stats {
        let Done { segments, blocks, scanned_bytes, requests, .. } = self.done;
        let workers = self.scatter.workers().len() as u64;
        let mut stats = Stats { segments, blocks, scanned_bytes, workers, requests, ..self.scatter.spent() };
        stats += self.spent_recalling;
        stats.requests.other = stats.store_requests.saturating_sub(requests.total());
        stats
    }
}

/// A tuned request is a measurement of the workers, and a cursor's page is asked for once.
fn recall_for<'a>(local: &'a LocalNode, question: &Question) -> Option<&'a Recall> {
    let ordinary = question.tuning == Tuning::default() && question.cursor.is_none();
    local.recall.as_ref().filter(|_| ordinary && question.goal.is_ordered())
}
