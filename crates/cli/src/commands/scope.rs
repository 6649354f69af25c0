//! The options that choose a time range and sources, and limit what is read of them.

use std::time::Duration;

use anyhow::Context;
use serde_json::{Value, json};
use spoor_model::{Clock, SystemClock, Timestamp};

#[derive(Default, clap::Args)]
pub struct Scope {
    /// The earliest time, included: 2026-03-01 or 2026-03-01T10:00:00Z
    #[arg(long, value_name = "TIME")]
    from: Option<Timestamp>,
    /// The end, not included
    #[arg(long, value_name = "TIME")]
    to: Option<Timestamp>,
    /// Start this long ago: 90m, 12h, 30d
    #[arg(long, value_name = "SPAN", value_parser = parse_span, conflicts_with = "from")]
    since: Option<Duration>,
    /// Only this source, or all that fit a name such as 'aws-*'; may be repeated
    #[arg(long = "source", value_name = "NAME")]
    sources: Vec<String>,
    /// Let this query read up to so much of the logs, uncompressed: 5TB [default: the node's limit]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_scan: Option<u64>,
}

impl Scope {
    pub fn is_relative(&self) -> bool {
        self.since.is_some()
    }

    /// The request with this scope added.
    pub fn apply(&self, mut request: Value) -> Value {
        request["from"] = json!(self.from.or(self.since.map(|span| SystemClock.now().minus(span))));
        request["to"] = json!(self.to);
        request["sources"] = json!((!self.sources.is_empty()).then_some(&self.sources));
        request["max_scan_bytes"] = json!(self.max_scan);
        request
    }
}

pub fn parse_size(text: &str) -> Result<u64, String> {
    parse_size::parse_size(text).map_err(|_| "write a size like 500GB or 5TB".to_owned())
}

pub fn parse_span(text: &str) -> Result<Duration, String> {
    spoor_query::parse_duration(text)
        .ok_or_else(|| "write a length of time like 45s, 90m, 12h or 30d".to_owned())
}

/// Never rounded: `12m`, meant as months, would become one day and drop the rest for good.
pub fn whole_days(span: &str) -> anyhow::Result<u64> {
    const DAY: u64 = 86_400;
    let seconds = parse_span(span).map(|span| span.as_secs()).ok().filter(|seconds| seconds % DAY == 0);
    seconds.map(|seconds| seconds / DAY).context("a retention is in whole days or weeks, like 365d or 52w")
}
