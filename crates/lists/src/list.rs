//! A list as the catalog has it: one register, which names the blobs of its parts.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_catalog::{Register, RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::names::covers;
use spoor_model::{Level, ObjectId, RuleInfo, Seq, Source, Timestamp, Trailing};

use crate::blobs::{decode, encode, sound_body};
use crate::entry::{Added, EntryId, Rank, Second};
use crate::error::{ListsError, Result};
use crate::part::{Digest, Part, Roles};

const PREFIX: &str = "list/";
/// Set by every commit that changes what indexing does with a list.
const VERSION: &str = "lists";

/// The version of all lists together: the commit that last changed one, or zero.
pub fn version_in(snapshot: &Snapshot) -> Seq {
    snapshot.register(VERSION).map_or(0, |register| register.version)
}

/// For a backup. False for the blobs of other registers.
pub fn blob_is_corrupt(register: &str, bytes: &[u8]) -> bool {
    register.starts_with(PREFIX) && sound_body(bytes).is_none()
}

/// Its commit is refused if the lists have changed since the snapshot.
pub fn next_version(snapshot: &Snapshot) -> RegisterUpdate {
    RegisterUpdate::set(VERSION, snapshot.register(VERSION).map(|register| register.version), "")
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Every line that is indexed is matched against it.
    pub watch: bool,
    /// How far back each new entry of a watched list is hunted.
    pub retro: Option<Duration>,
    /// How long after it was last listed an entry leaves.
    pub expires: Option<Duration>,
    pub level: Level,
    pub tags: Vec<String>,
    /// Names and patterns. Empty for all.
    pub sources: Vec<String>,
    /// For how long one notification stands for the alerts of an indicator that agree in these fields.
    pub dedup: Option<Duration>,
    pub dedup_by: Vec<String>,
    /// The most uncompressed logs that one search of a hunt reads, in place of the node's limit.
    pub max_scan_bytes: Option<u64>,
    /// How its files are read.
    pub columns: Vec<String>,
    pub is_table: bool,
}

/// What a list's files have been like.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Likeness {
    /// As [`spoor_query::Target::kind`] names them.
    pub kinds: BTreeSet<String>,
    /// The first few titles of the columns that hold keys.
    pub key_columns: Vec<String>,
    pub(crate) ends_with_a_line: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    pub name: String,
    /// Of its register. None until it is stored.
    #[serde(skip)]
    pub version: Option<Seq>,
    pub settings: Settings,
    /// When a file was last added.
    pub updated_at: Timestamp,
    pub likeness: Likeness,
    /// The newest that any of its entries has had.
    pub(crate) revision: Seq,
    /// When it began to be watched, or in these sources, or to be hunted this far back. To those, all its entries were new then.
    pub(crate) watched_from: Added,
    /// When all its entries were last listed.
    pub(crate) replaced: Second,
    pub(crate) parts: Vec<Part>,
    /// Of just these parts.
    pub(crate) large_table: Option<LargeTable>,
    /// The one that the last whole file ended with, which a download that is cut lacks.
    #[serde(skip_serializing_if = "Trailing::is_default")]
    pub(crate) last_entry: Trailing<Option<EntryId>>,
}

/// The blobs of a list's [copy for `lookup`](crate::large_table).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LargeTable {
    /// A [`spoor_query::LookupTable`] that says where its chunks are.
    pub directory: ObjectId,
    /// Each is a zstd frame.
    pub chunks: ObjectId,
}

impl List {
    fn read(register: &Register) -> Result<Self> {
        Ok(Self { version: Some(register.version), ..decode(&register.value)? })
    }

    pub fn find(snapshot: &Snapshot, name: &str) -> Result<Option<Self>> {
        snapshot.register(&format!("{PREFIX}{name}")).map(Self::read).transpose()
    }

    pub fn named(snapshot: &Snapshot, name: &str) -> Result<Self> {
        Self::find(snapshot, name)?.ok_or_else(|| ListsError::NotFound(name.to_owned()))
    }

    /// In order of name.
    pub fn all(snapshot: &Snapshot) -> Result<Vec<Self>> {
        snapshot.registers(PREFIX).map(|(_, register)| Self::read(register)).collect()
    }

    pub(crate) fn update(&self, change: RegisterChange) -> RegisterUpdate {
        RegisterUpdate { name: format!("{PREFIX}{}", self.name), expected: self.version, change }
    }

    pub(crate) fn store(&self) -> RegisterUpdate {
        let blobs = self.parts.iter().flat_map(Part::blobs);
        let blobs = blobs.chain(self.large_table.iter().flat_map(|it| [it.directory, it.chunks])).collect();
        self.update(RegisterChange::Set { value: encode(self).into(), blobs })
    }

    pub fn entries(&self) -> u64 {
        self.count(|roles| roles != Roles::RESERVE)
    }

    pub(crate) fn reserves(&self) -> u64 {
        self.count(|roles| roles == Roles::RESERVE)
    }

    pub fn indicators(&self) -> u64 {
        self.count(|roles| roles.indicator)
    }

    pub fn keys(&self) -> u64 {
        self.count(|roles| roles.key)
    }

    fn count(&self, counts: fn(Roles) -> bool) -> u64 {
        self.parts.iter().filter(|part| counts(part.roles)).map(|part| u64::from(part.live)).sum()
    }

    /// Its indicators or its keys, whichever are more, and about what all take once they are unpacked.
    pub(crate) fn size(&self) -> (u64, u64) {
        let bytes = |part: &Part| part.unpacked_bytes * u64::from(part.live) / u64::from(part.entries);
        (self.indicators().max(self.keys()), self.parts_in_use().map(bytes).sum())
    }

    /// Without the reserves.
    pub(crate) fn parts_in_use(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().filter(|part| part.roles != Roles::RESERVE)
    }

    /// The most that going through its entries holds at once.
    pub fn bytes_to_read(&self) -> usize {
        self.parts.iter().map(|part| part.unpacked_bytes as usize).max().unwrap_or(0)
    }

    /// What each node holds of it, if it is watched.
    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.bytes).sum()
    }

    /// What its alerts name as their rule.
    pub fn rule(&self) -> RuleInfo {
        RuleInfo {
            id: format!("{}{}", RuleInfo::OF_A_LIST, self.name),
            title: format!("An indicator of the list {}", self.name),
            level: self.settings.level,
            tags: self.settings.tags.clone(),
            author: None,
            version: 1,
        }
    }

    /// Spoor's own logs hold whatever anybody has searched for, so no list is watched in them.
    pub fn reads(&self, source: &Source) -> bool {
        source.names().any(|name| self.reads_name(name))
    }

    /// For a hunt that is complete only because the operator has chosen to skip an upgrade's last pass.
    pub fn hunt_warning(&self, snapshot: &Snapshot) -> Option<String> {
        let mut read = snapshot.sources().filter(|it| self.reads(&it.source));
        let state = read.find(|it| it.source.settings.skip_last_pass && it.passed_over().is_some())?;
        Some(format!(
            "The hunt of {} may have missed a few rare forms, since {} has skipped an upgrade's last pass. See \
             docs/upgrading.md.",
            self.name, state.source.name
        ))
    }

    pub fn reads_name(&self, source: &str) -> bool {
        let sources = &self.settings.sources;
        !source.starts_with('_') && (sources.is_empty() || sources.iter().any(|it| covers(it, source)))
    }

    pub fn is_hunted(&self) -> bool {
        self.settings.watch && self.settings.retro.is_some()
    }

    /// No entry ranks later.
    pub fn last_rank(&self) -> Rank {
        Rank { revision: self.revision, id: EntryId::LAST }
    }

    /// The earliest time of the old lines that alert for an entry.
    pub fn since(&self, added: Added) -> Timestamp {
        added.at.start().minus(self.settings.retro.unwrap_or_default())
    }

    /// When an entry began to be watched.
    pub(crate) fn watched(&self, added: Added) -> Added {
        added.max(self.watched_from)
    }

    pub(crate) fn rank_of(&self, digest: &Digest) -> Rank {
        Rank { revision: self.watched(digest.added).revision, id: digest.id }
    }

    pub(crate) fn expiry_of(&self, written: Second, valid_until: Option<Second>) -> Option<Timestamp> {
        let unlisted = self.settings.expires.map(|span| written.max(self.replaced).end().plus(span));
        unlisted.into_iter().chain(valid_until.map(Second::start)).min()
    }

    /// When the last entries expire, unless a file is added first.
    pub fn last_expiry(&self) -> Option<Timestamp> {
        self.expiry_of(Second::of(self.updated_at), None).filter(|_| self.entries() > 0)
    }

    /// Says so if it has no entry, or has come within a quarter of its time of that.
    pub fn warning(&self, now: Timestamp) -> Option<String> {
        let name = &self.name;
        if self.entries() == 0 {
            return Some(format!(
                "The list {name} is empty, since its entries have expired or been removed. It matches nothing until it is added again."
            ));
        }
        let (end, span) = self.last_expiry().zip(self.settings.expires)?;
        (now.plus(span / 4) >= end).then(|| {
            format!(
                "The list {name} has not been added since {}, and will be empty at {end}.",
                self.updated_at
            )
        })
    }

    /// Says so if it is watched in a source that is not there, as after a misspelling.
    pub fn warning_on_sources(&self, snapshot: &Snapshot) -> Option<String> {
        let names_one = |pattern: &str| {
            let mut names = snapshot.sources().flat_map(|it| it.source.names());
            names.any(|name| self.reads_name(name) && covers(pattern, name))
        };
        let unknown = self.settings.sources.iter().find(|it| self.settings.watch && !names_one(it))?;
        Some(format!("The list {} is to be watched in `{unknown}`, and there is no such source.", self.name))
    }

    /// No entry expires earlier.
    pub fn next_expiry(&self) -> Option<Timestamp> {
        self.parts.iter().filter_map(|part| self.expiry_of(part.oldest, part.first_end)).min()
    }
}
