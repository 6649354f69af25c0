//! What the snapshot holds of each source.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::{Seq, Source, SourceSettings, TimeRange, Timestamp};

use super::denials::Denials;
use super::no_logs::NoLogs;
use super::{FileEntry, FileOutcome, Reindexing, Undecoded, as_json};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredSource", into = "StoredSource")]
pub struct SourceState {
    pub source: Arc<Source>,
    pub totals: SourceTotals,
    /// The bound: earlier lines are past its retention. `Timestamp::MIN` if it has none.
    pub retained_from: Timestamp,
    pub reindexing: Reindexing,
    pub unread: Unread,
    pub denials: Denials,
    /// The commit that last changed its settings or ordered its files to be indexed again.
    pub revised: Seq,
    /// The last one, done or not.
    pub restoration: Option<Restoration>,
    /// The commit that last moved its bound back, or 0.
    pub bound_moved_back: Seq,
    /// The latest bound that it has moved back from. Earlier lines have come back only from files that still existed.
    pub once_retained_from: Option<Timestamp>,
    /// Guessed times have come near its bound, so it keeps [`Timestamp::GUESS_MARGIN`] whatever its totals say.
    pub allows_for_guesses: bool,
    /// Where its bound was before it moved back for those. Earlier lines whose times are certain stay expired.
    pub only_guesses_before: Option<Timestamp>,
    /// It has divided its folder with an older source, so each has files that the other lacks, whatever they exclude now.
    pub has_divided: bool,
    /// It had all the files of a source within it until this commit, and may still show some that it has given up.
    pub dividing_since: Option<Seq>,
    pub no_logs: NoLogs,
    /// Its ledger has the rows that releases before format 4 did not write.
    pub is_migrated: bool,
    /// Holds the times of the lines that name no zone, and were taken as UTC.
    pub unzoned: Option<TimeRange>,
    /// The last commit in which another source took lines from it. It is noted from format 7 on.
    pub gave_up_lines: Option<Seq>,
}

/// The return of a source's lines that had expired, and are within its retention again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    /// From the new bound to the old one.
    pub time: TimeRange,
    pub step: RestorationStep,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestorationStep {
    /// Segments still have blocks of expired files, which only the bound keeps out of sight. They must be hidden before
    /// it moves, or they would show beside their files' new reading. Nothing more expires meanwhile.
    Hiding,
    /// The bound has moved, and files are being read.
    Reading,
    /// Snapshots from this commit on have the lines.
    Done(Seq),
}

/// How early and how late a line can be that lies in a failed file, or in the lost part of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unread {
    #[serde(default = "earliest")]
    pub from: Timestamp,
    pub until: Timestamp,
    /// False once the earliest or latest of those files may have been mended, until someone has looked at the others.
    pub is_tight: bool,
    /// The commit that last added such a file, or mended one while the bounds were loose. A look from before it is stale.
    pub grown: Seq,
}

impl Unread {
    pub(super) const NOTHING: Self =
        Self { from: Timestamp::MAX, until: Timestamp::MIN, is_tight: true, grown: 0 };
}

fn earliest() -> Timestamp {
    Timestamp::MIN
}

/// That of format 1.
impl Default for Unread {
    fn default() -> Self {
        Self { from: Timestamp::MIN, until: Timestamp::MAX, is_tight: false, grown: 0 }
    }
}

/// Sums over the current version of every file in the ledger. A field can be added at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SourceTotals {
    pub files_indexed: u64,
    pub files_failed: u64,
    pub records: u64,
    /// Uncompressed size of the indexed files.
    pub log_bytes: u64,
    /// Their size in the bucket.
    pub stored_bytes: u64,
    /// When a file was last published, by the leader's clock.
    pub last_published: Option<Timestamp>,
    /// Records that hold no time which could be read.
    pub guessed_times: u64,
    pub records_without_fields: u64,
    /// Indexed files of which only the start could be read.
    pub files_cut_short: u64,
    /// Indexed files that have since been deleted from the source.
    pub files_gone: u64,
    /// Failed files whose loss was accepted. They count as indexed.
    pub files_dismissed: u64,
    /// Indexed files that could not be indexed again, and so stay as they were.
    pub files_kept: u64,
    /// Indexed files whose lines are visible under another name.
    pub files_duplicate: u64,
    pub records_read_in_part: u64,
    /// Indexed files with text that could not be decoded, unless that was dismissed.
    pub files_undecoded: u64,
    /// Those of them in which even ASCII may be missed.
    pub files_hiding_ascii: u64,
}

impl SourceState {
    /// What answers lack for files that failed or were cut short, if anything, and why.
    pub fn gap(&self) -> Option<(TimeRange, String)> {
        let files = |count| if count == 1 { "1 file".to_owned() } else { format!("{count} files") };
        let reason = match (self.totals.files_failed, self.totals.files_cut_short) {
            (0, 0) => return None,
            (failed, 0) => format!("{} could not be indexed", files(failed)),
            (0, cut) => format!("the end of {} could not be indexed", files(cut)),
            (failed, cut) => format!("{}, and the end of {cut} more, could not be indexed", files(failed)),
        };
        Some((
            TimeRange { from: self.searchable_from().max(self.unread.from), to: self.unread.until },
            reason,
        ))
    }

    pub(super) fn set(&mut self, settings: SourceSettings, seq: Seq, now: Timestamp) {
        let before = self.bound_at(now);
        if self.source.settings.retention_days.is_none() && settings.retention_days.is_some() {
            self.reindexing.survey_again(seq);
        }
        Arc::make_mut(&mut self.source).settings = settings;
        self.revised = seq;
        if self.bound_at(now) < before {
            self.begin_restoration(self.bound_at(now));
        }
    }

    /// Keeps every sum and bound true when commit `seq` replaces an entry.
    pub(super) fn replace(
        &mut self,
        old: Option<&FileEntry>,
        new: Option<&FileEntry>,
        seq: Seq,
        now: Timestamp,
    ) {
        let due = |entry: Option<&FileEntry>| entry.is_some_and(|entry| self.must_reindex(entry));
        if let Some(old) = old.filter(|_| due(old) && !due(new)) {
            self.reindexing.count_off(old);
        }
        self.no_logs.replace(old, new);
        self.denials.replace(old, new, seq);
        old.inspect(|entry| self.totals.count(entry, u64::saturating_sub));
        if let Some(entry) = new {
            self.totals.count(entry, u64::saturating_add);
            self.allow_for_guesses_of(entry, now);
        }

        let time = |entry: Option<&FileEntry>| {
            entry.filter(|entry| entry.is_unread()).map_or(TimeRange::EMPTY, FileEntry::time)
        };
        let (before, after, unread) = (time(old), time(new), &mut self.unread);
        if self.totals.files_failed + self.totals.files_cut_short == 0 {
            *unread = Unread { grown: unread.grown, ..Unread::NOTHING };
            return;
        }
        if after.to > before.to || after.from < before.from {
            (unread.from, unread.until) = (unread.from.min(after.from), unread.until.max(after.to));
            unread.grown = seq;
        }
        let has_left_start = after.from > before.from && before.from == unread.from;
        let has_left_end = after.to < before.to && before.to == unread.until;
        unread.is_tight &= !has_left_start && !has_left_end;
        if !unread.is_tight && (after.from > before.from || after.to < before.to) {
            unread.grown = seq;
        }
    }
}

impl SourceTotals {
    fn count(&mut self, entry: &FileEntry, step: fn(u64, u64) -> u64) {
        let FileEntry { file, outcome, facts, .. } = entry;
        let sums = match outcome {
            FileOutcome::Indexed { records, log_bytes, .. } => vec![
                (&mut self.files_indexed, 1),
                (&mut self.records, *records),
                (&mut self.log_bytes, *log_bytes),
                (&mut self.stored_bytes, file.version.size),
                (&mut self.guessed_times, facts.guessed_times),
                (&mut self.records_without_fields, facts.records_without_fields),
                (&mut self.records_read_in_part, facts.records_read_in_part),
                (&mut self.files_cut_short, entry.is_unread().into()),
                (&mut self.files_undecoded, entry.is_undecoded().into()),
                (&mut self.files_hiding_ascii, (entry.undecoded() > Undecoded::BeyondAscii).into()),
                (&mut self.files_gone, facts.gone.into()),
                (&mut self.files_kept, facts.kept.is_some().into()),
                (&mut self.files_duplicate, facts.duplicate_of.is_some().into()),
            ],
            FileOutcome::Failed { .. } if facts.dismissed => {
                vec![(&mut self.files_indexed, 1), (&mut self.files_dismissed, 1)]
            }
            FileOutcome::Failed { .. } => vec![(&mut self.files_failed, 1)],
            FileOutcome::Forgotten | FileOutcome::Expired => Vec::new(),
        };
        sums.into_iter().for_each(|(sum, amount)| *sum = step(*sum, amount));
    }
}

/// The totals as format 1 has them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FirstTotals([u64; 5], Option<Timestamp>);

impl From<FirstTotals> for SourceTotals {
    fn from(FirstTotals(sums, last_published): FirstTotals) -> Self {
        let [files_indexed, files_failed, records, log_bytes, stored_bytes] = sums;
        Self {
            files_indexed,
            files_failed,
            records,
            log_bytes,
            stored_bytes,
            last_published,
            ..Self::default()
        }
    }
}

/// It lies in the middle of a checkpoint, so only its JSON can gain fields.
#[derive(Serialize, Deserialize)]
struct StoredSource(#[serde(with = "as_json")] Described, FirstTotals, Timestamp);

/// Format 1 has only the source.
#[derive(Serialize, Deserialize)]
struct Described {
    #[serde(flatten)]
    source: Arc<Source>,
    totals: Option<SourceTotals>,
    #[serde(default)]
    reindexing: Reindexing,
    #[serde(default)]
    unread: Unread,
    #[serde(default)]
    denials: Denials,
    #[serde(default)]
    revised: Seq,
    restoration: Option<Restoration>,
    #[serde(default)]
    bound_moved_back: Seq,
    once_retained_from: Option<Timestamp>,
    #[serde(default)]
    allows_for_guesses: bool,
    only_guesses_before: Option<Timestamp>,
    #[serde(default)]
    has_divided: bool,
    dividing_since: Option<Seq>,
    #[serde(default)]
    no_logs: NoLogs,
    #[serde(default)]
    is_migrated: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    unzoned: Option<TimeRange>,
    #[serde(skip_serializing_if = "Option::is_none")]
    gave_up_lines: Option<Seq>,
}

impl From<StoredSource> for SourceState {
    fn from(StoredSource(described, first_totals, retained_from): StoredSource) -> Self {
        let Described {
            source,
            totals,
            reindexing,
            unread,
            denials,
            revised,
            restoration,
            bound_moved_back,
            once_retained_from,
            allows_for_guesses,
            only_guesses_before,
            has_divided,
            dividing_since,
            no_logs,
            is_migrated,
            unzoned,
            gave_up_lines,
        } = described;
        // 0.3.0 moved a bound back without reading anything again.
        let left_out = once_retained_from.map(|to| TimeRange { from: retained_from, to });
        let left_out = left_out.filter(|time| !time.is_empty());
        let restoration =
            restoration.or(left_out.map(|time| Restoration { time, step: RestorationStep::Hiding }));
        Self {
            source,
            totals: totals.unwrap_or(first_totals.into()),
            retained_from,
            reindexing,
            unread,
            denials,
            revised,
            restoration,
            bound_moved_back,
            once_retained_from,
            allows_for_guesses,
            only_guesses_before,
            has_divided,
            dividing_since,
            no_logs,
            is_migrated,
            unzoned,
            gave_up_lines,
        }
    }
}

impl From<SourceState> for StoredSource {
    fn from(state: SourceState) -> Self {
        let SourceState {
            source,
            totals,
            retained_from,
            reindexing,
            unread,
            denials,
            revised,
            restoration,
            bound_moved_back,
            once_retained_from,
            allows_for_guesses,
            only_guesses_before,
            has_divided,
            dividing_since,
            no_logs,
            is_migrated,
            unzoned,
            gave_up_lines,
        } = state;
        Self(
            Described {
                source,
                totals: Some(totals),
                reindexing,
                unread,
                denials,
                revised,
                restoration,
                bound_moved_back,
                once_retained_from,
                allows_for_guesses,
                only_guesses_before,
                has_divided,
                dividing_since,
                no_logs,
                is_migrated,
                unzoned,
                gave_up_lines,
            },
            FirstTotals::default(),
            retained_from,
        )
    }
}

impl SourceState {
    /// The last commit that dismissed lines of it, changed its settings or had it indexed again. An answer from before
    /// may have lines that have been given up since. Only indexing again clears the mark of a dismissal.
    pub fn last_intervention(&self) -> Seq {
        self.revised.max(self.reindexing.erased.unwrap_or_default())
    }

    pub fn must_reindex(&self, entry: &FileEntry) -> bool {
        matches!(entry.outcome, FileOutcome::Indexed { .. })
            && entry.time().to > self.retained_from
            && self.reindexing.covers(entry)
    }

    /// Until they have been counted, all that are indexed. It is 0 only once that is certain.
    pub fn files_to_reindex(&self) -> u64 {
        let counted = self.reindexing.count();
        let most = if self.reindexing.is_done() { 0 } else { self.totals.files_indexed };
        counted.map_or(most, |files| files.max(1).min(most))
    }

    /// Those of them that an order has made due, as opposed to an upgrade's last pass.
    pub fn files_ordered(&self) -> u64 {
        if self.reindexing.last_pass().is_some() { 0 } else { self.files_to_reindex() }
    }

    /// The times of the files that await an upgrade's last pass, if there may be any.
    pub fn passed_over(&self) -> Option<TimeRange> {
        self.reindexing.passed_over().filter(|_| self.totals.files_indexed > 0)
    }

    pub(super) fn steer_last_pass(&mut self, seq: Seq) {
        // A source that is being split off may yet be handed old files.
        let is_allowed = !self.source.settings.skip_last_pass && self.dividing_since.is_none();
        self.reindexing.steer_last_pass(seq, is_allowed);
    }
}
