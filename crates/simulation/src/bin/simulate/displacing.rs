//! For a while the store shows an earlier head of the catalog, or another catalog's. Nodes must leave it alone.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::FutureExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use spoor_catalog::{Catalog, Member};
use spoor_model::Environment;
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_store::Store;

const HEAD: &str = "catalog/head";

pub struct Heads {
    pub early: Bytes,
    pub foreign: Bytes,
    /// While one of them is shown: that one, and the true one.
    shown: Option<(Bytes, Bytes)>,
}

impl Heads {
    pub async fn collect(bucket: &Store, environment: Environment) -> Result<Self> {
        let (early, other, services): (_, Store, _) =
            (read(bucket), Arc::new(InMemory::new()), Services::default());
        let transport = Network::default().join("stranger", services.clone());
        let me = Member::new("stranger", 2);
        Catalog::start(other.clone(), transport, &services, me, environment, Default::default())
            .await?
            .abort();
        Ok(Self { early, foreign: read(&other), shown: None })
    }

    pub fn is_displaced(&self) -> bool {
        self.shown.is_some()
    }

    pub fn show(&mut self, bucket: &Store, head: Bytes) {
        self.shown = Some((head.clone(), read(bucket)));
        write(bucket, head);
    }

    pub fn restore(&mut self, bucket: &Store) -> Result<()> {
        let Some((shown, own)) = self.shown.take() else { return Ok(()) };
        ensure!(read(bucket) == shown, "a node wrote to a catalog or a history that is not its own");
        write(bucket, own);
        Ok(())
    }
}

/// Memory answers at once, so no node's request comes between a read and a write.
fn read(bucket: &Store) -> Bytes {
    let read = async { bucket.get(&HEAD.into()).await?.bytes().await };
    read.now_or_never().and_then(Result::ok).expect("there is a head")
}

fn write(bucket: &Store, head: Bytes) {
    bucket
        .put(&HEAD.into(), head.into())
        .now_or_never()
        .and_then(Result::ok)
        .expect("memory takes every write");
}
