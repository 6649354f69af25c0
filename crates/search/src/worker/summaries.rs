//! Fills a query's table from one segment's summaries.

use spoor_model::SourceId;
use spoor_query::{CountedField, FieldCounts, Partial, Pipeline};
use spoor_segment::{BlockSet, Scope, SegmentError, SegmentReader};

use crate::job::Job;
use crate::outcome::Outcome;

/// Also gives the blocks that are left to read.
pub async fn summarise(
    job: &Job,
    pipeline: &Pipeline,
    segment: &SegmentReader,
    scope: &Scope,
) -> Result<(Outcome, BlockSet), SegmentError> {
    let mut partial = Partial::new(pipeline).expect("only tables use summaries");
    let mut added = Ok(());
    let gives = |source: SourceId, time| job.sources.get(&source).is_some_and(|it| it.gives_all(time));
    let blocks = if let Pipeline::Aggregate { aggregate, .. } = pipeline {
        let takes = |source, time| gives(source, time) && aggregate.keeps_together(time);
        let add = |source, counts: &FieldCounts<'_>| {
            let source = job.sources.get(&source).expect("it gives these lines");
            added = added.clone().and_then(|()| partial.add_counts(&source.name, counts));
        };
        segment.count_values(aggregate.counted_field(), scope, takes, add).await?
    } else {
        let add = |field: CountedField<'_>| added = added.clone().and_then(|()| partial.add_field(field));
        segment.count_fields(scope, gives, add).await?
    };
    let refusal = added.err().map(|too_large| too_large.to_string());
    Ok((Outcome { partial: Some(partial), refusal, ..Outcome::default() }, blocks))
}
