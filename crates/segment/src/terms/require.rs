//! The terms that a block must have if it holds some literal text. `emit` is its mirror.

use std::ops::{Range, RangeInclusive};

use fearless_simd::{Level, dispatch};
use spoor_query::text::{Mac, find_macs};

use super::chains::{Chain, Link, STANDS_ALONE, chains_to_last};
use super::dotted::dotted_needs;
use super::fragments::{BESIDE_DIGIT, add_bridges, add_grams, add_hex_windows, add_samples};
use super::hex::{PREFIX_BYTES, hex_samples, term_of_digits, unsampled_term};
use super::list::List;
use super::need::{Lookup, Need, Rarity};
use super::rules::{Treatment, fraction_term, noise_term, short_id, whole_term};
use super::text::{Token, normalise, tokens};
use super::unspaced::unspaced_terms;

/// Of a longer text's chains, some are skipped.
const CHAINS_MAX: usize = 10;
/// More of a long word's grams would only repeat what these say.
const FRAGMENTS_MAX: usize = 5;

/// What is known of the text beyond the ends of a literal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Context {
    /// For each end, whether it is sure that no letter or digit adjoins it.
    Closed([bool; 2]),
    /// It stands in the record's text as `domain()` demands.
    Domain,
    /// It starts with a slash, and no letter or digit adjoins it in the record's text.
    Path,
}

/// A literal, normalised.
struct Literal<'a> {
    /// Padded.
    text: &'a [u8],
    length: usize,
    closed: [bool; 2],
    tokens: Vec<Token<'a>>,
}

/// A chain or a list, in the literal.
#[derive(Clone)]
struct Stretch {
    keys: RangeInclusive<u64>,
    span: Range<usize>,
}

pub fn literal_need(written: &str, context: Context) -> Need {
    let mut text = Vec::new();
    let length = normalise(written.as_bytes(), &mut text).end;
    let closed = if let Context::Closed(closed) = context { closed } else { [true; 2] };
    let literal = Literal { text: &text, length, closed, tokens: tokens(&text).collect() };

    let mut needs = dotted_needs(&text, length, closed, &literal.tokens);
    needs.extend(unspaced_needs(written));
    let chains = literal.stretches(context);
    // A list of numbers may hold what looks like one, and says more.
    let is_listed = |span: &Range<usize>| {
        chains.iter().any(|chain| chain.span.start <= span.start && span.end <= chain.span.end)
    };
    needs.extend(
        literal.macs().iter().filter(|(_, span)| !is_listed(span)).take(2).map(|(mac, _)| mac_need(mac)),
    );
    needs.extend(literal.chain_needs(chains.clone()));

    let is_uuid = matches!(&literal.tokens[..], [_, _, _, _, last] if is_random(last.rarity()));
    let is_chained = |at: usize| {
        chains
            .get(chains.partition_point(|chain| chain.span.end <= at))
            .is_some_and(|chain| chain.span.start <= at)
    };
    for token in literal.tokens.iter().rev() {
        let [starts_token, ends_token] = literal.closed_ends(token.start..token.end);
        if !(starts_token && ends_token) {
            needs.extend([fragment_need(token, starts_token), literal.bridges_need(token)]);
        } else if !is_chained(token.start) {
            // A UUID's last group says all that its first could.
            let is_needless = is_uuid && token.treatment() == Treatment::ShortId;
            needs.extend((!is_needless).then(|| word_need(token)));
        }
    }
    Need::all(needs)
}

/// With or without marks or spaces between its bytes. Its first and last six parted bytes have the terms of MACs, and
/// the first is also the prefix of the whole token. So one lookup rules out every spelling.
pub fn hash_need(digits: &str, closed: [bool; 2]) -> Need {
    let (whole, digits) = (literal_need(digits, Context::Closed(closed)), digits.to_ascii_lowercase());
    let (Some(first), Some(last)) = (digits.as_bytes().first_chunk(), digits.as_bytes().last_chunk()) else {
        return whole;
    };
    if closed[0] && first.iter().any(u8::is_ascii_alphabetic) {
        let prefix = Need::term(term_of_digits(first), Rarity::Identifier { variety: PREFIX_BYTES as u8 });
        return Need::all([prefix, Need::any([whole, mac_need(&Mac(*last))])]);
    }
    Need::any([whole, parted_hash_need(&digits)])
}

/// For folded digits.
pub fn parted_hash_need(digits: &str) -> Need {
    let ends = [digits.as_bytes().last_chunk(), digits.as_bytes().first_chunk()];
    Need::all(ends.into_iter().flatten().map(|it| mac_need(&Mac(*it))))
}

pub fn mac_need(mac: &Mac) -> Need {
    Need::term(term_of_digits(&mac.0), Rarity::Mac)
}

impl Literal<'_> {
    fn closed_ends(&self, span: Range<usize>) -> [bool; 2] {
        [self.closed[0] || span.start > 0, self.closed[1] || span.end < self.length]
    }

    fn macs(&self) -> Vec<(Mac, Range<usize>)> {
        // What follows could make a UUID of it.
        let (followed, mut macs) = ([&self.text[..self.length], b"-"].concat(), Vec::new());
        find_macs(&followed, |mac, span| macs.push((mac, span)));
        macs.retain(|(_, span)| self.closed_ends(span.clone()) == [true; 2]);
        macs
    }

    /// Those that lie in no longer one.
    fn stretches(&self, context: Context) -> Vec<Stretch> {
        let (mut links, mut stretches) = (Vec::new(), Vec::<Stretch>::new());
        for token in self.tokens.iter().filter(|token| self.closed_ends(token.start..token.end) == [true; 2])
        {
            let Some(link) = token.link() else { continue };
            links.push(link);
            let of_chain = |chain: Chain| {
                let span = |first: usize| links[first].start as usize..token.end;
                let is_inside =
                    |&(_, first): &(u64, usize)| links[first].start > 0 && token.end + 1 < self.length;
                if let Some((term, first)) = chain.list_term(self.text, &links).filter(is_inside) {
                    return Some(Stretch { keys: term..=term, span: span(first) });
                }
                let ((term, is_telling), span) = (chain.term(self.text, &links), span(chain.first as usize));
                let is_alone = match chain.is_path() {
                    true => context == Context::Path && span.start == 1,
                    false => context == Context::Domain && span == (0..self.length),
                };
                is_telling.then_some(Stretch {
                    keys: term & !STANDS_ALONE | u64::from(is_alone)..=term | STANDS_ALONE,
                    span,
                })
            };
            if let Some(longest) = chains_to_last(self.text, &links).filter_map(of_chain).last() {
                while stretches.pop_if(|covered| covered.span.start >= longest.span.start).is_some() {}
                stretches.push(longest);
            }
        }
        stretches
    }

    /// A router is asked for the first alone, so it pays to guess which is absent: one with a number, and the end of a
    /// path or the start of a host's name.
    fn chain_needs(&self, mut chains: Vec<Stretch>) -> impl Iterator<Item = Need> {
        let first_slash = self.text.iter().position(|byte| matches!(byte, b'/' | b'\\'));
        let host = first_slash
            .map(|at| if self.text[at..].starts_with(b"//") { &self.text[at + 2..] } else { self.text });
        let names_host = |text: &[u8]| {
            text.split(|byte| matches!(byte, b'/' | b'\\')).next().is_some_and(|it| it.contains(&b'.'))
        };
        if !host.is_some_and(names_host) && (first_slash.is_some() || !self.text.contains(&b'.')) {
            chains.reverse();
        }
        spread(chains, CHAINS_MAX).enumerate().map(|(at, Stretch { keys, span })| {
            let tokens = self.tokens.iter().filter(|token| span.contains(&token.start)).count().min(99) as u8;
            let has_number =
                self.text[span].array_windows::<4>().any(|run| run.iter().all(u8::is_ascii_digit));
            Need::terms(
                keys,
                Rarity::Chain { rank: tokens + 2 * u8::from(at == 0) + 3 * u8::from(has_number), tokens },
            )
        })
    }

    /// Those that tie part of a token to its neighbours.
    fn bridges_need(&self, fragment: &Token<'_>) -> Need {
        let (mut bridges, near) =
            (List::default(), fragment.start.saturating_sub(3)..self.length.min(fragment.end + 4));
        dispatch!(Level::new(), simd => add_bridges(simd, self.text, near, &mut List::default(), &mut bridges));
        Need::all(bridges.iter().map(|&term| Need::term(term, Rarity::Fragment)))
    }
}

/// Up to `most` of them, at even steps from the first to the last.
fn spread<T: Clone>(all: Vec<T>, most: usize) -> impl Iterator<Item = T> {
    let count = all.len().min(most);
    (0..count).map(move |at| all[at * (all.len() - 1) / (count - 1).max(1)].clone())
}

fn unspaced_needs(written: &str) -> impl Iterator<Item = Need> {
    let mut runs = Vec::new();
    unspaced_terms(written.as_bytes(), |term, letters| runs.push((term, letters)));
    let longest = runs.iter().map(|&(_, letters)| letters).max();
    runs.retain(|&(_, letters)| Some(letters) == longest);
    runs.into_iter().map(|(term, letters)| Need::term(term, Rarity::Word { bytes: 3 * letters as u8 }))
}

impl Token<'_> {
    pub fn rarity(&self) -> Rarity {
        if self.shape().has_digit && self.len() >= 10 {
            // Counters are padded with zeros, so variety says more than length.
            let distinct = self.text().iter().fold(0u128, |seen, byte| seen | 1 << (byte & 127));
            Rarity::Identifier { variety: distinct.count_ones() as u8 }
        } else {
            Rarity::Word { bytes: self.len().min(255) as u8 }
        }
    }

    pub fn link(&self) -> Option<Link> {
        let link = Link {
            hash: self.hash(),
            start: self.start as u32,
            end: self.end as u32,
            traits: self.shape().link_traits(),
        };
        (link.traits != 0 && !self.ends_a_time() && !self.may_be_fraction_with_zone()).then_some(link)
    }
}

fn is_random(rarity: Rarity) -> bool {
    rarity >= Rarity::Identifier { variety: 6 }
}

fn word_need(token: &Token<'_>) -> Need {
    let rarity = Some(token.rarity())
        .filter(|&it| is_random(it))
        .unwrap_or(Rarity::Word { bytes: token.len().min(255) as u8 });
    let own = match (token.treatment(), token.term()) {
        (Treatment::ShortId, _) => Need::Lookup(Lookup::ShortId(short_id(token.hash())), rarity),
        (_, term) => term.map_or(Need::Anything, |term| Need::term(term, rarity)),
    };
    Need::any(
        [own].into_iter().chain(token.may_be_fraction().then(|| Need::term(fraction_term(token), rarity))),
    )
}

/// For part of a token, which may have been indexed as a word or as noise.
fn fragment_need(fragment: &Token<'_>, starts_token: bool) -> Need {
    let (mut grams, mut samples, mut windows) = (List::default(), List::default(), List::default());
    let (text, range) = (fragment.around, fragment.start..fragment.end);
    dispatch!(Level::new(), simd => {
        add_grams(simd, text, range.clone(), &mut grams);
        add_samples(simd, text, range.clone(), &mut List::default(), &mut samples);
        add_hex_windows(simd, text, range, &mut windows);
    });
    let (own, rarity) = (whole_term(fragment.hash()), fragment.rarity());
    if !windows.is_empty() {
        let mut terms = Vec::from_iter(fragment.is_one_window().then_some(own));
        hex_samples(text, &windows[windows.len() / 2..][..1], |term| terms.push(term));
        return Need::any(terms.into_iter().chain([unsampled_term()]).map(|term| Need::term(term, rarity)));
    }
    let head = || Need::term(fragment.head_term().into(), Rarity::Fragment);
    let beginning = match fragment.prefix_term() {
        _ if !starts_token => Need::Anything,
        Some(term) => Need::term(term, rarity),
        None if fragment.has_head() => head(),
        // Any longer token that begins so has a head.
        None if fragment.len() == PREFIX_BYTES && fragment.shape().is_hex => {
            Need::any([Need::term(own, rarity), head()])
        }
        None => Need::Anything,
    };
    let least = if fragment.shape().has_digit { BESIDE_DIGIT } else { 0 };
    let some_of = |mut terms: Vec<RangeInclusive<u64>>| {
        terms.dedup();
        Need::all(spread(terms, FRAGMENTS_MAX).map(|terms| Need::terms(terms, Rarity::Fragment)))
    };
    let as_word =
        some_of(grams.iter().map(|gram| (gram | least).into()..=(gram | BESIDE_DIGIT).into()).collect());
    // Most segments have no noise, so its term is asked for first and the rest only if it is there.
    let as_noise =
        [Need::term(noise_term(), Rarity::Noise), some_of(samples.iter().map(|&term| term..=term).collect())];
    let as_noise = Need::all(as_noise.into_iter().chain((starts_token && fragment.len() >= 4).then(head)));
    Need::all([beginning, Need::any([as_word, as_noise])])
}
