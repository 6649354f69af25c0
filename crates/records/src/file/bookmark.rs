//! Where the reading of a log stopped, so that what is appended to it can be read alone.
//!
//! That must give the records which reading it whole would. More text can change how earlier text is decoded, laid out
//! and cut, so a bookmark is given only where none of that is possible any more.

use serde::{Deserialize, Serialize};

use crate::ReadError;
use crate::dating::Carry;
use crate::formats::Layout;
use crate::framing::{Framer, Progress};
use crate::shape::LineHabits;
use crate::time::{Habits, TimeSettings};

/// It is stored, and holds only under the settings and the `Reading::VERSION` that it was made with.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bookmark {
    pub(super) boundary: Boundary,
    pub(super) habits: (LineHabits, Habits),
    pub(super) time: TimeSettings,
    pub(super) is_unnamed_table: bool,
    pub(super) carry: Carry,
    pub(super) records: u64,
    pub(super) garbled_records: u64,
    pub(super) bytes: u64,
}

/// The end of a text whose records are final.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Boundary {
    pub framer: Framer,
    /// They are so only if a line end comes next. Some writers put it before each record.
    pub awaits_line_end: bool,
}

impl Boundary {
    /// After the first `length` of `bytes`, which `framer` has framed as if no more could follow. `None` if it would have
    /// had to see more to be sure.
    pub fn after(mut framer: Framer, bytes: &[u8], length: usize, mut progress: Progress) -> Option<Self> {
        let awaits_line_end = !bytes[..length].ends_with(b"\n");
        let ended;
        let (bytes, length) = if awaits_line_end && length == bytes.len() {
            ended = [bytes, b"\n"].concat();
            (&ended[..], length + 1)
        } else {
            (bytes, length)
        };
        let is_final = framer.frame(bytes, length, false, &mut progress, &mut Vec::new());
        (is_final && progress.position == length).then_some(Self { framer, awaits_line_end })
    }

    /// Whether a reading can start here. In a table, a line end with nothing before it may start another table.
    pub fn is_between_lines(&self) -> bool {
        let skips_blank_lines = matches!(self.framer.layout, Layout::Json | Layout::Lines { .. });
        self.framer.line_end == b'\n'
            && !self.framer.is_in_list()
            && (skips_blank_lines || !self.awaits_line_end)
    }
}

pub(super) fn needs_whole_file() -> ReadError {
    ReadError::Refused("what was appended cannot be read without the text before it".into())
}
