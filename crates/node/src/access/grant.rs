//! What a token or a group allows.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// Each may do all that a lesser one may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Role {
    Reader,
    Author,
    Admin,
    /// Since format 6. It ranks between reader and author.
    Analyst,
}

impl Ord for Role {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank =
            |role| [Self::Reader, Self::Analyst, Self::Author, Self::Admin].iter().position(|it| it == role);
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Role {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Grant {
    pub name: String,
    pub role: Role,
    /// Names and patterns. Every source if unset.
    #[serde(default)]
    pub sources: Option<BTreeSet<String>>,
}

impl Grant {
    pub(super) fn admin(name: &str) -> Self {
        Self { name: name.to_owned(), role: Role::Admin, sources: None }
    }

    /// Says whether it had the name.
    pub(super) fn withdraw(&mut self, source: &str) -> bool {
        self.sources.as_mut().is_some_and(|sources| sources.remove(source))
    }

    /// Each search of its holder would be an all-clear.
    pub(super) fn sees_nothing(&self) -> bool {
        self.sources.as_ref().is_some_and(BTreeSet::is_empty)
    }
}
