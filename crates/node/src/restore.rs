//! The part of a restore that knows tokens and the audit log.
//!
//! Whatever was changed after a backup is lost with the index, the record of it included. So a token that was revoked
//! since would work again, and only the operator can know. They are shown each before any node accepts one.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use spoor_backup::{Filling, Plan};
use spoor_model::Environment;

use crate::access::{revoked_in, valid_in};
use crate::audit::store_alone;

/// As `spoor token list` shows them.
pub fn tokens_to_restore(plan: &Plan) -> Vec<Value> {
    valid_in(plan.snapshot()).map(|token| json!(token)).collect()
}

/// No node of the new index ever accepts it.
pub fn revoke_before_restore(plan: &mut Plan, name: &str) -> Result<()> {
    let revoked = revoked_in(plan.snapshot(), name, Environment::system().now());
    let (register, value) = revoked.with_context(|| format!("the backup has no token named `{name}`"))?;
    plan.set_register(&register, value.into());
    Ok(())
}

/// Nodes may start once it returns.
pub async fn begin_restore(plan: Plan, revoked: &[String]) -> Result<Filling> {
    let (environment, from) = (Environment::system(), &plan.restored);
    let details =
        json!({ "url": from.url, "number": from.number, "taken_at": from.taken_at, "revoked": revoked });
    store_alone(plan.index(), "restore", details, &environment).await.context("cannot write to the index")?;
    Ok(plan.begin(&environment).await?)
}
