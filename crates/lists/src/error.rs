//! Why a call failed.

use spoor_catalog::{CatalogError, CommitError};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ListsError {
    /// The caller's mistake.
    #[error("{0}")]
    Invalid(String),
    #[error("there is no list named `{0}`")]
    NotFound(String),
    #[error("the list `{0}` has no such entry")]
    NoEntry(String),
    /// The file looks like a failed download.
    #[error("{0}")]
    Doubtful(String),
    #[error("{0}")]
    TooLarge(String),
    /// Trying again later may work. A change may or may not have been made.
    #[error("{0}")]
    Unavailable(String),
    #[error("a stored list is damaged: {0}")]
    Damaged(String),
}

pub(crate) type Result<T> = std::result::Result<T, ListsError>;

impl ListsError {
    pub(crate) fn unavailable(cause: impl ToString) -> Self {
        Self::Unavailable(cause.to_string())
    }

    pub(crate) fn damaged(cause: impl ToString) -> Self {
        Self::Damaged(cause.to_string())
    }

    /// Names the list that is damaged, and the way out.
    pub(crate) fn in_list(self, name: &str) -> Self {
        match self {
            Self::Damaged(cause) => {
                Self::Damaged(format!("{cause}. Run `spoor list add {name} FILE` again, or remove the list"))
            }
            other => other,
        }
    }
}

impl From<CatalogError> for ListsError {
    fn from(error: CatalogError) -> Self {
        Self::unavailable(error)
    }
}

impl From<CommitError> for ListsError {
    fn from(error: CommitError) -> Self {
        Self::unavailable(error)
    }
}
