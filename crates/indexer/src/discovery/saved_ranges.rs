//! A large bucket's ranges, kept in the catalog so that a discoverer's successor need not list it all to learn where
//! files land. See journal/discovery-moves.md.
//!
//! What is saved stays true however old it gets: every file that a range had when it was listed is in the ledger.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_catalog::{Command, RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::{ObjectKind, Source, SourceId, Timestamp};
use spoor_store::{ReadError, Reader, object_path};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::baseline::put_blob;
use super::ranges::SavedRanges;
use crate::divisions::revisions;
use crate::node::Node;

/// Raised when listings begin to record what they used to pass over.
const LISTING_RULES: u8 = 1;
const PAUSE_MIN: Duration = Duration::from_secs(10);
/// A successor lists what has landed since the last save before it gets to the newest files.
const NEW_RANGES_WORTH_SAVING: u64 = 8;
/// A successor's late lag may be this much too high for one sweep.
const PAUSE: Duration = Duration::from_mins(5);
/// Every node hears of each commit, so all sources together make one a second at most.
const PAUSE_PER_SOURCE: Duration = Duration::from_secs(1);

/// The register's value, in JSON. Its blob holds the ranges.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Stored {
    V1 { terms: Option<u64>, saved_at: Timestamp, checksum: u64 },
}

pub(crate) fn register_name(source: SourceId) -> String {
    format!("ranges/{}", source.0)
}

/// A hash of all that decides whether a listed file must be indexed. `None` if the source has changed already.
pub(super) fn terms(snapshot: &Snapshot, source: &Source) -> Option<u64> {
    let revisions = revisions(snapshot, source)?;
    Some(xxh3_64(&postcard::to_stdvec(&(env!("CARGO_PKG_VERSION"), LISTING_RULES, revisions)).ok()?))
}

/// With when they were saved, by the store's clock. Those that are lost or damaged only cost a full listing, and those
/// that were listed under other terms only show where to start it.
pub(super) async fn load(
    node: &Node,
    source: SourceId,
    terms_now: Option<u64>,
) -> Result<Option<(SavedRanges, Timestamp)>, String> {
    let snapshot = node.catalog.latest();
    let register = snapshot.register(&register_name(source));
    let stored = register.and_then(|it| Some((serde_json::from_slice(&it.value).ok()?, it.blobs.first()?)));
    let Some((Stored::V1 { terms, saved_at, checksum }, blob)) = stored else { return Ok(None) };
    let path = object_path(&blob.key(ObjectKind::Blob));
    let saved: Option<SavedRanges> = match Reader::from(node.config.index.clone()).whole(&path).await {
        Ok(bytes) if xxh3_64(&bytes) == checksum => postcard::from_bytes(&bytes).ok(),
        Ok(_) | Err(ReadError::Missing) => None,
        Err(error) => return Err(format!("cannot read where the source's files land: {error}")),
    };
    let is_current = terms.is_some() && terms == terms_now;
    Ok(saved.map(|saved| (if is_current { saved } else { saved.unlisted() }, saved_at)))
}

/// Whichever discoverer's are saved last, they are true. If this fails, the next try makes up for it.
pub(super) async fn save(
    node: &Node,
    source: SourceId,
    terms: Option<u64>,
    (ranges, saved_at): (SavedRanges, Timestamp),
) -> Option<()> {
    let bytes = postcard::to_stdvec(&ranges).ok()?;
    let value = serde_json::to_vec(&Stored::V1 { terms, saved_at, checksum: xxh3_64(&bytes) }).ok()?.into();
    let blobs = vec![put_blob(node, bytes.into()).await.ok()?];
    let (name, snapshot) = (register_name(source), node.catalog.latest());
    snapshot.source(source)?;
    let expected = snapshot.register(&name).map(|it| it.version);
    let registers = vec![RegisterUpdate { name, expected, change: RegisterChange::Set { value, blobs } }];
    node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.ok().map(drop)
}

/// When to save.
pub(super) struct SaveSchedule {
    saved: Instant,
    splits: u64,
    awakenings: u64,
    was_all_listed: bool,
}

impl SaveSchedule {
    pub fn new(now: Instant) -> Self {
        Self { saved: now, splits: 0, awakenings: 0, was_all_listed: true }
    }

    /// It takes how many ranges have been made so far, and how many have turned active. If it says yes, it takes them for saved.
    pub fn is_due(
        &mut self,
        (splits, awakenings): (u64, u64),
        is_all_listed: bool,
        sources: u32,
        now: Instant,
    ) -> bool {
        let has_news = splits >= self.splits + NEW_RANGES_WORTH_SAVING
            || awakenings > self.awakenings
            || (is_all_listed && !self.was_all_listed);
        let is_due =
            now - self.saved >= if has_news { PAUSE_MIN } else { PAUSE.max(PAUSE_PER_SOURCE * sources) };
        if is_due {
            *self = Self { saved: now, splits, awakenings, was_all_listed: is_all_listed };
        }
        is_due
    }
}
