//! The terms that log text puts in the index. `require` is its mirror.

use std::mem;
use std::ops::Range;

use super::TERM_BITS;
use super::rules::{Chain, fraction_term, noise_term};
use super::text::{Token, Tokens, normalise};

/// Tokens this long are mostly encoded data, nearly every gram of which is new.
const NOISE_BYTES_MIN: usize = 24;
/// Past this much of it in a block, such tokens give samples, so that base64 cannot swell the index.
const NOISE_ALLOWANCE_BYTES: usize = 64 << 10;
/// Room for more is given back, so that one huge record does not burden a thread for good.
const KEPT_TERMS_MAX: usize = 1 << 18;
const KNOWN_TOKEN_SLOTS: usize = 1 << 12;
const RECENT_TERM_SLOTS: usize = 1 << 14;

/// Collects one block's terms. Both caches overwrite on a collision, which only lets a repeat through.
pub struct Emitter {
    /// Tokens of up to 15 bytes whose own terms are out, with the epoch in the last byte.
    known_tokens: Box<[u128; KNOWN_TOKEN_SLOTS]>,
    /// Terms, with the epoch above them.
    recent_terms: Box<[u64; RECENT_TERM_SLOTS]>,
    /// Never zero. A new block takes a new one, because clearing the caches would dwarf a tiny block.
    epoch: u8,
    noise_bytes: usize,
    pending: Vec<u64>,
    terms: Vec<u64>,
    scratch: Vec<u8>,
}

impl Default for Emitter {
    fn default() -> Self {
        let known_tokens = vec![0; KNOWN_TOKEN_SLOTS].try_into().expect("the length is right");
        let recent_terms = vec![0; RECENT_TERM_SLOTS].try_into().expect("the length is right");
        let (pending, terms, scratch) = Default::default();
        Self { known_tokens, recent_terms, epoch: 1, noise_bytes: 0, pending, terms, scratch }
    }
}

impl Emitter {
    /// In no order, and some more than once.
    pub fn terms(&self) -> &[u64] {
        &self.terms
    }

    pub fn reset(&mut self) {
        self.terms.clear();
        self.terms.shrink_to(KEPT_TERMS_MAX);
        self.pending.shrink_to(KEPT_TERMS_MAX);
        self.noise_bytes = 0;
        match self.epoch.checked_add(1) {
            Some(epoch) => self.epoch = epoch,
            None => *self = Self::default(),
        }
    }

    /// `text` is padded, and its ASCII is in small letters. Call [`Self::flush`] after some chunks.
    #[inline(always)]
    pub fn add_chunk(&mut self, text: &[u8], chunk: Range<usize>, is_ascii: bool) {
        if is_ascii {
            self.add_tokens(Tokens { text, rest: chunk });
        } else {
            self.add_beyond_ascii(&text[chunk]);
        }
    }

    #[inline(never)]
    fn add_beyond_ascii(&mut self, chunk: &[u8]) {
        let mut text = mem::take(&mut self.scratch);
        text.clear();
        let rest = normalise(chunk, &mut text);
        self.add_tokens(Tokens { text: &text, rest });
        self.scratch = text;
    }

    #[inline(always)]
    fn add_tokens(&mut self, tokens: Tokens<'_>) {
        let mut chain = Chain::default();
        for token in tokens {
            if let Some(term) = token.bridge_term() {
                self.pending.push(term);
            }
            if token.is_short_number() {
                continue;
            }
            let hash = token.hash();
            if token.is_wordy() {
                chain.push(&token, hash, |term, _| self.pending.push(term));
            }
            if token.may_be_fraction() && matches!(token.around[..token.start], [.., b'0'..=b'9', b'.']) {
                self.pending.push(fraction_term(&token));
            } else if token.is_hex || self.note_token(&token, hash) {
                self.add_own_terms(&token, hash);
            }
        }
    }

    /// True if it may be new. One with a digit is mostly an identifier, and not worth a cache miss.
    #[inline(always)]
    fn note_token(&mut self, token: &Token<'_>, hash: u64) -> bool {
        let slot = token.beginning() | u128::from(self.epoch) << 120;
        token.len() > 15
            || token.has_digit
            || mem::replace(&mut self.known_tokens[(hash >> 40) as usize % KNOWN_TOKEN_SLOTS], slot) != slot
    }

    #[inline(always)]
    fn add_own_terms(&mut self, token: &Token<'_>, hash: u64) {
        if let Some(term) = token.term(hash) {
            self.pending.push(term);
        }
        if let Some(term) = token.head_term() {
            self.pending.push(term);
        }
        if token.is_hex {
            return;
        }
        if token.len() >= NOISE_BYTES_MIN {
            self.noise_bytes += token.len();
            if self.noise_bytes > NOISE_ALLOWANCE_BYTES {
                self.pending.push(noise_term());
                return token.samples(&mut self.pending);
            }
        }
        token.grams(&mut self.pending);
    }

    /// Looking terms up in a loop of their own lets the processor wait for many cache misses at once.
    #[inline(always)]
    pub fn flush(&mut self) {
        let epoch = u64::from(self.epoch) << TERM_BITS;
        for group in self.pending.chunks(64) {
            let mut fresh = 0u64;
            for (at, &term) in group.iter().enumerate() {
                let recent =
                    mem::replace(&mut self.recent_terms[term as usize % RECENT_TERM_SLOTS], term | epoch);
                fresh |= u64::from(recent != term | epoch) << at;
            }
            self.terms.extend(select(group, fresh));
        }
        self.pending.clear();
    }
}

/// The items whose bits are set.
#[inline(always)]
pub fn select<T: Copy>(items: &[T], mut bits: u64) -> impl Iterator<Item = T> {
    (0..bits.count_ones()).map(move |_| {
        let at = bits.trailing_zeros();
        bits &= bits - 1;
        items[at as usize]
    })
}
