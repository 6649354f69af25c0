//! The index of IDs as the catalog keeps it, and which of its runs to merge. No I/O.
//!
//! It is derived data: what it lacks is read from the batches, and a damaged one is thrown away and made again.
//! Runs of like size are merged, and one that would grow too large is split by the IDs' next bits. So a lookup
//! reads a number of runs that grows with the logarithm of the alerts, and no merge outgrows memory.

use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::Seq;

use super::run::{Entry, Key, Run, Shard};
use crate::error::Result;
use crate::stored::{decode, encode};

pub(crate) const REGISTER: &str = "alert-ids";
const LARGEST_RUN: u64 = 1 << 20;
const BITS_PER_SPLIT: u32 = 2;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Index {
    /// The runs have every ID up to this batch, but for those in `unread`.
    pub through: AlertPosition,
    /// The batches that could not be read in full, in the order in which to try them again.
    pub unread: Vec<AlertPosition>,
    /// Each shard's are in order of age.
    pub runs: Vec<Run>,
    #[serde(skip)]
    pub version: Option<Seq>,
}

impl Index {
    pub fn of(snapshot: &Snapshot) -> Result<Self> {
        let Some(register) = snapshot.register(REGISTER) else { return Ok(Self::default()) };
        Ok(Self { version: Some(register.version), ..decode(&register.value)? })
    }

    pub fn update(&self) -> RegisterUpdate {
        let blobs = self.runs.iter().map(|run| run.object).collect();
        let change = RegisterChange::Set { value: encode(self).into(), blobs };
        RegisterUpdate { name: REGISTER.to_owned(), expected: self.version, change }
    }

    /// An empty index in its place.
    pub fn discarded(&self) -> Self {
        Self { version: self.version, ..Self::default() }
    }

    pub fn runs_for(&self, key: Key) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(move |run| run.shard.holds(key))
    }

    /// Removes the runs that so many new entries of a shard are to be merged with: its newest, while they are not
    /// much larger than the rest.
    pub fn take_inputs(&mut self, shard: Shard, mut entries: u64) -> Vec<Run> {
        let mut inputs = Vec::new();
        while let Some(at) = self.runs.iter().rposition(|run| run.shard == shard)
            && self.runs[at].entries <= 2 * entries
        {
            entries += self.runs[at].entries;
            inputs.push(self.runs.remove(at));
        }
        inputs
    }
}

/// The smaller shards over which sorted entries are to be spread, unless they fit in one run.
pub(super) fn split(shard: Shard, entries: &[Entry]) -> Option<Vec<(Shard, Vec<Entry>)>> {
    let bits = shard.bits + BITS_PER_SPLIT;
    if entries.len() as u64 <= LARGEST_RUN || bits > Key::BITS {
        return None;
    }
    let parts = entries.chunk_by(|a, b| Shard::holding(a.0, bits).holds(b.0));
    Some(parts.map(|part| (Shard::holding(part[0].0, bits), part.to_vec())).collect())
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use spoor_model::ObjectId;

    use super::*;
    use crate::batch::Place;

    #[test]
    fn a_key_is_in_one_of_the_few_runs_that_a_lookup_reads() {
        let (mut random, mut index) = (rand::rngs::StdRng::seed_from_u64(1), Index::default());
        let (mut stored, mut samples) = (Vec::<Vec<Entry>>::new(), Vec::new());
        for batch in 0..60 {
            let new = Vec::from_iter((0..100_000).map(|_| (random.random(), Place { batch, section: 0 })));
            samples.push(new[0]);
            let mut work = vec![(Shard::default(), new)];
            while let Some((shard, mut entries)) = work.pop() {
                for input in index.take_inputs(shard, entries.len() as u64) {
                    entries.append(&mut stored[input.object.born as usize]);
                }
                entries.sort();
                if let Some(parts) = split(shard, &entries) {
                    work.extend(parts);
                } else {
                    let object = ObjectId { born: stored.len() as u64, random: 0 };
                    index.runs.push(Run { object, shard, entries: entries.len() as u64 });
                    stored.push(entries);
                }
            }
        }
        assert!(index.runs.iter().any(|run| run.shard.bits > BITS_PER_SPLIT));
        for entry in samples {
            let runs = Vec::from_iter(index.runs_for(entry.0).map(|run| &stored[run.object.born as usize]));
            assert!(runs.len() <= 8 && runs.iter().any(|run| run.binary_search(&entry).is_ok()));
        }
    }
}
