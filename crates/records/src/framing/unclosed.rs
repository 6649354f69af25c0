//! Remembers the brackets that never close.
//!
//! Each of many lines that end after a colon goes on into the next. What stops the first stops every bracket that is
//! open by then, so one look ahead settles them all.

use std::cell::RefCell;

use super::{Oversized, Window};
use crate::limits::RECORD_BYTES;
use crate::text::brackets::{Extent, extent, left_open};

/// For one run of bytes, which may grow at its end.
#[derive(Default)]
pub(crate) struct Unclosed {
    /// How many there are so far. A shorter window does not show what becomes of a bracket.
    pub at_hand: usize,
    broken: Positions,
    open_at_the_end: Positions,
}

impl Unclosed {
    #[inline]
    pub(super) fn extent(&self, window: Window<'_>, start: usize) -> Extent {
        if self.broken.contains(start) {
            return Extent::Broken;
        }
        if self.open_at_the_end.contains(start) {
            return Extent::Open;
        }
        match extent(&window.bytes[start..], window.edition) {
            closed @ Extent::Closed { .. } => closed,
            failed => self.note(failed, window, start),
        }
    }

    #[cold]
    fn note(&self, failed: Extent, window: Window<'_>, start: usize) -> Extent {
        let rest = &window.bytes[start..];
        let open = || left_open(rest).into_iter().map(|offset| start + offset as usize);
        let is_cut_line = || Oversized::new(true, window.line_end).end_in(&rest[..RECORD_BYTES]).is_some();
        match failed {
            Extent::Broken => self.broken.extend(open()),
            _ if window.bytes.len() < self.at_hand => {}
            _ if window.is_whole => self.open_at_the_end.extend(open()),
            // No record is so long, and these are lines, not one record to leave out.
            _ if rest.len() > RECORD_BYTES && is_cut_line() => {
                self.broken.extend(open().take_while(|at| self.at_hand - at > RECORD_BYTES));
                return Extent::Broken;
            }
            _ => {}
        }
        failed
    }
}

#[derive(Default)]
struct Positions(RefCell<Vec<u64>>);

impl Positions {
    #[inline]
    fn contains(&self, at: usize) -> bool {
        self.0.borrow().get(at / 64).is_some_and(|bits| bits >> (at % 64) & 1 == 1)
    }

    fn extend(&self, positions: impl Iterator<Item = usize>) {
        let mut bits = self.0.borrow_mut();
        for at in positions {
            let words = bits.len().max(at / 64 + 1);
            bits.resize(words, 0);
            bits[at / 64] |= 1 << (at % 64);
        }
    }
}
