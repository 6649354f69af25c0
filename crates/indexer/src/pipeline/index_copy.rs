//! Reads a log file that cannot be fetched from the copies of its blocks.

use std::sync::Arc;

use bytes::Bytes;
use spoor_records::BlockReader;
use spoor_segment::{Candidate, SegmentError};
use spoor_store::{ReadError, Reader};

/// A log file's text, as the index has it.
pub(crate) struct IndexCopy {
    pub index: Reader,
    pub preamble: String,
    /// This much of the first block is left out.
    pub skipped: usize,
    /// In order.
    pub blocks: Vec<Candidate>,
    /// Likewise. Some of their text lies in no block of records.
    pub asides: Vec<Candidate>,
}

impl IndexCopy {
    pub fn bytes(&self) -> u64 {
        let in_blocks: u64 = self.blocks.iter().map(|block| u64::from(block.info.bytes)).sum();
        in_blocks + self.preamble.len() as u64 - self.skipped as u64
    }

    /// Its asides as a file of their own, if it has any.
    pub fn of_asides(&self) -> Option<Self> {
        let (index, blocks) = (self.index.clone(), self.asides.clone());
        (!blocks.is_empty()).then(|| Self {
            index,
            preamble: String::new(),
            skipped: 0,
            blocks,
            asides: Vec::new(),
        })
    }

    /// The text of one block, with what goes before it.
    pub async fn read(self: Arc<Self>, at: usize) -> Result<Bytes, ReadError> {
        let text = open(&self.index, &self.blocks[at], Bytes::new()).await?.ok_or(ReadError::Missing)?;
        Ok(if at == 0 {
            [self.preamble.as_bytes(), &text[self.skipped..]].concat().into()
        } else {
            text.into()
        })
    }
}

/// `None` if it is not as it was indexed.
pub(super) async fn open(
    index: &Reader,
    block: &Candidate,
    raw: Bytes,
) -> Result<Option<Vec<u8>>, ReadError> {
    let Some(sidecar) = unless_damaged(block.sidecar.read(index).await)? else { return Ok(None) };
    let info = block.info.clone();
    let decode =
        move || BlockReader::default().open(&info, &raw, &sidecar).ok().map(|block| block.bytes().to_vec());
    Ok(tokio::task::spawn_blocking(decode).await.ok().flatten())
}

pub(super) fn unless_damaged<T>(read: Result<T, SegmentError>) -> Result<Option<T>, ReadError> {
    match read {
        Err(SegmentError::Corrupt { .. } | SegmentError::Read(ReadError::Missing)) => Ok(None),
        read => read.map(Some).map_err(|error| ReadError::Unavailable(error.to_string())),
    }
}
