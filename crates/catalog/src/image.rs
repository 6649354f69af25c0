//! The catalog as a backup holds it: one version of the head, and the immutable objects that it names.
//!
//! Two images of one catalog share all objects that were not written between them. That is what makes a backup of a
//! ledger of billions of rows incremental.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use spoor_model::{Environment, ObjectId, ObjectKind, Seq};
use spoor_store::{Path, Store};

use crate::log::{Bucket, Head, Layout, Leadership, Name, RunRef, StoredHead, Swap};
use crate::replica::Replica;
use crate::runs::RunWriter;
use crate::state::State;
use crate::state::rows::{self, Row};
use crate::{AlertPosition, CatalogError, Config, FIFTH, FileEntry, Ledger, RecordedBatch, Snapshot, codec};

/// Marks a folder as a backup, as the head marks an index.
pub const BACKUP_MANIFEST: &str = "spoor-backup.json";
const CACHE_BYTES: usize = 64 << 20;

#[derive(Clone, Debug)]
pub struct Image(Head);

impl Image {
    pub fn of(ledger: &Ledger) -> Self {
        Self(ledger.view().head.as_stored())
    }

    pub fn encode(&self) -> Bytes {
        codec::seal(&self.0)
    }

    pub fn decode(sealed: &[u8]) -> Result<Self, CatalogError> {
        codec::decode_grown(&codec::unpack(sealed)?).map(Self)
    }

    /// No other version of any catalog's head has it.
    pub fn id(&self) -> u64 {
        self.0.nonce
    }

    pub fn seq(&self) -> Seq {
        self.0.seq
    }

    pub fn format(&self) -> u16 {
        self.0.format
    }

    /// Of any history of it.
    pub fn is_of_same_catalog(&self, other: &Self) -> bool {
        self.0.identity == other.0.identity
    }

    /// Whether that is this version, or one that led to it.
    pub fn descends_from(&self, earlier: &Self) -> bool {
        self.0.descends_from(&earlier.0) && self.seq() >= earlier.seq()
    }

    /// Those that the leader will replace soonest come first.
    pub fn objects(&self) -> Vec<Path> {
        Bucket::paths_of(&self.0.layout)
    }

    /// Reads the catalog from a store that has its objects, and needs no head there. `latest_format` is the reader's.
    pub async fn open(&self, store: Store, latest_format: u16) -> Result<Ledger, CatalogError> {
        let stored = StoredHead { head: self.0.clone(), etag: "\"image\"".into() };
        let replica = Replica::load(bucket_knowing(store, latest_format), CACHE_BYTES, Some(stored)).await?;
        Ok(Ledger::new(replica.clone(), replica.view()))
    }

    /// Reads all its objects there.
    pub async fn check(&self, store: Store, latest_format: u16) -> Result<(), CatalogError> {
        self.open(store, latest_format).await?.check().await
    }
}

fn runs_of(image: Option<&Image>) -> &[RunRef] {
    image.map_or(&[], |image| &image.0.layout.runs)
}

fn bucket(store: Store) -> Bucket {
    Bucket::new(store, Config::default().read_timeout)
}

fn bucket_knowing(store: Store, latest_format: u16) -> Bucket {
    let mut bucket = bucket(store);
    bucket.latest_format = latest_format;
    bucket
}

impl Snapshot {
    /// The register that makes an index a *trial*. It has no value.
    pub const TRIAL: &str = "trial";

    /// What the registers of detached searches start with. No backup has their answers, and a restore drops them: their
    /// lines and their owners' rights may have been given up since.
    pub const JOBS: &str = "jobs/";

    /// It has no value, and is set after each dismissal that takes lines out of the source's answers.
    pub fn register_of_dismissals(source: spoor_model::SourceId) -> String {
        format!("dismissals/{}", source.0)
    }

    /// The register of [`Self::other_areas`], in JSON.
    pub const OTHER_AREAS: &str = "former-indexes";

    /// The URLs at which the index has been, or has been backed up.
    pub fn other_areas(&self) -> Vec<String> {
        self.register(Self::OTHER_AREAS)
            .and_then(|it| serde_json::from_slice(&it.value).ok())
            .unwrap_or_default()
    }

    /// Whether this is a copy of an index that runs elsewhere. It leaves destinations, queues and backups to that one.
    pub fn is_trial(&self) -> bool {
        self.register(Self::TRIAL).is_some()
    }
}

impl Ledger {
    /// Reads every run.
    pub async fn check(&self) -> Result<(), CatalogError> {
        self.exact_rows().try_for_each(|_| std::future::ready(Ok(()))).await
    }

    /// Every entry that differs from the one in an earlier image, and others that compactions have rewritten, some of
    /// them outdated. It reads, and so checks, every run that the image lacks, and no other.
    pub fn entries_since(
        &self,
        earlier: Option<&Image>,
    ) -> BoxStream<'static, Result<FileEntry, CatalogError>> {
        let entries = |block: Vec<Row>| stream::iter(block.into_iter().filter_map(FileEntry::of_row));
        self.rows_outside(runs_of(earlier), rows::all_keys()).map_ok(entries).try_flatten().boxed()
    }

    /// No batch of alerts after this one has expired since the earlier image.
    pub async fn last_batch_expired_since(
        &self,
        earlier: Option<&Image>,
    ) -> Result<AlertPosition, CatalogError> {
        let keys = rows::alert_batch_key(0)..rows::alert_batch_key(AlertPosition::MAX);
        let (mut blocks, mut last) = (self.rows_outside(runs_of(earlier), keys), 0);
        while let Some(block) = blocks.try_next().await? {
            for value in block.into_iter().filter_map(|(_, value)| value) {
                let batch: RecordedBatch = codec::decode(&value)?;
                last = if batch.is_expired() { batch.position } else { last };
            }
        }
        Ok(last)
    }
}

/// A catalog that is about to be made from an image, in an index area that has none.
pub struct Revival {
    ledger: Ledger,
    index: Bucket,
    snapshot: Snapshot,
}

impl Revival {
    pub async fn has_catalog(index: Store) -> Result<bool, CatalogError> {
        Ok(bucket(index).head().await?.is_some())
    }

    /// The snapshot of an index that has a catalog.
    pub async fn existing(index: Store, latest_format: u16) -> Result<Arc<Snapshot>, CatalogError> {
        let replica = Replica::load(bucket_knowing(index, latest_format), CACHE_BYTES, None).await?;
        Ok(replica.view().state.snapshot.clone())
    }

    /// Writes nothing. A segment is lost, and a router dropped, unless the index still has its objects or they `will_come`.
    /// One whose keys are reported as `missing` is only damaged, since the operator may put them back.
    pub async fn plan(
        ledger: Ledger,
        index: Store,
        will_come: &BTreeSet<Path>,
        missing: &BTreeSet<String>,
    ) -> Result<Self, CatalogError> {
        let (index, mut snapshot) = (bucket(index), Snapshot::clone(ledger.snapshot()));
        snapshot.spare_no_orphans();
        for kind in [ObjectKind::Segment, ObjectKind::Blob] {
            let (stored, named) = (index.stored(kind).await?, ledger.snapshot().live_objects(kind));
            // What was written after the image may hold the only copy of some lines.
            stored.difference(&named).map(|id| id.born).max().inspect(|born| snapshot.spare_orphans(*born));
            let will_have = |id: &ObjectId| stored.contains(id) || will_come.contains(&id.key(kind).into());
            if kind == ObjectKind::Segment {
                snapshot.give_up_unless(kind, |id| will_have(id) || missing.contains(&id.key(kind)));
                snapshot.mark_damaged_unless(will_have, "it was missing in the backup");
            } else {
                snapshot.give_up_unless(kind, will_have);
            }
        }
        ledger.snapshot().registers(Snapshot::JOBS).for_each(|(name, _)| snapshot.remove_register(name));
        snapshot.forget_retired();
        Ok(Self { ledger, index, snapshot })
    }

    /// As the new catalog will have it.
    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    /// For a value that names no blob.
    pub fn set_register(&mut self, name: &str, value: Bytes) {
        self.snapshot.set_register(name, value);
    }

    pub fn remove_register(&mut self, name: &str) {
        self.snapshot.remove_register(name);
    }

    /// Writes the snapshot and the head, whose runs must be readable through the index's store before a node starts.
    /// It is another catalog than the image's, so nodes that are left of that one do nothing here.
    pub async fn create(mut self, environment: &Environment) -> Result<(), CatalogError> {
        self.snapshot.note_fork(environment);
        self.snapshot.begin_backfills(environment.now());
        let (old, index) = (&self.ledger.view().head, &self.index);
        // The leader deletes only objects of its own epoch and earlier ones.
        let epoch = old.leadership.epoch;
        let name = || Name::new(environment, epoch);
        let mut writer = RunWriter::new(index, name(), Config::default().ledger_block_bytes);
        for (key, (_, value)) in &self.ledger.view().state.recent_rows {
            writer.push((key.clone(), value.clone())).await?;
        }
        let runs = Vec::from_iter(writer.finish().await?);
        let checkpoint = Some(index.put_checkpoint(name(), self.snapshot.clone().into()).await?);
        let Head { identity, write, nonce, terms, .. } = Head::first(environment, old.format);
        let mut head = Head { identity, write, nonce, terms, ..old.clone() };
        (head.tail_after, head.tail) = (head.seq, Vec::new());
        head.leadership = Leadership { epoch, holder: None };
        head.layout = Layout { checkpoint, chunks: Vec::new(), runs };
        if head.format < FIFTH {
            let state = State::from_checkpoint(self.snapshot);
            head.enter_format(crate::latest_format(), &state, environment.now());
        }
        // Only what was just written is there yet. Once there is a head, the restore cannot be begun again.
        Image(head.clone()).check(index.store().clone(), head.format).await?;
        head.layout.runs.splice(..0, old.layout.runs.iter().copied());
        match index.create_head(&head).await? {
            Swap::Won(_) => Ok(()),
            // A node that was waiting for the head may have replaced it already.
            Swap::Lost if index.head().await?.is_some_and(|it| it.head.identity == identity) => Ok(()),
            Swap::Lost => Err(CatalogError::AlreadyExists),
        }
    }
}
