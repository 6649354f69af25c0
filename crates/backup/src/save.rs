//! Makes one backup of a running catalog.
//!
//! A pin keeps segments and blobs from the collector, but it can lapse, and nothing keeps the catalog's own objects. So
//! when one turns out to be gone, the backup starts again from a newer commit. What it has copied stays, and what is
//! large is replaced seldom, so each attempt is shorter than the last.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectMeta;
use serde::{Deserialize, Serialize};
use spoor_catalog::{
    Catalog, CatalogError, Command, CommitError, Image, Ledger, RecordedBatch, Refusal, RegisterUpdate,
    Snapshot,
};
use spoor_model::{Environment, ObjectId, ObjectKind, SegmentId, Seq, Timestamp};
use spoor_store::{Path, Store, object_key, object_path};
use tokio::time::Instant;

use crate::Error;
use crate::changes::Changes;
use crate::checker::{Checker, Checks, Item};
use crate::copier::{Copied, Copier, Counter};
use crate::descent::{self, Past};
use crate::holds::Hold;
use crate::listing::{
    AUDIT, AUTHORITY, Area, CATALOG, fingerprint, is_as_long, is_empty, is_lasting, list_replaced,
    loose_objects,
};
use crate::loose::LooseCopier;
use crate::lost_copies::lost_copies;
use crate::manifest::{Alerts, Backup, LooseObject, Manifest, Segments};
use crate::prune::{Spared, prune, spared};
use crate::records::{KNOWS_NEW_IDS, LastBackup, encode};

const KEPT_MAX: usize = 30;
const ATTEMPTS: usize = 20;
const BATCHES_PER_STEP: usize = 2_048;
const SAVE_PROGRESS_EVERY: Duration = Duration::from_secs(10);
/// An index that lacks more is being destroyed, and is no longer worth a backup.
const MISSING_MAX: usize = 10_000;

/// The first two are remembered in the backup, and stay as they were if they are left out.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Options {
    /// How many backups to keep.
    pub keep: Option<usize>,
    pub segments: Option<Segments>,
    /// Lets go of the backups that are kept only as the way back from an upgrade.
    pub drop_old_formats: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub number: u64,
    pub taken_at: Timestamp,
    pub commit: Seq,
    pub copied: Copied,
    /// What was missing or corrupt in the index. What is corrupt is copied too, since the rest of it may be nowhere else.
    pub missing: BTreeSet<String>,
    pub spared: Vec<Spared>,
    /// Why what only older backups needed is still there.
    pub cleanup_error: Option<String>,
}

/// A place that has been found fit for this catalog's backups.
pub struct Session {
    catalog: Catalog,
    index: Store,
    url: String,
    target: Store,
    environment: Environment,
    manifest: Manifest,
    /// The [`Manifest::last_images`] of the one that is stored.
    stored_images: BTreeSet<u64>,
    drop_old_formats: bool,
    alerts: Alerts,
    counter: Counter,
    copier: Copier,
    checks: Option<Checks>,
    /// Of those that [`list_replaced`] gives for the target.
    held: BTreeSet<Path>,
    /// Those of them that are not known to be as the last backup left them.
    doubted: BTreeSet<Path>,
    /// What else the index lacks. It is reported, but is no reason to keep an earlier backup.
    lacking: BTreeSet<String>,
}

enum Stop {
    /// The catalog has moved on, and something that this attempt needed has been deleted.
    Outdated,
    Failed(Error),
}

impl<E: Into<Error>> From<E> for Stop {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl Session {
    /// Writes nothing.
    pub async fn open(
        catalog: Catalog,
        index: Store,
        (url, target): (String, Store),
        options: Options,
        environment: Environment,
    ) -> Result<Self, Error> {
        if options.keep.is_some_and(|keep| !(1..=KEPT_MAX).contains(&keep)) {
            return Err(Error::Refused(format!("`keep` must be from 1 to {KEPT_MAX}")));
        }
        let is_empty = is_empty(&target).await?;
        let mut manifest = match Manifest::load(&target).await? {
            Some(manifest) => manifest,
            None if is_empty => Manifest::empty(),
            None => return Err(Error::Refused(format!("{url} is neither empty nor a backup"))),
        };
        manifest.keep = options.keep.unwrap_or(manifest.keep);
        manifest.segments = options.segments.unwrap_or(manifest.segments);
        // Nodes that start on an emptied bucket make an empty catalog. Its first scheduled backup must not replace the one
        // that is needed now.
        let alerts = alerts_copied(&manifest, &catalog.confirmed_ledger().await?).ok_or_else(|| {
            Error::Refused(format!(
                "{url} holds a backup of another index, or of a later state of this one; back up to another place"
            ))
        })?;
        let stored_images = manifest.last_images();
        if manifest.place == 0 {
            manifest.place = environment.random();
        }
        let (counter, held) = (Counter::default(), BTreeSet::new());
        let copier = Copier::new(index.clone(), target.clone(), counter.clone()).without_comparing(CATALOG);
        Ok(Self {
            catalog,
            index,
            url,
            target,
            environment,
            manifest,
            stored_images,
            drop_old_formats: options.drop_old_formats,
            alerts,
            counter,
            copier,
            checks: None,
            held,
            doubted: BTreeSet::new(),
            lacking: BTreeSet::new(),
        })
    }

    /// Has blobs and alerts checked too.
    pub fn checking(self, checks: Checks) -> Self {
        Self { checks: Some(checks), ..self }
    }

    pub fn counter(&self) -> Counter {
        self.counter.clone()
    }

    /// It may be dropped at any point.
    pub async fn run(mut self) -> Result<Report, Error> {
        // This also ends any backup to the same place that is still under way.
        self.save_progress().await?;
        self.allow_new_ids().await?;
        // Listed before the commit is chosen, so what that does not name of these, no later commit will.
        let objects = list_replaced(&self.target).await?;
        let changed = objects.iter().filter(|it| !self.manifest.fingerprints.contains(&fingerprint(it)));
        self.doubted = changed.map(|it| it.location.clone()).collect();
        let listed = BTreeSet::from_iter(objects.iter().map(|it| it.location.clone()));
        self.held = listed.clone();
        let trusted = &listed - &self.doubted;
        let backup = self.attempt_until_current().await?;
        let is_sound = |it: &ObjectMeta| match trusted.contains(&it.location) {
            true => self.manifest.fingerprints.contains(&fingerprint(it)),
            false => !self.doubted.contains(&it.location),
        };
        let has_written = self.held != listed || trusted != listed;
        let objects = if has_written { list_replaced(&self.target).await? } else { objects };
        self.manifest.fingerprints = objects.iter().filter(|it| is_sound(it)).map(fingerprint).collect();
        let Backup { number, taken_at, .. } = backup;
        let (commit, missing) = (backup.catalog.seq(), &backup.missing | &self.lacking);
        self.manifest.add(backup, !self.drop_old_formats);
        self.save_manifest().await?;
        if missing.is_empty() {
            self.record(taken_at).await;
        }
        let (format, holds) =
            (self.catalog.latest_format(), Hold::all_in(&self.target, self.environment.now()).await);
        let spared = spared(&self.manifest, holds.as_deref().unwrap_or_default());
        let pruned = async {
            prune(&self.target, &mut self.manifest, &holds?, listed, format, &self.environment).await
        };
        let cleanup_error = pruned.await.err().map(|error| error.to_string());
        Ok(Report { number, taken_at, commit, copied: self.counter.read(), missing, spared, cleanup_error })
    }

    /// See [`crate::needs_old_ids`].
    async fn allow_new_ids(&self) -> Result<(), Error> {
        if self.catalog.latest().register(KNOWS_NEW_IDS).is_some() {
            return Ok(());
        }
        let registers = vec![RegisterUpdate::set(KNOWS_NEW_IDS, None, "")];
        match self.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await {
            Ok(_) | Err(CommitError::Refused(Refusal::RegisterChanged(_))) => Ok(()),
            Err(error) => Err(Error::Unavailable(error.to_string())),
        }
    }

    async fn attempt_until_current(&mut self) -> Result<Backup, Error> {
        let mut has_distrusted = false;
        for _ in 0..ATTEMPTS {
            match self.attempt().await {
                Ok(backup) => return Ok(backup),
                Err(Stop::Outdated) => {}
                // A bad read may have been copied, by this backup or one that was cut short.
                Err(Stop::Failed(Error::Catalog(CatalogError::Corrupt(_)))) if !has_distrusted => {
                    let checked = self.manifest.backups.iter().flat_map(|it| it.catalog.objects());
                    let checked = BTreeSet::from_iter(checked);
                    self.held.retain(|key| checked.contains(key) || !key.as_ref().starts_with("catalog/"));
                    has_distrusted = true;
                }
                Err(Stop::Failed(error)) => return Err(error),
            }
        }
        Err(Error::Unavailable("the index's objects are replaced faster than they can be copied".into()))
    }

    async fn attempt(&mut self) -> Result<Backup, Stop> {
        let (pin, taken_at) = (self.catalog.pin(&self.catalog.latest()), self.environment.now());
        let catalog = Image::of(&self.catalog.confirmed_ledger().await?);
        if let Some(key) = self.copy_named(catalog.objects()).await?.first() {
            return Err(CatalogError::Missing(key.clone()).into());
        }
        self.mend_catalog(&catalog).await?;
        // From here on the copy is read: that checks it, and no compaction deletes it.
        let (ledger, last) = (
            catalog.open(self.target.clone(), self.catalog.latest_format()).await?,
            self.manifest.backups.last().cloned(),
        );
        let mut changes = Changes::since(last.as_ref(), &ledger, &self.copier.from).await?;
        let mut missing =
            self.copy_items(self.needed(ledger.snapshot(), &changes.segments_with_copies)).await?;
        // An earlier backup may still have its copies.
        let is_lost = |id: &&SegmentId| ledger.snapshot().segment(**id).is_some_and(|it| it.is_lost());
        missing.extend(
            changes.segments_with_copies.iter().filter(is_lost).map(|id| id.key(ObjectKind::Segment)),
        );
        drop(pin);
        let lost =
            ledger.snapshot().segments().filter(|it| it.is_lost() && self.manifest.segments == Segments::All);
        self.lacking = lost.map(|it| it.meta.id.key(ObjectKind::Segment)).collect();
        missing.extend(self.copies_lost_by(&ledger).await?.iter().map(|id| id.key(ObjectKind::Segment)));

        let mut scrubbed = last.as_ref().map(|it| it.scrubbed.clone()).unwrap_or_default();
        let old_folders = scrubbed.next_audit_folders(&ledger).await?;
        changes.audit_folders = old_folders.into_iter().chain(changes.audit_folders).collect();
        let old_batches = scrubbed.next_batches(&ledger, self.alerts.through).await?;
        self.copy_alerts(&ledger, old_batches).await?;
        missing.extend(self.alerts.missing.iter().cloned());
        check_count(&missing)?;
        let (since, known) = last.as_ref().and_then(|it| Some((&it.catalog, it.last_expired?))).unzip();
        let mut backup = Backup {
            last_expired: known.max(Some(ledger.last_batch_expired_since(since).await?)),
            number: last.as_ref().map_or(1, |last| last.number + 1),
            taken_at,
            missing,
            has_partial_copies: true,
            took_all_segments: self.manifest.segments == Segments::All,
            scrubbed,
            alerts_through: self.alerts.through,
            audit_folder: self.copy_audit(last.as_ref(), &changes).await?,
            loose_objects: self.copy_loose_objects(last.as_ref(), ledger.snapshot()).await?,
            segments_with_copies: changes.segments_with_copies,
            catalog,
        };
        if last.is_some_and(|it| it.loose_objects.contains_key(AUTHORITY) || it.missing.contains(AUTHORITY))
            && !backup.loose_objects.contains_key(AUTHORITY)
        {
            backup.missing.insert(AUTHORITY.into());
        }
        Ok(backup)
    }

    /// Only what the last backup lacked is read otherwise. Kept backups share these objects, so none is replaced unless
    /// its origin is sound.
    async fn mend_catalog(&mut self, catalog: &Image) -> Result<(), Stop> {
        let (format, last) = (self.catalog.latest_format(), self.manifest.backups.last());
        let old = BTreeSet::from_iter(last.into_iter().flat_map(|it| it.catalog.objects()));
        let doubted = Vec::from_iter(catalog.objects().into_iter().filter(|key| self.doubted.contains(key)));
        if doubted.iter().any(|key| old.contains(key))
            && catalog.check(self.target.clone(), format).await.is_err()
        {
            match catalog.check(self.index.clone(), format).await {
                Err(CatalogError::Missing(_)) => return Err(Stop::Outdated),
                checked => checked?,
            }
            if !self.copier.copy_all(doubted.clone()).await?.is_empty() {
                return Err(Stop::Outdated);
            }
            catalog.check(self.target.clone(), format).await?;
        }
        doubted.iter().for_each(|key| _ = self.doubted.remove(key));
        Ok(())
    }

    async fn copies_lost_by(&self, ledger: &Ledger) -> Result<BTreeSet<SegmentId>, CatalogError> {
        let may_have_gaps = ledger.snapshot().sources().any(|it| it.totals.files_failed > 0);
        let Some(earlier) = self.manifest.last_with_all_lines().filter(|_| may_have_gaps) else {
            return Ok(BTreeSet::new());
        };
        let lost = async {
            lost_copies(
                ledger,
                &earlier.catalog.open(self.target.clone(), self.catalog.latest_format()).await?,
            )
            .await
        };
        match lost.await {
            // That backup can give nothing back.
            Err(CatalogError::Missing(_) | CatalogError::Corrupt(_)) => Ok(BTreeSet::new()),
            lost => lost,
        }
    }

    /// What the snapshot names, but for what can be derived again.
    fn needed(&self, snapshot: &Snapshot, with_copies: &BTreeSet<SegmentId>) -> Vec<Item> {
        let takes_all = self.manifest.segments == Segments::All;
        let segments = snapshot.segments().filter(|it| takes_all || with_copies.contains(&it.meta.id));
        let blobs = if takes_all { snapshot.lasting_blobs() } else { snapshot.vital_blobs() };
        let segments = segments.filter(|it| !it.is_lost()).map(|it| Item::Segment(it.meta.clone()));
        segments.chain(Item::blobs(snapshot, blobs)).collect()
    }

    /// Gives the keys of those that are missing or corrupt. They are tried each time, since someone may put them right.
    async fn copy_items(&mut self, mut items: Vec<Item>) -> Result<BTreeSet<String>, Stop> {
        let is_held = |item: &&Item| {
            item.keys().iter().all(|key| self.held.contains(key) && !self.doubted.contains(key))
        };
        self.manifest.checked =
            &self.manifest.checked & &items.iter().filter(is_held).map(Item::id).collect();
        items.iter().flat_map(Item::keys).for_each(|key| _ = self.doubted.remove(&key));
        let mut missing = self.copy_named(items.iter().flat_map(Item::keys).collect()).await?;
        items.retain(|item| {
            !self.manifest.checked.contains(&item.id())
                && item.keys().iter().all(|key| self.held.contains(key))
        });
        let unsound = self.checker().mend(items.clone()).await?;
        self.manifest.checked.extend(items.iter().map(Item::id));
        for item in unsound {
            self.manifest.checked.remove(&item.id());
            missing.extend(item.keys().iter().map(Path::to_string));
            if let Item::Segment(meta) = item {
                // So that it is rebuilt while its files exist. If this fails, the next backup does it.
                let cause = "a backup found it corrupt".into();
                let _ = self.catalog.commit(Command::MarkDamaged { segment: meta.id, cause }).await;
            }
        }
        Ok(missing)
    }

    fn checker(&self) -> Checker<'_> {
        Checker { copier: &self.copier, checks: self.checks }
    }

    /// Gives those that the index lacks although its catalog still names them.
    async fn copy_named(&mut self, mut keys: Vec<Path>) -> Result<BTreeSet<String>, Stop> {
        keys.retain(|key| !self.held.contains(key));
        let missing = BTreeSet::from_iter(self.copier.copy_all(keys.clone()).await?);
        self.held.extend(keys.into_iter().filter(|key| !missing.contains(key)));
        if !missing.is_empty() && !missing.is_subset(&self.catalog.confirmed_ledger().await?.named_objects())
        {
            return Err(Stop::Outdated);
        }
        Ok(missing.iter().map(Path::to_string).collect())
    }

    /// The `old` ones are only checked.
    async fn copy_alerts(&mut self, ledger: &Ledger, old: Vec<ObjectId>) -> Result<(), Stop> {
        self.alerts.catalog = Image::of(ledger);
        let unsound = self.checker().mend(old.into_iter().map(Item::Alerts).collect()).await?;
        let mut once_missing = Vec::from_iter(unsound.iter().map(Item::id));
        let rewritten = ledger
            .batches_rewritten_after(self.manifest.backups.last().map_or(0, |it| it.catalog.seq()))
            .await?;
        let passed = rewritten.into_iter().filter(|it| it.position <= self.alerts.through).map(|it| it.new);
        for object in
            Vec::from_iter(self.alerts.missing.iter().filter_map(|key| ObjectId::from_key(key)).chain(passed))
        {
            once_missing.extend(ledger.keeps_alerts(object).await?.then_some(object));
        }
        self.alerts.missing = self.copy_batches(once_missing).await?;

        let mut steps = ledger.alert_batches(self.alerts.through).try_chunks(BATCHES_PER_STEP);
        let mut saved = Instant::now();
        while let Some(batches) = steps.try_next().await.map_err(|failed| failed.1)? {
            let mut objects = Vec::new();
            for batch @ RecordedBatch { meta, .. } in &batches {
                if !batch.is_expired() || ledger.keeps_alerts(meta.object).await? {
                    objects.push(meta.object);
                }
            }
            let missing = self.copy_batches(objects).await?;
            self.alerts.missing.extend(missing);
            check_count(&self.alerts.missing)?;
            self.alerts.through = batches.last().map_or(self.alerts.through, |last| last.position);
            if saved.elapsed() >= SAVE_PROGRESS_EVERY {
                self.save_progress().await?;
                saved = Instant::now();
            }
        }
        Ok(())
    }

    /// As [`Self::copy_items`].
    async fn copy_batches(&self, objects: Vec<ObjectId>) -> Result<BTreeSet<String>, Stop> {
        let keys = objects.iter().map(|id| id.key(ObjectKind::Alerts).into()).collect();
        let mut missing = BTreeSet::from_iter(self.copier.copy_all(keys).await?);
        let mut copied = Vec::from_iter(objects.into_iter().map(Item::Alerts));
        copied.retain(|item| !missing.contains(&item.keys()[0]));
        missing.extend(self.checker().mend(copied).await?.iter().flat_map(Item::keys));
        if !missing.is_empty() {
            let now = self.catalog.confirmed_ledger().await?;
            for object in Vec::from_iter(missing.iter().filter_map(|key| ObjectId::from_key(key.as_ref()))) {
                if !now.keeps_alerts(object).await? {
                    return Err(Stop::Outdated);
                }
            }
        }
        Ok(missing.iter().map(Path::to_string).collect())
    }

    /// Records are stored before the catalog knows of them, so the newest folders are listed. Gives where the next
    /// backup is to begin.
    async fn copy_audit(&self, last: Option<&Backup>, changes: &Changes) -> Result<String, Error> {
        let first = object_path(last.map_or(AUDIT, |last| &last.audit_folder));
        self.copier.mirror_tree(AUDIT, &first, &changes.audit_folders, is_as_long, |_| {}).await?;
        Ok(object_key(changes.last_audit_folder.as_ref().map_or(&first, |(_, folder)| folder)))
    }

    async fn copy_loose_objects(
        &mut self,
        last: Option<&Backup>,
        snapshot: &Snapshot,
    ) -> Result<BTreeMap<String, LooseObject>, Error> {
        let (none, objects) = (BTreeMap::new(), loose_objects(&self.index, &Area::of(snapshot)).await?);
        let known = last.map_or(&none, |last| &last.loose_objects);
        let Self { copier, environment, held, doubted, .. } = &*self;
        let mut copies = LooseCopier { copier, environment, known, held, doubted }.copy_all(objects).await?;
        for key in copies.values().map(|copy| Path::from(copy.key.as_str())) {
            self.doubted.remove(&key);
            self.held.insert(key);
        }
        for (name, copy) in known {
            // The index has lost it, so this is the only copy.
            if is_lasting(name) && !copies.contains_key(name) && self.held.contains(&copy.key.as_str().into())
            {
                copies.insert(name.clone(), copy.clone());
                self.lacking.insert(name.clone());
            }
        }
        Ok(copies)
    }

    async fn save_progress(&mut self) -> Result<(), Error> {
        self.manifest.unfinished = Some(self.alerts.clone());
        self.save_manifest().await
    }

    async fn save_manifest(&mut self) -> Result<(), Error> {
        descent::note(&self.catalog, &self.manifest, &self.stored_images).await?;
        self.manifest.save(&self.target, &self.environment).await?;
        self.stored_images = self.manifest.last_images();
        Ok(())
    }

    /// Only for status, so the backup stands if this fails.
    async fn record(&self, taken_at: Timestamp) {
        let expected = self.catalog.latest().register(LastBackup::REGISTER).map(|it| it.version);
        let value = encode(&LastBackup { url: self.url.clone(), taken_at });
        let registers = vec![RegisterUpdate::set(LastBackup::REGISTER, expected, value)];
        if let Err(error) = self.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await {
            tracing::warn!(%error, "status will not show the backup that was just made");
        }
    }
}

/// `None` unless the backups there are of this catalog's own past.
fn alerts_copied(manifest: &Manifest, ledger: &Ledger) -> Option<Alerts> {
    let (now, past) = (Image::of(ledger), Past { ledger, place: manifest.place });
    if let Some(own) = manifest.unfinished.as_ref().filter(|it| past.has(&it.catalog)) {
        return Some(own.clone());
    }
    let Some(last) = manifest.backups.last() else {
        return manifest.unfinished.is_none().then(|| Alerts {
            through: 0,
            missing: BTreeSet::new(),
            catalog: now,
        });
    };
    let missing = last.missing.iter().filter(|key| key.starts_with(ObjectKind::Alerts.folder()));
    past.has_backup(last).then(|| Alerts {
        through: last.alerts_through,
        missing: missing.cloned().collect(),
        catalog: now,
    })
}

fn check_count(missing: &BTreeSet<String>) -> Result<(), Error> {
    if missing.len() > MISSING_MAX {
        return Err(Error::Refused(format!(
            "the index lacks over {MISSING_MAX} objects that its catalog names"
        )));
    }
    Ok(())
}
