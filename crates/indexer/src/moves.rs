//! Ends the gap of a file that went before it was read, once its bytes prove to be indexed: under its own name again, or under
//! another in any source. A bucket renames by copying, and the copy may get another ETag. An equal size alone is no proof.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Bound::Unbounded;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use spoor_catalog::{Amend, Command, CommitError, FileEntry, FileOutcome, Ledger, Mark, SourceState};
use spoor_model::rotation::follows;
use spoor_model::{FileId, FileRef, FileVersion};
use spoor_net::Services;
use spoor_store::{Abilities, EtagCheck, ReadError, object_path};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::node::{Node, Place};
use crate::notification::UNTOLD_ETAG;
use crate::pipeline::continues;
use crate::views::{FolderId, serve_view};

const DUTY: &str = "moves";
const CONTINUES: &str = "views.continues";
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
            && let Ok(lost) = lost_files(&ledger).await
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
    search(node, &ledger, lost_files(&ledger).await?, &mut Unlike::new()).await
}

async fn lost_files(ledger: &Ledger) -> Result<Vec<FileEntry>, Error> {
    let mut lost = Vec::new();
    for state in Vec::from_iter(ledger.snapshot().sources()) {
        let mut entries = ledger.troubled_files(state.source.id);
        while state.totals.files_failed > 0
            && let Some(entry) = entries.try_next().await?
        {
            lost.extend(entry.went_unread().then_some(entry));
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
    let (mut by_size, mut by_name) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
    let mut by_inode = HashMap::<_, Vec<_>>::new();
    for entry in &lost {
        if let Some(inode) = entry.file.version.etag.inode() {
            by_inode.entry((entry.file.source, inode)).or_default().push(entry);
        }
        by_size.entry(entry.file.version.size).or_default().push(entry);
        by_name.entry((entry.file.source, entry.name().to_owned())).or_default().push(entry);
    }
    let mut open = HashSet::<_>::from_iter(lost.iter().map(|it| it.file.id));
    for state in Vec::from_iter(ledger.snapshot().sources()) {
        let is_local = Abilities::of(&state.source.url).is_file_system;
        let may_be_here =
            |it: &FileEntry| open.contains(&it.file.id) && it.file.version.etag.inode().is_some() == is_local;
        if !lost.iter().any(may_be_here) {
            continue;
        }
        let mut entries = ledger.entries(state.source.id, (Unbounded, Unbounded));
        while let Some(heir) = entries.try_next().await? {
            if !matches!(heir.outcome, FileOutcome::Indexed { .. } | FileOutcome::Expired) {
                continue;
            }
            let alike = [
                by_size.get(&heir.file.version.size),
                by_name.get(&(heir.file.source, heir.file.key.clone())),
                heir.file.version.etag.inode().and_then(|inode| by_inode.get(&(heir.file.source, inode))),
            ];
            for entry in Vec::from_iter(alike.into_iter().flatten().flatten()) {
                let pair = (entry.file.id, heir.file.id);
                if !open.contains(&pair.0) || unlike.contains(&pair) {
                    continue;
                }
                match has_bytes_of(node, state, &heir.file, entry).await {
                    Some(true) => {
                        forget(node, entry).await?;
                        open.remove(&pair.0);
                    }
                    Some(false) => _ = unlike.insert(pair),
                    None => {}
                }
            }
        }
    }
    Ok(())
}

/// `None` if that cannot be told now. Under its own name or a rotated one, a log may have grown.
async fn has_bytes_of(node: &Node, state: &SourceState, heir: &FileRef, entry: &FileEntry) -> Option<bool> {
    let (lost, has_its_name) =
        (&entry.file.version, (heir.source, &*heir.key) == (entry.file.source, entry.name()));
    if heir.version.same_content(lost) {
        return Some(true);
    } else if heir.version.size < lost.size {
        return Some(false);
    } else if lost.etag.inode().is_some() {
        let is_rotated = lost.etag.has_grown_to(&heir.version.etag) && follows(&heir.key, entry.name());
        if !has_its_name && !is_rotated {
            return Some(false);
        }
        // The only node that has the file may be away.
        return is_shown_to_continue(node, &state.source.url, &heir.key, lost, entry.facts.start)
            .await
            .then_some(true);
    } else if !has_its_name && heir.version.written_by() < lost.modified {
        return Some(false);
    }
    // Of an object whose ETag was not told, the name is all that is known.
    if lost.etag.text().starts_with(UNTOLD_ETAG) {
        return Some(has_its_name);
    }
    let Some(mut check) = EtagCheck::of(&lost.etag.text(), lost.size) else {
        return Some(has_its_name && heir.version.size == lost.size);
    };
    let path = object_path(&heir.key);
    let reader = node.reader(Place::of(&state.source)).ok()?;
    for start in (0..lost.size).step_by(BYTES_PER_READ as usize) {
        let range = start..lost.size.min(start + BYTES_PER_READ);
        let bytes = match reader.range(&path, range, Some(&heir.version.etag)).await {
            Err(ReadError::Missing | ReadError::Changed) => return Some(false),
            read => read.ok()?,
        };
        check = spawn_blocking(move || check.with(&bytes)).await.ok()?;
    }
    Some(check.fits())
}

/// Whether any node shows that its file of this key [`continues`] the lost one.
async fn is_shown_to_continue(
    node: &Node,
    url: &str,
    key: &str,
    lost: &FileVersion,
    start: Option<Mark>,
) -> bool {
    let (root, name, version) = (url.to_owned(), key.to_owned(), lost.clone());
    let look_here = move || {
        let root = Path::new(&root);
        (continues(root, &name, &version, start), FolderId::nearest(root, &name))
    };
    let Ok((is_here, folder)) = spawn_blocking(look_here).await else { return false };
    let any_does = |answers: Vec<(_, bool)>| answers.iter().any(|(_, it)| *it);
    is_here || node.views(url).ask(CONTINUES, &[folder], &(key, lost, start)).await.is_ok_and(any_does)
}

pub(crate) fn offer(services: &Services) {
    let check = |root: String, (key, lost, start): (String, FileVersion, Option<Mark>)| async move {
        let look = move || continues(Path::new(&root), &key, &lost, start);
        spawn_blocking(look).await.map_err(|error| error.to_string())
    };
    services.register(CONTINUES, serve_view(check));
}

async fn forget(node: &Node, entry: &FileEntry) -> Result<(), Error> {
    let command = Command::Amend { source: entry.file.source, files: vec![entry.amend(Amend::Forget)] };
    match node.catalog.commit(command).await {
        Ok(_) | Err(CommitError::Refused(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
