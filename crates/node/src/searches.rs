//! A search or a sweep for a caller, with its rights, audit record, lag and hints. The API, MCP and jobs all come here.

use serde_json::{Value, json};
use spoor_search::{Events, SearchRequest, SweepRequest};

use crate::access::Caller;
use crate::error::ApiError;
use crate::finish::{Asked, Finisher};
use crate::state::Node;

pub(crate) async fn search(node: &Node, caller: &Caller, request: SearchRequest) -> Result<Events, ApiError> {
    Ok(search_prepared(node, caller, request, async |request| Ok((request, ()))).await?.0)
}

/// `prepare` may give the request its snapshot, since the lag has been taken by then.
pub(crate) async fn search_prepared<T, F: Future<Output = Result<(SearchRequest, T), ApiError>>>(
    node: &Node,
    caller: &Caller,
    mut request: SearchRequest,
    prepare: impl FnOnce(SearchRequest) -> F,
) -> Result<(Events, T), ApiError> {
    let entry = node.audit.begin(caller, "search", audit_details(&request));
    let search = async |hold| {
        node.catalog.expand_sources(caller, &mut request.sources).await?;
        let finisher = Finisher::new(node, caller, request.sources.as_deref());
        let (request, prepared) = prepare(on_behalf_of(caller, request)?).await?;
        let events = node.searcher.search(SearchRequest { hold, ..request.clone() }).await;
        Ok((finisher, events.map_err(ApiError::in_query(&request.query))?, request, prepared))
    };
    let (finisher, events, request, prepared) = entry.beside(search).await?;
    Ok((finisher.finish(Asked::Query(request.into()), events), prepared))
}

pub(crate) fn audit_details(request: &SearchRequest) -> Value {
    json!({
        // A longer one is refused.
        "query": request.query[..request.query.floor_char_boundary(spoor_query::MAX_QUERY_BYTES)],
        "from": request.from,
        "to": request.to,
        "sources": request.sources,
        "limit": request.limit,
        "is_later_page": request.cursor.is_some(),
    })
}

pub(crate) fn on_behalf_of(caller: &Caller, request: SearchRequest) -> Result<SearchRequest, ApiError> {
    caller.check_sources(request.sources.iter().flatten())?;
    Ok(SearchRequest { principal: caller.name.clone(), default_sources: caller.sources.clone(), ..request })
}

pub(crate) async fn sweep(
    node: &Node,
    caller: &Caller,
    mut request: SweepRequest,
) -> Result<Events, ApiError> {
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
        node.catalog.expand_sources(caller, &mut request.sources).await?;
        caller.check_sources(request.sources.iter().flatten())?;
        let finisher = Finisher::new(node, caller, request.sources.as_deref());
        let (principal, default_sources) = (caller.name.clone(), caller.sources.clone());
        Ok((
            finisher,
            node.searcher.sweep(SweepRequest { principal, default_sources, hold, ..request }).await?,
        ))
    };
    let (finisher, events) = node.audit.begin(caller, "sweep", details).beside(sweep).await?;
    Ok(finisher.finish(Asked::Matches, events))
}
