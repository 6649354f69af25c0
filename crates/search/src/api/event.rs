//! The events of an answer.

use std::ops::AddAssign;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use spoor_model::Timestamp;
use spoor_query::Rejected;

use super::{Purposes, gap::Uncovered};

/// An answer ends with exactly one `Summary` or `Error`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
pub enum Event {
    /// Comes first, and only if the index cannot narrow the search.
    Scan(Cost),
    Line(Line),
    Row {
        values: Map<String, Value>,
    },
    Indicator(IndicatorReport),
    /// An item of a sweep's list that is no indicator, and was not searched for.
    Rejected(Rejected),
    /// An indicator that was not searched for, since it would have made the whole sweep a scan.
    Skipped {
        indicator: String,
        query: String,
        reason: String,
        /// Of the one scan that answers all such indicators.
        cost: Cost,
    },
    Progress(Progress),
    Summary(Summary),
    Error {
        error: String,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    pub source: Arc<str>,
    pub file: Arc<str>,
    pub record: u64,
    pub time: Timestamp,
    /// The line holds no time that could be read, so `time` is its file's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub time_guessed: bool,
    /// It is no longer in its file, and comes from the index's copy.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub gone: bool,
    /// It comes from such a copy, but the ledger could not be read to tell whether its file still has it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub gone_unknown: bool,
    /// Of a gone line's text. It tells the line from an identical one in another version of its file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    pub raw: String,
    /// The exact bytes, if they are not UTF-8 and `raw` therefore shows replacement characters.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub raw_base64: Option<String>,
    /// From dotted path to value, or to a list if the path has several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fields: Option<Map<String, Value>>,
    /// Its paths would take many times its own size, so `fields` holds only the first. All can be searched.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub fields_cut: bool,
}

/// What a sweep found of one indicator. Each distinct indicator gets one, in the order given.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndicatorReport {
    /// As it was given.
    pub indicator: String,
    /// The search that finds its lines.
    pub query: String,
    pub count: u64,
    pub first_seen: Option<Timestamp>,
    pub last_seen: Option<Timestamp>,
    pub sources: Vec<String>,
}

/// The segments that a query's time range leaves, and an estimate of its sources' share of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cost {
    pub segments: u64,
    pub blocks: u64,
    /// Uncompressed.
    pub log_bytes: u64,
    /// What a scan fetches.
    pub compressed_bytes: u64,
    /// An estimate for a scan, if it had every core of the cluster.
    pub scan_seconds: f64,
    /// Of the scan's requests and processor time, at list prices.
    pub dollars: f64,
    /// The most `log_bytes` that this query may read.
    pub limit_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub segments_done: u64,
    pub segments: u64,
    pub blocks_done: u64,
    /// Grows while segments are still being probed.
    pub blocks: u64,
    pub lines: u64,
    pub raw_bytes: u64,
    pub elapsed_seconds: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    Complete,
    Partial,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub status: Status,
    /// Lines or rows sent. For a sweep, the indicators that were seen.
    pub lines: u64,
    pub uncovered: Vec<Uncovered>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// Left at zero for the node to fill in.
    pub lag_seconds: Option<f64>,
    pub late_lag_seconds: Option<f64>,
    pub stats: Stats,
    /// Why nothing was found, if the query is the likely cause. Left empty for the node to fill in.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hints: Vec<String>,
    /// How many records of the sources have a guessed time. For the node to fill in.
    #[serde(default)]
    pub guessed_times: u64,
    /// How many files of the sources are still to be indexed again, and were searched as they were first read.
    #[serde(default)]
    pub files_to_reindex: u64,
    /// What the answer may miss for those two reasons, or by retention.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

impl Summary {
    /// To which those of several searches are added.
    pub fn of_nothing() -> Self {
        let (uncovered, cursor, lag_seconds, late_lag_seconds, stats, hints, warnings) = Default::default();
        let (status, lines, guessed_times, files_to_reindex) = (Status::Complete, 0, 0, 0);
        Self {
            status,
            lines,
            uncovered,
            cursor,
            lag_seconds,
            late_lag_seconds,
            stats,
            hints,
            guessed_times,
            files_to_reindex,
            warnings,
        }
    }
}

/// Includes the work of attempts that lost to a hedge or died, as far as they reported it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stats {
    /// Segments probed.
    pub segments: u64,
    /// Blocks read.
    pub blocks: u64,
    /// Distinct worker processes that answered.
    pub workers: u64,
    pub slices: u64,
    /// Slices sent again because they were slow.
    pub hedges: u64,
    /// Slices sent again because their worker or node was lost.
    pub retries: u64,
    /// Index and log reads, with their retries and hedges. Confirming the snapshot is one more.
    pub store_requests: u64,
    pub index_bytes: u64,
    /// Fetched of the log files.
    pub raw_bytes: u64,
    /// Of both, those from storage classes that charge for each byte read.
    pub cold_bytes: u64,
    /// Uncompressed size of the blocks read.
    pub scanned_bytes: u64,
    pub worker_cpu_seconds: f64,
    pub elapsed_seconds: f64,
    /// The caller may see only some sources. All but the time is then zero, since the index is shared and
    /// what it cost to read tells of the others.
    pub withheld: bool,
    /// What the store requests were for. Only a coordinator fills it in.
    #[serde(serialize_with = "Purposes::serialize_for_clients")]
    #[serde(deserialize_with = "Purposes::deserialize_for_clients")]
    pub requests: Purposes,
    /// What counted against the scan limit, withheld or not, for searches that share one. It never leaves the node.
    #[serde(skip)]
    pub limited_bytes: u64,
}

impl AddAssign for Stats {
    fn add_assign(&mut self, other: Self) {
        self.segments += other.segments;
        self.blocks += other.blocks;
        self.workers += other.workers;
        self.slices += other.slices;
        self.hedges += other.hedges;
        self.retries += other.retries;
        self.store_requests += other.store_requests;
        self.requests += other.requests;
        self.index_bytes += other.index_bytes;
        self.raw_bytes += other.raw_bytes;
        self.cold_bytes += other.cold_bytes;
        self.scanned_bytes += other.scanned_bytes;
        self.worker_cpu_seconds += other.worker_cpu_seconds;
        self.elapsed_seconds += other.elapsed_seconds;
        self.withheld |= other.withheld;
    }
}

/// How a query would run. Making one reads neither index nor logs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Explanation {
    /// The query as it was understood.
    pub query: String,
    /// What is looked up in the index.
    pub index: String,
    pub must_scan: bool,
    /// The answer comes from the index's own counts.
    pub counted_from_index: bool,
    pub sources: Vec<String>,
    /// Live segments that the time range and sources rule out.
    pub segments_pruned: u64,
    /// The routers, and the segments outside one, that are asked first.
    pub lookups: u64,
    pub cost: Cost,
    /// On parts of the query that probably do not say what was meant. Left empty for the node to fill in.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hints: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunningQuery {
    pub id: String,
    /// The one that coordinates it.
    pub node: String,
    pub user: String,
    /// The start of its text, or what it is if it has none.
    pub query: String,
    pub state: QueryState,
    pub elapsed_seconds: f64,
    pub lines: u64,
    pub scanned_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryState {
    #[default]
    Waiting,
    Running,
    /// It goes on when its reader does.
    SetAside,
}

#[test]
fn purposes_reach_clients_and_leave_the_bytes_between_nodes_as_released() {
    let stats = Stats { requests: Purposes { logs: 7, ..Purposes::default() }, ..Default::default() };
    assert_eq!(serde_json::from_str::<Stats>(&serde_json::to_string(&stats).unwrap()).unwrap(), stats);
    // Eleven counts, two floats and a flag.
    assert_eq!(postcard::to_stdvec(&stats).unwrap(), [0; 11 + 2 * 8 + 1]);
}
