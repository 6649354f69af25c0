//! Each node reports itself and its pins to the leader, and learns how the member list has changed.
//!
//! In a large cluster most beats go to the node's relay, which passes them on with its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::Seq;
use spoor_net::NodeAddress;
use tokio::time::{Instant, sleep, timeout};

use super::members::{Member, is_large};
use super::node::{Contact, Node, Question};
use super::roster::{HEARTBEAT_INTERVAL, MemberChanges, Report};
use super::zones::Zones;
use crate::{Declined, Release, SIXTH};

pub const LOOP: &str = "heartbeats";
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const TIME_LIMIT: Duration = Duration::from_secs(2);
/// A node that reaches its relay but not the leader can commit nothing, and must leave the member list.
const DIRECT_BEAT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender's, and those that it passes on.
    reports: Vec<Report>,
    epoch: u64,
    /// Of this epoch's roster.
    roster_version: Option<u64>,
    /// It goes, or came, as a [`ZonedHeartbeat`].
    #[serde(skip)]
    is_zoned: bool,
}

/// With the zones of its reports. Since format 6.
#[derive(Serialize, Deserialize)]
pub struct ZonedHeartbeat(Heartbeat, Zones);

#[derive(Serialize, Deserialize)]
pub struct Reply {
    news: MemberChanges,
    seq: Seq,
    write: u64,
    store_trouble: bool,
    #[serde(skip)]
    is_zoned: bool,
}

impl Question for ZonedHeartbeat {
    const SERVICE: &'static str = "catalog.heartbeat.6";
    type Answer = (Reply, Zones);

    async fn answer(self, node: Arc<Node>) -> Option<Self::Answer> {
        let Self(mut heartbeat, zones) = self;
        for Report { member, .. } in &mut heartbeat.reports {
            *member = zones.member(member.address.clone(), member.cores);
        }
        let mut reply = Heartbeat { is_zoned: true, ..heartbeat }.answer(node).await?;
        let zones = std::mem::take(&mut reply.news.zones);
        Some((reply, zones))
    }
}

impl Question for Heartbeat {
    const SERVICE: &'static str = "catalog.heartbeat";
    type Answer = Reply;

    async fn answer(self, node: Arc<Node>) -> Option<Reply> {
        self.reports.iter().for_each(|report| node.note_peer(&report.member.address));
        let Some(leader) = node.leader().filter(|leader| leader.epoch == self.epoch) else {
            return self.relay(&node);
        };
        let mut roster = leader.roster.lock();
        self.reports.into_iter().for_each(|report| roster.hear(report, Instant::now()));
        let news = roster.news_since(self.roster_version);
        let head = &node.replica.view().head;
        let (store_trouble, is_zoned) = (leader.has_store_trouble(), self.is_zoned);
        Some(Reply { news, seq: head.seq, write: head.write, store_trouble, is_zoned })
    }
}

impl Heartbeat {
    /// Only first-hand news is passed on, or two nodes could assure each other that a dead leader lives.
    fn relay(self, node: &Node) -> Option<Reply> {
        // The head still names a leader that has given up, and its answer would pass for first-hand.
        let is_named = node.leadership().holder.is_some_and(|holder| holder.address == node.me.address);
        let contact = node.fresh_contact(self.epoch).filter(|contact| contact.direct && !is_named)?;
        if self.is_zoned && !contact.is_zoned {
            return None;
        }
        node.to_pass_on.lock().extend(self.reports);
        let news = match self.roster_version {
            Some(known) if known >= contact.roster_version => MemberChanges::none(known),
            _ => MemberChanges::whole(contact.roster_version, &node.members(), &node.declined.lock()),
        };
        Some(Reply {
            news,
            seq: contact.leader_seq,
            write: contact.leader_write,
            store_trouble: contact.store_trouble,
            is_zoned: self.is_zoned,
        })
    }

    /// To that relay, or else to the leader.
    async fn send(self, node: &Arc<Node>, relay: Option<&NodeAddress>, limit: Duration) -> Option<Reply> {
        async fn ask<Q: Question>(
            node: &Arc<Node>,
            relay: Option<&NodeAddress>,
            question: Q,
            limit: Duration,
        ) -> Option<Q::Answer> {
            match relay {
                Some(relay) => timeout(limit, node.ask(relay, question)).await.ok()?.ok()?,
                None => node.ask_leader(question, limit).await,
            }
        }
        if !self.is_zoned {
            return ask(node, relay, self, limit).await;
        }
        let zones = Zones::of(self.reports.iter().map(|report| &report.member));
        let (mut reply, zones) = ask(node, relay, ZonedHeartbeat(self, zones), limit).await?;
        (reply.news.zones, reply.is_zoned) = (zones, true);
        Some(reply)
    }
}

#[derive(Serialize, Deserialize)]
pub struct OldestPin;

impl Question for OldestPin {
    const SERVICE: &'static str = "catalog.oldest-pin";
    type Answer = Seq;

    async fn answer(self, node: Arc<Node>) -> Option<Seq> {
        node.leader()?.roster.lock().oldest_pin(Instant::now())
    }
}

#[derive(Serialize, Deserialize)]
pub struct SilentNodes;

impl Question for SilentNodes {
    const SERVICE: &'static str = "catalog.silent-nodes";
    type Answer = Vec<(NodeAddress, Duration)>;

    async fn answer(self, node: Arc<Node>) -> Option<Self::Answer> {
        Some(node.leader()?.roster.lock().silent(Instant::now()))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Releases;

impl Question for Releases {
    const SERVICE: &'static str = "catalog.releases";
    type Answer = BTreeMap<NodeAddress, Release>;

    async fn answer(self, node: Arc<Node>) -> Option<Self::Answer> {
        Some(node.leader()?.roster.lock().releases())
    }
}

impl Node {
    pub async fn releases(self: &Arc<Self>) -> Option<BTreeMap<NodeAddress, Release>> {
        self.ask_leader(Releases, TIME_LIMIT).await
    }

    pub async fn silent_nodes(self: &Arc<Self>) -> Option<Vec<(NodeAddress, Duration)>> {
        self.ask_leader(SilentNodes, TIME_LIMIT).await
    }

    pub async fn oldest_pin(self: &Arc<Self>) -> Option<Seq> {
        self.ask_leader(OldestPin, TIME_LIMIT).await
    }

    /// Tells the leader at once that this node is leaving, and the oldest snapshot that it may still use.
    pub async fn report_leaving(self: &Arc<Self>, floor: Seq) {
        self.begin_leaving();
        self.heartbeat(floor).send(self, None, HEARTBEAT_INTERVAL).await;
        self.beat_now.notify_one();
    }

    fn heartbeat(&self, floor: Seq) -> Heartbeat {
        let mut reports = std::mem::take(&mut *self.to_pass_on.lock());
        let is_zoned = self.replica.view().head.format >= SIXTH;
        let zone = self.me.zone.clone().filter(|_| is_zoned);
        reports.push(Report {
            member: Member { zone, ..Member::new(&self.me.address, self.cores_for_work()) },
            listed: !self.is_leaving() && self.inability().is_none(),
            declined: self.own_declines(),
            floor: self.pins.oldest().map_or(floor, |pinned| pinned.min(floor)),
            incarnation: self.incarnation,
            number: self.reports_made.fetch_add(1, Relaxed),
            release: Release::knowing(self.config.latest_format),
        });
        let epoch = self.leadership().epoch;
        // When the format rises, it asks for the whole list again. It may have heard of a change without the zone.
        let contact = self.contact.borrow().filter(|it| it.epoch == epoch && it.is_zoned == is_zoned);
        Heartbeat { reports, epoch, roster_version: contact.map(|contact| contact.roster_version), is_zoned }
    }

    /// A leader that is busy with a scan is slow for everyone, and a large cluster does not miss its cores.
    pub fn cores_for_work(&self) -> u32 {
        if self.leader().is_some() && is_large(&self.members()) { 0 } else { self.me.cores }
    }

    fn hear(&self, Reply { mut news, seq, write, store_trouble, is_zoned }: Reply, epoch: u64, direct: bool) {
        let (roster_version, known) = (news.version, self.members());
        let declined = news.declined.take().filter(|declined| **declined != **self.declined.lock());
        let duties_moved = declined.map(|declined| *self.declined.lock() = declined.into()).is_some();
        let changed = news.applied_to(&known).filter(|members| **members != *known);
        let first = !self.knows_members.load(Relaxed);
        if let Some(members) = changed.map(Arc::from).or((first || duties_moved).then_some(known)) {
            members.iter().for_each(|member: &Member| self.note_peer(&member.address));
            self.members.send_modify(|list| {
                *list = members;
                self.knows_members.store(true, Relaxed);
            });
        }
        let at = Instant::now();
        let contact = Contact {
            epoch,
            at,
            direct,
            roster_version,
            is_zoned,
            leader_seq: seq,
            leader_write: write,
            store_trouble,
        };
        self.contact.send_replace(Some(contact));
    }
}

pub async fn run(node: Arc<Node>) {
    // Lags by one beat, to cover a snapshot between being taken and being pinned.
    let mut floor = node.replica.view().head.seq;
    let mut relay_until = Instant::now();
    loop {
        let seq = node.replica.view().head.seq;
        if node.contact.borrow().is_some_and(|contact| seq < contact.leader_seq) {
            // The feed has failed to bring what the leader had a whole beat ago.
            node.replica.confirm_in_background();
        }
        let heartbeat = node.heartbeat(std::mem::replace(&mut floor, seq));
        let (epoch, mut pause) = (heartbeat.epoch, HEARTBEAT_INTERVAL);
        if Instant::now() < relay_until
            && let Some(relay) = node.relay()
            && let Some(reply) = heartbeat.clone().send(&node, Some(&relay), HEARTBEAT_INTERVAL).await
        {
            node.hear(reply, epoch, false);
        } else if let Some(reply) = heartbeat.send(&node, None, TIME_LIMIT).await {
            node.hear(reply, epoch, true);
            relay_until = Instant::now() + DIRECT_BEAT_INTERVAL;
        } else {
            pause = RETRY_PAUSE;
        }
        tokio::select! {
            biased;
            () = node.beat_now.notified() => {}
            () = node.pause(epoch, pause - node.jitter(pause / 10)) => {}
        }
    }
}

/// While [`run`] is down after a panic, keeps the node's pins and tells why it takes no duties.
pub async fn stand_in(node: Arc<Node>) {
    loop {
        let floor = node.replica.view().head.seq;
        sleep(TIME_LIMIT).await;
        let is_unheard = node.contact.borrow().is_none_or(|contact| contact.at.elapsed() >= TIME_LIMIT);
        if is_unheard && node.own_declines().iter().any(|declined| declined.duty == LOOP) {
            let mut heartbeat = node.heartbeat(floor);
            let own = heartbeat.reports.last_mut().expect("its own is the last");
            if std::mem::take(&mut own.listed) {
                own.declined.push(Declined::every_duty(&node.me.address, "its heartbeats fail"));
            }
            let epoch = heartbeat.epoch;
            if let Some(reply) = heartbeat.send(&node, None, TIME_LIMIT).await {
                node.hear(reply, epoch, true);
            }
        }
    }
}
