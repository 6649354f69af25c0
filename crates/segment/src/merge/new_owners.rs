//! The files and the source that a merge's blocks are to have in place of their own.

use std::collections::HashMap;
use std::sync::Arc;

use spoor_model::{FileId, FileRef, SourceId};

use crate::build::invert_pairs;
use crate::key::Keys;
use crate::output::PostingsOutput;
use crate::terms::{file_key, source_key};

pub struct NewOwners<'a> {
    pub source: SourceId,
    /// By the old ones.
    pub ids: &'a HashMap<FileId, FileId>,
    /// The old file of each of the output's blocks.
    pub files: Vec<FileId>,
}

impl NewOwners<'_> {
    pub fn rename(&self, file: &mut Arc<FileRef>) {
        let file = Arc::make_mut(file);
        (file.id, file.source) = (self.ids[&file.id], self.source);
    }

    /// These keys of the table of owners.
    pub fn write(&self, keys: Keys, mut output: PostingsOutput<'_>) {
        let owners = |(file, block)| [(file_key(self.ids[file]), block), (source_key(self.source), block)];
        let pairs = self.files.iter().zip(0..).flat_map(owners);
        invert_pairs(pairs.filter(|(key, _)| keys.contains(key)).collect(), &mut output);
        output.finish();
    }
}
