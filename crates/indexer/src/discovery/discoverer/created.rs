//! Accounts for objects that a notification says were created, but that were gone by the time it was read.
//!
//! They are audited like the files that had no room in the queue, so one that was only moved is no gap.

use std::time::Duration;

use spoor_model::{FileId, FileRef, FileVersion, Tag};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::{Discoverer, Event, Reply};
use crate::discovery::waiting::Noted;
use crate::node::Place;
use crate::task::{Reason, Task};

impl Discoverer {
    /// Call it once their keys have been looked at. Nearly all wait or are just done by then, and cost no request.
    pub(super) fn trace(&mut self, files: Vec<(String, FileVersion)>, reply: Reply) {
        let (source, now) = (self.source.id, self.node.time_at(Place::of(&self.source)).to);
        let tasks = files.into_iter().map(|(key, mut version)| {
            version.modified = version.modified.min(now.max(self.source.added_at));
            // A message need not give it.
            version.size = self.pending.size_of(&key, &version.etag).unwrap_or(version.size);
            Task::of(FileRef { id: FileId(0), source, key, version }, Reason::Doubtful)
        });
        let may_be_lost = |task: &Task| {
            task.version.size > 0
                // An event is dated by the end of its upload, some only to the second.
                && task.version.modified.seconds() >= self.source.added_at.seconds()
                && !task.key.ends_with('/')
                && !self.pending.knows_version(task)
                && (task.version.etag != Tag::Unknown || !self.pending.knows(task))
                && !self.pending.has_heir_of(task)
        };
        let tasks = Vec::from_iter(tasks.filter(may_be_lost));
        let Some((reconciler, _)) = self.listing.as_ref().filter(|_| !tasks.is_empty()) else {
            return drop(reply.send(Ok(())));
        };
        let reconciler = reconciler.clone();
        self.work.spawn(async move { Event::Untraced(reconciler.without_entry(tasks).await, reply) });
    }

    pub(super) fn note_untraced(&mut self, tasks: Vec<Task>, reply: Reply) {
        // Their keys' later versions are asked first, which spares reading the whole ledger.
        if !tasks.is_empty() && tasks.iter().all(|it| it.overwrites) {
            tasks.into_iter().for_each(|it| self.pending.add_ousted(it, Duration::ZERO, Instant::now()));
            return self.answer_once_noted(reply);
        }
        for mut task in tasks {
            // Or all such objects would pass for copies of each other.
            if task.version.etag == Tag::Unknown {
                task.version.etag = format!("\"untold{:x}\"", xxh3_64(task.key.as_bytes())).into();
            }
            let mut just_before = task.key.to_string();
            just_before.pop();
            self.add_overflow(&just_before, None, vec![Noted::of(&task, task.version.modified)]);
        }
        self.answer_once_overflow_is_written(reply);
    }
}
