//! The rights that the groups of the identity provider give.
//!
//! A session keeps only the names of its groups, so a change to a group holds from its members' next request.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use spoor_catalog::{Catalog, Command, Precondition, RegisterUpdate, Snapshot};

use super::grant::Role;
use crate::error::ApiError;

pub(super) const PREFIX: &str = "groups/";

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Group {
    /// As the provider spells it.
    pub name: String,
    pub role: Role,
    /// Names and patterns. Every source if unset.
    #[serde(default)]
    pub sources: Option<BTreeSet<String>>,
}

pub(crate) fn all_in(snapshot: &Snapshot) -> impl Iterator<Item = Group> {
    snapshot.registers(PREFIX).filter_map(|(_, it)| serde_json::from_slice(&it.value).ok())
}

/// With what holds for as long as the group is unchanged.
pub(crate) fn find(snapshot: &Snapshot, name: &str) -> Option<(Group, Precondition)> {
    let register = format!("{PREFIX}{name}");
    let stored = snapshot.register(&register)?;
    Some((serde_json::from_slice(&stored.value).ok()?, Precondition { register, version: stored.version }))
}

/// It takes the place of any group of its name.
pub(crate) async fn save(catalog: &Catalog, group: &Group) -> Result<(), ApiError> {
    let register = format!("{PREFIX}{}", group.name);
    let version = catalog.confirmed().await?.register(&register).map(|it| it.version);
    let value = serde_json::to_vec(group).expect("a group has only string keys");
    let registers = vec![RegisterUpdate::set(register, version, value)];
    catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
    Ok(())
}

pub(crate) async fn remove(catalog: &Catalog, name: &str) -> Result<(), ApiError> {
    let (_, found) =
        find(&*catalog.confirmed().await?, name).ok_or_else(|| ApiError::no_such("group", name))?;
    let registers = vec![RegisterUpdate::delete(found.register, found.version)];
    catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
    Ok(())
}

/// The role and sources of a member of all these groups. None if there is no group.
///
/// A reader of everything who is also an author of some sources must not become an author of everything, who may
/// change rules. So the groups that see everything decide alone.
pub(super) fn combined(groups: &[Group]) -> Option<(Role, Option<BTreeSet<String>>)> {
    if let Some(role) = groups.iter().filter(|it| it.sources.is_none()).map(|it| it.role).max() {
        return Some((role, None));
    }
    let sources = groups.iter().flat_map(|it| it.sources.iter().flatten().cloned()).collect();
    Some((groups.iter().map(|it| it.role).max()?, Some(sources)))
}

#[test]
fn two_groups_give_no_right_to_change_rules_that_neither_gives() {
    let only = |names: &[&str]| Some(BTreeSet::from_iter(names.iter().map(|it| it.to_string())));
    let group = |role, sources| Group { name: String::new(), role, sources };
    let cloud = group(Role::Author, only(&["aws-*"]));
    assert_eq!(combined(&[cloud.clone(), group(Role::Reader, None)]), Some((Role::Reader, None)));
    let both = combined(&[cloud, group(Role::Reader, only(&["web"]))]);
    assert_eq!(both, Some((Role::Author, only(&["aws-*", "web"]))));
    assert_eq!(combined(&[]), None);
}
