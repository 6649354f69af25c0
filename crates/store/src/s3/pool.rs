//! HTTP/1.1 connections to one server, which closes those that stand idle for a few seconds.
//!
//! A general client opens a connection for every request that finds none, and uses the newest first. Here a
//! request takes whichever is free first while a few are being opened, which bounds the handshakes that a
//! thread has to compute at once. Idle ones wait among the [`Spares`].
//!
//! A pool may also replace those that are closed before they are wanted again. S3 bills no handshake.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use http::Uri;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpResponseBody,
};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Sleep, sleep, timeout};

use super::client::{CONNECT_TIMEOUT, CONNECTION_IDLE_FOR, TLS, addresses_of};
use super::connection::Connection;
use super::head::{ReplyHead, head_of};
use super::silence::{PATIENCE, Sending, timed_out};
use super::socket::Socket;
use super::spares::Spares;
use crate::queue::{Queue, Rank};

/// About as many handshakes as one thread can compute while the first one's replies travel.
const OPENING_MAX: usize = 32;
/// Few at a time, so that they are not all closed at the same moment either.
const READIED_AT_ONCE: usize = 6;
const READIED_EVERY: Duration = Duration::from_millis(200);
/// A longer upload gets a task, so that it goes on while its caller computes.
const INLINE_UPLOAD_BYTES_MAX: usize = 64 << 10;
/// A reply that nobody wants, such as the loser's of a hedge, is read if that costs less than a new connection.
const SKIPPED_BYTES_MAX: u64 = 128 << 10;
const SKIPPED_WITHIN: Duration = Duration::from_secs(1);

pub(super) struct Pool {
    server: Uri,
    state: Mutex<State>,
    spares: Arc<Spares>,
    serves_small_hunts: Arc<AtomicBool>,
}

#[derive(Default)]
struct State {
    waiting: Queue<oneshot::Sender<io::Result<Box<Connection>>>>,
    opening: usize,
}

impl State {
    /// Gives it back if no request waits.
    fn give(&mut self, mut connection: io::Result<Box<Connection>>) -> Option<Box<Connection>> {
        while let Some(next) = self.waiting.pop() {
            connection = next.send(connection).err()?;
        }
        connection.ok()
    }
}

/// Counts as one being opened until dropped, even if that is with its runtime.
struct Opening(Arc<Pool>);

/// A connection that is lent to one request, and then serves as its reply's body.
pub(super) struct Lease {
    /// None once it has failed or gone back.
    connection: Option<Box<Connection>>,
    pool: Arc<Pool>,
    stall_timer: Pin<Box<Sleep>>,
    _counted: Option<Arc<()>>,
}

fn failed(cause: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, cause)
}

impl Pool {
    pub fn start(server: Uri, spares: Arc<Spares>, serves_small_hunts: Arc<AtomicBool>) -> Arc<Self> {
        let pool = Arc::new(Self { server, state: Mutex::default(), spares, serves_small_hunts });
        tokio::spawn(tend(Arc::downgrade(&pool)));
        pool
    }

    /// The request names only a path and a query.
    pub async fn send(self: &Arc<Self>, request: &HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.body().content_length() <= INLINE_UPLOAD_BYTES_MAX {
            return self.send_on_any(request).await;
        }
        let (pool, request, mut task) = (self.clone(), request.clone(), JoinSet::new());
        task.spawn(async move { pool.send_on_any(&request).await });
        task.join_next().await.expect("it has a task").map_err(failed)?
    }

    /// Whether one more request would only wait with the others, and have no connection opened for it.
    pub fn is_swamped(&self) -> bool {
        self.state.lock().waiting.len() > OPENING_MAX
    }

    pub fn close_idle_connections(&self) {
        self.spares.close_all();
    }

    async fn send_on_any(self: &Arc<Self>, request: &HttpRequest) -> Result<HttpResponse, HttpError> {
        let rank = request.extensions().get().copied().unwrap_or(Rank::FIRST);
        let (head, body) =
            self.exchange(&head_of(request), request.body(), rank, request.extensions().get()).await?;
        body.into_reply(head)
    }

    pub async fn exchange(
        self: &Arc<Self>,
        head: &[u8],
        body: &HttpRequestBody,
        rank: Rank,
        sending: Option<&Sending>,
    ) -> Result<(ReplyHead, Lease), HttpError> {
        let _counted = self.serves_small_hunts().then(|| self.spares.count_small_request());
        let connection = timeout(PATIENCE, self.take_ready(rank)).await.map_err(|_| timed_out())??;
        let progress = connection.progress().clone();
        if let Some(sending) = sending {
            sending.begin(&progress, body.content_length());
        }
        let mut lease =
            Lease { connection: None, pool: self.clone(), stall_timer: Box::pin(sleep(PATIENCE)), _counted };
        let head = tokio::select! {
            biased;
            head = lease.connection.insert(connection).send(head, body) => head.map_err(failed),
            error = poll_fn(|context| progress.poll_stalled(lease.stall_timer.as_mut(), context)) => Err(error),
        };
        let head = head.inspect_err(|_| lease.connection = None)?;
        progress.restart();
        Ok((head, lease))
    }

    fn serves_small_hunts(&self) -> bool {
        self.serves_small_hunts.load(Relaxed)
    }

    async fn take_ready(self: &Arc<Self>, rank: Rank) -> Result<Box<Connection>, HttpError> {
        loop {
            if let Some(connection) = self.take(rank).await.map_err(failed)?.made_ready() {
                return Ok(connection);
            }
        }
    }

    async fn take(self: &Arc<Self>, rank: Rank) -> io::Result<Box<Connection>> {
        let handed = {
            let mut state = self.state.lock();
            if state.waiting.is_empty()
                && let Some(connection) = self.spares.take(self.serves_small_hunts())
            {
                return Ok(connection);
            }
            let (sender, handed) = oneshot::channel();
            state.waiting.push(rank, sender);
            handed
        };
        self.open_more(0);
        handed.await.map_err(io::Error::other)?
    }

    fn take_back(self: &Arc<Self>, mut connection: Box<Connection>) {
        if connection.is_last_request() {
            return;
        }
        if connection.is_idle() {
            return self.hand_on(Ok(connection));
        }
        let (Ok(runtime), pool) = (Handle::try_current(), self.clone()) else { return };
        runtime.spawn(async move {
            if let Ok(Some(())) = timeout(SKIPPED_WITHIN, connection.skip_reply(SKIPPED_BYTES_MAX)).await {
                pool.hand_on(Ok(connection));
            }
        });
    }

    /// A failure to open one goes to one request.
    fn hand_on(&self, connection: io::Result<Box<Connection>>) {
        // Under the lock, or a request could find no spare and start to wait in between.
        let mut state = self.state.lock();
        state.give(connection).into_iter().for_each(|unwanted| self.spares.put(unwanted));
    }

    /// One for each waiting request that another pool has none to spare for, and `spare` more.
    fn open_more(self: &Arc<Self>, spare: usize) {
        let more = {
            let mut state = self.state.lock();
            while !state.waiting.is_empty()
                && let Some(connection) = self.spares.take(self.serves_small_hunts())
            {
                state.give(Ok(connection)).into_iter().for_each(|unwanted| self.spares.put(unwanted));
            }
            let more = (state.waiting.len() + spare).min(OPENING_MAX).saturating_sub(state.opening);
            state.opening += more;
            more
        };
        for opening in (0..more).map(|_| Opening(self.clone())) {
            tokio::spawn(async move {
                let pool = opening.0.clone();
                let opened = timeout(CONNECT_TIMEOUT, pool.open()).await;
                pool.hand_on(opened.unwrap_or_else(|late| Err(late.into())).map(Connection::new));
                drop(opening);
                pool.open_more(0);
            });
        }
    }

    async fn open(&self) -> io::Result<Socket> {
        let (host, is_tls) =
            (self.server.host().unwrap_or_default(), self.server.scheme_str() != Some("http"));
        let host = host.trim_matches(['[', ']']).to_owned();
        let port = self.server.port_u16().unwrap_or(if is_tls { 443 } else { 80 });
        let mut addresses = addresses_of(&host).await.map_err(io::Error::other)?;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        let stream = TcpStream::connect(&addresses[..]).await?;
        stream.set_nodelay(true)?;
        if !is_tls {
            return Ok(Socket::plain(stream));
        }
        let name = host.try_into().map_err(io::Error::other)?;
        Socket::secure(stream, TLS.get(), name).await.inspect_err(|error| TLS.note_failed_handshake(error))
    }
}

/// Closes those that have stood too long, and opens those that are to be ready.
async fn tend(pool: Weak<Pool>) {
    let mut missing = None;
    loop {
        sleep(if missing.is_some() { READIED_EVERY } else { CONNECTION_IDLE_FOR / 10 }).await;
        let Some(pool) = pool.upgrade() else { return };
        pool.spares.drop_closed();
        missing = pool.spares.missing().filter(|_| pool.serves_small_hunts());
        pool.open_more(missing.unwrap_or(0).min(READIED_AT_ONCE));
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        self.0.state.lock().opening -= 1;
    }
}

impl Lease {
    pub fn into_reply(self, head: ReplyHead) -> Result<HttpResponse, HttpError> {
        head.with_body(HttpResponseBody::new(self)).map_err(failed)
    }

    pub async fn bytes(mut self) -> Result<Bytes, HttpError> {
        let first = self.frame().await.transpose()?.and_then(|it| it.into_data().ok()).unwrap_or_default();
        if self.connection.is_none() {
            return Ok(first);
        }
        let mut rest = self.collect().await?.aggregate();
        let length = first.len() + rest.remaining();
        Ok(first.chain(&mut rest).copy_to_bytes(length))
    }
}

impl Body for Lease {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        let Self { connection: lent, pool, stall_timer, .. } = &mut *self;
        let Some(connection) = lent else { return Poll::Ready(None) };
        let part = match connection.poll_body(context) {
            Poll::Ready(part) => part.map_err(failed),
            Poll::Pending => Err(ready!(connection.progress().poll_stalled(stall_timer.as_mut(), context))),
        };
        if part.is_err() {
            *lent = None;
        } else if let Some(connection) = lent.take_if(|it| it.is_idle()) {
            pool.take_back(connection);
        }
        Poll::Ready(part.map(|part| part.map(Frame::data)).transpose())
    }

    fn size_hint(&self) -> SizeHint {
        self.connection.as_ref().and_then(|it| it.bytes_left()).map(SizeHint::with_exact).unwrap_or_default()
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if let Some(connection) = self.connection.take() {
            self.pool.take_back(connection);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use tokio::time::Instant;

    use super::super::spares::READY_FOR;
    use super::*;

    #[tokio::test]
    async fn connections_that_the_server_closes_are_replaced_for_a_while() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let pool = Pool::start(
            format!("http://{}", listener.local_addr().unwrap()).parse().unwrap(),
            Arc::default(),
            Arc::new(true.into()),
        );
        drop([(); 3].map(|()| pool.spares.count_small_request()));
        assert_eq!(pool.spares.missing(), Some(3));
        // Each is closed at once.
        for _ in 0..9 {
            timeout(READY_FOR, listener.accept()).await.unwrap().unwrap();
        }
        tokio::time::pause();
        sleep(READY_FOR).await;
        assert_eq!(pool.spares.missing(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn an_abandoned_request_leaves_its_connection_unless_the_reply_is_long_or_late() {
        for (bytes, after_millis, is_kept) in [(50_000, 500, true), (500_000, 500, false), (1, 5_000, false)]
        {
            let ((ours, mut theirs), pool) =
                (tokio::io::duplex(1 << 20), Pool::start(Uri::default(), Arc::default(), Arc::default()));
            pool.hand_on(Ok(Connection::new(Socket::plain(ours))));
            let request = http::Request::get("/a").body(Vec::new().into()).unwrap();
            assert!(timeout(Duration::from_millis(40), pool.send(&request)).await.is_err());
            let mut reply = async |body: &str| {
                sleep(Duration::from_millis(after_millis)).await;
                let reply = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len());
                _ = theirs.write_all(reply.as_bytes()).await;
            };
            reply(&"x".repeat(bytes)).await;
            sleep(SKIPPED_WITHIN).await;
            assert_eq!(pool.spares.len(), usize::from(is_kept));
            if is_kept {
                let (next, ()) = tokio::join!(pool.send(&request), reply("its own"));
                assert_eq!(next.unwrap().into_body().bytes().await.unwrap(), "its own");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_hunt_does_not_queue_behind_a_burst_of_other_reads() {
        let mut waits = Vec::new();
        for rank in [Rank::LAST, Rank(1)] {
            // So it opens no more than these 32.
            let pool = Pool::start(Uri::default(), Arc::default(), Arc::default());
            pool.state.lock().opening = OPENING_MAX;
            for (ours, mut theirs) in (0..32).map(|_| tokio::io::duplex(1_000)) {
                pool.hand_on(Ok(Connection::new(Socket::plain(ours))));
                tokio::spawn(async move {
                    while theirs.read(&mut [0; 1_000]).await.is_ok_and(|bytes| bytes > 0) {
                        sleep(Duration::from_millis(30)).await;
                        _ = theirs.write_all(b"HTTP/1.1 204 Done\r\n\r\n").await;
                    }
                });
            }
            let reads = async |count, rank: Rank| {
                let request = http::Request::get("/a").extension(rank).body(Vec::new().into()).unwrap();
                let started = Instant::now();
                join_all((0..count).map(|_| async { drop(pool.send(&request).await.unwrap()) })).await;
                started.elapsed().as_millis()
            };
            let hunt = async {
                sleep(Duration::from_millis(10)).await;
                reads(20, rank).await
            };
            waits.push(tokio::join!(reads(500, Rank::LAST), hunt));
        }
        assert_eq!(waits, [(480, 500), (510, 50)]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_takes_as_long_as_it_moves_and_a_silent_server_is_given_up() {
        for (seconds_of_reading, is_answered) in [(100, true), (50, false)] {
            let (ours, mut theirs) = tokio::io::duplex(1_000);
            let pool = Pool::start(Uri::default(), Arc::default(), Arc::default());
            pool.hand_on(Ok(Connection::new(Socket::plain(ours))));
            let sending = Sending::default();
            let server = async {
                for second in 0..seconds_of_reading {
                    sleep(Duration::from_secs(1)).await;
                    assert!(second == 0 || sending.is_moving());
                    theirs.read_exact(&mut [0; 40_000]).await.unwrap();
                }
                if is_answered {
                    theirs.write_all(b"HTTP/1.1 204 Done\r\n\r\n").await.unwrap();
                }
            };
            let (request, started) = (
                http::Request::put("/a").extension(sending.clone()).body(vec![0; 4_000_000].into()),
                Instant::now(),
            );
            let request = request.unwrap();
            let (reply, ()) = tokio::join!(pool.send(&request), server);
            assert_eq!((reply.is_ok(), sending.is_moving()), (is_answered, false));
            assert!(started.elapsed() <= Duration::from_secs(seconds_of_reading) + PATIENCE);
        }
    }
}
