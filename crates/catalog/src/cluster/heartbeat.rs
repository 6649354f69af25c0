//! Each node reports itself and its pins to the leader, and learns how the member list has changed.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::Seq;
use tokio::time::{Instant, sleep, timeout};

use super::node::{Contact, Node, Question};
use super::roster::{News, Report};

pub const INTERVAL: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const TIME_LIMIT: Duration = Duration::from_secs(2);
const STORE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const STORE_CHECK_LIMIT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub struct Heartbeat {
    report: Report,
    epoch: u64,
    /// Of this epoch's roster.
    roster_version: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Reply {
    news: News,
    seq: Seq,
    store_trouble: bool,
}

impl Question for Heartbeat {
    const SERVICE: &'static str = "catalog.heartbeat";
    type Answer = Reply;

    async fn answer(self, node: Arc<Node>) -> Option<Reply> {
        node.note_peer(&self.report.member.address);
        let leader = node.leader().filter(|leader| leader.epoch == self.epoch)?;
        let mut roster = leader.roster.lock();
        roster.hear(self.report, Instant::now());
        let news = roster.news_since(self.roster_version);
        Some(Reply { news, seq: node.replica.view().head.seq, store_trouble: leader.has_store_trouble() })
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

impl Node {
    pub async fn oldest_pin(self: &Arc<Self>) -> Option<Seq> {
        self.ask_leader(OldestPin, TIME_LIMIT).await
    }

    /// Tells the leader at once that this node is leaving, and the oldest snapshot that it may still use.
    pub async fn report_leaving(self: &Arc<Self>, floor: Seq) {
        self.begin_leaving();
        self.ask_leader(self.heartbeat(floor, None), INTERVAL).await;
        self.beat_now.notify_one();
    }

    fn heartbeat(&self, floor: Seq, roster: Option<(u64, u64)>) -> Heartbeat {
        let floor = self.pins.oldest().map_or(floor, |pinned| pinned.min(floor));
        let report = Report {
            member: self.me.clone(),
            listed: !self.is_leaving() && !self.lacks_store.load(Relaxed),
            floor,
        };
        let epoch = self.office().epoch;
        let roster_version = roster.filter(|(of, _)| *of == epoch).map(|(_, version)| version);
        Heartbeat { report, epoch, roster_version }
    }
}

pub async fn run(node: Arc<Node>) {
    let (mut roster, mut leader_seq) = (None, 0);
    // Lags by one beat, to cover a snapshot between being taken and being pinned.
    let mut floor = node.replica.view().head.seq;
    loop {
        let seq = node.replica.view().head.seq;
        if seq < leader_seq {
            // The feed has failed to bring what the leader had a whole beat ago.
            node.replica.confirm_in_background();
        }
        let heartbeat = node.heartbeat(std::mem::replace(&mut floor, seq), roster);
        let epoch = heartbeat.epoch;
        let mut pause = RETRY_PAUSE;
        if let Some(Reply { news, seq, store_trouble }) = node.ask_leader(heartbeat, TIME_LIMIT).await {
            (roster, leader_seq, pause) = (Some((epoch, news.version)), seq, INTERVAL);
            let known = node.members();
            if let Some(members) = news.applied_to(&known).filter(|members| **members != *known) {
                members.iter().for_each(|member| node.note_peer(&member.address));
                node.members.send_replace(members.into());
            }
            node.contact.send_replace(Some(Contact { epoch, at: Instant::now(), store_trouble }));
        }
        tokio::select! {
            biased;
            () = node.beat_now.notified() => {}
            () = node.pause(epoch, pause - node.jitter(pause / 10)) => {}
        }
    }
}

/// A node that reaches its peers but not the store must leave the member list, or its duties would stall.
pub async fn watch_store(node: Arc<Node>) {
    loop {
        sleep(STORE_CHECK_INTERVAL - node.jitter(STORE_CHECK_INTERVAL / 2)).await;
        let before = node.replica.view().head.write;
        let reached = matches!(timeout(STORE_CHECK_LIMIT, node.replica.confirm()).await, Ok(Ok(_)));
        // If the leader's writes have stopped too, the store is down for all and the list should stay.
        let others_reach_it = node.replica.view().head.write > before + 1;
        node.lacks_store.store(!reached && others_reach_it, Relaxed);
    }
}
