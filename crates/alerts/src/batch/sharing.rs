//! Which lines a batch stores once for all their alerts. No I/O.

use foldhash::HashMap;

use super::layout::FrameWriter;
use super::line_text::{Digest, LONG_BYTES, LineText, digest_of};

/// A shorter line takes little more than the rest of its alert.
const LEAST_BYTES: usize = 256;

/// For the sections that are open.
#[derive(Default)]
pub(super) struct Sharing {
    /// The bytes that the copies of each line have taken so far.
    copied: HashMap<Digest, usize>,
    shared: HashMap<Digest, LineText>,
    /// The latest of those, and the bytes of the others.
    latest: Option<(Digest, LineText)>,
    bytes: usize,
}

impl Sharing {
    /// For one more alert of this line.
    pub fn text_for(&mut self, text: &str, frames: &mut FrameWriter) -> LineText {
        if text.len() < LEAST_BYTES {
            return text.into();
        }
        let digest = digest_of(text);
        if let Some(line) = self.shared.get(&digest).filter(|line| *line == text) {
            return line.clone();
        }
        let copied = self.copied.entry(digest).or_default();
        *copied += text.len();
        if *copied <= LONG_BYTES {
            return text.into();
        }
        let line = frames.share(text.into());
        self.shared.insert(digest, line.clone());
        self.bytes += self.latest.replace((digest, line.clone())).map_or(0, |(_, before)| before.len());
        line
    }

    /// The latest line is left out, since more of its alerts may follow however long it is.
    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.copied.len() * size_of::<(Digest, usize)>()
    }

    /// Keeps only the latest line, so that no section needs pages that lie far apart.
    pub fn start_afresh(&mut self) {
        let latest = self.latest.take();
        *self = Self { shared: latest.iter().cloned().collect(), latest, ..Self::default() };
    }
}
