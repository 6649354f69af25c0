//! What follows a merge or a router that failed.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use spoor_catalog::Command;
use spoor_model::{ObjectId, ObjectKind, SegmentId, SegmentMeta};
use spoor_segment::{Router, SegmentError};
use spoor_store::{FailedRead, ReadError, object_path};

use crate::{Context, reader_of};

/// The inputs are left alone this long, so a lasting fault costs little.
const PAUSE: Duration = Duration::from_secs(10);

/// Gives how long the inputs must rest, which they need not if those at fault are known.
pub(crate) async fn report(
    context: &Context,
    segments: &[Arc<SegmentMeta>],
    routers: &[Router],
    error: &anyhow::Error,
) -> Duration {
    if let Some((segment, cause)) = damaged_input(context, segments, error).await {
        let _ = context.catalog.commit(Command::MarkDamaged { segment, cause }).await;
    }
    let Some(read) = FailedRead::named_in(&format!("{error:#}")) else { return PAUSE };
    let paths =
        |objects: &[ObjectId], kind| Vec::from_iter(objects.iter().map(|it| object_path(&it.key(kind))));
    let segments = segments.iter().map(|it| (it.id, paths(&it.objects, ObjectKind::Segment)));
    let inputs = segments.chain(routers.iter().map(|it| (it.id(), paths(it.objects(), ObjectKind::Blob))));
    match context.unreadable.find(&reader_of(&context.store), read, inputs.collect()).await {
        true => Duration::ZERO,
        false => PAUSE,
    }
}

async fn damaged_input(
    context: &Context,
    inputs: &[Arc<SegmentMeta>],
    error: &anyhow::Error,
) -> Option<(SegmentId, String)> {
    match error.downcast_ref()? {
        SegmentError::Corrupt { segment, cause } if inputs.iter().any(|it| it.id == *segment) => {
            Some((*segment, cause.clone()))
        }
        SegmentError::Read(ReadError::Missing) => {
            for meta in inputs {
                for object in &meta.objects {
                    let found = context.store.head(&object_path(&object.key(ObjectKind::Segment))).await;
                    if matches!(found, Err(object_store::Error::NotFound { .. })) {
                        return Some((meta.id, format!("object {object} is missing")));
                    }
                }
            }
            None
        }
        _ => None,
    }
}
