//! Which source has a name, or had it last. Alerts outlive their sources, and rights go by name.
//!
//! Earlier releases did not note that. Where it is in doubt, all alerts so far count as a namesake's.

use serde::{Deserialize, Serialize};
use spoor_model::SourceId;

use super::change::Change;
use super::{AlertPosition, Command, RegisterUpdate, Snapshot};
use crate::codec;

/// Each is followed by a name.
const REGISTERS: &str = "source-name/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub source: SourceId,
    /// The alert batches through this one may be older than it.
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
    /// None if no source has had the name.
    pub fn holder_of(&self, name: &str) -> Option<Holder> {
        let live = self.source_named(name).map(|state| state.source.id);
        let source = match (self.noted_holder(name), live) {
            // A source that was noted only at its removal has 0, however late it was added.
            (Some(noted), None) if noted.added_after == 0 => noted.source,
            (Some(noted), _) => return Some(noted),
            (None, Some(source)) => source,
            (None, None) => {
                // If a source had it, that was removed, and which was the last is not known.
                let next = SourceId(self.sources_added + 1);
                let holder = Holder { source: next, added_after: self.alert_position() };
                return self.may_have_namesakes(next).then_some(holder);
            }
        };
        let added_after = if self.may_have_namesakes(source) { self.alert_position() } else { 0 };
        Some(Holder { source, added_after })
    }

    /// Ends the doubt for alerts from now on. None if every source is noted.
    pub fn note_earlier_holders(&self) -> Option<Command> {
        let names = self.sources().map(|state| &state.source.name);
        let registers = Vec::from_iter(names.filter(|name| self.noted_holder(name).is_none()).map(|name| {
            let holder = self.holder_of(name).expect("a source has the name");
            RegisterUpdate::set(format!("{REGISTERS}{name}"), None, codec::encode(&holder))
        }));
        (!registers.is_empty()).then_some(Command::Transact { registers, alerts: Vec::new() })
    }

    fn noted_holder(&self, name: &str) -> Option<Holder> {
        codec::decode(&self.register(&format!("{REGISTERS}{name}"))?.value).ok()
    }

    /// Whether any earlier source has been removed. IDs are given in turn, from 1.
    fn may_have_namesakes(&self, source: SourceId) -> bool {
        self.sources().filter(|state| state.source.id < source).count() + 1 < source.0 as usize
    }
}
