//! One node's attempt at a job. It starts from the beginning on a snapshot of its own, so no answer is pieced together.

use std::time::Duration;

use futures::StreamExt;
use spoor_search::{Event, SearchError, SearchRequest, Status};

use super::answer::{BLOB_BYTES, append, write_blob};
use super::job::{Extent, Outcome};
use super::stored::Stored;
use crate::error::ApiError;
use crate::searches;
use crate::state::Node;

/// A query that kills its node must not go round the cluster for a day.
const ATTEMPTS_MAX: u32 = 10;
const ANSWER_BYTES_MAX: usize = 1 << 30;
const PAUSE_MAX: Duration = Duration::from_secs(60);

/// An error leaves the job to a later attempt.
pub(super) async fn run(node: &Node, mut stored: Stored) -> Result<(), ApiError> {
    let outcome = match stored.job.attempts {
        ATTEMPTS_MAX.. => Outcome::Failed(format!("it was begun {ATTEMPTS_MAX} times, and never finished")),
        _ => claim_and_search(node, &mut stored).await?,
    };
    if matches!(outcome, Outcome::Failed(_)) {
        stored.blobs.clear();
    }
    (stored.job.attempts, stored.job.outcome) = (0, Some(outcome));
    Ok(stored.save(&node.catalog).await?)
}

async fn claim_and_search(node: &Node, stored: &mut Stored) -> Result<Outcome, ApiError> {
    let job = &mut stored.job;
    (job.attempts, job.node, job.outcome) = (job.attempts + 1, Some(node.catalog.me().address.clone()), None);
    let pass = job.caller.pass.clone();
    stored.blobs.clear();
    stored.save(&node.catalog).await?;
    tokio::select! {
        biased;
        () = node.tokens.lapse_of(&pass) => {
            Ok(Outcome::Failed("the rights with which it was started have ended or changed".into()))
        }
        searched = search(node, stored) => match searched {
            Ok(answered) => Ok(answered),
            Err(error) if error.is_passing() => Err(error),
            Err(error) => Ok(Outcome::Failed(error.message().to_owned())),
        },
    }
}

/// Overload and outages are waited out here, since no work is lost before a search begins.
async fn begin(node: &Node, stored: &Stored) -> Result<(spoor_search::Events, Extent), ApiError> {
    let (caller, mut pause) = (stored.job.caller.clone().via(&stored.id), Duration::from_secs(1));
    loop {
        let begun = async {
            let snapshot = node.catalog.confirmed().await?;
            let (_pin, extent) = (node.catalog.pin(&snapshot), stored.job.extent(&snapshot));
            let (snapshot, not_before) = (Some(snapshot), extent.not_before.clone());
            let request = SearchRequest { snapshot, not_before, ..stored.job.request.clone() };
            Ok::<_, ApiError>((searches::search(node, &caller, request).await?, extent))
        };
        match begun.await {
            Err(error) if error.is_passing() => tokio::time::sleep(pause).await,
            begun => return begun,
        }
        pause = (2 * pause).min(PAUSE_MAX);
    }
}

async fn search(node: &Node, stored: &mut Stored) -> Result<Outcome, ApiError> {
    let (mut events, Extent { as_of, sources, left_out, .. }) = begin(node, stored).await?;
    let (mut lines, mut written) = (Vec::new(), 0);
    let mut memory = node.searcher.reserve(&stored.job.caller.name);
    memory.hold(2 * BLOB_BYTES).map_err(|_| SearchError::Overloaded)?;
    while let Some(event) = events.next().await {
        match event {
            Event::Scan(_) | Event::Progress(_) => {}
            Event::Error { error } if error == SearchError::SnapshotCollected.to_string() => break,
            Event::Error { error } => return Err(ApiError::invalid(error)),
            Event::Summary(mut summary) => {
                if !left_out.is_empty() {
                    summary.status = Status::Partial;
                    summary.uncovered.extend(left_out);
                }
                append(&mut lines, &Event::Summary(summary));
                stored.blobs.push(write_blob(node, lines).await?);
                return Ok(Outcome::Answered { as_of, sources });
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
            stored.blobs.push(write_blob(node, std::mem::take(&mut lines)).await?);
            // At once, or the collector would take the first blobs of a long job for orphans.
            stored.save(&node.catalog).await.map_err(ApiError::unavailable)?;
        }
    }
    Err(ApiError::unavailable("the search was cut short"))
}
