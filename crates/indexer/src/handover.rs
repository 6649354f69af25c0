//! A source that is split off reads its files anew, which takes their lines from its parent. This moves what it could not
//! read: deleted, overwritten and archived files, with their blocks, and failed ones, with their gaps and dismissals.

use std::collections::{BTreeSet, HashMap};
use std::ops::Bound::Unbounded;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{
    Clue, Command, CommitError, FileEntry, FileOutcome, Ledger, PublishedFile, Refusal, Share, Succession,
};
use spoor_model::{FileRef, Source, SourceId};
use spoor_segment::extract_files;
use spoor_store::Reader;

use crate::Error;
use crate::discovery::{Order, order};
use crate::divisions::Takers;
use crate::node::Node;
use crate::pipeline::{clues_of_removed, names_from_outside};
use crate::readable::is_damage;

/// Each commit reads all the segments that its files are in.
const FILES_PER_COMMIT: usize = 1_000;
const LOOKUPS_AT_ONCE: usize = 64;

/// Whether the parent has none of the source's lines any more. It keeps them while a part of its index is damaged.
pub(crate) async fn finish(node: &Node, parent: &Source, heir: SourceId) -> Result<bool, Error> {
    let is_damaged = || {
        node.catalog
            .latest()
            .segments()
            .any(|it| it.damaged.is_some() && it.meta.sources.contains(&parent.id))
    };
    if !is_damaged() {
        order(node, heir, Order::Settle).await?;
    }
    while !is_damaged() {
        if move_all(node, parent, heir).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// False if some must be tried again.
async fn move_all(node: &Node, parent: &Source, heir: SourceId) -> Result<bool, Error> {
    let ledger = node.catalog.confirmed_ledger().await?;
    let Some(state) = ledger.snapshot().source(parent.id) else { return Ok(true) };
    let takers = Takers::of(node, ledger.snapshot(), &state.source).map_err(Error::Invalid)?;
    let (mut entries, mut batch) = (ledger.entries(parent.id, (Unbounded, Unbounded)), Vec::new());
    let (mut has_moved_all, mut is_any_due) = (true, false);
    while let Some(entry) = entries.try_next().await? {
        let matters = entry.records() > 0 || matches!(entry.outcome, FileOutcome::Failed { .. });
        if matters && takers.find(entry.name()).is_some_and(|(taker, _)| taker == heir) {
            // The heir has a last pass of its own.
            match state.reindexing.last_pass().is_none() && state.must_reindex(&entry) {
                true => is_any_due = true,
                false => batch.push(entry),
            }
        }
        if batch.len() == FILES_PER_COMMIT {
            has_moved_all &= move_batch(node, parent, heir, std::mem::take(&mut batch)).await?;
        }
    }
    has_moved_all &= move_batch(node, parent, heir, batch).await?;
    drop((entries, takers));
    drop(ledger);
    // The order to index a file again would not follow it.
    if is_any_due {
        let mut snapshots = node.catalog.changes();
        let _ = snapshots.wait_for(|it| it.source(parent.id).is_none_or(|it| it.files_ordered() == 0)).await;
    }
    Ok(has_moved_all && !is_any_due)
}

async fn move_batch(
    node: &Node,
    parent: &Source,
    heir: SourceId,
    entries: Vec<FileEntry>,
) -> Result<bool, Error> {
    let ledger = node.catalog.confirmed_ledger().await?;
    let moves = stream::iter(entries.clone()).map(|entry| as_moved(node, &ledger, parent, heir, entry));
    let moves: Vec<_> = moves.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
    let (mut files, mut ids, mut first_places) = (Vec::new(), HashMap::new(), BTreeSet::new());
    for (entry, moved) in entries.into_iter().zip(moves) {
        let Some(moved) = moved else { continue };
        ids.insert(entry.file.id, moved.file.id);
        first_places.extend(entry.segments);
        files.push(moved);
    }
    if files.is_empty() {
        return Ok(true);
    }
    let (snapshot, index) = (ledger.snapshot(), Reader::from(node.config.index.clone()));
    let (mut places, mut segments) = (BTreeSet::new(), Vec::new());
    for first in first_places {
        let place = ledger.live_segment(first).await?.filter(|place| places.insert(*place));
        let Some(segment) = place.and_then(|place| snapshot.segment(place)) else { continue };
        match extract_files(&index, &segment.meta, (heir, &ids), &node.environment, snapshot.seq()).await {
            Ok(extract) => segments.extend(extract),
            Err(error) if is_damage(&error) => {
                let cause = error.to_string();
                node.catalog.commit(Command::MarkDamaged { segment: segment.meta.id, cause }).await?;
                return Ok(false);
            }
            Err(error) => return Err(Error::unavailable(error)),
        }
    }
    match node.catalog.commit(Command::Publish { files, segments, alerts: Vec::new() }).await {
        Ok(_) => Ok(true),
        Err(CommitError::Refused(Refusal::FilesChanged(_) | Refusal::UnknownSource(_))) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// `None` if the heir's own reading of the file has taken the entry's place.
async fn as_moved(
    node: &Node,
    ledger: &Ledger,
    parent: &Source,
    heir: SourceId,
    entry: FileEntry,
) -> Result<Option<PublishedFile>, Error> {
    let mut file =
        FileRef { id: entry.file.id.again(node.environment.random()), source: heir, ..entry.file.clone() };
    let (mut facts, mut held) = (entry.facts.clone(), ledger.file(heir, &file.key).await?);
    if let Some(own) = held.as_ref().filter(|it| it.outcome != FileOutcome::Forgotten) {
        let has_saved_lines = entry.records() > 0 || entry.is_gap();
        match own.file.version.same_content(&file.version) {
            true if matches!(own.outcome, FileOutcome::Failed { .. }) => {}
            false if has_saved_lines && !entry.is_displaced() => {
                (file.key, facts.gone) = (entry.displaced_key(), true);
                held = ledger.file(heir, &file.key).await?;
            }
            _ => return Ok(None),
        }
    }
    (facts.read_as_of, facts.excused) = (Some(ledger.snapshot().seq()), false);
    if let Some(stream) = &mut facts.stream {
        stream.alerted_as = names_from_outside(&parent.name, &entry);
    }
    let (takes, mut clues) = (vec![entry.take(Share::Whole)], clues_of_removed(&file));
    clues.extend(entry.opening_clue().map(Clue::unguarded));
    let log = Some(Succession { takes, clues, alerts: entry.alerts, ..Succession::default() });
    let replaces = held.map(|it| it.file.id);
    Ok(Some(PublishedFile { file, replaces, outcome: entry.outcome, facts, alerts: Vec::new(), log }))
}
