//! A gone text must not show the lines that a new version has taken. So the commit puts its *rest* in its place: its copy,
//! indexed again without them. A bucket's old version is copied for that, so every rest is a copy.

use std::sync::Arc;

use spoor_catalog::{FileEntry, Mark, Rest, Share, Take};
use spoor_model::{BlockInfo, FileRef, ObjectKind, SegmentMeta, Source, TimeRange, Timestamp};
use spoor_records::{Block, Parser};
use spoor_segment::{Builder, Candidate, build_segment};
use spoor_store::{OldVersion, ReadError, object_path, put_immutable};

use super::plan::{Gift, Giver, Plan};
use super::saved::fold;
use super::subject::{blocking, unavailable};
use crate::node::Node;
use crate::pipeline::pending_blocks::{PendingBlocks, Row};

/// Gives the plan's takes of lines, and adds the segments of their rests.
pub async fn write_rests(
    node: &Node,
    plan: &Plan,
    source: &Arc<Source>,
    segments: &mut Vec<SegmentMeta>,
) -> Result<Vec<Take>, ReadError> {
    let mut takes = Vec::new();
    for Giver { entry, gift } in &plan.givers {
        let Gift::Lines { rows, old, numbers, start } = gift else { continue };
        let (rest, written) =
            Sieve::new(node, source, entry, numbers, *start).run(node, entry, rows, old.as_deref()).await?;
        let taken = numbers.iter().filter(|number| **number < spoor_model::FIRST_ASIDE).count() as u64;
        // Text between records is no line, and goes with the last of them.
        let rest = Some(rest).filter(|rest| rest.records > 0);
        segments.extend(written.into_iter().filter(|_| rest.is_some()));
        takes.push(entry.take(Share::Lines { taken, rest }));
    }
    Ok(takes)
}

struct Sieve {
    file: Arc<FileRef>,
    source: Arc<Source>,
    now: Timestamp,
    /// Sorted.
    given: Vec<u64>,
    blocks: PendingBlocks,
    rest: Rest,
}

impl Sieve {
    fn new(
        node: &Node,
        source: &Arc<Source>,
        old: &FileEntry,
        given: &[u64],
        given_start: Option<Mark>,
    ) -> Self {
        let id = old.file.id.again(node.environment.random());
        Self {
            file: Arc::new(FileRef { id, key: old.name().into(), ..old.file.clone() }),
            source: source.clone(),
            now: node.environment.now(),
            given: given.to_vec(),
            blocks: PendingBlocks::default(),
            rest: Rest {
                id,
                records: 0,
                log_bytes: 0,
                time: TimeRange::EMPTY,
                guessed_times: 0,
                given_start,
            },
        }
    }

    async fn run(
        mut self,
        node: &Node,
        entry: &FileEntry,
        rows: &[Candidate],
        old: Option<&OldVersion>,
    ) -> Result<(Rest, Vec<SegmentMeta>), ReadError> {
        let mut written = Vec::new();
        for row in rows.chunks(1) {
            self = fold((node, entry), old, row, self, Self::sift).await?.ok_or(ReadError::Changed)?;
            if self.blocks.memory_bytes() >= node.config.segment_memory_bytes {
                written.extend(self.write(node).await?);
            }
        }
        if self.rest.records > 0 {
            written.extend(self.write(node).await?);
        }
        Ok((self.rest, written))
    }

    fn sift(&mut self, block: &Block<'_>, sidecar: &[u8]) {
        let (mut parser, mut builder) = (Parser::default(), Builder::default());
        let first = block.info(TimeRange::EMPTY).first_record;
        let (mut kept, mut time) = (Vec::new(), TimeRange::EMPTY);
        builder.start_block(block);
        for raw in block.records().filter(|raw| self.given.binary_search(&raw.number).is_err()) {
            let record = parser.parse(block, raw);
            builder.add_record(&record);
            kept.push((raw.number - first) as u32);
            time = time.hull(Row::time_of(
                TimeRange::at(record.time()),
                record.expires_with_its_file(),
                &self.file,
            ));
            if !record.is_aside() {
                self.rest.records += 1;
                self.rest.log_bytes += raw.bytes.len() as u64 + 1;
                self.rest.guessed_times += u64::from(record.time_is_guessed());
            }
        }
        if !kept.is_empty() {
            let info = BlockInfo { file: self.file.clone(), ..block.info_of(&kept, time) };
            let (info, copy) = if block.is_copied() { (info, sidecar.to_vec()) } else { block.as_copy(info) };
            builder.end_block(info, &copy);
            self.blocks.add(
                Row { blocks: builder.take(), time, is_stray: false },
                &self.source,
                true,
                self.now,
            );
            self.rest.time = self.rest.time.hull(time);
        }
    }

    async fn write(&mut self, node: &Node) -> Result<Vec<SegmentMeta>, ReadError> {
        let mut written = Vec::new();
        for (blocks, level) in Vec::from_iter(std::mem::take(&mut self.blocks).into_segments()) {
            let (environment, born) = (node.environment.clone(), node.catalog.latest().seq());
            let Some(mut segment) = blocking(move || build_segment(blocks, &environment, born)).await? else {
                continue;
            };
            for (id, bytes) in segment.objects {
                let path = object_path(&id.key(ObjectKind::Segment));
                put_immutable(&node.config.index, &path, bytes).await.map_err(unavailable)?;
            }
            segment.meta.level = level;
            written.push(segment.meta);
        }
        Ok(written)
    }
}
