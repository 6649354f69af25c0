//! How far indexing again has got.

use serde::Serialize;
use spoor_model::Timestamp;

use super::SourceState;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct ReindexingProgress {
    /// Of the files, from 0 to 1.
    pub share_done: f64,
    /// At the pace so far. None until a file is done.
    pub estimated_seconds: Option<f64>,
}

impl ReindexingProgress {
    /// None if no file is due, or some have yet to be counted.
    pub fn of(sources: &[&SourceState], now: Timestamp) -> Option<Self> {
        let unfinished = || sources.iter().filter(|it| it.files_to_reindex() > 0);
        let open: Vec<_> = unfinished().map(|it| it.reindexing.start()).collect::<Option<_>>()?;
        let since = open.iter().map(|it| it.at).min()?;
        // Sources that are done still count, or the share would fall as each ended.
        let starts = sources.iter().filter_map(|it| it.reindexing.start());
        let all: u64 =
            starts.filter(|it| open.iter().any(|open| open.is_same_work(it))).map(|it| it.files).sum();
        let left = unfinished().map(|it| it.files_to_reindex()).sum::<u64>().min(all) as f64;
        let done = all as f64 - left;
        let estimated_seconds = (done > 0.0).then(|| now.since(since).as_secs_f64() * left / done);
        Some(Self { share_done: done / all as f64, estimated_seconds })
    }
}
