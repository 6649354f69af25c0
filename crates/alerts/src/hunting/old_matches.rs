//! A log that is being written meets a new entry before the entry's hunt has counted it. If that shows a flood, the job
//! marks the entry as the hunt would, and starts again.

use std::collections::BTreeMap;

use spoor_lists::{Progress, Rank, next_version};

use super::{HuntLimits, MOST_FLOODS};
use crate::RuleBook;
use crate::error::Result;

/// How many alerts a job would raise on old lines, by list and entry.
#[derive(Default)]
pub struct OldMatches(BTreeMap<String, BTreeMap<Rank, u64>>);

impl OldMatches {
    pub fn note(&mut self, list: &str, entry: Rank, lines: u64) {
        *self.0.entry(list.to_owned()).or_default().entry(entry).or_default() += lines;
    }

    pub fn add(&mut self, more: &Self) {
        for (list, entries) in &more.0 {
            entries.iter().for_each(|(entry, lines)| self.note(list, *entry, *lines));
        }
    }
}

impl<'a> std::iter::Sum<&'a Self> for OldMatches {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let mut all = Self::default();
        parts.for_each(|part| all.add(part));
        all
    }
}

impl RuleBook {
    /// True if some of them are left to a hunt, so that the job must start again under the latest lists.
    pub async fn leave_floods_to_hunts(&self, matches: OldMatches) -> Result<bool> {
        let (backend, most, mut is_any_left) = (self.backend(), HuntLimits::default().flood_lines, false);
        for (list, entries) in &matches.0 {
            let floods = entries.iter().filter(|(_, lines)| **lines > most).map(|(entry, _)| *entry);
            let floods = Vec::from_iter(floods);
            while !floods.is_empty() {
                let snapshot = backend.catalog.confirmed().await?;
                let mut progress = Progress::of(&snapshot, list)?;
                let marked = progress.floods.len();
                // No hunt would sum up an entry that has had its turn.
                for entry in floods.iter().filter(|it| **it > progress.through) {
                    if progress.floods.len() < MOST_FLOODS {
                        progress.floods.entry(entry.id).or_default();
                    }
                }
                let is_listed = spoor_lists::List::find(&snapshot, list)?.is_some();
                let registers = vec![progress.store(), next_version(&snapshot)];
                if progress.floods.len() == marked
                    || !is_listed
                    || backend.transact(registers, Vec::new()).await?.is_some()
                {
                    is_any_left |= floods.iter().any(|it| progress.floods.contains_key(&it.id));
                    break;
                }
            }
        }
        Ok(is_any_left)
    }
}
