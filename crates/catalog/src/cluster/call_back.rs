//! Heartbeats show only that a node can call. One that cannot be called must leave the member list too, or all that is
//! asked of its duties would wait for ever.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_net::NodeAddress;
use tokio::time::{sleep, timeout};

use super::members::followers;
use super::node::{Node, Question};

const INTERVAL: Duration = Duration::from_secs(5);
pub const CALL_LIMIT: Duration = Duration::from_secs(3);
/// In a row. A node that was paused fails one.
const FAILED_ROUNDS: u32 = 2;

/// Asks a node whether it can call this address.
#[derive(Serialize, Deserialize)]
pub struct CallBack(NodeAddress);

impl Question for CallBack {
    const SERVICE: &'static str = "catalog.call-back";
    type Answer = bool;

    async fn answer(self, node: Arc<Node>) -> Option<bool> {
        Some(matches!(timeout(CALL_LIMIT, node.ask(&self.0, Ping)).await, Ok(Ok(_))))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Ping;

impl Question for Ping {
    const SERVICE: &'static str = "catalog.ping";
    type Answer = ();

    async fn answer(self, _: Arc<Node>) -> Option<()> {
        Some(())
    }
}

pub async fn run(node: Arc<Node>) {
    let mut failed_rounds = 0;
    loop {
        sleep(INTERVAL).await;
        failed_rounds = if is_out_of_reach(&node).await { failed_rounds + 1 } else { 0 };
        node.cannot_be_called.store(failed_rounds >= FAILED_ROUNDS, Relaxed);
    }
}

/// The first that is asked may be the one at fault, so a second can overrule it.
async fn is_out_of_reach(node: &Arc<Node>) -> bool {
    let (me, members) = (&node.me.address, node.members());
    let first = node.relay().or_else(|| node.replica.leaders.borrow().clone());
    let second = followers(&members, Some(me)).find(|it| Some(*it) != first.as_ref());
    can_call(node, first.as_ref()).await == Some(false) && can_call(node, second).await != Some(true)
}

async fn can_call(node: &Arc<Node>, caller: Option<&NodeAddress>) -> Option<bool> {
    timeout(CALL_LIMIT * 2, node.ask(caller?, CallBack(node.me.address.clone()))).await.ok()?.ok()?
}
