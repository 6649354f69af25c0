//! Drops or moves the matches that have given way to others, in a window that does not fit in memory: a removed
//! source's lines that were read again, and the findings of a burst that was found twice.
//!
//! Two such matches are alike in one of several ways, and no one way of sharing them out brings all such pairs
//! together. So each likeness has its own scans, shared out by just what it compares, and the pages are then rewritten.

use std::collections::{BTreeSet, HashMap};
use std::hash::BuildHasher;

use spoor_model::{SourceId, TimeRange, Timestamp};

use super::Need;
use crate::correlator::event::{Event, Kind, Order, Origin};
use crate::correlator::group::Group;
use crate::correlator::lines::Lines;
use crate::correlator::older::drop_found_again;
use crate::correlator::replaced::{Evidence, LIKENESSES, Likeness, Sources};

type Identity = (Option<SourceId>, Order, u16, u64, Origin, Option<u32>, Option<Kind>);

fn identity(event: &Event) -> Identity {
    let search = (event.origin == Origin::Searched).then_some(event.line.entry);
    let kind = event.origin.is_finding().then_some(event.kind);
    (event.source, event.order(), event.input, event.value, event.origin, search, kind)
}

/// What a scan compares.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Compared {
    Lines(Likeness),
    Findings,
}

#[derive(Clone, Debug, Default)]
pub struct Retiring {
    time: Option<TimeRange>,
    shares: u64,
    now: Timestamp,
    /// Each with its share. The present one is the last.
    scans: Vec<(Compared, u64)>,
    evidence: Evidence,
    seen_sources: BTreeSet<Option<SourceId>>,
    has_packed_payments: bool,
    gathered: Vec<Event>,
    /// None for a match that goes.
    edits: HashMap<Identity, Option<Event>>,
    pub has_edited: bool,
    pub may_have_moved_lines: bool,
}

impl Retiring {
    pub fn new(lines: Lines<'_>, time: TimeRange, shares: u64, has_findings: bool, now: Timestamp) -> Self {
        // The evidence for a pair may lie in a later share, so each likeness goes round twice.
        let rounds = LIKENESSES.into_iter().flat_map(|it| [it; 2]);
        let rounds = rounds.filter(|_| lines.sources.has_removed()).map(Compared::Lines);
        let rounds = rounds.chain(has_findings.then_some(Compared::Findings));
        let scans = rounds.flat_map(|it| (0..shares).map(move |share| (it, share))).rev().collect();
        Self { time: Some(time), shares, now, scans, ..Self::default() }
    }

    pub fn look_at(&mut self, lines: Lines<'_>, piece: &Group) {
        let Some(&(compared, share)) = self.scans.last() else { return };
        self.seen_sources.extend(piece.packed_payments().iter().map(|chunk| chunk.source));
        self.has_packed_payments |=
            compared == Compared::Lines(LIKENESSES[0]) && !piece.packed_payments().is_empty();
        let hasher = foldhash::quality::FixedState::default();
        for event in piece.events.iter().filter(|it| self.time.is_some_and(|time| time.contains(it.time))) {
            let hash = match compared {
                Compared::Lines(likeness) if event.origin.is_line() => {
                    self.seen_sources.insert(event.source);
                    self.may_have_moved_lines |= lines.sources.may_have_moved(event);
                    hasher.hash_one(likeness.of(event))
                }
                Compared::Findings if event.origin.is_finding() => hasher.hash_one(event.file),
                _ => continue,
            };
            if hash % self.shares == share {
                self.gathered.push(event.clone());
            }
        }
    }

    /// None once it is done.
    pub(super) fn after_scan(&mut self, lines: Lines<'_>, resident: &mut Group) -> Option<Need> {
        match self.scans.last()?.0 {
            Compared::Lines(likeness) if self.has_seen_two_readings(lines.sources) => {
                self.compare_lines(lines.sources, likeness);
            }
            Compared::Lines(_) => {
                self.scans.retain(|(compared, _)| *compared == Compared::Findings);
                self.has_packed_payments = false;
                return self.begin_scan();
            }
            Compared::Findings => self.compare_findings(lines),
        }
        if !std::mem::take(&mut self.has_packed_payments) && self.edits.is_empty() {
            return self.next_scan();
        }
        self.has_edited |= !self.edits.is_empty();
        self.edit(lines, resident);
        self.time.map(Need::Rewrite)
    }

    fn has_seen_two_readings(&self, sources: &Sources) -> bool {
        self.seen_sources.len() > 1 && self.seen_sources.iter().flatten().any(|it| sources.is_removed(*it))
    }

    fn compare_lines(&mut self, sources: &Sources, likeness: Likeness) {
        let mut share = Group { events: self.gathered.clone(), ..Group::default() };
        drop_found_again(&mut share.events);
        sources.retire_by(&mut share, &[likeness], &mut self.evidence);
        if share.events.len() < self.gathered.len() {
            self.edits.extend(self.gathered.iter().map(|event| (identity(event), None)));
            self.edits.extend(share.events.into_iter().map(|event| (identity(&event), Some(event))));
        }
    }

    fn compare_findings(&mut self, Lines { rule, input_spans, .. }: Lines<'_>) {
        let mut share = Group { events: self.gathered.clone(), changed: true, ..Group::default() };
        share.put_in_order(rule);
        share.drop_superseded(rule, input_spans);
        share.align_findings(rule, input_spans);
        let burst = |it: &Event| identity(&Event { time: Timestamp::MIN, ..it.clone() });
        let unchanged = BTreeSet::from_iter(share.events.iter().map(identity));
        let left = HashMap::<_, _>::from_iter(share.events.into_iter().map(|it| (burst(&it), it)));
        for event in self.gathered.iter().filter(|it| !unchanged.contains(&identity(it))) {
            self.edits.insert(identity(event), left.get(&burst(event)).cloned());
        }
    }

    pub(super) fn next_scan(&mut self) -> Option<Need> {
        self.scans.pop();
        self.begin_scan()
    }

    fn begin_scan(&mut self) -> Option<Need> {
        (self.gathered, self.edits) = Default::default();
        self.scans.last().and(self.time).map(Need::Twins)
    }

    pub fn edit(&self, Lines { rule, sources, .. }: Lines<'_>, piece: &mut Group) {
        sources.retire_packed(piece, &self.gathered);
        piece.events.retain_mut(|event| match self.edits.get(&identity(event)) {
            Some(edit) => edit.as_ref().map(|edited| event.clone_from(edited)).is_some(),
            None => true,
        });
        let changed = std::mem::replace(&mut piece.changed, true);
        piece.put_in_order(rule);
        piece.changed = changed;
        if !rule.is_threshold() {
            piece.fall_due_unless_settled(rule, self.now);
        }
    }
}
