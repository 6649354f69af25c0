//! Splits text into chunks, and passes on only those that are new to the block.
//!
//! A chunk is a maximal run of letters, digits, joiners and bytes beyond ASCII, with the spaces between
//! letters and the colons before them. Its terms follow from it alone, and nine in ten chunks of a log are repeats, so most text costs one comparison of 32 bytes.

use fearless_simd::{Level, dispatch, prelude::*, u64x8};

use super::emit::Emitter;
use super::list::List;
use super::rules::{DIGITS_MIN, JOINERS};
use super::seen::{Batch, SHORT_BYTES_MAX, SeenLong, SeenShort, Span};
use super::text::{PADDING, STRIDE, Stride, is_word, normalise, runs_of};

/// Text is handled in batches that stay in the nearest caches.
const BATCH_BYTES: usize = 16 << 10;
/// A text that is longer is cut between chunks, so that positions in a batch fit 16 bits.
const PIECE_BYTES_MAX: usize = 32 << 10;
/// The emitter takes up to 80 bytes for each of a text's, so it gets a longer chunk in windows of about this size.
const WINDOW_BYTES: usize = 128 << 10;
/// Far more than a term and what it depends on can span, except for one token or a list of numbers.
const OVERLAP_BYTES: usize = 1 << 10;
/// From the first colon of a MAC to the last.
const MAC_COLONS_BYTES: usize = 13;
const STRIDES_MAX: usize = size_of::<Batch>() / STRIDE;

pub struct Chunker {
    level: Level,
    text: Box<Batch>,
    length: usize,
    short: SeenShort,
    long: SeenLong,
    // The rest is scratch space for a batch.
    masks: Box<[[u64; STRIDES_MAX + 2]; 6]>,
    /// Alternately the start and the end of a chunk.
    edges: List<u16>,
    unseen: List<Span>,
    /// The new chunks, with a byte between each and the next.
    new_text: List<u8>,
    normalised: Vec<u8>,
}

impl Default for Chunker {
    fn default() -> Self {
        Self::at_level(Level::new())
    }
}

impl Chunker {
    pub(super) fn at_level(level: Level) -> Self {
        let (short, long, edges, unseen, new_text, normalised) = Default::default();
        let text = vec![0; size_of::<Batch>()].try_into().expect("the length is right");
        let masks = Box::new([[0; _]; _]);
        Self { level, masks, text, length: 0, short, long, edges, unseen, new_text, normalised }
    }

    /// Some of the text may wait for [`Self::end_section`].
    #[inline]
    pub fn add(&mut self, text: &[u8], emitter: &mut Emitter) {
        if text.len() > PIECE_BYTES_MAX {
            return self.add_in_pieces(text, emitter);
        }
        self.text[self.length..][..text.len()].copy_from_slice(text);
        self.text[self.length + text.len()] = b'\n';
        self.length += text.len() + 1;
        if self.length >= BATCH_BYTES {
            self.drain(emitter);
        }
    }

    #[cold]
    fn add_in_pieces(&mut self, mut text: &[u8], emitter: &mut Emitter) {
        let between_chunks = |byte: &u8| {
            byte.is_ascii()
                && !byte.is_ascii_alphanumeric()
                && !JOINERS.contains(byte)
                && !b" :".contains(byte)
        };
        while text.len() > PIECE_BYTES_MAX {
            let piece;
            if let Some(cut) = text[..PIECE_BYTES_MAX].iter().rposition(between_chunks) {
                (piece, text) = text.split_at(cut + 1);
                self.add(piece, emitter);
            } else {
                (piece, text) = text.split_at(text.iter().position(between_chunks).unwrap_or(text.len()));
                let mut chunk = Vec::new();
                emitter.add_unspaced(piece);
                normalise(piece, &mut chunk);
                emitter.add_long_lists(&chunk, OVERLAP_BYTES / 2);
                each_window(&chunk, |window| dispatch!(self.level, simd => emitter.add(simd, window)));
            }
        }
        self.add(text, emitter);
    }

    /// Gives the emitter all text so far. From here on, identifiers count as new again.
    pub fn end_section(&mut self, emitter: &mut Emitter) {
        self.drain(emitter);
        self.short.forget_identifiers();
        self.long.forget_identifiers();
        emitter.end_section();
    }

    /// Forgets the text that waits and every chunk seen.
    pub fn reset(&mut self) {
        self.length = 0;
        self.short.forget_all();
        self.long.forget_all();
    }

    fn drain(&mut self, emitter: &mut Emitter) {
        dispatch!(self.level, simd => self.drain_with(simd, emitter));
    }

    #[inline(always)]
    fn drain_with<S: Simd>(&mut self, simd: S, emitter: &mut Emitter) {
        self.find_chunks(simd);
        self.find_macs_with_colons(emitter);
        self.gather_new(simd);
        self.length = 0;
        let text = if self.new_text.is_ascii() {
            for byte in self.new_text.iter_mut() {
                byte.make_ascii_lowercase();
            }
            self.new_text.writer(PADDING).push_first(PADDING, &[0; PADDING]);
            &mut self.new_text[..]
        } else {
            emitter.add_unspaced(&self.new_text);
            self.normalised.clear();
            normalise(&self.new_text, &mut self.normalised);
            &mut self.normalised
        };
        emitter.add(simd, text);
    }

    #[inline(always)]
    fn find_chunks<S: Simd>(&mut self, simd: S) {
        self.text[self.length..][..STRIDE].fill(0);
        // Several loops, so that the middle ones handle eight strides at once. `inside` and `letters` have an
        // empty stride before the first.
        let [inside, letters, numeric, digits, spaces, colons] = &mut *self.masks;
        let strides = self.length.div_ceil(STRIDE);
        for at in 0..strides {
            let stride = Stride::at(simd, &self.text[..], at * STRIDE);
            let is = |byte: u8| stride.0.simd_eq(byte);
            letters[at + 1] = (((stride.0 | 0x20) - b'a').simd_le(25) | stride.0.simd_ge(0x80)).to_bitmask();
            // The joiners `.` and `/` adjoin the digits.
            (numeric[at], digits[at]) = (stride.within(b'.', b'9'), stride.digits());
            (spaces[at], colons[at]) = (is(b' ').to_bitmask(), is(b':').to_bitmask());
            inside[at + 1] =
                (is(b'-') | is(b'_') | is(b'@') | is(b'\\')).to_bitmask() | numeric[at] | letters[at + 1];
        }
        letters[strides + 1] = 0;
        let eight = |masks: &[u64], at: usize| u64x8::from_slice(simd, &masks[at..at + 8]);
        for at in (0..strides).step_by(8) {
            let after_letter = eight(letters, at + 1) << 1 | eight(letters, at) >> 63;
            let before_letter = eight(letters, at + 1) >> 1 | eight(letters, at + 2) << 63;
            // A digit may end the stride before.
            let after_word = after_letter | eight(digits, at) << 1 | 1;
            let joints = before_letter & (eight(spaces, at) & after_letter | eight(colons, at) & after_word);
            (eight(inside, at + 1) | joints).store_slice(&mut inside[at + 1..at + 9]);
        }
        for at in (0..strides).step_by(8) {
            let was_inside = eight(inside, at) >> 63;
            let kept = without_small_numbers(
                eight(inside, at + 1),
                was_inside,
                eight(numeric, at),
                eight(digits, at),
            );
            (kept ^ (kept << 1 | was_inside)).store_slice(&mut numeric[at..at + 8]);
        }
        let changes = &numeric[..strides];
        self.edges.clear();
        let mut edges = self.edges.writer(self.length + STRIDE);
        for (at, &bits) in changes.iter().enumerate() {
            edges.push_bits(simd, bits, at * STRIDE);
        }
    }

    /// Of the five colons of a MAC, one stride has at least three.
    #[inline(always)]
    fn find_macs_with_colons(&self, emitter: &mut Emitter) {
        let [.., colons] = &*self.masks;
        for (at, &colons) in (0..self.length).step_by(STRIDE).zip(colons) {
            let before = |later: u64| colons & (later >> 2 | later >> 3);
            let three = before(before(colons));
            // Those that are not near an end of the stride must have all five in it.
            let firsts = before(before(three)) | three & (0b111 | u64::MAX << (STRIDE - MAC_COLONS_BYTES));
            if firsts != 0 {
                let [first, last] = [firsts.trailing_zeros(), firsts.ilog2()].map(|bit| at + bit as usize);
                emitter.add_macs(
                    &self.text[..self.length],
                    first.saturating_sub(MAC_COLONS_BYTES / 2)..last + 1,
                );
            }
        }
    }

    #[inline(always)]
    fn gather_new<S: Simd>(&mut self, simd: S) {
        let (text, chunks) = (&*self.text, self.edges.as_chunks().0);
        self.unseen.clear();
        self.short.sift(simd, text, chunks, &mut self.unseen);
        self.new_text.clear();
        let mut new_text = self.new_text.writer(self.length + SHORT_BYTES_MAX);
        let long = self.short.admit(simd, text, &mut self.unseen, &mut new_text);
        for &[start, end] in &self.unseen[..long] {
            self.long.admit(simd, text, start.into()..end.into(), &mut new_text);
        }
    }
}

/// Of normalised and padded text, as each window is too. No token is cut. The ends of a window may give spare terms.
fn each_window(text: &[u8], mut visit: impl FnMut(&mut [u8])) {
    let (text, mut window, mut done) = (&text[..text.len() - PADDING], Vec::new(), 0);
    while done < text.len() {
        let before = &text[..done.saturating_sub(OVERLAP_BYTES)];
        let start = before.iter().rposition(|&byte| !is_word(byte)).unwrap_or(0);
        done = (done + WINDOW_BYTES..text.len()).find(|&at| !is_word(text[at])).unwrap_or(text.len());
        window.clear();
        window.extend_from_slice(&text[start..done]);
        window.extend([0; PADDING]);
        visit(&mut window);
    }
}

/// Clears most chunks that can give no term from `inside`: ports, IPv4 addresses, parts of times. They would be up to
/// half of all lookups, and crowd the cache. One that is not wholly in the stride stays, as does one over 16 bytes.
#[inline(always)]
fn without_small_numbers<S: Simd>(
    inside: u64x8<S>,
    was_inside: u64x8<S>,
    numeric: u64x8<S>,
    digits: u64x8<S>,
) -> u64x8<S> {
    // Cisco writes a MAC in fours.
    let fours = runs_of(4, digits);
    let numeric = numeric & !runs_of(DIGITS_MIN, digits) & !(fours & fours >> 5);
    let starts = numeric & !(inside << 1 | was_inside);
    // Adding its first bit to a run carries to the bit after it. No carry goes the other way, so that takes steps.
    let (mut reached, mut run) = (((numeric + starts) & !inside) >> 1, inside);
    for shift in [1, 2, 4, 8] {
        reached |= reached >> shift & run;
        run &= run >> shift;
    }
    inside & (inside + (reached & starts))
}
