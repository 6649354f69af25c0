//! Spreads the lag through relays, so that a large cluster does not ask its leader all at once.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use spoor_net::{Services, call, serve};
use tokio::time::timeout;

use crate::node::Node;
use crate::protocol::Lags;

const SERVICE: &str = "indexer.lag";

/// Lets the nodes for which this one is the relay learn what it knows.
pub(crate) fn offer(node: &Arc<Node>, services: &Services) {
    let node = Arc::downgrade(node);
    services.register(SERVICE, serve(move |()| ready(node.upgrade().and_then(|node| node.lag.lags()))));
}

pub(crate) async fn ask_relay(node: &Node, patience: Duration) -> Option<Lags> {
    let relay = node.catalog.relay()?;
    timeout(patience, call(&*node.transport, &relay, SERVICE, &())).await.ok()?.ok()?
}

pub(crate) async fn follow_leaders(node: Arc<Node>) {
    let mut leaders = node.catalog.leader_changes();
    while leaders.changed().await.is_ok() {
        node.lag.forget_other_sources();
    }
}
