//! Alerts that the receiver kept rejecting, set aside so that those behind them can go. No I/O.
//!
//! They stay pending and are tried for ever. A rejected stretch is halved until the culprits stand alone.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_model::{Level, Timestamp};

use super::lane_key::LaneKey;
use crate::batch::Place;

/// A receiver that rejects everything tells nothing by it, so a rule's alerts are cut no finer than this.
const STRETCHES_BLINDLY: usize = 8;
/// Nor, if it rejects all of one rule, than this. They are counted up to the nearest alerts that it has accepted.
const STRETCHES_IN_A_ROW: usize = 1_000;
/// So many fit in a register.
const STRETCHES_IN_ALL: usize = 10_000;

/// An alert's place in the one order of all alerts.
pub(crate) type Mark = (Place, u64);

/// Consecutive alerts of one lane.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stretch {
    /// At or before its first alert, and after any earlier one of the lane.
    pub from: Mark,
    pub last: Mark,
    pub alerts: u64,
    /// None was recorded before this.
    pub since: Timestamp,
    pub level: Level,
}

impl Stretch {
    /// Right after its last alert.
    pub fn end(&self) -> Mark {
        (self.last.0, self.last.1 + 1)
    }

    /// The section after that of its last alert.
    pub fn next_place(&self) -> Place {
        Place { section: self.last.0.section + 1, ..self.last.0 }
    }

    fn append(&mut self, next: Self) {
        (self.last, self.alerts, self.level) =
            (next.last, self.alerts + next.alerts, self.level.max(next.level));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rejected {
    pub(super) stretch: Stretch,
    tries: u32,
    /// How many alerts the destination had accepted when this was last cut or lengthened.
    delivered_before: u64,
    /// No later alert of its lane has been delivered, so what is rejected next can be joined to it.
    borders_its_lane: bool,
    /// Others that were set aside have since been accepted, so the receiver may only have been down.
    is_tried_whole: bool,
}

/// How much smaller than a stretch a try may be.
#[derive(Clone, Copy)]
pub(crate) enum Cut {
    No,
    /// The alerts are blamed.
    InHalves,
    /// They have been rejected too, perhaps for the size of their message.
    DownToOne,
}

/// Each lane's are in order.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Aside(pub BTreeMap<LaneKey, Vec<Rejected>>);

impl Aside {
    pub fn stretches(&self) -> impl Iterator<Item = &Stretch> {
        self.0.values().flatten().map(|it| &it.stretch)
    }

    pub fn lanes(&self) -> impl Iterator<Item = (LaneKey, Level)> {
        self.0.iter().map(|(key, all)| (*key, all[0].stretch.level))
    }

    /// Whether any alert from `first` to `last` is here.
    pub fn holds(&self, key: LaneKey, first: Mark, last: Mark) -> bool {
        let all = self.0.get(&key).map_or(&[][..], Vec::as_slice);
        all.get(all.partition_point(|it| it.stretch.last < first)).is_some_and(|it| it.stretch.from <= last)
    }

    pub(super) fn fits_a_register(&self) -> bool {
        self.0.values().map(Vec::len).sum::<usize>() < STRETCHES_IN_ALL
    }

    /// `delivered`, here and below, is how many alerts the destination has accepted.
    pub fn add(&mut self, key: LaneKey, stretch: Stretch, delivered: u64) {
        // It joins the round at its end, or a stream of new ones would keep the old from their turn.
        let round = self.0.get(&key).into_iter().flatten().map(|it| it.tries).max().unwrap_or(0);
        let crowded = self.0.get_mut(&key).filter(|all| all.len() >= STRETCHES_BLINDLY);
        let newest = crowded.and_then(|all| all.last_mut()).filter(|it| it.borders_its_lane);
        if let Some(Rejected { stretch: joined, delivered_before, .. }) = newest {
            joined.append(stretch);
            *delivered_before = delivered;
        } else {
            self.0.entry(key).or_default().push(Rejected {
                stretch,
                tries: round,
                delivered_before: delivered,
                borders_its_lane: true,
                is_tried_whole: false,
            });
        }
    }

    /// For alerts that the lane passed some time ago.
    pub fn insert(&mut self, key: LaneKey, stretch: Stretch, delivered: u64) {
        let all = self.0.entry(key).or_default();
        let tries = all.iter().map(|it| it.tries).min().unwrap_or(0);
        let new = Rejected {
            stretch,
            tries,
            delivered_before: delivered,
            borders_its_lane: false,
            is_tried_whole: true,
        };
        let at = all.partition_point(|it| it.stretch.last < stretch.from);
        match all[..at].last_mut().filter(|before| before.stretch.end() == stretch.from) {
            Some(before) => before.stretch.append(stretch),
            None => all.insert(at, new),
        }
    }

    /// So many alerts are about to count as delivered without a message, which tells nothing of the receiver.
    pub fn discount(&mut self, alerts: u64, delivered: u64) {
        let unproven = self.0.values_mut().flatten().filter(|it| it.delivered_before >= delivered);
        unproven.for_each(|it| it.delivered_before += alerts);
    }

    /// Notes that the lane has delivered alerts that come after all of these.
    pub fn overtaken(&mut self, key: LaneKey) {
        self.0.get_mut(&key).into_iter().flatten().for_each(|it| it.borders_its_lane = false);
    }

    /// The stretch to try next, and how many of its alerts.
    pub fn next(&self, key: LaneKey, delivered: u64, cut: Cut) -> (Stretch, u64) {
        let next = self.0[&key].iter().min_by_key(|it| it.tries).expect("no lane is kept empty");
        let alerts = match cut {
            _ if next.is_tried_whole => next.stretch.alerts,
            Cut::InHalves | Cut::DownToOne if self.may_cut(key, next, delivered) => {
                next.stretch.alerts.div_ceil(2)
            }
            // That takes no further stretch, and once it is accepted the rest may be cut.
            Cut::DownToOne if next.tries % 2 == 1 => 1,
            _ => next.stretch.alerts,
        };
        (next.stretch, alerts)
    }

    fn may_cut(&self, key: LaneKey, rejected: &Rejected, delivered: u64) -> bool {
        let all = &self.0[&key];
        if delivered <= rejected.delivered_before {
            return all.len() < STRETCHES_BLINDLY;
        }
        let mut rows =
            all.chunk_by(|a, b| [a.stretch.end(), (a.stretch.next_place(), 0)].contains(&b.stretch.from));
        rows.any(|row| row.len() < STRETCHES_IN_A_ROW && row.contains(rejected))
    }

    /// `tried` is the start of a stretch, or all of it.
    pub fn accepted(&mut self, key: LaneKey, tried: Stretch) {
        let Some((all, at)) = self.find(key, tried) else { return };
        all[..at].iter_mut().for_each(|it| it.borders_its_lane = false);
        if !all[at].drop_start(tried) {
            all.remove(at);
        }
        all.iter_mut().for_each(|it| it.is_tried_whole = it.stretch.alerts > 1);
        self.0.retain(|_, all| !all.is_empty());
    }

    pub fn rejected(&mut self, key: LaneKey, tried: Stretch, delivered: u64) {
        let Some(old) = self.find(key, tried).map(|(all, at)| all[at]) else { return };
        let cuts = tried.alerts < old.stretch.alerts && self.may_cut(key, &old, delivered);
        let Some((all, at)) = self.find(key, tried) else { return };
        if cuts {
            all[at].drop_start(tried);
            all[at].delivered_before = delivered;
            // A lone alert has had its try, so the rest goes first.
            let tries = old.tries + u32::from(tried.alerts == 1);
            all.insert(
                at,
                Rejected {
                    stretch: tried,
                    tries,
                    delivered_before: delivered,
                    borders_its_lane: false,
                    is_tried_whole: false,
                },
            );
        } else if !std::mem::take(&mut all[at].is_tried_whole) {
            all[at].tries = old.tries.saturating_add(1);
        }
    }

    fn find(&mut self, key: LaneKey, tried: Stretch) -> Option<(&mut Vec<Rejected>, usize)> {
        let all = self.0.get_mut(&key)?;
        let at = all.iter().position(|it| it.stretch.from == tried.from)?;
        Some((all, at))
    }
}

impl Rejected {
    /// False if nothing is left.
    fn drop_start(&mut self, start: Stretch) -> bool {
        self.stretch.from = start.end();
        self.stretch.alerts -= start.alerts;
        self.stretch.alerts > 0
    }
}
