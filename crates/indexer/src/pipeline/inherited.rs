//! Files that 0.1.0 or 0.2.0 indexed. Their entries have no digest and do not note copies, so their blocks are asked.
//! So are those of a log that has no mark, and grows before its turn to be indexed again, and those of a file that any
//! earlier reading copied, and that cannot be fetched.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{FileEntry, Ledger};
use spoor_model::{CopyPolicy, FIRST_ASIDE, FileRef, Reading, Source};
use spoor_records::preamble_of;
use spoor_segment::Candidate;
use spoor_store::{ReadError, Reader, has_grown, object_path};

use super::admit::{Admitted, trouble};
use super::held_blocks::HeldBlocks;
use super::index_copy::open;
use super::lineage::is_unmarked;
use super::marks::Marker;
use super::origin::Origin;
use super::rotation::earlier_keys;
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
    let with_blocks = |(file, needs): (Admitted, bool)| {
        let entry = file.replaces.as_ref().filter(|_| needs);
        let copy = entry.filter(|it| !file.item.is_redone && held.may_have_copy(it)).map(|it| held.first(it));
        let blocks = entry
            .and_then(|it| if file.item.is_redone { Some(held.take_rows(it)) } else { held.take_whole(it) });
        (blocks, copy, file)
    };
    let consult_one = |(blocks, copy, mut file): (Option<Vec<_>>, Option<_>, Admitted)| async move {
        if let Some(first) = copy {
            file.kin.unmarked.is_only_in_index = !is_still_in_a_file(index, &file, first).await?;
        }
        match blocks {
            Some(blocks) if file.item.is_redone => {
                read_from_copy(&mut file, index, blocks).await.map_err(trouble)?
            }
            Some(blocks) if has_been_added_to(&file) => {
                note_old_part(node, index, &mut file, &blocks).await?
            }
            Some(blocks) if may_be_retagged(&file) => {
                return Ok((holds_the_same(node, index, &file, &blocks).await.map_err(trouble)?, file));
            }
            _ => {}
        }
        Ok::<_, Outcome>((false, file))
    };
    let all = Vec::from_iter(files.drain(..).zip(needs).map(with_blocks));
    let consulted: Vec<_> = stream::iter(all).map(consult_one).buffered(FILES_AT_ONCE).try_collect().await?;
    let mut repeats = Vec::new();
    for (is_repeat, file) in consulted {
        if is_repeat { repeats.push(file) } else { files.push(file) }
    }
    Ok(repeats)
}

fn has_been_added_to(Admitted { replaces, item, .. }: &Admitted) -> bool {
    let has_grown = |entry: &FileEntry| has_grown(&entry.file.version.etag, &item.file.version.etag);
    replaces.as_ref().is_some_and(|entry| is_unmarked(entry) && has_grown(entry))
}

/// The log may also have been emptied and filled anew, and then every match must page.
async fn note_old_part(
    node: &Node,
    index: &Reader,
    file: &mut Admitted,
    blocks: &[Candidate],
) -> Result<(), Outcome> {
    let records = &blocks[..blocks.partition_point(|block| block.info.first_record < FIRST_ASIDE)];
    let is_plain =
        |Candidate { info, .. }: &Candidate| info.raw.end - info.raw.start == u64::from(info.bytes);
    if records.iter().all(is_plain) && holds_the_same(node, index, file, records).await.map_err(trouble)? {
        file.kin.unmarked.old_bytes = records.iter().map(|block| block.info.raw.end).max();
    }
    Ok(())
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
        _ => has_been_added_to(admitted) || is_inherited || (is_unmarked(entry) && entry.facts.copied),
    })
}

fn may_be_retagged(Admitted { replaces, item, .. }: &Admitted) -> bool {
    let is_alike = |it: &FileEntry| {
        it.facts.reading == Reading::default() && it.file.version.size == item.file.version.size
    };
    replaces.as_ref().is_some_and(is_alike)
}

/// Whether a local log, or a file that was rotated from it, starts with this copy of a block.
async fn is_still_in_a_file(
    index: &Reader,
    file: &Admitted,
    first: Option<Candidate>,
) -> Result<bool, Outcome> {
    let (Some(folder), Some(first)) = (file.folder.clone(), first) else { return Ok(false) };
    let Some(text) = open(index, &first, Default::default()).await.map_err(trouble)? else {
        return Ok(false);
    };
    let (mut marker, key) = (Marker::stopping_at([]), file.item.file.key.clone());
    marker.add(preamble_of(&first.info).as_bytes());
    marker.add(&text);
    let look = move || {
        let logs = earlier_keys(&key).into_iter().chain([key.clone()]);
        let neighbours = folder.neighbours(&key);
        let rotated = logs.flat_map(|log| neighbours.rotated_from(&log).to_vec());
        [key.clone()].into_iter().chain(rotated).any(|key| folder.holds(&key, marker.mark()))
    };
    tokio::task::spawn_blocking(look).await.map_err(trouble)
}

async fn read_from_copy(file: &mut Admitted, index: &Reader, rows: Vec<Candidate>) -> Result<(), ReadError> {
    let Some(entry) = &file.replaces else { return Ok(()) };
    let whole = whole_copy::assemble(index, entry, rows).await?;
    let Some(((copy, asides), item)) = whole.zip(Arc::get_mut(&mut file.item)) else { return Ok(()) };
    let mut source = Source::clone(&item.source);
    source.settings.read.copy = CopyPolicy::Always;
    (item.source, item.earlier_asides) = (Arc::new(source), asides);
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
