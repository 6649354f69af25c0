//! Cold storage: its setting, and what is due to move.
//!
//! Storage is most of a large index's bill, and a hunt reads very little of what is old. So what upkeep is done with
//! can lie in a class that is cheap to keep and dear to read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_catalog::{RegisterUpdate, Snapshot};
use spoor_model::{Environment, ObjectId, ObjectKind, Seq, Timestamp};
use spoor_store::{Refusal, StorageClass, StorageClasses, Store, check_moves, object_path};

pub use crate::class_records::ClassRecord;
use crate::class_records::SETTING;
pub use crate::holding::Holding;
use crate::policy::Candidate;
use crate::router_policy::routers_in;
use crate::{Config, policy};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Setting {
    // Off by default, because the prices are the user's: where hunts are many for the index's size, cold reads cost
    // more than the storage saves. At 30 TB a day it saves three fifths of the bill. Turn it on from a few TB a day.
    // See journal/cold-storage.md.
    /// With none, everything stays where it is.
    pub class: Option<String>,
    /// For prints, which no search reads and which so need not wait. With none, they go with their segment.
    pub prints_class: Option<String>,
    /// From when a segment was written.
    pub after_seconds: u64,
}

impl Default for Setting {
    fn default() -> Self {
        Self { class: None, prints_class: None, after_seconds: 7 * 86_400 }
    }
}

impl Setting {
    pub fn of(snapshot: &Snapshot) -> Self {
        snapshot.register(SETTING).and_then(|it| serde_json::from_slice(&it.value).ok()).unwrap_or_default()
    }

    pub fn update(&self, snapshot: &Snapshot) -> RegisterUpdate {
        let value = serde_json::to_vec(self).expect("it is plain data");
        RegisterUpdate::set(SETTING, snapshot.register(SETTING).map(|it| it.version), value)
    }

    /// Routing a segment reads its keys, once, so it waits for that for as long again.
    pub fn is_time(&self, age: Duration, is_routed: bool) -> bool {
        age.as_secs() >= self.after_seconds.saturating_mul(if is_routed { 1 } else { 2 })
    }
}

/// What decides whether a holding moves.
#[derive(Clone, Debug)]
pub struct Standing {
    pub record: Option<ClassRecord>,
    /// It is old enough, and upkeep will neither read nor replace it soon.
    pub is_finished: bool,
    pub expires_soon: bool,
    /// Since its record was written.
    pub has_new_objects: bool,
}

impl Standing {
    /// `classes` has the warmest first.
    pub fn is_due(&self, classes: &[StorageClass], wanted: StorageClass, now: Timestamp) -> bool {
        if self.record.as_ref().is_some_and(|it| it.is_moving) {
            return true;
        }
        let place = |name: &str| classes.iter().position(|it| it.name == name).unwrap_or(0);
        let own = self.record.as_ref().map_or(0, |it| place(&it.class));
        // The least time is charged whether it stays or not. So to leave early for cheaper storage only costs more,
        // while cheaper reads are a gain from the first day.
        let has_served = |it: &ClassRecord| distance(now, it.since) >= classes[own].least_time;
        match place(wanted.name).cmp(&own) {
            std::cmp::Ordering::Less => !self.expires_soon,
            std::cmp::Ordering::Equal => self.has_new_objects,
            std::cmp::Ordering::Greater => self.is_finished && self.record.as_ref().is_none_or(has_served),
        }
    }
}

/// A clock that was far ahead must not keep anything in a dear class until its time has come.
fn distance(now: Timestamp, then: Timestamp) -> Duration {
    now.since(then).max(then.since(now))
}

impl Config {
    /// The class of this name, or why there is none.
    pub fn storage_class(&self, name: &str) -> Result<(&dyn StorageClasses, StorageClass), String> {
        let classes =
            self.storage_classes.as_deref().ok_or("an index in a directory has no storage classes")?;
        let known = classes.all().iter().find(|known| known.name == name);
        let names = || Vec::from_iter(classes.all().iter().map(|it| it.name)).join(", ");
        let refusal = || format!("the storage classes that this index can use are {}", names());
        Ok((classes, *known.ok_or_else(refusal)?))
    }

    /// Moves a scratch object. That is named like a segment's, so the collector finds it if it is left.
    pub async fn try_storage_class(
        &self,
        store: &Store,
        environment: &Environment,
        now: Seq,
        name: &str,
    ) -> object_store::Result<()> {
        let (classes, class) = self.storage_class(name).map_err(Refusal::lasting)?;
        let scratch = object_path(&ObjectId::new(environment, now).key(ObjectKind::Segment));
        check_moves(store, classes, &scratch, class.name).await
    }

    /// What is not in the storage class in which the setting wants it, with that class.
    pub fn due_to_move(&self, snapshot: &Snapshot, now: Timestamp) -> Vec<(Holding, &'static str)> {
        let setting = Setting::of(snapshot);
        let Some(Ok((classes, wanted))) = setting.class.as_deref().map(|name| self.storage_class(name))
        else {
            return Vec::new();
        };
        let for_prints =
            setting.prints_class.as_deref().and_then(|name| Some(self.storage_class(name).ok()?.1));
        let mut due = Vec::new();
        let mut consider = |holding: Holding, wanted: StorageClass, is_finished, expires_soon| {
            let record = holding.record(snapshot);
            let has_new_objects = record.as_ref().is_some_and(|it| it.fingerprint != holding.fingerprint());
            let standing = Standing { record, is_finished, expires_soon, has_new_objects };
            due.extend(standing.is_due(classes.all(), wanted, now).then_some((holding, wanted.name)));
        };
        let bounds = policy::Bounds::in_snapshot(snapshot);
        let retained_from = |source| bounds.of(source);
        let mut routers = routers_in(snapshot);
        routers.retain(|router| router.is_wide());
        let routed = BTreeSet::from_iter(routers.iter().flat_map(|router| router.members.iter().copied()));
        let mut candidates = BTreeMap::new();
        for segment in snapshot.segments().filter(|segment| segment.damaged.is_none()) {
            let candidate = Candidate::of(segment, snapshot);
            let (is_left, expires_soon) = (
                self.policy.leaves_alone(&candidate, retained_from, now),
                candidate.expires_soon(retained_from),
            );
            let is_old = setting.is_time(distance(now, segment.added_at), routed.contains(&segment.meta.id));
            consider(Holding::Segment(segment.meta.clone()), wanted, is_left && is_old, expires_soon);
            let prints = Holding::Prints(segment.meta.clone());
            consider(
                prints,
                for_prints.unwrap_or(wanted),
                is_left && (is_old || for_prints.is_some()),
                expires_soon,
            );
            candidates.insert(segment.meta.id, candidate);
        }
        let live = routers.iter().map(|it| it.members.iter().filter_map(|id| candidates.get(id).copied()));
        let live = Vec::from_iter(live.map(Vec::from_iter));
        let estate_bytes = candidates.values().map(|it| it.meta.log_bytes).sum();
        let sizes = routers.iter().zip(&live).map(|(router, members)| {
            (router.log_bytes, members.iter().map(|it| it.meta.time.to).min().unwrap_or(Timestamp::MIN))
        });
        let grown = self.routers.have_stopped_growing(&Vec::from_iter(sizes), estate_bytes);
        for ((router, members), has_grown) in routers.into_iter().zip(live).zip(grown) {
            let is_old = members.iter().all(|it| setting.is_time(distance(now, it.added_at), true));
            let expires_soon = members.iter().all(|it| it.expires_soon(retained_from));
            consider(Holding::Router(router), wanted, has_grown && is_old && !expires_soon, expires_soon);
        }
        due
    }
}
