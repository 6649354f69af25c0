//! A text is *spent* once a rewrite has taken its lines. A file that has it is a copy, whose lines lie in several entries.
//!
//! The commit that takes them leaves clues made from the text's mark. So the verdict goes with the text, whatever becomes of its
//! file's name, inode, date, compression or entry.

use std::collections::BTreeSet;
use std::ops::Bound;

use futures::TryStreamExt;
use spoor_catalog::{Clue, FileEntry, FileOutcome, Lead, Mark, Original};
use spoor_model::rotation::{are_namesakes, split};
use spoor_model::{TimeRange, Timestamp};
use spoor_store::ReadError;

use super::super::earlier::{Earlier, clue_of_places, clue_of_takers};
use super::super::evidence::is_edit;
use super::super::lines::{has_two_times, times_of};
use super::super::presence::{look, starts_with, unless_unreadable};
use super::super::subject::{Seen, unavailable};
use super::{Comparison, Outcome};
use crate::pipeline::text::marks::Marker;

impl Comparison<'_> {
    /// For an entry that is about to give lines. `is_kept` says that a file beside the subject may still have its text.
    pub(super) fn spend(&mut self, at: usize, is_kept: bool) {
        let Some(text) = self.found.entries[at].stream().filter(|it| !it.is_rest) else { return };
        let clues = [clue_of_takers(text.mark)].into_iter().chain(is_kept.then(|| clue_of_places(text.mark)));
        self.found.clues.extend(clues.map(Clue::unguarded));
    }

    /// Whether this very version has been found to be a copy, or has had its lines taken.
    pub(super) fn was_copy(&self) -> bool {
        let is_it = |own: &FileEntry| own.file.version.same_content(&self.file.version);
        self.subject.own.is_some_and(|own| own.facts.duplicate_of.is_some() && is_it(own))
    }

    /// A spent file is a copy while another shows some of its lines, and then takes them back. `None` if it is not spent.
    pub(super) async fn settle_spent(&mut self) -> Result<Option<Outcome>, ReadError> {
        if self.log.is_some() || self.plan.head.is_empty() || !(self.file.stat.is_some() || self.is_parquet) {
            return Ok(None);
        }
        let read = |text: &mut dyn std::io::Read| Marker::stopping_at([u64::MAX]).read_text(text);
        let text = match self.text {
            Some(text) => text,
            None => self.read_text(read).await?.mark_before_fill(),
        };
        let (takers, places) =
            (self.leads(clue_of_takers(text)).await?, self.leads(clue_of_places(text)).await?);
        let is_spent = match self.is_known_as_spent(text, &takers) {
            true => true,
            // An edit that is undone is one more version of its log.
            false if places.is_empty() || takers.iter().any(|it| it.name == self.file.key) => false,
            // It has been moved.
            false if !self.is_in_another_file(text, &places).await? => true,
            false if self.may_wait() => return Ok(Some(Outcome::Wait)),
            false => {
                // Those lines are the other file's.
                let is_rest = |it: &mut Earlier| it.is_rest() && it.whole == Some(text.bytes);
                self.found.present.extend(self.found.entries.extract_if(.., is_rest));
                false
            }
        };
        let is_its_rest = |it: &&Earlier| {
            it.is_rest() && self.is_exactly(it) && self.relation(it).is_same_inode && !self.is_parquet
        };
        let rest = self.found.entries.iter().find(is_its_rest);
        if !is_spent && !self.was_copy() && rest.is_none() {
            return Ok(None);
        }
        let last_heir = self.subject.own.and_then(|own| own.facts.duplicate_of.as_ref());
        let names = takers.iter().chain(&places).map(|it| &it.name).chain([&self.file.key]);
        let names = names.chain(rest.map(|it| &it.name)).chain(last_heir.map(|it| &it.key));
        let folders = BTreeSet::from_iter(names.map(|name| split(name).0.to_owned()));
        self.settle_with_heirs(text, is_spent, &folders).await
    }

    async fn leads(&self, clue: u64) -> Result<Vec<Lead>, ReadError> {
        self.context.ledger.leads(self.subject.file.source, clue).await.map_err(unavailable)
    }

    /// Whether its name shows that it is no other log which says the same.
    fn is_known_as_spent(&self, text: Mark, takers: &[Lead]) -> bool {
        let (own, key) = (self.subject.own, &self.file.key);
        // An entry that expires forgets that it was a copy.
        let showed_nothing = own.is_some_and(|own| {
            own.facts.duplicate_of.is_some() || (own.outcome == FileOutcome::Expired && !own.knows_a_text())
        });
        let is_beside =
            |it: &Lead| !self.is_parquet && split(&it.name).0 == split(key).0 && are_namesakes(key, &it.name);
        own.is_some_and(|own| own.facts.spent_text() == Some(text))
            || takers.iter().any(|it| it.name != *key && (showed_nothing || is_beside(it)))
    }

    /// Whether a file shows the text, or has it as a copy in one of the folders where it has been.
    async fn is_in_another_file(&self, text: Mark, places: &[Lead]) -> Result<bool, ReadError> {
        for (at, earlier) in self.found.entries.iter().enumerate() {
            if earlier.whole == Some(text.bytes) && self.holder_of(at).await?.is_some() {
                return Ok(true);
            }
        }
        for folder in BTreeSet::from_iter(places.iter().map(|it| split(&it.name).0)) {
            let end = format!("{folder}{}", char::MAX);
            let keys = (Bound::Included(folder), Bound::Excluded(&*end));
            let mut copies = self.context.ledger.duplicate_files(self.subject.file.source, keys);
            while let Some(FileEntry { file, facts, .. }) = copies.try_next().await.map_err(unavailable)? {
                // Its entry has no mark until it has been looked at again.
                if facts.spent_text().map_or(file.version.size == self.file.version.size, |it| it == text)
                    && file.key != self.file.key
                    && let Some(other) = unless_unreadable(look(self.subject, &file.key).await)?
                    && starts_with(self.context, self.subject, &other, text).await? != Some(false)
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The entries of these folders that may hold lines of these times, each with its file. Those that have none come first.
    async fn find_heirs(
        &mut self,
        folders: &BTreeSet<String>,
        times: TimeRange,
    ) -> Result<Vec<(usize, Option<Seen>)>, ReadError> {
        let last_heir = self.subject.own.and_then(|own| own.facts.duplicate_of.as_ref()).map(|it| &*it.key);
        let may_hold = |it: &FileEntry| {
            (it.records() > 0 || it.outcome == FileOutcome::Expired)
                && (it.stated().overlaps(times) || Some(it.name()) == last_heir)
        };
        for folder in folders {
            self.find_in_folder(folder, may_hold).await?;
        }
        let mut heirs = Vec::new();
        for (at, it) in self.found.entries.iter().enumerate().filter(|(_, it)| may_hold(&it.entry)) {
            if [&it.name, it.first_name()].iter().any(|name| folders.contains(split(name).0)) {
                heirs.push((at, self.holder_of(at).await?));
            }
        }
        heirs.sort_by_key(|(_, file)| file.is_some());
        Ok(heirs)
    }

    /// Unless it `is_spent`, it becomes so only if others hold all its lines.
    async fn settle_with_heirs(
        &mut self,
        text: Mark,
        is_spent: bool,
        folders: &BTreeSet<String>,
    ) -> Result<Option<Outcome>, ReadError> {
        let mut survey = self.survey(self.surveyor()).await?;
        let times = times_of(&survey.lines);
        let state = self.context.ledger.snapshot().source(self.subject.file.source);
        // A log of one instant may have been taken for a copy only until it is still.
        let Some(state) = state.filter(|_| has_two_times(times) || self.is_parquet) else { return Ok(None) };
        let expired = times.intersect(TimeRange { from: Timestamp::MIN, to: state.retained_from });
        let (known, mut heir, mut gifts) = (self.found.entries.len(), None, Vec::new());
        for (at, file) in self.find_heirs(folders, times).await? {
            let entry = &self.found.entries[at].entry;
            if !survey.has_free_records() {
                break;
            }
            // Only once that has been read again does it show which lines it has.
            let is_coming_back = (state.is_restoring(entry) && entry.knows_a_text())
                || (state.lacks_lines_of(entry) && !entry.lacks_expired_lines());
            if is_spent && is_coming_back && file.is_some() {
                return Ok(Some(Outcome::Wait));
            }
            let (shared, gift) = self.shared_with(at, &survey).await?;
            if shared.records() > 0 {
                gifts.push((at, survey.take(&shared), gift));
            }
            // A next log may have taken a few equal lines on less evidence, when the text seemed gone.
            let is_heir = match is_spent || self.is_parquet {
                true => shared.records() > 0 || entry.stated().overlaps(expired),
                false => {
                    is_edit(&shared, times) || shared.records() == entry.records().min(survey.records).max(1)
                }
            };
            heir = heir.or(file.filter(|_| is_heir));
        }
        // It stays spent when some of its lines expire or are dismissed, but not once a longer retention wants them back.
        let restored = state.once_retained_from.map(|to| TimeRange { from: state.retained_from, to });
        let is_wanted_back = restored.is_some_and(|it| survey.has_free_record_in(it));
        if let Some(heir) = heir.filter(|_| (is_spent && !is_wanted_back) || !survey.has_free_records()) {
            self.plan.spent = Some(text);
            return Ok(Some(Outcome::Copy(Original { key: heir.key, etag: heir.version.etag })));
        }
        if !is_spent {
            self.found.entries.truncate(known);
            return Ok(None);
        }
        // Its heir may be about to be read under another name.
        if !is_wanted_back && !gifts.is_empty() && self.may_wait() {
            return Ok(Some(Outcome::Wait));
        }
        gifts.retain(|(at, ..)| self.found.entries[*at].has_lines_at_hand());
        gifts.sort_by_key(|(at, ..)| *at);
        for (at, lines, gift) in gifts.into_iter().rev() {
            self.spend(at, true);
            self.plan.take(&self.found.entries[at].entry, lines);
            self.give(at, gift);
        }
        self.plan.taken.sort_unstable();
        // The rules have judged all of it, also the lines that no entry holds any more.
        self.plan.old_bytes = survey.mark.bytes;
        self.plan.marks.push(survey.mark);
        Ok(Some(Outcome::Index))
    }
}
