//! Reads ranges of a segment's objects in as few requests as pays.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, ObjectKind, SegmentId};
use spoor_store::{Path, ReadError, Reader, object_path};

use crate::SegmentError;
use crate::error::Malformed;

const REQUESTS_IN_FLIGHT: usize = 64;
const BYTES_IN_FLIGHT: u64 = 128 << 20;
/// A connection moves this in about the time of two round trips; beyond it, two connections are quicker.
const REQUEST_BYTES_MAX: u64 = 4 << 20;
/// Bytes read only to save a request. While all requests fly at once, that saves only the processor's time.
const GAP_BYTES_FEW: u64 = 64 << 10;
const GAP_BYTES_MANY: u64 = 256 << 10;

/// Some bytes of one of a segment's objects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub segment: SegmentId,
    pub object: ObjectId,
    pub range: Range<u64>,
}

impl Extent {
    pub fn len(&self) -> u64 {
        self.range.end - self.range.start
    }

    fn contains(&self, inner: &Self) -> bool {
        self.object == inner.object
            && self.range.start <= inner.range.start
            && inner.range.end <= self.range.end
    }

    /// `within` counts from this extent's start.
    pub fn slice(&self, within: Range<u64>) -> Self {
        Self { range: self.range.start + within.start..self.range.start + within.end, ..*self }
    }

    /// The part of `bytes`, which were read for this extent, that `inner` names.
    pub fn cut<'a>(&self, bytes: &'a [u8], inner: &Self) -> &'a [u8] {
        &bytes[(inner.range.start - self.range.start) as usize..][..inner.len() as usize]
    }
}

#[derive(Clone)]
pub struct Fetcher {
    reader: Reader,
    kind: ObjectKind,
    /// What was read ahead.
    held: Option<(Extent, Bytes)>,
}

impl Fetcher {
    pub fn new(reader: Reader) -> Self {
        Self { reader, kind: ObjectKind::Segment, held: None }
    }

    /// For a router.
    pub fn of_blobs(reader: Reader) -> Self {
        Self { kind: ObjectKind::Blob, ..Self::new(reader) }
    }

    /// Answers all later reads within this extent from memory.
    pub async fn hold(&mut self, extent: &Extent) -> Result<(), SegmentError> {
        self.held = Some((extent.clone(), self.read(extent).await?));
        Ok(())
    }

    pub async fn read(&self, extent: &Extent) -> Result<Bytes, SegmentError> {
        let bytes = match &self.held {
            Some((held, bytes)) if held.contains(extent) => bytes.slice_ref(held.cut(bytes, extent)),
            _ => match self.reader.range(&self.path(extent), extent.range.clone(), None).await {
                // Nothing else would say which of a router's objects it was.
                Err(ReadError::Missing) if self.kind == ObjectKind::Blob => {
                    return Err(Malformed("an object is missing").of(extent.segment));
                }
                read => read?,
            },
        };
        if bytes.len() as u64 == extent.len() {
            Ok(bytes)
        } else {
            Err(self.distrust(extent, Malformed("an object is cut short")))
        }
    }

    fn path(&self, extent: &Extent) -> Path {
        object_path(&extent.object.key(self.kind))
    }

    /// The read may be at fault and not the object, so the next one must not get the same bytes from a cache.
    fn distrust(&self, read: &Extent, malformed: Malformed) -> SegmentError {
        self.reader.forget(&self.path(read), &read.range);
        malformed.of(read.segment)
    }

    /// Gives `visit` each extent's index and bytes, in no set order. Neighbours in the slice that are also
    /// near each other in an object share a request.
    pub async fn read_each(
        &self,
        extents: &[Extent],
        mut visit: impl FnMut(usize, Bytes) -> Result<(), Malformed>,
    ) -> Result<(), SegmentError> {
        let requests = coalesce(extents);
        if requests.is_empty() {
            return Ok(());
        }
        let mut visit_members = |(request, members): &(Extent, Range<usize>), bytes: Bytes| {
            members.clone().try_for_each(|index| {
                let member = bytes.slice_ref(request.cut(&bytes, &extents[index]));
                visit(index, member).map_err(|malformed| self.distrust(request, malformed))
            })
        };
        // As for nearly every hunted line. A set of futures would cost more than decoding its row.
        if let [only] = &requests[..] {
            return visit_members(only, self.read(&only.0).await?);
        }
        let largest = requests.iter().map(|(request, _)| request.len()).max().unwrap_or(0);
        let in_flight = ((BYTES_IN_FLIGHT / largest.max(1)) as usize).clamp(1, REQUESTS_IN_FLIGHT);
        let mut replies = stream::iter(requests)
            .map(|request| async move { self.read(&request.0).await.map(|bytes| (request, bytes)) })
            .buffer_unordered(in_flight);
        while let Some((request, bytes)) = replies.try_next().await? {
            visit_members(&request, bytes)?;
        }
        Ok(())
    }
}

/// Each request, and the indices of the extents that it covers.
fn coalesce(extents: &[Extent]) -> Vec<(Extent, Range<usize>)> {
    let gap = if extents.len() > REQUESTS_IN_FLIGHT { GAP_BYTES_MANY } else { GAP_BYTES_FEW };
    let mut requests: Vec<(Extent, Range<usize>)> = Vec::new();
    for (index, extent) in extents.iter().enumerate() {
        match requests.last_mut() {
            Some((request, members))
                if request.object == extent.object
                    && (request.range.start..=request.range.end + gap).contains(&extent.range.start)
                    && extent.range.end - request.range.start <= REQUEST_BYTES_MAX =>
            {
                request.range.end = request.range.end.max(extent.range.end);
                members.end += 1;
            }
            _ => requests.push((extent.clone(), index..index + 1)),
        }
    }
    requests
}
