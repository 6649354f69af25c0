//! Finds the blocks of indexed files. Only they show every copy: 0.1.0 and 0.2.0 noted none in the ledger, a zstd file may
//! be copied in part, and a copy's segment may be lost.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};

use spoor_catalog::{FileEntry, Ledger, Segment};
use spoor_model::{FIRST_ASIDE, FileId, Reading, SegmentId, TimeRange};
use spoor_records::{is_asides, own_records};
use spoor_segment::{Candidate, SegmentError, SegmentReader};
use spoor_store::Reader;

use crate::Error;
use crate::certainty::{Certainty, report};
use crate::node::Node;
use crate::readable::is_damage;

#[derive(Default)]
pub(crate) struct HeldBlocks {
    found: HashMap<FileId, Vec<Candidate>>,
    /// The files that may have rows which cannot be read, with the least certain of that damage.
    unseen: HashMap<FileId, Certainty>,
}

/// The segments that may have rows of it.
pub(crate) async fn holders<'a>(ledger: &'a Ledger, entry: &FileEntry) -> Result<Vec<&'a Segment>, Error> {
    let mut holders = Vec::new();
    for &first in &entry.segments {
        let live = ledger.live_segment(first).await?.and_then(|id| ledger.snapshot().segment(id));
        holders.extend(live.filter(|it| it.meta.time.overlaps(entry.time())));
    }
    Ok(holders)
}

/// For a failed read of one of the entry's rows. If that may be damage, the next [`HeldBlocks`] finds out.
pub(crate) async fn report_row(node: &Node, entry: &FileEntry, error: SegmentError) -> Error {
    let report_all = async {
        for segment in holders(&node.catalog.ledger(), entry).await? {
            report(node, segment.meta.id, &error).await?;
        }
        Ok(())
    };
    let unreported = if is_damage(&error) { report_all.await.err() } else { None };
    unreported.unwrap_or_else(|| Error::unavailable(&error))
}

impl HeldBlocks {
    /// It reports the damage that it meets.
    pub async fn of(node: &Node, ledger: &Ledger, entries: Vec<&FileEntry>) -> Result<Self, Error> {
        let mut places = BTreeMap::<SegmentId, (&Segment, TimeRange, HashSet<FileId>)>::new();
        let mut successors = HashMap::new();
        for entry in entries {
            for &first in &entry.segments {
                if let Entry::Vacant(unknown) = successors.entry(first) {
                    unknown.insert(
                        ledger.live_segment(first).await?.and_then(|id| ledger.snapshot().segment(id)),
                    );
                }
                if let Some(live) = successors[&first].filter(|it| it.meta.time.overlaps(entry.time())) {
                    let (_, time, files) =
                        places.entry(live.meta.id).or_insert((live, TimeRange::EMPTY, HashSet::new()));
                    *time = time.hull(entry.time());
                    files.insert(entry.file.id);
                }
            }
        }
        let (mut held, index) = (Self::default(), Reader::from(node.config.index.clone()));
        for (segment, time, files) in places.into_values() {
            let certainty = Certainty::of(ledger.snapshot(), segment);
            let read = async {
                SegmentReader::new(index.clone(), &segment.meta)?
                    .blocks_of(|id| files.contains(&id), time)
                    .await
            };
            let blocks = match read.await {
                Err(error) if is_damage(&error) => {
                    if segment.damaged.is_none() {
                        report(node, segment.meta.id, &error).await?;
                    }
                    files.into_iter().for_each(|file| held.miss(file, certainty));
                    continue;
                }
                blocks => blocks.map_err(Error::unavailable)?,
            };
            for block in blocks {
                let file = block.info.file.id;
                let read = if segment.damaged.is_some() {
                    block.sidecar.read(&index).await.map(drop)
                } else {
                    Ok(())
                };
                match read {
                    Ok(()) => held.found.entry(file).or_default().push(block),
                    Err(error) if is_damage(&error) => held.miss(file, certainty),
                    Err(error) => return Err(Error::unavailable(error)),
                }
            }
        }
        Ok(held)
    }

    fn miss(&mut self, file: FileId, certainty: Certainty) {
        self.unseen.entry(file).and_modify(|it| *it = certainty.min(*it)).or_insert(certainty);
    }

    /// `None` if all its rows were found. An entry names each segment of its commit, so a damaged one may have none of them.
    pub fn damage(&self, entry: &FileEntry) -> Option<Certainty> {
        let certainty = *self.unseen.get(&entry.file.id)?;
        let rows = self.found.get(&entry.file.id).into_iter().flatten().filter(|row| !is_asides(&row.info));
        let records: Option<u64> = rows.map(|row| own_records(&row.info)).sum();
        // Nothing counts its asides, so it takes more than a suspicion to do without the segment.
        (certainty == Certainty::Suspected || records != Some(entry.records())).then_some(certainty)
    }

    /// Whether some of its records were found to be readable without the file.
    pub fn has_copy(&self, entry: &FileEntry) -> bool {
        let is_copy =
            |Candidate { info, .. }: &Candidate| info.first_record < FIRST_ASIDE && info.raw.is_empty();
        self.found.get(&entry.file.id).is_some_and(|blocks| blocks.iter().any(is_copy))
    }

    /// False only if it is certain that none of its records can be read without the file, even once segments are put back.
    pub fn may_have_copy(&self, entry: &FileEntry) -> bool {
        let is_unknown = |it| it == Certainty::Suspected || entry.facts.reading == Reading::default();
        entry.facts.copied || self.has_copy(entry) || self.damage(entry).is_some_and(is_unknown)
    }

    /// An error while rows of it cannot be read, and may soon be.
    pub fn require_settled(&self, entry: &FileEntry) -> Result<(), Error> {
        match self.damage(entry) {
            None | Some(Certainty::Lasting) => Ok(()),
            Some(_) => Err(Error::Unavailable(format!(
                "a part of the index that has `{}` cannot be read",
                entry.name()
            ))),
        }
    }

    pub fn take_rows(&mut self, entry: &FileEntry) -> Vec<Candidate> {
        self.found.remove(&entry.file.id).unwrap_or_default()
    }

    /// `None` if some may be in a damaged segment.
    pub fn take_undamaged(&mut self, entry: &FileEntry) -> Option<Vec<Candidate>> {
        self.damage(entry).is_none().then(|| self.take_rows(entry))
    }
}
