//! A line that states no time keeps the one that it was first given, in every later version of its log.
//!
//! Each block of the index says when its records arrived, so a version reads that from the entries that it takes lines from.

use spoor_catalog::{FileEntry, FileOutcome};
use spoor_model::{FileId, Timestamp};
use spoor_records::{FirstTimes, first_times_in};
use spoor_store::ReadError;

use super::subject::{Context, unavailable};
use crate::pipeline::fetch::held_blocks::HeldBlocks;

/// An undated line that a version takes one for one.
pub(super) struct Moved {
    pub giver: FileId,
    /// Its number there.
    pub from: u64,
    pub to: u64,
}

/// By their numbers in the new version. It holds only for the records that have been judged.
#[derive(Default)]
pub(crate) struct EarlierTimes {
    moved: FirstTimes,
    /// Of the text that the version starts with.
    start: Option<TimesOfText>,
}

struct TimesOfText {
    first_times: FirstTimes,
    /// For its other records: those that its own version brought, and any whose blocks have expired or are lost.
    file_time: Timestamp,
}

impl TimesOfText {
    fn of(&self, number: u64) -> Timestamp {
        self.first_times.of(number).unwrap_or(self.file_time)
    }
}

/// An expired entry has no counts.
fn may_have_undated_lines(entry: &FileEntry) -> bool {
    entry.facts.guessed_times > 0 || entry.outcome == FileOutcome::Expired
}

impl EarlierTimes {
    /// `longest` is the giver whose text the version starts with.
    pub(super) async fn read(
        context: &Context<'_>,
        mut givers: Vec<&FileEntry>,
        longest: Option<FileId>,
        taken: &[Moved],
    ) -> Result<Self, ReadError> {
        givers.retain(|it| {
            (Some(it.file.id) == longest && may_have_undated_lines(it))
                || taken.iter().any(|line| line.giver == it.file.id)
        });
        let held = HeldBlocks::of(context.node, context.ledger, givers.clone());
        let (mut held, mut moved, mut start) = (held.await.map_err(unavailable)?, Vec::new(), None);
        for entry in givers {
            let rows = held.take_rows(entry);
            let first_times = rows.iter().flat_map(|row| first_times_in(&row.info).into_runs()).collect();
            let times = TimesOfText { first_times, file_time: entry.file.version.modified };
            let lines = taken.iter().filter(|line| line.giver == entry.file.id);
            moved.extend(lines.map(|line| (line.to..line.to + 1, times.of(line.from))));
            start = Some(times).filter(|_| Some(entry.file.id) == longest).or(start);
        }
        Ok(Self { moved: moved.into_iter().collect(), start })
    }

    pub fn is_empty(&self) -> bool {
        self.moved.is_empty() && self.start.is_none()
    }

    pub fn of(&self, number: u64) -> Option<Timestamp> {
        self.moved.of(number).or_else(|| Some(self.start.as_ref()?.of(number)))
    }
}
