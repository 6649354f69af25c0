//! Looks for the lines of local files that went unread in the texts that their source has indexed.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::future::ready;
use std::ops::Bound::{Included, Unbounded};
use std::path::Path;
use std::sync::Arc;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use spoor_catalog::{FileEntry, FileOutcome, Ledger, displaced_key};
use spoor_model::rotation::{follows, log_name, split, uncompressed};
use spoor_model::{BlockInfo, FileId, FileVersion, Source};
use spoor_net::Services;
use spoor_records::is_asides;
use spoor_store::Reader;
use tokio::task::spawn_blocking;

use crate::Error;
use crate::glimpse::{Finder, Glimpse, Share, text_number};
use crate::node::Node;
use crate::pipeline::{HeldBlocks, Sought, lines_of, shares_of_version};
use crate::task::Task;
use crate::views::serve_view;

const SHARES: &str = "views.shares.6";
/// One search reads no more, the likeliest texts first. The next goes on with the others.
const TEXTS_PER_SEARCH: usize = 256;
const TEXTS_AT_ONCE: usize = 16;
const BYTES_PER_SEARCH: u64 = 256 << 20;

/// By the positions of the glimpses.
type Found = BTreeMap<usize, Share>;

/// Whether an equal line in the entry is the lost one, and not that of an earlier log which said the same.
fn may_have_lines(entry: &FileEntry, Sought { task, glimpse, .. }: &Sought) -> bool {
    let (name, version) = (entry.name(), &entry.file.version);
    let is_its_start = name == &*task.key
        && version.modified <= task.version.modified
        && entry
            .facts
            .stream
            .as_ref()
            .zip(glimpse.as_ref())
            .is_some_and(|(text, it)| text.mark.bytes == it.from);
    // Some tools cut dates to the second, and logrotate dates a compressed file before the copy that it was made of.
    let is_later = match name == &*task.key {
        true => version.modified >= task.version.modified,
        false => version.modified.seconds() >= task.version.modified.seconds(),
    };
    let is_dated = !entry.stated().is_empty();
    let has_followed = entry.seq > task.found_by
        && (name == &*task.key || uncompressed(name) == &*task.key || (is_dated && follows(name, &task.key)));
    // It may be a trimmed form of an earlier text, or a copy. Only lines that state their times show that.
    let came_before = (name == &*task.key || follows(&task.key, name)) && is_dated;
    !is_its_start && (is_later || has_followed || came_before)
}

/// Adds to their shares those of the texts that have not been `searched`.
pub(crate) async fn search(
    node: &Node,
    ledger: &Ledger,
    source: &Source,
    all: &mut [Sought],
    searched: &mut HashSet<FileId>,
) -> Result<(), Error> {
    let mut open = Vec::from_iter(all.iter_mut().filter(|it| it.glimpse.is_some() && !it.is_found()));
    if open.is_empty() {
        return Ok(());
    }
    let finder = Arc::new(Finder::of(open.iter().filter_map(|it| it.glimpse.clone()).collect()));
    // A large one may need the texts before and after it.
    let mut bytes_left = BYTES_PER_SEARCH + 2 * open.iter().map(|it| it.task.version.size).sum::<u64>();
    let mut newly_searched = HashSet::new();
    let mut texts = likeliest(ledger, source, &open, searched).await?.into_iter();
    // The first text is usually the one, so more are read at once only as they turn out not to be.
    for at_once in (0..).map(|round| 1 << TEXTS_AT_ONCE.ilog2().min(round)) {
        let mut group = Vec::new();
        while group.len() < at_once
            && bytes_left > 0
            && let Some(entry) = texts.next()
        {
            bytes_left = bytes_left.saturating_sub(entry.file.version.size);
            group.push(entry);
        }
        let all_found =
            join_all(group.iter().map(|entry| shares_of(node, ledger, source, entry, &finder))).await;
        for (entry, found) in group.iter().zip(all_found) {
            let Some(found) = found else {
                bytes_left += entry.file.version.size;
                continue;
            };
            searched.insert(entry.file.id);
            newly_searched.insert(entry.file.id);
            for (at, share) in found {
                if may_have_lines(entry, open[at]) {
                    open[at].shares.entry(text_number(&entry.file.version)).or_insert(share);
                }
            }
        }
        if group.is_empty() || open.iter().all(|it| it.is_found()) {
            break;
        }
    }
    open.retain(|it| !it.is_found() && !it.shares.is_empty());
    let join = async |sought: &mut Sought| {
        let texts = texts_around(ledger, sought).await?;
        let is_rest = |it: &FileEntry| it.facts.stream.as_ref().is_some_and(|it| it.is_rest);
        if texts.iter().any(is_rest) && texts.iter().any(|it| newly_searched.contains(&it.file.id)) {
            sought.has_heir = is_in_joined(node, ledger, sought, &texts).await;
        }
        Ok(())
    };
    let joins = Vec::from_iter(open.into_iter().map(|it| join(it).boxed()));
    stream::iter(joins).buffer_unordered(TEXTS_AT_ONCE).try_collect().await
}

/// The copied texts that have had its name, oldest first, as far on each side of it as its lines could reach.
async fn texts_around(ledger: &Ledger, sought: &Sought) -> Result<Vec<FileEntry>, Error> {
    let Task { source, key, version, .. } = &sought.task;
    let last = displaced_key(key, u64::MAX);
    let entries = ledger.entries(*source, (Included(&**key), Included(&*last)));
    let is_wanted = |it: &FileEntry| it.facts.copied && it.records() > 0 && may_have_lines(it, sought);
    let mut texts: Vec<_> = entries.try_filter(|it| ready(is_wanted(it))).try_collect().await?;
    texts.sort_by_key(|it| it.file.version.modified);
    let (before, after) =
        texts.split_at(texts.partition_point(|it| it.file.version.modified < version.modified));
    let lines = sought.glimpse.as_ref().map_or(0, Glimpse::lines);
    let reach = |side: &mut dyn Iterator<Item = &FileEntry>| {
        let so_far = side.scan(0, |sum, it| Some(std::mem::replace(sum, *sum + it.records())));
        so_far.take_while(|sum| *sum < lines).take(TEXTS_PER_SEARCH).count()
    };
    Ok(texts[before.len() - reach(&mut before.iter().rev())..before.len() + reach(&mut after.iter())]
        .to_vec())
}

/// Each version of a sliding export takes lines from the one before, and cuts it wherever that falls in a run. Read as one
/// text, their records are neighbours again. The newest may come last or first.
async fn is_in_joined(node: &Node, ledger: &Ledger, sought: &Sought, texts: &[FileEntry]) -> bool {
    let Some(glimpse) = &sought.glimpse else { return false };
    let finder = Finder::of(vec![glimpse.clone()]);
    for texts in [Vec::from_iter(texts), Vec::from_iter(texts.iter().rev())] {
        let joined = shares_of_copies(node, ledger, texts, |row| !is_asides(row), &finder).await;
        if joined.iter().flatten().any(|(_, joined)| glimpse.is_in_joined(sought.shares.values(), joined)) {
            return true;
        }
    }
    false
}

/// Those that share a name or a start with any come first, and then those that were written nearest to one.
async fn likeliest(
    ledger: &Ledger,
    source: &Source,
    open: &[&mut Sought],
    searched: &HashSet<FileId>,
) -> Result<Vec<FileEntry>, Error> {
    let logs = HashSet::<_>::from_iter(open.iter().map(|it| log_name(split(&it.task.key).1)));
    let starts = HashSet::<_>::from_iter(open.iter().filter_map(|it| Some(it.task.start?.hash)));
    let dates = BTreeSet::from_iter(open.iter().map(|it| it.task.version.modified.seconds()));
    let (mut entries, mut best) = (ledger.entries(source.id, (Unbounded, Unbounded)), BTreeMap::new());
    while let Some(entry) = entries.try_next().await? {
        let (id, date) = (entry.file.id, entry.file.version.modified.seconds());
        let was_read = matches!(entry.outcome, FileOutcome::Indexed { .. } | FileOutcome::Expired);
        let start = entry.facts.stream.as_ref().and_then(|it| it.head);
        let is_kin = logs.contains(&log_name(split(entry.name()).1))
            || start.is_some_and(|it| starts.contains(&it.hash));
        let (before, after) =
            (dates.range(..=date).next_back(), dates.range(date..).next().filter(|_| is_kin));
        let distance = before.into_iter().chain(after).map(|it| it.abs_diff(date)).min();
        if was_read && entry.file.version.size > 0 && distance.is_some() && !searched.contains(&id) {
            best.insert((!is_kin, distance, id), entry);
            if best.len() > TEXTS_PER_SEARCH + 2 * open.len() {
                best.pop_last();
            }
        }
    }
    Ok(best.into_values().collect())
}

/// From its file, on any node, or else from the index's copy. `None` if neither can be read now.
async fn shares_of(
    node: &Node,
    ledger: &Ledger,
    source: &Source,
    entry: &FileEntry,
    finder: &Arc<Finder>,
) -> Option<Found> {
    let (key, version) = (entry.name().to_owned(), &entry.file.version);
    let has_file = !entry.facts.gone && !entry.is_displaced();
    if has_file {
        let here = shares_here(source.url.clone(), key.clone(), version.clone(), finder.clone()).await;
        if let Ok(Some(found)) = here {
            return Some(found);
        }
        let question = (&key, version, finder.glimpses());
        let answers =
            node.views(&source.url).ask_about::<_, Option<Found>>(SHARES, vec![key.clone()], &question).await;
        if let Some(found) = answers.into_iter().flatten().flatten().next() {
            return Some(found);
        }
    }
    if !entry.facts.copied || entry.records() == 0 {
        return (!has_file || !entry.is_listed()).then(Found::new);
    }
    shares_of_copies(node, ledger, vec![entry], |_| true, finder).await
}

/// Of the index's copies of those texts, one after another. `None` if any cannot be read now.
async fn shares_of_copies(
    node: &Node,
    ledger: &Ledger,
    texts: Vec<&FileEntry>,
    is_wanted: fn(&BlockInfo) -> bool,
    finder: &Finder,
) -> Option<Found> {
    let mut held = HeldBlocks::of(node, ledger, texts.clone()).await.ok()?;
    let (index, mut search) = (Reader::from(node.config.index.clone()), finder.search());
    for entry in texts {
        let mut rows = held.take_undamaged(entry)?;
        // A run of lines may go on in the next block.
        rows.sort_by_key(|row| row.info.first_record);
        for row in rows.iter().filter(|row| row.info.raw.is_empty() && is_wanted(&row.info)) {
            if !search.has_all() {
                search.add(&lines_of(&index, row).await.ok()??);
                search.add(b"\n");
            }
        }
    }
    Some(search.end())
}

async fn shares_here(
    root: String,
    key: String,
    version: FileVersion,
    finder: Arc<Finder>,
) -> Result<Option<Found>, String> {
    let look = move || shares_of_version(Path::new(&root), (&key, &version), &finder);
    spawn_blocking(look).await.map_err(|error| error.to_string())
}

pub(crate) fn offer(services: &Services) {
    let look = |root, (key, version, glimpses): (_, _, Vec<Glimpse>)| {
        shares_here(root, key, version, Finder::of(glimpses).into())
    };
    services.register(SHARES, serve_view(look));
}
