//! The rights that the groups of the identity provider give.
//!
//! A session keeps only the names of its groups, so a change to a group holds from its members' next request.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use spoor_catalog::{Catalog, Command, Proviso, RegisterUpdate, Snapshot};
use spoor_model::{Seq, Timestamp};

use super::{Grant, Role, require_sixth_format};
use crate::error::ApiError;
use crate::names::covers;

const PREFIX: &str = "groups/";

/// One that a restore has revoked stays, so that an admin sees what to give back.
#[derive(Serialize, Deserialize)]
pub(crate) struct Group {
    /// Its name is as the provider spells it.
    pub grant: Grant,
    pub revoked_at: Option<Timestamp>,
    /// It has given rights without a break since this commit, and gives none to a session from before.
    pub since: Seq,
}

impl Group {
    pub fn register(&self) -> String {
        format!("{PREFIX}{}", self.grant.name)
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a group has only string keys")
    }

    fn update(&self, expected: Option<Seq>) -> RegisterUpdate {
        RegisterUpdate::set(self.register(), expected, self.encode())
    }
}

pub(crate) fn all_in(snapshot: &Snapshot) -> impl Iterator<Item = Group> {
    snapshot.registers(PREFIX).filter_map(|(_, it)| serde_json::from_slice(&it.value).ok())
}

pub(crate) fn valid_in(snapshot: &Snapshot) -> impl Iterator<Item = Grant> {
    all_in(snapshot).filter(|it| it.revoked_at.is_none()).map(|it| it.grant)
}

/// The group, if it gives rights, with what holds for as long as it is unchanged.
pub(super) fn find(snapshot: &Snapshot, name: &str) -> Option<(Group, Proviso)> {
    let register = format!("{PREFIX}{name}");
    let stored = snapshot.register(&register)?;
    let group: Group = serde_json::from_slice(&stored.value).ok()?;
    group.revoked_at.is_none().then_some((group, Proviso { register, version: stored.version }))
}

/// It takes the place of any group of its name.
pub(crate) async fn save(catalog: &Catalog, grant: Grant) -> Result<(), ApiError> {
    let snapshot = catalog.confirmed().await?;
    require_sixth_format(catalog, "a group")?;
    let since = find(&snapshot, &grant.name).map_or(snapshot.seq(), |(it, _)| it.since);
    let group = Group { grant, revoked_at: None, since };
    commit(catalog, group.update(snapshot.register(&group.register()).map(|it| it.version))).await
}

pub(crate) async fn remove(catalog: &Catalog, name: &str) -> Result<(), ApiError> {
    let (snapshot, register) = (catalog.confirmed().await?, format!("{PREFIX}{name}"));
    let version = snapshot.register(&register).ok_or_else(|| ApiError::no_such("group", name))?.version;
    commit(catalog, RegisterUpdate::delete(register, version)).await
}

/// Takes a removed source's name from the groups that were given it.
pub(super) async fn withdraw_name(
    catalog: &Catalog,
    snapshot: &Snapshot,
    source: &str,
    now: Timestamp,
) -> Result<(), ApiError> {
    for mut group in Vec::from_iter(all_in(snapshot)) {
        if group.grant.withdraw(source) {
            group.revoked_at = group.revoked_at.or(group.grant.sees_nothing().then_some(now));
            commit(catalog, group.update(snapshot.register(&group.register()).map(|it| it.version))).await?;
        }
    }
    Ok(())
}

async fn commit(catalog: &Catalog, update: RegisterUpdate) -> Result<(), ApiError> {
    catalog.commit(Command::Transact { registers: vec![update], alerts: Vec::new() }).await?;
    Ok(())
}

/// All the sources of these groups, and the role that a member has on every one of them. None if there is no group.
///
/// The highest role on all the sources would be a right that no group gives. What a member may do beyond this on
/// some sources is for [`super::Caller::in_role`] to say.
pub(super) fn combined(name: &str, groups: &[Grant]) -> Option<Grant> {
    let sources: Option<BTreeSet<String>> =
        groups.iter().try_fold(BTreeSet::new(), |all, group| Some(&all | group.sources.as_ref()?));
    let role_on = |source: Option<&String>| -> Option<Role> {
        let reaches =
            |rights: &BTreeSet<String>| source.is_some_and(|it| rights.iter().any(|right| covers(right, it)));
        groups.iter().filter(|it| it.sources.as_ref().is_none_or(reaches)).map(|it| it.role).max()
    };
    let role = match &sources {
        Some(all) => all.iter().filter_map(|source| role_on(Some(source))).min(),
        None => role_on(None),
    };
    Some(Grant { name: name.to_owned(), role: role?, sources })
}

#[test]
fn two_groups_give_no_right_that_neither_gives() {
    let only = |names: &[&str]| Some(BTreeSet::from_iter(names.iter().map(|it| it.to_string())));
    let group = |role, sources| Grant { name: String::new(), role, sources };
    let beside_cloud =
        |other| combined("", &[group(Role::Author, only(&["aws-*"])), other]).map(|it| (it.role, it.sources));
    assert_eq!(beside_cloud(group(Role::Reader, None)), Some((Role::Reader, None)));
    assert_eq!(beside_cloud(group(Role::Admin, None)), Some((Role::Admin, None)));
    assert_eq!(
        beside_cloud(group(Role::Reader, only(&["web"]))),
        Some((Role::Reader, only(&["aws-*", "web"])))
    );
    assert_eq!(beside_cloud(group(Role::Reader, only(&["aws-elb"]))).unwrap().0, Role::Author);
    assert!(combined("", &[]).is_none());
}
