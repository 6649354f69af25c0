//! Logs that are rotated on their host and then uploaded, so that each key is overwritten with the text of another.
//! A version that was displaced or deleted must not stay beside the object that has its lines now.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included};

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{Amend, Amendment, CatalogError, Command, FileEntry, Ledger};
use spoor_model::SourceId;

use super::admit::{Admitted, trouble};
use super::rotation::{earlier_keys, uncompressed};
use crate::node::Node;
use crate::task::Outcome;

const LOGS_AT_ONCE: usize = 32;
const GENERATIONS_MAX: usize = 10_000;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Log {
    source: SourceId,
    key: String,
    /// Its own folder, or one right below.
    rotated_in: String,
}

fn split(key: &str) -> (&str, &str) {
    key.split_at(key.rfind('/').map_or(0, |slash| slash + 1))
}

/// The logs of which these objects may have displaced a version, or be a generation.
pub(super) fn logs_of(files: &[Admitted]) -> BTreeSet<Log> {
    let mut logs = BTreeSet::new();
    for Admitted { item, replaces, .. } in
        files.iter().filter(|it| it.folder.is_none() && !it.item.historical)
    {
        let key = &item.file.key;
        let rotated_from =
            earlier_keys(key).into_iter().filter(|it| split(it).1 != split(uncompressed(key)).1);
        let overwritten = replaces.is_some().then(|| key.clone());
        logs.extend(rotated_from.chain(overwritten).map(|log| Log {
            source: item.file.source,
            key: log,
            rotated_in: split(key).0.into(),
        }));
    }
    logs
}

/// To be called after their commit. Of two nodes that each commit one of a pair, the later then sees both.
pub(super) async fn forget_repeats(node: &Node, mut logs: BTreeSet<Log>) -> Result<(), Outcome> {
    let ledger = node.catalog.ledger();
    logs.retain(|log| ledger.snapshot().source(log.source).is_some_and(|it| it.totals.files_gone > 0));
    let ledger = &ledger;
    let find = |log: Log| async move { repeats(ledger, &log).await.map(|files| (log.source, files)) };
    let found: Vec<_> =
        stream::iter(logs).map(find).buffered(LOGS_AT_ONCE).try_collect().await.map_err(trouble)?;
    let amendments = found.into_iter().filter(|(_, files)| !files.is_empty());
    for (source, files) in amendments {
        node.catalog.commit(Command::Amend { source, files }).await.map_err(trouble)?;
    }
    Ok(())
}

async fn repeats(ledger: &Ledger, log: &Log) -> Result<Vec<Amendment>, CatalogError> {
    let (source, rotated_in, log) = (log.source, log.rotated_in.as_str(), log.key.as_str());
    // A number in a name proves no rotation, so the name without it must be known too.
    if ledger.file(source, log).await?.is_none() {
        return Ok(Vec::new());
    }
    let (folder, name) = split(log);
    let (stem, mut entries) = (name.rsplit_once('.').map_or(name, |it| it.0), Vec::new());
    for folder in BTreeSet::from([folder, rotated_in]) {
        let (first, end) = (format!("{folder}{stem}"), format!("{folder}{stem}/"));
        let named = ledger.files(source, (Included(&first), Excluded(&end))).take(GENERATIONS_MAX);
        entries.extend(named.try_collect::<Vec<_>>().await?);
    }
    entries.retain(|entry| entry.name() == log || earlier_keys(entry.name()).iter().any(|name| name == log));
    let (gone, present): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| entry.facts.gone);
    let is_repeated = |old: &&FileEntry| {
        present.iter().any(|new| new.name() != log && has_lines_of(new, old, old.name() == log))
    };
    Ok(gone.iter().filter(is_repeated).map(|old| old.amend(Amend::Forget)).collect())
}

/// It has the same text. A log that `was_live` may have grown before it was rotated, so for that one it is enough to have
/// the same first line, with its time, and to go on at least as far.
fn has_lines_of(new: &FileEntry, old: &FileEntry, was_live: bool) -> bool {
    let (Some(new), Some(old)) = (&new.facts.stream, &old.facts.stream) else { return false };
    let starts_alike = new.ends.zip(old.ends).is_some_and(|(new, old)| new.first == old.first);
    new.mark == old.mark
        || (was_live && starts_alike && new.mark.bytes > old.mark.bytes && new.stated.to >= old.stated.to)
}
