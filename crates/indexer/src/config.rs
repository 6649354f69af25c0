//! One node's settings for indexing.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use spoor_catalog::{Catalog, Command, CommitError, Committed};
use spoor_model::{Access, Source};
use spoor_net::NodeAddress;
use spoor_records::ReadOptions;
use spoor_store::{Cloud, OpenError, Store};

use crate::giving_way::Hunters;
use crate::scheduler::{Scheduler, SystemScheduler};

pub type Publish =
    Arc<dyn Fn(Catalog, Command) -> BoxFuture<'static, Result<Committed, CommitError>> + Send + Sync>;
pub type OpenSource = Arc<dyn Fn(&str, &Access) -> Result<Store, OpenError> + Send + Sync>;

pub struct Config {
    pub me: NodeAddress,
    pub index: Store,
    /// So that an index area inside a source is not taken for logs.
    pub index_url: String,
    pub restoring: spoor_backup::Restoring,
    /// Threads for fresh files, and as many again, at a lower priority, for a backfill. With none, this
    /// node only discovers and dispatches.
    pub threads: usize,
    pub scheduler: Arc<dyn Scheduler>,
    /// Indexing leaves a core to each.
    pub hunters: Arc<Hunters>,
    /// Commits what a job has indexed. A simulation watches and delays the commits here.
    pub publish: Publish,
    /// Shown each segment before its upload, so that nobody need read it back.
    pub written: Arc<dyn Fn(&spoor_segment::BuiltSegment) + Send + Sync>,
    /// The uncompressed size that blocks aim at.
    pub block_bytes: usize,
    /// A job cuts a segment whenever its unsorted index reaches this size, which bounds its memory.
    pub segment_memory_bytes: usize,
    /// A batch of new files aims at this much text, and at twice as much in a backlog. The leader's applies.
    pub fresh_batch_work: u64,
    /// About a second's worth of text. A new file gets a thread for each so many bytes, on several nodes if need be. A node
    /// takes more than two batches only while each thread has less.
    pub file_work_per_thread: u64,
    /// Bounds the leader's memory. Sources with a backlog share it, and count the rest of their files.
    pub queued_files_max: u64,
    /// The least that is left to one source.
    pub queued_files_min: u64,
    /// Bounds every node's memory while missing segments are rebuilt.
    pub hidden_files_max: usize,
    /// Dollars a month for polling busy buckets, in the whole cluster. The leader's applies.
    pub polling_budget: u32,
    /// What S3 gives for one listing.
    pub bucket_page_files: usize,
    /// Adding a source notes exactly which files are there, if it can list them in this time or S3 could.
    pub baseline_listing_limit: Duration,
    // Off in the library's default, which knows no program to run; every node sets it. A file that aborts the reader
    // then fails alone, which was not measured. See journal/indexing-batches.md.
    /// A program and its arguments that run [`crate::trial_main`]. Without one, only panics are isolated.
    pub trial_command: Option<Vec<OsString>>,
    /// A thread that works for this long without asking for more of its file is taken to hang.
    pub stall_limit: Duration,
    /// A local file's last line counts without a line end once the file has been still for this long, unless its source
    /// says otherwise.
    pub writer_patience: Duration,
    /// A local file with a name like `app.log.part` is taken for a log once it has been there for this long.
    pub draft_patience: Duration,
    // Off in the library's default, which knows no lasting folder; every node sets it. A lone node then learns which
    // file killed it, which was not measured. See journal/indexing-batches.md.
    /// A local directory, the same after a restart, that names the files being read when the node died.
    pub breadcrumbs: Option<PathBuf>,
    /// An object that is listed, or that the catalog names, is missing only once the store has said so for this long.
    pub absence_patience: Duration,
    pub open: OpenSource,
    /// For what a [`Store`] cannot do: reading a queue, and telling where a bucket is.
    pub cloud: Arc<Cloud>,
    // Off in the library's default, where `open` may give stores that `cloud` cannot reach; every node sets it. Old
    // objects that were uploaded in parts are then historical, and page nobody. See journal/which-files.md.
    /// Whether `cloud` is asked which uploads are under way when a large source is added, and which versions were skipped.
    pub lists_uploads: bool,
    /// Where to confirm subscriptions, if not at AWS.
    pub sns_endpoint: Option<String>,
}

impl Config {
    pub(crate) fn writer_patience_for(&self, source: &Source) -> Duration {
        source
            .settings
            .writer_patience_seconds
            .map_or(self.writer_patience, |it| Duration::from_secs(it.into()))
    }

    pub fn new(me: NodeAddress, index: Store, index_url: String) -> Self {
        Self {
            me,
            index,
            index_url,
            restoring: Default::default(),
            threads: std::thread::available_parallelism().map_or(1, usize::from),
            scheduler: Arc::new(SystemScheduler),
            hunters: Arc::default(),
            publish: Arc::new(|catalog, command| async move { catalog.commit(command).await }.boxed()),
            written: Arc::new(|_| ()),
            block_bytes: ReadOptions::default().block_bytes,
            segment_memory_bytes: 96 << 20,
            fresh_batch_work: 64 << 20,
            file_work_per_thread: 48 << 20,
            queued_files_max: 400_000,
            queued_files_min: 1_000,
            hidden_files_max: spoor_catalog::Segment::HIDDEN_FILES_IN_ALL,
            polling_budget: 6_500,
            bucket_page_files: 1_000,
            baseline_listing_limit: Duration::from_secs(10),
            trial_command: None,
            stall_limit: Duration::from_secs(60),
            writer_patience: Duration::from_secs(30),
            breadcrumbs: None,
            draft_patience: Duration::from_secs(30),
            absence_patience: Duration::from_secs(60),
            open: Arc::new(|url, access| Cloud::of_this_process().open(url, access)),
            cloud: Cloud::of_this_process(),
            lists_uploads: false,
            sns_endpoint: ["AWS_ENDPOINT_URL_SNS", "AWS_ENDPOINT_URL"]
                .iter()
                .find_map(|name| std::env::var(name).ok()),
        }
    }
}
