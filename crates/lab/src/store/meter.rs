//! Request rates per prefix, over all store processes.
//!
//! Asking one process about every request would make it the bottleneck. Instead each reports its counts
//! to the first shard a few times a second, and learns what share of requests each busy prefix admits.
//! A request is counted by its key's owner, since there may be far more forwarders than shards.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub const REPORT_INTERVAL: Duration = Duration::from_millis(250);
const WINDOW: Duration = Duration::from_secs(1);

/// By partition, for reads and for writes.
pub type Shares = HashMap<String, [f64; 2]>;

/// The part of a request's fate that depends on how busy its partition is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Limit {
    pub per_second: u32,
    /// The request is throttled if its partition admits no more than this share.
    pub draw: f64,
}

/// A process's own counts, and the last verdict.
#[derive(Default)]
pub struct Meter {
    /// Each request counts as the part of a second's allowance that it uses.
    used: Mutex<Shares>,
    admitted: Mutex<Shares>,
}

impl Meter {
    /// Counts the request either way.
    pub fn admits(&self, partition: &str, writes: bool, limit: Limit) -> bool {
        self.used.lock().entry(partition.into()).or_default()[usize::from(writes)] +=
            1.0 / f64::from(limit.per_second.max(1));
        self.admitted.lock().get(partition).is_none_or(|shares| limit.draw < shares[usize::from(writes)])
    }

    pub fn take_report(&self) -> Shares {
        std::mem::take(&mut self.used.lock())
    }

    pub fn set_admitted(&self, admitted: Shares) {
        *self.admitted.lock() = admitted;
    }
}

/// The last second's reports of all processes.
#[derive(Default)]
pub struct Window {
    reports: VecDeque<(Instant, Shares)>,
    totals: Shares,
}

impl Window {
    /// Gives the admitted shares of those partitions in the report that are over their limit.
    pub fn add(&mut self, now: Instant, report: Shares) -> Shares {
        // Half an interval short, so that jitter never puts a fifth report of one process in the window.
        let expired = |(at, _): &mut (Instant, Shares)| now - *at > WINDOW - REPORT_INTERVAL / 2;
        while let Some((_, old)) = self.reports.pop_front_if(expired) {
            for (partition, used) in old {
                let total = self.totals.remove(&partition).unwrap_or_default();
                let left = [total[0] - used[0], total[1] - used[1]];
                if left.iter().any(|&left| left > 1e-12) {
                    self.totals.insert(partition, left);
                }
            }
        }
        let mut admitted = Shares::new();
        for (partition, used) in &report {
            let total = self.totals.entry(partition.clone()).or_default();
            *total = [total[0] + used[0], total[1] + used[1]];
            if total.iter().any(|&total| total > 1.0) {
                admitted.insert(partition.clone(), total.map(|total| 1.0 / total.max(1.0)));
            }
        }
        self.reports.push_back((now, report));
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_holds_for_all_processes_together_and_lifts_again() {
        let (mut window, start) = (Window::default(), Instant::now());
        let report = || Shares::from([("hot".into(), [0.8, 0.1]), ("cold".into(), [0.1, 0.0])]);
        assert!(window.add(start, report()).is_empty());
        assert_eq!(window.add(start, report()), Shares::from([("hot".into(), [0.625, 1.0])]));
        assert!(window.add(start + WINDOW, report()).is_empty());
    }
}
