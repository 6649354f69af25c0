//! A job's answer in the store: the JSON lines that a search streams, in compressed blobs.

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use spoor_model::{ObjectId, ObjectKind};
use spoor_search::{Event, Reservation};
use spoor_store::{Reader, Store, object_path, put_immutable};
use tokio::task::spawn_blocking;

use crate::error::ApiError;

/// A blob ends with the first line that takes it past this.
pub(crate) const BLOB_BYTES: usize = 4 << 20;
const LEVEL: i32 = 3;

pub(crate) fn append(lines: &mut Vec<u8>, event: &Event) {
    serde_json::to_writer(&mut *lines, event).expect("plain data always encodes");
    lines.push(b'\n');
}

pub(crate) async fn write_blob(index: &Store, id: ObjectId, lines: Vec<u8>) -> Result<(), ApiError> {
    let compress = move || {
        let mut compressor = zstd::bulk::Compressor::new(LEVEL)?;
        compressor.include_checksum(true)?;
        compressor.compress(&lines)
    };
    let blob =
        spawn_blocking(compress).await.map_err(ApiError::unavailable)?.map_err(ApiError::unavailable)?;
    put_immutable(index, &object_path(&id.key(ObjectKind::Blob)), blob.into())
        .await
        .map_err(ApiError::unavailable)
}

async fn read_blob(index: &Reader, id: ObjectId) -> anyhow::Result<Vec<u8>> {
    let blob = index.whole(&object_path(&id.key(ObjectKind::Blob))).await?;
    Ok(spawn_blocking(move || zstd::decode_all(&blob[..])).await??)
}

/// A blob that cannot be read ends it with an error in place of the summary.
pub(crate) fn read_answer(
    index: &Store,
    blobs: Vec<ObjectId>,
    mut memory: Reservation,
) -> Result<impl Stream<Item = Bytes> + Send + use<>, ApiError> {
    memory.hold_body(2 * BLOB_BYTES)?;
    let state = (Reader::from(index.clone()), blobs.into_iter(), memory);
    let blobs = stream::unfold(state, async |(index, mut blobs, memory)| {
        let lines = read_blob(&index, blobs.next()?).await.unwrap_or_else(|cause| {
            let mut last = Vec::new();
            append(&mut last, &Event::Error { error: format!("the job's answer cannot be read: {cause}") });
            blobs = Default::default();
            last
        });
        Some((lines, (index, blobs, memory)))
    });
    Ok(blobs.map(Bytes::from))
}
