//! Notes of what was revoked after a backup was taken. They lie beside it, since the index's own record is lost with the
//! index. Each is one small object that is never replaced, so no backup that runs meanwhile can drop it.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_store::{ReadError, Store, put_immutable};

use crate::Error;
use crate::listing::keys_in;
use crate::manifest::Manifest;

const FOLDER: &str = "revoked";
const NOTES_AT_ONCE: usize = 32;

/// False if the place holds no backup.
pub async fn note_revocations(place: &Store, hashes: &BTreeSet<String>) -> Result<bool, Error> {
    if Manifest::load(place).await?.is_none() {
        return Ok(false);
    }
    let note = |hash: String| async move {
        let key = format!("{FOLDER}/{hash}").into();
        let written = put_immutable(place, &key, "revoked\n".into()).await;
        written.map_err(|error| Error::cannot("write", FOLDER, ReadError::from(error)))
    };
    let notes = stream::iter(hashes - &noted(place).await?).map(note).buffer_unordered(NOTES_AT_ONCE);
    notes.try_collect().await.map(|()| true)
}

pub(crate) async fn noted(place: &Store) -> Result<BTreeSet<String>, Error> {
    Ok(keys_in(place, &FOLDER.into())
        .await?
        .iter()
        .filter_map(|key| key.filename())
        .map(Into::into)
        .collect())
}
