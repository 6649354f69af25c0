//! Carries out the policy's merges, spreading each one's tasks over the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use spoor_catalog::{Command, Snapshot};
use spoor_model::{SegmentId, Timestamp};
use spoor_segment::{MergeInput, MergePlan};
use tokio::time::Instant;

use crate::planner::{self, Role};
use crate::policy::{Merge, retained_from};
use crate::slots::{self, Lane};
use crate::task::{self, MergeTask};
use crate::{Context, failure, reader_of};

const PLAN_INTERVAL: Duration = Duration::from_millis(500);
/// Each task reads from every input and writes an object of its own, so tasks are kept few and large.
const SPREAD_MAX: usize = 12;
const TASK_BYTES_MIN: u64 = 48 << 20;

pub(crate) async fn run(context: Arc<Context>) {
    let (mut running, mut busy) = (FuturesUnordered::new(), BTreeSet::<SegmentId>::new());
    // The inputs of a merge that failed take no slot while they rest, so others get their turn.
    let (mut running_in_lane, mut resting) = ([0; 2], BTreeMap::<SegmentId, Instant>::new());
    let mut ticks = tokio::time::interval(PLAN_INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some((merge, lane, rest)) = running.next() => {
                let (Merge { inputs, .. }, lane): (Merge, Lane) = (merge, lane);
                running_in_lane[lane as usize] -= 1;
                inputs.iter().for_each(|input| _ = busy.remove(input));
                resting.extend(inputs.into_iter().map(|input| (input, Instant::now() + rest)));
                if running_in_lane[lane as usize] > 0 {
                    continue;
                }
            }
            _ = ticks.tick() => {}
        }
        let role = planner::role(&context.catalog);
        if role != Role::Planner {
            // The successor plans the same merges, and only one of each pair could be committed.
            (running, busy, running_in_lane) = Default::default();
        }
        if role == Role::Bystander {
            continue;
        }
        let snapshot = context.catalog.latest();
        resting.retain(|_, until| Instant::now() < *until);
        let merges = context.config.policy.plan_snapshot(
            &snapshot,
            |id| busy.contains(&id) || resting.contains_key(&id),
            &context.unreadable.ids(),
            context.environment.now(),
        );
        if merges.is_empty() || (role == Role::Successor && !planner::claim(&context.catalog).await) {
            continue;
        }
        let capacity = slots::capacity(&context.catalog);
        for merge in merges {
            let lane =
                if merge.index_bytes > context.config.merge_task_bytes { Lane::Large } else { Lane::Small };
            // What does not start now is planned again later, in larger and so cheaper groups.
            if running_in_lane[lane as usize] < capacity {
                running_in_lane[lane as usize] += 1;
                busy.extend(&merge.inputs);
                let job = Job { context: &context, snapshot: snapshot.clone(), merge, lane };
                running.push(job.run());
            }
        }
    }
}

struct Job<'a> {
    context: &'a Context,
    snapshot: Arc<Snapshot>,
    merge: Merge,
    lane: Lane,
}

impl Job<'_> {
    /// Also gives how long its inputs must rest.
    async fn run(self) -> (Merge, Lane, Duration) {
        let mut rest = Duration::ZERO;
        if let Err(error) = self.merge_and_commit().await {
            tracing::warn!(inputs = self.merge.inputs.len(), error = format!("{error:#}"), "a merge failed");
            let inputs: Vec<_> = self.inputs().map(|input| input.meta.clone()).collect();
            rest = failure::report(self.context, &inputs, &[], &error).await;
        }
        (self.merge, self.lane, rest)
    }

    fn inputs(&self) -> impl Iterator<Item = &spoor_catalog::Segment> {
        self.merge.inputs.iter().filter_map(|id| self.snapshot.segment(*id))
    }

    /// Needs no pin: the inputs stay live until this commit, or else the commit is refused.
    async fn merge_and_commit(&self) -> Result<()> {
        let inputs: Vec<_> = self
            .inputs()
            .map(|input| MergeInput { meta: (*input.meta).clone(), hidden: input.hidden.clone() })
            .collect();
        let dropped: BTreeSet<_> = self.inputs().flat_map(|input| input.hidden.iter().copied()).collect();
        let sources: BTreeSet<_> =
            self.inputs().flat_map(|input| input.meta.sources.iter().copied()).collect();
        let expired: Vec<_> = sources
            .into_iter()
            .map(|source| (source, retained_from(&self.snapshot, source)))
            .filter(|(_, bound)| *bound > Timestamp::MIN)
            .collect();
        let reader = reader_of(&self.context.store);
        let plan = MergePlan::new(&reader, inputs, &expired, self.task_bytes(), self.snapshot.seq()).await?;
        let (plan, series) = (Arc::new(plan), self.context.environment.random());
        let run = |task| task::run(self.context, self.lane, MergeTask { plan: plan.clone(), task, series });
        let outputs = try_join_all((0..plan.tasks()).map(run)).await?;
        let output =
            plan.finish(outputs).map(|meta| spoor_model::SegmentMeta { level: self.merge.level, ..meta });
        let (before, after) = (
            self.inputs().map(|it| it.meta.records).sum::<u64>(),
            output.as_ref().map_or(0, |it| it.records),
        );
        let drops_nothing = dropped.is_empty() && expired.is_empty();
        ensure!(
            after == before || (after < before && !drops_nothing),
            "it turned {before} records into {after}"
        );
        let command = Command::Merge {
            inputs: self.merge.inputs.clone(),
            output,
            dropped: dropped.into_iter().collect(),
        };
        self.context.catalog.commit(command).await?;
        let (inputs, Merge { level, index_bytes, reason, .. }) = (self.merge.inputs.len(), &self.merge);
        // New segments are merged every few seconds, at full load or beside a log that grows.
        if *level <= 1 {
            tracing::debug!(inputs, level, index_bytes, ?reason, "merged");
        } else {
            tracing::info!(inputs, level, index_bytes, ?reason, "merged");
        }
        Ok(())
    }

    /// A merge that one machine could take whole is still spread over a few cores, so that hunts gain sooner.
    fn task_bytes(&self) -> u64 {
        let width = slots::capacity(&self.context.catalog).clamp(1, SPREAD_MAX) as u64;
        (self.merge.index_bytes / width * 9 / 8).max(TASK_BYTES_MIN).min(self.context.config.merge_task_bytes)
    }
}
