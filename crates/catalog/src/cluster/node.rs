//! What a node's catalog tasks share.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use spoor_model::{Environment, Seq};
use spoor_net::{NodeAddress, Services, Transport, call, serve};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::Member;
use super::failures::{Declined, Failures};
use super::leader::Leader;
use super::members::relay_of;
use super::pins::Pins;
use super::roster::{HEARTBEAT_INTERVAL, Report};
use super::slow_link::{Link, LinkLooks};
use super::ways::Way;
use crate::Config;
use crate::log::Leadership;
use crate::replica::Replica;

pub const HEARTBEAT_OVERDUE: Duration = HEARTBEAT_INTERVAL.saturating_add(Duration::from_millis(250));

/// Far longer than an election takes.
pub(super) const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(10);

const SLOW_LINK: &str = "its link is far slower than those of the others";

/// A call that one node makes of another. A node that cannot answer says `None`.
pub trait Question: Serialize + DeserializeOwned + Send + Sync + 'static {
    const SERVICE: &'static str;
    type Answer: Serialize + DeserializeOwned + Send;

    fn answer(self, node: Arc<Node>) -> impl Future<Output = Option<Self::Answer>> + Send;
}

/// What the last heartbeat to the leader of `epoch` showed.
#[derive(Clone, Copy, Debug)]
pub struct Contact {
    pub epoch: u64,
    pub at: Instant,
    /// False if a relay answered for the leader.
    pub direct: bool,
    pub roster_version: u64,
    /// Whether the members came with their zones.
    pub is_zoned: bool,
    pub leader_seq: Seq,
    pub leader_write: u64,
    pub store_trouble: bool,
}

pub struct Node {
    pub me: Member,
    pub incarnation: u64,
    pub environment: Environment,
    pub config: Config,
    pub transport: Arc<dyn Transport>,
    pub replica: Arc<Replica>,
    pub members: watch::Sender<Arc<[Member]>>,
    /// Until a leader has given the list, it holds only this node.
    pub knows_members: AtomicBool,
    /// Other nodes' reports, for this one's next heartbeat.
    pub to_pass_on: Mutex<Vec<Report>>,
    pub reports_made: AtomicU64,
    pub pins: Pins,
    pub contact: watch::Sender<Option<Contact>>,
    pub leading: Mutex<Option<Arc<Leader>>>,
    pub acting_leaders: watch::Sender<Option<NodeAddress>>,
    pub beat_now: Notify,
    pub stop: CancellationToken,
    /// Whether this node cannot read the store, and whether it cannot write there, while others can.
    pub lacks_store: AtomicBool,
    pub cannot_write: AtomicBool,
    pub cannot_be_called: AtomicBool,
    /// A member that has none here is called directly.
    pub ways: watch::Sender<BTreeMap<NodeAddress, Way>>,
    /// Whether the last look at the store worked, be it down for this node or for all.
    pub reached_store: AtomicBool,
    pub failures: Mutex<Failures>,
    /// Of all members. It changes before `members` wakes its readers.
    pub declined: Mutex<Arc<[Declined]>>,
    link: Mutex<Link>,
    has_peers: AtomicBool,
    leaving: AtomicBool,
}

impl Node {
    pub fn new(
        replica: Arc<Replica>,
        transport: Arc<dyn Transport>,
        me: Member,
        environment: Environment,
        config: Config,
    ) -> Arc<Self> {
        let acting_leaders = watch::Sender::new(replica.leaders.borrow().clone());
        Arc::new(Self {
            members: watch::Sender::new([me.clone()].into()),
            me,
            incarnation: environment.random(),
            environment,
            config,
            transport,
            replica,
            knows_members: false.into(),
            to_pass_on: Mutex::default(),
            reports_made: 0.into(),
            pins: Pins::default(),
            contact: watch::Sender::new(None),
            leading: Mutex::default(),
            acting_leaders,
            beat_now: Notify::new(),
            stop: CancellationToken::new(),
            lacks_store: false.into(),
            cannot_write: false.into(),
            cannot_be_called: false.into(),
            ways: Default::default(),
            reached_store: true.into(),
            failures: Mutex::default(),
            declined: Mutex::new([].into()),
            link: Mutex::default(),
            has_peers: false.into(),
            leaving: false.into(),
        })
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(task));
    }

    pub(super) fn run_loop<F>(self: &Arc<Self>, name: &'static str, run: fn(Arc<Self>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let node = self.clone();
        self.spawn(async move { node.keep_running(name, || run(node.clone())).await });
    }

    pub fn admit(&self) {
        self.replica.admit();
        self.beat_now.notify_one();
    }

    /// What keeps this node from the work that others can do.
    pub fn inability(&self) -> Option<&'static str> {
        let causes = [
            (
                self.cannot_be_called.load(Relaxed),
                "other nodes cannot call it at the address that it advertises",
            ),
            (self.ways.borrow().values().any(Way::is_lost_by_own_fault), "it cannot call other nodes"),
            (self.has_slow_link(), SLOW_LINK),
        ];
        self.store_inability().or(causes.into_iter().find_map(|(holds, cause)| holds.then_some(cause)))
    }

    pub fn store_inability(&self) -> Option<&'static str> {
        let causes = [
            (self.replica.is_displaced(), "the index holds another catalog or history; restart the node"),
            (self.lacks_store.load(Relaxed), "it cannot read the index"),
            (self.cannot_write.load(Relaxed), "it cannot write to the index"),
        ];
        causes.into_iter().find_map(|(holds, cause)| holds.then_some(cause))
    }

    pub fn observe_link(&self, looks: LinkLooks) {
        let looks = if self.has_slow_link() || self.may_be_spared() { looks } else { LinkLooks::Sound };
        if self.link.lock().observe(looks, Instant::now()) {
            self.beat_now.notify_one();
        }
        if let Some(leader) = self.leader().filter(|leader| !leader.resign.is_cancelled())
            && self.has_slow_link()
            && leader.roster.lock().has_successor_for(&self.me.address, Instant::now())
        {
            tracing::warn!("this node's link is slow, so it hands on the leadership");
            leader.resign();
        }
    }

    /// An overloaded node looks slow too, and each that steps back adds to the load of the others. So only a third may.
    fn may_be_spared(&self) -> bool {
        let slow = self.declined.lock().iter().filter(|it| it.cause == SLOW_LINK).count();
        slow * 2 < self.members().len()
    }

    /// A slow node is better than none.
    pub fn has_slow_link(&self) -> bool {
        self.link.lock().is_slow() && self.members().iter().any(|member| member.address != self.me.address)
    }

    pub(super) fn offer<Q: Question>(self: &Arc<Self>, services: &Services) {
        let node = Arc::downgrade(self);
        let handler = move |question: Q| {
            let node = Weak::upgrade(&node);
            async move {
                let node = node.filter(|node| !node.stop.is_cancelled());
                OptionFuture::from(node.map(|node| question.answer(node))).await.flatten()
            }
        };
        services.register(Q::SERVICE, serve(handler));
    }

    /// `Err` if the node cannot be reached. It waits for a silent one for ever.
    pub async fn ask<Q: Question>(
        self: &Arc<Self>,
        address: &NodeAddress,
        question: Q,
    ) -> Result<Option<Q::Answer>, spoor_net::NetError> {
        if *address == self.me.address {
            return Ok(question.answer(self.clone()).await);
        }
        call(&*self.transport, address, Q::SERVICE, &question).await
    }

    /// Gives up when the limit passes or the leader changes.
    pub async fn ask_leader<Q: Question>(
        self: &Arc<Self>,
        question: Q,
        limit: Duration,
    ) -> Option<Q::Answer> {
        let Leadership { epoch, holder } = self.leadership();
        let holder = holder.filter(|_| self.replica.is_admitted())?;
        tokio::select! {
            biased;
            answer = self.ask(&holder.address, question) => answer.ok().flatten(),
            () = self.pause(epoch, limit) => None,
        }
    }

    /// Sleeps, but not past the end of this epoch.
    pub async fn pause(&self, epoch: u64, limit: Duration) {
        let _ = tokio::time::timeout(limit, self.epoch_ends(epoch)).await;
    }

    pub async fn epoch_ends(&self, epoch: u64) {
        self.replica.wait_for(|view| view.head.leadership.epoch != epoch).await;
    }

    pub fn leadership(&self) -> Leadership {
        self.replica.view().head.leadership.clone()
    }

    pub fn leader(&self) -> Option<Arc<Leader>> {
        self.leading.lock().clone()
    }

    pub fn members(&self) -> Arc<[Member]> {
        self.members.borrow().clone()
    }

    /// The node that stands between this one and the leader, if there is one.
    pub fn relay(&self) -> Option<NodeAddress> {
        let leader = self.replica.leaders.borrow().clone()?;
        relay_of(&self.members(), &leader, &self.me.address).cloned()
    }

    /// The last heartbeat's answer, unless the next is overdue.
    pub fn fresh_contact(&self, epoch: u64) -> Option<Contact> {
        self.contact.borrow().filter(|it| it.epoch == epoch && it.at.elapsed() < HEARTBEAT_OVERDUE)
    }

    pub async fn until_in_touch(&self) {
        let is_recent = |it: &Option<Contact>| it.is_some_and(|it| it.at.elapsed() < OUT_OF_TOUCH_AFTER);
        let _ = self.contact.subscribe().wait_for(is_recent).await;
    }

    pub fn has_peers(&self) -> bool {
        self.has_peers.load(Relaxed)
    }

    pub fn note_peer(&self, address: &NodeAddress) {
        if *address != self.me.address {
            self.has_peers.store(true, Relaxed);
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving.load(Relaxed)
    }

    pub fn begin_leaving(&self) {
        self.leaving.store(true, Relaxed);
    }

    /// A random part of `span`, to keep nodes out of step.
    pub fn jitter(&self, span: Duration) -> Duration {
        span * (self.environment.random() % 1_024) as u32 / 1_024
    }
}
