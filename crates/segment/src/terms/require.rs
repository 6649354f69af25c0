//! The terms that a block must have if it holds some literal text. `emit` is its mirror.

use spoor_query::text::{Network, find_addresses};

use super::emit::has_head;
use super::token::{
    Chain, DIGIT, Token, Treatment, bridge_term, fraction_term, grams, head_term, noise_term, normalise,
    samples, tokens,
};
use crate::plan::{Need, Rarity};

/// More of a long word's grams would only repeat what these say.
const GRAMS_MAX: usize = 6;

/// `closed` says, for each end, that no letter or digit adjoins the text there.
pub fn literal_need(literal: &str, closed: [bool; 2]) -> Need {
    let mut text = Vec::new();
    normalise(literal.as_bytes(), &mut text);
    let closed_ends = |start: usize, end: usize| [closed[0] || start > 0, closed[1] || end < text.len()];
    let mut needs = Vec::new();

    // Only the dotted form means the same whatever punctuation stands around it.
    find_addresses(&text, |found| {
        if closed_ends(found.span.start, found.span.end) == [true; 2] && !text[found.span].contains(&b':') {
            needs.push(Need::network(Network::single(found.address)));
        }
    });

    // The terms of whole tokens, each with where it starts. A chain replaces those that it covers.
    let mut words: Vec<(usize, Need)> = Vec::new();
    let (mut chain, mut starts) = (Chain::default(), Vec::new());
    for token in tokens(&text) {
        needs.extend(bridge_term(&text, &token).map(|term| Need::term(term, Rarity::Fragment)));
        let [starts_token, ends_token] = closed_ends(token.start, token.end());
        if !(starts_token && ends_token) {
            needs.push(fragment_need(&token, starts_token));
            continue;
        }
        let (hash, mut longest) = (token.hash(), None);
        if token.is_wordy() {
            starts.push(token.start);
            chain.push(&text, &token, hash, |tokens, term| longest = Some((tokens, term)));
        }
        match longest {
            Some((tokens, term)) => {
                let start = starts[starts.len() - tokens];
                words.retain(|&(covered, _)| covered < start);
                words.push((start, Need::term(term, Rarity::Chain { tokens: tokens as u8 })));
            }
            None => words.push((token.start, word_need(&token, hash))),
        }
    }
    Need::all(words.into_iter().map(|(_, need)| need).chain(needs))
}

fn word_need(token: &Token<'_>, hash: u64) -> Need {
    let Some(term) = token.term(hash) else { return Need::Anything };
    let bytes = token.text.len().min(255) as u8;
    let rarity = match token.treatment() {
        Treatment::Whole if token.classes & DIGIT != 0 && bytes >= 10 => {
            // Counters are padded with zeros, so variety says more than length.
            let distinct = token.text.iter().fold(0u128, |seen, byte| seen | 1 << (byte & 127));
            Rarity::Identifier { variety: distinct.count_ones() as u8 }
        }
        _ => Rarity::Word { bytes },
    };
    let fraction = token.may_be_fraction().then(|| Need::term(fraction_term(token), rarity));
    let own = Need::term(term, rarity);
    Need::any([own].into_iter().chain(fraction))
}

/// For part of a token, which may have been indexed as a word or as noise.
fn fragment_need(fragment: &Token<'_>, starts_token: bool) -> Need {
    let all_of = |terms: Vec<u64>| {
        let step = terms.len().div_ceil(GRAMS_MAX).max(1);
        Need::all(terms.into_iter().step_by(step).map(|term| Need::term(term, Rarity::Fragment)))
    };
    let head = (starts_token && has_head(fragment)).then(|| head_term(fragment));
    let (mut as_word, mut as_noise) = (Vec::new(), Vec::new());
    // A hex token has neither grams nor samples, and only a hex fragment can lie in one.
    if !fragment.is_hex() {
        grams(fragment.text, |term| as_word.push(term));
        samples(fragment.text, |term| as_noise.push(term));
    }
    if as_noise.is_empty() {
        as_noise.push(noise_term());
    }
    Need::all([all_of(head.into_iter().collect()), Need::any([all_of(as_word), all_of(as_noise)])])
}
