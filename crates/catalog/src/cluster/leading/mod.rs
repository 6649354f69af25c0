//! The node that orders commits: it decides them in turn, and writes all that wait in one new head.

mod housekeeping;
mod sequencer;

use std::sync::Arc;

use parking_lot::Mutex;
use spoor_net::NodeAddress;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::leader::{Leader, PROPOSALS_WAITING_MAX};
use super::{Member, Node, Roster};
use crate::CatalogError;
use crate::log::StoredHead;

/// Leads from the head that made this node leader, until it resigns or finds that another has taken over.
pub async fn lead(
    node: &Arc<Node>,
    won: StoredHead,
    inherited: Vec<Member>,
    ousted: Option<&NodeAddress>,
) -> Result<(), CatalogError> {
    let epoch = won.head.leadership.epoch;
    let (proposals, queue) = mpsc::channel(PROPOSALS_WAITING_MAX);
    let members = node.members();
    let listed = members.iter().filter(|it| !inherited.contains(it)).map(|it| &it.address);
    let was_unable = |address: &&NodeAddress| {
        node.declined.lock().iter().any(|it| it.node == **address && it.is_of_every_duty())
    };
    let lost = Vec::from_iter(listed.chain(ousted.filter(was_unable)).cloned());
    let mut roster = Roster::new(inherited, epoch == 1, node.config.pin_lease, Instant::now());
    roster.inherit(&node.declined.lock());
    roster.note_lost_in_failover(lost, Instant::now());
    let leader = Arc::new(Leader {
        epoch,
        roster: Mutex::new(roster),
        proposals,
        store_silent_since: Mutex::default(),
        resign: CancellationToken::new(),
    });
    *node.leading.lock() = Some(leader.clone());
    let _term = StepDownOnDrop(node);
    node.replica.absorb(won).await?;
    node.admit();
    tokio::select! {
        biased;
        never = sequencer::take_attendance(&leader) => never,
        ended = sequencer::run(node, &leader, queue) => ended,
        () = node.epoch_ends(epoch) => Ok(()),
    }
}

/// However the term ends, the node must stop answering heartbeats, or nobody would replace it.
struct StepDownOnDrop<'a>(&'a Node);

impl Drop for StepDownOnDrop<'_> {
    fn drop(&mut self) {
        *self.0.leading.lock() = None;
        tracing::info!("no longer leading the catalog");
    }
}
