//! Tells the index's backups of each token that is revoked, so that no restore lets it in again.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use spoor_backup::{LastBackup, note_revocations};
use spoor_catalog::{Catalog, Snapshot};
use spoor_store::Abilities;
use tokio::time::{sleep, timeout};

use crate::access::revoked_hashes;

const DUTY: &str = "revocations";
const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// False if there is no backup at that URL, as far as this node can see.
async fn tell(url: &str, snapshot: &Snapshot) -> Result<bool, String> {
    let Ok(place) = spoor_store::open(url) else { return Ok(false) };
    let told = timeout(PATIENCE, note_revocations(&place, &revoked_hashes(snapshot))).await;
    told.map_err(|_| "it does not answer")?.map_err(|error| error.to_string())
}

fn places(snapshot: &Snapshot) -> Vec<String> {
    if snapshot.is_trial() { Vec::new() } else { snapshot.other_areas() }
}

/// Gives a warning for each backup that could not be told.
pub(crate) async fn tell_backups(snapshot: &Snapshot) -> Vec<String> {
    let last = &LastBackup::of(snapshot).map(|it| it.url);
    let warning = |url: String| async move {
        let cause = match tell(&url, snapshot).await {
            Ok(false) if Some(&url) == last.as_ref() => "this node sees none there".to_owned(),
            told => told.err()?,
        };
        Some(format!(
            "The backup in {url} has not been told: {cause}. Nodes keep trying. If you restore it, name this token \
             with `--revoke`."
        ))
    };
    join_all(places(snapshot).into_iter().map(warning)).await.into_iter().flatten().collect()
}

/// For a backup that was out of reach, or lies in a directory that only this node has.
pub(crate) async fn keep_telling(catalog: Catalog) {
    let mut told = BTreeMap::new();
    loop {
        sleep(LOOK_EVERY).await;
        let snapshot = catalog.latest();
        let mut due = places(&snapshot);
        due.retain(|url| Abilities::of(url).is_file_system || catalog.owns(DUTY));
        let hashes = if due.is_empty() { continue } else { revoked_hashes(&snapshot) };
        due.retain(|url| !hashes.is_empty() && told.get(url) != Some(&hashes));
        let last = LastBackup::of(&snapshot).map(|it| it.url);
        for url in due {
            match tell(&url, &snapshot).await {
                Ok(is_there) if is_there || Some(&url) != last.as_ref() => {
                    _ = told.insert(url, hashes.clone())
                }
                _ => sleep(RETRY_AFTER).await,
            }
        }
    }
}
