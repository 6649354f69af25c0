//! The clouds whose buckets Spoor can reach. Azure calls a bucket a container.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Provider {
    /// Or any other server that speaks S3.
    Aws,
    Azure,
    Google,
}

impl Provider {
    /// `None` for a directory.
    pub fn of(url: &str) -> Option<Self> {
        let scheme = url.split_once("://")?.0;
        [Self::Aws, Self::Azure, Self::Google].into_iter().find(|it| it.scheme() == scheme)
    }

    pub fn scheme(self) -> &'static str {
        match self {
            Self::Aws => "s3",
            Self::Azure => "az",
            Self::Google => "gs",
        }
    }

    /// For messages.
    pub fn store_name(self) -> &'static str {
        match self {
            Self::Aws => "S3",
            Self::Azure => "Azure Blob Storage",
            Self::Google => "Google Cloud Storage",
        }
    }
}
