//! Finds the text of a file that has come from another source, and has that source let go of it.

use std::collections::HashSet;
use std::sync::Arc;

use spoor_catalog::{
    Amend, CatalogError, Command, FileEntry, FileOutcome, Ledger, Overlap, PublishedFile, Snapshot,
};
use spoor_model::SourceId;

use super::admit::Admitted;
use super::lineage::is_dated;
use super::marks::Marker;
use super::moves::{Elsewhere, seen_from_outside};
use super::rotation::{earlier_keys, uncompressed};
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

/// The entries of its own source whose text it extends.
fn own_past(Admitted { kin, .. }: &Admitted) -> impl Iterator<Item = &FileEntry> {
    kin.continues.iter().chain(&kin.rotated_from)
}

/// A log may have been rotated on its way, so a new text is also looked for under the other source's other keys.
pub(super) async fn trace(
    ledger: &Ledger,
    tools: &Tools,
    divisions: &[Overlap<'_>],
    file: &mut Admitted,
) -> Result<(), Untraced> {
    // A text that its source only remembers may be shown in the other one.
    let is_known = own_past(file).any(FileEntry::is_listed) || file.kin.duplicate_of.is_some();
    if file.item.is_redone {
        return Ok(());
    }
    if file.moves_from.as_ref().is_some_and(|it| it.is_judged) {
        return note_live_log(ledger, tools, divisions, file).await;
    }
    if is_known {
        // In a pair from 0.2.0, the other source may have read further before the log was rotated.
        let is_rotated = |it: &FileEntry| is_dated(it) && it.name() != file.item.file.key;
        if file.kin.duplicate_of.is_none() && file.kin.continues.as_ref().is_some_and(is_rotated) {
            trace_text(ledger, tools, divisions, file).await?;
        }
        return Ok(());
    }
    trace_text(ledger, tools, divisions, file).await?;
    for pair in divisions {
        let Some((other, key)) = pair.counterpart(file.item.file.source, &file.item.file.key) else {
            continue;
        };
        let is_earlier_version = |it: &FileEntry| {
            let is_continued =
                file.moves_from.as_ref().is_some_and(|from| from.is_continued && from.entry == *it);
            let is_shown = matches!(it.outcome, FileOutcome::Indexed { .. }) && !it.facts.gone;
            let has_changed = !it.file.version.same_content(&file.item.file.version);
            let is_comparable = it.facts.stream.is_some() && (is_dated(it) || it.facts.copied);
            is_shown
                && has_changed
                && is_comparable
                && !is_continued
                && is_given_up(ledger.snapshot(), divisions, it)
        };
        // So it is corrected, or loses the lines that both have, as it would had it stayed.
        let earlier = ledger.file(other, &key).await?.filter(is_earlier_version);
        let earlier = earlier.zip(ledger.snapshot().source(other));
        file.kin.predecessors.extend(earlier.map(|(it, other)| seen_from_outside(&other.source.name, it)));
    }
    Ok(())
}

/// A source shows an object's text twice from its upload under a rotated name until the live log is overwritten.
/// If it gives both up meanwhile, it never sees that.
async fn note_live_log(
    ledger: &Ledger,
    tools: &Tools,
    divisions: &[Overlap<'_>],
    file: &mut Admitted,
) -> Result<(), Untraced> {
    let input = file.input();
    let Some(moved) = file.moves_from.as_mut().filter(|_| file.folder.is_none()) else { return Ok(()) };
    let (rotated, Some(text)) = (&moved.entry.file, &moved.entry.facts.stream) else { return Ok(()) };
    for key in earlier_keys(&rotated.key).into_iter().filter(|it| it != uncompressed(&rotated.key)) {
        let Some(live) = ledger.file(rotated.source, &key).await? else { continue };
        // A later log without times may only say the same.
        let is_unique = is_dated(&live) || live.file.version.modified <= rotated.version.modified;
        let is_due = is_unique && live.is_listed() && is_given_up(ledger.snapshot(), divisions, &live);
        let Some(start) = live.facts.stream.as_ref().filter(|_| is_due) else { continue };
        let mut has_it = text.mark == start.mark;
        if text.sketch.first == start.sketch.first && text.mark.bytes > start.mark.bytes {
            let read = tools.read_marks(input.clone(), Marker::stopping_at([start.mark.bytes])).await;
            has_it = read.map_err(Untraced)?.is_some_and(|it| it.has_passed(start.mark));
        }
        if has_it {
            moved.live_log = Some(live);
            break;
        }
    }
    Ok(())
}

async fn trace_text(
    ledger: &Ledger,
    tools: &Tools,
    divisions: &[Overlap<'_>],
    file: &mut Admitted,
) -> Result<(), Untraced> {
    let mut entries = Vec::from_iter(file.moves_from.iter().map(|it| it.entry.clone()));
    for pair in divisions {
        if let Some((other, key)) = pair.counterpart(file.item.file.source, &file.item.file.key) {
            entries.extend(earlier_selves(ledger, divisions, other, &key, file).await?);
        }
    }
    // A memory adds nothing to the one that it has, and would make it an old file, which hides no repeats.
    entries.retain(|it| it.is_listed() || own_past(file).next().is_none());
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
            Some(Elsewhere { is_judged, ..Elsewhere::under_another_key(&other.source.name, entry) });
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

/// The versions that other sources have of the file.
fn versions_elsewhere(Admitted { kin, item, .. }: &Admitted) -> impl Iterator<Item = &FileEntry> {
    kin.predecessors.iter().filter(|it| it.file.source != item.file.source)
}

fn live_logs(admitted: &[Admitted]) -> impl Iterator<Item = &FileEntry> {
    admitted.iter().filter_map(|it| it.moves_from.as_ref()?.live_log.as_ref())
}

/// Marks as taken the versions in other sources that these files correct or another continues, so that they get no rest.
pub(super) fn take_superseded(admitted: &[Admitted], files: &mut [PublishedFile]) {
    let continued = admitted.iter().flat_map(|it| &it.moves_from).filter(|it| it.is_continued);
    let continued = continued.map(|it| &it.entry).chain(live_logs(admitted));
    let continued = HashSet::<_>::from_iter(continued.map(|it| it.file.id));
    for (admitted, new) in admitted.iter().zip(files) {
        let is_superseded = |it: &&FileEntry| {
            let is_replaced =
                !is_dated(it) && it.giving_way_to(&new.file.version, &new.facts) == Amend::Forget;
            is_replaced || admitted.kin.caught_up.contains(it) || continued.contains(&it.file.id)
        };
        let superseded = versions_elsewhere(admitted).filter(is_superseded);
        if let Some(log) = &mut new.log {
            log.taken.extend(superseded.map(|it| it.taken(false)));
        }
    }
}

/// Adds to the commit of these files that other sources let go of what they have taken over.
pub(super) fn with_handovers(node: &Node, admitted: &[Admitted], mut publish: Command) -> Command {
    let Command::Publish { files, .. } = &mut publish else { return publish };
    let mut handovers = Vec::new();
    for (admitted, new) in admitted.iter().zip(files.iter_mut()) {
        for entry in versions_elsewhere(admitted) {
            // A commit takes entries only from a file's own source.
            let taken =
                new.log.as_mut().map(|log| log.taken.extract_if(.., |it| it.id == entry.file.id).count());
            let change = if taken > Some(0) { Amend::Forget } else { Amend::Gone(true) };
            handovers.push((entry.file.source, entry.amend(change)));
        }
    }
    let files = &*files;
    let snapshot = &node.catalog.latest();
    let handover = |(admitted, new): (&Admitted, &PublishedFile)| {
        let Elsewhere { entry, is_continued, .. } = admitted.moves_from.as_ref()?;
        let source = entry.file.source;
        let is_due = source != new.file.source && entry.is_listed() && (*is_continued || !entry.facts.gone);
        let is_due = is_due && versions_elsewhere(admitted).all(|it| it.file.id != entry.file.id);
        let change =
            if *is_continued { Amend::Forget } else { entry.giving_way_to(&new.file.version, &new.facts) };
        let is_redone = files.iter().any(|it| it.replaces == Some(entry.file.id));
        (is_due && !is_redone && is_given_up(snapshot, &divisions(node, snapshot), entry))
            .then(|| (source, entry.amend(change)))
    };
    handovers.extend(admitted.iter().zip(files).filter_map(handover));
    let is_replaced = |entry: &FileEntry| files.iter().any(|it| it.replaces == Some(entry.file.id));
    let repeated = live_logs(admitted).filter(|it| !is_replaced(it));
    handovers.extend(repeated.map(|it| (it.file.source, it.amend(Amend::Forget))));
    // Only an entry's first amendment counts, and a file that has its text goes before one that has its key.
    handovers.sort_by_key(|(_, amendment)| amendment.change != Amend::Forget);
    if handovers.is_empty() {
        return publish;
    }
    let amend = |(source, amendment)| Command::Amend { source, files: vec![amendment] };
    Command::Together(handovers.into_iter().map(amend).chain([publish]).collect())
}
