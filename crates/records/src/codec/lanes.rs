//! Reads a deflate block's symbols at four places at once, ahead of the loop that writes their text.
//!
//! One reader mostly waits: for each look-up, since it says where the next symbol starts, and for its wrong guesses of
//! whether that is a literal. So each *lane* takes *steps* of one shape, with no branch, and the processor overlaps
//! the lanes. Only the first starts at a known symbol. The others start at any bit, and read nonsense until they fall
//! into line, as Huffman codes soon do. A step depends only on where it starts, so a lane is right from any place that the
//! lane before it has reached too. Nothing else of it is used.

use std::hint::select_unpredictable;
use std::ops::Range;

use fearless_simd::{Level, dispatch};

use super::codes::{Bits, Codes, LITERAL_TABLE, Symbol};

const LANES: usize = 4;
/// Of one lane in a round. Not a power of two, so that the columns do not compete for places in the cache.
const STEPS: usize = 336;
const STEPS_BETWEEN_JOINS: usize = 8;
const INPUT_BYTES: usize = 1 << 12;
/// How far apart the lanes start. Falling into line wastes some 200 bits of each, and the end of the block all after it.
const SPACING_BITS: Range<usize> = 1024..5000;
/// A shorter stretch is read more quickly by one reader.
const ROUND_BITS_MIN: usize = LANES * SPACING_BITS.start;

/// A match is copied in pieces of this size. Fourteen of fifteen steps need at most one.
pub(super) const PIECE_BYTES: usize = 64;
/// A step without a match copies a piece all the same, which the next overwrites. It is from so far back that it does
/// not wait for recent stores.
const IDLE_REACH: u32 = 1024;

/// A lane's steps, in columns. A step is up to two literals, and then a match or up to two more.
#[repr(align(64))]
pub(super) struct Steps {
    /// In bits of the round's input, and then where the last ends.
    starts: [u32; STEPS + 16],
    // While the lane reads, these hold the step's three symbols, and the bits at which the last two stand.
    pub literals: [u32; STEPS],
    /// How many literals there are in the low byte, and above it how long the match is.
    pub lengths: [u32; STEPS],
    pub distances: [u32; STEPS],
    /// How many bytes the step gives.
    pub sizes: [u32; STEPS],
    /// How far before the step its match starts. Huge if a piece of it would overlap itself.
    pub reaches: [u32; STEPS],
}

impl Steps {
    const NONE: Self = Self {
        starts: [0; _],
        literals: [0; _],
        lengths: [0; _],
        distances: [0; _],
        sizes: [0; _],
        reaches: [0; _],
    };

    /// Turns symbols into values. It is a loop of its own so that it takes vector instructions.
    #[inline(always)]
    fn resolve(&mut self, count: usize) {
        for at in 0..count.next_multiple_of(16).min(STEPS) {
            let (first, second, far) =
                (Symbol(self.literals[at]), Symbol(self.lengths[at]), Symbol(self.distances[at]));
            let (more, length, distance) = match second.is_literal() {
                true => (second.literal_count(), 0, IDLE_REACH),
                false => (0, second.short_value(self.sizes[at]), far.short_value(self.reaches[at])),
            };
            let literals = first.literal_count() + more;
            let is_apart = length.min(PIECE_BYTES as u32) <= distance;
            self.literals[at] = first.base() | second.base() << (8 * first.literal_count());
            (self.lengths[at], self.distances[at]) = (literals | length << 8, distance);
            self.sizes[at] = literals + length;
            self.reaches[at] = if is_apart { distance.wrapping_sub(literals) } else { u32::MAX };
        }
    }
}

struct Round {
    /// The one or two literals that the next bits stand for, or none.
    literals: [Symbol; LITERAL_TABLE],
    /// The same, or else the length.
    symbols: [Symbol; LITERAL_TABLE],
    /// A copy, so that no read needs a check.
    input: [u8; INPUT_BYTES + 8],
    lanes: [Steps; LANES],
    /// The lanes and steps that met the end of the block, or no code.
    stops: Vec<(usize, usize)>,
}

impl Round {
    fn new() -> Box<Self> {
        let (table, lanes) = ([Symbol::NOTHING; _], [Steps::NONE; _]);
        Box::new(Self { literals: table, symbols: table, input: [0; _], lanes, stops: Vec::new() })
    }

    #[inline(always)]
    fn set_tables(&mut self, codes: &Codes) {
        codes.literals.pair_literals(&mut self.literals);
        for (bits, (symbol, &pair)) in (0..).zip(self.symbols.iter_mut().zip(&self.literals)) {
            *symbol = if pair.is_literal() { pair } else { codes.literals.glance(bits) };
        }
    }

    /// Until each lane has run into the next. Gives the number of steps.
    #[inline(always)]
    fn read(&mut self, codes: &Codes, starts: [u32; LANES]) -> usize {
        let mut reached = starts;
        for at in 0..STEPS {
            reached = self.step(codes, at, reached);
            let count = at + 1;
            if count % STEPS_BETWEEN_JOINS == 0
                && (1..LANES).all(|lane| self.lanes[lane - 1].starts[count] > starts[lane])
                && (1..LANES).all(|lane| self.join(lane, count).is_some())
            {
                return count;
            }
        }
        STEPS
    }

    /// Gives where each lane's step ends. One takes at most 11, 16 and 22 of the 57 bits that are read.
    ///
    /// Each look-up is made for all lanes before the next, which is a sixth quicker than one lane after another.
    #[inline(always)]
    fn step(&mut self, codes: &Codes, at: usize, starts: [u32; LANES]) -> [u32; LANES] {
        let (mut words, mut ends) = ([0; LANES], starts);
        let [mut firsts, mut seconds, mut fars] = [[Symbol::NOTHING; LANES]; 3];
        for lane in 0..LANES {
            words[lane] = self.word(starts[lane]);
            firsts[lane] = self.literals[words[lane] as usize % LITERAL_TABLE];
        }
        for (lane, steps) in self.lanes.iter_mut().enumerate() {
            words[lane] = firsts[lane].after(words[lane]);
            seconds[lane] = self.symbols[words[lane] as usize % LITERAL_TABLE];
            (steps.literals[at], steps.sizes[at]) = (firsts[lane].0, words[lane] as u32);
        }
        for (lane, steps) in self.lanes.iter_mut().enumerate() {
            words[lane] = seconds[lane].after(words[lane]);
            fars[lane] = codes.distances.glance(words[lane]);
            (steps.lengths[at], steps.reaches[at]) = (seconds[lane].0, words[lane] as u32);
        }
        for lane in 0..LANES {
            let (steps, second) = (&mut self.lanes[lane], seconds[lane]);
            let far = select_unpredictable(second.is_literal(), Symbol::NOTHING, fars[lane]);
            steps.distances[at] = far.0;
            let all = Symbol(firsts[lane].0.wrapping_add(second.0).wrapping_add(far.0));
            ends[lane] = match Symbol(second.0 | far.0).is_special() {
                true => self.finish_rare_step(codes, lane, at),
                // Reading the start back from its column stalls a Zen 4, and makes this loop twice as slow.
                false => starts[lane] + all.bits(),
            };
            self.lanes[lane].starts[at + 1] = ends[lane];
        }
        ends
    }

    /// For a code that is too long for the tables, or is no literal or match.
    #[cold]
    #[inline(never)]
    fn finish_rare_step(&mut self, codes: &Codes, lane: usize, at: usize) -> u32 {
        let start = self.lanes[lane].starts[at] + Symbol(self.lanes[lane].literals[at]).bits();
        let read = || {
            let second = codes.literals.read(self.word(start)).filter(|it| !it.is_special())?;
            let rest = self.word(start + second.bits());
            match second.is_literal() {
                true => Some((second.alone(), Symbol::NOTHING, rest)),
                false => Some((second, codes.distances.read(rest)?, rest)),
            }
        };
        let Some((second, far, rest)) = read() else {
            // The lane may not be in line yet, so it goes on.
            self.stops.push((lane, at));
            return start + u8::BITS;
        };
        let steps = &mut self.lanes[lane];
        (steps.lengths[at], steps.distances[at], steps.reaches[at]) = (second.0, far.0, rest as u32);
        start + second.bits() + far.bits()
    }

    #[inline(always)]
    fn word(&self, bit: u32) -> u64 {
        let bytes = self.input[bit as usize / 8 % INPUT_BYTES..].first_chunk().expect("there is slack");
        u64::from_le_bytes(*bytes) >> (bit % 8)
    }

    /// The lane's step that starts where the lane before it ends.
    fn join(&self, lane: usize, count: usize) -> Option<usize> {
        self.lanes[lane].starts[..count].binary_search(&self.lanes[lane - 1].starts[count]).ok()
    }
}

/// Follows one stream from block to block.
#[derive(Default)]
pub(super) struct Lanes {
    /// The caller reads all by itself, and so stops where 0.4.0 did. A block's stored ends are such places.
    pub are_off: bool,
    /// Made when it is first needed, which for a tiny file is never.
    round: Option<Box<Round>>,
    has_tables: bool,
    /// The lanes with steps that are right and not yet passed, from the last back to the next.
    ready: Vec<(usize, Range<usize>)>,
    /// How much of this block has been passed.
    block_bits: usize,
    /// A writer's blocks are much alike, so this says where the next may end.
    last_block_bits: Option<usize>,
    /// No round starts before so much of the block has been passed.
    paused_until: usize,
}

impl Lanes {
    pub fn start_stream(&mut self) {
        (self.block_bits, self.last_block_bits) = (0, None);
    }

    pub fn start_block(&mut self) {
        self.last_block_bits = Some(self.block_bits).filter(|&bits| bits > 0).or(self.last_block_bits);
        let may_be_short = self.last_block_bits.is_some_and(|bits| bits < 2 * ROUND_BITS_MIN);
        self.paused_until = if may_be_short { 2 * ROUND_BITS_MIN } else { 0 };
        (self.block_bits, self.has_tables) = (0, false);
        self.ready.clear();
    }

    /// The steps that come next. If there are none, the caller reads on by itself: one symbol, or as many bits as it is told.
    pub fn ahead(&mut self, codes: &Codes, bits: &Bits<'_>) -> Result<(&Steps, Range<usize>), usize> {
        if self.are_off {
            return Err(8 * bits.input.len());
        }
        if self.ready.is_empty() {
            let input = bits.input.get(bits.position / 8..).unwrap_or_default();
            if input.len() * 8 < ROUND_BITS_MIN {
                return Err(ROUND_BITS_MIN);
            } else if self.block_bits >= self.paused_until {
                self.read_round(codes, input, bits.position % 8);
            }
        }
        match (self.ready.last(), &self.round) {
            (Some((lane, steps)), Some(round)) => Ok((&round.lanes[*lane], steps.clone())),
            _ => Err(self.paused_until.saturating_sub(self.block_bits)),
        }
    }

    /// Moves past those of the steps ahead that come before `end`.
    pub fn pass_steps(&mut self, end: usize, bits: &mut Bits<'_>) {
        let (Some((lane, steps)), Some(round)) = (self.ready.last_mut(), &self.round) else { return };
        let starts = &round.lanes[*lane].starts;
        let passed = (starts[end] - starts[std::mem::replace(&mut steps.start, end)]) as usize;
        self.ready.pop_if(|(_, steps)| steps.start == steps.end);
        bits.position += passed;
        self.pass_bits(passed);
    }

    /// For what the caller has read by itself.
    pub fn pass_bits(&mut self, count: usize) {
        self.block_bits += count;
    }

    fn read_round(&mut self, codes: &Codes, input: &[u8], bit: usize) {
        let (round, level) = (self.round.get_or_insert_with(Round::new), Level::new());
        if !std::mem::replace(&mut self.has_tables, true) {
            dispatch!(level, _ => round.set_tables(codes));
        }
        let input = &input[..input.len().min(INPUT_BYTES)];
        round.input[..input.len()].copy_from_slice(input);
        // A step that starts later may have read past the copy.
        let last_start = (input.len() - 16) * 8;
        let expected = self.last_block_bits.filter(|bits| self.block_bits < bits + ROUND_BITS_MIN / 2);
        let left = expected.map_or(last_start, |bits| bits.saturating_sub(self.block_bits).min(last_start));
        let spacing = (left / LANES).clamp(SPACING_BITS.start, SPACING_BITS.end);
        let starts = std::array::from_fn(|lane| (bit + lane * spacing) as u32);
        round.lanes.iter_mut().zip(starts).for_each(|(lane, start)| lane.starts[0] = start);
        round.stops.clear();
        let count = dispatch!(level, _ => round.read(codes, starts));

        for lane in 0..LANES {
            let Some(first) = (if lane == 0 { Some(0) } else { round.join(lane, count) }) else {
                // Codes that are all of one length never fall into line, and very short ones do not get far enough.
                if lane == 1 {
                    self.paused_until = self.block_bits + 2 * LANES * SPACING_BITS.end;
                }
                break;
            };
            let stop = round.stops.iter().find(|&&(of, at)| of == lane && at >= first);
            let steps = &mut round.lanes[lane];
            let end = stop.map_or(count, |&(_, at)| at);
            let end = steps.starts[..end].partition_point(|&start| start as usize <= last_start);
            if first < end {
                dispatch!(level, _ => steps.resolve(end));
                self.ready.push((lane, first..end));
            }
            if end < count {
                // Far enough for the caller to read all of the step that stopped.
                self.paused_until =
                    self.block_bits + steps.starts[end.max(first)] as usize + u64::BITS as usize;
                break;
            }
        }
        self.ready.reverse();
    }
}
