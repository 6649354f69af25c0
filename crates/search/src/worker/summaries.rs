//! Fills a query's table from one segment's summaries.

use spoor_model::{SegmentId, SourceId};
use spoor_query::{CountedField, FieldCounts, Partial, Pipeline};
use spoor_segment::{BlockSet, Scope, SegmentError, SegmentReader};

use crate::job::Job;
use crate::outcome::{Cause, Outcome, Unread};

const RARE_NAMES: &str = "these lines have thousands of field names, and the rarest are left out";

/// Also gives the blocks that are left to read.
pub async fn summarise(
    job: &Job,
    pipeline: &Pipeline,
    (id, segment): (SegmentId, &SegmentReader),
    scope: &Scope,
) -> Result<(Outcome, BlockSet), SegmentError> {
    let mut partial = Partial::new(pipeline).expect("only tables use summaries");
    let (mut added, mut unread) = (Ok(()), Vec::new());
    let gives = |source: SourceId, time| job.sources[&source].gives_all(time);
    let blocks = if let Pipeline::Aggregate { aggregate, .. } = pipeline {
        let takes = |source, time| gives(source, time) && aggregate.keeps_together(time);
        let add = |source, counts: &FieldCounts<'_>| {
            added = added.clone().and_then(|()| partial.add_counts(&job.sources[&source].name, counts));
        };
        segment.count_values(aggregate.counted_field(), scope, takes, add).await?
    } else {
        let add = |field: CountedField<'_>| added = added.clone().and_then(|()| partial.add_field(field));
        let lacks_names = |source, time| {
            unread.push(Unread {
                segment: id,
                source: Some(source),
                time,
                cause: Cause::Other(RARE_NAMES.into()),
            });
        };
        segment.count_fields(scope, gives, add, lacks_names).await?
    };
    let refusal = added.err().map(|too_large| too_large.to_string());
    Ok((Outcome { partial: Some(partial), unread, refusal, ..Outcome::default() }, blocks))
}
