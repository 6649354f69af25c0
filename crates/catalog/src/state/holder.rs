//! Which source has a name, or had it last. Alerts outlive their sources, and rights go by name.

use serde::{Deserialize, Serialize};
use spoor_model::SourceId;

use super::change::Change;
use super::{AlertPosition, Snapshot};
use crate::codec;

/// Each is followed by a name.
const REGISTERS: &str = "source-name/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub source: SourceId,
    /// The alert batches through this one are older than it. 0 if an earlier release added it.
    pub added_after: AlertPosition,
}

impl Holder {
    pub(super) fn of_name(self, name: &str) -> Change {
        Change::PutRegister {
            name: format!("{REGISTERS}{name}"),
            value: codec::encode(&self),
            blobs: Vec::new(),
        }
    }
}

impl Snapshot {
    /// None if no source has had the name, or an earlier release removed the last.
    pub fn holder_of(&self, name: &str) -> Option<Holder> {
        let noted = self.register(&format!("{REGISTERS}{name}")).and_then(|it| codec::decode(&it.value).ok());
        noted.or_else(|| Some(Holder { source: self.source_named(name)?.source.id, added_after: 0 }))
    }
}
