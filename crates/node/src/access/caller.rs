//! The authenticated sender of a request.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::ops::Deref;

use axum::extract::{FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use spoor_catalog::{Proviso, Snapshot, SourceState};

use super::sessions::Standing;
use super::tokens::{Pass, token_needed};
use super::{AUDIT_SOURCE, Grant, Person, Role, Tokens, groups, origin};
use crate::error::ApiError;
use crate::names::rights_cover;

/// A job stores one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Caller {
    /// Its role is the one that the caller has on all of its sources.
    grant: Grant,
    /// What the grant is made of. A token has none.
    pub groups: Vec<Grant>,
    pub person: Option<Person>,
    pub pass: Pass,
    pub address: SocketAddr,
    /// What acts for the caller, for the audit log: MCP, or a job.
    #[serde(skip)]
    pub via: Option<String>,
}

impl Deref for Caller {
    type Target = Grant;

    fn deref(&self) -> &Grant {
        &self.grant
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Caller {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(request.extensions.get::<Self>().expect("every route that has a caller has a guard").clone())
    }
}

/// SNS can send a token only as a password. A browser would remember one and add it to other sites' requests, so
/// that is taken only for notifications, which can at worst name a gap.
fn secret_in(request: &Parts) -> Option<String> {
    let (scheme, credentials) = request.headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") && request.uri.path() == "/notifications" {
        let pair = String::from_utf8(BASE64_STANDARD.decode(credentials.trim()).ok()?).ok()?;
        return Some(pair.split_once(':')?.1.to_owned());
    }
    scheme.eq_ignore_ascii_case("bearer").then(|| credentials.to_owned())
}

impl Caller {
    /// Gives the request back with its caller attached.
    pub(super) async fn identify(tokens: &Tokens, request: Request) -> Result<(Self, Request), ApiError> {
        let (mut head, body) = request.into_parts();
        let (grant, pass) = match tokens.without_token() {
            Some(_) if origin::is_foreign(&head) => {
                return Err(ApiError::new(
                    StatusCode::FORBIDDEN,
                    "without a token, only this machine's programs and this node's own page may call it",
                ));
            }
            Some(open) => open,
            None => tokens.grant_of(secret_in(&head).ok_or_else(token_needed)?.trim()).await?,
        };
        let address = *head.extensions.get().expect("the server notes each request's peer");
        let mut caller = Self { grant, groups: Vec::new(), person: None, pass, address, via: None };
        if let Pass::Session(session) = &caller.pass {
            (caller.groups, caller.person) = (session.groups.clone(), Some(session.person.clone()));
        }
        head.extensions.insert(caller.clone());
        Ok((caller, Request::from_parts(head, body)))
    }

    /// Someone whom the provider has named, and who has no rights yet. It is for the audit log.
    pub fn signing_on(person: Person, address: SocketAddr) -> Self {
        let grant = Grant { name: person.unique_name(), role: Role::Reader, sources: Some(BTreeSet::new()) };
        Self { grant, groups: Vec::new(), person: Some(person), pass: Pass::SigningOn, address, via: None }
    }

    pub fn via(self, agent: &str) -> Self {
        Self { via: Some(agent.to_owned()), ..self }
    }

    /// What a job or a saved search belongs to. A token's name is not enough, since it is free again once the token has ended.
    pub fn identity(&self) -> String {
        match &self.pass {
            Pass::Stored { created_at, .. } => format!("{} of {created_at}", self.name),
            _ => self.name.clone(),
        }
    }

    /// Whether that [identity](Self::identity) is the caller's. A person's may be from before their address changed.
    pub fn is(&self, identity: &str) -> bool {
        self.person.as_ref().map_or_else(|| identity == self.identity(), |it| identity.ends_with(&it.mark()))
    }

    /// What others search for is as secret as the audit log.
    pub fn sees_others_searches(&self) -> bool {
        self.role == Role::Admin && self.sources.is_none()
    }

    /// As people know the caller.
    pub fn shown_name(&self) -> &str {
        self.person.as_ref().map_or(&self.name, |person| &person.name)
    }

    /// An assignee's name, in which `me` is the caller.
    pub fn resolve_me(&self, name: String) -> String {
        if name == "me" { self.shown_name().to_owned() } else { name }
    }

    pub fn session(&self) -> Option<&Standing> {
        if let Pass::Session(session) = &self.pass { Some(session) } else { None }
    }

    /// The caller with only the sources on which they have this role. Whatever needs more than a reader's rights on a
    /// source is done as this caller, to whom the other sources do not exist.
    pub fn in_role(&self, role: Role) -> Result<Self, ApiError> {
        let groups = Vec::from_iter(self.groups.iter().filter(|it| it.role >= role).cloned());
        let grant = groups::combined(&self.name, &groups).unwrap_or_else(|| self.grant.clone());
        let narrowed = Self { grant, groups, ..self.clone() };
        narrowed.require(role).map(|()| narrowed)
    }

    /// What must still hold when a change of this caller's is committed.
    pub fn proviso(&self) -> Option<Proviso> {
        match &self.pass {
            Pass::Stored { proviso, .. } => Some(proviso.clone()),
            Pass::Session(session) => Some(session.rights.clone()),
            Pass::Open | Pass::Bootstrap | Pass::SigningOn => None,
        }
    }

    /// On all of the caller's sources.
    pub fn require(&self, role: Role) -> Result<(), ApiError> {
        if self.role >= role {
            return Ok(());
        }
        Err(ApiError::new(StatusCode::FORBIDDEN, format!("this needs the {role:?} role").to_lowercase()))
    }

    pub fn may_read(&self, source: &str) -> bool {
        let reaches = |grant: &Grant| match &grant.sources {
            Some(rights) => rights_cover(rights, source),
            None => source != AUDIT_SOURCE || grant.role == Role::Admin,
        };
        reaches(&self.grant) || self.groups.iter().any(reaches)
    }

    /// Whether the source counts when a request names none. The audit log never does, or every hunt
    /// would find the hunts before it.
    pub fn sees_by_default(&self, source: &str) -> bool {
        source != AUDIT_SOURCE && self.may_read(source)
    }

    pub fn default_sources<'a>(&'a self, snapshot: &'a Snapshot) -> impl Iterator<Item = &'a SourceState> {
        snapshot.sources().filter(|state| self.sees_by_default(&state.source.name))
    }

    /// A source that the caller may not read gets the answer of one that does not exist.
    pub fn check_sources<'a>(&self, names: impl IntoIterator<Item = &'a String>) -> Result<(), ApiError> {
        names
            .into_iter()
            .find(|name| !self.may_read(name))
            .map_or(Ok(()), |name| Err(ApiError::no_such("source", name)))
    }

    pub fn source_named<'a>(&self, snapshot: &'a Snapshot, name: &str) -> Result<&'a SourceState, ApiError> {
        snapshot
            .source_named(name)
            .filter(|_| self.may_read(name))
            .ok_or_else(|| ApiError::no_such("source", name))
    }

    /// Lists decide what alerts in every source, as rules do.
    pub fn require_list_changes(&self) -> Result<(), ApiError> {
        self.in_role(Role::Author)?;
        let refusal =
            "lists apply to every source, so a token limited to some can use them but not change them";
        self.require_rule_changes().map_err(|_| ApiError::new(StatusCode::FORBIDDEN, refusal))
    }

    /// Rules run on every source and their matches are sent on, so a limited token could use one to
    /// silence or to copy out what it may not read.
    pub fn require_rule_changes(&self) -> Result<(), ApiError> {
        if self.in_role(Role::Author)?.sources.is_some() {
            return Err(ApiError::new(
                StatusCode::FORBIDDEN,
                "rules apply to every source, so a token limited to some can test them but not change them",
            ));
        }
        Ok(())
    }
}
