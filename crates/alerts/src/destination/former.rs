//! What is kept of a removed destination, so that its alerts still say whether it was sent them. Since format 6.

use serde::{Deserialize, Serialize};
use spoor_catalog::{RegisterUpdate, Snapshot};

use super::cursor::DeliveryState;
use super::registers::{self, cursor_register};
use super::{Destination, Stored};
use crate::batch::SectionRef;
use crate::error::Result;

/// Each has the settings without their secrets. Its last cursor lies where a present destination's would.
const PREFIX: &str = "former-destinations/";
/// Every listing reads them all.
const KEPT_MAX: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FormerDelivery {
    /// It was still waiting at the removal.
    Dropped,
    Delivered,
}

pub(crate) struct Former(Stored);

impl Former {
    /// The oldest first.
    pub fn all(snapshot: &Snapshot) -> Result<Vec<Self>> {
        let read = |name: &str| Stored::read(snapshot, name, &name[PREFIX.len()..]).transpose();
        snapshot.registers(PREFIX).filter_map(|(name, _)| read(name)).map(|it| it.map(Self)).collect()
    }

    pub fn name(&self) -> &str {
        &self.0.destination.name
    }

    pub fn state_of(&self, section: &SectionRef, entry: u64) -> Option<FormerDelivery> {
        let Stored { destination, cursor, .. } = &self.0;
        match cursor.state_of_entries(section, entry, entry, destination)? {
            _ if section.place.batch > cursor.scanned => None,
            DeliveryState::Delivered => Some(FormerDelivery::Delivered),
            DeliveryState::Pending => Some(FormerDelivery::Dropped),
            DeliveryState::Withheld => None,
        }
    }
}

/// To be committed with its removal. Its cursor must have caught up.
pub(super) fn keep(snapshot: &Snapshot, Stored { destination, cursor, .. }: &Stored) -> Vec<RegisterUpdate> {
    // No present destination's name has a `~`.
    let key = format!("{:016x}~{}", snapshot.seq(), destination.name);
    let settings = Destination { origin: String::new(), sealed: Vec::new(), ..destination.clone() };
    let mut updates = registers::write(snapshot, &key, None, cursor.history());
    updates.push(RegisterUpdate::set(format!("{PREFIX}{key}"), None, settings.to_bytes()));
    let excess = (snapshot.registers(PREFIX).count() + 1).saturating_sub(KEPT_MAX);
    for (name, register) in snapshot.registers(PREFIX).take(excess) {
        let key = &name[PREFIX.len()..];
        let cursor = snapshot.register(&cursor_register(key));
        updates.extend(cursor.into_iter().flat_map(|it| registers::delete(snapshot, key, it.version)));
        updates.push(RegisterUpdate::delete(name, register.version));
    }
    updates
}
