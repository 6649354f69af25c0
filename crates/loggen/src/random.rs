//! The generator's randomness.

/// SplitMix64. A library generator would tie a corpus to that library's version, and most cost too
/// much to seed afresh for every value.
#[derive(Clone)]
pub struct Random(u64);

impl Random {
    /// An independent stream for each pair.
    pub fn new(seed: u64, stream: u64) -> Random {
        Random(Random(seed).next() ^ stream.wrapping_mul(0xD134_2543_DE82_EF95))
    }

    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9E37_79B9_7F4A_7C15);
        let z = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let z = (z ^ (z >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        z ^ (z >> 31)
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.next()) * u128::from(bound)) >> 64) as u64
    }

    pub fn one_in(&mut self, odds: u64) -> bool {
        self.below(odds) == 0
    }

    /// Below `bound`, with every power of two about as likely as the next: close to Zipf's law.
    pub fn skewed(&mut self, bound: u64) -> u64 {
        let floor = 1 << self.below(u64::from(bound.ilog2()) + 1);
        floor + self.below(floor.min(bound + 1 - floor)) - 1
    }

    pub fn pick<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.below(items.len() as u64) as usize]
    }

    /// Early items are the likeliest.
    pub fn pick_skewed<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.skewed(items.len() as u64) as usize]
    }

    /// Close to a standard normal draw, and free of the maths library, whose last bits vary by platform.
    pub fn bell(&mut self) -> f64 {
        (0..12).map(|_| self.below(1 << 32) as f64 / (1u64 << 32) as f64).sum::<f64>() - 6.0
    }
}

/// A fixed permutation of the numbers below `2^bits`: distinct ranks give distinct values.
pub fn permute(rank: u64, bits: u32) -> u64 {
    let mask = (1 << bits) - 1;
    (0..3).fold(rank, |value, _| {
        let mixed = value.wrapping_mul(0x9E37_79B1).wrapping_add(0x7F4A_7C15) & mask;
        mixed ^ (mixed >> (bits / 2))
    })
}
