//! Keeps two commits from giving equal lines of one log the same alert ID.

use std::collections::BTreeMap;

use spoor_model::{Seq, TimeRange};

use super::{Draft, Stop};
use crate::codec;
use crate::state::Refusal;
use crate::state::alerted::{Alerted, AlertedLately};

impl Draft<'_> {
    pub(super) fn note_alerted(&mut self, as_of: Seq, notes: &[Alerted]) -> Result<(), Stop> {
        let mut logs = BTreeMap::<u64, Vec<TimeRange>>::new();
        for note in notes {
            logs.entry(note.log).or_default().push(note.time);
            self.write(note.key(), Some(codec::encode(note)));
        }
        let keys = Vec::from_iter(logs.keys().map(|log| AlertedLately::key(*log)));
        for ((times, row), key) in logs.into_values().zip(self.read(&keys)?).zip(keys) {
            let mut lately: AlertedLately = row.map(|it| codec::decode(it)).transpose()?.unwrap_or_default();
            if times.iter().any(|time| lately.may_meet(*time, as_of)) {
                return Err(Refusal::AlertedMeanwhile.into());
            }
            lately.add(self.seq, times.into_iter().fold(TimeRange::EMPTY, TimeRange::hull));
            self.write(key, Some(codec::encode(&lately)));
        }
        Ok(())
    }
}
