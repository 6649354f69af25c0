//! JSON in, JSON lines out.

use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use spoor_search::{Events, Reservation, SearchError};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::values;
use crate::access::Caller;
use crate::error::ApiError;
use crate::state::Node;

pub(super) const JSON_LINES: &str = "application/x-ndjson";
const BODY_BYTES_MAX: usize = 64 << 20;
const SILENCE_MAX: Duration = Duration::from_secs(30);
const CHUNK_BYTES: usize = 64 << 10;
/// A smaller body takes no more than its connection does.
const UNRESERVED_BYTES: usize = 256 << 10;
/// The body, and what it is parsed into.
const COPIES: usize = 3;

/// A request's body, refused if it is too large, or if its sender's other requests take too much memory.
/// It stays in the node's budget for as long as it is kept.
pub(super) struct Upload(pub Bytes);

/// Bytes that count against the node's budget until they are dropped.
struct Reserved<B = Vec<u8>> {
    bytes: B,
    memory: Reservation,
}

impl Reserved {
    fn new(memory: Reservation) -> Self {
        Self { bytes: Vec::new(), memory }
    }
}

impl<B: AsRef<[u8]>> AsRef<[u8]> for Reserved<B> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

impl io::Write for Reserved {
    fn write(&mut self, more: &[u8]) -> io::Result<usize> {
        let [before, after] = [0, more.len()].map(|more| (self.bytes.len() + more) / UNRESERVED_BYTES);
        if after > before {
            self.memory.hold(after * UNRESERVED_BYTES).map_err(io::Error::other)?;
        }
        io::Write::write(&mut self.bytes, more)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl FromRequest<Arc<Node>> for Upload {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self, ApiError> {
        let (mut head, body) = request.into_parts();
        let Ok(caller) = Caller::from_request_parts(&mut head, node).await;
        let (mut chunks, mut body) = (body.into_data_stream(), Vec::new());
        let mut memory = node.searcher.reserve(&caller.name);
        while let Some(chunk) = next_chunk(&mut chunks).await? {
            body.extend_from_slice(&chunk);
            check_length(body.len(), BODY_BYTES_MAX)?;
            if body.len() > UNRESERVED_BYTES {
                memory.hold_body(COPIES * body.len())?;
            }
        }
        node.tokens.check(&caller.pass)?;
        Ok(Self(Bytes::from_owner(Reserved { bytes: body, memory })))
    }
}

async fn next_chunk(chunks: &mut BodyDataStream) -> Result<Option<Bytes>, ApiError> {
    let stalled = |_| ApiError::new(StatusCode::REQUEST_TIMEOUT, "the rest of the request did not come");
    timeout(SILENCE_MAX, chunks.next()).await.map_err(stalled)?.transpose().map_err(ApiError::invalid)
}

fn check_length(bytes: usize, most: usize) -> Result<(), ApiError> {
    let message = || format!("a request holds at most {} MiB", most >> 20);
    if bytes > most { Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message())) } else { Ok(()) }
}

/// A body that may be too large for memory, in a temporary file.
pub(super) struct Spooled {
    pub file: std::fs::File,
    pub bytes: usize,
    pub sha256: String,
}

pub(super) async fn spool(body: Body, most_bytes: usize) -> Result<Spooled, ApiError> {
    let unwritable = |error| ApiError::unavailable(format!("cannot write a temporary file: {error}"));
    let mut file = tokio::fs::File::from_std(tempfile::tempfile().map_err(unwritable)?);
    let (mut chunks, mut hash, mut bytes) = (body.into_data_stream(), Sha256::new(), 0);
    while let Some(chunk) = next_chunk(&mut chunks).await? {
        bytes += chunk.len();
        check_length(bytes, most_bytes)?;
        hash.update(&chunk);
        file.write_all(&chunk).await.map_err(unwritable)?;
    }
    file.flush().await.map_err(unwritable)?;
    Ok(Spooled { file: file.into_std().await, bytes, sha256: hex::encode(hash.finalize()) })
}

/// A JSON body, whatever its content type says, since `curl -d` says it is a form.
pub(super) struct Input<T>(pub T);

impl<T: DeserializeOwned + Send + 'static> FromRequest<Arc<Node>> for Input<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self, ApiError> {
        Queued::from_request(request, node).await.map(|Queued(input, _)| Self(input))
    }
}

/// As [`Input`], for a request that waits for a turn. Keep the upload until then, so that the budget bounds the queue.
pub(super) struct Queued<T>(pub T, pub Upload);

impl<T: DeserializeOwned + Send + 'static> FromRequest<Arc<Node>> for Queued<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self, ApiError> {
        let upload = Upload::from_request(request, node).await?;
        let is_small = upload.0.len() <= UNRESERVED_BYTES;
        let parse = move || {
            values::check_count(&upload.0)
                .and_then(|()| serde_json::from_slice(&upload.0))
                .map(|input| Self(input, upload))
                .map_err(|error| ApiError::invalid(format!("cannot read the request: {error}")))
        };
        if is_small {
            parse()
        } else {
            tokio::task::spawn_blocking(parse).await.map_err(ApiError::unavailable)?
        }
    }
}

/// Keeps a large answer that was made at once in the budget until it is sent, since its reader may never read it.
pub(super) async fn charge_answer(
    State(node): State<Arc<Node>>,
    caller: Caller,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (head, body) = next.run(request).await.into_parts();
    let Some(length) = body.size_hint().exact().filter(|&length| length > UNRESERVED_BYTES as u64) else {
        return Ok(Response::from_parts(head, body));
    };
    let mut memory = node.searcher.reserve(&caller.name);
    memory.hold_body(length as usize)?;
    let bytes = axum::body::to_bytes(body, usize::MAX).await.map_err(ApiError::unavailable)?;
    Ok(Response::from_parts(head, Bytes::from_owner(Reserved { bytes, memory }).into()))
}

/// An answer that may be many times as large as its request. Call it off the threads that serve.
pub(super) fn json_within(answer: &impl Serialize, memory: Reservation) -> Result<Response, ApiError> {
    let mut body = Reserved::new(memory);
    serde_json::to_writer(&mut body, answer).map_err(|_| {
        SearchError::TooLarge("the answer needs more memory than the node has left; send less at once".into())
    })?;
    Ok(([(CONTENT_TYPE, "application/json")], body.bytes).into_response())
}

pub(super) struct Params<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Params<T> {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let params = axum::extract::Query::try_from_uri(&request.uri);
        params.map(|params| Self(params.0)).map_err(|refusal| ApiError::invalid(refusal.body_text()))
    }
}

pub(super) fn list<T: Serialize + Send + 'static>(items: Vec<T>) -> Response {
    lines(stream::iter(items).map(Ok))
}

pub(super) fn events(events: Events) -> Response {
    lines(events.map(Ok))
}

/// Each chunk holds whole lines.
pub(super) fn encoded_lines(chunks: impl Stream<Item = Bytes> + Send + 'static) -> Response {
    ([(CONTENT_TYPE, JSON_LINES)], Body::from_stream(chunks.map(io::Result::Ok))).into_response()
}

/// An error breaks off the response, so that a list cut short cannot look whole.
pub(super) fn lines<T: Serialize + Send + 'static>(
    items: impl Stream<Item = Result<T, ApiError>> + Send + 'static,
) -> Response {
    let (mut items, mut is_broken) = (items.boxed().fuse(), false);
    // The server drops what it has not flushed when a body fails.
    let mut flushed = tokio::task::yield_now().boxed().fuse();
    let chunks = stream::poll_fn(move |context| {
        if is_broken {
            return flushed.poll_unpin(context).map(|()| Some(Err(io::Error::other("the list has failed"))));
        }
        let mut chunk = Vec::new();
        while chunk.len() < CHUNK_BYTES && !is_broken {
            match items.poll_next_unpin(context) {
                Poll::Ready(Some(Err(error))) => {
                    // With no line end, so that no reader takes it for an item.
                    chunk.extend(
                        serde_json::json!({ "type": "error", "error": error.body["error"] })
                            .to_string()
                            .bytes(),
                    );
                    is_broken = true;
                }
                Poll::Ready(Some(Ok(item))) => {
                    serde_json::to_writer(&mut chunk, &item).map_err(io::Error::from)?;
                    chunk.push(b'\n');
                }
                nothing if chunk.is_empty() => return nothing.map(|_| None),
                _ => break,
            }
        }
        Poll::Ready(Some(Ok::<_, io::Error>(chunk)))
    });
    ([(CONTENT_TYPE, JSON_LINES)], Body::from_stream(chunks)).into_response()
}
