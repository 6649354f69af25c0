//! When a node takes over. Losing touch with the leader only makes it watch the head in the bucket:
//! a leader that still writes there is replaced only by a node that more of the cluster can reach.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use spoor_net::NodeAddress;
use tokio::time::{Instant, sleep, timeout};

use super::members::{followers, rank};
use super::node::{Node, Question};
use super::{feed, leading};
use crate::CatalogError;
use crate::log::{LeaderInfo, Name, Swap};
use crate::replica::View;

/// Two of the leader's renewals.
const PATIENCE: Duration = Duration::from_secs(2);
/// For a leader that says itself that it cannot reach the store.
const PATIENCE_WITH_STORE_TROUBLE: Duration = Duration::from_secs(1);
/// If the store is slow for us, it may be as slow for the leader, whose writes take longer than reads.
const PATIENCE_PER_READ_TIME: u32 = 5;
/// Candidates take_over in waves of 1, 3, 12, 48..., this far apart.
const WAVE_GAP: Duration = Duration::from_millis(180);
const POLL_FIRST_WAVES: Duration = Duration::from_millis(150);
const POLL_LATER_WAVES: Duration = Duration::from_millis(600);
const FIRST_WAVES: u32 = 3;
const CANVASS_LIMIT: Duration = Duration::from_millis(400);
/// Each may need a new connection.
const CANVASS_TIME_PER_NODE: Duration = Duration::from_millis(1);
const CANVASS_PAUSE: Duration = Duration::from_secs(2);
/// Longer than nodes that know each other take to replace a leader.
const RALLY_PAUSE: Duration = Duration::from_secs(4);

/// Asks a node whether it, too, has lost touch with the leader of this epoch.
#[derive(Serialize, Deserialize)]
pub struct Canvass {
    epoch: u64,
}

impl Question for Canvass {
    const SERVICE: &'static str = "catalog.canvass";
    type Answer = ();

    async fn answer(self, node: Arc<Node>) -> Option<()> {
        (node.leadership().epoch == self.epoch && leader_health(&node, self.epoch) == LeaderHealth::Silent)
            .then_some(())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum LeaderHealth {
    Good,
    StoreTrouble,
    Silent,
}

fn leader_health(node: &Node, epoch: u64) -> LeaderHealth {
    match node.fresh_contact(epoch) {
        Some(contact) if contact.store_trouble => LeaderHealth::StoreTrouble,
        Some(_) => LeaderHealth::Good,
        None => LeaderHealth::Silent,
    }
}

/// How much of its patience this node has spent on one version of the head.
#[derive(Default)]
struct HeadTimeout {
    write: u64,
    spent: f64,
}

impl HeadTimeout {
    /// Whether patience has run out. A read that took long, be it that the store was slow or this node
    /// paused, spends only a little of it.
    fn observe(&mut self, write: u64, pause: Duration, read_time: Duration, patience: Duration) -> bool {
        let unchanged = std::mem::replace(&mut self.write, write) == write;
        let share = (pause + read_time).div_duration_f64(patience + read_time * PATIENCE_PER_READ_TIME);
        self.spent = if unchanged { self.spent + share } else { 0.0 };
        self.spent >= 1.0
    }
}

pub async fn run(node: Arc<Node>) {
    let mut starting = true;
    loop {
        let epoch = node.leadership().epoch;
        let opening = tokio::select! {
            biased;
            () = node.epoch_ends(epoch) => None,
            view = opening(&node, epoch, std::mem::take(&mut starting)) => Some(view),
        };
        let Some(opening) = opening.filter(|opening| opening.view.head.leadership.epoch == epoch) else {
            continue;
        };
        // A node that is stopping has its reads cancelled under it, which is no trouble to report.
        if let Err(error) = take_over(&node, opening).await
            && !node.stop.is_cancelled()
        {
            tracing::warn!(%error, "cannot lead the catalog");
            sleep(PATIENCE).await;
        }
    }
}

struct Opening {
    /// Whose head a node should replace.
    view: Arc<View>,
    /// For the log.
    reason: &'static str,
    /// The members that fell silent with the leader.
    also_lost: BTreeSet<NodeAddress>,
}

impl Opening {
    fn new(view: Arc<View>, reason: &'static str) -> Self {
        Self { view, reason, also_lost: BTreeSet::new() }
    }
}

const VACANT: &str = "there was no leader";
const OUTNUMBERED: &str = "more nodes have lost the leader than follow it";

/// Waits until this node should try to lead.
async fn opening(node: &Arc<Node>, epoch: u64, starting: bool) -> Opening {
    let view = node.replica.view();
    match &view.head.leadership.holder {
        // The head was read a moment ago.
        None if starting => return Opening::new(view, VACANT),
        None => sleep(wave_delay(node, None)).await,
        Some(holder) if starting && is_gone(node, holder, epoch).await => {
            return Opening::new(view, "the leader's process is gone");
        }
        Some(holder) => return wait_for_failure(node, epoch, holder).await,
    }
    Opening::new(node.replica.confirm().await.unwrap_or(view), VACANT)
}

/// Spares a lone node, started again, the wait for its former self.
async fn is_gone(node: &Arc<Node>, holder: &LeaderInfo, epoch: u64) -> bool {
    let probe = timeout(CANVASS_LIMIT, node.ask(&holder.address, Canvass { epoch }));
    holder.address == node.me.address || (!holder.renews && matches!(probe.await, Ok(Err(_))))
}

fn place(node: &Node, leader: Option<&LeaderInfo>) -> u32 {
    match leader {
        // Nodes that start together know of no line, and would all be first in it.
        Some(holder) if !node.knows_members.load(Relaxed) => node.incarnation as u32 % holder.support.max(1),
        _ => rank(&node.members(), leader.map(|holder| &holder.address), &node.me.address) as u32,
    }
}

fn wave(place: u32) -> u32 {
    place.checked_ilog(4).map_or(0, |power| power + 1)
}

fn wave_delay(node: &Node, leader: Option<&LeaderInfo>) -> Duration {
    let wave = wave(place(node, leader));
    let is_unfit = node.is_leaving() || node.inability().is_some() || node.has_panicked_lately();
    let reluctance = if is_unfit { PATIENCE } else { Duration::ZERO };
    WAVE_GAP * wave + node.jitter(WAVE_GAP * wave.min(1)) + reluctance
}

async fn wait_for_failure(node: &Arc<Node>, epoch: u64, holder: &LeaderInfo) -> Opening {
    if holder.address == node.me.address && holder.incarnation != node.incarnation {
        tracing::warn!(holder.address, "another node of this index advertises the same address");
    }
    // The first heartbeat to a new leader is on its way.
    sleep(POLL_FIRST_WAVES).await;
    loop {
        while leader_health(node, epoch) == LeaderHealth::Good {
            sleep(POLL_FIRST_WAVES).await;
        }
        let (began, mut silent) = (Instant::now(), others_in_leaders_zone(node, holder));
        let opening = tokio::select! {
            biased;
            never = strike_off_as_they_answer(node, epoch, &mut silent) => never,
            opening = watch_head(node, epoch, holder) => opening,
            view = rally(node, epoch) => Some(Opening::new(view, OUTNUMBERED)),
        };
        match opening {
            Some(opening) if began.elapsed() < CANVASS_LIMIT => return opening,
            Some(opening) => return Opening { also_lost: silent, ..opening },
            None => {}
        }
    }
}

/// The likely successors call these while they watch the head. If the whole zone is lost, its duties then move with the
/// lead, and not seconds later.
fn others_in_leaders_zone(node: &Node, holder: &LeaderInfo) -> BTreeSet<NodeAddress> {
    let members = node.members();
    let zone = members.iter().find(|member| member.address == holder.address).and_then(|it| it.zone.clone());
    if zone.is_none() || zone == node.me.zone || wave(place(node, Some(holder))) > 1 {
        return BTreeSet::new();
    }
    let others = members.iter().filter(|member| member.zone == zone && member.address != holder.address);
    others.map(|member| member.address.clone()).collect()
}

async fn strike_off_as_they_answer<T>(node: &Arc<Node>, epoch: u64, silent: &mut BTreeSet<NodeAddress>) -> T {
    let until_answered = async |address: NodeAddress| {
        while node.ask(&address, Canvass { epoch }).await.is_err() {
            sleep(CANVASS_LIMIT).await;
        }
        address
    };
    let mut answers = FuturesUnordered::from_iter(silent.clone().into_iter().map(until_answered));
    while let Some(address) = answers.next().await {
        silent.remove(&address);
    }
    std::future::pending().await
}

/// `None` if the leader turns out to be well.
async fn watch_head(node: &Arc<Node>, epoch: u64, holder: &LeaderInfo) -> Option<Opening> {
    let (place, delay) = (place(node, Some(holder)), wave_delay(node, Some(holder)));
    let pause = if wave(place) < FIRST_WAVES { POLL_FIRST_WAVES } else { POLL_LATER_WAVES };
    let (mut unchanged, mut canvass_at, mut may_defer) =
        (HeadTimeout::default(), None, wave(place) >= FIRST_WAVES);
    loop {
        let asked = Instant::now();
        let read = node.replica.confirm().await;
        let patience = match leader_health(node, epoch) {
            LeaderHealth::Good => return None,
            LeaderHealth::StoreTrouble => PATIENCE_WITH_STORE_TROUBLE,
            LeaderHealth::Silent => PATIENCE,
        };
        let Ok(view) = read else {
            unchanged = HeadTimeout::default();
            sleep(POLL_LATER_WAVES).await;
            continue;
        };
        if unchanged.observe(view.head.write, pause, asked.elapsed(), patience + delay) {
            if patience == PATIENCE_WITH_STORE_TROUBLE {
                let_leader_write_first(node).await;
            }
            return Some(Opening::new(view, "the leader stopped writing to the store"));
        }
        let support = view.head.leadership.holder.as_ref().map_or(0, |holder| holder.support as usize);
        if support * 2 >= node.members().len() {
            canvass_at = None;
        } else if Instant::now() >= *canvass_at.get_or_insert(Instant::now() + delay) {
            let defers = std::mem::take(&mut may_defer) && is_preceded(node, epoch, holder, place).await;
            if !defers && outnumbers(node, epoch, support).await {
                return Some(Opening::new(node.replica.confirm().await.ok()?, OUTNUMBERED));
            }
            canvass_at = Some(Instant::now() + CANVASS_PAUSE * (place + 1));
        }
        sleep(pause).await;
    }
}

/// The member list lacks every node that the leader has never answered, and those have no list. So all who have lost
/// the leader meet in the store. Returns once they outnumber its followers.
async fn rally(node: &Arc<Node>, epoch: u64) -> Arc<View> {
    let (bucket, me) = (&node.replica.bucket, &node.me.address);
    let round = || async {
        let view = node.replica.confirm().await.ok()?;
        let support = view.head.leadership.holder.as_ref()?.support as usize;
        let lost = bucket.cards(epoch).await.ok()?;
        if !lost.contains(me) {
            bucket.leave_card(Name { epoch, random: node.incarnation }, me).await.ok()?;
        }
        (lost.len() > support && is_backed(node, epoch, lost.iter().collect(), support).await)
            .then_some(())?;
        let view = node.replica.confirm().await.ok()?;
        (view.head.leadership.holder.as_ref()?.support as usize <= support).then_some(view)
    };
    loop {
        sleep(RALLY_PAUSE).await;
        sleep(node.jitter(RALLY_PAUSE / 4)).await;
        if let Some(view) = round().await {
            return view;
        }
    }
}

/// If the store takes no writes from anyone, the leader should not lose a race for the head when they work again.
async fn let_leader_write_first(node: &Node) {
    let began = Instant::now();
    node.replica.bucket.until_writes_are_answered().await;
    sleep(began.elapsed().min(PATIENCE)).await;
}

/// Whether a node further up the line has lost the leader too, and so will canvass. It asks only a few:
/// if every node asked every other, a slow leader would cause a million connections.
async fn is_preceded(node: &Arc<Node>, epoch: u64, holder: &LeaderInfo, place: u32) -> bool {
    let members = node.members();
    let ahead: Vec<_> = followers(&members, Some(&holder.address)).take(place as usize).collect();
    let distances = (0..u32::BITS).map(|power| 1 << power);
    let some = distances.map_while(|distance| Some(ahead[ahead.len().checked_sub(distance)?]));
    is_backed(node, epoch, some.collect(), 0).await
}

/// Support must strictly rise with each such takeover, so two parts of a cluster cannot take turns.
async fn outnumbers(node: &Arc<Node>, epoch: u64, support: usize) -> bool {
    is_backed(node, epoch, followers(&node.members(), None).collect(), support).await
}

/// Whether more than `support` of these nodes have lost the leader.
async fn is_backed(node: &Arc<Node>, epoch: u64, asked: Vec<&NodeAddress>, support: usize) -> bool {
    let limit = CANVASS_LIMIT + CANVASS_TIME_PER_NODE * asked.len() as u32;
    let questions = asked.into_iter().map(|address| node.ask(address, Canvass { epoch }));
    let mut answers = questions.collect::<FuturesUnordered<_>>();
    let count = async {
        let mut backers = 0;
        while let Some(answer) = answers.next().await {
            backers += usize::from(matches!(answer, Ok(Some(()))));
            if backers > support {
                return true;
            }
        }
        false
    };
    timeout(limit, count).await.unwrap_or(false)
}

async fn take_over(
    node: &Arc<Node>,
    Opening { view, reason, also_lost }: Opening,
) -> Result<(), CatalogError> {
    let ousted = view.head.leadership.holder.as_ref().map(|holder| &holder.address);
    let mut inherited = node.members().to_vec();
    inherited.retain(|member| Some(&member.address) != ousted || member.address == node.me.address);
    inherited.retain(|member| !also_lost.contains(&member.address));
    let holder = LeaderInfo {
        address: node.me.address.clone(),
        incarnation: node.incarnation,
        support: inherited.len() as u32,
        renews: node.has_peers(),
    };
    let head = view.head.first_of_term(Some(holder), &node.environment);
    let swap = tokio::select! {
        biased;
        swap = node.replica.bucket.swap_head(Some(&view.etag), &head) => swap?,
        // This node may be the one that cannot reach the store, and hear of the winner by the feed.
        () = node.replica.wait_for(|now| now.head.write > view.head.write && now.head.nonce != head.nonce) => Swap::Lost,
    };
    if let Swap::Won(stored) = swap {
        tracing::info!(epoch = head.leadership.epoch, replaces = ousted, reason, "leading the catalog");
        if node.replica.is_admitted() {
            node.spawn(feed::announce(node.clone(), head.leadership.epoch, ousted.cloned()));
        }
        leading::lead(node, *stored, inherited, ousted).await?;
    }
    // Whoever came first may be out of reach, and must not find this node a lone, silent leader later.
    if let Some(holder) = &node.replica.confirm().await?.head.leadership.holder {
        node.note_peer(&holder.address);
    }
    Ok(())
}
