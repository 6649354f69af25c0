//! Tells when a client's connection has done nothing for too long.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const IDLE_MAX: Duration = Duration::from_secs(30);
/// Someone may be reading a long answer in a pager.
const UNREAD_MAX: Duration = Duration::from_secs(3600);
/// Where connections take half of the node's file descriptors, these take the place of the two above.
const IDLE_MAX_IF_CROWDED: Duration = Duration::from_secs(1);
const UNREAD_MAX_IF_CROWDED: Duration = IDLE_MAX;
/// An answer of this length fits in a socket's buffer and in HTTP/2's first window.
const SENT_AT_ONCE_BYTES: u64 = 16 << 10;
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Of one connection, which may carry several requests at once.
#[derive(Clone)]
pub(crate) struct Activity(Arc<Mutex<State>>);

struct State {
    /// Requests for which the client waits on the node.
    at_work: usize,
    /// Whether an answer was a stream or a long one, of which the client may not have read the end.
    may_be_unread: bool,
    streams: usize,
    since: Instant,
}

/// The connection is not idle while this lives.
pub(crate) struct Work(Activity);

impl Activity {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(State {
            at_work: 0,
            may_be_unread: false,
            streams: 0,
            since: Instant::now(),
        })))
    }

    pub fn work(&self) -> Work {
        self.0.lock().at_work += 1;
        Work(self.clone())
    }

    pub fn watch(&self, body: Body) -> Body {
        let mut state = self.0.lock();
        if let Some(bytes) = body.size_hint().exact() {
            state.may_be_unread |= bytes > SENT_AT_ONCE_BYTES;
            return body;
        }
        (state.may_be_unread, state.streams) = (true, state.streams + 1);
        Body::new(Watched { body, activity: self.clone(), work: None })
    }

    /// Returns once the connection should take no more requests.
    pub async fn is_idle(&self, is_crowded: &impl Fn() -> bool) {
        self.until_still(is_crowded, |state| state.streams > 0).await;
    }

    /// Returns once the connection should be dropped with whatever it has not sent.
    pub async fn is_abandoned(&self, is_crowded: &impl Fn() -> bool) {
        self.until_still(is_crowded, |state| state.may_be_unread).await;
    }

    async fn until_still(&self, is_crowded: &impl Fn() -> bool, is_unread: fn(&State) -> bool) {
        loop {
            sleep(LOOK_EVERY).await;
            let state = self.0.lock();
            let limit = match (is_unread(&state), is_crowded()) {
                (false, false) => IDLE_MAX,
                (false, true) => IDLE_MAX_IF_CROWDED,
                (true, false) => UNREAD_MAX,
                (true, true) => UNREAD_MAX_IF_CROWDED,
            };
            if state.at_work == 0 && state.since.elapsed() >= limit {
                return;
            }
        }
    }
}

impl Drop for Work {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        (state.at_work, state.since) = (state.at_work - 1, Instant::now());
    }
}

/// A stream is at work while it has been asked for more and has none yet, as a quiet feed of alerts is.
struct Watched {
    body: Body,
    activity: Activity,
    work: Option<Work>,
}

impl HttpBody for Watched {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let work = self.work.take().unwrap_or_else(|| self.activity.work());
        let frame = Pin::new(&mut self.body).poll_frame(cx);
        self.work = frame.is_pending().then_some(work);
        frame
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.activity.0.lock().streams -= 1;
    }
}
