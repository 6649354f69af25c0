//! Holds the batched, cached tokeniser to the rules applied one token and one position at a time.

use std::collections::{BTreeMap, BTreeSet};

use fearless_simd::{Level, dispatch};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use spoor_query::text::find_macs;
use spoor_records::Sections;
use spoor_records::vector::levels;
use xxhash_rust::xxh3::xxh3_64;

use super::chains::{Chain, chains_to_last};
use super::chunks::Chunker;
use super::emit::Emitter;
use super::fragments::{BESIDE_DIGIT, add_bridges, add_grams};
use super::hex::{PREFIX_BYTES, WINDOW_BYTES, hex_samples, term_of_digits, unsampled_term};
use super::list::List;
use super::need::Need;
use super::require::Context;
use super::rules::{Treatment, fraction_term, noise_term, short_id};
use super::text::{normalise, tokens};
use super::unspaced::unspaced_terms;
use super::{first, is_short_term};
use crate::key::{long_key, without_tail};
use crate::lists::cover::{Cover, SECTION_BITS};
use crate::term_keys::TermKeys;

#[derive(Debug, Default, PartialEq)]
struct Terms {
    all: BTreeSet<u64>,
    short_ids: BTreeSet<u32>,
    /// From the first section to the last, for those that do not stand for the whole block.
    located: BTreeMap<u64, Sections>,
    /// Those that something else than an identifier gave. It is not stored.
    others: BTreeSet<u64>,
}

impl Terms {
    fn add(&mut self, sections: Sections, terms: impl IntoIterator<Item = u64>) {
        for term in terms {
            self.others.insert(term);
            self.add_identifier(sections, term);
        }
    }

    fn add_identifier(&mut self, sections: Sections, term: u64) {
        self.all.insert(term);
        *self.located.entry(term).or_insert(sections) |= sections;
    }

    fn stored_in_format_3(mut self) -> Self {
        self.located.retain(|&term, sections| {
            *sections = Sections::between(*sections.hull().start(), *sections.hull().end());
            sections.hull().len() <= 5 && !is_short_term(term)
        });
        Self { others: BTreeSet::new(), ..self }
    }

    /// As a list would hold them.
    fn stored(mut self) -> Self {
        self.located.retain(|&term, sections| {
            *sections = Cover::of(*sections).sections();
            *sections != Sections::ALL && !is_short_term(term)
        });
        Self { others: BTreeSet::new(), ..self }
    }
}

type Section = Vec<Vec<u8>>;

fn by_the_rules(sections: &[Section]) -> Terms {
    with_chains(sections, |chain| chain).stored()
}

/// Format 3 gives sections only to identifiers, and these are exact unless they span more than five.
fn by_the_rules_of_format_3(sections: &[Section]) -> Terms {
    let mut terms = with_chains(sections, |chain| chain);
    terms.located.retain(|term, _| !terms.others.contains(term));
    terms.stored_in_format_3()
}

fn with_chains(sections: &[Section], read: fn(Chain) -> Chain) -> Terms {
    let mut terms = Terms::default();
    for (record, section) in
        sections.iter().zip(0..).flat_map(|(all, at)| all.iter().map(move |one| (one, at)))
    {
        let (mut text, mut links) = (Vec::new(), Vec::new());
        let all = normalise(record, &mut text);
        let here = Sections::only(section);
        unspaced_terms(record, |term, _| terms.add(Sections::ALL, [term]));
        find_macs(record, |mac, _| terms.add(here, [term_of_digits(&mac.0)]));
        for token in tokens(&text) {
            match token.term() {
                _ if token.is_fraction() => terms.add(here, [fraction_term(&token)]),
                _ if token.treatment() == Treatment::ShortId => {
                    _ = terms.short_ids.insert(short_id(token.hash()))
                }
                Some(term) if token.shape().is_identifier() => terms.add_identifier(here, term),
                term => terms.add(here, term),
            }
            terms.add(Sections::ALL, token.has_head().then(|| u64::from(token.head_term())));
            terms.add(here, token.prefix_term().filter(|_| token.len() > PREFIX_BYTES));
            for (window, at) in token.text().windows(WINDOW_BYTES).zip(token.start as u32..) {
                if window.iter().all(u8::is_ascii_hexdigit) && !token.is_one_window() {
                    hex_samples(&text, &[at], |term| terms.add(here, [term]));
                }
            }
            let (mut grams, kind) = (List::default(), if token.shape().has_digit { BESIDE_DIGIT } else { 0 });
            for at in token.start..token.end {
                dispatch!(Level::baseline(), simd => add_grams(simd, &text, at..token.end.min(at + 7), &mut grams));
            }
            terms.add(Sections::ALL, grams.iter().map(|gram| u64::from(gram | kind)));
            if let Some(link) = token.link() {
                links.push(link);
                for chain in chains_to_last(&text, &links).map(read) {
                    let (term, is_telling) = chain.term(&text, &links);
                    terms.add(
                        if chain.is_name(term) { here } else { Sections::ALL },
                        is_telling.then_some(term),
                    );
                    terms.add(here, chain.list_term(&text, &links).map(|(term, _)| term));
                }
            }
        }
        let (mut bridges, mut scratch) = (List::default(), List::default());
        for at in all {
            dispatch!(Level::baseline(), simd => {
                add_bridges(simd, &text, at..at + 6, &mut scratch, &mut bridges);
            });
        }
        terms.add(Sections::ALL, bridges.to_vec());
    }
    terms
}

fn emitted(chunker: &mut Chunker, emitter: &mut Emitter, sections: &[Section]) -> Terms {
    emitter.terms.has_finer_sections = true;
    tokenised(chunker, emitter, sections).stored()
}

fn tokenised(chunker: &mut Chunker, emitter: &mut Emitter, sections: &[Section]) -> Terms {
    emitter.reset();
    for (at, section) in sections.iter().enumerate() {
        if at > 0 {
            chunker.next_section(emitter);
        }
        section.iter().for_each(|record| chunker.add(record, emitter));
    }
    chunker.end_block(emitter);
    let found = &emitter.terms;
    let mut terms = Terms { short_ids: found.short_ids.iter().copied().collect(), ..Terms::default() };
    terms.add(Sections::ALL, found.short.iter().map(|&term| term.into()).chain(found.long.to_vec()));
    for entry in found.located.iter() {
        terms.add(Sections::only((entry % (1 << SECTION_BITS)) as u8), [entry >> SECTION_BITS]);
    }
    terms
}

/// Records that are made of few phrases, so that chunks repeat within and between sections.
fn random_sections(random: &mut StdRng, sections_max: i32, records_max: usize) -> Vec<Section> {
    let alphabets = ["0123456789", "0123456789abcdefABC", "abcxyzQRS", "0123tz", "a1", "aȺσΣß日本—1"]
        .map(|it| Vec::from_iter(it.chars()));
    let between: [&[u8]; 14] =
        [b".", b".", b".", b"-", b"_", b"@", b"/", b"\\", b" ", b":", b"\",\"", b"..", b"\0", b"\xff"];
    let phrase = |random: &mut StdRng| {
        let mut bytes = Vec::new();
        if random.random_ratio(1, 5) {
            // Like a MAC or a list of numbers.
            let (mark, width) = *[(":", 1), (":", 2), ("-", 2), ("-", 3), (".", 4), ("-", 4), ("-", 6)]
                .choose(random)
                .unwrap();
            let (alphabet, count) = (&alphabets[random.random_range(0..2)], random.random_range(2..9));
            let group = |_| String::from_iter((0..width).map(|_| alphabet.choose(random).unwrap()));
            return (Vec::from_iter((0..count).map(group)).join(mark) + " ").into_bytes();
        }
        for _ in 0..random.random_range(1..6) {
            let (alphabet, most) =
                (alphabets.choose(random).unwrap(), *[3, 3, 7, 11, 18, 70].choose(random).unwrap());
            let token: String =
                (0..random.random_range(1..=most)).map(|_| alphabet.choose(random).unwrap()).collect();
            bytes.extend([token.as_bytes(), between.choose(random).unwrap()].concat());
        }
        bytes
    };
    let phrases: Vec<_> = (0..25).map(|_| phrase(random)).collect();
    let record = |random: &mut StdRng| {
        let mut text: Vec<u8> =
            (0..random.random_range(1..5)).flat_map(|_| phrases.choose(random).unwrap().clone()).collect();
        text.truncate(text.len() - random.random_range(0..2));
        text
    };
    let section =
        |random: &mut StdRng| (0..random.random_range(0..records_max)).map(|_| record(random)).collect();
    (0..random.random_range(1..=sections_max)).map(|_| section(random)).collect()
}

#[test]
fn every_instruction_set_gives_the_terms_of_the_rules_block_after_block() {
    let mut random = StdRng::seed_from_u64(1);
    let mut tokenisers: Vec<_> =
        levels().into_iter().map(|level| (Chunker::at_level(level), Emitter::default())).collect();
    // More blocks than there are epochs.
    for _ in 0..300 {
        let sections = random_sections(&mut random, 1 << SECTION_BITS, 21);
        let expected = by_the_rules(&sections);
        for (chunker, emitter) in &mut tokenisers {
            assert_eq!(emitted(chunker, emitter, &sections), expected);
        }
    }
}

#[test]
fn a_block_of_eight_sections_gets_the_sections_of_format_3() {
    let (mut random, mut chunker, mut emitter) =
        (StdRng::seed_from_u64(6), Chunker::default(), Emitter::default());
    for records_max in [2, 3, 5, 40].repeat(75) {
        let sections = random_sections(&mut random, 8, records_max);
        let found = tokenised(&mut chunker, &mut emitter, &sections).stored_in_format_3();
        assert_eq!(found, by_the_rules_of_format_3(&sections));
    }
}

#[test]
fn the_numbers_that_are_sieved_out_give_no_term_wherever_they_stand() {
    let mut random = StdRng::seed_from_u64(2);
    let ends = [".", ".", ".", ".", " ", " ", ":", ",", "Z,", "Z,", "Z ", "z,", "Z", "/", "-", " at ", "é"];
    let mut tokenisers =
        Vec::from_iter(levels().into_iter().map(|level| (Chunker::at_level(level), Emitter::default())));
    for _ in 0..2000 {
        let mut text = " ".repeat(random.random_range(0..600));
        for _ in 0..random.random_range(1..12) {
            let length = *[1, 2, 3, 3, 3, 4, 5, 6, 6, 7, 10].choose(&mut random).unwrap();
            text.extend((0..length).map(|_| ['0', '1', '2', '9'].choose(&mut random).unwrap()));
            text += ends.choose(&mut random).unwrap();
        }
        let sections = [Vec::new(), vec![text.into_bytes()]];
        let expected = by_the_rules(&sections);
        for (chunker, emitter) in &mut tokenisers {
            assert_eq!(emitted(chunker, emitter, &sections), expected, "{}", sections[1][0].escape_ascii());
        }
    }
}

#[test]
fn records_and_chunks_may_be_longer_than_a_batch() {
    let numbers =
        |joiner: &str| (0..12_000).map(|n| format!("w{n}{joiner}")).collect::<String>().into_bytes();
    let sections =
        [vec![b"before".to_vec(), numbers(" "), numbers("."), vec![b'7'; 70_000]], vec![vec![b'7'; 70_000]]];
    let mut expected = by_the_rules(&sections);
    // The sevens are too many for samples.
    hex_samples(&[b'7'; WINDOW_BYTES], &[0], |term| {
        expected.all.remove(&term);
        expected.located.remove(&term);
    });
    expected.add_identifier(Sections::between(0, 1), unsampled_term());
    assert_eq!(emitted(&mut Chunker::default(), &mut Emitter::default(), &sections), expected);
}

#[test]
fn past_its_allowance_encoded_data_gives_samples_in_place_of_grams() {
    let mut random = StdRng::seed_from_u64(2);
    let record = |_| (0..100).map(|_| random.random_range(b'a'..=b'z')).collect();
    let sections = [(0..3_000).map(record).collect()];
    let (expected, thinned) =
        (by_the_rules(&sections), emitted(&mut Chunker::default(), &mut Emitter::default(), &sections));
    let short_terms = |terms: &Terms| terms.all.iter().filter(|&&term| is_short_term(term)).count();
    assert!(thinned.all.contains(&noise_term()) && short_terms(&thinned) < short_terms(&expected) / 3);
    assert_eq!(thinned.located, expected.located);
}

/// Stored segments hold these, so a rule that changes any needs a new generation, or a matcher that asks the block's edition.
#[test]
fn the_terms_are_those_of_format_3() {
    let mut random = StdRng::seed_from_u64(3);
    let (mut bytes, mut long_keys) = (Vec::new(), Vec::new());
    for _ in 0..200 {
        let Terms { all, short_ids, .. } =
            with_chains(&random_sections(&mut random, 8, 10), Chain::without_port);
        long_keys.extend(all.iter().flat_map(|&term| long_key(term).to_le_bytes()));
        let mut all = BTreeSet::from_iter(all.into_iter().map(without_tail));
        all.extend(short_ids.into_iter().map(u64::from));
        bytes.extend(all.iter().flat_map(|term| term.to_le_bytes()));
    }
    assert_eq!(xxh3_64(&bytes), 5_299_567_435_616_554_149);
    assert_eq!(xxh3_64(&long_keys), 18_190_793_549_944_008_082, "format 4 has other tails");
}

/// The figure is that of 0.2.0's own planner.
#[test]
fn the_first_generation_is_asked_for_the_keys_that_it_always_was() {
    fn keys(need: &Need) -> String {
        let sorted = |needs: &[Need]| BTreeSet::from_iter(needs.iter().map(keys));
        match need {
            Need::Anything => String::new(),
            Need::Lookup(lookup, _) => format!("{:?}", lookup.ranges(TermKeys::Short)),
            Need::All(needs) => format!("all {:?}", sorted(needs)),
            Need::Any(needs) => format!("any {:?}", sorted(needs)),
        }
    }
    let (mut random, mut asked) = (StdRng::seed_from_u64(4), String::new());
    let parts = "evil|com|a|web01|Temp|7|443|123456|1234567z|26t16|cafe|3f2504e0|5f4dcc3b5aa765d6|10.1.2.3|日本語|σΣß|Q7xK2mimikatzZ9";
    let (parts, between) =
        (Vec::from_iter(parts.split('|')), ["", ".", ".", "-", "_", "@", "/", "\\", " ", ":", "—"]);
    for _ in 0..5_000 {
        let part = |_| [*between.choose(&mut random).unwrap(), parts.choose(&mut random).unwrap()].concat();
        let literal: String = (0..1 + asked.len() % 5).map(part).collect();
        for context in
            [[false; 2], [true, false], [true; 2]].map(Context::Closed).into_iter().chain([Context::Domain])
        {
            asked += &keys(&first::literal_need(&literal, context));
        }
    }
    assert_eq!(xxh3_64(asked.as_bytes()), 10_024_316_167_517_638_956);
}

#[test]
fn a_chunk_that_is_cut_into_windows_loses_no_term() {
    let mut random = StdRng::seed_from_u64(5);
    let mut token = |_| {
        let letters = (0..random.random_range(1..12)).map(|_| *b"abcxyzpq0127".choose(&mut random).unwrap());
        let mut token = Vec::from_iter(letters);
        token.push(*b"..--_/@ :".choose(&mut random).unwrap());
        token
    };
    let words = Vec::from_iter((0..200_000).flat_map(&mut token));
    let list = String::from_iter((0..60_000).map(|number| format!("{number}-"))) + "1.end";
    let sections = [vec![words, format!("start.{list}").into_bytes()]];
    let (expected, found) =
        (by_the_rules(&sections), emitted(&mut Chunker::default(), &mut Emitter::default(), &sections));
    assert!(found.all.is_superset(&expected.all) && found.all.len() < expected.all.len() + 200);
    assert!(expected.located.iter().all(|(term, sections)| found.located.get(term) == Some(sections)));
    assert_eq!(found.short_ids, expected.short_ids);
}
