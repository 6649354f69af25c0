//! One node's settings for indexing.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;

use object_store::aws::{AmazonS3ConfigKey, AwsCredentialProvider};
use spoor_net::NodeAddress;
use spoor_records::ReadOptions;
use spoor_store::{OpenError, Store};

pub type OpenSource = Arc<dyn Fn(&str) -> Result<Store, OpenError> + Send + Sync>;
/// Gives the credentials, and the region for a queue whose URL names none.
pub type QueueCredentials = Arc<dyn Fn() -> Result<(AwsCredentialProvider, String), String> + Send + Sync>;

pub struct Config {
    pub me: NodeAddress,
    pub index: Store,
    /// So that an index area inside a source is not taken for logs.
    pub index_url: String,
    /// Threads for fresh files, and as many again, at a lower priority, for a backfill. With none, this
    /// node only discovers and dispatches.
    pub threads: usize,
    /// The uncompressed size that blocks aim at.
    pub block_bytes: usize,
    /// A job cuts a segment whenever its unsorted index reaches this size, which bounds its memory.
    pub segment_memory_bytes: usize,
    /// Bounds the leader's memory. Sources with a backlog share it, and count the rest of their files.
    pub queued_files_max: u64,
    /// A program and its arguments that run [`crate::trial_main`]. Without one, only panics are isolated.
    pub trial_command: Option<Vec<OsString>>,
    /// A local directory, the same after a restart, that names the files being read when the node died.
    pub breadcrumbs: Option<PathBuf>,
    pub open: OpenSource,
    pub queue_credentials: QueueCredentials,
}

impl Config {
    pub fn new(me: NodeAddress, index: Store, index_url: String) -> Self {
        Self {
            me,
            index,
            index_url,
            threads: std::thread::available_parallelism().map_or(1, usize::from),
            block_bytes: ReadOptions::default().block_bytes,
            segment_memory_bytes: 96 << 20,
            queued_files_max: 400_000,
            trial_command: None,
            breadcrumbs: None,
            open: Arc::new(spoor_store::open),
            queue_credentials: Arc::new(|| bucket_credentials().map_err(|error| error.to_string())),
        }
    }
}

fn bucket_credentials() -> Result<(AwsCredentialProvider, String), OpenError> {
    let settings = spoor_store::s3_settings()?;
    let region = settings.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or_else(|| "us-east-1".into());
    // Only a whole client gives its credentials away. It is never used, so any bucket will do.
    Ok((settings.with_bucket_name("unused").build()?.credentials().clone(), region))
}
