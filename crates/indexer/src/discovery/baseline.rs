//! Which files were already there when a source was added.
//!
//! Times cannot tell: S3's have one-second steps, a multipart upload is dated by its start, and a copied
//! file may keep an old time. So adding a source lists it and keeps the fingerprints. Only for a source
//! too large for that does a time decide, and then it is read from the store's clock. A file whose
//! time leaves any doubt is not historical. An upload in parts may take any time, so the bucket is asked which are
//! under way.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};
use spoor_catalog::{Command, CommitError, RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::{ObjectId, ObjectKind, Source, SourceSettings, Timestamp};
use spoor_store::{
    Abilities, Location, Provider, ReadError, Reader, RefusalKind, object_path, put_immutable,
};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::directory::Folders;
use super::drafts::may_be_log;
use super::lister::Lister;
use super::page::ListedFile;
use super::stalls::Stalls;
use crate::Error;
use crate::node::{Node, Place};
use crate::pipeline::{OldLogs, has_drafts_name, older_file_fingerprint, text_prints_of};
use crate::task::Reason;

const FINGERPRINTS_MAX: usize = 1_000_000;
/// About what S3 lists. A source with no more files than its time allows at this rate is listed to its end, however slowly.
const FILES_PER_SECOND: f64 = 5_000.0;
/// Only names are read, which is far quicker than a listing.
const FOLDER_SEARCH_LIMIT: Duration = Duration::from_secs(15);
/// Few more fit into the register beside the others.
const SKIPPED_LOGS_MAX: usize = 100;
const CLOCK_STEP: Duration = Duration::from_secs(1);
/// S3 refuses requests from a machine whose clock is further off than this.
const SIGNATURE_SKEW_MAX: Duration = Duration::from_secs(15 * 60);

#[derive(Debug)]
pub(super) enum Baseline {
    /// Sorted fingerprints.
    Listed(Vec<u64>),
    /// For a directory, with its root and the folders that it had. A folder that is written to after it was moved
    /// has no date of that move.
    WrittenBefore(Timestamp, Option<(PathBuf, Folders)>),
    /// For a bucket, with the sorted hashes of the keys that were being uploaded in parts. `None` if any may have been.
    UploadedBefore(Timestamp, Option<Vec<u64>>),
}

/// The register's value, in JSON.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Stored {
    /// The blob holds little-endian fingerprints.
    ListedV1 {
        blob: ObjectId,
        checksum: u64,
    },
    WrittenBeforeV1(Timestamp),
    /// The blob holds those of folders.
    InFoldersV1 {
        time: Timestamp,
        blob: ObjectId,
        checksum: u64,
        unknown_from: Option<String>,
    },
    /// With the blob of the keys that were being uploaded, and its checksum, if the bucket told of them.
    InBucketV1 {
        time: Timestamp,
        uploads: Option<(ObjectId, u64)>,
    },
}

/// By name, because it is written before the source has an ID.
pub(crate) fn register_name(source_name: &str) -> String {
    format!("baseline/{source_name}")
}

/// For a backup. False for the blobs of other registers.
pub fn baseline_is_corrupt(register: &str, value: &[u8], blob: &[u8]) -> bool {
    let checksum =
        match serde_json::from_slice(value).ok().filter(|_| register.starts_with(&register_name(""))) {
            Some(Stored::ListedV1 { checksum, .. } | Stored::InFoldersV1 { checksum, .. }) => checksum,
            Some(Stored::InBucketV1 { uploads: Some((_, checksum)), .. }) => checksum,
            _ => return false,
        };
    checksum != xxh3_64(blob)
}

impl Baseline {
    pub fn reason_for(&self, file: &ListedFile) -> Reason {
        match self {
            _ if self.names(file) => Reason::Historical,
            Self::WrittenBefore(_, Some((root, folders))) if folders.lack_folder_of(root, &file.key) => {
                Reason::Fresh
            }
            Self::WrittenBefore(time, _) | Self::UploadedBefore(time, _) => {
                if file.landed_by < *time && !self.may_have_been_under_way(file) {
                    Reason::Historical
                } else if file.version.modified < *time {
                    Reason::Doubtful
                } else {
                    Reason::Fresh
                }
            }
            Self::Listed(_) => Reason::Fresh,
        }
    }

    /// False if it goes by names.
    pub fn is_dated_before(&self, file: &ListedFile) -> bool {
        matches!(self, Self::WrittenBefore(time, _) | Self::UploadedBefore(time, _) if file.version.modified < *time)
    }

    fn may_have_been_under_way(&self, file: &ListedFile) -> bool {
        let Self::UploadedBefore(_, uploads) = self else { return false };
        file.version.etag.is_of_multipart_upload()
            && uploads.as_ref().is_none_or(|keys| keys.binary_search(&xxh3_64(file.key.as_bytes())).is_ok())
    }

    /// Whether it is known to have been there, whatever later listings have said.
    pub fn names(&self, file: &ListedFile) -> bool {
        let Self::Listed(fingerprints) = self else { return false };
        let own =
            [Some(file.fingerprint()), file.fingerprint_under_any_name(), file.fingerprint_under_any_tag()];
        own.into_iter().flatten().any(|print| fingerprints.binary_search(&print).is_ok())
    }

    /// Whether it is known not to have been there.
    pub fn rules_out(&self, file: &ListedFile) -> bool {
        matches!(self, Self::Listed(_)) && !self.names(file)
    }

    /// A list that is missing or damaged is an error, unless it has been so for long enough to `give_up`.
    pub async fn load(
        node: &Node,
        snapshot: &Snapshot,
        source: &Source,
        give_up: bool,
    ) -> Result<Self, String> {
        let Some(register) = snapshot.register(&register_name(&source.name)) else {
            return Ok(Self::Listed(Vec::new()));
        };
        let cannot =
            |cause: &dyn ToString| format!("cannot read which files are historical: {}", cause.to_string());
        let read = async |blob: ObjectId, checksum| {
            match Reader::from(node.config.index.clone())
                .whole(&object_path(&blob.key(ObjectKind::Blob)))
                .await
            {
                Ok(bytes) if xxh3_64(&bytes) == checksum => {
                    Ok(Some(bytes.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes)).collect()))
                }
                // Paging for an old file is better than never indexing a new one.
                Ok(_) | Err(ReadError::Missing) if give_up => {
                    tracing::error!(source = source.name, "the list of historical files is damaged");
                    Ok(None::<Vec<u64>>)
                }
                Ok(_) => Err(cannot(&"the list is damaged")),
                Err(error) => Err(cannot(&error)),
            }
        };
        let live_from = source.settings.live_from.unwrap_or(Timestamp::MAX);
        Ok(match serde_json::from_slice(&register.value).map_err(|error| cannot(&error))? {
            Stored::ListedV1 { blob, checksum } => {
                Self::Listed(read(blob, checksum).await?.unwrap_or_default())
            }
            Stored::WrittenBeforeV1(time) => Self::WrittenBefore(time.min(live_from), None),
            Stored::InBucketV1 { time, uploads } => {
                let uploads = match uploads {
                    Some((blob, checksum)) => read(blob, checksum).await?,
                    None => None,
                };
                // Whoever sets `live_from` vouches that no earlier upload was under way.
                let vouched_for = source.settings.live_from.map(|_| Vec::new());
                Self::UploadedBefore(time.min(live_from), uploads.or(vouched_for))
            }
            Stored::InFoldersV1 { time, blob, checksum, unknown_from } => {
                let folders =
                    Folders { fingerprints: read(blob, checksum).await?.unwrap_or_default(), unknown_from };
                Self::WrittenBefore(time.min(live_from), Some((source.url.clone().into(), folders)))
            }
        })
    }
}

/// To be committed with the source. No file that lands after this returns is in the baseline. Also gives the folders that
/// look like an index, and when its files had all been written, if it has any.
pub(crate) async fn note_baseline(
    node: &Node,
    snapshot: &Snapshot,
    name: &str,
    place @ Place { url, .. }: Place<'_>,
    settings: &SourceSettings,
) -> Result<(Command, Vec<String>, Option<Timestamp>), Error> {
    let lister = Lister::unfiltered(node, place, settings).map_err(Error::Invalid)?;
    let mut newest = Newest::default();
    let (stored, blobs) = match list_all(&lister, node.config.baseline_listing_limit, &mut newest)
        .await
        .map_err(|cause| Error::cannot_list(url, &cause))?
    {
        Some(fingerprints) => {
            let (blob, checksum) = put_fingerprints(node, &fingerprints).await?;
            (Stored::ListedV1 { blob, checksum }, vec![blob])
        }
        None => {
            let time = Timestamp::from_seconds(store_time(node, place).await?.seconds()).plus(CLOCK_STEP);
            sleep(CLOCK_STEP + CLOCK_STEP / 20).await;
            match lister.folders(FOLDER_SEARCH_LIMIT).await {
                Some(Folders { fingerprints, unknown_from }) => {
                    let (blob, checksum) = put_fingerprints(node, &fingerprints).await?;
                    (Stored::InFoldersV1 { time, blob, checksum, unknown_from }, vec![blob])
                }
                None => {
                    let uploads = note_uploads(node, place).await?;
                    (Stored::InBucketV1 { time, uploads }, Vec::from_iter(uploads.map(|(blob, _)| blob)))
                }
            }
        }
    };
    let now = node.time_at(place).to;
    let landed_by = if matches!(stored, Stored::ListedV1 { .. }) { newest.written_by } else { Some(now) };
    let indexes = std::mem::take(&mut newest.indexes);
    let old_logs = note_old_logs(node, snapshot, name, url, newest).await?;
    let name = register_name(name);
    let value = serde_json::to_vec(&stored).map_err(Error::unavailable)?.into();
    let expected = snapshot.register(&name).map(|register| register.version);
    let baseline = RegisterUpdate { name, expected, change: RegisterChange::Set { value, blobs } };
    let registers = old_logs.into_iter().chain([baseline]).collect();
    Ok((Command::Transact { registers, alerts: Vec::new() }, indexes, landed_by.min(Some(now))))
}

/// In place of [`note_baseline`], for a source that takes over files from `parent`, which has the same URL. A new listing
/// would make history of the files that are pending there. Those that have alerted are known from the parent's ledger.
pub(crate) fn inherit_baseline(snapshot: &Snapshot, name: &str, parent: &str) -> Command {
    let registers = [register_name, OldLogs::register_name].map(|register_of| {
        let change = match snapshot.register(&register_of(parent)) {
            // The catalog keeps a blob until both registers have let it go.
            Some(it) => RegisterChange::Set { value: it.value.clone(), blobs: it.blobs.clone() },
            None => RegisterChange::Delete,
        };
        let name = register_of(name);
        RegisterUpdate { expected: snapshot.register(&name).map(|it| it.version), name, change }
    });
    Command::Transact { registers: registers.into(), alerts: Vec::new() }
}

/// An upload that begins later is dated after the baseline's time, and one that has ended was there before the source.
async fn note_uploads(node: &Node, place: Place<'_>) -> Result<Option<(ObjectId, u64)>, Error> {
    let (true, Ok(Location::Bucket { provider: Provider::Aws, bucket, prefix })) =
        (node.config.lists_uploads, Location::parse(place.url))
    else {
        return Ok(None);
    };
    match node.config.cloud.unfinished_uploads(&bucket, &prefix, place.access).await {
        Ok(keys) => {
            let mut hashes = Vec::from_iter(keys.iter().map(|key| xxh3_64(key.as_bytes())));
            hashes.sort_unstable();
            put_fingerprints(node, &hashes).await.map(Some)
        }
        Err(cause) if cause.kind != RefusalKind::Lasting => {
            Err(Error::Unavailable(format!("cannot list the unfinished uploads of {}: {cause}", place.url)))
        }
        Err(cause) => {
            tracing::warn!(place.url, %cause, "old objects that were uploaded in parts will page, unless live_from is set");
            Ok(None)
        }
    }
}

/// An earlier release added the source, and skipped every log with a draft's name. What those have by now is history,
/// like anything else that only a new release finds.
pub(super) async fn note_skipped_logs(
    node: &Node,
    source: &Source,
    lister: &Lister,
    stalls: &Stalls,
) -> Result<(), String> {
    let snapshot = node.catalog.latest();
    let is_noted = snapshot.register(&OldLogs::register_name(&source.name)).is_some();
    if is_noted || source.is_internal() || !Abilities::of(&source.url).is_file_system {
        return Ok(());
    }
    let mut found = Newest::default();
    list_all(lister, node.config.baseline_listing_limit, &mut found).await?;
    found.files.retain(|(_, key, ..)| has_drafts_name(key));
    (found.older, found.older_keys) = Default::default();
    let noted = note_old_logs(node, &snapshot, &source.name, &source.url, found).await;
    let registers = Vec::from_iter(noted.map_err(|error| error.to_string())?);
    match stalls.watch(node.catalog.commit(Command::Transact { registers, alerts: Vec::new() })).await {
        Ok(_) | Err(CommitError::Refused(_)) => Ok(()),
        Err(error) => Err(error.to_string()),
    }
}

#[derive(Default)]
struct Newest {
    /// Keys, by when their files were written, each with its size and its fingerprint under any name.
    files: BTreeSet<(Timestamp, String, u64, Option<u64>)>,
    /// Fingerprints of the other local files, by which they are known once they are compressed.
    older: Vec<u64>,
    /// Their keys, with when they were written.
    older_keys: Vec<(Timestamp, String)>,
    /// Some may be logs that have not lasted long enough to show it.
    skipped: Vec<String>,
    indexes: Vec<String>,
    written_by: Option<Timestamp>,
}

/// Every directory gets the register, which shows that it has been done.
async fn note_old_logs(
    node: &Node,
    snapshot: &Snapshot,
    name: &str,
    url: &str,
    Newest { files, mut older, mut older_keys, skipped, .. }: Newest,
) -> Result<Option<RegisterUpdate>, Error> {
    let Ok(Location::Directory(root)) = Location::parse(url) else { return Ok(None) };
    let deadline = Instant::now() + node.config.baseline_listing_limit;
    let note = move || {
        // The newest are the next to be compressed.
        older_keys.sort_unstable();
        let in_time = older_keys.iter().rev().take_while(|_| Instant::now() < deadline);
        let prints = Vec::from_iter(in_time.filter_map(|(_, key)| text_prints_of(&root, key)).flatten());
        let skipped = skipped
            .into_iter()
            .filter(|key| may_be_log(&root.join(key), &|_, _| Vec::new()))
            .take(SKIPPED_LOGS_MAX);
        (OldLogs::note(&root, files.into_iter().map(|(_, key, ..)| key).chain(skipped)), prints)
    };
    let (logs, prints) = tokio::task::spawn_blocking(note).await.map_err(Error::unavailable)?;
    older.extend(prints);
    let (name, value) =
        (OldLogs::register_name(name), postcard::to_stdvec(&logs).map_err(Error::unavailable)?);
    let expected = snapshot.register(&name).map(|register| register.version);
    older.sort_unstable();
    let blobs = if older.is_empty() { Vec::new() } else { vec![put_fingerprints(node, &older).await?.0] };
    Ok(Some(RegisterUpdate { name, expected, change: RegisterChange::Set { value: value.into(), blobs } }))
}

/// `None` if the source is too large.
async fn list_all(lister: &Lister, limit: Duration, newest: &mut Newest) -> Result<Option<Vec<u64>>, String> {
    let (started, mut fingerprints, mut next) = (Instant::now(), Vec::new(), Some(String::new()));
    // Files must still be known after a rename, or a change of their metadata. The newest local ones are noted one by one.
    let mut aliases = Vec::new();
    while let Some(after) = next {
        let is_large = fingerprints.len() as f64 >= limit.as_secs_f64() * FILES_PER_SECOND;
        if (is_large && started.elapsed() >= limit) || fingerprints.len() > FINGERPRINTS_MAX {
            return Ok(None);
        }
        let page = lister.page(&after, None, started).await?;
        fingerprints.extend(page.files.iter().map(ListedFile::fingerprint));
        aliases.extend(page.files.iter().filter_map(ListedFile::fingerprint_under_any_tag));
        newest
            .indexes
            .extend(page.files.iter().filter_map(ListedFile::folder_if_index_head).map(str::to_owned));
        for file in page.files {
            // A local file can be given any date.
            let landed_by = file.version.etag.inode().map(|_| file.landed_by);
            newest.written_by = newest.written_by.max(Some(file.version.written_by())).max(landed_by);
            let print = file.fingerprint_under_any_name();
            newest.files.insert((file.version.modified, file.key, file.version.size, print));
            if newest.files.len() > OldLogs::MOST
                && let Some((modified, key, size, Some(print))) = newest.files.pop_first()
            {
                aliases.push(print);
                newest.older.push(older_file_fingerprint(&key, modified, size));
                newest.older_keys.push((modified, key));
            }
        }
        newest.skipped.extend(page.skipped.into_iter().filter(|key| has_drafts_name(key)));
        next = page.rest_after;
    }
    fingerprints.append(&mut aliases);
    fingerprints.sort_unstable();
    Ok(Some(fingerprints))
}

async fn put_fingerprints(node: &Node, fingerprints: &[u64]) -> Result<(ObjectId, u64), Error> {
    let bytes: Vec<u8> = fingerprints.iter().flat_map(|print| print.to_le_bytes()).collect();
    let checksum = xxh3_64(&bytes);
    Ok((put_blob(node, bytes.into()).await?, checksum))
}

pub(super) async fn put_blob(node: &Node, bytes: Bytes) -> Result<ObjectId, Error> {
    let blob = ObjectId::new(&node.environment, node.catalog.latest().seq());
    let path = object_path(&blob.key(ObjectKind::Blob));
    put_immutable(&node.config.index, &path, bytes).await.map_err(Error::unavailable)?;
    Ok(blob)
}

/// A time that the clock which dates the source's files has reached.
async fn store_time(node: &Node, place: Place<'_>) -> Result<Timestamp, Error> {
    let provider = Provider::of(place.url);
    if provider.is_none() {
        return Ok(node.time_at(place).from);
    }
    // Sources are only ever read, so the index area is dated instead. The collector removes the blob.
    let path = object_path(&put_blob(node, Bytes::new()).await?.key(ObjectKind::Blob));
    let written =
        ListedFile::from(node.config.index.head(&path).await.map_err(Error::unavailable)?).version.modified;
    Ok(if Provider::of(&node.config.index_url) == provider {
        written
    } else {
        written.minus(SIGNATURE_SKEW_MAX)
    })
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use object_store::ObjectMeta;

    use super::*;

    #[test]
    fn an_upload_that_may_have_been_under_way_pages_but_does_not_crowd_out_new_files() {
        let added = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000);
        let baseline = Baseline::WrittenBefore(Timestamp::from_seconds(1_000_000), None);
        for (minutes_before, etag, reason) in [
            (0, "ab", Reason::Fresh),
            (10, "ab", Reason::Doubtful),
            (60, "ab", Reason::Historical),
            (60, "ab-7", Reason::Doubtful),
            (2_000, "ab-7", Reason::Historical),
        ] {
            let last_modified = (added - Duration::from_secs(minutes_before * 60)).into();
            let meta = ObjectMeta {
                location: "a".into(),
                last_modified,
                size: 1,
                e_tag: Some(etag.into()),
                version: None,
            };
            assert_eq!(baseline.reason_for(&meta.into()), reason);
        }
    }
}
