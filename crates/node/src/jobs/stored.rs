//! A job's register in the catalog. Every change swaps its version, so of two nodes that run it only one can finish.

use serde::Serialize;
use spoor_catalog::{Catalog, Command, CommitError, Register, RegisterChange, RegisterUpdate, Snapshot};
use spoor_model::{ObjectId, Seq, Timestamp};

use super::job::{Job, Progress};

const PREFIX: &str = Snapshot::JOBS;

/// What clients are told of a job.
#[derive(Serialize)]
pub(crate) struct Described {
    pub id: String,
    pub user: String,
    state: &'static str,
    created_at: Timestamp,
    expires_at: Timestamp,
    node: Option<String>,
    pub query: String,
    error: Option<String>,
}

#[derive(Clone)]
pub(crate) struct Stored {
    pub id: String,
    /// None until it is first saved.
    pub version: Option<Seq>,
    pub job: Job,
    /// The answer, or as much of it as the attempt has written.
    pub blobs: Vec<ObjectId>,
}

impl Stored {
    pub fn read(name: &str, register: &Register) -> Option<Self> {
        let (id, job) =
            (name.strip_prefix(PREFIX)?.to_owned(), serde_json::from_slice(&register.value).ok()?);
        Some(Self { id, version: Some(register.version), job, blobs: register.blobs.clone() })
    }

    pub fn all_in(snapshot: &Snapshot) -> impl Iterator<Item = Self> {
        snapshot.registers(PREFIX).filter_map(|(name, register)| Self::read(name, register))
    }

    pub fn find(snapshot: &Snapshot, id: &str) -> Option<Self> {
        let name = format!("{PREFIX}{id}");
        Self::read(&name, snapshot.register(&name)?)
    }

    pub async fn save(&mut self, catalog: &Catalog) -> Result<(), CommitError> {
        let value = serde_json::to_vec(&self.job).expect("a job has only string keys").into();
        self.version =
            Some(self.commit(catalog, RegisterChange::Set { value, blobs: self.blobs.clone() }).await?);
        Ok(())
    }

    pub async fn delete(&self, catalog: &Catalog) -> Result<(), CommitError> {
        self.commit(catalog, RegisterChange::Delete).await.map(drop)
    }

    async fn commit(&self, catalog: &Catalog, change: RegisterChange) -> Result<Seq, CommitError> {
        let registers =
            vec![RegisterUpdate { name: format!("{PREFIX}{}", self.id), expected: self.version, change }];
        Ok(catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await?.seq)
    }

    pub(super) fn describe(&self, snapshot: &Snapshot) -> Described {
        let Self { id, job, .. } = self;
        let (state, error) = match job.progress(snapshot) {
            Progress::Running => ("running", None),
            Progress::Done => ("done", None),
            Progress::Failed(error) => ("failed", Some(error.to_owned())),
        };
        Described {
            id: id.clone(),
            user: job.caller.shown_name().to_owned(),
            state,
            created_at: job.created_at,
            expires_at: job.expires_at(),
            node: job.node.clone(),
            query: job.request.query.clone(),
            error,
        }
    }
}
