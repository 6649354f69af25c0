//! Which bytes a read failed to get. It is told in the error's text, which passes unchanged through other crates and nodes.

use std::fmt;
use std::ops::Range;

use crate::{Path, ReadError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FailedRead {
    /// It must hold no space, as none of the index does.
    pub path: Path,
    pub range: Range<u64>,
}

impl fmt::Display for FailedRead {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "reading {} at {}..{}", self.path, self.range.start, self.range.end)
    }
}

impl FailedRead {
    /// The one that a [naming](crate::Reader::naming_failures) reader has put into this text.
    pub fn named_in(text: &str) -> Option<Self> {
        let (path, rest) = text.rsplit_once("(reading ")?.1.split_once(" at ")?;
        let (start, end) = rest.split_once(')')?.0.split_once("..")?;
        Some(Self { path: Path::parse(path).ok()?, range: start.parse().ok()?..end.parse().ok()? })
    }

    pub(crate) fn name_in(&self, error: ReadError) -> ReadError {
        match error {
            ReadError::Missing | ReadError::Changed => error,
            ReadError::Archived => ReadError::Denied(format!("{error} ({self})")),
            ReadError::Denied(cause) => ReadError::Denied(format!("{cause} ({self})")),
            ReadError::Unavailable(cause) => ReadError::Unavailable(format!("{cause} ({self})")),
        }
    }
}
