//! Who is asking, and what they may do.

mod caller;
mod grant;
pub(crate) mod groups;
pub(crate) mod guard;
mod origin;
pub(crate) mod provider;
mod secret;
pub(crate) mod sessions;
mod tokens;

pub(crate) use caller::{Caller, SOURCE_PATTERNS_MAX};
pub(crate) use grant::{Grant, Pass, Person, Role};
pub(crate) use tokens::{Tokens, revoked_in, valid_in};

pub(crate) const AUDIT_SOURCE: &str = "_audit";
