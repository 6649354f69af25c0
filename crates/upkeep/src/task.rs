//! One task of a merge or of a router, run on whichever node has a slot.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use spoor_model::Environment;
use spoor_net::{NodeAddress, Services, call_stream, serve_stream};
use spoor_segment::{MergeOutput, MergePlan, RouterPart, RouterPlan, SegmentError, WidePart, WideTask};
use spoor_store::{FailedRead, ReadError, Reader};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::slots::Lane;
use crate::{Context, reader_of};

const HEARTBEAT: Duration = Duration::from_secs(1);
const SILENCE_MAX: Duration = Duration::from_secs(8);
const ATTEMPTS: u32 = 6;
const PAUSE_AFTER_NODE_FAILURE: Duration = Duration::from_secs(1);

pub(crate) trait Task: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Its number rises with every release that changes the task or its output, so that no node misreads another's.
    const SERVICE: &str;
    type Output: Serialize + DeserializeOwned + Send + 'static;

    fn run(
        self,
        reader: Reader,
        environment: Environment,
    ) -> impl Future<Output = Result<Self::Output, SegmentError>> + Send;

    /// The attempt that was given up may still be writing.
    fn prepare_to_repeat(&mut self, _: &Environment) {}
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MergeTask {
    pub plan: Arc<MergePlan>,
    pub task: usize,
    pub series: u64,
}

impl Task for MergeTask {
    const SERVICE: &str = "merge.3";
    type Output = MergeOutput;

    async fn run(self, reader: Reader, environment: Environment) -> Result<MergeOutput, SegmentError> {
        self.plan.run_in_series(self.task, self.series, &reader, &environment).await
    }

    fn prepare_to_repeat(&mut self, environment: &Environment) {
        self.series = environment.random();
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RouterTask {
    pub plan: Arc<RouterPlan>,
    pub part: usize,
}

impl Task for RouterTask {
    const SERVICE: &str = "router.1";
    type Output = RouterPart;

    async fn run(self, reader: Reader, environment: Environment) -> Result<RouterPart, SegmentError> {
        self.plan.run(self.part, &reader, &environment).await
    }
}

impl Task for WideTask {
    const SERVICE: &str = "router.2";
    type Output = WidePart;

    async fn run(self, reader: Reader, _: Environment) -> Result<WidePart, SegmentError> {
        self.upload(&reader).await
    }

    fn prepare_to_repeat(&mut self, environment: &Environment) {
        self.rename(environment);
    }
}

#[derive(Serialize, Deserialize)]
enum Reply<T> {
    Working,
    Done(Box<Result<T, Failure>>),
}

#[derive(Debug, Serialize, Deserialize)]
enum Failure {
    /// An input is at fault, or the store.
    Segment(SegmentError),
    /// The node is at fault, and another may do better.
    Node(String),
}

pub(crate) fn register<T: Task>(context: &Context, services: &Services) {
    let runtime = context.config.merge_runtime.clone().unwrap_or_else(Handle::current);
    let (store, environment) = (context.store.clone(), context.environment.clone());
    let handler = move |task: T| {
        let work = AbortOnDropHandle::new(runtime.spawn(task.run(reader_of(&store), environment.clone())));
        stream::unfold(Some(work), |work| async {
            let mut work = work?;
            Some(match timeout(HEARTBEAT, &mut work).await {
                Err(_) => (Reply::Working, Some(work)),
                Ok(Ok(result)) => (Reply::Done(result.map_err(Failure::Segment).into()), None),
                Ok(Err(panic)) => (Reply::Done(Err(Failure::Node(panic.to_string())).into()), None),
            })
        })
    };
    services.register(T::SERVICE, serve_stream(handler));
}

/// Tries other nodes while the fault is a node's or the store's, and not one object's.
pub(crate) async fn run<T: Task>(context: &Context, lane: Lane, mut task: T) -> anyhow::Result<T::Output> {
    let mut last_cause = String::new();
    for _ in 0..ATTEMPTS {
        let slot = context.slots.take(&context.catalog, lane, context.environment.random()).await;
        match run_on(context, slot.node(), &task).await {
            Ok(output) => return Ok(output),
            Err(Failure::Segment(
                SegmentError::Read(ReadError::Unavailable(cause)) | SegmentError::Write(cause),
            ))
            | Err(Failure::Node(cause)) => {
                let [object, last_object] =
                    [&cause, &last_cause].map(|it| Some(FailedRead::named_in(it)?.path));
                ensure!(object.is_none() || object != last_object, cause);
                tracing::debug!(node = slot.node(), cause, "a task moves on");
                last_cause = cause;
            }
            Err(Failure::Segment(error)) => return Err(error.into()),
        }
        drop(slot);
        task.prepare_to_repeat(&context.environment);
        tokio::time::sleep(PAUSE_AFTER_NODE_FAILURE).await;
    }
    bail!("one of its tasks failed {ATTEMPTS} times: {last_cause}")
}

async fn run_on<T: Task>(context: &Context, node: &NodeAddress, task: &T) -> Result<T::Output, Failure> {
    let mut replies = call_stream(&*context.transport, node, T::SERVICE, task);
    loop {
        match timeout(SILENCE_MAX, replies.next()).await {
            Ok(Some(Ok(Reply::Working))) => {}
            Ok(Some(Ok(Reply::Done(result)))) => return *result,
            Ok(Some(Err(error))) => return Err(Failure::Node(error.to_string())),
            Ok(None) | Err(_) => return Err(Failure::Node(format!("{node} fell silent"))),
        }
    }
}
