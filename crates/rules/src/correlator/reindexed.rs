//! A rule that is newer than a file sees its lines only if it is indexed again, so an order for some times cuts windows.

use std::time::Duration;

use spoor_model::TimeRange;

use super::event::{Event, Kind};
use super::horizon::SourceLag;
use super::unknown::joined;

/// What one rule has been shown of the lines that are older than it.
#[derive(Clone, Copy)]
pub struct Reindexed<'a> {
    pub sources: &'a [SourceLag],
    /// An order that ended before this batch may have run without the rule.
    pub since: Option<u64>,
}

impl Reindexed<'_> {
    /// Whether an order brought matches of this historical window, and some of its time was in none.
    pub fn cuts(&self, window: &[Event], span: Duration) -> bool {
        let Some(since) = self.since else { return false };
        let old = || window.iter().filter(|event| event.is_old);
        if old().next().is_none() || window.iter().any(|event| event.kind == Kind::Live) {
            return false;
        }
        let time = TimeRange::at(window[0].time).hull(TimeRange::at(window[0].time.plus(span)));
        self.sources.iter().any(|SourceLag { source, reindexed, .. }| {
            let own = || old().filter(|event| event.source.is_none_or(|id| id == source.id));
            let seen = reindexed.iter().filter(|(_, batches)| *batches.end() >= since).map(|it| it.0);
            reindexed.iter().any(|(_, batches)| own().any(|event| batches.contains(&event.line.batch)))
                && !joined(seen.collect()).iter().any(|range| range.covers(time))
        })
    }
}
