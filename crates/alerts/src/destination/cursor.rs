//! How far delivery to one destination has come.
//!
//! A single position would make every rule wait behind the noisiest. So each rule that has something unsent
//! has a *lane* with a position of its own, and every other rule is known to be up to date.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, Ledger};
use spoor_model::{Level, Timestamp};

use super::Destination;
use super::announced::Announced;
use super::aside::{Aside, Stretch};
use super::lane_key::LaneKey;
use super::pauses::Pauses;
use super::unreadable::Unreadable;
use crate::batch::{Place, SectionRef, sections_of};
use crate::error::{Failure, Result};
use crate::stored::Trailing;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// Every alert up to this batch has been delivered, is counted in a lane, is set aside or unreadable, or is not
    /// for this destination.
    pub scanned: AlertPosition,
    pub lanes: BTreeMap<LaneKey, Lane>,
    pub delivered: u64,
    pub last_delivered_at: Option<Timestamp>,
    pub last_error: Option<Failure>,
    pub pauses: Trailing<Pauses>,
    /// Stored apart.
    #[serde(skip)]
    pub aside: Aside,
    #[serde(skip)]
    pub unreadable: Unreadable,
    /// Shared with the turns under way.
    #[serde(skip)]
    pub announced: Arc<Announced>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DeliveryState {
    Delivered,
    Pending,
    Withheld,
}

/// From `next` on, the lane's first `pending` alerts are to be sent, and the `withheld` after them not yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lane {
    pub next: Place,
    pub pending: u64,
    withheld: u64,
    /// The replay that `pending` already includes.
    replayed_through: AlertPosition,
    /// No pending alert was recorded before this.
    since: Timestamp,
    pub level: Level,
    pub attempt: Option<Attempt>,
}

/// A delivery that failed part-way. Trying the very same alerts again gives the same message IDs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub alerts: u64,
    pub messages_sent: usize,
}

impl Cursor {
    /// Takes in replays and new batches. Any node can do this to a copy, to learn the true backlog.
    pub async fn catch_up(&mut self, ledger: &Ledger, destination: &Destination) -> Result<()> {
        self.release(destination);
        let mut batches = ledger.alert_batches(self.scanned);
        while let Some(batch) = batches.try_next().await? {
            sections_of(&batch)?.iter().for_each(|section| self.admit(section, destination));
            self.scanned = batch.position;
        }
        Ok(())
    }

    pub fn release(&mut self, destination: &Destination) {
        for (key, lane) in self.lanes.iter_mut().filter(|(key, _)| key.historical) {
            let asked = destination.replayed_through(key.rule);
            if asked > lane.replayed_through {
                lane.pending += std::mem::take(&mut lane.withheld);
                lane.replayed_through = asked.max(self.scanned);
            }
        }
    }

    pub(super) fn admit(&mut self, section: &SectionRef, destination: &Destination) {
        let Some(key) = LaneKey::of(section, destination) else { return };
        let lane = self.lanes.entry(key).or_insert_with(|| Lane {
            next: section.place,
            pending: 0,
            withheld: 0,
            replayed_through: destination.replayed_through(key.rule),
            since: section.recorded_at,
            level: section.label.level,
            attempt: None,
        });
        if key.historical && section.place.batch > lane.replayed_through {
            lane.withheld += section.matches;
        } else {
            lane.pending += section.matches;
        }
    }

    /// Moves the lane past its first alerts, which end with a section that was recorded at `recorded_at`.
    pub fn advance(&mut self, key: LaneKey, past: Stretch, recorded_at: Timestamp) {
        let Some(lane) = self.lanes.get_mut(&key) else { return };
        lane.next = past.next_place();
        (lane.pending, lane.since, lane.attempt) = (lane.pending - past.alerts, recorded_at, None);
        if lane.pending + lane.withheld == 0 {
            self.lanes.remove(&key);
        }
    }

    /// As [`Self::advance`], but they stay pending.
    pub fn set_aside(&mut self, key: LaneKey, rejected: Stretch, recorded_at: Timestamp) {
        self.aside.add(key, rejected, self.delivered);
        self.advance(key, rejected, recorded_at);
    }

    /// Alerts that can be read again wait with those that were set aside.
    pub fn recover(&mut self, key: LaneKey, readable: Stretch) {
        self.aside.insert(key, readable, self.delivered);
        self.unreadable.remove(key, readable);
    }

    pub fn backlog(&self) -> u64 {
        self.lanes.values().map(|lane| lane.pending).chain(self.aside.stretches().map(|it| it.alerts)).sum()
    }

    pub fn withheld(&self) -> u64 {
        self.lanes.values().map(|lane| lane.withheld).sum()
    }

    pub fn waiting_since(&self) -> Option<Timestamp> {
        let lanes = self.lanes.values().filter(|lane| lane.pending > 0).map(|lane| lane.since);
        lanes.chain(self.aside.stretches().map(|it| it.since)).min()
    }

    /// It is delivered only if all of its alerts are.
    pub fn state_of(&self, section: &SectionRef, destination: &Destination) -> Option<DeliveryState> {
        self.state_of_entries(section, 0, section.matches.saturating_sub(1), destination)
    }

    pub fn state_of_entries(
        &self,
        section: &SectionRef,
        first: u64,
        last: u64,
        destination: &Destination,
    ) -> Option<DeliveryState> {
        let key = LaneKey::of(section, destination)?;
        let (first, last) = ((section.place, first), (section.place, last));
        if self.aside.holds(key, first, last) || self.unreadable.holds(key, first, last) {
            return Some(DeliveryState::Pending);
        }
        let lane = self.lanes.get(&key);
        let replayed =
            destination.replayed_through(key.rule).max(lane.map_or(0, |lane| lane.replayed_through));
        Some(if section.place.batch <= self.scanned && lane.is_none_or(|lane| section.place < lane.next) {
            DeliveryState::Delivered
        } else if key.historical && section.place.batch > replayed {
            DeliveryState::Withheld
        } else {
            DeliveryState::Pending
        })
    }
}
