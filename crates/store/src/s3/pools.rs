//! Lets stores share their connections.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use http::Uri;
use parking_lot::Mutex;

use super::pool::Pool;
use super::spares::Spares;

/// One thread's pools, by the origins of their servers.
#[derive(Default)]
pub struct Pools {
    own: Mutex<HashMap<String, Arc<Pool>>>,
    /// Of all the threads.
    spares: Arc<Mutex<HashMap<String, Arc<Spares>>>>,
    serve_small_hunts: Arc<AtomicBool>,
}

impl Pools {
    /// For another thread, which takes from the same idle connections.
    pub fn sibling(&self) -> Self {
        Self { spares: self.spares.clone(), ..Self::default() }
    }

    /// From now on, the connections that a burst of its requests needed are replaced for a minute as S3 closes them.
    pub fn serve_small_hunts(&self) {
        self.serve_small_hunts.store(true, Relaxed);
    }

    pub(super) fn of(&self, origin: &str, server: &Uri) -> Arc<Pool> {
        let start = || {
            let spares = self.spares.lock().entry(origin.into()).or_default().clone();
            Pool::start(server.clone(), spares, self.serve_small_hunts.clone())
        };
        self.own.lock().entry(origin.into()).or_insert_with(start).clone()
    }
}
