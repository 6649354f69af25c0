//! A log that is made at full size ends in zeros which its writer has yet to fill. They end no line.

use std::collections::VecDeque;
use std::io::Read;

use super::layers::Layer;
use crate::ReadError;

/// So many zeros at the end of a log are its fill.
pub const FILL_BYTES_MIN: usize = 8;

/// Holds zeros back until text follows them.
#[derive(Default)]
pub(super) struct FillTrimmer {
    /// To be given before `text`.
    hole: u64,
    text: VecDeque<u8>,
    /// Those after `text`. At the end they are the fill.
    pub zeros: u64,
}

impl FillTrimmer {
    /// As [`Layer::next`], but the text ends before its fill.
    pub fn next(&mut self, layer: &mut Layer<'_>, buffer: &mut [u8]) -> Result<usize, ReadError> {
        while self.hole == 0 && self.text.is_empty() {
            let length = layer.next(buffer)?;
            match buffer[..length].iter().rposition(|byte| *byte != 0) {
                Some(last) => {
                    self.hole = std::mem::replace(&mut self.zeros, (length - last - 1) as u64);
                    if self.hole == 0 {
                        return Ok(last + 1);
                    }
                    self.text.extend(&buffer[..=last]);
                }
                None if length > 0 => self.zeros += length as u64,
                None if (1..FILL_BYTES_MIN as u64).contains(&self.zeros) => {
                    self.hole = std::mem::take(&mut self.zeros)
                }
                None => return Ok(0),
            }
        }
        if self.hole == 0 {
            return Ok(self.text.read(buffer).expect("memory can be read"));
        }
        let length = self.hole.min(buffer.len() as u64) as usize;
        buffer[..length].fill(0);
        self.hole -= length as u64;
        Ok(length)
    }
}
