//! The answering side: one port for nodes and clients alike.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Limited, StreamBody};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;

use crate::authority::NODE_NAME;
use crate::call::failed;
use crate::{Authority, NetError, Services, TlsError, wire};

const TLS_HANDSHAKE_BYTE: u8 = 0x16;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);

pub trait Connection: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Connection for T {}

pub struct ClientConnection {
    pub stream: Box<dyn Connection>,
    pub encrypted: bool,
}

#[derive(Clone)]
pub struct Port {
    services: Services,
    node_tls: Arc<ServerConfig>,
    client_tls: Arc<ServerConfig>,
}

impl Port {
    pub fn new(
        authority: &Authority,
        client_tls: ServerConfig,
        services: Services,
    ) -> Result<Self, TlsError> {
        Ok(Self {
            services,
            node_tls: Arc::new(authority.accepting_nodes()?),
            client_tls: Arc::new(client_tls),
        })
    }

    /// Serves the connection in the background if it is another node's, and hands it back if it is a client's.
    pub async fn admit(&self, socket: TcpStream) -> io::Result<Option<ClientConnection>> {
        tokio::time::timeout(HANDSHAKE_TIMEOUT, self.handshake(socket)).await?
    }

    async fn handshake(&self, socket: TcpStream) -> io::Result<Option<ClientConnection>> {
        socket.set_nodelay(true)?;
        let mut first = [0];
        socket.peek(&mut first).await?;
        if first != [TLS_HANDSHAKE_BYTE] {
            return Ok(Some(ClientConnection { stream: Box::new(socket), encrypted: false }));
        }
        let start = LazyConfigAcceptor::new(Default::default(), socket).await?;
        if start.client_hello().server_name() != Some(NODE_NAME) {
            let stream = Box::new(start.into_stream(self.client_tls.clone()).await?);
            return Ok(Some(ClientConnection { stream, encrypted: true }));
        }
        let stream = start.into_stream(self.node_tls.clone()).await?;
        tokio::spawn(serve_node(stream, self.services.clone()));
        Ok(None)
    }
}

async fn serve_node(stream: impl Connection + 'static, services: Services) {
    let answer = hyper::service::service_fn(move |request: hyper::Request<Incoming>| {
        let services = services.clone();
        async move {
            let (head, body) = request.into_parts();
            let replies = match Limited::new(body, wire::MESSAGE_BYTES_MAX).collect().await {
                Ok(body) => services.dispatch(head.uri.path().trim_start_matches('/'), body.to_bytes()),
                Err(error) => failed(NetError(error.to_string())),
            };
            Ok::<_, Infallible>(hyper::Response::new(StreamBody::new(wire::encode(replies))))
        }
    });
    let served = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .max_concurrent_streams(None)
        // Hedging cancels calls as a matter of course, and the peer is authenticated.
        .max_pending_accept_reset_streams(usize::MAX)
        .max_local_error_reset_streams(None)
        .initial_stream_window_size(wire::CALL_WINDOW_BYTES)
        .initial_connection_window_size(wire::CONNECTION_WINDOW_BYTES)
        .max_frame_size(wire::HTTP_FRAME_BYTES)
        .keep_alive_interval(wire::SILENCE_MAX)
        .keep_alive_timeout(wire::SILENCE_MAX)
        .auto_date_header(false)
        .serve_connection(TokioIo::new(stream), answer)
        .await;
    if let Err(error) = served {
        tracing::debug!(%error, "a node's connection ended");
    }
}
