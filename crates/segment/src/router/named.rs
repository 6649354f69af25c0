//! A router's answer: the plans that each of its members must be probed for.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::ObjectId;

use super::Router;

/// In place of a member, since format 5 fixes the shape of an answer. Only a wide router has it.
const DAMAGED_PARTS: usize = usize::MAX;

/// A member that is named for no plan holds no match.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Named {
    /// Those that the router cannot narrow.
    everywhere: Arc<[u32]>,
    by_member: BTreeMap<usize, Vec<u32>>,
}

/// Some places among the plans that were asked about. They can be read only in rising order, and are sent so.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<u32>", into = "Vec<u32>")]
pub struct NamedPlans {
    own: Vec<u32>,
    /// This may be a whole sweep's list, so a router's members share it.
    everywhere: Arc<[u32]>,
}

impl Named {
    pub(super) fn new(
        everywhere: Vec<u32>,
        mut by_member: BTreeMap<usize, Vec<u32>>,
        damaged_parts: Vec<u32>,
    ) -> Self {
        by_member.extend((!damaged_parts.is_empty()).then_some((DAMAGED_PARTS, damaged_parts)));
        Self { everywhere: everywhere.into(), by_member }
    }

    pub fn plans_of(&self, member: usize) -> NamedPlans {
        let own = self.by_member.get(&member).cloned().unwrap_or_default();
        NamedPlans { own, everywhere: self.everywhere.clone() }
    }

    /// Those that have any, rising. None if all do.
    pub fn members(&self) -> Option<impl Iterator<Item = usize>> {
        self.everywhere.is_empty().then(|| self.by_member.range(..DAMAGED_PARTS).map(|(member, _)| *member))
    }

    /// Of the router that was asked. Each plan that needed one of them is named for every member.
    pub fn damaged_objects(&self, router: &Router) -> Vec<ObjectId> {
        let parts = self.by_member.get(&DAMAGED_PARTS).into_iter().flatten();
        parts.filter_map(|&at| router.objects.get(at as usize).copied()).collect()
    }
}

impl NamedPlans {
    pub fn len(&self) -> usize {
        self.own.len() + self.everywhere.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn rising(&self) -> Vec<u32> {
        let mut all = [&self.own[..], &self.everywhere].concat();
        // This sort merges two rising runs in one pass.
        all.sort();
        all
    }

    /// Without what it shares.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.own[..])
    }
}

impl From<Vec<u32>> for NamedPlans {
    fn from(own: Vec<u32>) -> Self {
        Self { own, everywhere: Arc::default() }
    }
}

impl From<NamedPlans> for Vec<u32> {
    fn from(plans: NamedPlans) -> Self {
        plans.rising()
    }
}
