//! Backing up the index. A first backup can take hours, so the answer is a stream whose progress keeps proxies waiting.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use futures::stream;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use spoor_backup::{Copied, Options, Report, Segments, Session};
use spoor_model::Access;
use spoor_store::{Cloud, Location};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::body::{self, Input};
use super::change::{Change, vet};
use super::{Reply, Shared};
use crate::access::{Caller, Role};
use crate::area::{environment_of, open_area};
use crate::error::ApiError;
use crate::state::Node;

const ACTION: &str = "backup";
const PROGRESS_EVERY: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Request {
    url: String,
    keep: Option<usize>,
    segments: Option<Segments>,
    #[serde(default)]
    drop_old_formats: bool,
    #[serde(default)]
    access: Access,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Event {
    Progress { copied: Copied },
    Summary(Report),
    Error(Value),
}

impl From<spoor_backup::Error> for ApiError {
    fn from(error: spoor_backup::Error) -> Self {
        match error {
            spoor_backup::Error::Refused(_) => Self::invalid(error),
            spoor_backup::Error::Overtaken => Self::new(StatusCode::CONFLICT, error),
            spoor_backup::Error::Unavailable(_) | spoor_backup::Error::Catalog(_) => Self::unavailable(error),
        }
    }
}

pub(super) async fn create(State(node): Shared, caller: Caller, Input(request): Input<Request>) -> Reply {
    caller.require(Role::Admin)?;
    let busy = |_| ApiError::new(StatusCode::CONFLICT, "this node is making a backup already");
    let turn = node.backups.clone().try_lock_owned().map_err(busy)?;
    let (url, session) = vet(&node, &caller, ACTION, json!({}), open(&node, &caller, &request)).await?;
    let details = json!({
        "url": url, "keep": request.keep, "segments": request.segments,
        "drop_old_formats": request.drop_old_formats, "access": request.access,
    });
    let (counter, (recorded, is_recorded)) = (session.counter(), oneshot::channel());
    // Like any change, it goes on if its client leaves.
    let backup = tokio::spawn(async move {
        let (_turn, change) = (turn, Change::record(&node, &caller, ACTION, details).await?);
        let _ = recorded.send(());
        change
            .make(
                run(&node, &caller, (&url, &request.access), session),
                |report| json!({ "number": report.number }),
            )
            .await
    });
    if is_recorded.await.is_err() {
        return Err(backup.await.map_err(ApiError::unavailable)?.expect_err("it ended before it began"));
    }
    let events = stream::unfold(Some((backup, counter)), async |running| {
        let (mut backup, counter) = running?;
        let Ok(ended) = timeout(PROGRESS_EVERY, &mut backup).await else {
            return Some((Ok(Event::Progress { copied: counter.read() }), Some((backup, counter))));
        };
        let outcome = ended.map_err(ApiError::unavailable).flatten();
        Some((Ok(outcome.map_or_else(|error| Event::Error(error.body), Event::Summary)), None))
    });
    Ok(body::lines(events))
}

pub(super) async fn take_over(State(node): Shared, caller: Caller) -> Reply<axum::Json<Value>> {
    caller.require(Role::Admin)?;
    let change = Change::record(&node, &caller, "take-over", json!({})).await?;
    change.make(crate::trial::end(node.catalog.whole(&caller)?), |()| json!({})).await?;
    Ok(json!({}).into())
}

async fn open(
    node: &Node,
    caller: &Caller,
    &Request { ref url, keep, segments, drop_old_formats, ref access }: &Request,
) -> Reply<(String, Session)> {
    if node.restoring.is_under_way() {
        let message = "the index is still being restored; back it up once `spoor restore` has ended";
        return Err(ApiError::new(StatusCode::CONFLICT, message));
    }
    if !url.contains("://") && !url.starts_with('/') {
        return Err(ApiError::invalid("give the backup's directory by its absolute path"));
    }
    let (place, cloud) = (Location::of_index(url).map_err(ApiError::invalid)?, Cloud::of_this_process());
    let index = Location::parse(&node.index_url).map_err(ApiError::invalid)?;
    if index.prefix_of(&place).or(place.prefix_of(&index)).is_some()
        && cloud.share_a_server(url, [access, &Access::default()])
    {
        return Err(ApiError::invalid("a backup must lie apart from the index, best in another bucket"));
    }
    for state in node.catalog.whole(caller)?.confirmed().await?.sources() {
        if Location::parse(&state.source.url).is_ok_and(|logs| place.prefix_of(&logs).is_some())
            && cloud.share_a_server(url, [access, &state.source.settings.access])
        {
            return Err(ApiError::invalid(format!("source `{}` reads its logs there", state.source.name)));
        }
    }
    let (url, store) = open_area(url, access).map_err(|error| ApiError::invalid(format!("{error:#}")))?;
    let (catalog, index, options) = (
        node.catalog.whole(caller)?.clone(),
        node.index.clone(),
        Options { keep, segments, drop_old_formats },
    );
    let environment = environment_of(&node.index_url).map_err(ApiError::invalid)?;
    let session = Session::open(catalog, index, (url.clone(), store), options, environment);
    Ok((url, session.await?.checking(crate::restore::CHECKS)))
}

async fn run(
    node: &Arc<Node>,
    caller: &Caller,
    (url, access): (&str, &Access),
    session: Session,
) -> Reply<Report> {
    // It holds the audit log, which readers of a source around it must not see. Elsewhere its marker keeps it out.
    if Cloud::of_this_process().share_a_server(url, [access, &Access::default()]) {
        spoor_indexer::exclude_former_index(node.catalog.whole(caller)?, &Cloud::of_this_process(), url)
            .await?;
    }
    let stopped = || ApiError::unavailable("the node is stopping; the next backup goes on from here");
    tokio::select! {
        biased;
        // A proviso guards only commits, and this writes outside the catalog.
        () = node.tokens.lapse_of(&caller.pass) => {
            Err(ApiError::new(StatusCode::UNAUTHORIZED, "the rights with which it was begun have ended or changed"))
        }
        report = node.draining.run_until_cancelled(session.run()) => Ok(report.ok_or_else(stopped)??),
    }
}
