//! How long a node that is stopping must go on answering, as policy with no I/O.
//!
//! A load balancer sends requests until a few of its checks of `/readyz` have failed, and those that come after the node
//! has gone are lost. The checks themselves say how long that takes, so a node that nobody checks stops at once.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use tokio::time::Instant;

/// It leaves the last requests five of the seconds that a node may take to stop.
const WAIT_MAX: Duration = Duration::from_secs(15);
/// By default Kubernetes and HAProxy act on the third failure, and AWS on the second. One more lets that take effect.
const CHECKS_AWAITED: u32 = 4;
/// Several balancers may share an address, so the longest of its last intervals counts.
const CHECKS_KEPT: usize = 4;
/// Anyone may check, with no token.
const ADDRESSES_MAX: usize = 1_024;

#[derive(Default)]
pub(super) struct Balancers(HashMap<IpAddr, Checks>);

#[derive(Default)]
struct Checks {
    last: VecDeque<Instant>,
    /// Two were further apart than any balancer that could be waited for.
    has_paused: bool,
}

impl Balancers {
    pub fn note_check(&mut self, from: IpAddr, now: Instant) {
        if self.0.len() >= ADDRESSES_MAX && !self.0.contains_key(&from) {
            let stalest =
                self.0.iter().min_by_key(|(_, checks)| checks.last.back()).map(|(address, _)| *address);
            stalest.and_then(|address| self.0.remove(&address));
        }
        let Checks { last: checks, has_paused } = self.0.entry(from).or_default();
        // After so long it is a new series, or no balancer that could be waited for.
        if checks.back().is_some_and(|last| now - *last > WAIT_MAX) {
            checks.clear();
            *has_paused = true;
        }
        checks.push_back(now);
        checks.drain(..checks.len().saturating_sub(CHECKS_KEPT));
    }

    /// When all will have taken the node out, if their checks fail from now on. One that has only begun to check may be as
    /// slow as any. That is waited for only if there is another node to which it could turn.
    pub fn all_know_by(&self, now: Instant, has_peers: bool) -> Instant {
        let knows_by = |Checks { last: checks, has_paused }: &Checks| {
            if has_peers && !has_paused && checks.len() < CHECKS_KEPT && now - *checks.back()? <= WAIT_MAX {
                return Some(now + WAIT_MAX);
            }
            let interval = checks.iter().zip(checks.iter().skip(1)).map(|(one, next)| *next - *one).max()?;
            Some(*checks.back()? + interval * CHECKS_AWAITED)
        };
        self.0.values().filter_map(knows_by).fold(now, Instant::max).min(now + WAIT_MAX)
    }
}

#[test]
fn the_wait_follows_the_slowest_balancer_that_still_checks() {
    let start = Instant::now();
    let wait_at_100 = |checks: &[(u8, u64)]| {
        let (mut balancers, at) = (Balancers::default(), |second| start + Duration::from_secs(second));
        checks.iter().for_each(|&(host, second)| balancers.note_check([10, 0, 0, host].into(), at(second)));
        (balancers.all_know_by(at(100), false) - at(100)).as_secs()
    };
    assert_eq!(wait_at_100(&[]), 0);
    assert_eq!(wait_at_100(&[(1, 1), (1, 2), (2, 50), (2, 99)]), 0);
    assert_eq!(wait_at_100(&[(1, 98), (1, 99), (2, 96), (2, 99)]), 11);
    assert_eq!(wait_at_100(&[(1, 85), (1, 95)]), 15);
}

#[test]
fn a_balancer_that_has_only_begun_to_check_gets_the_longest_wait() {
    let start = Instant::now();
    let wait_at_100 = |checks: &[u64], has_peers| {
        let (mut balancers, at) = (Balancers::default(), |second| start + Duration::from_secs(second));
        checks.iter().for_each(|&second| balancers.note_check([10, 0, 0, 1].into(), at(second)));
        (balancers.all_know_by(at(100), has_peers) - at(100)).as_secs()
    };
    assert_eq!([wait_at_100(&[98], true), wait_at_100(&[98, 98], true)], [15, 15]);
    assert_eq!([wait_at_100(&[98], false), wait_at_100(&[80], true), wait_at_100(&[50, 99], true)], [0; 3]);
    assert_eq!(wait_at_100(&[96, 97, 98, 99], true), 3);
}
