//! Carries the notes of local files' lines through the dispatcher. An offer can outlast its discoverer, and if its file goes
//! unread, the next one can prove with nothing else that other texts have those lines. journal/proof-for-local-files.md

use serde::{Deserialize, Serialize};

use super::{ListPending, News, Report, Request, Shares};
use crate::glimpse::Glimpse;
use crate::task::{Outcome, Task};

/// As [`super::WATCH`], with each [`News`] glimpsed.
pub(crate) const WATCH_GLIMPSED: &str = "dispatch.watch.6";

/// A message with the glimpses of its tasks, which have no place in a task's own bytes. Since format 6.
#[derive(Serialize, Deserialize)]
pub(crate) struct Glimpsed<T>(T, Vec<Option<Box<Glimpse>>>);

pub(crate) trait HasTasks {
    /// Those whose lines may be owed.
    fn unread(&mut self) -> impl Iterator<Item = &mut Task>;
}

impl<T: HasTasks> Glimpsed<T> {
    pub fn pack(mut message: T) -> Self {
        let glimpses = message.unread().map(|task| task.glimpse.take()).collect();
        Self(message, glimpses)
    }

    pub fn unpack(self) -> T {
        let Self(mut message, glimpses) = self;
        message.unread().zip(glimpses).for_each(|(task, glimpse)| task.glimpse = glimpse);
        message
    }
}

impl HasTasks for Report {
    fn unread(&mut self) -> impl Iterator<Item = &mut Task> {
        self.offers.iter_mut().map(|(task, _)| task)
    }
}

impl HasTasks for News {
    fn unread(&mut self) -> impl Iterator<Item = &mut Task> {
        self.iter_mut().filter(|(_, outcome)| *outcome == Outcome::Stale).map(|(task, _)| task)
    }
}

impl HasTasks for Vec<Task> {
    fn unread(&mut self) -> impl Iterator<Item = &mut Task> {
        self.iter_mut()
    }
}

impl Request for Glimpsed<Report> {
    const SERVICE: &'static str = "dispatch.report.6";
    type Reply = Shares;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListGlimpsed(pub ListPending);

impl Request for ListGlimpsed {
    const SERVICE: &'static str = "dispatch.pending.6";
    type Reply = Glimpsed<Vec<Task>>;
}
