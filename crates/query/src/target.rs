//! What an indicator stands for. Stored lists hold these as they are encoded, so variants and fields may only be added at the end.

use serde::{Deserialize, Serialize};

use crate::text::{Mac, Network};

/// Each matches exactly what its expression does in a search.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Target {
    Network(Network),
    /// Folded. Subdomains match too.
    Domain(String),
    /// Folded. A hash, mail address, file name or any other text.
    Word(String),
    Url(Box<Url>),
    /// With whether it was listed without marks.
    Mac(Mac, bool),
}

/// A record holds it if it holds one of each list that is not empty.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Url {
    pub(crate) hosts: Vec<Target>,
    /// Empty if the path has no word.
    pub(crate) paths: Vec<String>,
    /// What may stand before it: nothing, or the host with each port that may be written.
    pub(crate) before_paths: Vec<String>,
    pub(crate) queries: Vec<Target>,
}

impl Target {
    /// Whether it is a URL's path with no host before it.
    pub(crate) fn is_bare_path(&self) -> bool {
        matches!(self, Self::Word(path) if path.starts_with('/'))
    }
}

impl AsRef<Self> for Target {
    fn as_ref(&self) -> &Self {
        self
    }
}
