//! The leader's background work: log chunks, checkpoints, compactions, and deleting what they replace.
//! Each job only writes new objects. It takes effect when the next head names them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use spoor_model::Seq;
use spoor_store::{Again, Path, Retry};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::cluster::Node;
use crate::log::{CheckpointRef, ChunkRef, Group, Head, Layout, Name, RunRef, size};
use crate::replica::{Replica, View};
use crate::runs::{RunWriter, choose_compaction, compact};
use crate::{CatalogError, Config, RegisterUpdate, SEVENTH, Snapshot, codec};

const COMPACTIONS_AT_ONCE: usize = 3;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);
/// The newest groups stay in the tail although a chunk has them, so that the feed serves a replica that is behind.
/// This is about three seconds of writes.
const SPARE_GROUPS: usize = 32;
/// Those are stored in the head too.
const SPARE_GROUPS_BEFORE_FORMAT_7: usize = 6;
const DELETIONS_PER_CONFIRMATION: usize = 1_000;
/// No stored head holds more commits than would fill so many chunks.
const TAIL_CHUNKS_MAX: usize = 8;
/// A large snapshot is worth writing less often, but the head must not list chunks without end.
const CHECKPOINT_DELAY_MAX: usize = 4;

enum Job {
    Chunk,
    /// It writes a run too, of this name.
    Checkpoint(Name),
    Compaction(Vec<RunRef>),
    Sweep,
}

enum Product {
    Chunk(ChunkRef),
    Checkpoint(CheckpointRef, Option<RunRef>),
    Compaction(Vec<RunRef>, Option<RunRef>),
    Listing(Vec<(Name, Path)>),
}

pub struct Housekeeping {
    node: Arc<Node>,
    epoch: u64,
    /// Dropping these stops them.
    tasks: JoinSet<(Name, Option<Product>)>,
    /// By the name of the objects that each may write.
    jobs: BTreeMap<Name, Job>,
    /// What the last sweep found unnamed. Waiting one round spares readers of older heads a retry.
    condemned: Vec<(Name, Path)>,
    last_sweep: Instant,
    /// Sweeps that follow a purge, and do not wait for their time.
    hurried_sweeps: u8,
}

impl Housekeeping {
    pub fn new(node: Arc<Node>, epoch: u64) -> Self {
        let (tasks, jobs, condemned) = Default::default();
        Self { node, epoch, tasks, jobs, condemned, last_sweep: Instant::now(), hurried_sweeps: 0 }
    }

    /// The layout with the finished jobs' objects, if there are any. The caller must write it, or stop
    /// leading, before it calls [`Self::start_work`].
    pub fn finished_work(&mut self, current: &Layout) -> Option<Layout> {
        let mut layout = current.clone();
        while let Some(ended) = self.tasks.try_join_next() {
            let (name, product) = ended.ok()?;
            self.jobs.remove(&name);
            match product {
                Some(Product::Chunk(chunk)) if chunk.last > layout.seq() => layout.chunks.push(chunk),
                Some(Product::Checkpoint(checkpoint, run)) => {
                    layout.checkpoint = Some(checkpoint);
                    layout.runs.extend(run);
                }
                Some(Product::Compaction(inputs, output)) => {
                    if let Some(start) = layout.runs.iter().position(|run| *run == inputs[0]) {
                        layout.runs.splice(start..start + inputs.len(), output);
                    }
                }
                Some(Product::Listing(unnamed)) => self.condemned = unnamed,
                Some(Product::Chunk(_)) | None => {}
            }
        }
        let checkpointed = layout.checkpoint_seq();
        layout.chunks.retain(|chunk| chunk.last > checkpointed);
        Some(layout).filter(|layout| layout != current)
    }

    fn tail_bytes_max(&self) -> usize {
        self.node.config.chunk_bytes * TAIL_CHUNKS_MAX
    }

    pub fn is_overfull(&self, head: &Head) -> bool {
        head.format >= SEVENTH && size(head.groups_after(head.layout.seq())) > self.tail_bytes_max()
    }

    /// Stores the commits that only the tail has, before the head is written. It tries until it has.
    pub async fn spill(&self, head: &mut Head, purge_through: Seq) -> Result<(), CatalogError> {
        let unstored = head.groups_after(head.layout.seq());
        // A chunk with later commits would outlive the purge's checkpoint.
        let purged = unstored.partition_point(|group| group.last < purge_through)
            + usize::from(head.layout.seq() < purge_through);
        let parts = <[_; 2]>::from(unstored.split_at(purged));
        let write = async |groups: &[Group], last| {
            let name = Name::new(&self.node.environment, self.epoch);
            Retry::FOR_EVER.run(|| write_chunk(&self.node, name, groups, last), |_| Again::Yes).await
        };
        let writes =
            Vec::from_iter(parts.into_iter().filter_map(|part| Some(write(part, part.last()?.last))));
        let chunks = futures::future::try_join_all(writes).await?;
        head.layout.chunks.extend(chunks);
        Ok(())
    }

    pub fn trim_tail(&self, head: &mut Head, purge_through: Seq) {
        let (mut bytes, stored) = (size(&head.tail), head.layout.seq());
        let (spare, limit) = match head.format {
            ..SEVENTH => (SPARE_GROUPS_BEFORE_FORMAT_7, self.tail_bytes_max()),
            SEVENTH.. => (SPARE_GROUPS, self.tail_bytes_max() * SPARE_GROUPS),
        };
        while let Some(last) = head.tail.first().map(|oldest| oldest.last)
            && last <= stored
            && (head.tail.len() > spare || bytes > limit || head.tail_after < purge_through)
        {
            let oldest = head.tail.remove(0);
            bytes -= oldest.sealed.len();
            head.tail_after = oldest.last;
        }
    }

    /// `view` is of the head that this leader last wrote.
    pub fn start_work(&mut self, view: &Arc<View>) {
        let (node, layout) = (self.node.clone(), &view.head.layout);
        let unstored = view.head.groups_after(layout.seq());
        let purging = layout.checkpoint_seq() < purge_through(&view.state.snapshot);
        if purging {
            self.hurried_sweeps = 2;
        }
        // A chunk that began during a purge would outlive its checkpoint, with the old commits in it.
        if size(unstored) >= node.config.chunk_bytes
            && !purging
            && !self.is_running(|job| matches!(job, Job::Chunk))
        {
            let (groups, last) = (unstored.to_vec(), view.head.seq);
            self.start(Job::Chunk, |node, name| async move {
                write_chunk(&node, name, &groups, last).await.map(Product::Chunk)
            });
        }
        if (purging || checkpoint_is_due(layout, &node.config))
            && !self.is_running(|job| matches!(job, Job::Checkpoint(_)))
        {
            let run = Name::new(&node.environment, self.epoch);
            self.start(Job::Checkpoint(run), |node, name| write_checkpoint(node, name, run, view.clone()));
        }
        self.start_compaction(view);
        let hurried =
            self.hurried_sweeps > 0 && !purging && !self.is_running(|job| matches!(job, Job::Chunk));
        if (hurried || self.last_sweep.elapsed() >= node.config.sweep_interval)
            && !self.is_running(|job| matches!(job, Job::Sweep))
        {
            (self.last_sweep, self.hurried_sweeps) = (Instant::now(), self.hurried_sweeps.saturating_sub(1));
            let runs = self
                .jobs
                .values()
                .filter_map(|job| if let Job::Checkpoint(run) = job { Some(run) } else { None });
            let keep = layout.names().chain(self.jobs.keys().chain(runs).copied()).collect();
            let condemned = std::mem::take(&mut self.condemned);
            self.start(Job::Sweep, |node, name| async move {
                sweep(&node.replica, name.epoch, keep, condemned).await.map(Product::Listing)
            });
        }
    }

    fn start_compaction(&mut self, view: &Arc<View>) {
        let busy = self
            .jobs
            .values()
            .filter_map(|job| if let Job::Compaction(inputs) = job { Some(inputs) } else { None });
        let busy: Vec<_> = busy.collect();
        let runs = &view.head.layout.runs;
        let idle_from = runs
            .iter()
            .rposition(|run| busy.iter().any(|inputs| inputs.contains(run)))
            .map_or(0, |last| last + 1);
        let rows: Vec<_> = runs[idle_from..].iter().map(|run| run.rows).collect();
        let Some(chosen) = choose_compaction(&rows).filter(|_| busy.len() < COMPACTIONS_AT_ONCE) else {
            return;
        };
        let chosen = idle_from + chosen.start..idle_from + chosen.end;
        let (inputs, open) = (runs[chosen.clone()].to_vec(), view.runs[chosen.clone()].to_vec());
        let snapshot = view.state.snapshot.clone();
        self.start(Job::Compaction(inputs.clone()), |node, name| async move {
            let writer = RunWriter::new(&node.replica.bucket, name, node.config.ledger_block_bytes);
            Ok(Product::Compaction(inputs, compact(open, chosen.start == 0, &snapshot, writer).await?))
        });
    }

    fn is_running(&self, kind: impl Fn(&Job) -> bool) -> bool {
        self.jobs.values().any(kind)
    }

    fn start<F>(&mut self, job: Job, work: impl FnOnce(Arc<Node>, Name) -> F)
    where
        F: Future<Output = Result<Product, CatalogError>> + Send + 'static,
    {
        let name = Name::new(&self.node.environment, self.epoch);
        self.jobs.insert(name, job);
        self.tasks.spawn(work(self.node.clone(), name).then(move |outcome| async move {
            if let Err(error) = &outcome {
                tracing::warn!(%error, "the catalog's housekeeping failed, and will be tried again");
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
            }
            (name, outcome.ok())
        }));
    }
}

/// No object may keep the commits up to this one.
pub fn purge_through(snapshot: &Snapshot) -> Seq {
    snapshot.register(RegisterUpdate::PURGE).map_or(0, |register| register.version)
}

fn checkpoint_is_due(layout: &Layout, config: &Config) -> bool {
    let logged: u64 = layout.chunks.iter().map(|chunk| chunk.bytes).sum();
    let enough = (config.chunks_per_checkpoint * config.chunk_bytes) as u64;
    logged >= enough.max(layout.checkpoint.map_or(0, |checkpoint| checkpoint.bytes))
        || layout.chunks.len() >= config.chunks_per_checkpoint * CHECKPOINT_DELAY_MAX
}

async fn write_chunk(node: &Node, name: Name, groups: &[Group], last: Seq) -> Result<ChunkRef, CatalogError> {
    let sealed = codec::seal(&groups);
    let chunk = ChunkRef { name, last, bytes: sealed.len() as u64 };
    node.replica.bucket.put(name, 0, sealed).await?;
    Ok(chunk)
}

async fn write_checkpoint(
    node: Arc<Node>,
    name: Name,
    run: Name,
    view: Arc<View>,
) -> Result<Product, CatalogError> {
    let bucket = &node.replica.bucket;
    let run = async {
        let mut writer = RunWriter::new(bucket, run, node.config.ledger_block_bytes);
        for (key, (_, value)) in &view.state.recent_rows {
            writer.push((key.clone(), value.clone())).await?;
        }
        writer.finish().await
    };
    let (checkpoint, run) =
        futures::future::try_join(bucket.put_checkpoint(name, view.state.snapshot.clone()), run).await?;
    Ok(Product::Checkpoint(checkpoint, run))
}

/// An object that was listed earlier, and is now neither named nor being written, can never be named:
/// earlier leaders are fenced, and this one has given it up. That holds even if this one is fenced too.
/// Names say nothing of whose catalog they are in, so the head must show that the store is still this one's.
async fn sweep(
    replica: &Arc<Replica>,
    epoch: u64,
    keep: BTreeSet<Name>,
    condemned: Vec<(Name, Path)>,
) -> Result<Vec<(Name, Path)>, CatalogError> {
    let unnamed = |(name, _): &(Name, Path)| name.epoch <= epoch && !keep.contains(name);
    let doomed: Vec<_> = condemned.into_iter().filter(unnamed).map(|(_, path)| path).collect();
    for batch in doomed.chunks(DELETIONS_PER_CONFIRMATION) {
        replica.confirm().await?;
        replica.bucket.delete(batch.to_vec()).await;
    }
    Ok(replica.bucket.list().await?.into_iter().filter(unnamed).collect())
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;
    use crate::log::Bucket;

    #[tokio::test]
    async fn a_sweep_spares_what_has_been_named_since_and_all_of_later_leaders() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), Duration::from_secs(1));
        let replica =
            Replica::open_or_create(bucket, 1 << 20, &spoor_model::Environment::system()).await.unwrap();
        let bucket = &replica.bucket;
        let names = [(1, 1), (2, 2), (2, 3), (3, 4)].map(|(epoch, random)| Name { epoch, random });
        for name in names {
            bucket.put(name, 0, "x".into()).await.unwrap();
        }
        let condemned = sweep(&replica, 2, BTreeSet::new(), Vec::new()).await.unwrap();
        sweep(&replica, 2, [names[2]].into(), condemned).await.unwrap();
        assert!(bucket.list().await.unwrap().into_iter().map(|(name, _)| name).eq([names[2], names[3]]));
    }
}
