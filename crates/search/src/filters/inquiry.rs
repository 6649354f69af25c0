//! One query's questions to the keepers.
//!
//! A keeper is late when the cluster is busy, and probing in its place would make the cluster busier. So a late keeper is
//! waited for, as is one whose reads are late, while the next in rank is asked to stand in: the filters that it builds serve every hunt. It gives
//! a segment up only when no living keeper may yet rule it out. How long the query waits for that is the coordinator's affair.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream, SelectAll};
use spoor_catalog::Segment;
use spoor_model::{SegmentId, SegmentMeta, Seq};
use spoor_net::{NetError, NodeAddress};
use spoor_segment::SoughtKeys;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use super::keeper::{FilterRequest, Verdicts};
use super::placement::{KEEPERS, Keepers};
use crate::peers::Peers;
use crate::schedule::health::Standing;

const TICK: Duration = Duration::from_millis(10);
/// A keeper may not have heard of the last few commits.
const YOUNG_COMMITS: Seq = 4;

type Call = Box<dyn Fn(&NodeAddress, FilterRequest) -> BoxStream<'static, Result<Verdicts, NetError>> + Send>;

pub struct Inquiry {
    keepers: Vec<NodeAddress>,
    has_failed: Vec<bool>,
    peers: Arc<Peers>,
    call: Call,
    sought: SoughtKeys,
    open: BTreeMap<SegmentId, Open>,
    /// Each with its keeper's place.
    replies: SelectAll<BoxStream<'static, (usize, Result<Verdicts, NetError>)>>,
    ticks: Interval,
}

/// A segment that has no verdict yet.
struct Open {
    meta: Arc<SegmentMeta>,
    is_young: bool,
    was_asked_about: bool,
    unasked: Vec<usize>,
    awaited: Vec<usize>,
    /// The awaited that have called it overdue.
    overdue: Vec<usize>,
}

impl Inquiry {
    pub fn new(
        keepers: Keepers,
        peers: Arc<Peers>,
        call: Call,
        sought: SoughtKeys,
        segments: &[&Segment],
        seq: Seq,
    ) -> Self {
        let open = |&Segment { ref meta, added, .. }| {
            let (is_young, unasked) = (added + YOUNG_COMMITS > seq, keepers.ranked(meta.id));
            (
                meta.id,
                Open {
                    meta: meta.clone(),
                    is_young,
                    was_asked_about: false,
                    unasked,
                    awaited: Vec::new(),
                    overdue: Vec::new(),
                },
            )
        };
        let addresses = keepers.addresses();
        let mut ticks = interval_at(Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            has_failed: vec![false; addresses.len()],
            keepers: addresses,
            peers,
            call,
            sought,
            open: segments.iter().copied().map(open).collect(),
            replies: SelectAll::new(),
            ticks,
        }
    }

    pub fn verdicts(self) -> BoxStream<'static, Verdicts> {
        stream::unfold(self, async |mut this| Some((this.next().await?, this))).boxed()
    }

    async fn next(&mut self) -> Option<Verdicts> {
        while !self.open.is_empty() {
            let unfiltered = self.ask();
            if !unfiltered.is_empty() {
                return Some(Verdicts { unfiltered, ..Verdicts::default() });
            }
            tokio::select! {
                biased;
                Some((keeper, reply)) = self.replies.next() => match reply {
                    Ok(verdicts) => return Some(self.hear(keeper, verdicts)),
                    Err(_) => self.has_failed[keeper] = true,
                },
                _ = self.ticks.tick() => {
                    let awaited = self.open.values().flat_map(|open| open.awaited.iter().copied());
                    let watched = BTreeSet::from_iter(awaited.chain(0..self.keepers.len().min(KEEPERS)));
                    watched.into_iter().for_each(|at| self.peers.ping(&self.keepers[at]));
                }
            }
        }
        None
    }

    /// Asks about each segment for which no fit keeper is awaited. Gives those for which none is left to ask or to wait for.
    fn ask(&mut self) -> Vec<SegmentId> {
        let standing = |(node, &has_failed)| match has_failed {
            true => Standing::Dead,
            false => self.peers.standing(node),
        };
        let standings = Vec::from_iter(self.keepers.iter().zip(&self.has_failed).map(standing));
        let (mut requests, mut unfiltered) = (BTreeMap::<_, FilterRequest>::new(), Vec::new());
        for (&id, open) in &mut self.open {
            let standing = |it: &usize| match open.overdue.contains(it) {
                true => standings[*it].max(Standing::Out),
                false => standings[*it],
            };
            let awaited = open.awaited.iter().map(standing).min().unwrap_or(Standing::Dead);
            let best = open.unasked.iter().copied().enumerate().min_by_key(|&(_, it)| standings[it]);
            match best.filter(|&(_, it)| standings[it] < awaited) {
                Some((rank, keeper)) => {
                    let request =
                        requests.entry(keeper).or_insert_with(|| FilterRequest::new(self.sought.clone()));
                    request.segments.push(id);
                    let is_its_own = !std::mem::replace(&mut open.was_asked_about, true) && rank == 0;
                    request.introduced.extend((open.is_young || !is_its_own).then(|| open.meta.clone()));
                    open.awaited.push(open.unasked.remove(rank));
                }
                None if awaited == Standing::Dead => unfiltered.push(id),
                None => {}
            }
        }
        for (keeper, request) in requests {
            self.replies
                .push((self.call)(&self.keepers[keeper], request).map(move |it| (keeper, it)).boxed());
        }
        unfiltered.iter().for_each(|id| _ = self.open.remove(id));
        unfiltered
    }

    /// Gives what is news, and final.
    fn hear(&mut self, keeper: usize, mut verdicts: Verdicts) -> Verdicts {
        for id in std::mem::take(&mut verdicts.overdue) {
            self.open.entry(id).and_modify(|open| open.overdue.push(keeper));
        }
        for id in std::mem::take(&mut verdicts.unfiltered) {
            let Some(Open { unasked, awaited, overdue, .. }) = self.open.get_mut(&id) else { continue };
            awaited.retain(|it| *it != keeper);
            // A sound keeper that builds no filter has the last word.
            if !overdue.contains(&keeper) {
                unasked.clear();
                awaited.retain(|it| !overdue.contains(it));
            }
        }
        verdicts.ruled_out.retain(|id| self.open.remove(id).is_some());
        verdicts.may_match.retain(|id| self.open.remove(id).is_some());
        verdicts
    }
}
