//! How far a shard has come, as the catalog keeps it. Each shard has a register of each of these kinds.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, Snapshot};
use spoor_model::{Seq, SourceId, Timestamp};
use spoor_rules::Recording;

use crate::batch::Place;
use crate::book::SavePlace;
use crate::error::Result;
use crate::stored::{Trailing, decode};

/// Its value is a [`Progress`]. Its first blob holds the windows, and the others what has changed since.
pub(crate) const REGISTER: &str = "counting";
/// What a rebuild of the windows must know beside the recorded matches.
pub(super) const RECOVERY_REGISTER: &str = "counting-recovery";
/// Its blobs are the pages of groups that are not in memory.
pub(super) const PAGES_REGISTER: &str = "counting-pages";
/// Its value lists the [debts](super::debts), and its blobs are theirs. Since format 5.
pub(super) const DEBTS_REGISTER: &str = "counting-debts";
/// It is empty, and changes when the shard [pages a rule that another may page](super::counter). Since format 6.
pub(super) const PAGED_REGISTER: &str = "counting-paged";
/// Why the last round failed. The next to succeed deletes it.
pub(super) const ERROR_REGISTER: &str = "counting-error";
pub(super) const LOSS_REGISTER: &str = "counting-loss";

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Progress {
    /// The stored windows have the matches of the batches up to this one.
    pub counted_through: AlertPosition,
    /// Those up to this one have been judged too, and raised nothing.
    pub read_through: AlertPosition,
    /// How many bits of a group's hash must be those of the shard's index.
    pub hash_bits: u32,
    pub stored_bytes: u64,
    /// The batches up to this one were counted once before, and are being read again to rebuild the windows.
    pub replay_through: Option<AlertPosition>,
    /// Later batches hold the lines of the kept matches, and would rebuild the windows.
    pub needed_after: AlertPosition,
    /// Sections that the cursor has passed, and that could not be read so far.
    pub unreadable: Vec<Place>,
    pub stopwatch: Timestamp,
    pub held_seconds: Vec<(String, u64)>,
    pub not_judged: Vec<(String, u64)>,
    /// The rules whose windows the replay leaves as they are. None before format 5.
    pub spared: Trailing<BTreeSet<String>>,
    pub saves: Trailing<Saves>,
    /// None before format 5.
    pub recording: Trailing<Option<Recording>>,
    /// By rule, those whose denied files its verdicts wait for.
    pub denied_sources: Trailing<BTreeMap<String, BTreeSet<SourceId>>>,
    /// From format 6 on, once it has regrouped. See [`spoor_rules::Correlator::join_spellings`].
    #[serde(skip_serializing_if = "Trailing::is_default")]
    pub joins_spellings: Trailing<bool>,
}

/// What a shard knows of the saves of the rules.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Saves {
    /// It is done with the earlier versions. None in what format 4 stored, which followed the newest.
    pub version: Option<Seq>,
    /// When those ahead were made, by the stopwatch. Each is named by the last commit before it.
    pub times: BTreeMap<Seq, Timestamp>,
}

impl Progress {
    /// It has passed the saves up to there.
    pub fn place(&self) -> SavePlace {
        SavePlace { batch: self.furthest(), version: self.saves.0.version.unwrap_or(Seq::MAX) }
    }

    /// The last batch that was ever counted.
    pub fn furthest(&self) -> AlertPosition {
        self.replay_through.unwrap_or(self.counted_through)
    }
}

pub(super) fn read<T: DeserializeOwned>(snapshot: &Snapshot, register: &str) -> Result<Option<T>> {
    snapshot.register(register).map(|it| decode(&it.value)).transpose()
}
