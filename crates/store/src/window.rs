//! Holds bulk reads to a number of bytes under way, and measures the queue that they cause.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

/// A small read still takes a connection, and the store's time.
const LEAST_READ_BYTES: u64 = 16 << 10;

/// One read always fits, however large, unless the window has no bytes at all.
pub struct Window {
    state: Mutex<State>,
    /// Held by the read that is next, so that small ones cannot keep a large one out.
    next: tokio::sync::Mutex<()>,
    room: Notify,
}

#[derive(Default)]
struct State {
    bytes: u64,
    under_way: u64,
    computing: Duration,
    readings: Vec<Reading>,
}

/// What one request saw.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// The room that it took in the window.
    pub bytes: u64,
    pub first_byte: Duration,
    /// The part of `first_byte` in which the reader had nothing else to do. A reply that lies unread
    /// says nothing about the network.
    pub waited: Duration,
}

/// A read's room, given back when dropped.
pub(crate) struct Room<'a> {
    window: &'a Window,
    bytes: u64,
}

impl Window {
    pub fn new(bytes: u64) -> Self {
        let state = Mutex::new(State { bytes, ..State::default() });
        Self { state, next: Default::default(), room: Notify::new() }
    }

    pub fn resize(&self, bytes: u64) {
        self.state.lock().bytes = bytes;
        self.room.notify_one();
    }

    /// It lets no read begin, and none is left under way.
    pub fn is_shut(&self) -> bool {
        let state = self.state.lock();
        state.bytes == 0 && state.under_way == 0
    }

    /// Those since the last call.
    pub fn take_readings(&self) -> Vec<Reading> {
        std::mem::take(&mut self.state.lock().readings)
    }

    /// Runs the work that makes the reads, and notes how long it computes.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        let timed = std::future::poll_fn(|context| {
            let started = Instant::now();
            let polled = work.as_mut().poll(context);
            self.state.lock().computing += started.elapsed();
            polled
        });
        timed.await
    }

    pub(crate) async fn enter(&self, bytes: u64) -> Room<'_> {
        let (bytes, _next) = (bytes.max(LEAST_READ_BYTES), self.next.lock().await);
        while !self.state.lock().take(bytes) {
            self.room.notified().await;
        }
        Room { window: self, bytes }
    }
}

impl State {
    fn take(&mut self, bytes: u64) -> bool {
        let fits =
            (self.under_way == 0 && self.bytes > 0) || self.under_way.saturating_add(bytes) <= self.bytes;
        self.under_way += if fits { bytes } else { 0 };
        fits
    }
}

impl Room<'_> {
    /// Awaits the head of a reply.
    pub(crate) async fn time<T, E>(&self, request: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let (started, computing) = (Instant::now(), self.window.state.lock().computing);
        let reply = request.await?;
        let (first_byte, mut state) = (started.elapsed(), self.window.state.lock());
        let waited = first_byte.saturating_sub(state.computing - computing);
        state.readings.push(Reading { bytes: self.bytes, first_byte, waited });
        Ok(reply)
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.window.state.lock().under_way -= self.bytes;
        self.window.room.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    const MIB: u64 = 1 << 20;

    #[tokio::test]
    async fn reads_take_turns_within_the_window_and_one_always_fits() {
        let window = Window::new(2 * MIB);
        let first = window.enter(MIB).await;
        let (mut large, mut small) = (window.enter(8 * MIB).boxed(), window.enter(1).boxed());
        assert!(poll!(&mut large).is_pending() && poll!(&mut small).is_pending());
        drop(first);
        let _large = large.await;
        assert!(poll!(&mut small).is_pending());
        window.resize(9 * MIB);
        assert!(poll!(&mut small).is_ready());
    }

    #[tokio::test]
    async fn a_window_of_nothing_lets_no_read_begin_and_is_shut_once_the_last_has_ended() {
        let window = Window::new(MIB);
        let first = window.enter(1).await;
        window.resize(0);
        assert!(!window.is_shut());
        drop(first);
        let mut next = window.enter(1).boxed();
        assert!(poll!(&mut next).is_pending() && window.is_shut());
        window.resize(1);
        assert!(poll!(&mut next).is_ready());
    }
}
