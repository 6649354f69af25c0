//! When each kind of fault was at work, and so what it may excuse.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

pub const COLLECTED: &str = "part of the index is gone";
/// Requests that were sent, and member lists that were given, during a fault outlast it by up to this.
const AFTERMATH: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outage {
    Store,
    /// The store says that objects do not exist.
    Lies,
    /// A node is dead or cut off, or messages are lost.
    Peers,
    Pause,
}

/// When each was last mended. `None` while it lasts.
#[derive(Default)]
pub struct Outages(BTreeMap<Outage, Option<Instant>>);

impl Outages {
    pub fn begin(&mut self, outage: Outage) {
        self.0.insert(outage, None);
    }

    pub fn end_all(&mut self) {
        self.0.values_mut().for_each(|mended| _ = mended.get_or_insert_with(Instant::now));
    }

    /// Whether a search that began then may have this reason for a gap.
    pub fn excuse(&self, reason: &str, began: Instant) -> bool {
        causes_of(reason).iter().any(|outage| self.was_at_work(*outage, began))
    }

    pub fn has_been(&self, outage: Outage) -> bool {
        self.0.contains_key(&outage)
    }

    pub fn was_at_work(&self, outage: Outage, since: Instant) -> bool {
        self.0.get(&outage).is_some_and(|mended| mended.is_none_or(|at| since <= at + AFTERMATH))
    }
}

fn causes_of(reason: &str) -> &'static [Outage] {
    let after_address =
        reason.strip_prefix("node").map(|rest| rest.trim_start_matches(|c: char| c.is_ascii_digit()));
    match (reason, after_address) {
        ("the store is unavailable", _) => &[Outage::Store],
        ("no worker made progress on it before the deadline", _) => {
            &[Outage::Store, Outage::Peers, Outage::Pause]
        }
        ("connection lost", _)
        | (_, Some(": connection refused" | ": connection reset" | " sent no reply")) => &[Outage::Peers],
        (COLLECTED, _) => &[Outage::Lies],
        _ if reason.starts_with("log file ") && reason.ends_with(": deleted") => &[Outage::Lies],
        _ => &[],
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_needs_a_fault_of_its_own_kind_at_its_own_time() {
    let (mut outages, refused) = (Outages::default(), "node3: connection refused");
    assert!(!outages.excuse(refused, Instant::now()));
    outages.begin(Outage::Peers);
    assert!(outages.excuse(refused, Instant::now()));
    assert!(!outages.excuse("node3: cannot decode", Instant::now()));
    assert!(!outages.excuse("the store is unavailable", Instant::now()));
    outages.end_all();
    assert!(!outages.excuse(refused, Instant::now() + AFTERMATH * 2));
}
