//! Brings a source's ledger from a release before format 4 up to today's, once, before its files are looked for.
//!
//! Entries are read in either form, so this only writes the rows by which a later file finds them: the clue of each local
//! file's inode, and the index of gone texts by time. It also lists the files with undecoded text. No log file is read, and a
//! bucket's ledger is walked only if it has such a file.

use std::future::ready;
use std::ops::Bound::Unbounded;

use futures::{StreamExt, TryStreamExt};
use spoor_catalog::{Amend, Command, CommitError};
use spoor_model::Source;
use spoor_store::Abilities;

use super::watermark;
use crate::Error;
use crate::node::Node;

const FILES_PER_COMMIT: usize = 1_000;

/// Any number of nodes may do it at once, and one that is cut off starts again.
pub(crate) async fn migrate(node: &Node, source: &Source) -> Result<(), Error> {
    if node.catalog.latest().source(source.id).is_none_or(|state| state.is_migrated) {
        return Ok(());
    }
    let ledger = node.catalog.confirmed_ledger().await?;
    if let Some(command) = watermark::mark_unknown(ledger.snapshot(), source) {
        match node.catalog.commit(command).await {
            // Another node was quicker.
            Ok(_) | Err(CommitError::Refused(_)) => {}
            Err(error) => return Err(error.into()),
        }
    }
    let has_undecoded =
        ledger.snapshot().source(source.id).is_some_and(|it| it.totals.records_read_in_part > 0);
    let is_bucket = !Abilities::of(&source.url).is_file_system;
    let entries = match is_bucket {
        true if has_undecoded => ledger
            .entries(source.id, (Unbounded, Unbounded))
            .try_filter(|entry| ready(entry.facts.gone || entry.facts.records_read_in_part > 0))
            .boxed(),
        true => ledger.gone_files(source.id).boxed(),
        false => ledger.entries(source.id, (Unbounded, Unbounded)),
    };
    let mut groups = entries.map_ok(|entry| entry.amend(Amend::Adopt)).try_chunks(FILES_PER_COMMIT);
    while let Some(files) = groups.try_next().await.map_err(|failed| failed.1)? {
        node.catalog.commit(Command::Amend { source: source.id, files }).await?;
    }
    node.catalog.commit(Command::SetMigrated { source: source.id, is_migrated: true }).await?;
    Ok(())
}
