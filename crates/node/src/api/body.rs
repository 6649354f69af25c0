//! JSON in, JSON lines out.

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{ApiError, BODY_BYTES_MAX};

const LINES_PER_CHUNK: usize = 256;

/// A request's body, refused in our own error format if it is too large.
pub(super) struct Upload(pub Bytes);

impl<S: Send + Sync> FromRequest<S> for Upload {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        Bytes::from_request(request, state).await.map(Self).map_err(|refusal| {
            ApiError::new(
                refusal.status(),
                format!("{}; a request holds at most {} MiB", refusal.body_text(), BODY_BYTES_MAX >> 20),
            )
        })
    }
}

/// A JSON body, whatever its content type says, since `curl -d` says it is a form.
pub(super) struct Input<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Input<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        let Upload(body) = Upload::from_request(request, state).await?;
        serde_json::from_slice(&body)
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
