//! The routers that a snapshot's registers name, decoded, and which segments each answers for.

use std::sync::Arc;

use spoor_catalog::Snapshot;
use spoor_model::{SegmentId, Seq};
use spoor_segment::Router;

/// The routers of one snapshot. They hold for any other too, since segments never change.
#[derive(Default)]
pub struct Routers {
    /// The name and version of each register, even of one that holds only a draft.
    versions: Vec<(String, Seq)>,
    /// Each with its register's name and version, in order of name. Only damage and its mending change a version.
    all: Vec<((String, Seq), Arc<Router>)>,
    places: foldhash::HashMap<SegmentId, (usize, usize)>,
}

impl Routers {
    /// Decoding a year's routers takes longer than a hunt, so that is done only when they change.
    pub fn following(self: &Arc<Self>, snapshot: &Snapshot) -> Arc<Self> {
        let versions = snapshot.registers(Router::REGISTERS).map(|(name, register)| (name, register.version));
        if versions.eq(self.versions.iter().map(|(name, version)| (name.as_str(), *version))) {
            return self.clone();
        }
        Arc::new(self.updated(snapshot))
    }

    pub fn not_in(&self, other: &Self) -> impl Iterator<Item = &Arc<Router>> {
        self.all
            .iter()
            .filter(|((name, version), _)| other.named(name, *version).is_none())
            .map(|(_, router)| router)
    }

    /// A segment's router, and its position among that one's members.
    pub fn owner_of(&self, segment: SegmentId) -> Option<(&Arc<Router>, usize)> {
        self.places.get(&segment).map(|&(router, position)| (&self.all[router].1, position))
    }

    fn named(&self, name: &str, version: Seq) -> Option<&Arc<Router>> {
        let place =
            self.all.binary_search_by(|((known, its), _)| (known.as_str(), *its).cmp(&(name, version)));
        place.ok().map(|at| &self.all[at].1)
    }

    fn updated(&self, snapshot: &Snapshot) -> Self {
        let mut routers = Self::default();
        for (name, register) in snapshot.registers(Router::REGISTERS) {
            routers.versions.push((name.to_owned(), register.version));
            let decoded = self.named(name, register.version).cloned();
            let Some(router) =
                decoded.or_else(|| Router::decode(&register.value, &register.blobs).map(Arc::new))
            else {
                continue;
            };
            let number = routers.all.len();
            routers
                .places
                .extend(router.members.iter().enumerate().map(|(place, &id)| (id, (number, place))));
            routers.all.push(((name.to_owned(), register.version), router));
        }
        routers
    }
}
