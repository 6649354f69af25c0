//! Lets a repeated hunt skip the segments that it has already covered.
//!
//! A segment never changes, so what a job found in it stays true. Only its files can go: hidden ones are
//! known from the snapshot, and the others are each asked for one byte, so that a log file that was
//! deleted or changed makes the answer partial just as it would the first time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use spoor_catalog::Snapshot;
use spoor_model::{FileRef, Seq};
use spoor_store::ReadCounters;
use tokio::time::timeout;

use super::question::Selection;
use crate::Stats;
use crate::lines::BlockLines;
use crate::protocol::{Lane, Terms};
use crate::segment_groups::Groups;
use crate::worker::Resident;

const MEMORY_BYTES: u64 = 64 << 20;
/// Larger answers are left to the workers, which spread their requests over the cluster.
const MOST_BLOCKS: usize = 128;
const MOST_LINE_BYTES: usize = 512 << 10;
/// Asking a file for one byte, in the measure of a slice's weight.
const CHECK_WEIGHT: u64 = 64 << 10;
/// After this the hunt is run afresh, with the hedges and the deadline that slices have.
const CHECK_PATIENCE: Duration = Duration::from_secs(2);
const OVERHEAD_BYTES: usize = 256;

/// Every line that a job matches in the segments that were live at `seq`.
pub struct Known {
    seq: Seq,
    lines: Vec<BlockLines>,
}

pub struct Recall {
    by_job: Cache<Bytes, Arc<Known>, BySize>,
    resident: Arc<Resident>,
}

#[derive(Clone)]
struct BySize;

impl Weighter<Bytes, Arc<Known>> for BySize {
    fn weight(&self, job: &Bytes, known: &Arc<Known>) -> u64 {
        let lines: usize = known.lines.iter().map(|lines| lines.bytes() + OVERHEAD_BYTES).sum();
        (job.len() + OVERHEAD_BYTES + lines) as u64
    }
}

/// An answer that reads nothing would tell one user what another has hunted.
fn key(principal: &str, selection: &Selection) -> Bytes {
    [principal.as_bytes(), &selection.job.bytes].join(&0).into()
}

impl Recall {
    pub fn new(resident: Arc<Resident>) -> Self {
        Self { by_job: Cache::with_weighter(1024, MEMORY_BYTES, BySize), resident }
    }

    pub fn find(&self, principal: &str, selection: &Selection) -> Option<Arc<Known>> {
        self.by_job.get(&key(principal, selection))
    }

    pub fn keep(&self, principal: &str, selection: &Selection, found: Found) {
        if let Some(lines) = found.lines {
            self.by_job
                .insert(key(principal, selection), Arc::new(Known { seq: selection.snapshot.seq(), lines }));
        }
    }

    /// Whether every file is still as it was read, and what asking cost.
    pub async fn files_intact(
        &self,
        known: &Known,
        index_url: &str,
        selection: &Selection,
        terms: &Terms,
    ) -> (bool, Stats) {
        let files: BTreeMap<_, _> = known.lines.iter().map(|lines| (lines.file.id, &lines.file)).collect();
        let locate = |file: &Arc<FileRef>| Some((selection.sources.get(&file.source)?.clone(), file.clone()));
        let Some(files) = files.into_values().map(locate).collect::<Option<Vec<_>>>() else {
            return (false, Stats::default());
        };
        if files.is_empty() {
            return (true, Stats::default());
        }
        let (index_url, terms) = (index_url.to_owned(), terms.clone());
        let checked = self.resident.on_idlest_thread(
            Lane::Quick,
            files.len() as u64 * CHECK_WEIGHT,
            async move |thread| {
                let reads = thread.stores.reads(&index_url, &terms, &ReadCounters::of_a_hunt()).ok()?;
                let asked = files.iter().map(async |(source, file)| {
                    let (reader, path) = reads.log_file(&source.url, &source.access, &file.key).ok()?;
                    reader.has_version(&path, &file.version.etag).await.then_some(())
                });
                Some((join_all(asked).await.iter().all(Option::is_some), reads.spent()))
            },
        );
        timeout(CHECK_PATIENCE, checked).await.ok().flatten().flatten().unwrap_or_default()
    }
}

impl Known {
    /// An older snapshot may hold segments that were gone by then.
    pub fn applies_to(&self, snapshot: &Snapshot) -> bool {
        self.seq <= snapshot.seq()
    }

    pub fn uncovered(&self, segments: &Groups) -> Groups {
        segments.added_after(self.seq)
    }

    /// Lines of segments that were merged away are found again in their successors. A lost one no longer says which of
    /// its files have been replaced.
    pub fn lines_in(&self, snapshot: &Snapshot) -> Vec<BlockLines> {
        let stands = |lines: &&BlockLines| {
            let segment = snapshot.segment(lines.segment);
            segment.is_some_and(|segment| !segment.is_lost() && !segment.hidden.contains(&lines.file.id))
        };
        self.lines.iter().filter(stands).cloned().collect()
    }
}

/// A running query's lines, for as long as they are few and nothing has been missed.
pub struct Found {
    lines: Option<Vec<BlockLines>>,
    bytes: usize,
}

impl Default for Found {
    fn default() -> Self {
        Self { lines: Some(Vec::new()), bytes: 0 }
    }
}

impl Found {
    pub fn add(&mut self, more: &[BlockLines], missed_some: bool) {
        self.bytes += more.iter().map(BlockLines::bytes).sum::<usize>();
        match &mut self.lines {
            Some(lines)
                if !missed_some
                    && self.bytes <= MOST_LINE_BYTES
                    && lines.len() + more.len() <= MOST_BLOCKS =>
            {
                lines.extend_from_slice(more);
            }
            _ => self.lines = None,
        }
    }
}
