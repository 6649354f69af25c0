//! An object that is to be indexed again, and has been overwritten or deleted, is read by its version ID.

use futures::{StreamExt, TryStreamExt, stream};
use spoor_store::{OldVersion, ReadError};

use crate::pipeline::admit::Admitted;
use crate::pipeline::fetch::origin::Origin;
use crate::readable::{can_be_read, old_version_of};

const FILES_AT_ONCE: usize = 32;

pub(crate) async fn use_old_versions(files: &mut [Admitted]) -> Result<(), ReadError> {
    let asked = stream::iter(0..files.len()).map(|at| needed_by(&files[at]));
    let versions: Vec<_> = asked.buffered(FILES_AT_ONCE).try_collect().await?;
    for (file, old) in files.iter_mut().zip(versions) {
        if let Some(old) = old {
            file.origin = Origin::OldVersion(old.into());
        }
    }
    Ok(())
}

async fn needed_by(file: &Admitted) -> Result<Option<OldVersion>, ReadError> {
    let (Origin::Bucket(logs), Some(entry), true) = (&file.origin, &file.replaces, file.item.is_redone)
    else {
        return Ok(None);
    };
    // A rest's version also has the lines that other files have taken. Only an entry with a stream says that it is one.
    let may_be_rest = entry.facts.copied && entry.facts.stream.as_ref().is_none_or(|it| it.is_rest);
    // Spares a bucket without versions one more request for each file.
    let may_have_one = entry.file.version.id.is_some() || entry.facts.gone;
    if may_be_rest || !may_have_one {
        return Ok(None);
    }
    if !entry.is_displaced() && can_be_read(logs, entry.name(), &entry.file.version).await? {
        return Ok(None);
    }
    old_version_of(logs, entry.name(), entry).await
}
