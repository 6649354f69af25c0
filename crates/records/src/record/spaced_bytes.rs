//! Bytes in hex with a space between each two, as certutil writes a hash: `d4 1d 8c`. Earlier editions have no terms for them.

use std::ops::Range;

use fearless_simd::{Level, dispatch};

use crate::edition::Change;
use crate::text::vector::{CHUNK, Chunk, ones};
use crate::{Block, Record};

/// Those of MD5.
pub const HASH_BYTES_MIN: usize = 16;
/// Two digits and a space.
const STEP: usize = 3;

impl Block<'_> {
    pub fn knows_spaced_bytes(&self) -> bool {
        self.context.edition.has(Change::SpacedBytes)
    }
}

impl Record<'_> {
    /// False if its index has no terms for them. An answer must not depend on which blocks are read.
    #[inline]
    pub fn knows_spaced_bytes(&self) -> bool {
        self.context.edition.has(Change::SpacedBytes)
    }
}

/// Reports the digits and the place of each run that could hold a hash, whatever adjoins it.
pub fn find_spaced_bytes(text: &[u8], mut report: impl FnMut(&[u8], Range<usize>)) {
    let mut done = 0;
    dispatch!(Level::new(), simd => for at in (0..text.len()).step_by(CHUNK) {
        let chunk = Chunk::at(simd, text, at);
        for space in ones(likely_spaces(chunk.equal(b' '))).map(|lane| chunk.start + lane) {
            if space >= done && let Some(run) = run_around(text, space) {
                done = run.end;
                if run.len() + 1 >= STEP * HASH_BYTES_MIN {
                    report(&Vec::from_iter(text[run.clone()].iter().copied().filter(|&it| it != b' ')), run);
                }
            }
        }
    });
}

/// Given those of a chunk, some spaces of each run. Of a run's fifteen, one chunk has at least eight.
#[inline(always)]
pub fn likely_spaces(spaces: u64) -> u64 {
    [1, 2, 4].into_iter().fold(spaces & !(spaces >> 1), |it, steps| it & it >> (steps * STEP))
}

#[cold]
fn run_around(text: &[u8], space: usize) -> Option<Range<usize>> {
    let parts_bytes = |&at: &usize| {
        let around = at.checked_sub(2).and_then(|start| text.get(start..at + STEP));
        matches!(around, Some(&[a, b, b' ', c, d]) if [a, b, c, d].iter().all(u8::is_ascii_hexdigit))
    };
    let first = (0..=space).rev().step_by(STEP).take_while(parts_bytes).last()?;
    let last = (space..).step_by(STEP).take_while(parts_bytes).last()?;
    Some(first - 2..last + STEP)
}

pub(crate) fn has_spaced_bytes(text: &[u8]) -> bool {
    let mut has_any = false;
    find_spaced_bytes(text, |_, _| has_any = true);
    has_any
}

#[test]
fn a_run_is_found_once_wherever_it_stands() {
    for (bytes, before, after) in
        (14..45).flat_map(|it| (0..130).flat_map(move |at| [(it, at, 0), (it, at, 70)]))
    {
        let run = vec!["aF"; bytes].join(" ");
        let text = format!("{}{run}{}", &"x  ".repeat(50)[..before], " ".repeat(after));
        let mut found = Vec::new();
        find_spaced_bytes(text.as_bytes(), |digits, span| found.push((digits.to_vec(), span)));
        let whole = ("aF".repeat(bytes).into_bytes(), before..before + run.len());
        assert_eq!(found, Vec::from_iter((bytes >= HASH_BYTES_MIN).then_some(whole)), "{text}");
    }
}
