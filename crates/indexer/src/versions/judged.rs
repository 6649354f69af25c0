//! Asks the ledger which versions it has judged. The catalog leaves [clues](Clue::of_bytes) of each whose entry ends.

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{CatalogError, Clue, FileEntry, FileOutcome, Ledger};
use spoor_model::{FileRef, FileVersion, SourceId, Tag, Timestamp};

use super::kept::KeptVersions;
use super::owed::Judged;
use crate::failure::was_unreadable;

const LOOKUPS_AT_ONCE: usize = 32;

/// For the commit that takes the entry's lines, since a leader of 0.5.0 leaves none by itself.
pub(crate) fn clue_of(entry: &FileEntry) -> Option<Clue> {
    let version = &entry.file.version;
    (version.etag.inode().is_none() && entry.knows_a_text())
        .then(|| Clue::unguarded(Clue::of_bytes(entry.name(), version)))
}

/// A note of waiting files or a late notification that names such a version must not make a gap.
pub(crate) async fn was_read(ledger: &Ledger, object: &FileRef) -> Result<bool, CatalogError> {
    Ok(!ledger.leads(object.source, Clue::of_bytes(&object.key, &object.version)).await?.is_empty())
}

fn was_fetched(entry: &FileEntry) -> bool {
    let is_put_off = entry.outcome == FileOutcome::Forgotten && entry.file.version.etag == Tag::Unknown;
    let was_tried = !was_unreadable(entry) || entry.records() > 0 || entry.facts.dismissed;
    !is_put_off && (was_tried || entry.facts.digest.is_some())
}

/// The key in its own source, and in those that may have had it before.
fn places(ledger: &Ledger, source: SourceId, key: &str) -> Vec<(SourceId, String)> {
    let pairs = ledger.snapshot().nestings().into_iter();
    let others = pairs.filter_map(|pair| pair.counterpart(source, key).filter(|_| !pair.is_repeat()));
    [(source, key.to_owned())].into_iter().chain(others).collect()
}

impl<'a> Judged<'a> {
    /// With no clues yet.
    pub async fn of(ledger: &Ledger, kept: &KeptVersions<'_>, key: &'a str) -> Result<Self, CatalogError> {
        let (mut fetched, mut unfetched) = (Vec::new(), Vec::new());
        for (source, key) in places(ledger, kept.source.id, key) {
            let Some(state) = ledger.snapshot().source(source) else { continue };
            let own = ledger.file(source, &key).await?;
            let lacks_last = own.as_ref().is_some_and(|it| !was_fetched(it));
            let has_failures = state.totals.files_failed + state.totals.files_dismissed > 0;
            let earlier =
                if lacks_last || has_failures { ledger.displaced(source, &key).await? } else { Vec::new() };
            for entry in own.into_iter().chain(earlier) {
                if was_fetched(&entry) && (lacks_last || !entry.is_displaced()) {
                    fetched.push(entry);
                } else if entry.outcome.failure().is_some_and(|it| it.is_unfetched()) {
                    unfetched.push(entry);
                }
            }
        }
        let last = fetched.into_iter().max_by_key(|it| (it.file.version.modified, it.facts.generation));
        let last = last.map(|it| it.file.version);
        let (dismissed, gaps): (Vec<_>, Vec<_>) = unfetched.into_iter().partition(|it| it.facts.dismissed);
        let [dismissed, gaps] =
            [dismissed, gaps].map(|it| it.into_iter().map(|it| it.file.version).collect());
        // An entry with an ID is of a release that kept one of every file.
        let owed_from = kept.owed_from.or(last.as_ref().filter(|it| it.id.is_some()).map(|it| it.modified));
        let (owed_from, clues) = (owed_from.unwrap_or(Timestamp::MAX), Default::default());
        Ok(Self { key, owed_from, clues_from: kept.clues_from(), last, gaps, dismissed, clues })
    }

    /// Looks up the clues that decide on these versions.
    pub async fn learn(
        &mut self,
        ledger: &Ledger,
        source: SourceId,
        newest_first: &[FileVersion],
    ) -> Result<(), CatalogError> {
        let ask = |clue| async move { ledger.leads(source, clue).await.map(|it| it.first().map(|_| clue)) };
        let found = stream::iter(self.clues_to_ask(newest_first)).map(ask).buffered(LOOKUPS_AT_ONCE);
        self.clues.extend(found.try_collect::<Vec<_>>().await?.into_iter().flatten());
        Ok(())
    }
}
