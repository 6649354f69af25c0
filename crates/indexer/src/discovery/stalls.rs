//! Notices when a request of a discoverer gets no reply, though the store answers others, or fails and is being retried.

use std::pin::pin;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use spoor_catalog::Catalog;

#[derive(Clone)]
pub(super) struct Stalls {
    catalog: Catalog,
    /// Each stalled request holds a weak reference, so that one which is dropped stops counting too.
    stalled: Arc<()>,
    failure: Arc<Mutex<Weak<String>>>,
}

impl Stalls {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, stalled: Arc::default(), failure: Arc::default() }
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
