//! Sweeps, and how a list would be read for one.

use axum::extract::State;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::json;
use spoor_query::{Indicator, IndicatorList, Rejected};
use spoor_search::SweepRequest;

use super::body::{self, Input, Queued, json_within};
use super::whole::document;
use super::{Reply, Shared};
use crate::access::Caller;
use crate::error::ApiError;
use crate::searches;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct List {
    list: String,
    #[serde(default)]
    columns: Vec<String>,
}

pub(super) async fn sweep(State(node): Shared, caller: Caller, Input(request): Input<SweepRequest>) -> Reply {
    Ok(body::events(searches::sweep(&node, &caller, request).await?))
}

pub(super) async fn whole(State(node): Shared, caller: Caller, Input(request): Input<SweepRequest>) -> Reply {
    document(searches::sweep(&node, &caller, request).await?, node.searcher.reserve(&caller.name)).await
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
