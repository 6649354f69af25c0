//! Adding a folder as a source for each kind of log in it.
//!
//! Each source is an ordinary one, with a commit and an audit record of its own. A repeated call adds those that are missing,
//! whether an earlier one was cut off or the folder has gained a kind since.

use axum::extract::State;
use futures::future::try_join_all;
use serde_json::json;
use spoor_indexer::{PlannedSource, SourcesByKind};
use spoor_model::Source;
use spoor_store::{Cloud, Location};

use super::body::{self, Input};
use super::change::{Change, vet};
use super::sources::NewSource;
use super::{Reply, Shared, check_name};
use crate::access::{Caller, Role};
use crate::error::ApiError;
use crate::state::Node;

/// Gives the sources that it has added.
pub(super) async fn add(State(node): Shared, caller: Caller, Input(whole): Input<NewSource>) -> Reply {
    caller.require(Role::Admin)?;
    check_name("source", &whole.name)?;
    let planning = async {
        whole.check()?;
        Ok(node.indexer.plan_by_kind(&whole.name, &whole.url, &whole.settings).await?)
    };
    let plan = vet(&node, &caller, "source.add", json!({ "name": whole.name }), planning).await?;
    let Some(SourcesByKind { kinds, rest }) = plan else {
        return Ok(body::list(add_all(&node, &caller, &[whole]).await?));
    };
    let url = Location::parse(&whole.url).map_err(ApiError::invalid)?.to_string();
    let snapshot = node.catalog.confirmed(&caller).await?;
    let cloud = Cloud::of_this_process();
    let is_there = |it: &Source| {
        it.url == url && cloud.share_a_server(&url, [&it.settings.access, &whole.settings.access])
    };
    let existing = |it: &PlannedSource| snapshot.source_named(&it.name).filter(|it| is_there(&it.source));
    let new = |PlannedSource { name, settings }| NewSource { name, url: url.clone(), settings };
    let missing = Vec::from_iter(kinds.into_iter().filter(|it| existing(it).is_none()));
    let Some(parent) = existing(&rest) else {
        let all = Vec::from_iter(missing.into_iter().chain([rest]).map(new));
        return Ok(body::list(add_all(&node, &caller, &all).await?));
    };
    let mut added = Vec::new();
    for kind in missing {
        added.push(split_off(&node, &caller, &rest.name, new(kind.split_from(&parent.source))).await?);
    }
    Ok(body::list(added))
}

/// Adds none unless all pass their checks.
async fn add_all(node: &Node, caller: &Caller, all: &[NewSource]) -> Reply<Vec<Source>> {
    let checked = try_join_all(all.iter().map(|new| new.vet(node, caller, None))).await?;
    let mut added = Vec::new();
    for (new, checked) in all.iter().zip(checked) {
        added.push(new.add(node, caller, checked).await?);
    }
    Ok(added)
}

/// Has the source `rest` give up a kind's files to a new source. That is one commit, with an audit record for each source.
async fn split_off(node: &Node, caller: &Caller, rest: &str, kind: NewSource) -> Reply<Source> {
    let checked = kind.vet(node, caller, Some(rest)).await?;
    let details = json!({ "name": rest, "change": { "globs": kind.settings.include, "excluded": true } });
    let change = Change::record(node, caller, "source.update", details).await?;
    change.make(kind.add(node, caller, checked), |_| json!({})).await
}
