//! The routers that a snapshot's registers name, decoded, and which segments each answers for.

use std::sync::Arc;

use spoor_catalog::Snapshot;
use spoor_model::{SegmentId, Seq};
use spoor_segment::Router;

/// The routers of one snapshot. They hold for any other too, since segments never change.
#[derive(Default)]
pub struct Routers {
    /// Each with its register's name and version, in order of name.
    all: Vec<(String, Seq, Arc<Router>)>,
    places: foldhash::HashMap<SegmentId, (usize, usize)>,
}

impl Routers {
    /// Decoding a year's routers takes longer than a hunt, so that is done only when they change.
    pub fn following(self: &Arc<Self>, snapshot: &Snapshot) -> Arc<Self> {
        let versions = snapshot.registers(Router::REGISTERS).map(|(name, register)| (name, register.version));
        if versions.eq(self.all.iter().map(|(name, version, _)| (name.as_str(), *version))) {
            return self.clone();
        }
        Arc::new(self.updated(snapshot))
    }

    pub fn not_in(&self, other: &Self) -> impl Iterator<Item = &Arc<Router>> {
        self.all.iter().filter(|(name, ..)| other.named(name).is_none()).map(|(.., router)| router)
    }

    /// A segment's router, and its position among that one's members.
    pub fn owner_of(&self, segment: SegmentId) -> Option<(&Arc<Router>, usize)> {
        self.places.get(&segment).map(|&(router, position)| (&self.all[router].2, position))
    }

    fn named(&self, name: &str) -> Option<&Arc<Router>> {
        self.all.binary_search_by(|(known, ..)| known.as_str().cmp(name)).ok().map(|at| &self.all[at].2)
    }

    fn updated(&self, snapshot: &Snapshot) -> Self {
        let mut routers = Self::default();
        for (name, register) in snapshot.registers(Router::REGISTERS) {
            let decoded = self.named(name).cloned();
            let Some(router) =
                decoded.or_else(|| Router::decode(&register.value, &register.blobs).map(Arc::new))
            else {
                continue;
            };
            let number = routers.all.len();
            routers
                .places
                .extend(router.members.iter().enumerate().map(|(place, &id)| (id, (number, place))));
            routers.all.push((name.to_owned(), register.version, router));
        }
        routers
    }
}
