//! A rule run over the past, as indexed searches.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::bail;
use axum::extract::State;
use futures::channel::mpsc;
use futures::{SinkExt, StreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use spoor_alerts::RuleBook;
use spoor_catalog::Snapshot;
use spoor_model::{Source, SourceId, TimeRange, Timestamp};
use spoor_query::Expr;
use spoor_rules::{CountingBacktest, Rule, RuleKind, RuleSet, Schedule, SearchedRow};
use spoor_search::{Cost, Event, GapReason, Reservation, SearchError, SearchRequest, Status, Summary};

use super::body::{Params, Queued};
use super::scheduled::OVER_SCAN_LIMIT;
use super::search::Paging;
use super::{Reply, Shared, first_seen, scheduled};
use crate::access::Caller;
use crate::error::ApiError;
use crate::finish::{Asked, Finisher};
use crate::rule_scope;
use crate::rule_trial::{describe, load_drafts_to_try, with_drafts, within};
use crate::searches::on_behalf_of;
use crate::state::Node;

const DOUBTS_MAX: usize = 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Backtest {
    /// A saved rule. With `text`, which of its rules to run.
    id: Option<String>,
    text: Option<String>,
    from: Option<Timestamp>,
    to: Option<Timestamp>,
    #[serde(default, deserialize_with = "spoor_search::some_sources")]
    sources: Option<Vec<String>>,
    limit: Option<u64>,
    /// From the summary of the page before.
    cursor: Option<String>,
    max_scan_bytes: Option<u64>,
    /// Such as `| count by Computer`.
    pipeline: Option<String>,
    #[serde(default)]
    fields: bool,
}

pub(super) async fn backtest(
    State(node): Shared,
    caller: Caller,
    Params(paging): Params<Paging>,
    Queued(mut test, upload): Queued<Backtest>,
) -> Reply {
    node.catalog.expand_sources(&caller, &mut test.sources).await?;
    let snapshot = node.catalog.confirmed(&caller).await?;
    let saved = node.alerts.rules().for_snapshot(&snapshot).await?;
    let principal = caller.name.clone();
    let memory = node.searcher.reserve(&principal);
    let shared = node.clone();
    // In one turn, since only that bounds the memory of the drafts.
    let planning = node.searcher.work_on_rules(&principal, move || {
        drop(upload);
        let (rules, chosen) =
            choose(saved.clone(), &test, &caller, shared.alerts.rules()).map_err(ApiError::invalid)?;
        // Their filters go to the other nodes.
        let is_draft = |rule: &&Rule| saved.get(&rule.info().id).is_none_or(|it| it.text() != rule.text());
        if let Some(what) = rules.rules().iter().filter(is_draft).find_map(Rule::needs_sixth_format) {
            shared.catalog.require_sixth_format(what)?;
        }
        let rule = chosen
            .first()
            .ok_or_else(|| ApiError::no_such("rule", test.id.as_deref().unwrap_or_default()))?;
        let plan = Plan::new(&rules, &saved, &chosen, test.sources.clone(), &caller, &snapshot, memory);
        Reply::Ok((rule.info().id.clone(), plan, test, caller))
    });
    let (rule, plan, test, caller) = planning.await??;
    let details = json!({
        "rule": rule,
        "text": test.text,
        "from": test.from,
        "to": test.to,
        "sources": test.sources,
        "limit": test.limit,
        "pipeline": test.pipeline,
    });
    node.audit.begin(&caller, "backtest", details).stored().await?;
    let Plan { names, doubts, hints, searches, memory } = plan?;
    let request = SearchRequest {
        from: test.from,
        is_from_relative: paging.relative_from,
        to: test.to,
        sources: Some(names.clone()),
        max_scan_bytes: test.max_scan_bytes,
        ..Default::default()
    };
    let request = on_behalf_of(&caller, request)?;
    let finisher = Finisher::new(&node, &caller, Some(&names));
    let is_plain = matches!(searches, Searches::Plain(_));
    let events = match searches {
        Searches::Counting(_) if test.pipeline.is_some() || test.cursor.is_some() => {
            return Err(ApiError::invalid(
                "the backtest of a counting rule, or one with `first_seen`, takes no pipeline or cursor",
            ));
        }
        Searches::Periods(_) if test.pipeline.is_some() || test.cursor.is_some() => {
            return Err(ApiError::invalid("a scheduled rule's backtest takes no pipeline or cursor"));
        }
        Searches::Periods(schedule) => {
            scheduled::backtest(node.clone(), *schedule, SearchRequest { limit: test.limit, ..request })
        }
        Searches::Counting(counting) => {
            let (sender, events) = mpsc::channel(1);
            // Polled with the response, so that it ends when the client leaves.
            let counting =
                stream::once(count(node.clone(), caller.clone(), *counting, request, test.limit, sender));
            stream::select(events, counting.filter_map(async |()| None)).boxed()
        }
        Searches::Plain(filters) => {
            // Without its first bar, `count` would be a word to search for.
            let stages = test.pipeline.as_deref().unwrap_or_default().trim().trim_start_matches('|');
            let query = if stages.is_empty() { String::new() } else { format!("* | {stages}") };
            let request = SearchRequest {
                query,
                filters: Some(filters.into_iter().collect()),
                limit: test.limit,
                cursor: test.cursor,
                fields: test.fields,
                ..request
            };
            node.searcher.search(request).await?
        }
    };
    let events = events.map(move |mut event| {
        let _held_until_the_end = &memory;
        if let Event::Summary(summary) = &mut event {
            // Those of a search would speak of a query that the user did not write.
            summary.hints.retain(|_| !is_plain);
            summary.hints.extend_from_slice(&doubts);
            if summary.lines == 0 {
                summary.hints.extend_from_slice(&hints);
            }
        }
        event
    });
    Ok(super::body::events(finisher.finish(Asked::Matches, events.boxed())))
}

/// What to search for. Making it can take seconds.
struct Plan {
    /// Of the sources.
    names: Vec<String>,
    doubts: Vec<String>,
    /// For an answer with no line.
    hints: Vec<String>,
    searches: Searches,
    /// What the searches' filters take.
    memory: Reservation,
}

enum Searches {
    Counting(Box<CountingBacktest>),
    Periods(Box<Schedule>),
    Plain(Vec<(SourceId, Expr)>),
}

impl Plan {
    fn new(
        rules: &RuleSet,
        saved: &RuleSet,
        chosen: &[Rule],
        asked: Option<Vec<String>>,
        caller: &Caller,
        snapshot: &Snapshot,
        mut memory: Reservation,
    ) -> Reply<Self> {
        if let Some(schedule) = chosen[0].schedule() {
            let names = scheduled::sources_of(&chosen[0], snapshot, asked.as_deref())?;
            let searches = Searches::Periods(schedule.clone().into());
            return Ok(Self { names, doubts: Vec::new(), hints: chosen[0].hints(), searches, memory });
        }
        let sources: Vec<Source> = match asked {
            Some(names) => BTreeSet::from_iter(names)
                .iter()
                .map(|name| Ok(Source::clone(&caller.source_named(snapshot, name)?.source)))
                .collect::<Reply<_>>()?,
            // The audit log too, if a rule names it.
            None => {
                let is_read_by =
                    |rule, source: &Source| rules.bases_of(rule).iter().any(|base| base.reads_source(source));
                let is_read =
                    |it: &Source| caller.may_read(&it.name) && chosen.iter().any(|rule| is_read_by(rule, it));
                let read = snapshot.sources().filter(|state| is_read(&state.source));
                read.map(|state| Source::clone(&state.source)).collect()
            }
        };
        if sources.is_empty() {
            spoor_search::check_rights(snapshot, caller.sources.as_ref())?;
        }
        // A counting rule's backtest keeps the whole set, of which only the saved rules are in memory anyway.
        let is_kept_draft = |rule: &&Rule| {
            let is_saved = |it: &Rule| std::ptr::eq(it.text(), rule.text());
            (chosen[0].kind() == RuleKind::Counting || chosen[0].first_seen().is_some())
                && !saved.get(&rule.info().id).is_some_and(is_saved)
        };
        let mut bytes = rules.rules().iter().filter(is_kept_draft).map(Rule::bytes).sum();
        for (source, rule) in sources.iter().flat_map(|source| chosen.iter().map(move |rule| (source, rule)))
        {
            bytes += rules.backtest_bytes(rule, source);
            memory.hold(bytes).map_err(|_| {
                let advice = "with their filters, the rules need more memory than the node has left; \
                    backtest fewer rules or sources at once";
                SearchError::TooLarge(advice.into())
            })?;
        }
        let filter = |source: &Source| {
            let each = Vec::from_iter(chosen.iter().filter_map(|rule| rules.backtest_filter(rule, source)));
            (!each.is_empty()).then(|| (source.id, Expr::any(each)))
        };
        Ok(Self {
            names: sources.iter().map(|source| source.name.clone()).collect(),
            doubts: doubts(rules, chosen, &sources, snapshot)?,
            hints: chosen.iter().take(DOUBTS_MAX).flat_map(Rule::hints).collect(),
            searches: match CountingBacktest::new(rules, &chosen[0], &sources) {
                Some(counting) => Searches::Counting(Box::new(counting)),
                None => Searches::Plain(sources.iter().filter_map(filter).collect()),
            },
            memory,
        })
    }
}

/// The saved rules with the given text laid over them, and the rules to run. Those run even if disabled.
fn choose(
    saved: RuleSet,
    test: &Backtest,
    caller: &Caller,
    book: &spoor_alerts::RuleBook,
) -> anyhow::Result<(RuleSet, Vec<Rule>)> {
    let (rules, drafts) = match &test.text {
        Some(text) => {
            let saved = rule_scope::under_drafts(saved, caller);
            let drafts = load_drafts_to_try(text, &saved, book)?;
            (with_drafts(&saved, &drafts)?, drafts)
        }
        None => (saved, Vec::new()),
    };
    let chosen = match (&test.id, rules.outermost(&drafts)) {
        (Some(id), _) => Vec::from_iter(rule_scope::visible(&rules, caller, id)),
        (None, _) if drafts.is_empty() => bail!("give a rule's `id` or its `text`"),
        (None, outermost) if outermost.is_empty() => drafts.iter().collect(),
        (None, outermost) => outermost,
    };
    let alone = chosen.iter().find(|rule| rule.kind() == RuleKind::Counting || rule.searches());
    if let Some(rule) = alone.filter(|_| chosen.len() > 1) {
        let kind = match rule.kind() {
            RuleKind::Counting => "counting",
            RuleKind::Scheduled => "scheduled",
            _ => "`first_seen`",
        };
        let ids: Vec<_> = chosen.iter().map(|rule| rule.info().id.as_str()).collect();
        bail!("{kind} rules are backtested one at a time; give the `id` of one of {}", ids.join(", "));
    }
    chosen.iter().flat_map(|rule| rules.bases_of(rule)).try_for_each(Rule::check_lists)?;
    let is_any_disabled = chosen.iter().any(|rule| !rule.is_enabled());
    let chosen: Vec<_> = chosen.into_iter().map(Rule::switched_on).collect();
    Ok((if is_any_disabled { rules.overlaid(&chosen) } else { rules }, chosen))
}

/// Why finding nothing would prove nothing.
fn doubts(rules: &RuleSet, chosen: &[Rule], sources: &[Source], snapshot: &Snapshot) -> Reply<Vec<String>> {
    let held = sources.iter().map(|source| Ok((source, RuleBook::recognised(snapshot, source.id)?)));
    let held = held.collect::<Reply<Vec<_>>>()?;
    let bases = chosen.iter().flat_map(|rule| rules.bases_of(rule));
    let unfed = bases.filter(|rule| !held.iter().any(|(source, kinds)| rules.is_fed(rule, source, kinds)));
    let doubt = |rule: &Rule| {
        let why = if rule.is_enabled() {
            "No source searched is known to hold logs for"
        } else {
            "This counts the disabled rule"
        };
        format!("{why} `{}`, so nothing was tested against it.", rule.info().id)
    };
    Ok(unfed.take(DOUBTS_MAX).map(doubt).collect())
}

/// Sends a row for each alert that the counting rule would have raised, newest first, then a summary.
async fn count(
    node: Arc<Node>,
    caller: Caller,
    mut counting: CountingBacktest,
    request: SearchRequest,
    limit: Option<u64>,
    mut out: mpsc::Sender<Event>,
) {
    let (sources, principal) = (request.sources.clone().unwrap_or_default(), request.principal.clone());
    counting.limit_memory(within(node.searcher.reserve(&request.principal)));
    request.from.inspect(|&to| counting.not_searched(TimeRange { from: Timestamp::MIN, to }));
    request.to.inspect(|&from| counting.not_searched(TimeRange { from, to: Timestamp::MAX }));
    counting.searched_at(node.alerts.shared_time());
    let mut summary = match feed(&node, &mut counting, request.clone(), &mut out).await {
        Ok(summary) => summary,
        Err(error) => return drop(out.send(Event::Error { error }).await),
    };
    let snapshot = node.catalog.latest(&caller);
    summary.uncovered.iter().for_each(|gap| counting.not_searched(TimeRange { from: gap.from, to: gap.to }));
    let finishing = node.searcher.work_on_rules(&principal, move || (counting.finish(), counting));
    let (findings, counting) = match finishing.await {
        Ok((Ok(findings), counting)) => (findings, counting),
        Ok((Err(error), _)) => return drop(out.send(Event::Error { error: error.to_string() }).await),
        Err(error) => return drop(out.send(Event::Error { error: error.to_string() }).await),
    };
    let findings = match first_seen::without_known(&node, &counting, findings, request, &mut summary).await {
        Ok(findings) => findings,
        Err(error) => return drop(out.send(Event::Error { error }).await),
    };
    for finding in findings.into_iter().rev() {
        let source =
            snapshot.source(finding.alert.source).map(|state| state.source.name.clone()).unwrap_or_default();
        if Some(summary.lines) == limit {
            let (from, to) = (Timestamp::MIN, Timestamp(finding.alert.time.0.saturating_add(1)));
            let cut = |source: String| GapReason::LIMIT.over(&source, TimeRange { from, to });
            summary.uncovered.extend(sources.into_iter().map(cut));
            break;
        }
        let Value::Object(mut values) = describe(finding) else { continue };
        values.shift_insert(3, "source".to_owned(), source.into());
        summary.lines += 1;
        let _ = out.send(Event::Row { values }).await;
    }
    if let count @ 1.. = counting.not_judged() {
        summary.hints.push(format!("Windows not judged, being still open or not searched whole: {count}."));
    }
    summary.status = if summary.uncovered.is_empty() { Status::Complete } else { Status::Partial };
    let _ = out.send(Event::Summary(summary)).await;
}

async fn feed(
    node: &Node,
    counting: &mut CountingBacktest,
    mut request: SearchRequest,
    out: &mut mpsc::Sender<Event>,
) -> Result<Summary, String> {
    let mut total = Summary::of_nothing();
    // In a later snapshot, a log that has grown is another version, whose lines would count again.
    let _pin = node.catalog.pin_for(&mut request).await.map_err(|error| error.to_string())?;
    let scan_limit = request.max_scan_bytes.unwrap_or(node.searcher.scan_limit());
    let mut spent = 0;
    for index in 0..counting.searches().len() {
        let search = &counting.searches()[index];
        let request = SearchRequest {
            query: search.query(),
            filters: Some([(search.source, search.filter.clone())].into()),
            exact_fields: true,
            max_scan_bytes: Some(scan_limit.saturating_sub(spent)),
            ..request.clone()
        };
        let mut events = node.searcher.search(request).await.map_err(|error| match error {
            SearchError::OverLimit(_) if index > 0 => OVER_SCAN_LIMIT.to_owned(),
            error => error.to_string(),
        })?;
        loop {
            match events.next().await.ok_or("a search of the backtest was cut short")? {
                Event::Row { values } => {
                    let row: SearchedRow =
                        serde_json::from_value(values.into()).map_err(|error| error.to_string())?;
                    counting
                        .feed(index, row.line(), |path| row.value(path))
                        .map_err(|error| error.to_string())?;
                }
                Event::Summary(summary) => {
                    spent += summary.stats.limited_bytes;
                    total.stats += summary.stats;
                    total.uncovered.extend(summary.uncovered);
                    if !summary.warnings.iter().all(|warning| total.warnings.contains(warning)) {
                        total.files_to_reindex += summary.files_to_reindex;
                        total.warnings.extend(summary.warnings);
                    }
                    break;
                }
                // The remainder would tell a limited token what is withheld.
                Event::Scan(cost) => {
                    drop(out.send(Event::Scan(Cost { limit_bytes: scan_limit, ..cost })).await)
                }
                Event::Error { error } => return Err(error),
                progress => drop(out.send(progress).await),
            }
        }
    }
    Ok(total)
}
