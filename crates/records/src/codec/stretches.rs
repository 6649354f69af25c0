//! Streams bytes of which some stretches must be recoded, and the others stay as they are.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use super::input::Decode;
use super::seek::SeekMap;
use crate::ReadError;

/// What it makes must depend on the bytes alone, and not on how many happen to be at hand.
pub(super) trait Recode {
    /// `ahead` is not empty.
    fn next(&mut self, ahead: &mut Ahead<'_, '_>, recoded: &mut Vec<u8>) -> Result<Stretch, ReadError>;
}

/// With how many bytes it has in the input.
pub(super) enum Stretch {
    AsItIs(usize),
    Recoded(usize),
}

struct Buffered<'a> {
    source: Box<dyn Decode + 'a>,
    buffer: Vec<u8>,
    live: Range<usize>,
    has_all: bool,
}

/// The input from the next stretch on.
pub(super) struct Ahead<'a, 'b> {
    input: &'b mut Buffered<'a>,
    map: &'b mut SeekMap,
    /// The map is only as fine as the steps in which the input is decoded.
    step: usize,
}

impl Ahead<'_, '_> {
    pub fn at_hand(&self) -> &[u8] {
        &self.input.buffer[self.input.live.clone()]
    }

    /// False at the end.
    pub fn read_more(&mut self) -> Result<bool, ReadError> {
        let Buffered { source, buffer, live, has_all } = self.input;
        if *has_all {
            return Ok(false);
        }
        if live.start >= live.len() {
            buffer.copy_within(live.clone(), 0);
            *live = 0..live.len();
        }
        buffer.resize(buffer.len().max(live.end + self.step), 0);
        let length = source.decode(&mut buffer[live.end..][..self.step], self.map)?;
        (live.end, *has_all) = (live.end + length, length == 0);
        Ok(length > 0)
    }

    /// Fewer only at the end.
    pub fn first(&mut self, length: usize) -> Result<&[u8], ReadError> {
        while self.at_hand().len() < length && self.read_more()? {}
        Ok(&self.at_hand()[..length.min(self.at_hand().len())])
    }
}

pub(super) struct Stretches<'a, R> {
    input: Buffered<'a>,
    recoder: R,
    /// How much of the input is still to be given as it is.
    as_it_is: usize,
    recoded: Vec<u8>,
    given: usize,
    has_recoded: Rc<Cell<bool>>,
}

impl<'a, R> Stretches<'a, R> {
    pub fn new(source: Box<dyn Decode + 'a>, recoder: R, has_recoded: Rc<Cell<bool>>) -> Self {
        let input = Buffered { source, buffer: Vec::new(), live: 0..0, has_all: false };
        Self { input, recoder, as_it_is: 0, recoded: Vec::new(), given: 0, has_recoded }
    }
}

impl<R: Recode> Decode for Stretches<'_, R> {
    fn decode(&mut self, output: &mut [u8], map: &mut SeekMap) -> Result<usize, ReadError> {
        const STEP_BYTES_MIN: usize = 256;
        while self.as_it_is == 0 && self.given == self.recoded.len() {
            let mut ahead = Ahead { input: &mut self.input, map, step: output.len().max(STEP_BYTES_MIN) };
            if ahead.first(1)?.is_empty() {
                return Ok(0);
            }
            self.recoded.clear();
            self.given = 0;
            match self.recoder.next(&mut ahead, &mut self.recoded)? {
                Stretch::AsItIs(length) => self.as_it_is = length,
                Stretch::Recoded(length) => {
                    self.input.live.start += length;
                    self.has_recoded.set(true);
                }
            }
        }
        let length;
        if self.as_it_is > 0 {
            length = self.as_it_is.min(output.len());
            output[..length].copy_from_slice(&self.input.buffer[self.input.live.start..][..length]);
            self.input.live.start += length;
            self.as_it_is -= length;
        } else {
            length = (self.recoded.len() - self.given).min(output.len());
            output[..length].copy_from_slice(&self.recoded[self.given..][..length]);
            self.given += length;
        }
        Ok(length)
    }
}
