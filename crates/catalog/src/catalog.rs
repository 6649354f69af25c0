//! One node's handle on the catalog.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use spoor_model::{Environment, Seq};
use spoor_net::{NetError, NodeAddress, Services, Transport};
use spoor_store::Store;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::DropGuard;

use crate::cluster::{self, Node};
use crate::log::Bucket;
use crate::replica::{Replica, View};
use crate::{
    CatalogError, Command, CommitError, Committed, Config, Declined, Ledger, LinkLooks, Member, Pin, Snapshot,
};

const FIRST_CONTACT_LIMIT: Duration = Duration::from_secs(1);
const CUT_OFF_READ_LIMIT: Duration = Duration::from_secs(1);
const RESIGNATION_LIMIT: Duration = Duration::from_secs(2);

/// Clones share one replica. Its tasks stop when the last is dropped.
#[derive(Clone)]
pub struct Catalog {
    node: Arc<Node>,
    rider: Option<Arc<Command>>,
    _stop_when_dropped: Arc<DropGuard>,
}

impl Catalog {
    /// Whether these are the bytes of an object of some catalog, of any release.
    pub fn is_own_object(bytes: &[u8]) -> bool {
        matches!(crate::codec::unpack(bytes), Ok(_) | Err(CatalogError::OfLaterRelease { .. }))
    }

    /// Opens the catalog under `catalog/` in the index area, creating it if the area is empty.
    /// Other nodes must already be able to reach `services` at `me.address`.
    pub async fn start(
        store: Store,
        transport: Arc<dyn Transport>,
        services: &Services,
        me: Member,
        environment: Environment,
        config: Config,
    ) -> Result<Self, CatalogError> {
        let mut bucket = Bucket::new(store, config.read_timeout);
        bucket.latest_format = config.latest_format;
        let replica = Replica::open_or_create(bucket, config.ledger_cache_bytes, &environment).await?;
        let node = Node::new(replica, transport, me, environment, config);
        cluster::old_formats::leave_behind(&node).await?;
        cluster::join(&node, services);
        let catalog =
            Self { _stop_when_dropped: Arc::new(node.stop.clone().drop_guard()), node, rider: None };
        // So that the member list is right from the start, if there is a leader to give it.
        let _ =
            timeout(FIRST_CONTACT_LIMIT, catalog.node.contact.subscribe().wait_for(Option::is_some)).await;
        Ok(catalog)
    }

    /// Whether another cluster is seen to run on that index area. It may take some seconds.
    pub async fn sees_a_cluster_on(&self, area: Store) -> Result<bool, CatalogError> {
        cluster::runs_elsewhere(&self.node, area).await
    }

    /// Returns once this index is no [trial](Snapshot::is_trial).
    pub async fn end_of_trial(&self) {
        drop(self.changes().wait_for(|snapshot| !snapshot.is_trial()).await);
    }

    /// No I/O, and so possibly stale. It holds every commit that `commit` returned on this node.
    pub fn latest(&self) -> Arc<Snapshot> {
        self.node.replica.view().state.snapshot.clone()
    }

    /// Holds every commit that was acknowledged, on any node, before this call. Needs no leader.
    pub async fn confirmed(&self) -> Result<Arc<Snapshot>, CatalogError> {
        let known = self.latest().seq();
        let snapshot = self.confirmed_view().await?.state.snapshot.clone();
        debug_assert!(snapshot.seq() >= known, "a confirmed snapshot lacks a commit that this node had seen");
        Ok(snapshot)
    }

    /// A node that knows that it lacks the store gives up soon, so that its client can ask another, or later. The read
    /// goes on, and shows when the store is back.
    async fn confirmed_view(&self) -> Result<Arc<View>, CatalogError> {
        let confirming = self.node.replica.confirm();
        let cause = if self.node.lacks_store.load(Relaxed) {
            "this node cannot reach the store, but others can"
        } else if self.node.replica.is_unreachable.load(Relaxed) {
            "the store still does not answer"
        } else {
            return confirming.await;
        };
        timeout(CUT_OFF_READ_LIMIT, confirming).await.map_err(|_| CatalogError::Unavailable(cause.into()))?
    }

    /// The source is no older than this. `None` if this node has never confirmed a snapshot from before it.
    pub fn added_within(&self, source: spoor_model::SourceId) -> Option<Duration> {
        self.node.replica.added_after(source).map(|asked| asked.elapsed())
    }

    /// Follows [`Self::latest`].
    pub fn changes(&self) -> watch::Receiver<Arc<Snapshot>> {
        self.node.replica.snapshots.subscribe()
    }

    /// The segments and hidden files as of `seq`, which any node may have handed out; sources and
    /// registers are as they are now. `None` once the collector has moved past it.
    pub async fn at(&self, seq: Seq) -> Result<Option<Arc<Snapshot>>, CatalogError> {
        let latest = self.latest();
        let now = if latest.seq() < seq { self.confirmed().await? } else { latest };
        Ok(if now.seq() == seq { Some(now) } else { now.rewind(seq).map(Arc::new) })
    }

    /// Costs no round trip. It lapses if the leader hears nothing of this node for `Config::pin_lease`.
    pub fn pin(&self, snapshot: &Snapshot) -> Pin {
        self.node.pins.add(snapshot.seq())
    }

    /// No node uses a snapshot before this, so it is a safe `Command::Forget { through }`.
    /// `None` while the leader is out of reach, or too new to know.
    pub async fn oldest_pin(&self) -> Option<Seq> {
        self.node.oldest_pin().await
    }

    /// Takes effect at most once, however often it has to be sent. On success and on refusal alike,
    /// [`Self::latest`] has caught up with the answer.
    pub async fn commit(&self, command: Command) -> Result<Committed, CommitError> {
        match self.rider.as_deref().filter(|_| matches!(command, Command::Publish { .. })) {
            Some(rider) => self.node.commit(Command::Together(vec![command, rider.clone()])).await,
            None => self.node.commit(command).await,
        }
    }

    /// A handle through which files are published only together with this.
    pub fn publishing_with(&self, rider: Option<Command>) -> Self {
        Self { rider: rider.map(Arc::new), ..self.clone() }
    }

    /// The ledger as of [`Self::latest`], with no I/O.
    pub fn ledger(&self) -> Ledger {
        Ledger::new(self.node.replica.clone(), self.node.replica.view())
    }

    /// The ledger as of [`Self::confirmed`].
    pub async fn confirmed_ledger(&self) -> Result<Ledger, CatalogError> {
        Ok(Ledger::new(self.node.replica.clone(), self.confirmed_view().await?))
    }

    /// The latest cluster format that this node knows.
    pub fn latest_format(&self) -> u16 {
        self.node.config.latest_format
    }

    pub fn me(&self) -> &Member {
        &self.node.me
    }

    /// In order of address. While there is no leader, the last list known.
    pub fn members(&self) -> Arc<[Member]> {
        self.node.members()
    }

    /// The same, with a leader that is off the list because it can take no other work. It has no cores here.
    pub fn members_and_leader(&self) -> Vec<Member> {
        let (mut members, declined) = (self.members().to_vec(), self.declined());
        let is_unable =
            |node: &NodeAddress| declined.iter().any(|it| it.node == *node && it.is_of_every_duty());
        if let Some(leader) = self.leader().filter(is_unable)
            && let Err(at) = members.binary_search_by(|it| it.address.cmp(&leader))
        {
            members.insert(at, Member::new(leader, 0));
        }
        members
    }

    /// The format in force, which every node knows: the fifth or a later one. Nothing may be stored or sent in a later one.
    pub fn format(&self) -> u16 {
        self.node.replica.view().head.format
    }

    /// What each node runs that the leader has heard of lately. Empty while there is no leader.
    pub async fn releases(&self) -> std::collections::BTreeMap<NodeAddress, crate::Release> {
        self.node.releases().await.unwrap_or_default()
    }

    /// Returns once the cluster has started a format that this node does not know, or has [left it behind](CatalogError::LeftBehind).
    /// It can then only stop.
    pub async fn outdated(&self) -> CatalogError {
        let mut refusals = self.node.replica.outdated.subscribe();
        let refusal = refusals.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        refusal.expect("the sender is ours")
    }

    /// Nodes that stopped answering the leader without leaving, and for how long. Empty while there is no leader.
    pub async fn silent_nodes(&self) -> Vec<(NodeAddress, Duration)> {
        self.node.silent_nodes().await.unwrap_or_default()
    }

    /// Follows [`Self::members`], and wakes whenever else a duty may have another owner.
    pub fn member_changes(&self) -> watch::Receiver<Arc<[Member]>> {
        self.node.members.subscribe()
    }

    /// Whether this node has ever heard of another.
    pub fn has_peers(&self) -> bool {
        self.node.has_peers()
    }

    /// The node that the newest head known names. It may be dead.
    pub fn leader(&self) -> Option<NodeAddress> {
        self.node.replica.leaders.borrow().clone()
    }

    /// Follows [`Self::leader`].
    pub fn leader_changes(&self) -> watch::Receiver<Option<NodeAddress>> {
        self.node.replica.leaders.subscribe()
    }

    /// Follows the leader, or its likely successor while it has been silent for a second and not yet been replaced.
    /// Nodes may differ on it, so this saves time and guarantees nothing.
    pub fn acting_leaders(&self) -> watch::Receiver<Option<NodeAddress>> {
        self.node.acting_leaders.subscribe()
    }

    pub fn is_leader(&self) -> bool {
        self.node.leadership().holder.is_some_and(|holder| holder.incarnation == self.node.incarnation)
    }

    /// Whether this node leads a large cluster, and so should take no other work.
    pub fn only_leads(&self) -> bool {
        self.node.cores_for_work() == 0
    }

    /// False while this node is off the member list because it cannot use the index as others can.
    pub fn can_use_store(&self) -> bool {
        self.node.store_inability().is_none()
    }

    /// For a call that no other node could answer. It goes round a broken link, and fails when it should be sent anew.
    pub async fn call_member<Q: Serialize, R: DeserializeOwned>(
        &self,
        to: &NodeAddress,
        service: &'static str,
        request: &Q,
    ) -> Result<R, NetError> {
        self.node.call_member(to, service, request).await
    }

    /// Bytes of a batch of alerts, as another node reads them. It never returns if none can, or before format 6.
    pub async fn read_through_peers(
        &self,
        batch: spoor_model::ObjectId,
        range: std::ops::Range<u64>,
    ) -> bytes::Bytes {
        match self.format() {
            crate::SIXTH.. => self.node.read_through_peers(batch, range).await,
            _ => std::future::pending().await,
        }
    }

    /// Whether [`Self::call_member`] has found no way there for 30 s.
    pub fn cannot_call(&self, member: &NodeAddress) -> bool {
        self.node.ways.borrow().get(member).is_some_and(|way| way.is_lost())
    }

    /// To be called several times a second. While its link stays far slower than those of the others, a node gives up
    /// its duties and the lead.
    pub fn observe_link(&self, looks: LinkLooks) {
        self.node.observe_link(looks);
    }

    /// Whether this node should leave its work to others for that reason.
    pub fn has_slow_link(&self) -> bool {
        self.node.has_slow_link()
    }

    /// The other nodes that have missed so many heartbeats. Only the leader knows of any.
    pub fn unheard_nodes(&self, heartbeats: u32) -> std::collections::BTreeSet<NodeAddress> {
        let Some(leader) = self.node.leader() else { return Default::default() };
        let roster = leader.roster.lock();
        roster
            .unheard(heartbeats, tokio::time::Instant::now())
            .filter(|node| **node != self.me().address)
            .cloned()
            .collect()
    }

    /// In a large cluster, the node that this one should ask for what the leader tells everyone.
    pub fn relay(&self) -> Option<NodeAddress> {
        self.node.relay()
    }

    /// The member that should run a duty that one node is enough for. A node that has just started knows
    /// of none, or a thousand that start together would each take on every duty.
    pub fn owner(&self, duty: &str) -> Option<NodeAddress> {
        self.node.owner(duty)
    }

    /// Whether this node should run the duty. For a moment two nodes may think so, or none, so this
    /// saves work and guarantees nothing.
    pub fn owns(&self, duty: &str) -> bool {
        self.owner(duty).is_some_and(|owner| owner == self.me().address)
    }

    /// Waits while no leader has answered for long. The node's duties may then have moved without its knowing.
    pub async fn until_in_touch(&self) {
        self.node.until_in_touch().await;
    }

    /// Once a duty has failed for 20 s, this node declines it for five minutes, and another tries.
    pub fn duty_failed(&self, duty: &str, cause: &str) {
        self.node.duty_failed(duty, cause);
    }

    /// Does one round of a duty, and logs its failure. Once rounds have failed for 20 s, this node declines the duty.
    pub async fn do_round<T, E: std::fmt::Display>(
        &self,
        duty: &str,
        round: impl Future<Output = Result<T, E>>,
    ) -> Option<T> {
        let outcome = round.await.map_err(|error| format!("{error:#}"));
        if let Err(error) = &outcome {
            tracing::warn!(duty, error, "a duty failed, and will be tried again");
        }
        self.node.round_ended(duty, outcome.as_ref().err().cloned());
        outcome.ok()
    }

    /// For a duty that has already been stuck for that long.
    pub fn duty_stalled(&self, duty: &str, cause: &str) {
        self.node.duty_stalled(duty, cause);
    }

    pub fn duty_worked(&self, duty: &str) {
        self.node.duty_worked(duty);
    }

    /// Awaits a step of a duty that should take seconds. While it takes far longer, the duty counts as failing.
    pub async fn attend<T>(&self, duty: &str, step: impl Future<Output = T>) -> T {
        self.node.attend(duty, step).await
    }

    /// Ends once a step of a few requests that began with it is stuck: after 20 s, if the leader's writes show that
    /// the store is far quicker for others.
    pub async fn until_overdue(&self) {
        self.node.until_overdue().await;
    }

    /// Runs a loop until it returns. One that panics is started again, and declined if it is a duty.
    pub async fn keep_running<F: Future<Output = ()> + Send>(&self, name: &str, run: impl FnMut() -> F) {
        self.node.keep_running(name, run).await;
    }

    /// What has lately kept failing, or panicked, on any node.
    pub fn declined(&self) -> Arc<[Declined]> {
        self.node.declined.lock().clone()
    }

    /// Leaves the member list and hands on the leadership, if there is anyone to take it. The node can
    /// still read, pin and commit while it drains.
    pub async fn leave(&self) {
        self.node.report_leaving(self.latest().seq()).await;
        if self.members().iter().any(|member| member.address != self.me().address) {
            self.resign().await;
        }
    }

    /// Gives up the leadership, so that the next node need not wait, and stops.
    pub async fn shut_down(&self) {
        self.node.report_leaving(Seq::MAX).await;
        self.resign().await;
        self.abort();
    }

    /// Stops every task at once, as a crash would.
    pub fn abort(&self) {
        self.node.stop.cancel();
    }

    async fn resign(&self) {
        if let Some(leader) = self.node.leader() {
            leader.resign();
            self.node.pause(leader.epoch, RESIGNATION_LIMIT).await;
        }
    }
}
