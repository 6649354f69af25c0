//! An indexer that does nothing by itself, and reads one file when it is told to.
//!
//! It stands in for the discoverer's schedule and the dispatcher, which go by the clock. The comparison with the ledger
//! and the job are the real ones. A test can so choose the order of reads and say how much time has passed.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use spoor_alerts::RuleBook;
use spoor_catalog::Catalog;
use spoor_model::{Environment, SourceId};
use spoor_net::Transport;

use crate::discovery::tasks_for_key;
use crate::pipeline::LoneJobs;
use crate::protocol::LeasedFile;
use crate::task::{Outcome, Task};
use crate::{Config, Indexer};

/// Nothing changes during a read, so a file that is put back so often would be for ever.
const ATTEMPTS_MAX: usize = 5;

pub struct Stepper {
    indexer: Indexer,
    jobs: LoneJobs,
    /// The files that wait for their writers, and when each was found.
    waiting: HashMap<(SourceId, String), (Task, Duration)>,
}

impl Stepper {
    pub fn new(
        catalog: Catalog,
        rules: RuleBook,
        transport: Arc<dyn Transport>,
        environment: Environment,
        config: Config,
    ) -> Self {
        let indexer = Indexer::idle(catalog, rules, transport, environment, config);
        Self { jobs: LoneJobs::new(indexer.node.clone()), indexer, waiting: HashMap::new() }
    }

    /// For adding and changing sources. Whatever waits for discovery would wait for ever.
    pub fn indexer(&self) -> &Indexer {
        &self.indexer
    }

    /// Lists this key alone, and indexes its file if that is due. `now` counts from any fixed moment.
    pub async fn read(&mut self, source: SourceId, key: &str, now: Duration) -> Result<(), String> {
        let mut waiting = self.waiting.remove(&(source, key.to_owned()));
        for _ in 0..ATTEMPTS_MAX {
            let found = tasks_for_key(&self.indexer.node, source, key).await?.pop();
            let (task, since) = match (found, waiting.take()) {
                (Some(found), Some((task, since))) if found.same_work(&task) => (task, since),
                (Some(found), _) => (found, now),
                (None, Some(waiting)) => waiting,
                (None, None) => return Ok(()),
            };
            let known_for = now - since;
            let leased =
                LeasedFile { task: task.clone(), suspect: false, troubles: 0, known_for, watched_after: 0 };
            match self.jobs.run(leased).await {
                Outcome::Done => return Ok(()),
                Outcome::Unfinished => {
                    self.waiting.insert((source, key.to_owned()), (task, since));
                    return Ok(());
                }
                Outcome::Again => waiting = Some((task, since)),
                Outcome::Stale => {}
                Outcome::Trouble(cause) => return Err(cause),
            }
        }
        Err(format!("it was put back {ATTEMPTS_MAX} times"))
    }
}
