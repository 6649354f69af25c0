//! Deletes from a backup's place what no kept backup needs, so that erased lines and expired alerts leave it too.
//!
//! An object that a catalog has stopped naming is never named again. So these deletions are safe however late they come,
//! and whatever other backups have run meanwhile.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use futures::{StreamExt, TryStreamExt};
use serde::Serialize;
use spoor_catalog::{AlertPosition, CatalogError, Ledger, RewrittenBatch};
use spoor_model::{Environment, ObjectKind, Timestamp};
use spoor_store::{Path, Store};

use crate::Error;
use crate::deletion::delete;
use crate::holds::Hold;
use crate::manifest::Manifest;

const DELETIONS_PER_STEP: usize = 1_000;

/// A backup that is kept beyond `keep`, until someone acts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum Spared {
    Upgrade { number: u64, format: u16 },
    Restore { number: u64, index: String, until: Timestamp },
}

pub(crate) fn spared(manifest: &Manifest, holds: &[Hold]) -> Vec<Spared> {
    let old =
        manifest.backups.iter().filter(|it| it.number < manifest.first_kept() && manifest.is_way_back(it));
    let held = holds.iter().filter(|it| it.backup.number < manifest.first_kept());
    old.map(|it| Spared::Upgrade { number: it.number, format: it.catalog.format() })
        .chain(held.map(|it| Spared::Restore {
            number: it.backup.number,
            index: it.index_url.clone(),
            until: it.until,
        }))
        .collect()
}

/// `listed` are the objects that were there before the newest backup chose its commit.
pub(crate) async fn prune(
    target: &Store,
    manifest: &mut Manifest,
    holds: &[Hold],
    mut listed: BTreeSet<Path>,
    latest_format: u16,
    environment: &Environment,
) -> Result<(), Error> {
    // A spared backup may be months old. It keeps its own alerts, and none that came after it.
    let (mut oldest, mut spared, first_kept) = (None, Vec::new(), manifest.first_kept());
    let held = holds.iter().map(|it| &it.backup).filter(|it| it.number < first_kept);
    for backup in manifest.backups.iter().rev().chain(held) {
        let ledger = match backup.catalog.open(target.clone(), latest_format).await {
            // It can give nothing back, and must not stop all pruning.
            Err(CatalogError::Missing(_)) if backup.number < first_kept => continue,
            opened => opened?,
        };
        let loose = backup.loose_objects.values().map(|copy| copy.key.as_str().into());
        ledger.named_objects().into_iter().chain(loose).for_each(|key| _ = listed.remove(&key));
        if backup.number < first_kept {
            spared.push((backup.alerts_through, backup.catalog.seq()));
        } else {
            oldest = Some((ledger, backup.last_expired.unwrap_or(0)));
        }
    }
    for step in Vec::from_iter(listed).chunks(DELETIONS_PER_STEP) {
        delete(target, step).await?;
    }
    let Some((oldest, last_expired)) = oldest else { return Ok(()) };
    let rewritten = oldest.batches_rewritten_after(manifest.rewrites_pruned_through).await?;
    let is_needed =
        |it: &RewrittenBatch| spared.iter().any(|&(through, seq)| it.position <= through && it.seq > seq);
    let (waiting, rewritten): (Vec<_>, Vec<_>) = rewritten.into_iter().partition(is_needed);
    for step in rewritten.chunks(DELETIONS_PER_STEP) {
        delete(target, &Vec::from_iter(step.iter().map(|it| it.old.key(ObjectKind::Alerts).into()))).await?;
    }
    let first_waiting = waiting.iter().map(|it| it.seq).min().unwrap_or(u64::MAX);
    let done = rewritten.iter().map(|it| it.seq).filter(|seq| *seq < first_waiting);
    manifest.rewrites_pruned_through = done.fold(manifest.rewrites_pruned_through, u64::max);
    let (through, mut passed_over) = (last_expired.max(manifest.alerts_pruned_through), Vec::new());
    let new = manifest.alerts_pruned_through + 1..=through;
    let spared_through = spared.iter().map(|(through, _)| *through).max().unwrap_or(0);
    for (first, last) in
        manifest.alerts_passed_over.iter().cloned().chain([new]).map(RangeInclusive::into_inner)
    {
        pass_over(first..=last.min(spared_through), &mut passed_over);
        prune_alerts(target, &oldest, first.max(spared_through + 1)..=last, &mut passed_over).await?;
    }
    if rewritten.is_empty()
        && (through, &passed_over) == (manifest.alerts_pruned_through, &manifest.alerts_passed_over)
    {
        return Ok(());
    }
    (manifest.alerts_pruned_through, manifest.alerts_passed_over) = (through, passed_over);
    manifest.save(target, environment).await
}

/// A batch that a destination waits for outlives later ones, and is looked at again each time.
async fn prune_alerts(
    target: &Store,
    ledger: &Ledger,
    stretch: RangeInclusive<AlertPosition>,
    passed_over: &mut Vec<RangeInclusive<AlertPosition>>,
) -> Result<(), Error> {
    let mut steps =
        ledger.alert_batches(stretch.start() - 1).take(stretch.count()).try_chunks(DELETIONS_PER_STEP);
    while let Some(batches) = steps.try_next().await.map_err(|failed| failed.1)? {
        let mut keys = Vec::new();
        for batch in &batches {
            if !batch.is_expired() || ledger.keeps_alerts(batch.meta.object).await? {
                pass_over(batch.position..=batch.position, passed_over);
            } else {
                keys.push(batch.meta.object.key(ObjectKind::Alerts).into());
            }
        }
        delete(target, &keys).await?;
    }
    Ok(())
}

fn pass_over(stretch: RangeInclusive<AlertPosition>, passed_over: &mut Vec<RangeInclusive<AlertPosition>>) {
    if !stretch.is_empty() {
        let before = passed_over.pop_if(|last| last.end() + 1 == *stretch.start());
        passed_over.push(*before.as_ref().unwrap_or(&stretch).start()..=*stretch.end());
    }
}
