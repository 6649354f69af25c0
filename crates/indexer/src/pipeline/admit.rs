//! Checks leased files against the ledger before any is read.
//!
//! The order matters. A read that succeeds afterwards proves that its version is not older than the entry
//! which it will replace, and the commit is refused if that entry has changed.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use spoor_alerts::Recorded;
use spoor_catalog::{Ledger, LogName};
use spoor_model::{FileId, FileRef, FileVersion, Source, SourceId};
use spoor_store::directory_e_tag;

use super::input::Origin;
use super::lineage;
use crate::dispatch::LeasedFile;
use crate::failure::{Need, need};
use crate::node::Node;
use crate::task::{Outcome, Reason, Task};

const LOOKUPS_AT_ONCE: usize = 64;

/// A file to read, as the pool's threads see it.
pub(super) struct Item {
    pub file: Arc<FileRef>,
    pub source: Arc<Source>,
    pub historical: bool,
    /// What earlier versions have had recorded. `None` to run no rules at all.
    pub recorded: Option<Recorded>,
}

pub(super) struct Admitted {
    /// In the lease.
    pub position: usize,
    pub leased: LeasedFile,
    pub item: Arc<Item>,
    pub origin: Origin,
    pub replaces: Option<FileId>,
    pub log: Option<LogName>,
}

impl Admitted {
    pub fn input(&self) -> (Origin, Arc<FileRef>) {
        (self.origin.clone(), self.item.file.clone())
    }
}

/// For each file, either what to read or its outcome.
pub(super) async fn admit(
    node: &Node,
    ledger: &Ledger,
    files: Vec<LeasedFile>,
) -> Vec<Result<Admitted, Outcome>> {
    let mut sources: HashMap<SourceId, Result<(Arc<Source>, Origin), Outcome>> = HashMap::new();
    for id in files.iter().map(|leased| leased.task.source) {
        sources.entry(id).or_insert_with(|| {
            let source = ledger.snapshot().source(id).ok_or(Outcome::Stale)?.source.clone();
            let origin = Origin::of(node, &source.url).map_err(trouble)?;
            Ok((source, origin))
        });
    }
    let sources = &sources;
    let admit_one = |(position, leased): (usize, LeasedFile)| async move {
        let task = &leased.task;
        let (source, origin) = sources[&task.source].clone()?;
        let entry = ledger.file(task.source, &task.key).await.map_err(trouble)?;
        let replaces = entry.as_ref().map(|entry| entry.file.id);
        let (recorded, log) = match task.reason {
            Reason::Rebuild(damaged) if replaces == Some(damaged) => (None, None),
            Reason::Rebuild(_) => return Err(Outcome::Done),
            _ if need(entry.as_ref(), &task.version, &source.settings.read) == Need::Nothing => {
                return Err(Outcome::Done);
            }
            _ => {
                let traced = lineage::trace(ledger, &source, &origin, task, entry.as_ref());
                let (lineage, log) = traced.await.map_err(trouble)?;
                (Some(node.rules.recorded(&lineage).await.map_err(trouble)?), log)
            }
        };
        if entry.is_some_and(|entry| is_later(&entry.file.version, &task.version)) {
            check_is_current(&origin, task).await?;
        }
        let id = FileId(node.environment.random());
        let file = Arc::new(FileRef {
            id,
            source: task.source,
            key: task.key.to_string(),
            version: task.version.clone(),
        });
        let item = Arc::new(Item { file, source, historical: task.reason == Reason::Historical, recorded });
        Ok(Admitted { position, leased, item, origin, replaces, log })
    };
    stream::iter(files.into_iter().enumerate()).map(admit_one).buffered(LOOKUPS_AT_ONCE).collect().await
}

fn is_later(version: &FileVersion, other: &FileVersion) -> bool {
    (version.modified, version.size) > (other.modified, other.size)
}

/// An old version of a local log can still be read after it has grown, so that read proves nothing.
async fn check_is_current(origin: &Origin, task: &Task) -> Result<(), Outcome> {
    let Origin::Directory(root) = origin else { return Ok(()) };
    let metadata = tokio::fs::metadata(root.join(&*task.key)).await;
    match metadata.and_then(|metadata| directory_e_tag(&metadata)) {
        Ok(etag) if etag == task.version.etag => Ok(()),
        _ => Err(Outcome::Stale),
    }
}

pub(super) fn trouble(cause: impl ToString) -> Outcome {
    Outcome::Trouble(cause.to_string())
}
