//! Keeps the clues by which texts are found again, and checks that no file was compared with too few others.

use std::collections::BTreeMap;

use spoor_model::rotation::are_namesakes;
use spoor_model::{FileId, FileRef};

use super::files::Replacement;
use super::{Draft, Stop};
use crate::codec;
use crate::state::rows::{Table, clue_key};
use crate::state::succession::{Clue, Guard, Lead, Succession, name_in};
use crate::state::{FileEntry, FileFailure, FileOutcome, PublishedFile};

/// Many logs start alike, and the newest streams are the ones that get rotated.
const LEADS_PER_CLUE: usize = 16;

impl Guard {
    /// `leads` are the clue's now, newest first.
    fn holds(self, key: &str, leads: &[Lead]) -> bool {
        let since = |newest: u64| leads.iter().take_while(move |lead| lead.stream != newest);
        match self {
            Self::None => true,
            Self::Any(newest) => since(newest).next().is_none(),
            Self::Namesakes(newest) => !since(newest).any(|lead| are_namesakes(key, &lead.name)),
        }
    }
}

impl Draft<'_> {
    /// Gives the files whose guards fail. Those of one commit have seen each other.
    pub(super) fn leave_clues(&mut self, files: &[PublishedFile]) -> Result<Vec<FileId>, Stop> {
        let mut clues = Vec::new();
        for new in files {
            let stream = new.facts.stream.as_ref().map_or(new.file.id.0, |it| it.id);
            clues.extend(new.log.iter().flat_map(|it| &it.clues).map(|clue| (&new.file, stream, *clue)));
            // An entry with no stream is known by its ID, which changes when it is read again from its copy. One that is
            // displaced has its first ID in its key.
            let is_reread = new.replaces.is_some() && new.log.is_none() && new.facts.copied;
            if is_reread && new.facts.stream.is_none() && name_in(&new.file.key) == new.file.key {
                let inode = Clue::of_inode(&new.file.version.etag);
                clues.extend(inode.map(|hash| (&new.file, stream, Clue::unguarded(hash))));
            }
        }
        self.leave(clues)
    }

    /// Likewise, for clues that each lead to a file and its stream.
    pub(super) fn leave(&mut self, clues: Vec<(&FileRef, u64, Clue)>) -> Result<Vec<FileId>, Stop> {
        let keys = Vec::from_iter(clues.iter().map(|(file, _, clue)| clue_key(file.source, clue.hash)));
        let (mut lists, mut overtaken) = (BTreeMap::new(), Vec::new());
        for (((file, stream, clue), key), row) in clues.into_iter().zip(&keys).zip(self.read(&keys)?) {
            let stored: Vec<Lead> = row.map(|row| codec::decode(row)).transpose()?.unwrap_or_default();
            if !clue.guard.holds(&file.key, &stored) {
                overtaken.push(file.id);
            }
            let (_, leads) = lists.entry(key.clone()).or_insert_with(|| (stored.clone(), stored));
            let lead = Lead { name: name_in(&file.key).to_owned(), stream };
            // One that came to the front again would hide from a guard that others have begun since.
            match leads.iter_mut().find(|known| known.stream == stream) {
                Some(known) => *known = lead,
                // Names that were read empty may be committed late, and must not push out the one that has the lines.
                None if file.version.size == 0 => leads.push(lead),
                None => leads.insert(0, lead),
            }
            leads.truncate(LEADS_PER_CLUE);
        }
        for (key, (_, leads)) in lists.into_iter().filter(|(_, (stored, leads))| stored != leads) {
            self.write(key, Some(codec::encode(&leads)));
        }
        Ok(overtaken)
    }

    /// Remembers the verdict on each version of an object whose entry ends, whatever that was. `is_succession` if other
    /// versions are being published.
    pub(super) fn leave_verdicts(
        &mut self,
        entries: &[Replacement],
        is_succession: bool,
    ) -> Result<(), Stop> {
        let mut clues = Vec::new();
        for (old, new) in entries {
            let Some(old @ FileEntry { file, outcome, .. }) = old else { continue };
            let is_unfetched = outcome.failure().is_some_and(FileFailure::is_unfetched);
            let goes_on = match new {
                Some(new) => {
                    let is_forgotten = new.outcome == FileOutcome::Forgotten && new.outcome != *outcome;
                    new.file.version.same_content(&file.version)
                        && new.file.version.id == file.version.id
                        && !is_forgotten
                }
                // Its date tells that nothing is owed, and most objects end in this way.
                None => *outcome == FileOutcome::Expired,
            };
            // One that could not be fetched stays, as a gap.
            if goes_on
                || (is_unfetched && is_succession)
                || file.version.etag.inode().is_some()
                || file.version.size == 0
            {
                continue;
            }
            // A forgotten entry may only be what a removed source has left.
            let was_read = !is_unfetched && *outcome != FileOutcome::Forgotten;
            let hashes = [
                was_read.then(|| Clue::of_bytes(old.name(), &file.version)),
                Clue::of_upload(old.name(), &file.version),
            ];
            clues.extend(hashes.into_iter().flatten().map(|it| (file, old.stream_id(), Clue::unguarded(it))));
        }
        self.leave(clues).map(drop)
    }

    /// Every object leaves a clue, which must not outlast its entry. It takes entries before and after a change.
    pub(super) fn remove_openings(
        &mut self,
        entries: &[(Option<FileEntry>, Option<FileEntry>)],
    ) -> Result<(), Stop> {
        let mut ended = BTreeMap::<_, Vec<u64>>::new();
        for (old, new) in entries {
            if let Some(old) = old
                && let Some(clue) = old.opening_clue()
                && new.as_ref().and_then(FileEntry::opening_clue).is_none()
            {
                ended.entry(clue_key(old.file.source, clue)).or_default().push(old.stream_id());
            }
        }
        let keys = Vec::from_iter(ended.keys().cloned());
        let decode =
            |row: Option<_>| row.map_or(Ok(Vec::<Lead>::new()), |row: &bytes::Bytes| codec::decode(row));
        let lists: Vec<_> = self.read(&keys)?.into_iter().map(decode).collect::<Result<_, _>>()?;
        for ((key, streams), mut leads) in ended.into_iter().zip(lists) {
            leads.retain(|lead| !streams.contains(&lead.stream));
            self.write(key, (!leads.is_empty()).then(|| codec::encode(&leads)));
        }
        Ok(())
    }

    /// The files that name a key or a clue as absent which has a row by now.
    pub(super) fn with_unseen_namesakes(&self, files: &[PublishedFile]) -> Result<Vec<FileId>, Stop> {
        let (mut ids, mut keys) = (Vec::new(), Vec::new());
        for new in files {
            let Some(Succession { absent, absent_clues, .. }) = &new.log else { continue };
            keys.extend(absent.iter().map(|key| Table::Files.file_key(new.file.source, key)));
            keys.extend(absent_clues.iter().map(|clue| clue_key(new.file.source, *clue)));
            ids.resize(keys.len(), new.file.id);
        }
        Ok(ids
            .into_iter()
            .zip(self.read(&keys)?)
            .filter(|(_, row)| row.is_some())
            .map(|(id, _)| id)
            .collect())
    }
}
