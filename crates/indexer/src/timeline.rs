//! Where a new file's time goes, as log events that `SPOOR_LOG=spoor_indexer::timeline=trace` turns on.
//!
//! `experiments/twelve-machines/alert_timeline.py` joins those of all nodes with the times of landing and delivery.

use std::time::{Duration, Instant};

use tracing::{Level, enabled, trace};

/// These files have come so far.
pub(crate) fn reached<'a>(step: &str, keys: impl IntoIterator<Item = &'a str>) {
    if enabled!(Level::TRACE) {
        keys.into_iter().for_each(|file| trace!(file, step));
    }
}

/// For a step in which an indexing thread may have to wait for a file's bytes.
pub(crate) fn fetching<T>(file: &str, step: impl FnOnce() -> T) -> T {
    let began = enabled!(Level::TRACE).then(Instant::now);
    let result = step();
    if let Some(waited) = began.map(|it| it.elapsed()).filter(|it| *it >= Duration::from_millis(1)) {
        trace!(file, waited = waited.as_secs_f64());
    }
    result
}
