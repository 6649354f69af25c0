//! Keeps only those bytes of a gzip window that the stream after it refers to, about a fifth.
//!
//! Their positions are not stored, since the stream itself gives them. They are kept in the order of their
//! first use, so a reader that has only the beginning of the stream needs only the beginning of them.

use std::cell::RefCell;
use std::ops::Range;

use super::gzip::{Resumer, Stream};
use super::symbols::{LazyWindow, OUTPUT_SLACK_BYTES};

pub(super) const WINDOW_BYTES: usize = 32 << 10;

/// Appends the bytes of `window` that the stream uses. It is shorter than a full one near a member's start.
pub(super) fn gather(window: &[u8], stream: Stream<'_>, used: &mut Vec<u8>) {
    thread_local! {
        // Making them takes as long as using them.
        static TOOLS: RefCell<(Resumer, Vec<u8>)> = RefCell::default();
    }
    let absent = WINDOW_BYTES - window.len();
    let uses = FirstUses::<_, false>::new(|_: &mut [u8], run: Range<usize>| {
        used.extend_from_slice(&window[run.start.saturating_sub(absent)..run.end.saturating_sub(absent)])
    });
    let stream = Stream { length: stream.length.min(WINDOW_BYTES), ..stream };
    TOOLS.with_borrow_mut(|(resumer, unwanted)| {
        unwanted.resize(2 * WINDOW_BYTES + OUTPUT_SLACK_BYTES, 0);
        resumer.resume(stream, uses, unwanted, WINDOW_BYTES);
    });
}

/// Puts the bytes that [`gather`] gave back in their places, as the stream comes to them.
pub(super) fn scattering(mut used: &[u8]) -> impl LazyWindow {
    FirstUses::<_, true>::new(move |window: &mut [u8], run: Range<usize>| {
        if let Some(bytes) = used.split_off(..run.len()) {
            window[run].copy_from_slice(bytes);
        }
    })
}

/// Visits each run of the window's bytes when a match first needs it.
struct FirstUses<F, const WANTS_TEXT: bool> {
    /// A bit for each byte.
    seen: [u64; WINDOW_BYTES / 64],
    visit: F,
}

impl<F, const WANTS_TEXT: bool> FirstUses<F, WANTS_TEXT> {
    fn new(visit: F) -> Self {
        Self { seen: [0; _], visit }
    }
}

impl<F: FnMut(&mut [u8], Range<usize>), const WANTS_TEXT: bool> LazyWindow for FirstUses<F, WANTS_TEXT> {
    const BYTES: usize = WINDOW_BYTES;
    const WANTS_TEXT: bool = WANTS_TEXT;

    #[inline(always)]
    fn need(&mut self, output: &mut [u8], Range { mut start, end }: Range<usize>) {
        let end = WINDOW_BYTES.min(end);
        while start < end {
            let (word, count) = (&mut self.seen[start / 64], (64 - start % 64).min(end - start));
            let wanted = u64::MAX >> (64 - count) << (start % 64);
            let mut fresh = wanted & !*word;
            *word |= wanted;
            while fresh != 0 {
                let first = fresh.trailing_zeros();
                let from = start / 64 * 64 + first as usize;
                (self.visit)(output, from..from + (fresh >> first).trailing_ones() as usize);
                fresh &= fresh.wrapping_add(1 << first);
            }
            start += count;
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use flate2::{Compress, Compression, FlushCompress};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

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
            assert!(Resumer::default().resume(beginning, scattering(&used), &mut output, WINDOW_BYTES));
            assert!(output[WINDOW_BYTES..][..beginning.length] == after[..beginning.length]);
        }
        assert!((whole / 50..whole / 2).contains(&kept), "{kept} of {whole}");
    }

    #[test]
    fn junk_is_walked_to_some_end() {
        let (mut random, mut used) = (StdRng::seed_from_u64(2), Vec::new());
        let (mut resumer, mut output) = (Resumer::default(), vec![0; 2 * WINDOW_BYTES + OUTPUT_SLACK_BYTES]);
        for _ in 0..5000 {
            let input: Vec<u8> = (0..random.random_range(0..300)).map(|_| random.random()).collect();
            let stream = Stream { input: &input, bit: random.random(), length: usize::MAX };
            gather(&[1; WINDOW_BYTES][random.random_range(0..WINDOW_BYTES)..], stream, &mut used);
            let stream = Stream { length: WINDOW_BYTES, ..stream };
            resumer.resume(stream, scattering(&input), &mut output, WINDOW_BYTES);
        }
        assert!(!used.is_empty());
    }
}
