//! A store may have been exchanged while an object was uploaded, and be back by the time that the head is read. So the
//! objects that a command brings are looked for after that read.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use spoor_model::{AlertBatchMeta, ObjectId, ObjectKind, SegmentMeta};

use crate::replica::Replica;
use crate::{Command, RegisterChange, RegisterUpdate, Snapshot};

const LOOKS_AT_ONCE: usize = 64;

/// One that is live already is no upload, and its loss must not hold up the commits that name it again.
pub async fn first_missing(replica: &Replica, command: &Command) -> Option<ObjectId> {
    let if_missing = |(kind, id)| async move {
        let is_live = || replica.view().state.snapshot.live_objects(kind).contains(&id);
        (replica.bucket.lacks(kind, id).await && !is_live()).then_some(id)
    };
    let looks = stream::iter(objects_of(command, &replica.view().state.snapshot))
        .map(if_missing)
        .buffered(LOOKS_AT_ONCE);
    looks.filter_map(std::future::ready).next().await
}

fn objects_of(command: &Command, snapshot: &Snapshot) -> Vec<(ObjectKind, ObjectId)> {
    let (segments, alerts, registers): (&[SegmentMeta], &[AlertBatchMeta], &[RegisterUpdate]) = match command
    {
        Command::Publish { segments, alerts, .. } => (segments, alerts, &[]),
        Command::Merge { output, .. } => (output.as_slice(), &[], &[]),
        Command::Transact { registers, alerts } => (&[], alerts, registers),
        Command::ReviseAlertBatch { meta, replaces, .. } if meta.object != *replaces => {
            (&[], std::slice::from_ref(meta), &[])
        }
        Command::RecordHunt { alerts, .. } => (&[], alerts, &[]),
        Command::Together(commands) => {
            return commands.iter().flat_map(|it| objects_of(it, snapshot)).collect();
        }
        _ => return Vec::new(),
    };
    let blobs = registers.iter().flat_map(|update| {
        let RegisterChange::Set { blobs, .. } = &update.change else { return Vec::new() };
        let kept = BTreeSet::from_iter(snapshot.register(&update.name).into_iter().flat_map(|it| &it.blobs));
        Vec::from_iter(blobs.iter().filter(|id| !kept.contains(id)))
    });
    (segments.iter().flat_map(|it| &it.objects).map(|id| (ObjectKind::Segment, *id)))
        .chain(alerts.iter().map(|it| (ObjectKind::Alerts, it.object)))
        .chain(blobs.map(|id| (ObjectKind::Blob, *id)))
        .collect()
}
