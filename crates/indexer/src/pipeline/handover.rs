//! Finds the text of a file that has come from another source, and has that source let go of it.

use std::sync::Arc;

use spoor_catalog::{Amend, CatalogError, Command, FileEntry, Ledger, Overlap, PublishedFile, Snapshot};
use spoor_model::SourceId;

use super::admit::Admitted;
use super::lineage::is_dated;
use super::marks::Marker;
use super::moves::Elsewhere;
use super::tools::Tools;
use super::untraced::Untraced;
use super::uploaded_rotation::generations_of;
use crate::exclusions::{Exclusions, divisions};
use crate::node::Node;

/// Whether its source no longer follows its file.
fn is_given_up(snapshot: &Snapshot, divisions: &[Overlap<'_>], entry: &FileEntry) -> bool {
    let exclusions =
        snapshot.source(entry.file.source).and_then(|it| Exclusions::among(divisions, &it.source).ok());
    exclusions.is_some_and(|it| it.contain(entry.name()))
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
            entries.extend(earlier_selves(ledger, divisions, other, &key, file).await?);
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
    divisions: &[Overlap<'_>],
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
    entries.retain(|entry| {
        (is_dated(entry) || is_renamed(entry)) && is_given_up(ledger.snapshot(), divisions, entry)
    });
    Ok(entries)
}

/// Adds to the commit of these files that other sources let go of what they have taken over.
pub(super) fn with_handovers(node: &Node, admitted: &[Admitted], publish: Command) -> Command {
    let Command::Publish { files, .. } = &publish else { return publish };
    let snapshot = &node.catalog.latest();
    let handover = |(admitted, new): (&Admitted, &PublishedFile)| {
        let Elsewhere { entry, is_continued, .. } = admitted.moves_from.as_ref()?;
        let source = entry.file.source;
        let is_due = source != new.file.source && entry.is_listed() && (*is_continued || !entry.facts.gone);
        let change =
            if *is_continued { Amend::Forget } else { entry.giving_way_to(&new.file.version, &new.facts) };
        let is_redone = files.iter().any(|it| it.replaces == Some(entry.file.id));
        (is_due && !is_redone && is_given_up(snapshot, &divisions(node, snapshot), entry))
            .then(|| (source, entry.amend(change)))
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
