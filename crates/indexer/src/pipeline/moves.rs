//! Files that move between two nested sources as their exclusions change. What they have matched is not news.

use spoor_alerts::Lineage;
use spoor_catalog::{
    CatalogError, Clue, FileEntry, FileFacts, FileOutcome, Ledger, Overlap, PublishedFile, Stream, Succession,
};
use spoor_model::{FileRef, Reading};
use spoor_store::{has_grown, inode_of};

use super::lineage::Descent;
use super::past::{Past, Repeats};

/// The file as the other source has it, or remembers it. Or an object as it was before its log was rotated.
pub(super) struct Elsewhere {
    pub source: String,
    pub entry: FileEntry,
    /// It moves now, and all of it has met the rules there.
    pub is_judged: bool,
    /// The file starts with the entry's text.
    pub is_continued: bool,
    /// The live log there, if the file is a rotated object that starts with all its text.
    pub live_log: Option<FileEntry>,
}

/// `is_first` if its own source has no entry for it.
pub(super) async fn find(
    ledger: &Ledger,
    divisions: &[Overlap<'_>],
    file: &FileRef,
    is_first: bool,
) -> Result<Option<Elsewhere>, CatalogError> {
    for pair in divisions {
        let Some((id, key)) = pair.counterpart(file.source, &file.key) else { continue };
        let Some(entry) = ledger.file(id, &key).await? else { continue };
        let is_shown = matches!(entry.outcome, FileOutcome::Indexed { .. }) && !entry.facts.gone;
        let is_same = entry.file.version.same_content(&file.version);
        // Long after its move, a log that is longer than it was may hold another text.
        let has_grown = is_shown && has_grown(&entry.file.version.etag, &file.version.etag);
        // An object is compared with the last version of its key, as it would be had it stayed.
        let is_next_version = inode_of(&file.version.etag).is_none() && (is_shown || is_first);
        if is_same || has_grown || is_next_version {
            let is_judged = is_shown && is_same && !entry.facts.unfinished;
            let other = if pair.outer.source.id == id { pair.outer } else { pair.inner };
            return Ok(Some(Elsewhere {
                source: other.source.name.clone(),
                entry,
                is_judged,
                is_continued: false,
                live_log: None,
            }));
        }
    }
    Ok(None)
}

/// The keys that the entry's alerts were raised under, as another source must name them.
fn names_from_outside(source: &str, entry: &FileEntry) -> Vec<String> {
    Descent::names_of(entry).iter().map(|name| Lineage::name_in(source, name)).collect()
}

/// The entry, for a file of another source to be compared with its matches.
pub(super) fn seen_from_outside(source: &str, mut entry: FileEntry) -> FileEntry {
    let names = names_from_outside(source, &entry);
    if let Some(stream) = &mut entry.facts.stream {
        stream.alerted_as = names;
    }
    entry
}

impl Elsewhere {
    pub fn under_another_key(source: &str, entry: FileEntry) -> Self {
        Self { source: source.to_owned(), entry, is_judged: false, is_continued: true, live_log: None }
    }

    /// Has its matches compared with those that the other source has recorded.
    pub fn lend(&self, past: &mut Past, lineage: &mut Lineage) {
        if lineage.batches.is_empty() {
            past.repeats = Repeats::Any;
        }
        lineage.names.extend(names_from_outside(&self.source, &self.entry));
        lineage.batches.extend(&self.entry.alerts);
    }

    /// Lets its new entry lead to those matches, for when it is rewritten or indexed again.
    pub fn bequeath(&self, succession: &mut Succession, stream: &mut Stream) {
        if !self.entry.alerts.is_empty() {
            unite(&mut succession.alerts, self.entry.alerts.clone());
            unite(&mut stream.alerted_as, names_from_outside(&self.source, &self.entry));
            unite(&mut stream.matched, self.entry.facts.stream.iter().flat_map(|it| it.matched.clone()));
        }
    }
}

fn unite<T: Ord>(sorted: &mut Vec<T>, more: impl IntoIterator<Item = T>) {
    sorted.extend(more);
    sorted.sort_unstable();
    sorted.dedup();
}

/// The memory of a removed source's file, for the source that may take it over.
pub(crate) fn keepsake(source: &str, entry: FileEntry, heir: FileRef) -> Option<PublishedFile> {
    let alerted_as = names_from_outside(source, &entry);
    let stream = Stream { id: heir.id.0, alerted_as, logs: Vec::new(), ..entry.facts.stream? };
    // That of no settings, so rules that only read the heir judge the old lines, as history.
    let reading = Reading { settings: 0, ..entry.facts.reading };
    // It may be rotated before the heir reads it.
    let hashes = stream.local.into_iter().flat_map(|it| [it.identity, it.first_line]);
    let clues = hashes.map(|hash| Clue { hash, newest: None }).collect();
    Some(PublishedFile {
        file: heir,
        replaces: None,
        outcome: FileOutcome::Forgotten,
        facts: FileFacts { reading, stream: Some(stream), ..FileFacts::default() },
        alerts: Vec::new(),
        log: Some(Succession { alerts: entry.alerts, clues, ..Succession::default() }),
    })
}
