//! Finds the few places where an address may stand, 64 bytes at a time and with no branch per byte.
//!
//! Each chunk becomes one bit mask per class of byte. Adding a marker to a mask carries it across a run of
//! that class, so "a dot, digits, a dot, digits, a dot" is two additions for the whole chunk.

const CHUNK: usize = 64;
/// Four colons of an address span no more. Chunks overlap by this, which is cheaper than carrying between them.
const OVERLAP: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Landmark {
    /// The third dot of three that only digits separate.
    ThirdDot,
    /// The second colon of `::`, or the fourth of four that only hex digits separate.
    Colon,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Classes {
    digit: u64,
    hex: u64,
    dot: u64,
    colon: u64,
}

/// Calls `visit` with each landmark's position, until it gives true. Those of one kind come in order.
#[inline]
pub(super) fn any_landmark(bytes: &[u8], visit: impl FnMut(Landmark, usize) -> bool) -> bool {
    #[cfg(target_arch = "x86_64")]
    {
        if is_x86_feature_detected!("avx512bw") {
            // SAFETY: the processor has the feature that the function is compiled for.
            return unsafe { x86::scan_avx512(bytes, visit) };
        }
        if is_x86_feature_detected!("avx2") {
            // SAFETY: as above.
            return unsafe { x86::scan_avx2(bytes, visit) };
        }
    }
    scan(bytes, classify_portably, visit)
}

#[inline(always)]
fn scan(
    bytes: &[u8],
    classify: impl Fn(&[u8]) -> Classes,
    mut visit: impl FnMut(Landmark, usize) -> bool,
) -> bool {
    let (mut start, mut unseen) = (0, u64::MAX);
    loop {
        let end = bytes.len().min(start + CHUNK);
        let Classes { digit, hex, dot, colon } = classify(&bytes[start..end]);
        let third_dots = chain::<2>(dot, digit);
        let mut marks = (third_dots | chain::<3>(colon, hex) | (colon & colon << 1)) & unseen;
        while marks != 0 {
            let bit = marks.trailing_zeros();
            let kind = if third_dots >> bit & 1 == 1 { Landmark::ThirdDot } else { Landmark::Colon };
            if visit(kind, start + bit as usize) {
                return true;
            }
            marks &= marks - 1;
        }
        if end == bytes.len() {
            return false;
        }
        (start, unseen) = (end - OVERLAP, u64::MAX << OVERLAP);
    }
}

/// Marks each separator that follows `N` others with at most a run between each and the next.
#[inline(always)]
fn chain<const N: usize>(separator: u64, run: u64) -> u64 {
    (0..N).fold(separator, |marks, _| (marks << 1).wrapping_add(run) & separator)
}

fn classify_portably(chunk: &[u8]) -> Classes {
    let mask = |test: fn(&u8) -> bool| chunk.iter().rev().fold(0, |mask, b| mask << 1 | u64::from(test(b)));
    Classes {
        digit: mask(u8::is_ascii_digit),
        hex: mask(u8::is_ascii_hexdigit),
        dot: mask(|&byte| byte == b'.'),
        colon: mask(|&byte| byte == b':'),
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{CHUNK, Classes, Landmark, scan};

    #[target_feature(enable = "avx512bw")]
    pub fn scan_avx512(bytes: &[u8], visit: impl FnMut(Landmark, usize) -> bool) -> bool {
        scan(bytes, |chunk| classify_avx512(chunk), visit)
    }

    #[target_feature(enable = "avx2")]
    pub fn scan_avx2(bytes: &[u8], visit: impl FnMut(Landmark, usize) -> bool) -> bool {
        scan(bytes, |chunk| classify_avx2(chunk), visit)
    }

    #[inline]
    #[target_feature(enable = "avx512bw")]
    pub fn classify_avx512(chunk: &[u8]) -> Classes {
        let present = u64::MAX.unbounded_shr(CHUNK.saturating_sub(chunk.len()) as u32);
        // SAFETY: the mask selects only bytes of the chunk, and the others are not touched.
        let bytes = unsafe { _mm512_maskz_loadu_epi8(present, chunk.as_ptr().cast()) };
        let splat = |byte: u8| _mm512_set1_epi8(byte as i8);
        let within =
            |bytes, first, count| _mm512_cmplt_epu8_mask(_mm512_sub_epi8(bytes, splat(first)), splat(count));
        let digit = within(bytes, b'0', 10);
        Classes {
            digit,
            hex: digit | within(_mm512_or_si512(bytes, splat(0x20)), b'a', 6),
            dot: _mm512_cmpeq_epi8_mask(bytes, splat(b'.')),
            colon: _mm512_cmpeq_epi8_mask(bytes, splat(b':')),
        }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn classify_avx2(chunk: &[u8]) -> Classes {
        let mut padded = [0; CHUNK];
        let chunk = chunk.first_chunk::<CHUNK>().unwrap_or_else(|| {
            padded[..chunk.len()].copy_from_slice(chunk);
            &padded
        });
        let splat = |byte: u8| _mm256_set1_epi8(byte as i8);
        let within = |bytes, first: u8, last: u8| {
            _mm256_and_si256(
                _mm256_cmpgt_epi8(bytes, splat(first - 1)),
                _mm256_cmpgt_epi8(splat(last + 1), bytes),
            )
        };
        let mut classes = Classes::default();
        for offset in [0, 32] {
            // SAFETY: 32 bytes follow either offset in an array of 64.
            let bytes = unsafe { _mm256_loadu_si256(chunk.as_ptr().add(offset).cast()) };
            let bits = |matches| u64::from(_mm256_movemask_epi8(matches) as u32) << offset;
            classes.digit |= bits(within(bytes, b'0', b'9'));
            classes.hex |= bits(within(_mm256_or_si256(bytes, splat(0x20)), b'a', b'f'));
            classes.dot |= bits(_mm256_cmpeq_epi8(bytes, splat(b'.')));
            classes.colon |= bits(_mm256_cmpeq_epi8(bytes, splat(b':')));
        }
        classes.hex |= classes.digit;
        classes
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn every_instruction_set_classifies_alike() {
        let bytes: Vec<u8> = (0..=255).collect();
        for chunk in (1..=CHUNK).flat_map(|length| bytes.windows(length)) {
            if is_x86_feature_detected!("avx2") {
                // SAFETY: the feature was just detected.
                assert_eq!(unsafe { x86::classify_avx2(chunk) }, classify_portably(chunk));
            }
            if is_x86_feature_detected!("avx512bw") {
                // SAFETY: the feature was just detected.
                assert_eq!(unsafe { x86::classify_avx512(chunk) }, classify_portably(chunk));
            }
        }
    }
}
