//! Why a call failed.

use serde::{Deserialize, Serialize};
use spoor_catalog::{CatalogError, CommitError, SIXTH};
use spoor_lists::ListsError;
use spoor_model::Timestamp;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AlertsError {
    /// The caller's mistake.
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Exists(String),
    #[error("{0}")]
    Forbidden(String),
    /// Trying again later may work. A change may or may not have been made.
    #[error("{0}")]
    Unavailable(String),
    #[error("stored alert data is damaged: {0}")]
    Damaged(String),
    #[error(
        "the saved rules cannot be read ({0}). New files wait, so that no match is missed. Restore the \
         object, or save all rules again with `spoor rule add --replace-lost`"
    )]
    RulesLost(String),
}

pub(crate) type Result<T> = std::result::Result<T, AlertsError>;

impl From<CatalogError> for AlertsError {
    fn from(error: CatalogError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<CommitError> for AlertsError {
    fn from(error: CommitError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<ListsError> for AlertsError {
    fn from(error: ListsError) -> Self {
        match error {
            ListsError::Unavailable(_) | ListsError::Damaged(_) => Self::Unavailable(error.to_string()),
            _ => Self::Invalid(error.to_string()),
        }
    }
}

impl AlertsError {
    pub(crate) fn needs_sixth_format(what: &str) -> Self {
        Self::Exists(format!("{what} needs format {SIXTH}: upgrade every node first"))
    }

    pub fn no_rule(id: &str) -> Self {
        Self::NotFound(format!("there is no rule `{id}`"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub at: Timestamp,
    pub message: String,
}

impl AlertsError {
    /// Says where the damage is.
    pub(crate) fn in_object(self, key: String) -> Self {
        if let Self::Damaged(cause) = self { Self::Damaged(format!("{key}: {cause}")) } else { self }
    }
}
