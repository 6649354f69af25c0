//! Takes lines from texts that have left their files, where there is evidence that they are the same events.
//!
//! This hashes each record, so it comes last, and is skipped if no such text is in reach.

use spoor_catalog::{Mark, Share};
use spoor_model::{BlockInfo, FIRST_ASIDE, Overwrites, TimeRange};
use spoor_store::ReadError;

use super::{Comparison, Outcome, ZONES_APART, bytes_of};
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::identity::earlier::Earlier;
use crate::pipeline::identity::evidence::{Relation, SharedStart, first_after_cut};
use crate::pipeline::identity::lines::{Line, Survey, Surveyor, times_of};
use crate::pipeline::identity::plan::Gift;
use crate::pipeline::identity::subject::unavailable;
use crate::pipeline::identity::{saved, unmarked};
use crate::readable::old_version_of;

/// A survey, and what a writer may have broken off at its end.
struct Lines {
    survey: Survey,
    /// Of the text before that piece.
    whole: (u64, Mark),
    tail: Vec<u8>,
}

impl Comparison<'_> {
    /// Whether the subject may start with its text, or be the start of that.
    fn may_share_start(&self, earlier: &Earlier) -> bool {
        let is_longer = earlier.stream().zip(self.text).is_none_or(|(it, text)| it.mark.bytes > text.bytes);
        match earlier.is_rest() {
            _ if earlier.whole.is_some() => true,
            true => earlier.has_given_start,
            false => is_longer && earlier.may_start_like(&self.plan.head),
        }
    }

    /// The times that its lines may have as the subject is read.
    fn reach(&self, earlier: &Earlier, times: TimeRange) -> TimeRange {
        match earlier.entry.facts.reading == self.reading || times.is_empty() {
            true => times,
            false => TimeRange { from: times.from.minus(ZONES_APART), to: times.to.plus(ZONES_APART) },
        }
    }

    pub(super) async fn take_gone_lines(&mut self) -> Result<Outcome, ReadError> {
        let mut at = 0;
        while let Some(earlier) = self.found.entries.get(at) {
            let pair = self.pair(earlier);
            let may_start = self.may_share_start(earlier)
                && (earlier.whole.is_some() || pair.relation.is_namesake || pair.is_next_part());
            // Looking for an inode reads folders, so an entry that seems gone is asked after only if it would give.
            let seems_gone = earlier.entry.facts.gone || earlier.entry.is_displaced();
            if (may_start || pair.relation.is_near()) && (seems_gone || self.holder_of(at).await?.is_none()) {
                at += 1;
            } else {
                self.found.present.push(self.found.entries.remove(at));
            }
        }
        let is_all = |it: &Earlier| it.whole.is_some() && it.whole == self.text.map(|text| text.bytes);
        let is_plain_move = |it: &Earlier| {
            let start = SharedStart { times: it.entry.stated(), is_whole: true };
            is_all(it)
                && self.log.is_none()
                && !it.is_rest()
                && !it.entry.is_gap()
                && self.pair(it).is_shown_by_start(start)
        };
        if let Some(at) = self.position(is_plain_move)
            && self.holder_of(at).await?.is_none()
        {
            self.give(at, Gift::Whole(self.text.unwrap_or_default().bytes));
        }
        let has_more = self.text.is_none_or(|text| text.bytes > self.plan.old_bytes);
        let may_find_more = self.found.has_kin && !self.subject.is_old && self.search.may_have_gone_texts();
        if self.plan.head.is_empty() || !has_more || (self.found.entries.is_empty() && !may_find_more) {
            return Ok(Outcome::Index);
        }
        let mut lines = self.lines().await?;
        lines.survey.take_start(self.plan.old_bytes, &[]);
        let times = times_of(&lines.survey.lines);
        if !times.is_empty() && self.search.may_have_gone_texts() {
            self.find_by_time(times).await?;
        }
        self.find_old_versions().await?;
        // The longest shared start first, and then the latest. Those with no copy give last, and a gap even if it is
        // all there, since the versions after it may have saved its lines.
        let survey = &lines.survey;
        let shared = |it: &Earlier| match it.whole {
            Some(bytes) => survey.records_in(bytes),
            None if self.may_share_start(it) => survey.records,
            None => 0,
        };
        let shared = |it: &Earlier| {
            (it.has_lines_at_hand() || (it.whole.is_some() && !it.entry.is_gap())).then(|| shared(it))
        };
        let mut order =
            Vec::from_iter(self.found.entries.iter().map(|it| (shared(it), it.entry.seq, it.entry.file.id)));
        order.sort_unstable();
        let mut outcome = Outcome::Index;
        for (.., id) in order.into_iter().rev() {
            let Some(at) = self.position(|it| it.entry.file.id == id) else { continue };
            if self.take_from(at, &mut lines, times).await? == Outcome::Wait {
                outcome = Outcome::Wait;
            }
        }
        let (survey, (records, mark)) = (&lines.survey, lines.whole);
        self.plan.taken.sort_unstable();
        self.plan.renewed.sort_unstable();
        self.plan.has_saved_tail &= self.plan.taken.binary_search(&(records + 1)).is_err();
        self.plan.marks.extend(
            Some(if self.plan.has_saved_tail { mark } else { survey.mark }).filter(|it| it.bytes > 0),
        );
        Ok(if self.log.is_some() { Outcome::Index } else { outcome })
    }

    async fn lines(&self) -> Result<Lines, ReadError> {
        // Replaced versions are compared with all of it.
        let is_replacing = self.subject.source.settings.overwrites == Overwrites::Replace;
        let surveyor =
            Surveyor { from: if is_replacing { 0 } else { self.plan.old_bytes }, ..self.surveyor() };
        let open = self.survey(Surveyor { is_open: true, ..surveyor.clone() }).await?;
        let whole = (open.records, open.mark);
        if surveyor.is_open || !open.is_unfinished {
            return Ok(Lines { survey: open, whole, tail: Vec::new() });
        }
        drop(open);
        let survey = self.survey(surveyor).await?;
        let limit = if survey.is_cut_short { 0 } else { spoor_records::limits::RECORD_BYTES as u64 };
        let tail = self.read_text(move |text| bytes_of(text, whole.1.bytes, limit)).await?;
        Ok(Lines { survey, whole, tail: tail.trim_ascii().to_vec() })
    }

    async fn find_by_time(&mut self, times: TimeRange) -> Result<(), ReadError> {
        let others =
            self.found.entries.iter().map(|it| &it.entry).chain(self.plan.givers.iter().map(|it| &it.entry));
        let is_redated = others.into_iter().any(|entry| entry.facts.reading != self.reading);
        let from = if is_redated { times.from.minus(ZONES_APART) } else { times.from };
        let mut found = std::mem::take(&mut self.found);
        let is_wanted =
            |it: &Earlier| self.relation(it).is_near() && self.reach(it, it.entry.stated()).overlaps(times);
        self.search.by_time(&mut found, from, is_wanted).await.map_err(unavailable)?;
        self.found = found;
        self.compare_starts().await
    }

    async fn find_old_versions(&mut self) -> Result<(), ReadError> {
        let Origin::Bucket(logs) = &self.subject.origin else { return Ok(()) };
        for earlier in self.found.entries.iter_mut().filter(|it| !it.is_copied && !it.name.starts_with("../"))
        {
            earlier.old_version = old_version_of(logs, &earlier.name, &earlier.entry).await?.map(Into::into);
        }
        Ok(())
    }

    /// `times` are those of the subject's lines that were surveyed.
    async fn take_from(
        &mut self,
        at: usize,
        lines: &mut Lines,
        times: TimeRange,
    ) -> Result<Outcome, ReadError> {
        let earlier = &self.found.entries[at];
        let (entry, pair, may_start) = (&earlier.entry, self.pair(earlier), self.may_share_start(earlier));
        let whole = earlier.whole.map(|_| SharedStart { times: stated_in_all(earlier), is_whole: true });
        let has_lines = earlier.has_lines_at_hand();
        // Lines of a copy that the subject has already are further events, so they are taken one by one.
        // Without a copy, records that would share a line with another giver's become a gap.
        let last = earlier.whole.filter(|_| entry.records() > 0).map_or(0, |it| lines.survey.records_in(it));
        let overlaps = self.start_taken_from_others(earlier).is_some()
            || (pair.overwrites == Overwrites::Keep && self.plan.taken.iter().any(|it| *it <= last));
        let is_all_free = !earlier.is_rest() && !overlaps && (!has_lines || self.log.is_none());
        if let Some(bytes) =
            earlier.whole.filter(|_| is_all_free && whole.is_some_and(|it| pair.is_shown_by_start(it)))
        {
            if self.holder_of(at).await?.is_none() {
                self.plan.renewed.extend(lines.survey.take_start(bytes, &entry.facts.given));
                self.give(at, Gift::Whole(bytes));
            }
            return Ok(Outcome::Index);
        }
        let meets = self.reach(earlier, entry.stated()).overlaps(times);
        let is_in_reach = pair.needs_no_evidence()
            || (meets && (pair.relation.is_near() || may_start))
            || (may_start && (pair.is_next_part() || !lines.tail.is_empty() || lines.survey.is_cut_short));
        if !is_in_reach
            || (has_lines && !lines.survey.has_free_records())
            || self.holder_of(at).await?.is_some()
        {
            return Ok(Outcome::Index);
        }
        let records = lines.survey.records;
        let is_wanted = |row: &BlockInfo| {
            let may_be_start = may_start && (earlier.whole.is_some() || row.first_record <= records + 1);
            let is_aside = row.first_record >= FIRST_ASIDE;
            is_aside
                || may_be_start
                || pair.needs_no_evidence()
                || self.reach(earlier, row.time).overlaps(times)
        };
        let saved = match has_lines {
            true => {
                let old = earlier.old_version.as_deref();
                saved::in_rows(
                    self.context,
                    entry,
                    old,
                    self.surveyor().equality,
                    lines.tail.clone(),
                    is_wanted,
                )
                .await?
            }
            false => Some(saved::in_alerts(self.context, entry).await?),
        };
        let Some(mut saved) = saved else {
            // An old version is of no use without its rows.
            return match self.found.entries[at].old_version.take() {
                Some(_) => Box::pin(self.take_from(at, lines, times)).await,
                None => Ok(Outcome::Index),
            };
        };
        let start =
            whole.or_else(|| self.shared_start(lines, &saved.lines).filter(|_| may_start && has_lines));
        if has_lines
            && pair.overwrites == Overwrites::Keep
            && let Some(first) =
                first_after_cut(&lines.survey, &saved.lines, stated_in_all(earlier), earlier.has_given_start)
        {
            saved.lines.retain(|line| line.number < first || line.is_aside());
        }
        // A replaced version is remembered with all its alerts, also of the lines that the later ones have carried on.
        let is_memory = pair.overwrites == Overwrites::Replace && !entry.is_listed();
        let shared = lines.survey.share(&saved.lines, is_memory);
        // The version that left this rest was waiting for the end of its last line.
        let is_resumed = earlier.is_rest()
            && self.plan.continued().is_some_and(|it| {
                it.facts.unfinished && it.seq == entry.seq && self.log == Some(earlier.log())
            });
        // A compressed text that breaks off is no finished log, but a transfer that has failed.
        let is_broken_off = lines.survey.is_cut_short && pair.relation.is_same_key && start.is_some();
        let has_evidence = is_resumed
            || (!has_lines && pair.is_shown_by_overlap(&lines.survey.lines, entry.stated()))
            || is_broken_off
            || start.is_some_and(|start| pair.is_shown_by_start(start))
            || pair.is_shown_by_line(&shared, stated_in_all(earlier));
        self.plan.has_saved_tail |= has_evidence && saved.completes_tail;
        let is_taken = has_evidence && shared.records() > 0;
        if is_taken {
            self.plan.taken.extend(lines.survey.take(&shared));
        }
        let mut numbers = Vec::from_iter(shared.given.iter().map(|line| line.number).filter(|_| is_taken));
        numbers.sort_unstable();
        if has_lines {
            if is_taken {
                let start = start.filter(|it| !it.is_whole).map(|_| lines.whole.1);
                let old = earlier.old_version.clone();
                self.give(at, Gift::Lines { rows: saved.rows, old, numbers, start });
                return Ok(Outcome::Index);
            }
            // It may be a copy that has only got as far as its first instant.
            let is_related = pair.relation.is_namesake || pair.relation.is_same_inode;
            let is_begun = start.is_some_and(|it| !it.is_whole && !it.times.is_empty());
            return Ok(if is_begun && is_related && self.may_wait() {
                Outcome::Wait
            } else {
                Outcome::Index
            });
        }
        // Without a copy nothing tells which of its other lines the subject has, so it must not be counted too.
        let Relation { is_same_key, is_same_inode, .. } = pair.relation;
        let is_in_doubt = is_taken || is_same_key || is_same_inode || may_start;
        // An object's gap notes each such version, since its old version may yet be read and compared with them.
        let stands_for_lines = entry.records() > 0 || (entry.is_gap() && !pair.is_local);
        let becomes_gap = stands_for_lines && is_in_doubt && (meets || pair.needs_no_evidence());
        let share = match becomes_gap || (entry.is_gap() && is_taken) {
            true => Some(Share::Unknown { checksums: unmarked::checksums_of(earlier), given: numbers }),
            false => None,
        };
        match (is_taken, share) {
            (true, share) => self.give(at, Gift::Matches(share.unwrap_or(Share::Nothing))),
            (false, Some(share)) => self.give(at, Gift::None(share)),
            (false, None) => {}
        }
        Ok(Outcome::Index)
    }

    /// If the subject's records stand in the same places in a copy, as far as both go.
    fn shared_start(&self, lines: &Lines, saved: &[Line]) -> Option<SharedStart> {
        let (survey, (records, _)) = (&lines.survey, lines.whole);
        let pairs = saved
            .iter()
            .filter(|it| it.number <= records)
            .filter_map(|it| Some((it, survey.record(it.number)?)));
        let mut last = None;
        for (old, new) in pairs {
            if old.hash != new.hash {
                return None;
            }
            last = last.max(Some(new.number));
        }
        let last = last.or((!lines.tail.is_empty()).then_some(records))?;
        let before = self.plan.continued().map_or(TimeRange::EMPTY, |entry| entry.stated());
        let times = times_of(survey.lines.iter().filter(|it| it.number <= last));
        Some(SharedStart { times: before.hull(times), is_whole: false })
    }
}

/// The times of the text that the entry holds some or all of.
fn stated_in_all(earlier: &Earlier) -> TimeRange {
    earlier.stream().map_or_else(|| earlier.entry.stated(), |it| it.stated)
}
