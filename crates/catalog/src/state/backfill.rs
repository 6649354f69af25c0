//! Whether a source may have old files that are still unread. The lag tells of files that have just landed, but these
//! can take weeks, and until then an answer without a line proves nothing.

use serde::{Deserialize, Serialize};
use spoor_model::{Seq, Source, TimeRange, Timestamp};

use super::file::ZONES_AHEAD;
use super::roster::BACKFILLS;
use super::{Command, RegisterUpdate, Snapshot};
use crate::codec;

/// A register's value, since format 6. It stays once it has ended, for the later pages of a search that began before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backfill {
    /// Those files had all been written by then.
    pub landed_by: Timestamp,
    pub has_ended: bool,
}

impl Backfill {
    /// That of a source which had no file.
    pub const NONE: Self = Self { landed_by: Timestamp::MIN, has_ended: true };

    pub fn of_files_landed_by(landed_by: Timestamp) -> Self {
        Self { landed_by, has_ended: false }
    }

    /// By name, because it is written before the source has an ID.
    pub fn register_name(source_name: &str) -> String {
        format!("{BACKFILLS}{source_name}")
    }

    /// `replaces` is the version of the register.
    pub fn set(self, source_name: &str, replaces: Option<Seq>) -> Command {
        let update = RegisterUpdate::set(Self::register_name(source_name), replaces, codec::encode(&self));
        Command::Transact { registers: vec![update], alerts: Vec::new() }
    }
}

impl Snapshot {
    /// With the commit that set it. A source that was added before format 6 may have none.
    pub fn backfill(&self, source_name: &str) -> Option<(Backfill, Seq)> {
        let register = self.register(&Backfill::register_name(source_name))?;
        Some((codec::decode(&register.value).ok()?, register.version))
    }

    /// The times of the lines that its segments may lack for that reason.
    pub fn unbackfilled(&self, source: &Source) -> TimeRange {
        match self.backfill(&source.name) {
            Some((it, set_by)) if (!it.has_ended || set_by > self.seq) && it != Backfill::NONE => {
                TimeRange { from: Timestamp::MIN, to: it.landed_by.plus(ZONES_AHEAD) }
            }
            _ => TimeRange::EMPTY,
        }
    }

    /// For a catalog that is made from a copy, and so lacks the files that were saved since that was taken.
    pub(crate) fn begin_backfills(&mut self, now: Timestamp) {
        let sources = self.sources().map(|state| &state.source).filter(|it| !it.is_internal());
        for name in Vec::from_iter(sources.map(|it| Backfill::register_name(&it.name))) {
            self.set_register(&name, codec::encode(&Backfill::of_files_landed_by(now)));
        }
    }
}
