//! Where decoding can start, and how much of the file it then needs.

use std::collections::VecDeque;
use std::ops::Range;

#[derive(Clone, Copy, Debug)]
pub(super) struct SeekPoint {
    /// Position in the decoded bytes.
    pub output: u64,
    pub input_bit: u64,
    /// How many of the decoded bytes before it may be referred to after it.
    pub window: usize,
}

/// Beyond this the map grows coarser instead of larger, as for a huge record that was flushed byte by byte.
const ENTRIES_MAX: usize = 1 << 16;

/// Filled in by a decoder as it goes.
#[derive(Default)]
pub(super) struct SeekMap {
    points: VecDeque<SeekPoint>,
    /// So many decoded bytes took so many bytes of input.
    marks: VecDeque<(u64, u64)>,
    /// The latest input, for decoding from a seek point once more.
    input: Vec<u8>,
    input_start: u64,
}

impl SeekMap {
    pub fn add_point(&mut self, point: SeekPoint) {
        let is_full = self.points.len() == ENTRIES_MAX;
        self.points.pop_back_if(|last| is_full || last.output == point.output);
        self.points.push_back(point);
    }

    pub fn add_mark(&mut self, output: u64, input: u64) {
        if self.marks.back().is_none_or(|&(last, _)| last < output) {
            self.marks.truncate(ENTRIES_MAX);
            self.marks.push_back((output, input));
        }
    }

    pub fn add_input(&mut self, bytes: &[u8]) {
        const KEPT_BYTES_MAX: usize = 8 << 20;
        if self.input.len() > KEPT_BYTES_MAX {
            self.forget_input_before(u64::MAX);
        }
        self.input.extend_from_slice(bytes);
    }

    pub fn input_from(&self, point: SeekPoint) -> Option<&[u8]> {
        self.input.get((point.input_bit / 8).checked_sub(self.input_start)? as usize..)
    }

    fn forget_input_before(&mut self, position: u64) {
        let length = position.saturating_sub(self.input_start).min(self.input.len() as u64);
        self.input.drain(..length as usize);
        self.input_start += length;
    }

    pub fn point_at_or_before(&self, output: u64) -> Option<SeekPoint> {
        let after = self.points.partition_point(|point| point.output <= output);
        self.points.get(after.checked_sub(1)?).copied()
    }

    pub fn point_at_or_after(&self, output: u64) -> Option<SeekPoint> {
        self.points.get(self.points.partition_point(|point| point.output < output)).copied()
    }

    pub fn points_within(&self, output: Range<u64>) -> impl Iterator<Item = SeekPoint> + Clone {
        let index = |output| self.points.partition_point(|point| point.output < output);
        self.points.range(index(output.start)..index(output.end.max(output.start))).copied()
    }

    pub fn input_needed_for(&self, output: u64) -> Option<u64> {
        self.marks.get(self.marks.partition_point(|&(mark, _)| mark < output)).map(|&(_, input)| input)
    }

    /// Keeps what blocks from `output` on can use.
    pub fn forget_before(&mut self, output: u64) {
        while self.points.get(1).is_some_and(|next| next.output <= output) {
            self.points.pop_front();
        }
        while self.marks.pop_front_if(|&mut (mark, _)| mark < output).is_some() {}
        self.forget_input_before(self.points.front().map_or(0, |point| point.input_bit / 8));
    }
}
