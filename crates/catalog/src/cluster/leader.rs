//! What other tasks of a leading node hold of its leadership: the roster, and the queue of proposals.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use spoor_model::Environment;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::Roster;
use crate::replica::Replica;
use crate::state::{Decision, Facts, Request, Verdict, decide};
use crate::{CatalogError, Ledger};

pub(crate) const PROPOSALS_WAITING_MAX: usize = 4_096;

const STORE_SILENCE_LIMIT: Duration = Duration::from_millis(1_200);

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    pub verdict: Verdict,
    /// The version of the head that bears it out.
    pub write: u64,
}

pub struct Proposal {
    pub request: Request,
    pub facts: Facts,
    /// Dropped if the outcome is unknown.
    pub reply: oneshot::Sender<Reply>,
}

pub enum Reply {
    Answered(Answer),
    /// The ledger moved on, so the facts no longer suffice.
    Outdated(Request),
    Failed(CatalogError),
}

pub struct Leader {
    pub epoch: u64,
    pub roster: Mutex<Roster>,
    pub proposals: mpsc::Sender<Proposal>,
    /// Since when a turn has been waiting without any sign of life from the store.
    pub store_silent_since: Mutex<Option<Instant>>,
    pub resign: CancellationToken,
}

impl Leader {
    /// `None` if this node stopped leading before the outcome was known.
    pub async fn submit(
        &self,
        replica: &Arc<Replica>,
        environment: &Environment,
        mut request: Request,
    ) -> Result<Option<Answer>, CatalogError> {
        loop {
            let facts = gather_facts(replica, environment, &request).await?;
            let (reply, replied) = oneshot::channel();
            let _ = self.proposals.send(Proposal { request, facts, reply }).await;
            match replied.await {
                Ok(Reply::Answered(answer)) => return Ok(Some(answer)),
                Ok(Reply::Outdated(again)) => request = again,
                Ok(Reply::Failed(error)) => return Err(error),
                Err(_) => return Ok(None),
            }
        }
    }

    pub fn has_store_trouble(&self) -> bool {
        self.store_silent_since.lock().is_some_and(|since| since.elapsed() > STORE_SILENCE_LIMIT)
    }

    pub fn resign(&self) {
        self.resign.cancel();
    }
}

/// Reads the ledger rows that the request turns on. Requests do this side by side, and only then queue.
async fn gather_facts(
    replica: &Arc<Replica>,
    environment: &Environment,
    request: &Request,
) -> Result<Facts, CatalogError> {
    let view = replica.view();
    let ledger = Ledger::new(replica.clone(), view.clone());
    let mut facts = Facts { as_of: view.state.seq(), ..Facts::default() };
    while let Decision::Need(keys) = decide(&view.state, &facts, request, environment.now(), view.head.format)
    {
        facts.rows.extend(ledger.get_all(keys).await?);
    }
    Ok(facts)
}
