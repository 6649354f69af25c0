//! JSON in, JSON lines out.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use spoor_search::SearchError;
use tokio::time::timeout;

use super::values;
use crate::access::Caller;
use crate::error::ApiError;
use crate::state::Node;

const BODY_BYTES_MAX: usize = 64 << 20;
const SILENCE_MAX: Duration = Duration::from_secs(30);
const LINES_PER_CHUNK: usize = 256;
/// A smaller body takes no more than its connection does.
const UNRESERVED_BYTES: usize = 256 << 10;
/// The body, and what it is parsed into.
const COPIES: usize = 3;

/// A request's body, refused if it is too large, or if its sender's other requests take too much memory.
pub(super) struct Upload(pub Bytes);

impl FromRequest<Arc<Node>> for Upload {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self, ApiError> {
        let (mut head, body) = request.into_parts();
        let Ok(caller) = Caller::from_request_parts(&mut head, node).await;
        let (mut chunks, mut body, mut reserved) = (body.into_data_stream(), Vec::new(), None);
        let stalled = |_| ApiError::new(StatusCode::REQUEST_TIMEOUT, "the rest of the request did not come");
        while let Some(chunk) = timeout(SILENCE_MAX, chunks.next()).await.map_err(stalled)? {
            body.extend_from_slice(&chunk.map_err(ApiError::invalid)?);
            if body.len() > BODY_BYTES_MAX {
                let message = format!("a request holds at most {} MiB", BODY_BYTES_MAX >> 20);
                return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
            } else if body.len() > UNRESERVED_BYTES {
                let memory = match &mut reserved {
                    Some(memory) => memory,
                    None => reserved.insert(node.searcher.reserve(&caller.name)),
                };
                memory.hold(COPIES * body.len()).map_err(|_| SearchError::Overloaded)?;
            }
        }
        node.tokens.check(&caller.pass)?;
        Ok(Self(body.into()))
    }
}

/// A JSON body, whatever its content type says, since `curl -d` says it is a form.
pub(super) struct Input<T>(pub T);

impl<T: DeserializeOwned> FromRequest<Arc<Node>> for Input<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self, ApiError> {
        let Upload(body) = Upload::from_request(request, node).await?;
        values::check_count(&body)
            .and_then(|()| serde_json::from_slice(&body))
            .map(Self)
            .map_err(|error| ApiError::invalid(format!("cannot read the request: {error}")))
    }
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

/// An error breaks off the response, so that a list cut short cannot look whole.
pub(super) fn lines<T: Serialize + Send + 'static>(
    items: impl Stream<Item = Result<T, ApiError>> + Send + 'static,
) -> Response {
    let chunks = items.ready_chunks(LINES_PER_CHUNK).map(|items| {
        let mut chunk = Vec::new();
        for item in items {
            serde_json::to_writer(
                &mut chunk,
                &item.map_err(|error| std::io::Error::other(error.body.to_string()))?,
            )?;
            chunk.push(b'\n');
        }
        Ok::<_, std::io::Error>(chunk)
    });
    ([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(chunks)).into_response()
}
