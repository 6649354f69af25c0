//! What discoverers, indexers and status pages say to the dispatcher.

pub(crate) mod glimpsed;
pub(crate) mod polling;

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use spoor_catalog::SourceTotals;
use spoor_model::{SourceId, Timestamp};
use spoor_net::NodeAddress;

use self::polling::Polling;
use crate::task::{Outcome, Task};

/// A new file that has waited this long is late for its alert already, and gives way to those that are not.
pub(crate) const LATE_AFTER: Duration = Duration::from_secs(10);
/// The reply travels as an `Option`, which is `None` from a node that does not dispatch.
pub(crate) trait Request: Serialize + DeserializeOwned {
    const SERVICE: &'static str;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// Opens a discoverer's session, as a stream of [`News`] of which the first is empty. When the stream
/// ends, news may have been lost, so the discoverer opens another and offers everything again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watch {
    pub source: SourceId,
    pub session: u64,
}

pub(crate) const WATCH: &str = "dispatch.watch";
/// With how long the file has waited.
pub(crate) type Offer = (Task, Duration);
pub(crate) type News = Vec<(Task, Outcome)>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    pub watch: Watch,
    pub offers: Vec<Offer>,
    pub health: Health,
    /// From hearing the session's last reply to taking `health`. It dates a report that was long under way, or has
    /// waited for a paused leader.
    pub made_after: Duration,
}

impl Request for Report {
    const SERVICE: &'static str = "dispatch.report";
    type Reply = Shares;
}

/// A source's part of what all sources share.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Shares {
    /// How many files of each kind it may have on offer.
    pub allowance: u64,
    /// How often it may be polled while it is busy.
    pub busy_poll: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ages {
    /// `None` from a discoverer that has not finished a listing yet.
    pub listing: Option<Duration>,
    /// Of the part that was listed longest ago.
    pub full_listing: Option<Duration>,
    pub oldest_pending: Option<Duration>,
    /// The source was added no longer ago than this. Each age may grow by a whole pause of any node that passes it on,
    /// and this bounds the result.
    pub source: Option<Duration>,
    /// As of the last report that counted all. It travels with the ages so that every node has it after a failover.
    pub found: Option<Found>,
}

/// A source's files, whether they are done or pending.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Found {
    pub files: u64,
    pub bytes: u64,
}

impl Found {
    pub fn of(totals: &SourceTotals) -> Self {
        Self { files: totals.files_indexed + totals.files_failed, bytes: totals.stored_bytes }
    }

    pub fn plus(self, files: u64, bytes: u64) -> Self {
        Self { files: self.files + files, bytes: self.bytes + bytes }
    }
}

impl Ages {
    pub fn after(self, elapsed: Duration) -> Self {
        let older = |age: Option<Duration>| age.map(|age| age.saturating_add(elapsed));
        Self {
            listing: older(self.listing),
            full_listing: older(self.full_listing),
            oldest_pending: older(self.oldest_pending),
            source: older(self.source),
            found: self.found,
        }
    }

    /// What is known once `newer` is heard. A discoverer that is still on its first listing has not seen
    /// all that its predecessor saw, so it cannot lower the lag.
    pub fn updated(self, newer: Self) -> Self {
        let (source, found) = (self.source.into_iter().chain(newer.source).min(), newer.found.or(self.found));
        match newer.listing {
            Some(_) => {
                Self { source, found, full_listing: newer.full_listing.or(self.full_listing), ..newer }
            }
            None => {
                Self { oldest_pending: self.oldest_pending.max(newer.oldest_pending), source, found, ..self }
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Health {
    pub ages: Ages,
    /// Its discoverer has listed all of it, and noted what found no room. Until then `files_pending` has only what that has found so far.
    pub is_counted: bool,
    pub files_pending: u64,
    /// Those of them that the catalog has no note of.
    pub unnoted: Found,
    pub files_skipped: u64,
    pub skipped_names: Vec<String>,
    pub bytes_pending: u64,
    pub last_file_at: Option<Timestamp>,
    pub listing_error: Option<String>,
    pub indexing_error: Option<String>,
    pub queue_error: Option<String>,
    pub unknown_notifications: u64,
    /// `None` for a directory.
    pub polling: Option<Polling>,
}

impl Health {
    /// Before its first listing. None of its files can have waited for longer than it has been a source.
    pub fn of_source_added(ago: Option<Duration>) -> Self {
        Self {
            ages: Ages { listing: ago, full_listing: ago, source: ago, ..Ages::default() },
            ..Self::default()
        }
    }

    pub fn after(&self, elapsed: Duration) -> Self {
        Self { ages: self.ages.after(elapsed), ..self.clone() }
    }
}

/// Waits up to [`Want::WAIT`] for work.
#[derive(Serialize, Deserialize)]
pub(crate) struct Want {
    pub node: NodeAddress,
    pub threads: u64,
    pub lane: Lane,
    /// A thread is free now. Otherwise the node only wants to fetch ahead.
    pub idle: bool,
}

impl Want {
    pub const WAIT: Duration = Duration::from_secs(15);
}

impl Request for Want {
    const SERVICE: &'static str = "dispatch.lease";
    type Reply = Option<Lease>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub node: NodeAddress,
    pub leases: Vec<LeaseId>,
}

impl Request for Heartbeat {
    const SERVICE: &'static str = "dispatch.heartbeat";
    type Reply = Lags;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Lags {
    pub sources: Vec<(SourceId, Ages)>,
    /// Any other source was added no longer ago than this.
    pub others_added_within: Duration,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Finish {
    pub lease: LeaseId,
    pub outcomes: Vec<Outcome>,
}

impl Request for Finish {
    const SERVICE: &'static str = "dispatch.finish";
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ShowOverview;

#[derive(Serialize, Deserialize)]
pub(crate) struct Overview {
    pub sources: Vec<(SourceId, Health)>,
    pub bytes_per_second: f64,
    pub files_per_second: f64,
}

impl Request for ShowOverview {
    const SERVICE: &'static str = "dispatch.overview";
    type Reply = Overview;
}

/// One page, in order of source and key. An empty page is the last.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListPending {
    pub after: Option<(SourceId, String)>,
}

impl Request for ListPending {
    const SERVICE: &'static str = "dispatch.pending";
    type Reply = Vec<Task>;
}

/// Each lane has threads of its own, so a backfill never stands in front of a new file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lane {
    Fresh,
    Bulk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LeaseId(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Lease {
    pub id: LeaseId,
    pub files: Vec<LeasedFile>,
}

/// On one node.
pub(crate) const THREADS_PER_FILE_MAX: usize = 8;

/// Asks for nodes that have time to index stripes of a lease's only file. Since format 6.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindPartners {
    pub lease: LeaseId,
    /// Threads, in all and on the holder.
    pub wanted: u64,
    pub own: u64,
}

impl Request for FindPartners {
    const SERVICE: &'static str = "dispatch.partners";
    type Reply = Vec<NodeAddress>;
}

/// Asks, of each of these keys, whether a job has it or soon will. Since format 6.
#[derive(Serialize, Deserialize)]
pub(crate) struct AreInHand {
    pub source: SourceId,
    pub keys: Vec<String>,
}

impl Request for AreInHand {
    const SERVICE: &'static str = "dispatch.in-hand";
    type Reply = Vec<bool>;
}

/// Tells a new dispatcher of an earlier one's lease that is still being worked on. Since format 6.
#[derive(Serialize, Deserialize)]
pub(crate) struct Claim {
    pub node: NodeAddress,
    pub lane: Lane,
    pub lease: Lease,
}

impl Claim {
    /// A new dispatcher waits so long for them before it hands anything out.
    pub const WAIT: Duration = Duration::from_millis(200);
}

impl Request for Claim {
    const SERVICE: &'static str = "dispatch.claim";
    type Reply = ();
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeasedFile {
    pub task: Task,
    /// Its indexers keep dying.
    pub suspect: bool,
    /// How often it was put back with [`Outcome::Trouble`]. In quarantine, it is counted as its batch needs.
    pub troubles: u8,
    /// The task's version was seen at least this long ago.
    pub known_for: Duration,
    /// The last commit before the dispatcher began.
    pub watched_after: spoor_model::Seq,
}

/// A job is only as patient as the file among these that has had the least trouble.
pub(crate) fn fewest_troubles(files: &[LeasedFile]) -> u8 {
    files.iter().map(|file| file.troubles).min().unwrap_or_default()
}
