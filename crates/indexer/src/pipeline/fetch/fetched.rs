//! What a job has fetched of new objects. One that is not committed may be overwritten before it is fetched again, and then only
//! this can prove that the next version has its lines. So its discoverer is told. journal/proof-for-unread-objects.md

use std::collections::{BTreeMap, HashSet};
use std::io::{self, Read};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use spoor_catalog::{Mark, SIXTH};
use spoor_model::{FileRef, SourceId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::JoinSet;

use crate::glimpse::{Glimpse, OBJECT_BYTES_MAX};
use crate::node::Node;
use crate::object_bytes::NICENESS;
use crate::protocol::LeasedFile;
use crate::task::{Outcome, Reason, Task};
use crate::versions::fingerprint::fingerprint;

/// For all the jobs of a lane. Of an object that finds no room, only the mark of its text is kept.
const KEPT_BYTES_MAX: usize = 128 << 20;
const TOLD_MAX: usize = 100_000;

struct Object {
    /// In the lease.
    position: usize,
    task: Task,
    /// By where they start. Lines are hashed only if they are needed, which they seldom are.
    ranges: BTreeMap<u64, Bytes>,
    room: Option<OwnedSemaphorePermit>,
    text: Option<Mark>,
}

impl Object {
    fn is_whole(&self) -> bool {
        self.ranges.values().map(|it| it.len() as u64).sum::<u64>() == self.task.version.size
    }

    /// It blocks.
    fn glimpsed(self) -> Option<Task> {
        let is_whole = self.is_whole();
        let mut stored =
            self.ranges.into_values().fold(Box::new(io::empty()) as Box<dyn Read>, |before, range| {
                Box::new(before.chain(range.reader()))
            });
        let lines = is_whole.then(|| Glimpse::of_object(&mut stored)).flatten().filter(Glimpse::has_lines);
        let glimpse = lines.or(self.text.map(Glimpse::of_bytes))?;
        Some(Task { glimpse: Some(glimpse.into()), ..self.task })
    }
}

#[derive(Default)]
pub(crate) struct Fetched(Mutex<BTreeMap<SourceId, BTreeMap<Arc<str>, Object>>>);

impl Fetched {
    fn update(&self, file: &FileRef, change: impl FnOnce(&mut Object)) {
        let mut all = self.0.lock();
        let object = all.get_mut(&file.source).and_then(|it| it.get_mut(file.key.as_str()));
        object.filter(|it| it.task.version.same_content(&file.version)).map(change);
    }

    pub fn keep(&self, file: &FileRef, start: u64, bytes: &Bytes) {
        self.update(file, |it| it.ranges.extend(it.room.is_some().then(|| (start, bytes.clone()))));
    }

    /// Takes the mark of all its text.
    pub fn note_text(&self, file: &FileRef, text: Mark) {
        self.update(file, |it| it.text = Some(text));
    }
}

/// Tells one source's discoverer.
pub(crate) type Tell = fn(&Node, Vec<Task>) -> BoxFuture<'_, ()>;

/// One for each lane. Dropping it ends what it has not told yet.
pub(crate) struct Teller {
    node: Arc<Node>,
    tell: Tell,
    room: Arc<Semaphore>,
    /// A file that waits is leased again and again.
    told: Mutex<HashSet<(SourceId, u64)>>,
    /// No job waits for these, since one source's discoverer may be stuck.
    telling: Mutex<JoinSet<()>>,
}

impl Teller {
    pub fn new(node: Arc<Node>, tell: Tell) -> Self {
        Self {
            node,
            tell,
            room: Semaphore::new(KEPT_BYTES_MAX).into(),
            told: Mutex::default(),
            telling: Mutex::default(),
        }
    }

    pub fn watch(&self, files: &[LeasedFile]) -> Arc<Fetched> {
        let mut all = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (position, LeasedFile { task, suspect, .. }) in files.iter().enumerate() {
            let is_owed = task.reason.redoes().is_none() && task.rechecks.is_none() && task.version.size > 0;
            if is_owed && task.version.etag.inode().is_none() && self.node.catalog.format() >= SIXTH {
                // A suspect is decoded only in a process of its own.
                let is_kept =
                    task.reason == Reason::Fresh && task.version.size <= OBJECT_BYTES_MAX && !suspect;
                let take_room = || self.room.clone().try_acquire_many_owned(task.version.size as u32).ok();
                let room = is_kept.then(take_room).flatten();
                let object =
                    Object { position, task: task.clone(), ranges: BTreeMap::new(), room, text: None };
                all.entry(task.source).or_default().insert(task.key.clone(), object);
            }
        }
        Arc::new(Fetched(all.into()))
    }

    /// Takes the job's outcomes, of which there are none if it was given up.
    pub fn tell(&self, fetched: &Fetched, outcomes: &[Outcome]) {
        let (mut told, mut telling) = (self.told.lock(), self.telling.lock());
        while telling.try_join_next().is_some() {}
        if told.len() >= TOLD_MAX {
            told.clear();
        }
        let is_news = |it: &Object| {
            outcomes.get(it.position) != Some(&Outcome::Done)
                && (it.is_whole() || it.text.is_some())
                && told.insert((it.task.source, fingerprint(&it.task.key, &it.task.version)))
        };
        let all = std::mem::take(&mut *fetched.0.lock()).into_values().flat_map(BTreeMap::into_values);
        let objects = Vec::from_iter(all.filter(is_news));
        if !objects.is_empty() {
            telling.spawn(glimpse_and_tell(self.node.clone(), objects, self.tell));
        }
    }
}

/// If it fails, an object that is overwritten is a gap.
async fn glimpse_and_tell(node: Arc<Node>, objects: Vec<Object>, tell: Tell) {
    let (ledger, mut unread) = (node.catalog.ledger(), Vec::new());
    for object in objects {
        let Task { source, key, version, .. } = &object.task;
        // Another holder of its lease may have committed it.
        let entry = ledger.file(*source, key).await.ok().flatten();
        let is_read = entry.is_some_and(|it| it.file.version.same_content(version) && !it.went_unread());
        unread.extend((!is_read).then_some(object));
    }
    drop(ledger);
    let (done, tasks) = oneshot::channel();
    let look = move || drop(done.send(Vec::from_iter(unread.into_iter().filter_map(Object::glimpsed))));
    let _ = node.config.scheduler.spawn("examine", NICENESS, Box::new(look));
    let tasks = tasks.await.unwrap_or_default();
    join_all(Vec::from_iter(tasks.chunk_by(|a, b| a.source == b.source).map(|it| tell(&node, it.to_vec()))))
        .await;
}
