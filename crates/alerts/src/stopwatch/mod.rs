//! The time by which counting waits and forgets: how long nodes have been running with the catalog in reach.
//!
//! Every node keeps it by its monotonic clock, whether it counts or not, and notes when commits were made. So a match
//! waits from when it was recorded, however much later it is read. No wall clock bears on it.

mod timeline;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use spoor_catalog::{AlertPosition, Catalog, Ledger, RegisterUpdate, Snapshot};
use spoor_model::{Seq, Timestamp};
use tokio::time::Instant;

use self::timeline::{Look, Timeline};
use crate::RuleBook;
use crate::error::Result;
use crate::stored::{Backend, decode, encode};

/// Its value is one node's [`Timeline`], for the nodes that start later. Since format 5.
const REGISTER: &str = "timeline";
const STORED_EVERY: Duration = Duration::from_secs(30);
pub(crate) const TICK: Duration = Duration::from_secs(10);
/// A longer silence means that the node stood still or lacked the store, and perhaps the logs' writers with it.
const LONGEST_STEP: Duration = Duration::from_secs(30);

struct Node {
    reading: Timestamp,
    wound_at: Instant,
    timeline: Timeline,
    has_inherited: bool,
}

impl Node {
    fn read(&self) -> Timestamp {
        self.reading.plus(self.wound_at.elapsed().min(LONGEST_STEP))
    }

    fn wind(&mut self) {
        (self.reading, self.wound_at) = (self.read(), Instant::now());
    }
}

/// Those of one node run together, each from its own start.
#[derive(Clone)]
pub(crate) struct Stopwatch {
    node: Arc<Mutex<Node>>,
    nanos_ahead: i64,
}

impl Stopwatch {
    pub fn start() -> Self {
        let node = Node {
            reading: Timestamp(0),
            wound_at: Instant::now(),
            timeline: Timeline::default(),
            has_inherited: false,
        };
        Self { node: Arc::new(Mutex::new(node)), nanos_ahead: 0 }
    }

    /// One that goes on from the reading which that commit stored.
    pub fn resume(&self, reading: Timestamp, commit: Option<Seq>) -> Self {
        let node = self.node.lock();
        let then = commit.and_then(|it| node.timeline.committed_by(it)).unwrap_or(Timestamp::MAX);
        Self { node: self.node.clone(), nanos_ahead: reading.0 - then.min(node.read()).0 }
    }

    fn own(&self, of_node: Timestamp) -> Timestamp {
        Timestamp(of_node.0 + self.nanos_ahead)
    }

    pub fn read(&self) -> Timestamp {
        self.own(self.node.lock().read())
    }

    pub fn recorded_by(&self, batch: AlertPosition) -> Timestamp {
        let node = self.node.lock();
        self.own(node.timeline.recorded_by(batch).unwrap_or(Timestamp::MAX).min(node.read()))
    }

    /// None until the next look.
    pub fn committed_by(&self, commit: Seq) -> Option<Timestamp> {
        self.node.lock().timeline.committed_by(commit).map(|it| self.own(it))
    }

    /// Until then, no later commit had been made.
    pub fn newest_until(&self, commit: Seq) -> Timestamp {
        self.node.lock().timeline.newest_until(commit).map_or(Timestamp::MIN, |it| self.own(it))
    }

    /// The confirmed ledger.
    pub async fn look(&self, catalog: &Catalog) -> Result<Ledger> {
        let asked = self.node.lock().read();
        let ledger = catalog.confirmed_ledger().await?;
        let (mut node, snapshot) = (self.node.lock(), ledger.snapshot());
        node.wind();
        let (answered, commit, batch) = (node.reading, snapshot.seq(), snapshot.alert_position());
        node.timeline.add(Look { asked, answered, commit, batch });
        if let Some(register) = snapshot.register(REGISTER)
            && !std::mem::replace(&mut node.has_inherited, true)
        {
            node.timeline.inherit(decode(&register.value)?);
        }
        Ok(ledger)
    }

    pub async fn keep_going(self, backend: Backend, book: RuleBook) {
        backend.catalog.keep_running(REGISTER, || self.run(&backend, &book)).await;
    }

    async fn run(&self, backend: &Backend, book: &RuleBook) {
        let tick = async {
            loop {
                if RuleBook::version_in(&backend.catalog.latest()).is_none() {
                    self.node.lock().wind();
                } else if let Err(error) = self.look(&backend.catalog).await {
                    tracing::debug!(%error, "counting's stopwatch may stand still");
                }
                tokio::time::sleep(TICK).await;
            }
        };
        let store = async {
            loop {
                tokio::time::sleep(STORED_EVERY).await;
                if let Err(error) = self.store(backend, book).await {
                    tracing::debug!(%error, "cannot store when matches were recorded");
                }
            }
        };
        tokio::join!(tick, store);
    }

    async fn store(&self, backend: &Backend, book: &RuleBook) -> Result<()> {
        let snapshot: &Snapshot = &backend.catalog.latest();
        if !backend.catalog.owns(crate::book::REGISTER) {
            return Ok(());
        }
        let version = snapshot.register(REGISTER).map(|it| it.version);
        // The save that removed the last rule that waits must be dated too.
        let lacks_a_save = version.is_some() && version < RuleBook::version_in(snapshot);
        if lacks_a_save || book.as_written(snapshot).await?.has_windows_that_wait() {
            let update = RegisterUpdate::set(REGISTER, version, encode(&self.node.lock().timeline));
            backend.transact(vec![update], Vec::new()).await?;
        }
        Ok(())
    }
}
