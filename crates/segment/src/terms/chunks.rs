//! Splits text into chunks, and passes each on about once a block, with the sections that hold it.
//!
//! A chunk is a maximal run of letters, digits, joiners and bytes beyond ASCII, with the spaces between
//! letters and the colons before them. Its terms follow from it alone, and nine in ten chunks of a log are repeats, so most text costs one comparison of 32 bytes.

use fearless_simd::{Level, dispatch, prelude::*, u64x8};
use spoor_records::likely_spaces;

use super::emit::Emitter;
use super::list::List;
use super::pending::{self, Pending};
use super::rules::{JOINERS, term_of_fractions};
use super::seen::{Batch, SeenLong, SeenShort, Span};
use super::sieve::Stretches;
use super::text::{PADDING, STRIDE, Stride, is_word, normalise};
use crate::lists::cover::Cover;

/// Text is handled in batches that stay in the nearest caches.
const BATCH_BYTES: usize = 30 << 10;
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
    section: u8,
    short: SeenShort,
    long: SeenLong,
    pending: Pending,
    // The rest is scratch space for a batch.
    masks: Box<[[u64; STRIDES_MAX + 2]; 11]>,
    /// Alternately the start and the end of a chunk.
    edges: List<u16>,
    unseen: List<Span>,
    normalised: Vec<u8>,
}

impl Default for Chunker {
    fn default() -> Self {
        Self::at_level(Level::new())
    }
}

impl Chunker {
    pub(super) fn at_level(level: Level) -> Self {
        let (short, long, pending, edges, unseen, normalised) = Default::default();
        let text = vec![0; size_of::<Batch>()].try_into().expect("the length is right");
        let masks = Box::new([[0; _]; _]);
        Self { level, masks, text, length: 0, section: 0, short, long, pending, edges, unseen, normalised }
    }

    /// Some of the text may wait for [`Self::end_block`].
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
                let (mut chunk, here) = (Vec::new(), Cover::only(self.section));
                emitter.add_unspaced(piece);
                emitter.add_spaced_hashes(piece, here);
                normalise(piece, &mut chunk);
                emitter.add_long_lists(&chunk, OVERLAP_BYTES / 2, here);
                each_window(&chunk, |window| dispatch!(self.level, simd => emitter.add(simd, window, here)));
            }
        }
        self.add(text, emitter);
    }

    pub fn next_section(&mut self, emitter: &mut Emitter) {
        self.drain(emitter);
        self.section += emitter.terms.section_step();
    }

    /// Gives the emitter all text so far, and is then ready for another block.
    pub fn end_block(&mut self, emitter: &mut Emitter) {
        self.drain(emitter);
        dispatch!(self.level, simd => self.short.drain_into(simd, &mut self.pending));
        self.long.drain_into(&mut self.pending);
        self.emit(0, emitter);
        self.section = 0;
    }

    fn drain(&mut self, emitter: &mut Emitter) {
        dispatch!(self.level, simd => {
            if self.find_chunks(simd) {
                emitter.terms.add_names(&[term_of_fractions(false)], Cover::only(self.section));
            }
            self.find_macs_with_colons(emitter);
            self.find_spaced_hashes(emitter);
            self.admit_chunks(simd);
        });
        self.length = 0;
        self.emit(pending::BATCH_BYTES, emitter);
    }

    fn emit(&mut self, bytes_min: usize, emitter: &mut Emitter) {
        let text = &mut self.normalised;
        self.pending.drain(bytes_min, |chunks, cover| {
            text.clear();
            dispatch!(self.level, simd => {
                if chunks.is_ascii() {
                    text.extend(chunks.iter().map(u8::to_ascii_lowercase));
                    text.extend([0; PADDING]);
                } else {
                    emitter.add_unspaced(chunks);
                    normalise(chunks, text);
                }
                emitter.add(simd, text, cover);
            })
        });
    }

    /// Says whether it has left out a fraction that gives a term.
    #[inline(always)]
    fn find_chunks<S: Simd>(&mut self, simd: S) -> bool {
        // Several loops, so that the middle ones handle eight strides at once. Each mask has an empty stride before the
        // first, and two after the last.
        let strides = self.length.div_ceil(STRIDE).next_multiple_of(8);
        self.text[self.length..(strides + 2) * STRIDE].fill(0);
        let [inside, kept, kept_between, letters, numeric, digits, high_digits, dots, zones, spaces, colons] =
            &mut *self.masks;
        for at in 1..strides + 3 {
            let stride = Stride::at(simd, &self.text[..], (at - 1) * STRIDE);
            let is = |byte: u8| stride.0.simd_eq(byte);
            letters[at] = (((stride.0 | 0x20) - b'a').simd_le(25) | stride.0.simd_ge(0x80)).to_bitmask();
            // The joiners `.` and `/` adjoin the digits.
            (numeric[at], digits[at]) = (stride.within(b'.', b'9'), stride.digits());
            high_digits[at] = stride.within(b'2', b'9');
            (dots[at], zones[at]) = (is(b'.').to_bitmask(), is(b'Z').to_bitmask());
            (spaces[at], colons[at]) = (is(b' ').to_bitmask(), is(b':').to_bitmask());
            inside[at] =
                (is(b'-') | is(b'_') | is(b'@') | is(b'\\')).to_bitmask() | numeric[at] | letters[at];
        }
        let eight = |masks: &[u64], at: usize| u64x8::from_slice(simd, &masks[at..at + 8]);
        for at in (1..strides).step_by(8) {
            let after_letter = eight(letters, at) << 1 | eight(letters, at - 1) >> 63;
            let before_letter = eight(letters, at) >> 1 | eight(letters, at + 1) << 63;
            // A digit may end the stride before.
            let after_word = after_letter | eight(digits, at) << 1 | 1;
            let joints = before_letter & (eight(spaces, at) & after_letter | eight(colons, at) & after_word);
            (eight(inside, at) | joints).store_slice(&mut inside[at..at + 8]);
        }
        let mut fractions = u64x8::splat(simd, 0);
        // A chunk that the end of a stride cuts is whole in a stretch from the middle of one to the middle of the next.
        kept_between[0] = u64::MAX;
        for (is_between, out) in [(false, &mut *kept), (true, &mut *kept_between)] {
            for at in (1..strides).step_by(8) {
                let stretches = Stretches {
                    inside: stretches(simd, inside, at, is_between),
                    was_inside: stretches(simd, inside, at - 1, is_between) >> 63,
                    digits: stretches(simd, digits, at, is_between),
                    high_digits: stretches(simd, high_digits, at, is_between),
                    dots: stretches(simd, dots, at, is_between),
                    numeric: stretches(simd, numeric, at, is_between),
                    zones: stretches(simd, zones, at, is_between),
                };
                let (left, found) = stretches.sieve();
                left.store_slice(&mut out[at..at + 8]);
                fractions |= found;
            }
        }
        for at in 1..strides + 1 {
            kept[at] &= kept_between[at] << 32 | kept_between[at - 1] >> 32;
        }
        self.edges.clear();
        let mut edges = self.edges.writer(self.length + STRIDE);
        for (at, &[before, own]) in kept[..=strides].array_windows().enumerate() {
            edges.push_bits(simd, own ^ (own << 1 | before >> 63), at * STRIDE);
        }
        fractions.simd_eq(0).any_false()
    }

    /// Of the five colons of a MAC, one stride has at least three.
    #[inline(always)]
    fn find_macs_with_colons(&self, emitter: &mut Emitter) {
        let [.., colons] = &*self.masks;
        for (at, &colons) in (0..self.length).step_by(STRIDE).zip(&colons[1..]) {
            let before = |later: u64| colons & (later >> 2 | later >> 3);
            let three = before(before(colons));
            // Those that are not near an end of the stride must have all five in it.
            let firsts = before(before(three)) | three & (0b111 | u64::MAX << (STRIDE - MAC_COLONS_BYTES));
            if firsts != 0 {
                let [first, last] = [firsts.trailing_zeros(), firsts.ilog2()].map(|bit| at + bit as usize);
                emitter.add_macs(
                    &self.text[..self.length],
                    first.saturating_sub(MAC_COLONS_BYTES / 2)..last + 1,
                    Cover::only(self.section),
                );
            }
        }
    }

    #[inline(always)]
    fn find_spaced_hashes(&self, emitter: &mut Emitter) {
        let [.., spaces, _] = &*self.masks;
        if spaces[1..=self.length.div_ceil(STRIDE)].iter().fold(0, |any, &it| any | likely_spaces(it)) != 0 {
            emitter.add_spaced_hashes(&self.text[..self.length], Cover::only(self.section));
        }
    }

    #[inline(always)]
    fn admit_chunks<S: Simd>(&mut self, simd: S) {
        let (text, chunks, here) = (&*self.text, self.edges.as_chunks().0, Cover::only(self.section));
        self.unseen.clear();
        self.short.sift(simd, text, chunks, self.section, &mut self.unseen);
        let long = self.short.admit(simd, text, &mut self.unseen, self.section, &mut self.pending);
        for &[start, end] in &self.unseen[..long] {
            self.long.admit(simd, &text[start.into()..end.into()], here, &mut self.pending);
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

/// Eight masks from `at` on, or from the middle of each to the middle of the next.
#[inline(always)]
fn stretches<S: Simd>(simd: S, masks: &[u64], at: usize, is_between: bool) -> u64x8<S> {
    let (own, next) =
        (u64x8::from_slice(simd, &masks[at..at + 8]), u64x8::from_slice(simd, &masks[at + 1..at + 9]));
    if is_between { own >> 32 | next << 32 } else { own }
}
