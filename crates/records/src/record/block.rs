//! A run of whole records, and what is stored to find it again.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use spoor_model::{BlockInfo, FileRef, TimeRange};

use crate::formats::{Context, Layout};
use crate::text::Span;
use crate::time::Heirs;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RawRecord<'a> {
    /// In the file, from 1.
    pub number: u64,
    /// Where `bytes` starts in [`Block::bytes`].
    pub offset: usize,
    pub bytes: &'a [u8],
}

impl RawRecord<'_> {
    /// In [`Block::bytes`].
    #[inline]
    pub fn range(self) -> Range<usize> {
        self.offset..self.offset + self.bytes.len()
    }
}

/// A run of whole records. Never empty.
pub struct Block<'a> {
    pub(crate) file: Arc<FileRef>,
    pub(crate) first_record: u64,
    pub(crate) bytes: &'a [u8],
    /// None if `bytes` are as the file has them.
    pub(crate) written: Option<&'a [u8]>,
    pub(crate) spans: &'a [Span],
    pub(crate) context: &'a Context,
    pub(crate) raw: Range<u64>,
    pub(crate) resume: &'a [u8],
    pub(crate) sidecar: &'a [u8],
    pub(crate) heirs: Heirs,
    /// Tells it from every other, which its address does not.
    pub(crate) identity: OnceLock<u64>,
}

impl<'a> Block<'a> {
    /// The records and whatever lies between them (line ends, headers, commas).
    #[inline]
    pub fn bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// As [`Self::bytes`] and of the same length, but with a container's split lines still in pieces, as the file has them.
    pub fn written(&self) -> &'a [u8] {
        self.written.unwrap_or(self.bytes)
    }

    /// To be stored and handed back to [`crate::BlockReader::open`]. Often empty; always so on a reopened
    /// block.
    pub fn sidecar(&self) -> &'a [u8] {
        self.sidecar
    }

    /// A block that was reopened needs it to be indexed again.
    pub fn with_sidecar(self, sidecar: &'a [u8]) -> Self {
        Self { sidecar, ..self }
    }

    /// Whether it can be opened without its log file.
    pub fn is_copied(&self) -> bool {
        self.raw.is_empty()
    }

    pub fn file(&self) -> &Arc<FileRef> {
        &self.file
    }

    #[inline]
    pub fn record_count(&self) -> usize {
        self.context.owned.as_ref().map_or(self.spans.len(), Vec::len)
    }

    /// How many of the block's own records lie before this one of `spans`.
    #[inline]
    fn owned_before(&self, index: usize) -> usize {
        self.context
            .owned
            .as_ref()
            .map_or(index, |owned| owned.partition_point(|&own| (own as usize) < index))
    }

    /// `index` counts from 0 within the block.
    #[inline]
    pub fn record(&self, index: usize) -> RawRecord<'a> {
        let index = self.context.owned.as_ref().map_or(index, |owned| owned[index] as usize);
        let span = self.spans[index];
        let number = self.first_record.wrapping_add(index as u64);
        RawRecord { number, offset: span.start as usize, bytes: span.of(self.bytes) }
    }

    #[inline]
    pub fn records(&self) -> impl DoubleEndedIterator<Item = RawRecord<'a>> + ExactSizeIterator + '_ {
        (0..self.record_count()).map(|index| self.record(index))
    }

    /// The index of the first record that ends after this offset in [`Self::bytes`].
    pub fn index_at(&self, offset: usize) -> Option<usize> {
        let index = self.owned_before(self.spans.partition_point(|span| span.end as usize <= offset));
        (index < self.record_count()).then_some(index)
    }

    /// Values that are written once for a run of records and are searchable in each, as a CloudWatch envelope's.
    pub fn shared_values(&self) -> impl Iterator<Item = (Range<usize>, &'a [u8])> {
        let envelopes = self.context.envelopes.0.iter();
        envelopes.flat_map(|(indexes, envelope)| {
            let indexes = self.owned_before(indexes.start)..self.owned_before(indexes.end);
            envelope.values().map(move |value| (indexes.clone(), value))
        })
    }

    /// The indexes of the records whose values may be spelt otherwise than in [`Self::bytes`], with no escape to show it.
    pub fn respelt_records(&self) -> impl Iterator<Item = usize> {
        self.context.layout.header().filter(|header| header.may_respell(self.bytes)).into_iter().flat_map(
            |header| (0..self.record_count()).filter(|&index| header.may_respell(self.record(index).bytes)),
        )
    }

    /// Whether a digit that is not a record's own may stand right next to it in [`Self::bytes`].
    pub fn has_adjoining_records(&self) -> bool {
        self.context.layout == Layout::Counted
    }

    /// Whether every record is read as JSON, and so has only the fields that it spells or carries, or none if it is broken.
    pub fn is_all_json(&self) -> bool {
        matches!(self.context.layout, Layout::Json | Layout::JsonLines)
            && self.context.envelopes.0.is_empty()
            && self.context.shape.wrapper.is_none()
            && self.records().all(|record| record.bytes.starts_with(b"{"))
    }

    /// A copy that can be handed to another thread.
    pub fn to_owned(&self) -> OwnedBlock {
        OwnedBlock {
            info: self.info(TimeRange::EMPTY),
            bytes: self.bytes.to_vec(),
            written: self.written.map(<[u8]>::to_vec),
            spans: self.spans.to_vec(),
            context: self.context.clone(),
            sidecar: self.sidecar.to_vec(),
        }
    }

    pub fn info(&self, time: TimeRange) -> BlockInfo {
        BlockInfo {
            file: self.file.clone(),
            first_record: self.first_record,
            records: self.spans.len() as u32,
            bytes: self.bytes.len() as u32,
            time,
            raw: self.raw.clone(),
            resume: self.resume.to_vec(),
        }
    }
}

pub struct OwnedBlock {
    pub(crate) info: BlockInfo,
    pub(crate) bytes: Vec<u8>,
    pub(crate) written: Option<Vec<u8>>,
    pub(crate) spans: Vec<Span>,
    pub(crate) context: Context,
    pub(crate) sidecar: Vec<u8>,
}

impl OwnedBlock {
    pub fn as_block(&self) -> Block<'_> {
        Block {
            file: self.info.file.clone(),
            first_record: self.info.first_record,
            bytes: &self.bytes,
            written: self.written.as_deref(),
            spans: &self.spans,
            context: &self.context,
            raw: self.info.raw.clone(),
            resume: &self.info.resume,
            sidecar: &self.sidecar,
            heirs: Default::default(),
            identity: Default::default(),
        }
    }
}
