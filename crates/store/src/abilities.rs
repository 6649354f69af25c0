//! What each kind of store can do, so that other crates ask that, and not which kind it is.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Abilities {
    /// Its URL is a path. Its files have inodes, and can be renamed, linked, backdated and seen half written.
    pub is_file_system: bool,
    /// The version ID of an object that was written before its bucket kept versions, if such an object gets one.
    pub id_before_versioning: Option<&'static str>,
}

impl Abilities {
    const DIRECTORY: Self = Self { is_file_system: true, id_before_versioning: None };
    const S3: Self = Self { is_file_system: false, id_before_versioning: Some("null") };

    /// Of a URL that [`Location`](crate::Location) accepts. Unlike that, it does not touch the disk.
    pub fn of(url: &str) -> Self {
        if url.starts_with("s3://") { Self::S3 } else { Self::DIRECTORY }
    }
}
