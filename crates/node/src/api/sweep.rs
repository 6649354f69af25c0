//! Sweeps, and how a list would be read for one.

use axum::extract::State;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::json;
use spoor_query::{Indicator, IndicatorList, Rejected};
use spoor_search::SweepRequest;

use super::body::{Input, Queued, json_within};
use super::finish::{Asked, Finisher};
use super::{Reply, Shared};
use crate::access::Caller;
use crate::error::ApiError;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct List {
    list: String,
    #[serde(default)]
    columns: Vec<String>,
}

pub(super) async fn sweep(
    State(node): Shared,
    caller: Caller,
    Input(mut request): Input<SweepRequest>,
) -> Reply {
    let lines = request.list.iter().flat_map(|list| list.lines());
    let entries = request.indicators.iter().map(String::as_str).chain(lines);
    let details = json!({
        "count": entries.count(),
        "indicators": request.indicators,
        "list": request.list,
        "columns": request.columns,
        "from": request.from,
        "to": request.to,
        "sources": request.sources,
    });
    let sweep = async |hold| {
        node.catalog.expand_sources(&caller, &mut request.sources).await?;
        caller.check_sources(request.sources.iter().flatten())?;
        let finisher = Finisher::new(&node, &caller, request.sources.as_deref());
        let (principal, default_sources) = (caller.name.clone(), caller.sources.clone());
        Ok((
            finisher,
            node.searcher.sweep(SweepRequest { principal, default_sources, hold, ..request }).await?,
        ))
    };
    let (finisher, events) = node.audit.begin(&caller, "sweep", details).beside(sweep).await?;
    Ok(finisher.finish(Asked::Matches, events))
}

#[derive(Serialize)]
struct ReadList {
    #[serde(serialize_with = "describe_each")]
    indicators: Vec<Indicator>,
    rejected: Vec<Rejected>,
}

fn describe_each<S: Serializer>(indicators: &[Indicator], out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(indicators.iter().map(
        |it| json!({ "indicator": it.text, "kind": it.target.kind(), "query": it.to_expr().to_string() }),
    ))
}

pub(super) async fn read_list(
    State(node): Shared,
    caller: Caller,
    Queued(List { list, columns }, upload): Queued<List>,
) -> Reply {
    let memory = node.searcher.reserve(&caller.name);
    let read = move || {
        drop(upload);
        let IndicatorList { indicators, mut rejected, unsearched, .. } =
            IndicatorList::read_columns(list.as_bytes(), &columns).map_err(ApiError::invalid)?;
        rejected.extend(unsearched);
        json_within(&ReadList { indicators, rejected }, memory)
    };
    node.searcher.read_aside(&caller.name, read).await?
}
