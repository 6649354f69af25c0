//! The idle connections to one server, which all of a node's hunts share whatever their thread and bucket.
//!
//! A handshake costs as much processor time as two hunted lines, and S3 closes a connection after a few idle seconds.
//! So the longest idle goes first, and the trickle of small hunts keeps open what the next large one needs.
//! journal/line-cost.md has the figures.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime;
use tokio::time::Instant;

use super::client::CONNECTION_IDLE_FOR;
use super::connection::Connection;

/// Enough for a node's part of several small hunts.
const READY_MAX: usize = 192;
pub(super) const READY_FOR: Duration = Duration::from_secs(60);
/// So many of the ready ones are left for small hunts.
const RESERVED_MAX: usize = 48;
/// While none has been idle for so long, a thread takes one that it has just used. That saves moving it over.
const IN_NO_DANGER_FOR: Duration = Duration::from_millis(500);
const LATEST_SEARCHED: usize = 64;

#[derive(Default)]
pub(super) struct Spares {
    state: Mutex<State>,
    /// Each request of a small hunt that has a connection or waits for one holds a clone.
    small_requests: Arc<()>,
}

#[derive(Default)]
struct State {
    /// The longest idle first.
    idle: VecDeque<Idle>,
    /// The most that small hunts needed at once of late, and when.
    needed: Option<(usize, Instant)>,
}

struct Idle {
    connection: Box<Connection>,
    since: Instant,
    /// The connection's, at hand for searching.
    runtime: runtime::Id,
}

impl State {
    fn needed_lately(&self) -> usize {
        self.needed.filter(|(_, at)| at.elapsed() < READY_FOR).map_or(0, |(needed, _)| needed)
    }
}

impl Spares {
    pub fn put(&self, connection: Box<Connection>) {
        let idle = Idle { runtime: connection.runtime(), connection, since: Instant::now() };
        self.state.lock().idle.push_back(idle);
    }

    /// It may belong to another runtime, or have been closed.
    pub fn take(&self, is_for_small_hunt: bool) -> Option<Box<Connection>> {
        let (here, now) = (runtime::Handle::current().id(), Instant::now());
        let mut state = self.state.lock();
        if !is_for_small_hunt && state.idle.len() <= state.needed_lately().min(RESERVED_MAX) {
            return None;
        }
        let idle = &mut state.idle;
        let may_choose = now < idle.front()?.since + IN_NO_DANGER_FOR;
        let mut latest = (0..idle.len()).rev().take(if may_choose { LATEST_SEARCHED } else { 0 });
        let at = latest.find(|&at| idle[at].runtime == here).unwrap_or(0);
        idle.remove(at).map(|it| it.connection)
    }

    /// The request counts until the result is dropped.
    pub fn count_small_request(&self) -> Arc<()> {
        let (mut state, needed) = (self.state.lock(), READY_MAX.min(self.small_requests_under_way() + 1));
        if needed >= state.needed_lately() {
            state.needed = Some((needed, Instant::now()));
        }
        self.small_requests.clone()
    }

    fn small_requests_under_way(&self) -> usize {
        Arc::strong_count(&self.small_requests) - 1
    }

    /// How many more should be ready. None if no small hunt has come of late.
    pub fn missing(&self) -> Option<usize> {
        let state = self.state.lock();
        let needed = Some(state.needed_lately()).filter(|&needed| needed > 0)?;
        Some(needed.saturating_sub(state.idle.len() + self.small_requests_under_way()))
    }

    /// Those that have stood too long, for the server or for us, are the first.
    pub fn drop_closed(&self) {
        let is_closed =
            |it: &mut Idle| !it.connection.can_take_request() || it.since.elapsed() >= CONNECTION_IDLE_FOR;
        // Closing one is a system call, which must not keep other threads from the lock.
        let next = || self.state.lock().idle.pop_front_if(is_closed);
        std::iter::from_fn(next).for_each(drop);
    }

    pub fn close_all(&self) {
        let _closed_after_the_lock = std::mem::take(&mut self.state.lock().idle);
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.state.lock().idle.len()
    }
}

#[cfg(test)]
mod tests {
    use super::super::socket::Socket;
    use super::*;

    fn spares(count: usize) -> Spares {
        let spares = Spares::default();
        (0..count).for_each(|_| spares.put(Connection::new(Socket::plain(tokio::io::duplex(1).0))));
        spares
    }

    #[tokio::test(start_paused = true)]
    async fn one_request_at_a_time_keeps_many_from_standing_idle_for_long() {
        let spares = spares(400);
        for _ in 0..2_000 {
            let connection = spares.take(true).unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
            spares.put(connection);
            assert!(spares.state.lock().idle[0].since.elapsed() < Duration::from_secs(5));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_hunt_leaves_some_for_small_ones_while_those_come() {
        let spares = spares(100);
        let take_all = |is_for_small_hunt| std::iter::from_fn(|| spares.take(is_for_small_hunt)).count();
        drop([(); 20].map(|()| spares.count_small_request()));
        assert_eq!((take_all(false), spares.missing()), (80, Some(0)));
        assert!(spares.take(true).is_some());
        assert_eq!(spares.missing(), Some(1));
        tokio::time::sleep(READY_FOR).await;
        assert_eq!((take_all(false), spares.missing()), (19, None));
    }
}
