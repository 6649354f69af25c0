//! Where a build or one task of a merge writes, and how what they wrote becomes a segment.

use std::collections::BTreeSet;
use std::mem;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, SegmentMeta, SourceId, TimeRange, Trailing};

use crate::Generation;
use crate::codec::blocks::{BlockWriter, PrintsApart, Stored, Totals};
use crate::codec::entries::{Code, EntryWriter};
use crate::key::{Key, Table};
use crate::lists::postings::{Coding, ListCodec, Postings};
use crate::names::Names;
use crate::table::{Layout, Packer, Part, Share, TableWriter};
use crate::term_keys::TermKeys;
use crate::terms::FILE_KEYS;

/// Prints get an object of their own if they fill this fraction of a part. Fewer are not worth an upload.
const PART_PER_PRINTS_APART: usize = 16;

/// What one task wrote.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Written {
    objects: Vec<ObjectId>,
    bytes: u64,
    parts: [Vec<Part>; Table::COUNT_IN_FORMAT_3],
    totals: Totals,
    sources: BTreeSet<SourceId>,
    files: u64,
    /// The parts of the further tables.
    #[serde(skip_serializing_if = "Trailing::is_default")]
    summaries: Trailing<[Vec<Part>; Table::OF_SUMMARIES.len()]>,
}

impl Written {
    /// The tasks must come in key order for each table. None if there is no block.
    pub(crate) fn into_meta(
        tasks: Vec<Self>,
        blocks: u32,
        span: TimeRange,
        (generation, term_keys): (Generation, TermKeys),
        coding: Coding,
        level: u8,
    ) -> Option<SegmentMeta> {
        let (mut all, mut all_parts) = (Self::default(), <[Vec<Part>; Table::COUNT]>::default());
        for task in tasks {
            let earlier = all.objects.len() as u32;
            for (parts, more) in all_parts.iter_mut().zip(task.parts.into_iter().chain(task.summaries.0)) {
                parts.extend(more.into_iter().map(|part| Part { object: earlier + part.object, ..part }));
            }
            all.objects.extend(task.objects);
            all.sources.extend(task.sources);
            all.totals.add(task.totals);
            all.bytes += task.bytes;
            all.files += task.files;
        }
        Some(SegmentMeta {
            id: *all.objects.first()?,
            objects: all.objects,
            time: all.totals.time,
            sources: all.sources.into_iter().collect(),
            files: all.files,
            blocks,
            records: all.totals.records,
            log_bytes: all.totals.log_bytes,
            compressed_bytes: all.totals.compressed_bytes,
            index_bytes: all.bytes,
            level,
            layout: Layout { span, generation, term_keys, coding, parts: all_parts }.encode(),
        })
    }
}

pub struct Output {
    packer: Packer,
    written: Written,
}

impl Output {
    pub fn new(names: Names, part_bytes: usize) -> Self {
        Self { packer: Packer::new(names, part_bytes), written: Written::default() }
    }

    pub fn postings(&mut self, table: Table, codec: ListCodec, share: Share) -> PostingsOutput<'_> {
        PostingsOutput {
            output: self,
            table,
            entries: EntryWriter::new(TableWriter::new(table, share), codec),
        }
    }

    pub fn blocks(&mut self, share: Share) -> BlocksOutput<'_> {
        BlocksOutput { output: self, blocks: BlockWriter::new(share), sets_prints_apart: false }
    }

    pub fn packer(&mut self) -> &mut Packer {
        &mut self.packer
    }

    /// The objects that are complete, to be uploaded.
    pub fn take_objects(&mut self) -> Vec<(ObjectId, Bytes)> {
        mem::take(&mut self.packer.closed)
    }

    /// Also gives the objects that were not taken.
    pub fn finish(mut self) -> (Written, Vec<(ObjectId, Bytes)>) {
        self.packer.close();
        let Packer { ids, bytes, parts, closed, .. } = self.packer;
        let [parts @ .., of_groups, of_sources] = parts;
        let summaries = Trailing([of_groups, of_sources]);
        (Written { objects: ids, bytes, parts, summaries, ..self.written }, closed)
    }
}

pub struct PostingsOutput<'a> {
    pub output: &'a mut Output,
    table: Table,
    entries: EntryWriter,
}

impl PostingsOutput<'_> {
    #[inline(always)]
    pub fn push(&mut self, key: Key, postings: &Postings) {
        self.output.written.files += u64::from(self.table == Table::Owners && FILE_KEYS.contains(&key));
        self.entries.push(key, postings);
        self.output.packer.pack_if_full(&mut self.entries.table);
    }

    pub fn code_of(&mut self, posting: &Postings) -> Code {
        self.entries.code_of(posting)
    }

    /// Not for the table of owners, whose files are counted.
    #[inline(always)]
    pub fn push_code(&mut self, key: Key, code: Code) {
        self.entries.push_code(key, code);
        self.output.packer.pack_if_full(&mut self.entries.table);
    }

    pub fn finish(self) {
        self.output.packer.pack(&mut self.entries.finish());
    }
}

pub struct BlocksOutput<'a> {
    pub output: &'a mut Output,
    blocks: BlockWriter,
    /// So that they can have a storage class of their own. Only format 4 can say where they are.
    pub sets_prints_apart: bool,
}

impl BlocksOutput<'_> {
    pub fn push(&mut self, block: Stored) {
        self.blocks.push(block);
        if self.blocks.waiting_bytes() >= self.output.packer.part_bytes {
            self.write_frames();
            self.output.packer.pack_cut(&mut self.blocks.table);
        }
    }

    fn write_frames(&mut self) {
        let (packer, print_bytes) = (&mut self.output.packer, self.blocks.waiting_print_bytes());
        if self.sets_prints_apart && print_bytes > packer.part_bytes / PART_PER_PRINTS_APART {
            packer.add_object(|object| {
                let mut apart = PrintsApart { object, bytes: Vec::with_capacity(print_bytes) };
                self.blocks.write_frames(Some(&mut apart));
                apart.bytes
            });
        } else if self.blocks.waiting_bytes() > 0 {
            self.blocks.write_frames(None);
        }
    }

    pub fn finish(mut self) {
        self.write_frames();
        let mut done = self.blocks.finish();
        done.tables.iter_mut().for_each(|table| self.output.packer.pack(table));
        self.output.written.totals.add(done.totals);
        self.output.written.sources.extend(done.sources);
    }
}
