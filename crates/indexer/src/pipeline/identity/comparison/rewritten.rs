//! A file may be written anew and yet stay, as the backup of an edited log or a table's compacted file does.
//!
//! The new file takes its lines as if it had gone. Its text is then [spent](super::spent).

use std::ops::Bound;

use futures::{StreamExt, TryStreamExt};
use spoor_catalog::FileEntry;
use spoor_model::rotation::split;
use spoor_model::{BlockInfo, FIRST_ASIDE, Tag};
use spoor_store::ReadError;

use super::super::earlier::Earlier;
use super::super::evidence::is_edit;
use super::super::lines::{Shared, Survey, times_of};
use super::super::plan::Gift;
use super::super::saved::{self, Saved};
use super::super::subject::unavailable;
use super::{Comparison, Outcome};

/// Of one folder.
const ENTRIES_SEARCHED: usize = 100_000;

impl Comparison<'_> {
    /// Brings those of the folder's entries into the comparison that are `wanted`.
    pub(super) async fn find_in_folder(
        &mut self,
        folder: &str,
        is_wanted: impl Fn(&FileEntry) -> bool,
    ) -> Result<(), ReadError> {
        let is_wanted = |it: &FileEntry| split(it.name()).0 == folder && is_wanted(it);
        let end = format!("{folder}{}", char::MAX);
        let keys = (Bound::Included(folder), Bound::Excluded(&*end));
        let entries = self.context.ledger.entries(self.subject.file.source, keys).take(ENTRIES_SEARCHED);
        let entries = entries.try_filter(|it| std::future::ready(is_wanted(it))).try_collect().await;
        self.search.add_own(&mut self.found, entries.map_err(unavailable)?);
        self.found.entries.extend(self.found.present.extract_if(.., |it| is_wanted(&it.entry)));
        self.find_old_versions().await
    }

    /// The entry's lines that the survey's times can reach, in order.
    pub(super) async fn saved_at(&self, at: usize, survey: &Survey) -> Result<Saved, ReadError> {
        let (earlier, times) = (&self.found.entries[at], times_of(&survey.lines));
        let (old, equality) = (earlier.old_version.as_deref(), self.surveyor().equality);
        let is_wanted = |row: &BlockInfo| {
            row.first_record >= FIRST_ASIDE || self.reach(earlier, row.time).overlaps(times)
        };
        let saved = saved::in_rows(self.context, &earlier.entry, old, equality, Vec::new(), is_wanted);
        let mut saved = saved.await?.unwrap_or_default();
        saved.lines.sort_by_key(|it| it.number);
        Ok(saved)
    }

    /// With what the entry would give if those were taken.
    pub(super) async fn shared_with(&self, at: usize, survey: &Survey) -> Result<(Shared, Gift), ReadError> {
        let (saved, old) = (self.saved_at(at, survey).await?, self.found.entries[at].old_version.clone());
        let shared = survey.share(&saved.lines, false);
        let gift = Gift::Lines { rows: saved.rows, old, numbers: shared.numbers(), start: None };
        Ok((shared, gift))
    }

    /// An edited log takes the lines of its backup. Its writer may still have that open, so the one that goes on takes them back.
    pub(super) async fn take_from_backup(&mut self) -> Result<Outcome, ReadError> {
        if self.file.stat.is_none() || self.plan.continued().is_some() {
            return Ok(Outcome::Index);
        }
        let (key, inode) = (self.file.key.clone(), self.file.version.etag.inode());
        let is_own_rest = |it: &FileEntry| {
            it.file.version.etag.inode() == inode
                && !it.facts.overwritten
                && it.facts.stream.as_ref().is_some_and(|text| text.is_rest)
        };
        let is_spent = |own: &FileEntry| {
            own.file.version.etag.has_grown_to(&self.file.version.etag)
                && own
                    .facts
                    .duplicate_of
                    .as_ref()
                    .is_some_and(|it| it.etag == Tag::Unknown || own.facts.spent_text().is_some())
        };
        let has_gone_on = self.subject.own.is_some_and(is_spent) || self.plan.sources().any(is_own_rest);
        let had_its_name = |it: &Earlier| it.name == key || it.first_name() == key;
        let may_give = |this: &Self, it: &Earlier| {
            it.is_copied
                && this.has_sample_of(it)
                && this.relation(it).is_same_folder
                && (has_gone_on || had_its_name(it))
        };
        let Some(at) = self.found.present.iter().position(|it| may_give(self, it)) else {
            return Ok(Outcome::Index);
        };
        self.found.entries.insert(0, self.found.present.remove(at));
        if self.holder_of(0).await?.is_none_or(|it| split(&it.key).0 != split(&key).0) {
            return Ok(Outcome::Index);
        }
        let mut lines = self.lines(0).await?;
        lines.survey.take_numbers(&self.plan.taken);
        let (earlier, (shared, gift)) = (&self.found.entries[0], self.shared_with(0, &lines.survey).await?);
        if !is_edit(&shared, earlier.entry.stated()) {
            return Ok(Outcome::Index);
        }
        self.spend(0, true);
        self.plan.take(&self.found.entries[0].entry, lines.survey.take(&shared));
        self.plan.taken.sort_unstable();
        self.plan.marks.push(lines.whole.1);
        self.give(0, gift);
        Ok(Outcome::Index)
    }
}
