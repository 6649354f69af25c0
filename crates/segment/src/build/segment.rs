//! Inverts indexed blocks into a segment.

use std::mem;

use bytes::Bytes;
use fearless_simd::{Level, dispatch};
use spoor_model::{Environment, ObjectId, SegmentMeta, Seq, TimeRange};
use spoor_records::Sections;

use super::builder::{IndexedBlock, IndexedBlocks, PLACE_BITS, Sighting};
use super::sort::{sort_in_pieces, sort_with_heads};
use crate::Generation;
use crate::codec::blocks::Stored;
use crate::key::{Key, TAIL_BITS, TERM_BITS, Table, long_key, without_tail};
use crate::lists::cover::SECTION_BITS;
use crate::lists::postings::{Coding, ListCodec, Postings};
use crate::names::Names;
use crate::output::{Output, PostingsOutput, Written};
use crate::summary::write_summaries;
use crate::table::{PART_BYTES_MAX, Share};
use crate::term_keys::TermKeys;
use crate::terms::addresses::{IPV4_NETWORK_KEY_MAX, ipv4_network_keys, ipv6_network_key, key_address};
use crate::terms::numbers::NUMBER_KEY_BITS;
use crate::terms::{SHORT_TERM_BITS, file_key, source_key};

/// A segment whose objects are still to be uploaded, each to `id.key(ObjectKind::Segment)`.
pub struct BuiltSegment {
    pub meta: SegmentMeta,
    pub objects: Vec<(ObjectId, Bytes)>,
}

/// Sorts and encodes on the calling thread, in about as much memory again. None if there is no block.
///
/// This is about an eighth of indexing's processor time, so a node must run several at once.
pub fn build_segment(
    inputs: Vec<IndexedBlocks>,
    environment: &Environment,
    born: Seq,
) -> Option<BuiltSegment> {
    let mut blocks: Vec<IndexedBlock> = inputs.into_iter().flat_map(|input| input.blocks).collect();
    // Neighbours then share most terms, which makes lists short, and their raw bytes adjoin.
    blocks.sort_by(|IndexedBlock { info: a, .. }, IndexedBlock { info: b, .. }| {
        (a.file.source, &a.file.key, a.first_record).cmp(&(b.file.source, &b.file.key, b.first_record))
    });
    let places: usize = blocks.iter().map(IndexedBlock::places).sum();
    assert!(places <= 1 << PLACE_BITS, "callers cut a segment long before it holds 512 MiB");
    let span = blocks.iter().fold(TimeRange::EMPTY, |span, block| span.hull(block.info.time));
    let count = blocks.len() as u32;
    // Such a block is read only under cluster format 6, which format 4 needs.
    let term_keys =
        if blocks.iter().any(|it| it.has_finer_sections) { TermKeys::Long } else { TermKeys::Short };
    let coding = Coding::new(term_keys, blocks.iter().any(IndexedBlock::has_sections));
    let mut output = Output::new(Names::fresh(environment, born), PART_BYTES_MAX);

    for table in Table::OF_POSTINGS {
        let mut writer = output.postings(table, ListCodec::new(table, count, span, coding), Share::WHOLE);
        let output = &mut writer;
        match table {
            Table::Terms => invert_long_terms(&blocks, term_keys, output),
            Table::ShortTerms => invert_terms(&blocks, SHORT_TERM_BITS, |block| &block.short_terms, output),
            Table::ShortIds => invert_terms(&blocks, u32::BITS, |block| &block.short_ids, output),
            Table::Numbers => invert_terms(&blocks, NUMBER_KEY_BITS, |block| &block.numbers, output),
            Table::Ipv4 => invert_ipv4(&blocks, output),
            Table::Ipv6 => invert_ipv6(&blocks, output),
            Table::Ipv4Networks => invert_ipv4_networks(&blocks, output),
            Table::Ipv6Networks => invert_ipv6_networks(&blocks, output),
            _ => invert_owners(&blocks, output),
        }
        writer.finish();
    }
    write_summaries(blocks.iter_mut().map(|block| (&block.info, block.summary.take())), output.packer());
    let mut writer = output.blocks(Share::WHOLE);
    blocks.into_iter().for_each(|block| {
        writer.push(Stored { info: block.info, sidecar: block.sidecar, prints: block.prints })
    });
    writer.finish();

    let (written, objects) = output.finish();
    Some(BuiltSegment {
        meta: Written::into_meta(vec![written], count, span, (Generation::Current, term_keys), coding, 0)?,
        objects,
    })
}

fn numbered<B>(blocks: &[B]) -> impl Iterator<Item = (&B, u32)> {
    blocks.iter().zip(0..)
}

/// Gives `visit` each distinct word's term and place, and whether it is that term's last.
///
/// Lists are short and their lengths unpredictable, so one flat loop is quicker than a loop for each.
#[inline(always)]
fn each_place(sorted: &[u64], mut visit: impl FnMut(u64, usize, bool)) {
    dispatch!(Level::new(), _ => for (at, &word) in sorted.iter().enumerate() {
        let next = sorted.get(at + 1).map_or(!word, |&next| next);
        if next != word {
            visit(word >> PLACE_BITS, word as usize % (1 << PLACE_BITS), (word ^ next) >> PLACE_BITS != 0);
        }
    })
}

/// The terms have `bits` bits, at most a term's.
fn invert_terms<B, T: Copy + Into<u64>>(
    blocks: &[B],
    bits: u32,
    terms_of: impl Fn(&B) -> &[T],
    output: &mut PostingsOutput<'_>,
) {
    let (count, shift) = (blocks.iter().map(|block| terms_of(block).len()).sum(), 64 - bits);
    let words = || {
        numbered(blocks).flat_map(|(block, number)| {
            terms_of(block).iter().map(move |&term| term.into() << shift | u64::from(number))
        })
    };
    let mut postings = Postings::default();
    let code_of = |number| output.code_of(&Postings { blocks: vec![number], ..Postings::default() });
    let codes = Vec::from_iter((0..blocks.len() as u32).map(code_of));
    sort_in_pieces(count, words, |sorted| {
        each_place(
            sorted,
            #[inline(always)]
            |term, place, is_last| {
                let key = (term >> (TERM_BITS - bits)).into();
                if is_last & postings.blocks.is_empty() {
                    return output.push_code(key, codes[place]);
                }
                postings.blocks.push(place as u32);
                if is_last {
                    output.push(key, &postings);
                    postings.blocks.clear();
                }
            },
        )
    });
}

fn invert_long_terms(blocks: &[IndexedBlock], term_keys: TermKeys, output: &mut PostingsOutput<'_>) {
    // Each block has a place for all of it, and then one for each section if it has several.
    let (mut places, mut first_places) = (Vec::new(), Vec::new());
    for (block, number) in numbered(blocks) {
        first_places.push(places.len() as u64);
        let sections = (0..=block.last_section).filter(|_| block.has_sections()).map(Sections::only);
        places.extend([Sections::ALL].into_iter().chain(sections).map(|sections| (number, sections)));
    }
    let dropped_bits = TAIL_BITS - term_keys.tail_bits(Table::Terms);
    let word = move |term: u64, place: u64| {
        let key = long_key(if dropped_bits == 0 { term } else { without_tail(term) });
        ((key >> TERM_BITS) as usize, key << PLACE_BITS | place)
    };
    let words = || {
        blocks.iter().zip(&first_places).flat_map(move |(block, &whole)| {
            let first_section = whole + u64::from(block.has_sections());
            let locate = move |entry: &u64| {
                // A cover may reach past the end of a short block.
                let section = (entry % (1 << SECTION_BITS)).min(block.last_section.into());
                word(entry >> SECTION_BITS, first_section + section)
            };
            let anywhere = block.terms.iter().map(move |&term| word(term, whole));
            anywhere.chain(block.located.iter().map(locate))
        })
    };
    let count = blocks.iter().map(|block| block.terms.len() + block.located.len()).sum();
    let mut postings = Postings::default();
    let code_of = |&(number, sections): &(u32, Sections)| {
        postings.blocks.push(number);
        postings.sections.push(sections);
        let code = output.code_of(&postings);
        postings.clear();
        code
    };
    let codes = Vec::from_iter(places.iter().map(code_of));
    sort_with_heads::<TAIL_BITS, _>(count, words, |head, sorted| {
        each_place(
            sorted,
            #[inline(always)]
            |term, place, is_last| {
                let key = (((head as u64) << TERM_BITS | term) >> dropped_bits).into();
                if is_last & postings.blocks.is_empty() {
                    return output.push_code(key, codes[place]);
                }
                let (number, sections) = places[place];
                match postings.sections.last_mut() {
                    Some(last) if postings.blocks.last() == Some(&number) => *last |= sections,
                    _ => {
                        postings.blocks.push(number);
                        postings.sections.push(sections);
                    }
                }
                if is_last {
                    output.push(key, &postings);
                    postings.clear();
                }
            },
        )
    });
}

/// Each sighting with its block's number.
fn all_sightings<K: Copy>(
    blocks: &[IndexedBlock],
    sightings_of: impl Fn(&IndexedBlock) -> &[Sighting<K>],
) -> Vec<(u32, Sighting<K>)> {
    let mut all = Vec::with_capacity(blocks.iter().map(|block| sightings_of(block).len()).sum());
    for (block, number) in numbered(blocks) {
        let widen = if block.has_sections() { Sections::NONE } else { Sections::ALL };
        all.extend(
            sightings_of(block)
                .iter()
                .map(|&one| (number, Sighting { sections: one.sections | widen, ..one })),
        );
    }
    all
}

fn push_sightings<K: Copy + Eq + Into<Key>>(sorted: &[(u32, Sighting<K>)], output: &mut PostingsOutput<'_>) {
    let mut postings = Postings::default();
    dispatch!(Level::new(), _ => for same in sorted.chunk_by(|a, b| a.1.key == b.1.key) {
        postings.clear();
        for (number, sighting) in same {
            postings.blocks.push(*number);
            postings.sections.push(sighting.sections);
            postings.lines.push(sighting.lines);
            postings.seen = postings.seen.map(|seen| seen.hull(sighting.seen));
        }
        output.push(same[0].1.key.into(), &postings);
    })
}

fn invert_ipv4(blocks: &[IndexedBlock], output: &mut PostingsOutput<'_>) {
    let (all, mut gathered) = (all_sightings(blocks, |block| &block.ipv4), Vec::new());
    let words = || all.iter().zip(0..).map(|((_, sighting), index)| u64::from(sighting.key) << 32 | index);
    sort_in_pieces(all.len(), words, |sorted| {
        // In a loop of their own, the cache misses overlap.
        gathered.clear();
        gathered.extend(sorted.iter().map(|&word| all[word as u32 as usize]));
        push_sightings(&gathered, output);
    });
}

fn invert_ipv6(blocks: &[IndexedBlock], output: &mut PostingsOutput<'_>) {
    let mut all = all_sightings(blocks, |block| &block.ipv6);
    all.sort_unstable_by_key(|&(number, sighting)| (sighting.key, number));
    push_sightings(&all, output);
}

fn invert_ipv4_networks(blocks: &[IndexedBlock], output: &mut PostingsOutput<'_>) {
    let keys_of = |block: &IndexedBlock| {
        let (mut keys, mut octets_seen) = (Vec::with_capacity(block.ipv4.len()), [false; 256]);
        for sighting in &block.ipv4 {
            let [narrow, wide] = ipv4_network_keys(key_address(Table::Ipv4, sighting.key.into()));
            keys.push(narrow as u32);
            if !mem::replace(&mut octets_seen[wide as u8 as usize], true) {
                keys.push(wide as u32);
            }
        }
        keys
    };
    let keys: Vec<Vec<u32>> = blocks.iter().map(keys_of).collect();
    invert_terms(&keys, IPV4_NETWORK_KEY_MAX.ilog2() + 1, |keys| keys, output);
}

fn invert_ipv6_networks(blocks: &[IndexedBlock], output: &mut PostingsOutput<'_>) {
    let pairs = numbered(blocks).flat_map(|(block, number)| {
        block.ipv6.iter().map(move |one| (ipv6_network_key(key_address(Table::Ipv6, one.key)), number))
    });
    invert_pairs(pairs.collect(), output);
}

fn invert_owners(blocks: &[IndexedBlock], output: &mut PostingsOutput<'_>) {
    let pairs = numbered(blocks).flat_map(|(block, number)| {
        [(file_key(block.info.file.id), number), (source_key(block.info.file.source), number)]
    });
    invert_pairs(pairs.collect(), output);
}

pub(crate) fn invert_pairs(mut pairs: Vec<(Key, u32)>, output: &mut PostingsOutput<'_>) {
    pairs.sort_unstable();
    pairs.dedup();
    let mut postings = Postings::default();
    for same in pairs.chunk_by(|a, b| a.0 == b.0) {
        postings.blocks.clear();
        postings.blocks.extend(same.iter().map(|&(_, number)| number));
        output.push(same[0].0, &postings);
    }
}
