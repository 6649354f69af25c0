//! The parts of a divided log all list the matches from before the division, but a match stands for only one line.
//!
//! So the parts are put in an order, and one that is judged again leaves those before it a match for each of their equal
//! lines. They are counted then, and not at the division. journal/bugs/lost_alerts_hide_new_matches.md says why.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::future::ready;
use std::ops::Bound::{Excluded, Included};
use std::ops::Range;

use futures::TryStreamExt;
use spoor_alerts::{Ceded, Claim, Lineage, Part};
use spoor_catalog::{CatalogError, FileEntry, SourceState, Stream};
use spoor_model::rotation::{former_names, split, uncompressed};
use spoor_model::{BlockInfo, FIRST_ASIDE, Reading, TimeRange};
use spoor_store::ReadError;

use super::lines::{Equality, ZONES_APART};
use super::plan::{Gift, Plan, add_matches_of};
use super::prints::{Dating, Print};
use super::saved;
use super::subject::{Context, unavailable};

/// Of the matches that the plan's lines claim, those that stand for equal lines of other entries.
pub async fn ceded_to_other_parts(
    context: &Context<'_>,
    plan: &Plan,
    reading: Reading,
    claimants: &HashMap<Claim, Print>,
) -> Result<Ceded, ReadError> {
    if claimants.is_empty() {
        return Ok(Ceded::default());
    }
    let (ledger, mut parts) = (context.ledger, Vec::new());
    let mut of_all = Lineage { recounts: true, ..plan.lineage.clone() };
    let times = claimants.values().map(times_of).fold(TimeRange::EMPTY, TimeRange::hull);
    let mut own_batches = None;
    for entry in earlier_parts(context, plan).await.map_err(unavailable)? {
        let reach = match entry.facts.reading == reading || times == TimeRange::ALL {
            true => times,
            false => TimeRange { from: times.from.minus(ZONES_APART), to: times.to.plus(ZONES_APART) },
        };
        let mut lineage = Lineage { source: of_all.source.clone(), ..Lineage::default() };
        add_matches_of(ledger, &entry, &mut lineage).await.map_err(unavailable)?;
        if !entry.time().overlaps(reach) || lineage.names.is_disjoint(&plan.lineage.names) {
            continue;
        }
        let batches_of = |it: &Lineage| ledger.all_alert_batches_of(it.batches.clone());
        let own: &BTreeSet<_> = match &mut own_batches {
            Some(batches) => batches,
            unread => unread.insert(batches_of(&plan.lineage).await.map_err(unavailable)?),
        };
        let batches = batches_of(&lineage).await.map_err(unavailable)?;
        if batches.is_disjoint(own) {
            continue;
        }
        let claims = claims_of(context, plan, &entry, reach, claimants).await?;
        if !claims.is_empty() {
            of_all.names.extend(lineage.names);
            of_all.batches.extend(lineage.batches);
            parts.push(Part { batches, claims });
        }
    }
    if parts.is_empty() {
        return Ok(Ceded::default());
    }
    let recorded = context.node.rules.recorded(&[of_all], former_names).await.map_err(unavailable)?;
    Ok(recorded[0].share_out(&parts))
}

/// Those that an equal line can have.
fn times_of(print: &Print) -> TimeRange {
    if print.dating == Dating::Stated { TimeRange::at(print.time) } else { TimeRange::ALL }
}

/// How many lines that stay in the entry make each claim.
async fn claims_of(
    context: &Context<'_>,
    plan: &Plan,
    entry: &FileEntry,
    reach: TimeRange,
    claimants: &HashMap<Claim, Print>,
) -> Result<Vec<(Claim, usize)>, ReadError> {
    let is_wanted = |row: &BlockInfo| row.first_record >= FIRST_ASIDE || row.time.overlaps(reach);
    let Some(saved) = saved::in_rows(context, entry, None, Equality::Text, Vec::new(), is_wanted).await?
    else {
        // Recording a match twice loses nothing.
        let in_doubt = claimants.iter().filter(|(_, print)| entry.time().overlaps(times_of(print)));
        return Ok(in_doubt.map(|(claim, _)| (*claim, 1)).collect());
    };
    let taken = match gift_of(plan, entry) {
        Some(Gift::Lines { numbers, .. }) => &numbers[..],
        _ => &[],
    };
    let mut counts = HashMap::<u64, usize>::new();
    for line in saved.lines.iter().filter(|line| taken.binary_search(&line.number).is_err()) {
        *counts.entry(line.hash).or_default() += 1;
    }
    Ok(claimants.iter().filter_map(|(claim, print)| Some((*claim, *counts.get(&print.hash)?))).collect())
}

fn gift_of<'a>(plan: &'a Plan, entry: &FileEntry) -> Option<&'a Gift> {
    plan.givers.iter().find(|it| it.entry.file.id == entry.file.id).map(|it| &it.gift)
}

/// The entries that may be parts of its log and come before it, in their order. A new version comes after all.
async fn earlier_parts(context: &Context<'_>, plan: &Plan) -> Result<Vec<FileEntry>, CatalogError> {
    let redone = plan.givers.iter().find(|it| matches!(it.gift, Gift::Whole(u64::MAX))).map(|it| &it.entry);
    let is_stranger = |other: &FileEntry| {
        let shares_no_name =
            |it: &Stream| it.alerted_as.iter().all(|name| !plan.lineage.names.contains(name));
        let is_of_its_source = |it: &SourceState| it.source.name == plan.lineage.source;
        context.ledger.snapshot().source(other.file.source).is_some_and(is_of_its_source)
            && other.facts.stream.as_ref().is_some_and(shares_no_name)
    };
    let is_earlier = |other: &FileEntry| {
        let finds = |own: &FileEntry| keys_of_parts(other).iter().any(|it| it.contains(&own.file.key));
        other.records() > 0
            && !other.alerts.is_empty()
            && !is_stranger(other)
            && !matches!(gift_of(plan, other), Some(Gift::Whole(_) | Gift::Matches(_)))
            // One that cannot find this part leaves it nothing.
            && redone.is_none_or(|own| rank(other) < rank(own) || !finds(own))
    };
    let mut found = BTreeMap::new();
    for giver in plan.sources() {
        found.extend(is_earlier(giver).then(|| (rank(giver), giver.clone())));
        for Range { start, end } in keys_of_parts(giver) {
            let entries = context.ledger.files(giver.file.source, (Included(&start), Excluded(&end)));
            let earlier: Vec<_> = entries.try_filter(|it| ready(is_earlier(it))).try_collect().await?;
            found.extend(earlier.into_iter().map(|it| (rank(&it), it)));
        }
    }
    Ok(found.into_values().collect())
}

/// Indexing again does not change it. Rests come first, since a division leaves them the last of equal lines, which rules meet first.
fn rank(entry: &FileEntry) -> (bool, u64, String) {
    (entry.facts.stream.as_ref().is_none_or(|it| !it.is_rest), entry.stream_id(), entry.file.key.clone())
}

/// Where its log's other parts are looked for: under the names that it has had, and their rotated forms. A part that has
/// itself left those looks everywhere, since the others may have too. Only that takes a reading of its source's whole ledger.
fn keys_of_parts(entry: &FileEntry) -> Vec<Range<String>> {
    let Some(stream) = &entry.facts.stream else { return Vec::new() };
    let names = stream.alerted_as.iter().chain(&stream.first_name).map(String::as_str);
    let names = BTreeSet::from_iter(names.chain([entry.name()]));
    let is_part = stream.is_rest || stream.log != stream.id;
    if !is_part && names.len() == 1 {
        return Vec::new();
    }
    let stem = |key| {
        let key = uncompressed(key);
        let extension = split(key).1.rsplit_once('.').filter(|(stem, _)| !stem.is_empty());
        &key[..key.len() - extension.map_or(0, |(_, it)| it.len() + 1)]
    };
    // What follows is punctuation, or the mark of a displaced entry. Both sort before a slash.
    let stems = BTreeSet::from_iter(names.into_iter().map(stem));
    let ranges = Vec::from_iter(stems.into_iter().map(|it| String::from(it)..format!("{it}/")));
    match is_part && ranges.iter().any(|it| !it.contains(&entry.file.key)) {
        true => Vec::from([String::new()..char::MAX.into()]),
        false => ranges,
    }
}
