//! The name of a file's log, as it goes into its alerts' IDs.

use spoor_backup::Restored;
use spoor_catalog::{Catalog, FIFTH};
use spoor_model::rotation::log_name;
use spoor_model::{Source, Timestamp};

pub(super) struct LogName {
    /// With the source's URL and not its ID, since another source may take the file over.
    name: String,
    /// Earlier lines get the IDs of format 4.
    from: Timestamp,
}

impl LogName {
    pub fn of(catalog: &Catalog, source: &Source, first_key: &str) -> Option<Self> {
        let from = Restored::of(&catalog.latest()).and_then(|it| it.has_old_ids_before);
        (catalog.format() >= FIFTH).then(|| Self {
            name: format!("{}/{}", source.url.trim_end_matches('/'), log_name(first_key)),
            from: from.unwrap_or(Timestamp::MIN),
        })
    }

    pub fn for_line_at(&self, time: Timestamp) -> Option<&str> {
        (self.from..Timestamp::MAX).contains(&time).then_some(&self.name)
    }
}
