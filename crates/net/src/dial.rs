//! The calling side: one mutually authenticated connection per peer, opened on demand.

use std::collections::HashMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use http_body_util::Full;
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use crate::authority::NODE_NAME;
use crate::{Authority, Frames, NetError, NodeAddress, Services, TlsError, Transport, wire};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const IDLE_MAX: Duration = Duration::from_secs(120);

type Sender = SendRequest<Full<Bytes>>;
/// Shared, so that calls made while a connection opens all wait for that one.
type Link = Shared<BoxFuture<'static, Result<Sender, NetError>>>;

pub struct Dialer {
    me: NodeAddress,
    /// Calls to this node itself skip the network.
    local: Services,
    tls: TlsConnector,
    links: Mutex<HashMap<NodeAddress, (Link, Instant)>>,
}

impl Dialer {
    pub fn new(authority: &Authority, me: NodeAddress, local: Services) -> Result<Self, TlsError> {
        let tls = Arc::new(authority.dialling_nodes()?).into();
        Ok(Self { me, local, tls, links: Mutex::default() })
    }

    fn link(&self, node: &NodeAddress) -> Link {
        let now = Instant::now();
        let mut links = self.links.lock();
        if let Some((link, used)) = links.get_mut(node)
            && link.peek().is_none_or(|opened| opened.as_ref().is_ok_and(|sender| !sender.is_closed()))
        {
            *used = now;
            return link.clone();
        }
        links.retain(|_, (_, used)| now - *used < IDLE_MAX);
        let connecting = tokio::time::timeout(CONNECT_TIMEOUT, connect(self.tls.clone(), node.clone()));
        let link = async { connecting.await? }.map_err(|error| NetError(error.to_string())).boxed().shared();
        // Callers may give up; the outcome must be known all the same.
        tokio::spawn(link.clone());
        links.insert(node.clone(), (link.clone(), now));
        link
    }
}

async fn connect(tls: TlsConnector, node: NodeAddress) -> Result<Sender, Box<dyn Error + Send + Sync>> {
    let socket = TcpStream::connect(&node).await?;
    socket.set_nodelay(true)?;
    let socket = tls.connect(NODE_NAME.try_into()?, socket).await?;
    let (sender, connection) = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .initial_stream_window_size(wire::CALL_WINDOW_BYTES)
        .initial_connection_window_size(wire::CONNECTION_WINDOW_BYTES)
        .max_frame_size(wire::HTTP_FRAME_BYTES)
        .keep_alive_interval(wire::PING_INTERVAL)
        .keep_alive_timeout(wire::SILENCE_MAX)
        .handshake(TokioIo::new(socket))
        .await?;
    tokio::spawn(connection);
    Ok(sender)
}

impl Transport for Dialer {
    fn open(&self, node: &NodeAddress, service: &str, request: Bytes) -> Frames {
        if *node == self.me {
            return self.local.dispatch(service, request);
        }
        let link = self.link(node);
        let request = hyper::Request::post(format!("https://{NODE_NAME}/{service}")).body(Full::new(request));
        let replies = async move {
            let request = request.map_err(|error| NetError(error.to_string()))?;
            let response = link.await?.send_request(request).await;
            Ok(wire::decode(response.map_err(|error| NetError(error.to_string()))?.into_body()))
        };
        let node = node.clone();
        replies
            .try_flatten_stream()
            .map_err(move |error: NetError| NetError(format!("{node}: {error}")))
            .boxed()
    }
}
