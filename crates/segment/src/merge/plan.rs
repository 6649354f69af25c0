//! Decides what a merge leaves out, and cuts it into tasks.

use std::ops::BitOr;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use spoor_model::{Environment, FileId, SegmentMeta, Seq, SourceId, TimeRange, Timestamp};
use spoor_store::Reader;

use super::blocks::copy_blocks;
use super::new_owners::NewOwners;
use super::postings::merge_postings;
use super::renumber::Renumbering;
use super::summaries::merge_summaries;
use super::{OpenInput, upload};
use crate::codec::times::ZONE_BLOCKS;
use crate::key::{Key, Table};
use crate::lists::postings::{Coding, ListCodec};
use crate::names::Names;
use crate::output::{Output, Written};
use crate::table::{Layout, PART_BYTES_MAX, Share, Tables};
use crate::term_keys::TermKeys;
use crate::terms::{file_key, source_key};
use crate::{BlockSet, Candidate, Generation, SegmentError, SegmentReader};

/// The most blocks in a segment, some 30 TB of logs. A merge holds one whole list in memory.
pub const MAX_BLOCKS: u32 = 1 << 25;
/// It leaves room below the size of a part for a range that is fuller than the others.
const JOB_BYTES_MAX: u64 = PART_BYTES_MAX as u64 / 16 * 15;
/// Small inputs are read whole, in one request each, while they fit in this together.
const HELD_BYTES_TOTAL: u64 = 128 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergeInput {
    pub meta: SegmentMeta,
    /// Files whose blocks the output leaves out.
    pub hidden: Vec<FileId>,
}

/// Merges one range of one table, which normally gives one part.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Job {
    table: Table,
    /// For blocks, the output's numbers.
    share: Share,
    /// Roughly what it reads.
    bytes: u64,
}

/// A merge, cut into tasks that may run on different machines, in any order and more than once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergePlan {
    /// In the order of their blocks in the output, each with the blocks to leave out.
    inputs: Vec<(SegmentMeta, BlockSet)>,
    blocks: u32,
    generation: Generation,
    coding: Coding,
    tasks: Vec<Vec<Job>>,
    part_bytes: usize,
    born: Seq,
}

impl MergePlan {
    /// Leaves out hidden files, and for each of `expired` the source's blocks that end by that time.
    ///
    /// Reads only if there is something to leave out. Each task gets about `task_bytes` of the inputs'
    /// index; inputs smaller than that in all make one task. They must all be of one generation.
    pub async fn new(
        reader: &Reader,
        mut inputs: Vec<MergeInput>,
        expired: &[(SourceId, Timestamp)],
        task_bytes: u64,
        born: Seq,
    ) -> Result<Self, SegmentError> {
        let generation = inputs.first().map_or(Generation::Current, |input| Generation::of(&input.meta));
        if inputs.iter().any(|input| Generation::of(&input.meta) != generation) {
            return Err(SegmentError::Write(
                "segments with different rules for terms cannot be merged".into(),
            ));
        }
        // Lists are shorter where like blocks stand together.
        inputs.sort_by_cached_key(|input| (input.meta.sources.clone(), input.meta.time.to, input.meta.id));
        let reads: Vec<_> = inputs.iter().map(|input| dropped_blocks(reader, input, expired)).collect();
        let dropped = try_join_all(reads).await?;
        Self::of(inputs.into_iter().map(|input| input.meta).zip(dropped), generation, task_bytes, born)
    }

    /// Takes each input with the blocks to leave out.
    pub(super) fn of(
        inputs: impl Iterator<Item = (SegmentMeta, BlockSet)>,
        generation: Generation,
        task_bytes: u64,
        born: Seq,
    ) -> Result<Self, SegmentError> {
        let kept = |(meta, dropped): &(SegmentMeta, BlockSet)| u64::from(meta.blocks) - dropped.len() as u64;
        let inputs: Vec<_> = inputs.filter(|input| kept(input) > 0).collect();
        let blocks =
            u32::try_from(inputs.iter().map(kept).sum::<u64>()).ok().filter(|&blocks| blocks <= MAX_BLOCKS);
        let blocks = blocks
            .ok_or_else(|| SegmentError::Write(format!("a segment holds at most {MAX_BLOCKS} blocks")))?;

        let layouts: Vec<Layout> =
            inputs.iter().map(|(meta, _)| Layout::decode(meta)).collect::<Result<_, _>>()?;
        let term_keys = term_keys_of(&inputs);
        let job_bytes = task_bytes.clamp(1, JOB_BYTES_MAX);
        let print_bytes = layouts.iter().zip(&inputs).map(|(it, (meta, _))| it.prints_apart(meta).1).sum();
        let jobs = jobs((&layouts, print_bytes), (generation, term_keys), blocks, job_bytes);
        let part_bytes = PART_BYTES_MAX.min(2 * job_bytes as usize);
        let coding = Coding::new(term_keys, layouts.iter().any(|layout| layout.coding.has_sections()));
        Ok(Self { inputs, blocks, generation, coding, tasks: into_tasks(jobs, task_bytes), part_bytes, born })
    }

    /// Zero if no block is left.
    pub fn tasks(&self) -> usize {
        self.tasks.len()
    }

    fn span(&self) -> TimeRange {
        self.inputs.iter().fold(TimeRange::EMPTY, |span, (meta, _)| span.hull(meta.time))
    }

    /// Streams in under 1 GB and uploads to the reader's store under fresh names. It computes on the
    /// calling task and yields every few milliseconds, so give it a runtime that serves no queries.
    pub async fn run(
        &self,
        task: usize,
        reader: &Reader,
        environment: &Environment,
    ) -> Result<Written, SegmentError> {
        self.run_in_series(task, environment.random(), reader, environment).await
    }

    /// Tasks of one random `series` name their objects consecutively, which keeps the record of a merge of
    /// hundreds small. No task may run twice in the same series.
    pub async fn run_in_series(
        &self,
        task: usize,
        series: u64,
        reader: &Reader,
        environment: &Environment,
    ) -> Result<Written, SegmentError> {
        self.run_for(None, task, series, reader, environment).await
    }

    pub(super) async fn run_for(
        &self,
        owners: Option<&NewOwners<'_>>,
        task: usize,
        series: u64,
        reader: &Reader,
        environment: &Environment,
    ) -> Result<Written, SegmentError> {
        let (inputs, store) = (self.open_inputs(reader).await?, reader.store());
        let sets_prints_apart = term_keys_of(&self.inputs) != TermKeys::Short;
        let objects_of = |jobs: &Vec<Job>| {
            jobs.iter().map(|job| 1 + u64::from(sets_prints_apart && job.table == Table::Blocks)).sum::<u64>()
        };
        let objects_before = self.tasks[..task].iter().map(objects_of).sum();
        let names = Names::fresh(environment, self.born)
            .starting_with(series.wrapping_add(objects_before), objects_of(&self.tasks[task]));
        let mut output = Output::new(names, self.part_bytes);
        for Job { table, share, .. } in self.tasks[task].iter().cloned() {
            let keys = share.keys.clone();
            if table == Table::Blocks {
                let numbers = *keys.start() as u32..*keys.end() as u32 + 1;
                let mut blocks = output.blocks(share);
                blocks.sets_prints_apart = sets_prints_apart;
                copy_blocks(&inputs, numbers, owners, blocks, store).await?;
            } else if table == Table::GroupSummaries {
                let source = owners.map(|it| it.source);
                merge_summaries(&inputs, (self.blocks, source), share, &mut output, store).await?;
            } else {
                let codec = ListCodec::new(table, self.blocks, self.span(), self.coding);
                let postings = output.postings(table, codec, share);
                match owners.filter(|_| table == Table::Owners) {
                    Some(owners) => owners.write(keys, postings),
                    None => {
                        merge_postings(&inputs, table, (keys, term_keys_of(&self.inputs)), postings, store)
                            .await?
                    }
                }
            }
            upload(store, output.take_objects()).await?;
        }
        let (written, objects) = output.finish();
        upload(store, objects).await?;
        Ok(written)
    }

    async fn open_inputs(&self, reader: &Reader) -> Result<Vec<OpenInput>, SegmentError> {
        let held_bytes_max =
            if self.tasks.len() == 1 { HELD_BYTES_TOTAL / self.inputs.len() as u64 } else { 0 };
        let (mut first, mut opening) = (0, Vec::new());
        for (meta, dropped) in &self.inputs {
            let renumbering = Renumbering::new(first, meta.blocks, dropped);
            first = renumbering.output.end;
            let mut tables = Tables::new(reader.clone(), meta)?;
            opening.push(async move {
                tables.hold_if_within(held_bytes_max).await.map(|()| OpenInput { tables, renumbering })
            });
        }
        try_join_all(opening).await
    }

    /// Takes one output of each task, in task order. None if no block is left.
    pub fn finish(&self, outputs: Vec<Written>) -> Option<SegmentMeta> {
        assert_eq!(outputs.len(), self.tasks.len(), "a merge needs the output of every task");
        let level = self.inputs.iter().map(|(meta, _)| meta.level.saturating_add(1)).max()?;
        Written::into_meta(
            outputs,
            self.blocks,
            self.span(),
            (self.generation, term_keys_of(&self.inputs)),
            self.coding,
            level,
        )
    }
}

/// So the output is of format 4 only if an input is, which needs cluster format 6.
fn term_keys_of(inputs: &[(SegmentMeta, BlockSet)]) -> TermKeys {
    inputs.iter().map(|(meta, _)| TermKeys::of(meta)).reduce(BitOr::bitor).unwrap_or(TermKeys::Short)
}

async fn dropped_blocks(
    reader: &Reader,
    MergeInput { meta, hidden }: &MergeInput,
    expired: &[(SourceId, Timestamp)],
) -> Result<BlockSet, SegmentError> {
    let segment = SegmentReader::new(reader.clone(), meta)?;
    let applies =
        |(source, by): &(SourceId, Timestamp)| meta.sources.contains(source) && *by > meta.time.from;
    let (wholly, partly): (Vec<_>, Vec<_>) =
        expired.iter().copied().filter(applies).partition(|(_, by)| *by >= meta.time.to);
    let keys = |sources: &[(SourceId, Timestamp)]| {
        sources.iter().map(|&(source, _)| source_key(source)).collect::<Vec<_>>()
    };

    let owners: Vec<Key> = hidden.iter().copied().map(file_key).chain(keys(&wholly)).collect();
    let (dropped, mut ended) = (segment.owned_by(owners.into_iter()).await?, Vec::new());
    let doubtful = segment.owned_by(keys(&partly).into_iter()).await?;
    let drop_if_expired = |Candidate { number, info, .. }| {
        let has_expired = partly.iter().any(|&(source, by)| source == info.file.source && info.time.to <= by);
        ended.extend(has_expired.then_some(number));
    };
    segment.each_block(&doubtful, drop_if_expired).await?;
    Ok(BlockSet::union_of([dropped, ended.into_iter().collect()]))
}

/// Each table in key order, cut into even ranges. The inputs come with the bytes of their prints that lie apart.
fn jobs(
    (inputs, print_bytes): (&[Layout], u64),
    (generation, term_keys): (Generation, TermKeys),
    blocks: u32,
    job_bytes: u64,
) -> Vec<Job> {
    let mut jobs = Vec::new();
    for table in [Table::Blocks].into_iter().chain(Table::OF_POSTINGS).chain([Table::GroupSummaries]) {
        let bytes: u64 = inputs.iter().map(|layout| layout.table_bytes(table)).sum();
        let bytes = bytes + if table == Table::Blocks { print_bytes } else { 0 };
        let (last_key, alignment) = match table {
            _ if bytes == 0 => continue,
            Table::Blocks | Table::Zones => (Key::from(blocks - 1), ZONE_BLOCKS.into()),
            _ => (term_keys.key_max(generation, table), 1),
        };
        // One less than the keys in a range, which may be all 2^128.
        let width = (last_key / Key::from(bytes.div_ceil(job_bytes))) | (alignment - 1);
        let firsts = std::iter::successors(Some(0), |first: &Key| first.checked_add(width)?.checked_add(1));
        let firsts: Vec<Key> = firsts.take_while(|&first| first <= last_key).collect();
        jobs.extend(firsts.iter().map(|&first| {
            let share = Share { keys: first..=first.saturating_add(width).min(last_key), of: firsts.len() };
            Job { table, share, bytes: bytes / firsts.len() as u64 }
        }));
    }
    jobs
}

fn into_tasks(jobs: Vec<Job>, task_bytes: u64) -> Vec<Vec<Job>> {
    let mut tasks: Vec<Vec<Job>> = Vec::new();
    for job in jobs {
        match tasks.last_mut() {
            Some(task) if task.iter().chain([&job]).map(|job| job.bytes).sum::<u64>() <= task_bytes => {
                task.push(job)
            }
            _ => tasks.push(vec![job]),
        }
    }
    tasks
}
