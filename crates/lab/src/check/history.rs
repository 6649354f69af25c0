//! What the clients sent and got back: all that passes from the recording to the judge.
//!
//! One process records everything on one monotonic clock, so "before" needs no node's clock.

use std::fs::File;
use std::io::BufReader;
use std::ops::Range;
use std::path::Path;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::logs::{Content, Term};
use crate::gap::Uncovered;

/// Since the recording began.
pub type Seconds = f64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub start: Seconds,
    pub end: Seconds,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Began {
        /// The nodes' setting, which is how long a cursor lasts.
        retired_grace: Seconds,
        /// The index is shared with other work, so its objects are not watched.
        #[serde(default)]
        beside: bool,
        /// How many nodes may be gone at the end.
        #[serde(default)]
        destroyed: usize,
    },
    Uploaded {
        source: String,
        file: String,
        content: Content,
        /// The same bytes then have another ETag.
        #[serde(default)]
        in_parts: bool,
    },
    Deleted {
        file: String,
    },
    /// A file that is damaged, or may be deleted or overwritten unread, had landed by this date of the store's.
    DamageLanded {
        source: String,
        at: Timestamp,
    },
    /// It was asked for, or an upgrade will cause it. Matches may now be found in files that landed before their rule.
    Reindexing,
    /// The whole call that asked for it. One that failed may still take effect later.
    OrderedReindexing {
        source: String,
        acknowledged: bool,
    },
    /// The last node of the old release has been replaced.
    Upgraded,
    /// A shorter retention of the expiring source was sent. Until the run ends, it puts the bound in this range.
    RetentionSet {
        bound_ms: Range<i64>,
    },
    RuleSaved {
        tag: u32,
    },
    Asked {
        question: Question,
        pages: Vec<Page>,
    },
    /// How a twin that may use routers would run. A router is one lookup for several segments.
    Explained {
        lookups: u64,
        segments: u64,
    },
    /// Rows of `/files`: under load only those not seen before, at the end all.
    Files {
        node: usize,
        rows: Vec<FileRow>,
    },
    Status {
        node: usize,
        status: Status,
    },
    Alerts {
        node: usize,
        alerts: Vec<Alert>,
    },
    /// A notification that the receiver acknowledged.
    Delivered {
        ids: Vec<String>,
        alerts: Vec<Alert>,
    },
    /// One that it acknowledged, but that lacked the logs' text. That is no delivery.
    SentWithoutText {
        ids: Vec<String>,
        alerts: Vec<Alert>,
    },
    /// A whole one that it answered as a firewall might.
    Rejected {
        ids: Vec<String>,
    },
    ReceiverDown,
    /// It did not say that it was ready, so a load balancer would have passed it over.
    NotReady {
        node: usize,
    },
    /// A small change to the catalog was acknowledged.
    Committed,
    /// So many objects of segments left the store.
    Collected {
        objects: usize,
    },
    /// An object of a segment.
    IndexDamaged {
        what: String,
    },
    /// The judge excuses nothing by it.
    RouterDamaged {
        what: String,
    },
    /// For the reader; the judge excuses nothing by it.
    Fault {
        what: String,
    },
    /// A node ended though nobody stopped it.
    Crashed {
        node: usize,
        log: String,
    },
    /// Load and faults ended at `start`, and the cluster was given until `end`. All later calls are final.
    Settled,
    /// These nodes could not be reached once the faults had ended.
    Gone {
        nodes: Vec<usize>,
    },
    FinalCallFailed {
        node: usize,
        error: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Question {
    pub shape: Shape,
    /// One, except in a sweep.
    pub terms: Vec<Term>,
    pub source: Option<String>,
    pub range_ms: Option<(i64, i64)>,
    pub limit: Option<usize>,
    pub workers: Option<u32>,
    /// Makes it a call for context, in `source`.
    #[serde(default)]
    pub around: Option<Around>,
    #[serde(default)]
    pub twin: Option<Twin>,
    /// It runs as a job, whose answer another node gives.
    #[serde(default)]
    pub detached: bool,
}

/// One of two like questions to one node at once, of which only one may use routers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Twin {
    pub pair: u64,
    pub routing: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Around {
    pub file: String,
    pub record: u32,
    /// That of the record, which a caller may give.
    pub time_ms: Option<i64>,
    /// So many lines on each side.
    pub reach: u32,
}

pub const HISTOGRAM_SPAN_MS: i64 = 600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Shape {
    Lines,
    Count,
    CountByFile,
    /// A count, with the first and last time.
    Sightings,
    Histogram,
    Sweep,
}

impl Question {
    pub fn new(shape: Shape, term: Term) -> Question {
        Question {
            shape,
            terms: vec![term],
            source: None,
            range_ms: None,
            limit: None,
            workers: None,
            around: None,
            twin: None,
            detached: false,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub node: usize,
    pub start: Seconds,
    pub end: Seconds,
    pub lines: Vec<SeenLine>,
    /// The positions of the lines that are marked as no longer in their files.
    #[serde(default)]
    pub gone: Vec<usize>,
    /// Those of the lines of which it says that it cannot tell.
    #[serde(default)]
    pub gone_unknown: Vec<usize>,
    /// Each time that its job had ended and was then running: from the call that said the one to the answer that said the other.
    #[serde(default)]
    pub restarts: Vec<Range<Seconds>>,
    pub counts: Vec<Count>,
    pub summary: Option<Summary>,
    /// Why there is no summary.
    pub failure: Option<Failure>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    pub http_status: Option<u16>,
    pub message: String,
    /// The whole body arrived, and is not `{"error": REASON}`.
    #[serde(default)]
    pub is_garbled: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeenLine {
    pub source: String,
    pub file: String,
    pub record: u32,
    pub time_ms: i64,
    pub digest: u32,
}

/// A row of an aggregate, or an indicator of a sweep.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Count {
    #[serde(default, alias = "@file", alias = "indicator")]
    pub of: String,
    pub count: usize,
    pub time: Option<Timestamp>,
    pub first_seen: Option<Timestamp>,
    pub last_seen: Option<Timestamp>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub status: String,
    pub lines: usize,
    pub uncovered: Vec<Uncovered>,
    pub cursor: Option<String>,
    pub lag_seconds: Option<f64>,
    pub stats: Stats,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    pub workers: Option<u64>,
    pub hedges: u64,
    pub retries: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileRow {
    pub file: String,
    pub state: String,
    #[serde(default)]
    pub records: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub lag_seconds: Option<f64>,
    pub current: bool,
    pub files_pending: usize,
    pub files_indexed: usize,
    pub files_failed: usize,
    #[serde(default)]
    pub files_to_reindex: usize,
    pub segments: usize,
    pub routers: usize,
    #[serde(default)]
    pub router_bytes: u64,
    pub nodes: Vec<Member>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub address: String,
    pub leader: bool,
}

impl Status {
    pub fn leader(&self) -> Option<&str> {
        self.nodes.iter().find(|member| member.leader).map(|member| member.address.as_str())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Alert {
    pub id: String,
    pub rule: String,
    pub file: String,
    pub record: u32,
    pub raw: String,
    pub historical: bool,
    pub cursor: Option<String>,
}

pub fn read(path: &Path) -> anyhow::Result<Vec<Entry>> {
    let input = BufReader::new(zstd::Decoder::new(File::open(path)?)?);
    Ok(serde_json::Deserializer::from_reader(input).into_iter().collect::<Result<_, _>>()?)
}
