//! The settings that a source's files were once read with. An entry has only their fingerprint, and a rebuild needs them.

use spoor_model::{ReadSettings, Seq, SourceId};

use super::Snapshot;
use super::change::Change;

/// Each is followed by the commit that replaced the settings.
fn registers_of(source: SourceId) -> String {
    format!("read-settings/{}/", source.0)
}

impl Snapshot {
    /// With those of the source that it was split from. Formats before the fifth kept none.
    pub fn earlier_read_settings(&self, source: SourceId) -> Vec<ReadSettings> {
        let parent =
            self.source(source).and_then(|it| self.source_named(it.source.settings.split_from.as_ref()?));
        let prefixes =
            Vec::from_iter(parent.map(|it| it.source.id).into_iter().chain([source]).map(registers_of));
        prefixes
            .iter()
            .flat_map(|prefix| self.registers(prefix))
            .filter_map(|(_, it)| serde_json::from_slice(&it.value).ok())
            .collect()
    }

    /// For commit `seq`, which gives the source `new` ones.
    pub(super) fn keep_read_settings(
        &self,
        source: SourceId,
        new: &ReadSettings,
        seq: Seq,
    ) -> Option<Change> {
        let old = &self.source(source)?.source.settings.read;
        (old != new && !self.earlier_read_settings(source).contains(old)).then(|| Change::PutRegister {
            name: format!("{}{seq}", registers_of(source)),
            value: serde_json::to_vec(old).expect("settings have only string keys").into(),
            blobs: Vec::new(),
        })
    }

    pub(super) fn forget_read_settings(&self, source: SourceId) -> Vec<Change> {
        self.registers(&registers_of(source)).map(|(name, _)| Change::RemoveRegister(name.into())).collect()
    }
}
