//! HTTP/1.1, which is all that S3 speaks, with or without TLS.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use super::gateway::Gateway;

/// The first byte that a TLS client sends, and no HTTP client does.
const TLS_HANDSHAKE: u8 = 0x16;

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
    Ok(hyper::server::conn::http1::Builder::new().serve_connection(TokioIo::new(stream), service).await?)
}
