//! Keeps the source `_audit` reading the folder that this index's nodes write to, wherever the index was moved.

use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::{Catalog, Command};
use spoor_model::{SourceSettings, Timestamp};
use tokio::sync::{Mutex, Notify};
use tokio_util::task::AbortOnDropHandle;

use crate::access::AUDIT_SOURCE;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct OwnSource {
    place: Arc<Place>,
    _keeping: AbortOnDropHandle<()>,
}

struct Place {
    catalog: Catalog,
    url: String,
    /// Only once, or nodes that spell the index's URL differently would move the source back and forth.
    is_set: Mutex<bool>,
    first_file: Notify,
}

impl OwnSource {
    pub fn start(catalog: Catalog, url: String) -> Arc<Self> {
        let place = Arc::new(Place { catalog, url, is_set: Mutex::default(), first_file: Notify::new() });
        let kept = place.clone();
        let keeping = tokio::spawn(async move {
            // A folder that is not there yet could not be listed.
            kept.first_file.notified().await;
            while !kept.set().await {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        });
        Arc::new(Self { place, _keeping: AbortOnDropHandle::new(keeping) })
    }

    pub fn has_files(&self) {
        self.place.first_file.notify_one();
    }

    pub async fn put_in_place(&self) {
        self.place.set().await;
    }
}

impl Place {
    async fn set(&self) -> bool {
        let mut is_set = self.is_set.lock().await;
        if !*is_set {
            if let Some(command) = correction(&self.catalog, self.url.clone()) {
                // Another node may have got there first, so only the catalog tells whether it is done.
                let _ = self.catalog.commit(command).await;
            }
            *is_set = correction(&self.catalog, self.url.clone()).is_none();
        }
        *is_set
    }
}

pub(super) fn correction(catalog: &Catalog, url: String) -> Option<Command> {
    let snapshot = catalog.latest();
    let Some(source) = snapshot.source_named(AUDIT_SOURCE).map(|state| &state.source) else {
        // No record is history, not even the first, which is stored before the source is added.
        let (name, added_at) = (AUDIT_SOURCE.to_owned(), Timestamp::default());
        return Some(Command::AddSource { name, url, settings: SourceSettings::default(), added_at });
    };
    let settings = allowed_settings(&source.settings);
    (source.url != url || source.settings != settings).then_some(Command::MoveSource {
        id: source.id,
        url,
        settings,
    })
}

/// Any setting but the retention could hide records, or their fields and times.
pub(crate) fn allowed_settings(wanted: &SourceSettings) -> SourceSettings {
    SourceSettings { retention_days: wanted.retention_days, ..SourceSettings::default() }
}
