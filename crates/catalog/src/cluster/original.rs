//! Tells a copy that starts beside its original from one that takes the place of a lost or stopped index.

use std::sync::Arc;
use std::time::Duration;

use spoor_store::Store;
use tokio::time::{sleep, timeout};

use super::admission::Knock;
use super::node::Node;
use crate::CatalogError;
use crate::log::{Bucket, Head, Name};

/// A leader with followers writes every second. A recovery waits twice this at most.
const PATIENCE: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Whether nodes are seen to run on the other store, and it is not this node's own under another URL.
pub async fn runs_elsewhere(node: &Arc<Node>, other: Store) -> Result<bool, CatalogError> {
    let (own, other) = (&node.replica.bucket, Bucket::new(other, PATIENCE));
    let Ok(Some(Head { leadership, nonce, .. })) = other.head().await.map(|it| it.map(|it| it.head)) else {
        return Ok(false);
    };
    let Some(leader) = leadership.holder else { return Ok(false) };
    let token = Name::new(&node.environment, node.leadership().epoch);
    own.put(token, 0, "x".into()).await?;
    // A lone leader writes nothing while it is idle.
    let answers = async {
        let knock = Knock { from: node.me.address.clone(), token };
        matches!(node.ask(&leader.address, knock).await, Ok(Some(false)))
    };
    let writes = async {
        while !other.head().await.is_ok_and(|now| now.is_some_and(|now| now.head.nonce != nonce)) {
            sleep(LOOK_EVERY).await;
        }
    };
    let shows_life = async {
        tokio::select! {
            biased;
            true = answers => true,
            () = writes, if leader.renews => true,
            else => false,
        }
    };
    let runs = timeout(PATIENCE, shows_life).await == Ok(true) && other.holds(token).await == Some(false);
    own.discard(token).await;
    Ok(runs)
}
