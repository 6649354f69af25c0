//! Chunks that have left the caches and wait for the emitter, sorted by the sections in which they stood.
//!
//! The emitter's loops are quick only over many chunks at once. Here all of a batch share their sections, so
//! those loops need not know which chunk a term came from.

use spoor_records::vector::ones;

use super::list::List;
use crate::lists::cover::Cover;

/// The emitter's scratch space for this much text stays in the nearest caches.
pub const BATCH_BYTES: usize = 2 << 10;

pub struct Pending {
    /// By their cover. A zero follows each chunk.
    texts: Box<[List<u8>; Cover::COUNT]>,
    /// A bit for each text that may have a chunk, so that a tiny block has little to look through.
    used: u64,
}

impl Default for Pending {
    fn default() -> Self {
        Self { texts: Box::new(std::array::from_fn(|_| List::default())), used: 0 }
    }
}

impl Pending {
    /// Keeps the first `count` of the bytes.
    #[inline(always)]
    pub fn push(&mut self, cover: Cover, count: usize, bytes: &[u8]) {
        let at = cover.code();
        self.used |= 1 << at;
        self.texts[at].writer(bytes.len()).push_first(count, bytes);
    }

    /// Gives out, in batches of whole chunks, each text that has at least `bytes_min`.
    #[inline(always)]
    pub fn drain(&mut self, bytes_min: usize, mut visit: impl FnMut(&[u8], Cover)) {
        for at in ones(self.used) {
            let mut rest = &self.texts[at][..];
            if rest.len() < bytes_min {
                continue;
            }
            while !rest.is_empty() {
                let least = if rest.len() < 2 * BATCH_BYTES { rest.len() } else { BATCH_BYTES };
                let end = (least..rest.len()).find(|&end| rest[end - 1] == 0).unwrap_or(rest.len());
                visit(&rest[..end], Cover::from_code(at as u64));
                rest = &rest[end..];
            }
            self.texts[at].clear();
            self.used &= !(1 << at);
        }
    }
}
