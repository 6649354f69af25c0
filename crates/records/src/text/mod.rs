//! Finding things in bytes. It knows no format, record or time, so that every other layer can use it.

pub(crate) mod brackets;
pub(crate) mod escapes;
pub(crate) mod json_strings;
pub(crate) mod split;
pub mod vector;

/// A range of some text, in half the room of a `Range<usize>`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Span {
    pub start: u32,
    pub end: u32,
}

impl Span {
    #[inline]
    pub fn new(start: usize, end: usize) -> Self {
        Self { start: start as u32, end: end as u32 }
    }

    #[inline]
    pub fn of(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.start as usize..self.end as usize]
    }
}
