//! What a literal needs in a segment of the first generation. Nothing writes these terms any more, so
//! this must never change.

use std::ops::Range;

use spoor_query::text::{Network, find_addresses};

use super::need::{Need, Rarity};
use super::require::Context;
use super::rules::mix;
use super::text::{Shape, Token, is_word, normalise_by, tokens};
use crate::key::FIRST_TERM_BITS as TERM_BITS;

const CHAIN: u64 = 1;
const SAMPLE: u64 = 2;
const BRIDGE: u64 = 3;
const FRACTION: u64 = 4;
const NOISE: u64 = 5;

fn term(kind: u64, value: u64) -> u64 {
    mix(value ^ kind << 56) >> (64 - TERM_BITS)
}

pub fn literal_need(literal: &str, context: Context) -> Need {
    let mut text = Vec::new();
    let all = normalise_by(char::is_alphanumeric, literal.as_bytes(), &mut text);
    let closed = if let Context::Closed(closed) = context { closed } else { [true; 2] };
    let closed_ends = |start: usize, end: usize| [closed[0] || start > 0, closed[1] || end < all.end];
    let mut needs = Vec::new();
    find_addresses(&text, |found| {
        let Range { start, end } = found.span;
        let is_adjoined = is_word(text[end]) || text[..start].last().is_some_and(|&byte| is_word(byte));
        if closed_ends(start, end) == [true; 2] && !is_adjoined && !text[start..end].contains(&b':') {
            needs.push(Need::network(Network::single(found.address)));
        }
    });
    for &[a, b, slash, c, d, e] in text.array_windows() {
        if matches!(slash, b'/' | b'\\') && [a, b, c, d, e].iter().all(|&byte| byte >= b'a') {
            let bridge = term(BRIDGE, u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]));
            needs.push(Need::term(bridge, Rarity::Fragment));
        }
    }

    // A chain replaces the words that it covers.
    let (mut words, mut joined): (Vec<(usize, Need)>, Vec<Token<'_>>) = Default::default();
    for token in tokens(&text) {
        let [starts_token, ends_token] = closed_ends(token.start, token.end);
        if !(starts_token && ends_token) {
            needs.push(fragment_need(&token, starts_token));
            continue;
        }
        let Shape { length, starts_with_digit, has_digit, is_hex, .. } = token.shape();
        let is_wordy = !has_digit && length <= 24 || !is_hex && length <= 12 && !starts_with_digit;
        let follows = |last: &Token<'_>| last.end + 1 == token.start && b".-_@".contains(&text[last.end]);
        if !(is_wordy && joined.last().is_some_and(follows)) {
            joined.clear();
        }
        joined.extend(is_wordy.then_some(token));
        if joined.len() < 2 {
            words.push((token.start, word_need(&token)));
            continue;
        }
        let chain = &joined[joined.len().saturating_sub(if text[token.start - 1] == b'.' { 4 } else { 2 })..];
        let hashes = chain.iter().rev().map(Token::hash);
        let key = term(CHAIN, hashes.reduce(|later, hash| mix(later).wrapping_add(hash)).unwrap_or(0));
        let (start, rarity) =
            (chain[0].start, Rarity::Chain { rank: chain.len() as u8, tokens: chain.len() as u8 });
        let stands_alone = context == Context::Domain && (start..token.end) == all;
        words.retain(|&(covered, _)| covered < start);
        words.push((start, Need::terms(key & !1 | u64::from(stands_alone)..=key | 1, rarity)));
    }
    Need::all(words.into_iter().map(|(_, need)| need).chain(needs))
}

fn some_of(terms: impl IntoIterator<Item = u64>) -> Need {
    let mut terms = Vec::from_iter(terms);
    terms.dedup();
    Need::all(
        terms.iter().step_by(terms.len().div_ceil(5).max(1)).map(|&term| Need::term(term, Rarity::Fragment)),
    )
}

fn word_need(token: &Token<'_>) -> Need {
    let Shape { length, has_digit, has_letter, is_hex, .. } = token.shape();
    let is_number = has_digit && is_hex;
    let digits = token.text().strip_suffix(b"z").unwrap_or(token.text());
    let is_digits = digits.iter().all(u8::is_ascii_digit);
    let ends_time = matches!(digits, [b'0'..=b'3', b'0'..=b'9', b't', b'0'..=b'2', b'0'..=b'9'] if length == 5)
        || is_digits && length <= 5;
    if length == 1 || is_number && length < 6 - usize::from(has_letter) || ends_time {
        return Need::Anything;
    }
    let own =
        if is_number && length <= 9 { token.hash() >> 42 & !3 } else { token.hash() >> (64 - TERM_BITS) };
    let fraction = (is_digits && digits.len() <= 9).then(|| term(FRACTION, length as u64));
    Need::any([own].into_iter().chain(fraction).map(|term| Need::term(term, token.rarity())))
}

fn fragment_need(fragment: &Token<'_>, starts_token: bool) -> Need {
    let are_letters =
        |run: &&[u8]| run.iter().all(|&byte| byte >= b'a') && run.iter().any(|&byte| byte >= b'g');
    let gram = |run: &[u8]| u32::from_le_bytes([run[0], run[1], run[2], run[3]]);
    let grams = fragment.text().windows(4).filter(are_letters).filter(|run| !(0x80..0xc0).contains(&run[0]));
    let grams = grams.map(gram).map(|gram| {
        let pairs = gram & 0x001f_001f | gram >> 3 & 0x03e0_03e0;
        let beyond_ascii = ((gram ^ 0x6060_6060) & 0xe0e0_e0e0).wrapping_mul(0x85eb_ca6b) >> 12;
        let letters = (pairs & 0x3ff | pairs >> 6 & 0xf_fc00) ^ beyond_ascii;
        u64::from((letters.wrapping_mul(0x9e377 << 2) % (1 << 22)) | 2)
    });
    let least = |run: &[u8]| run.windows(4).map(|run| gram(run).wrapping_mul(0x9e37_79b1)).min();
    let samples = fragment.text().windows(7).filter(are_letters).filter_map(least);
    let samples = some_of(samples.map(|least| term(SAMPLE, least.into())));
    let as_noise = Need::all([Need::term(term(NOISE, 0), Rarity::Noise), samples]);
    let Shape { length, starts_with_digit, is_hex, .. } = fragment.shape();
    let has_head = starts_token && (length >= 4 && !is_hex && !starts_with_digit || length >= 13);
    let head = has_head.then(|| mix(gram(fragment.text()).into()) >> 42 | 1);
    Need::all([some_of(head), Need::any([some_of(grams), as_noise])])
}
