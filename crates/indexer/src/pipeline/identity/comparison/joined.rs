//! A new file may be several others joined, as by `cat` or by a table's compaction.
//!
//! Its parts must be gone, or it could be a second log that says the same. But a table keeps the files that it has compacted for
//! days, so a Parquet file is a copy once a new one in its folder is made of it and others.

use std::ops::Bound;

use futures::{StreamExt, TryStreamExt};
use spoor_catalog::{FileEntry, Original, Share};
use spoor_model::rotation::split;
use spoor_store::ReadError;

use super::super::earlier::Earlier;
use super::super::lines::{Shared, Survey, has_two_times, times_of};
use super::super::plan::Gift;
use super::super::record_sum::RecordSum;
use super::super::saved;
use super::super::subject::unavailable;
use super::Comparison;

/// Of the folder that one part was found in.
const ENTRIES_SEARCHED: usize = 100_000;

impl Comparison<'_> {
    /// The others of its table that have one of its rows.
    fn is_of_its_table(&self, earlier: &Earlier) -> bool {
        let relation = self.relation(earlier);
        self.is_parquet && self.has_sample_of(earlier) && relation.is_same_folder && !relation.is_same_key
    }

    async fn shared_with(&self, at: usize, survey: &Survey) -> Result<Shared, ReadError> {
        let (earlier, times) = (&self.found.entries[at], times_of(&survey.lines));
        let (entry, old) = (&earlier.entry, earlier.old_version.as_deref());
        let saved = saved::in_rows(self.context, entry, old, self.surveyor().equality, Vec::new(), |row| {
            row.time.overlaps(times)
        });
        Ok(saved.await?.map(|saved| survey.share(&saved.lines, false)).unwrap_or_default())
    }

    /// The file that it has been compacted into.
    pub(super) async fn find_whole(&self) -> Result<Option<Original>, ReadError> {
        let was_taken = self.subject.own.is_some_and(|own| own.facts.duplicate_of.is_some());
        for (at, earlier) in self.found.entries.iter().enumerate().filter(|_| was_taken && self.log.is_none())
        {
            if self.is_of_its_table(earlier)
                && let Some(whole) = self.holder_of(at).await?
            {
                let survey = self.survey(self.surveyor()).await?;
                if has_two_times(times_of(&survey.lines))
                    && survey.records < earlier.entry.records()
                    && self.shared_with(at, &survey).await?.records() == survey.records
                {
                    return Ok(Some(Original { key: whole.key, etag: whole.version.etag }));
                }
            }
        }
        Ok(None)
    }

    pub(super) async fn take_parts(&mut self) -> Result<(), ReadError> {
        let inode = self.file.version.etag.inode();
        let is_first_part = |it: &&FileEntry| {
            let is_other_file =
                it.name() != self.file.key && (inode.is_none() || inode != it.file.version.etag.inode());
            is_other_file
                && self.text.is_some_and(|text| text.bytes > self.plan.old_bytes)
                && has_two_times(it.stated())
        };
        let of_table =
            || self.found.entries.iter().chain(&self.found.present).find(|it| self.is_of_its_table(it));
        let Some(part) = self.plan.continued().filter(is_first_part).or_else(|| Some(&of_table()?.entry))
        else {
            return Ok(());
        };
        let folder = split(part.name()).0.to_owned();
        let mut survey = self.lines(self.plan.old_bytes).await?.survey;
        survey.take_numbers(&self.plan.taken);
        let (times, records) = (times_of(&survey.lines), survey.records);
        let may_be_part = |it: &FileEntry| {
            (1..records).contains(&it.records()) && has_two_times(it.stated()) && times.covers(it.stated())
        };
        let end = format!("{folder}{}", char::MAX);
        let entries = self
            .context
            .ledger
            .entries(self.subject.file.source, (Bound::Included(&folder), Bound::Excluded(&end)));
        let entries = entries.take(ENTRIES_SEARCHED).try_filter(|it| std::future::ready(may_be_part(it)));
        let entries = entries.try_collect().await.map_err(unavailable)?;
        self.search.add_own(&mut self.found, entries);
        self.found.entries.extend(self.found.present.extract_if(.., |it| may_be_part(&it.entry)));
        self.find_old_versions().await?;
        let mut parts = Vec::new();
        for at in (0..self.found.entries.len()).rev() {
            let earlier = &self.found.entries[at];
            let may_stay = self.is_parquet && self.relation(earlier).is_same_folder;
            if !may_be_part(&earlier.entry)
                || split(&earlier.name).0 != folder
                || (!may_stay && self.holder_of(at).await?.is_some())
            {
                continue;
            }
            let taken = earlier.entry.records();
            let numbers = match earlier.has_lines_at_hand() {
                true => Some(self.shared_with(at, &survey).await?)
                    .filter(|it| it.records() == taken)
                    .map(|it| survey.take(&it)),
                false => RecordSum::of_entry(&earlier.entry).and_then(|sum| survey.take_run(taken, sum)),
            };
            parts.extend(numbers.map(|numbers| (at, taken, numbers)));
        }
        // One with lines of its own may be another host's.
        parts.retain(|_| !survey.has_free_records());
        for (at, taken, numbers) in parts {
            self.plan.taken.extend(numbers);
            self.plan.marks.push(survey.mark);
            self.give(at, Gift::Matches(Share::Lines { taken, rest: None }));
        }
        self.plan.taken.sort_unstable();
        Ok(())
    }
}
