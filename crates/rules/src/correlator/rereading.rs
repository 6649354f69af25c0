//! Fits the matches that indexing again has given to those that their group had.

use std::collections::HashMap;

use spoor_model::TimeRange;

use super::event::{Event, Kind, Origin, Progress};
use super::group::Group;
use super::ranges::{joined, overlaps, widened};
use crate::counting::Counting;

impl Group {
    /// A match that was recorded again takes the place of its lost self, if that had been counted. Its file may have
    /// another name by then, and its line another number. Under new settings it may have another time too.
    pub fn drop_lost_selves(&mut self) {
        if self.events.iter().any(|it| it.lost_batches().is_some()) {
            [true, false].into_iter().for_each(|by_time| self.pair_with_lost_selves(by_time));
        }
    }

    fn pair_with_lost_selves(&mut self, by_time: bool) {
        let identity = |it: &Event| (it.source, by_time.then_some(it.time), it.text, it.value, it.input);
        let mut heirs = HashMap::<_, Vec<usize>>::new();
        for (at, event) in self.events.iter().enumerate().filter(|(_, it)| it.lost_batches().is_some()) {
            heirs.entry(identity(event)).or_default().push(at);
        }
        let mut stays = vec![true; self.events.len()];
        for (at, stays) in stays.iter_mut().enumerate() {
            let old @ &Event { line, kind, progress, reported, replaced, arrived, .. } = &self.events[at];
            let Some(heirs) = heirs.get_mut(&identity(old)).filter(|_| old.origin == Origin::Recorded) else {
                continue;
            };
            let is_heir =
                |it: &usize| self.events[*it].lost_batches().is_some_and(|it| it.contains(&line.batch));
            if let Some(heir) = heirs.iter().rposition(is_heir).map(|it| heirs.swap_remove(it)) {
                let lost_before = old.lost_batches().cloned();
                let heir = &mut self.events[heir];
                heir.set_lost_batches(lost_before);
                // At another time it is judged anew, and must not page for what has been judged.
                if by_time || progress == Progress::Fresh {
                    *heir = Event { kind, progress, reported, replaced, arrived, ..heir.clone() };
                }
                *stays = false;
            }
        }
        let mut stays = stays.into_iter();
        self.retain(|_| stays.next().unwrap_or(true));
    }

    /// What only a new reading finds is historical, and so is a window that it completes. So the live matches around it
    /// become historical, unless they still await a verdict.
    pub fn age_around_new_readings(&mut self, rule: &Counting) {
        let around = |pick: &dyn Fn(&Event) -> bool| {
            joined(
                self.events.iter().filter(|it| pick(it)).map(|it| widened(TimeRange::at(it.time), rule.span)),
            )
        };
        let reread = around(&|it| it.is_newly_read && it.is_fresh());
        if reread.is_empty() {
            return;
        }
        let awaited = around(&|it| {
            it.progress == Progress::Withheld || (it.progress == Progress::Opened && rule.is_threshold())
        });
        for event in self.events.iter_mut().filter(|it| it.progress != Progress::Fresh) {
            let time = TimeRange::at(event.time);
            if overlaps(&reread, time) && !overlaps(&awaited, time) {
                event.kind = Kind::Historical;
            }
        }
    }
}
