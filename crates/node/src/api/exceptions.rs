//! Makes an exception from an alert: an ordinary filter that expires, with values from the alert's line.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use futures::StreamExt;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use spoor_alerts::{ListedAlert, RuleFile, SaveOutcome};
use spoor_rules::{EXCEPTION_PREFIX, Rule};
use spoor_search::{ContextRequest, Event};
use xxhash_rust::xxh3::xxh3_64;

use super::alerts::with_id;
use super::body::Input;
use super::change::Change;
use super::{Reply, Shared};
use crate::access::Caller;
use crate::error::ApiError;
use crate::rule_scope::book_for;
use crate::state::Node;

const LONGEST: Duration = Duration::from_secs(366 * 86_400);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Asked {
    fields: BTreeSet<String>,
    expires: String,
}

pub(super) async fn add(
    State(node): Shared,
    caller: Caller,
    Path(id): Path<String>,
    Input(asked): Input<Asked>,
) -> Reply<Json<Value>> {
    caller.require_rule_changes()?;
    let lasts = spoor_query::parse_duration(&asked.expires).filter(|lasts| *lasts <= LONGEST);
    let lasts = lasts.ok_or_else(|| ApiError::invalid("`expires` is a length of time of up to 366d"))?;
    if asked.fields.is_empty() {
        return Err(ApiError::invalid(
            "name the fields that tell this line from those that should still alert",
        ));
    }
    let alert = with_id(&node, &caller, &id).await?;
    if alert.period.is_some() {
        return Err(ApiError::invalid("a scheduled rule takes no exception; add a `where` to its query"));
    }
    let snapshot = node.catalog.confirmed(&caller).await?;
    let rules = node.alerts.rules().for_snapshot(&snapshot).await?;
    let rule = rules.get(&alert.rule);
    if rule.is_none() && alert.indicator.is_none() {
        return Err(ApiError::no_such("rule", &alert.rule));
    }
    if rule.is_some_and(|rule| rules.bases_of(rule).iter().any(|base| base.info().id != alert.rule)) {
        return Err(ApiError::invalid(
            "a correlation's inputs may serve other rules too, so write their filter yourself",
        ));
    }
    let values = selection(&node, &caller, &alert, &asked.fields).await?;
    // One on other fields is another exception, and one on the same fields has another end.
    let fields = xxh3_64(json!(asked.fields).to_string().as_bytes()) as u32;
    let id = format!("{EXCEPTION_PREFIX}{}-{fields:08x}", alert.id);
    // JSON is YAML too, so no value can break out of its place.
    let text = format!(
        "id: {id}\ntitle: {}\nauthor: {}\nexpires: {}\nfilter:\n  rules: [{}]\n  excepted: {}\n  condition: not excepted\n",
        json!(format!(
            "Exception to {} on {}",
            alert.rule,
            Vec::from_iter(asked.fields.iter().cloned()).join(", ")
        )),
        json!(caller.shown_name()),
        node.clock.now().plus(lasts).timestamp(),
        json!(alert.rule),
        json!(values),
    );
    if let (Some(rule), Ok(filter)) = (rule.cloned(), Rule::restore(&text, 1)) {
        let (source, line) =
            (caller.source_named(&snapshot, &alert.source)?.source.clone(), alert.raw.clone());
        // For a line that is dated past its end, an exception says nothing.
        let is_in_time = filter.expires().is_none_or(|end| alert.time < end);
        let still_alerts = move || is_in_time && rule.matches_in_spite_of(filter, &source, &line);
        if node.searcher.work_on_rules(&caller.name, still_alerts).await? {
            return Err(ApiError::invalid(
                "this exception would not excuse the alert's own line, since the rule takes one of these names for \
                 another field, or the value is there only once decoded. Choose other fields, or write the filter yourself",
            ));
        }
    }
    let replaced_end = rules.get(&id).and_then(|earlier| earlier.expires());
    // The values are the alert's, and nothing could erase them from the audit log.
    let details =
        json!({ "alert": alert.id, "rule": alert.rule, "fields": asked.fields, "expires": asked.expires });
    let change = Change::record(&node, &caller, "rule.add", details).await?;
    let save = async {
        let file = RuleFile { name: id.clone(), text: text.clone() };
        let saved = book_for(node.alerts.rules(), &caller).add(vec![file]).await?;
        match &saved[0].outcome {
            SaveOutcome::Refused { reason, .. } => Err(ApiError::invalid(reason)),
            _ => Ok(json!({ "rules": saved })),
        }
    };
    change.make(save, Value::clone).await?;
    Ok(Json(json!({ "id": id, "text": text, "replaced_end": replaced_end })))
}

/// The Sigma selection of exactly the values that the alert's line has in these fields.
async fn selection(
    node: &Node,
    caller: &Caller,
    alert: &ListedAlert,
    names: &BTreeSet<String>,
) -> Reply<Map<String, Value>> {
    let (fields, snapshot) = (fields_of(node, caller, alert).await?, node.catalog.latest(caller));
    let field_map = &caller.source_named(&snapshot, &alert.source)?.source.settings.field_map;
    let entry = |name: &String| {
        if name.is_empty() || name.contains('|') || field_map.keys().any(|it| it.eq_ignore_ascii_case(name)) {
            return Err(format!("a filter would take `{name}` for something else, so write it yourself"));
        }
        let text = match fields.get(name) {
            Some(Value::String(text)) => text.clone(),
            Some(value @ (Value::Number(_) | Value::Bool(_))) => value.to_string(),
            Some(_) => return Err(format!("`{name}` does not have one value in the alert's line")),
            None => {
                return Err(format!(
                    "the alert's line has no `{name}`. It has {}",
                    Vec::from_iter(fields.keys().cloned()).join(", ")
                ));
            }
        };
        // A `*` that an intruder logged must not become a wildcard.
        Ok((format!("{name}|only"), text.replace('\\', r"\\").replace('*', r"\*").replace('?', r"\?").into()))
    };
    names.iter().map(entry).collect::<Result<_, _>>().map_err(ApiError::invalid)
}

/// From the index, since the alert's own copy of a table's row has no header.
async fn fields_of(node: &Node, caller: &Caller, alert: &ListedAlert) -> Reply<Map<String, Value>> {
    let request = ContextRequest {
        source: alert.source.clone(),
        file: alert.file.clone(),
        record: alert.record,
        time: Some(alert.time),
        raw: Some(alert.raw.to_string()),
        gone: None,
        version: None,
        alerted_in: node.alerts.batch_of(alert).await?,
        before: 0,
        after: 0,
        fields: true,
        default_sources: caller.sources.clone(),
        principal: caller.name.clone(),
    };
    let mut events = node.searcher.context(request).await?;
    while let Some(event) = events.next().await {
        if let Event::Line(line) = event
            && line.raw == *alert.raw
        {
            return Ok(line.fields.unwrap_or_default());
        }
    }
    Err(ApiError::invalid("the alert's line cannot be read from its file now, so write the filter yourself"))
}
