//! Cold storage: its setting, the record of which segments have moved, and which are due.
//!
//! Storage is most of a large index's bill, and a hunt reads an old segment only where a router names it. So old
//! segments can lie in a class that is cheap to keep and dear to read, while routers stay in the usual one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_catalog::{RegisterUpdate, Segment, Snapshot};
use spoor_model::{Environment, ObjectId, ObjectKind, SegmentMeta, Seq, Timestamp};
use spoor_store::{Refusal, StorageClasses, Store, check_moves, object_path};

use crate::class_records::SETTING;
pub use crate::class_records::class_of;
use crate::router_policy::routers_in;
use crate::{Config, policy};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Setting {
    // Off by default, because the prices are the user's: where hunts are many for the index's size, cold reads cost
    // more than the storage saves. At 30 TB a day it saves over a third of the bill. Turn it on from a few TB a day.
    // See journal/cold-storage.md.
    /// With none, each segment stays where it is.
    pub class: Option<String>,
    /// From when a segment was written.
    pub after_seconds: u64,
}

impl Default for Setting {
    fn default() -> Self {
        Self { class: None, after_seconds: 30 * 86_400 }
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

    /// Building a segment's final router reads two fifths of it, so it waits for that for as long again.
    pub fn is_time(&self, age: Duration, has_final_router: bool) -> bool {
        age.as_secs() >= self.after_seconds.saturating_mul(if has_final_router { 1 } else { 2 })
    }
}

impl Config {
    /// The class of this name, or why there is none.
    pub fn storage_class(&self, name: &str) -> Result<(&dyn StorageClasses, &'static str), String> {
        let classes =
            self.storage_classes.as_deref().ok_or("an index in a directory has no storage classes")?;
        let known = classes.names().iter().find(|known| **known == name);
        let refusal =
            || format!("the storage classes that this index can use are {}", classes.names().join(", "));
        Ok((classes, known.ok_or_else(refusal)?))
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
        check_moves(store, classes, &scratch, class).await
    }

    /// The segments that are not in the storage class in which the setting wants them.
    pub fn due_to_move(&self, snapshot: &Snapshot, now: Timestamp) -> Vec<Arc<SegmentMeta>> {
        let setting = Setting::of(snapshot);
        let Some(Ok((classes, wanted))) = setting.class.as_deref().map(|name| self.storage_class(name))
        else {
            return Vec::new();
        };
        let mut routers = routers_in(snapshot);
        routers.retain(|router| self.routers.is_final(router.log_bytes, router.members.len()));
        let finally_routed = BTreeSet::from_iter(routers.iter().flat_map(|router| &router.members));
        let retained_from = |source| policy::retained_from(snapshot, source);
        let is_due = |segment: &&Segment| match class_of(snapshot, segment.meta.id) {
            Some(class) => class != wanted,
            None => {
                // A clock that was far ahead must not keep a segment in the dear class until its time has come.
                let age = now.since(segment.added_at).max(segment.added_at.since(now));
                wanted != classes.names()[0]
                    && setting.is_time(age, finally_routed.contains(&segment.meta.id))
                    && self.policy.leaves_alone(&policy::Candidate::of(segment, snapshot), retained_from, now)
            }
        };
        let sound = snapshot.segments().filter(|segment| segment.damaged.is_none());
        sound.filter(is_due).map(|segment| segment.meta.clone()).collect()
    }
}
