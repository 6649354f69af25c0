//! How far a list has been hunted back. It has a register of its own, so that a hunt and an update never refuse each other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spoor_catalog::{RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::{Seq, TimeRange, Timestamp};

use crate::blobs::{decode, encode};
use crate::entry::{EntryId, Rank};
use crate::error::Result;
use crate::list::List;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    #[serde(skip)]
    register: String,
    #[serde(skip)]
    version: Option<Seq>,
    /// Every entry up to this has been hunted once.
    pub through: Rank,
    /// What those hunts could not read, in order of rank.
    pub unfinished: Vec<Unfinished>,
    /// The entries whose old lines are one alert, each with the last such alert.
    pub floods: BTreeMap<EntryId, SummedUp>,
    pub entries_hunted: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummedUp {
    /// The entry's, when its lines were counted. Zero until then.
    pub revision: Seq,
    pub count: u64,
    pub first_seen: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfinished {
    pub after: Rank,
    pub through: Rank,
    pub time: TimeRange,
    pub reason: String,
    pub tries: u32,
    pub resumes: Resumes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resumes {
    At(Timestamp),
    /// Once the list's scan limit is no longer this.
    BeyondScanLimit(Option<u64>),
}

impl Progress {
    pub fn of(snapshot: &Snapshot, list: &str) -> Result<Self> {
        let name = format!("list-hunt/{list}");
        let stored = snapshot.register(&name);
        let progress: Option<Self> = stored.map(|register| decode(&register.value)).transpose()?;
        Ok(Self { version: stored.map(|it| it.version), register: name, ..progress.unwrap_or_default() })
    }

    /// Whether some entries have not been hunted even once.
    pub fn is_behind(&self, list: &List) -> bool {
        list.is_hunted() && self.through < list.last_rank()
    }

    /// Its commit is refused if the stored progress has changed, as it does when the list is removed.
    pub fn update(&self, change: RegisterChange) -> RegisterUpdate {
        RegisterUpdate { name: self.register.clone(), expected: self.version, change }
    }

    pub fn store(&self) -> RegisterUpdate {
        self.update(RegisterChange::Set { value: encode(self).into(), blobs: Vec::new() })
    }

    pub fn stored_by(&mut self, commit: Seq) {
        self.version = Some(commit);
    }
}
