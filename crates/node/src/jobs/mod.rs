//! Detached searches, which outlive their client and their node.
//!
//! A job is a register in the catalog, and its answer is that register's blobs. So any node can run it, take it over
//! or serve it, and the collector and backups need to know nothing of jobs.

mod answer;
mod attempt;
mod job;
mod stored;
mod supervisor;

use axum::http::StatusCode;
use spoor_catalog::CommitError;

pub(crate) use self::answer::read_answer;
pub(crate) use self::job::{Job, Progress};
pub(crate) use self::stored::Stored;
pub(crate) use self::supervisor::start;
use crate::error::ApiError;
use crate::state::Node;

/// Every node holds every request.
const REQUEST_BYTES_MAX: usize = 16 << 10;
const JOBS_MAX: usize = 1000;
const JOBS_OF_A_USER_MAX: usize = 20;

pub(crate) async fn add(node: &Node, job: Job) -> Result<Stored, ApiError> {
    if job.request.cursor.is_some() {
        return Err(ApiError::invalid("a job takes no cursor"));
    }
    if serde_json::to_vec(&job.request).map_err(ApiError::invalid)?.len() > REQUEST_BYTES_MAX {
        let advice = "store long lists of values with `spoor list add`";
        return Err(ApiError::invalid(format!(
            "a job's request holds {} KiB; {advice}",
            REQUEST_BYTES_MAX >> 10
        )));
    }
    // One at a time, or a burst of requests would each see room for one more.
    let _turn = node.adding_job.lock().await;
    let others = Vec::from_iter(Stored::all_in(&node.catalog.latest()).map(|it| it.job.caller.name.clone()));
    let full = |message: String| Err(ApiError::new(StatusCode::CONFLICT, message));
    if others.iter().filter(|user| **user == job.caller.name).count() >= JOBS_OF_A_USER_MAX {
        return full(format!("you have {JOBS_OF_A_USER_MAX} jobs; remove one with `spoor query cancel`"));
    } else if others.len() >= JOBS_MAX {
        return full(format!("the cluster has {JOBS_MAX} jobs; wait until one expires or is removed"));
    }
    let id = format!("job-{:016x}", node.environment.random());
    let mut stored = Stored { id, version: None, job, blobs: Vec::new() };
    stored.save(&node.catalog).await?;
    Ok(stored)
}

pub(crate) async fn remove(node: &Node, id: &str) -> Result<(), ApiError> {
    while let Some(stored) = Stored::find(&node.catalog.latest(), id) {
        if !lost_race(node, &stored, stored.delete(&node.catalog).await)? {
            break;
        }
    }
    Ok(())
}

/// Whether the commit was refused because the job's own attempt had saved it meanwhile.
fn lost_race(node: &Node, stored: &Stored, committed: Result<(), CommitError>) -> Result<bool, ApiError> {
    let version = || Stored::find(&node.catalog.latest(), &stored.id)?.version;
    match committed {
        Err(CommitError::Refused(_)) if version() != stored.version => Ok(true),
        other => Ok(other.map(|()| false)?),
    }
}
