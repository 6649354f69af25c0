//! Files that move between two nested sources as their exclusions change. What they have matched is not news.

use std::sync::Arc;

use spoor_alerts::Lineage;
use spoor_catalog::{
    Amend, CatalogError, Clue, Command, FileEntry, FileFacts, FileOutcome, Ledger, Overlap, PublishedFile,
    Snapshot, Stream, Succession,
};
use spoor_model::{FileRef, Reading, SourceId};
use spoor_store::{has_grown, inode_of};

use super::admit::Admitted;
use super::lineage::{Descent, is_dated};
use super::marks::Marker;
use super::past::{Past, Repeats};
use super::tools::Tools;
use super::untraced::Untraced;
use super::uploaded_rotation::generations_of;
use crate::exclusions::Exclusions;
use crate::node::Node;

/// The file as the other source has it, or remembers it. Or an object as it was before its log was rotated.
pub(super) struct Elsewhere {
    source: String,
    entry: FileEntry,
    /// It moves now, and all of it has met the rules there.
    pub is_judged: bool,
    /// The file starts with the entry's text.
    is_continued: bool,
}

/// The pairs of sources between which files move. Only a node knows which server a profile leads to.
pub(crate) fn divisions<'a>(node: &Node, snapshot: &'a Snapshot) -> Vec<Overlap<'a>> {
    let server = |it: &spoor_catalog::SourceState| node.config.cloud.server_of(&it.source.settings.access);
    let mut pairs = snapshot.nestings();
    pairs.retain(|pair| pair.is_division() && server(pair.outer) == server(pair.inner));
    pairs
}

/// Whether its source no longer follows its file.
fn is_given_up(snapshot: &Snapshot, entry: &FileEntry) -> bool {
    let exclusions =
        snapshot.source(entry.file.source).and_then(|it| Exclusions::of(snapshot, &it.source).ok());
    exclusions.is_some_and(|it| it.contain(entry.name()))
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
            }));
        }
    }
    Ok(None)
}

/// A log may have been rotated on its way, so a new text is also looked for under the other source's other keys.
pub(super) async fn trace(
    ledger: &Ledger,
    tools: &Tools,
    divisions: &[Overlap<'_>],
    file: &mut Admitted,
) -> Result<(), Untraced> {
    let is_known =
        file.kin.continues.is_some() || file.kin.rotated_from.is_some() || file.kin.duplicate_of.is_some();
    if is_known || file.item.is_redone || file.moves_from.as_ref().is_some_and(|it| it.is_judged) {
        return Ok(());
    }
    let mut entries = Vec::from_iter(file.moves_from.iter().map(|it| it.entry.clone()));
    for pair in divisions {
        if let Some((other, key)) = pair.counterpart(file.item.file.source, &file.item.file.key) {
            entries.extend(earlier_selves(ledger, other, &key, file).await?);
        }
    }
    let marked =
        Vec::from_iter(entries.into_iter().filter_map(|it| Some((it.facts.stream.as_ref()?.mark, it))));
    if marked.is_empty() {
        return Ok(());
    }
    // One byte more shows whether it goes on.
    let marker = Marker::stopping_at(marked.iter().flat_map(|(mark, _)| [mark.bytes, mark.bytes + 1]));
    let Some(text) = tools.read_marks(file.input(), marker).await.map_err(Untraced)? else { return Ok(()) };
    let held = marked.into_iter().filter(|(mark, _)| text.has_passed(*mark));
    if let Some((mark, entry)) = held.max_by_key(|(mark, entry)| (mark.bytes, entry.is_listed()))
        && let Some(other) = ledger.snapshot().source(entry.file.source)
    {
        let is_judged = text.mark() == mark && !entry.facts.unfinished;
        Arc::make_mut(&mut file.item).historical |= is_judged;
        file.moves_from =
            Some(Elsewhere { source: other.source.name.clone(), entry, is_judged, is_continued: true });
    }
    Ok(())
}

/// What the other source has given up that may have become this file, which it would call `key`.
async fn earlier_selves(
    ledger: &Ledger,
    other: SourceId,
    key: &str,
    Admitted { item, kin, .. }: &Admitted,
) -> Result<Vec<FileEntry>, CatalogError> {
    let mut entries = generations_of(ledger, other, key, kin.local.is_some()).await?;
    for clue in kin.local.iter().flat_map(|it| [it.identity, it.first_line]).collect::<Vec<_>>() {
        for lead in ledger.leads(other, clue).await? {
            entries.extend(ledger.follow(other, &lead).await?);
        }
    }
    // A log without times may say the same again, even in the same file. Moving and compressing keep a file's date.
    let is_renamed = |entry: &FileEntry| {
        let locals = kin.local.zip(entry.facts.stream.as_ref().and_then(|it| it.local));
        let has_its_date = entry.file.version.modified == item.file.version.modified;
        entry.name() != key && locals.is_some_and(|(own, old)| own.identity == old.identity || has_its_date)
    };
    entries.retain(|entry| (is_dated(entry) || is_renamed(entry)) && is_given_up(ledger.snapshot(), entry));
    Ok(entries)
}

/// Adds to the commit of these files that other sources let go of what they have taken over.
pub(super) fn with_handovers(snapshot: &Snapshot, admitted: &[Admitted], publish: Command) -> Command {
    let Command::Publish { files, .. } = &publish else { return publish };
    let handover = |(admitted, new): (&Admitted, &PublishedFile)| {
        let Elsewhere { entry, is_continued, .. } = admitted.moves_from.as_ref()?;
        let source = entry.file.source;
        let is_due = source != new.file.source && entry.is_listed() && (*is_continued || !entry.facts.gone);
        let change = if *is_continued { Amend::Forget } else { entry.giving_way_to(new) };
        let is_redone = files.iter().any(|it| it.replaces == Some(entry.file.id));
        (is_due && !is_redone && is_given_up(snapshot, entry)).then(|| (source, entry.amend(change)))
    };
    let mut handovers = Vec::from_iter(admitted.iter().zip(files).filter_map(handover));
    // Only an entry's first amendment counts, and a file that has its text goes before one that has its key.
    handovers.sort_by_key(|(_, amendment)| amendment.change != Amend::Forget);
    if handovers.is_empty() {
        return publish;
    }
    let amend = |(source, amendment)| Command::Amend { source, files: vec![amendment] };
    Command::Together(handovers.into_iter().map(amend).chain([publish]).collect())
}

/// The keys that the entry's alerts were raised under, as another source must name them.
fn names_from_outside(source: &str, entry: &FileEntry) -> Vec<String> {
    Descent::names_of(entry).iter().map(|name| Lineage::name_in(source, name)).collect()
}

impl Elsewhere {
    pub fn under_another_key(source: &str, entry: FileEntry) -> Self {
        Self { source: source.to_owned(), entry, is_judged: false, is_continued: true }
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
