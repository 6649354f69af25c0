//! Finds any of thousands of literals in one pass, whatever their ASCII case.
//!
//! Each literal is filed under a few of its own bytes, a *gram*. The scan hashes the gram at each position
//! into a bitmap that fits the first-level cache, and compares text only where a bit is set. A literal of
//! seven bytes or more is filed under four grams in a row, so every fourth position is enough.

use foldhash::{HashMap, HashMapExt};

/// Where in a value a literal must stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Anchors {
    pub start: bool,
    pub end: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Literal {
    /// In ASCII lower case. Two bytes or more, unless it is a whole value.
    pub bytes: Box<[u8]>,
    pub anchors: Anchors,
}

impl Literal {
    fn stands_at(&self, value: &[u8], start: usize) -> bool {
        let end = start + self.bytes.len();
        (!self.anchors.start || start == 0)
            && (!self.anchors.end || end == value.len())
            && value.get(start..end).is_some_and(|found| found.eq_ignore_ascii_case(&self.bytes))
    }
}

#[derive(Default)]
pub struct Scanner {
    literals: Vec<(Literal, u32)>,
    long: Table<4, 4>,
    medium: Table<4, 1>,
    short: Table<2, 1>,
    /// Literals that are a whole value, by [`outline`]. They need no scan.
    whole: HashMap<u64, Vec<u32>>,
}

impl Scanner {
    /// Each literal comes with the number that `scan` reports for it.
    pub fn new(literals: Vec<(Literal, u32)>) -> Self {
        let mut whole: HashMap<u64, Vec<u32>> = HashMap::new();
        let mut by_length: [Vec<(u32, &[u8])>; 3] = Default::default();
        for (index, (literal, _)) in (0..).zip(&literals) {
            if literal.anchors.start && literal.anchors.end {
                whole.entry(outline(&literal.bytes)).or_default().push(index);
            } else {
                let class = [7, 4].iter().take_while(|&&least| literal.bytes.len() < least).count();
                by_length[class].push((index, &literal.bytes));
            }
        }
        let [long, medium, short] = &by_length;
        Self { long: Table::new(long), medium: Table::new(medium), short: Table::new(short), whole, literals }
    }

    /// May report a literal more than once.
    pub fn scan(&self, value: &[u8], mut found: impl FnMut(u32)) {
        let mut check = |index: u32, start: usize| {
            let (literal, number) = &self.literals[index as usize];
            if literal.stands_at(value, start) {
                found(*number);
            }
        };
        if !self.whole.is_empty() {
            self.whole.get(&outline(value)).into_iter().flatten().for_each(|&index| check(index, 0));
        }
        self.long.scan(value, &mut check);
        self.medium.scan(value, &mut check);
        self.short.scan(value, &mut check);
    }
}

/// Setting bit 5 folds ASCII case. It merges some punctuation too, which the comparison sorts out.
#[inline]
fn gram<const WIDTH: usize>(bytes: &[u8]) -> u32 {
    let mut word = [0; 4];
    word[..WIDTH].copy_from_slice(&bytes[..WIDTH]);
    u32::from_le_bytes(word) | 0x2020_2020
}

/// The length and three samples of a value.
fn outline(value: &[u8]) -> u64 {
    let Some(last) = value.len().checked_sub(4) else {
        return value.iter().fold(0, |outline, byte| outline << 8 | u64::from(byte | 0x20));
    };
    let sample = |at: usize| u64::from(gram::<4>(&value[at..]));
    (sample(0) << 32 | sample(last)) ^ sample(last / 2) << 16 ^ value.len() as u64
}

struct Entry {
    gram: u32,
    literal: u32,
    /// Of the gram in the literal.
    offset: u32,
}

#[derive(Default)]
struct Table<const WIDTH: usize, const STRIDE: usize> {
    bitmap: Vec<u64>,
    /// The entries of bitmap word `i` are `entries[starts[i]..starts[i + 1]]`.
    starts: Vec<u32>,
    entries: Vec<Entry>,
    shift: u32,
}

impl<const WIDTH: usize, const STRIDE: usize> Table<WIDTH, STRIDE> {
    fn new(literals: &[(u32, &[u8])]) -> Self {
        if literals.is_empty() {
            return Self::default();
        }
        // A gram that many literals share, such as `.exe`, is likely to be common in the logs as well.
        let mut shared: HashMap<u32, u32> = HashMap::new();
        for window in literals.iter().flat_map(|(_, bytes)| bytes.windows(WIDTH)) {
            *shared.entry(gram::<WIDTH>(window)).or_default() += 1;
        }
        let mut entries = Vec::with_capacity(literals.len() * STRIDE);
        for &(literal, bytes) in literals {
            let grams: Vec<_> = bytes.windows(WIDTH).map(gram::<WIDTH>).collect();
            let costs: Vec<_> = grams.iter().map(|gram| shared[gram]).collect();
            let runs = costs.windows(STRIDE).enumerate();
            let first = runs.min_by_key(|(_, run)| run.iter().sum::<u32>()).map_or(0, |(at, _)| at);
            entries.extend((first..first + STRIDE).map(|at| Entry {
                gram: grams[at],
                literal,
                offset: at as u32,
            }));
        }
        let words = entries.len().next_power_of_two().clamp(64, 1 << 20);
        let shift = u32::BITS - (words * 64).ilog2();
        let mut table =
            Self { bitmap: vec![0; words], starts: vec![0; words + 1], entries: Vec::new(), shift };
        entries.sort_by_key(|entry| table.bit(entry.gram));
        for entry in &entries {
            let bit = table.bit(entry.gram);
            table.bitmap[bit / 64] |= 1 << (bit % 64);
            table.starts[bit / 64 + 1] += 1;
        }
        (0..words).for_each(|word| table.starts[word + 1] += table.starts[word]);
        Self { entries, ..table }
    }

    #[inline]
    fn bit(&self, gram: u32) -> usize {
        (gram.wrapping_mul(0x9e37_79b1) >> self.shift) as usize
    }

    /// Calls `check` with a literal and where it would start.
    #[inline]
    fn scan(&self, value: &[u8], check: &mut impl FnMut(u32, usize)) {
        if self.entries.is_empty() {
            return;
        }
        let mut at = 0;
        while let Some(window) = value.get(at..at + WIDTH) {
            let gram = gram::<WIDTH>(window);
            let bit = self.bit(gram);
            if self.bitmap[bit / 64] & 1 << (bit % 64) != 0 {
                let filed = &self.entries[self.starts[bit / 64] as usize..self.starts[bit / 64 + 1] as usize];
                for entry in filed.iter().filter(|entry| entry.gram == gram && entry.offset as usize <= at) {
                    check(entry.literal, at - entry.offset as usize);
                }
            }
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
        let mut random = StdRng::seed_from_u64(1);
        let mut text = |longest: usize| -> Vec<u8> {
            let length = random.random_range(2..=longest);
            (0..length).map(|_| b"aaaAAAbB\\|"[random.random_range(0..10)]).collect()
        };
        let literal = |(number, bytes): (u32, Vec<u8>)| {
            let anchors = Anchors { start: number % 2 == 0, end: number % 3 == 0 };
            (Literal { bytes: bytes.to_ascii_lowercase().into(), anchors }, number)
        };
        let literals: Vec<_> = (0..600).map(|number| (number, text(11))).map(literal).collect();
        let scanner = Scanner::new(literals.clone());
        let mut long_hits = 0;
        for _ in 0..2000 {
            let value = text(40);
            let mut found = BTreeSet::new();
            scanner.scan(&value, |number| found.extend([number]));
            let stands = |literal: &Literal| (0..value.len()).any(|at| literal.stands_at(&value, at));
            let expected = literals.iter().filter(|(literal, _)| stands(literal));
            long_hits += expected.clone().filter(|(literal, _)| literal.bytes.len() >= 7).count();
            assert_eq!(found, expected.map(|(_, number)| *number).collect());
        }
        assert!(long_hits > 1000);
    }
}
