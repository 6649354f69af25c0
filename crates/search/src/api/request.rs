//! Requests, and why one may be refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_catalog::CatalogError;
use spoor_catalog::Snapshot;
use spoor_model::names::rights_cover;
use spoor_model::{ObjectId, SourceId, TimeRange, Timestamp, size_text};
use spoor_query::{Expr, ParseError};
use tokio_util::sync::CancellationToken;

use super::Cost;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SearchRequest {
    pub query: String,
    pub from: Option<Timestamp>,
    pub to: Option<Timestamp>,
    /// Names. None means the default sources. An empty list means no source, and no client may send one.
    #[serde(deserialize_with = "some_sources")]
    pub sources: Option<Vec<String>>,
    /// Names and patterns, of which unknown ones are ignored. None means every source. One that starts with `_` must be named.
    /// They are all that the caller may see, so the answer tells nothing of any other.
    #[serde(skip)]
    pub default_sources: Option<BTreeSet<String>>,
    pub limit: Option<u64>,
    /// From the summary of the page before, with the same query.
    pub cursor: Option<String>,
    /// `from` is reckoned from the present, so that of the cursor's first page is meant.
    #[serde(skip)]
    pub is_from_relative: bool,
    /// Adds each line's parsed fields.
    pub fields: bool,
    /// The most uncompressed logs to read, in place of the node's limit.
    pub max_scan_bytes: Option<u64>,
    pub tuning: Tuning,
    /// Replaces the query's filter, for a rule's backtest. Sources that have no entry are not searched.
    /// `query` is then empty, or holds a pipeline such as `* | count`.
    #[serde(skip)]
    pub filters: Option<BTreeMap<SourceId, Expr>>,
    /// Each is as if the query had one more `where`. No text could spell every value that a log may hold.
    #[serde(skip)]
    pub conditions: Vec<Expr>,
    /// For a counting rule's backtest: `| fields` keeps apart values that differ in bytes that are not UTF-8,
    /// and `@file-id` in each row tells the versions of a key apart.
    #[serde(skip)]
    pub exact_fields: bool,
    /// What its subsearches gave. The searcher fills it in.
    #[serde(skip)]
    pub bindings: spoor_query::Bindings,
    /// Likewise, what its stored lists hold.
    #[serde(skip)]
    pub lists: spoor_query::Lists,
    /// For searches that make one answer. The caller has confirmed it, and pins it.
    #[serde(skip)]
    pub snapshot: Option<Arc<Snapshot>>,
    /// For an answer that is kept: these sources are searched as if their retention had moved on to these times.
    #[serde(skip)]
    pub not_before: BTreeMap<SourceId, Timestamp>,
    /// Those of them that may lose lines by that, and so have a gap.
    #[serde(skip)]
    pub expiring: BTreeSet<SourceId>,
    /// Nobody waits for it, so it takes the background lane however little it reads.
    #[serde(skip)]
    pub is_background: bool,
    #[serde(skip)]
    pub hold: Hold,
    /// Who asks. Overload is shared fairly between principals.
    #[serde(skip)]
    pub principal: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SweepRequest {
    /// Addresses, networks, domains, hashes or other words. Defanged ones are restored.
    pub indicators: Vec<String>,
    /// In place of `indicators`, a list as it was pasted or saved.
    pub list: Option<String>,
    /// Of the list, by title, key or number. Each of their values is an entry, and all others are left out.
    pub columns: Vec<String>,
    pub from: Option<Timestamp>,
    pub to: Option<Timestamp>,
    #[serde(deserialize_with = "some_sources")]
    pub sources: Option<Vec<String>>,
    /// As in a search.
    #[serde(skip)]
    pub default_sources: Option<BTreeSet<String>>,
    pub max_scan_bytes: Option<u64>,
    pub tuning: Tuning,
    #[serde(skip)]
    pub hold: Hold,
    #[serde(skip)]
    pub principal: String,
}

/// While it lasts, the node keeps the answer from its client, as when the audit record is still on its way. The query
/// runs meanwhile, but shows nobody its progress or its cost, and does not take the wait for a client that has stopped reading.
#[derive(Clone, Debug, Default)]
pub struct Hold(Option<CancellationToken>);

impl Hold {
    pub fn until_released() -> Self {
        Self(Some(CancellationToken::new()))
    }

    pub fn release(&self) {
        self.0.iter().for_each(CancellationToken::cancel);
    }

    pub(crate) fn lasts(&self) -> bool {
        self.0.as_ref().is_some_and(|released| !released.is_cancelled())
    }

    pub(crate) async fn ended(&self) {
        if let Some(released) = &self.0 {
            released.cancelled().await;
        }
    }
}

/// Asks for the lines around one line of a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ContextRequest {
    pub source: String,
    pub file: String,
    pub record: u64,
    /// The line's time, which narrows the search for it in a long file, and finds it after a rotation.
    #[serde(default)]
    pub time: Option<Timestamp>,
    /// Its text, which tells it from another line that has taken its place.
    #[serde(default)]
    pub raw: Option<String>,
    /// Whether it was shown as gone, which chooses among versions of the file that each have such a line.
    #[serde(default)]
    pub gone: Option<bool>,
    /// The `version` that it was shown with, which chooses among those that are gone.
    #[serde(skip)]
    pub version: Option<String>,
    /// The batch of the alert that it raised, which chooses too.
    #[serde(skip)]
    pub alerted_in: Option<ObjectId>,
    #[serde(default = "default_context_lines")]
    pub before: u64,
    #[serde(default = "default_context_lines")]
    pub after: u64,
    #[serde(default)]
    pub fields: bool,
    /// As in a search.
    #[serde(skip)]
    pub default_sources: Option<BTreeSet<String>>,
    #[serde(skip)]
    pub principal: String,
}

fn default_context_lines() -> u64 {
    10
}

/// Overrides for measurements. They never change an answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// Spreads the work over this many workers, however little there is.
    pub workers: Option<usize>,
    /// Whether slow slices and slow store requests are sent a second time.
    pub hedging: bool,
    /// Whether routers are asked. Otherwise every segment is probed.
    pub routing: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { workers: None, hedging: true, routing: true }
    }
}

/// Refuses an empty list, whose complete answer with no lines would pass for "not in the logs".
pub fn some_sources<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Option<Vec<String>>, D::Error> {
    match Option::<Vec<String>>::deserialize(input)? {
        Some(names) if names.is_empty() => {
            Err(serde::de::Error::custom("`sources` is empty; leave it out to search them all"))
        }
        names => Ok(names),
    }
}

/// The part of the logs that a request asks about.
#[derive(Clone, Debug, PartialEq)]
pub struct Scope {
    pub time: TimeRange,
    pub sources: Option<Vec<String>>,
    pub default_sources: Option<BTreeSet<String>>,
    /// As in a search.
    pub not_before: BTreeMap<SourceId, Timestamp>,
}

impl Scope {
    pub fn new(
        from: Option<Timestamp>,
        to: Option<Timestamp>,
        sources: Option<Vec<String>>,
        default_sources: Option<BTreeSet<String>>,
    ) -> Result<Self, SearchError> {
        let time = TimeRange { from: from.unwrap_or(Timestamp::MIN), to: to.unwrap_or(Timestamp::MAX) };
        if time.from > time.to {
            return Err(SearchError::Invalid(format!("`from` ({}) is after `to` ({})", time.from, time.to)));
        }
        Ok(Self { time, sources, default_sources, not_before: BTreeMap::new() })
    }

    pub fn is_default(&self, source: &str) -> bool {
        !source.starts_with('_')
            && self.default_sources.as_ref().is_none_or(|rights| rights_cover(rights, source))
    }
}

/// Why there is no answer at all. Trouble with part of the data gives a partial answer instead.
#[derive(Debug, thiserror::Error)]
pub enum SearchError {
    #[error(transparent)]
    Parse(#[from] ParseError),
    /// The caller's mistake: 400.
    #[error("{0}")]
    Invalid(String),
    /// 404.
    #[error("{0}")]
    NotFound(String),
    /// 410.
    #[error("the cursor's snapshot is no longer kept; run the search again")]
    CursorExpired,
    /// The answer does not fit the stated memory bounds: 422.
    #[error("{0}")]
    TooLarge(String),
    /// 410.
    #[error(
        "`{0}` has been replaced or has changed, and the line is not known to be in any indexed file of its folder"
    )]
    LineGone(String),
    /// 422.
    #[error(
        "the index cannot narrow this query, so it would scan about {} of logs, in {:.0} s and for ${:.2}; \
         the limit is {}. Narrow it, or raise the limit with `--max-scan` or `max_scan_bytes`",
        size_text(.0.log_bytes), .0.scan_seconds, .0.dollars, size_text(.0.limit_bytes)
    )]
    OverLimit(Cost),
    /// 409.
    #[error("the query was cancelled")]
    Cancelled,
    /// 429.
    #[error("too many searches are waiting; try again shortly")]
    Overloaded,
    /// 503.
    #[error("the search outlasted its snapshot of the index; run it again")]
    SnapshotCollected,
    /// 503.
    #[error("{0}")]
    Unavailable(String),
}

impl From<CatalogError> for SearchError {
    fn from(error: CatalogError) -> Self {
        Self::Unavailable(error.to_string())
    }
}
