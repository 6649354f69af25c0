//! Finds new log files, indexes them and commits the result.
#![allow(unused_variables)]

mod status;

use std::path::PathBuf;
use std::sync::Arc;

use serde::Serialize;
use spoor_model::{Environment, ReadSettings, Source, SourceId, SourceSettings, Timestamp};
use spoor_net::{NodeAddress, Services, Transport};
use spoor_store::Store;

pub use status::{Notified, PendingFile, SourceStatus, Status, Totals};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The request is at fault, and repeating it will not help.
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Unavailable(String),
}

pub struct Config {
    pub me: NodeAddress,
    pub index: Store,
    /// So that an index area inside a source is not taken for logs.
    pub index_url: String,
    /// Threads that index. With none, this node only discovers and dispatches.
    pub threads: usize,
    /// A program and its arguments that run [`trial_main`]. Without one, only panics are isolated.
    pub trial_command: Option<Vec<std::ffi::OsString>>,
    /// A local file, the same after a restart, that names the files being read when the node died.
    pub breadcrumbs: Option<PathBuf>,
    /// Opens a source's URL.
    pub open: Arc<dyn Fn(&str) -> Result<Store, spoor_store::OpenError> + Send + Sync>,
}

impl Config {
    pub fn new(me: NodeAddress, index: Store, index_url: String) -> Self {
        todo!()
    }
}

/// One per node.
#[derive(Clone)]
pub struct Indexer {}

impl Indexer {
    // `start(catalog: Catalog, rules: RuleBook, transport, services, environment, config)` once those land.
    pub fn start(
        transport: Arc<dyn Transport>,
        services: &Services,
        environment: Environment,
        config: Config,
    ) -> Self {
        todo!()
    }

    /// Checks that the URL can be listed, notes which files are already there, and adds the source.
    pub async fn add_source(&self, name: &str, url: &str, settings: SourceSettings) -> Result<Source, Error> {
        todo!()
    }

    /// The largest lag among the chosen sources. It makes no request.
    pub fn lag_seconds(&self, chosen: impl Fn(SourceId) -> bool) -> f64 {
        todo!()
    }

    pub async fn status(&self) -> Status {
        todo!()
    }

    /// The files that are queued or being indexed.
    pub async fn pending_files(&self) -> Result<Vec<PendingFile>, Error> {
        todo!()
    }

    /// Lists every source afresh and returns once all that was there is indexed or failed.
    pub async fn settle(&self) -> Result<(), Error> {
        todo!()
    }

    /// Takes an S3 event message in any known shape.
    pub async fn notify(&self, message: &[u8]) -> Result<Notified, Error> {
        todo!()
    }

    /// Shows how a few files at `url` would be read.
    pub async fn preview(&self, url: &str, settings: &ReadSettings) -> Result<Vec<FilePreview>, Error> {
        todo!()
    }

    pub fn totals(&self) -> Totals {
        todo!()
    }

    /// Takes no more work, gives what is under way a few seconds to commit, and stops.
    pub async fn drain(&self) {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FilePreview {
    pub file: String,
    pub size: u64,
    pub records: Vec<RecordPreview>,
    pub notes: Vec<String>,
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RecordPreview {
    pub record: u64,
    pub format: String,
    pub time: Timestamp,
    pub time_is_guessed: bool,
    pub fields: Vec<(String, String)>,
    pub raw: String,
}

/// The child process that reads suspected files from standard input, so that a crash costs no node.
pub fn trial_main() -> std::io::Result<()> {
    todo!()
}
