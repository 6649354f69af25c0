//! Runs counting's long computations on as few threads as are ever busy at once.
//!
//! The runtime's blocking threads take work in turn, and reads of a directory can raise their number to hundreds. The
//! allocator keeps some megabytes for each thread that has once judged a round, so a node would grow with every one.

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::error::{AlertsError, Result};

/// Each has one thread. A pool of fixed size would make a quiet rule wait for busy ones.
static IDLE: Mutex<Vec<ThreadPool>> = Mutex::new(Vec::new());

pub(super) async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    // Simulated time stands still only while a blocking thread waits.
    crate::stored::compute(|| {
        let idle = IDLE.lock().pop();
        let start = || ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "counting".into()).build();
        let thread =
            idle.map_or_else(start, Ok).map_err(|error| AlertsError::Unavailable(error.to_string()))?;
        let result = thread.install(work);
        IDLE.lock().push(thread);
        Ok(result)
    })
    .await?
}

#[tokio::test]
async fn computations_that_follow_one_another_share_a_thread() {
    let all_started = std::sync::Arc::new(std::sync::Barrier::new(8));
    let block =
        |barrier: std::sync::Arc<std::sync::Barrier>| tokio::task::spawn_blocking(move || barrier.wait());
    futures::future::join_all(std::iter::repeat_n(all_started, 8).map(block)).await;
    let mut threads = std::collections::HashSet::new();
    for _ in 0..20 {
        threads.insert(compute(|| std::thread::current().id()).await.unwrap());
    }
    assert_eq!(threads.len(), 1);
}
