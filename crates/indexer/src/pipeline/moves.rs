//! Files that move between two nested sources as their exclusions change. What they have matched is not news.

use spoor_alerts::Lineage;
use spoor_catalog::{CatalogError, FileEntry, FileOutcome, Ledger, Overlap};
use spoor_model::FileRef;
use spoor_store::has_grown;

use super::lineage::Descent;
use super::past::{Past, Repeats};

/// The file as the other source has it, or remembers it.
pub(super) struct Elsewhere {
    source: String,
    entry: FileEntry,
    /// It moves now, and all of it has met the rules there.
    pub is_judged: bool,
}

pub(super) async fn find(
    ledger: &Ledger,
    overlaps: &[Overlap<'_>],
    file: &FileRef,
) -> Result<Option<Elsewhere>, CatalogError> {
    for pair in overlaps.iter().filter(|pair| pair.is_division()) {
        let Some((id, key)) = pair.counterpart(file.source, &file.key) else { continue };
        let Some(entry) = ledger.file(id, &key).await? else { continue };
        let is_shown = matches!(entry.outcome, FileOutcome::Indexed { .. }) && !entry.facts.gone;
        let is_same = entry.file.version.same_content(&file.version);
        // Long after its move, a log that is longer than it was may hold another text.
        if is_same || (is_shown && has_grown(&entry.file.version.etag, &file.version.etag)) {
            let is_judged = is_shown && is_same && !entry.facts.unfinished;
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
