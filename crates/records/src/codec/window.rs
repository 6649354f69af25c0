//! Blanks the bytes of a gzip window that nothing refers to, which is most of them, so it packs smaller.
//!
//! zlib does not say which bytes it copied. But decoding with a window that spells out its own positions
//! carries each position to wherever that byte is used. Two bytes hold a position and a flag, so it takes
//! two passes, each over the 32 KiB of output that can reach the window.

use super::gzip::{self, WINDOW_BYTES};
use super::inflate::Inflater;

const FLAG: u8 = 0x80;

#[derive(Default)]
pub(super) struct Thinner {
    inflater: Option<Inflater>,
    window: Vec<u8>,
    low_bytes: Vec<u8>,
    high_bytes: Vec<u8>,
}

impl Thinner {
    /// `input` from `bit` on decodes to `output` with `window`. So it does with the window returned.
    pub fn thin(&mut self, window: &[u8], input: &[u8], bit: u8, output: &[u8]) -> Option<&[u8]> {
        let output = &output[..output.len().min(WINDOW_BYTES)];
        let inflater = self.inflater.get_or_insert_with(Inflater::new);
        let mut decode_with = |positions: &[u8], into: &mut Vec<u8>| {
            into.resize(output.len(), 0);
            gzip::resume(inflater, input, bit, positions, into).ok()
        };

        self.window.clear();
        self.window.extend((0..window.len()).map(|position| position as u8));
        decode_with(&self.window, &mut self.low_bytes)?;
        // The flag is the opposite of the true byte's top bit, which tells a copied byte from a literal.
        for (row, (marks, bytes)) in self.window.chunks_mut(256).zip(window.chunks(256)).enumerate() {
            marks.iter_mut().zip(bytes).for_each(|(mark, byte)| *mark = row as u8 | !byte & FLAG);
        }
        decode_with(&self.window, &mut self.high_bytes)?;

        // Literals land in the upper half, which is then dropped. That is quicker than a branch.
        self.window.clear();
        self.window.resize(2 * WINDOW_BYTES, 0);
        for ((&byte, &low), &high) in output.iter().zip(&self.low_bytes).zip(&self.high_bytes) {
            self.window[usize::from(u16::from_le_bytes([low, high ^ !byte & FLAG]))] = byte;
        }
        Some(&self.window[..window.len()])
    }
}
