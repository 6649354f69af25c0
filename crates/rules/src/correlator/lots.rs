//! Orders a new page so that the pieces which will be wanted at once lie together.
//!
//! A window that waits needs all its matches when it falls due, and they are in pages all over its span. In the order
//! of their hashes, the windows of one moment would need a little of every part of those pages, and so read the whole
//! span again and again. But a piece that continues a window is wanted when the page with that window's start is due.
//! So the pieces that continue the windows of one page are a *lot*. A wrong guess costs only a read.

use std::collections::BTreeSet;

use spoor_model::TimeRange;

use super::page_index::PageIndex;
use super::spilled::{Lot, NO_LOT, Piece};

/// For a rule that waits for whole windows.
pub fn assign_lots(index: &mut PageIndex, pieces: &mut [Piece]) {
    let starts = Vec::from_iter(pieces.iter().map(|piece| {
        let mut latest = None;
        piece.group.due?;
        index.find(piece.hash, &[TimeRange::at(piece.time.from)], |page, note| {
            if page.waits && page.lot(note) == NO_LOT {
                latest = latest.max(Some(page.name));
            }
        });
        latest
    }));
    let pages = Vec::from_iter(BTreeSet::from_iter(starts.iter().flatten()));
    for (piece, start) in pieces.iter_mut().zip(&starts) {
        if let Some(start) = start {
            let rank = pages.partition_point(|page| *page < start);
            piece.lot = NO_LOT + 1 + (rank * usize::from(Lot::MAX) / pages.len()) as Lot;
        }
    }
}
