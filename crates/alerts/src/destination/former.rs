//! What is kept of a removed destination, so that its alerts still say whether it was sent them. Since format 6.

use serde::{Deserialize, Serialize};
use spoor_catalog::{RegisterUpdate, Snapshot};

use super::aside::{Mark, Stretch};
use super::lane_key::LaneKey;
use super::{Destination, Stored};
use crate::batch::{Place, SectionRef};
use crate::error::Result;
use crate::stored::{decode, encode};

const PREFIX: &str = "former-destinations/";
/// Every node holds them all, and every listing reads them.
const KEPT_MAX: usize = 100;
const UNSENT_MAX: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FormerDelivery {
    /// It was still waiting at the removal.
    Dropped,
    Delivered,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FormerDestination {
    /// Nothing is said of the alerts from here on.
    end: Mark,
    /// The first and the last of each run of a lane's alerts that were waiting.
    unsent: Vec<(Mark, Mark, LaneKey)>,
    /// Without its secrets.
    settings: Destination,
}

impl FormerDestination {
    fn of(Stored { destination, cursor, .. }: &Stored) -> Self {
        let end = (Place { batch: cursor.scanned + 1, section: 0 }, 0);
        let lanes = cursor.lanes.iter().filter(|(_, lane)| lane.pending > 0);
        let run = |(key, stretch): (LaneKey, Stretch)| (stretch.from, stretch.last, key);
        let aside = cursor.aside.0.iter().flat_map(|(key, all)| all.iter().map(|it| (*key, it.stretch)));
        let mut unsent = Vec::from_iter(lanes.map(|(key, lane)| ((lane.next, 0), end, *key)));
        unsent.extend(aside.chain(cursor.unreadable.stretches()).map(run));
        unsent.sort_unstable();
        let end = unsent.get(UNSENT_MAX).map_or(end, |(first, ..)| *first);
        unsent.truncate(UNSENT_MAX);
        Self {
            end,
            unsent,
            settings: Destination { origin: String::new(), sealed: Vec::new(), ..destination.clone() },
        }
    }

    /// The oldest first.
    pub fn all(snapshot: &Snapshot) -> Result<Vec<Self>> {
        snapshot.registers(PREFIX).map(|(_, register)| decode(&register.value)).collect()
    }

    pub fn name(&self) -> &str {
        &self.settings.name
    }

    pub fn state_of(&self, section: &SectionRef, entry: u64) -> Option<FormerDelivery> {
        let (key, mark) = (LaneKey::of(section, &self.settings)?, (section.place, entry));
        let was_withheld = key.historical && section.place.batch > self.settings.replayed_through(key.rule);
        let waited =
            self.unsent.iter().any(|(first, last, lane)| *lane == key && (first..=last).contains(&&mark));
        (mark < self.end && !was_withheld).then_some(if waited {
            FormerDelivery::Dropped
        } else {
            FormerDelivery::Delivered
        })
    }
}

/// To be committed with its removal. Its cursor must have caught up.
pub(super) fn keep(snapshot: &Snapshot, removed: &Stored) -> Vec<RegisterUpdate> {
    let name = format!("{PREFIX}{:016x}-{}", snapshot.seq(), removed.destination.name);
    let excess = (snapshot.registers(PREFIX).count() + 1).saturating_sub(KEPT_MAX);
    let oldest =
        snapshot.registers(PREFIX).take(excess).map(|(name, it)| RegisterUpdate::delete(name, it.version));
    oldest.chain([RegisterUpdate::set(name, None, encode(&FormerDestination::of(removed)))]).collect()
}
