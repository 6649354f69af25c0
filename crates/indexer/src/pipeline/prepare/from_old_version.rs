//! An object that is to be indexed again, and has been overwritten or deleted, is read by its version ID.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_store::{OldVersion, ReadError};

use crate::pipeline::admit::Admitted;
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::identity::{Context, Subject, not_in_rest};
use crate::readable::{can_be_read, old_version_of};
use crate::task::Reason;

const FILES_AT_ONCE: usize = 32;

pub(crate) async fn use_old_versions(context: &Context<'_>, files: &mut [Admitted]) -> Result<(), ReadError> {
    let asked = stream::iter(0..files.len()).map(|at| needed_by(&files[at]));
    let versions: Vec<_> = asked.buffered(FILES_AT_ONCE).try_collect().await?;
    for (file, old) in files.iter_mut().zip(versions) {
        let (Some(old), Origin::Bucket(logs), Some(entry)) = (old, &file.origin, &file.replaces) else {
            continue;
        };
        let origin = Origin::OldVersion(old.into());
        // A rest's version also has the lines that other files have taken.
        if entry.facts.stream.as_ref().is_some_and(|it| it.is_rest) {
            let subject = Subject { origin: origin.clone(), ..file.subject(context.node) };
            let Some(numbers) = not_in_rest(context, &subject, (entry, logs)).await? else { continue };
            Arc::make_mut(&mut file.item).left_out = numbers.into();
        }
        file.origin = origin;
    }
    Ok(())
}

async fn needed_by(file: &Admitted) -> Result<Option<OldVersion>, ReadError> {
    let (Origin::Bucket(logs), Some(entry), true) = (&file.origin, &file.replaces, file.item.is_redone)
    else {
        return Ok(None);
    };
    // Only an entry with a stream says that it is a rest. That is made anew only if it is lost.
    let is_lost = matches!(file.leased.task.reason, Reason::Rebuild { .. });
    let may_be_rest =
        entry.facts.copied && entry.facts.stream.as_ref().is_none_or(|it| it.is_rest && !is_lost);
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
