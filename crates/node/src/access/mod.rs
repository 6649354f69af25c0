//! Who is asking, and what they may do.

mod caller;
pub(crate) mod guard;
mod origin;
mod tokens;
mod views;

pub(crate) use caller::Caller;
pub(crate) use tokens::{Grant, Role, Tokens, revoked_in, valid_hashes, valid_in};
pub(crate) use views::Views;

pub(crate) const AUDIT_SOURCE: &str = "_audit";
