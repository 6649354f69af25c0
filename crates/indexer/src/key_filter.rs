//! Which keys a source's `include` and `exclude` globs leave it.

use globset::{Glob, GlobSet};
use spoor_model::SourceSettings;

/// The default leaves nothing out.
#[derive(Clone, Default)]
pub(crate) struct KeyFilter {
    include: GlobSet,
    exclude: GlobSet,
}

fn compile(globs: &[String]) -> Result<GlobSet, String> {
    let globs: Result<Vec<_>, _> = globs.iter().map(|glob| Glob::new(glob)).collect();
    globs.and_then(GlobSet::new).map_err(|error| error.to_string())
}

impl KeyFilter {
    pub fn of(settings: &SourceSettings) -> Result<Self, String> {
        Ok(Self { include: compile(&settings.include)?, exclude: compile(&settings.exclude)? })
    }

    pub fn leaves_out(&self, key: &str) -> bool {
        self.excludes(key) || !(self.include.is_empty() || self.asks_for(key))
    }

    pub fn excludes(&self, key: &str) -> bool {
        self.exclude.is_match(key)
    }

    /// Whether the key is read even if it is named like a draft.
    pub fn asks_for(&self, key: &str) -> bool {
        self.include.is_match(key)
    }

    /// Whether a glob such as `a/*` excludes a file of any name under this folder, which ends with its slash.
    pub fn excludes_folder(&self, folder: &str) -> bool {
        ["", "any", "any/file"].iter().all(|name| self.exclude.is_match(format!("{folder}{name}")))
    }

    pub fn leaves_all(&self) -> bool {
        self.include.is_empty() && self.exclude.is_empty()
    }
}
