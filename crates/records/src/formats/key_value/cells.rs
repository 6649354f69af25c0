//! Where bars or tabs part a line's pairs, a value has spaces of its own.

use std::cell::OnceCell;
use std::ops::Range;

use memchr::{memchr, memchr_iter};

use super::starts_with_key;

pub(super) struct Cells<'a> {
    line: &'a [u8],
    separator: OnceCell<Option<u8>>,
}

impl<'a> Cells<'a> {
    #[inline]
    pub fn of(line: &'a [u8]) -> Self {
        Self { line, separator: OnceCell::new() }
    }

    /// All of a pair's value, if that is more than `word`.
    #[inline]
    pub fn value(&mut self, key_start: usize, word: Range<usize>, is_first: bool) -> Option<&'a [u8]> {
        (self.line.get(word.end) == Some(&b' ')).then_some(())?;
        let parts_pairs = |it: &u8| pair_starts(self.line, *it).nth(1).is_some();
        let separator = (*self.separator.get_or_init(|| b"|\t".iter().copied().find(parts_pairs)))?;
        let opens_cell = self.line[..key_start].iter().rfind(|&&byte| byte != b' ') == Some(&separator);
        (opens_cell || is_first).then_some(())?;
        let rest = &self.line[word.start..];
        // A separator that no key follows is the value's own, but the last cell may be followed by others than pairs.
        let next_pair = pair_starts(rest, separator).next().filter(|_| separator == b'|');
        let next_pair = next_pair.filter(|&end| end >= word.len());
        let cell = &rest[..next_pair.or_else(|| memchr(separator, rest)).unwrap_or(rest.len())];
        let cell = cell[..memchr(b'\n', cell).unwrap_or(cell.len())].trim_ascii_end();
        // Pairs may stand side by side in a header before the cells, or in a message after them.
        let is_among_cells = opens_cell && pair_starts(rest, separator).next().is_some();
        (is_among_cells || !cell.get(word.len()..)?.contains(&b'=')).then_some(cell)
    }
}

/// The places of the separators that a key follows.
fn pair_starts(text: &[u8], separator: u8) -> impl Iterator<Item = usize> {
    let is_before_key = |rest: &[u8]| starts_with_key(rest.strip_prefix(b" ").unwrap_or(rest));
    memchr_iter(separator, text).filter(move |&at| is_before_key(&text[at + 1..]))
}
