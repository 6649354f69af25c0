//! New heads flow from the leader down a tree of nodes, each stripped of the commits already sent.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use spoor_model::Seq;
use spoor_net::{NodeAddress, Services, call_stream, serve_stream};

use super::members::feed_parent;
use super::node::Node;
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
    Some(feed_parent(&node.members(), &leader, &node.me.address).clone())
}

async fn parent_changes(node: &Node, current: &Option<NodeAddress>) {
    let (mut leaders, mut members) = (node.replica.leaders.subscribe(), node.members.subscribe());
    while parent(node) == *current {
        tokio::select! {
            biased;
            _ = leaders.changed() => {}
            _ = members.changed() => {}
        }
    }
}

async fn listen(node: &Node, parent: Option<&NodeAddress>) {
    let Some(parent) = parent else { return std::future::pending().await };
    let mut heads = call_stream(&*node.transport, parent, SERVICE, &node.replica.view().head.seq);
    while let Ok(Some(Ok(head))) = tokio::time::timeout(SILENCE_LIMIT, heads.next()).await {
        if let Err(error) = node.replica.absorb(head).await {
            tracing::warn!(%error, "cannot follow the catalog");
            break;
        }
    }
    tokio::time::sleep(RETRY_PAUSE).await;
}
