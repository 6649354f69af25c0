//! A new file may be several others joined, as by `cat` or by a table's compaction.
//!
//! Its parts must be gone, or it could be a second log that says the same. But a table keeps the files that it has compacted for
//! days, and may spread one over several. So a Parquet file takes its rows from any others of its folder that have them all.

use spoor_catalog::{FileEntry, FileOutcome, Original, Share};
use spoor_model::rotation::split;
use spoor_store::ReadError;

use super::super::earlier::Earlier;
use super::super::lines::{has_two_times, times_of};
use super::super::plan::Gift;
use super::super::record_sum::RecordSum;
use super::super::subject::Seen;
use super::split::Siblings;
use super::{Comparison, Outcome};

impl Comparison<'_> {
    /// The others of its table that have one of its rows.
    fn is_of_its_table(&self, earlier: &Earlier) -> bool {
        let relation = self.relation(earlier);
        let has_a_row = self.has_sample_of(earlier)
            || (earlier.entry.outcome == FileOutcome::Expired && earlier.whole.is_some());
        self.is_parquet && has_a_row && relation.is_same_folder && !relation.is_same_key
    }

    pub(super) fn is_first_part(&self, entry: &FileEntry) -> bool {
        let inode = self.file.version.etag.inode();
        let is_other_file =
            entry.name() != self.file.key && (inode.is_none() || inode != entry.file.version.etag.inode());
        is_other_file
            && self.text.is_some_and(|text| text.bytes > self.plan.old_bytes)
            && has_two_times(entry.stated())
    }

    pub(super) async fn take_parts(&mut self) -> Result<Outcome, ReadError> {
        let others = || self.found.entries.iter().chain(&self.found.present);
        // By itself, an object that went before this one came is no evidence.
        let went_before = others().filter(|it| it.whole.is_some() && it.seems_gone() && self.log.is_none());
        let first = self
            .plan
            .continued()
            .into_iter()
            .chain(went_before.map(|it| &it.entry))
            .find(|it| self.is_first_part(it));
        let of_table = || others().find(|it| self.is_of_its_table(it)).map(|it| &it.entry);
        // Its first row may be in a part that is still unread.
        let own = Some(&*self.file.key).filter(|_| self.is_parquet && self.subject.has_kin);
        let Some(part) = first.or_else(of_table).map(FileEntry::name).or(own) else {
            return Ok(Outcome::Index);
        };
        let folder = split(part).0.to_owned();
        let is_table = self.is_parquet && folder == split(&self.file.key).0;
        let mut survey = self.lines(self.plan.old_bytes).await?.survey;
        survey.take_numbers(&self.plan.taken);
        let (times, records) = (times_of(&survey.lines), survey.records);
        let is_dated = has_two_times(times) || self.plan.continued().is_some();
        let may_be_part = |it: &FileEntry| match is_table {
            true => it.records() > 0 && is_dated && times.overlaps(it.stated()),
            false => {
                (1..records).contains(&it.records())
                    && has_two_times(it.stated())
                    && times.covers(it.stated())
            }
        };
        let may_have_been_part = |it: &FileEntry| {
            it.outcome == FileOutcome::Expired && !it.stated().is_empty() && times.covers(it.stated())
        };
        self.find_in_folder(&folder, |it| may_be_part(it) || may_have_been_part(it)).await?;
        // Those that it must have all of come last, and so give first.
        self.found.entries.sort_by_key(|it| (it.seems_gone(), times.covers(it.entry.stated())));
        let mut parts = Vec::new();
        for at in (0..self.found.entries.len()).rev() {
            let earlier = &self.found.entries[at];
            if !survey.has_free_records()
                || !may_be_part(&earlier.entry)
                || split(&earlier.name).0 != folder
                || (!is_table && self.holder_of(at).await?.is_some())
            {
                continue;
            }
            let taken = earlier.entry.records();
            let whole = Gift::Matches(Share::Lines { taken, rest: None });
            if earlier.has_lines_at_hand() {
                match self.shared_with(at, &survey).await? {
                    (shared, _) if shared.records() == taken => parts.push((at, survey.take(&shared), whole)),
                    (shared, some) if shared.records() > 0 && is_table => {
                        parts.push((at, survey.take(&shared), some))
                    }
                    _ => {}
                }
            } else if let Some(sum) = RecordSum::of_entry(&earlier.entry) {
                parts.extend(survey.take_run(taken, sum).map(|lines| (at, lines, whole)));
            }
        }
        let mut expired = Vec::new();
        for (at, Earlier { entry, name, .. }) in self.found.entries.iter().enumerate() {
            if may_have_been_part(entry)
                && split(name).0 == folder
                && (is_table || self.holder_of(at).await?.is_none())
            {
                survey.take_times(entry.stated());
                expired.push(entry.clone());
            }
        }
        // One with lines of its own may be another host's.
        let has_more = survey.has_free_records();
        let has_whole_parts =
            !parts.is_empty() && parts.iter().all(|(.., gift)| matches!(gift, Gift::Matches(_)));
        if has_more && !(is_table && has_whole_parts && self.has_unread_parts(&survey).await?) {
            return Ok(Outcome::Index);
        }
        if parts.len() + expired.len() > usize::from(self.log.is_none()) {
            self.expired_parts = expired;
        }
        // So may one that only repeats a single file, unless other new files have the rest of that.
        if let [(at, ..)] = parts[..]
            && !has_more
            && self.log.is_none()
            && self.expired_parts.is_empty()
            && !self.found.entries[at].is_rest()
            && !(is_table && self.is_split_from(at, &survey, Siblings::Unread).await?)
        {
            if is_table
                && self.is_split_from(at, &survey, Siblings::AlsoItsParts).await?
                && let Some(Seen { key, version, .. }) = self.holder_of(at).await?
            {
                self.plan.spent = Some(survey.mark);
                return Ok(Outcome::Copy(Original { key, etag: version.etag }));
            }
            return Ok(if self.may_wait() { Outcome::Wait } else { Outcome::Index });
        }
        self.plan.is_rewrite = true;
        for (at, lines, gift) in parts {
            if is_table {
                self.spend(at, true);
            }
            self.plan.take(&self.found.entries[at].entry, lines);
            self.plan.marks.push(survey.mark);
            self.give(at, gift);
        }
        self.plan.taken.sort_unstable();
        Ok(Outcome::Index)
    }
}
