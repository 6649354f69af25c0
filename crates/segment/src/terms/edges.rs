//! Finds where chunks start and end, 64 bytes at a time.

use super::rules::JOINERS;
use super::text::Lanes;

pub const STRIDE: usize = 64;

type Stride = [u8; STRIDE];

/// Lowers the text's ASCII, and fills `edges` with the start and end of each chunk in turn. Says how many.
pub fn lower_and_find_edges(text: &mut [Stride], edges: &mut Vec<u32>) -> usize {
    #[cfg(target_arch = "x86_64")]
    {
        if x86::has_avx512() {
            // SAFETY: the processor has the features that the function is compiled for.
            return unsafe { x86::with_avx512(text, edges) };
        }
        if has_avx2() {
            // SAFETY: as above.
            return unsafe { x86::with_avx2(text, edges) };
        }
    }
    find(text, edges, in_chunk_portably, write_portably)
}

#[cfg(target_arch = "x86_64")]
pub fn has_avx2() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
}

/// `write` gives the positions of a mask's bits, added to a base. It may leave anything after them.
#[inline(always)]
fn find(
    text: &mut [Stride],
    edges: &mut Vec<u32>,
    in_chunk: impl Fn(&Stride) -> u64,
    write: impl Fn(u64, u32, &mut [u32; STRIDE]),
) -> usize {
    let (mut count, mut carry) = (0, 0);
    for (stride, base) in text.iter_mut().zip((0..).step_by(STRIDE)) {
        let inside = in_chunk(stride);
        stride.make_ascii_lowercase();
        let changes = inside ^ (inside << 1 | carry);
        carry = inside >> 63;
        if edges.len() < count + STRIDE {
            edges.resize(2 * (count + STRIDE), 0);
        }
        write(changes, base, edges[count..].first_chunk_mut().expect("room was just made"));
        count += changes.count_ones() as usize;
    }
    count
}

/// Sixteen at a time, wanted or not, is quicker than a loop whose end cannot be predicted.
#[inline(always)]
fn write_portably(mut bits: u64, base: u32, out: &mut [u32; STRIDE]) {
    for group in out.as_chunks_mut::<16>().0 {
        for edge in group {
            *edge = base + bits.trailing_zeros();
            bits &= bits.wrapping_sub(1);
        }
        if bits == 0 {
            break;
        }
    }
}

fn in_chunk_portably(stride: &Stride) -> u64 {
    let half = |at| {
        let lanes = Lanes::at(stride, at);
        lanes.within(b'0', b'9')
            | lanes.within(b'a', b'z')
            | lanes.within(b'A', b'Z')
            | lanes.within(0x80, 0xff)
            | lanes.among(JOINERS)
    };
    u64::from(half(0)) | u64::from(half(32)) << 32
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{STRIDE, Stride, find, write_portably};

    pub fn has_avx512() -> bool {
        is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vbmi2")
            && is_x86_feature_detected!("popcnt")
    }

    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub fn with_avx512(text: &mut [Stride], edges: &mut Vec<u32>) -> usize {
        let load = |stride: &Stride| {
            // SAFETY: a stride is as long as the vector.
            unsafe { _mm512_loadu_si512(stride.as_ptr().cast()) }
        };
        let splat = |byte: u8| _mm512_set1_epi8(byte as i8);
        let in_chunk = |stride: &Stride| {
            let bytes = load(stride);
            let within = |first, last| {
                _mm512_cmple_epu8_mask(_mm512_sub_epi8(bytes, splat(first)), splat(last - first))
            };
            let is = |byte| _mm512_cmpeq_epi8_mask(bytes, splat(byte));
            within(b'@', b'Z')
                | within(b'a', b'z')
                | within(b'-', b'9')
                | is(b'_')
                | is(b'\\')
                | _mm512_movepi8_mask(bytes)
        };
        let positions = load(&std::array::from_fn(|at| at as u8));
        let write = |bits: u64, base: u32, out: &mut [u32; STRIDE]| {
            let packed = _mm512_maskz_compress_epi8(bits, positions);
            let mut put = |quarter: usize, bytes| {
                let edges = _mm512_add_epi32(_mm512_cvtepu8_epi32(bytes), _mm512_set1_epi32(base as i32));
                // SAFETY: sixteen edges are as long as the vector.
                unsafe {
                    _mm512_storeu_si512(out.as_chunks_mut::<16>().0[quarter].as_mut_ptr().cast(), edges)
                }
            };
            put(0, _mm512_extracti32x4_epi32::<0>(packed));
            put(1, _mm512_extracti32x4_epi32::<1>(packed));
            if bits.count_ones() > 32 {
                put(2, _mm512_extracti32x4_epi32::<2>(packed));
                put(3, _mm512_extracti32x4_epi32::<3>(packed));
            }
        };
        find(text, edges, in_chunk, write)
    }

    #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
    pub fn with_avx2(text: &mut [Stride], edges: &mut Vec<u32>) -> usize {
        find(text, edges, |stride| in_chunk(stride), write_portably)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn in_chunk(stride: &Stride) -> u64 {
        let splat = |byte: u8| _mm256_set1_epi8(byte as i8);
        let within = |bytes, first: u8, last: u8| {
            _mm256_and_si256(
                _mm256_cmpgt_epi8(bytes, splat(first - 1)),
                _mm256_cmpgt_epi8(splat(last + 1), bytes),
            )
        };
        let half = |offset: usize| {
            // SAFETY: 32 bytes follow either offset in an array of 64.
            let bytes = unsafe { _mm256_loadu_si256(stride.as_ptr().add(offset).cast()) };
            let is = |byte| _mm256_cmpeq_epi8(bytes, splat(byte));
            let letters = _mm256_or_si256(within(bytes, b'@', b'Z'), within(bytes, b'a', b'z'));
            let others = _mm256_or_si256(within(bytes, b'-', b'9'), _mm256_or_si256(is(b'_'), is(b'\\')));
            // A byte beyond ASCII is its own mask.
            let inside = _mm256_or_si256(bytes, _mm256_or_si256(letters, others));
            u64::from(_mm256_movemask_epi8(inside) as u32) << offset
        };
        half(0) | half(32)
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn every_instruction_set_finds_the_same_edges() {
        let every_byte_in_every_company =
            (0..=255).flat_map(|byte| [b'A', byte, b' ', byte, byte, b'z', b',']);
        let bytes: Vec<u8> = every_byte_in_every_company.chain(b"a,".repeat(STRIDE)).collect();
        let run = |find: &dyn Fn(&mut [Stride], &mut Vec<u32>) -> usize| {
            let (mut text, mut edges) = (bytes.clone(), Vec::new());
            let count = find(text.as_chunks_mut().0, &mut edges);
            (text, edges[..count].to_vec())
        };
        let expected = run(&|text, edges| find(text, edges, in_chunk_portably, write_portably));
        assert_eq!(expected.1[..4], [0, 1, 5, 6]);
        if has_avx2() {
            // SAFETY: the features were just detected.
            assert_eq!(run(&|text, edges| unsafe { x86::with_avx2(text, edges) }), expected);
        }
        if x86::has_avx512() {
            // SAFETY: as above.
            assert_eq!(run(&|text, edges| unsafe { x86::with_avx512(text, edges) }), expected);
        }
    }
}
