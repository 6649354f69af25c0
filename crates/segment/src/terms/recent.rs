//! Gathers a block's terms, less most repeats.

use std::mem;

use super::list::List;
use super::{SHORT_TERM_BITS, TERM_BITS, is_short_term};

pub const SECTION_BITS: u32 = spoor_records::Sections::MOST.ilog2();
const LONG_SLOTS: usize = 1 << 12;
const SHORT_SLOT_BITS: u32 = 14;

/// Both filters overwrite on a collision, which only lets a repeat through.
pub struct BlockTerms {
    /// Terms, with the epoch above them.
    recent_long: Box<[u64; LONG_SLOTS]>,
    /// The low byte of a term, whose other bits are the index, with the epoch above it.
    recent_short: Box<[u16; 1 << SHORT_SLOT_BITS]>,
    /// Never zero. A new block takes a new one, because clearing the filters would dwarf a tiny block.
    epoch: u8,
    /// In no order, and some more than once.
    pub long: List<u64>,
    pub short: List<u32>,
    pub short_ids: List<u32>,
    /// Each with a section in its low bits.
    pub identifiers: List<u64>,
    pub section: u8,
}

const _: () = assert!(SHORT_TERM_BITS - SHORT_SLOT_BITS <= u8::BITS);

impl Default for BlockTerms {
    fn default() -> Self {
        Self {
            recent_long: vec![0; LONG_SLOTS].try_into().expect("the length is right"),
            recent_short: vec![0; 1 << SHORT_SLOT_BITS].try_into().expect("the length is right"),
            epoch: 1,
            long: List::default(),
            short: List::default(),
            short_ids: List::default(),
            identifiers: List::default(),
            section: 0,
        }
    }
}

impl BlockTerms {
    pub fn reset(&mut self) {
        self.long.clear();
        self.short.clear();
        self.short_ids.clear();
        self.identifiers.clear();
        self.section = 0;
        self.epoch = self.epoch.checked_add(1).unwrap_or_else(|| {
            self.recent_long.fill(0);
            self.recent_short.fill(0);
            1
        });
    }

    #[inline(always)]
    pub fn add_long(&mut self, terms: &[u64]) {
        let stamp = u64::from(self.epoch) << TERM_BITS;
        add_unless_recent(&mut self.recent_long, stamp, terms, &mut self.short, &mut self.long, |term| term);
    }

    #[inline(always)]
    pub fn add_identifiers(&mut self, terms: &[u64]) {
        let section = u64::from(self.section);
        let stamp = ((section + 1) << u8::BITS | u64::from(self.epoch)) << TERM_BITS;
        let with_section = |term| term << SECTION_BITS | section;
        add_unless_recent(
            &mut self.recent_long,
            stamp,
            terms,
            &mut self.short,
            &mut self.identifiers,
            with_section,
        );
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
fn add_unless_recent(
    recent: &mut [u64; LONG_SLOTS],
    stamp: u64,
    terms: &[u64],
    short: &mut List<u32>,
    long: &mut List<u64>,
    entry: impl Fn(u64) -> u64,
) {
    let mut long = long.writer(terms.len());
    for &term in terms {
        // A hash may be small by chance.
        if is_short_term(term) {
            short.push(term as u32);
        } else {
            let is_new = mem::replace(&mut recent[term as usize % LONG_SLOTS], term | stamp) != term | stamp;
            long.push_if(is_new, entry(term));
        }
    }
}
