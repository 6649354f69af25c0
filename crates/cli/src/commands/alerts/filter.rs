//! The options that choose alerts, to list them or to change them.

use std::time::Duration;

use serde_json::{Map, Value, json};
use spoor_model::{Clock, SystemClock};

use crate::commands::LEVELS;
use crate::commands::scope::parse_span;

#[derive(clap::Args, serde::Serialize)]
pub struct Filter {
    #[arg(long, value_parser = ["open", "closed"])]
    status: Option<String>,
    /// Only those assigned to this person: a name, `me`, or '' for nobody
    #[arg(long, value_name = "USER")]
    assignee: Option<String>,
    #[arg(long, value_name = "ID")]
    pub rule: Option<String>,
    #[arg(long, value_name = "NAME")]
    source: Option<String>,
    #[arg(long, value_parser = LEVELS, value_name = "LEVEL")]
    min_level: Option<String>,
    /// Only matches in files that were already there when their source was added, or only the others
    #[arg(long, value_name = "BOOL")]
    historical: Option<bool>,
    /// Only this group of like alerts, as a notification names it
    #[arg(long, value_name = "KEY")]
    group: Option<String>,
    /// Only those that this destination takes
    #[arg(long, value_name = "NAME")]
    destination: Option<String>,
    /// Only those that no destination takes
    #[arg(long, conflicts_with = "destination")]
    unrouted: bool,
    /// Recorded at most this long ago: 90m, 12h, 30d
    #[arg(long, value_parser = parse_span, value_name = "SPAN")]
    since: Option<Duration>,
    /// The alerts that a notification stands for, as it names them
    #[arg(long, value_name = "FIRST..LAST")]
    range: Option<String>,
    /// Only the newest N, newest first
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
}

impl Filter {
    /// Those that were given, as the API names them.
    pub fn params(&self) -> Map<String, Value> {
        let mut all = json!(self);
        all["since"] = json!(self.since.map(|span| SystemClock.now().minus(span)));
        all["newest_first"] = self.limit.map(|_| true).into();
        all["unrouted"] = self.unrouted.then_some(true).into();
        let mut all = all.as_object().cloned().unwrap_or_default();
        all.retain(|_, value| !value.is_null());
        all
    }
}
