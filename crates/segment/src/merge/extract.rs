//! Gives some of a segment's files to another source, without reading them.

use std::collections::HashMap;

use spoor_model::{Environment, FileId, SegmentMeta, Seq, SourceId};
use spoor_store::Reader;

use super::MergePlan;
use super::new_owners::NewOwners;
use crate::terms::file_key;
use crate::{BlockSet, Generation, SegmentError, SegmentReader};

const TASK_BYTES: u64 = 256 << 20;

/// Uploads a segment of `source` with the blocks, terms and copies of the keys of `ids`, each under its new ID. `None`
/// if they have no block here.
pub async fn extract_files(
    reader: &Reader,
    meta: &SegmentMeta,
    (source, ids): (SourceId, &HashMap<FileId, FileId>),
    environment: &Environment,
    born: Seq,
) -> Result<Option<SegmentMeta>, SegmentError> {
    let (segment, mut files) = (SegmentReader::new(reader.clone(), meta)?, Vec::new());
    let keys = Vec::from_iter(ids.keys().copied().map(file_key));
    let kept = segment.owned_by(keys.into_iter()).await?;
    segment.each_block(&kept, |block| files.push((block.number, block.info.file.id))).await?;
    files.sort_unstable();
    let owners = NewOwners { source, ids, files: files.into_iter().map(|(_, file)| file).collect() };
    let input = (meta.clone(), BlockSet::from(0..meta.blocks).difference(&kept));
    let plan = MergePlan::of([input].into_iter(), Generation::of(meta), TASK_BYTES, born)?;
    let (series, mut outputs) = (environment.random(), Vec::new());
    for task in 0..plan.tasks() {
        outputs.push(plan.run_for(Some(&owners), task, series, reader, environment).await?);
    }
    Ok(plan.finish(outputs).map(|extract| SegmentMeta { level: meta.level, ..extract }))
}
