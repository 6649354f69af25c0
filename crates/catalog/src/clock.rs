//! The time that all nodes agree on, for the deadlines that one stores and another judges.

use std::sync::Arc;
use std::time::Duration;

use spoor_model::{Environment, TimeRange, Timestamp};

/// The earliest and the latest that it can be now by the store's clock, if that is known.
type StoreTime = dyn Fn() -> Option<TimeRange> + Send + Sync;

#[derive(Clone)]
pub struct ClusterClock {
    environment: Environment,
    of_store: Arc<StoreTime>,
}

/// Only a [`ClusterClock`] makes one, so a node's own time cannot pass for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClusterTime(Timestamp);

impl ClusterClock {
    pub fn new(
        environment: Environment,
        of_store: impl Fn() -> Option<TimeRange> + Send + Sync + 'static,
    ) -> Self {
        Self { environment, of_store: Arc::new(of_store) }
    }

    /// The store tells only whole seconds, so the node's own clock is taken as far as it agrees.
    pub fn now(&self) -> ClusterTime {
        let (of_store, own) = ((self.of_store)(), self.environment.now());
        ClusterTime(of_store.map_or(own, |it| own.max(it.from).min(it.to)))
    }
}

impl ClusterTime {
    pub fn plus(self, span: Duration) -> Self {
        Self(self.0.plus(span))
    }

    pub fn timestamp(self) -> Timestamp {
        self.0
    }

    /// Zero once the deadline has come.
    pub fn until(self, deadline: Timestamp) -> Duration {
        deadline.since(self.0)
    }

    pub fn has_reached(self, deadline: Timestamp) -> bool {
        deadline <= self.0
    }
}
