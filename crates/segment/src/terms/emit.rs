//! The terms that log text puts in the index. `require` is its mirror.
//!
//! Text comes in batches, and each step runs over a whole batch before the next begins. That keeps the loops
//! short and nearly free of branches.

use std::ops::Range;

use fearless_simd::prelude::*;
use spoor_query::text::{find_macs, find_macs_from};
use spoor_records::find_spaced_bytes;

use super::chains::{Chain, Link, TOKENS_MAX, term_of_list};
use super::fragments::{BESIDE_DIGIT, add_bridges, add_grams, add_hex_windows, add_samples};
use super::hex::{PREFIX_BYTES, WINDOW_BYTES, hex_samples, term_of_digits, unsampled_term};
use super::list::{List, Writer};
use super::recent::BlockTerms;
use super::rules::{
    LENGTH_JUDGED_MAX, Treatment, coarse_term, fraction_term, noise_term, short_id, whole_term,
};
use super::text::{PADDING, STRIDE, Shape, Stride, Token};
use super::unspaced::unspaced_terms;
use crate::lists::cover::Cover;

/// Tokens this long are mostly encoded data, nearly every gram of which is new.
const NOISE_BYTES_MIN: usize = 24;
/// Past this much of it in a block, such tokens give samples, so that base64 cannot swell the index.
const NOISE_ALLOWANCE_BYTES: usize = 64 << 10;
/// A longer run of hex digits is encoded data.
const HASH_BYTES_MAX: usize = 128;
/// Past this much of it in a block, such runs give no samples.
const PAYLOAD_ALLOWANCE_BYTES: usize = 16 << 10;

// What is to be done with a token, as bits.
const WHOLE: u8 = 1;
const COARSE: u8 = 1 << 1;
const HEAD: u8 = 1 << 2;
const SHORT_ID: u8 = 1 << 3;
const CHECK_TIME: u8 = 1 << 4;
const NOISY: u8 = 1 << 5;
const IDENTIFIER: u8 = 1 << 6;
const MIXED: u8 = 1 << 7;

/// The rules' verdict on each shape: by length, then by the five bits that [`Emitter::find_tokens`] gathers.
/// Each has its traits as a link beside it.
static DUTIES: [[[u8; 2]; 32]; LENGTH_JUDGED_MAX + 1] = {
    let (mut table, mut at) = ([[[0; 2]; 32]; LENGTH_JUDGED_MAX + 1], 32);
    while at < 32 * table.len() {
        let (length, starts_with_digit) = (at / 32, at & 16 != 0);
        let shape = Shape {
            length,
            starts_with_digit,
            has_digit: at & 1 != 0,
            has_letter: at & 2 != 0,
            has_letter_after_digit: at & 8 != 0,
            is_hex: at & 4 == 0,
        };
        let own = match shape.treatment() {
            Treatment::LeftOut => 0,
            Treatment::Coarse => COARSE,
            Treatment::ShortId => SHORT_ID,
            Treatment::Whole if shape.is_identifier() => IDENTIFIER,
            Treatment::Whole => WHOLE,
        };
        let duties = own
            | ((shape.has_head() && length <= PREFIX_BYTES) as u8 * HEAD)
            | ((shape.has_digit && !shape.is_hex && length >= 4) as u8 * MIXED)
            | (shape.may_be_in_time() as u8 * CHECK_TIME)
            | ((length >= NOISE_BYTES_MIN && !shape.is_hex) as u8 * NOISY);
        table[length][at % 32] = [duties, shape.link_traits()];
        at += 1;
    }
    table
};

#[derive(Clone, Copy, Default)]
struct Found {
    start: u32,
    end: u32,
    duties: [u8; 2],
}

/// Collects one block's terms.
#[derive(Default)]
pub struct Emitter {
    pub terms: BlockTerms,
    pub knows_spaced_bytes: bool,
    noise_bytes: usize,
    payload_bytes: usize,
    // The rest is scratch space for a batch.
    positions: List<u32>,
    /// For each stride, a bit after each token that has a digit, a letter, a letter past `f`, and a letter after a digit.
    marks: List<[u64; 4]>,
    tokens: List<Found>,
    links: List<Link>,
    chains: List<Chain>,
    long_tokens: List<Found>,
    noise: Vec<Found>,
    /// The tokens that have a digit and may have a gram, and their text.
    mixed: List<[u32; 2]>,
    mixed_text: List<u8>,
    long: List<u64>,
    identifiers: List<u64>,
    /// Long terms that stand for the whole block, since no hunt for an indicator depends on them.
    anywhere: List<u64>,
    short: List<u32>,
}

impl Emitter {
    pub fn reset(&mut self) {
        self.terms.reset();
        (self.noise_bytes, self.payload_bytes) = (0, 0);
    }

    /// For text as it is written, since colons cut a MAC into chunks. Its first colon lies in `near`.
    pub fn add_macs(&mut self, text: &[u8], near: Range<usize>, cover: Cover) {
        find_macs_from(text, near, |mac, _| self.terms.add_names(&[term_of_digits(&mac.0)], cover));
    }

    /// For text as it is written. Any stretch of spaced bytes may be a hash, which is sought by its first and last six.
    pub fn add_spaced_hashes(&mut self, text: &[u8], cover: Cover) {
        const LAST: usize = WINDOW_BYTES - PREFIX_BYTES;
        if !self.knows_spaced_bytes {
            return;
        }
        find_spaced_bytes(text, |digits, _| {
            let sixes = digits.array_windows().enumerate().step_by(2);
            for (_, six) in sixes.filter(|&(at, _)| at >= LAST || at + WINDOW_BYTES <= digits.len()) {
                self.terms.add_names(&[term_of_digits(&six.map(|it| it.to_ascii_lowercase()))], cover);
            }
        });
    }

    /// For text beyond ASCII, before it is normalised.
    pub fn add_unspaced(&mut self, text: &[u8]) {
        self.long.clear();
        unspaced_terms(text, |term, _| self.long.push(term));
        self.terms.add_long(&self.long);
    }

    /// For normalised text that [`Self::add`] gets in parts, none of which may hold all of a list of numbers.
    pub fn add_long_lists(&mut self, text: &[u8], bytes_min: usize, cover: Cover) {
        let lists = text.split(|&byte| !byte.is_ascii_digit() && byte != b'-');
        for list in lists.filter(|list| list.len() >= bytes_min && list.contains(&b'-')) {
            self.terms.add_names(&[term_of_list(list)], cover);
        }
    }

    /// `text` is normalised and padded, and is left spoilt.
    #[inline(always)]
    pub fn add<S: Simd>(&mut self, simd: S, text: &mut [u8], cover: Cover) {
        let all = 0..text.len() - PADDING;
        self.long.clear();
        self.identifiers.clear();
        self.anywhere.clear();
        self.short.clear();
        self.find_tokens(simd, text);
        self.add_own_terms(text);
        self.add_terms_of_long_tokens(simd, text);
        self.add_chains(text);
        find_macs(&text[all.clone()], |mac, _| self.long.push(term_of_digits(&mac.0)));
        add_bridges(simd, text, all.clone(), &mut self.positions, &mut self.anywhere);
        for Found { start, end, .. } in self.noise.drain(..) {
            let token = start as usize..end as usize;
            self.anywhere.push(noise_term());
            add_samples(simd, text, token.clone(), &mut self.positions, &mut self.anywhere);
            // It gives no grams, so it needs a head whatever it starts with.
            self.short.push(Token { around: text, start: token.start, end: token.end }.head_term());
            text[token].fill(b' ');
        }
        let first = self.short.len();
        self.mixed_text.clear();
        let mut mixed_text = self.mixed_text.writer(all.len() + 1 + PADDING);
        for &[start, end] in self.mixed.iter() {
            let token = &mut text[start as usize..=end as usize];
            mixed_text.push_first(token.len(), token);
            token.fill(0);
        }
        mixed_text.push_first(PADDING, &[0; PADDING]);
        drop(mixed_text);
        add_grams(simd, &self.mixed_text, 0..self.mixed_text.len() - PADDING, &mut self.short);
        self.short[first..].iter_mut().for_each(|gram| *gram |= BESIDE_DIGIT);
        add_grams(simd, text, all, &mut self.short);
        self.terms.add_names(&self.long, cover);
        self.terms.add_within(&self.identifiers, cover);
        self.terms.add_long(&self.anywhere);
        self.terms.add_short(&self.short);
    }

    #[inline(always)]
    fn find_tokens<S: Simd>(&mut self, simd: S, text: &[u8]) {
        self.positions.clear();
        self.marks.clear();
        let mut edges = self.positions.writer(text.len() + STRIDE);
        let mut marks = self.marks.writer(text.len() / STRIDE);
        let (mut was_inside, mut was_digit, mut carries) = (0, 0, [false; 4]);
        for at in (0..=text.len() - PADDING).step_by(STRIDE) {
            let stride = Stride::at(simd, text, at);
            let (digits, letters) = (stride.digits(), stride.letters());
            let inside = digits | letters;
            edges.push_bits(simd, inside ^ (inside << 1 | was_inside), at);
            was_inside = inside >> 63;
            // Adding any bits of a run to the run carries to the bit after it.
            let mut sums = [digits, letters, stride.late_letters(), letters & (digits << 1 | was_digit)];
            was_digit = digits >> 63;
            for (sum, carry) in sums.iter_mut().zip(&mut carries) {
                (*sum, *carry) = inside.carrying_add(*sum, *carry);
            }
            marks.push(sums);
        }
        drop((edges, marks));

        self.tokens.clear();
        let (mut tokens, marks) = (self.tokens.writer(self.positions.len() / 2), &self.marks[..]);
        for &[start, end] in self.positions.as_chunks().0 {
            let [digit, letter, late_letter, letter_after_digit] =
                marks[end as usize / STRIDE].map(|marks| marks >> (end % 64) & 1);
            let starts_with_digit = u64::from(text[start as usize] <= b'9');
            let kind =
                digit | letter << 1 | late_letter << 2 | letter_after_digit << 3 | starts_with_digit << 4;
            let duties = DUTIES[((end - start) as usize).min(LENGTH_JUDGED_MAX)][kind as usize];
            tokens.push(Found { start, end, duties });
        }
    }

    /// Also lists the links and the long tokens.
    #[inline(always)]
    fn add_own_terms(&mut self, text: &[u8]) {
        self.links.clear();
        self.long_tokens.clear();
        self.mixed.clear();
        let mut mixed = self.mixed.writer(self.tokens.len());
        let count = self.tokens.len();
        let (mut long, mut short) = (self.long.writer(count), self.short.writer(count));
        let (mut identifiers, mut short_ids) =
            (self.identifiers.writer(count), self.terms.short_ids.writer(count));
        let (mut links, mut long_tokens) = (self.links.writer(count), self.long_tokens.writer(count));
        for &found @ Found { start, end, duties: [mut duties, traits] } in self.tokens.iter() {
            let token = Token { around: text, start: start as usize, end: end as usize };
            let mut is_link = traits != 0;
            mixed.push_if(duties & MIXED != 0, [start, end]);
            if duties & CHECK_TIME != 0 {
                is_link &= !token.ends_a_time() && !token.may_be_fraction_with_zone();
                if token.is_fraction() {
                    long.push(fraction_term(&token));
                    duties = 0;
                } else if token.ends_a_date_or_time() {
                    duties = 0;
                }
            }
            let hash = token.hash();
            long.push_if(duties & WHOLE != 0, whole_term(hash));
            identifiers.push_if(duties & IDENTIFIER != 0, whole_term(hash));
            short_ids.push_if(duties & SHORT_ID != 0, short_id(hash));
            // No coarse token has a head.
            let short_term =
                std::hint::select_unpredictable(duties & COARSE != 0, coarse_term(hash), token.head_term());
            short.push_if(
                (duties & COARSE != 0) | (duties & HEAD != 0) & !token.starts_with_letters(),
                short_term,
            );
            links.push_if(is_link, Link { hash, start, end, traits });
            long_tokens.push_if(token.len() > PREFIX_BYTES, found);
        }
    }

    /// Also lists the noise.
    #[inline(always)]
    fn add_terms_of_long_tokens<S: Simd>(&mut self, simd: S, text: &[u8]) {
        for &found @ Found { start, end, duties: [duties, _] } in self.long_tokens.iter() {
            let token = Token { around: text, start: start as usize, end: end as usize };
            match token.prefix_term() {
                Some(term) => self.long.push(term),
                None => self.short.writer(1).push_if(!token.starts_with_letters(), token.head_term()),
            }
            if duties & NOISY != 0 {
                self.noise_bytes += token.len();
                self.noise.extend((self.noise_bytes > NOISE_ALLOWANCE_BYTES).then_some(found));
            }
            if token.len() > WINDOW_BYTES {
                self.positions.clear();
                add_hex_windows(simd, text, token.start..token.end, &mut self.positions);
                let is_payload = self.positions.len() > HASH_BYTES_MAX;
                self.payload_bytes += if is_payload { self.positions.len() } else { 0 };
                if is_payload && self.payload_bytes > PAYLOAD_ALLOWANCE_BYTES {
                    self.long.push(unsampled_term());
                } else {
                    hex_samples(text, &self.positions, |term| self.long.push(term));
                }
            }
        }
    }

    #[inline(always)]
    fn add_chains(&mut self, text: &[u8]) {
        self.positions.clear();
        let (links, mut joined) = (&self.links[..], self.positions.writer(self.links.len()));
        for (&[link, next], at) in links.array_windows().zip(1..) {
            joined.push_if(link.is_joined_to(next, text), at);
        }
        drop(joined);
        let most = usize::from(TOKENS_MAX) * self.positions.len();
        let (mut long, mut anywhere) = (self.long.writer(most), self.anywhere.writer(most));
        self.chains.clear();
        let mut chains = self.chains.writer(self.positions.len());
        for &last in self.positions.iter() {
            let pair = Chain::pair(text, links, last);
            add_chain(pair, text, links, &mut long, &mut anywhere);
            let (longer, is_chain) = pair.longer(text, links);
            chains.push_if(is_chain, longer);
        }
        drop(chains);
        let mut chains = &mut self.chains[..];
        for _ in 3..TOKENS_MAX {
            let mut kept = 0;
            for at in 0..chains.len() {
                add_chain(chains[at], text, links, &mut long, &mut anywhere);
                let is_chain;
                (chains[kept], is_chain) = chains[at].longer(text, links);
                kept += usize::from(is_chain);
            }
            chains = &mut chains[..kept];
        }
        for &chain in &*chains {
            add_chain(chain, text, links, &mut long, &mut anywhere);
            if let Some((term, _)) = chain.list_term(text, links) {
                long.push(term);
            }
        }
    }
}

#[inline(always)]
fn add_chain(
    chain: Chain,
    text: &[u8],
    links: &[Link],
    names: &mut Writer<'_, u64>,
    others: &mut Writer<'_, u64>,
) {
    let (term, is_telling) = chain.term(text, links);
    let is_name = chain.is_name(term);
    names.push_if(is_telling & is_name, term);
    others.push_if(is_telling & !is_name, term);
}
