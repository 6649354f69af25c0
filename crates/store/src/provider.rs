//! The clouds whose buckets Spoor can reach. Azure calls a bucket a container.

use serde::{Deserialize, Serialize};
use spoor_model::Access;

use crate::Refusal;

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

    /// Refuses the settings that only AWS has.
    pub(crate) fn check_access(self, access: &Access) -> Result<(), Refusal> {
        if self == Self::Aws || (Access { endpoint: None, ..access.clone() }).is_default() {
            return Ok(());
        }
        Err(Refusal::lasting(format!(
            "{} takes an endpoint, but no region, role, profile or --requester-pays",
            self.store_name()
        )))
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
