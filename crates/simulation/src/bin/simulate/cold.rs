//! Storage classes for the simulated bucket, and the check that old segments, and nothing else, end up in the cold one.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use futures::TryStreamExt;
use object_store::{Attribute, Attributes, ObjectStoreExt};
use spoor_catalog::{Command, Snapshot};
use spoor_model::ObjectKind;
use spoor_store::{Path, StorageClasses, Store};
use spoor_upkeep::Config;
use spoor_upkeep::cold_storage::{Setting, class_of};

use crate::world::{Node, World};

const NAMES: [&str; 2] = ["hot", "cold"];
/// A few files.
const FINAL_BYTES: u64 = 1_500;

/// A move is a read and a later write, so it can meet a deletion at its worst, and bring the object back.
#[derive(Debug)]
struct Classes(Store);

#[async_trait]
impl StorageClasses for Classes {
    fn names(&self) -> &'static [&'static str] {
        &NAMES
    }

    async fn class_of(&self, path: &Path) -> object_store::Result<String> {
        let reply = self.0.get(path).await?;
        Ok(reply.attributes.get(&Attribute::StorageClass).map_or(NAMES[0], |class| class).into())
    }

    async fn request_move(&self, path: &Path, class: &'static str) -> object_store::Result<()> {
        let bytes = self.0.get(path).await?.bytes().await?;
        let attributes = Attributes::from_iter([(Attribute::StorageClass, class)]);
        self.0.put_opts(path, bytes.into(), attributes.into()).await.map(drop)
    }
}

pub fn configure(mut config: Config, store: Store) -> Config {
    config.policy.tier_bytes.fill(FINAL_BYTES);
    Config { storage_classes: Some(Arc::new(Classes(store))), ..config }
}

pub async fn turn_on(node: &Node) -> Result<()> {
    let setting = Setting { class: Some(NAMES[1].into()), after_seconds: 3 };
    let registers = vec![setting.update(&node.catalog.latest())];
    node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
    Ok(())
}

pub async fn check(world: &World, snapshot: &Snapshot) -> Result<()> {
    let mut recorded = BTreeSet::new();
    for meta in snapshot.segments().map(|segment| &segment.meta) {
        if class_of(snapshot, meta.id).is_some() {
            recorded.extend(meta.objects.iter().map(|id| Path::from(id.key(ObjectKind::Segment))));
        } else {
            ensure!(
                meta.log_bytes < FINAL_BYTES || meta.holds_strays(),
                "the final segment {} is not cold",
                meta.id
            );
        }
    }
    let (classes, mut cold) = (Classes(world.bucket.clone()), BTreeSet::new());
    for object in world.bucket.list(None).try_collect::<Vec<_>>().await? {
        if classes.class_of(&object.location).await? != NAMES[0] {
            cold.insert(object.location);
        }
    }
    ensure!(cold == recorded, "{} objects are cold, and {} are recorded so", cold.len(), recorded.len());
    cold.iter().for_each(|object| world.note("cold objects", object));
    Ok(())
}
