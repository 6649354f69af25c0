//! What a scheduled rule would find, and what it costs.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use futures::channel::mpsc;
use futures::{SinkExt, StreamExt, stream};
use serde::{Deserialize, Serialize};
use spoor_alerts::SearchedSources;
use spoor_catalog::Snapshot;
use spoor_model::{TimeRange, Timestamp};
use spoor_rules::{Rule, Schedule};
use spoor_search::{Event, Events, Explanation, GapReason, SearchError, SearchRequest, Status, Summary};

use super::body::Queued;
use super::{Reply, Shared};
use crate::access::Caller;
use crate::error::ApiError;
use crate::rule_trial::load_drafts_to_try;
use crate::searches::on_behalf_of;
use crate::state::Node;
use crate::{periods, rule_scope};

/// Each is a search.
const PERIODS_MAX: usize = 300;
pub(super) const OVER_SCAN_LIMIT: &str = "together, the searches of this backtest would pass the scan limit. \
    Narrow it, or raise the limit with `--max-scan` or `max_scan_bytes`";

/// Of those that the rule searches, the ones that were asked for. To a caller, one that it may not read is missing.
pub(super) fn sources_of(rule: &Rule, snapshot: &Snapshot, asked: Option<&[String]>) -> Reply<Vec<String>> {
    let SearchedSources { names, missing, .. } = SearchedSources::of(rule, snapshot);
    let unsearched = |name| format!("the rule searches no source named `{name}`");
    let problem = match asked {
        Some(asked) => asked.iter().find(|name| !names.contains(name)).map(unsearched),
        None => missing,
    };
    problem.map_or(Ok(asked.map_or(names, <[_]>::to_vec)), |it| Err(ApiError::invalid(it)))
}

/// The rows of each period that ends within the request's times, newest first. With no start, those of the last.
pub(super) fn backtest(node: Arc<Node>, schedule: Schedule, request: SearchRequest) -> Events {
    let (mut out, events) = mpsc::channel(1);
    let judging = stream::once(async move {
        let last = judge_periods(&node, &schedule, request, &mut out).await;
        let _ = out.send(last.map_or_else(|error| Event::Error { error }, Event::Summary)).await;
    });
    // Polled with the response, so that it ends when the client leaves.
    stream::select(events, judging.filter_map(async |()| None)).boxed()
}

async fn judge_periods(
    node: &Node,
    schedule: &Schedule,
    mut request: SearchRequest,
    out: &mut mpsc::Sender<Event>,
) -> Result<Summary, String> {
    let newest = schedule.end_by(node.alerts.shared_time().min(request.to.unwrap_or(Timestamp::MAX)));
    let oldest = request.from.map_or(newest, |from| schedule.end_after(from));
    if oldest > newest {
        return Err(format!("no period ends within these times; the last before them ended at {newest}"));
    }
    let _pin = node.catalog.pin_for(&mut request).await.map_err(|error| error.to_string())?;
    let mut unspent = request.max_scan_bytes.unwrap_or(node.searcher.scan_limit());
    let (mut total, mut end, mut searched) = (Summary::of_nothing(), newest, 0);
    let left_out = |end| {
        let time = TimeRange { from: schedule.search(oldest).1.from, to: end };
        request.sources.iter().flatten().map(move |source| GapReason::LIMIT.over(source, time))
    };
    'periods: while end >= oldest {
        if searched == PERIODS_MAX {
            total.uncovered.extend(left_out(end));
            total.hints.push(format!(
                "A backtest takes {PERIODS_MAX} periods. For the earlier ones, end it at {end}."
            ));
            break;
        }
        let ((query, time), mut found) = (schedule.search(end), Vec::new());
        let (from, to, max_scan_bytes) = (Some(time.from), Some(time.to), Some(unspent));
        let of_period = SearchRequest { query, from, to, max_scan_bytes, ..request.clone() };
        let outcome = periods::search(&node.searcher, of_period, |it| found.push(it)).await;
        let (answer, summary) = outcome.map_err(|error| match error {
            SearchError::OverLimit(_) if searched > 0 => OVER_SCAN_LIMIT.to_owned(),
            error => error.to_string(),
        })?;
        (searched, unspent) = (searched + 1, unspent.saturating_sub(summary.stats.limited_bytes));
        total.stats += summary.stats;
        let excess = answer.excess().map(|it| format!("At {end}: {it}."));
        for warning in summary.warnings.into_iter().chain(excess) {
            total.warnings.extend((!total.warnings.contains(&warning)).then_some(warning));
        }
        // As in the rule's own run, a partial answer raises only the rows that missing lines cannot undo.
        found.retain(|_| summary.uncovered.is_empty() || !schedule.can_be_undone());
        total.uncovered.extend(summary.uncovered);
        for mut event in found {
            if Some(total.lines) == request.limit {
                total.uncovered.extend(left_out(end));
                break 'periods;
            }
            if let Event::Row { values } = &mut event {
                values.shift_insert(0, "@period".to_owned(), end.to_string().into());
            }
            total.lines += 1;
            let _ = out.send(event).await;
        }
        end = schedule.end_before(end);
    }
    total.hints.push(format!("Periods searched: {searched}. The newest ended at {newest}."));
    total.status = if total.uncovered.is_empty() { Status::Complete } else { Status::Partial };
    Ok(total)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Asked {
    /// A saved rule. With `text`, which of its rules.
    id: Option<String>,
    text: Option<String>,
}

#[derive(Serialize)]
pub(super) struct Explained {
    /// Of the search of a period that would end now.
    #[serde(flatten)]
    search: Explanation,
    daily: Daily,
}

/// With the subsearches. The most is reached if the index rules nothing out.
#[derive(Default, Serialize)]
struct Daily {
    periods: f64,
    least_dollars: f64,
    most_dollars: f64,
    most_log_bytes: u64,
}

pub(super) async fn explain(
    State(node): Shared,
    caller: Caller,
    Queued(Asked { id, text }, _upload): Queued<Asked>,
) -> Reply<Json<Explained>> {
    let snapshot = node.catalog.confirmed(&caller).await?;
    let saved = node.alerts.rules().as_written(&snapshot).await?;
    let rule = match (text, id) {
        (Some(text), id) => {
            let (book, saved) = (node.alerts.rules().clone(), rule_scope::under_drafts(saved, &caller));
            let load = move || load_drafts_to_try(&text, &saved, &book);
            let mut drafts =
                node.searcher.work_on_rules(&caller.name, load).await?.map_err(ApiError::invalid)?;
            drafts.retain(|rule| id.as_ref().map_or(rule.schedule().is_some(), |id| rule.info().id == *id));
            let only = <[Rule; 1]>::try_from(drafts).map(|[rule]| rule);
            only.map_err(|_| {
                ApiError::invalid("the text must hold one scheduled rule, or the one that `id` names")
            })?
        }
        (None, Some(id)) => {
            rule_scope::visible(&saved, &caller, &id).ok_or_else(|| ApiError::no_such("rule", &id))?.clone()
        }
        (None, None) => return Err(ApiError::invalid("give a rule's `id` or its `text`")),
    };
    let unscheduled = "the rule has no `schedule`, so it runs as files are indexed and searches nothing";
    let schedule = rule.schedule().ok_or_else(|| ApiError::invalid(unscheduled))?;
    let (end, sources) = (node.alerts.shared_time(), Some(sources_of(&rule, &snapshot, None)?));
    let (end, periods) = (Timestamp::from_seconds(end.seconds()), 86_400.0 / schedule.every.as_secs_f64());
    let (from, to) = (Some(schedule.search(end).1.from), Some(end));
    let request = on_behalf_of(&caller, SearchRequest { from, to, sources, ..SearchRequest::default() })?;
    let (mut outermost, mut daily) = (None, Daily { periods, ..Daily::default() });
    for query in schedule.queries(end) {
        let search = node.searcher.explain(SearchRequest { query, ..request.clone() }).await?;
        daily.least_dollars += periods * search.least_dollars();
        daily.most_dollars += periods * search.least_dollars().max(search.cost.dollars);
        daily.most_log_bytes += (periods * search.cost.log_bytes as f64) as u64;
        outermost.get_or_insert(search);
    }
    let search = Explanation { hints: rule.hints(), ..outermost.expect("a rule has a query") };
    Ok(Json(Explained { search, daily }))
}
