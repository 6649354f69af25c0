//! Which nodes are fit for slices, this one included. Nodes ping each other, and one whose round trip is far longer
//! than is usual is *out*: it is gone, paused, cut off or behind a slow link.
//!
//! A node whose own link is slow finds all its peers slow. So each answer says what is usual for the peer, and
//! by that the node judges itself. A network that is slow for all puts nobody out.

use std::collections::BTreeMap;
use std::time::Duration;

use spoor_catalog::LinkLooks;
use spoor_net::NodeAddress;
use tokio::time::Instant;

use super::hedging::PULSE;

/// More than a busy node takes to answer.
const TOLERANCE: Duration = Duration::from_millis(100);
/// No node that is only busy leaves a ping unanswered for so much longer.
const SILENCE_OF_THE_DEAD: Duration = Duration::from_millis(400);
const HICCUPS_KEPT_FOR: Duration = Duration::from_secs(10);
/// A longer round trip was an outage, and says nothing of how busy nodes are.
const LONGEST_HICCUP: Duration = Duration::from_secs(2);

/// From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Fit,
    Out,
    /// Out, and not worth waiting for.
    Dead,
}

#[derive(Default)]
pub struct Health {
    peers: BTreeMap<NodeAddress, Record>,
    /// The median of this node's round trips.
    usual: Duration,
    /// The median of what its peers say is theirs. One peer alone shows nothing.
    usual_for_peers: Option<Duration>,
    /// The median of its peers' hiccups. It is long only where most nodes are starved, or this one is.
    usual_hiccup: Duration,
}

#[derive(Default)]
struct Record {
    ping: Option<Ping>,
    /// The last two. One long round trip alone is a hiccup, and no slow link.
    round_trips: [Duration; 2],
    /// Its longest round trip of late, and when that ended.
    hiccup: Option<(Duration, Instant)>,
    usual_for_it: Option<Duration>,
    /// This node's usual round trip when it sent the ping that brought that answer.
    usual_when_asked: Duration,
    is_unreachable: bool,
}

#[derive(Clone, Copy)]
enum Ping {
    UnderWay { sent: Instant, usual: Duration },
    Ended { sent: Instant },
}

impl Record {
    fn hiccup(&self) -> Duration {
        self.hiccup.filter(|(_, ended)| ended.elapsed() < HICCUPS_KEPT_FOR).map_or(Duration::ZERO, |it| it.0)
    }

    fn round_trip(&self) -> Duration {
        self.round_trips[0].min(self.round_trips[1])
    }
}

impl Health {
    /// Whether to ping the node now, which is then noted.
    pub fn begin_ping(&mut self, node: &NodeAddress) -> bool {
        let is_due = match self.peers.get(node).and_then(|record| record.ping) {
            None => true,
            Some(Ping::UnderWay { .. }) => false,
            Some(Ping::Ended { sent }) => sent.elapsed() >= PULSE,
        };
        if is_due {
            let ping = Ping::UnderWay { sent: Instant::now(), usual: self.usual };
            self.peers.entry(node.clone()).or_default().ping = Some(ping);
        }
        is_due
    }

    /// The answer is the peer's usual round trip.
    pub fn end_ping(&mut self, node: &NodeAddress, answer: Option<Duration>) {
        let Some(record) = self.peers.get_mut(node) else { return };
        let Some(Ping::UnderWay { sent, usual }) = record.ping else { return };
        (record.ping, record.usual_when_asked) = (Some(Ping::Ended { sent }), usual);
        (record.usual_for_it, record.is_unreachable) = (answer, answer.is_none());
        if answer.is_some() {
            record.round_trips = [record.round_trips[1], sent.elapsed()];
            if (record.hiccup()..LONGEST_HICCUP).contains(&sent.elapsed()) {
                record.hiccup = Some((sent.elapsed(), Instant::now()));
            }
        }
        self.usual_hiccup = median(self.peers.values().map(Record::hiccup).collect());
        let answering = self.peers.values().filter_map(|it| Some((it.round_trip(), it.usual_for_it?)));
        let (ours, theirs): (Vec<_>, Vec<_>) = answering.unzip();
        (self.usual, self.usual_for_peers) = (median(ours), (theirs.len() > 1).then(|| median(theirs)));
    }

    pub fn retain(&mut self, is_member: impl Fn(&NodeAddress) -> bool) {
        self.peers.retain(|node, _| is_member(node));
    }

    pub fn usual_round_trip(&self) -> Duration {
        self.usual
    }

    /// A shorter silence says nothing against a node, since most have lately come back from one like it.
    pub fn harmless_silence(&self) -> Duration {
        2 * self.usual_hiccup
    }

    /// It is out, and not only for a silence that is harmless.
    pub fn is_lost(&self, peer: &NodeAddress) -> bool {
        self.is_out(peer)
            && self.peers.get(peer).is_some_and(|record| match record.ping {
                _ if record.is_unreachable => true,
                Some(Ping::UnderWay { sent, .. }) if sent.elapsed() > self.harmless_silence() => true,
                _ => record.round_trip() > self.harmless_silence(),
            })
    }

    pub fn has_slow_link(&self) -> bool {
        self.usual_for_peers.is_some_and(|theirs| is_far_longer(self.usual, theirs))
    }

    /// Answers are older than this node's own round trips, so when the whole network slows, each node at first takes itself
    /// for the only one. It knows only once most peers have been quick *after* it was slow.
    pub fn link(&self) -> LinkLooks {
        let confirms = |it: &Record| Some(is_far_longer(it.usual_when_asked, it.usual_for_it?));
        let (yes, no): (Vec<_>, Vec<_>) = self.peers.values().filter_map(confirms).partition(|it| *it);
        match self.has_slow_link() {
            true if yes.len() >= no.len() => LinkLooks::Slow,
            true => LinkLooks::PerhapsSlow,
            false => LinkLooks::Sound,
        }
    }

    pub fn is_out(&self, peer: &NodeAddress) -> bool {
        self.peers.get(peer).is_some_and(|record| match record.ping {
            _ if record.is_unreachable => true,
            Some(Ping::UnderWay { sent, .. }) => {
                is_far_longer(sent.elapsed().max(record.round_trip()), self.usual)
            }
            _ => is_far_longer(record.round_trip(), self.usual),
        })
    }

    pub fn is_dead(&self, peer: &NodeAddress) -> bool {
        self.peers.get(peer).is_some_and(|record| match record.ping {
            Some(Ping::UnderWay { sent, .. }) if !record.is_unreachable => {
                is_far_longer(sent.elapsed().saturating_sub(SILENCE_OF_THE_DEAD), self.usual)
            }
            _ => record.is_unreachable,
        })
    }

    pub fn peers_out(&self) -> impl Iterator<Item = &NodeAddress> {
        self.peers.keys().filter(|peer| self.is_out(peer))
    }
}

fn is_far_longer(round_trip: Duration, usual: Duration) -> bool {
    round_trip > TOLERANCE + 3 * usual
}

/// Of two, the shorter.
fn median(mut times: Vec<Duration>) -> Duration {
    times.sort_unstable();
    times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use spoor_catalog::LinkLooks::{PerhapsSlow, Slow, Sound};
    use tokio::time::advance;

    use super::*;

    /// For each peer, our round trip and what is usual for it, in milliseconds. None never answers.
    async fn out_after(rounds: usize, answers: &[Option<(u64, u64)>]) -> Vec<String> {
        let mut health = Health::default();
        for _ in 0..rounds {
            for (peer, answer) in ["a", "b", "c"].map(str::to_owned).iter().zip(answers) {
                health.begin_ping(peer);
                advance(Duration::from_millis(answer.map_or(1000, |(ours, _)| ours))).await;
                if let Some((_, theirs)) = *answer {
                    health.end_ping(peer, Some(Duration::from_millis(theirs)));
                }
            }
            advance(PULSE).await;
        }
        health
            .has_slow_link()
            .then(|| "me".to_owned())
            .into_iter()
            .chain(health.peers_out().cloned())
            .collect()
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_node_at_fault_is_out() {
        assert_eq!(out_after(2, &[Some((1, 1)), Some((200, 200)), Some((2, 1))]).await, ["b"]);
        assert_eq!(out_after(1, &[Some((1, 1)), None, None]).await, ["b", "c"]);
        assert_eq!(out_after(2, &[Some((200, 1)); 3]).await, ["me"]);
        assert_eq!(out_after(1, &[None; 3]).await, ["a", "b", "c"]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_network_a_hiccup_or_a_single_peer_puts_nobody_out() {
        assert_eq!(out_after(2, &[Some((200, 200)); 3]).await, [""; 0]);
        assert_eq!(out_after(1, &[Some((200, 1)); 3]).await, [""; 0]);
        assert_eq!(out_after(2, &[Some((200, 1))]).await, [""; 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_link_is_confirmed_only_by_answers_that_are_younger_than_its_slowness() {
        for (theirs, verdict) in [(1, Slow), (200, Sound)] {
            let (mut health, peers) = (Health::default(), ["a", "b"].map(str::to_owned));
            let mut verdict_after = async |theirs| {
                peers.iter().for_each(|peer| assert!(health.begin_ping(peer)));
                advance(Duration::from_millis(200).max(PULSE)).await;
                peers.iter().for_each(|peer| health.end_ping(peer, Some(Duration::from_millis(theirs))));
                health.link()
            };
            assert_eq!([verdict_after(1).await, verdict_after(1).await], [Sound, PerhapsSlow]);
            assert_eq!(verdict_after(theirs).await, verdict);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silence_is_harmless_only_while_most_peers_have_lately_come_back_from_one() {
        for (starved, since, is_lost) in [(1, 1, true), (2, 1, false), (2, 11, true)] {
            let (mut health, peers) = (Health::default(), ["a", "b", "c"].map(str::to_owned));
            for (number, peer) in peers.iter().enumerate() {
                health.begin_ping(peer);
                advance(Duration::from_millis(if number < starved { 400 } else { 1 })).await;
                health.end_ping(peer, Some(Duration::ZERO));
            }
            advance(Duration::from_secs(since)).await;
            peers.iter().for_each(|peer| assert!(health.begin_ping(peer)));
            health.end_ping(&peers[0], Some(Duration::ZERO));
            advance(Duration::from_millis(500)).await;
            assert!(health.is_out(&peers[2]) && health.is_lost(&peers[2]) == is_lost);
            advance(Duration::from_millis(500)).await;
            assert!(health.is_lost(&peers[2]));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_cannot_be_reached_is_out_until_it_answers() {
        let (mut health, peer) = (Health::default(), "a".to_owned());
        for (was_out, answer) in [(false, None), (true, None), (true, Some(Duration::ZERO))] {
            assert!(health.begin_ping(&peer) && !health.begin_ping(&peer));
            assert_eq!(health.is_out(&peer), was_out);
            health.end_ping(&peer, answer);
            advance(PULSE).await;
        }
        assert!(!health.is_out(&peer));
    }
}
