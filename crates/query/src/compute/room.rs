//! Bounds what is computed for one line, since `eval a = concat(a, a)` forty times would ask for a terabyte.

use std::cell::Cell;

use serde::{Deserialize, Serialize};

const LEAST_BYTES: usize = 1 << 20;
const BYTES_PER_BYTE: usize = 64;
const MOST_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "`eval` and `parse` make too much of one line or row; the limit is {} MiB and {BYTES_PER_BYTE} times its size, \
     up to {} MiB",
    LEAST_BYTES >> 20,
    MOST_BYTES >> 20
)]
pub struct TooMuchComputed;

impl From<TooMuchComputed> for String {
    fn from(error: TooMuchComputed) -> Self {
        error.to_string()
    }
}

/// The bytes that are left, or none once more were asked for.
pub struct Room(Cell<Option<usize>>);

impl Room {
    pub fn for_line(bytes: usize) -> Self {
        Self(Cell::new(Some((LEAST_BYTES + BYTES_PER_BYTE * bytes).min(MOST_BYTES))))
    }

    /// After a None any value will do, since [`Self::check`] fails.
    pub fn take(&self, bytes: usize) -> Option<()> {
        self.0.set(self.0.get().and_then(|left| left.checked_sub(bytes)));
        self.0.get().map(drop)
    }

    pub fn check(&self) -> Result<(), TooMuchComputed> {
        self.take(0).ok_or(TooMuchComputed)
    }
}
