//! Notices when a request of a discoverer gets no reply, though the store answers others, or fails and is being retried.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use spoor_catalog::Catalog;

#[derive(Clone)]
pub(super) struct Stalls {
    catalog: Catalog,
    /// Each stalled request holds a weak reference, so that one which is dropped stops counting too.
    stalled: Arc<()>,
    failure: Arc<Mutex<Weak<String>>>,
    has_declined: Arc<AtomicBool>,
}

impl Stalls {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, stalled: Arc::default(), failure: Arc::default(), has_declined: Arc::default() }
    }

    pub fn any(&self) -> bool {
        Arc::weak_count(&self.stalled) > 0
    }

    /// For a step that retries by itself. The cause is shown until the result is dropped.
    pub fn report_failure(&self, cause: String) -> Arc<String> {
        let cause = Arc::new(cause);
        *self.failure.lock() = Arc::downgrade(&cause);
        cause
    }

    pub fn failure(&self) -> Option<String> {
        self.failure.lock().upgrade().as_deref().cloned()
    }

    /// For work that does not fail here, but that another node would do better.
    pub fn decline(&self, duty: &str, cause: &str) {
        self.has_declined.store(true, Relaxed);
        self.catalog.duty_stalled(duty, cause);
    }

    pub fn has_declined(&self) -> bool {
        self.has_declined.load(Relaxed)
    }

    /// For one step that takes a few requests at most. A long job is watched step by step.
    pub async fn watch<T>(&self, step: impl Future<Output = T>) -> T {
        let mut step = pin!(step);
        tokio::select! {
            biased;
            outcome = &mut step => return outcome,
            () = self.catalog.until_overdue() => {}
        }
        let _stalled = Arc::downgrade(&self.stalled);
        step.await
    }
}
