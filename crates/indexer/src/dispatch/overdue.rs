//! Which leases of new files are taking too long, as policy with no I/O.
//!
//! A node with a choked network still renews its leases, while their alerts wait. So an idle node is
//! given the same files, and the ledger takes whichever commit comes first.

use std::collections::BTreeMap;
use std::time::Duration;

use spoor_net::NodeAddress;
use tokio::time::Instant;

use super::{Lease, LeaseId};

const ALLOWANCE: Duration = Duration::from_secs(3);
/// About half of what a slow core does with thousands of rules.
const SLOW_WORK_PER_SECOND: f64 = 40e6;

#[derive(Clone)]
pub(super) struct Term {
    pub holder: NodeAddress,
    began: Instant,
    allowed: Duration,
}

#[derive(Default)]
pub(super) struct Deadlines(BTreeMap<LeaseId, Term>);

impl Deadlines {
    pub fn start(&mut self, lease: &Lease, holder: NodeAddress, now: Instant) {
        let work: f64 = lease.files.iter().map(|file| file.task.work() as f64).sum();
        let allowed = ALLOWANCE + Duration::from_secs_f64(work / SLOW_WORK_PER_SECOND);
        self.0.insert(lease.id, Term { holder, began: now, allowed });
    }

    /// The files may be slow for everyone, so each successor gets twice as long.
    pub fn pass_on(&mut self, late: &Term, id: LeaseId, holder: NodeAddress, now: Instant) {
        self.0.insert(id, Term { holder, began: now, allowed: late.allowed * 2 });
    }

    pub fn overdue(&mut self, is_held: impl Fn(LeaseId) -> bool, now: Instant) -> Vec<(LeaseId, Term)> {
        self.0.retain(|id, _| is_held(*id));
        let late = self.0.iter().filter(|(_, term)| now - term.began > term.allowed);
        late.map(|(id, term)| (*id, term.clone())).collect()
    }
}
