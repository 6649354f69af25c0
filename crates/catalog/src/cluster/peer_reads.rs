//! A node whose own reads hang can have another read alerts for it.

use std::future::pending;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use spoor_model::ObjectId;
use tokio::time::sleep;

use super::node::{Node, Question};

/// Each further peer is asked after twice as long, since the store may be slow for all.
const SECOND_PEER_AFTER: Duration = Duration::from_secs(2);
const PEERS_MAX: usize = 4;

#[derive(Serialize, Deserialize)]
pub struct ReadAlerts {
    pub batch: ObjectId,
    pub range: Range<u64>,
}

impl Question for ReadAlerts {
    const SERVICE: &'static str = "catalog.read-alerts.6";
    type Answer = Bytes;

    async fn answer(self, node: Arc<Node>) -> Option<Bytes> {
        node.replica.bucket.alerts(self.batch, self.range).await
    }
}

impl Node {
    pub async fn read_through_peers(self: &Arc<Self>, batch: ObjectId, range: Range<u64>) -> Bytes {
        let mut peers = Vec::from_iter(self.members().iter().map(|it| it.address.clone()));
        peers.retain(|it| *it != self.me.address);
        // At random, so that one that hangs too does not hold up every read.
        peers.sort_by_cached_key(|_| self.environment.random());
        let ask = |(at, peer)| {
            let question = ReadAlerts { batch, range: range.clone() };
            async move {
                sleep(SECOND_PEER_AFTER * ((1u32 << at) - 1)).await;
                self.ask(&peer, question).await.ok().flatten()
            }
        };
        let asked = stream::iter((0..PEERS_MAX).zip(peers)).map(ask).buffer_unordered(PEERS_MAX);
        match pin!(asked.filter_map(std::future::ready)).next().await {
            Some(bytes) => bytes,
            None => pending().await,
        }
    }
}
