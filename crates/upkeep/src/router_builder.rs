//! Carries out the router policy, spreading each router's tasks over the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use spoor_catalog::{Command, RegisterChange, RegisterUpdate, SIXTH, Snapshot};
use spoor_model::{ObjectId, SegmentMeta, Seq};
use spoor_segment::{Router, RouterPlan, SegmentError, WidePlan};

use crate::planner::{self, Role};
use crate::router_drafts::{self, Draft};
use crate::router_policy::Routing;
use crate::slots::{self, Lane};
use crate::task::{self, RouterTask, Task};
use crate::{Context, failure};

const PLAN_INTERVAL: Duration = Duration::from_secs(1);
/// A task writes about a third of what it reads, and its object should be about as large as a merge's.
const INPUT_PER_OUTPUT: u64 = 3;

pub(crate) async fn run(context: Arc<Context>) {
    let (mut running, mut busy) = (FuturesUnordered::new(), BTreeSet::<ObjectId>::new());
    let mut ticks = tokio::time::interval(PLAN_INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(Routing { members, replaces, .. }) = running.next() => {
                members.iter().chain(&replaces).for_each(|id| _ = busy.remove(id));
                continue;
            }
            _ = ticks.tick() => {}
        }
        let role = planner::role(&context.catalog);
        if role != Role::Planner {
            (running, busy) = Default::default();
        }
        if role == Role::Bystander {
            continue;
        }
        let (snapshot, now) = (context.catalog.latest(), context.environment.now());
        if role == Role::Planner {
            router_drafts::drop_abandoned(&context, &snapshot, |id| busy.contains(&id));
        }
        // After the snapshot, so that it is at least that of any segment.
        let format = context.catalog.format();
        let unreadable = context.unreadable.ids();
        let is_taken = |id| busy.contains(&id) || unreadable.contains(&id);
        let routings = context.config.routers.plan_snapshot(&snapshot, format, is_taken, now);
        if routings.is_empty() || (role == Role::Successor && !planner::claim(&context.catalog).await) {
            continue;
        }
        // One more than there are slots, so that small routers are built while a large one takes its hour.
        let room = (slots::capacity(&context.catalog) + 1).saturating_sub(running.len());
        for routing in routings.into_iter().take(room) {
            busy.extend(routing.members.iter().chain(&routing.replaces));
            running.push(carry_out(&context, snapshot.clone(), format, routing));
        }
    }
}

async fn carry_out(context: &Context, snapshot: Arc<Snapshot>, format: u16, routing: Routing) -> Routing {
    let members: Vec<_> =
        routing.members.iter().filter_map(|id| snapshot.segment(*id)).map(|it| it.meta.clone()).collect();
    let replaced = Vec::from_iter(routing.replaces.iter().filter_map(|&id| {
        let register = snapshot.register(&Router::register_name(id))?;
        Router::decode(&register.value, &register.blobs)
    }));
    let routed = BTreeSet::from_iter(
        replaced.iter().filter(|it| it.is_wide() && !routing.only_mends).flat_map(|it| &it.members),
    );
    let to_read = Vec::from_iter(members.iter().filter(|it| !routed.contains(&it.id)).cloned());
    // Members may be merged away meanwhile, and the router is still of use for the rest. A merge of routers alone can
    // take hours, and needs no pin: nothing else replaces them.
    let pin = (!to_read.is_empty()).then(|| context.catalog.pin(&snapshot));
    let built = async {
        if let [router] = &replaced[..]
            && routing.only_mends
        {
            return mend(context, router, &members, &snapshot).await;
        }
        let new = match members.is_empty() {
            true => None,
            false if format < SIXTH => Some((build_narrow(context, &members, &snapshot).await?, None)),
            false => Some(build_wide(context, &members, &replaced, &snapshot).await?),
        };
        commit(context, new, &routing.replaces).await
    };
    let built = built.await;
    drop(pin);
    match built {
        Ok(()) if routing.only_mends => tracing::info!("built a damaged object of a router again"),
        Ok(()) => log_routing(&members, &replaced),
        Err(error) => {
            tracing::warn!(members = members.len(), error = format!("{error:#}"), "a router was not built");
            if let Some(SegmentError::Corrupt { segment: object, .. }) = error.downcast_ref()
                && let Some(router) = replaced.iter().find(|it| it.objects().contains(object))
                && change(context, router.id(), |it| it.with_damage(&[*object])).await.is_ok()
            {
                tracing::warn!(router = %router.id(), %object, "a router is damaged, and will be mended or built again");
            }
            tokio::time::sleep(failure::report(context, &to_read, &replaced, &error).await).await;
        }
    }
    routing
}

/// The new router comes with the version of its draft, if it had one.
async fn commit(context: &Context, new: Option<(Router, Option<Seq>)>, replaces: &[ObjectId]) -> Result<()> {
    let mut registers = Vec::new();
    if let Some((router, expected)) = new {
        let ((value, blobs), name) = (router.encode(), Router::register_name(router.id()));
        let change = RegisterChange::Set { value: value.into(), blobs };
        registers.push(RegisterUpdate { name, expected, change });
    }
    // One that a search has found damaged meanwhile is gone already.
    let latest = context.catalog.latest();
    for name in replaces.iter().copied().map(Router::register_name) {
        registers.extend(latest.register(&name).map(|old| RegisterUpdate::delete(name, old.version)));
    }
    context.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
    Ok(())
}

/// Puts what `change` makes of a router, as it is by now, in its place. None drops it.
async fn change(
    context: &Context,
    id: ObjectId,
    change: impl FnOnce(Router) -> Option<Router>,
) -> Result<()> {
    let (name, latest) = (Router::register_name(id), context.catalog.latest());
    let old = latest.register(&name).context("the router has been dropped")?;
    let change = match Router::decode(&old.value, &old.blobs).and_then(change).as_ref().map(Router::encode) {
        Some((value, blobs)) => RegisterChange::Set { value: value.into(), blobs },
        None => RegisterChange::Delete,
    };
    let registers = vec![RegisterUpdate { name, expected: Some(old.version), change }];
    context.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?;
    Ok(())
}

/// Hunts go on asking the router meanwhile.
async fn mend(
    context: &Context,
    router: &Router,
    members: &[Arc<SegmentMeta>],
    snapshot: &Snapshot,
) -> Result<()> {
    let metas = BTreeMap::from_iter(members.iter().map(|meta| (meta.id, &**meta)));
    let task_bytes = context.config.merge_task_bytes * INPUT_PER_OUTPUT;
    let name = ObjectId::new(&context.environment, snapshot.seq());
    let plan = WidePlan::to_mend(router, |id| metas.get(&id).copied(), task_bytes, name)?;
    let mut plan = plan.context("the router is sound")?;
    let prepared = run_all(context, plan.input_bytes(), plan.preparations().into_iter()).await?;
    plan.prepared(prepared);
    let part = task::run(context, Lane::Small, plan.task(0).born_at(context.catalog.latest().seq())).await?;
    change(context, router.id(), |latest| Some(plan.finish_mending(latest, part))).await
}

fn log_routing(members: &[Arc<SegmentMeta>], replaced: &[Router]) {
    let segments = members.len();
    match replaced {
        [] => tracing::debug!(segments, "built a router for segments that had none"),
        _ if members.is_empty() => tracing::info!("dropped a router, as few of its segments are left"),
        [old] if members.iter().all(|member| old.members.contains(&member.id)) => {
            tracing::info!(
                segments,
                "built a router again, as it was narrow or most of its segments are gone"
            )
        }
        _ => tracing::debug!(segments, replaced = replaced.len(), "built a router in place of smaller ones"),
    }
}

async fn build_narrow(
    context: &Context,
    members: &[Arc<SegmentMeta>],
    snapshot: &Snapshot,
) -> Result<Router> {
    let members = members.iter().map(|meta| SegmentMeta::clone(meta)).collect();
    let task_bytes = context.config.merge_task_bytes * INPUT_PER_OUTPUT;
    let plan = Arc::new(RouterPlan::new(members, task_bytes, snapshot.seq())?);
    let tasks = (0..plan.tasks()).map(|part| RouterTask { plan: plan.clone(), part });
    Ok(plan.finish(run_all(context, plan.input_bytes(), tasks).await?))
}

/// Also gives the version of its draft.
async fn build_wide(
    context: &Context,
    members: &[Arc<SegmentMeta>],
    routers: &[Router],
    snapshot: &Snapshot,
) -> Result<(Router, Option<Seq>)> {
    let (metas, estate_segments) = (members.iter().map(|meta| &**meta), snapshot.segments().count());
    let task_bytes = context.config.merge_task_bytes * INPUT_PER_OUTPUT;
    let name = ObjectId::new(&context.environment, snapshot.seq());
    let mut plan = WidePlan::new(metas, routers, estate_segments, task_bytes, name)?;
    let prepared = run_all(context, plan.input_bytes(), plan.preparations().into_iter()).await?;
    plan.prepared(prepared);
    let (mut draft, mut parts) = (Draft::of(members[0].id), Vec::new());
    loop {
        let born = context.catalog.latest().seq();
        let numbers = (parts.len()..plan.tasks()).take(context.config.router_draft_objects);
        parts.extend(
            run_all(context, plan.input_bytes(), numbers.map(|at| plan.task(at).born_at(born))).await?,
        );
        if parts.len() == plan.tasks() {
            return Ok((plan.finish(&parts), draft.version()));
        }
        draft.save(context, parts.iter().map(|part| part.object()).collect()).await?;
    }
}

/// `input_bytes` is the size of the whole router's keys.
async fn run_all<T: Task>(
    context: &Context,
    input_bytes: u64,
    tasks: impl Iterator<Item = T>,
) -> Result<Vec<T::Output>> {
    let lane = if input_bytes > context.config.merge_task_bytes { Lane::Large } else { Lane::Small };
    // The largest router has a quarter of a million tasks, and merges need slots too.
    let at_once = slots::capacity(&context.catalog).div_ceil(2).max(1);
    stream::iter(tasks).map(|task| task::run(context, lane, task)).buffered(at_once).try_collect().await
}
