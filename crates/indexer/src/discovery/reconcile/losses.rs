//! Accounts for each version that was found, and has gone before it was read. It is a gap unless its lines are found in texts
//! that have been read, or that wait in their turn. Neither its name nor the way in which it went has a say.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{
    Command, CommitError, FileEntry, FileFacts, FileFailure, FileOutcome, KnownBy, Ledger, PublishedFile,
    Refusal, SEVENTH, SIXTH, Succession,
};
use spoor_model::{FileId, FileRef, FileVersion, Overwrites, Source, SourceId, Tag};
use spoor_net::Services;

use super::{AMENDMENTS_PER_COMMIT, REQUESTS_AT_ONCE, Reconciler, is_done, text};
use crate::discovery::lister::Lister;
use crate::discovery::page::{ListedFile, fingerprint};
use crate::discovery::pending::Lost;
use crate::discovery::remote::{Order, order};
use crate::divisions::Takers;
use crate::exclusions::Exclusions;
use crate::glimpse::Glimpse;
use crate::moves::lines;
use crate::moves::objects::{self, Whereabouts};
use crate::node::{Node, Place};
use crate::pipeline::{Holder, Known, Sought, is_read_as_file, is_read_as_version, look_for, may_be_mapped};
use crate::task::{Reason, Task};
use crate::versions::fingerprint::{bytes_hash, displaced_gap};
use crate::views::serve_view;

const WHEREABOUTS: &str = "views.whereabouts.6";
/// One that is overwritten while it is asked for a lost version's lines proves nothing, so the next is asked. After so many the
/// gap is recorded, and [`moves`](crate::moves) goes on with the search.
const SUCCESSORS_ASKED: usize = 8;

/// What its own key shows of a version that has gone.
enum Fate {
    AccountedFor,
    /// That file has its lines, and so must be read or be a gap itself. It may be the same one, which has come back.
    InTwin(Task),
    /// With the gap that it is, unless its lines are found elsewhere, and its key's entry.
    Unknown(Task, Box<PublishedFile>, Option<FileId>),
}

/// Whether the entry has the task's lines, or is their gap.
fn accounts_for(entry: &FileEntry, task: &Task) -> bool {
    let (FileEntry { file, facts, .. }, version) = (entry, &task.version);
    if file.version.same_content(version) {
        return match entry.outcome {
            // It was read under another offer. What a removed source left has no digest.
            FileOutcome::Forgotten => facts.digest.is_some() && entry.seq > task.found_by,
            _ => !facts.unfinished,
        };
    }
    is_read_as_file(task, entry)
}

/// Whether an object's entry is of a later upload. A discoverer that was cut off has not seen that.
fn has_overwritten(entry: &FileEntry, task: &Task) -> bool {
    let (held, version) = (&entry.file.version, &task.version);
    // A read that succeeded after this version was found is of a later one. Otherwise S3 dates to the second, and logs grow.
    let was_read_later =
        matches!(entry.outcome, FileOutcome::Indexed { .. }) && entry.facts.read_as_of > Some(task.found_by);
    (held.modified, held.size) > (version.modified, version.size)
        || (was_read_later && held.modified >= version.modified)
}

type Findings = (Vec<Sought>, Vec<Holder>);

/// A local file, with the note of the lost lines that it was found to have.
struct Held {
    task: Task,
    /// They lie before this in its text.
    end: u64,
}

/// The files that have the lines of lost ones, and so must be read or be gaps themselves.
#[derive(Default)]
pub(crate) struct Successors {
    pub twins: Vec<Task>,
    /// Local ones, which may have come since the last listing and go before the next.
    pub holders: Vec<Task>,
    /// Each lost local file with the key and version of each that has any of its lines.
    pub moves: Vec<(Task, Arc<str>, FileVersion)>,
}

async fn look_in_folders(node: &Node, source: Arc<Source>, all: Vec<Sought>) -> Result<Findings, String> {
    let exclusions = Exclusions::of(node, &node.catalog.latest(), &source)?;
    let (is_skipped, mut found) = (Lister::of(node, &source)?.skipped_keys(), all.clone());
    let look = move || {
        let holders = look_for(Path::new(&source.url), exclusions, is_skipped, &mut found);
        (found, holders)
    };
    // Trying again would only meet the same file whose decoding panics.
    Ok(tokio::task::spawn_blocking(look).await.unwrap_or((all, Vec::new())))
}

pub fn offer(node: &Arc<Node>, services: &Services) {
    let node = Arc::downgrade(node);
    let look = move |url: String, (source, all): (SourceId, Vec<Sought>)| {
        let node = node.clone();
        async move {
            let node = node.upgrade().ok_or("the node has stopped")?;
            let source = node.catalog.latest().source(source).ok_or("no such source")?.source.clone();
            look_in_folders(&node, Source { url, ..Source::clone(&source) }.into(), all).await
        }
    };
    services.register(WHEREABOUTS, serve_view(look));
}

impl Reconciler {
    /// A file that went while it waited is a failed one, like one that was denied until it went.
    pub async fn record_lost(&self, lost: &[Lost]) -> Result<Successors, String> {
        let _turn = if self.is_local() { Some(self.recording.lock().await) } else { None };
        let mut successors = Successors::default();
        for lost in lost.chunks(AMENDMENTS_PER_COMMIT).filter(|_| !self.source.is_internal()) {
            let mut first_entries = HashMap::new();
            loop {
                let Some(command) = self.gaps_of(lost, &mut first_entries, &mut successors).await? else {
                    break;
                };
                match self.stalls.watch(self.node.catalog.commit(command)).await {
                    Ok(_) => break,
                    Err(CommitError::Refused(Refusal::FilesChanged(files))) if files.is_empty() => {}
                    Err(error) => return Err(text(error)),
                }
            }
        }
        Ok(successors)
    }

    /// A job that read one before it went may commit it during the search, so the command is refused if its key has another
    /// entry by then. Such a job can replace only the first entry that was seen here, so no busy log is searched for ever.
    async fn gaps_of(
        &self,
        lost: &[Lost],
        first_entries: &mut HashMap<Arc<str>, Option<FileId>>,
        successors: &mut Successors,
    ) -> Result<Option<Command>, String> {
        let ledger = self.ledger().await?;
        self.hand_to_takers(&ledger, lost).await?;
        let fates = stream::iter(lost.to_vec()).map(|lost| self.fate_of(&ledger, lost));
        let (mut tasks, mut gaps) = (Vec::new(), HashMap::new());
        for fate in fates.buffered(REQUESTS_AT_ONCE).try_collect::<Vec<_>>().await? {
            match fate {
                Fate::AccountedFor => {}
                Fate::InTwin(twin) => successors.twins.push(twin),
                Fate::Unknown(task, gap, entry) => {
                    first_entries.entry(task.key.clone()).or_insert(entry);
                    gaps.insert(fingerprint(&task.key, &task.version), (*gap, entry));
                    tasks.push(task);
                }
            }
        }
        if self.is_local() {
            let (open, holders) = self.not_in_folders(tasks, successors).await?;
            self.note_holders(&ledger, holders, successors).await?;
            tasks = self.not_in_index(open).await?;
        }
        let (mut files, mut required) = (Vec::new(), BTreeMap::new());
        for Task { key, version, .. } in tasks {
            let Some((gap, entry)) = gaps.remove(&fingerprint(&key, &version)) else { continue };
            files.push(gap);
            required.extend((first_entries[&key] == entry).then(|| (key.to_string(), entry)));
        }
        if files.is_empty() {
            return Ok(None);
        }
        let publish = Command::Publish { files, segments: Vec::new(), alerts: Vec::new() };
        let require =
            Command::RequireEntries { source: self.source.id, files: required.into_iter().collect() };
        Ok(Some(if self.node.catalog.format() >= SIXTH {
            Command::Together(vec![require, publish])
        } else {
            publish
        }))
    }

    /// What waited here when another source took its key is that one's to account for.
    async fn hand_to_takers(&self, ledger: &Ledger, lost: &[Lost]) -> Result<(), String> {
        let mut by_taker = BTreeMap::<_, Vec<_>>::new();
        let given_up = Vec::from_iter(lost.iter().filter(|it| self.lister.excludes(&it.task.key)));
        if !given_up.is_empty() {
            let takers = Takers::of(&self.node, ledger.snapshot(), &self.source)?;
            for Lost { task, .. } in given_up {
                if let Some((source, key)) = takers.find(&task.key) {
                    by_taker
                        .entry(source)
                        .or_default()
                        .push((task.key.clone(), Task { source, key: key.into(), ..task.clone() }));
                }
            }
        }
        for (taker, tasks) in by_taker {
            // One that was read here after all comes with its entry.
            let if_unread = |(own_key, task): (Arc<str>, Task)| async move {
                let entry = self.stalls.watch(ledger.file(self.source.id, &own_key)).await.map_err(text)?;
                let is_read = entry.is_some_and(|it| accounts_for(&it, &task));
                Ok::<_, String>(Vec::from_iter((!is_read).then_some(task)))
            };
            let tasks = stream::iter(tasks).map(if_unread).buffered(REQUESTS_AT_ONCE).try_concat().await?;
            order(&self.node, taker, Order::note(tasks, self.node.catalog.format())).await.map_err(text)?;
        }
        Ok(())
    }

    /// Those whose lines are not all in files that the listings of any node find, and the files that have any.
    async fn not_in_folders(
        &self,
        tasks: Vec<Task>,
        successors: &mut Successors,
    ) -> Result<(Vec<Sought>, Vec<Held>), String> {
        let mut holders = BTreeMap::new();
        let mut note = |all: &[Sought], found: Vec<Holder>| {
            for (at, key, version) in found {
                let Sought { task: lost, glimpse, shares, .. } = &all[at];
                successors.moves.push((
                    Task { glimpse: None, ..lost.clone() },
                    key.as_str().into(),
                    version.clone(),
                ));
                // Its bytes were found in their place, unless its lines had to be looked for.
                let end = glimpse.as_ref().and_then(Glimpse::end).filter(|_| shares.is_empty());
                let (end, print) = (end.unwrap_or(u64::MAX), fingerprint(&key, &version));
                let born = lost.born.filter(|_| lost.version.etag.inode() == version.etag.inode());
                if holders.get(&print).is_none_or(|it: &Held| it.end < end) {
                    let task = Task { key: key.into(), version, born, rechecks: None, ..lost.clone() };
                    holders.insert(print, Held { task, end });
                }
            }
        };
        let mut all = Vec::from_iter(tasks.into_iter().map(Sought::of));
        if self.views.differ() {
            for Sought { task, is_hidden, .. } in &mut all {
                let shown = self.current_version(task.key.to_string()).await?;
                *is_hidden = shown.is_some_and(|it| it.version.etag.inode() != task.version.etag.inode());
            }
        }
        if !all.is_empty() {
            let found;
            (all, found) = self.stalls.watch(look_in_folders(&self.node, self.source.clone(), all)).await?;
            note(&all, found);
            all.retain(|it| !it.is_found());
        }
        if !all.is_empty() {
            let (keys, question) =
                (all.iter().map(|it| it.task.key.to_string()).collect(), (self.source.id, &all));
            // What a node that does not answer has of them is found once it is indexed.
            let answers = self.views.ask_about::<_, Findings>(WHEREABOUTS, keys, &question).await;
            for (answer, found) in answers.into_iter().flatten() {
                for (ours, theirs) in all.iter_mut().zip(answer) {
                    ours.shares.extend(theirs.shares);
                    ours.has_heir |= theirs.has_heir;
                }
                note(&all, found);
            }
            all.retain(|it| !it.is_found());
        }
        Ok((all, holders.into_values().collect()))
    }

    /// Notes them as a listing would, unless the ledger has the lines that they were found to have. One that has been replaced
    /// already is owed for those lines.
    async fn note_holders(
        &self,
        ledger: &Ledger,
        holders: Vec<Held>,
        successors: &mut Successors,
    ) -> Result<(), String> {
        let with_entry = |held: Held| async move {
            let entry = self.stalls.watch(ledger.file(self.source.id, &held.task.key)).await.map_err(text)?;
            Ok::<_, String>((held, entry))
        };
        let pairs: Vec<_> =
            stream::iter(holders).map(with_entry).buffered(REQUESTS_AT_ONCE).try_collect().await?;
        let (mut unread, mut known, mut mapped) = (Vec::new(), HashMap::new(), Vec::new());
        let now = self.node.time_at(Place::of(&self.source)).from;
        for (Held { task, end }, entry) in pairs {
            if !entry.as_ref().is_some_and(|it| is_done(&task, it)) {
                known.extend(entry.map(|it| (task.key.to_string(), Known::of(&it))));
                unread.push(Held { task: Task { reason: Reason::Fresh, ..task }, end });
            } else if may_be_mapped(&task.key, &task.version, now) {
                let (key, version) = (task.key.to_string(), task.version);
                mapped.push((ListedFile { key, landed_by: now, version, obstacle: None }, entry));
            }
        }
        successors.twins.extend(self.with_other_digests(mapped).await?);
        let tasks = unread.iter().map(|it| it.task.clone()).collect();
        let looks = self.look_at(tasks, known, &Default::default()).await.tasks;
        let mut looks =
            HashMap::<_, _>::from_iter(looks.into_iter().map(|it| (fingerprint(&it.key, &it.version), it)));
        for Held { task, end } in unread {
            let Some(look) = looks.remove(&fingerprint(&task.key, &task.version)) else {
                successors.holders.push(task);
                continue;
            };
            let is_kept = |now: &ListedFile| {
                now.version.same_content(&task.version) || task.version.etag.has_grown_to(&now.version.etag)
            };
            let was_there = look.start.is_none_or(|it| it.bytes > 0);
            if !was_there || !self.current_version(task.key.to_string()).await?.as_ref().is_some_and(is_kept)
            {
                successors.holders.push(task);
            } else if look.glimpse.as_ref().is_none_or(|it| it.from < end) {
                successors.holders.push(look);
            }
        }
        Ok(())
    }

    async fn not_in_index(&self, mut all: Vec<Sought>) -> Result<Vec<Task>, String> {
        let unread = self.never_read(all.iter().map(|it| it.task.clone()).collect()).await?;
        let unread = BTreeSet::from_iter(unread.iter().map(|it| fingerprint(&it.key, &it.version)));
        all.retain(|it| unread.contains(&fingerprint(&it.task.key, &it.task.version)));
        if !all.is_empty() {
            let (ledger, mut searched) = (self.ledger().await?, Default::default());
            let _pin = self.node.catalog.pin(ledger.snapshot());
            lines::search(&self.node, &ledger, &self.source, &mut all, &mut searched).await.map_err(text)?;
        }
        Ok(all.into_iter().filter(|it| !it.is_found()).map(|it| it.task).collect())
    }

    /// Leaves out the files that were read under another name. logrotate renames a generation before it deletes it.
    pub async fn never_read(&self, mut tasks: Vec<Task>) -> Result<Vec<Task>, String> {
        let mut unread = BTreeSet::from_iter(tasks.iter().map(|task| bytes_hash(&task.key, &task.version)));
        // A log is read as it is by then, which may be longer than it was found.
        let mut by_inode = HashMap::<_, Vec<_>>::new();
        for task in tasks.iter().filter(|_| self.is_local()) {
            by_inode.entry(task.version.etag.inode()).or_default().push(task);
        }
        let mut entries = self.ledger().await?.entries(self.source.id, (Bound::Unbounded, Bound::Unbounded));
        while !unread.is_empty()
            && let Some(entry) = self.stalls.watch(entries.try_next()).await.map_err(text)?
        {
            let was_read = matches!(entry.outcome, FileOutcome::Indexed { .. } | FileOutcome::Expired);
            let (is_whole, version) = (was_read && !entry.facts.unfinished, &entry.file.version);
            let same_file = by_inode.get(&version.etag.inode()).map_or(&[][..], Vec::as_slice);
            let mut same_version = same_file.iter().filter(|it| it.version.same_content(version));
            let is_read =
                |it: &&Task| is_read_as_version((&it.key, &it.version, it.glimpse.as_deref()), &entry);
            if (is_whole && same_version.all(is_read)) || (self.is_local() && entry.went_unread()) {
                unread.remove(&bytes_hash(entry.name(), version));
            }
            for task in same_file.iter().filter(|it| is_read_as_file(it, &entry)) {
                unread.remove(&bytes_hash(&task.key, &task.version));
            }
        }
        tasks.retain(|task| {
            task.version.etag == Tag::Unknown
                || match self.is_local() {
                    // One file may have waited under several names.
                    true => unread.remove(&bytes_hash(&task.key, &task.version)),
                    false => unread.contains(&bytes_hash(&task.key, &task.version)),
                }
        });
        Ok(tasks)
    }

    async fn fate_of(&self, ledger: &Ledger, Lost { task, twin, is_ousted }: Lost) -> Result<Fate, String> {
        let task = Task { version: task.owed_version(), ..task };
        let Task { key, version, rechecks, glimpse, .. } = &task;
        let is_no_log = version.size == 0 || self.lister.excludes(key);
        if is_no_log || (rechecks.is_some() && glimpse.is_none()) || self.review().was_too_old(version) {
            return Ok(Fate::AccountedFor);
        }
        let entry_of =
            async |key: &str| self.stalls.watch(ledger.file(self.source.id, key)).await.map_err(text);
        let entry = entry_of(key).await?;
        let entry_id = entry.as_ref().map(|it| it.file.id);
        let account = match entry.clone().filter(|it| accounts_for(it, &task)) {
            None => entry_of(&displaced_gap(task.source, key, version).1).await?,
            own => own,
        };
        if let Some(account) = account {
            let gap = self.gap_with_glimpse(&task, &account);
            return Ok(gap.map_or(Fate::AccountedFor, |gap| Fate::Unknown(task, gap.into(), entry_id)));
        }
        let mut present = self.current_version(key.to_string()).await?.map(|it| it.version);
        let is_overwritten = is_ousted
            || present.is_some()
            || (!self.is_local() && entry.as_ref().is_some_and(|it| has_overwritten(it, &task)));
        let is_given_up = self.source.settings.overwrites == Overwrites::Replace;
        if present.as_ref().is_some_and(|it| it.same_content(version)) {
            return Ok(Fate::InTwin(Task { reason: Reason::Doubtful, ..task }));
        } else if is_overwritten && is_given_up {
            return Ok(Fate::AccountedFor);
        }
        if let Some(key) = twin
            && let Some(twin) = self.current_version(key.to_string()).await?
            && twin.version.same_content(version)
        {
            return Ok(Fate::InTwin(Task { key, version: twin.version, reason: Reason::Doubtful, ..task }));
        }
        if is_overwritten && !self.is_local() {
            for _ in 0..SUCCESSORS_ASKED {
                if let Some(fate) = self.in_successor(ledger, &task, entry.as_ref(), present.clone()).await? {
                    return Ok(fate);
                }
                let now = self.current_version(key.to_string()).await?.map(|it| it.version);
                if std::mem::replace(&mut present, now) == present {
                    break;
                }
            }
        }
        let gap = self.gap_of(&task, entry, is_overwritten);
        Ok(Fate::Unknown(task, gap.into(), entry_id))
    }

    /// `None` unless another version of an overwritten object is proved to have its lines.
    async fn in_successor(
        &self,
        ledger: &Ledger,
        task: &Task,
        entry: Option<&FileEntry>,
        present: Option<FileVersion>,
    ) -> Result<Option<Fate>, String> {
        let of = |version| FileRef { id: FileId(0), source: task.source, key: task.key.to_string(), version };
        let glimpse = task.glimpse.as_deref().cloned();
        // The proof may be all that is ever fetched of the present version, so its own lines are noted first.
        let is_unread = |now: &_| entry.is_none_or(|it| !it.file.version.same_content(now));
        let unread = present.iter().filter(|now| glimpse.is_some() && is_unread(now));
        let unread = unread.map(|now| Task::of(of(now.clone()), Reason::Fresh)).collect();
        let seen = self.look_at_objects(unread).await.pop().and_then(|it| it.glimpse);
        let lost = objects::Lost { file: of(task.version.clone()), glimpse, was_overwritten: true };
        Ok(
            match objects::whereabouts(&self.node, ledger, &self.source, &lost, present)
                .await
                .map_err(text)?
            {
                Whereabouts::InLedger => Some(Fate::AccountedFor),
                Whereabouts::InPresent(now) => {
                    let found_by = ledger.snapshot().seq();
                    Some(Fate::InTwin(Task { found_by, glimpse: seen, ..Task::of(of(now), Reason::Fresh) }))
                }
                Whereabouts::Unknown => None,
            },
        )
    }

    /// For an object whose lines are told of only once it is a gap. The search for moved lines goes on from there.
    fn gap_with_glimpse(&self, task: &Task, old: &FileEntry) -> Option<PublishedFile> {
        let is_its_gap =
            !self.is_local() && old.went_unread() && old.file.version.same_content(&task.version);
        let glimpse = task
            .glimpse
            .as_ref()
            .filter(|it| is_its_gap && it.tells_more_than(Glimpse::of_entry(old).as_ref()))?;
        let checksums = glimpse.as_checksums(self.node.catalog.format());
        Some(PublishedFile {
            file: FileRef { id: old.file.id.again(self.node.environment.random()), ..old.file.clone() },
            replaces: Some(old.file.id),
            outcome: old.outcome.clone(),
            facts: FileFacts { checksums, read_as_of: None, ..old.facts.clone() },
            alerts: Vec::new(),
            log: None,
        })
    }

    fn gap_of(&self, task: &Task, entry: Option<FileEntry>, is_overwritten: bool) -> PublishedFile {
        let has_failed = |it: &FileEntry| matches!(it.outcome, FileOutcome::Failed { .. }) && it.is_unread();
        let is_key_taken = is_overwritten || entry.as_ref().is_some_and(has_failed);
        let entry = entry.filter(|_| !is_key_taken);
        let generation = entry.as_ref().map_or(0, |entry| entry.facts.generation + 1);
        let failure = match is_overwritten {
            true => FileFailure::OverwrittenUnread,
            false => FileFailure::DeletedUnread,
        };
        let mut gap =
            self.unread(task.key.to_string(), task.version.clone(), FileOutcome::Failed(failure), entry);
        if is_key_taken {
            (gap.file.id, gap.file.key) = displaced_gap(task.source, &task.key, &task.version);
        }
        // What was indexed of an earlier version stays, as a deleted file's lines do.
        gap.log = Some(Succession::default());
        // A local file can be given any date.
        if self.is_local() && self.node.catalog.format() >= SEVENTH {
            let now = || self.node.time_at(Place::of(&self.source)).to;
            gap.facts.dated_again =
                Some(if task.reason == Reason::Historical { self.source.added_at } else { now() });
        }
        (gap.facts.generation, gap.facts.known_by) = (generation, task.start.map(KnownBy::Start));
        gap.facts.checksums =
            task.glimpse.as_ref().map(|it| it.as_checksums(self.node.catalog.format())).unwrap_or_default();
        gap
    }
}
