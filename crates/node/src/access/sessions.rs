//! The sessions of people who have signed on, kept in the catalog under their secrets' hashes.
//!
//! Every node has them in its snapshot, so a request needs neither the provider nor a read, and one can be revoked.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use spoor_catalog::{Catalog, Command, CommitError, Proviso, Refusal, RegisterUpdate, Snapshot};
use spoor_model::{Environment, Timestamp};

use super::secret::{new_secret, sha256};
use super::{Grant, Person, groups, require_sixth_format};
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

/// A session with its groups, as they were when a request began.
#[derive(Serialize, Deserialize)]
pub(crate) struct Standing {
    pub person: Person,
    pub groups: Vec<Grant>,
    pub expires_at: Timestamp,
    /// Holds until the session is ended.
    pub own: Proviso,
    /// Holds until then, or until one of the groups changes.
    pub rights: Proviso,
}

fn all_in(snapshot: &Snapshot) -> impl Iterator<Item = (&str, Session)> {
    snapshot.registers(PREFIX).filter_map(|(name, it)| Some((name, serde_json::from_slice(&it.value).ok()?)))
}

fn live_in(snapshot: &Snapshot, now: Timestamp) -> impl Iterator<Item = (&str, Session)> {
    all_in(snapshot)
        .filter(move |(register, it)| now < it.expires_at && !groups_of(snapshot, register, it).0.is_empty())
}

/// Those that have given rights ever since the session began, and what holds while they are unchanged.
fn groups_of(snapshot: &Snapshot, register: &str, session: &Session) -> (Vec<Grant>, Vec<Proviso>) {
    let began = snapshot.register(register).map(|it| it.version);
    let found = session.groups.iter().filter_map(|name| groups::find(snapshot, name));
    found.filter(|(group, _)| Some(group.since) < began).map(|(group, holds)| (group.grant, holds)).unzip()
}

pub(crate) async fn list(catalog: &Catalog, now: Timestamp) -> Result<Vec<Session>, ApiError> {
    Ok(live_in(&*catalog.confirmed().await?, now).map(|(_, it)| it).collect())
}

pub(super) fn grant_of(snapshot: &Snapshot, hash: &str) -> Option<(Grant, Standing)> {
    let register = format!("{PREFIX}{hash}");
    let stored = snapshot.register(&register)?;
    let session: Session = serde_json::from_slice(&stored.value).ok()?;
    let (groups, mut provisos) = groups_of(snapshot, &register, &session);
    let Session { person, expires_at, .. } = session;
    let grant = groups::combined(&person.unique_name(), &groups)?;
    let own = Proviso { register, version: stored.version };
    provisos.push(own.clone());
    let rights = Proviso::all(&provisos);
    Some((grant, Standing { person, groups, expires_at, own, rights }))
}

/// Gives the secret, which is not kept.
pub(super) async fn begin(
    catalog: &Catalog,
    environment: &Environment,
    mut session: Session,
) -> Result<String, ApiError> {
    let snapshot = catalog.confirmed().await?;
    require_sixth_format(catalog, "a session")?;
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
    let is_over = |it: &Session| it.expires_at <= new.created_at;
    let mut own = Vec::from_iter(all_in(snapshot).filter(|(_, it)| is_own(&it.person) && !is_over(it)));
    own.sort_by_key(|(_, it)| Reverse(it.created_at));
    let surplus = own.into_iter().skip(OF_A_PERSON_MAX - 1).map(|(name, _)| name);
    let over = all_in(snapshot).filter(|(_, it)| is_over(it));
    over.map(|(name, _)| name).chain(surplus).map(str::to_owned).collect()
}

pub(super) async fn end(catalog: &Catalog, session: &Standing) -> Result<usize, ApiError> {
    commit(catalog, None, |_| vec![session.own.register.clone()]).await
}

/// Ends every session of everyone who goes by the name, and says how many.
pub(crate) async fn end_all_of(catalog: &Catalog, name: &str) -> Result<usize, ApiError> {
    let chosen = |snapshot: &Snapshot| {
        // A person whose address has changed may have sessions under both.
        let named = all_in(snapshot).filter(|(_, it)| it.person.is_called(name));
        let subjects = BTreeSet::from_iter(named.map(|(_, it)| it.person.subject));
        let theirs = all_in(snapshot).filter(|(_, it)| subjects.contains(&it.person.subject));
        theirs.map(|(register, _)| register.to_owned()).collect()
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
