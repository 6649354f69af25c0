//! Builds a narrow router from the keys of its members.

use serde::{Deserialize, Serialize};
use spoor_model::{Environment, ObjectId, ObjectKind, SegmentMeta, Seq};
use spoor_store::{Reader, object_path, put_immutable};

use super::keys::{KeyCursor, fill_all};
use super::page::{PAGE_BYTES, PageWriter, Pair, pair_position};
use super::position::{NARROW_TABLES, Stretch, key_bytes, locate};
use super::{Router, RouterPart};
use crate::build::sort_in_pieces;
use crate::table::{Layout, Tables};
use crate::{Generation, SegmentError};

/// A part is sorted in stretches of about this much input: enough keys to size its pages by, and a few
/// milliseconds of work.
const STRETCH_BYTES: u64 = 2 << 20;

/// Cut into tasks that may run on different machines, in any order and more than once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouterPlan {
    members: Vec<SegmentMeta>,
    generation: Generation,
    input_bytes: u64,
    parts: u32,
    born: Seq,
}

impl RouterPlan {
    /// Each task reads about `task_bytes`, and writes under half as much.
    pub fn new(members: Vec<SegmentMeta>, task_bytes: u64, born: Seq) -> Result<Self, SegmentError> {
        assert!((1..=Router::MEMBERS_MAX).contains(&members.len()));
        let (generation, mut input_bytes) = (Generation::of(&members[0]), 0);
        for meta in &members {
            assert_eq!(Generation::of(meta), generation, "a key means nothing in another generation");
            input_bytes += key_bytes(&Layout::decode(meta)?, &NARROW_TABLES);
        }
        let parts = input_bytes.div_ceil(task_bytes).max(1) as u32;
        Ok(Self { members, generation, input_bytes, parts, born })
    }

    pub fn tasks(&self) -> usize {
        self.parts as usize
    }

    pub fn input_bytes(&self) -> u64 {
        self.input_bytes
    }

    /// Uploads one object to the reader's store, under a fresh name. It computes on the calling task and yields
    /// every few milliseconds.
    pub async fn run(
        &self,
        task: usize,
        reader: &Reader,
        environment: &Environment,
    ) -> Result<RouterPart, SegmentError> {
        let tables: Vec<Tables> =
            self.members.iter().map(|meta| Tables::new(reader.clone(), meta)).collect::<Result<_, _>>()?;
        let mut cursors = self.cursors(&tables, task as u32);
        let stretches =
            (self.input_bytes / u64::from(self.parts)).div_ceil(STRETCH_BYTES).next_power_of_two();
        let mut part = PartWriter::new(ObjectId::new(environment, self.born), self.members.len() as u32);
        let mut pairs = Vec::new();
        for index in 0..stretches as u32 {
            let stretch = Span { part: task as u32, parts: self.parts, index, bits: stretches.ilog2() };
            pairs.clear();
            gather(&mut cursors, stretch, &mut pairs).await?;
            sort_in_pieces(
                pairs.len(),
                || pairs.iter().copied(),
                |sorted| {
                    part.pending.extend(sorted.iter().map(|&pair| stretch.in_part(pair)));
                },
            );
            part.end_stretch(index, stretches as u32);
            tokio::task::yield_now().await;
        }
        let written = RouterPart { object: part.id, pages: part.pages };
        let path = object_path(&part.id.key(ObjectKind::Blob));
        let uploaded = put_immutable(reader.store(), &path, part.object.into()).await;
        uploaded.map(|()| written).map_err(|error| SegmentError::Write(error.to_string()))
    }

    fn cursors<'a>(&self, members: &'a [Tables], part: u32) -> Vec<Cursor<'a>> {
        let cursor = |tables: &'a Tables, member, table| {
            let stretch = Stretch::of(&tables.layout, table);
            let keys = KeyCursor::new(tables, table, stretch.keys(part, self.parts), self.input_bytes);
            Cursor { keys, stretch, member }
        };
        let of_member = |(tables, member)| NARROW_TABLES.map(|table| cursor(tables, member, table));
        members.iter().zip(0..).flat_map(of_member).collect()
    }

    /// Takes one part of each task, in task order.
    pub fn finish(&self, parts: Vec<RouterPart>) -> Router {
        assert_eq!(parts.len(), self.tasks(), "a router needs the part of every task");
        Router {
            generation: self.generation,
            members: self.members.iter().map(|meta| meta.id).collect(),
            log_bytes: self.members.iter().map(|meta| meta.log_bytes).sum(),
            pages: parts.iter().map(|part| part.pages).collect(),
            objects: parts.iter().map(|part| part.object).collect(),
            wide: None,
        }
    }
}

/// One of the `1 << bits` equal stretches of a part. The sort wants positions that fill all 64 bits.
#[derive(Clone, Copy)]
struct Span {
    part: u32,
    parts: u32,
    index: u32,
    bits: u32,
}

impl Span {
    fn in_part(self, in_stretch: Pair) -> Pair {
        let position = pair_position(in_stretch);
        let in_part = (u128::from(self.index) << 64 | u128::from(position)) >> self.bits;
        in_part as u64 | in_stretch ^ position
    }
}

/// The keys of one table of one member.
struct Cursor<'a> {
    keys: KeyCursor<'a>,
    stretch: Stretch,
    member: u64,
}

impl Cursor<'_> {
    /// Adds its keys in the span. False if it must be filled to find the rest.
    fn take(&mut self, span: Span, pairs: &mut Vec<Pair>) -> Result<bool, SegmentError> {
        self.keys.take_while(|key| {
            let (part, in_part) = locate(self.stretch.position(key), span.parts);
            let (index, in_stretch) = locate(in_part, 1 << span.bits);
            let is_due = (part, index) <= (span.part, span.index);
            if is_due && part == span.part {
                pairs.push(in_stretch | self.member);
            }
            is_due
        })
    }
}

async fn gather(cursors: &mut [Cursor<'_>], span: Span, pairs: &mut Vec<Pair>) -> Result<(), SegmentError> {
    for at in 0..cursors.len() {
        while !cursors[at].take(span, pairs)? {
            // Keys are spread evenly, so the others are about to run dry too.
            fill_all(cursors.iter_mut().map(|cursor| cursor.keys.fill()).collect()).await?;
        }
    }
    Ok(())
}

struct PartWriter {
    id: ObjectId,
    coder: PageWriter,
    /// Sorted, and in no page yet.
    pending: Vec<Pair>,
    pages: u32,
    object: Vec<u8>,
}

impl PartWriter {
    fn new(id: ObjectId, members: u32) -> Self {
        Self { id, coder: PageWriter::new(members), pending: Vec::new(), pages: 0, object: Vec::new() }
    }

    /// Writes the pages that end within the stretches so far.
    fn end_stretch(&mut self, index: u32, stretches: u32) {
        if index == 0 {
            self.pages = self.coder.pages_for(&self.pending, stretches);
            self.object.reserve_exact(self.pages as usize * PAGE_BYTES);
        }
        let whole = (u64::from(self.pages) * u64::from(index + 1) / u64::from(stretches)) as u32;
        let mut rest = &self.pending[..];
        for page in (self.object.len() / PAGE_BYTES) as u32..whole {
            let pairs;
            (pairs, rest) = rest
                .split_at(rest.partition_point(|&pair| locate(pair_position(pair), self.pages).0 <= page));
            self.coder.write(pairs, self.pages, self.id, &mut self.object);
        }
        self.pending.drain(..self.pending.len() - rest.len());
    }
}
