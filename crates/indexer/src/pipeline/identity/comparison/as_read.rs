//! A record's bounds and time change with the release and the source's settings. So the subject is compared with an earlier text
//! as that text was read, and what it takes is carried over to today's records by where they lie in the text.

use std::collections::HashMap;

use spoor_catalog::FileEntry;
use spoor_model::{Reading, TimeRange};
use spoor_records::{is_asides, settings_of};
use spoor_store::ReadError;

use super::super::lines::{Survey, Surveyor, times_of};
use super::super::subject::unavailable;
use super::{Comparison, Lines, Outcome};
use crate::pipeline::fetch::held_blocks::HeldBlocks;

impl Comparison<'_> {
    /// [`Self::take_from`] by the entry's own reading. `lines` are today's, from this place in the text on.
    pub(super) async fn take_as_read(
        &mut self,
        at: usize,
        (lines, from): (&mut Lines, u64),
        times: TimeRange,
    ) -> Result<Outcome, ReadError> {
        let Some(surveyor) = self.surveyor_of(&self.found.entries[at].entry).await? else {
            return self.take_from(at, lines, times).await;
        };
        let mut then = self.lines_by(Surveyor { from, ..surveyor }).await?;
        then.survey.take_numbers(&carried(&lines.survey.taken(), &lines.survey, &then.survey));
        let (taken, renewed) = (self.plan.taken.len(), self.plan.renewed.len());
        let times = times_of(&then.survey.lines);
        let outcome = self.take_from(at, &mut then, times).await?;
        for (numbers, known) in [(&mut self.plan.taken, taken), (&mut self.plan.renewed, renewed)] {
            let mut added = numbers.split_off(known);
            added.sort_unstable();
            numbers.extend(carried(&added, &then.survey, &lines.survey));
        }
        lines.survey.take_numbers(&carried(&then.survey.taken(), &then.survey, &lines.survey));
        Ok(outcome)
    }

    /// None if the entry was read as the subject is, or by a reading that can no longer be had.
    async fn surveyor_of(&self, entry: &FileEntry) -> Result<Option<Surveyor>, ReadError> {
        let reading = entry.facts.reading;
        if reading == self.reading || reading.version < Reading::OF_FORMAT_4 || entry.records() == 0 {
            return Ok(None);
        }
        let mut surveyor = Surveyor { reading: reading.version, ..self.surveyor() };
        if reading.settings != self.reading.settings {
            let held = HeldBlocks::of(self.context.node, self.context.ledger, vec![entry]).await;
            let rows = held.map_err(unavailable)?.take_rows(entry);
            let first =
                rows.iter().map(|row| &row.info).filter(|it| !is_asides(it)).min_by_key(|it| it.first_record);
            if let Some(settings) = first.and_then(|it| settings_of(it, &surveyor.settings)) {
                surveyor.settings = settings;
            }
        }
        Ok(Some(surveyor))
    }
}

/// The lines of one survey of a text that stand for those with these sorted numbers in another, sorted.
///
/// A record stands for the one in which it ends. Asides have no place, so an aside stands for its equal, and one that has no equal
/// was part of a record.
fn carried(numbers: &[u64], from: &Survey, to: &Survey) -> Vec<u64> {
    let is_among = |number: u64| numbers.binary_search(&number).is_ok();
    let mut holders = (0..from.surveyed()).peekable();
    let mut carried = Vec::new();
    for at in 0..to.surveyed() {
        while holders.next_if(|&it| from.end_of(it) < to.end_of(at)).is_some() {}
        let holder = holders.peek();
        carried.extend(holder.filter(|&&it| is_among(from.lines[it].number)).map(|_| to.lines[at].number));
    }
    let asides = from.lines[from.surveyed()..].iter().map(|it| (it.hash, is_among(it.number)));
    let (asides, has_any) = (HashMap::<_, _>::from_iter(asides), !carried.is_empty());
    let own = to.lines[to.surveyed()..].iter().filter(|it| asides.get(&it.hash).copied().unwrap_or(has_any));
    carried.extend(own.map(|it| it.number));
    carried
}
