//! The part of a restore that knows tokens, destinations and the audit log.
//!
//! Whatever was changed after a backup is lost with the index, the record of it included. So a token that was revoked
//! since would work again, and only the operator can know. They are shown each, and must choose before there
//! is an index that could accept one.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use spoor_backup::{Filling, Plan};
use spoor_model::Environment;

use crate::access::{groups, revoked_in, sessions, valid_in};
use crate::audit::store_alone;

/// As `spoor token list` shows them.
pub fn tokens_to_restore(plan: &Plan) -> Vec<Value> {
    valid_in(plan.snapshot()).map(|token| json!(token)).collect()
}

/// As `spoor group list` shows them.
pub fn groups_to_restore(plan: &Plan) -> Vec<Value> {
    groups::all_in(plan.snapshot()).map(|group| json!(group)).collect()
}

/// No node of the new index ever accepts the token, or the group, of this name.
pub fn revoke_before_restore(plan: &mut Plan, name: &str) -> Result<()> {
    let token = revoked_in(plan.snapshot(), name, Environment::system().now());
    let group = groups::find(plan.snapshot(), name).map(|(_, found)| (found.register, Vec::new()));
    ensure!(token.is_some() || group.is_some(), "the backup has no token named `{name}`, and no such group");
    token.into_iter().chain(group).for_each(|(register, value)| plan.set_register(&register, value.into()));
    Ok(())
}

/// For an index that runs beside the original. It has no destinations, so it pages nobody.
pub fn make_restore_a_trial(plan: &mut Plan) {
    plan.make_trial(&spoor_alerts::destination_registers(plan.snapshot()));
}

/// Nodes may start once it returns.
pub async fn begin_restore(mut plan: Plan, revoked: &[String]) -> Result<Filling> {
    // Any session may have been revoked since, and people can simply sign on again.
    for name in Vec::from_iter(plan.snapshot().registers(sessions::PREFIX).map(|(name, _)| name.to_owned())) {
        plan.set_register(&name, Default::default());
    }
    let (environment, from) = (Environment::system(), &plan.restored);
    let details = json!({
        "url": from.url, "number": from.number, "taken_at": from.taken_at, "revoked": revoked, "trial": from.is_trial,
    });
    store_alone(plan.index(), "restore", details, &environment).await.context("cannot write to the index")?;
    Ok(plan.begin(&environment).await?)
}
