//! One node's handle on the catalog.
#![allow(unused_variables, clippy::todo)]

use std::ops::Bound;
use std::sync::Arc;

use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use spoor_model::{Environment, ObjectId, ObjectKind, Seq, SourceId};
use spoor_net::{NodeAddress, Services, Transport};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;

use crate::{
    AlertPosition, CatalogError, Command, CommitError, Committed, Config, FileEntry, RecordedBatch, Snapshot,
};

type Store = Arc<dyn object_store::ObjectStore>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    pub address: NodeAddress,
    pub cores: u32,
}

/// Keeps the collector from the objects of a snapshot until it is dropped.
pub struct Pin {}

#[derive(Clone)]
pub struct Catalog {}

impl Catalog {
    /// Opens the catalog under `catalog/` in the index area, creating it if the area is empty.
    /// Other nodes must already be able to reach `services` at `me.address`.
    pub async fn start(
        store: Store,
        transport: Arc<dyn Transport>,
        services: &Services,
        me: Member,
        environment: Environment,
        config: Config,
    ) -> Result<Self, CatalogError> {
        todo!()
    }

    /// No I/O, and so possibly stale. It holds every commit that `commit` returned on this node.
    pub fn latest(&self) -> Arc<Snapshot> {
        todo!()
    }

    /// Holds every commit that was acknowledged, on any node, before this call. Needs no leader.
    pub async fn confirmed(&self) -> Result<Arc<Snapshot>, CatalogError> {
        todo!()
    }

    /// Follows [`Self::latest`].
    pub fn changes(&self) -> watch::Receiver<Arc<Snapshot>> {
        todo!()
    }

    /// The segments and hidden files as of `seq`, which any node may have handed out; sources and
    /// registers are as they are now. `None` once the collector has moved past it.
    pub async fn at(&self, seq: Seq) -> Result<Option<Arc<Snapshot>>, CatalogError> {
        todo!()
    }

    /// Costs no round trip. It lapses if the leader hears nothing of this node for `Config::pin_lease`.
    pub fn pin(&self, snapshot: &Snapshot) -> Pin {
        todo!()
    }

    /// No node uses a snapshot before this, so it is a safe `Command::Forget { through }`.
    /// `None` while the leader is out of reach, or too new to know.
    pub async fn oldest_pin(&self) -> Option<Seq> {
        todo!()
    }

    /// Takes effect at most once, however often it has to be sent. On success and on refusal alike,
    /// [`Self::latest`] has caught up with the answer.
    pub async fn commit(&self, command: Command) -> Result<Committed, CommitError> {
        todo!()
    }

    /// The ledger as of [`Self::latest`], with no I/O.
    pub fn ledger(&self) -> Ledger {
        todo!()
    }

    /// The ledger as of [`Self::confirmed`].
    pub async fn confirmed_ledger(&self) -> Result<Ledger, CatalogError> {
        todo!()
    }

    pub fn me(&self) -> &Member {
        todo!()
    }

    /// In order of address. While there is no leader, the last list known.
    pub fn members(&self) -> Arc<[Member]> {
        todo!()
    }

    /// Follows [`Self::members`].
    pub fn member_changes(&self) -> watch::Receiver<Arc<[Member]>> {
        todo!()
    }

    /// Whether this node has ever heard of another.
    pub fn has_peers(&self) -> bool {
        todo!()
    }

    /// The node that the newest head known names. It may be dead.
    pub fn leader(&self) -> Option<NodeAddress> {
        todo!()
    }

    /// Follows [`Self::leader`].
    pub fn leader_changes(&self) -> watch::Receiver<Option<NodeAddress>> {
        todo!()
    }

    pub fn is_leader(&self) -> bool {
        todo!()
    }

    /// The member that should run a duty that one node is enough for.
    pub fn owner(&self, duty: &str) -> Option<NodeAddress> {
        todo!()
    }

    /// Whether this node should run the duty. For a moment two nodes may think so, or none, so this
    /// saves work and guarantees nothing.
    pub fn owns(&self, duty: &str) -> bool {
        todo!()
    }

    /// Leaves the member list and hands on the leadership, if there is anyone to take it. The node can
    /// still read, pin and commit while it drains.
    pub async fn leave(&self) {
        todo!()
    }

    /// Gives up the leadership, so that the next node need not wait, and stops.
    pub async fn shut_down(&self) {
        todo!()
    }

    /// Stops every task at once, as a crash would.
    pub fn abort(&self) {
        todo!()
    }
}

/// The files and alert batches that the catalog has recorded. Reads see at least [`Self::snapshot`]'s
/// commits; one that outlasts a compaction moves on to a newer ledger.
#[derive(Clone)]
pub struct Ledger {}

impl Ledger {
    pub fn snapshot(&self) -> &Arc<Snapshot> {
        todo!()
    }

    pub async fn file(&self, source: SourceId, key: &str) -> Result<Option<FileEntry>, CatalogError> {
        todo!()
    }

    /// In byte order of key, as S3 lists.
    pub fn files(
        &self,
        source: SourceId,
        keys: (Bound<&str>, Bound<&str>),
    ) -> BoxStream<'static, Result<FileEntry, CatalogError>> {
        todo!()
    }

    /// Reads only the failed files, however many others there are.
    pub fn failed_files(&self, source: SourceId) -> BoxStream<'static, Result<FileEntry, CatalogError>> {
        todo!()
    }

    /// In commit order, up to the snapshot's [`Snapshot::alert_position`].
    pub fn alert_batches(
        &self,
        after: AlertPosition,
    ) -> BoxStream<'static, Result<RecordedBatch, CatalogError>> {
        todo!()
    }

    /// Those of `candidates` that the catalog does not name, live or retired, and never can, because
    /// they were born before the upload fence. The answer is safe however stale this ledger is.
    pub async fn orphans(
        &self,
        kind: ObjectKind,
        candidates: &[ObjectId],
    ) -> Result<Vec<ObjectId>, CatalogError> {
        todo!()
    }
}

/// Writes the whole catalog as one stream, and returns the commit that it holds. Needs no node.
pub async fn export(store: Store, output: impl AsyncWrite + Unpin) -> Result<Seq, CatalogError> {
    todo!()
}

/// Makes a catalog from an export, in an index area that has none.
pub async fn import(
    store: Store,
    environment: &Environment,
    input: impl AsyncRead + Unpin,
) -> Result<Seq, CatalogError> {
    todo!()
}
