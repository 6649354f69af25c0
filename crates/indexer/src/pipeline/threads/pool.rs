//! Threads that yield the processor to searches.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::Config;
use crate::giving_way::Indexers;
use crate::scheduler::Scheduler;

type Work = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    queue: VecDeque<Work>,
    started: usize,
    /// Queued or running.
    unfinished: usize,
    /// Threads that were given up on. They cannot be killed, so others take their place.
    lost: usize,
    closed: bool,
}

pub(crate) struct Pool {
    pub scheduler: Arc<dyn Scheduler>,
    pub indexers: Indexers,
    name: &'static str,
    threads: usize,
    /// Added to that of the process.
    niceness: i32,
    state: Mutex<State>,
    wake: Notify,
}

impl Pool {
    /// Threads start when they are first needed.
    pub fn new(config: &Config, name: &'static str, threads: usize, niceness: i32) -> Arc<Self> {
        let (scheduler, indexers) =
            (config.scheduler.clone(), Indexers::new(config.hunters.clone(), config.threads));
        Arc::new(Self {
            scheduler,
            indexers,
            name,
            threads,
            niceness,
            state: Mutex::default(),
            wake: Notify::new(),
        })
    }

    /// `None` if the work panicked.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (done, result) = oneshot::channel();
        self.push(&mut self.state.lock(), Box::new(move || drop(done.send(work()))));
        result.await.ok()
    }

    /// As [`Self::run`], but also `None` once `stalled` ends.
    pub async fn run_until<T: Send + 'static>(
        self: &Arc<Self>,
        stalled: impl Future<Output = ()>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let pool = self.clone();
        let mut running = Box::pin(async move { pool.run(work).await });
        tokio::select! {
            biased;
            result = &mut running => return result,
            () = stalled => {}
        }
        let mut state = self.state.lock();
        state.lost += 1;
        self.start_thread_if_needed(&mut state);
        let pool = self.clone();
        tokio::spawn(async move {
            running.await;
            pool.state.lock().lost -= 1;
        });
        None
    }

    /// False, and nothing runs, unless a thread is free.
    pub fn run_if_idle(self: &Arc<Self>, work: impl FnOnce() + Send + 'static) -> bool {
        let mut state = self.state.lock();
        let idle = state.unfinished < self.threads + state.lost;
        if idle {
            self.push(&mut state, Box::new(work));
        }
        idle
    }

    pub fn has_waiting_work(&self) -> bool {
        let state = self.state.lock();
        state.unfinished > self.threads + state.lost
    }

    /// Threads end once the queue is empty.
    pub fn close(&self) {
        self.state.lock().closed = true;
        self.wake.notify_waiters();
    }

    fn push(self: &Arc<Self>, state: &mut State, work: Work) {
        if state.closed {
            return;
        }
        state.queue.push_back(work);
        state.unfinished += 1;
        self.start_thread_if_needed(state);
        self.wake.notify_one();
    }

    fn start_thread_if_needed(self: &Arc<Self>, state: &mut State) {
        if state.started < state.unfinished.min(self.threads + state.lost) {
            let pool = self.clone();
            match self.scheduler.spawn(self.name, self.niceness, Box::new(move || pool.serve())) {
                Ok(()) => state.started += 1,
                Err(error) => tracing::error!(%error, "cannot start an indexing thread"),
            }
        }
    }

    fn serve(&self) {
        let mut state = self.state.lock();
        loop {
            if let Some(work) = state.queue.pop_front() {
                drop(state);
                let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
                state = self.state.lock();
                state.unfinished -= 1;
            } else if state.closed {
                return;
            } else {
                // In line before the lock is released, so that each new piece of work wakes a thread of its own.
                let mut woken = pin!(self.wake.notified());
                woken.as_mut().enable();
                drop(state);
                self.scheduler.wait(woken);
                state = self.state.lock();
            }
        }
    }
}
