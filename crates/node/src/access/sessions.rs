//! The sessions of people who have signed on, kept in the catalog under their secrets' hashes.
//!
//! Every node has them in its snapshot, so a request needs neither the provider nor a read, and one can be revoked.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use spoor_catalog::{Catalog, Command, CommitError, Precondition, Refusal, RegisterUpdate, Snapshot};
use spoor_model::{Environment, Timestamp};

use super::grant::{Grant, Pass, Person};
use super::groups;
use super::secret::{new_secret, sha256};
use crate::error::ApiError;

pub(crate) const PREFIX: &str = "sessions/";
/// No token can be named so.
pub(super) const NAME_IN_SECRET: &str = "_session";
/// A further one ends the person's oldest, so that a script cannot fill the snapshot.
const OF_A_PERSON_MAX: usize = 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Session {
    #[serde(flatten)]
    pub person: Person,
    /// Those of the person's groups that gave rights when it began. Some people are in hundreds of others.
    pub groups: BTreeSet<String>,
    pub created_at: Timestamp,
    pub expires_at: Timestamp,
}

/// A register without a session is one that a restore has emptied.
fn all_in(snapshot: &Snapshot) -> impl Iterator<Item = (&str, Option<Session>)> {
    snapshot.registers(PREFIX).map(|(name, it)| (name, serde_json::from_slice(&it.value).ok()))
}

pub(crate) fn live_in(snapshot: &Snapshot, now: Timestamp) -> impl Iterator<Item = (&str, Session)> {
    all_in(snapshot)
        .filter_map(move |(name, session)| Some((name, session.filter(|it| now < it.expires_at)?)))
}

pub(super) fn grant_of(snapshot: &Snapshot, hash: &str) -> Option<(Grant, Pass)> {
    let register = format!("{PREFIX}{hash}");
    let stored = snapshot.register(&register)?;
    let Session { person, groups, expires_at, .. } = serde_json::from_slice(&stored.value).ok()?;
    let (groups, mut registers): (Vec<_>, Vec<_>) =
        groups.iter().filter_map(|name| groups::find(snapshot, name)).unzip();
    let ((role, sources), expires_at) = (groups::combined(&groups)?, Some(expires_at));
    registers.push(Precondition { register, version: stored.version });
    let grant = Grant { name: person.unique_name(), role, sources, expires_at, person: Some(person) };
    Some((grant, Pass::Stored { registers, expires_at }))
}

/// Gives the secret, which is not kept.
pub(crate) async fn begin(
    catalog: &Catalog,
    environment: &Environment,
    mut session: Session,
) -> Result<String, ApiError> {
    let snapshot = catalog.confirmed().await?;
    let others =
        Vec::from_iter(session.groups.extract_if(.., |name| groups::find(&snapshot, name).is_none()));
    if session.groups.is_empty() {
        let named = if others.is_empty() { "none".to_owned() } else { others.join(", ") };
        let name = &session.person.name;
        let message =
            format!("{name} is in no group that has rights here. The provider's groups for them: {named}");
        return Err(ApiError::new(StatusCode::FORBIDDEN, message));
    }
    let secret = new_secret(NAME_IN_SECRET, environment);
    let value = serde_json::to_vec(&session).expect("a session has only string keys");
    let new = RegisterUpdate::set(format!("{PREFIX}{}", sha256(&secret)), None, value);
    commit(catalog, Some(new), |snapshot| displaced_by(&session, snapshot)).await?;
    Ok(secret)
}

/// The registers of all sessions that are over, and of the person's oldest if there is no room for another.
fn displaced_by(new: &Session, snapshot: &Snapshot) -> Vec<String> {
    let is_own = |it: &Person| (&it.issuer, &it.subject) == (&new.person.issuer, &new.person.subject);
    let mut own = Vec::from_iter(live_in(snapshot, new.created_at).filter(|(_, it)| is_own(&it.person)));
    own.sort_by_key(|(_, it)| Reverse(it.created_at));
    let surplus = own.into_iter().skip(OF_A_PERSON_MAX - 1).map(|(name, _)| name);
    let over =
        all_in(snapshot).filter(|(_, it)| it.as_ref().is_none_or(|it| it.expires_at <= new.created_at));
    over.map(|(name, _)| name).chain(surplus).map(str::to_owned).collect()
}

/// Ends the sessions that are chosen, by register or by person, and says how many.
pub(crate) async fn end(
    catalog: &Catalog,
    is_chosen: impl Fn(&str, &Person) -> bool,
) -> Result<usize, ApiError> {
    let chosen = |snapshot: &Snapshot| {
        let chosen =
            all_in(snapshot).filter(|(name, it)| it.as_ref().is_some_and(|it| is_chosen(name, &it.person)));
        chosen.map(|(name, _)| name.to_owned()).collect()
    };
    commit(catalog, None, chosen).await
}

async fn commit(
    catalog: &Catalog,
    new: Option<RegisterUpdate>,
    to_end: impl Fn(&Snapshot) -> Vec<String>,
) -> Result<usize, ApiError> {
    loop {
        let snapshot = catalog.confirmed().await?;
        let delete = |name: String| Some(RegisterUpdate::delete(&name, snapshot.register(&name)?.version));
        let mut registers = Vec::from_iter(to_end(&snapshot).into_iter().filter_map(delete));
        let ended = registers.len();
        registers.extend(new.clone());
        if registers.is_empty() {
            return Ok(0);
        }
        match catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await {
            // Someone else has ended one of them.
            Err(CommitError::Refused(Refusal::RegisterChanged(_))) => {}
            outcome => return Ok(outcome.map(|_| ended)?),
        }
    }
}
