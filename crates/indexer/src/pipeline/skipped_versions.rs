//! An object may be overwritten several times between two reads. If its bucket has kept the versions between, each is indexed in
//! turn, as if it had been found in time.

use std::sync::Arc;

use spoor_model::Overwrites;
use spoor_store::{Location, OldVersion, ReadError, RefusalKind, object_path};

use super::admit::Admitted;
use super::origin::Origin;
use crate::node::Node;

/// True if the file is now the oldest such version. `continues_own` says that it starts with its key's last text, as all the
/// versions of a log that has only grown do.
pub(super) async fn go_back(
    node: &Node,
    file: &mut Admitted,
    continues_own: bool,
) -> Result<bool, ReadError> {
    let (source, key) = (&file.item.source, &file.item.file.key);
    let (Origin::Bucket(logs), Some(own), Ok(Location::S3 { bucket, prefix })) =
        (&file.origin, &file.replaces, Location::parse(&source.url))
    else {
        return Ok(false);
    };
    let (known, current) = (&own.file.version, &file.item.file.version);
    let is_wanted = node.config.lists_uploads && source.settings.overwrites != Overwrites::Replace;
    if !is_wanted || continues_own || known.id.is_none() || known.same_content(current) {
        return Ok(false);
    }
    let path = if prefix.is_empty() { key.clone() } else { format!("{prefix}/{key}") };
    let versions = match node
        .config
        .cloud
        .versions_after((&bucket, &source.settings.access), &path, known)
        .await
    {
        Ok(versions) => versions,
        Err(cause) if cause.kind == RefusalKind::Lasting => {
            tracing::warn!(source.name, key, %cause, "versions that were overwritten unread are not found");
            return Ok(false);
        }
        Err(cause) => return Err(ReadError::Unavailable(cause.to_string())),
    };
    let skipped = Vec::from_iter(versions.into_iter().skip_while(|it| !it.same_content(current)));
    for version in skipped
        .into_iter()
        .rev()
        .filter(|it| it.size > 0 && !it.same_content(known) && !it.same_content(current))
    {
        if let Some(old) = OldVersion::of(logs, object_path(key), &version)
            && old.can_be_read().await?
        {
            file.origin = Origin::Skipped(logs.clone());
            Arc::make_mut(&mut Arc::make_mut(&mut file.item).file).version = version;
            return Ok(true);
        }
    }
    Ok(false)
}
