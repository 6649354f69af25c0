//! The leader's account of who is alive and what they pin. It lives only in memory.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use spoor_model::Seq;
use spoor_net::NodeAddress;
use tokio::time::Instant;

use super::zones::Zones;
use super::{Declined, Member};
use crate::Release;

pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A node that has been silent this long no longer counts as following the leader.
const SUPPORT_LAPSE: Duration = Duration::from_millis(1_500);
const MEMBERSHIP_LAPSE: Duration = Duration::from_secs(3);
/// A node that fell silent may have been replaced for good, so it is not reported for ever.
const SILENCE_REPORTED: Duration = Duration::from_secs(3_600);
/// A leader that has not looked at its roster for longer was paused or starved, and could hear nobody.
const INATTENTION_MAX: Duration = HEARTBEAT_INTERVAL;
const CHANGES_KEPT: usize = 1_024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub member: Member,
    /// False if the node is draining, or unable to work as others do.
    pub listed: bool,
    pub declined: Vec<Declined>,
    /// The node uses no snapshot before this.
    pub floor: Seq,
    pub incarnation: u64,
    /// Counts the reports of one incarnation. One that came through a relay may have been overtaken.
    pub number: u64,
    pub release: Release,
}

/// An address with its cores, or with none if it has left.
type Change = (NodeAddress, Option<u32>);

#[derive(Debug, Serialize, Deserialize)]
pub struct MemberChanges {
    pub version: u64,
    /// Whether the changes apply to an empty list rather than to the asker's.
    from_nothing: bool,
    changes: Vec<Change>,
    /// All that members decline, unless it is as the asker knows.
    pub declined: Option<Vec<Declined>>,
    /// Of those that changed.
    #[serde(skip)]
    pub zones: Zones,
}

impl MemberChanges {
    pub fn none(version: u64) -> Self {
        Self { version, from_nothing: false, changes: Vec::new(), declined: None, zones: Zones::default() }
    }

    pub fn whole(version: u64, members: &[Member], declined: &[Declined]) -> Self {
        let changes = members.iter().map(|member| (member.address.clone(), Some(member.cores)));
        let (declined, zones) = (Some(declined.to_vec()), Zones::of(members));
        Self { version, from_nothing: true, changes: changes.collect(), declined, zones }
    }

    /// `None` if the list stays as it is.
    pub fn applied_to(self, members: &[Member]) -> Option<Vec<Member>> {
        if self.changes.is_empty() && !self.from_nothing {
            return None;
        }
        let kept = members.iter().filter(|_| !self.from_nothing);
        let mut list = BTreeMap::from_iter(kept.map(|member| (member.address.clone(), member.clone())));
        for (address, cores) in self.changes {
            match cores {
                Some(cores) => list.insert(address.clone(), self.zones.member(address, cores)),
                None => list.remove(&address),
            };
        }
        Some(list.into_values().collect())
    }
}

struct Presence {
    listed_as: Option<Member>,
    /// Its silence would be news. One that was only inherited may be the last leader, which left in good order.
    is_expected: bool,
    floor: Seq,
    heard: Instant,
    /// The incarnation and number of its last report.
    last_report: Option<(u64, u64)>,
    release: Option<Release>,
}

pub struct Roster {
    nodes: BTreeMap<NodeAddress, Presence>,
    /// Nodes that left the list without saying so, and when they were last heard.
    silent: BTreeMap<NodeAddress, Instant>,
    declined: BTreeMap<NodeAddress, Vec<Declined>>,
    version: u64,
    /// The last of these made `version`.
    changes: VecDeque<Change>,
    pin_lease: Duration,
    /// Until then, a node may hold a pin that only an earlier leader heard of.
    pins_known_from: Instant,
    attended: Option<Instant>,
}

impl Roster {
    /// `inherited` stay listed until they have had time to report, so that duties stay where they are.
    pub fn new(inherited: Vec<Member>, first_leader: bool, pin_lease: Duration, now: Instant) -> Self {
        let presence = |member| Presence {
            listed_as: Some(member),
            is_expected: false,
            floor: 0,
            heard: now,
            last_report: None,
            release: None,
        };
        Self {
            nodes: inherited.into_iter().map(|member| (member.address.clone(), presence(member))).collect(),
            silent: BTreeMap::new(),
            declined: BTreeMap::new(),
            version: 0,
            changes: VecDeque::new(),
            pin_lease,
            pins_known_from: if first_leader { now } else { now + pin_lease },
            attended: None,
        }
    }

    /// So that duties do not go back to those nodes until they have reported.
    pub fn inherit(&mut self, declined: &[Declined]) {
        for declined in declined.iter().filter(|it| self.nodes.contains_key(&it.node)) {
            self.declined.entry(declined.node.clone()).or_default().push(declined.clone());
        }
    }

    pub fn hear(&mut self, report: Report, now: Instant) {
        let Report { member, listed, declined, floor, incarnation, number, release } = report;
        let last = self.nodes.get(&member.address).and_then(|node| node.last_report);
        if last.is_some_and(|last| last.0 == incarnation && last.1 > number) {
            return;
        }
        self.silent.remove(&member.address);
        let (listed_as, listed_cores) = (listed.then(|| member.clone()), listed.then_some(member.cores));
        let presence = Presence {
            listed_as: listed_as.clone(),
            is_expected: listed || declined.iter().any(Declined::is_of_every_duty),
            floor,
            heard: now,
            last_report: Some((incarnation, number)),
            release: Some(release),
        };
        let before = self.nodes.insert(member.address.clone(), presence);
        let declines_others = self.declined.remove(&member.address).unwrap_or_default() != declined;
        if !declined.is_empty() {
            self.declined.insert(member.address.clone(), declined);
        }
        if before.and_then(|before| before.listed_as) != listed_as {
            let news = if listed {
                "a node joined"
            } else {
                "a node is draining, has a slow link or cannot reach the store, and gives up its duties"
            };
            tracing::info!(node = member.address, "{news}");
            self.record((member.address, listed_cores));
        } else if declines_others {
            self.record((member.address, listed_cores));
        }
    }

    /// To be called several times a second. The time for which the leader itself stood still is no node's silence.
    pub fn take_attendance(&mut self, now: Instant) {
        let stood_still = now - self.listening_until(now);
        self.nodes.values_mut().for_each(|node| node.heard = now.min(node.heard + stood_still));
        self.attended = Some(now);
        self.expire(now);
    }

    fn listening_until(&self, now: Instant) -> Instant {
        self.attended.map_or(now, |at| now.min(at + INATTENTION_MAX))
    }

    fn expire(&mut self, now: Instant) {
        let mut left = Vec::new();
        for (address, node) in self.nodes.iter_mut().filter(|(_, node)| now - node.heard > MEMBERSHIP_LAPSE) {
            if std::mem::take(&mut node.is_expected) {
                self.silent.insert(address.clone(), node.heard);
            }
            left.extend(node.listed_as.take().map(|_| address.clone()));
        }
        for address in left {
            tracing::info!(node = address, "a node has fallen silent, and loses its duties");
            self.record((address, None));
        }
        self.silent.retain(|_, heard| now - *heard <= SILENCE_REPORTED);
        self.nodes.retain(|_, node| node.listed_as.is_some() || now - node.heard <= self.pin_lease);
        let gone = self.declined.extract_if(.., |address, _| !self.nodes.contains_key(address));
        for (address, _) in gone.collect::<Vec<_>>() {
            self.record((address, None));
        }
    }

    /// If there are any, the last leader did not resign. Then no node that stays silent has left in good order.
    pub fn note_lost_in_failover(&mut self, lost: Vec<NodeAddress>, now: Instant) {
        self.nodes.values_mut().for_each(|node| node.is_expected |= !lost.is_empty());
        self.silent.extend(lost.into_iter().map(|address| (address, now)));
    }

    pub fn silent(&self, now: Instant) -> Vec<(NodeAddress, Duration)> {
        self.silent.iter().map(|(address, since)| (address.clone(), now - *since)).collect()
    }

    fn record(&mut self, change: Change) {
        self.version += 1;
        if self.changes.len() == CHANGES_KEPT {
            self.changes.pop_front();
        }
        self.changes.push_back(change);
    }

    pub fn news_since(&self, known: Option<u64>) -> MemberChanges {
        let missed = known.and_then(|known| self.version.checked_sub(known));
        let first_missed = missed.and_then(|missed| self.changes.len().checked_sub(missed as usize));
        let changes: Vec<Change> = match first_missed {
            Some(first) => self.changes.range(first..).cloned().collect(),
            None => self
                .nodes
                .iter()
                .map(|(address, node)| (address.clone(), node.listed_as.as_ref().map(|it| it.cores)))
                .collect(),
        };
        let declined = (missed != Some(0)).then(|| self.declined.values().flatten().cloned().collect());
        let zones =
            Zones::of(changes.iter().filter_map(|(address, _)| self.nodes.get(address)?.listed_as.as_ref()));
        MemberChanges {
            version: self.version,
            from_nothing: first_missed.is_none(),
            changes,
            declined,
            zones,
        }
    }

    pub fn support(&self, now: Instant) -> u32 {
        let now = self.listening_until(now);
        self.nodes.values().filter(|node| now - node.heard <= SUPPORT_LAPSE).count() as u32
    }

    /// Those that have missed so many heartbeats, whether or not they are still listed.
    pub fn unheard(&self, heartbeats: u32, now: Instant) -> impl Iterator<Item = &NodeAddress> {
        let (silence, now) = (HEARTBEAT_INTERVAL * (heartbeats + 1), self.listening_until(now));
        self.nodes.iter().filter(move |(_, node)| now - node.heard > silence).map(|(address, _)| address)
    }

    /// Whether another node has lately said that it is fit for work.
    pub fn has_successor_for(&self, leader: &NodeAddress, now: Instant) -> bool {
        let mut others = self.nodes.iter().filter(|(address, _)| *address != leader).map(|(_, node)| node);
        others.any(|it| it.listed_as.is_some() && it.last_report.is_some() && now - it.heard <= SUPPORT_LAPSE)
    }

    pub fn releases(&self) -> BTreeMap<NodeAddress, Release> {
        self.nodes
            .iter()
            .filter_map(|(address, node)| Some((address.clone(), node.release.clone()?)))
            .collect()
    }

    /// The latest format that all know. A node counts for as long as its pins would, so one that restarts or is cut off
    /// briefly is not left behind.
    pub fn common_format(&self, now: Instant) -> Option<u16> {
        let formats = self.nodes.values().map(|node| node.release.as_ref().map(|it| it.latest_format));
        self.oldest_pin(now).and(formats.min().flatten())
    }

    pub fn oldest_pin(&self, now: Instant) -> Option<Seq> {
        self.nodes.values().map(|node| node.floor).min().filter(|_| now >= self.pins_known_from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Duration = Duration::from_secs(30);

    fn report(address: &str, floor: Seq) -> Report {
        let member = Member::new(address, 2);
        Report {
            member,
            listed: true,
            declined: Vec::new(),
            floor,
            incarnation: 1,
            number: 0,
            release: Release::knowing(4),
        }
    }

    #[test]
    fn an_overtaken_report_does_not_bring_back_a_node_that_left_but_a_restart_does() {
        let now = Instant::now();
        let mut roster = Roster::new(Vec::new(), true, LEASE, now);
        roster.hear(Report { listed: false, number: 1, ..report("a", 0) }, now);
        for (incarnation, listed) in [(1, 0), (2, 1)] {
            roster.hear(Report { incarnation, ..report("a", 0) }, now);
            assert_eq!(roster.news_since(None).applied_to(&[]).unwrap().len(), listed);
        }
    }

    #[test]
    fn a_silent_node_leaves_the_list_long_before_its_pins_lapse() {
        let start = Instant::now();
        let mut roster = Roster::new(Vec::new(), true, LEASE, start);
        roster.hear(report("a", 9), start);
        roster.hear(report("b", 4), start);
        let news = roster.news_since(None);
        let (version, both) = (news.version, news.applied_to(&[]).unwrap());
        assert_eq!(roster.news_since(Some(version)).applied_to(&both), None);

        for (seconds, pin) in [(4, 4), (31, 9)] {
            let now = start + Duration::from_secs(seconds);
            roster.hear(report("a", 9), now);
            roster.expire(now);
            assert_eq!(roster.news_since(Some(version)).applied_to(&both).unwrap(), both[..1]);
            assert_eq!((roster.support(now), roster.oldest_pin(now)), (1, Some(pin)));
        }
    }

    #[test]
    fn a_node_is_reported_silent_unless_it_said_that_it_left_or_is_back() {
        let start = Instant::now();
        let mut roster = Roster::new(Vec::new(), true, LEASE, start);
        ["back", "hung", "left"].into_iter().for_each(|address| roster.hear(report(address, 0), start));
        roster.hear(Report { listed: false, ..report("left", 0) }, start);
        roster.expire(start + LEASE * 2);
        roster.hear(report("back", 0), start + LEASE * 2);
        assert_eq!(roster.silent(start + LEASE * 2), [("hung".into(), LEASE * 2)]);
    }

    #[test]
    fn a_new_leader_knows_the_pins_only_after_a_lease() {
        let start = Instant::now();
        let mut roster = Roster::new(Vec::new(), false, LEASE, start);
        roster.hear(report("a", 9), start);
        assert_eq!(roster.oldest_pin(start + LEASE / 2), None);
        assert_eq!(roster.oldest_pin(start + LEASE), Some(9));
    }

    #[test]
    fn a_format_is_common_only_once_no_older_or_unheard_node_has_a_lease() {
        let start = Instant::now();
        let new = || Report { release: Release::knowing(5), ..report("new", 0) };
        let mut roster = Roster::new(vec![report("unheard", 0).member], false, LEASE, start);
        let mut common_after = |seconds, report| {
            let now = start + Duration::from_secs(seconds);
            roster.hear(report, now);
            roster.expire(now);
            roster.common_format(now)
        };
        assert_eq!(common_after(29, new()), None);
        assert_eq!(common_after(31, report("old", 0)), Some(4));
        assert_eq!(common_after(60, new()), Some(4));
        assert_eq!(common_after(62, new()), Some(5));
    }

    #[test]
    fn a_node_that_missed_too_much_gets_the_whole_list() {
        let now = Instant::now();
        let mut roster = Roster::new(Vec::new(), true, LEASE, now);
        (0..2_000).for_each(|number| roster.hear(report(&number.to_string(), 0), now));
        let stale = [report("gone", 0).member];
        assert_eq!(roster.news_since(Some(1)).applied_to(&stale).unwrap().len(), 2_000);
    }
}
