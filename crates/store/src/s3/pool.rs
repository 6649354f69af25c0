//! HTTP/1.1 connections to one server, which closes those that stand idle for a few seconds.
//!
//! A general client opens a connection for every request that finds none, and uses the newest first. Here a
//! request takes whichever is free first while a few are being opened, which bounds the handshakes that a
//! thread has to compute at once. And they are used in rotation, so a trickle of requests keeps them all open.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::Uri;
use http::header::CONNECTION;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpResponseBody,
};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::client::{CONNECT_TIMEOUT, CONNECTION_IDLE_FOR, TLS, addresses_of};
use super::silence::{Metered, PATIENCE, Progress, Sending, timed_out};

/// About as many handshakes as one thread can compute while the first one's replies travel.
const OPENING_MAX: usize = 32;

struct Connection {
    requests: SendRequest<HttpRequestBody>,
    sent: Progress,
}

pub(super) struct Pool {
    server: Uri,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The longest idle first.
    idle: VecDeque<(Connection, Instant)>,
    waiting: VecDeque<oneshot::Sender<io::Result<Connection>>>,
    opening: usize,
}

/// Counts as one being opened until dropped, even if that is with its runtime.
struct Opening(Arc<Pool>);

/// Gives its connection back once it has been read.
struct Reply {
    body: Incoming,
    has_ended: bool,
    reusable: Option<(Connection, Arc<Pool>)>,
}

fn failed(cause: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, cause)
}

impl Pool {
    pub fn start(server: Uri) -> Arc<Self> {
        let pool = Arc::new(Self { server, state: Mutex::default() });
        tokio::spawn(close_idle(Arc::downgrade(&pool)));
        pool
    }

    /// The request names only a path and a query.
    pub async fn send(self: &Arc<Self>, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (reply, connection) = self.send_on_any(request).await?;
        let is_last = reply.headers().get(CONNECTION).is_some_and(|it| it == "close");
        let reusable = (!is_last).then(|| (connection, self.clone()));
        Ok(reply.map(|body| HttpResponseBody::new(Reply { body, has_ended: false, reusable })))
    }

    pub fn close_idle_connections(&self) {
        self.state.lock().idle.clear();
    }

    async fn send_on_any(
        self: &Arc<Self>,
        mut request: HttpRequest,
    ) -> Result<(http::Response<Incoming>, Connection), HttpError> {
        let sent_by = Instant::now() + PATIENCE;
        loop {
            let mut connection = timeout_at(sent_by, self.take_ready()).await.map_err(|_| timed_out())??;
            if let Some(sending) = request.extensions().get::<Sending>() {
                sending.begin(&connection.sent, request.body().content_length());
            }
            let reply = tokio::select! {
                biased;
                reply = connection.requests.try_send_request(request) => reply,
                error = connection.sent.stalled() => return Err(error),
            };
            match reply {
                Ok(reply) => return Ok((reply, connection)),
                // It closed before anything was sent.
                Err(mut error) => request = error.take_message().ok_or_else(|| failed(error.into_error()))?,
            }
        }
    }

    async fn take_ready(self: &Arc<Self>) -> Result<Connection, HttpError> {
        loop {
            let mut connection = self.take().await.map_err(failed)?;
            if connection.requests.ready().await.is_ok() {
                return Ok(connection);
            }
        }
    }

    async fn take(self: &Arc<Self>) -> io::Result<Connection> {
        let handed = {
            let mut state = self.state.lock();
            if let Some((connection, _)) = state.idle.pop_front() {
                return Ok(connection);
            }
            let (sender, handed) = oneshot::channel();
            state.waiting.push_back(sender);
            handed
        };
        self.open_more();
        handed.await.map_err(io::Error::other)?
    }

    /// A failure to open one goes to one request.
    fn hand_on(&self, mut connection: io::Result<Connection>) {
        let mut state = self.state.lock();
        while let Some(next) = state.waiting.pop_front() {
            let Err(unwanted) = next.send(connection) else { return };
            connection = unwanted;
        }
        state.idle.extend(connection.map(|connection| (connection, Instant::now())));
    }

    fn open_more(self: &Arc<Self>) {
        let more = {
            let mut state = self.state.lock();
            let more = state.waiting.len().min(OPENING_MAX).saturating_sub(state.opening);
            state.opening += more;
            more
        };
        for opening in (0..more).map(|_| Opening(self.clone())) {
            tokio::spawn(async move {
                let pool = opening.0.clone();
                let opened = timeout(CONNECT_TIMEOUT, pool.open()).await;
                pool.hand_on(opened.unwrap_or_else(|late| Err(late.into())));
                drop(opening);
                pool.open_more();
            });
        }
    }

    async fn open(&self) -> io::Result<Connection> {
        let (host, is_tls) =
            (self.server.host().unwrap_or_default(), self.server.scheme_str() != Some("http"));
        let host = host.trim_matches(['[', ']']).to_owned();
        let port = self.server.port_u16().unwrap_or(if is_tls { 443 } else { 80 });
        let mut addresses = addresses_of(&host).await.map_err(io::Error::other)?;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        let stream = TcpStream::connect(&addresses[..]).await?;
        stream.set_nodelay(true)?;
        if !is_tls {
            return speak_http(stream).await;
        }
        let name = host.try_into().map_err(io::Error::other)?;
        let stream = tokio_rustls::TlsConnector::from(TLS.get()).connect(name, stream).await;
        speak_http(stream.inspect_err(|error| TLS.note_failed_handshake(error))?).await
    }
}

async fn speak_http(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) -> io::Result<Connection> {
    let sent = Progress::new();
    let (requests, traffic) =
        handshake(TokioIo::new(Metered(stream, sent.clone()))).await.map_err(io::Error::other)?;
    tokio::spawn(traffic);
    Ok(Connection { requests, sent })
}

async fn close_idle(pool: Weak<Pool>) {
    loop {
        sleep(CONNECTION_IDLE_FOR / 10).await;
        let Some(pool) = pool.upgrade() else { return };
        let is_kept = |(it, since): &(Connection, Instant)| {
            !it.requests.is_closed() && since.elapsed() < CONNECTION_IDLE_FOR
        };
        pool.state.lock().idle.retain(is_kept);
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        self.0.state.lock().opening -= 1;
    }
}

impl Body for Reply {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        self.has_ended = frame.is_none();
        Poll::Ready(frame.map(|frame| frame.map_err(failed)))
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        if let Some((connection, pool)) =
            self.reusable.take().filter(|_| self.has_ended || self.body.is_end_stream())
        {
            pool.hand_on(Ok(connection));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_upload_takes_as_long_as_it_moves_and_a_silent_server_is_given_up() {
        for (seconds_of_reading, is_answered) in [(100, true), (50, false)] {
            let (ours, mut theirs) = tokio::io::duplex(1_000);
            let pool = Pool::start(Uri::default());
            pool.hand_on(speak_http(ours).await);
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
            let (reply, ()) = tokio::join!(pool.send(request.unwrap()), server);
            assert_eq!((reply.is_ok(), sending.is_moving()), (is_answered, false));
            assert!(started.elapsed() <= Duration::from_secs(seconds_of_reading) + PATIENCE);
        }
    }
}
