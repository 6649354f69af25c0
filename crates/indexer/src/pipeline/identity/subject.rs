//! The version that is being compared, and the means to look at it and at its neighbours.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use spoor_catalog::{FileEntry, Ledger, Overlap};
use spoor_model::rotation::split;
use spoor_model::{FileRef, FileVersion, Overwrites, Source};
use spoor_store::{Abilities, ReadError};

use super::prerequisites::Prerequisites;
use crate::exclusions::Exclusions;
use crate::node::Node;
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::fetch::tools::Tools;
use crate::pipeline::local::folder::{Folder, Stat};
use crate::pipeline::text::decoding::with_text;

/// What the files of one batch share.
pub struct Context<'a> {
    pub node: &'a Node,
    pub ledger: &'a Ledger,
    pub tools: &'a Tools,
    pub divisions: Vec<Overlap<'a>>,
    pub prerequisites: Option<Arc<Prerequisites>>,
}

pub struct Subject<'a> {
    pub file: Arc<FileRef>,
    pub source: Arc<Source>,
    pub origin: Origin,
    pub folder: Option<Folder>,
    pub exclusions: &'a Exclusions,
    /// The ledger's entry for its key.
    pub own: Option<&'a FileEntry>,
    pub predecessor: Option<&'a Predecessor>,
    /// This version is indexed already.
    pub is_redone: bool,
    /// It was there when its source was added.
    pub is_old: bool,
    /// Its writer may be in the middle of a record.
    pub is_open: bool,
    /// It has not changed for as long as a writer is waited for.
    pub is_still: bool,
    /// How long this version has been known.
    pub still_for: Duration,
    /// Reading it has shown that it opens like another object, or has a row of its table twice.
    pub has_kin: bool,
}

/// The version of its key that was judged last, where its bucket's list of versions says how the subject followed that.
pub struct Predecessor {
    pub version: FileVersion,
    /// The key was neither deleted nor emptied between the two.
    pub was_overwritten: bool,
}

/// A file of the subject's source, as it is now.
#[derive(Clone)]
pub(super) struct Seen {
    pub key: String,
    pub version: FileVersion,
    /// If it is in a directory.
    pub stat: Option<Stat>,
    /// If it is compressed and has a hole, where that begins.
    pub readable_bytes: Option<u64>,
}

impl Seen {
    pub fn object(key: String, version: FileVersion) -> Self {
        Self { key, version, stat: None, readable_bytes: None }
    }
}

/// Azure begins another blob each hour.
pub(crate) const BLOB_ENDED_AFTER: Duration = Duration::from_hours(1);

impl Subject<'_> {
    /// Its cloud writes it, and only ever adds records. Its name has its hour, so it is no next log that says the same.
    fn is_hourly_log(&self) -> bool {
        Abilities::of(&self.source.url).hourly_log_name == Some(split(&self.file.key).1)
    }

    /// Whether that entry of its key had gone when it was written. The ledger also knows of deletions that came later, and
    /// of none that no listing saw.
    pub(super) fn came_after_deletion_of(&self, entry: &FileEntry) -> bool {
        self.predecessor_of(entry).map_or(entry.facts.gone, |it| !it.was_overwritten)
    }

    /// What a listing of versions says of that entry's version, if it is the one before.
    pub(super) fn predecessor_of(&self, entry: &FileEntry) -> Option<&Predecessor> {
        self.predecessor.filter(|it| it.version.same_content(&entry.file.version))
    }

    pub(super) fn is_likely_to_grow(&self) -> bool {
        let version = &self.file.version;
        let has_ended = self.source.added_at.since(version.modified) >= BLOB_ENDED_AFTER;
        self.folder.is_some() || (!has_ended && (version.etag.is_of_append_blob() || self.is_hourly_log()))
    }

    /// How its lines are compared with those of `earlier`, whose key its own source would write as `name`. Where its store shows the two to be one log, equal lines are one.
    pub(super) fn overwrites_of(&self, earlier: &FileEntry, name: &str) -> Overwrites {
        let (then, now) = (&earlier.file.version.etag, &self.file.version.etag);
        let is_one_log = self.is_hourly_log() || (then.is_of_append_blob() && then.has_grown_to(now));
        match self.source.settings.overwrites {
            Overwrites::Keep if is_one_log && name == self.file.key => Overwrites::Merge,
            set => set,
        }
    }

    /// `None` if decoding panics. It will again when the file is indexed, which blames the file.
    pub(super) async fn read<T: Send + 'static>(
        &self,
        tools: &Tools,
        file: &Seen,
        read: impl FnOnce(&mut dyn Read) -> T + Send + 'static,
    ) -> Result<Option<T>, ReadError> {
        let bytes = file.readable_bytes.unwrap_or(u64::MAX);
        let read = move |stored: &mut dyn Read| read(&mut stored.take(bytes));
        let file = FileRef { key: file.key.clone(), version: file.version.clone(), ..*self.file };
        tools.read((self.origin.clone(), file.into()), read).await
    }

    /// Likewise for its text. `None` too if it has none.
    pub(super) async fn read_text<T: Send + 'static>(
        &self,
        tools: &Tools,
        file: &Seen,
        read: impl FnOnce(&mut dyn Read) -> T + Send + 'static,
    ) -> Result<Option<T>, ReadError> {
        let source = self.source.clone();
        let decode = move |stored: &mut dyn Read| with_text(stored, &source.settings.read, read);
        Ok(self.read(tools, file, decode).await?.transpose()?.flatten())
    }
}

pub(super) fn unavailable(error: impl ToString) -> ReadError {
    ReadError::Unavailable(error.to_string())
}

pub(super) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ReadError> {
    tokio::task::spawn_blocking(work).await.map_err(unavailable)
}
