//! A node that reaches its peers but cannot use the store must leave the member list and give up the lead, or its
//! duties and everyone's commits would stall.
//!
//! A store that is down for all is no node's fault. So a node's requests are timed only in the seconds in which the
//! leader writes, and are sent anew meanwhile, since one from during an outage may hang long after it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::node::Node;

const READ_INTERVAL: Duration = Duration::from_secs(5);
const READ_LIMIT: Duration = Duration::from_secs(5);
const ROUNDS_PER_LEDGER_READ: u64 = 4;
/// A write costs as much as twelve reads.
const WRITE_INTERVAL: Duration = Duration::from_secs(30);
/// In seconds in which the leader has written. If the store is as slow for it, a request lasts two of those at most.
const WRITING_SECONDS_PER_READ: u32 = 4;
const WRITING_SECONDS_PER_WRITE: u32 = 8;
const WRITES_COUNTED_EVERY: Duration = Duration::from_secs(1);
const SENT_ANEW_EVERY: Duration = Duration::from_secs(2);

pub async fn run(node: Arc<Node>) {
    tokio::join!(watch_reads(&node), watch_writes(&node));
}

async fn watch_reads(node: &Node) {
    for round in 0u64.. {
        sleep(READ_INTERVAL - node.jitter(READ_INTERVAL / 2)).await;
        // Every commit may wait for the leader's reads of the ledger.
        let is_urgent = node.leader().is_some() || !node.reached_store.load(Relaxed);
        let ledger_too = node.has_peers() && (is_urgent || round.is_multiple_of(ROUNDS_PER_LEDGER_READ));
        let reads = async {
            keeps_pace(node, WRITING_SECONDS_PER_READ, |attempt| read_head(node, attempt)).await
                && (!ledger_too || keeps_pace(node, WRITING_SECONDS_PER_READ, |_| read_ledger(node)).await)
        };
        let note_delay = async {
            sleep(READ_LIMIT).await;
            node.reached_store.store(false, Relaxed);
            std::future::pending().await
        };
        let reached = tokio::select! {
            biased;
            reached = reads => reached,
            never = note_delay => never,
        };
        node.reached_store.store(reached && !node.replica.is_displaced(), Relaxed);
        judge(node, &node.lacks_store, reached);
    }
}

/// Whether any attempt succeeds before the leader has written in so many seconds.
async fn keeps_pace<F: Future<Output = bool>>(node: &Node, seconds: u32, attempt: impl Fn(u64) -> F) -> bool {
    let moments = stream::iter(0..).then(|number| async move {
        if number > 0 {
            sleep(SENT_ANEW_EVERY).await;
        }
        number
    });
    let attempts = moments.map(|number| timeout(node.config.read_timeout, attempt(number)));
    tokio::select! {
        biased;
        _ = attempts.buffer_unordered(usize::MAX).any(|outcome| std::future::ready(outcome == Ok(true))) => true,
        () = until_leader_has_written(node, seconds) => false,
    }
}

/// In so many seconds. A burst counts once, as does all that was written while this process was paused.
pub(super) async fn until_leader_has_written(node: &Node, mut seconds: u32) {
    while seconds > 0 {
        let before = newest_write(node);
        sleep(WRITES_COUNTED_EVERY).await;
        seconds -= u32::from(newest_write(node) > before);
    }
}

async fn read_head(node: &Node, attempt: u64) -> bool {
    if node.leader().is_none() && attempt == 0 {
        return node.replica.confirm().await.is_ok();
    }
    // A confirmation would queue behind those that hang, or that watch a leader's slow writes.
    node.replica.bucket.glance_unless(&node.replica.view().etag).await.is_ok()
}

async fn read_ledger(node: &Node) -> bool {
    let Some(run) = node.replica.view().head.layout.runs.last().copied() else { return true };
    while node.replica.bucket.holds(run.name).await.is_none() {
        sleep(READ_LIMIT / 5).await;
    }
    true
}

async fn watch_writes(node: &Node) {
    loop {
        let interval = if node.cannot_write.load(Relaxed) { READ_INTERVAL } else { WRITE_INTERVAL };
        sleep(interval - node.jitter(interval / 4)).await;
        if node.has_peers() {
            let write = |_| async {
                node.replica.bucket.prove_writable().await;
                true
            };
            judge(node, &node.cannot_write, keeps_pace(node, WRITING_SECONDS_PER_WRITE, write).await);
        }
    }
}

/// A node that cannot read may be unable to follow the feed, so the leader's word counts too.
fn newest_write(node: &Node) -> u64 {
    let told = node.contact.borrow().map_or(0, |contact| contact.leader_write);
    told.max(node.replica.view().head.write)
}

fn judge(node: &Node, is_unable: &AtomicBool, reached: bool) {
    is_unable.store(!reached, Relaxed);
    if let Some(leader) = node.leader().filter(|_| !reached)
        && node.members().iter().any(|member| member.address != node.me.address)
    {
        tracing::warn!("this node cannot use the store, and hands on the leadership");
        leader.resign();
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
