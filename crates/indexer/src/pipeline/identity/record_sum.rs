//! The sum of the hashes of a text's records. It takes eight bytes, and shows that a new version has all of them in a row, where
//! the index has no copy to compare.

use serde::{Deserialize, Serialize};
use spoor_catalog::FileEntry;
use xxhash_rust::xxh3::xxh3_64;

use super::Print;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordSum(u64);

impl From<Print> for RecordSum {
    /// Of the one record, which is then not hashed twice.
    #[inline]
    fn from(print: Print) -> Self {
        Self(print.hash)
    }
}

impl RecordSum {
    #[inline]
    pub fn of(record: &[u8]) -> Self {
        Self(xxh3_64(record))
    }

    /// An entry without a mark has other checksums there.
    pub(super) fn of_entry(entry: &FileEntry) -> Option<Self> {
        entry.facts.stream.as_ref().filter(|it| !it.is_rest && entry.records() > 0)?;
        Some(Self(u64::from_le_bytes(entry.facts.checksums[..].try_into().ok()?)))
    }

    pub fn as_checksums(self) -> Vec<u8> {
        self.0.to_le_bytes().into()
    }

    #[inline]
    pub fn plus(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }

    pub(super) fn minus(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}
