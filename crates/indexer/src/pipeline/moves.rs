//! Files that move between two nested sources as their exclusions change. What they have matched is not news.

use spoor_alerts::Lineage;
use spoor_catalog::{CatalogError, FileEntry, FileOutcome, Ledger, Overlap};
use spoor_model::FileRef;
use spoor_store::has_grown;

use super::lineage::Descent;
use super::past::{Past, Repeats};

/// The file as the other source has it.
pub(super) struct Elsewhere {
    source: String,
    entry: FileEntry,
    /// All of it has met the rules there. Otherwise it is a local log that is still being written.
    pub is_judged: bool,
}

pub(super) async fn find(
    ledger: &Ledger,
    overlaps: &[Overlap<'_>],
    file: &FileRef,
) -> Result<Option<Elsewhere>, CatalogError> {
    for pair in overlaps.iter().filter(|pair| pair.is_division()) {
        let Some((id, key)) = pair.counterpart(file.source, &file.key) else { continue };
        let is_shown = |it: &FileEntry| matches!(it.outcome, FileOutcome::Indexed { .. }) && !it.facts.gone;
        let Some(entry) = ledger.file(id, &key).await?.filter(is_shown) else { continue };
        let is_same = entry.file.version.same_content(&file.version);
        if is_same || has_grown(&entry.file.version.etag, &file.version.etag) {
            let is_judged = is_same && !entry.facts.unfinished;
            let other = if pair.outer.source.id == id { pair.outer } else { pair.inner };
            return Ok(Some(Elsewhere { source: other.source.name.clone(), entry, is_judged }));
        }
    }
    Ok(None)
}

impl Elsewhere {
    /// Compares its matches with those that the other source has recorded, unless it has a past of its own here.
    pub fn lend(&self, past: &mut Past, lineage: &mut Lineage) {
        if lineage.batches.is_empty() {
            past.repeats = Repeats::Any;
            lineage.source.clone_from(&self.source);
            lineage.names = Descent::names_of(&self.entry).into_iter().collect();
            lineage.batches = self.entry.alerts.iter().copied().collect();
        }
    }
}
