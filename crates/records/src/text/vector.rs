//! Text as bit masks, 64 bytes at a time, with the widest vector instructions that the processor has.
//!
//! All of this must be inlined into a `dispatch!`, which is where the instructions are chosen. Only [`near`] needs
//! none: it is for answers so few bytes away that choosing would cost more than it saves.

use fearless_simd::prelude::*;
use fearless_simd::{Level, mask8x16, mask8x64, u8x16, u8x64};

pub const CHUNK: usize = 64;

cfg_select! {
    target_arch = "x86_64" => {
        pub(crate) type Baseline = fearless_simd::Sse2;
    }
    target_arch = "aarch64" => {
        pub(crate) type Baseline = fearless_simd::Neon;
    }
    _ => {
        pub(crate) type Baseline = fearless_simd::Fallback;
    }
}

/// The instructions that every processor of its kind has.
#[inline(always)]
pub(crate) fn baseline() -> Baseline {
    let simd = cfg_select! {
        target_arch = "x86_64" => Level::baseline().as_sse2(),
        target_arch = "aarch64" => Level::baseline().as_neon(),
        _ => Some(Baseline::new()),
    };
    simd.expect("the target has them")
}

pub(crate) type Near = u8x16<Baseline>;
pub(crate) type NearMask = mask8x16<Baseline>;

#[inline(always)]
pub(crate) fn near(bytes: &[u8; 16]) -> Near {
    u8x16::from_slice(baseline(), bytes)
}

/// 64 bytes of a text. Near its end they start before the place asked for, so that nothing need be copied.
#[derive(Clone, Copy)]
pub struct Chunk<S: Simd> {
    pub bytes: u8x64<S>,
    /// Where the first byte is in the text.
    pub start: usize,
    /// The bytes from the place asked for to the end of the text.
    pub wanted: u64,
}

impl<S: Simd> Chunk<S> {
    /// `position` is inside the text.
    #[inline(always)]
    pub fn at(simd: S, text: &[u8], position: usize) -> Self {
        if let Some(last) = text.len().checked_sub(CHUNK) {
            let start = position.min(last);
            let bytes = u8x64::from_slice(simd, &text[start..start + CHUNK]);
            return Self { bytes, start, wanted: u64::MAX << (position - start) };
        }
        let mut padded = [0; CHUNK];
        padded[..text.len()].copy_from_slice(text);
        Self {
            bytes: u8x64::from_slice(simd, &padded),
            start: 0,
            wanted: below(text.len()) & !below(position),
        }
    }

    #[inline(always)]
    pub fn end(self) -> usize {
        self.start + CHUNK
    }

    #[inline(always)]
    pub fn bits(self, mask: mask8x64<S>) -> u64 {
        mask.to_bitmask() & self.wanted
    }

    #[inline(always)]
    pub fn equal(self, byte: u8) -> u64 {
        self.bits(self.bytes.simd_eq(byte))
    }
}

/// The indexes are below 16.
#[inline(always)]
pub fn look_up<S: Simd>(simd: S, table: [u8; 16], indexes: u8x64<S>) -> u8x64<S> {
    u8x64::block_splat(u8x16::from_slice(simd, &table)).swizzle_dyn_within_blocks(indexes)
}

/// The lowest `count` bits.
#[inline(always)]
pub fn below(count: usize) -> u64 {
    !u64::MAX.unbounded_shl(count as u32)
}

/// The positions of the set bits, rising.
#[inline(always)]
pub fn ones(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let position = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        position
    })
}

/// The bytes that a backslash escapes. `carry` says so of the next chunk's first byte.
#[inline(always)]
pub(crate) fn escaped(backslashes: u64, carry: &mut bool) -> u64 {
    const EVEN: u64 = 0x5555_5555_5555_5555;
    let first = u64::from(*carry);
    let backslashes = backslashes & !first;
    let after_backslash = backslashes << 1 | first;
    // Adding a run's first bit to the run clears it, which singles out the runs that start on odd bits.
    let (sum, overflowed) = (backslashes & !EVEN & !after_backslash).overflowing_add(backslashes);
    *carry = overflowed;
    (EVEN ^ sum << 1) & after_backslash
}

/// Each bit becomes the parity of the bits up to and including it.
#[inline(always)]
pub(crate) fn prefix_xor(bits: u64) -> u64 {
    [1, 2, 4, 8, 16, 32].into_iter().fold(bits, |bits, shift| bits ^ bits << shift)
}

/// Writes `start` plus the position of each set bit, and gives their number. The rest of `out` is spoilt.
///
/// A fixed number is written whether or not there are so many, since a branch on the count would be a guess.
#[inline(always)]
pub fn write_positions<S: Simd>(simd: S, mut bits: u64, start: usize, out: &mut [u32; CHUNK]) -> usize {
    let count = bits.count_ones() as usize;
    if is_one_register(simd) && count <= 16 {
        let offsets = u8x64::from_fn(simd, |lane| lane as u8).compress(mask8x64::from_bitmask(simd, bits));
        (offsets.widen().0.widen().0 + start as u32).store_slice(&mut out[..16]);
        return count;
    }
    let mut write = |places: &mut [u32]| {
        for place in places {
            *place = start as u32 + bits.trailing_zeros();
            bits &= bits.wrapping_sub(1);
        }
    };
    write(&mut out[..12]);
    if count > 12 {
        write(&mut out[12..16]);
        write(&mut out[16..count.max(16)]);
    }
    count
}

/// The position of each `byte`, and then the length of the text. `buffer` is only there to be reused.
#[inline(always)]
pub(crate) fn find_all<'a, S: Simd>(simd: S, text: &[u8], byte: u8, buffer: &'a mut Vec<u32>) -> &'a [u32] {
    let mut count = 0;
    for position in (0..text.len()).step_by(CHUNK) {
        let chunk = Chunk::at(simd, text, position);
        count += write_positions(simd, chunk.equal(byte), chunk.start, room(buffer, count));
    }
    room(buffer, count)[0] = text.len() as u32;
    &buffer[..=count]
}

/// Visits the position of each `byte`, where few chunks have more than one. They are first gathered for many
/// chunks, so that no branch depends on where they are.
#[inline(always)]
pub(crate) fn each_sparse<S: Simd>(simd: S, text: &[u8], byte: u8, visit: &mut impl FnMut(usize)) {
    const STRETCH: usize = 128;
    let (chunks, tail) = text.as_chunks::<CHUNK>();
    let mut found = [(0, 0); STRETCH];
    for (first, stretch) in (0..).step_by(STRETCH).zip(chunks.chunks(STRETCH)) {
        let mut count = 0;
        for (index, chunk) in (first..).zip(stretch) {
            let bits = u8x64::from_slice(simd, chunk).simd_eq(byte).to_bitmask();
            found[count % STRETCH] = (index, bits);
            count += usize::from(bits != 0);
        }
        for &(index, bits) in &found[..count] {
            ones(bits).for_each(|lane| visit(index * CHUNK + lane));
        }
    }
    (text.len() - tail.len()..text.len()).filter(|&position| text[position] == byte).for_each(visit);
}

/// For [`write_positions`], after the `count` that are there.
#[inline(always)]
pub(crate) fn room(positions: &mut Vec<u32>, count: usize) -> &mut [u32; CHUNK] {
    if positions.len() < count + CHUNK {
        std::hint::cold_path();
        positions.resize(count + 4 * CHUNK, 0);
    }
    positions[count..].first_chunk_mut().expect("there is room now")
}

/// Whether a chunk fits one. Its bytes can then be picked or looked up by a single instruction.
#[inline(always)]
pub(crate) fn is_one_register<S: Simd>(_: S) -> bool {
    S::u8s::LEN == CHUNK
}

/// Every instruction set that this processor can run, for tests.
pub fn levels() -> Vec<Level> {
    let best = Level::new();
    let mut levels = vec![Level::baseline(), best];
    #[cfg(target_arch = "x86_64")]
    levels.extend(best.as_avx2().map(Level::Avx2));
    levels
}
