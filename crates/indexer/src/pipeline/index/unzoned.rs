//! Tells the catalog where a source has times with no zone, so that an answer can say what its range may leave out.

use std::collections::BTreeMap;

use spoor_catalog::{Command, SIXTH};
use spoor_model::{SourceId, TimeRange, Timestamp};

use crate::node::Node;
use crate::pipeline::admit::trouble;
use crate::task::{Outcome, SECONDS_PER_DAY};

/// It comes before the commit of their files, so that no snapshot has the lines without the note.
pub(crate) async fn note(node: &Node, of_files: Vec<(SourceId, TimeRange)>) -> Result<(), Outcome> {
    let (snapshot, mut new) = (node.catalog.latest(), BTreeMap::new());
    for (source, time) in of_files.into_iter().filter(|(_, time)| !time.is_empty()) {
        if snapshot.source(source).is_some_and(|state| state.unzoned.is_none_or(|known| !known.covers(time)))
        {
            new.entry(source).and_modify(|all: &mut TimeRange| *all = all.hull(time)).or_insert(time);
        }
    }
    if new.is_empty() || node.catalog.format() < SIXTH {
        return Ok(());
    }
    let notes =
        new.into_iter().map(|(source, time)| Command::NoteUnzoned { source, time: in_whole_days(time) });
    node.catalog.commit(Command::Together(notes.collect())).await.map(drop).map_err(trouble)
}

/// So that a live source needs one commit a day.
fn in_whole_days(time: TimeRange) -> TimeRange {
    const DAY: i64 = Timestamp::from_seconds(SECONDS_PER_DAY).0;
    let start = |Timestamp(time)| time.saturating_sub(time.rem_euclid(DAY));
    TimeRange { from: Timestamp(start(time.from)), to: Timestamp(start(time.to).saturating_add(DAY)) }
}
