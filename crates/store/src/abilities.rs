//! What each kind of store can do, so that other crates ask that, and not which kind it is.

use spoor_model::VersionId;

use crate::Provider;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Abilities {
    /// Its URL is a path. Its files have inodes, and can be renamed, linked, backdated and seen half written.
    pub is_file_system: bool,
    /// The version ID of an object that was written before its bucket kept versions, if such an object gets one.
    pub id_before_versioning: Option<&'static str>,
    /// The name of the logs that its cloud's own services add to all hour, even by overwriting them.
    pub hourly_log_name: Option<&'static str>,
}

impl Abilities {
    const DIRECTORY: Self = Self { is_file_system: true, id_before_versioning: None, hourly_log_name: None };
    const BUCKET: Self = Self { is_file_system: false, ..Self::DIRECTORY };

    /// Whether two IDs show one and the same write. Objects that are written while versioning is off all share one.
    pub fn are_of_one_write(self, one: Option<&VersionId>, other: Option<&VersionId>) -> bool {
        one == other && one.is_some_and(|id| Some(&*id.0) != self.id_before_versioning)
    }

    /// Of a URL that [`Location`](crate::Location) accepts. Unlike that, it does not touch the disk.
    pub fn of(url: &str) -> Self {
        match Provider::of(url) {
            Some(Provider::Aws) => Self { id_before_versioning: Some("null"), ..Self::BUCKET },
            Some(Provider::Azure) => Self { hourly_log_name: Some("PT1H.json"), ..Self::BUCKET },
            Some(Provider::Google) => Self::BUCKET,
            None => Self::DIRECTORY,
        }
    }
}
