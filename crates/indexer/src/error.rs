//! Why a request to the indexer failed.

use spoor_catalog::{CatalogError, CommitError, Refusal};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The request is at fault, and repeating it will not help.
    #[error("{0}")]
    Invalid(String),
    /// Its source is not there, or has been removed meanwhile.
    #[error("{0}")]
    NotFound(String),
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

    pub(crate) fn no_source(name: &str) -> Self {
        Self::NotFound(format!("there is no source named `{name}`"))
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
            CommitError::Refused(refusal @ Refusal::UnknownSource(_)) => Self::NotFound(refusal.to_string()),
            CommitError::Refused(refusal) => Self::invalid(refusal),
            CommitError::Unknown(_) => Self::unavailable(error),
        }
    }
}
