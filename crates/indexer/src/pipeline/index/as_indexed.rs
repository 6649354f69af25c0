//! A copy that today's reading would make less of is indexed again block by block, as it was read, so that newer rules meet it.
//! A bucket's old version has all its text, and is read with the settings that it had.

use std::io::Read;
use std::ops::ControlFlow;
use std::sync::Arc;

use spoor_catalog::{FileFacts, FileOutcome, PublishedFile};
use spoor_model::{BlockInfo, FileRef};
use spoor_records::{Block, FileSummary, OwnedBlock, ReadError, is_asides};

use crate::pipeline::admit::{Admitted, Item};
use crate::pipeline::fetch::origin::Origin;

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
pub fn with_old_facts(
    Admitted { item, replaces, origin, .. }: &Admitted,
    file: PublishedFile,
) -> PublishedFile {
    let (Some(_), Some(old)) = (&item.kept, replaces) else { return file };
    if matches!(origin, Origin::OldVersion(_)) {
        return PublishedFile { facts: FileFacts { kept: item.kept.clone(), ..file.facts }, ..file };
    }
    let outcome = match (file.outcome, old.outcome.clone()) {
        (FileOutcome::Indexed { records, time, .. }, FileOutcome::Indexed { log_bytes, warning, .. }) => {
            FileOutcome::Indexed { records, log_bytes, time, warning }
        }
        (outcome, _) => outcome,
    };
    let (kept, mut old) = (item.kept.clone(), old.clone());
    old.doubt_first_reading();
    let FileFacts { reading, records_read_in_part, undecoded, undecoded_is_dismissed, .. } = old.facts;
    let forms = old.facts.forms;
    let facts = FileFacts {
        reading,
        records_read_in_part,
        undecoded,
        undecoded_is_dismissed,
        kept,
        forms,
        ..file.facts
    };
    PublishedFile { outcome, facts, ..file }
}
