//! A file that is to be indexed again and cannot be fetched is read from the index's copy of it, if there is one.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{FileEntry, Ledger, Snapshot, Undecoded};
use spoor_model::{ReadSettings, Reading, Source, Timestamp};
use spoor_store::{ReadError, Reader};

use crate::Error;
use crate::failure::settings_tag;
use crate::node::{Node, Place};
use crate::pipeline::admit::{Admitted, trouble};
use crate::pipeline::fetch::held_blocks::{HeldBlocks, report_row};
use crate::pipeline::fetch::index_copy;
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::fetch::whole_copy;
use crate::pipeline::index::crew::{Fault, FileResult};
use crate::readable::why_unreadable;
use crate::task::{Outcome, Reason};

const FILES_AT_ONCE: usize = 32;

/// Gives the positions of the files that must wait, since their copies cannot be read just now.
pub(crate) async fn use_copies(
    node: &Node,
    ledger: &Ledger,
    files: &mut [Admitted],
) -> Result<Vec<(usize, Outcome)>, Outcome> {
    let asked = stream::iter(0..files.len()).map(|at| needs_its_copy(node, ledger.snapshot(), &files[at]));
    let needs: Vec<bool> = asked.buffered(FILES_AT_ONCE).try_collect().await.map_err(trouble)?;
    let files = Vec::from_iter(files.iter_mut().zip(needs).filter(|(_, needs)| *needs).map(|(file, _)| file));
    let entries = files.iter().flat_map(|file| &file.replaces).collect();
    let (mut held, mut waiting) = (HeldBlocks::of(node, ledger, entries).await.map_err(trouble)?, Vec::new());
    for file in files {
        if let Err(error) = use_copy(node, ledger, &mut held, file).await {
            waiting.push((file.position, trouble(error)));
        }
    }
    Ok(waiting)
}

async fn use_copy(
    node: &Node,
    ledger: &Ledger,
    held: &mut HeldBlocks,
    Admitted { replaces, item, origin, leased, .. }: &mut Admitted,
) -> Result<(), Error> {
    let Some(entry) = replaces else { return Ok(()) };
    // A rebuild comes back to a file that it could not read, but an order to index again does not.
    if matches!(leased.task.reason, Reason::Reindex { .. }) {
        held.require_settled(entry)?;
    }
    // A damaged segment's rows may yet be read, and must not be given up.
    let Some(rows) = held.take_undamaged(entry) else { return Ok(()) };
    let index = &Reader::from(node.config.index.clone());
    for row in &rows {
        if let Err(error) = row.sidecar.read(index).await {
            return Err(report_row(node, entry, error).await);
        }
    }
    let may_have_expired = ledger.snapshot().source(item.source.id).is_some_and(|state| {
        Some(entry.time().from) < state.once_retained_from.max(Some(state.retained_from))
            && !state.lacks_lines_of(entry)
            // Only the file has those lines, and with today's reading nothing would fetch it again.
            && (entry.facts.gone || entry.is_displaced() || !state.may_have_misdated(entry))
    });
    let assembled = whole_copy::assemble(index, entry, rows.clone(), may_have_expired).await;
    let Some(copy) = assembled.map_err(Error::unavailable)? else { return Ok(()) };
    // 0.1.0 and 0.2.0 cut many a record into its lines.
    let fewest_records = if entry.facts.reading == Reading::default() { 0 } else { copy.records() };
    let item = Arc::make_mut(item);
    item.fewest_records = Some(fewest_records);
    item.text_of_file = entry.facts.stream.as_ref().map(|it| it.mark);
    item.is_of_rows = copy.blocks.first().is_some_and(|it| spoor_records::is_of_rows(&it.info));
    item.is_decoded = true;
    (item.numbering, item.rows_of_copy) = (copy.numbering(), rows.into());
    if item.source.settings.read.encoding.is_some() && entry.facts.undecoded != Undecoded::Nothing {
        for block in &copy.blocks {
            let text = index_copy::open(index, block).await.map_err(Error::unavailable)?;
            item.is_decoded &= text.is_none_or(|it| str::from_utf8(&it).is_ok());
        }
    }
    *origin = Origin::Copy(Arc::new(copy));
    Ok(())
}

/// Why a new reading must not replace that of a file which cannot be fetched.
pub(crate) fn why_worse<'a>(snapshot: &Snapshot, file: &Admitted, result: &'a FileResult) -> Option<&'a str> {
    match (&result.read, &file.origin) {
        (Err(Fault::Content(cause)), Origin::Copy(_)) => Some(cause),
        _ if file.item.is_read_as_indexed() => None,
        _ if reads_worse(file, result) => Some("what is left of its copy lacks what its records are read by"),
        _ => would_expire(snapshot, file, result)
            .then_some("it is gone, and these settings would date its lines past the retention"),
    }
}

/// Records that are read without the text around them may lose their fields or times, which could never be undone.
fn reads_worse(Admitted { origin, replaces, .. }: &Admitted, result: &FileResult) -> bool {
    let (Origin::Copy(copy), Some(old), doubts) = (origin, replaces, result.findings.doubts) else {
        return false;
    };
    let doubts = doubts.of_whole_records(old.facts.cut_short.is_some());
    let newly_doubted = if old.facts.reading.version > Reading::OF_FORMAT_4 { 0 } else { doubts.in_prose };
    copy.own_bytes.is_some()
        && (doubts.without_fields > old.facts.records_without_fields
            || doubts.guessed_times > old.facts.guessed_times + newly_doubted)
}

/// A mistaken setting may date a gone file's lines past the retention, and nothing could bring them back.
fn would_expire(
    snapshot: &Snapshot,
    Admitted { origin, replaces, .. }: &Admitted,
    result: &FileResult,
) -> bool {
    replaces.as_ref().is_some_and(|old| !origin.is_current() && dates_past_retention(snapshot, old, result))
}

/// Whether a new reading of an entry's lines may make some expire that have not.
pub(crate) fn dates_past_retention(
    snapshot: &Snapshot,
    old: &FileEntry,
    FileResult { time, findings, .. }: &FileResult,
) -> bool {
    let bound = snapshot.source(old.file.source).map_or(Timestamp::MIN, |it| it.retained_from);
    let earliest = if old.file.version.modified >= bound { findings.expiring.from } else { time.from };
    !time.is_empty() && (earliest < bound.min(old.time().from) || (time.to <= bound && bound < old.time().to))
}

async fn needs_its_copy(
    node: &Node,
    snapshot: &Snapshot,
    Admitted { replaces, item, leased, .. }: &Admitted,
) -> Result<bool, ReadError> {
    // 0.1.0 and 0.2.0 noted no copies in the ledger.
    let may_have_copy = |it: &&FileEntry| it.facts.copied || it.facts.reading == Reading::default();
    let (Some(entry), Some(_)) = (replaces.as_ref().filter(may_have_copy), leased.task.reason.redoes())
    else {
        return Ok(false);
    };
    match node.reader(Place::of(&item.source)) {
        _ if entry.is_displaced() => Ok(true),
        Ok(logs) => Ok(match why_unreadable(&logs, &entry.file.key, &entry.file.version).await? {
            // The copy has the text as the old encoding made it, so the file must be kept until it can be fetched.
            Some(ReadError::Denied(_) | ReadError::Archived) => {
                !was_decoded_otherwise(snapshot, &item.source, entry)
            }
            cause => cause.is_some(),
        }),
        Err(_) => Ok(false),
    }
}

/// Whether the entry's text is known to have been decoded by another encoding than the source's.
fn was_decoded_otherwise(snapshot: &Snapshot, source: &Source, entry: &FileEntry) -> bool {
    let (tag, now) = (entry.facts.reading.settings, &source.settings.read.encoding);
    let is_other = |old: &ReadSettings| old.encoding.is_some() && old.encoding != *now;
    snapshot.earlier_read_settings(source.id).iter().any(|old| is_other(old) && settings_tag(old) == tag)
}
