//! The cluster's health, as far as the caller may see it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use spoor_alerts::{AlertsStatus, FirstSeenStatus, ScheduleStatus};
use spoor_backup::LastBackup;
use spoor_catalog::{Declined, SourceTotals};
use spoor_indexer::SourceStatus;
use spoor_model::Timestamp;
use spoor_upkeep::Debt;
use spoor_upkeep::router_policy::routers_in;
use tokio::time::timeout;

use super::body::Params;
use super::lists::{self, Listed};
use super::{Reply, Shared};
use crate::access::Caller;
use crate::error::ApiError;
use crate::state::Node;

/// Health is needed most when the store is away, so it does not wait long for it.
const PATIENCE: Duration = Duration::from_secs(3);
const READINESS_INTERVAL: Duration = Duration::from_secs(5);
const UNREADY_AFTER_FAILURES: u32 = 3;

#[derive(Serialize)]
pub(super) struct Status {
    #[serde(flatten)]
    lag: spoor_indexer::Lag,
    files_pending: u64,
    files_indexed: u64,
    files_failed: u64,
    files_to_reindex: u64,
    /// Those of them that only an upgrade's last pass reads.
    files_in_last_pass: u64,
    /// Left out unless files are due and have been counted.
    #[serde(skip_serializing_if = "Option::is_none")]
    reindexing: Option<spoor_catalog::ReindexingProgress>,
    bytes_pending: u64,
    /// How long the backlog would take at the recent pace.
    estimated_seconds: Option<f64>,
    /// False if the catalog or the queue did not answer, so the figures are the last that this node heard.
    current: bool,
    records: u64,
    log_bytes: u64,
    pub segments: usize,
    /// Missing or unreadable, and being rebuilt from the log files.
    pub segments_damaged: usize,
    pub routers: usize,
    router_bytes: u64,
    /// Of segments and routers.
    pub index_bytes: u64,
    pub merge_debt: Debt,
    /// The one in force. It rises once every node knows a later one.
    format: u16,
    pub nodes: Vec<NodeStatus>,
    /// Those that stopped answering in the last hour without having left: hung, killed or cut off.
    silent_nodes: Vec<SilentNode>,
    /// What has kept failing on a node in the last minutes. Causes name sources, so a limited token gets none.
    declined_duties: Vec<Declined>,
    pub sources: Vec<SourceHealth>,
    /// Left out for a token that is limited to some sources, since it counts the alerts of all.
    #[serde(flatten)]
    pub alerting: Option<AlertsStatus>,
    #[serde(skip_serializing_if = "Option::is_none")]
    alerting_error: Option<String>,
    /// Saved rules that cannot run. Left out if not known, and for a limited token.
    #[serde(skip_serializing_if = "Option::is_none")]
    rules_broken: Option<usize>,
    /// Those that are far behind, or have periods that are not judged.
    pub scheduled_rules: Vec<ScheduleStatus>,
    /// Those that wait, or are far behind.
    pub first_seen_rules: Vec<FirstSeenStatus>,
    pub lists: Vec<Listed>,
    /// When the last whole backup was taken.
    pub backed_up_at: Option<Timestamp>,
    /// `spoor restore` is still copying, or was interrupted.
    restoring: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    trial: Option<&'static str>,
    /// Posted to this node since it started.
    unknown_notifications: u64,
}

#[derive(Serialize)]
pub(super) struct NodeStatus {
    address: String,
    cores: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    zone: Option<String>,
    leader: bool,
    /// Left out while there is no leader.
    #[serde(flatten)]
    release: Option<spoor_catalog::Release>,
}

#[derive(Serialize)]
struct SilentNode {
    address: String,
    silent_seconds: f64,
}

#[derive(Serialize)]
pub(super) struct SourceHealth {
    pub name: String,
    url: String,
    pub files_to_reindex: u64,
    /// About records whose time is guessed or that have no fields, and about lines that answers lack for now.
    warnings: Vec<String>,
    #[serde(flatten)]
    pub totals: SourceTotals,
    #[serde(flatten)]
    pub discovery: SourceStatus,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StatusParams {
    #[serde(default)]
    wait: bool,
}

pub(super) async fn status(
    State(node): Shared,
    caller: Caller,
    Params(params): Params<StatusParams>,
) -> Reply<Json<Status>> {
    if params.wait {
        let settled =
            node.draining.run_until_cancelled(node.indexer.settle_within(caller.sources.as_ref())).await;
        settled.ok_or_else(|| ApiError::unavailable("the node is stopping"))??;
    }
    Ok(Json(gather(&node, &caller).await))
}

pub(super) async fn ready(State(node): Shared) -> Reply<&'static str> {
    if node.draining.is_cancelled() {
        return Err(ApiError::unavailable("the node is stopping"));
    }
    if node.searcher.has_slow_link() {
        return Err(ApiError::unavailable("the node's link is far slower than those of the others"));
    }
    if node.audit.is_stuck() {
        return Err(ApiError::unavailable("the audit log cannot be written"));
    }
    answers_soon(&node)
        .await
        .then_some(())
        .ok_or_else(|| ApiError::unavailable("the catalog does not answer"))?;
    Ok("ok\n")
}

/// Ends once the catalog has not answered several times in a row, so not for a hitch.
pub(super) async fn until_unready(node: Arc<Node>) -> ApiError {
    let mut failures = 0;
    while failures < UNREADY_AFTER_FAILURES {
        tokio::time::sleep(READINESS_INTERVAL).await;
        failures = if answers_soon(&node).await { 0 } else { failures + 1 };
    }
    ApiError::unavailable("the catalog does not answer")
}

async fn answers_soon(node: &Node) -> bool {
    timeout(PATIENCE, node.catalog.answers()).await == Ok(true)
}

pub(super) async fn gather(node: &Node, caller: &Caller) -> Status {
    // In this order, a file that has left the queue is already in the snapshot.
    let mut backlog = node.indexer.status().await;
    // A task of its own, so that a long first load of the rules is not begun anew by each call.
    let (book, latest) = (node.alerts.rules().clone(), node.catalog.latest(caller));
    let broken = tokio::spawn(async move { book.broken(&latest).await.ok() });
    let (broken, first_seen, schedules, confirmed, alerting, silent, releases) = tokio::join!(
        async { timeout(PATIENCE, broken).await.ok()?.ok()? },
        timeout(PATIENCE, node.alerts.first_seen_delays(|source| caller.may_read(source))),
        async { timeout(PATIENCE, node.alerts.schedules(|source| caller.may_read(source))).await.ok()?.ok() },
        async { timeout(PATIENCE, node.catalog.confirmed(caller)).await.ok()?.ok() },
        timeout(PATIENCE, node.alerts.status()),
        node.catalog.silent_nodes(),
        node.catalog.releases()
    );
    let alerting = alerting.map_or(Err("the store does not answer".to_owned()), |status| {
        status.map_err(|error| error.to_string())
    });
    let current = backlog.current && confirmed.is_some();
    let snapshot = confirmed.unwrap_or_else(|| node.catalog.latest(caller));

    let visible: BTreeMap<_, _> =
        caller.default_sources(&snapshot).map(|state| (state.source.id, state)).collect();
    // Confirming may have brought sources that were added later than those, and so have higher IDs.
    let newest = backlog.sources.iter().map(|discovery| discovery.source).max();
    backlog.sources.extend(node.indexer.sources().into_iter().filter(|it| Some(it.source) > newest));
    backlog.sources.retain(|discovery| visible.contains_key(&discovery.source));
    let damaged = Vec::from_iter(snapshot.segments().filter(|segment| segment.damaged.is_some()));
    let health = |discovery: &SourceStatus| {
        let state = visible[&discovery.source];
        let mut warnings = crate::guesses::warnings(state);
        let name = &state.source.name;
        if damaged.iter().rev().any(|segment| segment.meta.sources.binary_search(&state.source.id).is_ok()) {
            warnings.push(format!(
                "Part of the index of {name} is missing or damaged. Answers that need it are partial until it has been \
                 rebuilt from the log files. If those are gone, dismiss them."
            ));
        }
        if !state.unrestored(snapshot.seq()).is_empty() {
            warnings.push(format!("Lines of {name} that had expired are being indexed again."));
        }
        if let Some(old) = state.passed_over() {
            let pass = match state.source.settings.skip_last_pass {
                true => format!("`spoor source set {name} --skip-last-pass=false` has them read again"),
                false => "The upgrade's last pass will read them again".into(),
            };
            warnings.push(format!(
                "Lines of {name} before {} may still be read as 0.4.0 read them. {pass}.",
                old.to
            ));
        }
        let mut discovery = discovery.clone();
        // What a source leaves out may be the files of another.
        let settings = &state.source.settings;
        if caller.sources.is_some() && !(settings.include.is_empty() && settings.exclude.is_empty()) {
            (discovery.files_skipped, discovery.skipped_names) = (0, Vec::new());
        }
        SourceHealth {
            name: state.source.name.clone(),
            url: state.source.url.clone(),
            files_to_reindex: state.files_to_reindex(),
            warnings,
            totals: state.totals,
            discovery,
        }
    };
    let total = |of: fn(&SourceTotals) -> u64| visible.values().map(|state| of(&state.totals)).sum();
    // Segments are shared between sources, so their sizes tell of those that a limited token may not see.
    let sees_index = caller.sources.is_none();
    let segments = || {
        let is_visible = |id| sees_index && visible.contains_key(id);
        snapshot.segments().filter(move |segment| segment.meta.sources.iter().any(is_visible))
    };
    let routers = if sees_index { routers_in(&snapshot) } else { Vec::new() };
    let router_bytes = routers.iter().map(|router| router.bytes()).sum();
    let leader = node.catalog.leader();
    let members = node.catalog.members_and_leader();
    let nodes = members.iter().map(|member| NodeStatus {
        address: member.address.clone(),
        cores: member.cores,
        zone: member.zone.clone(),
        leader: leader.as_ref() == Some(&member.address),
        release: releases.get(&member.address).cloned(),
    });
    Status {
        lag: backlog.lag(),
        format: node.catalog.format(),
        files_pending: backlog.files_pending(),
        files_indexed: total(|totals| totals.files_indexed),
        files_failed: total(|totals| totals.files_failed),
        files_to_reindex: visible.values().map(|state| state.files_to_reindex()).sum(),
        files_in_last_pass: visible.values().map(|it| it.files_to_reindex() - it.files_ordered()).sum(),
        reindexing: spoor_catalog::ReindexingProgress::of(
            &Vec::from_iter(visible.values().copied()),
            node.environment.now(),
        ),
        bytes_pending: backlog.bytes_pending(),
        estimated_seconds: backlog.estimated_seconds(),
        current,
        records: total(|totals| totals.records),
        log_bytes: total(|totals| totals.log_bytes),
        segments: segments().count(),
        segments_damaged: segments().filter(|segment| segment.damaged.is_some()).count(),
        routers: routers.len(),
        router_bytes,
        index_bytes: segments().map(|segment| segment.meta.index_bytes).sum::<u64>() + router_bytes,
        merge_debt: if sees_index {
            node.upkeep.debt(&snapshot, node.catalog.format(), node.environment.now())
        } else {
            Default::default()
        },
        nodes: nodes.collect(),
        silent_nodes: (silent.into_iter())
            .map(|(address, silence)| SilentNode { address, silent_seconds: silence.as_secs_f64() })
            .collect(),
        declined_duties: node.catalog.declined(caller),
        sources: backlog.sources.iter().map(health).collect(),
        alerting_error: (node.alerts.lost_rules().map(|loss| loss.to_string()))
            .or(node.alerts.rules().lists().trouble().map(|it| format!("new files wait, since {it}")))
            .or(alerting.as_ref().err().cloned()),
        rules_broken: broken.map(|ids| ids.len()).filter(|_| caller.sources.is_none()),
        alerting: alerting.ok().filter(|_| caller.sources.is_none()),
        scheduled_rules: schedules.into_iter().flatten().filter(|it| it.warning.is_some()).collect(),
        first_seen_rules: first_seen.into_iter().flatten().flatten().collect(),
        lists: lists::describe_all(node, &snapshot, caller).unwrap_or_default(),
        backed_up_at: LastBackup::of(&snapshot).map(|backup| backup.taken_at),
        restoring: node.restoring.is_under_way(),
        trial: snapshot.is_trial().then_some(crate::trial::NOTICE),
        unknown_notifications: node.indexer.totals().unknown_notifications,
    }
}
