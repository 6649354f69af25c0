//! Gets a block's sidecar, which mostly came with its row.

use bytes::Bytes;
use spoor_store::Reader;

use crate::SegmentError;
use crate::codec::blocks::read_blocks;
use crate::codec::candidate::{Place, Sidecar};
use crate::error::{Malformed, ensure};
use crate::table::{Extent, Fetcher, Frame, FrameParser};

impl Sidecar {
    pub fn bytes(&self) -> u64 {
        self.bytes.into()
    }

    /// Checked. It takes one request, or none if it is empty or at hand.
    pub async fn read(&self, reader: &Reader) -> Result<Bytes, SegmentError> {
        Ok(Self::read_all(reader, &[self]).await?.remove(0))
    }

    /// As `read` for each, in order, with neighbours sharing requests.
    pub async fn read_all(reader: &Reader, sidecars: &[&Sidecar]) -> Result<Vec<Bytes>, SegmentError> {
        Self::fetch_all(&Fetcher::new(reader.clone()), sidecars).await
    }

    pub(crate) async fn fetch_all(
        fetcher: &Fetcher,
        sidecars: &[&Sidecar],
    ) -> Result<Vec<Bytes>, SegmentError> {
        let mut all: Vec<Bytes> = sidecars.iter().map(|sidecar| sidecar.held()).collect();
        let is_wanted = |&at: &usize| all[at].is_empty() && sidecars[at].bytes > 0;
        let mut order: Vec<usize> = (0..sidecars.len()).filter(is_wanted).collect();
        order.sort_unstable_by_key(|&at| (sidecars[at].extent().object, sidecars[at].extent().range.start));
        let extents: Vec<Extent> = order.iter().map(|&at| sidecars[at].extent().clone()).collect();
        let keep = |index: usize, bytes: Bytes| {
            all[order[index]] = sidecars[order[index]].take_from(bytes)?;
            Ok(())
        };
        fetcher.read_each(&extents, keep).await?;
        Ok(all)
    }

    /// Whether it is outside the object of its block's frame.
    pub(crate) fn is_apart_from(&self, frame: &Frame) -> bool {
        self.extent().object != frame.heap.object
    }

    /// Of one of the frame's blocks, given the frame's heap.
    pub(crate) fn within<'a>(&'a self, frame: &Frame, heap: &'a [u8]) -> Result<&'a [u8], Malformed> {
        let bytes = match &self.place {
            Place::Heap(extent) if extent.len() > 0 => frame.heap.cut(heap, extent),
            Place::Heap(_) => &[],
            Place::BesideRow { held, .. } => held,
        };
        self.check(bytes).map(|()| bytes)
    }

    /// The checksums of its sectors have covered it.
    fn held(&self) -> Bytes {
        if let Place::BesideRow { held, .. } = &self.place { held.clone() } else { Bytes::new() }
    }

    fn extent(&self) -> &Extent {
        let (Place::Heap(extent) | Place::BesideRow { window: extent, .. }) = &self.place;
        extent
    }

    fn take_from(&self, mut bytes: Bytes) -> Result<Bytes, Malformed> {
        if let Place::BesideRow { number, window, .. } = &self.place {
            let any_heap = Extent { range: 0..u32::MAX.into(), ..*window };
            let frames = FrameParser::default().feed(&bytes, window.range.start, &any_heap)?;
            let own = frames.iter().find(|frame| frame.keys.contains(&(*number).into()));
            let blocks = own.map(read_blocks).transpose()?.unwrap_or_default();
            let block = blocks.iter().find(|block| block.number == *number);
            bytes = block.ok_or(Malformed("a block is missing"))?.sidecar.held();
        }
        self.check(&bytes).map(|()| bytes)
    }

    fn check(&self, bytes: &[u8]) -> Result<(), Malformed> {
        ensure(crc32fast::hash(bytes) == self.checksum, "a sidecar fails its checksum")
    }
}
