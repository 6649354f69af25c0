//! The name of a file's log, as it goes into its alerts' IDs.

use spoor_backup::needs_old_ids;
use spoor_catalog::{Catalog, Snapshot};
use spoor_model::Source;

/// `None` while alerts get the IDs of format 4.
pub(super) fn log_name_for_ids(catalog: &Catalog, source: &Source, first_key: &str) -> Option<String> {
    (!needs_old_ids(&catalog.latest())).then(|| spoor_alerts::log_of(source, first_key))
}

/// A restore sets generations back, so any that follows, even the first, may have been used by another file with the same lines.
pub(super) fn origin_after_restore(
    snapshot: &Snapshot,
    first_key: &str,
    generation: u32,
) -> Option<(String, u32)> {
    let (restore, _) = snapshot.forks().pop()?;
    Some((first_key.to_owned(), generation.wrapping_add(restore) | 1 << 31))
}
