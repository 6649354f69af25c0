//! Finds out whether a new object opens like another, under whatever key.
//!
//! Nearly every object is written once and shares nothing, so it is indexed before it is compared, and fetched only once. If its
//! opening then leads anywhere, that reading is thrown away.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{CatalogError, Clue, Guard, Lead, Ledger};
use spoor_model::rotation::are_namesakes;

use super::admit::{Admitted, trouble};
use super::crew::FileResult;
use super::identity::{Context, clue_of_places, has_two_times};
use super::origin::Origin;
use crate::task::Outcome;

const LOOKUPS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kin {
    /// Or it has been compared with them.
    None,
    InLedger,
    /// It can be compared once that one is committed.
    InBatch,
}

/// One for each file. It gives each object the clue that it is to leave.
pub(super) async fn find(
    context: &Context<'_>,
    files: &mut [Admitted],
    results: &[FileResult],
) -> Result<Vec<Kin>, Outcome> {
    let leads = stream::iter(0..files.len()).map(|at| leads_of(context.ledger, &files[at], &results[at]));
    let leads: Vec<_> = leads.buffered(LOOKUPS_AT_ONCE).try_collect().await.map_err(trouble)?;
    let repeats = stream::iter(0..files.len()).map(|at| repeats_a_row(context, &files[at], &results[at]));
    let repeats: Vec<_> = repeats.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
    let (mut found, mut in_batch) = (vec![Kin::None; files.len()], HashMap::<_, Vec<String>>::new());
    let mut order = Vec::from_iter(0..files.len());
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
        if repeats[at] || leads[at].iter().flatten().map(|lead| &lead.name).any(may_be_kin) {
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

async fn repeats_a_row(context: &Context<'_>, file: &Admitted, result: &FileResult) -> Result<bool, Outcome> {
    let Some(row) = result.first_row.as_ref().filter(|_| is_uncompared(file)) else { return Ok(false) };
    let places = context.ledger.leads(file.item.file.source, clue_of_places(result.mark));
    let is_spent = !places.await.map_err(trouble)?.is_empty();
    let is_new = !file.item.historical && has_two_times(result.findings.stated);
    Ok(is_spent
        || (is_new && !row.holders(context, &file.subject(context.node)).await.map_err(trouble)?.is_empty()))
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
