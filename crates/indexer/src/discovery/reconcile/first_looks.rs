//! Opens each new local file, on whichever node has it, before it counts as waiting. And each object that is held up.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::path::Path;

use futures::future::join_all;
use spoor_model::{FileId, FileRef, FileVersion};
use spoor_net::Services;
use spoor_store::{ReadError, object_path};
use tokio::task::spawn_blocking;

use super::{Reconciler, text};
use crate::discovery::page::ListedFile;
use crate::glimpse::{Glimpse, SEEN_BYTES_MAX, SEEN_BYTES_MIN};
use crate::pipeline::{FirstLook, Known};
use crate::task::{Reason, Task};
use crate::views::serve_view;

const LOOKS: &str = "views.first_looks";
/// Of a page's old files, only the newest are opened, or a large backfill would hold up the listing.
const OLD_FILES_PER_PAGE: usize = 1_000;
/// Enough for a block of zstd.
const OBJECT_BYTES: u64 = 256 << 10;
const OBJECT_TEXT_BYTES: u64 = 4 << 20;
/// The files that are found together share this, since the listing waits for it.
const TEXT_BYTES_PER_PAGE: u64 = 64 << 20;

type Files = Vec<(String, FileVersion, Option<Known>)>;

async fn look_at(root: String, files: Files) -> Result<Vec<Option<FirstLook>>, String> {
    let most = (TEXT_BYTES_PER_PAGE / files.len().max(1) as u64).clamp(SEEN_BYTES_MIN, SEEN_BYTES_MAX);
    let look = move |(key, version, known): (String, _, Option<_>)| {
        FirstLook::at(Path::new(&root), &key, &version, known.as_ref(), most)
    };
    spawn_blocking(|| files.into_iter().map(look).collect()).await.map_err(text)
}

pub fn offer(services: &Services) {
    services.register(LOOKS, serve_view(look_at));
}

fn note(task: &mut Task, look: FirstLook) {
    (task.start, task.born) = (Some(look.start()), look.born);
    (task.glimpse, task.head, task.lines) = (look.glimpse.map(Box::new), look.head.into(), look.lines);
}

impl Reconciler {
    /// Leaves out those that are worth another try. Reads that hang are for the indexers to report.
    pub async fn look_at_objects(&self, tasks: Vec<Task>) -> Vec<Task> {
        let look = |mut task: Task| async move {
            let (path, FileVersion { etag, size, .. }) = (object_path(&task.key), &task.version);
            let start = match self.reader.range(&path, 0..OBJECT_BYTES.min(*size), Some(etag)).await {
                Ok(start) => start,
                Err(error) => return (!matches!(error, ReadError::Unavailable(_))).then_some(task),
            };
            let decode = move || Glimpse::of_stored(&mut &start[..], OBJECT_TEXT_BYTES, |end| (0, end));
            task.glimpse = spawn_blocking(decode).await.ok().flatten().map(Box::new);
            task.glimpse.iter_mut().for_each(|it| it.is_partial |= *size > OBJECT_BYTES);
            Some(task)
        };
        join_all(tasks.into_iter().map(look)).await.into_iter().flatten().collect()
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
        let (ledger, mut tasks, mut known) = (self.ledger().await?, Vec::new(), HashMap::new());
        for (ListedFile { key, version, .. }, entry) in self.look_up(&ledger, files).await? {
            known.extend(entry.map(|it| (key.clone(), Known::of(&it))));
            tasks.push(Task::of(
                FileRef { id: FileId(0), source: self.source.id, key, version },
                Reason::Fresh,
            ));
        }
        let mut tasks = self.look_at(tasks, known).await;
        // It has been replaced since, or its node has not answered. The next listing tells.
        tasks.extract_if(.., |it| it.head.is_empty()).for_each(|it| drop(now.remove(&*it.key)));
        self.hidden.lock().extend(now);
        Ok(tasks)
    }

    pub(super) async fn look_at(&self, mut tasks: Vec<Task>, known: HashMap<String, Known>) -> Vec<Task> {
        let unread = (0..tasks.len()).filter(|&at| self.is_local() && tasks[at].reason.redoes().is_none());
        let (mut chosen, mut old): (Vec<_>, Vec<_>) =
            unread.partition(|&at| tasks[at].reason == Reason::Fresh);
        old.sort_by_key(|&at| Reverse(tasks[at].version.modified));
        chosen.extend(old.into_iter().take(OLD_FILES_PER_PAGE));
        if chosen.is_empty() {
            return tasks;
        }
        let files = |tasks: &[Task], places: &[usize]| {
            let file = |it: &Task| (it.key.to_string(), it.version.clone(), known.get(&*it.key).cloned());
            Files::from_iter(places.iter().map(|&at| file(&tasks[at])))
        };
        // If decoding panics, it will again when the file is indexed, which blames the file.
        let looks = self.stalls.watch(look_at(self.source.url.clone(), files(&tasks, &chosen))).await;
        let mut unseen = Vec::new();
        for (at, look) in chosen.into_iter().zip(looks.unwrap_or_default()) {
            // It may not have left its name, but be another node's.
            unseen.extend(look.as_ref().is_none_or(|it| it.head.is_empty()).then_some(at));
            if let Some(look) = look.filter(|it| !it.head.is_empty() || !self.views.differ()) {
                note(&mut tasks[at], look);
            }
        }
        if self.views.differ() && !unseen.is_empty() {
            let files = files(&tasks, &unseen);
            let keys = files.iter().map(|(key, ..)| key.clone()).collect();
            let answers = self.views.ask_about::<_, Vec<Option<FirstLook>>>(LOOKS, keys, &files).await;
            for (&at, look) in answers.into_iter().flatten().flat_map(|looks| unseen.iter().zip(looks)) {
                look.into_iter().filter(|it| !it.head.is_empty()).for_each(|it| note(&mut tasks[at], it));
            }
        }
        tasks
    }
}
