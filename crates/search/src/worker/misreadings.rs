//! Answers a query over one block by the reading that indexed it and by today's, and notes where the two differ.

use std::collections::BTreeSet;

use spoor_model::{BlockInfo, SegmentId, TimeRange, Timestamp};
use spoor_query::{Origin, Scan, ScanBuffers};
use spoor_records::Block;
use xxhash_rust::xxh3::xxh3_64;

use crate::job::Asked;
use crate::lines::all_fields;
use crate::outcome::{Cause, Outcome, Unread};

/// The outcome sees those times under the source's number.
pub fn compare(
    asked: &Asked,
    scans: &[Scan],
    (name, block): (&str, &Block<'_>),
    buffers: &mut ScanBuffers,
    outcome: &mut Outcome,
) -> Result<(), String> {
    let source = block.file().source;
    let Some(&(filter, range)) = asked.sources.get(&source) else { return Ok(()) };
    // Its records would be others, of any time before it landed.
    if block.has_unopened_batch() {
        outcome.see(
            source.0,
            1,
            spoor_catalog::until_landed(&block.file().version).intersect(range),
            [source],
        );
        return Ok(());
    }
    let mut answer = |block: &Block<'_>| {
        let mut lines = BTreeSet::<(Timestamp, u64, Option<u64>)>::new();
        scans[filter].each_match(
            block,
            Origin { source: name, file: &block.file().key },
            buffers,
            |record, _| {
                if range.contains(record.time()) {
                    let fields =
                        asked.reads_fields.then(|| serde_json::to_vec(&all_fields(record).0)).transpose();
                    let fields = fields.map_err(|error| error.to_string())?;
                    lines.insert((record.time(), record.number(), fields.as_deref().map(xxh3_64)));
                }
                Ok::<_, String>(())
            },
        )?;
        Ok::<_, String>(lines)
    };
    let (was, is) = (answer(block)?, answer(&block.as_read_today().as_block())?);
    for (time, ..) in was.symmetric_difference(&is) {
        outcome.see(source.0, 1, TimeRange::at(*time), [source]);
    }
    Ok(())
}

/// The gap for a block whose lines today's reading would not give.
pub fn no_log(segment: SegmentId, BlockInfo { file, time, .. }: &BlockInfo) -> Unread {
    let trouble = "a table's bookkeeping, which an earlier release took for a log".into();
    Unread {
        segment,
        source: Some(file.source),
        time: *time,
        cause: Cause::File { key: file.key.clone(), trouble },
    }
}
