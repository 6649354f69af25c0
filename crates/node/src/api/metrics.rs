//! Prometheus metrics. `spoor_node_*` are this node's own; the rest describe the whole cluster.

use std::fmt::Write;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use spoor_alerts::{AlertsStatus, ScheduleStatus};

use super::lists::Listed;
use super::status::{self, SourceHealth, Status};
use super::{Reply, Shared};
use crate::access::Caller;
use crate::state::Node;

pub(super) async fn metrics(State(node): Shared, caller: Caller) -> Reply {
    let mut page = Page::default();
    cluster(&mut page, &status::gather(&node, &caller).await);
    if caller.sources.is_none() {
        own(&mut page, &node);
    }
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], page.0).into_response())
}

fn cluster(page: &mut Page, status: &Status) {
    let mut by_source = |name, help, value: fn(&SourceHealth) -> f64| {
        page.family(
            name,
            help,
            "source",
            status.sources.iter().map(|source| (source.name.as_str(), value(source))),
        );
    };
    by_source(
        "lag_seconds",
        "Age of the oldest unindexed file or of the last listing; +Inf if not known",
        |source| source.discovery.lag.seconds.unwrap_or(f64::INFINITY),
    );
    by_source(
        "late_lag_seconds",
        "The lag of a late file under an old prefix; +Inf if not known",
        |source| source.discovery.lag.late_seconds.unwrap_or(f64::INFINITY),
    );
    by_source("files_pending", "Files known but not indexed", |source| source.discovery.files_pending as f64);
    by_source("files_skipped", "Files left out for their names", |source| {
        source.discovery.files_skipped as f64
    });
    by_source("files_indexed", "Files indexed", |source| source.totals.files_indexed as f64);
    by_source("files_to_reindex", "Files still to be indexed again", |source| source.files_to_reindex as f64);
    by_source("files_cut_short", "Files whose end could not be read", |source| {
        source.totals.files_cut_short as f64
    });
    by_source("files_gone", "Indexed files that have been deleted", |source| source.totals.files_gone as f64);
    by_source("files_failed", "Files that could not be read", |source| source.totals.files_failed as f64);
    by_source("log_bytes", "Uncompressed size of the indexed files", |source| source.totals.log_bytes as f64);
    by_source("last_file_timestamp_seconds", "When the newest file was written", |source| {
        source
            .discovery
            .last_file_at
            .or(source.totals.last_published)
            .map_or(0.0, |time| time.seconds() as f64)
    });
    let mut by_list = |name, help, value: fn(&Listed) -> f64| {
        page.family(name, help, "list", status.lists.iter().map(|list| (list.name.as_str(), value(list))));
    };
    by_list("list_entries", "Entries of a stored list", |list| list.entries as f64);
    by_list("list_updated_timestamp_seconds", "When a file was last added to it", |list| {
        list.updated_at.seconds() as f64
    });
    let mut by_rule = |name, help, value: fn(&ScheduleStatus) -> u64| {
        page.family(
            name,
            help,
            "rule",
            status.scheduled_rules.iter().map(|it| (it.rule.as_str(), value(it) as f64)),
        );
    };
    by_rule("scheduled_behind_seconds", "How long a rule's next period is overdue", |it| it.behind_seconds);
    by_rule("scheduled_not_judged", "Periods whose search failed or was partial", |it| it.not_judged);
    page.family(
        "first_seen_behind_seconds",
        "How long a rule's matches have waited to be judged, if they are held up",
        "rule",
        status.first_seen_rules.iter().map(|it| (it.rule.as_str(), it.behind_seconds as f64)),
    );
    let destinations = || status.alerting.iter().flat_map(|alerting| &alerting.destinations);
    page.family(
        "delivery_backlog",
        "Alerts not yet delivered",
        "destination",
        destinations().map(|destination| (destination.name.as_str(), destination.backlog as f64)),
    );
    page.family(
        "delivery_unreadable",
        "Alerts that cannot be read, for which only stand-ins were sent",
        "destination",
        destinations().map(|destination| (destination.name.as_str(), destination.unreadable as f64)),
    );
    page.family(
        "delivery_failing",
        "1 if the last attempt failed",
        "destination",
        destinations()
            .map(|destination| (destination.name.as_str(), destination.last_error.is_some().into())),
    );
    if let Some(AlertsStatus { counting, .. }) = &status.alerting {
        page.one("counting_backlog", "Matches recorded but not yet counted", counting.backlog as f64);
        page.one("counting_lag_seconds", "Age of the oldest of them", counting.lag_seconds);
        page.one("counting_loss", "1 for a week after damage", counting.last_loss.is_some().into());
        for (name, help, by_rule) in [
            ("counting_held_seconds", "How long a verdict has waited for files", &counting.held_seconds),
            ("counting_not_judged", "Verdicts not given for lack of matches", &counting.not_judged),
        ] {
            page.family(name, help, "rule", by_rule.iter().map(|(rule, it)| (rule.as_str(), *it as f64)));
        }
    }
    page.one("nodes", "Nodes in the cluster", status.nodes.len() as f64);
    page.one("segments", "Live segments", status.segments as f64);
    page.one("segments_damaged", "Segments that have yet to be rebuilt", status.segments_damaged as f64);
    if let Some(time) = status.backed_up_at {
        page.one("backup_timestamp_seconds", "When the last whole backup was taken", time.seconds() as f64);
    }
    page.one("routers", "Routers over the segments", status.routers as f64);
    page.one("index_bytes", "Size of the live segments and routers", status.index_bytes as f64);
    page.one(
        "merge_debt_segments",
        "Segments that are due for merging or routing",
        status.merge_debt.segments as f64,
    );
    page.one(
        "merge_debt_bytes",
        "Size of the segments that are due for merging",
        status.merge_debt.index_bytes as f64,
    );
}

fn own(page: &mut Page, node: &Node) {
    let (indexed, search) = (node.indexer.totals(), node.searcher.metrics());
    let (queries, spent) = (search.queries, search.queries.spent);
    let outcomes = [
        ("complete", queries.complete),
        ("partial", queries.partial),
        ("failed", queries.failed),
        ("cancelled", queries.cancelled),
        ("refused", queries.refused),
    ];
    page.family(
        "node_queries_total",
        "Queries coordinated",
        "outcome",
        outcomes.map(|(outcome, count)| (outcome, count as f64)),
    );
    page.one("node_query_seconds_total", "Time spent answering queries", spent.elapsed_seconds);
    for (name, help, value) in [
        ("node_leader", "1 if this node leads the catalog", node.catalog.is_leader().into()),
        ("node_indexed_files_total", "Files indexed", indexed.files),
        ("node_indexed_bytes_total", "Uncompressed bytes indexed", indexed.log_bytes),
        ("node_alerts_total", "Alerts recorded", indexed.alerts),
        (
            "node_unknown_notifications_total",
            "Posted messages of no known shape",
            indexed.unknown_notifications,
        ),
        ("node_queries_running", "Queries running", search.queries_running as u64),
        ("node_queries_waiting", "Queries waiting their turn", search.queries_waiting as u64),
        (
            "node_query_memory_bytes",
            "Memory held for queries' buffers and tables",
            search.memory_held_bytes as u64,
        ),
        ("node_query_store_requests_total", "Store requests made for queries", spent.store_requests),
        ("node_query_index_bytes_total", "Index bytes read for queries", spent.index_bytes),
        ("node_query_raw_bytes_total", "Log file bytes read for queries", spent.raw_bytes),
        (
            "node_query_cold_bytes_total",
            "Bytes read for queries from storage classes that charge for them",
            spent.cold_bytes,
        ),
        ("node_query_hedges_total", "Slices sent again because they were slow", spent.hedges),
        ("node_query_retries_total", "Slices sent again because a worker was lost", spent.retries),
        (
            "node_filter_memory_bytes",
            "Memory held for filters of fresh segments",
            search.filters.memory_bytes,
        ),
        (
            "node_filter_probes_saved_total",
            "Segments that those filters ruled out",
            search.filters.probes_saved,
        ),
        (
            "node_filter_store_requests_total",
            "Store requests made for filters",
            search.filters.store_requests,
        ),
        ("node_filter_read_bytes_total", "Index bytes read for filters", search.filters.read_bytes),
        ("node_workers_busy", "Worker processes at work", search.workers_busy as u64),
        ("node_workers_started_total", "Worker processes started", search.workers_started),
        ("node_worker_crashes_total", "Worker processes that died at work", search.worker_crashes),
    ] {
        page.one(name, help, value as f64);
    }
}

#[derive(Default)]
struct Page(String);

impl Page {
    fn one(&mut self, name: &str, help: &str, value: f64) {
        self.describe(name, help);
        let _ = writeln!(self.0, "spoor_{name} {value}");
    }

    fn family<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        series: impl IntoIterator<Item = (&'a str, f64)>,
    ) {
        self.describe(name, help);
        for (which, value) in series {
            let value = if value == f64::INFINITY { "+Inf".to_owned() } else { value.to_string() };
            let which = which.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
            let _ = writeln!(self.0, "spoor_{name}{{{label}=\"{which}\"}} {value}");
        }
    }

    fn describe(&mut self, name: &str, help: &str) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let _ = writeln!(self.0, "# HELP spoor_{name} {help}\n# TYPE spoor_{name} {kind}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_stays_text() {
        let mut page = Page::default();
        page.family("held", "Held", "rule", [("few \"a\" of CORP\\admin\n", 1.0)]);
        assert_eq!(page.0.lines().last(), Some(r#"spoor_held{rule="few \"a\" of CORP\\admin\n"} 1"#));
    }
}
