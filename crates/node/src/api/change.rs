//! The steps that every change takes: its audit record, a fresh look at the token, the change, and its outcome.

use serde_json::Value;
use spoor_catalog::Proviso;

use super::Reply;
use crate::access::Caller;
use crate::audit::Entry;
use crate::state::Node;

pub(super) struct Change<'a> {
    node: &'a Node,
    caller: &'a Caller,
    entry: Entry,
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
    pub async fn make<T, E: Into<crate::error::ApiError>>(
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
