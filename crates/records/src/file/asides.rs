//! The text between a file's records: titles, headers, comments and an envelope's other keys.
//!
//! It is gathered into blocks of its own, which the index keeps whole. So the records keep their numbers, and
//! their blocks are read as if it were not there.

use std::collections::HashSet;
use std::sync::Arc;

use spoor_model::{BlockInfo, FIRST_ASIDE, FileRef, TimeRange, Timestamp};
use xxhash_rust::xxh3::xxh3_128;

use super::own_text::{COLON, OUR_DIRECTIVES};
use super::resume::{Head, Resume};
use super::spilling_set::SpillingSet;
use crate::codec::{self, Entry, checksum};
use crate::formats::Context;
use crate::formats::Envelope;
use crate::framing::{Aside, Framer, members, split_lines};
use crate::time::InForce;
use crate::{Block, OwnedBlock};

const BLOCK_BYTES: usize = 1 << 20;
/// About 60 MB.
const HASHES_IN_MEMORY: usize = 3 << 19;

#[derive(Default)]
pub(crate) struct Asides {
    /// Each followed by the framer's line end.
    text: Vec<u8>,
    /// Files that were joined repeat their header, and once is enough to find it.
    seen: HashSet<Vec<u8>>,
    given: u64,
    /// Hashes of all that were met, if those of an earlier reading are to follow.
    met: Option<SpillingSet>,
    skips_directives: bool,
}

/// The asides in the text of one of their blocks.
pub fn split_asides(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|byte| *byte == Framer::ASIDE_END).filter(|aside| !aside.is_empty())
}

impl Asides {
    pub fn new(expects_earlier: bool) -> Self {
        Self { met: expects_earlier.then(|| SpillingSet::holding(HASHES_IN_MEMORY)), ..Self::default() }
    }

    /// Another reading may take a title, a header or a directive for a record. The first two lie in the first block.
    pub fn meet_records(&mut self, block: &Block<'_>, is_first: bool) {
        let Some(met) = &mut self.met else { return };
        for record in block.records().filter(|it| is_first || it.bytes.starts_with(b"#")) {
            met.insert(xxh3_128(record.bytes));
        }
    }

    pub fn add_if_unmet(&mut self, aside: &[u8]) {
        self.skips_directives = false;
        if self.met.as_mut().is_some_and(|met| !met.contains(xxh3_128(aside))) {
            self.add(&[aside]);
        }
    }

    /// Adds the parts as one aside, unless they are only punctuation.
    pub fn add(&mut self, parts: &[&[u8]]) {
        let mut aside = parts.concat();
        self.skips_directives |= self.met.is_some() && aside == OUR_DIRECTIVES;
        if self.skips_directives && aside.starts_with(b"#") {
            return;
        }
        aside.iter_mut().filter(|byte| **byte == Framer::ASIDE_END).for_each(|byte| *byte = b' ');
        if aside.iter().any(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii())
            && !self.seen.contains(&aside)
        {
            self.text.extend(aside.iter().chain(&[Framer::ASIDE_END]));
            if let Some(met) = &mut self.met {
                met.insert(xxh3_128(&aside));
            }
            self.seen.insert(aside);
        }
    }

    pub fn is_full(&self) -> bool {
        self.text.len() >= BLOCK_BYTES
    }

    /// Those added since the last call. They have the file's time if given none.
    pub fn take(
        &mut self,
        file: &Arc<FileRef>,
        context: &Context,
        time: Option<Timestamp>,
    ) -> Option<OwnedBlock> {
        self.seen.clear();
        let (bytes, mut spans) = (std::mem::take(&mut self.text), Vec::new());
        split_lines(&bytes, Framer::ASIDE_END, &mut spans);
        if spans.is_empty() {
            return None;
        }
        let (first_record, framer) = (FIRST_ASIDE + self.given, Framer::for_asides());
        self.given += spans.len() as u64;
        let context = Context {
            edition: context.edition,
            layout: framer.layout.clone(),
            time: context.time.clone(),
            inherited: vec![(first_record, InForce::at(time))],
            ..Context::default()
        };
        let head = Head {
            entry: Entry::Copy,
            checksum: checksum(&bytes),
            framer,
            plain_lines: true,
            time: Default::default(),
        };
        let info = BlockInfo {
            file: file.clone(),
            first_record,
            records: spans.len() as u32,
            bytes: bytes.len() as u32,
            time: TimeRange::EMPTY,
            raw: 0..0,
            resume: Resume::new(head, Vec::new(), &context).encode(),
        };
        Some(OwnedBlock { info, sidecar: codec::copy_of(&bytes), bytes, written: None, spans, context })
    }
}

impl Aside {
    pub fn add_to(self, asides: &mut Asides, bytes: &[u8]) {
        let span = match self {
            Self::Text(span) => return asides.add(&[span.of(bytes)]),
            Self::Key { key, is_of_list } => {
                return asides.add(&[b"{", key.of(bytes), if is_of_list { b":[]}" } else { b":{}}" }]);
            }
            Self::Members(span) | Self::EnvelopeMembers(span) => span,
        };
        for (key, member) in members(span.of(bytes)) {
            let is_ours = asides.met.is_some() && member[key.len()..].starts_with(COLON);
            if !is_ours && (matches!(self, Self::Members(_)) || !Envelope::shares(key)) {
                asides.add(&[b"{", member, b"}"]);
            }
        }
    }
}
