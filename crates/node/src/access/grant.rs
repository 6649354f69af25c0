//! What a caller may do, and what must go on holding for that.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use spoor_catalog::Precondition;
use spoor_model::Timestamp;

use super::secret::sha256;

/// Each may do all that those before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Role {
    Reader,
    Analyst,
    Author,
    Admin,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Grant {
    /// No two callers share one, so it also says whose a running query is.
    pub name: String,
    pub role: Role,
    /// Names and patterns. Every source if unset.
    #[serde(default)]
    pub sources: Option<BTreeSet<String>>,
    #[serde(default)]
    pub expires_at: Option<Timestamp>,
    /// None for a token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub person: Option<Person>,
}

impl Grant {
    pub fn new(name: &str, role: Role, sources: Option<BTreeSet<String>>) -> Self {
        Self { name: name.to_owned(), role, sources, expires_at: None, person: None }
    }
}

/// Someone who has signed on. The issuer and the subject say who.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Person {
    /// Only for reading: a provider may let people change their address, or give it to someone else.
    pub name: String,
    pub issuer: String,
    pub subject: String,
}

impl Person {
    /// No token's name has a `#`.
    pub fn unique_name(&self) -> String {
        format!("{}#{}", self.name, &sha256(&format!("{} {}", self.issuer, self.subject))[..12])
    }
}

/// What let a caller in.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Pass {
    /// No token was needed.
    Open,
    Bootstrap,
    /// The register of a token, or those of a session and of its groups, which change only when the rights do.
    Stored {
        registers: Vec<Precondition>,
        expires_at: Option<Timestamp>,
    },
}
