//! How a source's retention bound moves.
//!
//! A source shows the lines at or after its bound, and merges drop what lies before it. The bound follows the setting
//! both ways, so that no mistake and no wrong clock is final: when it moves back, the log files are read again.

use std::time::Duration;

use spoor_model::{Seq, TimeRange, Timestamp};

use super::source::{Restoration, RestorationStep, SourceState};
use super::{FileEntry, FileOutcome};

const DAY: Duration = Duration::from_hours(24);

impl SourceState {
    /// Where its setting puts the bound at this time.
    pub fn bound_at(&self, now: Timestamp) -> Timestamp {
        let has_guesses = self.totals.guessed_times > 0 || self.allows_for_guesses;
        let margin = if has_guesses { Timestamp::GUESS_MARGIN } else { Duration::ZERO };
        self.source.settings.retention_days.map_or(Timestamp::MIN, |days| now.minus(DAY * days + margin))
    }

    pub fn restoration_step(&self) -> Option<RestorationStep> {
        self.restoration.map(|it| it.step)
    }

    /// The bound, or where it is about to move back to.
    pub fn searchable_from(&self) -> Timestamp {
        match self.restoration {
            Some(Restoration { time, step: RestorationStep::Hiding }) => time.from,
            _ => self.retained_from,
        }
    }

    /// Files and blocks that end by this time may be dropped.
    pub fn expired_by(&self) -> Timestamp {
        match self.restoration_step() {
            Some(RestorationStep::Hiding) => Timestamp::MIN,
            _ => self.retained_from,
        }
    }

    /// The times within its retention of which the segments as of this commit may lack lines, since those had expired.
    pub fn unrestored(&self, as_of: Seq) -> TimeRange {
        match self.restoration {
            None => TimeRange::EMPTY,
            Some(Restoration { step: RestorationStep::Done(seq), .. }) if seq <= as_of => TimeRange::EMPTY,
            Some(Restoration { time, .. }) => {
                time.intersect(TimeRange { from: self.searchable_from(), to: Timestamp::MAX })
            }
        }
    }

    /// Whether the file expired under a bound that has since moved back.
    pub fn must_restore(&self, entry: &FileEntry) -> bool {
        entry.outcome == FileOutcome::Expired && entry.seq < self.bound_moved_back
    }

    /// The same, while the files are being read again.
    pub fn is_restoring(&self, entry: &FileEntry) -> bool {
        self.restoration_step() == Some(RestorationStep::Reading) && self.must_restore(entry)
    }

    /// Whether merges may have dropped lines of it that are within retention again, and that its file still has.
    pub fn lacks_lines_of(&self, entry: &FileEntry) -> bool {
        let is_unrestored =
            entry.seq < self.bound_moved_back && self.unrestored(Seq::MAX).overlaps(entry.time());
        entry.records() > 0 && !entry.facts.gone && (is_unrestored || entry.lacks_expired_lines())
    }

    /// Whether an earlier reading may have made lines expire that today's would date within the retention.
    pub fn may_have_misdated(&self, entry: &FileEntry) -> bool {
        (entry.records() > 0 || entry.outcome == FileOutcome::Expired)
            && entry.may_expire_too_soon_for(self.reindexing.reading())
            && entry.time().from < self.retained_from
            && entry.until_landed().to > self.retained_from
    }

    /// Does nothing unless `from` is before the bound.
    pub(super) fn begin_restoration(&mut self, from: Timestamp) {
        if from < self.searchable_from() {
            let time = TimeRange { from, to: self.retained_from }.hull(self.unrestored(Seq::MAX));
            self.restoration = Some(Restoration { time, step: RestorationStep::Hiding });
            self.only_guesses_before = None;
        }
    }

    /// Ends the hiding, in commit `seq`. Files that lie across the old bound may have lost blocks to merges.
    pub(super) fn move_bound_back(&mut self, seq: Seq, now: Timestamp) {
        let Some(Restoration { time, step }) = &mut self.restoration else { return };
        // A wrong clock may have put the bound in the future.
        self.once_retained_from = self.once_retained_from.max(Some(time.to.min(now)));
        (self.retained_from, *step) = (time.from, RestorationStep::Reading);
        (self.bound_moved_back, self.revised) = (seq, seq);
        self.reindexing.order(seq, *time);
    }

    /// The first guessed times just before the bound may in truth be within the retention.
    pub(super) fn allow_for_guesses_of(&mut self, entry: &FileEntry, now: Timestamp) {
        let to = self.searchable_from();
        if self.allows_for_guesses || entry.facts.guessed_times == 0 || to == Timestamp::MIN {
            return;
        }
        // It is empty if earlier guesses have kept the bound back already.
        let margin = TimeRange { from: to.minus(Timestamp::GUESS_MARGIN).max(self.bound_at(now)), to };
        if !margin.intersect(entry.time()).is_empty() {
            self.allows_for_guesses = true;
            self.begin_restoration(margin.from);
            self.only_guesses_before = Some(to);
        }
    }
}
