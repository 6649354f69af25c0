//! A job's answer in the store: the JSON lines that a search streams, in compressed blobs.

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use spoor_model::{ObjectId, ObjectKind};
use spoor_search::{Event, SearchError};
use spoor_store::{Reader, object_path, put_immutable};
use tokio::task::spawn_blocking;

use crate::access::Caller;
use crate::error::ApiError;
use crate::state::Node;

/// A blob ends with the first line that takes it past this.
pub(super) const BLOB_BYTES: usize = 4 << 20;
const LEVEL: i32 = 3;

pub(super) fn append(lines: &mut Vec<u8>, event: &Event) {
    serde_json::to_writer(&mut *lines, event).expect("plain data always encodes");
    lines.push(b'\n');
}

pub(super) async fn write_blob(node: &Node, lines: Vec<u8>) -> Result<ObjectId, ApiError> {
    let compress = move || {
        let mut compressor = zstd::bulk::Compressor::new(LEVEL)?;
        compressor.include_checksum(true)?;
        compressor.compress(&lines)
    };
    let blob =
        spawn_blocking(compress).await.map_err(ApiError::unavailable)?.map_err(ApiError::unavailable)?;
    let id = ObjectId::new(&node.environment, node.catalog.latest().seq());
    let written = put_immutable(&node.index, &object_path(&id.key(ObjectKind::Blob)), blob.into()).await;
    written.map(|()| id).map_err(ApiError::unavailable)
}

async fn read_blob(index: &Reader, id: ObjectId) -> anyhow::Result<Vec<u8>> {
    let blob = index.whole(&object_path(&id.key(ObjectKind::Blob))).await?;
    Ok(spawn_blocking(move || zstd::decode_all(&blob[..])).await??)
}

/// A blob that cannot be read ends it with an error in place of the summary.
pub(crate) fn read_answer(
    node: &Node,
    reader: &Caller,
    blobs: Vec<ObjectId>,
) -> Result<impl Stream<Item = Bytes> + Send + use<>, ApiError> {
    let mut memory = node.searcher.reserve(&reader.name);
    memory.hold(2 * BLOB_BYTES).map_err(|_| SearchError::Overloaded)?;
    let state = (Reader::from(node.index.clone()), blobs.into_iter(), memory);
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
