//! Finds the end of a record that is too long to be held, piece by piece.

use memchr::memchr2;

pub(crate) struct Oversized {
    is_json: bool,
    line_end: u8,
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
    is_after_line_end: bool,
}

impl Oversized {
    pub(super) fn new(is_json: bool, line_end: u8) -> Self {
        Self { is_json, line_end, depth: 0, is_in_string: false, is_escaped: false, is_after_line_end: false }
    }

    /// Where it ends, if that is in this piece.
    pub fn end_in(&mut self, piece: &[u8]) -> Option<usize> {
        if !self.is_json {
            return memchr2(self.line_end, b'\n', piece).map(|at| at + 1);
        }
        for (at, &byte) in piece.iter().enumerate() {
            let is_escaped = std::mem::take(&mut self.is_escaped);
            let starts_line = std::mem::replace(&mut self.is_after_line_end, byte == b'\n');
            match byte {
                // It was cut off, and must not swallow the lines after it.
                b'\n' if self.is_in_string => return Some(at + 1),
                b'{' if starts_line && self.depth > 0 => return Some(at),
                b'\\' => self.is_escaped = self.is_in_string && !is_escaped,
                b'"' if !is_escaped => self.is_in_string = !self.is_in_string,
                _ if self.is_in_string => {}
                b'{' | b'[' => self.depth += 1,
                b'}' | b']' if self.depth <= 1 => return Some(at + 1),
                b'}' | b']' => self.depth -= 1,
                _ => {}
            }
        }
        None
    }
}
