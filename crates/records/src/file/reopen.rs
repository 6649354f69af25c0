//! Reading one block back at search time.

use spoor_model::{BlockInfo, FileId, TimeRange};

use super::resume::{Head, Resume};
use crate::codec::{Reopener, Stored};
use crate::formats::Context;
use crate::shape::LogFormat;
use crate::text::Span;
use crate::time::TimeRules;
use crate::{Block, OwnedBlock, ReadError, framing};

/// Reopens blocks at search time. Keep one per thread.
#[derive(Default)]
pub struct BlockReader {
    reopener: Reopener,
    framed: Framed,
    /// The file and the record after the block opened last.
    next: Option<(FileId, u64)>,
}

/// What an opened block borrows, apart from its text.
#[derive(Default)]
struct Framed {
    spans: Vec<Span>,
    resume: Vec<u8>,
    joined: Option<Vec<u8>>,
    context: Context,
}

impl BlockReader {
    /// `raw` is `info.raw` of the log file. Fails with `Damaged` unless the checksum holds.
    pub fn open<'a>(
        &'a mut self,
        info: &BlockInfo,
        raw: &'a [u8],
        sidecar: &[u8],
    ) -> Result<Block<'a>, ReadError> {
        let resume = Resume::decode(&info.resume)?;
        let sections = &resume.sections(info.bytes as usize);
        let entry = resume.head.entry;
        let next = (info.file.id, info.first_record.wrapping_add(info.records.into()));
        let follows = self.next.replace(next) == Some((info.file.id, info.first_record));
        let bytes = self.reopener.decode(&Stored { entry, raw, sidecar, sections, follows })?;
        self.framed.block(info, resume, bytes)
    }

    /// From its text, and with the records that other blocks own too.
    pub(crate) fn open_whole<'a>(
        &'a mut self,
        info: &BlockInfo,
        text: &'a [u8],
    ) -> Result<Block<'a>, ReadError> {
        self.framed.block(info, Resume { owned: Vec::new(), ..Resume::decode(&info.resume)? }, text)
    }
}

impl OwnedBlock {
    /// The block that `info` describes, from its text, as a copy that can be indexed.
    pub fn copy_of(info: &BlockInfo, text: &[u8]) -> Result<Self, ReadError> {
        let mut framed = Framed::default();
        let block = framed.block(info, Resume::decode(&info.resume)?, text)?;
        let (info, sidecar) = block.as_copy(info.clone());
        Ok(Self { info, sidecar, ..block.to_owned() })
    }
}

impl Framed {
    fn block<'a>(
        &'a mut self,
        info: &BlockInfo,
        resume: Resume,
        bytes: &'a [u8],
    ) -> Result<Block<'a>, ReadError> {
        let owned = resume.owned_indexes(info);
        let Head { mut framer, plain_lines, time, .. } = resume.head;
        self.spans.clear();
        let (mut envelopes, mut runs) = Default::default();
        if plain_lines {
            framing::split_lines(bytes, framer.line_end, &mut self.spans);
        } else {
            (envelopes, runs) = framer.frame_block(bytes, info.records as usize, &mut self.spans);
        }
        if self.spans.len() != info.records as usize {
            return Err(ReadError::Damaged("the block's records are not those that were indexed".into()));
        }

        self.joined = framing::joined(bytes, &runs);
        self.resume.clone_from(&info.resume);
        let mut time = TimeRules::new(time, info.file.version.modified)?;
        let (habits, time_habits) = resume.habits;
        (time.edition, time.habits) = (resume.edition, time_habits);
        self.context = Context {
            edition: resume.edition,
            layout: framer.layout,
            log_format: LogFormat::of(&resume.shape)?,
            shape: resume.shape,
            habits,
            time,
            envelopes,
            inherited: resume.inherited,
            first_times: resume.first_times,
            is_undated: info.time == TimeRange::at(info.file.version.modified),
            is_unnamed_table: false,
            owned,
        };
        Ok(Block {
            file: info.file.clone(),
            first_record: info.first_record,
            bytes: self.joined.as_deref().unwrap_or(bytes),
            written: self.joined.is_some().then_some(bytes),
            spans: &self.spans,
            context: &self.context,
            raw: info.raw.clone(),
            resume: &self.resume,
            sidecar: &[],
            heirs: Default::default(),
            identity: Default::default(),
        })
    }
}
