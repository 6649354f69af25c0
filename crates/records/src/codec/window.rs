//! Keeps only those bytes of a gzip window that the stream after it refers to, about a fifth.
//!
//! Their positions are not stored, since the stream itself gives them. They are kept in the order of their
//! first use, so a reader that has only the beginning of the stream needs only the beginning of them.

use std::ops::Range;

use super::matches::{Match, each_match};

pub(super) const WINDOW_BYTES: usize = 32 << 10;

/// A deflate stream from one of its blocks on.
#[derive(Clone, Copy)]
pub(super) struct Stream<'a> {
    pub input: &'a [u8],
    /// Where in the first byte it starts.
    pub bit: u8,
    /// How much of its output is wanted.
    pub length: usize,
}

/// Appends the bytes of `window` that the stream uses. It is shorter than a full one near a member's start.
pub(super) fn gather(window: &[u8], stream: Stream<'_>, used: &mut Vec<u8>) {
    let absent = WINDOW_BYTES - window.len();
    each_first_use(stream, |run| {
        used.extend_from_slice(&window[run.start.saturating_sub(absent)..run.end.saturating_sub(absent)])
    });
}

/// Puts the bytes that [`gather`] gave back in their places. `window` is a full one, and the rest of it does not matter.
pub(super) fn scatter(mut used: &[u8], stream: Stream<'_>, window: &mut [u8]) {
    each_first_use(stream, |run| {
        if let Some(bytes) = used.split_off(..run.len()) {
            window[run].copy_from_slice(bytes);
        }
    });
}

fn each_first_use(Stream { input, bit, length }: Stream<'_>, mut visit: impl FnMut(Range<usize>)) {
    let mut seen = [0u64; WINDOW_BYTES / 64];
    each_match(input, bit, length.min(WINDOW_BYTES), |Match { position, distance, length }| {
        let Some(mut start) = (WINDOW_BYTES + position).checked_sub(distance) else { return };
        let end = WINDOW_BYTES.min(start + length);
        while start < end {
            let (word, count) = (&mut seen[start / 64], (64 - start % 64).min(end - start));
            let wanted = u64::MAX >> (64 - count) << (start % 64);
            let mut fresh = wanted & !*word;
            *word |= wanted;
            while fresh != 0 {
                let first = fresh.trailing_zeros();
                let from = start / 64 * 64 + first as usize;
                visit(from..from + (fresh >> first).trailing_ones() as usize);
                fresh &= fresh.wrapping_add(1 << first);
            }
            start += count;
        }
    });
}

#[cfg(test)]
pub(super) mod tests {
    use flate2::{Compress, Compression, FlushCompress};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::super::gzip::Resumer;
    use super::super::symbols::OUTPUT_SLACK_BYTES;
    use super::*;

    /// Letters of very uneven frequency, for long codes, with copies of every length and distance.
    pub fn text(random: &mut StdRng, length: usize) -> Vec<u8> {
        let (mut text, noise) = (vec![b'a'], random.random_range(0..3));
        while text.len() < length {
            let from = text.len() - (random.random_range(0..text.len()) >> random.random_range(0..8)) - 1;
            let copy = random.random_range(0..400) >> random.random_range(0..8);
            text.extend_from_within(from..text.len().min(from + copy));
            for _ in 0..random.random_range(1..[2, 20, 20_000][noise]) {
                text.push(if noise == 2 {
                    random.random()
                } else {
                    random.random::<u32>().trailing_zeros() as u8
                });
            }
        }
        text
    }

    #[test]
    fn the_used_bytes_suffice_for_any_beginning_of_any_stream() {
        let (mut random, mut kept, mut whole) = (StdRng::seed_from_u64(1), 0, 0);
        for _ in 0..100 {
            let text = text(&mut random, 80_000);
            let (before, after) = text.split_at(random.random_range(1..45_000));
            let window = &before[before.len().saturating_sub(WINDOW_BYTES)..];
            let mut compressor = Compress::new(Compression::new(random.random_range(0..10)), false);
            compressor.set_dictionary(window).unwrap();
            let mut input = Vec::with_capacity(400_000);
            for piece in after.chunks(random.random_range(20..40_000) >> random.random_range(0..4)) {
                compressor.compress_vec(piece, &mut input, FlushCompress::Partial).unwrap();
            }

            let (stream, mut used) = (Stream { input: &input, bit: 0, length: after.len() }, Vec::new());
            gather(window, stream, &mut used);
            (kept, whole) = (kept + used.len(), whole + window.len());
            let beginning = Stream { length: random.random_range(1..after.len()), ..stream };
            let mut output = vec![0xee; WINDOW_BYTES + beginning.length + OUTPUT_SLACK_BYTES];
            scatter(&used, beginning, &mut output[..WINDOW_BYTES]);
            Resumer::default().resume(beginning, WINDOW_BYTES, &mut output);
            assert!(output[WINDOW_BYTES..][..beginning.length] == after[..beginning.length]);
        }
        assert!((whole / 50..whole / 2).contains(&kept), "{kept} of {whole}");
    }

    #[test]
    fn junk_is_walked_to_some_end() {
        let (mut random, mut used) = (StdRng::seed_from_u64(2), Vec::new());
        for _ in 0..5000 {
            let input: Vec<u8> = (0..random.random_range(0..300)).map(|_| random.random()).collect();
            let stream = Stream { input: &input, bit: random.random(), length: usize::MAX };
            gather(&[1; WINDOW_BYTES][random.random_range(0..WINDOW_BYTES)..], stream, &mut used);
            scatter(&input, stream, &mut [0; WINDOW_BYTES]);
        }
        assert!(!used.is_empty());
    }
}
