//! How large lists may be, and the sizes at which they are cut.

use crate::error::{ListsError, Result};

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub lists: usize,
    /// Of one list.
    pub entries: u64,
    /// Of a list that a query or a rule names.
    pub entries_in_a_query: u64,
    pub bytes_in_a_query: u64,
    /// Of the rows of a larger list, which a search can still look up.
    pub table_bytes: usize,
    /// How much of those is read for one value.
    pub chunk_bytes: usize,
    /// What the watched lists take together on each node.
    pub watched_bytes: u64,
    /// What a part's entries take in memory while it is written.
    pub part_bytes: usize,
    /// How much of a file is read at a time.
    pub whole_text_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            lists: 200,
            entries: 10_000_000,
            entries_in_a_query: spoor_query::MAX_INDICATORS as u64,
            bytes_in_a_query: 256 << 20,
            table_bytes: 1_000_000_000,
            chunk_bytes: 512 << 10,
            watched_bytes: 1_000_000_000,
            part_bytes: 32 << 20,
            whole_text_bytes: 4 << 20,
        }
    }
}

impl Limits {
    pub(crate) fn fits_in_a_query(&self, (entries, bytes): (u64, u64)) -> bool {
        entries <= self.entries_in_a_query && bytes <= self.bytes_in_a_query
    }

    pub(crate) fn check_for_a_query(&self, name: &str, size: (u64, u64)) -> Result<()> {
        if !self.fits_in_a_query(size) {
            return Err(ListsError::TooLarge(format!(
                "a rule, `list()` and `in list()` can name a list of up to {} entries and {} MiB, and `{name}` is \
                 larger; watch it, split it, or use `lookup` in a search",
                self.entries_in_a_query,
                self.bytes_in_a_query >> 20
            )));
        }
        Ok(())
    }

    pub(crate) fn check_entries(&self, entries: u64) -> Result<()> {
        if entries > self.entries {
            return Err(ListsError::TooLarge(format!(
                "a list may have {} entries; split this one",
                self.entries
            )));
        }
        Ok(())
    }
}
