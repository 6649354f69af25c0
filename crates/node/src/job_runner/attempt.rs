//! One node's attempt at a job. It starts from the beginning on a snapshot of its own, so no answer is pieced together.

use std::time::Duration;

use futures::StreamExt;
use spoor_catalog::{Catalog, Pin};
use spoor_model::ObjectId;
use spoor_query::TooLarge;
use spoor_search::{Event, Events, SearchError, SearchRequest};

use crate::error::ApiError;
use crate::jobs::{BLOB_BYTES, Extent, Outcome, Stored, append, write_blob};
use crate::searches;
use crate::state::Node;

/// A query that kills its node must not go round the cluster for a day.
const ATTEMPTS_MAX: u32 = 10;
const ANSWER_BYTES_MAX: usize = 1 << 30;
const PAUSE_MAX: Duration = Duration::from_secs(60);

/// An error leaves the job to a later attempt.
pub(super) async fn run(node: &Node, catalog: &Catalog, mut stored: Stored) -> Result<(), ApiError> {
    let outcome = match stored.job.attempts {
        ATTEMPTS_MAX.. => Outcome::Failed(format!("it was begun {ATTEMPTS_MAX} times, and never finished")),
        _ => claim_and_search(node, catalog, &mut stored).await?,
    };
    if matches!(outcome, Outcome::Failed(_)) {
        stored.blobs.clear();
    }
    (stored.job.attempts, stored.job.outcome) = (0, Some(outcome));
    Ok(stored.save(catalog).await?)
}

async fn claim_and_search(node: &Node, catalog: &Catalog, stored: &mut Stored) -> Result<Outcome, ApiError> {
    let (is_first, job) = (!stored.job.has_run(), &mut stored.job);
    (job.attempts, job.node, job.outcome) = (job.attempts + 1, Some(catalog.me().address.clone()), None);
    let pass = job.caller.pass.clone();
    stored.blobs.clear();
    stored.save(catalog).await?;
    tokio::select! {
        biased;
        () = node.tokens.lapse_of(&pass) => {
            Ok(Outcome::Failed("the rights with which it was started have ended or changed".into()))
        }
        searched = search(node, catalog, stored) => match searched {
            Ok(answered) => Ok(answered),
            Err(error) if error.is_passing() => Err(error),
            // Other jobs may have had the memory, and the next attempt waits for its turn.
            Err(error) if is_first && error.message() == TooLarge::Budget.to_string() => Err(error),
            Err(error) => Ok(Outcome::Failed(error.message().to_owned())),
        },
    }
}

/// Overload and outages are waited out here, since no work is lost before a search begins.
async fn begin(node: &Node, catalog: &Catalog, stored: &Stored) -> Result<(Events, (Extent, Pin)), ApiError> {
    let (caller, mut pause) = (stored.job.caller.clone().via(&stored.id), Duration::from_secs(1));
    loop {
        let prepare = async |mut request: SearchRequest| {
            let snapshot = catalog.confirmed().await?;
            let (pin, extent) = (catalog.pin(&snapshot), stored.job.extent(&snapshot));
            // A search that outlasts its pin starts again on a later snapshot, which may have further sources.
            request.sources.get_or_insert_with(|| extent.names.clone());
            let (not_before, expiring) = (extent.not_before.clone(), extent.expiring.clone());
            Ok((SearchRequest { snapshot: Some(snapshot), not_before, expiring, ..request }, (extent, pin)))
        };
        match searches::search_prepared(node, &caller, stored.job.request.clone(), prepare).await {
            Err(error) if error.is_passing() => tokio::time::sleep(pause).await,
            begun => return begun,
        }
        pause = (2 * pause).min(PAUSE_MAX);
    }
}

async fn search(node: &Node, catalog: &Catalog, stored: &mut Stored) -> Result<Outcome, ApiError> {
    let (mut events, (Extent { basis, .. }, _pin)) = begin(node, catalog, stored).await?;
    let (mut lines, mut written) = (Vec::new(), 0);
    let mut memory = node.searcher.reserve(&stored.job.caller.name);
    memory.hold_body(2 * BLOB_BYTES)?;
    while let Some(event) = events.next().await {
        match event {
            Event::Scan(_) | Event::Progress(_) => {}
            Event::Error { error } if error == SearchError::SnapshotCollected.to_string() => break,
            Event::Error { error } => return Err(ApiError::invalid(error)),
            summary @ Event::Summary(_) => {
                append(&mut lines, &summary);
                add_blob(node, catalog, stored, lines).await?;
                return Ok(Outcome::Answered(basis));
            }
            result => append(&mut lines, &result),
        }
        if written + lines.len() > ANSWER_BYTES_MAX {
            let advice = "narrow the search, set a limit, or run it without detaching";
            return Err(ApiError::invalid(format!(
                "its answer is over {} GiB; {advice}",
                ANSWER_BYTES_MAX >> 30
            )));
        } else if lines.len() >= BLOB_BYTES {
            written += lines.len();
            add_blob(node, catalog, stored, std::mem::take(&mut lines)).await?;
            // At once, or the collector would take the first blobs of a long job for orphans.
            stored.save(catalog).await.map_err(ApiError::unavailable)?;
        }
    }
    Err(ApiError::unavailable("the search was cut short"))
}

async fn add_blob(
    node: &Node,
    catalog: &Catalog,
    stored: &mut Stored,
    lines: Vec<u8>,
) -> Result<(), ApiError> {
    let id = ObjectId::new(&node.environment, catalog.latest().seq());
    write_blob(&node.index, id, lines).await.map(|()| stored.blobs.push(id))
}
