//! A copy that today's reading would make less of is indexed again block by block, as it was read, so that newer rules meet it.

use std::io::Read;
use std::ops::ControlFlow;
use std::sync::Arc;

use spoor_catalog::{FileFacts, FileOutcome, Kept, PublishedFile};
use spoor_model::{BlockInfo, FileRef};
use spoor_records::{Block, FileSummary, OwnedBlock, ReadError, is_asides};

use super::admit::{Admitted, Item};
use super::index_copy::IndexCopy;
use super::origin::Origin;

/// False if it is read from no copy, or in this way already.
pub fn begin(file: &mut Admitted, cause: &str) -> bool {
    let (Origin::Copy(copy), None) = (&file.origin, &file.item.kept) else { return false };
    let rows = IndexCopy { blocks: file.item.rows_of_copy.to_vec(), ..copy.of_asides() };
    file.origin = Origin::Copy(rows.into());
    let item = Arc::make_mut(&mut file.item);
    (item.fewest_records, item.text_of_file) = (None, None);
    item.kept = Some(Kept { cause: cause.into(), may_pass: false });
    true
}

/// `texts` has that of each row in turn.
pub fn read(
    mut texts: impl Read,
    item: &Item,
    file: &Arc<FileRef>,
    mut sink: impl FnMut(&Block<'_>) -> ControlFlow<()>,
) -> Result<FileSummary, ReadError> {
    let mut summary = FileSummary::default();
    for row in item.rows_of_copy.iter() {
        let mut text = vec![0; row.info.bytes as usize];
        texts.read_exact(&mut text).map_err(|error| ReadError::Damaged(error.to_string()))?;
        let block = OwnedBlock::copy_of(&BlockInfo { file: file.clone(), ..row.info.clone() }, &text)?;
        let block = block.as_block();
        summary.records += if is_asides(&row.info) { 0 } else { block.record_count() as u64 };
        if sink(&block).is_break() {
            break;
        }
    }
    Ok(summary)
}

/// Gives it what only a reading of the whole file could tell, if it was read in this way.
pub fn with_old_facts(Admitted { item, replaces, .. }: &Admitted, file: PublishedFile) -> PublishedFile {
    let (Some(_), Some(old)) = (&item.kept, replaces) else { return file };
    let outcome = match (file.outcome, old.outcome.clone()) {
        (FileOutcome::Indexed { records, time, .. }, FileOutcome::Indexed { log_bytes, warning, .. }) => {
            FileOutcome::Indexed { records, log_bytes, time, warning }
        }
        (outcome, _) => outcome,
    };
    let (kept, mut old) = (item.kept.clone(), old.clone());
    old.doubt_first_reading();
    let FileFacts { reading, records_read_in_part, undecoded, undecoded_is_dismissed, .. } = old.facts;
    let facts =
        FileFacts { reading, records_read_in_part, undecoded, undecoded_is_dismissed, kept, ..file.facts };
    PublishedFile { outcome, facts, ..file }
}
