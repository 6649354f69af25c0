//! Storage classes for the simulated bucket, and the check that old segments and routers, and nothing else, end up in the cold one.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use futures::TryStreamExt;
use object_store::{Attribute, Attributes, ObjectStoreExt};
use spoor_catalog::{Command, Snapshot};
use spoor_store::{Path, StorageClass, StorageClasses, Store};
use spoor_upkeep::Config;
use spoor_upkeep::cold_storage::{Holding, Setting};

use crate::world::{Node, World};

const ALL: [StorageClass; 2] = [StorageClass::new("hot", 0), StorageClass::new("cold", 30)];
/// A few files.
const FINAL_BYTES: u64 = 1_500;

/// A move is a read and a later write, so it can meet a deletion at its worst, and bring the object back.
#[derive(Debug)]
struct Classes(Store);

#[async_trait]
impl StorageClasses for Classes {
    fn all(&self) -> &'static [StorageClass] {
        &ALL
    }

    async fn class_of(&self, path: &Path) -> object_store::Result<String> {
        let reply = self.0.get(path).await?;
        Ok(reply.attributes.get(&Attribute::StorageClass).map_or(ALL[0].name, |class| class).into())
    }

    async fn request_move(&self, path: &Path, class: &'static str) -> object_store::Result<()> {
        let bytes = self.0.get(path).await?.bytes().await?;
        let attributes = Attributes::from_iter([(Attribute::StorageClass, class)]);
        self.0.put_opts(path, bytes.into(), attributes.into()).await.map(drop)
    }
}

pub fn configure(mut config: Config, store: Store) -> Config {
    config.policy.tier_bytes.fill(FINAL_BYTES);
    // So that merges set prints apart.
    config.merge_task_bytes = 1 << 10;
    (config.routers.least_bytes, config.routers.full_bytes) = (FINAL_BYTES, 4 * FINAL_BYTES);
    Config { storage_classes: Some(Arc::new(Classes(store))), ..config }
}

pub async fn turn_on(node: &Node) -> Result<()> {
    let setting = Setting { class: Some(ALL[1].name.into()), prints_class: None, after_seconds: 3 };
    let registers = vec![setting.update(&node.catalog.latest())];
    node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
    Ok(())
}

pub async fn check(world: &World, snapshot: &Snapshot) -> Result<()> {
    let mut recorded = BTreeSet::new();
    for holding in Holding::all_in(snapshot) {
        match (&holding, holding.record(snapshot)) {
            (_, Some(record)) => {
                if record.bytes > 0 {
                    world.note(kind_of(&holding), record.bytes);
                }
                recorded.extend(holding.paths());
            }
            (Holding::Segment(meta) | Holding::Prints(meta), None) => {
                let is_final = meta.log_bytes >= FINAL_BYTES && !meta.holds_strays();
                ensure!(!is_final, "the final segment {} is not cold", meta.id);
            }
            (_, None) => {}
        }
    }
    let (classes, mut cold) = (Classes(world.bucket.clone()), BTreeSet::new());
    for object in world.bucket.list(None).try_collect::<Vec<_>>().await? {
        if classes.class_of(&object.location).await? != ALL[0].name {
            cold.insert(object.location);
        }
    }
    ensure!(cold == recorded, "{} objects are cold, and {} are recorded so", cold.len(), recorded.len());
    Ok(())
}

fn kind_of(holding: &Holding) -> &'static str {
    match holding {
        Holding::Segment(_) => "cold segments",
        Holding::Prints(_) => "cold prints",
        Holding::Router(_) => "cold routers",
    }
}
