//! Gives the blocks of a copy as they were stored, for a file whose new reading would hold less.
//!
//! They go through the same pass and commit as any other, so newer rules see exactly the records that searches show.

use std::io::Read;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use spoor_model::{BlockInfo, FileRef};
use spoor_records::{Block, BlockReader, FileSummary, is_asides};
use spoor_segment::Candidate;
use spoor_store::{ReadError, Reader};

use super::index_copy::unless_damaged;

/// As an input, it is the rows' sidecars one after another.
pub(crate) struct StoredBlocks {
    pub index: Reader,
    pub rows: Vec<Candidate>,
    /// Why the new reading was refused.
    pub cause: String,
}

impl StoredBlocks {
    pub fn bytes(&self) -> u64 {
        self.rows.iter().map(|row| row.sidecar.bytes()).sum()
    }

    pub async fn fetch(self: Arc<Self>, at: usize) -> Result<Bytes, ReadError> {
        unless_damaged(self.rows[at].sidecar.read(&self.index).await)?.ok_or(ReadError::Missing)
    }

    /// Gives each as a block of `file`. The summary has only the number of records.
    pub fn replay(
        &self,
        input: &mut impl Read,
        file: &Arc<FileRef>,
        mut sink: impl FnMut(&Block<'_>) -> ControlFlow<()>,
    ) -> Result<FileSummary, spoor_records::ReadError> {
        let mut records = 0;
        for row in &self.rows {
            let (mut reader, mut sidecar) = (BlockReader::default(), vec![0; row.sidecar.bytes() as usize]);
            input.read_exact(&mut sidecar).map_err(spoor_records::ReadError::Io)?;
            let info = BlockInfo { file: file.dated_as(&row.info.file), ..row.info.clone() };
            let block = reader.open(&info, &[], &sidecar)?.with_sidecar(&sidecar);
            records += if is_asides(&info) { 0 } else { block.record_count() as u64 };
            if sink(&block).is_break() {
                break;
            }
        }
        Ok(FileSummary { records, ..FileSummary::default() })
    }
}
