//! The shape of a call, apart from how it travels.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// `host:port`, as the node advertises it.
pub type NodeAddress = String;

/// The call may or may not have had its effect.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct NetError(pub String);

/// The replies to one call. Dropping it cancels the call, and not reading it holds the sender back.
/// It ends without an error only if the other side finished.
pub type Frames = BoxStream<'static, Result<Bytes, NetError>>;

/// Has no timeouts of its own: a call to a paused node waits until the caller gives up.
pub trait Transport: Send + Sync {
    fn open(&self, node: &NodeAddress, service: &str, request: Bytes) -> Frames;
}

pub type Service = Arc<dyn Fn(Bytes) -> Frames + Send + Sync>;

/// The services that one node answers, by name.
#[derive(Clone, Default)]
pub struct Services(Arc<RwLock<HashMap<&'static str, Service>>>);

impl Services {
    pub fn register(&self, name: &'static str, service: Service) {
        self.0.write().insert(name, service);
    }

    pub fn dispatch(&self, name: &str, request: Bytes) -> Frames {
        let service = self.0.read().get(name).cloned();
        match service {
            Some(service) => service(request),
            None => failed(NetError(format!("the node does not serve `{name}`"))),
        }
    }
}

pub(crate) fn failed(error: NetError) -> Frames {
    stream::iter([Err(error)]).boxed()
}

pub fn encode<T: Serialize>(message: &T) -> Result<Bytes, NetError> {
    postcard::to_stdvec(message).map(Bytes::from).map_err(|error| NetError(format!("cannot encode: {error}")))
}

pub fn decode<T: DeserializeOwned>(frame: &[u8]) -> Result<T, NetError> {
    postcard::from_bytes(frame).map_err(|error| NetError(format!("cannot decode: {error}")))
}

/// A service that answers each request with a stream.
pub fn serve_stream<Q, R, S>(handler: impl Fn(Q) -> S + Send + Sync + 'static) -> Service
where
    Q: DeserializeOwned,
    R: Serialize,
    S: Stream<Item = R> + Send + 'static,
{
    Arc::new(move |request| match decode(&request) {
        Ok(request) => handler(request).map(|reply| encode(&reply)).boxed(),
        Err(error) => failed(error),
    })
}

/// A service that answers each request once. The future is dropped if the caller leaves.
pub fn serve<Q, R, F>(handler: impl Fn(Q) -> F + Send + Sync + 'static) -> Service
where
    Q: DeserializeOwned,
    R: Serialize,
    F: Future<Output = R> + Send + 'static,
{
    serve_stream(move |request| stream::once(handler(request)))
}

pub fn call_stream<Q: Serialize, R: DeserializeOwned>(
    transport: &dyn Transport,
    node: &NodeAddress,
    service: &'static str,
    request: &Q,
) -> BoxStream<'static, Result<R, NetError>> {
    let frames = encode(request).map_or_else(failed, |request| transport.open(node, service, request));
    frames.map(|frame| decode(&frame?)).boxed()
}

pub async fn call<Q: Serialize, R: DeserializeOwned>(
    transport: &dyn Transport,
    node: &NodeAddress,
    service: &'static str,
    request: &Q,
) -> Result<R, NetError> {
    let reply = call_stream(transport, node, service, request).next().await;
    reply.unwrap_or_else(|| Err(NetError(format!("{node} sent no reply"))))
}
