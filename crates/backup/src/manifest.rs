//! The one object of a backup that is ever replaced. It is JSON, so that an operator can see what a folder holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use object_store::{ObjectStoreExt, PutMode, UpdateVersion};
use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, BACKUP_MANIFEST, Image};
use spoor_model::{Environment, ObjectId, ObjectKind, SegmentId, Timestamp};
use spoor_store::{ReadError, RefusalKind, Retry, Store};
use tokio::sync::Mutex;

use crate::Error;
use crate::scrub::Scrubbed;

const FORMAT: u32 = 1;
/// The one before the newest lasts through one mistake that a backup has copied.
const KEPT_BY_DEFAULT: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Segments {
    /// Those that hold copies of lines which may be nowhere else.
    #[default]
    Copies,
    // Off by default. With it, a restored index answers in full as soon as it is copied, and not only after indexing
    // the logs again, but the backup is as large as the index and follows every merge. Use it to move an index, or if
    // old logs are archived. See journal/backup.md.
    All,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    format: u32,
    /// Lets a writer whose reply was lost recognise its own write.
    nonce: u64,
    /// Names the place in the [catalog's notes](crate::descent), whatever URL leads there. It is 0 until they have one.
    #[serde(default)]
    pub place: u64,
    pub keep: usize,
    pub segments: Segments,
    /// The expired alerts up to here have been deleted from the backup.
    pub alerts_pruned_through: AlertPosition,
    /// But for those of these stretches, which had not expired then.
    #[serde(default)]
    pub alerts_passed_over: Vec<RangeInclusive<AlertPosition>>,
    /// The segments and blobs whose copies have passed their checks.
    #[serde(default)]
    pub checked: BTreeSet<ObjectId>,
    /// The [fingerprints](crate::listing::fingerprint) of the objects that the newest backup relies on, as it left them.
    #[serde(default)]
    pub fingerprints: BTreeSet<u64>,
    /// Oldest first.
    pub backups: Vec<Backup>,
    /// How far a backup had come that did not finish, so that the next goes on from there.
    pub unfinished: Option<Alerts>,
    /// The old objects of the alert batches that were rewritten up to this commit have been deleted from the backup.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub rewrites_pruned_through: spoor_model::Seq,
    #[serde(skip)]
    version: Option<UpdateVersion>,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// How far the alert batches of one history have been copied.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Alerts {
    pub through: AlertPosition,
    pub missing: BTreeSet<String>,
    #[serde(with = "as_base64")]
    pub catalog: Image,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Backup {
    pub number: u64,
    /// It holds every commit from before this, by the clock of the index's store.
    pub taken_at: Timestamp,
    /// The keys that the catalog named, and that were missing or corrupt in the index.
    pub missing: BTreeSet<String>,
    pub alerts_through: AlertPosition,
    /// The last batch that has expired.
    #[serde(default)]
    pub last_expired: Option<AlertPosition>,
    /// The folder of the audit record that had been indexed last.
    pub audit_folder: String,
    pub segments_with_copies: BTreeSet<SegmentId>,
    /// Those include the segments of files that are copied only in part. In format 4 they did not.
    #[serde(default)]
    pub has_partial_copies: bool,
    /// It was made with [`Segments::All`].
    #[serde(default)]
    pub took_all_segments: bool,
    #[serde(default)]
    pub scrubbed: Scrubbed,
    /// By their keys in the index.
    pub loose_objects: BTreeMap<String, LooseObject>,
    #[serde(with = "as_base64")]
    pub catalog: Image,
}

/// See [`crate::loose`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LooseObject {
    pub etag: Option<String>,
    pub key: String,
}

impl Backup {
    fn lacks_at_most_alerts(&self) -> bool {
        self.missing.iter().all(|key| key.starts_with(ObjectKind::Alerts.folder()))
    }
}

impl Manifest {
    pub fn empty() -> Self {
        let (nonce, segments, alerts_pruned_through, backups, unfinished, version) = Default::default();
        let (format, keep) = (FORMAT, KEPT_BY_DEFAULT);
        let (alerts_passed_over, checked, fingerprints) = Default::default();
        Self {
            format,
            nonce,
            place: 0,
            keep,
            segments,
            alerts_pruned_through,
            alerts_passed_over,
            rewrites_pruned_through: 0,
            checked,
            fingerprints,
            backups,
            unfinished,
            version,
        }
    }

    pub async fn load(store: &Store) -> Result<Option<Self>, Error> {
        #[derive(Deserialize)]
        struct Format {
            format: u32,
        }
        // It has no checksum, and what is read of it is written back.
        let stored = read(store).await?;
        let stored = if stored == read(store).await? { stored } else { read(store).await? };
        let Some((bytes, version)) = stored else { return Ok(None) };
        let damaged = |error| Error::Refused(format!("{BACKUP_MANIFEST} cannot be read: {error}"));
        let Format { format } = serde_json::from_slice(&bytes).map_err(damaged)?;
        if format > FORMAT {
            return Err(Error::Refused(format!("a later release wrote this backup, in format {format}")));
        }
        let mut manifest =
            Self { version: Some(version), ..serde_json::from_slice(&bytes).map_err(damaged)? };
        // Format 4 kept only the setting of the last backup to have begun.
        if let Some(last) = manifest.backups.last_mut().filter(|_| manifest.unfinished.is_none()) {
            last.took_all_segments = manifest.segments == Segments::All;
        }
        Ok(Some(manifest))
    }

    /// Refused if anyone else has saved it since it was loaded.
    pub async fn save(&mut self, store: &Store, environment: &Environment) -> Result<(), Error> {
        self.nonce = environment.random();
        let bytes = &Bytes::from(serde_json::to_vec_pretty(self).expect("a manifest has only string keys"));
        let last_own = &Mutex::new(self.version.clone());
        let attempt = || async move {
            let mut replaces = last_own.lock().await;
            let mode = replaces.clone().map_or(PutMode::Create, PutMode::Update);
            let reply = store.put_opts(&BACKUP_MANIFEST.into(), bytes.clone().into(), mode.into()).await;
            // No reply says what happened: a failed condition may have been caused by our own earlier attempt.
            match read(store).await? {
                Some((stored, version)) if stored == bytes => Ok(version),
                Some((_, version)) if reply.as_ref().is_ok_and(|it| it.e_tag == version.e_tag) => {
                    // Left as it is, it would take every kept backup with it.
                    *replaces = Some(version);
                    Err(Error::cannot("write", BACKUP_MANIFEST, "its bytes keep changing on the way"))
                }
                now if now.as_ref().map(|(_, version)| version) != replaces.as_ref() => Err(Error::Overtaken),
                _ => Err(match reply {
                    Ok(_) => {
                        Error::cannot("write", BACKUP_MANIFEST, "the store took it, but does not hold it")
                    }
                    Err(error) => Error::cannot("write", BACKUP_MANIFEST, ReadError::from(error)),
                }),
            }
        };
        let saved =
            Retry::BRIEFLY.run(attempt, |error| matches!(error, Error::Unavailable(_)).into()).await?;
        self.version = Some(saved);
        Ok(())
    }

    pub fn last_with_all_lines(&self) -> Option<&Backup> {
        self.backups.iter().rfind(|it| it.lacks_at_most_alerts())
    }

    /// The IDs of the images from which the next backup may go on.
    pub fn last_images(&self) -> BTreeSet<u64> {
        let images =
            [self.backups.last().map(|it| &it.catalog), self.unfinished.as_ref().map(|it| &it.catalog)];
        images.into_iter().flatten().map(Image::id).collect()
    }

    /// The number of the oldest backup that needs no reason to be kept.
    pub fn first_kept(&self) -> u64 {
        self.backups.last().map_or(0, |last| (last.number + 1).saturating_sub(self.keep as u64))
    }

    /// Whether it is the last backup, or the last whole one, that the release of an earlier format can restore.
    pub fn is_way_back(&self, backup: &Backup) -> bool {
        let format = backup.catalog.format();
        let mut later = self.backups.iter().filter(|it| it.number > backup.number);
        let replaces_it = |it: &Backup| {
            it.catalog.format() == format && (it.missing.is_empty() || !backup.missing.is_empty())
        };
        later.clone().any(|it| it.catalog.format() > format) && !later.any(replaces_it)
    }

    /// Adds one, and lets go of the oldest. Backups that lack objects never push out the last whole one.
    pub fn add(&mut self, backup: Backup, keeps_way_back: bool) {
        self.backups.push(backup);
        // Backups share their alerts, so an earlier one has none of those that stay lost.
        let lacks_only_lost_alerts = matches!(&self.backups[..], [.., before, last] if before.missing == last.missing
            && last.lacks_at_most_alerts());
        let last_whole = self.backups.iter().rfind(|it| it.missing.is_empty()).map(|it| it.number);
        let last_whole = last_whole.filter(|_| !lacks_only_lost_alerts);
        let ways_back = self.backups.iter().filter(|it| keeps_way_back && self.is_way_back(it));
        let spared =
            Vec::from_iter(ways_back.chain(self.last_with_all_lines()).map(|it| it.number).chain(last_whole));
        let first_kept = self.first_kept();
        self.backups.retain(|it| it.number >= first_kept || spared.contains(&it.number));
        self.unfinished = None;
    }
}

async fn read(store: &Store) -> Result<Option<(Bytes, UpdateVersion)>, Error> {
    let attempt = || async move {
        let reply = store.get(&BACKUP_MANIFEST.into()).await?;
        let version = UpdateVersion { e_tag: reply.meta.e_tag.clone(), version: reply.meta.version.clone() };
        Ok((reply.bytes().await?, version))
    };
    match Retry::BRIEFLY.run(attempt, |error| RefusalKind::of(error).may_pass().into()).await {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        read => {
            read.map(Some).map_err(|error| Error::cannot("read", BACKUP_MANIFEST, ReadError::from(error)))
        }
    }
}

mod as_base64 {
    use base64::Engine;
    use base64::prelude::BASE64_STANDARD;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};
    use spoor_catalog::Image;

    pub fn serialize<S: Serializer>(image: &Image, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(image.encode()))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Image, D::Error> {
        let sealed = BASE64_STANDARD.decode(String::deserialize(input)?).map_err(D::Error::custom)?;
        Image::decode(&sealed).map_err(D::Error::custom)
    }
}
