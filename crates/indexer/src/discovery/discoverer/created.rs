//! Accounts for objects that a notification says were created, but that were gone by the time it was read.
//!
//! They are audited like the files that had no room in the queue, so one that was only moved is no gap.

use spoor_model::{FileId, FileRef, FileVersion};

use super::{Discoverer, Event, Reply};
use crate::discovery::waiting::Noted;
use crate::pipeline::has_drafts_name;
use crate::task::{Reason, Task};

/// Hadoop and Spark rename these, which changes the ETag of an upload in parts.
fn is_hadoop_draft(key: &str) -> bool {
    key.ends_with("._COPYING_") || key.split('/').any(|name| name == "_temporary")
}

impl Discoverer {
    /// Call it once their keys have been looked at. Nearly all wait or are just done by then, and cost no request.
    pub(super) fn trace(&mut self, files: Vec<(String, FileVersion)>, reply: Reply) {
        let source = self.source.id;
        let tasks = files.into_iter().map(|(key, version)| {
            Task::of(FileRef { id: FileId(0), source, key, version }, Reason::Doubtful)
        });
        let may_be_lost = |task: &Task| {
            task.version.size > 0
                // An event is dated by the end of its upload, some only to the second.
                && task.version.modified.seconds() >= self.source.added_at.seconds()
                && !is_hadoop_draft(&task.key)
                && !has_drafts_name(&task.key)
                && !self.pending.knows(task)
                && !self.pending.has_heir_of(task)
        };
        let tasks = Vec::from_iter(tasks.filter(may_be_lost));
        let Some((reconciler, _)) = self.listing.as_ref().filter(|_| !tasks.is_empty()) else {
            return drop(reply.send(Ok(())));
        };
        let reconciler = reconciler.clone();
        self.work.spawn(async move { Event::Untraced(reconciler.without_entry(tasks).await, reply) });
    }

    pub(super) fn note_untraced(&mut self, tasks: &[Task], reply: Reply) {
        for task in tasks {
            let mut just_before = task.key.to_string();
            just_before.pop();
            self.add_overflow(&just_before, None, vec![Noted::of(task, task.version.modified)]);
        }
        self.answer_once_overflow_is_written(reply);
    }
}
