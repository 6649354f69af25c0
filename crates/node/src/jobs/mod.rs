//! Detached searches, which outlive their client and their node. See journal/programs.md.
//!
//! A job is a register in the catalog, and its answer is that register's blobs. So any node can run it, take it over
//! or serve it, and the collector needs to know nothing of jobs.

mod answer;
mod job;
mod stored;

use axum::http::StatusCode;
use spoor_catalog::{Catalog, ClusterClock, CommitError, Snapshot};
use spoor_model::Environment;
use spoor_search::SearchRequest;

pub(crate) use self::answer::{BLOB_BYTES, append, read_answer, write_blob};
pub(crate) use self::job::{Extent, Job, Outcome, Progress};
pub(crate) use self::stored::{Described, Stored};
use crate::access::{Caller, require_sixth_format};
use crate::error::ApiError;

/// Every node holds every request.
const REQUEST_BYTES_MAX: usize = 16 << 10;
const JOBS_MAX: usize = 1000;
const JOBS_OF_A_USER_MAX: usize = 20;

/// The jobs as handlers get them: each only for a caller who may see it.
pub(crate) struct Jobs {
    catalog: Catalog,
    clock: ClusterClock,
    environment: Environment,
    /// Or a burst of requests would each see room for one more.
    adding: tokio::sync::Mutex<()>,
}

/// A job as of one snapshot.
pub(crate) struct Found {
    pub described: Described,
    /// The blobs of its answer, or why this caller does not get them.
    pub answer: Result<Vec<spoor_model::ObjectId>, ApiError>,
}

impl Jobs {
    pub fn new(catalog: Catalog, clock: ClusterClock, environment: Environment) -> Self {
        Self { catalog, clock, environment, adding: Default::default() }
    }

    pub async fn add(&self, caller: &Caller, request: SearchRequest) -> Result<Described, ApiError> {
        require_sixth_format(&self.catalog, "a detached search")?;
        if request.cursor.is_some() {
            return Err(ApiError::invalid("a job takes no cursor"));
        }
        if serde_json::to_vec(&request).map_err(ApiError::invalid)?.len() > REQUEST_BYTES_MAX {
            let most = REQUEST_BYTES_MAX >> 10;
            return Err(ApiError::invalid(format!(
                "a job's request holds {most} KiB; run it without detaching"
            )));
        }
        let _turn = self.adding.lock().await;
        let (snapshot, now) = (self.catalog.latest(), self.clock.now());
        let kept = Stored::all_in(&snapshot).filter(|it| !now.has_reached(it.job.expires_at()));
        let owners = Vec::from_iter(kept.map(|it| it.job.caller.identity()));
        let full = |message| Err(ApiError::new(StatusCode::CONFLICT, message));
        if owners.iter().filter(|it| caller.is(it)).count() >= JOBS_OF_A_USER_MAX {
            return full(format!("you have {JOBS_OF_A_USER_MAX} jobs; remove one with `spoor query cancel`"));
        } else if owners.len() >= JOBS_MAX {
            return full(format!("the cluster has {JOBS_MAX} jobs; wait until one expires or is removed"));
        }
        let id = format!("job-{:016x}", self.environment.random());
        let job = Job::new(request, caller.clone(), self.clock.now());
        let mut stored = Stored { id, version: None, job, blobs: Vec::new() };
        stored.save(&self.catalog).await?;
        Ok(stored.describe(&self.catalog.latest()))
    }

    /// The oldest first.
    pub async fn list(&self, caller: &Caller) -> Result<Vec<Described>, ApiError> {
        let snapshot = self.catalog.confirmed().await?;
        let mut jobs = Vec::from_iter(Stored::all_in(&snapshot).filter(|it| self.shows(it, caller)));
        jobs.sort_by_key(|it| it.job.created_at);
        Ok(jobs.iter().map(|it| it.describe(&snapshot)).collect())
    }

    pub async fn find(&self, caller: &Caller, id: &str) -> Result<Found, ApiError> {
        let snapshot = self.catalog.confirmed().await?;
        let stored = self.find_in(&snapshot, caller, id).ok_or_else(|| ApiError::no_such("job", id))?;
        let described = stored.describe(&snapshot);
        let answer = match stored.job.progress(&snapshot) {
            Progress::Running => Err(ApiError::new(StatusCode::CONFLICT, "the job is still running")),
            Progress::Failed(error) => {
                Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, format!("the job failed: {error}")))
            }
            Progress::Done if stored.job.may_be_read_by(caller, &snapshot) => Ok(stored.blobs),
            Progress::Done => Err(ApiError::new(
                StatusCode::FORBIDDEN,
                "the job ran with rights that you do not have; search again",
            )),
        };
        Ok(Found { described, answer })
    }

    pub async fn remove(&self, caller: &Caller, id: &str) -> Result<(), ApiError> {
        let find = || self.find_in(&self.catalog.latest(), caller, id);
        while let Some(stored) = find() {
            match stored.delete(&self.catalog).await {
                // Its own attempt has saved it meanwhile.
                Err(CommitError::Refused(_)) if find().and_then(|it| it.version) != stored.version => {}
                outcome => return Ok(outcome?),
            }
        }
        Ok(())
    }

    fn find_in(&self, snapshot: &Snapshot, caller: &Caller, id: &str) -> Option<Stored> {
        Stored::find(snapshot, id).filter(|it| self.shows(it, caller))
    }

    /// One that has expired may still await its deletion.
    fn shows(&self, Stored { job, .. }: &Stored, caller: &Caller) -> bool {
        !self.clock.now().has_reached(job.expires_at())
            && (caller.sees_others_searches() || caller.is(&job.caller.identity()))
    }
}
