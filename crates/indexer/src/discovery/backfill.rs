//! Begins and ends a source's [`Backfill`], during which its answers are partial.
//!
//! It begins in the commit that gives the source files which it has not read, so no node can answer without it. It ends
//! once a listing that began after that commit has shown all, and that is indexed or failed. The dates and kinds of the
//! waiting files have no say: a log that has grown since is queued as a new file, though its old lines are unread too.

use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::{Backfill, Command, CommitError, Refusal, SIXTH, Snapshot};
use spoor_model::{Seq, Source, SourceSettings, Timestamp};
use tokio::time::sleep;

use super::remote::{Order, order};
use super::watermark;
use crate::Error;
use crate::exclusions::{divisions, in_order_of_preference};
use crate::node::{Node, Place};

const LOOK_EVERY: Duration = Duration::from_secs(5);

/// To be committed with what causes it.
pub(crate) fn set(
    node: &Node,
    snapshot: &Snapshot,
    source_name: &str,
    backfill: Backfill,
) -> Option<Command> {
    let replaces = snapshot.backfill(source_name).map(|(_, version)| version);
    (node.catalog.format() >= SIXTH).then(|| backfill.set(source_name, replaces))
}

/// For a new source. `landed_by` is `None` if it has no file.
pub(crate) fn of_new_source(landed_by: Option<Timestamp>) -> Backfill {
    landed_by.map_or(Backfill::NONE, Backfill::of_files_landed_by)
}

/// For a source that is split from this one. A handover has a gap of its own, for what the parent has read.
pub(crate) fn of_heir(node: &Node, snapshot: &Snapshot, parent: &Source) -> Backfill {
    of_new_source(under_way(snapshot, parent).map(|_| node.time_at(Place::of(parent)).to))
}

/// Those that begin when the source gets these settings, or with `None`, is removed.
pub(crate) fn begun_by_change(
    node: &Node,
    snapshot: &Snapshot,
    source: &Source,
    new: Option<&SourceSettings>,
) -> Vec<Command> {
    let (old, server) =
        (&source.settings, |it: &SourceSettings| node.config.cloud.server_of(&source.url, &it.access));
    let gains = new.is_some_and(|new| takes_more(old, new) || server(old) != server(new));
    let gives_up = new.is_none_or(|new| takes_more(new, old) || server(old) != server(new));
    let pairs = divisions(node, snapshot).into_iter().map(|pair| in_order_of_preference(&pair));
    let takers = pairs.filter(|(first, _)| gives_up && first.id == source.id).map(|(_, second)| second);
    let begin = |it: &Source| {
        set(node, snapshot, &it.name, Backfill::of_files_landed_by(node.time_at(Place::of(it)).to))
    };
    takers.chain(gains.then_some(source)).filter_map(begin).collect()
}

/// Whether `new` may select a key that `old` leaves out. A first `include` may, since it can name drafts.
fn takes_more(old: &SourceSettings, new: &SourceSettings) -> bool {
    (new.include.is_empty() && !old.include.is_empty())
        || new.include.iter().any(|glob| !old.include.contains(glob))
        || old.exclude.iter().any(|glob| !new.exclude.contains(glob))
}

/// For a source that has old files waiting. One that was added before format 6 has no record of that.
pub(super) fn begin_if_unrecorded(node: &Node, source: &Source) -> Option<Command> {
    let snapshot = node.catalog.latest();
    // Once that has moved, such files are only tried again, or come back, under gaps of their own.
    let is_behind = watermark::of(&snapshot, source).is_none_or(|it| it <= source.added_at);
    set(node, &snapshot, &source.name, Backfill::of_files_landed_by(source.added_at))
        .filter(|_| is_unrecorded(&snapshot, source) && is_behind)
}

fn is_unrecorded(snapshot: &Snapshot, source: &Source) -> bool {
    !source.is_internal() && snapshot.source(source.id).is_some() && snapshot.backfill(&source.name).is_none()
}

fn under_way(snapshot: &Snapshot, source: &Source) -> Option<(Backfill, Seq)> {
    snapshot.source(source.id).and(snapshot.backfill(&source.name)).filter(|(it, _)| !it.has_ended)
}

/// Returns once all that the source has now is indexed or failed, and answers no longer say otherwise.
pub(crate) async fn settle(node: &Node, source: &Source) -> Result<(), Error> {
    loop {
        let before = under_way(&node.catalog.latest(), source);
        order(node, source.id, Order::Settle).await?;
        let snapshot = node.catalog.latest();
        // Without a record, the discoverer's commit of one may still be on its way. This has it refused.
        if is_unrecorded(&snapshot, source)
            && let Some(none) = set(node, &snapshot, &source.name, Backfill::NONE)
        {
            match node.catalog.commit(none).await {
                Ok(_) => return Ok(()),
                Err(CommitError::Refused(Refusal::RegisterChanged(_))) => node.catalog.confirmed().await?,
                Err(error) => return Err(error.into()),
            };
            continue;
        }
        let Some(now @ (backfill, version)) = under_way(&snapshot, source) else { return Ok(()) };
        if before == Some(now) {
            let end = Backfill { has_ended: true, ..backfill }.set(&source.name, Some(version));
            return match node.catalog.commit(end).await {
                // Someone else has ended it, or a later change has begun another.
                Ok(_) | Err(CommitError::Refused(_)) => Ok(()),
                Err(error) => Err(error.into()),
            };
        }
    }
}

/// Runs beside the source's discoverer, which starts afresh at each change that begins one.
pub(super) async fn run(node: Arc<Node>, source: Arc<Source>) {
    loop {
        if under_way(&node.catalog.latest(), &source).is_some()
            && let Err(error) = settle(&node, &source).await
        {
            tracing::debug!(source = source.name, %error, "cannot end the backfill yet");
        }
        sleep(LOOK_EVERY).await;
    }
}
