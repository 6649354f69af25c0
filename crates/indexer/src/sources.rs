//! Adding, changing and removing sources.

use std::sync::Arc;

use spoor_catalog::{Backfill, Command, CommitError, Refusal, RegisterUpdate, Snapshot};
use spoor_model::{Source, SourceSettings, Timestamp};
use spoor_store::{Location, Provider};
use tokio::time::Instant;

use crate::discovery::{
    Lister, backfill, baseline_register, history_end_register, inherit_baseline, note_baseline,
    overflow_registers, ranges_register, waiting_register, watermark_register,
};
use crate::kinds::keep_kinds_apart;
use crate::node::Place;
use crate::pipeline::OldLogs;
use crate::placement::{
    check_is_apart, check_is_folder, check_is_outside_index, check_settings, sources_near,
};
use crate::versions::kept::{end_if_replacing, owe_from, register_name as versioning_register};
use crate::versions::states::OldVersions;
use crate::{Error, Indexer, bequest, former_index};

/// A source that has passed its checks, and is not added yet.
pub struct CheckedSource {
    name: String,
    commands: Vec<Command>,
    /// What it was checked against.
    snapshot: Arc<Snapshot>,
    /// Has another source give up this one's files.
    handover: Option<Command>,
}

impl Indexer {
    pub async fn add_source(&self, name: &str, url: &str, settings: SourceSettings) -> Result<Source, Error> {
        self.add_checked_source(self.check_new_source(name, url, settings, None).await?).await
    }

    /// Checks that the URL can be listed and shares no file with another source, and notes which files are already there.
    ///
    /// The source `split_from` will exclude what the new one includes. One commit does both, so that no crash leaves those
    /// files in neither source. What was live for that source stays so for the new one.
    pub async fn check_new_source(
        &self,
        name: &str,
        url: &str,
        mut settings: SourceSettings,
        split_from: Option<&str>,
    ) -> Result<CheckedSource, Error> {
        let (node, typed, url) = (&self.node, url, Location::parse(url).map_err(Error::invalid)?.to_string());
        check_settings(node, &url, &settings).await?;
        let snapshot = node.catalog.confirmed().await?;
        if snapshot.source_named(name).is_some() {
            return Err(Error::invalid(Refusal::SourceExists(name.into())));
        }
        check_is_folder(node, Place { url: typed, access: &settings.access }).await?;
        former_index::exclude_noted(node, &snapshot, &url, &mut settings).await?;
        let place = Place { url: &url, access: &settings.access };
        check_is_outside_index(node, place)?;
        let parent = split_from.map(|name| named(&snapshot, name)).transpose()?;
        let (narrowed, handover) = parent.and_then(|parent| narrow(parent, &settings.include)).unzip();
        settings.split_from = narrowed.as_ref().map(|parent| parent.name.clone());
        let others = sources_near(&snapshot, &url)
            .into_iter()
            .map(|it| narrowed.as_ref().filter(|new| new.id == it.id).unwrap_or(it));
        check_is_apart(node, place, &settings, others.collect()).await?;
        let (baseline, indexes, unread) = match &narrowed {
            Some(parent) => {
                former_index::keep_excluded(node, parent, &mut settings).await?;
                (
                    inherit_baseline(&snapshot, name, &parent.name),
                    Vec::new(),
                    backfill::of_heir(node, &snapshot, parent),
                )
            }
            None => {
                let (baseline, indexes, landed_by) =
                    note_baseline(node, &snapshot, name, place, &settings).await?;
                (baseline, indexes, backfill::of_new_source(landed_by))
            }
        };
        let added_at = node.time_at(Place { url: &url, access: &settings.access }).from;
        former_index::exclude_found(node, &url, indexes, &mut settings).await?;
        // Kept, or each new worker would first try the wrong one.
        if let (None, Ok(Location::Bucket { provider: Provider::Aws, bucket, .. })) =
            (&settings.access.region, Location::parse(&url))
        {
            settings.access.region = node.config.cloud.region_found(&bucket, &settings.access);
        }
        let add = Command::AddSource { name: name.into(), url, added_at, settings };
        let commands =
            [add, baseline].into_iter().chain(backfill::set(node, &snapshot, name, unread)).collect();
        Ok(CheckedSource { name: name.into(), commands, snapshot, handover })
    }

    pub async fn add_checked_source(&self, source: CheckedSource) -> Result<Source, Error> {
        let (node, CheckedSource { ref name, mut commands, snapshot, handover }) = (&self.node, source);
        // In a new index nothing can have been dismissed.
        if let Some(owe_all) = owe_from(node, &snapshot, Timestamp::MIN)
            && sources(&snapshot).all(|it| it.is_internal() || !it.url.starts_with("s3:"))
        {
            match node.catalog.commit(owe_all).await {
                Ok(_) | Err(CommitError::Refused(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let is_split = handover.is_some();
        commands.extend(handover);
        node.catalog.commit(Command::Together(commands)).await?;
        let after = node.catalog.latest();
        let added = named(&after, name)?;
        // Any rival was checked against the source that had these files. Giving way would leave them in none.
        if is_split {
            return Ok(added);
        }
        // Of two that were added at the same moment, the later one gives way.
        let meanwhile =
            after.sources_added_since(&snapshot).map(|it| &*it.source).filter(|other| other.id < added.id);
        if let Err(refusal) =
            check_is_apart(node, Place::of(&added), &added.settings, meanwhile.collect()).await
        {
            self.remove(&added).await?;
            return Err(refusal);
        }
        Ok(added)
    }

    /// Replaces all its settings.
    pub async fn update_source(&self, name: &str, settings: SourceSettings) -> Result<Source, Error> {
        self.change_source(name, |_| Ok(settings.clone())).await
    }

    /// `change` is called again if someone else changes the settings first. Files that are indexed stay as they
    /// were read. Failed ones are tried again if reading changed.
    pub async fn change_source<E: From<Error>>(
        &self,
        name: &str,
        change: impl Fn(&SourceSettings) -> Result<SourceSettings, E>,
    ) -> Result<Source, E> {
        let catalog = &self.node.catalog;
        loop {
            let snapshot = catalog.confirmed().await.map_err(Error::from)?;
            let source = named(&snapshot, name)?;
            let mut settings = change(&source.settings)?;
            keep_kinds_apart(&snapshot, &source, &mut settings);
            former_index::keep_excluded(&self.node, &source, &mut settings).await?;
            self.check_change(&snapshot, &source, &settings).await?;
            let mut others = backfill::begun_by_change(&self.node, &snapshot, &source, Some(&settings));
            others.extend(end_if_replacing(&snapshot, source.id, &settings));
            let update = Command::UpdateSource { id: source.id, replaces: source.settings.into(), settings };
            match catalog.commit(together(update, others)).await {
                Ok(_) => return Ok(named(&catalog.latest(), name)?),
                Err(CommitError::Refused(Refusal::SourceChanged(_) | Refusal::RegisterChanged(_))) => {}
                Err(error) => return Err(Error::from(error).into()),
            }
        }
    }

    /// Refuses what [`Self::change_source`] would.
    pub async fn check_change(
        &self,
        snapshot: &Snapshot,
        source: &Source,
        settings: &SourceSettings,
    ) -> Result<(), Error> {
        check_settings(&self.node, &source.url, settings).await?;
        if settings.split_from.is_some() && settings.split_from != source.settings.split_from {
            return Err(Error::invalid("`split_from` can only be cleared"));
        }
        let place = Place { url: &source.url, access: &settings.access };
        let has_moved = settings.access != source.settings.access;
        if has_moved {
            let lister = Lister::unfiltered(&self.node, place, settings).map_err(Error::Invalid)?;
            lister
                .page("", None, Instant::now())
                .await
                .map_err(|cause| Error::cannot_list(place.url, &cause))?;
        }
        let may_gain_files = source.settings.include != settings.include
            || source.settings.exclude.iter().any(|glob| !settings.exclude.contains(glob));
        if has_moved || may_gain_files {
            let others =
                sources_near(snapshot, &source.url).into_iter().filter(|other| other.id != source.id);
            check_is_apart(&self.node, place, settings, others.collect()).await?;
        }
        Ok(())
    }

    pub fn old_versions(&self, source: &Source) -> OldVersions {
        OldVersions::of(&self.node, source)
    }

    pub async fn remove_source(&self, name: &str) -> Result<(), Error> {
        let snapshot = self.node.catalog.confirmed().await?;
        self.remove(&named(&snapshot, name)?).await
    }

    /// Only this very source. A request that an outage has held up must not remove a later one of its name.
    pub async fn remove(&self, source: &Source) -> Result<(), Error> {
        let (catalog, name) = (&self.node.catalog, &*source.name);
        let snapshot = catalog.confirmed().await?;
        snapshot.source(source.id).ok_or_else(|| Error::no_source(name))?;
        // The first round may be long, and files are indexed meanwhile.
        let through = bequest::leave(&self.node, source, 0).await?;
        bequest::leave(&self.node, source, through).await?;
        loop {
            let backfills = backfill::begun_by_change(&self.node, &catalog.latest(), source, None);
            match catalog.commit(together(Command::RemoveSource { id: source.id }, backfills)).await {
                Err(CommitError::Refused(Refusal::RegisterChanged(_))) => catalog.confirmed().await?,
                removed => break removed.map(drop)?,
            };
        }
        let latest = catalog.latest();
        let delete = |snapshot: &Snapshot, name: String| {
            snapshot.register(&name).map(|it| RegisterUpdate::delete(name, it.version))
        };
        // Those that go by its name may be a new source's by now.
        let by_name = [baseline_register, OldLogs::register_name].map(|it| delete(&snapshot, it(name)));
        let by_id = [
            waiting_register,
            watermark_register,
            ranges_register,
            history_end_register,
            versioning_register,
        ]
        .map(|name| delete(&latest, name(source.id)));
        // It may have ended during the removal.
        let backfill =
            delete(&latest, Backfill::register_name(name)).filter(|_| latest.source_named(name).is_none());
        let prefix = overflow_registers(source.id);
        let overflow = latest.registers(&prefix).map(|(name, _)| delete(&latest, name.to_owned()));
        let registers =
            Vec::from_iter(by_name.into_iter().chain(by_id).chain([backfill]).chain(overflow).flatten());
        if !registers.is_empty() {
            // If they are left behind, they only take a little room.
            let _ = catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await;
        }
        Ok(())
    }
}

/// A lone command needs no proof that this node reaches the store.
fn together(command: Command, others: Vec<Command>) -> Command {
    if others.is_empty() { command } else { Command::Together([vec![command], others].concat()) }
}

/// The source once it excludes these globs too, and the command for that. `None` if it does already.
fn narrow(mut source: Source, globs: &[String]) -> Option<(Source, Command)> {
    let before = source.settings.clone();
    source.settings.exclude.extend(globs.iter().filter(|glob| !before.exclude.contains(glob)).cloned());
    let (id, settings) = (source.id, source.settings.clone());
    (settings != before).then(|| (source, Command::UpdateSource { id, replaces: before.into(), settings }))
}

fn sources(snapshot: &Snapshot) -> impl Iterator<Item = &Source> {
    snapshot.sources().map(|state| &*state.source)
}

fn named(snapshot: &Snapshot, name: &str) -> Result<Source, Error> {
    let state = snapshot.source_named(name).ok_or_else(|| Error::no_source(name))?;
    Ok(Source::clone(&state.source))
}
