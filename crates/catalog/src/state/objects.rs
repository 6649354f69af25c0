//! Which objects a snapshot names, and how a restore or an import fits it to those that are left.

use std::collections::BTreeSet;

use bytes::Bytes;
use spoor_model::{Environment, ObjectId, ObjectKind, Seq};

use super::snapshot::{AlertPosition, Register, Segment, Snapshot};
use crate::codec;

/// The register that an import or a restore leaves if it found objects that it does not know.
const SPARED: &str = "import/spared";
/// The register of [`Snapshot::forks`].
const FORKS: &str = "forks";
/// Routers are large, and are built again if they are lost. No other register is taken to be derived.
const ROUTER_REGISTERS: &str = "router/";

impl Snapshot {
    /// The ledger, and not the snapshot, names alerts.
    pub fn live_objects(&self, kind: ObjectKind) -> BTreeSet<ObjectId> {
        match kind {
            ObjectKind::Segment => self.segments().flat_map(|it| &it.meta.objects).copied().collect(),
            ObjectKind::Blob => self.registers.values().flat_map(|it| &it.blobs).copied().collect(),
            ObjectKind::Alerts => BTreeSet::new(),
        }
    }

    /// Those that cannot be made again.
    pub fn vital_blobs(&self) -> BTreeSet<ObjectId> {
        self.blobs_outside(&[ROUTER_REGISTERS, Self::JOBS])
    }

    /// Those that a restored index can use.
    pub fn lasting_blobs(&self) -> BTreeSet<ObjectId> {
        self.blobs_outside(&[Self::JOBS])
    }

    fn blobs_outside(&self, prefixes: &[&str]) -> BTreeSet<ObjectId> {
        let others = self.registers("").filter(|(name, _)| !prefixes.iter().any(|it| name.starts_with(it)));
        others.flat_map(|(_, register)| register.blobs.iter().copied()).collect()
    }

    /// Whether an object that nothing names must be kept all the same.
    pub(crate) fn spares(&self, object: ObjectId) -> bool {
        let last_born = self.register(SPARED).and_then(|it| codec::decode(&it.value).ok());
        Some(object.born) <= last_born
    }

    pub(crate) fn spare_orphans(&mut self, last_born: Seq) {
        if !self.spares(ObjectId { born: last_born, random: 0 }) {
            self.set_register(SPARED, codec::encode(&last_born));
        }
    }

    pub(crate) fn spare_no_orphans(&mut self) {
        self.drop_register(SPARED);
    }

    pub(crate) fn set_register(&mut self, name: &str, value: Bytes) {
        self.put_register(name.into(), Register { version: self.seq, value, blobs: Vec::new() });
    }

    pub(crate) fn remove_register(&mut self, name: &str) {
        self.drop_register(name);
    }

    /// The restores that led here, oldest first. Each has a random number, and the last batch of alerts before
    /// it. Later positions, and commits, may also have been used by the history that was lost.
    pub fn forks(&self) -> Vec<(u32, AlertPosition)> {
        self.register(FORKS).and_then(|it| codec::decode(&it.value).ok()).unwrap_or_default()
    }

    pub(crate) fn note_fork(&mut self, environment: &Environment) {
        let forks = [self.forks(), vec![(environment.random() as u32, self.alert_position())]].concat();
        self.set_register(FORKS, codec::encode(&forks));
    }

    fn segments_lacking(&self, is_stored: impl Fn(&ObjectId) -> bool) -> Vec<Segment> {
        self.segments().filter(|segment| !segment.meta.objects.iter().all(&is_stored)).cloned().collect()
    }

    /// They can still be put back.
    pub(crate) fn mark_damaged_unless(&mut self, is_stored: impl Fn(&ObjectId) -> bool, cause: &str) {
        for segment in self.segments_lacking(is_stored) {
            self.segments.insert_mut(segment.meta.id, Segment { damaged: Some(cause.into()), ..segment });
        }
    }

    /// Has the segments, or the routers, that lack an object made again.
    pub(crate) fn give_up_unless(&mut self, kind: ObjectKind, is_stored: impl Fn(&ObjectId) -> bool) {
        if kind == ObjectKind::Blob {
            let broken = self.registers(ROUTER_REGISTERS).filter(|(_, it)| !it.blobs.iter().all(&is_stored));
            let names = Vec::from_iter(broken.map(|(name, _)| name.to_owned()));
            return names.iter().for_each(|name| self.drop_register(name));
        }
        for segment in self.segments_lacking(is_stored) {
            let (meta, damaged) = (segment.meta_once_lost().into(), Some(Segment::LOST.into()));
            let lost = Segment { meta, damaged, hidden: Vec::new(), hidden_since: Vec::new(), ..segment };
            self.segments.insert_mut(lost.meta.id, lost);
        }
    }

    pub(crate) fn forget_retired(&mut self) {
        (self.retired, self.forgotten_through) = (Default::default(), self.seq);
    }
}
