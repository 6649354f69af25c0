//! Listing, following and finding alerts.

use std::pin::Pin;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::{HeaderValue, StatusCode};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use spoor_alerts::{AlertFilter, AlertsError, History, ListedAlert, RuleBook, Status};
use spoor_lists::List;
use spoor_model::{Level, RuleInfo, Timestamp};

use super::body::{self, Input, Params};
use super::change::Change;
use super::status::until_unready;
use super::{Reply, Shared};
use crate::access::{Caller, Role, Views};
use crate::error::ApiError;
use crate::rule_scope::{is_hidden, may_see_stand_in};
use crate::state::Node;

/// The header of a list that is probably not the one that was meant.
pub const WARNING: &str = "spoor-warning";

const CURSOR_PURPOSE: &str = "| alerts";

/// A longer ID, name or range gives no alert.
const AUDITED_BYTES: usize = 256;

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct AlertParams {
    rule: Option<String>,
    source: Option<String>,
    min_level: Option<Level>,
    historical: Option<bool>,
    group: Option<String>,
    destination: Option<String>,
    unrouted: bool,
    pub status: Option<Status>,
    assignee: Option<String>,
    since: Option<Timestamp>,
    range: Option<String>,
    #[serde(skip_serializing)]
    cursor: Option<String>,
    newest_first: bool,
    limit: Option<u64>,
    pub follow: bool,
    #[serde(skip_serializing)]
    no_wait: bool,
}

impl AlertParams {
    pub fn as_audited(&self) -> Value {
        let mut details = json!(self);
        for value in details.as_object_mut().into_iter().flat_map(|fields| fields.values_mut()) {
            if let Value::String(text) = value {
                text.truncate(text.floor_char_boundary(AUDITED_BYTES));
            }
        }
        details["is_later_page"] = self.cursor.is_some().into();
        details
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Retention {
    days: Option<u32>,
}

pub(super) async fn retention(State(node): Shared, _: Caller) -> Reply<Json<Retention>> {
    Ok(Json(Retention { days: node.alerts.retention_days().await? }))
}

pub(super) async fn set_retention(
    State(node): Shared,
    caller: Caller,
    Input(retention): Input<Retention>,
) -> Reply<Json<Retention>> {
    caller.require(Role::Admin)?;
    let change = Change::record(&node, &caller, "alerts.retention", json!(retention)).await?;
    change.make(node.alerts.set_retention_days(retention.days), |_| json!({})).await?;
    Ok(Json(retention))
}

pub(super) async fn list(State(node): Shared, caller: Caller, Params(params): Params<AlertParams>) -> Reply {
    let (follow, rule) = (params.follow, params.rule.clone());
    let too_many =
        || ApiError::new(StatusCode::TOO_MANY_REQUESTS, "too many clients follow the alerts on this node");
    let feed = follow.then(|| node.feeds.try_enter(&caller.name).ok_or_else(too_many)).transpose()?;
    // Alerts are needed most when something is broken, so their list does not wait for its record.
    node.audit.note(&caller, "alerts", params.as_audited())?;
    let (alerts, shared) = (matching(&node, &caller, params).await?, node.clone());
    let mut alerts = alerts.peekable();
    let warning = match rule {
        Some(rule) if follow || Pin::new(&mut alerts).peek().await.is_none() => {
            warning_on_rule(&node, &caller, &rule).await
        }
        _ => None,
    };
    let alerts = alerts.map_ok(move |alert| shown_to(&shared, &caller, alert));
    // A follower would otherwise hold up draining until its time limit.
    let mut response = if follow {
        let draining = node.draining.clone();
        // A feed that has lost the index must not pass for a quiet one.
        let lost = stream::once(until_unready(node.clone())).map(|error| Some(Err(error)));
        let alerts = stream::select(alerts.map(Some).chain(stream::iter([None])), lost);
        let alerts = alerts.scan((), |(), next| std::future::ready(next));
        body::lines(alerts.take_until(async move {
            let _held_until_then = feed;
            draining.cancelled().await;
        }))
    } else {
        body::lines(alerts)
    };
    if let Some(warning) = warning {
        response.headers_mut().insert(WARNING, HeaderValue::from_static(warning));
    }
    Ok(response)
}

/// For a list of its alerts that is empty. None if the rules cannot be read, which must not keep anyone from the alerts.
pub(super) async fn warning_on_rule(node: &Node, caller: &Caller, id: &str) -> Option<&'static str> {
    let (book, snapshot) = (node.alerts.rules(), node.catalog.latest(caller));
    let list_name = id.strip_prefix(RuleInfo::OF_A_LIST);
    let list = List::find(&snapshot, list_name.unwrap_or(id)).ok()?;
    if list_name.is_some() {
        let is_watched = list.is_some_and(|it| it.settings.watch);
        return (!is_watched).then_some("no watched list has that name; `spoor list list` shows each");
    }
    let (set, broken) = (book.for_snapshot(&snapshot).await.ok()?, book.broken(&snapshot).await.ok()?);
    let is_saved = set.get(id).is_some() || broken.iter().any(|it| it == id);
    if is_saved && !is_hidden(&set, caller, id) {
        let is_silent = set.get(id).is_some_and(|it| it.is_enabled() && !set.alerts_by_itself(it));
        return is_silent.then_some("that rule raises no alerts by itself, and only serves other rules");
    }
    Some(match list {
        Some(_) => "no saved rule has that ID; a list's alerts have the rule `list/NAME`",
        None => "no saved rule has that ID; `spoor rule list` shows each title's",
    })
}

/// Those that the caller may see, not yet made fit to be shown.
pub(super) async fn matching(
    node: &Node,
    caller: &Caller,
    params: AlertParams,
) -> Reply<BoxStream<'static, Reply<ListedAlert>>> {
    caller.check_sources(&params.source)?;
    if let Some(name) = &params.source {
        check_known(node, caller, name).await?;
    }
    // An alert's place among all alerts tells how many the other sources have had.
    let (rights, is_limited) = (rights_of(caller), caller.sources.is_some());
    if is_limited && (params.range.is_some() || params.destination.is_some() || params.unrouted) {
        let message = "a token limited to some sources cannot ask for a range or by destination; \
            ask by rule and time instead";
        return Err(ApiError::new(StatusCode::FORBIDDEN, message));
    }
    let unsealed = |cursor: String| {
        let place = if is_limited { node.searcher.unseal(&cursor, CURSOR_PURPOSE) } else { Some(cursor) };
        place.ok_or_else(|| ApiError::invalid("the cursor is not that of an alert"))
    };
    let (cursor, history) =
        (params.cursor.map(unsealed).transpose()?, History::of(&node.catalog.latest(caller)));
    let filter = AlertFilter {
        rule: params.rule,
        sources: params.source.map(|source| vec![source]).or(rights.sources),
        min_level: params.min_level,
        historical: params.historical,
        group: params.group,
        destination: params.destination,
        unrouted: params.unrouted,
        status: params.status,
        assignee: params.assignee.map(|name| caller.resolve_me(name)),
        since: params.since,
        range: params.range.map(|range| history.places_of(&range)).transpose()?,
        cursor: cursor.map(|cursor| history.place_of(&cursor, params.newest_first)).transpose()?,
        newest_first: params.newest_first,
        follow: params.follow,
        no_wait: params.no_wait,
        ..rights
    };
    let (mut memory, caller) = (node.searcher.reserve(&caller.name), caller.clone());
    let alerts = node.alerts.list_within(filter, move |bytes| memory.hold(bytes).is_ok()).await?.err_into();
    let viewer = Arc::new(Viewer::new(node, caller));
    let readable = alerts.try_filter_map(move |alert| {
        let viewer = viewer.clone();
        async move { viewer.filter(alert).await }
    });
    Ok(readable.take(params.limit.map_or(usize::MAX, |limit| limit as usize)).boxed())
}

pub(super) async fn show(
    State(node): Shared,
    caller: Caller,
    Path(id): Path<String>,
) -> Reply<Json<ListedAlert>> {
    node.audit.note(&caller, "alerts", json!({ "id": id[..id.floor_char_boundary(AUDITED_BYTES)] }))?;
    Ok(Json(shown_to(&node, &caller, with_id(&node, &caller, &id).await?)))
}

/// One that the caller may not see is answered as one that does not exist.
pub(super) async fn with_id(node: &Node, caller: &Caller, id: &str) -> Reply<ListedAlert> {
    find(node, caller, id).await?.ok_or_else(|| ApiError::no_such("alert", id))
}

async fn find(node: &Node, caller: &Caller, id: &str) -> Reply<Option<ListedAlert>> {
    let too_many =
        |_| ApiError::new(StatusCode::TOO_MANY_REQUESTS, "you are fetching too many alerts at once");
    let _turn = node.lookups.enter(&caller.name).await.map_err(too_many)?;
    let Some(alert) = node.alerts.find(id, rights_of(caller)).await? else { return Ok(None) };
    Viewer::new(node, caller.clone()).filter(alert).await
}

/// None if the alert has expired, or is not the caller's to see.
pub(super) async fn batch_of(node: &Node, caller: &Caller, id: &str) -> Reply<Option<spoor_model::ObjectId>> {
    match find(node, caller, id).await? {
        Some(alert) => Ok(node.alerts.batch_of(&alert).await?),
        None => Ok(None),
    }
}

fn rights_of(caller: &Caller) -> AlertFilter {
    let sources = caller.sources.clone().map(Vec::from_iter);
    AlertFilter { without_namesakes: sources.is_some(), sources, ..AlertFilter::default() }
}

pub(super) fn shown_to(node: &Node, caller: &Caller, alert: ListedAlert) -> ListedAlert {
    let alert =
        ListedAlert { cursor: History::of(&node.catalog.latest(caller)).cursor_of(alert.cursor), ..alert };
    if caller.sources.is_none() {
        return alert;
    }
    let cursor = node.searcher.seal(&alert.cursor, CURSOR_PURPOSE);
    // Destinations' names tell of the rest of the organisation.
    let (delivery, former_delivery) = Default::default();
    ListedAlert { cursor, delivery, former_delivery, unrouted: false, ..alert }
}

/// Outlives the handler, as a feed of alerts does.
struct Viewer {
    caller: Caller,
    book: RuleBook,
    catalog: Views,
}

impl Viewer {
    fn new(node: &Node, caller: Caller) -> Self {
        Self { caller, book: node.alerts.rules().clone(), catalog: node.catalog.clone() }
    }

    async fn filter(&self, alert: ListedAlert) -> Reply<Option<ListedAlert>> {
        let Self { caller, book, catalog } = self;
        let mut is_shown = may_see(caller, &alert);
        if is_shown && alert.unreadable && caller.role != Role::Admin {
            let rules = match book.as_written(&catalog.latest(caller)).await {
                Err(AlertsError::RulesLost(_)) => Default::default(),
                rules => rules?,
            };
            is_shown = may_see_stand_in(&rules, caller, &alert.rule);
        }
        Ok(is_shown.then_some(alert))
    }
}

/// A counting rule's value and times tell of every source that it counted, and a scheduled rule's row of all that it searched.
fn may_see(caller: &Caller, alert: &ListedAlert) -> bool {
    let are_unknown = alert.window.is_some() && alert.counted_sources.is_empty();
    let own = Some(&alert.source).filter(|_| alert.period.is_none());
    alert.counted_sources.iter().chain(own).all(|source| caller.may_read(source))
        && !(are_unknown && caller.sources.is_some())
}

/// Alerts outlive their source, so a name is a mistake only if it has none either.
async fn check_known(node: &Node, caller: &Caller, name: &str) -> Reply<()> {
    let filter = AlertFilter { sources: Some(vec![name.to_owned()]), ..AlertFilter::default() };
    let is_known = node.catalog.confirmed(caller).await?.source_named(name).is_some()
        || node.alerts.list(filter).await?.try_next().await?.is_some();
    if is_known { Ok(()) } else { Err(ApiError::no_such("source", name)) }
}
