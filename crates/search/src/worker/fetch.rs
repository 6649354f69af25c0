//! Fetches blocks, with neighbours sharing requests.

use std::ops::Range;
use std::sync::Once;

use bytes::Bytes;
use spoor_records::needs_sidecar;
use spoor_segment::{Candidate, SegmentError, Sidecar};
use spoor_store::{Abilities, OldVersion, ReadError};

use super::stores::Reads;
use crate::job::Job;
use crate::outcome::Cause;
use crate::piece::Piece;

/// One connection carries this in about the time of a round trip, so a larger request is no faster.
const MOST_REQUEST_BYTES: u64 = 2 << 20;
/// Fetching this much in vain costs less than another request. A large hunt waits for the node's link, so it is little.
const MOST_GAP_BYTES: u64 = 16 << 10;
const MOST_BATCH_BLOCKS: usize = 64;

/// `Read` pieces of one segment. Their log bytes, if they need any, are one range of one file.
pub struct Batch {
    pub pieces: Vec<Piece>,
    raw: Range<u64>,
    sidecar_bytes: u64,
    /// Why the file's current version did not serve. The one that was indexed is then asked for by its ID.
    trouble_with_current: Option<String>,
}

pub struct Fetched {
    pub raw: Bytes,
    pub sidecar: Bytes,
}

pub fn batches(mut pieces: Vec<Piece>) -> Vec<Batch> {
    pieces.sort_by_key(|piece| {
        let place = |block: &Candidate| match block.info.raw.is_empty() {
            true => (None, u64::from(block.number)),
            false => (Some(block.info.file.id), block.info.raw.start),
        };
        (piece.segment, piece.block().map(place))
    });
    let mut batches: Vec<Batch> = Vec::new();
    for piece in pieces {
        let Some(block) = piece.block() else { continue };
        let (raw, sidecar_bytes) = (block.info.raw.clone(), block.sidecar.bytes());
        match batches.last_mut().filter(|batch| batch.takes(&piece, block)) {
            Some(batch) => {
                batch.raw.end = batch.raw.end.max(raw.end);
                batch.sidecar_bytes += sidecar_bytes;
                batch.pieces.push(piece);
            }
            None => {
                batches.push(Batch { pieces: vec![piece], raw, sidecar_bytes, trouble_with_current: None })
            }
        }
    }
    batches
}

impl Batch {
    fn blocks(&self) -> impl Iterator<Item = &Candidate> {
        self.pieces.iter().filter_map(Piece::block)
    }

    pub fn is_of_old_version(&self) -> bool {
        self.trouble_with_current.is_some()
    }

    /// A second try for those of its pieces that failed for this cause, if an old version could mend that.
    pub fn again_by_version(&self, failed: &[Piece], cause: &Cause) -> Option<Vec<Batch>> {
        let Cause::File { trouble, .. } = cause else { return None };
        if self.raw.is_empty() || self.is_of_old_version() {
            return None;
        }
        let by_version = |batch| Batch { trouble_with_current: Some(trouble.clone()), ..batch };
        Some(batches(failed.to_vec()).into_iter().map(by_version).collect())
    }

    /// Only a bucket's word on the object itself holds for every node.
    pub fn may_be_read_elsewhere(&self, job: &Job, cause: &Cause) -> bool {
        let Cause::File { trouble, .. } = cause else { return false };
        let source = self.blocks().next().and_then(|block| job.sources.get(&block.info.file.source));
        let of_object = [ReadError::Missing, ReadError::Changed, ReadError::Archived];
        source.is_some_and(|it| {
            Abilities::of(&it.url).is_file_system || of_object.iter().all(|it| it.to_string() != *trouble)
        })
    }

    fn takes(&self, piece: &Piece, block: &Candidate) -> bool {
        let Some(first) = self.blocks().next() else { return false };
        let raw = &block.info.raw;
        let continues = if first.info.raw.is_empty() {
            raw.is_empty()
        } else {
            let fits = raw.start <= self.raw.end.saturating_add(MOST_GAP_BYTES)
                && raw.end.saturating_sub(self.raw.start) <= MOST_REQUEST_BYTES;
            !raw.is_empty() && first.info.file.id == block.info.file.id && fits
        };
        continues
            && self.pieces[0].segment == piece.segment
            && self.pieces.len() < MOST_BATCH_BLOCKS
            && self.sidecar_bytes < MOST_REQUEST_BYTES
    }

    /// One for each piece, in order. Log bytes and sidecars are fetched side by side.
    pub async fn fetch(&self, reads: &Reads<'_>, job: &Job) -> Result<Vec<Fetched>, Cause> {
        let needed: Vec<bool> = self.blocks().map(|block| needs_sidecar(&block.info)).collect();
        let sidecars = self.blocks().zip(&needed).filter(|(_, needed)| **needed);
        let sidecars: Vec<_> = sidecars.map(|(block, _)| &block.sidecar).collect();
        let sidecars = async { Sidecar::read_all(&reads.index, &sidecars).await.map_err(Cause::from) };
        let (raw, sidecars) = futures::try_join!(self.fetch_raw(reads, job), sidecars)?;
        let part = |range: &Range<u64>| match range.is_empty() {
            true => Bytes::new(),
            false => {
                raw.slice((range.start - self.raw.start) as usize..(range.end - self.raw.start) as usize)
            }
        };
        let mut sidecars = sidecars.into_iter();
        let fetched = |(block, needed): (&Candidate, bool)| Fetched {
            raw: part(&block.info.raw),
            sidecar: needed.then(|| sidecars.next()).flatten().unwrap_or_default(),
        };
        Ok(self.blocks().zip(needed).map(fetched).collect())
    }

    async fn fetch_raw(&self, reads: &Reads<'_>, job: &Job) -> Result<Bytes, Cause> {
        let Some(first) = self.blocks().next().filter(|first| !first.info.raw.is_empty()) else {
            return Ok(Bytes::new());
        };
        let file = &first.info.file;
        let trouble = |trouble: String| Cause::File { key: file.key.clone(), trouble };
        let source = job.sources.get(&file.source).ok_or_else(|| trouble("its source is unknown".into()))?;
        let (reader, path) = reads.log_file(&source.url, &source.access, &file.key).map_err(trouble)?;
        if let Some(first) = &self.trouble_with_current {
            let Some(old) = OldVersion::of(&reader, path, &file.version) else {
                return Err(trouble(first.clone()));
            };
            return old.under_any_tag().range(self.raw.clone()).await.map_err(|error| match error {
                ReadError::Unavailable(error) => store_unavailable(&error),
                // Worth saying only of a bucket that is known to keep versions.
                ReadError::Denied(denial) if file.version.id.is_some() => {
                    trouble(format!("{first}; reading it by version is denied: {denial}"))
                }
                _ => trouble(first.clone()),
            });
        }
        // Whatever its ETag, since the same bytes may have been delivered again. The blocks' checksums decide.
        match reader.range(&path, self.raw.clone(), None).await {
            Ok(raw) if raw.len() as u64 == self.raw.end - self.raw.start => Ok(raw),
            Ok(_) => Err(trouble(ReadError::Changed.to_string())),
            Err(ReadError::Unavailable(error)) => Err(store_unavailable(&error)),
            Err(error) => Err(trouble(error.to_string())),
        }
    }
}

/// The store's own message names the request, so it would make each gap a reason of its own.
fn store_unavailable(error: &str) -> Cause {
    // Once, since an outage fails every request alike.
    static TOLD: Once = Once::new();
    TOLD.call_once(|| eprintln!("spoor worker: the store is unavailable: {error}"));
    Cause::Unavailable("the store is unavailable".into())
}

impl From<SegmentError> for Cause {
    fn from(error: SegmentError) -> Self {
        match error {
            SegmentError::Read(ReadError::Missing) => Self::IndexMissing,
            SegmentError::Read(ReadError::Unavailable(error)) => store_unavailable(&error),
            SegmentError::Corrupt { cause, .. } => Self::IndexDamaged(cause),
            other => Self::Other(other.to_string()),
        }
    }
}
