//! Finds out whether a new object opens like another, under whatever key.
//!
//! Nearly every object is written once and shares nothing, so it is indexed before it is compared, and fetched only once. If its
//! opening then leads anywhere, that reading is thrown away.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{CatalogError, Clue, Guard, Lead, Ledger};
use spoor_model::rotation::{are_namesakes, split};
use spoor_model::{FileId, Reading, SegmentMeta, TimeRange};

use crate::pipeline::admit::{Admitted, trouble};
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::identity::{Context, Hunt, clue_of_places, has_two_times};
use crate::pipeline::index::crew::FileResult;
use crate::task::Outcome;

const LOOKUPS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kin {
    /// Or it has been compared with them.
    None,
    InLedger,
    /// It can be compared once that one is committed.
    InBatch,
}

/// One for each file. It gives each object the clue that it is to leave. `segments` hold what was read.
pub(crate) async fn find(
    context: &Context<'_>,
    files: &mut [Admitted],
    results: &[FileResult],
    segments: &[SegmentMeta],
) -> Result<Vec<Kin>, Outcome> {
    let leads = stream::iter(0..files.len()).map(|at| leads_of(context.ledger, &files[at], &results[at]));
    let leads: Vec<_> = leads.buffered(LOOKUPS_AT_ONCE).try_collect().await.map_err(trouble)?;
    let hunt = &Hunt::of(results.iter().filter_map(|it| it.first_row.as_ref()));
    let by_rows =
        stream::iter(0..files.len()).map(|at| by_first_row(context, hunt, (files, results, segments), at));
    let (mut found, holders): (Vec<_>, Vec<_>) = by_rows.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
    // A file that has the first row of a later and smaller one may be a compaction that is dated between its parts.
    for (later, holder) in holders.into_iter().enumerate() {
        let Some(at) = files.iter().position(|it| Some(it.item.file.id) == holder) else { continue };
        let records = |at: usize| results[at].read.as_ref().map_or(0, |it| it.records);
        let is_uncompared = !files[at].plan.is_rewrite && !files[at].subject(context.node).has_kin;
        if found[at] == Kin::None && records(later) < records(at) && is_uncompared {
            let is_first =
                files.iter().all(|it| !it.leased.task.is_older_neighbour_of(&files[at].leased.task));
            found[at] = if is_first { Kin::InLedger } else { Kin::InBatch };
        }
    }
    let mut in_batch = HashMap::<_, Vec<String>>::new();
    let mut order = Vec::from_iter((0..files.len()).filter(|&at| found[at] == Kin::None));
    order.sort_by_key(|&at| is_uncompared(&files[at]));
    for at in order {
        let (file, result) = (&mut files[at], &results[at]);
        let (Origin::Bucket(_) | Origin::Skipped(_), Some(opening), Ok(_)) =
            (&file.origin, result.opening, &result.read)
        else {
            continue;
        };
        let (key, hash) = (&file.item.file.key, opening.clue());
        let may_be_moved = has_two_times(result.findings.stated) && !file.item.historical;
        let may_be_kin = |other: &String| may_be_moved || are_namesakes(key, other);
        let others = in_batch.entry((file.item.file.source, hash)).or_default();
        if leads[at].iter().flatten().map(|lead| &lead.name).any(may_be_kin) {
            found[at] = Kin::InLedger;
        } else if is_uncompared(file) && others.iter().any(may_be_kin) {
            found[at] = Kin::InBatch;
        } else {
            others.push(key.clone());
            let guard = match leads[at].first().map(|it| it.first()) {
                None => Guard::None,
                Some(None) if may_be_moved => Guard::Any(0),
                Some(newest) => Guard::Namesakes(newest.map_or(0, |lead| lead.stream)),
            };
            if file.plan.clues.iter().all(|clue| clue.hash != hash) {
                file.plan.clues.push(Clue { hash, guard });
            }
        }
    }
    Ok(found)
}

fn is_uncompared(file: &Admitted) -> bool {
    !file.plan.can_change && !file.item.is_redone
}

/// A Parquet file may be a rewrite of others if one has its first row. It must then be compared with all that were
/// [written before it](crate::writing_order), so those of its batch are saved first. Also gives the one of those that has the row.
async fn by_first_row(
    context: &Context<'_>,
    hunt: &Hunt,
    (files, results, segments): (&[Admitted], &[FileResult], &[SegmentMeta]),
    at: usize,
) -> Result<(Kin, Option<FileId>), Outcome> {
    let (file, result) = (&files[at], &results[at]);
    let is_open = result.read.is_ok() && !file.item.is_redone && !file.plan.is_rewrite;
    let Some(row) = result.first_row.as_ref().filter(|_| is_open) else {
        return Ok((by_first_line(context, file, result).await?, None));
    };
    let places = context.ledger.leads(file.item.file.source, clue_of_places(result.mark));
    if is_uncompared(file) && !places.await.map_err(trouble)?.is_empty() {
        return Ok((Kin::InLedger, None));
    }
    let older_within = |times: TimeRange| {
        let is_older = |(other, its): &(&Admitted, &FileResult)| {
            its.findings.stated.overlaps(times)
                && its.first_row.is_some()
                && other.leased.task.is_older_neighbour_of(&file.leased.task)
        };
        Vec::from_iter(files.iter().zip(results).filter(is_older).map(|(other, _)| other.item.file.id))
    };
    let (subject, is_first) = (file.subject(context.node), older_within(result.findings.stated).is_empty());
    // An old local file is compared by its rows only once they are known to lead somewhere.
    let was_hunted = file.plan.can_change && (!subject.is_old || subject.has_kin);
    if !has_two_times(result.findings.stated) || (is_first && was_hunted) {
        return Ok((Kin::None, None));
    }
    let holders = row.holders_in(hunt, context, &subject).await.map_err(trouble)?;
    if holders.iter().any(|it| !subject.is_old || split(it.name()).0 == file.leased.task.folder()) {
        return Ok((if is_first { Kin::InLedger } else { Kin::InBatch }, None));
    }
    let older = if is_first { Vec::new() } else { older_within(TimeRange::at(row.time)) };
    if older.is_empty() {
        return Ok((Kin::None, None));
    }
    let holder = row.holder_among(hunt, context, &subject, (&older, segments)).await.map_err(trouble)?;
    Ok((holder.map_or(Kin::None, |_| Kin::InBatch), holder))
}

/// Format 4 left no clue of how an object opens. One gets it at its turn in the upgrade, unless it has gone by then.
async fn by_first_line(context: &Context<'_>, file: &Admitted, result: &FileResult) -> Result<Kin, Outcome> {
    let state = context.ledger.snapshot().source(file.item.source.id);
    let may_lack_clues = state.is_some_and(|it| it.reindexing.is_upgrading() || it.totals.files_kept > 0);
    let is_new = result.read.is_ok() && is_uncompared(file) && !file.item.historical;
    let Some(line) = result.first_line.as_ref().filter(|_| may_lack_clues && is_new) else {
        return Ok(Kin::None);
    };
    let holders = line.holders(context, &file.subject(context.node)).await.map_err(trouble)?;
    let has_no_clue = holders.iter().any(|it| it.facts.reading.version <= Reading::OF_FORMAT_4);
    Ok(if has_no_clue { Kin::InLedger } else { Kin::None })
}

/// For each of its opening's clues.
async fn leads_of(
    ledger: &Ledger,
    file: &Admitted,
    result: &FileResult,
) -> Result<Vec<Vec<Lead>>, CatalogError> {
    let mut leads = Vec::new();
    if let Some(opening) = result.opening.filter(|_| is_uncompared(file)) {
        for clue in opening.clues() {
            leads.push(ledger.leads(file.item.file.source, clue).await?);
        }
    }
    Ok(leads)
}
