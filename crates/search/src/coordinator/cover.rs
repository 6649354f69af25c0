//! Hides, from a caller who is confined to some sources, how many rounds of reads its search took.
//!
//! Sources share segments and routers, so a name that only a hidden source holds takes more rounds than one that none
//! does. The answer waits for a chain of reads that is longer than either. They are real reads, since only those
//! take as long as the store does just now.

use std::time::Duration;

use spoor_catalog::Catalog;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

/// A hunt takes up to six, from a router to a log file. Each waits for the slowest of several reads, hence the rest.
const ROUNDS: usize = 8;
/// Where the store is quicker than this, the work between reads would show.
const SHORTEST_ROUND: Duration = Duration::from_millis(5);

pub struct Cover {
    /// Of the search.
    pub started: Instant,
    lifted: CancellationToken,
    _reads: AbortOnDropHandle<()>,
}

impl Cover {
    pub fn start(catalog: Catalog, started: Instant) -> Self {
        let lifted = CancellationToken::new();
        let lift = lifted.clone().drop_guard();
        let reads = tokio::spawn(async move {
            let _lift_at_the_end = lift;
            for _ in 0..ROUNDS {
                if tokio::join!(catalog.confirmed(), sleep(SHORTEST_ROUND)).0.is_err() {
                    return;
                }
            }
        });
        Self { started, lifted, _reads: AbortOnDropHandle::new(reads) }
    }

    pub fn is_lifted(&self) -> bool {
        self.lifted.is_cancelled()
    }

    pub async fn until_lifted(&self) {
        self.lifted.cancelled().await;
    }
}
