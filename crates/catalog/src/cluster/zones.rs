//! Carries members' zones with heartbeats and their replies. A member's own bytes have no place for one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_net::NodeAddress;

use super::Member;

/// Since format 6.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Zones(BTreeMap<NodeAddress, String>);

impl Zones {
    pub fn of<'a>(members: impl IntoIterator<Item = &'a Member>) -> Self {
        Self(members.into_iter().filter_map(|it| Some((it.address.clone(), it.zone.clone()?))).collect())
    }

    pub fn member(&self, address: NodeAddress, cores: u32) -> Member {
        Member { zone: self.0.get(&address).cloned(), address, cores }
    }
}
