//! From the keys of a block to the entries of a part that it may hold.
//!
//! The blob has a record for each trigger and entry, sorted, and then the rules and network lengths that made them.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use rayon::prelude::*;
use spoor_segment::{Prefixes, Triggers};

use crate::blobs::{decode, encode};
use crate::entry::Entry;
use crate::error::Result;
use crate::prefetch::prefetch;

/// The trigger of the entries that the index cannot narrow.
pub(crate) const EVERY_BLOCK: u64 = 0;
/// An entry whose rarest trigger has more, such as the host of many URLs, is filed under one that has fewer.
const MOST_ENTRIES_OF_A_TRIGGER: u32 = 16;
const RECORDS_PER_SHARE: usize = 4;

/// The trigger, the check and the entry's number, each with its highest byte first, so that they sort as bytes.
type Record = [u8; 16];

/// Half of a second trigger that the block must have too. Never zero, which stands for none.
pub(crate) fn check_of(trigger: u64) -> u32 {
    (trigger >> 32).max(1) as u32
}

#[derive(Clone)]
pub(crate) struct TriggerTable {
    blob: Bytes,
    /// Where each even share of all triggers starts, and the end. A search of the whole blob misses the cache at every step.
    starts: Arc<[u32]>,
    pub prefixes: Prefixes,
}

impl TriggerTable {
    pub fn encode(entries: &[Entry]) -> Vec<u8> {
        let of_entry = |Entry { listed, .. }: &Entry| {
            listed.is_indicator.then(|| Triggers::of(&listed.target.to_index_expr()))
        };
        let all: Vec<Option<Triggers>> = entries.par_iter().map(of_entry).collect();
        let (mut sharers, mut prefixes) = (HashMap::<u64, u32>::default(), Prefixes::default());
        for triggers in all.iter().flatten() {
            prefixes |= triggers.prefixes;
            let choices = triggers.sets.iter().flatten().filter(|_| triggers.sets.len() > 1);
            choices.for_each(|trigger| *sharers.entry(*trigger).or_default() += 1);
        }
        let crowd = |set: &&Vec<u64>| set.iter().filter_map(|it| sharers.get(it)).copied().max().unwrap_or(0);
        let mut records = Vec::new();
        for (number, triggers) in (0u32..).zip(&all) {
            let Some(Triggers { sets, .. }) = triggers else { continue };
            let own = sets.iter().min_by_key(|set| crowd(set).max(MOST_ENTRIES_OF_A_TRIGGER));
            let check =
                sets.iter().find(|set| set.len() == 1 && Some(*set) != own).map_or(0, |it| check_of(it[0]));
            let record =
                |trigger: &u64| u128::from(*trigger) << 64 | u128::from(check) << 32 | u128::from(number);
            records.extend(own.map_or(&[EVERY_BLOCK][..], |set| set).iter().map(record));
        }
        records.par_sort_unstable();
        let trailer = encode(&(rules(), prefixes));
        assert!(trailer.len() < size_of::<Record>(), "the trailer is what is left after the whole records");
        records.into_iter().flat_map(u128::to_be_bytes).chain(trailer).collect()
    }

    /// None if other rules of the index made it.
    pub fn new(blob: Bytes) -> Result<Option<Self>> {
        let (records, trailer) = blob.as_chunks();
        let (made_by, prefixes): (u32, _) = decode(trailer)?;
        let shares = records.len() / RECORDS_PER_SHARE + 1;
        let mut starts = Vec::with_capacity(shares + 1);
        for (at, record) in (0..).zip(records) {
            starts.resize(share_of(trigger_of(record), shares) + 1, at);
        }
        starts.resize(shares + 1, records.len() as u32);
        Ok((made_by == rules()).then(|| Self { blob, starts: starts.into(), prefixes }))
    }

    fn records(&self) -> &[Record] {
        self.blob.as_chunks().0
    }

    pub fn triggers(&self) -> impl ExactSizeIterator<Item = u64> {
        self.records().iter().map(trigger_of)
    }

    /// Makes [`Self::entries_of`] quick. The misses of the cache overlap if all tables are told before any is asked.
    pub fn expect(&self, trigger: u64) {
        self.share(trigger).first().inspect(|record| prefetch(*record));
    }

    fn share(&self, trigger: u64) -> &[Record] {
        let share = share_of(trigger, self.starts.len() - 1);
        &self.records()[self.starts[share] as usize..self.starts[share + 1] as usize]
    }

    /// The check and the number of each entry that is filed under the trigger.
    pub fn entries_of(&self, trigger: u64) -> impl Iterator<Item = (u32, u32)> {
        let records = self.share(trigger);
        let from = &records[records.partition_point(|record| trigger_of(record) < trigger)..];
        let own = from.iter().take_while(move |record| trigger_of(record) == trigger);
        own.map(|record| u128::from_be_bytes(*record)).map(|record| ((record >> 32) as u32, record as u32))
    }
}

/// A new reading may give a text other keys, and triggers that were stored before it then mean nothing. This is the last that did.
fn rules() -> u32 {
    spoor_model::Reading::OF_FORMAT_6.into()
}

fn trigger_of(record: &Record) -> u64 {
    (u128::from_be_bytes(*record) >> 64) as u64
}

/// Of so many even shares of all triggers, in order.
#[inline(always)]
pub(crate) fn share_of(trigger: u64, shares: usize) -> usize {
    (((trigger >> 32) * shares as u64) >> 32) as usize
}
