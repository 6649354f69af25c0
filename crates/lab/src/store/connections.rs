//! HTTP/1.1 for clients, as on S3, with or without TLS; HTTP/2 between the store's own processes.
//!
//! With a connection for each request under way, a shard that fell behind was buried in new connections.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use super::gateway::Gateway;

/// The first byte that a TLS client sends, and no HTTP client does.
const TLS_HANDSHAKE: u8 = 0x16;

const STREAM_WINDOW: u32 = 1 << 20;
/// So large that slow readers never hold up the others.
const CONNECTION_WINDOW: u32 = 1 << 30;
const FRAME_BYTES: u32 = 256 << 10;
/// After a partition, a new connection is quicker than waiting for TCP to try the old one again.
const SILENCE: Duration = Duration::from_secs(4);

/// Keeps one connection to each shard.
pub fn client() -> Client<HttpConnector, Full<Bytes>> {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(SILENCE));
    Client::builder(TokioExecutor::new())
        .timer(TokioTimer::new())
        .http2_only(true)
        .http2_initial_stream_window_size(STREAM_WINDOW)
        .http2_initial_connection_window_size(CONNECTION_WINDOW)
        .http2_max_frame_size(FRAME_BYTES)
        .http2_max_concurrent_reset_streams(usize::MAX)
        .http2_keep_alive_interval(SILENCE)
        .http2_keep_alive_timeout(SILENCE)
        .pool_idle_timeout(None)
        .build(connector)
}

pub fn tls(certificate: &Path, key: &Path) -> anyhow::Result<TlsAcceptor> {
    let mut config = spoor_net::client_facing_tls(certificate, key)?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}

pub async fn accept(listener: TcpListener, tls: Option<TlsAcceptor>, gateway: &Arc<Gateway>) {
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((stream, _)) => _ = connections.spawn(serve(stream, tls.clone(), gateway.clone())),
            Err(error) => {
                eprintln!("cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    }
}

async fn serve(stream: TcpStream, tls: Option<TlsAcceptor>, gateway: Arc<Gateway>) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let mut first = [0];
    stream.peek(&mut first).await?;
    let stream = match tls {
        Some(tls) if first == [TLS_HANDSHAKE] => Either::Left(Box::new(tls.accept(stream).await?)),
        _ => Either::Right(stream),
    };
    let service = hyper::service::service_fn(move |request| gateway.clone().handle(request));
    let mut http = auto::Builder::new(TokioExecutor::new());
    // Hedging cancels requests by the thousand, which the defaults take for an attack.
    http.http2()
        .max_pending_accept_reset_streams(usize::MAX)
        .max_local_error_reset_streams(None)
        .max_concurrent_streams(None)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_BYTES);
    http.serve_connection(TokioIo::new(stream), service).await.map_err(anyhow::Error::from_boxed)
}
