//! Listing, saving and removing the searches that a team keeps by name.

use axum::Json;
use axum::extract::{Path, State};
use serde_json::{Value, json};
use spoor_search::{SearchError, SearchRequest};

use super::body::{self, Input};
use super::change::Change;
use super::{Reply, Shared, check_name};
use crate::access::{Caller, Role};
use crate::error::ApiError;
use crate::saved_searches::SavedSearch;

pub(super) async fn list(State(node): Shared, caller: Caller) -> Reply {
    Ok(body::list(node.saved_searches.list(&caller).await?))
}

pub(super) async fn add(
    State(node): Shared,
    caller: Caller,
    Input(search): Input<SavedSearch>,
) -> Reply<Json<SavedSearch>> {
    // It changes no source, so the role is not needed on those that it names.
    caller.in_role(Role::Analyst)?;
    check_name("saved search", &search.name)?;
    let search = SavedSearch { owner: caller.shown_name().to_owned(), ..search };
    search.check_size()?;
    let change = Change::record(&node, &caller, "saved-search.add", json!(search)).await?;
    let save = async {
        let (query, principal) = (search.query.clone(), caller.name.clone());
        let request = SearchRequest { query, principal, ..Default::default() };
        let read = node.searcher.read_query(&request, spoor_query::parse).await?;
        read.map_err(SearchError::Parse).map_err(ApiError::in_query(&search.query))?;
        node.catalog.expand_sources(&caller, &mut Some(search.sources.clone())).await?;
        node.saved_searches.save(&caller, search.clone()).await
    };
    change.make(save, |()| json!({})).await?;
    Ok(Json(search))
}

pub(super) async fn remove(
    State(node): Shared,
    caller: Caller,
    Path(name): Path<String>,
) -> Reply<Json<Value>> {
    caller.in_role(Role::Analyst)?;
    let change = Change::record(&node, &caller, "saved-search.remove", json!({ "name": name })).await?;
    change.make(node.saved_searches.remove(&caller, &name), |()| json!({})).await?;
    Ok(Json(json!({ "removed": name })))
}
