//! What follows a merge or a router that failed.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use spoor_catalog::Command;
use spoor_model::{ObjectKind, SegmentId, SegmentMeta};
use spoor_segment::SegmentError;
use spoor_store::{ReadError, object_path};

use crate::Context;

/// The inputs are left alone this long, so a lasting fault costs little.
const PAUSE: Duration = Duration::from_secs(10);

pub(crate) async fn report_and_pause(context: &Context, inputs: &[Arc<SegmentMeta>], error: &anyhow::Error) {
    if let Some((segment, cause)) = damaged_input(context, inputs, error).await {
        let _ = context.catalog.commit(Command::MarkDamaged { segment, cause }).await;
    }
    tokio::time::sleep(PAUSE).await;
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
