//! The files that were listed but found no room in the queue, as policy with no I/O.
//!
//! They are queued by listing their range again, which does not show those that were deleted meanwhile. So their names
//! are [stored](super::overflow_store), and audited once their range is all queued: one that is then neither in the
//! ledger nor pending is looked for like any file that has vanished. See journal/waiting-files.md.

use std::collections::{BTreeMap, HashSet};

use spoor_model::Timestamp;

use super::overflow_store::{Batch, Draft, Excerpt, Extent, Run, Unwritten, joined};
use super::pending::Serial;
use super::waiting::Noted;

/// This many are written, or audited, at a time.
pub(super) const BATCH_FILES: usize = 200_000;

/// A batch's name, and a place among its runs.
pub(super) type RunId = (String, usize);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Audit {
    Awaited,
    /// Some files are missing. They may have been moved, which shows once the whole source is queued.
    Short,
    /// Each file is in the ledger, or was pending by this serial.
    Passed(Serial),
}

impl Audit {
    fn has_passed(self) -> bool {
        matches!(self, Self::Passed(_))
    }
}

#[derive(Default)]
pub(super) struct Overflow {
    batches: BTreeMap<String, Vec<(Run, Audit)>>,
    /// Oldest first.
    unwritten: Vec<Unwritten>,
    /// How many listings have been written.
    written: usize,
    /// Of each listing's files, so that a poll which finds the same costs no read.
    digests: HashSet<u64>,
}

impl Overflow {
    pub fn add(&mut self, extent: Extent, files: Vec<Noted>) {
        if self.digests.insert(files.iter().map(Noted::fingerprint).fold(0, u64::wrapping_add)) {
            self.unwritten.push((extent, files.into()));
        }
    }

    /// How many listings have been added.
    pub fn added(&self) -> usize {
        self.written + self.unwritten.len()
    }

    pub fn written(&self) -> usize {
        self.written
    }

    fn unwritten_files(&self) -> usize {
        self.unwritten.iter().map(|(extent, _)| extent.files).sum()
    }

    /// Listings must wait, or they would fill the memory while the catalog cannot be written.
    pub fn is_full(&self) -> bool {
        self.unwritten_files() >= 2 * BATCH_FILES
    }

    fn open_runs(&self) -> impl Iterator<Item = &Run> {
        self.batches.values().flatten().filter(|(_, audit)| !audit.has_passed()).map(|(run, _)| run)
    }

    fn runs_in(&self, extent: &Extent) -> Vec<Run> {
        self.open_runs().filter(|run| run.extent.overlaps(extent)).cloned().collect()
    }

    /// Of all that has been added.
    pub fn draft(&self) -> Draft {
        let with_stored = |(extent, unwritten): (Extent, _)| {
            let runs = self.runs_in(&extent);
            (extent, Excerpt { runs, unwritten })
        };
        let parts = joined(self.unwritten.clone());
        let size = |runs: &[(Run, Audit)]| runs.iter().map(|(run, _)| run.extent.files).sum::<usize>();
        let awaited = self.batches.iter().filter(|(_, runs)| runs.iter().all(|it| it.1 == Audit::Awaited));
        let mut by_size = Vec::from_iter(awaited.map(|(name, runs)| (size(runs), name, runs)));
        by_size.sort_by_key(|(size, ..)| *size);
        // As in a binary counter, so that a trickle of files leaves few registers.
        let (mut files, mut absorbed) = (self.unwritten_files(), Vec::new());
        for (size, name, runs) in by_size {
            if size > files || files + size > BATCH_FILES {
                break;
            }
            files += size;
            absorbed.push((name.clone(), runs.iter().map(|(run, _)| run.clone()).collect()));
        }
        Draft { parts: parts.into_iter().map(with_stored).collect(), absorbed }
    }

    /// These are in the catalog, and with them the first `written` listings.
    pub fn stored(&mut self, batches: Vec<Batch>, written: usize) {
        self.unwritten.drain(..written - self.written);
        self.written = written;
        for (name, runs) in batches {
            self.batches.insert(name, runs.into_iter().map(|run| (run, Audit::Awaited)).collect());
        }
    }

    pub fn has_batch(&self, name: &str) -> bool {
        self.batches.contains_key(name)
    }

    pub fn retain_batches(&mut self, exists: impl Fn(&str) -> bool) {
        if self.batches.extract_if(.., |name, _| !exists(name)).count() > 0 {
            self.digests = HashSet::new();
        }
    }

    pub fn to_audit(&self, is_all_queued: bool, is_queued: impl Fn(&Extent) -> bool) -> Vec<(RunId, Run)> {
        let (mut due, mut files) = (Vec::new(), 0);
        for (name, runs) in &self.batches {
            for (at, (run, audit)) in runs.iter().enumerate() {
                let is_due = match audit {
                    _ if files >= BATCH_FILES => return due,
                    Audit::Awaited => is_queued(&run.extent),
                    Audit::Short => is_all_queued,
                    Audit::Passed(_) => false,
                };
                if is_due {
                    files += run.extent.files;
                    due.push(((name.clone(), at), run.clone()));
                }
            }
        }
        due
    }

    pub fn audited(&mut self, (name, at): &RunId, audit: Audit) {
        if let Some(runs) = self.batches.get_mut(name) {
            runs[*at].1 = audit;
        }
    }

    /// The batches that are no longer needed, if every pending file before that serial is noted as waiting.
    pub fn spent(&self, first_unnoted: Serial) -> Vec<String> {
        let is_spent = |(_, audit): &(Run, Audit)| matches!(audit, Audit::Passed(by) if *by < first_unnoted);
        self.batches.iter().filter(|(_, runs)| runs.iter().all(is_spent)).map(|it| it.0.clone()).collect()
    }

    pub fn has_batches(&self) -> bool {
        !self.batches.is_empty()
    }

    /// Since when the oldest file has waited that is not audited yet.
    pub fn oldest(&self) -> Option<Timestamp> {
        let unwritten = self.unwritten.iter().map(|(extent, _)| extent.since);
        self.open_runs().map(|run| run.extent.since).chain(unwritten).min()
    }
}
