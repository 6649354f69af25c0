//! A shard's stored windows: one blob with the whole as it once was, and a few with the changes since.
//!
//! The whole is written anew once the changes outweigh it, so storing costs a fixed multiple of what changes.

use bytes::Bytes;
use futures::future::try_join_all;
use spoor_model::{ObjectId, ObjectKind};
use spoor_rules::{Correlator, Unstored};

use super::threads::compute;
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, Trailing, pack, unpack};

/// Past so many, the newest are joined in one.
const MOST_BLOBS: usize = 16;

#[derive(Default)]
pub(super) struct WindowLog {
    /// With its size.
    whole: Option<(ObjectId, usize)>,
    /// Each is a row of zstd frames. They are kept so that they can be joined.
    changes: Vec<(ObjectId, Bytes)>,
}

fn frames(mut blob: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = zstd::zstd_safe::find_frame_compressed_size(blob).unwrap_or(blob.len());
        blob.split_off(..length).filter(|frame| !frame.is_empty())
    })
}

impl WindowLog {
    /// `bytes` is what they took when they were stored. A blob that is cut between two frames would pass all else.
    pub async fn read(backend: &Backend, blobs: &[ObjectId], bytes: u64) -> Result<(Self, Correlator)> {
        let read = || async {
            let read = blobs.iter().map(|blob| backend.read_once(ObjectKind::Blob, *blob, None));
            let mut changes = Vec::from_iter(blobs.iter().copied().zip(try_join_all(read).await?));
            let (object, whole) = changes.remove(0);
            let log = Self { whole: Some((object, whole.len())), changes };
            if log.bytes() != bytes {
                return Err(AlertsError::Damaged("a blob of them is cut short".to_owned()));
            }
            compute(move || {
                let (mut windows, Trailing(appendix)): (Correlator, _) = unpack(&whole)?;
                windows.apply_appendix(appendix);
                for frame in log.changes.iter().flat_map(|(_, blob)| frames(blob)) {
                    let (changes, Trailing(appendix)) = unpack(frame)?;
                    windows.apply(changes);
                    windows.apply_appendix(appendix);
                }
                windows.mark_stored();
                Ok((log, windows))
            })
            .await?
        };
        backend.patiently(read).await
    }

    pub fn blobs(&self) -> Vec<ObjectId> {
        self.whole.iter().map(|(blob, _)| *blob).chain(self.changes.iter().map(|(blob, _)| *blob)).collect()
    }

    pub fn bytes(&self) -> u64 {
        (self.whole.map_or(0, |(_, bytes)| bytes) + self.bytes_from(0)) as u64
    }

    fn bytes_from(&self, first: usize) -> usize {
        self.changes[first..].iter().map(|(_, blob)| blob.len()).sum()
    }

    /// What to upload as `object`, if anything has changed.
    pub fn append(&mut self, windows: &mut Correlator, object: ObjectId) -> Option<Bytes> {
        let is_short = self.whole.is_some_and(|(_, whole)| self.bytes_from(0) < whole);
        let blob: Bytes = match if is_short { windows.take_unstored() } else { Unstored::Whole } {
            Unstored::Nothing => return None,
            Unstored::Changes(changes) => pack(&changes).into(),
            Unstored::Whole => {
                windows.mark_stored();
                let whole = pack(&(&*windows, windows.appendix()));
                *self = Self { whole: Some((object, whole.len())), changes: Vec::new() };
                return Some(whole.into());
            }
        };
        self.changes.push((object, blob));
        if self.changes.len() > MOST_BLOBS {
            // From the first that the later ones outweigh, so that a byte is copied only when its blob doubles.
            let is_outweighed = |at: &usize| self.changes[*at].1.len() <= self.bytes_from(at + 1);
            let first = (0..MOST_BLOBS).find(is_outweighed).unwrap_or(MOST_BLOBS - 1);
            let joined = Vec::from_iter(self.changes.drain(first..).map(|(_, blob)| blob)).concat();
            self.changes.push((object, joined.into()));
        }
        self.changes.last().map(|(_, blob)| blob.clone())
    }
}
