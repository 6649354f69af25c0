//! One task of a merge, run on whichever node is asked.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use spoor_net::{NodeAddress, Services, call_stream, serve_stream};
use spoor_segment::{MergeOutput, MergePlan, SegmentError};
use spoor_store::Reader;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::Context;

/// The number rises with every release that changes a plan or an output, so that no node misreads another's.
const SERVICE: &str = "merge.2";
const HEARTBEAT: Duration = Duration::from_secs(1);
const SILENCE_MAX: Duration = Duration::from_secs(8);

#[derive(Serialize, Deserialize)]
enum Reply {
    Working,
    Done(Box<Result<MergeOutput, Failure>>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Failure {
    /// An input is at fault, or the store.
    Segment(SegmentError),
    /// The node is at fault, and another may do better.
    Node(String),
}

pub(crate) fn register(context: &Context, services: &Services) {
    let runtime = context.config.merge_runtime.clone().unwrap_or_else(Handle::current);
    let (store, environment) = (context.store.clone(), context.environment.clone());
    let handler = move |(plan, task, series): (Arc<MergePlan>, usize, u64)| {
        let (reader, environment) = (Reader::from(store.clone()), environment.clone());
        let work = async move { plan.run_in_series(task, series, &reader, &environment).await };
        let work = AbortOnDropHandle::new(runtime.spawn(work));
        stream::unfold(Some(work), |work| async {
            let mut work = work?;
            Some(match timeout(HEARTBEAT, &mut work).await {
                Err(_) => (Reply::Working, Some(work)),
                Ok(Ok(result)) => (Reply::Done(result.map_err(Failure::Segment).into()), None),
                Ok(Err(panic)) => (Reply::Done(Err(Failure::Node(panic.to_string())).into()), None),
            })
        })
    };
    services.register(SERVICE, serve_stream(handler));
}

pub(crate) async fn run_on(
    context: &Context,
    node: &NodeAddress,
    plan: &MergePlan,
    task: usize,
    series: u64,
) -> Result<MergeOutput, Failure> {
    let mut replies = call_stream(&*context.transport, node, SERVICE, &(plan, task, series));
    loop {
        match timeout(SILENCE_MAX, replies.next()).await {
            Ok(Some(Ok(Reply::Working))) => {}
            Ok(Some(Ok(Reply::Done(result)))) => return *result,
            Ok(Some(Err(error))) => return Err(Failure::Node(error.to_string())),
            Ok(None) | Err(_) => return Err(Failure::Node(format!("{node} fell silent"))),
        }
    }
}
