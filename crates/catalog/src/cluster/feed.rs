//! New heads flow from the leader down a tree of nodes, each stripped of the commits already sent.
//!
//! Each is sent as a *draft* while the leader still writes it. So a node that sees its label in the store has its
//! commits already, and need neither read them nor wait for the leader's word.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use spoor_model::Seq;
use spoor_net::{NetError, NodeAddress, Services, call_stream, serve_stream};
use tokio::sync::watch;
use tokio::time::timeout;

use super::members::{RELAYS, followers};
use super::node::{Node, Question};
use crate::SEVENTH;
use crate::log::{Head, Label, StoredHead};
use crate::replica::View;

const SERVICE: &str = "catalog.feed";
const SERVICE_WITH_DRAFTS: &str = "catalog.feed.7";
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A leader with followers writes every second, so a feed that is silent for longer is broken.
const SILENCE_LIMIT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
enum FeedItem {
    Stored(Box<StoredHead>),
    /// The successor of the last head sent, while the leader writes it.
    Draft(Arc<Head>),
    /// The last draft is stored, under this tag.
    DraftStored(String),
}

/// What is yet to be sent to one node.
struct Feed {
    views: watch::Receiver<Arc<View>>,
    /// `None` for a node that takes none.
    drafts: Option<watch::Receiver<Option<Arc<Head>>>>,
    known: Seq,
    view_sent: Weak<View>,
    draft_sent: Option<Label>,
}

impl Feed {
    async fn next(&mut self) -> Option<FeedItem> {
        loop {
            let view = self.views.borrow_and_update().clone();
            if !std::mem::replace(&mut self.view_sent, Arc::downgrade(&view)).ptr_eq(&self.view_sent) {
                let (known, etag) = (self.known, view.etag.clone());
                self.known = known.max(view.head.seq);
                return Some(if self.draft_sent == Some(view.head.label()) {
                    FeedItem::DraftStored(etag)
                } else {
                    FeedItem::Stored(
                        StoredHead { head: view.head.without_commits_through(known), etag }.into(),
                    )
                });
            }
            let draft = self.drafts.as_mut().and_then(|drafts| drafts.borrow_and_update().clone());
            if let Some(draft) = draft.filter(|it| it.write == view.head.write + 1)
                && self.draft_sent.replace(draft.label()) != Some(draft.label())
            {
                return Some(FeedItem::Draft(draft));
            }
            tokio::select! {
                biased;
                changed = self.views.changed() => changed.ok()?,
                Some(changed) = OptionFuture::from(self.drafts.as_mut().map(|it| it.changed())) => changed.ok()?,
            }
        }
    }
}

pub fn offer(node: &Arc<Node>, services: &Services) {
    let (views, stop) = (node.replica.views.subscribe(), node.stop.clone());
    let items = move |known: Seq, drafts| {
        let feed = Feed { views: views.clone(), drafts, known, view_sent: Weak::new(), draft_sent: None };
        let items = stream::unfold(feed, |mut feed| async move { Some((feed.next().await?, feed)) });
        items.take_until(stop.clone().cancelled_owned())
    };
    let (drafts, with_drafts) = (node.replica.drafts.subscribe(), items.clone());
    services
        .register(SERVICE_WITH_DRAFTS, serve_stream(move |known| with_drafts(known, Some(drafts.clone()))));
    let stored = async |item| if let FeedItem::Stored(head) = item { Some(*head) } else { None };
    services.register(SERVICE, serve_stream(move |known| items(known, None).filter_map(stored)));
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
    let (replica, mut draft) = (&node.replica, None);
    let has_drafts = || replica.view().head.format >= SEVENTH;
    let (with_drafts, known) = (has_drafts(), replica.view().head.seq);
    let mut items = if with_drafts {
        call_stream(&*node.transport, parent, SERVICE_WITH_DRAFTS, &known)
    } else {
        subscribe(node, parent).map_ok(|stored| FeedItem::Stored(stored.into())).boxed()
    };
    loop {
        // A leader that was only slow has the most to tell, so the next feed begins at once.
        let Ok(next) = timeout(SILENCE_LIMIT, items.next()).await else { return };
        let Some(Ok(item)) = next else { break };
        let stored = match (item, &draft) {
            (FeedItem::Stored(stored), _) => *stored,
            (FeedItem::Draft(head), _) => {
                draft = Some(head);
                replica.drafts.send_replace(draft.clone());
                continue;
            }
            (FeedItem::DraftStored(etag), Some(head)) => StoredHead { head: Head::clone(head), etag },
            (FeedItem::DraftStored(_), None) => break,
        };
        if let Err(error) = replica.absorb(stored).await {
            if !replica.is_displaced() {
                tracing::warn!(%error, "cannot follow the catalog");
                replica.confirm_in_background();
            }
            break;
        }
        if has_drafts() != with_drafts {
            return;
        }
    }
    tokio::time::sleep(RETRY_PAUSE).await;
}
