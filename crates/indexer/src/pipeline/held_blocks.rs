//! Finds the blocks of indexed files. Only they show every copy: 0.1.0 and 0.2.0 noted none in the ledger, and a zstd
//! file may be copied in part.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};

use spoor_catalog::{FileEntry, Ledger};
use spoor_model::{FIRST_ASIDE, FileId, Reading, SegmentId, TimeRange};
use spoor_segment::{Candidate, SegmentReader};
use spoor_store::Reader;

use super::index_copy::unless_damaged;
use crate::Error;

#[derive(Default)]
pub(crate) struct HeldBlocks {
    found: HashMap<FileId, Vec<Candidate>>,
    /// The files in segments that seemed damaged, with whether the catalog says so of all of those.
    unseen: HashMap<FileId, bool>,
}

impl HeldBlocks {
    pub async fn of(ledger: &Ledger, index: &Reader, entries: Vec<&FileEntry>) -> Result<Self, Error> {
        let mut places = BTreeMap::<SegmentId, (TimeRange, HashSet<FileId>)>::new();
        let mut successors = HashMap::new();
        for entry in entries {
            for &first in &entry.segments {
                if let Entry::Vacant(unknown) = successors.entry(first) {
                    unknown.insert(ledger.live_segment(first).await?);
                }
                if let Some(live) = successors[&first] {
                    let (time, files) = places.entry(live).or_insert((TimeRange::EMPTY, HashSet::new()));
                    *time = time.hull(entry.time());
                    files.insert(entry.file.id);
                }
            }
        }
        let mut held = Self::default();
        for (id, (time, files)) in places {
            let Some(segment) = ledger.snapshot().segment(id) else { continue };
            let read = async {
                SegmentReader::new(index.clone(), &segment.meta)?
                    .blocks_of(|id| files.contains(&id), time)
                    .await
            };
            let Some(blocks) = unless_damaged(read.await).map_err(Error::unavailable)? else {
                for file in files {
                    *held.unseen.entry(file).or_insert(true) &= segment.damaged.is_some();
                }
                continue;
            };
            for block in blocks {
                held.found.entry(block.info.file.id).or_default().push(block);
            }
        }
        Ok(held)
    }

    /// False only if it is certain that none of its records can be read without the file.
    pub fn may_have_copy(&self, entry: &FileEntry) -> bool {
        let is_copy =
            |Candidate { info, .. }: &Candidate| info.first_record < FIRST_ASIDE && info.raw.is_empty();
        let is_unknown = |is_marked: &bool| !is_marked || entry.facts.reading == Reading::default();
        entry.facts.copied
            || self.found.get(&entry.file.id).is_some_and(|blocks| blocks.iter().any(is_copy))
            || self.unseen.get(&entry.file.id).is_some_and(is_unknown)
    }

    pub fn take_rows(&mut self, entry: &FileEntry) -> Vec<Candidate> {
        self.found.remove(&entry.file.id).unwrap_or_default()
    }

    /// `None` if some may be in a damaged segment.
    pub fn take_undamaged(&mut self, entry: &FileEntry) -> Option<Vec<Candidate>> {
        (!self.unseen.contains_key(&entry.file.id)).then(|| self.take_rows(entry))
    }
}
