//! Which entries to hunt next, and when to try again what could not be read. No I/O.

use std::time::Duration;

use spoor_lists::{List, Progress, Rank, Resumes, Unfinished};
use spoor_model::{TimeRange, Timestamp};

const LONGEST_RETRY: Duration = Duration::from_hours(24);
/// Beyond these, the oldest are joined. Hunting an entry needlessly costs only time.
const MOST_UNFINISHED: usize = 32;

#[derive(Debug, PartialEq)]
pub(super) struct Task {
    pub after: Rank,
    pub through: Rank,
    pub time: TimeRange,
    /// Before this one.
    pub tries: u32,
    /// Its place among the unfinished.
    place: Option<usize>,
}

/// What a round left undone.
#[derive(Default)]
pub(super) struct Shortfall {
    pub unread: Option<(TimeRange, String)>,
    /// Why some entries were not hunted at all.
    pub too_costly: Option<String>,
}

impl Shortfall {
    pub fn add_unread(&mut self, unread: Option<(TimeRange, String)>) {
        match (&mut self.unread, unread) {
            (Some((time, _)), Some((more, _))) => *time = time.hull(more),
            (first, unread) => *first = first.take().or(unread),
        }
    }
}

pub(super) struct Schedule<'a> {
    pub list: &'a List,
    pub first_pause: Duration,
    pub now: Timestamp,
}

impl Schedule<'_> {
    pub fn next(&self, progress: &Progress) -> Option<Task> {
        let &Self { list, now, .. } = self;
        let is_due = |(_, it): &(usize, &Unfinished)| match it.resumes {
            // A time that is too far ahead was set by a wrong clock.
            Resumes::At(time) => time <= now || time > now.plus(self.pause_after(it.tries)),
            Resumes::BeyondScanLimit(limit) => limit != list.settings.max_scan_bytes,
        };
        let again = progress.unfinished.iter().enumerate().find(is_due).map(|(place, it)| {
            let &Unfinished { after, through, time, tries, .. } = it;
            Task { after, through, time, tries, place: Some(place) }
        });
        let first = progress.is_behind(list).then(|| Task {
            after: progress.through,
            through: list.last_rank(),
            time: TimeRange::ALL,
            tries: 0,
            place: None,
        });
        first.or(again).filter(|_| list.is_hunted())
    }

    fn pause_after(&self, tries: u32) -> Duration {
        (self.first_pause * 2u32.pow(tries.clamp(1, 20) - 1)).min(LONGEST_RETRY)
    }

    /// The task's entries have been hunted up to `through`.
    pub fn note(&self, progress: &mut Progress, task: &Task, through: Rank, left: Shortfall) {
        let &Self { list, now, .. } = self;
        let all = &mut progress.unfinished;
        match task.place {
            None => progress.through = through,
            Some(place) if through < task.through => all[place].after = through,
            Some(place) => _ = all.remove(place),
        }
        let (after, tries) = (task.after, task.tries + 1);
        let unread =
            left.unread.map(|(time, reason)| (time, reason, Resumes::At(now.plus(self.pause_after(tries)))));
        let limit = Resumes::BeyondScanLimit(list.settings.max_scan_bytes);
        for (time, reason, resumes) in
            unread.into_iter().chain(left.too_costly.map(|reason| (task.time, reason, limit)))
        {
            all.push(Unfinished { after, through, time, reason, tries, resumes });
        }
        all.sort_by_key(|it| it.after);
        while all.len() > MOST_UNFINISHED {
            let first = all.remove(0);
            let next = &mut all[0];
            (next.after, next.through, next.time) =
                (first.after, next.through.max(first.through), next.time.hull(first.time));
            (next.tries, next.resumes) = (next.tries.max(first.tries), next.resumes.min(first.resumes));
        }
    }
}

#[cfg(test)]
mod tests {
    use spoor_lists::Settings;

    use super::*;

    #[test]
    fn whatever_was_left_is_tried_again_however_much_that_is() {
        let mut list = List::default();
        list.settings = Settings { watch: true, retro: Some(LONGEST_RETRY), ..Settings::default() };
        let (mut progress, start) = (Progress::default(), Timestamp::from_seconds(1));
        let first_pause = Duration::from_secs(3);
        let [early, due] =
            [start, start.plus(first_pause)].map(|now| Schedule { list: &list, first_pause, now });
        let rank = |revision| Rank { revision, ..Rank::default() };
        for revision in 1..100 {
            let (after, through, time) =
                (rank(revision), rank(revision + 1), TimeRange::at(Timestamp(revision as i64)));
            let task = Task { after, through, time: TimeRange::ALL, tries: 0, place: None };
            let left = Shortfall { unread: Some((time, String::new())), too_costly: None };
            early.note(&mut progress, &task, through, left);
        }
        assert_eq!((progress.unfinished.len(), early.next(&progress)), (MOST_UNFINISHED, None));
        let mut owed = Vec::from_iter(1..100);
        while let Some(task) = due.next(&progress) {
            let through = rank(task.after.revision + 1);
            owed.retain(|&it| it != task.after.revision || !task.time.contains(Timestamp(it as i64)));
            due.note(&mut progress, &task, through, Shortfall::default());
        }
        assert_eq!(owed, [0; 0]);
    }
}
