//! What an append blob has gained since it was last indexed: its *tail*.
//!
//! Azure appends to a log all hour, so indexing each version whole would cost the square of its length. A tail is read
//! from where the last reading stopped, and its blocks join those that the index has. The outcome must be that of
//! reading the version whole, so at any doubt that is done instead. journal/append-blobs.md has the other designs.
//!
//! A blob that was written anew can have the same creation time and more bytes. Only two things prove that the old text
//! is still there: an unchanged version ID, or else the hash of all that text, which must then be fetched.

use std::io::Read;

use serde::{Deserialize, Serialize};
use spoor_catalog::{FileEntry, Stream};
use spoor_model::{FileVersion, VersionId};
use spoor_records::Bookmark;

use super::text::marks::Marker;
use super::text::running_hash::{Accumulators, RunningHash, STRIPE_BYTES};

/// Each tail is at least one block, and a search pays for a block however small it is. A whole reading joins them.
const TAILS_IN_A_ROW_MAX: u32 = 128;

/// What a reading leaves in the ledger, so that the next can go on from it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub reader: Bookmark,
    pub hash: Accumulators,
    /// The one sum over its records that the entry does not have.
    pub records_past_limits: u64,
    /// Since it was last read whole.
    pub tails: u32,
}

impl Checkpoint {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("writing to a vector cannot fail")
    }
}

pub(crate) struct Tail {
    /// Of the text before it.
    pub entry: FileEntry,
    pub stream: Stream,
    pub checkpoint: Checkpoint,
}

impl Tail {
    /// `None` unless `version` seems to go on with the entry's text. Reading it shows whether it does.
    pub fn after(entry: &FileEntry, version: &FileVersion) -> Option<Self> {
        let checkpoint: Checkpoint = postcard::from_bytes(&entry.facts.checkpoint).ok()?;
        let (old, stream) = (&entry.file.version, entry.facts.stream.clone()?);
        // The same version has more to give if its last line was left out for being half written.
        let is_same_blob = old.same_content(version) || old.etag.has_grown_to(&version.etag);
        let has_tail = is_same_blob && version.size > stream.mark.bytes;
        (has_tail && checkpoint.tails < TAILS_IN_A_ROW_MAX).then(|| Self {
            entry: entry.clone(),
            stream,
            checkpoint,
        })
    }

    pub fn start(&self) -> u64 {
        self.stream.mark.bytes
    }

    /// The first byte to fetch. The hash needs a few from before the tail.
    pub fn fetched_from(&self) -> u64 {
        if self.entry.file.version.id.is_some() { self.start() - STRIPE_BYTES as u64 } else { 0 }
    }

    /// Reads `input` up to the tail, and gives the hash of the text so far. `None` unless that is proved to be the entry's.
    /// `id` came with the input. An append keeps a blob's version ID, and every other write gives it a new one or none.
    pub fn prove(&self, input: &mut dyn Read, id: Option<&VersionId>) -> Option<RunningHash> {
        let (mark, mut end) = (self.stream.mark, [0; STRIPE_BYTES]);
        let before_end = self.start() - STRIPE_BYTES as u64 - self.fetched_from();
        let mut fetched = Marker::stopping_at([before_end]).read_text(&mut input.take(before_end));
        input.read_exact(&mut end).ok()?;
        fetched.add(&end);
        let is_proved = match &self.entry.file.version.id {
            Some(known) => id == Some(known),
            None => fetched.mark() == mark,
        };
        let hash = RunningHash::resume(self.checkpoint.hash, mark.bytes, end);
        (is_proved && hash.mark() == Some(mark)).then_some(hash)
    }
}
