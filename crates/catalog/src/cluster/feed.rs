//! New heads flow from the leader down a tree of nodes, each stripped of the commits already sent.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::{self, BoxStream};
use serde::{Deserialize, Serialize};
use spoor_model::Seq;
use spoor_net::{NetError, NodeAddress, Services, call_stream, serve_stream};
use tokio::time::timeout;

use super::members::{RELAYS, followers};
use super::node::{Node, Question};
use crate::log::StoredHead;

const SERVICE: &str = "catalog.feed";
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A leader with followers writes every second, so a feed that is silent for longer is broken.
const SILENCE_LIMIT: Duration = Duration::from_secs(5);

pub fn offer(node: &Arc<Node>, services: &Services) {
    let (views, stop) = (node.replica.views.subscribe(), node.stop.clone());
    let handler = move |known: Seq| {
        let mut views = views.clone();
        views.mark_changed();
        let heads = stream::unfold((views, known), |(mut views, known)| async move {
            views.changed().await.ok()?;
            let view = views.borrow_and_update().clone();
            let mut head = view.head.clone();
            head.tail.retain(|group| group.last > known);
            Some((StoredHead { head, etag: view.etag.clone() }, (views, known.max(view.head.seq))))
        });
        heads.take_until(stop.clone().cancelled_owned())
    };
    services.register(SERVICE, serve_stream(handler));
}

/// A new leader's word that it has a head worth fetching. It saves a node the wait for its next read of
/// the bucket, and reaches one that cannot read the bucket at all.
#[derive(Serialize, Deserialize)]
pub struct Announcement {
    leader: NodeAddress,
    epoch: u64,
}

impl Question for Announcement {
    const SERVICE: &'static str = "catalog.announce";
    type Answer = ();

    async fn answer(self, node: Arc<Node>) -> Option<()> {
        node.replica.is_admitted().then_some(())?;
        let mut heads = subscribe(&node, &self.leader);
        while node.leadership().epoch < self.epoch {
            node.replica.absorb(heads.next().await?.ok()?).await.ok()?;
        }
        Some(())
    }
}

/// Tells the former leader and its relays, whose feeds tell the rest.
pub async fn announce(node: Arc<Node>, epoch: u64, ousted: Option<NodeAddress>) {
    let members = node.members();
    let tell = |member| node.ask(member, Announcement { leader: node.me.address.clone(), epoch });
    let relays = followers(&members, ousted.as_ref()).take(RELAYS);
    let others = relays.chain(&ousted).filter(|address| **address != node.me.address);
    let _ = timeout(SILENCE_LIMIT, join_all(others.map(tell).collect::<Vec<_>>())).await;
}

fn subscribe(node: &Node, to: &NodeAddress) -> BoxStream<'static, Result<StoredHead, NetError>> {
    call_stream(&*node.transport, to, SERVICE, &node.replica.view().head.seq)
}

pub async fn follow(node: Arc<Node>) {
    loop {
        let parent = parent(&node);
        tokio::select! {
            biased;
            () = parent_changes(&node, &parent) => {}
            () = listen(&node, parent.as_ref()) => {}
        }
    }
}

fn parent(node: &Node) -> Option<NodeAddress> {
    let leader = node.replica.leaders.borrow().clone().filter(|leader| *leader != node.me.address)?;
    Some(node.relay().unwrap_or(leader))
}

async fn parent_changes(node: &Node, current: &Option<NodeAddress>) {
    let (mut leaders, mut members) = (node.replica.leaders.subscribe(), node.members.subscribe());
    // Between two leaders, a relay is still the quickest way to hear of the next.
    while parent(node) == *current || leaders.borrow().is_none() {
        tokio::select! {
            biased;
            _ = leaders.changed() => {}
            _ = members.changed() => {}
        }
    }
}

async fn listen(node: &Node, parent: Option<&NodeAddress>) {
    let Some(parent) = parent else { return std::future::pending().await };
    let mut heads = subscribe(node, parent);
    while let Ok(Some(Ok(head))) = timeout(SILENCE_LIMIT, heads.next()).await {
        if let Err(error) = node.replica.absorb(head).await {
            if !node.replica.is_displaced() {
                tracing::warn!(%error, "cannot follow the catalog");
                node.replica.confirm_in_background();
            }
            break;
        }
    }
    tokio::time::sleep(RETRY_PAUSE).await;
}
