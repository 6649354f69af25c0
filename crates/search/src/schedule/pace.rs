//! How much of a query's work is under way at once, and on how many workers.
//!
//! Work is weighed in uncompressed bytes to read. The pace follows what the finished slices gave: a query
//! that matches every line must not fill the coordinator's memory, and one with a limit should stop early.

use super::placement::FAN_OUT;
use crate::outcome::Done;
use crate::piece::{LEAST_BLOCK_WEIGHT, Load};

const MIB: f64 = (1 << 20) as f64;
/// Less than this is done sooner by a worker that is already running than by one more.
const LEAST_SHARE: f64 = 7.0 * MIB;
/// More than this would make a lost or slow slice costly.
const MOST_SHARE: f64 = 48.0 * MIB;
const OUTPUT_PER_WORKER: f64 = 3.0 * MIB;
const OUTPUT_UNDER_WAY: f64 = 48.0 * MIB;
/// Bytes of output for each byte read, until one slice has shown better.
const ASSUMED_YIELD: f64 = 0.0625;
/// The same while the index has found few blocks, which then mostly hold a line or two each.
const ASSUMED_YIELD_IF_RARE: f64 = 1.0 / 256.0;
const RARE_BLOCKS_PER_PROBE: u64 = 16;
/// The largest hunt that is promised a quick answer, which may well lie in a single segment.
const RARE_BLOCKS_IN_ALL: u64 = 12_000;
/// What a slice may send back, however little is expected of it.
pub const SLICE_OUTPUT_BYTES: usize = 4 << 20;
/// The same for the many slices that start on the guess that matches are rare, in case it is wrong.
const GUESSED_SLICE_OUTPUT_BYTES: usize = 1 << 20;
/// The same when memory is short.
const LEAST_SLICE_OUTPUT_BYTES: usize = 128 << 10;
/// With this many lines found, their density says how much more to read.
const LINES_TO_JUDGE_BY: f64 = 8.0;
/// A query that may grow wider than the fan-out keeps the rest of it for relays.
const LEAST_DIRECT_OF_A_WIDE_QUERY: usize = 64;
const FIRST_READS_UNDER_A_LIMIT: f64 = 12.0 * MIB;
const MOST_FIRST_READS_UNDER_A_LIMIT: f64 = 160.0 * MIB;
/// Until some have been read: where blocks with a match lie thick, each is taken to hold so many lines.
const LINES_OF_A_THICK_BLOCK: f64 = 8.0;
/// A wary query with no more probes than this makes them all at once.
const FEW_PROBES: u64 = 48;
/// Otherwise it starts with this share of the blocks, and goes on with at most so many times what it has probed.
const FIRST_SHARE_PROBED: u64 = 256;
const PROBING_GROWTH: u64 = 16;
/// A young router has few members, all of the same minutes.
const LEAST_SEGMENTS_TO_JUDGE_BY: u64 = 256;

#[derive(Default)]
pub struct Pace {
    workers: usize,
    /// Spread every batch as thinly as it goes.
    forced: bool,
    /// The first probes may well find more than is wanted.
    wary: bool,
    limited: bool,
    scans: bool,
    confined: bool,
    /// The query's share of the node's memory.
    pub memory: usize,
    read: f64,
    lines: f64,
    /// Both decay, so that the yield follows the part of the logs being read.
    recent_read: f64,
    recent_output: f64,
    probes: u64,
    blocks_probed: u64,
    blocks_found: u64,
    weight_found: u64,
    /// Of the segments that routers have answered for.
    named: u64,
    ruled_out: u64,
}

/// What the reader of a line search still wants.
#[derive(Clone, Copy, Debug)]
pub enum Demand {
    All,
    /// This many more lines than have been found. Zero: only those that may be newer than the ones found.
    Lines(u64),
}

impl Pace {
    pub fn new(workers: usize, forced: bool, limited: bool, scans: bool) -> Self {
        Self {
            workers,
            forced,
            wary: (limited || scans) && !forced,
            limited,
            scans,
            memory: usize::MAX,
            ..Self::default()
        }
    }

    /// For a caller who may not see all sources. Its probes start together: each further wave would take longer for a
    /// name that a hidden source holds, and what routers name may all be hidden.
    pub fn confine(&mut self) {
        (self.confined, self.wary) = (true, self.wary && self.scans);
    }

    pub fn workers(&self) -> usize {
        self.workers
    }

    pub fn probed(&mut self, done: &Done) {
        self.probes += done.segments;
        self.blocks_probed += done.blocks_probed;
        self.blocks_found += done.blocks_found;
        self.weight_found += done.bytes_found.max(done.blocks_found * LEAST_BLOCK_WEIGHT);
    }

    pub fn routed(&mut self, named: usize, ruled_out: usize) {
        self.named += named as u64;
        self.ruled_out += ruled_out as u64;
    }

    /// How many of the query's `segments` will be named in all, to judge by the routers that have answered.
    pub fn named_expected(&self, segments: usize) -> u64 {
        self.named * segments as u64
            / (self.named + self.ruled_out).max(LEAST_SEGMENTS_TO_JUDGE_BY.min(segments as u64)).max(1)
    }

    /// How many of the newest segments are worth probing at once for the lines that are wanted. The share of segments
    /// that routers rule out tells how many lines each of the others holds, if they fall at random.
    pub fn probes_for(&self, demand: Demand) -> u64 {
        let (Demand::Lines(lines), 1..) = (demand, self.named.min(self.ruled_out)) else { return 0 };
        let named = self.named as f64 / (self.named + self.ruled_out) as f64;
        let lines_of_each = -(1.0 - named).ln() / named;
        (1.25 * lines as f64 / lines_of_each) as u64
    }

    pub fn has_read(&mut self, weight: u64, lines: u64, output_bytes: usize) {
        if weight > 0 {
            self.read += weight as f64;
            self.lines += lines as f64;
            self.recent_read = self.recent_read * 0.8 + weight as f64;
            self.recent_output = self.recent_output * 0.8 + output_bytes as f64;
        }
    }

    /// The most blocks whose segments are to be under a probe at once, given all that is left to probe.
    /// Young segments are small, so their number says little. `sampled` is what earlier windows let through.
    pub fn probe_window(&self, left: Load, sampled: u64) -> u64 {
        match self.wary && self.probes + left.probes > FEW_PROBES {
            false => u64::MAX,
            // They may yet name newer segments.
            true if left.routers > 0 => 0,
            true => (left.probed_blocks / FIRST_SHARE_PROBED).max(sampled * PROBING_GROWTH).max(1),
        }
    }

    /// The reading that the lookups under way can be expected to bring.
    pub fn weight_expected(&self, load: Load) -> u64 {
        // Zones overlap in time, and a limit takes only the newest few blocks of each.
        let per_listed_block = if self.limited { 16 << 10 } else { 1 << 20 };
        let by_size = load.probed_blocks as f64 * self.weight_found as f64 / self.blocks_probed.max(1) as f64;
        let named = if self.confined { 0 } else { load.named };
        let of_probes = if self.forced { 0 } else { (by_size as u64).max(named * LEAST_BLOCK_WEIGHT) };
        of_probes + load.listed_blocks * per_listed_block
    }

    /// The most reading to have under way.
    pub fn read_window(&self, demand: Demand) -> u64 {
        let assumed = match self.forced {
            true => 0.0,
            false if self.guesses_rare() => ASSUMED_YIELD_IF_RARE,
            false => ASSUMED_YIELD,
        };
        let output = OUTPUT_UNDER_WAY.min(self.memory as f64 / 4.0);
        let fits = (self.workers as f64 * MOST_SHARE).min(output / self.output_yield(assumed));
        let wanted = match demand {
            Demand::Lines(lines) if !self.forced && self.read < FIRST_READS_UNDER_A_LIMIT => {
                let per_block =
                    if 2 * self.blocks_found > self.blocks_probed { LINES_OF_A_THICK_BLOCK } else { 1.0 };
                let block_weight =
                    (self.weight_found / self.blocks_found.max(1)).max(LEAST_BLOCK_WEIGHT) as f64;
                let expected = 1.25 * lines as f64 / per_block * block_weight;
                expected.clamp(FIRST_READS_UNDER_A_LIMIT, MOST_FIRST_READS_UNDER_A_LIMIT)
            }
            Demand::Lines(lines) if !self.forced => {
                // Growing with what was read bounds both the waste and the number of rounds.
                let expected = 1.25 * lines as f64 * self.read / self.lines.max(1.0);
                let growth = if self.lines >= LINES_TO_JUDGE_BY { 256.0 } else { 16.0 };
                expected.clamp(self.read / 8.0, self.read * growth).max(FIRST_READS_UNDER_A_LIMIT)
            }
            _ => f64::MAX,
        };
        fits.min(wanted) as u64
    }

    /// A query that is to use a set number of workers gathers reads for all before it starts any: two each, since
    /// they are shared out by weight.
    pub fn awaits_full_width(&self, reads: usize, lookups_under_way: u64) -> bool {
        self.forced && reads < 2 * self.workers && lookups_under_way > 0
    }

    /// The most weight for one worker.
    pub fn share(&self, lookups: bool) -> u64 {
        if lookups {
            MOST_SHARE as u64
        } else {
            MOST_SHARE.min(OUTPUT_PER_WORKER / self.output_yield(0.0)) as u64
        }
    }

    /// Each worker costs some processor time and saves some waiting, which is best balanced at a square root.
    pub fn workers_for(&self, weight: u64, pieces: usize, lookups: bool) -> usize {
        let share = (weight as f64 * MIB).sqrt().max(LEAST_SHARE).min(self.share(lookups) as f64);
        if self.forced { pieces } else { ((weight as f64 / share).ceil() as usize).min(pieces) }
    }

    /// A hunt's probes come router by router, and `all` is the weight of those that are expected. They are to fit in one
    /// round of slices with no relay, since a second round takes as long as the first.
    pub fn workers_for_probes(&self, weight: u64, pieces: usize, all: u64) -> usize {
        let width = self.workers.min(self.most_direct()) as f64 * 0.75;
        let share = (all.max(weight) as f64 / width).clamp(LEAST_SHARE, MOST_SHARE);
        if self.forced { pieces } else { ((weight as f64 / share).round() as usize).max(1).min(pieces) }
    }

    fn most_direct(&self) -> usize {
        match self.workers {
            ..=FAN_OUT => FAN_OUT,
            workers => FAN_OUT.saturating_sub(workers.isqrt()).max(LEAST_DIRECT_OF_A_WIDE_QUERY),
        }
    }

    /// Into how many slices to cut the work of `workers`. Fewer slices than workers means relays, each wide
    /// enough that the query can reach its full width within the fan-out.
    pub fn slices_for(&self, workers: usize, free_slices: usize, direct: usize) -> usize {
        if workers <= free_slices && direct + workers <= self.most_direct() {
            workers
        } else {
            (workers / self.workers.isqrt()).max(workers.div_ceil(FAN_OUT)).min(free_slices)
        }
    }

    /// What a slice that reads `weight` may send back before it stops.
    pub fn output_allowed(&self, weight: u64) -> usize {
        let (assumed, least) = match weight > 0 && self.guesses_rare() && !self.wary {
            true => (ASSUMED_YIELD_IF_RARE, GUESSED_SLICE_OUTPUT_BYTES),
            false => (0.0, SLICE_OUTPUT_BYTES),
        };
        let least = least.min(self.memory / 2 / self.workers.min(FAN_OUT)).max(LEAST_SLICE_OUTPUT_BYTES);
        least.max((2.0 * weight as f64 * self.output_yield(assumed)) as usize)
    }

    fn guesses_rare(&self) -> bool {
        let few = self.blocks_found <= RARE_BLOCKS_IN_ALL.max(RARE_BLOCKS_PER_PROBE * self.probes);
        few && self.read == 0.0 && !self.scans && !self.forced
    }

    fn output_yield(&self, assumed: f64) -> f64 {
        if self.read > 0.0 { self.recent_output / self.recent_read } else { assumed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fan_out_follows_the_work_and_stays_bounded() {
        let pace = Pace::new(5_000, false, false, false);
        assert_eq!(pace.workers_for(3 << 20, 3, false), 1);
        assert_eq!(pace.workers_for(900 << 20, 900, false), 30);
        assert_eq!(pace.workers_for(48_000 << 20, 48_000, false), 1_000);
        assert_eq!(pace.slices_for(20, FAN_OUT, 0), 20);
        assert_eq!(pace.slices_for(5_000, FAN_OUT, 0), 71);
    }

    #[test]
    fn a_hunt_reads_all_its_blocks_at_once_and_a_common_word_samples_first() {
        let first_window = |probes, blocks| {
            let mut pace = Pace::new(1_000, false, false, false);
            pace.probed(&Done { segments: probes, blocks_found: blocks, ..Done::default() });
            pace.read_window(Demand::All) >> 20
        };
        assert!(first_window(3_800, 10_000) >= 10_000);
        assert!(first_window(1, 10_000) >= 10_000);
        assert_eq!(first_window(100, 100_000), 768);
    }

    #[test]
    fn dense_matches_slow_the_pace_and_rare_ones_open_it() {
        let window_after = |output_bytes| {
            let mut pace = Pace::new(1_000, false, false, false);
            pace.has_read(10 << 20, 10, output_bytes);
            pace.read_window(Demand::All) >> 20
        };
        assert_eq!(window_after(10 << 20), 48);
        assert_eq!(window_after(1_000), 48_000);
    }
}
