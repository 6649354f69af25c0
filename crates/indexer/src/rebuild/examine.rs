//! Finds out what is really wrong with the segments that were reported, and whether others are missing too.

use std::collections::HashSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use spoor_catalog::{Command, RegisterUpdate, Segment, Unrebuilt};
use spoor_model::{FileRef, ObjectId, ObjectKind, SegmentId};
use spoor_segment::{SegmentError, SegmentReader};
use spoor_store::{ReadError, Reader, object_path};

use super::DUTY;
use super::damage::{Damaged, NamedFiles};
use crate::Error;
use crate::certainty::lasting_register;
use crate::node::Node;
use crate::readable::is_damage;

const SEGMENTS_READ_AT_ONCE: usize = 8;
const PROBES_AT_ONCE: usize = 128;
pub(super) const SEGMENTS_PER_COMMIT: usize = 500;

/// Whether the store says that it lacks the object.
pub(super) async fn is_missing(node: &Node, object: ObjectId) -> bool {
    let (index, path) = (Reader::from(node.config.index.clone()), object.key(ObjectKind::Segment));
    index.range(&object_path(&path), 0..1, None).await == Err(ReadError::Missing)
}

/// Those that lack their first object.
pub(super) async fn missing_among(node: &Node, segments: Vec<(SegmentId, ObjectId)>) -> Vec<SegmentId> {
    let if_missing = |(id, object)| async move { is_missing(node, object).await.then_some(id) };
    stream::iter(segments)
        .map(if_missing)
        .buffered(PROBES_AT_ONCE)
        .filter_map(std::future::ready)
        .collect()
        .await
}

pub(super) fn first_objects<'a>(segments: impl Iterator<Item = &'a Segment>) -> Vec<(SegmentId, ObjectId)> {
    segments.filter_map(|it| Some((it.meta.id, *it.meta.objects.first()?))).collect()
}

/// What has deleted one segment has often deleted many, and routers keep searches from meeting most of them.
pub(super) async fn mark_all_that_are_missing(node: &Node) -> Result<(), Error> {
    let unmarked = first_objects(node.catalog.latest().segments().filter(|it| it.damaged.is_none()));
    for missing in missing_among(node, unmarked).await.chunks(SEGMENTS_PER_COMMIT) {
        // Some were only merged away. And a store that has lost the catalog too is not to be believed.
        let snapshot = node.catalog.confirmed().await?;
        let live = missing.iter().filter(|id| snapshot.segment(**id).is_some());
        let marks = live.map(|&segment| Command::MarkDamaged { segment, cause: "it is missing".into() });
        let marks = Command::Together(marks.collect());
        node.catalog.commit(marks).await?;
    }
    Ok(())
}

/// Gives those that are damaged, and takes the mark from the sound ones. One that cannot be checked now is left out,
/// and counts against this node.
pub(super) async fn examine(node: &Node, reported: Vec<SegmentId>) -> Vec<Damaged> {
    let check = |id| async move {
        let warn = |error: &Error| {
            tracing::warn!(segment = %id, %error, "cannot check a damaged segment yet");
            node.catalog.duty_failed(DUTY, &error.to_string());
        };
        if_damaged(node, id).await.inspect_err(warn).ok().flatten()
    };
    let checks = stream::iter(reported).map(check).buffer_unordered(SEGMENTS_READ_AT_ONCE);
    checks.filter_map(std::future::ready).collect().await
}

/// The report may have come of a bad read, and reading the segment costs far less than indexing its files.
async fn if_damaged(node: &Node, id: SegmentId) -> Result<Option<Damaged>, Error> {
    let Some(segment) = node.catalog.latest().segment(id).cloned() else { return Ok(None) };
    let mut damaged = Damaged { meta: segment.meta.clone(), added: segment.added, files: None };
    if segment.is_lost() {
        return Ok(Some(damaged));
    }
    let reader = || SegmentReader::new(Reader::from(node.config.index.clone()), &segment.meta);
    if unless_damaged(async { reader()?.verify().await }.await)?.is_some() {
        tracing::info!(segment = %id, "a segment that was reported as damaged is sound");
        // What was found out this time must not count for the next report.
        let (snapshot, names) = (node.catalog.latest(), [lasting_register(id), Unrebuilt::register_name(id)]);
        let delete = |name: &String| Some(RegisterUpdate::delete(name, snapshot.register(name)?.version));
        let forget =
            Command::Transact { registers: names.iter().filter_map(delete).collect(), alerts: Vec::new() };
        node.catalog.commit(Command::Together(vec![Command::MarkSound { segment: id }, forget])).await?;
        return Ok(None);
    }
    tracing::info!(segment = %id, damage = segment.damaged, "rebuilding a damaged segment from its log files");
    if let Some(mut files) = unless_damaged(async { reader()?.files().await }.await)? {
        let hidden: HashSet<_> = segment.hidden.iter().collect();
        files.retain(|file: &Arc<FileRef>| !hidden.contains(&file.id));
        damaged.files = Some(NamedFiles::of(&files));
    }
    Ok(Some(damaged))
}

fn unless_damaged<T>(read: Result<T, SegmentError>) -> Result<Option<T>, Error> {
    match read {
        Err(error) if is_damage(&error) => Ok(None),
        read => read.map(Some).map_err(Error::unavailable),
    }
}
