//! Ends the gap of a file that went before it was read, once its text proves to be indexed: under its own name again, or under
//! another.

pub(crate) mod lines;
pub(crate) mod objects;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Bound::Unbounded;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use spoor_catalog::{Amend, Command, CommitError, FileEntry, FileOutcome, Ledger, SourceState};
use spoor_model::rotation::{follows, log_name, split};
use spoor_model::{FileId, FileRef, Seq, SourceId};
use spoor_store::Abilities;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::glimpse::{Glimpse, Shares};
use crate::node::Node;
use crate::pipeline::{Sought, is_read_as_version};
use crate::task::{Reason, Task};
use crate::versions::judged::was_read;

const DUTY: &str = "moves";
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_hours(12);
/// While the directory of a lost file gets others.
const LONGEST_BUSY_PAUSE: Duration = Duration::from_secs(10);
/// A search reads the whole ledger.
const PAUSE_PER_SEARCH_TIME: u32 = 10;
/// Each may read two objects.
const COMPARISONS_AT_ONCE: usize = 16;
const PAIRS_HELD: usize = 10_000;

/// What earlier searches for the same files have found.
#[derive(Default)]
struct Progress {
    /// Pairs of a lost file and an indexed one that are known to differ.
    unlike: HashSet<(FileId, FileId)>,
    shares: HashMap<FileId, Shares>,
    /// The indexed files that those are of.
    searched: HashSet<FileId>,
}

pub(crate) async fn run(node: Arc<Node>) {
    let (mut progress, mut known, mut last) = (Progress::default(), BTreeSet::new(), (None, Instant::now()));
    let (mut pause, mut due) = (SHORTEST_PAUSE, Instant::now());
    loop {
        let began = Instant::now();
        if node.catalog.owns(DUTY)
            && let ledger = node.catalog.ledger()
            && let Ok(lost) = lost_files(&ledger, |_| true).await
        {
            let before = std::mem::replace(&mut known, lost.iter().map(|it| it.file.id).collect());
            progress.unlike.retain(|(lost, _)| known.contains(lost));
            progress.shares.retain(|lost, _| known.contains(lost));
            if known != before {
                progress.searched.clear();
            }
            if !known.is_subset(&before) {
                (pause, due) = (SHORTEST_PAUSE, began);
            }
            let local = lost.iter().filter(|it| it.file.version.etag.inode().is_some());
            let published =
                local.filter_map(|it| ledger.snapshot().source(it.file.source)?.totals.last_published).max();
            if due <= began || (published != last.0 && began - last.1 >= LONGEST_BUSY_PAUSE) {
                last = (published, began);
                match search(&node, &ledger, lost, &mut progress).await {
                    Ok(()) => (due, pause) = (began + pause, (pause * 2).min(LONGEST_PAUSE)),
                    // It has shown nothing, so an outage must not lengthen the pause.
                    Err(error) => {
                        tracing::debug!(%error, "cannot look for objects that were moved yet");
                        due = began + LONGEST_BUSY_PAUSE;
                    }
                }
            }
        }
        sleep(SHORTEST_PAUSE.max(began.elapsed() * PAUSE_PER_SEARCH_TIME)).await;
    }
}

pub(crate) async fn search_now(node: &Node) -> Result<(), Error> {
    let ledger = node.catalog.ledger();
    search(node, &ledger, lost_files(&ledger, |_| true).await?, &mut Progress::default()).await
}

/// For a job that began at commit `began` and has committed these local files. They may have been taken for lost
/// meanwhile.
pub(crate) async fn search_after_commit(node: &Node, done: Vec<Task>, began: Seq) -> Result<(), Error> {
    let names = BTreeSet::from_iter(done.iter().map(|it| (it.source, &*it.key)));
    let (ledger, sources) = (node.catalog.ledger(), BTreeSet::from_iter(names.iter().map(|it| it.0)));
    let mut lost = lost_files(&ledger, |source| sources.contains(&source)).await?;
    lost.retain(|it| it.seq > began && names.contains(&(it.file.source, it.name())));
    if lost.is_empty() { Ok(()) } else { search(node, &ledger, lost, &mut Progress::default()).await }
}

async fn lost_files(ledger: &Ledger, is_wanted: impl Fn(SourceId) -> bool) -> Result<Vec<FileEntry>, Error> {
    let mut lost = Vec::new();
    for state in Vec::from_iter(ledger.snapshot().sources().filter(|it| is_wanted(it.source.id))) {
        let mut entries = ledger.troubled_files(state.source.id);
        while state.totals.files_failed > 0
            && let Some(entry) = entries.try_next().await?
        {
            // Its failure does not show that its lines are lost, any more than a wait does.
            let went_while_failing = entry.facts.deleted_while_denied && entry.is_unread();
            lost.extend((entry.went_unread() || went_while_failing).then_some(entry));
        }
    }
    Ok(lost)
}

async fn search(
    node: &Node,
    ledger: &Ledger,
    lost: Vec<FileEntry>,
    progress: &mut Progress,
) -> Result<(), Error> {
    // It can outlast the grace of merged segments, whose absence would be taken for damage.
    let _pin = node.catalog.pin(ledger.snapshot());
    let open = search_whole_files(node, ledger, &lost, &mut progress.unlike).await?;
    let mut by_source = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for entry in lost.iter().filter(|it| open.contains(&it.file.id)) {
        let Some(glimpse) = Glimpse::of_entry(entry) else { continue };
        let task = Task::of(FileRef { key: entry.name().into(), ..entry.file.clone() }, Reason::Doubtful);
        let task = Task {
            start: entry.facts.unread_start(),
            glimpse: Some(glimpse.into()),
            found_by: entry.seq,
            ..task
        };
        let (entries, all) = by_source.entry(entry.file.source).or_default();
        entries.push(entry);
        all.push(Sought {
            shares: progress.shares.get(&entry.file.id).cloned().unwrap_or_default(),
            ..Sought::of(task)
        });
    }
    for (source, (entries, mut all)) in by_source {
        let Some(state) = ledger.snapshot().source(source) else { continue };
        let searched = lines::search(node, ledger, &state.source, &mut all, &mut progress.searched).await;
        progress
            .shares
            .extend(entries.iter().zip(&all).map(|(entry, it)| (entry.file.id, it.shares.clone())));
        for (entry, _) in entries.into_iter().zip(all).filter(|(_, it)| it.is_found()) {
            forget(node, entry).await?;
        }
        searched?;
    }
    Ok(())
}

/// What the generations of a log share, in any folder.
fn family(entry: &FileEntry) -> (SourceId, String) {
    (entry.file.source, log_name(split(entry.name()).1))
}

/// Looks for one file that has all of a lost one. Gives those for which there is none.
async fn search_whole_files(
    node: &Node,
    ledger: &Ledger,
    lost: &[FileEntry],
    unlike: &mut HashSet<(FileId, FileId)>,
) -> Result<HashSet<FileId>, Error> {
    let (mut by_size, mut by_name) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
    for entry in lost {
        by_size.entry(entry.file.version.size).or_default().push(entry);
        by_name.entry(family(entry)).or_default().push(entry);
    }
    let if_open = |entry: FileEntry| async move {
        let file = FileRef { key: entry.name().into(), ..entry.file.clone() };
        match was_read(ledger, &file).await? {
            true => forget(node, &entry).await.map(|()| None),
            false => Ok(Some(file.id)),
        }
    };
    let open: Vec<_> =
        stream::iter(lost.to_vec()).map(if_open).buffered(COMPARISONS_AT_ONCE).try_collect().await?;
    let mut open = HashSet::from_iter(open.into_iter().flatten());
    for state in Vec::from_iter(ledger.snapshot().sources()) {
        let is_local = Abilities::of(&state.source.url).is_file_system;
        let may_be_here =
            |it: &FileEntry| open.contains(&it.file.id) && it.file.version.etag.inode().is_some() == is_local;
        if !lost.iter().any(may_be_here) {
            continue;
        }
        let (mut entries, mut pairs) =
            (ledger.entries(state.source.id, (Unbounded, Unbounded)), BTreeMap::new());
        while let Some(heir) = entries.try_next().await? {
            if !matches!(heir.outcome, FileOutcome::Indexed { .. } | FileOutcome::Expired) {
                continue;
            }
            // Most entries of a key that is often overwritten have nothing left to compare but their tags.
            let has_bytes = !heir.is_displaced() || heir.file.version.id.is_some();
            let alike = [by_size.get(&heir.file.version.size), by_name.get(&family(&heir))];
            for entry in Vec::from_iter(alike.into_iter().flatten().flatten()) {
                let pair = (entry.file.id, heir.file.id);
                let is_alike = heir.file.version.size == entry.file.version.size
                    || heir.name() == entry.name()
                    || follows(heir.name(), entry.name());
                if is_alike
                    && (has_bytes || heir.file.version.same_content(&entry.file.version))
                    && open.contains(&pair.0)
                    && !unlike.contains(&pair)
                {
                    pairs.insert(pair, (FileEntry::clone(entry), heir.clone()));
                }
            }
            if pairs.len() >= PAIRS_HELD {
                compare(node, state, std::mem::take(&mut pairs), &mut open, unlike).await?;
            }
        }
        compare(node, state, pairs, &mut open, unlike).await?;
    }
    Ok(open)
}

/// Takes lost files with their possible heirs. Those of one file are tried in turn, since the first may end it.
async fn compare(
    node: &Node,
    state: &SourceState,
    pairs: BTreeMap<(FileId, FileId), (FileEntry, FileEntry)>,
    open: &mut HashSet<FileId>,
    unlike: &mut HashSet<(FileId, FileId)>,
) -> Result<(), Error> {
    let pairs = Vec::from_iter(pairs.into_values());
    let try_in_turn = async |pairs: &[(FileEntry, FileEntry)]| {
        let mut differ = Vec::new();
        for (entry, heir) in pairs {
            match has_bytes_of(node, state, heir, entry).await {
                Some(true) => return forget(node, entry).await.map(|()| (Some(entry.file.id), differ)),
                Some(false) => differ.push((entry.file.id, heir.file.id)),
                None => {}
            }
        }
        Ok((None, differ))
    };
    let each =
        Vec::from_iter(pairs.chunk_by(|a, b| a.0.file.id == b.0.file.id).map(|it| try_in_turn(it).boxed()));
    let mut outcomes = stream::iter(each).buffer_unordered(COMPARISONS_AT_ONCE);
    while let Some((found, differ)) = outcomes.try_next().await? {
        found.inspect(|it| _ = open.remove(it));
        unlike.extend(differ);
    }
    Ok(())
}

/// `None` if that cannot be told now. A local file is otherwise found by its lines.
async fn has_bytes_of(node: &Node, state: &SourceState, heir: &FileEntry, entry: &FileEntry) -> Option<bool> {
    let lost = &entry.file.version;
    if lost.etag.inode().is_none() {
        let file = FileRef { key: entry.name().into(), ..entry.file.clone() };
        let (glimpse, was_overwritten) = (Glimpse::of_entry(entry), entry.was_overwritten_unread());
        let lost = objects::Lost { file, glimpse, was_overwritten };
        return objects::has_lines_of(node, &state.source, &objects::Heir::of(heir), &lost).await.ok();
    }
    Some(is_read_as_version((entry.name(), lost, Glimpse::of_entry(entry).as_ref()), heir))
}

async fn forget(node: &Node, entry: &FileEntry) -> Result<(), Error> {
    let command = Command::Amend { source: entry.file.source, files: vec![entry.amend(Amend::Forget)] };
    match node.catalog.commit(command).await {
        Ok(_) | Err(CommitError::Refused(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
