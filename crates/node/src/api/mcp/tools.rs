//! What each tool does.

use futures::{StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use spoor_model::RuleInfo;
use spoor_query::Pipeline;
use spoor_search::{Event, Events, GapCode, SearchRequest, Summary, SweepRequest};

use super::arguments::{Alerts, Fields, Hunt, Lists, Moment, Rules, Sources, Sweep, time_of};
use super::fields::FieldTally;
use super::sized::SizedAnswer;
use crate::access::Caller;
use crate::api::alerts::{AlertParams, matching, shown_to, warning_on_rule};
use crate::api::{self, Reply};
use crate::error::ApiError;
use crate::names::fits;
use crate::searches;
use crate::state::Node;

const USUAL_LIMIT: u64 = 20;
const LIMIT_MAX: u64 = 500;
const SAMPLED_LINES: u64 = 200;
/// What `fields` may scan beside the index's summaries. Beyond it, a sample must do.
const SCAN_BYTES_FOR_FIELDS: u64 = 256 << 20;

/// None if there is no such tool.
pub(super) async fn call(node: &Node, caller: &Caller, tool: &str, arguments: Value) -> Option<Reply<Value>> {
    let answer = async {
        let answer = match tool {
            "hunt" => hunt(node, caller, read(arguments)?).await,
            "sweep" => sweep(node, caller, read(arguments)?).await,
            "fields" => fields(node, caller, read(arguments)?).await,
            "alerts" => alerts(node, caller, read(arguments)?).await,
            "rules" => rules(node, caller, read(arguments)?).await,
            "lists" => lists(node, caller, read(arguments)?).await,
            "sources" => sources(node, caller, read(arguments)?).await,
            _ => return Ok(None),
        };
        answer.map(|it| Some(it.finish()))
    };
    answer.await.transpose()
}

fn read<T: DeserializeOwned>(arguments: Value) -> Reply<T> {
    serde_json::from_value(arguments).map_err(ApiError::invalid)
}

fn checked_limit(limit: Option<u64>) -> Reply<u64> {
    let limit = Some(limit.unwrap_or(USUAL_LIMIT)).filter(|limit| (1..=LIMIT_MAX).contains(limit));
    limit.ok_or_else(|| ApiError::invalid(format!("`limit` is 1 to {LIMIT_MAX}")))
}

/// An empty list would search nothing, and look like an all-clear.
fn not_empty<T>(name: &str, list: Option<Vec<T>>) -> Reply<Option<Vec<T>>> {
    match list {
        Some(list) if list.is_empty() => Err(ApiError::invalid(format!("`{name}` is empty"))),
        list => Ok(list),
    }
}

async fn until_summary(mut events: Events, mut take: impl FnMut(Event)) -> Reply<Summary> {
    while let Some(event) = events.next().await {
        match event {
            Event::Summary(summary) => return Ok(summary),
            Event::Error { error } => return Err(ApiError::unavailable(error)),
            other => take(other),
        }
    }
    Err(ApiError::unavailable("the search was cut short"))
}

async fn hunt(node: &Node, caller: &Caller, hunt: Hunt) -> Reply<SizedAnswer> {
    let mut request = SearchRequest {
        query: hunt.query,
        is_from_relative: hunt.from.as_ref().is_some_and(Moment::is_relative),
        from: time_of(hunt.from, node.clock.now().timestamp())?,
        to: time_of(hunt.to, node.clock.now().timestamp())?,
        sources: not_empty("sources", hunt.sources)?,
        limit: Some(checked_limit(hunt.limit)?),
        cursor: hunt.cursor,
        ..SearchRequest::default()
    };
    let has_pages = !gives_table(node, caller, &request, Pipeline::sums_up).await?;
    loop {
        let (mut answer, mut shown) = (SizedAnswer::with_lists(&["results"]), 0);
        let take = |event| match event {
            Event::Line(line) => shown += u64::from(answer.add("results", json!(line))),
            Event::Row { values } => shown += u64::from(answer.add("results", values.into())),
            _ => {}
        };
        let summary = until_summary(searches::search(node, caller, request.clone()).await?, take).await?;
        if !(answer.is_full() && has_pages && shown > 0) {
            answer.conclude(summary);
            return Ok(answer);
        }
        // Only a search that ends at the last line which fits gives the cursor for the next.
        request.limit = Some(shown);
    }
}

/// False for a query that cannot be read, which the search refuses once it has its audit record.
async fn gives_table(
    node: &Node,
    caller: &Caller,
    request: &SearchRequest,
    is_table: fn(&Pipeline) -> bool,
) -> Reply<bool> {
    let request = SearchRequest { principal: caller.name.clone(), ..request.clone() };
    Ok(node.searcher.read_query(&request, spoor_query::parse).await?.is_ok_and(|it| is_table(&it.pipeline)))
}

async fn sweep(node: &Node, caller: &Caller, sweep: Sweep) -> Reply<SizedAnswer> {
    let request = SweepRequest {
        indicators: not_empty("indicators", Some(sweep.indicators))?.unwrap_or_default(),
        from: time_of(sweep.from, node.clock.now().timestamp())?,
        to: time_of(sweep.to, node.clock.now().timestamp())?,
        sources: not_empty("sources", sweep.sources)?,
        ..SweepRequest::default()
    };
    let mut answer = SizedAnswer::with_lists(&["seen", "not_searched"]);
    let (mut seen, mut not_seen, mut not_searched) = (0, 0, Vec::new());
    let take = |event| match event {
        Event::Indicator(report) if report.count == 0 => not_seen += 1,
        Event::Indicator(report) => {
            seen += 1;
            answer.add("seen", json!(report));
        }
        Event::Rejected(item) => not_searched.push(json!({ "indicator": item.text, "reason": item.reason })),
        Event::Skipped { indicator, reason, .. } => {
            not_searched.push(json!({ "indicator": indicator, "reason": reason }))
        }
        _ => {}
    };
    let summary = until_summary(searches::sweep(node, caller, request).await?, take).await?;
    answer.set("totals", json!({ "seen": seen, "not_seen": not_seen, "not_searched": not_searched.len() }));
    if !not_searched.is_empty() {
        answer.partial("Nothing is known of the indicators in `not_searched`.");
    }
    not_searched.into_iter().for_each(|entry| _ = answer.add("not_searched", entry));
    answer.conclude(summary);
    Ok(answer)
}

/// Those of all the sample's sources. None if that would be a large scan, or fails.
async fn summarised_fields(
    node: &Node,
    caller: &Caller,
    sample: SearchRequest,
    tally: &FieldTally,
) -> Option<SizedAnswer> {
    let max_scan_bytes = Some(SCAN_BYTES_FOR_FIELDS.min(node.searcher.scan_limit()));
    let request = SearchRequest { query: "* | fieldsummary".into(), limit: None, max_scan_bytes, ..sample };
    let mut answer = SizedAnswer::with_lists(&["fields"]);
    let take = |event| {
        if let Event::Row { values } = event {
            answer.add("fields", tally.describe(values));
        }
    };
    let summary = until_summary(searches::search(node, caller, request).await.ok()?, take).await.ok()?;
    if summary.uncovered.iter().any(|gap| gap.code == GapCode::ScanLimit) {
        return None;
    }
    answer.conclude(summary);
    Some(answer)
}

async fn fields(node: &Node, caller: &Caller, Fields { source, filter }: Fields) -> Reply<SizedAnswer> {
    let is_of_all = filter.as_deref().is_none_or(|it| it.trim() == "*");
    let (query, sources) = (filter.unwrap_or_else(|| "*".into()), Some(vec![source]));
    let request = SearchRequest {
        query,
        sources,
        limit: Some(SAMPLED_LINES),
        fields: true,
        ..SearchRequest::default()
    };
    if gives_table(node, caller, &request, |it| !it.columns().is_empty()).await? {
        return Err(ApiError::invalid("`filter` must give lines, and not a table"));
    }
    let (mut tally, mut are_all_read) = (FieldTally::default(), true);
    let take = |event| {
        if let Event::Line(line) = event {
            are_all_read &= !line.fields_cut;
            tally.add(line.fields.unwrap_or_default());
        }
    };
    let mut summary = until_summary(searches::search(node, caller, request.clone()).await?, take).await?;
    if is_of_all && let Some(answer) = summarised_fields(node, caller, request, &tally).await {
        return Ok(answer);
    }
    let mut answer = SizedAnswer::with_lists(&["fields"]);
    answer.set("lines_read", summary.lines.into());
    tally.commonest_first().for_each(|field| _ = answer.add("fields", field));
    if summary.cursor.take().is_some() || !are_all_read {
        answer.cut("This is a sample of the newest lines. Others may have other fields; give a `filter` to see them.");
    }
    answer.conclude(summary);
    Ok(answer)
}

async fn alerts(node: &Node, caller: &Caller, asked: Alerts) -> Reply<SizedAnswer> {
    let Alerts { rule, source, min_level, status, since, limit, cursor } = asked;
    let (limit, since) = (checked_limit(limit)?, time_of(since, node.clock.now().timestamp())?);
    let params = json!({
        "rule": rule, "source": source, "min_level": min_level, "status": status,
        "since": since, "cursor": cursor, "newest_first": true,
    });
    let params: AlertParams = read(params)?;
    node.audit.note(caller, "alerts", params.as_audited())?;
    let mut alerts = matching(node, caller, params).await?;
    let (mut answer, mut shown, mut last) = (SizedAnswer::with_lists(&["alerts"]), 0, Value::Null);
    while let Some(alert) = alerts.try_next().await? {
        let mut alert = json!(shown_to(node, caller, alert));
        let cursor = alert.as_object_mut().and_then(|members| members.shift_remove("cursor"));
        if shown == limit || !answer.add("alerts", alert) {
            answer.cut("There are older alerts. Ask again with `cursor` for them.");
            answer.set("cursor", last);
            break;
        }
        (shown, last) = (shown + 1, cursor.unwrap_or_default());
    }
    if let Some(rule) = rule.filter(|_| shown == 0)
        && let Some(warning) = warning_on_rule(node, caller, &rule).await
    {
        answer.note(format!("Warning: {warning}."));
    }
    Ok(answer)
}

async fn rules(node: &Node, caller: &Caller, Rules { text }: Rules) -> Reply<SizedAnswer> {
    let (text, mut answer) = (text.unwrap_or_default().to_lowercase(), SizedAnswer::with_lists(&["rules"]));
    let visible = api::rules::visible(node, caller).await?;
    let set = node.alerts.rules().for_snapshot(&node.catalog.latest(caller)).await?;
    for rule in visible {
        let RuleInfo { id, title, level, tags, .. } = &*rule.info;
        if [id, title].into_iter().chain(tags).any(|it| it.to_lowercase().contains(&text)) {
            // Or its silence would pass for an all-clear.
            let alerts = set.get(id).is_some_and(|it| set.alerts_by_itself(it));
            let can_fire = alerts && rule.enabled && rule.error.is_none() && !rule.fed_by.is_empty();
            answer.add("rules", json!({ "id": id, "title": title, "level": level, "can_fire": can_fire }));
        }
    }
    Ok(answer)
}

async fn lists(node: &Node, caller: &Caller, Lists {}: Lists) -> Reply<SizedAnswer> {
    let (snapshot, mut answer) = (node.catalog.confirmed(caller).await?, SizedAnswer::with_lists(&["lists"]));
    for list in api::lists::describe_all(node, &snapshot, caller)? {
        answer.add("lists", json!(list));
    }
    Ok(answer)
}

async fn sources(node: &Node, caller: &Caller, Sources { name }: Sources) -> Reply<SizedAnswer> {
    let (snapshot, mut answer) =
        (node.catalog.confirmed(caller).await?, SizedAnswer::with_lists(&["sources"]));
    for state in caller.default_sources(&snapshot) {
        if name.as_ref().is_none_or(|pattern| fits(pattern, &state.source.name)) {
            let (name, totals) = (&state.source.name, &state.totals);
            answer
                .add("sources", json!({ "name": name, "lines": totals.records, "bytes": totals.log_bytes }));
        }
    }
    Ok(answer)
}
