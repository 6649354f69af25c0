//! The times of the live lines that a job publishes, for the scheduled rules.

use std::collections::BTreeMap;

use spoor_catalog::{Arrival, Command, LineTimes, SEVENTH};
use spoor_model::{SourceId, TimeRange};

use crate::pipeline::admit::Item;

#[derive(Default)]
pub(super) struct Arrivals(BTreeMap<SourceId, LineTimes>);

impl Arrivals {
    /// `all` has the times of all the file's lines. A backfill or a rebuild brings no news.
    pub fn add(&mut self, item: &Item, new: &LineTimes, all: TimeRange) {
        for time in new.ranges().filter(|_| item.runs_rules && !item.historical) {
            self.0.entry(item.source.id).or_default().add(time.intersect(all));
        }
    }

    pub fn into_command(self, format: u16) -> Option<Command> {
        let arrivals = Vec::from_iter(self.0.into_iter().map(|(source, times)| Arrival { source, times }));
        (format >= SEVENTH && !arrivals.is_empty()).then_some(Command::NoteArrivals(arrivals))
    }
}
