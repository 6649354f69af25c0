//! Finds any of thousands of literals in one pass, whatever their ASCII case.
//!
//! Each literal is filed under a few of its own bytes, a *gram*. The scan hashes the gram at each position
//! into a bitmap and compares text only where a bit is set. A literal of
//! seven bytes or more is filed under four grams in a row, so every fourth position is enough, and
//! with eleven bytes every eighth can be.

use std::ops::RangeInclusive;

use foldhash::HashMap;

use super::nibbles::Nibbles;

/// More grams of three bytes than this would be met too often.
const MAX_BRIEF: usize = 128;
/// So few are found by vector at less cost than probing every eighth position.
const MAX_BESIDE_LONGEST: usize = 12;
/// Each takes eight entries in the table of the longest, and four in that of the long.
const MAX_LONGEST: usize = 10_000;
/// Grams that many literals share are among the first so many, and a list of hashes has millions.
const MAX_COUNTED_GRAMS: usize = 200_000;

/// Where in a value a literal must stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Anchors {
    pub start: bool,
    pub end: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Literal {
    /// In ASCII lower case. Two bytes or more, unless anchored.
    pub bytes: Box<[u8]>,
    pub anchors: Anchors,
}

impl Literal {
    fn anchor(&self) -> Anchor {
        match self.anchors {
            Anchors { end: true, .. } => Anchor::End,
            Anchors { start: true, .. } => Anchor::Start,
            _ => Anchor::Anywhere,
        }
    }

    #[inline(always)]
    fn stands_at(&self, value: &[u8], start: usize) -> bool {
        let end = start + self.bytes.len();
        (!self.anchors.start || start == 0)
            && (!self.anchors.end || end == value.len())
            && value.get(start..end).is_some_and(|found| looks_alike(found, &self.bytes))
    }
}

/// Compares texts of one length by whole grams, so that a few marks pass for each other, as `|` for `\`.
#[inline(always)]
fn looks_alike(a: &[u8], b: &[u8]) -> bool {
    fn by<const WIDTH: usize>(a: &[u8], b: &[u8]) -> bool {
        let same = |at: usize| gram::<WIDTH>(&a[at..]) == gram::<WIDTH>(&b[at..]);
        let last = a.len() - WIDTH;
        same(last) && (0..last).step_by(WIDTH).all(same)
    }
    match a.len() {
        8.. => by::<8>(a, b),
        4.. => by::<4>(a, b),
        _ => by::<1>(a, b),
    }
}

pub struct Scanner {
    literals: Vec<Literal>,
    /// Literals tied to an end of the value need one probe there, not a scan.
    prefixes: Edges,
    suffixes: Edges,
    /// Takes the place of `long` when `brief` can take what is too short for it.
    longest: Table<4, 8>,
    long: Table<4, 4>,
    medium: Table<4, 1>,
    short: Table<2, 1>,
    /// Takes the place of `medium` and `short` when it can, as one pass for their two.
    brief: Table<3, 1>,
}

type Edges = (Table<8, 1>, Table<4, 1>, Table<1, 1>);

#[derive(Clone, Copy, PartialEq)]
enum Anchor {
    Start,
    End,
    Anywhere,
}

impl PartialEq for Scanner {
    fn eq(&self, other: &Self) -> bool {
        self.literals == other.literals
    }
}

impl Scanner {
    /// `scan` reports positions in this list. It is quickest on values like those in `sample`.
    pub fn new(literals: Vec<Literal>, sample: &[u8]) -> Self {
        let edges = |anchor| {
            let table = (&literals[..], anchor, sample);
            (Table::new(table, usize::MAX), Table::new(table, 7), Table::new(table, 3))
        };
        let anywhere = (&literals[..], Anchor::Anywhere, sample);
        let count = |lengths: RangeInclusive<usize>| {
            literals
                .iter()
                .filter(|it| it.anchor() == Anchor::Anywhere && lengths.contains(&it.bytes.len()))
                .count()
        };
        let has_pairs = count(2..=2) > 0;
        // The longest literal that each table takes. A table leaves those too short for it to the others.
        let (long, split, brief) = match count(3..=10) {
            ..=MAX_BESIDE_LONGEST if !has_pairs && count(11..=usize::MAX) <= MAX_LONGEST => (0, 0, 10),
            _ if !has_pairs && count(3..=3) > 0 && count(3..=6) <= MAX_BRIEF => (usize::MAX, 0, 6),
            _ => (usize::MAX, 6, 0),
        };
        Self {
            brief: Table::new(anywhere, brief),
            prefixes: edges(Anchor::Start),
            suffixes: edges(Anchor::End),
            longest: Table::new(anywhere, usize::MAX - long),
            long: Table::new(anywhere, long),
            medium: Table::new(anywhere, split),
            short: Table::new(anywhere, split.min(3)),
            literals,
        }
    }

    /// May report a literal more than once, and one that only looks alike. It is quicker if the value is a
    /// part of `around`, because whole vectors can then be read.
    pub fn scan(&self, value: &[u8], around: &[u8], mut found: impl FnMut(u32)) {
        let mut check = |index: u32, start: usize| {
            if self.literals[index as usize].stands_at(value, start) {
                found(index);
            }
        };
        for (edges, anchor) in [(&self.prefixes, Anchor::Start), (&self.suffixes, Anchor::End)] {
            edges.0.probe_edge(value, anchor, &mut check);
            edges.1.probe_edge(value, anchor, &mut check);
            edges.2.probe_edge(value, anchor, &mut check);
        }
        self.longest.scan(value, around, &mut check);
        self.long.scan(value, around, &mut check);
        self.medium.scan(value, around, &mut check);
        self.short.scan(value, around, &mut check);
        self.brief.scan(value, around, &mut check);
    }
}

/// Setting bit 5 folds ASCII case. It merges some punctuation too, which only makes for spare reports.
#[inline(always)]
fn gram<const WIDTH: usize>(bytes: &[u8]) -> u64 {
    let mut word = [0; 8];
    word[..WIDTH].copy_from_slice(&bytes[..WIDTH]);
    u64::from_le_bytes(word) | 0x2020_2020_2020_2020
}

/// How often some texts have each gram.
pub struct GramCounts<const WIDTH: usize>(HashMap<u64, u32>);

impl<const WIDTH: usize> GramCounts<WIDTH> {
    pub fn of<'a>(texts: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut counts = HashMap::default();
        for gram in texts.flat_map(|text| text.windows(WIDTH)).map(gram::<WIDTH>) {
            if counts.len() < MAX_COUNTED_GRAMS || counts.contains_key(&gram) {
                *counts.entry(gram).or_default() += 1;
            }
        }
        Self(counts)
    }

    /// The count of each of the literal's grams, in order.
    pub fn each_in(&self, literal: &[u8]) -> impl Iterator<Item = u64> {
        literal.windows(WIDTH).map(|it| self.0.get(&gram::<WIDTH>(it)).map_or(0, |&count| count.into()))
    }
}

/// A slot out of a power of two, and a bit of that slot.
#[inline(always)]
fn hash(gram: u64, slots: usize) -> (usize, u64) {
    let mixed = gram.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed >> 38) as usize & (slots - 1), 1 << (mixed >> 58))
}

struct Entry {
    gram: u64,
    literal: u32,
    /// Of the gram in the literal.
    offset: u32,
    /// Another of the literal's grams, which rejects most places without a look at the literal, far off in memory.
    witness: u64,
    witness_offset: u32,
}

#[derive(Default)]
struct Table<const WIDTH: usize, const STRIDE: usize> {
    /// Sixty-four bits for each slot.
    bitmap: Vec<u64>,
    /// The entries of slot `i` are `entries[starts[i]..starts[i + 1]]`.
    starts: Vec<u32>,
    entries: Vec<Entry>,
    /// Saves probing every position, if the entries are few.
    nibbles: Option<Box<Nibbles>>,
}

impl<const WIDTH: usize, const STRIDE: usize> Table<WIDTH, STRIDE> {
    /// Takes the literals with this anchor that are long enough for the table and no longer than `longest`.
    fn new((literals, anchor, sample): (&[Literal], Anchor, &[u8]), longest: usize) -> Self {
        let fits = |literal: &Literal| {
            literal.anchor() == anchor && (WIDTH + STRIDE - 1..=longest).contains(&literal.bytes.len())
        };
        let literals = (0..).zip(literals).filter(|(_, literal)| fits(literal));
        let literals: Vec<_> = literals.map(|(index, literal)| (index, &literal.bytes)).collect();
        if literals.is_empty() {
            return Self::default();
        }
        // A gram that many literals share, such as `.exe`, is likely to be common in logs that the sample lacks.
        let shared = GramCounts::<WIDTH>::of(literals.iter().map(|(_, bytes)| &bytes[..]));
        let sampled = GramCounts::<WIDTH>::of([sample].into_iter());
        let mut entries = Vec::with_capacity(literals.len() * STRIDE);
        for &(literal, bytes) in &literals {
            let grams: Vec<_> = bytes.windows(WIDTH).map(gram::<WIDTH>).collect();
            let counts = sampled.each_in(bytes).zip(shared.each_in(bytes));
            let costs = Vec::from_iter(counts.map(|(sampled, shared)| sampled << 32 | shared.max(1)));
            let cost = |&first: &usize| costs[first..][..STRIDE].iter().sum::<u64>();
            let first = match anchor {
                Anchor::Start => 0,
                Anchor::End => grams.len() - 1,
                Anchor::Anywhere => (0..=grams.len() - STRIDE).min_by_key(cost).unwrap_or(0),
            };
            entries.extend((first..first + STRIDE).map(|at| {
                let overlap = |other: usize| WIDTH.saturating_sub(other.abs_diff(at));
                let witness = (0..grams.len())
                    .min_by_key(|&other| (costs[other] >> 32, overlap(other), costs[other]))
                    .unwrap_or(at);
                Entry {
                    gram: grams[at],
                    literal,
                    offset: at as u32,
                    witness: grams[witness],
                    witness_offset: witness as u32,
                }
            }));
        }
        // A table that is probed once for each value loses more by being out of the cache than by a false hit.
        let slots = if anchor == Anchor::Anywhere { entries.len().max(16) } else { entries.len() / 2 }
            .next_power_of_two();
        let (mut bitmap, mut starts) = (vec![0; slots], vec![0; slots + 1]);
        entries.sort_by_key(|entry| hash(entry.gram, slots).0);
        for (slot, bit) in entries.iter().map(|entry| hash(entry.gram, slots)) {
            bitmap[slot] |= bit;
            starts[slot + 1] += 1;
        }
        (0..slots).for_each(|slot| starts[slot + 1] += starts[slot]);
        let heads = entries.iter().filter_map(|entry| entry.gram.to_le_bytes().first_chunk().copied());
        let nibbles =
            (anchor == Anchor::Anywhere && STRIDE == 1 && WIDTH >= 3).then(|| Nibbles::new(heads.collect()));
        Self { bitmap, starts, entries, nibbles: nibbles.flatten().map(Box::new) }
    }

    /// Calls `check` with each literal that has the gram at `at`, and where it would start.
    #[inline(never)]
    fn report(&self, value: &[u8], at: usize, check: &mut impl FnMut(u32, usize)) {
        let found = gram::<WIDTH>(&value[at..]);
        let (slot, _) = hash(found, self.bitmap.len());
        let filed = &self.entries[self.starts[slot] as usize..self.starts[slot + 1] as usize];
        for entry in filed.iter().filter(|entry| entry.gram == found && entry.offset as usize <= at) {
            let start = at - entry.offset as usize;
            let witness = start + entry.witness_offset as usize;
            if value
                .get(witness..witness + WIDTH)
                .is_some_and(|window| gram::<WIDTH>(window) == entry.witness)
            {
                check(entry.literal, start);
            }
        }
    }

    #[inline(always)]
    fn probe(
        &self,
        bitmap: &[u64],
        window: &[u8],
        (value, at): (&[u8], usize),
        check: &mut impl FnMut(u32, usize),
    ) {
        let (slot, bit) = hash(gram::<WIDTH>(window), bitmap.len());
        if bitmap[slot] & bit != 0 {
            std::hint::cold_path();
            self.report(value, at, check);
        }
    }

    #[inline(always)]
    fn probe_edge(&self, value: &[u8], anchor: Anchor, check: &mut impl FnMut(u32, usize)) {
        if !self.bitmap.is_empty() && value.len() >= WIDTH {
            let at = if anchor == Anchor::Start { 0 } else { value.len() - WIDTH };
            self.probe(&self.bitmap, &value[at..], (value, at), check);
        }
    }

    #[inline(always)]
    fn scan(&self, value: &[u8], around: &[u8], check: &mut impl FnMut(u32, usize)) {
        const UNROLLED: usize = 8;
        let bitmap = &self.bitmap[..];
        if bitmap.is_empty() || value.len() < WIDTH {
            return;
        }
        if let Some(nibbles) = &self.nibbles {
            let (text, start) = around
                .element_offset(&value[0])
                .filter(|start| start + value.len() <= around.len())
                .map_or((value, 0), |start| (around, start));
            let mut probe = |at: usize| self.probe(bitmap, &text[at..], (value, at - start), check);
            return nibbles.each_place(text, start..start + value.len() - WIDTH + 1, &mut probe);
        }
        let mut at = 0;
        while let Some(stretch) = value.get(at..at + (UNROLLED - 1) * STRIDE + WIDTH) {
            for step in (0..UNROLLED).map(|step| step * STRIDE) {
                self.probe(bitmap, &stretch[step..], (value, at + step), check);
            }
            at += UNROLLED * STRIDE;
        }
        while let Some(window) = value.get(at..at + WIDTH) {
            self.probe(bitmap, window, (value, at), check);
            at += STRIDE;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn finds_exactly_what_trying_every_position_finds() {
        assert!(compare_with_brute_force(600, 2) > 1000);
        assert!(compare_with_brute_force(500, 3) > 1000);
        // So few that the short ones are sought by vector.
        assert!(compare_with_brute_force(150, 3) > 100);
        assert!(compare_with_brute_force(200, 4) > 100);
        assert!(compare_with_brute_force(30, 9) > 400);
    }

    /// Gives how often a long literal was found.
    fn compare_with_brute_force(count: u32, shortest: usize) -> usize {
        let mut random = StdRng::seed_from_u64(1);
        let mut text = |longest: usize| -> Vec<u8> {
            let length = random.random_range(shortest..=longest);
            (0..length).map(|_| b"aaaAAAbB\\."[random.random_range(0..10)]).collect()
        };
        let literal = |(number, bytes): (u32, Vec<u8>)| {
            let anchors = Anchors { start: number % 2 == 0, end: number % 3 == 0 };
            (Literal { bytes: bytes.to_ascii_lowercase().into(), anchors }, number)
        };
        let literals: Vec<_> = (0..count).map(|number| (number, text(11))).map(literal).collect();
        let scanner = Scanner::new(literals.iter().map(|(literal, _)| literal.clone()).collect(), &text(300));
        let mut long_hits = 0;
        for round in 0..2000 {
            let planted = if round % 4 == 0 { &[][..] } else { &literals[round % literals.len()].0.bytes };
            let value = [&text(20), planted, &text(20)][round / 7 % 2..].concat();
            let mut found = BTreeSet::new();
            let around = [&text(60), &value[..], &text(60)].map(<[u8]>::to_vec);
            let (start, around) = (around[0].len(), around.concat());
            let within = if around.len() % 2 == 0 { &around[start..start + value.len()] } else { &value };
            scanner.scan(within, &around, |number| found.extend([number]));
            let stands = |literal: &Literal| {
                let (value, Anchors { start, end }) = (value.to_ascii_lowercase(), literal.anchors);
                let last = value.len().wrapping_sub(literal.bytes.len());
                let mut windows = value.windows(literal.bytes.len()).enumerate();
                windows.any(|(at, window)| {
                    *window == *literal.bytes && (!start || at == 0) && (!end || at == last)
                })
            };
            let expected = literals.iter().filter(|(literal, _)| stands(literal));
            long_hits += expected.clone().filter(|(literal, _)| literal.bytes.len() >= 7).count();
            assert_eq!(found, expected.map(|(_, number)| *number).collect());
        }
        long_hits
    }
}
