//! What a rule remembers of its [spellings](super::spellings): the bursts that have alerted, and how far joining has come.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, Timestamp};

use super::event::Kind;
use super::group::{Finding, Stretch};
use crate::counting::{Counting, key_hash};

/// They never leave memory. Past so many the older half is forgotten, and a file that late can page their bursts again.
const MOST_BURSTS: usize = 1 << 16;

/// Findings, each with the hash of its [`Side`], its start, and whether its rule was silenced.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bursts(BTreeSet<(u64, Timestamp, Kind, bool)>);

/// A name's joint groups under all readings, or all the groups of its spellings.
#[derive(Clone, Copy)]
struct Side(u64);

impl Side {
    /// That of the group, and the other.
    fn both(rule: &Counting, key: &[String]) -> [Self; 2] {
        let joint = key_hash(&rule.joint_key(rule.values_in(key)));
        if rule.is_joint(key) { [joint, !joint] } else { [!joint, joint] }.map(Self)
    }
}

impl Bursts {
    pub(super) fn add(&mut self, rule: &Counting, key: &[String], burst: Stretch) {
        let [Side(hash), _] = Side::both(rule, key);
        self.0.insert((hash, burst.first, burst.kind, burst.is_silent));
    }

    /// Whether the other kind of group has found the burst. Only an alert mutes an alert.
    pub(super) fn mute(&self, rule: &Counting, key: &[String], burst: Stretch) -> bool {
        let [_, Side(hash)] = Side::both(rule, key);
        let from = (hash, burst.first.minus(rule.span), Kind::Historical, false);
        let mut near = self.0.range(from..=(hash, burst.first.plus(rule.span), Kind::Live, true));
        near.any(|&(.., kind, is_silent)| kind >= burst.kind && (burst.is_silent || !is_silent))
    }

    pub(super) fn forget_the_oldest(&mut self) {
        if self.0.len() > MOST_BURSTS {
            let mut starts = Vec::from_iter(self.0.iter().map(|it| it.1));
            let (_, &mut middle, _) = starts.select_nth_unstable(MOST_BURSTS / 2);
            self.0.retain(|it| it.1 > middle);
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Spellings {
    /// Those of the joint groups, and of all groups if there are several readings. None while the rule has no joint groups.
    pub bursts: Option<Bursts>,
    pub has_unstored_bursts: bool,
    /// It has to wait while a large group is scanned, when no match may move.
    pub wants_joining: bool,
    /// The pages whose pieces are yet to be copied to their joint groups.
    pub unjoined: BTreeSet<ObjectId>,
    /// The findings of joint groups in this round, and by reading those of the others, for which they wait.
    pub(super) waiting: Vec<(Vec<String>, Finding)>,
    pub(super) by_reading: BTreeMap<String, Bursts>,
}
