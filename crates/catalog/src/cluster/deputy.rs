//! Who does the leader's other work while it is silent, and not yet replaced.
//!
//! An election takes 3 s, since it must be sure. Handing out files needs no such care, and a cluster that indexed
//! nothing for so long would need as long again to catch up. journal/alerts-at-the-peak.md

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::time::{Instant, sleep_until};

use super::members::followers;
use super::node::{Node, OUT_OF_TOUCH_AFTER};
use super::roster::HEARTBEAT_INTERVAL;
use crate::SIXTH;
use crate::log::Leadership;

/// A beat that first waits for a silent relay takes two intervals.
const DEPUTY_AFTER: Duration =
    HEARTBEAT_INTERVAL.saturating_mul(2).saturating_add(Duration::from_millis(100));
/// Nodes turn to the deputy up to this far apart, since their heartbeats are out of step.
pub const DEPUTY_KNOWN_WITHIN: Duration = HEARTBEAT_INTERVAL;

pub async fn run(node: Arc<Node>) {
    let (mut contacts, mut leaders) = (node.contact.subscribe(), node.replica.leaders.subscribe());
    let (mut last_heard, mut usual_silence) = (None::<Instant>, Duration::ZERO);
    loop {
        let Leadership { epoch, holder } = node.leadership();
        let leader = holder.map(|it| it.address);
        let may_have_deputy = node.leader().is_none() && node.replica.view().head.format >= SIXTH;
        let heard = node.contact.borrow().filter(|it| it.epoch == epoch && may_have_deputy).map(|it| it.at);
        // If the leader is only slow to answer, turning away between its answers would let no exchange with it end.
        if let Some((before, at)) = std::mem::replace(&mut last_heard, heard).zip(heard)
            && before < at
        {
            usual_silence = (at - before).min(OUT_OF_TOUCH_AFTER).max(usual_silence * 3 / 4);
        }
        // Where no election ends the silence, the fault is likely this node's own.
        let term = heard.map(|at| at + DEPUTY_AFTER.max(usual_silence * 2)..at + OUT_OF_TOUCH_AFTER);
        let (members, now) = (node.members(), Instant::now());
        let deputy =
            term.as_ref().filter(|it| it.contains(&now)).and(followers(&members, leader.as_ref()).next());
        let acting = deputy.cloned().or(leader);
        node.acting_leaders.send_if_modified(|known| std::mem::replace(known, acting.clone()) != acting);
        let next_change = term.and_then(|it| [it.start, it.end].into_iter().find(|at| *at > now));
        tokio::select! {
            biased;
            _ = leaders.changed() => {}
            _ = contacts.changed() => {}
            Some(()) = OptionFuture::from(next_change.map(sleep_until)) => {}
        }
    }
}
