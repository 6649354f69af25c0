//! Reads a log file that cannot be fetched from the copies of its blocks.

use std::sync::Arc;

use bytes::Bytes;
use spoor_records::{
    Block, BlockReader, Numbering, is_asides, line_end_of, own_numbers, own_records, split_asides,
};
use spoor_segment::Candidate;
use spoor_store::{ReadError, Reader};

/// A log file's text, as the index has it.
pub(crate) struct IndexCopy {
    pub index: Reader,
    pub preamble: String,
    /// If some records have expired or were taken, only the others are read, one to a line. These are so long.
    pub own_bytes: Option<u64>,
    /// In order.
    pub blocks: Vec<Candidate>,
    /// Likewise. Some of their text lies in no block of records.
    pub asides: Vec<Candidate>,
}

impl IndexCopy {
    pub fn bytes(&self) -> u64 {
        let in_blocks: u64 = self.blocks.iter().map(|block| u64::from(block.info.bytes)).sum();
        self.own_bytes.unwrap_or(in_blocks) + self.preamble.len() as u64
    }

    pub fn records(&self) -> u64 {
        let records = |info: &spoor_model::BlockInfo| {
            if self.own_bytes.is_some() { own_records(info).unwrap_or(0) } else { u64::from(info.records) }
        };
        self.blocks.iter().map(|row| records(&row.info)).sum()
    }

    pub fn numbering(&self) -> Numbering {
        let rows = self.blocks.iter().filter(|_| self.own_bytes.is_some());
        rows.filter_map(|row| own_numbers(&row.info)).flatten().collect()
    }

    /// Its asides as a file of their own. Even an empty one tells the reader that its input is a copy.
    pub fn of_asides(&self) -> Self {
        let (index, blocks) = (self.index.clone(), self.asides.clone());
        Self { index, preamble: String::new(), own_bytes: None, blocks, asides: Vec::new() }
    }

    /// The text of one block, with what goes before it.
    pub async fn read(self: Arc<Self>, at: usize) -> Result<Bytes, ReadError> {
        let Some(block) = self.blocks.get(at) else { return Ok(Bytes::new()) };
        let text = match self.own_bytes {
            Some(_) => own_text(&self.index, block).await?,
            None => open(&self.index, block).await?,
        };
        let text = text.ok_or(ReadError::Missing)?;
        Ok(if at == 0 { [self.preamble.as_bytes(), &text].concat().into() } else { text.into() })
    }
}

/// `None` if it is not as it was indexed.
pub(crate) async fn open(index: &Reader, block: &Candidate) -> Result<Option<Vec<u8>>, ReadError> {
    text_from(index, block, |block| Some(block.written().to_vec())).await
}

/// Likewise, with only the row's own records.
pub(crate) async fn own_text(index: &Reader, row: &Candidate) -> Result<Option<Vec<u8>>, ReadError> {
    let line_end = line_end_of(&row.info);
    text_from(index, row, move |block| Some(block.own_text(line_end))).await
}

/// Likewise, or its asides, one to a line.
pub(crate) async fn lines_of(index: &Reader, row: &Candidate) -> Result<Option<Vec<u8>>, ReadError> {
    let one_to_a_line =
        |text: Vec<u8>| split_asides(&text).flat_map(|it| [it, b"\n"]).flatten().copied().collect();
    match is_asides(&row.info) {
        true => Ok(open(index, row).await?.map(one_to_a_line)),
        false => own_text(index, row).await,
    }
}

async fn text_from(
    index: &Reader,
    block: &Candidate,
    text: impl FnOnce(&Block<'_>) -> Option<Vec<u8>> + Send + 'static,
) -> Result<Option<Vec<u8>>, ReadError> {
    // It could be read a moment ago. The file is not to blame, and its next attempt finds out what is wrong.
    let sidecar =
        block.sidecar.read(index).await.map_err(|error| ReadError::Unavailable(error.to_string()))?;
    let info = block.info.clone();
    let decode = move || text(&BlockReader::default().open(&info, &[], &sidecar).ok()?);
    Ok(tokio::task::spawn_blocking(decode).await.ok().flatten())
}
