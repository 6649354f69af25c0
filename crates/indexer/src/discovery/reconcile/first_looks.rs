//! Opens each new local file, on whichever node has it, before it counts as waiting. And each object that is held up.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::iter::{repeat, repeat_n};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use spoor_catalog::SIXTH;
use spoor_model::{FileId, FileRef, SourceId};
use spoor_net::Services;
use spoor_store::{ReadError, object_path};
use tokio::task::spawn_blocking;

use super::{Pair, Reconciler, text};
use crate::discovery::page::{ListedFile, fingerprint};
use crate::discovery::pending::Risk;
use crate::glimpse::{Glimpse, OBJECT_BYTES_MAX};
use crate::node::Node;
use crate::object_bytes::Object;
use crate::pipeline::{FirstLook, Known, Sighted, old_end};
use crate::protocol::AreInHand;
use crate::task::{Reason, Task};
use crate::views::serve_view;

const LOOKS: &str = "views.first_looks.6";
/// Of a page's old files, only the newest are opened, or a large backfill would hold up the listing.
const OLD_FILES_PER_PAGE: usize = 1_000;
/// Each costs a look-up in the ledger.
const EARLY_FILES_PER_PAGE: usize = 1_000;
/// The listing waits while this much text is read of a page's new files, and of its old ones.
const NEW_BYTES_PER_PAGE: u64 = 1 << 30;
const OLD_BYTES_PER_PAGE: u64 = 64 << 20;
/// Another node must answer in time.
const NEW_BYTES_ELSEWHERE: u64 = 128 << 20;
pub(super) const OBJECTS_AT_ONCE: usize = 8;
const OBJECTS_PER_ROUND: usize = 32;
/// The first version of a log that will grow is seldom larger, and such objects hold few of all bytes.
const CHEAP_OBJECT_BYTES: u64 = 256 << 10;
/// Long enough for a deputy to take over.
const DISPATCHER_PATIENCE: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub(super) struct Looked {
    pub tasks: Vec<Task>,
    /// These left their names, or were cut, before they could be opened. Nothing could prove where their lines are, as after
    /// an ordinary rotation, so they count as not found yet and are never called pending.
    pub missed: Vec<Task>,
}

impl Looked {
    pub fn all(self) -> Vec<Task> {
        [self.tasks, self.missed].concat()
    }
}

/// By key.
pub(super) type EarlyLooks = HashMap<Arc<str>, Task>;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Depth {
    New,
    Old,
    Unopened,
}

#[derive(Serialize, Deserialize)]
struct Question {
    source: SourceId,
    /// Those that come first are read first.
    files: Vec<(Sighted, Depth)>,
    new_bytes: u64,
}

async fn look_at(node: &Node, root: String, question: Question) -> Result<Vec<FirstLook>, String> {
    let Question { source, files, mut new_bytes } = question;
    let (root, mut old_bytes) = (Arc::<Path>::from(Path::new(&root)), OLD_BYTES_PER_PAGE);
    let folder = root.clone();
    let look = move |(file, depth): (Sighted, Depth)| match depth {
        Depth::New => (file.look(&folder, &mut new_bytes, None), file),
        Depth::Old => (file.look(&folder, &mut old_bytes, None), file),
        Depth::Unopened => (file.glance(&folder), file),
    };
    let mut looks = Vec::new();
    for (mut look, file) in
        spawn_blocking(|| Vec::from_iter(files.into_iter().map(look))).await.map_err(text)?
    {
        if look.may_be_spliced
            && let end @ Some(_) = old_end(node, source, &root, &file.key).await
        {
            // The file may have changed again meanwhile, and what is noted must be of one state.
            let (root, mut allowance) = (root.clone(), NEW_BYTES_PER_PAGE);
            look = spawn_blocking(move || file.look(&root, &mut allowance, end)).await.map_err(text)?;
        }
        looks.push(look);
    }
    Ok(looks)
}

pub fn offer(node: &Arc<Node>, services: &Services) {
    let node = Arc::downgrade(node);
    let look = move |root, question| {
        let node = node.clone();
        async move { look_at(&*node.upgrade().ok_or("the node has stopped")?, root, question).await }
    };
    services.register(LOOKS, serve_view(look));
}

fn note(task: &mut Task, look: FirstLook) {
    (task.start, task.born, task.glimpse) = (look.start, look.born, look.glimpse.map(Box::new));
}

impl Reconciler {
    pub async fn look_at_some_objects(&self, risk: Risk, mut tasks: Vec<Task>) -> Vec<Task> {
        if risk == Risk::HeldUp {
            tasks = self.not_in_hand(tasks).await;
        }
        tasks.truncate(OBJECTS_PER_ROUND);
        self.look_at_objects(tasks).await
    }

    /// The first of these waiting local files, each with a note of its lines if it still starts as it was found.
    pub async fn look_at_some_logs(&self, mut tasks: Vec<Task>) -> Vec<Task> {
        let mut bytes = 0;
        let fitting = tasks.iter().take_while(|it| {
            bytes += it.version.size;
            bytes < NEW_BYTES_PER_PAGE
        });
        tasks.truncate(fitting.count().max(1));
        let listed = |Task { key, version, .. }: &Task| ListedFile {
            key: key.to_string(),
            version: version.clone(),
            landed_by: version.modified,
            obstacle: None,
        };
        let pairs = self.look_up(&self.node.catalog.ledger(), tasks.iter().map(listed).collect()).await;
        let Ok(pairs) = pairs else { return Vec::new() };
        let seen = self.look_at_new(pairs).await.tasks;
        let mut seen = HashMap::<_, _>::from_iter(seen.into_iter().map(|it| (it.key.clone(), it)));
        for task in &mut tasks {
            if let Some(look) =
                seen.remove(&task.key).filter(|it| task.start.is_none() || it.start == task.start)
            {
                (task.start, task.glimpse) = (look.start, look.glimpse);
            }
        }
        tasks
    }

    /// Leaves out those that are worth another try. Reads that hang are for the indexers to report.
    pub(super) async fn look_at_objects(&self, tasks: Vec<Task>) -> Vec<Task> {
        let look = |mut task: Task| async move {
            if task.version.size <= OBJECT_BYTES_MAX {
                let scheduler = &self.node.config.scheduler;
                let object = Object { scheduler, logs: &self.reader, key: &task.key, version: &task.version };
                let seen = match object.examine(u64::MAX, Glimpse::of_object).await {
                    Err(ReadError::Unavailable(_)) => return None,
                    seen => seen.ok().flatten().flatten().map(Box::new),
                };
                // They may be the lines of a longer blob, which for this one is no proof of growth.
                let is_in_doubt = task.version.etag.is_of_append_blob() && task.glimpse.is_some();
                if !is_in_doubt || self.reader.has_version(&object_path(&task.key), &task.version.etag).await
                {
                    task.glimpse = seen;
                }
            }
            Some(task)
        };
        stream::iter(tasks)
            .map(look)
            .buffer_unordered(OBJECTS_AT_ONCE)
            .filter_map(std::future::ready)
            .collect()
            .await
    }

    /// A job notes what it has fetched and cannot commit. To fetch that here too would take cores from indexing
    /// just when it is behind, so that yet more objects would be held up.
    async fn not_in_hand(&self, mut tasks: Vec<Task>) -> Vec<Task> {
        let is_dear = |task: &Task| task.version.size > CHEAP_OBJECT_BYTES;
        let keys = Vec::from_iter(tasks.iter().filter(|task| is_dear(task)).map(|task| task.key.to_string()));
        if !keys.is_empty() && self.node.catalog.format() >= SIXTH {
            let answer =
                self.node.insist(&AreInHand { source: self.source.id, keys }, DISPATCHER_PATIENCE).await;
            let mut in_hand = answer.into_iter().flatten();
            tasks.retain(|task| !is_dear(task) || in_hand.next() != Some(true));
        }
        tasks
    }

    pub(super) async fn newly_hidden(&self, mut files: Vec<ListedFile>) -> Result<Vec<Task>, String> {
        let mut now = HashMap::<_, Vec<_>>::new();
        files.retain(|it| it.version.size > 0 && !self.lister.excludes(&it.key));
        files.iter().for_each(|it| now.entry(it.key.clone()).or_default().push(it.fingerprint()));
        files
            .retain(|it| !self.hidden.lock().get(&it.key).is_some_and(|all| all.contains(&it.fingerprint())));
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let mut tasks = self.look_at_new(self.look_up(&self.ledger().await?, files).await?).await.all();
        // It has been replaced since, or its node has not answered. The next listing tells.
        tasks
            .extract_if(.., |it| it.start.is_none_or(|it| it.bytes == 0) && it.glimpse.is_none())
            .for_each(|it| drop(now.remove(&*it.key)));
        self.hidden.lock().extend(now);
        Ok(tasks)
    }

    /// Opens the new files of a listing before any wait for the index's store, during which they may be rotated away. It goes by
    /// the ledger as this node has it, which at worst notes some lines that are indexed.
    pub(super) async fn look_early(&self, mut files: Vec<&ListedFile>) -> EarlyLooks {
        files.retain(|it| {
            self.is_local() && it.obstacle.is_none() && self.baseline.reason_for(it) != Reason::Historical
        });
        files.sort_by_key(|it| Reverse(it.landed_by));
        let files = files.into_iter().take(EARLY_FILES_PER_PAGE).cloned().collect();
        let mut pairs = self.look_up(&self.node.catalog.ledger(), files).await.unwrap_or_default();
        pairs.retain(|(file, entry)| {
            entry.as_ref().is_none_or(|it| !it.file.version.same_content(&file.version))
        });
        let Looked { tasks, .. } = self.look_at_new(pairs).await;
        tasks.into_iter().map(|it| (it.key.clone(), it)).collect()
    }

    async fn look_at_new(&self, pairs: Vec<Pair>) -> Looked {
        let (mut tasks, mut known) = (Vec::new(), HashMap::new());
        for (ListedFile { key, version, .. }, entry) in pairs {
            known.extend(entry.map(|it| (key.clone(), Known::of(&it))));
            tasks.push(Task::of(
                FileRef { id: FileId(0), source: self.source.id, key, version },
                Reason::Fresh,
            ));
        }
        self.look_at(tasks, known, &EarlyLooks::new()).await
    }

    pub(super) async fn look_at(
        &self,
        mut tasks: Vec<Task>,
        known: HashMap<String, Known>,
        early: &EarlyLooks,
    ) -> Looked {
        for (task, seen) in tasks.iter_mut().filter_map(|task| early.get(&task.key).map(|it| (task, it))) {
            (task.start, task.born, task.glimpse) = (seen.start, seen.born, seen.glimpse.clone());
        }
        let is_unseen =
            |it: &Task| self.is_local() && it.reason.redoes().is_none() && !early.contains_key(&it.key);
        let unread = (0..tasks.len()).filter(|&at| is_unseen(&tasks[at]));
        let file = |at: usize| {
            let Task { key, version, .. } = &tasks[at];
            (
                at,
                Sighted { key: key.to_string(), version: version.clone(), known: known.get(&**key).cloned() },
            )
        };
        let (mut new, mut old): (Vec<_>, Vec<_>) =
            unread.map(file).partition(|(at, _)| tasks[*at].reason == Reason::Fresh);
        new.sort_by_key(|(_, file)| file.new_bytes());
        old.sort_by_key(|(_, file)| Reverse(file.version.modified));
        let depths = repeat_n(Depth::New, new.len()).chain(repeat_n(Depth::Old, OLD_FILES_PER_PAGE));
        let (places, files): (Vec<_>, Vec<_>) = new.into_iter().chain(old).unzip();
        let files = Vec::from_iter(files.into_iter().zip(depths.chain(repeat(Depth::Unopened))));
        if files.is_empty() {
            return Looked { tasks, missed: Vec::new() };
        }
        let question =
            Question { source: self.source.id, files: files.clone(), new_bytes: NEW_BYTES_PER_PAGE };
        // If decoding panics, it will again when the file is indexed, which blames the file.
        let looks = self.stalls.watch(look_at(&self.node, self.source.url.clone(), question)).await;
        let (mut unseen, mut missed) = (Vec::new(), BTreeSet::new());
        for ((at, file), look) in places.into_iter().zip(files).zip(looks.unwrap_or_default()) {
            match look.is_missing && self.views.differ() {
                // It may not have left its name, but be another node's.
                true => unseen.push((at, file)),
                false => {
                    // A file that the ledger has was found long ago, and its task may name the version of then.
                    let is_missed = look.came_too_late() && tasks[at].rechecks.is_none();
                    missed.extend(is_missed.then(|| fingerprint(&tasks[at].key, &tasks[at].version)));
                    note(&mut tasks[at], look)
                }
            }
        }
        if !unseen.is_empty() {
            let (places, files): (Vec<_>, Vec<_>) = unseen.into_iter().unzip();
            let keys = files.iter().map(|(file, _)| file.key.clone()).collect();
            let question = Question { source: self.source.id, files, new_bytes: NEW_BYTES_ELSEWHERE };
            let answers = self.views.ask_about::<_, Vec<FirstLook>>(LOOKS, keys, &question).await;
            let looks = answers.into_iter().flatten().flat_map(|looks| places.iter().zip(looks));
            looks.filter(|(_, look)| !look.is_missing).for_each(|(&at, look)| note(&mut tasks[at], look));
        }
        let (missed, tasks) =
            tasks.into_iter().partition(|it| missed.contains(&fingerprint(&it.key, &it.version)));
        Looked { tasks, missed }
    }
}
