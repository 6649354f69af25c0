//! A file that is to be indexed again and cannot be fetched is read from the index's copy of it, if there is one.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{FileEntry, Ledger};
use spoor_model::Reading;
use spoor_store::{ReadError, Reader};

use super::admit::{Admitted, trouble};
use super::crew::FileResult;
use super::held_blocks::HeldBlocks;
use super::origin::Origin;
use super::whole_copy;
use crate::node::{Node, Place};
use crate::readable::can_be_read;
use crate::task::{Outcome, Reason};

const FILES_AT_ONCE: usize = 32;

pub(super) async fn use_copies(node: &Node, ledger: &Ledger, files: &mut [Admitted]) -> Result<(), Outcome> {
    let asked = stream::iter(0..files.len()).map(|at| needs_its_copy(node, &files[at]));
    let needs: Vec<bool> = asked.buffered(FILES_AT_ONCE).try_collect().await.map_err(trouble)?;
    let mut files =
        Vec::from_iter(files.iter_mut().zip(needs).filter(|(_, needs)| *needs).map(|(file, _)| file));
    let index = &Reader::from(node.config.index.clone());
    let entries = files.iter().flat_map(|file| &file.replaces).collect();
    let mut held = HeldBlocks::of(ledger, index, entries).await.map_err(trouble)?;
    for Admitted { replaces, item, origin, .. } in &mut files {
        let Some(entry) = replaces else { continue };
        // A damaged segment's rows may yet be read, and must not be given up.
        let Some(rows) = held.take_undamaged(entry) else { continue };
        let may_have_expired = ledger.snapshot().source(item.source.id).is_some_and(|state| {
            Some(entry.time().from) < state.once_retained_from.max(Some(state.retained_from))
        });
        let assembled = whole_copy::assemble(index, entry, rows, may_have_expired).await;
        let Some(copy) = assembled.map_err(trouble)? else { continue };
        // 0.1.0 and 0.2.0 cut many a record into its lines.
        let fewest_records = if entry.facts.reading == Reading::default() { 0 } else { copy.records() };
        Arc::make_mut(item).fewest_records = Some(fewest_records);
        *origin = Origin::Copy(Arc::new(copy));
    }
    Ok(())
}

/// Records that are read without the text around them may lose their fields or times, which could never be undone.
pub(super) fn reads_worse(Admitted { origin, replaces, .. }: &Admitted, result: &FileResult) -> bool {
    let (Origin::Copy(copy), Some(old), doubts) = (origin, replaces, result.findings.doubts) else {
        return false;
    };
    copy.own_bytes.is_some()
        && (doubts.without_fields > old.facts.records_without_fields
            || doubts.guessed_times > old.facts.guessed_times)
}

async fn needs_its_copy(
    node: &Node,
    Admitted { replaces, item, leased, .. }: &Admitted,
) -> Result<bool, ReadError> {
    // 0.1.0 and 0.2.0 noted no copies in the ledger.
    let may_have_copy = |it: &&FileEntry| it.facts.copied || it.facts.reading == Reading::default();
    let (Some(entry), Reason::Reindex { .. }) = (replaces.as_ref().filter(may_have_copy), leased.task.reason)
    else {
        return Ok(false);
    };
    match node.reader(Place::of(&item.source)) {
        _ if entry.is_displaced() => Ok(true),
        Ok(logs) => Ok(!can_be_read(&logs, &entry.file.key, &entry.file.version).await?),
        Err(_) => Ok(false),
    }
}
