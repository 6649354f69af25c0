//! Lets go of entries whose files another source has indexed without a commit that moved them.

use std::path::Path;

use spoor_catalog::{Amend, CatalogError, FileEntry, FileOutcome, Ledger, Snapshot};
use spoor_model::SourceId;
use spoor_store::has_grown;

use crate::divisions::Takers;
use crate::pipeline::shows_growth;

/// What becomes of an entry whose file the taker has indexed by itself, under `key` or rotated.
pub(super) async fn release(
    takers: &Takers<'_>,
    ledger: &Ledger,
    entry: &FileEntry,
    taker: SourceId,
    key: &str,
) -> Result<Option<Amend>, CatalogError> {
    let is_indexed = |it: &FileEntry| matches!(it.outcome, FileOutcome::Indexed { .. });
    // A copy goes only if its file is there, and its owner has asked for the move.
    let keeps_lines = |there: &FileEntry| {
        there.facts.copied >= entry.facts.copied
            || (takers.is_named(entry.name()) && !entry.facts.gone && !there.facts.gone)
    };
    let there = ledger.file(taker, key).await?.filter(|it| is_indexed(it) && !entry.is_displaced());
    if let Some(there) = there.as_ref().filter(|it| it.file.version.same_content(&entry.file.version)) {
        return Ok(keeps_lines(there).then_some(Amend::Forget));
    }
    if let Some(local) = entry.facts.stream.as_ref().and_then(|it| it.local) {
        for lead in ledger.leads(taker, local.first_line).await? {
            if let Some(rotated) = ledger.follow(taker, &lead).await?.filter(is_indexed)
                && goes_on_from(ledger.snapshot(), &rotated, entry, key).await
            {
                return Ok(keeps_lines(&rotated).then_some(Amend::Forget));
            }
        }
    }
    // The commit that catches up moves it, and needs its matches until then.
    let is_behind = |it: &FileEntry| {
        let (own, other) = (&entry.file.version, &it.file.version);
        has_grown(&other.etag, &own.etag) || (it.seq < entry.seq && other.modified <= own.modified)
    };
    let there = there.filter(|it| !entry.facts.gone && !it.facts.gone && !is_behind(it));
    Ok(there.filter(keeps_lines).map(|it| entry.giving_way_to(&it.file.version, &it.facts)))
}

/// Whether two sources' entries are of one local log, and the first has read at least as much of it.
/// `key` is the second's in the source of the first.
async fn goes_on_from(snapshot: &Snapshot, new: &FileEntry, old: &FileEntry, key: &str) -> bool {
    let Some((text, start)) = new.facts.stream.as_ref().zip(old.facts.stream.as_ref()) else { return false };
    if start.ends.is_none() || text.sketch.first != start.sketch.first || text.rest.is_some() {
        return false;
    }
    // Other logs may start alike, and a rest has just the lines that its log has dropped.
    let is_its_log = start.rest.is_none() && text.logs.iter().any(|log| log == key);
    let is_longer = is_its_log && text.mark.bytes > start.mark.bytes && text.stated.covers(start.stated);
    if !is_longer || !old.facts.copied {
        return is_longer || text.mark == start.mark;
    }
    // A copy may have the last of its lines, so it goes only for the same bytes. Without times, another log may say those again.
    let is_unique = !start.stated.is_empty() || (text.local == start.local && !old.is_displaced());
    let Some(taker) = snapshot.source(new.file.source).filter(|_| is_unique) else { return false };
    let (path, start, text) = (Path::new(&taker.source.url).join(new.name()), start.mark, text.mark);
    tokio::task::spawn_blocking(move || shows_growth(&path, start, text)).await.unwrap_or(false)
}
