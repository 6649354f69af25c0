//! Files that 0.1.0 or 0.2.0 indexed. Their entries have no digest and do not note copies, so their blocks are asked.
//! So are those of a log that has no mark, and grows before its turn to be indexed again.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{FileEntry, FileOutcome, Ledger};
use spoor_model::{CopyPolicy, FIRST_ASIDE, FileId, FileRef, Reading, SegmentId, Source, TimeRange};
use spoor_records::preamble_of;
use spoor_segment::{Candidate, SegmentReader};
use spoor_store::{ReadError, Reader, has_grown, object_path};

use super::admit::{Admitted, trouble};
use super::index_copy::{IndexCopy, open, unless_damaged};
use super::lineage::is_unmarked;
use super::origin::Origin;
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
    let needs: Vec<bool> = asked.buffered(FILES_AT_ONCE).collect().await;
    let entries =
        files.iter().zip(needs).filter_map(|(file, needs)| file.replaces.as_ref().filter(|_| needs));
    let index = &Reader::from(node.config.index.clone());
    let mut blocks = blocks_of(ledger, index, entries.collect()).await?;
    let with_blocks =
        |file: Admitted| (file.replaces.as_ref().and_then(|entry| blocks.remove(&entry.file.id)), file);
    let consult_one = |(blocks, mut file): (Option<Vec<Candidate>>, Admitted)| async move {
        match blocks {
            Some(blocks) if file.item.is_redone => read_from_copy(&mut file, index, blocks),
            Some(blocks) if has_been_added_to(&file) => {
                note_old_part(node, index, &mut file, &blocks).await?
            }
            Some(blocks) => {
                return Ok((holds_the_same(node, index, &file, &blocks).await.map_err(trouble)?, file));
            }
            None => {}
        }
        Ok::<_, Outcome>((false, file))
    };
    let all = Vec::from_iter(files.drain(..).map(with_blocks));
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

async fn needs_its_blocks(node: &Node, admitted: &Admitted) -> bool {
    let Admitted { replaces, item, leased, .. } = admitted;
    if has_been_added_to(admitted) {
        return true;
    }
    let is_inherited = |entry: &&FileEntry| entry.facts.reading == Reading::default() && entry.is_listed();
    let Some(FileEntry { file, .. }) = replaces.as_ref().filter(is_inherited) else { return false };
    match (leased.task.reason, node.reader(Place::of(&item.source))) {
        (Reason::Reindex { .. }, Ok(logs)) => can_be_read(&logs, &file.key, &file.version).await == Ok(false),
        _ => file.version.size == item.file.version.size && file.version.etag != item.file.version.etag,
    }
}

/// In order. It leaves out a file of which any are damaged, or past retention.
async fn blocks_of(
    ledger: &Ledger,
    index: &Reader,
    entries: Vec<&FileEntry>,
) -> Result<HashMap<FileId, Vec<Candidate>>, Outcome> {
    let (mut places, mut successors) = (BTreeMap::<SegmentId, TimeRange>::new(), HashMap::new());
    for (entry, &first) in
        Vec::from_iter(entries.iter().flat_map(|entry| entry.segments.iter().map(move |id| (entry, id))))
    {
        if let Entry::Vacant(unknown) = successors.entry(first) {
            unknown.insert(ledger.live_segment(first).await.map_err(trouble)?);
        }
        if let Some(live) = successors[&first] {
            let time = places.entry(live).or_insert(TimeRange::EMPTY);
            *time = time.hull(entry.time());
        }
    }
    let wanted: HashSet<_> = entries.iter().map(|entry| entry.file.id).collect();
    let mut found = HashMap::<FileId, Vec<Candidate>>::new();
    for (id, time) in places {
        let Some(segment) = ledger.snapshot().segment(id) else { continue };
        let read = async {
            SegmentReader::new(index.clone(), &segment.meta)?.blocks_of(|id| wanted.contains(&id), time).await
        };
        for block in unless_damaged(read.await).map_err(trouble)?.into_iter().flatten() {
            found.entry(block.info.file.id).or_default().push(block);
        }
    }
    let whole = |entry: &FileEntry| {
        let mut blocks = found.remove(&entry.file.id)?;
        blocks.sort_by_key(|block| block.info.first_record);
        let held: u64 = blocks.iter().map(|block| u64::from(block.info.records)).sum();
        matches!(entry.outcome, FileOutcome::Indexed { records, .. } if records == held)
            .then_some((entry.file.id, blocks))
    };
    Ok(entries.into_iter().filter_map(whole).collect())
}

fn read_from_copy(file: &mut Admitted, index: &Reader, blocks: Vec<Candidate>) {
    let Some(item) =
        Arc::get_mut(&mut file.item).filter(|_| blocks.iter().all(|block| block.info.raw.is_empty()))
    else {
        return;
    };
    let mut source = Source::clone(&item.source);
    source.settings.read.copy = CopyPolicy::Always;
    item.source = Arc::new(source);
    file.origin = Origin::Copy(Arc::new(IndexCopy {
        index: index.clone(),
        preamble: preamble_of(&blocks[0].info),
        blocks,
    }));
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
