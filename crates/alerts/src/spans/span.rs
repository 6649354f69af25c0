//! What is known of a stretch of batches without reading the ledger. No I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use spoor_catalog::AlertPosition;
use spoor_model::Timestamp;

use crate::batch::{RuleKey, SectionRef};

/// One for each bit of a mask.
pub(super) const PARTS: u64 = u64::BITS as u64;
/// In batches. A short span's part is about one block of the ledger, and a long span's is a short span.
pub(super) const SHORT: u64 = PARTS * PARTS;
pub(super) const LONG: u64 = PARTS * SHORT;

/// It names the blobs of the long span's short ones, in order, and its own once those are complete.
pub(super) fn register_of(position: AlertPosition) -> String {
    format!("alert-spans/{}", position / LONG)
}

#[derive(Serialize, Deserialize)]
pub(super) struct Span {
    /// For each part, the latest time of recording. Times need not rise, since leaders' clocks differ.
    latest: Vec<Timestamp>,
    /// The parts in which each rule has an alert.
    rules: BTreeMap<RuleKey, u64>,
}

impl Default for Span {
    fn default() -> Self {
        Self { latest: vec![Timestamp(0); PARTS as usize], rules: BTreeMap::new() }
    }
}

impl Span {
    pub fn add(&mut self, part: usize, rule: RuleKey, recorded_at: Timestamp) {
        self.latest[part] = self.latest[part].max(recorded_at);
        *self.rules.entry(rule).or_default() |= 1 << part;
    }

    pub fn add_span(&mut self, part: usize, short: &Self) {
        let latest = short.latest.iter().copied().max().unwrap_or_default();
        short.rules.keys().for_each(|rule| self.add(part, *rule, latest));
    }
}

#[derive(Clone)]
pub(crate) struct Sought {
    pub rule: Option<RuleKey>,
    pub since: Option<Timestamp>,
    pub positions: Range<AlertPosition>,
    pub newest_first: bool,
}

impl Sought {
    pub(super) fn wants(&self, SectionRef { label, recorded_at, .. }: &SectionRef) -> bool {
        label.alerts
            && self.rule.is_none_or(|rule| rule == label.rule)
            && self.since.is_none_or(|since| *recorded_at >= since)
    }

    /// The starts of the parts that may hold something, in the order wanted. Without their span, any may.
    pub(super) fn parts(&self, span: Option<&Span>, start: AlertPosition, length: u64) -> Vec<AlertPosition> {
        let may_hold = |span: &Span, part: u64| {
            self.rule.is_none_or(|rule| span.rules.get(&rule).is_some_and(|parts| parts >> part & 1 == 1))
                && self.since.is_none_or(|since| span.latest[part as usize] >= since)
        };
        let parts = (0..PARTS).filter(|part| span.is_none_or(|span| may_hold(span, *part)));
        self.in_order(parts.map(|part| start + part * (length / PARTS)), length / PARTS)
    }

    /// Those of the stretches with these starts that reach the positions sought.
    pub(super) fn in_order(
        &self,
        starts: impl Iterator<Item = AlertPosition>,
        length: u64,
    ) -> Vec<AlertPosition> {
        let mut starts =
            Vec::from_iter(starts.filter(|&start| !self.within(start..start + length).is_empty()));
        if self.newest_first {
            starts.reverse();
        }
        starts
    }

    pub(super) fn within(&self, range: Range<AlertPosition>) -> Range<AlertPosition> {
        range.start.max(self.positions.start)..range.end.min(self.positions.end)
    }
}
