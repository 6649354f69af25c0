//! Moves streams between entries as a commit's files succeed others.

use std::collections::BTreeMap;

use spoor_model::{FileId, FileRef, SourceId, TimeRange};

use super::files::{Replacement, memory};
use super::{Draft, Stop};
use crate::codec;
use crate::state::rows::clue_key;
use crate::state::succession::{Clue, displaced_key};
use crate::state::{
    FileEntry, FileFacts, FileOutcome, Former, Lead, Original, PublishedFile, Refusal, Taken,
};

/// Many logs start alike, and the newest streams are the ones that get rotated.
const LEADS_PER_CLUE: usize = 16;
const END_IS_LOST: &str = "it was truncated, and its copy lacks its last lines";

/// The entries that one commit touches.
#[derive(Default)]
pub(super) struct Entries {
    rows: BTreeMap<(SourceId, String), Replacement>,
    /// Those whose lines are to be hidden, as they were.
    pub hidden: Vec<FileEntry>,
}

impl Entries {
    fn slot(&mut self, source: SourceId, key: &str) -> &mut Option<FileEntry> {
        &mut self.rows.entry((source, key.to_owned())).or_default().1
    }

    pub fn put(&mut self, entry: FileEntry) {
        let (source, key) = (entry.file.source, entry.file.key.clone());
        *self.slot(source, &key) = Some(entry);
    }

    pub fn by_source(self) -> BTreeMap<SourceId, Vec<Replacement>> {
        let mut changed = BTreeMap::<_, Vec<_>>::new();
        for ((source, _), row) in self.rows.into_iter().filter(|(_, (old, new))| old != new) {
            changed.entry(source).or_default().push(row);
        }
        changed
    }

    /// False if the stream has changed, or moved on.
    fn take(&mut self, taker: &PublishedFile, taken: &Taken) -> bool {
        let is_holder =
            |entry: &mut FileEntry| entry.file.id == taken.id && entry.stream_id() == taken.stream;
        let mut keys = keys_of(taken).into_iter();
        let Some(old) = keys.find_map(|key| self.slot(taker.file.source, &key).take_if(is_holder)) else {
            return false;
        };
        if taken.loses_end {
            self.put(old.with_end_lost());
        }
        if !old.is_displaced() {
            self.put(vacated(&old, &taker.file.key));
        }
        self.hidden.push(old);
        true
    }

    /// Clears the key for a new version.
    fn retire(&mut self, new: &PublishedFile, former: Former) {
        let Some(mut old) = self.slot(new.file.source, &new.file.key).take() else { return };
        let has_lines = matches!(old.outcome, FileOutcome::Indexed { records: 1.., .. });
        if let (Former::Stays { has_moved }, Some(stream)) = (former, &mut old.facts.stream) {
            stream.has_moved = has_moved;
        }
        if matches!(former, Former::Stays { .. }) && has_lines {
            (old.facts.gone, old.facts.unfinished) = (true, false);
            return self.put(displaced(old));
        }
        if former != Former::Replaced && (old.facts.stream.is_some() || !old.alerts.is_empty()) {
            self.put(displaced(memory(old.clone(), FileOutcome::Forgotten)));
        }
        self.hidden.push(old);
    }
}

impl FileEntry {
    /// What stays of a truncated log when a copy that lacks its end takes its stream.
    pub fn with_end_lost(&self) -> Self {
        let outcome = FileOutcome::Failed { cause: END_IS_LOST.into(), tag: u64::MAX };
        let mut lost = displaced(memory(self.clone(), outcome));
        (lost.facts.gone, lost.alerts) = (true, Vec::new());
        // No later file rewrites it, but its mark shows when the end has turned up.
        if let Some(stream) = &mut lost.facts.stream {
            (stream.has_moved, stream.local, stream.logs) = (true, None, Vec::new());
        }
        lost
    }
}

fn keys_of(taken: &Taken) -> [String; 2] {
    [taken.name.clone(), displaced_key(&taken.name, taken.stream)]
}

fn displaced(mut entry: FileEntry) -> FileEntry {
    entry.file.key = entry.displaced_key();
    entry
}

/// What stands under a key whose stream has passed to another, until the key has been looked at again.
fn vacated(old: &FileEntry, original: &str) -> FileEntry {
    let original = Original { key: original.to_owned(), etag: String::new() };
    let is_there = old.is_listed() && !old.facts.gone;
    FileEntry {
        // Whatever is under way for the old entry, such as its next version, must be refused.
        file: FileRef { id: FileId(!old.file.id.0), ..old.file.clone() },
        outcome: match is_there {
            true => FileOutcome::Indexed { records: 0, log_bytes: 0, time: TimeRange::EMPTY, warning: None },
            false => FileOutcome::Forgotten,
        },
        facts: FileFacts {
            reading: old.facts.reading,
            generation: old.facts.generation + 1,
            duplicate_of: is_there.then_some(original),
            ..FileFacts::default()
        },
        segments: Vec::new(),
        alerts: Vec::new(),
        ..old.clone()
    }
}

impl Draft<'_> {
    /// Takes the entries under the files' own keys, and gives all that change, with those keys left free.
    pub(super) fn succeed(
        &mut self,
        files: &[PublishedFile],
        own: Vec<Option<FileEntry>>,
    ) -> Result<Entries, Stop> {
        let takings =
            || files.iter().flat_map(|new| new.log.iter().flat_map(|it| &it.taken).map(move |it| (new, it)));
        let mut others = Vec::from_iter(
            takings().flat_map(|(new, taken)| keys_of(taken).map(|key| (new.file.source, key))),
        );
        others.sort_unstable();
        others.dedup();
        let found = self.entries(others.iter().map(|(source, key)| (*source, key.as_str())))?;
        let own = files.iter().map(|new| (new.file.source, new.file.key.clone())).zip(own);
        let rows = others.into_iter().zip(found).chain(own).map(|(key, entry)| (key, (entry.clone(), entry)));
        let mut entries = Entries { rows: rows.collect(), hidden: Vec::new() };

        let mut overtaken = self.leave_clues(files)?;
        overtaken.extend(takings().filter(|(new, it)| !entries.take(new, it)).map(|(new, _)| new.file.id));
        if !overtaken.is_empty() {
            return Err(Refusal::FilesChanged(overtaken).into());
        }
        for new in files {
            entries.retire(new, new.log.as_ref().map(|it| it.former).unwrap_or_default());
        }
        Ok(entries)
    }

    /// Gives the files that would start a stream beside one which they have not seen. Those of one commit have seen
    /// each other.
    fn leave_clues(&mut self, files: &[PublishedFile]) -> Result<Vec<FileId>, Stop> {
        let stream_id = |new: &PublishedFile| new.facts.stream.as_ref().map_or(new.file.id.0, |it| it.id);
        let streams = files.iter().filter_map(|new| Some((new, stream_id(new), new.log.as_ref()?)));
        let clues =
            streams.flat_map(|(new, stream, it)| it.clues.iter().map(move |clue| (&new.file, stream, clue)));
        self.leave(clues.collect())
    }

    /// Likewise, for clues that each lead to a file and its stream.
    pub(super) fn leave(&mut self, clues: Vec<(&FileRef, u64, &Clue)>) -> Result<Vec<FileId>, Stop> {
        let keys = Vec::from_iter(clues.iter().map(|(file, _, clue)| clue_key(file.source, clue.hash)));
        let (mut lists, mut overtaken) = (BTreeMap::new(), Vec::new());
        for (((file, stream, clue), key), row) in clues.into_iter().zip(&keys).zip(self.read(&keys)?) {
            let stored: Vec<Lead> = row.map(|row| codec::decode(row)).transpose()?.unwrap_or_default();
            if clue.newest.is_some_and(|newest| newest != stored.first().map_or(0, |lead| lead.stream)) {
                overtaken.push(file.id);
            }
            let leads = lists.entry(key.clone()).or_insert(stored);
            let lead = Lead { name: file.key.clone(), stream };
            // One that came to the front again would hide from a guard that others have begun since.
            match leads.iter_mut().find(|known| known.stream == stream) {
                Some(known) => *known = lead,
                None => leads.insert(0, lead),
            }
            leads.truncate(LEADS_PER_CLUE);
        }
        lists.into_iter().for_each(|(key, leads)| self.write(key, Some(codec::encode(&leads))));
        Ok(overtaken)
    }
}
