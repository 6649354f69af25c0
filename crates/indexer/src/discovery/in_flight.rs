//! A file may be read before a wait's listing and committed after it. If it was deleted in between, only another listing
//! marks it as gone. Policy with no I/O.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use super::page::fingerprint;
use crate::task::Task;

/// The files that were found before a wait began, and that its listing has not shown.
#[derive(Default)]
pub(super) struct InFlight(BTreeMap<Arc<str>, u64>);

impl InFlight {
    pub fn add<'a>(&mut self, tasks: impl IntoIterator<Item = &'a Task>) {
        self.0.extend(tasks.into_iter().map(|it| (it.key.clone(), fingerprint(&it.key, &it.version))));
    }

    /// Takes a range's sorted fingerprints, and those of its files that the ledger lacks.
    pub fn listed(&mut self, (after, through): (&str, Option<&str>), fingerprints: &[u64], tasks: &[Task]) {
        let range = self.0.range::<str, _>((Excluded(after), through.map_or(Unbounded, Included)));
        let shown = range.filter(|(_, print)| fingerprints.binary_search(print).is_ok());
        for key in Vec::from_iter(shown.map(|(key, _)| key).chain(tasks.iter().map(|it| &it.key)).cloned()) {
            self.0.remove(&key);
        }
    }

    pub fn may_have_gone(&self) -> bool {
        !self.0.is_empty()
    }
}
