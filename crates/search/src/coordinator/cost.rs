//! What a scan would take, and whether the limit lets it start.

use std::sync::Arc;

use spoor_model::{SegmentMeta, TimeRange};

use super::question::{Question, Selection};
use crate::{Cost, Explanation, SearchError};

/// What one core scans in a second, for estimates: if text that a match must hold rules most lines out, and
/// if every line has to be parsed.
const SIFTED_BYTES_PER_CORE_SECOND: f64 = 800e6;
const PARSED_BYTES_PER_CORE_SECOND: f64 = 250e6;
/// The store's round trips from a probe to the first block.
const LEAST_SCAN_SECONDS: f64 = 0.2;
/// List prices of a vCPU and of S3.
const DOLLARS_PER_CORE_SECOND: f64 = 0.04 / 3600.0;
const DOLLARS_PER_REQUEST: f64 = 0.40e-6;
/// A scan's request for log bytes, which comes with one for their sidecars.
const COMPRESSED_BYTES_PER_REQUEST: u64 = 1 << 20;

impl Cost {
    /// Of both scans, one after the other.
    pub(crate) fn plus(self, other: Self) -> Self {
        Self {
            segments: self.segments + other.segments,
            blocks: self.blocks + other.blocks,
            log_bytes: self.log_bytes + other.log_bytes,
            compressed_bytes: self.compressed_bytes + other.compressed_bytes,
            scan_seconds: self.scan_seconds + other.scan_seconds,
            dollars: self.dollars + other.dollars,
            limit_bytes: self.limit_bytes,
        }
    }
}

impl Explanation {
    /// If the index named no block. At most it costs what a scan does.
    pub fn least_dollars(&self) -> f64 {
        if self.must_scan { self.cost.dollars } else { self.lookups as f64 * DOLLARS_PER_REQUEST }
    }
}

impl Selection {
    /// By its sources' totals, or by its segments unless those are secret.
    pub fn covers_at_most(&self, bytes: u64) -> bool {
        let fit = |mut sizes: &mut dyn Iterator<Item = u64>| {
            (&mut sizes).try_fold(bytes, u64::checked_sub).is_some()
        };
        fit(&mut self.sources.keys().filter_map(|id| Some(self.snapshot.source(*id)?.totals.log_bytes)))
            || !self.confined && fit(&mut self.segments.iter().map(|it| it.meta.log_bytes))
    }
}

impl Question {
    pub fn cost(&self, selection: &Selection, cores: usize) -> Cost {
        self.cost_of(selection, |_| true, cores)
    }

    /// Of scanning so many of its bytes. A confined caller is told that of all, since the estimate rests on others' blocks.
    pub fn cost_of_part(&self, selection: &Selection, log_bytes: u64, cores: usize) -> Cost {
        let all = self.cost(selection, cores);
        if selection.confined || log_bytes >= all.log_bytes {
            return all;
        }
        let share = log_bytes as f64 / all.log_bytes as f64;
        Cost {
            blocks: (all.blocks as f64 * share) as u64,
            log_bytes,
            compressed_bytes: (all.compressed_bytes as f64 * share) as u64,
            scan_seconds: LEAST_SCAN_SECONDS + (all.scan_seconds - LEAST_SCAN_SECONDS) * share,
            dollars: all.dollars * share,
            ..all
        }
    }

    /// Refuses a scan that is sure to exceed its limit. Any other query is stopped when it turns out to.
    pub fn check_limit(&self, selection: &Selection, cores: usize) -> Result<(), SearchError> {
        if self.uses_summaries { Ok(()) } else { self.check_limit_as_scan(selection, cores) }
    }

    /// As [`Self::check_limit`], if it read every line.
    pub fn check_limit_as_scan(&self, selection: &Selection, cores: usize) -> Result<(), SearchError> {
        let may_read_less = !self.reads_all_it_finds() || selection.confined && self.time() != TimeRange::ALL;
        if self.must_scan
            && !may_read_less
            && self.cost_of(selection, |meta| self.time().covers(meta.time), cores).log_bytes
                > self.scan_limit + self.scanned_before
        {
            return Err(SearchError::OverLimit(self.cost(selection, cores)));
        }
        Ok(())
    }

    fn cost_of(&self, selection: &Selection, counts: impl Fn(&SegmentMeta) -> bool, cores: usize) -> Cost {
        let Selection { snapshot, sources, segments, .. } = selection;
        let totals = || sources.keys().filter_map(|id| snapshot.source(*id)).map(|state| state.totals);
        let wanted: u64 = totals().map(|totals| totals.log_bytes).sum();
        let (mut cost, files) = if selection.confined {
            // Segments are shared with sources that the caller may not see, so their sizes and times are secret.
            let compressed_bytes = totals().map(|totals| totals.stored_bytes).sum();
            let files = totals().map(|totals| totals.files_indexed).sum();
            (Cost { log_bytes: wanted, compressed_bytes, ..Cost::default() }, files)
        } else {
            // A segment's record does not say how much of it each source has, so they get the share that they
            // have of all the segments that hold them.
            let holds_wanted =
                |meta: &&Arc<SegmentMeta>| meta.sources.iter().any(|id| sources.contains_key(id));
            let holders = snapshot.segments().map(|segment| &segment.meta).filter(holds_wanted);
            let share =
                (wanted as f64 / holders.map(|meta| meta.log_bytes).sum::<u64>().max(1) as f64).min(1.0);
            let sum = |part: fn(&SegmentMeta) -> u64| {
                let counted = segments.iter().map(|it| &it.meta).filter(|meta| counts(meta));
                (counted.map(|meta| part(meta)).sum::<u64>() as f64 * share).round() as u64
            };
            let cost = Cost {
                segments: segments.len() as u64,
                blocks: sum(|meta| meta.blocks.into()),
                log_bytes: sum(|meta| meta.log_bytes),
                compressed_bytes: sum(|meta| meta.compressed_bytes),
                ..Cost::default()
            };
            (cost, sum(|meta| meta.files))
        };
        let parses_all = self.filters.iter().any(|filter| filter.required().is_nothing());
        let rate = if parses_all { PARSED_BYTES_PER_CORE_SECOND } else { SIFTED_BYTES_PER_CORE_SECOND };
        let core_seconds = cost.log_bytes as f64 / rate;
        let requests = 2 * (cost.compressed_bytes / COMPRESSED_BYTES_PER_REQUEST).max(files);
        cost.scan_seconds = LEAST_SCAN_SECONDS + core_seconds / cores as f64;
        cost.dollars = core_seconds * DOLLARS_PER_CORE_SECOND + requests as f64 * DOLLARS_PER_REQUEST;
        Cost { limit_bytes: self.scan_limit + self.scanned_before, ..cost }
    }
}
