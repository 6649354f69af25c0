//! Files that 0.1.0 or 0.2.0 indexed. Their entries have no digest and do not note copies, so their blocks are asked.
//! So are those of a file that any earlier reading copied, and that is overwritten or cannot be fetched.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{FileEntry, FileOutcome, Ledger};
use spoor_model::{CopyPolicy, FileRef, Reading, Source};
use spoor_segment::Candidate;
use spoor_store::{ReadError, Reader, object_path};

use super::admit::{Admitted, trouble};
use super::copied_rows;
use super::held_blocks::{HeldBlocks, whole};
use super::index_copy::open;
use super::lineage::is_unmarked;
use super::origin::Origin;
use super::whole_copy;
use crate::node::{Node, Place};
use crate::readable::can_be_read;
use crate::task::{Outcome, Reason};

const FILES_AT_ONCE: usize = 32;

/// Has those that cannot be fetched read from their copies. Takes out, and gives, those that only have a new ETag.
pub(super) async fn consult(
    node: &Node,
    ledger: &Ledger,
    files: &mut Vec<Admitted>,
) -> Result<Vec<Admitted>, Outcome> {
    let asked = stream::iter(0..files.len()).map(|at| needs_its_blocks(node, &files[at]));
    let needs: Vec<bool> = asked.buffered(FILES_AT_ONCE).try_collect().await.map_err(trouble)?;
    let entries =
        files.iter().zip(&needs).filter_map(|(file, needs)| file.replaces.as_ref().filter(|_| *needs));
    let index = &Reader::from(node.config.index.clone());
    let mut held = HeldBlocks::of(ledger, index, entries.collect()).await.map_err(trouble)?;
    let with_blocks = |(mut file, needs): (Admitted, bool)| {
        let entry = file.replaces.as_ref().filter(|_| needs);
        file.kin.unmarked.is_copied = entry.is_some_and(|it| held.may_have_copy(it));
        (entry.map(|it| held.take_rows(it)), file)
    };
    let consult_one = |(rows, mut file): (Option<Vec<_>>, Admitted)| async move {
        let Some(rows) = rows else { return Ok((false, file)) };
        if file.item.is_redone {
            return read_from_copy(&mut file, index, rows).await.map(|()| (false, file));
        }
        file.kin.unmarked.sketch = copied_rows::sketch(index, &rows).await?;
        let blocks = file.replaces.as_ref().filter(|_| may_be_retagged(&file)).and_then(|it| whole(it, rows));
        match blocks {
            Some(blocks) => Ok((holds_the_same(node, index, &file, &blocks).await?, file)),
            None => Ok((false, file)),
        }
    };
    let all = Vec::from_iter(files.drain(..).zip(needs).map(with_blocks));
    let consulted: Vec<_> =
        stream::iter(all).map(consult_one).buffered(FILES_AT_ONCE).try_collect().await.map_err(trouble)?;
    let mut repeats = Vec::new();
    for (is_repeat, file) in consulted {
        if is_repeat { repeats.push(file) } else { files.push(file) }
    }
    Ok(repeats)
}

async fn needs_its_blocks(node: &Node, admitted: &Admitted) -> Result<bool, ReadError> {
    let Admitted { replaces, item, leased, .. } = admitted;
    let Some(entry @ FileEntry { file, .. }) =
        replaces.as_ref().filter(|it| it.is_listed() || is_unmarked(it))
    else {
        return Ok(false);
    };
    let is_inherited = entry.facts.reading == Reading::default() && entry.is_listed();
    let has_older_copy =
        entry.facts.reading.version < Reading::VERSION && entry.facts.copied && is_unmarked(entry);
    Ok(match (leased.task.reason, node.reader(Place::of(&item.source))) {
        (Reason::Reindex { .. }, Ok(logs)) if is_inherited || (has_older_copy && entry.is_listed()) => {
            !can_be_read(&logs, &file.key, &file.version).await?
        }
        _ if file.version.same_content(&item.file.version) => false,
        _ => is_inherited || (entry.facts.copied && is_unmarked(entry)),
    })
}

fn may_be_retagged(Admitted { replaces, item, .. }: &Admitted) -> bool {
    let is_alike = |it: &FileEntry| {
        it.facts.reading == Reading::default() && it.file.version.size == item.file.version.size
    };
    replaces.as_ref().is_some_and(is_alike)
}

async fn read_from_copy(file: &mut Admitted, index: &Reader, rows: Vec<Candidate>) -> Result<(), ReadError> {
    let Some(entry) = &file.replaces else { return Ok(()) };
    let whole = whole_copy::assemble(index, entry, rows).await?;
    let Some((copy, item)) = whole.zip(Arc::get_mut(&mut file.item)) else { return Ok(()) };
    let mut source = Source::clone(&item.source);
    source.settings.read.copy = CopyPolicy::Always;
    item.source = Arc::new(source);
    item.fewest_records = Some(match entry.outcome {
        // 0.1.0 and 0.2.0 cut many a record into its lines.
        FileOutcome::Indexed { records, .. } if entry.facts.reading != Reading::default() => records,
        _ => 0,
    });
    file.origin = Origin::Copy(Arc::new(copy));
    Ok(())
}

/// Whether every block's checksum holds in the version that is to be indexed.
async fn holds_the_same(
    node: &Node,
    index: &Reader,
    file: &Admitted,
    blocks: &[Candidate],
) -> Result<bool, ReadError> {
    let (FileRef { key, version, .. }, Ok(logs)) =
        (&*file.item.file, node.reader(Place::of(&file.item.source)))
    else {
        return Ok(false);
    };
    for block in blocks {
        let raw = logs
            .range(&object_path(key), block.info.raw.clone(), Some(&version.etag))
            .await
            .unwrap_or_default();
        if raw.is_empty() || open(index, block, raw).await?.is_none() {
            return Ok(false);
        }
    }
    Ok(true)
}
