//! Opening an index or a backup by its URL.

use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use spoor_catalog::ClusterClock;
use spoor_model::{Access, Clock, Environment, Timestamp};
use spoor_store::{Cloud, Location, Store};

/// Creates the index area if it is a directory, and gives its URL in the form that means the same to every
/// process.
pub fn open_index(url: &str) -> Result<(String, Store)> {
    open_area(url, &Access::default())
}

/// Likewise for a backup, which may have access of its own.
pub(crate) fn open_area(url: &str, access: &Access) -> Result<(String, Store)> {
    if let Location::Directory(path) = Location::parse(url)? {
        ensure!(access.is_default(), "a directory takes no role, profile, endpoint or region");
        // It holds parts of the logs.
        let created = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&path);
        created.with_context(|| format!("cannot create {}", path.display()))?;
    }
    let url = Location::of_index(url)?.to_string();
    let store = Cloud::of_this_process().open(&url, access)?;
    Ok((url, store))
}

/// For a backup, a restore or an import, whose dates others rely on. Its clock stays within that of the index's store.
pub fn environment_of(index_url: &str) -> Result<Environment> {
    struct Agreed(ClusterClock);

    impl Clock for Agreed {
        fn now(&self) -> Timestamp {
            self.0.now().timestamp()
        }
    }

    let (place, system) = (Location::parse(index_url)?, Environment::system());
    let clock = ClusterClock::new(system.clone(), move || {
        Cloud::of_this_process().time_at(&place, &Access::default())
    });
    Ok(Environment::seeded(system.random(), Arc::new(Agreed(clock))))
}
