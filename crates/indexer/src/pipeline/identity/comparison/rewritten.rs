//! A file may be written anew and yet stay, as the backup of an edited log or a table's compacted file does.
//!
//! The new file takes its lines as if it had gone. It is then *spent*: a copy, whose lines lie in several entries.

use std::collections::BTreeSet;
use std::ops::Bound;

use futures::{StreamExt, TryStreamExt};
use spoor_catalog::{FileEntry, Original};
use spoor_model::rotation::split;
use spoor_model::{BlockInfo, FIRST_ASIDE, Tag, TimeRange};
use spoor_store::ReadError;

use super::super::earlier::Earlier;
use super::super::lines::{Shared, Survey, has_two_times, times_of};
use super::super::plan::Gift;
use super::super::saved;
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

    /// With what the entry would give if those were taken.
    pub(super) async fn shared_with(&self, at: usize, survey: &Survey) -> Result<(Shared, Gift), ReadError> {
        let (earlier, times) = (&self.found.entries[at], times_of(&survey.lines));
        let (entry, old, equality) = (&earlier.entry, earlier.old_version.clone(), self.surveyor().equality);
        let is_wanted = |row: &BlockInfo| {
            row.first_record >= FIRST_ASIDE || self.reach(earlier, row.time).overlaps(times)
        };
        let saved = saved::in_rows(self.context, entry, old.as_deref(), equality, Vec::new(), is_wanted);
        let saved = saved.await?.unwrap_or_default();
        let shared = survey.share(&saved.lines, false);
        let gift = Gift::Lines { rows: saved.rows, old, numbers: shared.numbers(), start: None };
        Ok((shared, gift))
    }

    /// Whether this very text has been found to be a copy, or has had its lines taken.
    pub(super) fn was_copy(&self) -> bool {
        let is_it = |own: &FileEntry| own.file.version.same_content(&self.file.version);
        self.was_spent || self.subject.own.is_some_and(|own| own.facts.duplicate_of.is_some() && is_it(own))
    }

    /// If it is spent, a file that shows some of its lines. Once there is none, it takes them back.
    pub(super) async fn find_heir(&mut self) -> Result<Option<Original>, ReadError> {
        let is_its_rest =
            |it: &Earlier| it.is_rest() && self.is_exactly(it) && self.relation(it).is_same_inode;
        let has_left_rest = self.found.entries.iter().any(is_its_rest);
        let spent =
            self.subject.own.filter(|own| own.facts.duplicate_of.is_some()).and_then(|own| own.facts.start);
        if self.log.is_some() || !(self.was_copy() || has_left_rest || spent.is_some()) {
            return Ok(None);
        }
        let mut survey = self.survey(self.surveyor()).await?;
        let times = times_of(&survey.lines);
        self.was_spent = spent == Some(survey.mark);
        if !self.was_copy() && !has_left_rest {
            return Ok(None);
        }
        // A log of one instant may have been taken for a copy only until it is still.
        if !has_two_times(times) && !self.is_parquet {
            return Ok(None);
        }
        let known = self.found.entries.len();
        let last_heir = self.subject.own.and_then(|own| own.facts.duplicate_of.as_ref()).map(|it| &*it.key);
        let may_hold = |it: &FileEntry| {
            it.records() > 0 && (it.stated().overlaps(times) || Some(it.name()) == last_heir)
        };
        let rests = self.found.entries.iter().filter(|it| it.is_rest() && self.is_exactly(it));
        let names = rests.map(|it| &*it.name).chain(last_heir).chain([&*self.file.key]);
        for folder in BTreeSet::from_iter(names.map(|name| split(name).0.to_owned())) {
            self.find_in_folder(&folder, may_hold).await?;
        }
        let mut holders = Vec::new();
        for (at, earlier) in self.found.entries.iter().enumerate().filter(|(_, it)| may_hold(&it.entry)) {
            let relation = self.relation(earlier);
            if self.file.stat.is_some() || (relation.is_same_folder && self.is_parquet) {
                holders.push((at, self.holder_of(at).await?));
            }
        }
        holders.sort_by_key(|(_, file)| file.is_some());
        let mut heir = None;
        for (at, file) in holders {
            if survey.has_free_records() {
                let (shared, _) = self.shared_with(at, &survey).await?;
                survey.take(&shared);
                heir = heir.or(file.filter(|_| shared.records() > 0));
            }
        }
        self.found.entries.truncate(known);
        // It stays spent when some of its lines expire or are dismissed, but not once a longer retention wants them back.
        let state = self.context.ledger.snapshot().source(self.subject.file.source);
        let restored =
            state.and_then(|it| Some(TimeRange { from: it.retained_from, to: it.once_retained_from? }));
        let is_wanted_back = restored.is_some_and(|it| survey.has_free_record_in(it));
        let heir = heir.filter(|_| (self.was_spent && !is_wanted_back) || !survey.has_free_records());
        self.plan.spent = heir.as_ref().map(|_| survey.mark);
        Ok(heir.map(|it| Original { key: it.key, etag: it.version.etag }))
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
                    .is_some_and(|it| it.etag == Tag::Unknown || own.facts.start.is_some())
        };
        let has_gone_on =
            self.was_spent || self.subject.own.is_some_and(is_spent) || self.plan.sources().any(is_own_rest);
        let had_its_name = |it: &Earlier| it.name == key || it.first_name() == key;
        let may_give = |this: &Self, it: &Earlier| {
            // An editor leaves its backup as it was. A compressed file is a generation that rotation has made.
            it.is_copied
                && (has_gone_on
                    || it.stream().is_some_and(|text| text.mark.bytes == it.entry.file.version.size))
                && this.has_sample_of(it)
                && this.relation(it).is_same_folder
                && (has_gone_on || had_its_name(it))
        };
        let Some(at) = self.found.present.iter().position(|it| may_give(self, it)) else {
            return Ok(Outcome::Index);
        };
        self.found.entries.insert(0, self.found.present.remove(at));
        let Some(other) = self.holder_of(0).await?.filter(|it| split(&it.key).0 == split(&key).0) else {
            return Ok(Outcome::Index);
        };
        let mut lines = self.lines(0).await?;
        lines.survey.take_numbers(&self.plan.taken);
        let (earlier, (shared, gift)) = (&self.found.entries[0], self.shared_with(0, &lines.survey).await?);
        let before_the_end = shared.given.iter().filter(|it| times_of([*it]).to < earlier.entry.stated().to);
        if !has_two_times(times_of(before_the_end)) {
            return Ok(Outcome::Index);
        }
        // With no rest, only its entry under its new name can tell that it is spent.
        if shared.records() == earlier.entry.records()
            && other.key != earlier.name
            && self.may_wait()
            && self.is_young()
        {
            return Ok(Outcome::Wait);
        }
        self.plan.taken.extend(lines.survey.take(&shared));
        self.plan.taken.sort_unstable();
        self.plan.marks.push(lines.whole.1);
        self.give(0, gift);
        Ok(Outcome::Index)
    }
}
