//! Why a file or a block could not be read.

use std::io;

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The input's own error, untouched. Worth retrying; the others are not.
    #[error(transparent)]
    Io(io::Error),
    #[error("damaged: {0}")]
    Damaged(String),
    /// A binary format, a stated limit or a bad setting.
    #[error("{0}")]
    Refused(String),
}

/// One decoder may read from another through `io::Read`. This takes the inner one's error back out.
impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> Self {
        error.downcast().unwrap_or_else(Self::Io)
    }
}
