//! A copy of an index names the original's leader, and holds the key that its nodes trust. So a node that starts
//! deals with no leader until one has read something that the node wrote to its own store, or it leads itself.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_net::NodeAddress;
use tokio::time::timeout;

use super::node::{Node, Question};
use crate::log::Name;

const TIME_LIMIT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(1);

/// Asks a node whether its store holds the token.
#[derive(Serialize, Deserialize)]
pub struct Knock {
    pub from: NodeAddress,
    pub token: Name,
}

impl Question for Knock {
    const SERVICE: &'static str = "catalog.knock";
    type Answer = bool;

    async fn answer(self, node: Arc<Node>) -> Option<bool> {
        let (is_shared, own_history) =
            tokio::join!(node.replica.bucket.holds(self.token), node.replica.confirm());
        let is_shared = is_shared?;
        if is_shared {
            // After a rollback, this node would feed the newcomer a history that the store has lost.
            own_history.ok()?;
            node.note_peer(&self.from);
        }
        Some(is_shared)
    }
}

pub async fn run(node: Arc<Node>) {
    let (bucket, mut written, mut warned) = (&node.replica.bucket, None, false);
    while !node.replica.is_admitted() {
        let (leadership, mut pause) = (node.leadership(), RETRY_PAUSE);
        let leader = leadership.holder.map(|holder| holder.address).filter(|it| *it != node.me.address);
        // It lies among the catalog's objects, so that a sweep removes one that a crash leaves.
        let token = written.unwrap_or_else(|| Name::new(&node.environment, leadership.epoch));
        if let Some(leader) = leader
            && (written.is_some() || bucket.put(token, 0, "x".into()).await.is_ok())
        {
            written = Some(token);
            let knock =
                timeout(TIME_LIMIT, node.ask(&leader, Knock { from: node.me.address.clone(), token }));
            let answer = tokio::select! {
                biased;
                answer = knock => answer,
                () = node.epoch_ends(leadership.epoch) => continue,
            };
            match answer {
                Ok(Ok(Some(true))) => {
                    node.admit();
                    break;
                }
                Ok(Ok(Some(false))) => {
                    if !std::mem::replace(&mut warned, true) {
                        tracing::warn!(
                            leader,
                            "this index is a copy: its head names a leader that uses another store"
                        );
                    }
                    bucket.discard(token).await;
                    (written, pause) = (None, PAUSE_AFTER_REFUSAL);
                }
                _ => {}
            }
        }
        node.pause(leadership.epoch, pause).await;
    }
    if let Some(token) = written {
        bucket.discard(token).await;
    }
}
