//! Accepts connections, and serves HTTP on those that are clients'.

mod balancers;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, StatusCode, Version};
use axum::routing::get_service;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use spoor_net::Port;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};
use tower::ServiceExt;

use self::balancers::Balancers;
use crate::error::ApiError;
use crate::idle::Activity;

/// Room for every node of a large cluster to dial a new leader at once.
const BACKLOG: u32 = 4096;
const PAUSE_AFTER_ACCEPT_ERROR: Duration = Duration::from_millis(50);

pub(crate) struct Server {
    address: SocketAddr,
    shared: Shared,
    _accepting: AbortOnDropHandle<()>,
}

#[derive(Clone)]
struct Shared {
    port: Port,
    allow_plain_http: bool,
    /// Nodes must be answered while the catalog starts. Clients wait for this.
    router: watch::Sender<Option<Router>>,
    balancers: Arc<Mutex<Balancers>>,
    /// Requests are still taken, but no connection is kept for another.
    leaving: CancellationToken,
    closing: CancellationToken,
    clients: TaskTracker,
    /// With more clients than this, the node may lack file descriptors for its own work.
    crowd: usize,
}

/// How many files this process may have open.
pub(crate) fn descriptors() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into()) as usize
}

impl Server {
    pub async fn bind(listen: &str) -> Result<TcpListener> {
        let bind = async {
            let address = tokio::net::lookup_host(listen).await?.next().context("it has no address")?;
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.set_keepalive(true)?;
            socket.bind(address)?;
            anyhow::Ok(socket.listen(BACKLOG)?)
        };
        bind.await.with_context(|| format!("cannot listen on {listen}"))
    }

    pub fn start(listener: TcpListener, port: Port, allow_plain_http: bool) -> Result<Self> {
        let address = listener.local_addr()?;
        let shared = Shared {
            port,
            allow_plain_http,
            router: Default::default(),
            balancers: Default::default(),
            leaving: Default::default(),
            closing: Default::default(),
            clients: Default::default(),
            crowd: descriptors() / 2,
        };
        let accepting = AbortOnDropHandle::new(tokio::spawn(shared.clone().accept(listener)));
        Ok(Self { address, shared, _accepting: accepting })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn open(&self, router: Router) {
        self.shared.router.send_replace(Some(router));
    }

    /// Call it once `/readyz` fails. It serves on until load balancers have seen that, and then closes each client
    /// connection after its current request. Other nodes are still served.
    pub async fn finish_clients(&self, has_peers: bool) {
        self.shared.leaving.cancel();
        let all_know = self.shared.balancers.lock().all_know_by(Instant::now(), has_peers);
        sleep_until(all_know).await;
        self.shared.closing.cancel();
        self.shared.clients.close();
        self.shared.clients.wait().await;
    }
}

impl Shared {
    async fn accept(self, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((socket, peer)) => drop(tokio::spawn(self.clone().serve(socket, peer))),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(PAUSE_AFTER_ACCEPT_ERROR).await;
                }
            }
        }
    }

    async fn serve(self, socket: TcpStream, peer: SocketAddr) -> Result<()> {
        let is_local = peer.ip().to_canonical().is_loopback() || peer.ip() == socket.local_addr()?.ip();
        let Some(client) = self.port.admit(socket).await? else { return Ok(()) };
        let _open = self.clients.token();
        let mut router = self.router.subscribe().wait_for(Option::is_some).await?.clone().unwrap_or_default();
        if !(client.encrypted || is_local || self.allow_plain_http) {
            router = only_probes(router);
        }
        let activity = Activity::new();
        let (watching, balancers, leaving) = (activity.clone(), self.balancers.clone(), self.leaving.clone());
        let router = tower::service_fn(move |mut request: axum::http::Request<_>| {
            request.extensions_mut().insert(peer);
            if request.uri().path() == "/readyz" {
                balancers.lock().note_check(peer.ip(), Instant::now());
            }
            // HTTP/1 has no other way to close a connection that cannot cross the client's next request.
            let is_last = leaving.is_cancelled() && request.version() == Version::HTTP_11;
            let (activity, work, response) =
                (watching.clone(), watching.work(), router.clone().oneshot(request));
            async move {
                let _work = work;
                response.await.map(|mut response| {
                    if is_last {
                        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                    }
                    response.map(|body| activity.watch(body))
                })
            }
        });
        let mut http = auto::Builder::new(TokioExecutor::new());
        http.http1().timer(TokioTimer::new());
        let mut connection = std::pin::pin!(
            http.serve_connection(TokioIo::new(client.stream), TowerToHyperService::new(router))
        );
        // A client that has only just connected is still owed the answer to its first request.
        let closing = async {
            tokio::join!(self.closing.cancelled(), tokio::time::sleep(Duration::from_millis(200)));
        };
        let is_crowded = || self.clients.len() > self.crowd;
        tokio::select! {
            _ = connection.as_mut() => return Ok(()),
            () = closing => {}
            () = activity.is_idle(&is_crowded) => {}
        }
        connection.as_mut().graceful_shutdown();
        tokio::select! {
            _ = connection => {}
            () = activity.is_abandoned(&is_crowded) => {}
        }
        Ok(())
    }
}

/// A load balancer's health checks carry no token and learn nothing.
fn only_probes(router: Router) -> Router {
    let refusal = "this node takes only HTTPS from other machines; \
                   behind a proxy that ends TLS, start it with --allow-plain-http";
    Router::new()
        .route("/healthz", get_service(router.clone()))
        .route("/readyz", get_service(router))
        .fallback(async move || ApiError::new(StatusCode::BAD_REQUEST, refusal))
}

#[cfg(test)]
mod tests {
    use spoor_net::Authority;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    async fn start(allow_plain_http: bool) -> Server {
        let authority = Authority::from_key(&Authority::generate_key().unwrap()).unwrap();
        let tls = authority.client_facing_tls(vec!["localhost".into()]).unwrap();
        let port = Port::new(&authority, tls, Default::default()).unwrap();
        Server::start(Server::bind("127.0.0.1:0").await.unwrap(), port, allow_plain_http).unwrap()
    }

    /// The status of a plain request that the server takes to come from `peer`.
    async fn status(peer: &str, path: &str, allow_plain_http: bool) -> String {
        let server = start(allow_plain_http).await;
        server.open(Router::new().fallback(async || "ok"));
        let side_door = Server::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(side_door.local_addr().unwrap()).await.unwrap();
        tokio::spawn(server.shared.clone().serve(side_door.accept().await.unwrap().0, peer.parse().unwrap()));
        client.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
        let mut reply = String::new();
        client.read_to_string(&mut reply).await.unwrap();
        reply.split(' ').nth(1).unwrap().to_owned()
    }

    #[tokio::test]
    async fn a_connection_that_does_nothing_is_closed_but_a_quiet_feed_is_not() {
        let server = start(false).await;
        let quiet =
            async || axum::body::Body::from_stream(futures::stream::pending::<std::io::Result<String>>());
        server.open(Router::new().fallback(quiet));
        let connect = async |first: &[u8]| {
            let mut client = TcpStream::connect(server.address()).await.unwrap();
            client.write_all(first).await.unwrap();
            client.read_u8().await.unwrap();
            client
        };
        let mut idle = connect(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await;
        let _feed = connect(b"GET / HTTP/1.1\r\n\r\n").await;
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(2 * 3600)).await;
        assert_eq!(server.shared.clients.len(), 1);
        idle.read_to_end(&mut Vec::new()).await.unwrap();
    }

    #[tokio::test]
    async fn a_long_answer_that_is_made_at_once_waits_for_a_slow_reader() {
        const BYTES: usize = 64 << 20;
        let server = start(false).await;
        server.open(Router::new().fallback(async || vec![0u8; BYTES]));
        let mut client = TcpStream::connect(server.address()).await.unwrap();
        client.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        client.read_u8().await.unwrap();
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(600)).await;
        tokio::time::resume();
        assert!(client.read_to_end(&mut Vec::new()).await.unwrap() > BYTES);
    }

    #[tokio::test]
    async fn another_machine_may_use_plain_http_only_for_health_checks_or_when_allowed() {
        for (peer, path, allowed, expected) in [
            ("192.0.2.1:5", "/api/v1/status", false, "400"),
            ("192.0.2.1:5", "/", false, "400"),
            ("192.0.2.1:5", "/readyz", false, "200"),
            ("192.0.2.1:5", "/api/v1/status", true, "200"),
            ("[::ffff:127.0.0.1]:5", "/api/v1/status", false, "200"),
        ] {
            assert_eq!(status(peer, path, allowed).await, expected, "{peer} {path} {allowed}");
        }
    }
}
