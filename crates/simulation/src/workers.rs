//! Tasks in the place of search's worker processes.

use futures::FutureExt;
use futures::future::BoxFuture;
use spoor_search::{Lane, Launched, Launcher, Opener, Process, serve_worker};
use tokio_util::task::AbortOnDropHandle;

pub struct WorkerTasks(pub Opener);

struct WorkerTask {
    _task: AbortOnDropHandle<()>,
}

impl Process for WorkerTask {
    fn wants_processor(&self) -> bool {
        false
    }
}

impl Launcher for WorkerTasks {
    fn launch(&self, _: Lane) -> BoxFuture<'static, std::io::Result<Launched>> {
        let (ours, theirs) = tokio::io::duplex(1 << 16);
        let _task = AbortOnDropHandle::new(tokio::spawn(serve_worker(Box::new(theirs), self.0.clone())));
        std::future::ready(Ok(Launched { stream: Box::new(ours), process: Box::new(WorkerTask { _task }) }))
            .boxed()
    }
}
