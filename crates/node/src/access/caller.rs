//! The authenticated sender of a request.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::ops::Deref;

use axum::extract::{FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use spoor_catalog::{Proviso, Snapshot, SourceState};

use super::tokens::{Pass, token_needed};
use super::{AUDIT_SOURCE, Grant, Role, Tokens, origin};
use crate::error::ApiError;

#[derive(Clone)]
pub(crate) struct Caller {
    grant: Grant,
    pub pass: Pass,
    pub address: SocketAddr,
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
        let caller = Self { grant, pass, address };
        head.extensions.insert(caller.clone());
        Ok((caller, Request::from_parts(head, body)))
    }

    /// What must still hold when a change of this caller's is committed.
    pub fn proviso(&self) -> Option<Proviso> {
        match &self.pass {
            Pass::Stored(proviso) => Some(proviso.clone()),
            Pass::Open | Pass::Bootstrap => None,
        }
    }

    pub fn require(&self, role: Role) -> Result<(), ApiError> {
        if self.role >= role {
            return Ok(());
        }
        Err(ApiError::new(StatusCode::FORBIDDEN, format!("this needs the {role:?} role").to_lowercase()))
    }

    pub fn may_read(&self, source: &str) -> bool {
        match &self.sources {
            Some(allowed) => allowed.contains(source),
            None => source != AUDIT_SOURCE || self.role == Role::Admin,
        }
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

    /// Rules run on every source and their matches are sent on, so a limited token could use one to
    /// silence or to copy out what it may not read.
    pub fn require_rule_changes(&self) -> Result<(), ApiError> {
        self.require(Role::Author)?;
        if self.sources.is_some() {
            return Err(ApiError::new(
                StatusCode::FORBIDDEN,
                "rules apply to every source, so a token limited to some can test them but not change them",
            ));
        }
        Ok(())
    }
}
