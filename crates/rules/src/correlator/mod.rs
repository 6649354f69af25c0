//! The state of every counting rule. Pure: the caller supplies the time and stores the state.
//!
//! That time is a stopwatch's. It may start anywhere, and is never compared with a record's.
//!
//! Only an alert mutes, so a match that raised nothing is kept, and a late one can add an alert. What is old, or does
//! not fit in memory, moves to pages, and comes back when a window of its group and time is judged.
//!
//! A round is: `observe` new matches; `advance` (in `judging`), `tidy` and `restore` (in `tidying`) until nothing is
//! unfinished; and store the changes (in `stored`). If what was stored is lost, `recovery` rebuilds it. Windows that
//! are too much for one thread are divided (in `sharding`).

mod basis;
mod bounds;
mod bursts;
mod copies;
mod debt;
mod event;
mod following;
mod gauge;
mod group;
mod groups;
mod horizon;
mod judge;
mod judging;
mod large;
mod lines;
mod lookup;
mod observing;
mod older;
mod page_index;
mod pages;
mod payments;
mod pending;
mod pieces;
mod ranges;
mod readings;
mod recording;
mod recovery;
mod recutting;
mod repeats;
mod replaced;
mod rereading;
mod retention;
mod searching;
mod sequence;
mod sharding;
mod sliding;
mod spellings;
mod spilled;
mod state;
mod stored;
mod tidying;
mod verdict;
mod waiting;
mod weight;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use basis::Expired;
pub use debt::Debt;
pub use event::LinePlace;
pub use horizon::{Horizon, SourceLag};
pub use observing::Observed;
pub use recording::{Passage, Recording};
pub use recovery::{RecordedWindow, Recovery};
use replaced::Sources;
pub use searching::OlderSearch;
use serde::{Deserialize, Serialize};
use sharding::Scope;
pub use sharding::{Family, HashRange, ShardedRule};
pub use spilled::{DamagedPage, PageRead};
use spoor_model::Timestamp;
use state::RuleState;
use stored::Stored;
pub use stored::{Appendix, Changes, Unstored};
pub use tidying::Limits;
pub use verdict::{CountedAlert, Line, Verdict, Window};
pub use waiting::GRACE;

use crate::RuleSet;

/// The open windows of all counting rules. Store it (postcard) with the cursor and the alerts it gave.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Correlator {
    rules: BTreeMap<String, RuleState>,
    sources: Sources,
    /// No kept match or alert is of an earlier batch.
    oldest_batch: Option<u64>,
    newest_batch: u64,
    swept_at: Timestamp,
    #[serde(skip)]
    stored: Stored,
    #[serde(skip)]
    scope: Scope,
    /// By how many bytes the windows have grown since the last pass began.
    #[serde(skip)]
    grown: usize,
    /// How much of the groups' memory the indexes of the pages have borrowed.
    #[serde(skip)]
    lent: usize,
    #[serde(skip)]
    is_unfinished: bool,
    /// The rules that keep their windows through the rebuild that is under way.
    #[serde(skip)]
    pub spared: BTreeSet<String>,
    /// If it is set, a pass also gives the findings that raise no alert. See [`Verdict::is_silent`].
    #[serde(skip)]
    pub recording: Option<Recording>,
}

impl Correlator {
    /// What the windows take in memory.
    pub fn bytes(&self) -> usize {
        self.rules.values().map(RuleState::bytes).sum()
    }

    /// What they use of [`Limits::memory`], which includes what the indexes of their pages have borrowed.
    pub fn booked_bytes(&self) -> usize {
        self.bytes() + self.lent
    }

    /// What has been added to the windows since the last pass began.
    pub fn grown_bytes(&self) -> usize {
        self.grown
    }

    /// A pass adds only so much to the windows, so that the caller can weigh them before it asks for the next.
    pub fn is_unfinished(&self) -> bool {
        self.is_unfinished || self.rules.values().any(|state| state.wanted_pages().next().is_some())
    }

    /// When a window that waits to close (`count < 3`, an average) must be judged.
    pub fn next_due(&self) -> Option<Timestamp> {
        self.rules.values().filter_map(|state| state.due()).min()
    }

    /// Each rule with a window that is due, and for how long that has been held back by files that are not indexed.
    pub fn overdue(&self, rules: &RuleSet, horizon: &Horizon) -> Vec<(String, Option<Duration>)> {
        let of = |(id, state): (&String, &RuleState)| {
            let due = state.due().filter(|due| *due <= horizon.at)?;
            let is_held = rules.get(id).is_some_and(|rule| horizon.complete_at(rules, rule) < due);
            Some((id.clone(), is_held.then(|| horizon.at.since(due))))
        };
        self.rules.iter().filter_map(of).collect()
    }

    /// The batches from this one on hold the lines of the kept matches, and what would rebuild the windows.
    pub fn oldest_batch(&self) -> Option<u64> {
        self.oldest_batch
    }

    /// How many of all rules' windows will never have a verdict.
    pub fn given_up(&self) -> u64 {
        self.rules.values().map(|state| state.doubted).sum()
    }

    /// Verdicts that have not been given because their windows may lack matches, by rule ID.
    pub fn doubted(&self) -> Vec<(String, u64)> {
        let count = |state: &RuleState| state.doubted + state.withheld();
        let counts = self.rules.iter().map(|(id, state)| (id.clone(), count(state)));
        counts.filter(|(_, count)| *count > 0).collect()
    }
}
