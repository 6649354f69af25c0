//! A node that reaches its peers but cannot use the store must leave the member list and give up the lead, or its
//! duties and everyone's commits would stall.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::node::Node;

const READ_INTERVAL: Duration = Duration::from_secs(5);
const READ_LIMIT: Duration = Duration::from_secs(5);
const ROUNDS_PER_LEDGER_READ: u64 = 4;
/// A write costs as much as twelve reads.
const WRITE_INTERVAL: Duration = Duration::from_secs(30);
const WRITE_LIMIT: Duration = Duration::from_secs(12);
/// Of the leader's, if the store is as slow for it: one that was under way, and the next.
const WRITES_DURING_A_REQUEST_MAX: u64 = 2;

pub async fn run(node: Arc<Node>) {
    tokio::join!(watch_reads(&node), watch_writes(&node));
}

async fn watch_reads(node: &Node) {
    for round in 0u64.. {
        sleep(READ_INTERVAL - node.jitter(READ_INTERVAL / 2)).await;
        let mut before = newest_write(node);
        // Every commit may wait for the leader's reads of the ledger.
        let is_urgent = node.leader().is_some() || !node.reached_store.load(Relaxed);
        let ledger_too = node.has_peers() && (is_urgent || round.is_multiple_of(ROUNDS_PER_LEDGER_READ));
        let mut reached = in_time(node, before, read_head(node)).await.unwrap_or(false);
        if reached && ledger_too {
            // Each request is timed alone, or two slow ones would lose against two of the leader's as slow writes.
            before = newest_write(node);
            reached = in_time(node, before, read_ledger(node)).await.is_some();
        }
        node.reached_store.store(reached, Relaxed);
        judge(node, &node.lacks_store, reached, before);
    }
}

/// A read is late only once the leader's writes show that the store is quicker for others.
async fn in_time<T>(node: &Node, write_before: u64, read: impl Future<Output = T>) -> Option<T> {
    let late = async {
        sleep(READ_LIMIT).await;
        node.reached_store.store(false, Relaxed);
        while !is_outpaced(node, write_before) {
            sleep(READ_LIMIT / 5).await;
        }
    };
    tokio::select! {
        biased;
        outcome = timeout(node.config.read_timeout, read) => outcome.ok(),
        () = late => None,
    }
}

async fn read_head(node: &Node) -> bool {
    match node.leader() {
        // It has nothing to catch up on, and a confirmation would queue behind those that watch its slow writes.
        Some(_) => node.replica.bucket.head_unless(&node.replica.view().etag).await.is_ok(),
        None => node.replica.confirm().await.is_ok(),
    }
}

async fn read_ledger(node: &Node) {
    if let Some(run) = node.replica.view().head.layout.runs.last() {
        while node.replica.bucket.holds(run.name).await.is_none() {
            sleep(READ_LIMIT / 5).await;
        }
    }
}

async fn watch_writes(node: &Node) {
    loop {
        let interval = if node.cannot_write.load(Relaxed) { READ_INTERVAL } else { WRITE_INTERVAL };
        sleep(interval - node.jitter(interval / 4)).await;
        if node.has_peers() {
            let before = newest_write(node);
            let reached = timeout(WRITE_LIMIT, node.replica.bucket.prove_writable()).await.is_ok();
            judge(node, &node.cannot_write, reached, before);
        }
    }
}

/// A node that cannot read may be unable to follow the feed, so the leader's word counts too.
pub(super) fn newest_write(node: &Node) -> u64 {
    let told = node.contact.borrow().map_or(0, |contact| contact.leader_write);
    told.max(node.replica.view().head.write)
}

fn is_outpaced(node: &Node, write_before: u64) -> bool {
    newest_write(node) > write_before + WRITES_DURING_A_REQUEST_MAX
}

fn judge(node: &Node, is_unable: &AtomicBool, reached: bool, write_before: u64) {
    if reached {
        return is_unable.store(false, Relaxed);
    }
    // If the leader's writes have stopped too, the store is down for all and the list should stay as it is.
    if is_outpaced(node, write_before) {
        is_unable.store(true, Relaxed);
        if let Some(leader) = node.leader()
            && node.members().iter().any(|member| member.address != node.me.address)
        {
            tracing::warn!("this node cannot use the store, and hands on the leadership");
            leader.resign();
        }
    }
}

/// Wakes those who hold duties, which a displaced node owns none of.
pub async fn follow_displacement(node: Arc<Node>) {
    let mut displaced = node.replica.displaced.subscribe();
    while displaced.changed().await.is_ok() {
        if *displaced.borrow_and_update() {
            tracing::error!("{}", crate::CatalogError::Displaced);
        } else {
            tracing::info!("this node's catalog is back in the store");
        }
        node.members.send_modify(|_| {});
    }
}
