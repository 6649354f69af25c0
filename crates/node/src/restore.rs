//! The part of a restore that knows tokens, groups, sessions and the audit log.
//!
//! No backup can know which tokens and groups were revoked after it, so those that the operator does not vouch for are revoked in
//! the new index's first snapshot.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use spoor_backup::{Checks, Filling, Plan};
use spoor_catalog::Snapshot;
use spoor_model::Environment;

use crate::access::groups;
use crate::access::{revoked_in, sessions, valid_hashes, valid_in};
use crate::audit::store_alone;

pub const CHECKS: Checks = Checks {
    blob_is_corrupt: |register, value, bytes| {
        spoor_alerts::blob_is_corrupt(register, bytes)
            || spoor_lists::blob_is_corrupt(register, bytes)
            || spoor_indexer::baseline_is_corrupt(register, value, bytes)
    },
    batch_is_corrupt: spoor_alerts::batch_is_corrupt,
};

/// Of those that work.
pub fn token_names(snapshot: &Snapshot) -> BTreeSet<String> {
    valid_hashes(snapshot).into_iter().map(|(name, _)| name).collect()
}

/// The names of the backup's tokens that the new index accepts.
pub fn restored_tokens_that_work(filling: &Filling, index: &Snapshot) -> Vec<String> {
    (&valid_hashes(filling.snapshot()) & &valid_hashes(index)).into_iter().map(|(name, _)| name).collect()
}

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

/// Of those that give rights.
pub fn group_names(snapshot: &Snapshot) -> BTreeSet<String> {
    groups::valid_in(snapshot).map(|group| group.name).collect()
}

/// The names of the backup's groups that give the same rights in the new index.
pub fn restored_groups_that_work(filling: &Filling, index: &Snapshot) -> Vec<String> {
    let rights =
        |snapshot| BTreeSet::from_iter(groups::valid_in(snapshot).map(|it| (it.name, it.role, it.sources)));
    (&rights(filling.snapshot()) & &rights(index)).into_iter().map(|(name, ..)| name).collect()
}

pub fn groups_to_restore(plan: &Plan) -> Vec<Value> {
    groups::valid_in(plan.snapshot()).map(|group| json!(group)).collect()
}

/// They give no rights on any node of the new index, until they are added again.
pub fn revoke_groups_before_restore(plan: &mut Plan, names: &[String]) {
    for mut group in
        Vec::from_iter(groups::all_in(plan.snapshot()).filter(|it| names.contains(&it.grant.name)))
    {
        group.revoked_at.get_or_insert(Environment::system().now());
        plan.set_register(&group.register(), group.encode().into());
    }
}

/// Nodes may start once it returns.
pub async fn begin_restore(
    mut plan: Plan,
    revoked: &[String],
    revoked_groups: &[String],
    environment: &Environment,
) -> Result<Filling> {
    // Any session may have been ended since, and people can simply sign on again.
    for name in Vec::from_iter(plan.snapshot().registers(sessions::PREFIX).map(|(name, _)| name.to_owned())) {
        plan.remove_register(&name);
    }
    let from = &plan.restored;
    let details = json!({
        "url": from.url, "number": from.number, "taken_at": from.taken_at, "revoked": revoked,
        "revoked_groups": revoked_groups,
    });
    plan.mark_index().await?;
    store_alone(plan.index(), "restore", details, environment).await.context("cannot write to the index")?;
    Ok(plan.begin(environment).await?)
}
