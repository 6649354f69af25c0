//! Why a request to the indexer failed.

use spoor_catalog::{CatalogError, CommitError};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The request is at fault, and repeating it will not help.
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Unavailable(String),
}

impl Error {
    pub(crate) fn invalid(cause: impl ToString) -> Self {
        Self::Invalid(cause.to_string())
    }

    pub(crate) fn unavailable(cause: impl ToString) -> Self {
        Self::Unavailable(cause.to_string())
    }

    pub(crate) fn cannot_list(url: &str, cause: &str) -> Self {
        Self::Invalid(format!("cannot list {url}: {cause}"))
    }
}

impl From<CatalogError> for Error {
    fn from(error: CatalogError) -> Self {
        Self::unavailable(error)
    }
}

impl From<CommitError> for Error {
    fn from(error: CommitError) -> Self {
        match error {
            CommitError::Refused(refusal) => Self::invalid(refusal),
            CommitError::Unknown(_) => Self::unavailable(error),
        }
    }
}
