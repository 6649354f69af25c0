//! The terms that a chunk of log text puts in the index. `require` is its mirror.

use super::token::{
    Chain, HEAD_BYTES, HEX_HEAD_TOKEN_BYTES, Token, bridge_term, fraction_term, grams, head_term, noise_term,
    normalise, samples, tokens,
};

const NOISE_BYTES_MIN: usize = 8;

/// `folded` is scratch space.
#[inline(always)]
pub fn emit_terms(chunk: &[u8], folded: &mut Vec<u8>, mut emit: impl FnMut(u64)) {
    folded.clear();
    let ascii = chunk.is_ascii();
    if ascii {
        folded.extend(chunk.iter().map(u8::to_ascii_lowercase));
    } else {
        normalise(chunk, folded);
    }
    let text = folded.as_slice();
    let mut chain = Chain::default();
    for token in tokens(text) {
        bridge_term(text, &token).into_iter().for_each(&mut emit);
        if token.is_hex() && token.text.len() <= 4 && !token.is_wordy() {
            continue;
        }
        let hash = token.hash();
        if token.may_be_fraction() && matches!(text[..token.start], [.., b'0'..=b'9', b'.']) {
            emit(fraction_term(&token));
        } else if let Some(term) = token.term(hash) {
            emit(term);
        }
        if token.is_wordy() {
            chain.push(text, &token, hash, |_, term| emit(term));
        }
        if has_head(&token) {
            emit(head_term(&token));
        }
        if token.is_hex() {
            continue;
        }
        if token.text.len() >= NOISE_BYTES_MIN && ascii && looks_random(&chunk[token.start..token.end()]) {
            emit(noise_term());
            samples(token.text, &mut emit);
        } else {
            grams(token.text, &mut emit);
        }
    }
}

/// If this holds for the start of a token, it holds for the token.
#[inline(always)]
pub(super) fn has_head(token: &Token<'_>) -> bool {
    let is_hex = |byte: &u8| byte.is_ascii_hexdigit();
    token.text.len() >= HEX_HEAD_TOKEN_BYTES
        || token
            .text
            .get(..HEAD_BYTES)
            .is_some_and(|head| !head[..3].iter().all(is_hex) || !token.is_hex() && !head[0].is_ascii_digit())
}

/// Counts what words seldom do: change between letters and digits, rise in case, and go three letters
/// without a vowel. A wrong guess costs size or pruning, never a match, since queries allow for both.
#[inline(always)]
fn looks_random(token: &[u8]) -> bool {
    const VOWELS: u32 = 1 << 1 | 1 << 5 | 1 << 9 | 1 << 15 | 1 << 21 | 1 << 25;
    let (mut digits, mut capitals, mut consonants) = (0u64, 0u64, 0u64);
    let sample = &token[..token.len().min(64)];
    for &byte in sample {
        let letter = u64::from(byte >> 6);
        digits = digits << 1 | (letter ^ 1);
        capitals = capitals << 1 | letter & u64::from(!byte >> 5);
        consonants = consonants << 1 | letter & u64::from(!VOWELS >> (byte & 31));
    }
    let has_previous = u64::MAX >> (65 - sample.len());
    let changes = (digits ^ digits >> 1) | capitals & !(capitals >> 1);
    let oddities =
        (changes & has_previous).count_ones() + (consonants & consonants >> 1 & consonants >> 2).count_ones();
    oddities as usize * 20 >= sample.len() * 7
}
