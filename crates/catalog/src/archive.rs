//! The whole catalog as one stream: its format, a snapshot, the ledger's rows in key order, the registers' blobs, and an end mark.

use std::io;

use bytes::Bytes;
use futures::{SinkExt, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use spoor_model::{Environment, ObjectId, ObjectKind, Seq};
use spoor_store::Store;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::codec::LengthDelimitedCodec;

use crate::log::{Bucket, Head, Layout, Name, Swap};
use crate::replica::Replica;
use crate::runs::RunWriter;
use crate::state::rows::{Key, Row};
use crate::{CatalogError, Config, Ledger, Snapshot, codec};

const FRAME_BYTES_MAX: usize = 1 << 30;

#[derive(Serialize, Deserialize)]
enum Frame {
    Snapshot(Snapshot),
    Rows(Vec<Row>),
    End {
        rows: u64,
    },
    /// Unlike alerts, it is deleted soon after it is replaced, and unlike a segment it cannot be made again.
    Blob(ObjectId, Bytes),
}

#[derive(Debug)]
pub struct Imported {
    pub seq: Seq,
    /// The keys of the segments and blobs that the export names and the index area lacks.
    pub missing: Vec<String>,
}

fn framing() -> tokio_util::codec::length_delimited::Builder {
    *LengthDelimitedCodec::builder().max_frame_length(FRAME_BYTES_MAX)
}

/// Writes the whole catalog as one stream, and returns the commit that it holds. Needs no node.
pub async fn export(store: Store, output: impl AsyncWrite + Unpin) -> Result<Seq, CatalogError> {
    let config = Config::default();
    let replica =
        Replica::load(Bucket::new(store, config.read_timeout), config.ledger_cache_bytes, None).await?;
    let format = replica.view().head.format;
    if format < replica.bucket.latest_format {
        return Err(CatalogError::OfEarlierRelease);
    }
    let ledger = Ledger::new(replica.clone(), replica.view());
    let mut frames = framing().new_write(output);
    let failed = |error: io::Error| CatalogError::Unavailable(format!("cannot write the export: {error}"));
    frames.send(codec::seal_format(format)).await.map_err(failed)?;
    let mut write = async |frame: Frame| frames.send(codec::seal(&frame)).await.map_err(failed);
    write(Frame::Snapshot(Snapshot::clone(ledger.snapshot()))).await?;
    let (mut blocks, mut rows) = (ledger.exact_rows(), 0);
    while let Some(mut block) = blocks.try_next().await? {
        block.retain(|row| row.1.is_some());
        rows += block.len() as u64;
        write(Frame::Rows(block)).await?;
    }
    for id in ledger.snapshot().vital_blobs() {
        // One that is lost must not prevent a backup of the rest. The import names it.
        if let Some(bytes) = replica.bucket.blob(id).await? {
            write(Frame::Blob(id, bytes)).await?;
        }
    }
    write(Frame::End { rows }).await?;
    Ok(ledger.snapshot().seq())
}

/// Makes a catalog from an export, in an index area that has none. It appears whole or not at all.
pub async fn import(
    store: Store,
    environment: &Environment,
    input: impl AsyncRead + Unpin,
) -> Result<Imported, CatalogError> {
    let config = Config::default();
    let bucket = Bucket::new(store, config.read_timeout);
    if bucket.head().await?.is_some() {
        return Err(CatalogError::AlreadyExists);
    }
    let not_an_export = || codec::corrupt("the input is not a complete export");
    let mut frames = std::pin::pin!(framing().new_read(input).peekable());
    // Exports of format 6 and earlier name none.
    let named = frames.as_mut().peek().await.and_then(|first| codec::format_of(first.as_ref().ok()?));
    let (format, known) = (named.unwrap_or(bucket.latest_format), bucket.latest_format);
    if format > known {
        return Err(CatalogError::OfLaterRelease { format, known });
    }
    frames.as_mut().next_if(|_| named.is_some()).await;
    let mut read =
        async || codec::unseal::<Frame>(&frames.next().await.and_then(Result::ok).ok_or_else(not_an_export)?);
    let Frame::Snapshot(mut snapshot) = read().await? else { return Err(not_an_export()) };

    let mut writer = RunWriter::new(&bucket, Name::new(environment, 0), config.ledger_block_bytes);
    let (mut seen, mut last) = (0, Key::new());
    loop {
        match read().await? {
            Frame::Rows(block) => {
                for row in block {
                    if std::mem::replace(&mut last, row.0.clone()) >= last {
                        return Err(not_an_export());
                    }
                    seen += 1;
                    writer.push(row).await?;
                }
            }
            Frame::Blob(id, bytes) => bucket.put_blob(id, bytes).await?,
            Frame::End { rows } if rows == seen => break,
            _ => return Err(not_an_export()),
        }
    }
    let runs = Vec::from_iter(writer.finish().await?);
    let missing = take_stock(&bucket, &mut snapshot).await?;
    snapshot.begin_backfills(environment.now());
    let checkpoint = bucket.put_checkpoint(Name::new(environment, 0), snapshot.into()).await?;
    let (seq, layout) = (checkpoint.seq, Layout { checkpoint: Some(checkpoint), chunks: Vec::new(), runs });
    match bucket
        .create_head(&Head { seq, tail_after: seq, layout, ..Head::first(environment, format) })
        .await?
    {
        Swap::Won(_) => Ok(Imported { seq, missing }),
        Swap::Lost => Err(CatalogError::AlreadyExists),
    }
}

/// Gives what the snapshot names in vain, and marks such segments for rebuilding. Objects that it does not know may then be
/// their successors, with the only copy of some lines, and are spared by the collector.
async fn take_stock(bucket: &Bucket, snapshot: &mut Snapshot) -> Result<Vec<String>, CatalogError> {
    let segments = snapshot.live_objects(ObjectKind::Segment);
    let (mut missing, mut last_born) = (Vec::new(), None);
    for (kind, named) in [(ObjectKind::Segment, segments), (ObjectKind::Blob, snapshot.vital_blobs())] {
        let stored = bucket.stored(kind).await?;
        missing.extend(named.difference(&stored).map(|id| id.key(kind)));
        if kind == ObjectKind::Segment {
            snapshot.mark_damaged_unless(|object| stored.contains(object), "it was missing at the import");
        }
        last_born = last_born.max(stored.difference(&named).map(|id| id.born).max());
    }
    if let Some(last_born) = last_born.filter(|_| !missing.is_empty()) {
        snapshot.spare_orphans(last_born);
    }
    Ok(missing)
}
