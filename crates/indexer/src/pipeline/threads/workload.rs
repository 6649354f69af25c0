//! What a lane's threads have yet to finish, which decides when a node asks for more.
//!
//! Idle threads help a job, but only until another comes. So new files are counted by their size too. Otherwise, in a
//! backlog, a large one would be left with one thread, and some nodes would take seconds of work while others idled.

use tokio::sync::watch;

#[derive(Clone, Copy, Default)]
pub(crate) struct Taken {
    pub jobs: usize,
    pub work: u64,
}

#[derive(Clone, Default)]
pub(crate) struct Workload(watch::Sender<Taken>);

/// Counts until it is dropped.
pub(crate) struct Slot {
    of: Workload,
    work: u64,
}

impl Workload {
    pub fn take(&self, work: u64) -> Slot {
        self.0.send_modify(|taken| *taken = Taken { jobs: taken.jobs + 1, work: taken.work + work });
        Slot { of: self.clone(), work }
    }

    pub async fn wait_for(&self, has_room: impl FnMut(&Taken) -> bool) -> Taken {
        *self.0.subscribe().wait_for(has_room).await.expect("the sender is ours")
    }
}

impl Slot {
    /// Gives more of the same weight.
    pub fn copier(&self) -> impl Fn() -> Self + use<> {
        let (of, work) = (self.of.clone(), self.work);
        move || of.take(work)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.of.0.send_modify(|taken| *taken = Taken { jobs: taken.jobs - 1, work: taken.work - self.work });
    }
}
