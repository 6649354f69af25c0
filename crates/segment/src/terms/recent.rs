//! Gathers a block's terms, less most repeats.

use std::hint::select_unpredictable;
use std::mem;

use super::list::List;
use super::{SHORT_TERM_BITS, is_short_term};
use crate::key::{TAIL_BITS, TERM_BITS};
use crate::lists::cover::{Cover, SECTION_BITS, SECTIONS_PER_EIGHTH};

const LONG_SLOTS: usize = 1 << 12;
const SHORT_SLOT_BITS: u32 = 14;
const COVER_BITS: u32 = Cover::COUNT.ilog2();

/// Both filters overwrite on a collision, which only lets a repeat through.
pub struct BlockTerms {
    /// Terms, with the epoch above them and below them the cover that is listed for them already.
    recent_long: Box<[u64; LONG_SLOTS]>,
    /// The low byte of a term, whose other bits are the index, with the epoch above it.
    recent_short: Box<[u16; 1 << SHORT_SLOT_BITS]>,
    /// Otherwise the block has up to eight sections, and only its identifiers get them, as format 3 has it.
    pub has_finer_sections: bool,
    /// Never zero. A new block takes a new one, because clearing the filters would dwarf a tiny block.
    epoch: u8,
    /// In no order, and some more than once.
    pub long: List<u64>,
    pub short: List<u32>,
    pub short_ids: List<u32>,
    /// Long terms, each with a section in its low bits. One stands nowhere before its first or after its last.
    pub located: List<u64>,
}

const _: () = assert!(SHORT_TERM_BITS - SHORT_SLOT_BITS <= u8::BITS);
const _: () = assert!(u8::BITS + TAIL_BITS + TERM_BITS + COVER_BITS <= u64::BITS);

impl Default for BlockTerms {
    fn default() -> Self {
        Self {
            recent_long: vec![0; LONG_SLOTS].try_into().expect("the length is right"),
            recent_short: vec![0; 1 << SHORT_SLOT_BITS].try_into().expect("the length is right"),
            has_finer_sections: false,
            epoch: 1,
            long: List::default(),
            short: List::default(),
            short_ids: List::default(),
            located: List::default(),
        }
    }
}

impl BlockTerms {
    pub fn reset(&mut self) {
        self.long.clear();
        self.short.clear();
        self.short_ids.clear();
        self.located.clear();
        self.epoch = self.epoch.checked_add(1).unwrap_or_else(|| {
            self.recent_long.fill(0);
            self.recent_short.fill(0);
            1
        });
    }

    /// For terms that stand for the whole block.
    #[inline(always)]
    pub fn add_long(&mut self, terms: &[u64]) {
        let mut long = self.long.writer(terms.len());
        let add = |is_new, term| long.push_if(is_new, term);
        sift(&mut self.recent_long, self.epoch, terms, Cover::WHOLE, &mut self.short, add);
    }

    /// As [`Self::add_long`], for one that is nearly always a repeat.
    #[inline(always)]
    pub fn add_common(&mut self, term: u64) {
        let listed = stamped(term, self.epoch) << COVER_BITS | Cover::WHOLE.code() as u64;
        if self.recent_long[term as usize % LONG_SLOTS] != listed {
            std::hint::cold_path();
            self.add_long(&[term]);
        }
    }

    /// From the number that a section has in a [`Cover`] to the next one's. Each of eight sections is an eighth there, so
    /// that their ranges stay exact.
    #[inline(always)]
    pub fn section_step(&self) -> u8 {
        if self.has_finer_sections { 1 } else { SECTIONS_PER_EIGHTH }
    }

    /// As [`Self::add_within`], for those that are no identifiers.
    #[inline(always)]
    pub fn add_names(&mut self, terms: &[u64], cover: Cover) {
        self.add_within(terms, if self.has_finer_sections { cover } else { Cover::WHOLE });
    }

    /// For terms that stand only in these sections.
    #[inline(always)]
    pub fn add_within(&mut self, terms: &[u64], cover: Cover) {
        if cover == Cover::WHOLE {
            return self.add_long(terms);
        }
        let [first, last] = cover.ends().map(|section| section / self.section_step());
        let mut located = self.located.writer(2 * terms.len());
        let count = 1 + usize::from(!cover.is_single());
        sift(&mut self.recent_long, self.epoch, terms, cover, &mut self.short, |is_new, term| {
            let ends = [first, last].map(|section| term << SECTION_BITS | u64::from(section));
            located.push_first(select_unpredictable(is_new, count, 0), &ends);
        });
    }

    #[inline(always)]
    pub fn add_short(&mut self, terms: &[u32]) {
        let (mut short, epoch) = (self.short.writer(terms.len()), u16::from(self.epoch) << 8);
        let recent = &mut *self.recent_short;
        for &term in terms {
            let (at, tag) =
                ((term >> (SHORT_TERM_BITS - SHORT_SLOT_BITS)) as usize, u16::from(term as u8) | epoch);
            short.push_if(mem::replace(&mut recent[at % recent.len()], tag) != tag, term);
        }
    }
}

#[inline(always)]
fn stamped(term: u64, epoch: u8) -> u64 {
    u64::from(epoch) << (TERM_BITS + TAIL_BITS) | term
}

/// Gives `add` each long term, and whether any of the sections is new for it.
#[inline(always)]
fn sift(
    recent: &mut [u64; LONG_SLOTS],
    epoch: u8,
    terms: &[u64],
    cover: Cover,
    short: &mut List<u32>,
    mut add: impl FnMut(bool, u64),
) {
    for &term in terms {
        // A hash may be small by chance.
        if is_short_term(term) {
            short.push(term as u32);
        } else {
            let (slot, key) = (&mut recent[term as usize % LONG_SLOTS], stamped(term, epoch));
            let joined =
                select_unpredictable(*slot >> COVER_BITS == key, cover.join(Cover::from_code(*slot)), cover);
            let listed = key << COVER_BITS | joined.code() as u64;
            add(mem::replace(slot, listed) != listed, term);
        }
    }
}
