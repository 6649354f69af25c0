//! What a stage can read of a line.

use serde::{Deserialize, Serialize};
use spoor_records::FieldPath;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Input {
    Field(FieldPath),
    Time,
    Source,
    File,
    Record,
    Raw,
    /// A field that an earlier stage added. Slots count such fields from 0, and a name that is set again gets a new one.
    Computed {
        name: String,
        slot: usize,
    },
}

impl Input {
    /// What a condition calls `@source` and `@file`, since a line may have fields of those very names.
    pub const SOURCE_PATH: &str = "@origin.source";
    pub const FILE_PATH: &str = "@origin.file";
    pub(crate) const OF_ORIGIN: [(Self, &str); 2] =
        [(Self::Source, Self::SOURCE_PATH), (Self::File, Self::FILE_PATH)];

    pub(crate) fn of_origin_path(path: &str) -> Option<Self> {
        Self::OF_ORIGIN.into_iter().find(|(_, own)| *own == path).map(|(input, _)| input)
    }

    pub(crate) const BUILT_IN: [Self; 5] = [Self::Time, Self::Source, Self::File, Self::Record, Self::Raw];

    pub fn is_built_in(name: &str) -> bool {
        Self::BUILT_IN.iter().any(|input| input.name() == name)
    }

    /// What a name without quotes means.
    pub(crate) fn named(name: &str) -> Self {
        Self::BUILT_IN
            .into_iter()
            .find(|input| input.name() == name)
            .unwrap_or_else(|| Self::Field(name.into()))
    }

    /// The one of the computed fields that hides it, or else itself. Only the exact spelling hides a line's field.
    pub(crate) fn or_computed(self, computed: &[Self]) -> Self {
        computed.iter().find(|it| it.name() == self.name()).cloned().unwrap_or(self)
    }

    /// Its column.
    pub fn name(&self) -> &str {
        match self {
            Self::Field(path) => path.as_str(),
            Self::Time => "@time",
            Self::Source => "@source",
            Self::File => "@file",
            Self::Record => "@record",
            Self::Raw => "@raw",
            Self::Computed { name, .. } => name,
        }
    }
}
