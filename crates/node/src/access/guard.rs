//! Holds a request to its token from its first byte to its last, not only when its headers arrive.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures::StreamExt;

use super::tokens::Pass;
use super::{Caller, Tokens};
use crate::error::ApiError;

/// Whatever a handler has read is no newer than the node's latest snapshot. So if the token stands in that
/// whenever bytes leave, they hold nothing from after its revocation. A handler that is still at work then is dropped.
pub(crate) async fn reads(
    State(tokens): State<Arc<Tokens>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (caller, request) = Caller::identify(&tokens, request).await?;
    let response = tokens.while_valid(&caller.pass, next.run(request)).await?;
    if response.body().size_hint().exact().is_some() {
        return Ok(response);
    }
    Ok(response.map(|body| {
        let state = (body.into_data_stream(), tokens, caller);
        Body::from_stream(futures::stream::try_unfold(state, async |(mut chunks, tokens, caller)| {
            let chunk = tokio::select! {
                chunk = chunks.next() => chunk,
                () = tokens.lapse_of(&caller.pass) => None,
            };
            // An error breaks off the response, so that it cannot look whole.
            tokens.check(&caller.pass).map_err(|error| axum::Error::new(error.body.to_string()))?;
            Ok::<_, axum::Error>(chunk.transpose()?.map(|chunk| (chunk, (chunks, tokens, caller))))
        }))
    }))
}

/// Within [`reads`], for an answer from memory. A node that is cut off from the store has heard of no revocation.
pub(crate) async fn confirmed(
    State(tokens): State<Arc<Tokens>>,
    caller: Caller,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if matches!(caller.pass, Pass::Stored { .. } | Pass::Session(_)) {
        tokens.confirm_soon(&caller.pass).await?;
    }
    Ok(next.run(request).await)
}

/// A change runs to its end and its audit record even if its client leaves. Its commits check the token.
pub(crate) async fn changes(
    State(tokens): State<Arc<Tokens>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (_, request) = Caller::identify(&tokens, request).await?;
    tokio::spawn(next.run(request)).await.map_err(ApiError::unavailable)
}

impl Tokens {
    /// Drops the work as soon as the pass lapses, and gives its result only if the pass still stands.
    pub(crate) async fn while_valid<T>(
        &self,
        pass: &Pass,
        work: impl Future<Output = T>,
    ) -> Result<T, ApiError> {
        let mut work = std::pin::pin!(work);
        loop {
            let result = tokio::select! {
                biased;
                result = &mut work => Some(result),
                () = self.lapse_of(pass) => None,
            };
            self.check(pass)?;
            if let Some(result) = result {
                return Ok(result);
            }
        }
    }
}
