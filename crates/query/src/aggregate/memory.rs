//! What values take of the heap.

use super::TooLarge;

/// A growing table may be half empty.
pub(super) const SLACK: usize = 2;

/// What the allocator takes for this many bytes.
pub(super) fn allocation(bytes: usize) -> usize {
    bytes.next_multiple_of(16)
}

pub(super) fn fits(bytes: usize, limit: usize) -> Result<(), TooLarge> {
    if bytes > limit { Err(TooLarge::Memory { limit }) } else { Ok(()) }
}
