//! A restore's note in the backup's place, which keeps later backups from deleting what it reads.
//!
//! The restore writes its hold and then reads the manifest. A backup writes the manifest and then reads the holds. So either
//! the restore sees that its backup has been dropped, or the backup sees the hold.

use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use spoor_model::{Environment, Timestamp};
use spoor_store::{Path, ReadError, Reader, Store, put_immutable};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;
use crate::deletion::delete;
use crate::listing::keys_in;
use crate::manifest::Backup;
use crate::records::encode;

const FOLDER: &str = "holds";
/// Nothing tells an abandoned restore from an interrupted one, and erased lines must leave the backups some day.
const LEASE: Duration = Duration::from_secs(7 * 24 * 3_600);
const RENEW_EVERY: Duration = Duration::from_secs(3_600);

#[derive(Serialize, Deserialize)]
pub(crate) struct Hold {
    pub index_url: String,
    pub until: Timestamp,
    /// The manifest may have dropped it.
    pub backup: Backup,
}

impl Hold {
    /// Deletes those that have lapsed.
    pub async fn all_in(place: &Store, now: Timestamp) -> Result<Vec<Self>, Error> {
        let keys = keys_in(place, &FOLDER.into()).await?;
        let holds = try_join_all(keys.iter().map(|key| read(place, key))).await?;
        let (live, lapsed): (Vec<_>, Vec<_>) = holds.into_iter().flatten().partition(|it| it.until > now);
        delete(place, &Vec::from_iter(lapsed.iter().map(|it| key_of(&it.index_url)))).await?;
        Ok(live)
    }
}

fn key_of(index_url: &str) -> Path {
    format!("{FOLDER}/{:016x}", xxh3_64(index_url.as_bytes())).into()
}

/// One that is damaged holds nothing, and its restore writes it again.
async fn read(place: &Store, key: &Path) -> Result<Option<Hold>, Error> {
    match Reader::from(place.clone()).whole(key).await {
        Ok(bytes) => Ok(serde_json::from_slice(&bytes).ok()),
        Err(ReadError::Missing) => Ok(None),
        Err(error) => Err(Error::cannot("read", key, error)),
    }
}

/// A restore may have no right to write in the backup's place, and must work all the same.
pub(crate) struct Holder {
    pub place: Store,
    pub index_url: String,
    pub backup: Backup,
}

impl Holder {
    /// What an earlier run of the restore to this index has held.
    pub async fn held_for(place: &Store, index_url: &str) -> Result<Option<Backup>, Error> {
        Ok(read(place, &key_of(index_url)).await?.map(|hold| hold.backup))
    }

    pub async fn hold(&self, environment: &Environment) -> Result<(), Error> {
        let (index_url, backup) = (self.index_url.clone(), self.backup.clone());
        let (key, hold) =
            (key_of(&index_url), Hold { index_url, until: environment.now().plus(LEASE), backup });
        let written = put_immutable(&self.place, &key, encode(&hold)).await;
        written.map_err(|error| Error::cannot("write", key, ReadError::from(error)))
    }

    /// Holds the backup for as long as the work takes, and lets go of it if that succeeds.
    pub async fn during<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let renew = async {
            loop {
                sleep(RENEW_EVERY).await;
                let _ = self.hold(&Environment::system()).await;
            }
        };
        let outcome = tokio::select! { outcome = work => outcome?, never = renew => never };
        self.release().await;
        Ok(outcome)
    }

    /// If it fails, the hold lapses.
    pub async fn release(&self) {
        let _ = delete(&self.place, &[key_of(&self.index_url)]).await;
    }
}
