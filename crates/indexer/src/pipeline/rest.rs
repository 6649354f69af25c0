//! An old version that stays must not show the lines that the new one has too. So the commit puts its *rest* in its place:
//! the other lines of its copy, or, if it has none, a failure that makes answers partial for their times.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use spoor_catalog::{
    FileEntry, FileFacts, FileOutcome, Former, Ledger, LinePrint, PublishedFile, Stream, Succession,
};
use spoor_model::{BlockInfo, FileId, FileRef, ObjectKind, SegmentMeta, Source, TimeRange, Timestamp};
use spoor_records::{Block, Parser, own_records};
use spoor_segment::{Builder, build_segment};
use spoor_store::{Reader, object_path, put_immutable};

use super::admit::{Admitted, trouble};
use super::copied_rows;
use super::held_blocks::HeldBlocks;
use super::lineage::Parting;
use super::pass::Row;
use super::pending_blocks::PendingBlocks;
use super::sketching::Hashed;
use crate::node::Node;
use crate::task::Outcome;

const LINES_ARE_LOST: &str = "it was overwritten with a file that has only some of its lines";
/// The new version lists them all. If each rest of a sliding export did too, their size would grow with the square of its age.
const ALERT_BATCHES_KEPT: usize = 64;

/// What a commit gains.
#[derive(Default)]
pub(super) struct Rests {
    /// Each with the ID of the version that it was parted from.
    pub files: Vec<(FileId, PublishedFile)>,
    pub segments: Vec<SegmentMeta>,
}

/// The lines of a copy that a new version lacks.
struct Sieve {
    file: Arc<FileRef>,
    source: Arc<Source>,
    now: Timestamp,
    /// How often the new version has each line that has not been met yet.
    held: HashMap<u64, u32>,
    has_met_any: bool,
    /// Those of the parting, until another line of their instant shows a trim.
    first_lines: Option<[LinePrint; 2]>,
    edits_max: u64,
    blocks: PendingBlocks,
    records: u64,
    bytes: u64,
    guessed_times: u64,
    time: TimeRange,
    stated: TimeRange,
}

/// `files` start with those of `admitted`.
pub(super) async fn part(
    node: &Node,
    admitted: &[Admitted],
    files: &mut [PublishedFile],
) -> Result<Rests, Outcome> {
    let (mut rests, ledger) = (Rests::default(), node.catalog.ledger());
    let mut parted = HashSet::new();
    for (at, admitted) in admitted.iter().enumerate() {
        for parting in admitted.descent().partings() {
            let old = parting.entry;
            if !stays(old, files) || parted.contains(&old.file.id) {
                continue;
            }
            let file =
                FileRef { id: FileId(node.environment.random()), key: old.name().into(), ..old.file.clone() };
            let mut rest = match &parting.of_copy {
                Some(held) => {
                    let sieve = Sieve::new(node, admitted, file, held);
                    let sieve =
                        Sieve { first_lines: parting.first_lines, edits_max: parting.edits_max, ..sieve };
                    let times = admitted.kin.seen.stated;
                    let Some(sieve) = sieve.run(node, &ledger, old, times, &mut rests.segments).await? else {
                        continue;
                    };
                    sieve.into_rest(old)
                }
                None => lost(file, &parting),
            };
            if let Some(log) =
                rest.as_mut().and_then(|it| it.log.as_mut()).filter(|_| parting.likeness.shares_lines())
            {
                log.alerts.drain(..log.alerts.len().saturating_sub(ALERT_BATCHES_KEPT));
            }
            if let Some(rest) = &mut rest {
                // A commit is refused for a file that was read before its source was last set.
                rest.facts.read_as_of = files[at].facts.read_as_of;
            }
            parted.insert(old.file.id);
            let is_own = files[at].replaces == Some(old.file.id);
            let succession = files[at].log.get_or_insert_default();
            match (is_own, &rest) {
                (true, Some(_)) => succession.former = Former::Replaced,
                (true, None) => succession.former = Former::Remembered,
                (false, Some(rest)) if rest.replaces.is_some() => {}
                (false, _) => succession.taken.push(old.taken(false)),
            }
            rests.files.extend(rest.map(|rest| (admitted.item.file.id, rest)));
        }
    }
    Ok(rests)
}

/// Whether the commit of these files would leave the entry's lines visible.
fn stays(old: &FileEntry, files: &[PublishedFile]) -> bool {
    files.iter().all(|new| {
        let (former, taken) =
            new.log.as_ref().map_or((Former::Replaced, &[][..]), |it| (it.former, &it.taken));
        let is_replaced = new.replaces == Some(old.file.id) && !matches!(former, Former::Stays { .. });
        !is_replaced && taken.iter().all(|it| it.id != old.file.id)
    })
}

fn in_place_of(old: &FileEntry, file: FileRef, outcome: FileOutcome, facts: FileFacts) -> PublishedFile {
    // An entry without a stream is displaced under its own ID, so its rest has another key.
    let key = FileEntry { file: file.clone(), ..old.clone() }.displaced_key();
    PublishedFile {
        replaces: (key == old.file.key).then_some(old.file.id),
        file: FileRef { key, ..file },
        outcome,
        facts: FileFacts { gone: true, unfinished: false, ..facts },
        alerts: Vec::new(),
        log: Some(Succession { alerts: old.alerts.clone(), ..Succession::default() }),
    }
}

fn lost(file: FileRef, Parting { entry: old, likeness, .. }: &Parting<'_>) -> Option<PublishedFile> {
    let mut stream = old.facts.stream.clone();
    if let Some(stream) = &mut stream {
        let times = likeness.lacking_times().intersect(stream.rest.unwrap_or(TimeRange::ALL));
        stream.rest = Some(times);
    }
    let outcome = FileOutcome::Failed { cause: LINES_ARE_LOST.into(), tag: u64::MAX };
    Some(in_place_of(old, file, outcome, FileFacts { stream, dismissed: false, ..old.facts.clone() }))
}

impl Sieve {
    fn new(node: &Node, new: &Admitted, file: FileRef, identities: &[&[u64]]) -> Self {
        let mut held = HashMap::new();
        identities.iter().copied().flatten().for_each(|line| *held.entry(*line).or_default() += 1);
        Self {
            file: Arc::new(file),
            source: new.item.source.clone(),
            now: node.environment.now(),
            held,
            has_met_any: false,
            first_lines: None,
            edits_max: 0,
            blocks: PendingBlocks::default(),
            records: 0,
            bytes: 0,
            guessed_times: 0,
            time: TimeRange::EMPTY,
            stated: TimeRange::EMPTY,
        }
    }

    /// `None` if the entry is to stay whole, since it has no such line or its copy cannot all be read.
    async fn run(
        mut self,
        node: &Node,
        ledger: &Ledger,
        old: &FileEntry,
        times: TimeRange,
        segments: &mut Vec<SegmentMeta>,
    ) -> Result<Option<Self>, Outcome> {
        let (index, mut written) = (Reader::from(node.config.index.clone()), Vec::new());
        let mut held = HeldBlocks::of(ledger, &index, vec![old]).await.map_err(trouble)?;
        let Some(rows) = held.take_undamaged(old) else { return Ok(None) };
        // Mostly the new version only has a late line, and indexing costs far more than looking.
        let near = Vec::from_iter(
            rows.iter().filter(|it| times.is_empty() || it.info.time.overlaps(times)).cloned(),
        );
        let looked = copied_rows::fold(&index, &near, self, Self::look).await.map_err(trouble)?;
        let Some(next) = looked.filter(|it| it.has_met_any) else { return Ok(None) };
        self = next;
        if self.first_lines.is_some() {
            return Ok(Some(self));
        }
        for row in rows.chunks(1) {
            let Some(next) = copied_rows::fold(&index, row, self, Self::sift).await.map_err(trouble)? else {
                return Ok(None);
            };
            self = next;
            if self.blocks.memory_bytes() >= node.config.segment_memory_bytes {
                written.extend(self.write(node).await?);
            }
        }
        if self.records > self.edits_max {
            segments.extend(written.into_iter().chain(self.write(node).await?));
        }
        Ok(Some(self))
    }

    fn look(&mut self, block: &Block<'_>, _: &[u8]) {
        let mut parser = Parser::default();
        let is_held = |raw| {
            let record = parser.parse(block, raw);
            !record.is_aside() && self.held.contains_key(&Hashed::of(&record).identity())
        };
        self.has_met_any = self.has_met_any || block.records().any(is_held);
        self.first_lines.take_if(|[old, new]| {
            let lines = block.records().map(|raw| Hashed::of(&parser.parse(block, raw)));
            let mut others = lines.filter(|it| it.time == Some(old.time) && it.print() != *old);
            others.any(|it| it.print() == *new || !self.held.contains_key(&it.identity()))
        });
    }

    fn sift(&mut self, block: &Block<'_>, sidecar: &[u8]) {
        let (mut parser, mut kept) = (Parser::default(), Vec::new());
        let first = block.info(TimeRange::EMPTY).first_record;
        for raw in block.records() {
            let record = parser.parse(block, raw);
            match self.held.get_mut(&Hashed::of(&record).identity()) {
                Some(left @ 1..) => *left -= 1,
                _ => kept.push((raw.number - first) as u32),
            }
        }
        // The rows of 0.1.0 and 0.2.0 cannot leave records out.
        if !kept.is_empty() && own_records(&block.info_of(&kept, TimeRange::EMPTY)) != Some(kept.len() as u64)
        {
            kept = (0..block.record_count() as u32).collect();
        }
        if !kept.is_empty() {
            self.index(block, sidecar, first, &kept);
        }
    }

    fn index(&mut self, block: &Block<'_>, sidecar: &[u8], first: u64, kept: &[u32]) {
        let (mut parser, mut builder) = (Parser::default(), Builder::default());
        let (mut lines, mut time) = (Vec::new(), TimeRange::EMPTY);
        builder.start_block(block);
        let is_kept = |number: u64| kept.binary_search(&((number - first) as u32)).is_ok();
        for raw in block.records().filter(|raw| is_kept(raw.number)) {
            let record = parser.parse(block, raw);
            builder.add_record(&record);
            time = time.hull(TimeRange::at(record.time()));
            if !record.is_aside() {
                lines.push(Hashed::of(&record));
                self.bytes += raw.bytes.len() as u64 + 1;
                self.guessed_times += u64::from(record.time_is_guessed());
            }
        }
        builder.end_block(BlockInfo { file: self.file.clone(), ..block.info_of(kept, time) }, sidecar);
        self.blocks.add(Row { blocks: builder.take(), time, is_stray: false }, &self.source, self.now);
        self.records += lines.len() as u64;
        self.time = self.time.hull(time);
        self.stated =
            lines.iter().filter_map(|it| it.time).map(TimeRange::at).fold(self.stated, TimeRange::hull);
    }

    async fn write(&mut self, node: &Node) -> Result<Vec<SegmentMeta>, Outcome> {
        let mut written = Vec::new();
        for (blocks, level) in Vec::from_iter(std::mem::take(&mut self.blocks).into_segments()) {
            let (environment, born) = (node.environment.clone(), node.catalog.latest().seq());
            let built = tokio::task::spawn_blocking(move || build_segment(blocks, &environment, born));
            let Some(mut segment) = built.await.map_err(trouble)? else { continue };
            for (id, bytes) in segment.objects {
                let path = object_path(&id.key(ObjectKind::Segment));
                put_immutable(&node.config.index, &path, bytes).await.map_err(trouble)?;
            }
            segment.meta.level = level;
            written.push(segment.meta);
        }
        Ok(written)
    }

    /// `None` if the new version has or corrects every line.
    fn into_rest(self, old: &FileEntry) -> Option<PublishedFile> {
        let Self { records, bytes, time, stated, guessed_times, .. } = self;
        if records <= self.edits_max {
            return None;
        }
        let facts = FileFacts {
            stream: old.facts.stream.clone().map(|it| Stream { rest: Some(stated), ..it }),
            copied: true,
            guessed_times,
            records_without_fields: old.facts.records_without_fields.min(records),
            records_read_in_part: old.facts.records_read_in_part.min(records),
            ..old.facts.clone()
        };
        let outcome = FileOutcome::Indexed { records, log_bytes: bytes, time, warning: None };
        Some(in_place_of(old, FileRef::clone(&self.file), outcome, facts))
    }
}
