//! Who is asking, and what they may do.

mod caller;
mod grant;
pub(crate) mod groups;
pub(crate) mod guard;
mod id_token;
mod origin;
mod person;
pub(crate) mod provider;
mod secret;
pub(crate) mod sessions;
#[cfg(test)]
mod tests;
mod tokens;
mod views;

use axum::http::StatusCode;
pub(crate) use caller::Caller;
pub(crate) use grant::{Grant, Role};
pub(crate) use origin::is_of_other_origin;
pub(crate) use person::Person;
pub(crate) use secret::without_secrets;
use spoor_catalog::{Catalog, SIXTH};
pub(crate) use tokens::{Tokens, revoked_in, valid_hashes, valid_in};
pub(crate) use views::{SOURCE_PATTERNS_MAX, Views};

use crate::error::ApiError;

pub(crate) const AUDIT_SOURCE: &str = "_audit";

/// A node of format 5 knows no session, and would neither honour a pattern nor take a source's name from a group.
pub(crate) fn require_sixth_format(catalog: &Catalog, what: &str) -> Result<(), ApiError> {
    if catalog.format() >= SIXTH {
        return Ok(());
    }
    Err(ApiError::new(StatusCode::CONFLICT, format!("{what} needs format {SIXTH}: upgrade every node first")))
}
