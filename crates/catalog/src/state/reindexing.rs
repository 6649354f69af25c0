//! Which of a source's files are still to be indexed again.
//!
//! No file is marked, since there may be hundreds of millions. An *order* names a commit and a time range, and a
//! file is due for as long as its entry is older than an order for its times. An upgrade from 0.4.0 or later is the exception: a
//! *survey* of the ledger and the index marks the files that may read otherwise, and its order is only for those.
//! Some forms leave no trace in a file that 0.4.0 indexed, so a *last pass* then reads all such files, whenever the source has no order.

use serde::{Deserialize, Serialize};
use spoor_model::{Reading, SegmentMeta, Seq, TimeRange, Timestamp};

use super::FileEntry;
use super::coverage::Coverage;
use super::file::ZONES_AHEAD;

/// The default is that of format 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reindexing {
    /// The reading for which the whole source has been ordered. One from before format 4 counts as an order for that release's.
    reading: u16,
    /// Oldest first. They stay until a count finds no file due.
    orders: Vec<(Seq, TimeRange)>,
    /// Which of them an upgrade gave.
    upgrade: Option<Seq>,
    /// Only for show. `None` until the ledger has been counted for the newest order.
    files: Option<u64>,
    #[serde(default)]
    pub(super) coverage: Coverage,
    /// The last commit that may have erased lines, until all the source's times have been indexed again.
    pub(super) erased: Option<Seq>,
    /// When an order was last carried out after such a dismissal, and the times of all such orders.
    purge: Option<(Seq, TimeRange)>,
    /// While files from before format 4 are due, the latest time that their lines could turn out to have.
    awaited_until: Option<Timestamp>,
    /// Likewise for files of a later format, which may outlast the upgrade if they cannot be read again.
    #[serde(skip_serializing_if = "Option::is_none")]
    misread_until: Option<Timestamp>,
    /// A user's order, which is still open, has taken the place of the upgrade's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_upgrade_overtaken: bool,
    /// Lines had expired by the times of an earlier reading, and their files have yet to be read again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_redating: bool,
    #[serde(default, skip_serializing_if = "Scope::is_all")]
    scope: Scope,
    /// Only for show. It outlasts its orders, since other sources may have theirs from the same commit.
    #[serde(skip_serializing_if = "Option::is_none")]
    start: Option<Start>,
    /// While it runs, the commit that began or resumed it.
    #[serde(skip_serializing_if = "Option::is_none")]
    last_pass: Option<Seq>,
    /// The latest time that the lines which await it could turn out to have.
    #[serde(skip_serializing_if = "Option::is_none")]
    passed_over_until: Option<Timestamp>,
    /// The upgrade's first order, if a counting rule has all the old files indexed again and so is shown them.
    #[serde(skip_serializing_if = "Option::is_none")]
    shown_since: Option<Seq>,
    /// The files that await the last pass have format 6's reading, and only lack a note of their forms.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    are_passed_over_only_formless: bool,
    /// The times that lines of the marked files can have, while those are due.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    marked: Vec<TimeRange>,
}

/// Which of the older files an upgrade's order is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Scope {
    #[default]
    All,
    /// Any may yet be marked. Meanwhile the source answers as it did before the upgrade.
    Unsurveyed,
    /// Those of the others that no survey can clear await the last pass.
    Marked,
}

impl Scope {
    fn is_all(&self) -> bool {
        *self == Self::All
    }
}

/// What the survey of a source has found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub has_marked: bool,
    /// Lines may have expired by a misread time.
    pub has_misdated: bool,
    /// A counting rule must be shown all its files or none.
    pub is_indivisible: bool,
}

/// The first count for an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Start {
    pub order: Seq,
    pub files: u64,
    pub at: Timestamp,
    pub is_last_pass: bool,
}

impl Start {
    /// Each source begins its last pass by a commit of its own.
    pub fn is_same_work(&self, other: &Self) -> bool {
        self.order == other.order || self.is_last_pass && other.is_last_pass
    }
}

impl Reindexing {
    pub(super) fn nothing(reading: u16) -> Self {
        Self { reading, coverage: Coverage::NOTHING, ..Self::default() }
    }

    /// The version that the source's files are to be read by. It rises with the cluster's format.
    pub fn reading(&self) -> u16 {
        self.reading.max(Reading::OF_FORMAT_4)
    }

    fn is_behind(&self) -> bool {
        self.reading < self.reading()
    }

    /// The times at which files that are due may hold text that their release could not decode.
    pub fn awaited(&self) -> Option<TimeRange> {
        let until = if self.is_behind() { Some(Timestamp::MAX) } else { self.awaited_until };
        until.map(|to| TimeRange { from: Timestamp::MIN, to })
    }

    /// The times that today's reading could give to lines which an earlier one indexed. None if none did.
    pub fn may_be_misread(&self) -> Option<TimeRange> {
        self.misread_until.map(|to| TimeRange { from: Timestamp::MIN, to })
    }

    /// Likewise for lines that had expired by that reading, which no search can look at.
    pub fn unredated(&self) -> Option<TimeRange> {
        self.may_be_misread().filter(|_| self.is_redating && self.awaited_survey().is_none())
    }

    /// The times of files that a survey passed over, which may still have one of the forms that leave no trace.
    pub fn passed_over(&self) -> Option<TimeRange> {
        let until = self.passed_over_until.filter(|_| self.scope != Scope::All);
        until.map(|to| TimeRange { from: Timestamp::MIN, to })
    }

    /// Whether the upgrade that is under way may be for files of an earlier reading than format 6's.
    pub fn is_from_before_format_6(&self) -> bool {
        self.scope == Scope::All || self.passed_over_until.is_some() && !self.are_passed_over_only_formless
    }

    /// The upgrade's order, and the times that lines can have in the files which its survey has marked and which are still due.
    pub fn marked(&self) -> Option<(Seq, &[TimeRange])> {
        self.upgrade.filter(|_| !self.marked.is_empty()).map(|order| (order, &self.marked[..]))
    }

    /// Marked files only become fewer, so the times from any ledger since the survey hold.
    pub(super) fn bound_marked(&mut self, order: Seq, marked: &[TimeRange]) {
        if self.marked().is_some_and(|(it, _)| it == order) && self.awaited_survey().is_none() {
            self.marked = marked.to_vec();
        }
    }

    /// The last pass only takes files away, so a bound from any ledger since it began holds.
    pub(super) fn bound_passed_over(&mut self, last_pass: Seq, until: Timestamp) {
        if self.last_pass == Some(last_pass) {
            self.passed_over_until = self.passed_over_until.min(Some(until));
        }
    }

    /// While it runs, the commit that began or resumed it. No order is open then.
    pub fn last_pass(&self) -> Option<Seq> {
        self.last_pass
    }

    /// After commit `seq` has changed anything. The pass can take weeks, so it gives way to an order, whose end others await.
    pub(super) fn steer_last_pass(&mut self, seq: Seq, is_allowed: bool) {
        let should_run = is_allowed
            && self.scope == Scope::Marked
            && self.passed_over().is_some()
            && self.orders.is_empty();
        if should_run != self.last_pass.is_some() {
            (self.last_pass, self.files) = (should_run.then_some(seq), None);
        }
    }

    /// The upgrade's order, until its files have been marked.
    pub fn awaited_survey(&self) -> Option<Seq> {
        self.upgrade.filter(|_| self.scope == Scope::Unsurveyed)
    }

    pub(super) fn note_times_of_survey(
        &mut self,
        order: Seq,
        marked: &[TimeRange],
        formless_until: Option<Timestamp>,
    ) {
        if self.awaited_survey() == Some(order) {
            self.marked = marked.to_vec();
            self.are_passed_over_only_formless |=
                self.passed_over_until.is_none() && formless_until.is_some();
            self.passed_over_until = self.passed_over_until.max(formless_until);
        }
    }

    pub(super) fn end_survey(&mut self, order: Seq, found: Survey) {
        if self.awaited_survey() != Some(order) {
            return;
        }
        (self.scope, self.is_redating) = (Scope::Marked, found.has_misdated);
        self.shown_since.take_if(|_| !found.is_indivisible);
        if !found.has_marked {
            self.orders.retain(|(it, _)| *it != order);
            self.is_upgrade_overtaken = false;
            self.end_scope_if_none_is_passed_over();
        }
    }

    fn end_scope_if_none_is_passed_over(&mut self) {
        if self.scope == Scope::Marked && self.passed_over_until.is_none() {
            (self.scope, self.shown_since, self.are_passed_over_only_formless) = (Scope::All, None, false);
        }
    }

    /// A first retention makes it matter which lines expire with their file, which the survey had passed over.
    pub(super) fn survey_again(&mut self, seq: Seq) {
        if self.scope != Scope::All && self.is_from_before_format_6() {
            self.order_upgrade(seq, Scope::Unsurveyed);
        }
    }

    /// For a source that is to have the files of one with this past.
    pub(super) fn inherit(&mut self, parent: &Self) {
        self.coverage = parent.coverage.clone();
        if parent.passed_over().is_some() {
            (self.scope, self.misread_until) = (Scope::Marked, parent.misread_until);
            self.passed_over_until = parent.passed_over_until;
            self.are_passed_over_only_formless = parent.are_passed_over_only_formless;
        }
    }

    fn order_upgrade(&mut self, seq: Seq, scope: Scope) {
        // The others stay, since they ask for more.
        self.orders.retain(|(order, _)| Some(*order) != self.upgrade);
        self.orders.push((seq, TimeRange::ALL));
        (self.upgrade, self.scope, self.files) = (Some(seq), scope, None);
    }

    fn is_only_for_marked(&self, order: Seq) -> bool {
        self.upgrade == Some(order) && self.scope == Scope::Marked
    }

    pub(super) fn end_redating(&mut self) {
        self.is_redating = false;
    }

    /// Whether files still await their turn after an upgrade, other than in the last pass.
    pub fn is_upgrading(&self) -> bool {
        self.orders.iter().any(|(order, _)| Some(*order) == self.upgrade) || self.is_upgrade_overtaken
    }

    /// Before commit `seq` changes anything, so that the files which it brings are not taken for old ones.
    pub(super) fn catch_up(&mut self, seq: Seq, reading: u16, now: Timestamp, has_bound: bool) {
        if self.is_behind() {
            self.awaited_until = Some(now.plus(ZONES_AHEAD));
        }
        if self.reading < reading {
            // Earlier changes have no traces to survey.
            let is_traced =
                self.reading >= Reading::OF_FORMAT_5 && (self.scope != Scope::All || !self.is_upgrading());
            self.passed_over_until = self.passed_over().map(|it| it.to);
            self.order_upgrade(seq, if is_traced { Scope::Unsurveyed } else { Scope::All });
            // Later files need neither a second look nor a last pass.
            if self.reading < Reading::OF_FORMAT_6 {
                self.misread_until = (reading > Reading::OF_FORMAT_4).then(|| now.plus(ZONES_AHEAD));
                self.is_redating = has_bound && self.misread_until.is_some();
                if is_traced {
                    (self.passed_over_until, self.shown_since) = (self.misread_until, Some(seq));
                }
            }
            self.reading = reading;
        }
    }

    pub(super) fn order(&mut self, seq: Seq, time: TimeRange) {
        self.is_upgrade_overtaken = self.misread_until.is_some() && self.is_upgrading();
        self.orders.retain(|(_, earlier)| !time.covers(*earlier));
        self.orders.push((seq, time));
        // Lines that a new version has replaced are erased with no dismissal.
        self.erased = self.erased.max(Some(seq - 1));
        if self.upgrade.take_if(|upgrade| *upgrade == seq).is_some() {
            self.scope = Scope::All;
        }
        self.files = None;
    }

    /// Files never become due without an order, so a count of none is final, however stale its ledger was.
    pub(super) fn counted(&mut self, as_of: Seq, files: u64, now: Timestamp) {
        match files {
            _ if self.newest_order().is_none_or(|order| order > as_of) => {}
            0 => {
                let is_for_all =
                    |&(order, time): &(Seq, _)| time == TimeRange::ALL && Some(order) > self.upgrade;
                let leaves_none_passed_over =
                    self.scope == Scope::Marked && self.orders.iter().any(is_for_all);
                for (order, time) in std::mem::take(&mut self.orders) {
                    if !self.is_only_for_marked(order) {
                        self.coverage.note_order_done(order, time);
                        self.begin_purge(order, time, as_of);
                    }
                }
                if let Some(order) = self.shown_since.filter(|_| self.last_pass.is_some()) {
                    self.coverage.note_order_done(order, TimeRange::ALL);
                }
                if leaves_none_passed_over || self.last_pass.is_some() {
                    self.passed_over_until = None;
                }
                self.end_scope_if_none_is_passed_over();
                self.marked.clear();
                (self.reading, self.files, self.awaited_until) = (self.reading(), None, None);
                self.is_upgrade_overtaken = false;
            }
            _ => {
                self.files = Some(files);
                // 0.4.0 does not store it.
                if let Some(order) = self.newest_order().filter(|_| self.reading > Reading::OF_FORMAT_5)
                    && self.start.is_none_or(|it| it.order != order)
                {
                    self.start =
                        Some(Start { order, files, at: now, is_last_pass: self.last_pass.is_some() });
                }
            }
        }
    }

    fn begin_purge(&mut self, order: Seq, time: TimeRange, done: Seq) {
        if let Some(erased) = self.erased {
            self.purge = Some((done, self.purge.map_or(time, |(_, earlier)| earlier.hull(time))));
            self.erased.take_if(|_| erased < order && time == TimeRange::ALL);
        }
    }

    /// Whether a segment of the source must lose its hidden files, however few, since they may hold erased lines.
    pub fn purges(&self, segment: &SegmentMeta) -> bool {
        self.purge.is_some_and(|(done, time)| segment.id.born <= done && time.overlaps(segment.time))
    }

    pub(super) fn count_off(&mut self, entry: &FileEntry) {
        // Its segments may lie outside the order's times.
        if entry.time_of_text() != entry.time() && self.is_asked_for(entry) {
            let (done, time) = self.purge.unwrap_or((0, TimeRange::EMPTY));
            self.purge = Some((done, time.hull(entry.time())));
        }
        self.files = self.files.map(|files| files.saturating_sub(1));
    }

    pub(super) fn covers(&self, entry: &FileEntry) -> bool {
        let is_for_it = |&(order, time): &(Seq, TimeRange)| {
            entry.seq < order
                && time.overlaps(entry.time_of_text())
                && (entry.facts.may_be_misread || !self.is_only_for_marked(order))
        };
        // One that was kept has had its turn, and answers name it in any case.
        let is_passed_over = || entry.is_untraceable_for(self.reading) && entry.facts.kept.is_none();
        self.is_behind() || self.orders.iter().any(is_for_it) || self.last_pass.is_some() && is_passed_over()
    }

    pub(super) fn start(&self) -> Option<Start> {
        self.start.filter(|it| self.newest_order().is_none_or(|order| order == it.order))
    }

    /// Whether nothing but an upgrade can have made the file due, so that its index may stay if it reads as it did.
    pub fn is_only_upgraded(&self, entry: &FileEntry) -> bool {
        !self.is_behind() && !self.is_asked_for(entry)
    }

    /// Whether a user's order has made the file due.
    pub fn is_asked_for(&self, entry: &FileEntry) -> bool {
        let mut asked = self.orders.iter().filter(|(order, _)| Some(*order) != self.upgrade);
        asked.any(|(order, time)| entry.seq < *order && time.overlaps(entry.time_of_text()))
    }

    pub(super) fn count(&self) -> Option<u64> {
        self.files.filter(|_| !self.is_behind())
    }

    /// Whether as many files have had their turn as were last counted.
    pub fn is_counted_off(&self) -> bool {
        !self.is_done() && self.count() == Some(0)
    }

    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    pub fn newest_order(&self) -> Option<Seq> {
        self.orders.last().map(|(seq, _)| *seq).or(self.last_pass)
    }

    pub fn is_done(&self) -> bool {
        !self.is_behind() && self.newest_order().is_none()
    }

    pub fn is_counted(&self) -> bool {
        self.is_done() || (!self.is_behind() && self.files.is_some())
    }
}

#[test]
fn an_order_purges_its_times_though_nothing_was_dismissed() {
    let mut reindexing = Reindexing::nothing(spoor_model::Reading::VERSION);
    reindexing.order(5, TimeRange::ALL);
    reindexing.counted(7, 0, Timestamp(0));
    assert_eq!((reindexing.purge, reindexing.erased), (Some((7, TimeRange::ALL)), None));
}

#[test]
fn an_order_from_before_an_upgrade_does_not_read_the_files_that_its_survey_passes_over() {
    let mut reindexing = Reindexing::nothing(Reading::OF_FORMAT_5);
    reindexing.order(5, TimeRange::ALL);
    reindexing.catch_up(6, Reading::VERSION, Timestamp(0), false);
    reindexing.end_survey(6, Survey::default());
    reindexing.counted(7, 0, Timestamp(0));
    assert!(reindexing.passed_over().is_some());
}
