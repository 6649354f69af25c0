//! What an operator may do to the index area beside a running cluster.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStoreExt, PutMode, UpdateVersion};
use spoor_catalog::{Catalog, Member};
use spoor_model::Environment;
use spoor_net::Services;
use spoor_simulation::Link;
use spoor_store::Store;
use tokio::time::sleep;

use crate::world::World;

const LOOKS: u32 = 20;
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Copies the head in place, which gives the same bytes a new tag.
pub async fn touch_head(world: &World) -> Result<()> {
    let path = "catalog/head".into();
    let head = world.bucket.get(&path).await?;
    let unchanged = PutMode::Update(UpdateVersion { e_tag: head.meta.e_tag.clone(), version: None });
    // It loses if a leader has written meanwhile.
    let _ = world.bucket.put_opts(&path, head.bytes().await?.into(), unchanged.into()).await;
    Ok(())
}

/// Starts a node on a copy of the catalog. It must stay out of the cluster.
pub async fn drill(world: &World, environment: Environment) -> Result<()> {
    let copy: Store = Arc::new(InMemory::new());
    for object in world.bucket.list(Some(&"catalog".into())).try_collect::<Vec<_>>().await? {
        if let Ok(original) = world.bucket.get(&object.location).await {
            copy.put(&object.location, original.bytes().await?.into()).await?;
        }
    }
    let (address, services) = (format!("drill{}", environment.random()), Services::default());
    let (transport, me) = (world.network.join(&address, services.clone()), Member::new(address.clone(), 2));
    let store = Arc::new(Link::new(copy, Arc::default(), environment.random()));
    // The index may have been upgraded.
    let config =
        spoor_catalog::Config { latest_format: spoor_catalog::latest_format() + 1, ..Default::default() };
    let _catalog = Catalog::start(store, transport, &services, me, environment, config).await?;
    for _ in 0..LOOKS {
        sleep(LOOK_EVERY).await;
        for node in world.alive().iter().filter_map(|machine| machine.node.borrow().clone()) {
            let is_listed = node.catalog.members().iter().any(|member| member.address == address);
            ensure!(
                !is_listed && node.catalog.leader() != Some(address.clone()),
                "a node on a copy of the index joined"
            );
        }
    }
    world.network.leave(&address);
    Ok(())
}
