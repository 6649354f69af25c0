//! Ends the gap of an object that went before it was read, once its bytes prove to be indexed under another key, in any
//! source. A bucket renames by copying, and the copy may get another ETag. An equal size alone is no proof.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Bound::Unbounded;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use spoor_catalog::{Amend, Command, CommitError, FileEntry, FileOutcome, Ledger, SourceState};
use spoor_model::{FileId, FileRef, FileVersion};
use spoor_store::{Abilities, EtagCheck, ReadError, object_path};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::failure::went_unread;
use crate::node::{Node, Place};

const DUTY: &str = "moves";
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_hours(12);
/// A search reads the whole ledger.
const PAUSE_PER_SEARCH_TIME: u32 = 10;
const BYTES_PER_READ: u64 = 16 << 20;

/// Pairs of a lost object and an indexed one that are known to differ.
type Unlike = HashSet<(FileId, FileId)>;

pub(crate) async fn run(node: Arc<Node>) {
    let (mut unlike, mut known) = (Unlike::new(), BTreeSet::new());
    let (mut pause, mut due) = (SHORTEST_PAUSE, Instant::now());
    loop {
        let began = Instant::now();
        if node.catalog.owns(DUTY)
            && let ledger = node.catalog.ledger()
            && let Ok(lost) = lost_objects(&ledger).await
        {
            let before = std::mem::replace(&mut known, lost.iter().map(|it| it.file.id).collect());
            unlike.retain(|(lost, _)| known.contains(lost));
            if !known.is_subset(&before) {
                (pause, due) = (SHORTEST_PAUSE, began);
            }
            if due <= began {
                if let Err(error) = search(&node, &ledger, lost, &mut unlike).await {
                    tracing::debug!(%error, "cannot look for objects that were moved yet");
                }
                (due, pause) = (began + pause, (pause * 2).min(LONGEST_PAUSE));
            }
        }
        sleep(SHORTEST_PAUSE.max(began.elapsed() * PAUSE_PER_SEARCH_TIME)).await;
    }
}

pub(crate) async fn search_now(node: &Node) -> Result<(), Error> {
    let ledger = node.catalog.ledger();
    search(node, &ledger, lost_objects(&ledger).await?, &mut Unlike::new()).await
}

fn buckets(ledger: &Ledger) -> Vec<&SourceState> {
    let is_bucket =
        |it: &&SourceState| !Abilities::of(&it.source.url).is_file_system && !it.source.is_internal();
    ledger.snapshot().sources().filter(is_bucket).collect()
}

async fn lost_objects(ledger: &Ledger) -> Result<Vec<FileEntry>, Error> {
    let mut lost = Vec::new();
    for state in buckets(ledger) {
        let mut entries = ledger.troubled_files(state.source.id);
        while state.totals.files_failed > 0
            && let Some(entry) = entries.try_next().await?
        {
            lost.extend(went_unread(&entry).then_some(entry));
        }
    }
    Ok(lost)
}

async fn search(
    node: &Node,
    ledger: &Ledger,
    lost: Vec<FileEntry>,
    unlike: &mut Unlike,
) -> Result<(), Error> {
    let mut by_size = HashMap::<_, Vec<_>>::new();
    lost.into_iter().for_each(|entry| by_size.entry(entry.file.version.size).or_default().push(entry));
    for state in buckets(ledger) {
        if by_size.is_empty() {
            break;
        }
        let mut entries = ledger.entries(state.source.id, (Unbounded, Unbounded));
        while let Some(FileEntry { file: heir, outcome, .. }) = entries.try_next().await? {
            let was_read = matches!(outcome, FileOutcome::Indexed { .. } | FileOutcome::Expired);
            for entry in was_read.then(|| by_size.remove(&heir.version.size)).flatten().unwrap_or_default() {
                let (pair, version) = ((entry.file.id, heir.id), &entry.file.version);
                let is_copy = match heir.version.written_by() >= version.modified && !unlike.contains(&pair) {
                    true => has_bytes_of(node, state, &heir, version).await,
                    false => None,
                };
                if is_copy == Some(true) {
                    forget(node, &entry).await?;
                } else {
                    unlike.extend(is_copy.map(|_| pair));
                    by_size.entry(heir.version.size).or_default().push(entry);
                }
            }
        }
    }
    Ok(())
}

/// `None` if that cannot be told now.
async fn has_bytes_of(node: &Node, state: &SourceState, heir: &FileRef, lost: &FileVersion) -> Option<bool> {
    if heir.version.same_content(lost) {
        return Some(true);
    }
    let (mut check, path) = (EtagCheck::of(&lost.etag.text(), lost.size)?, object_path(&heir.key));
    let reader = node.reader(Place::of(&state.source)).ok()?;
    for start in (0..lost.size).step_by(BYTES_PER_READ as usize) {
        let range = start..lost.size.min(start + BYTES_PER_READ);
        let bytes = match reader.range(&path, range, Some(&heir.version.etag)).await {
            Err(ReadError::Missing | ReadError::Changed) => return Some(false),
            read => read.ok()?,
        };
        check = tokio::task::spawn_blocking(move || check.with(&bytes)).await.ok()?;
    }
    Some(check.fits())
}

async fn forget(node: &Node, entry: &FileEntry) -> Result<(), Error> {
    let command = Command::Amend { source: entry.file.source, files: vec![entry.amend(Amend::Forget)] };
    match node.catalog.commit(command).await {
        Ok(_) | Err(CommitError::Refused(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
