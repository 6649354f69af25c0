//! Stores rules and alerts, counts matches and delivers notifications.
//!
//! Indexers record matches with a [`BatchWriter`], in the commit that publishes their file. Everything else
//! follows those batches in commit order from a cursor in the catalog, so any node can take over at any time.

mod batch;
mod book;
mod budget;
mod checksums;
mod counting;
mod delivery;
mod destination;
mod duties;
mod erasure;
mod error;
mod expiry;
mod first_seen;
mod held;
mod history;
mod hunting;
mod line_search;
mod list_fence;
mod listing;
mod lookup;
mod noise;
mod patience;
mod read_ahead;
mod retention;
mod revising;
mod schedules;
mod scheduling;
mod sighted;
mod spans;
mod stand_in;
mod stopwatch;
mod stored;
mod triage;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use spoor_catalog::Catalog;
use spoor_model::{AlertId, Environment, SourceId};
use spoor_store::Store;
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

pub use self::stored::{MayBeIndexing, StoreClock};
pub use crate::batch::{
    Batch, BatchWriter, Ceded, Claim, Flood, FormerNames, FoundLine, LineText, Lineage, Listing, MatchedLine,
    MatchedText, Numbering, Part, PeriodAnswer, Recorded, log_of, rule_hash,
};
pub use crate::book::{
    Folder, IndexingLag, ListedRule, RuleBook, RuleFile, SaveOutcome, SavedRule, Saving, SyncPlan,
};
pub use crate::checksums::{batch_is_corrupt, blob_is_corrupt};
pub use crate::counting::CountingStatus;
pub use crate::delivery::{HttpSender, Outcome, Request, Sender};
pub use crate::destination::cursor::DeliveryState;
pub use crate::destination::former::FormerDelivery;
pub use crate::destination::{
    AddedDestination, DestinationKind, DestinationStatus, NewDestination, RetryAfterScope, Route,
    destination_names, seal_destinations,
};
pub use crate::erasure::{MatchFinder, OwnMatches};
use crate::error::Result;
pub use crate::error::{AlertsError, Failure};
pub use crate::first_seen::{Found, HistoryGap, HistorySearch, HistorySearcher, RuleHistory, Seen};
pub use crate::history::History;
use crate::hunting::Hunter;
pub use crate::hunting::{HuntLimits, OldMatches};
pub use crate::line_search::{LineSearch, Searched};
pub use crate::listing::{AlertFilter, ListedAlert};
pub use crate::noise::Noise;
pub use crate::schedules::ScheduleStatus;
pub use crate::scheduling::{PeriodFailure, PeriodSearch, PeriodSearcher, SearchedSources};
pub use crate::sighted::FirstSeenStatus;
use crate::stored::Backend;
pub use crate::triage::{Reason, Status, TriageChange, TriageEvent};

/// Timings, none of which bears on safety, and the way out to destinations.
#[derive(Clone)]
pub struct Config {
    pub sender: std::sync::Arc<dyn Sender>,
    pub cluster_key: spoor_seal::ClusterKey,
    pub store_clock: StoreClock,
    /// Where people reach the page, for the links in messages.
    pub page_url: Option<String>,
    /// The wait after a first failure. It doubles with each further one.
    pub first_retry: Duration,
    pub longest_retry: Duration,
    /// How often delivery saves its progress. A crash repeats at most this much.
    pub save_interval: Duration,
    /// The least time between two rounds of counting, unless it is behind.
    pub counting_interval: Duration,
    /// A rule with so many matches in one round gets a shard of its own.
    pub counting_busy_matches: u64,
    /// A round takes no further batch once it has so many. A shard that keeps falling behind by such rounds is halved.
    pub counting_round_matches: u64,
    /// The memory for the open windows of all the shards on this node.
    pub counting_bytes: usize,
    /// What does not fit there, or is old, is stored in pages of this size.
    pub counting_page_bytes: usize,
    /// One group may take this much while its windows are judged, or `counting_bytes` if that is more. Larger ones are
    /// judged by scanning their pages.
    pub counting_group_bytes: usize,
    /// A verdict that more matches could undo waits for the files that had landed.
    pub indexing_lag: IndexingLag,
    /// A list's hunt waits for the jobs that are under way.
    pub may_be_indexing: MayBeIndexing,
    /// And has the lines searched for that were indexed before its rule was saved.
    pub search: LineSearch,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            sender: std::sync::Arc::new(HttpSender::default()),
            cluster_key: Default::default(),
            store_clock: std::sync::Arc::new(|| None),
            page_url: None,
            first_retry: Duration::from_millis(500),
            longest_retry: Duration::from_secs(15),
            save_interval: Duration::from_secs(1),
            counting_interval: Duration::from_millis(500),
            counting_busy_matches: 20_000,
            counting_round_matches: 200_000,
            counting_bytes: 512 << 20,
            counting_page_bytes: 32 << 20,
            counting_group_bytes: 512 << 20,
            indexing_lag: std::sync::Arc::new(|_| [Some(Duration::ZERO); 2]),
            may_be_indexing: std::sync::Arc::new(|_| true),
            search: line_search::no_search(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AlertsStatus {
    pub alerts_recorded: u64,
    /// Changes whenever an alert is assigned, commented on, closed or reopened.
    #[serde(default)]
    pub triage_version: u64,
    pub destinations: Vec<DestinationStatus>,
    pub counting: CountingStatus,
}

/// One node's part in alerting. Every call works on every node.
#[derive(Clone)]
pub struct Alerts {
    backend: Backend,
    rules: RuleBook,
    indexing_lag: IndexingLag,
    stopping: CancellationToken,
    aborting: CancellationToken,
    tasks: TaskTracker,
    /// Matches are recorded, and rules saved, also once this node has given up its duties.
    _timekeeping: std::sync::Arc<AbortOnDropHandle<Option<()>>>,
}

impl Alerts {
    /// From now on this node counts and delivers whenever the catalog gives it those duties.
    pub fn start(catalog: Catalog, store: Store, environment: Environment, config: Config) -> Self {
        let mut backend = Backend::new(catalog, store, environment);
        backend.cluster_key = config.cluster_key.clone();
        backend.store_clock = config.store_clock.clone();
        backend.may_be_indexing = config.may_be_indexing.clone();
        let rules = RuleBook::over(backend.clone(), counting::slowest, config.indexing_lag.clone());
        let (stopwatch, aborting) = (stopwatch::Stopwatch::start(), CancellationToken::new());
        let timekeeping = stopwatch.clone().keep_going(backend.clone(), rules.clone());
        let timekeeping = tokio::spawn(aborting.clone().run_until_cancelled_owned(timekeeping));
        let alerts = Self {
            rules,
            indexing_lag: config.indexing_lag.clone(),
            backend,
            stopping: CancellationToken::new(),
            aborting,
            tasks: TaskTracker::new(),
            _timekeeping: AbortOnDropHandle::new(timekeeping).into(),
        };
        let search = config.search.clone();
        let duties = duties::run(
            alerts.backend.clone(),
            alerts.rules.clone(),
            config,
            stopwatch,
            alerts.stopping.clone(),
        );
        alerts.tasks.spawn(alerts.aborting.clone().run_until_cancelled_owned(duties));
        let this = alerts.clone();
        let chores = async move {
            let catalog = &this.backend.catalog;
            let rules = catalog.keep_running(book::REGISTER, || this.rules.keep_sound());
            let expiry = catalog.keep_running(retention::REGISTER, || expiry::run(&this.backend));
            let ids = catalog.keep_running(lookup::REGISTER, || lookup::keep_index(&this.backend));
            let revisions =
                catalog.keep_running(revising::DUTY, || revising::run(&this.backend, &this.rules, &search));
            let spans = catalog.keep_running(spans::DUTY, || spans::keep_up(&this.backend));
            let folding = catalog.keep_running(triage::DUTY, || triage::keep_folding(&this.backend));
            let lists = hunting::expire_entries(&this.backend, this.rules.lists());
            this.stopping
                .run_until_cancelled(async {
                    tokio::join!(rules, expiry, ids, revisions, spans, folding, lists)
                })
                .await
        };
        alerts.tasks.spawn(alerts.aborting.clone().run_until_cancelled_owned(chores));
        alerts.tasks.close();
        alerts
    }

    /// From now on this node also hunts the entries of lists. Searching starts after alerting does.
    pub fn start_hunting(&self, old_lines: impl spoor_lists::OldLines + 'static, limits: HuntLimits) {
        let this = self.clone();
        let hunt = async move {
            let hunter = Hunter { backend: &this.backend, rules: &this.rules, old_lines: &old_lines, limits };
            this.stopping.run_until_cancelled(hunter.run()).await
        };
        self.tasks.spawn(self.aborting.clone().run_until_cancelled_owned(hunt));
    }

    /// And runs the scheduled rules.
    pub fn start_scheduling(&self, searcher: std::sync::Arc<dyn PeriodSearcher>) {
        let this = self.clone();
        let run = async move {
            this.stopping.run_until_cancelled(scheduling::run(&this.backend, &this.rules, searcher)).await
        };
        self.tasks.spawn(self.aborting.clone().run_until_cancelled_owned(run));
    }

    /// And judges the matches of rules with `first_seen`.
    pub fn start_first_seen(&self, searcher: std::sync::Arc<dyn HistorySearcher>) {
        let run = first_seen::run(self.backend.clone(), self.rules.clone(), searcher);
        let run = self.stopping.clone().run_until_cancelled_owned(run);
        self.tasks.spawn(self.aborting.clone().run_until_cancelled_owned(run));
    }

    /// One round of each list's hunt, for a test that chooses when that is.
    pub async fn hunt_once(&self, old_lines: &dyn spoor_lists::OldLines, limits: HuntLimits) -> Result<()> {
        Hunter { backend: &self.backend, rules: &self.rules, old_lines, limits }.hunt_each_list().await
    }

    /// Saves how far delivery has come, so that the next node repeats little, and stops. Call it while the
    /// catalog still runs.
    pub async fn stop(&self) {
        self.stopping.cancel();
        self.tasks.wait().await;
    }

    /// Stops at once, as a crash would.
    pub fn abort(&self) {
        self.aborting.cancel();
    }

    pub fn rules(&self) -> &RuleBook {
        &self.rules
    }

    /// The time by the store's clock, which is the same on every node.
    pub fn shared_time(&self) -> spoor_model::Timestamp {
        self.backend.shared_time()
    }

    /// Holds every alert recorded before the call. With `follow` the stream never ends.
    pub async fn list(&self, filter: AlertFilter) -> Result<BoxStream<'static, Result<ListedAlert>>> {
        self.list_within(filter, |_| true).await
    }

    /// `hold` is told how many bytes the listing holds whenever that changes. If it refuses more, the listing fails.
    pub async fn list_within(
        &self,
        filter: AlertFilter,
        hold: impl FnMut(usize) -> bool + Send + 'static,
    ) -> Result<BoxStream<'static, Result<ListedAlert>>> {
        let account = held::Account::open(Box::new(hold))?;
        listing::list(self.backend.clone(), self.rules.clone(), filter, account).await
    }

    /// The alert with this ID, if the filter allows it. A stand-in's ID gives its alert, once that can be read.
    pub async fn find(&self, id: &str, filter: AlertFilter) -> Result<Option<ListedAlert>> {
        match u128::from_str_radix(id, 16) {
            Ok(number) if id.len() == 32 => {
                lookup::find(&self.backend, &self.rules, AlertId(number.to_be_bytes()), filter).await
            }
            _ => Err(AlertsError::Invalid("an alert's ID is 32 hexadecimal digits".to_owned())),
        }
    }

    /// Changes all the alerts with these `cursor`s, or none, and says how many they are.
    pub async fn triage(&self, cursors: &[String], by: &str, change: TriageChange) -> Result<usize> {
        let alerts: BTreeSet<_> =
            cursors.iter().map(|it| listing::parse_mark(it, 0)).collect::<Result<_>>()?;
        let (count, event) =
            (alerts.len(), TriageEvent { at: self.backend.environment.now(), by: by.to_owned(), change });
        triage::record(&self.backend, alerts, event).await.map(|()| count)
    }

    pub async fn noise(&self, since: spoor_model::Timestamp) -> Result<Vec<Noise>> {
        noise::since(&self.backend, &self.rules, since).await
    }

    /// The object that the ledger names for the file that raised it.
    pub async fn batch_of(&self, alert: &ListedAlert) -> Result<Option<spoor_model::ObjectId>> {
        let position = listing::parse_mark(&alert.cursor, 0)?.0.batch;
        let mut batches = self.backend.catalog.ledger().alert_batches(position.saturating_sub(1));
        let batch = futures::TryStreamExt::try_next(&mut batches).await?;
        Ok(batch.filter(|it| it.position == position).map(|it| it.meta.object))
    }

    /// As this node last heard it, so it works while the catalog has no leader.
    pub async fn status(&self) -> Result<AlertsStatus> {
        let ledger = self.backend.catalog.ledger();
        Ok(AlertsStatus {
            alerts_recorded: ledger.snapshot().alert_count(),
            triage_version: triage::version_in(ledger.snapshot()),
            destinations: destination::statuses(&self.backend, &ledger).await?,
            counting: counting::status(&ledger, self.backend.shared_time()).await?,
        })
    }

    /// As this node last heard it, of the scheduled rules that search only sources which may be read.
    pub async fn schedules(&self, may_read: impl Fn(&str) -> bool) -> Result<Vec<ScheduleStatus>> {
        let snapshot = self.backend.catalog.latest();
        if snapshot.registers(schedules::PREFIX).next().is_none() {
            return Ok(Vec::new());
        }
        Ok(schedules::statuses(
            &self.rules.as_written(&snapshot).await?,
            &snapshot,
            self.shared_time(),
            may_read,
        ))
    }

    /// Likewise, of the rules with `first_seen` that wait or are far behind.
    pub async fn first_seen_delays(&self, may_read: impl Fn(&str) -> bool) -> Result<Vec<FirstSeenStatus>> {
        let ledger = self.backend.catalog.ledger();
        if ledger.snapshot().registers(sighted::PREFIX).next().is_none() {
            return Ok(Vec::new());
        }
        let rules = self.rules.as_written(ledger.snapshot()).await?;
        sighted::statuses(&rules, &ledger, self.backend.environment.now(), may_read).await
    }

    /// Why the saved rules cannot be read, if a node has found that.
    pub fn lost_rules(&self) -> Option<AlertsError> {
        book::loss(&self.backend.catalog.latest())
    }

    /// For how many days alerts are kept. `None` is for ever.
    pub async fn retention_days(&self) -> Result<Option<u32>> {
        retention::retention_days(&*self.backend.catalog.confirmed().await?)
    }

    pub async fn set_retention_days(&self, days: Option<u32>) -> Result<()> {
        retention::set_retention_days(&self.backend, days).await
    }

    /// Call it just before a source is removed, so that no verdict is given without the files that it leaves unread.
    pub async fn note_removal(&self, source: SourceId) -> Result<()> {
        counting::note_removal(&self.backend, source, (self.indexing_lag)(source)[0]).await
    }

    /// In order of name.
    pub async fn destinations(&self) -> Result<Vec<DestinationStatus>> {
        destination::list(&self.backend, &self.rules).await
    }

    /// It is sent the alerts of its route that are recorded from now on.
    pub async fn add_destination(&self, new: NewDestination) -> Result<AddedDestination> {
        destination::add(&self.backend, &self.rules, new).await
    }

    /// Returns its last status, whose backlog will now never be sent.
    pub async fn remove_destination(&self, name: &str) -> Result<DestinationStatus> {
        destination::remove(&self.backend, name).await
    }

    /// Sends the historical alerts withheld from it so far, and the live ones from before it was added, of one rule or
    /// of all. Returns how many.
    pub async fn replay(&self, name: &str, rule: Option<&str>) -> Result<u64> {
        destination::replay(&self.backend, name, rule).await
    }
}
