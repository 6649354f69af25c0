//! Notices when a request of a discoverer gets no reply, though the store answers others.

use std::pin::pin;
use std::sync::Arc;

use spoor_catalog::Catalog;

#[derive(Clone)]
pub(super) struct Stalls {
    catalog: Catalog,
    /// Each stalled request holds a weak reference, so that one which is dropped stops counting too.
    stalled: Arc<()>,
}

impl Stalls {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, stalled: Arc::default() }
    }

    pub fn any(&self) -> bool {
        Arc::weak_count(&self.stalled) > 0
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
