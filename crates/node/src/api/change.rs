//! The steps that every change takes: its audit record, a fresh look at the token, the change, and its outcome.

use axum::extract::{MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use serde_json::{Value, json};
use spoor_catalog::Proviso;

use super::{Reply, Shared};
use crate::access::Caller;
use crate::audit::Entry;
use crate::error::ApiError;
use crate::state::Node;

pub(super) struct Change<'a> {
    node: &'a Node,
    caller: &'a Caller,
    entry: Entry,
}

/// Tries a request whose text may hold a secret by mistake, before that is recorded for good. If it is refused, only
/// `subject` is recorded: no list of the forms that secrets take is ever complete, and the reason may quote one.
pub(super) async fn vet<T>(
    node: &Node,
    caller: &Caller,
    action: &str,
    subject: Value,
    checks: impl Future<Output = Reply<T>>,
) -> Reply<T> {
    node.tokens.confirm(&caller.pass).await?;
    let outcome = checks.await;
    if outcome.is_err() {
        let entry = node.audit.begin(caller, action, subject);
        node.audit
            .end(entry, Err(&ApiError::invalid("refused by its checks; what it asked is not kept")))
            .await;
    }
    outcome
}

/// Records a change that its caller has no right to. Only its route is kept, since the rest was never vetted.
pub(super) async fn note_refusal(
    State(node): Shared,
    caller: Caller,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let details = json!({ "method": request.method().as_str(), "route": route.as_str() });
    let response = next.run(request).await;
    if response.status() == StatusCode::FORBIDDEN {
        // Nothing was done, so the refusal stands even if there is no room for its record.
        let _ = node.audit.note(&caller, "refused", details);
    }
    response
}

impl<'a> Change<'a> {
    pub async fn record(node: &'a Node, caller: &'a Caller, action: &str, details: Value) -> Reply<Self> {
        node.tokens.confirm(&caller.pass).await?;
        let entry = node.audit.begin(caller, action, details);
        if let Err(error) = entry.stored().await {
            node.audit.end(entry, Err(&error)).await;
            return Err(error);
        }
        Ok(Self { node, caller, entry })
    }

    /// Goes ahead even if the audit log cannot be written.
    pub async fn record_urgent(
        node: &'a Node,
        caller: &'a Caller,
        action: &str,
        details: Value,
    ) -> Reply<Self> {
        node.tokens.confirm(&caller.pass).await?;
        Ok(Self { node, caller, entry: node.audit.begin_urgent(caller, action, details).await })
    }

    /// `outcome` is what the audit log says of the result.
    pub async fn make<T, E: Into<ApiError>>(
        self,
        change: impl Future<Output = Result<T, E>>,
        outcome: impl FnOnce(&T) -> Value,
    ) -> Reply<T> {
        let Self { node, caller, entry } = self;
        let result = Proviso::bind(caller.proviso(), change).await;
        let result = result.map_err(|error| node.tokens.check(&caller.pass).err().unwrap_or(error.into()));
        node.audit.end(entry, result.as_ref().map(outcome)).await;
        result
    }
}
