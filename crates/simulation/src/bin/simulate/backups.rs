//! Backs up through all faults, on any node and at times on two at once. In the end the index is deleted and restored,
//! and must have all that was known when the last acknowledged backup began.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use spoor_alerts::{DeliveryState, ListedAlert};
use spoor_backup::{Options, Restore, Segments, Session};
use spoor_model::{Environment, ObjectKind};
use spoor_simulation::{Link, Status};
use spoor_store::Store;
use spoor_store::testing::Faults;
use tokio::time::{sleep, timeout};

use crate::history::Versions;
use crate::logs::{LOG_FOLDERS, describe_alert};
use crate::workload::every_file;
use crate::world::{Machine, Node, World};
use crate::{crews, lists, searching, sightings};

const URL: &str = "s3://backup";

#[derive(Default)]
pub struct Backups {
    /// By number, of those that were acknowledged as whole.
    known: Mutex<BTreeMap<u64, Known>>,
}

/// What the catalog held before a backup began.
#[derive(Clone)]
pub struct Known {
    copied: Versions,
    marks: Vec<String>,
    /// With whether the catalog had it as delivered.
    alerts: BTreeMap<String, bool>,
    /// The list's entries, each with the files that had landed before it.
    listed: BTreeMap<String, Versions>,
}

impl Backups {
    pub async fn keep_making(&self, world: &World) {
        let operator = |pause| async move {
            loop {
                sleep(world.up_to(pause)).await;
                let Some(machine) = world.pick(&world.alive()) else { continue };
                let patience = if world.one_in(4) { world.up_to(2.0) } else { Duration::from_secs(60) };
                tokio::select! {
                    biased;
                    () = machine.process.wait_for(|status| status == Status::Crashed) => world.note("cut backups", ""),
                    () = sleep(patience) => world.note("cut backups", ""),
                    outcome = self.back_up(world, &machine) => outcome.unwrap_or_else(|it| world.note("failed backups", it)),
                }
            }
        };
        tokio::join!(operator(4.0), operator(20.0));
    }

    pub fn check_one_is_whole(&self) -> Result<()> {
        ensure!(!self.known.lock().is_empty(), "no backup was made");
        Ok(())
    }

    async fn back_up(&self, world: &World, machine: &Machine) -> Result<()> {
        let node = machine.node.borrow().clone().context("the node has not started")?;
        let known = known_to(world, &node).await?;
        let target = world.backup_link(machine.process.clone());
        match world.below(8) {
            0 => target.set_faults(Faults { error_rate: 0.3, ..Faults::s3() }),
            1 => target.set_faults(Faults { stall_rate: 0.1, stall: world.up_to(10.0), ..Faults::s3() }),
            2 => target.set_faults(Faults { swallows_writes: true, ..Faults::s3() }),
            _ => {}
        }
        let segments = if world.one_in(4) { Segments::All } else { Segments::Copies };
        let options = Options {
            keep: Some(1 + world.below(2) as usize),
            segments: Some(segments),
            ..Options::default()
        };
        let (index, target) = (Arc::new(machine.link.hiding(LOG_FOLDERS)), Arc::new(target));
        let session =
            Session::open(node.catalog, index, (URL.into(), target), options, node.environment).await?;
        let report = session.run().await?;
        world.note(if report.missing.is_empty() { "backups" } else { "partial backups" }, report.number);
        self.known.lock().extend(report.missing.is_empty().then_some((report.number, known)));
        Ok(())
    }

    /// Gives what the new index must have, and the alerts that had been delivered before. Nodes start as soon as they may,
    /// and the restore is cut short again and again.
    pub async fn destroy_and_restore(
        &self,
        world: &Arc<World>,
        environment: Environment,
    ) -> Result<(Known, BTreeSet<String>)> {
        world.alive().iter().for_each(|machine| machine.process.set(Status::Crashed));
        // Stalled writes land.
        sleep(Duration::from_secs(30)).await;
        for object in world.bucket.list(None).try_collect::<Vec<_>>().await? {
            if !object.location.as_ref().starts_with(LOG_FOLDERS) {
                world.bucket.delete(&object.location).await?;
            }
        }
        world.is_restored.store(true, Relaxed);
        let delivered = std::mem::take(&mut world.history.lock().delivered);
        let (last, known) = self.known.lock().pop_last().context("no backup was made")?;

        let index: Store = Arc::new(Link::new(world.bucket.clone(), Arc::default(), 1).hiding(LOG_FOLDERS));
        let backup: Store = Arc::new(world.backup_link(Arc::default()));
        let open = |number| {
            Restore::open(
                (URL.into(), backup.clone()),
                ("s3://index".into(), index.clone()),
                number,
                world.final_format(),
            )
        };
        let restore = async || {
            let mut restore = open(None).await?;
            while let Restore::New(plan) = &restore
                && !plan.missing.is_empty()
            {
                let earlier = plan.others.range(..plan.restored.number).next_back();
                restore = open(Some(*earlier.context("no whole backup is left")?.0)).await?;
            }
            let filling = match restore {
                Restore::New(plan) if plan.restored.number < last => bail!("backup {last} is gone"),
                Restore::New(plan) => plan.begin(&environment).await?,
                Restore::Begun(filling, _) => *filling,
            };
            if world.alive().is_empty() {
                (0..=world.below(3)).for_each(|number| _ = world.boot(format!("restored{number}")));
                sleep(world.up_to(20.0)).await;
            }
            let lacking = filling.finish().await?;
            ensure!(lacking.is_empty(), "a whole backup lacks {lacking:?}");
            Ok(())
        };
        let is_done = async || {
            let exists = async |key: &str| world.bucket.head(&key.into()).await.is_ok();
            exists("catalog/head").await && !exists("catalog/restoring").await
        };
        while !is_done().await {
            let patience = if world.one_in(2) { world.up_to(2.0) } else { Duration::from_secs(300) };
            match timeout(patience, restore()).await {
                Ok(outcome) => outcome?,
                Err(_) => world.note("cut restores", ""),
            }
            sleep(world.up_to(10.0) + Duration::from_secs(1)).await;
        }
        Ok((known, delivered))
    }
}

async fn all_alerts(node: &Node) -> Result<Vec<ListedAlert>> {
    Ok(node.alerts.list(Default::default()).await?.try_collect().await?)
}

async fn known_to(world: &World, node: &Node) -> Result<Known> {
    let marks = world.history.lock().marks.iter().filter(|(_, is)| **is).map(|(it, _)| it.clone()).collect();
    let entries = every_file(&node.catalog.confirmed_ledger().await?).await?;
    let is_delivered =
        |it: &ListedAlert| it.delivery.iter().all(|(_, state)| *state == DeliveryState::Delivered);
    let alerts = all_alerts(node).await?.into_iter().filter(|alert| !alert.unreadable);
    let history = world.history.lock();
    Ok(Known {
        copied: entries.iter().filter(|it| it.facts.copied).map(|it| history.attempts[&it.file.id]).collect(),
        marks,
        listed: history.listed.clone(),
        alerts: alerts.map(|alert| (alert.id.clone(), is_delivered(&alert))).collect(),
    })
}

pub async fn check_restored(
    world: &World,
    node: &Node,
    known: &Known,
    sent_before: &BTreeSet<String>,
) -> Result<()> {
    node.indexer.settle().await?;
    let (found, present) = (searching::every_version(world, node).await?, world.history.lock().present());
    let ledger = node.catalog.confirmed_ledger().await?;
    let (snapshot, _pin) = (ledger.snapshot(), node.catalog.pin(ledger.snapshot()));
    ensure!(known.marks.iter().all(|mark| snapshot.register(mark).is_some()), "a register was not restored");

    let (mut ids, mut recorded) = (BTreeSet::new(), BTreeSet::new());
    for alert in all_alerts(node).await? {
        let (described, sent) = (describe_alert(&alert.rule, &alert.raw), &world.history.lock().delivered);
        let is_first = crews::is_ours(&alert)
            || lists::is_ours(&alert)
            || sightings::is_ours(&alert)
            || recorded.insert(described.clone());
        ensure!(ids.insert(alert.id.clone()) && is_first, "recorded twice after the restore: {described}");
        // `check_live` below refuses one that is wrongly historical.
        let is_withheld = lists::is_ours(&alert) && alert.historical;
        ensure!(
            is_withheld || sent.contains(&alert.id) || sent_before.contains(&alert.id),
            "never delivered: {described}"
        );
        let is_repeated = sent.contains(&alert.id) && known.alerts.get(&alert.id) == Some(&true);
        ensure!(!is_repeated, "sent again, though the backup had it as delivered: {described}");
    }
    ensure!(known.alerts.keys().all(|id| ids.contains(id)), "an alert was not restored");

    for (name, version) in present.iter().chain(&known.copied) {
        if snapshot.source(name.source).is_some() {
            let visible = found.get(name);
            ensure!(visible >= Some(version), "{name:?} is {visible:?} after the restore, not {version:?}");
            ensure!(name.alerts(*version).all(|it| recorded.contains(&it)), "{name:?} lacks an alert");
        }
    }

    if world.has_first_seen {
        let alerts = Vec::from_iter(all_alerts(node).await?.into_iter().filter(sightings::is_ours));
        let was_delivered =
            |id: &str| sent_before.contains(id) || world.history.lock().delivered.contains(id);
        sightings::check(world, &alerts, &found, was_delivered)?;
    }
    if world.has_list {
        let entries = lists::hunted_entries(node).await?;
        let alerts = Vec::from_iter(all_alerts(node).await?.into_iter().filter(lists::is_ours));
        let history = world.history.lock();
        lists::check(&history, &entries, &alerts, &found)?;
        let (saved, delivered) = (Vec::from_iter(found), sent_before | &history.delivered);
        lists::check_live(&known.listed, &entries, &saved, &alerts, &delivered)?;
    }

    let batches = ledger.alert_batches(0).map_ok(|batch| batch.meta.object.key(ObjectKind::Alerts).into());
    for key in batches.try_collect::<Vec<_>>().await?.into_iter().chain(ledger.named_objects()) {
        world.bucket.head(&key).await.with_context(|| format!("{key} is only in the backup"))?;
    }
    if world.has_cold_storage {
        crate::cold::check(world, snapshot).await?;
    }
    Ok(())
}
