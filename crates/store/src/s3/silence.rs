//! A transfer may take any time while its bytes keep moving.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
};
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep, timeout};

/// A request is given up when less than a step has moved for so long.
pub(super) const PATIENCE: Duration = Duration::from_secs(30);
/// A trickle of single bytes is no progress.
const STEP_BYTES: usize = 32 << 10;
const UNMETERED_STEP_BYTES: usize = 1 << 20;

/// The kernel takes a slow upload in bursts, seconds apart.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// When the last whole step had moved, and the bytes in all.
#[derive(Clone)]
pub(super) struct Progress(Arc<Mutex<(Instant, usize)>>);

tokio::task_local! {
    static ARRIVALS: Arrivals;
}

/// Tells reads that are slow from those that have stopped, before any of them has ended.
#[derive(Clone)]
pub struct Arrivals(Progress);

impl Default for Arrivals {
    fn default() -> Self {
        Self(Progress::new())
    }
}

impl Arrivals {
    /// Counts what it receives, and its success as a whole step.
    pub async fn watch<T, E>(&self, read: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        ARRIVALS.scope(self.clone(), read).await.inspect(|_| self.0.restart())
    }

    /// When the reads together last completed a step.
    pub fn last_step(&self) -> Instant {
        self.0.0.lock().0
    }

    /// For whatever watches the read that is being polled.
    pub fn note(bytes: usize) {
        let _ = ARRIVALS.try_with(|it| it.0.note(bytes));
    }
}

/// In a request's extensions, shows its sender how far it has come: its connection, and the count at which it is sent.
#[derive(Clone, Default)]
pub(crate) struct Sending(Arc<Mutex<Option<(Progress, usize)>>>);

impl Sending {
    pub(super) fn begin(&self, connection: &Progress, bytes: usize) {
        let sent_at = connection.0.lock().1 + bytes;
        *self.0.lock() = Some((connection.clone(), sent_at));
    }

    /// Whether its body is still on its way out.
    pub fn is_moving(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|(connection, sent_at)| {
            let (moved_at, sent) = *connection.0.lock();
            sent < *sent_at && moved_at.elapsed() < LONGEST_PAUSE
        })
    }
}

impl Progress {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new((Instant::now(), 0))))
    }

    pub fn restart(&self) {
        self.0.lock().0 = Instant::now();
    }

    pub fn note(&self, bytes: usize) {
        let mut last = self.0.lock();
        if last.1 % STEP_BYTES + bytes >= STEP_BYTES {
            last.0 = Instant::now();
        }
        last.1 += bytes;
    }

    pub fn poll_stalled(&self, mut timer: Pin<&mut Sleep>, context: &mut Context<'_>) -> Poll<HttpError> {
        loop {
            ready!(timer.as_mut().poll(context));
            let due = self.0.lock().0 + PATIENCE;
            if due <= Instant::now() {
                return Poll::Ready(timed_out());
            }
            timer.as_mut().reset(due);
        }
    }
}

pub(super) fn timed_out() -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, io::Error::from(io::ErrorKind::TimedOut))
}

/// For a client that does not show how far an upload has come, so each step of it gets its time.
pub(super) async fn send_unmetered(
    client: &HttpClient,
    request: HttpRequest,
) -> Result<HttpResponse, HttpError> {
    let steps = 1 + request.body().content_length() / UNMETERED_STEP_BYTES;
    timeout(PATIENCE * steps as u32, client.execute(request)).await.unwrap_or_else(|_| Err(timed_out()))
}

/// A reply's body that fails once it has stalled.
pub(super) fn until_stalled(body: HttpResponseBody) -> HttpResponseBody {
    HttpResponseBody::new(Watched { body, progress: Progress::new(), timer: Box::pin(sleep(PATIENCE)) })
}

struct Watched {
    body: HttpResponseBody,
    progress: Progress,
    timer: Pin<Box<Sleep>>,
}

impl Body for Watched {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        let Self { body, progress, timer } = &mut *self;
        let Poll::Ready(frame) = Pin::new(body).poll_frame(context) else {
            return progress.poll_stalled(timer.as_mut(), context).map(|error| Some(Err(error)));
        };
        if let Some(Ok(frame)) = &frame {
            let bytes = frame.data_ref().map_or(0, Bytes::len);
            progress.note(bytes);
            Arrivals::note(bytes);
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use http_body_util::StreamBody;

    use super::*;

    #[derive(Debug)]
    struct AnswersAfter(u64);

    #[async_trait::async_trait]
    impl object_store::client::HttpService for AnswersAfter {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            sleep(Duration::from_secs(self.0)).await;
            Ok(HttpResponse::new(Bytes::new().into()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn through_a_proxy_a_request_gets_time_for_its_size() {
        for (bytes, seconds, is_answered) in
            [(0, 29, true), (0, 31, false), (4 << 20, 140, true), (4 << 20, 160, false)]
        {
            let (client, request) =
                (HttpClient::new(AnswersAfter(seconds)), HttpRequest::new(vec![0; bytes].into()));
            assert_eq!(send_unmetered(&client, request).await.is_ok(), is_answered, "{bytes} {seconds}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_body_arrives_and_a_trickle_is_given_up() {
        for (bytes_a_second, seconds) in [(4_000, 100), (1, 30)] {
            let chunks = stream::repeat(Bytes::from(vec![0; bytes_a_second])).take(100).then(|chunk| async {
                sleep(Duration::from_secs(1)).await;
                Ok(Frame::data(chunk))
            });
            let started = Instant::now();
            let read = until_stalled(HttpResponseBody::new(StreamBody::new(chunks))).bytes().await;
            assert_eq!((read.is_ok(), started.elapsed().as_secs()), (seconds == 100, seconds));
        }
    }
}
