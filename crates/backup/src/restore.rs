//! Makes an index from a backup, in three steps: a plan that writes nothing, a catalog on which nodes can start, and
//! the copying of all else while they run.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::{CatalogError, Revival, Snapshot};
use spoor_model::{Environment, ObjectKind, SourceId, TimeRange, Timestamp};
use spoor_store::{ReadError, Store, object_path, put_immutable};

use crate::Error;
use crate::copier::{Copier, Counter, OBJECTS_AT_ONCE};
use crate::filling::Filling;
use crate::holds::Holder;
use crate::listing::{Area, is_folder, list_replaced, loose_objects};
use crate::manifest::{Backup, LooseObject, Manifest};
use crate::records::{LastBackup, Restored, encode};
use crate::restoring::{MARKER, marker};

pub enum Restore {
    New(Box<Plan>),
    /// One that was cut short has made the catalog already, which is now as given.
    Begun(Box<Filling>, Arc<Snapshot>),
}

pub struct Plan {
    pub restored: Restored,
    /// The other backups that are kept there, by number.
    pub others: BTreeMap<u64, Timestamp>,
    /// What the catalog needs, cannot derive, and will not have.
    pub missing: BTreeSet<String>,
    revival: Revival,
    filling: Filling,
}

/// Only the operator knows it: an original that was lost looks like one that runs out of sight.
pub enum Purpose {
    Trial,
    TakeOver { index_url: String },
}

/// The times of a source that are not searchable until its files have been indexed again.
#[derive(Debug, PartialEq, Eq)]
pub struct Gap {
    pub source: String,
    pub time: TimeRange,
}

impl Restore {
    /// Writes nothing. It takes the newest backup, unless `number` names another.
    pub async fn open(
        (url, source): (String, Store),
        (index_url, index): (String, Store),
        number: Option<u64>,
        latest_format: u16,
    ) -> Result<Self, Error> {
        let existing = match Revival::has_catalog(index.clone()).await? {
            true if marker(&index).await?.is_none() => return Err(has_a_catalog()),
            true => Some(Revival::existing(index.clone(), latest_format).await?),
            false => None,
        };
        let begun = existing.as_ref().map(|it| Restored::of(it).ok_or_else(has_a_catalog)).transpose()?;
        let mut backups = kept_in(&source).await?;
        if begun.as_ref().is_some_and(|begun| backups.iter().all(|it| it.number != begun.number)) {
            backups.extend(Holder::held_for(&source, &index_url).await?);
        }
        let mut others = BTreeMap::from_iter(backups.iter().map(|it| (it.number, it.taken_at)));
        let backup = choose(&url, backups, number.or(begun.as_ref().map(|it| it.number)))?;
        others.remove(&backup.number);
        if begun.as_ref().is_some_and(|begun| begun.image != backup.catalog.id()) {
            return Err(has_a_catalog());
        }

        let mut objects = list_replaced(&source).await?;
        let held = BTreeSet::from_iter(objects.iter().map(|it| it.location.clone()));
        if let Some(key) = backup.catalog.objects().iter().find(|key| !held.contains(key)) {
            return Err(Error::Refused(format!("backup {} is damaged: {key} is missing", backup.number)));
        }
        let ledger = backup.catalog.open(source.clone(), latest_format).await?;
        let lasting = backup.loose_objects.iter().filter(|(name, copy)| **name == copy.key);
        let lasting = Vec::from_iter(lasting.map(|(name, _)| name.clone()));
        let mut needed = ledger.named_objects();
        needed.extend(lasting.iter().map(|key| key.as_str().into()));
        let (will_come, counter) = (&needed & &held, Counter::default());
        objects.retain(|it| will_come.contains(&it.location));
        let blobs = ledger.snapshot().vital_blobs().into_iter().map(|id| id.key(ObjectKind::Blob));
        let was_taken = |id| backup.took_all_segments || backup.segments_with_copies.contains(&id);
        let taken = ledger.snapshot().segments().filter(|it| was_taken(it.meta.id));
        let taken = taken.flat_map(|it| &it.meta.objects).map(|id| id.key(ObjectKind::Segment));
        let mut missing = backup.missing.clone();
        missing.extend(blobs.chain(taken).chain(lasting).filter(|key| !held.contains(&key.as_str().into())));
        let filling = Filling {
            holder: Holder { place: source.clone(), index_url, backup: backup.clone() },
            copier: Copier::new(source, index.clone(), counter.clone()),
            index: index.clone(),
            counter,
            objects,
            ledger: ledger.clone(),
            missing: missing.clone(),
            checks: None,
        };
        if let Some(snapshot) = existing {
            return Ok(Self::Begun(filling.into(), snapshot));
        }

        let mut revival = Revival::plan(ledger, index, &will_come, &missing).await?;
        // That the backup is a trial's says nothing of what it is restored for.
        revival.remove_register(Snapshot::TRIAL);
        let Backup { number, taken_at, .. } = backup;
        let restored = Restored {
            url,
            number,
            taken_at,
            image: backup.catalog.id(),
            takes_over_at: None,
            access: Default::default(),
        };
        Ok(Self::New(Plan { restored, others, missing, revival, filling }.into()))
    }
}

async fn kept_in(place: &Store) -> Result<Vec<Backup>, Error> {
    Ok(Manifest::load(place).await?.map(|manifest| manifest.backups).unwrap_or_default())
}

fn has_a_catalog() -> Error {
    Error::Refused("the index already has a catalog; restore to a place that has none".into())
}

fn choose(url: &str, backups: Vec<Backup>, number: Option<u64>) -> Result<Backup, Error> {
    let kept = Vec::from_iter(backups.iter().map(|it| it.number.to_string())).join(", ");
    let chosen = backups.into_iter().rfind(|it| number.is_none_or(|number| it.number == number));
    chosen.ok_or_else(|| match number.filter(|_| !kept.is_empty()) {
        Some(number) => Error::Refused(format!("{url} has no backup {number}; it keeps {kept}")),
        None => Error::Refused(format!("{url} holds no finished backup")),
    })
}

impl Plan {
    /// As the new index will have it.
    pub fn snapshot(&self) -> &Snapshot {
        self.revival.snapshot()
    }

    pub fn reads_a_queue(&self) -> bool {
        self.snapshot().sources().any(|state| state.source.settings.sqs_queue_url.is_some())
    }

    pub fn set_purpose(&mut self, purpose: Purpose) {
        match purpose {
            Purpose::Trial => self.set_register(Snapshot::TRIAL, Bytes::new()),
            Purpose::TakeOver { index_url } => self.restored.takes_over_at = Some(index_url),
        }
    }

    pub fn index(&self) -> &Store {
        &self.filling.index
    }

    /// Changes a register before any node can read it.
    pub fn set_register(&mut self, name: &str, value: Bytes) {
        self.revival.set_register(name, value);
    }

    pub fn remove_register(&mut self, name: &str) {
        self.revival.remove_register(name);
    }

    pub fn gaps(&self) -> Vec<Gap> {
        let mut times = BTreeMap::<SourceId, TimeRange>::new();
        for meta in self.snapshot().segments().filter(|it| it.damaged.is_some()).map(|it| &it.meta) {
            for source in &meta.sources {
                times.entry(*source).and_modify(|it| *it = it.hull(meta.time)).or_insert(meta.time);
            }
        }
        let gap = |(source, time): (SourceId, TimeRange)| {
            let state = self.snapshot().source(source)?;
            let time = TimeRange { from: time.from.max(state.searchable_from()), ..time };
            (!time.is_empty()).then(|| Gap { source: state.source.name.clone(), time })
        };
        times.into_iter().filter_map(gap).collect()
    }

    /// As [`Filling::hold`]. It fails if later backups have dropped this one since the plan was made.
    pub async fn hold(&self, environment: &Environment) -> Result<Option<Error>, Error> {
        let (holder, failure) = (&self.filling.holder, self.filling.hold(environment).await);
        if kept_in(&holder.place).await?.iter().all(|it| it.number != holder.backup.number) {
            holder.release().await;
            return Err(Error::Refused(
                "later backups have replaced this one meanwhile; run this again".into(),
            ));
        }
        Ok(failure)
    }

    /// Comes before any other write to the index, so that no source around the index takes its objects for logs.
    pub async fn mark_index(&self) -> Result<(), Error> {
        let marked = put_immutable(&self.filling.index, &MARKER.into(), encode(&self.restored)).await;
        marked.map_err(|error| Error::cannot("write", MARKER, ReadError::from(error)))
    }

    /// Makes the catalog, in a time that grows only with the snapshot. Nodes may start once this returns.
    pub async fn begin(mut self, environment: &Environment) -> Result<Filling, Error> {
        self.mark_index().await?;
        let lacking = self.copy_renamed().await?;
        self.missing.extend(lacking.iter().cloned());
        self.filling.missing.extend(lacking);
        // Only the marker has the way to the backup, since that goes when the restore ends.
        let restored = Restored { access: Default::default(), ..self.restored.clone() };
        self.revival.set_register(Restored::REGISTER, encode(&restored));
        if self.missing.is_empty() {
            let Restored { url, taken_at, .. } = self.restored;
            self.revival.set_register(LastBackup::REGISTER, encode(&LastBackup { url, taken_at }));
        }
        match self.revival.create(environment).await {
            Err(CatalogError::AlreadyExists) => Err(has_a_catalog()),
            created => Ok(created.map(|()| self.filling)?),
        }
    }

    /// Copies the loose objects that have other keys in the backup, where nodes would not find them. Gives those that it lacks.
    async fn copy_renamed(&self) -> Result<Vec<String>, Error> {
        let (Filling { index, copier, holder, .. }, area) = (&self.filling, Area::of(self.snapshot()));
        // One that has survived is no older than its copy.
        let left = loose_objects(index, &area).await?.into_iter().filter(|it| it.size > 0);
        let left = BTreeSet::from_iter(left.map(|it| it.location));
        let mut due = holder.backup.loose_objects.clone();
        // A backup of an earlier release may hold logs.
        due.retain(|name, copy| {
            *name != copy.key
                && !is_folder(name)
                && area.owns(&object_path(name))
                && !left.contains(&object_path(name))
        });
        let if_lacking = |(name, copy): (String, LooseObject)| async move {
            Ok((!copier.copy_listed(&copy.key.into(), &object_path(&name)).await?).then_some(name))
        };
        let copies = stream::iter(due).map(if_lacking).buffer_unordered(OBJECTS_AT_ONCE);
        copies.try_filter_map(|lacking| std::future::ready(Ok(lacking))).try_collect().await
    }
}
