//! Which of the versions that a bucket keeps are to be read.

use spoor_catalog::{Command, FileEntry, RegisterUpdate, Snapshot};
use spoor_model::{FileVersion, Overwrites, Source, Timestamp};
use spoor_store::{Location, Provider, ReadError, RefusalKind, Versions};

use crate::failure::was_unreadable;
use crate::node::Node;

/// Holds a time. Earlier releases kept no entry of a file that was dismissed, so what they may have known must not come back.
const REGISTER: &str = "versions-from";

pub(crate) struct KeptVersions {
    pub bucket: String,
    /// With its slash, unless it is empty.
    pub folder: String,
    /// Each version that has landed since is owed. `None` until that is settled, from format 5 on.
    pub since: Option<Timestamp>,
}

impl KeptVersions {
    pub fn of(node: &Node, source: &Source) -> Option<Self> {
        let Ok(Location::Bucket { provider: Provider::Aws, bucket, prefix }) = Location::parse(&source.url)
        else {
            return None;
        };
        let snapshot = node.catalog.latest();
        let from = snapshot.register(REGISTER).and_then(|it| postcard::from_bytes(&it.value).ok());
        // S3 dates an object to the second.
        let added = Timestamp::from_seconds(source.added_at.seconds());
        let folder = if prefix.is_empty() { prefix } else { prefix + "/" };
        let is_wanted = source.settings.overwrites != Overwrites::Replace && !source.is_internal();
        (node.config.lists_uploads && is_wanted).then(|| Self {
            bucket,
            folder,
            since: from.map(|it| added.max(Timestamp(it))),
        })
    }

    /// Those of a key that came after the newest one that `is_known`. It is denied if the bucket will not list them.
    pub async fn after(
        &self,
        (node, source): (&Node, &Source),
        key: &str,
        is_known: impl Fn(&FileVersion) -> bool,
    ) -> Result<Versions, ReadError> {
        let (bucket, path) = ((&*self.bucket, &source.settings.access), format!("{}{key}", self.folder));
        node.config.cloud.versions_after(bucket, &path, is_known).await.map_err(|cause| match cause.kind {
            RefusalKind::Lasting => ReadError::Denied(cause.to_string()),
            _ => ReadError::Unavailable(cause.to_string()),
        })
    }
}

/// What settles from when on versions are owed, unless that is done.
pub(crate) fn owe_from(node: &Node, snapshot: &Snapshot, time: Timestamp) -> Option<Command> {
    let update = RegisterUpdate::set(REGISTER, None, postcard::to_stdvec(&time.0).ok()?);
    (node.config.lists_uploads && snapshot.register(REGISTER).is_none())
        .then(|| Command::Transact { registers: vec![update], alerts: Vec::new() })
}

/// Whether the entry's version has had its turn, and so have all before it.
pub(crate) fn had_its_turn(entry: &FileEntry) -> bool {
    !was_unreadable(entry) || entry.records() > 0 || entry.facts.dismissed || entry.facts.digest.is_some()
}

/// The ID decides, if the ledger has it.
pub(crate) fn is_same_upload(known: &FileVersion, listed: &FileVersion) -> bool {
    match known.id {
        Some(_) => known.id == listed.id,
        None => known.same_content(listed) && known.modified.seconds() == listed.modified.seconds(),
    }
}
