//! Checks leased files against the ledger before any is read.
//!
//! The order matters. A read that succeeds afterwards proves that its version is not older than the entry
//! which it will replace, and the commit is refused if that entry has changed.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use spoor_alerts::{Lineage, Recorded};
use spoor_catalog::{FileEntry, FileOutcome, Ledger, LogName, Overlap};
use spoor_model::{FileId, FileRef, FileVersion, Source, SourceId};
use spoor_store::directory_e_tag;

use super::lineage;
use super::origin::Origin;
use super::rotation::former_names;
use crate::exclusions::Exclusions;
use crate::failure::{Need, facts_under, need};
use crate::node::{Node, Place};
use crate::protocol::LeasedFile;
use crate::task::{Outcome, Reason, Task};

const LOOKUPS_AT_ONCE: usize = 64;

/// A file to read, as the pool's threads see it.
pub(super) struct Item {
    pub file: Arc<FileRef>,
    pub source: Arc<Source>,
    /// The sources that have the same lines, and take them to the rules that read both.
    pub also_in: Vec<String>,
    pub historical: bool,
    /// Of a log that has grown, this much was indexed before, and read another way. Matches in it are only now found.
    pub historical_bytes: u64,
    /// This version is indexed already.
    pub is_redone: bool,
    /// What earlier versions have had recorded. `None` to run no rules at all.
    pub recorded: Option<Recorded>,
}

pub(super) struct Admitted {
    /// In the lease.
    pub position: usize,
    pub leased: LeasedFile,
    pub item: Arc<Item>,
    pub origin: Origin,
    /// The ledger's entry for its key.
    pub replaces: Option<FileEntry>,
    pub log: Option<LogName>,
}

impl Admitted {
    pub fn input(&self) -> (Origin, Arc<FileRef>) {
        let mut file = self.item.file.clone();
        if let Origin::Copy(copy) = &self.origin {
            Arc::make_mut(&mut file).version.size = copy.bytes();
        }
        (self.origin.clone(), file)
    }
}

/// For each file, either what to read or its outcome.
pub(super) async fn admit(
    node: &Node,
    ledger: &Ledger,
    files: Vec<LeasedFile>,
) -> Result<Vec<Result<Admitted, Outcome>>, Outcome> {
    let mut sources: HashMap<SourceId, Result<_, Outcome>> = HashMap::new();
    for id in files.iter().map(|leased| leased.task.source) {
        sources.entry(id).or_insert_with(|| {
            let source = ledger.snapshot().source(id).ok_or(Outcome::Stale)?.source.clone();
            let origin = Origin::of(node, Place::of(&source)).map_err(trouble)?;
            let exclusions = Exclusions::of(ledger.snapshot(), &source).map_err(trouble)?;
            Ok((source, origin, Arc::new(exclusions)))
        });
    }
    let sources = &sources;
    let check = |leased: LeasedFile| async move {
        let (source, origin, exclusions) = sources[&leased.task.source].clone()?;
        if leased.task.reason.redoes().is_none() && exclusions.contain(&leased.task.key) {
            return Err(Outcome::Stale);
        }
        check(ledger, leased, source, origin).await
    };
    let mut checked: Vec<_> = stream::iter(files).map(check).buffered(LOOKUPS_AT_ONCE).collect().await;
    let lineages: Vec<_> = checked.iter_mut().flatten().filter_map(|(_, lineage)| lineage.take()).collect();
    let mut recorded = node.rules.recorded(&lineages, former_names).await.map_err(trouble)?.into_iter();
    let repeats: Vec<_> = ledger.snapshot().overlaps().into_iter().filter(Overlap::is_repeat).collect();
    let admit_one = |(position, checked): (usize, Result<(Checked, _), Outcome>)| {
        let (Checked { leased, source, origin, replaces, log, runs_rules }, _) = checked?;
        let (task, is_redone) = (&leased.task, leased.task.reason.redoes().is_some());
        // Without all of a file's earlier matches, none of today's can be told from one that has alerted.
        let recorded =
            runs_rules.then(|| recorded.next()).flatten().filter(|it| !(is_redone && it.is_incomplete));
        let file = Arc::new(FileRef {
            id: FileId(node.environment.random()),
            source: task.source,
            key: task.key.to_string(),
            version: task.version.clone(),
        });
        let historical = is_redone || task.reason == Reason::Historical;
        let outers = repeats.iter().filter(|repeat| repeat.inner.source.id == source.id);
        let also_in = outers.map(|repeat| repeat.outer.source.name.clone()).collect();
        let item =
            Arc::new(Item { file, source, also_in, historical, historical_bytes: 0, is_redone, recorded });
        Ok(Admitted { position, leased, item, origin, replaces, log })
    };
    Ok(checked.into_iter().enumerate().map(admit_one).collect())
}

struct Checked {
    leased: LeasedFile,
    source: Arc<Source>,
    origin: Origin,
    replaces: Option<FileEntry>,
    log: Option<LogName>,
    runs_rules: bool,
}

/// With a lineage if it runs rules.
async fn check(
    ledger: &Ledger,
    mut leased: LeasedFile,
    source: Arc<Source>,
    origin: Origin,
) -> Result<(Checked, Option<Lineage>), Outcome> {
    let (task, settings) = (&mut leased.task, &source.settings.read);
    let entry = ledger.file(task.source, &task.key).await.map_err(trouble)?;
    let runs_rules = match (task.reason.redoes(), &entry) {
        (Some(id), Some(entry))
            if entry.file.id == id && matches!(entry.outcome, FileOutcome::Indexed { .. }) =>
        {
            task.version = entry.file.version.clone();
            let is_due = ledger.snapshot().source(task.source).is_some_and(|state| state.must_reindex(entry));
            !matches!(task.reason, Reason::Rebuild(_))
                || is_due
                || entry.facts.reading != facts_under(settings).reading
        }
        (None, entry) if need(entry.as_ref(), &task.version, settings) != Need::Nothing => true,
        _ => return Err(Outcome::Done),
    };
    if entry.as_ref().is_some_and(|entry| is_later(&entry.file.version, &task.version)) {
        check_is_current(&origin, task).await?;
    }
    let traced = runs_rules.then(|| lineage::trace(ledger, &source, &origin, task, entry.as_ref()));
    let (lineage, log) = OptionFuture::from(traced).await.transpose().map_err(trouble)?.unzip();
    Ok((Checked { leased, source, origin, replaces: entry, log: log.flatten(), runs_rules }, lineage))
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
