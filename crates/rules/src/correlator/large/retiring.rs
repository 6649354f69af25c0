//! Drops a removed source's matches whose lines were read again, from a window that does not fit in memory.
//!
//! Two readings of a line are alike in one of several ways, and no one way of sharing them out brings all such pairs
//! together. So each likeness has its own scans, shared out by just what it compares, and the pages are then rewritten.

use std::collections::{BTreeSet, HashMap};
use std::hash::BuildHasher;

use spoor_model::{SourceId, TimeRange};

use super::Need;
use crate::correlator::event::{Event, Order, Origin};
use crate::correlator::group::Group;
use crate::correlator::replaced::{Evidence, LIKENESSES, Likeness, Sources};

type Identity = (Option<SourceId>, Order, u16, u64);

fn identity(event: &Event) -> Option<Identity> {
    (event.origin == Origin::Recorded).then_some((event.source, event.order(), event.input, event.value))
}

#[derive(Clone, Debug)]
pub struct Retiring {
    time: TimeRange,
    shares: u64,
    /// Each scan's likeness and share. The present one is the last.
    scans: Vec<(Likeness, u64)>,
    evidence: Evidence,
    seen_sources: BTreeSet<Option<SourceId>>,
    has_packed_payments: bool,
    gathered: Vec<Event>,
    /// None for a match that goes.
    edits: HashMap<Identity, Option<Event>>,
}

impl Retiring {
    pub fn new(time: TimeRange, shares: u64) -> Self {
        // The evidence for a pair may lie in a later share, so those likenesses go round twice.
        let rounds = LIKENESSES.into_iter().flat_map(|it| vec![it; 1 + usize::from(it.is_across_files())]);
        let scans =
            rounds.flat_map(|likeness| (0..shares).map(move |share| (likeness, share))).rev().collect();
        let (evidence, seen_sources, has_packed_payments, gathered, edits) = Default::default();
        Self { time, shares, scans, evidence, seen_sources, has_packed_payments, gathered, edits }
    }

    pub fn look_at(&mut self, piece: &Group) {
        let Some(&(likeness, share)) = self.scans.last() else { return };
        self.seen_sources.extend(piece.packed_payments().iter().map(|chunk| chunk.source));
        self.has_packed_payments |= likeness == LIKENESSES[0] && !piece.packed_payments().is_empty();
        for event in piece.events.iter().filter(|it| identity(it).is_some() && self.time.contains(it.time)) {
            self.seen_sources.insert(event.source);
            if foldhash::quality::FixedState::default().hash_one(likeness.of(event)) % self.shares == share {
                self.gathered.push(event.clone());
            }
        }
    }

    /// None once it is done.
    pub(super) fn after_scan(&mut self, sources: &Sources, resident: &mut Group) -> Option<Need> {
        let &(likeness, _) = self.scans.last()?;
        if self.seen_sources.len() < 2
            || !self.seen_sources.iter().flatten().any(|it| sources.is_removed(*it))
        {
            return None;
        }
        let mut share = Group { events: self.gathered.clone(), ..Group::default() };
        sources.retire_by(&mut share, &[likeness], &mut self.evidence);
        if !std::mem::take(&mut self.has_packed_payments) && share.events.len() == self.gathered.len() {
            return self.next_scan();
        }
        self.edits.extend(self.gathered.iter().filter_map(|event| Some((identity(event)?, None))));
        self.edits
            .extend(share.events.into_iter().filter_map(|event| Some((identity(&event)?, Some(event)))));
        self.edit(sources, resident);
        Some(Need::Rewrite(self.time))
    }

    pub(super) fn next_scan(&mut self) -> Option<Need> {
        (self.gathered, self.edits) = Default::default();
        self.scans.pop();
        self.scans.last().map(|_| Need::Twins(self.time))
    }

    pub fn edit(&self, sources: &Sources, piece: &mut Group) {
        sources.retire_packed(piece, &self.gathered);
        piece.events.retain_mut(|event| match identity(event).and_then(|it| self.edits.get(&it)) {
            Some(edit) => edit.as_ref().map(|edited| event.clone_from(edited)).is_some(),
            None => true,
        });
    }
}
