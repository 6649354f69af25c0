//! Moves lines between entries as a commit's files succeed others, and refuses a commit that would drop one.

use std::collections::{BTreeMap, BTreeSet};

use spoor_model::{FileRef, Overwrites, SegmentId, SourceId, Tag, TimeRange};

use super::files::{Replacement, memory};
use super::watched::{is_behind_fence, knew_hunts, only_moves};
use super::{DROPS_A_LINE, Draft, Stop, require};
use crate::SEVENTH;
use crate::state::alert_lists;
use crate::state::rows::Row;
use crate::state::succession::{ALERT_BATCHES_OF_A_REST, Original, Rest, Share, Take, displaced_key};
use crate::state::{FileEntry, FileFacts, FileFailure, FileOutcome, PublishedFile, Refusal, SourceState};

/// The entries that one commit touches.
pub(super) struct Entries<'a> {
    rows: BTreeMap<(SourceId, String), Replacement>,
    /// Those whose lines are to be hidden, as they were.
    pub hidden: Vec<FileEntry>,
    /// The rows of those that new rests name.
    pub alert_lists: Vec<Row>,
    /// The commit's segments that may hold lines of a source's file.
    segments_of: &'a dyn Fn(SourceId, &FileFacts) -> Vec<SegmentId>,
}

impl Entries<'_> {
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

    /// Takes the entry out of its place. `None` if the stream has changed, or moved on.
    fn remove(&mut self, take: &Take, taker: &FileRef) -> Option<FileEntry> {
        let is_holder = |it: &mut FileEntry| it.file.id == take.id && it.stream_id() == take.stream;
        let old = keys_of(take).iter().find_map(|key| self.slot(take.source, key).take_if(is_holder))?;
        if !old.is_displaced() {
            self.put(vacated(&old, taker));
        }
        Some(old)
    }

    /// Puts back what stays of an entry of which the new file has this share.
    fn divide(&mut self, mut old: FileEntry, share: &Share, new: &PublishedFile) {
        let inode = new.file.version.etag.inode();
        let was_read = matches!(new.outcome, FileOutcome::Indexed { .. });
        old.facts.overwritten |= was_read && inode.is_some() && inode == old.file.version.etag.inode();
        let remainder = match share {
            Share::Nothing if old.records() > 0 || old.is_gap() => return self.put(gone(old)),
            // Another file under its name is not its return.
            Share::Nothing if old.went_unread() && !old.file.version.same_content(&new.file.version) => {
                return self.put(displaced(old));
            }
            // It may have expired since it was compared.
            Share::Nothing | Share::Unknown { .. } | Share::AllBut { .. }
                if old.outcome == FileOutcome::Expired =>
            {
                return self.put(displaced(old));
            }
            Share::Whole | Share::Lines { rest: None, .. } => None,
            Share::Lines { rest: Some(rest), .. } => {
                let mut rest = rest_of(&old, rest);
                if old.may_have_unlisted_alerts() {
                    rest.alerts.drain(..old.alerts.len().saturating_sub(ALERT_BATCHES_OF_A_REST));
                } else {
                    self.alert_lists.extend(alert_lists::fold(&mut rest.alerts));
                }
                Some(gone(FileEntry { segments: (self.segments_of)(old.file.source, &rest.facts), ..rest }))
            }
            Share::Unknown { checksums, given } => Some(gone(gap_of(&old, checksums, given, new))),
            Share::AllBut { time, given } => {
                let mut gap = gap_of(&old, &[], given, new);
                gap.facts.lost = Some(*time);
                Some(gone(gap))
            }
            Share::Dismissed if !old.is_listed() && old.is_displaced() => None,
            Share::Nothing if old.alerts.is_empty() && old.outcome != FileOutcome::Forgotten => None,
            Share::Nothing | Share::Dismissed => Some(displaced(memory(old.clone(), FileOutcome::Forgotten))),
        };
        if let Some(entry) = remainder.filter(|it| it.is_listed() || it.knows_a_text()) {
            self.put(entry);
        }
        self.hidden.push(old);
    }
}

/// Whether each of the entry's records is still shown, is under a gap, has expired or was dismissed.
fn is_accounted_for(old: &FileEntry, share: &Share, new: &PublishedFile, source: &SourceState) -> bool {
    let is_indexed = matches!(new.outcome, FileOutcome::Indexed { .. });
    let keeps_copy = new.facts.copied || !old.facts.copied;
    match share {
        _ if old.records() == 0 && !old.is_gap() => true,
        Share::Nothing | Share::Unknown { .. } | Share::AllBut { .. } => true,
        Share::Whole if old.is_gap() && new.outcome == old.outcome => true,
        Share::Dismissed => source.source.settings.overwrites == Overwrites::Replace,
        // Another reading of the same bytes may cut them otherwise.
        Share::Whole if old.file.version.same_content(&new.file.version) => {
            is_indexed && new.facts.duplicate_of.is_none()
        }
        Share::Whole => {
            let bytes = |facts: &FileFacts| facts.stream.as_ref().map(|it| it.mark.bytes);
            // Another encoding may make the same bytes a shorter text.
            let is_recoded = new.facts.reading != old.facts.reading && new.outcome.records() > 0;
            is_indexed && keeps_copy && (is_recoded || bytes(&new.facts) >= bytes(&old.facts).or(Some(1)))
        }
        Share::Lines { taken, rest } => {
            let bound = source.once_retained_from.unwrap_or(source.retained_from).max(source.retained_from);
            let kept = taken + rest.as_ref().map_or(0, |rest| rest.records);
            keeps_copy && (kept >= old.records() || old.time().from < bound)
        }
    }
}

fn keys_of(take: &Take) -> [String; 2] {
    [take.name.clone(), displaced_key(&take.name, take.stream)]
}

fn displaced(mut entry: FileEntry) -> FileEntry {
    entry.file.key = entry.displaced_key();
    entry
}

fn gone(mut entry: FileEntry) -> FileEntry {
    (entry.facts.gone, entry.facts.unfinished) = (true, false);
    entry.set_lacks_expired_lines(false);
    displaced(entry)
}

fn rest_of(old: &FileEntry, rest: &Rest) -> FileEntry {
    let &Rest { id, records, log_bytes, time, guessed_times, given_start } = rest;
    let mut entry = old.clone();
    entry.file.id = id;
    entry.outcome = FileOutcome::Indexed { records, log_bytes, time, warning: None };
    let facts = &mut entry.facts;
    (facts.copied, facts.digest, facts.guessed_times) = (true, None, guessed_times);
    facts.copy_is_apart = true;
    facts.records_without_fields = facts.records_without_fields.min(records);
    facts.records_read_in_part = facts.records_read_in_part.min(records);
    if let Some(stream) = &mut facts.stream {
        (stream.is_rest, stream.given_start) = (true, given_start);
    }
    entry
}

fn gap_of(old: &FileEntry, checksums: &[u8], given: &[u64], new: &PublishedFile) -> FileEntry {
    let mut gap = old.clone();
    if old.is_gap() {
        // Another version that means to take the same lines must be refused.
        gap.file.id.0 = old.file.id.0.wrapping_add(1);
    } else {
        gap = memory(gap, FileOutcome::Failed(FileFailure::LinesLost));
        (gap.facts.lost, gap.facts.checksums) = (Some(old.time()), checksums.to_vec());
    }
    gap.facts.given.extend(given);
    gap.facts.given.sort_unstable();
    // An earlier release notes no successors, and a part of them must not pass for all.
    let successors = &mut gap.facts.successors;
    if let Some(log) = new.facts.stream.as_ref().map(|it| it.log)
        && (!old.is_gap() || !successors.is_empty())
        && successors.iter().all(|(known, _)| *known != log)
    {
        successors.push((log, new.file.version.modified));
    }
    gap
}

/// What stands under a key whose entry was taken, until the key has been looked at again.
fn vacated(old: &FileEntry, taker: &FileRef) -> FileEntry {
    let original = Original { key: taker.key.clone(), etag: Tag::Unknown };
    let is_there = old.is_listed() && !old.facts.gone && old.file.source == taker.source;
    FileEntry {
        // Whatever is under way for the old entry, such as its next version, must be refused.
        file: FileRef { id: old.file.id.again(!old.file.id.0), ..old.file.clone() },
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

fn takes_of(new: &PublishedFile) -> &[Take] {
    new.log.as_ref().map_or(&[], |it| &it.takes)
}

impl Draft<'_> {
    /// A version that could never be fetched stays a gap, until another proves to have its bytes.
    fn as_replaced(&self, mut old: FileEntry, new: &PublishedFile) -> Result<FileEntry, Stop> {
        let (before, after) = (&old.file.version, &new.file.version);
        let is_lost = self.source(old.file.source)?.source.settings.overwrites != Overwrites::Replace
            && old.is_unread()
            && !old.went_unread()
            && before.size > 0
            && !before.same_content(after)
            && !before.etag.has_grown_to(&after.etag);
        if is_lost && old.outcome.failure().is_some_and(FileFailure::is_unfetched) {
            old.outcome = FileOutcome::Failed(FileFailure::OverwrittenUnread);
        }
        Ok(old)
    }

    /// Takes the entries under the files' own keys, and gives all that change, with those keys left free.
    pub(super) fn succeed<'s>(
        &mut self,
        files: &[PublishedFile],
        own: Vec<Option<FileEntry>>,
        segments_of: &'s dyn Fn(SourceId, &FileFacts) -> Vec<SegmentId>,
    ) -> Result<Entries<'s>, Stop> {
        let takes = files.iter().flat_map(takes_of);
        let mut others = Vec::from_iter(takes.flat_map(|take| keys_of(take).map(|key| (take.source, key))));
        others.sort_unstable();
        others.dedup();
        let found = self.entries(others.iter().map(|(source, key)| (*source, key.as_str())))?;
        let own = files.iter().map(|new| (new.file.source, new.file.key.clone())).zip(own);
        let rows = others.into_iter().zip(found).chain(own).map(|(key, entry)| (key, (entry.clone(), entry)));
        let mut entries =
            Entries { alert_lists: Vec::new(), rows: rows.collect(), hidden: Vec::new(), segments_of };

        let (mut overtaken, fence) = (self.leave_clues(files)?, self.snapshot.list_fence());
        overtaken.extend(self.with_unseen_namesakes(files)?);
        for new in files {
            let (mut lines_taken, mut is_late) = (0, is_behind_fence(new, fence));
            for take in takes_of(new) {
                let Some(old) = entries.remove(take, &new.file).filter(|old| knew_hunts(new, old)) else {
                    overtaken.push(new.file.id);
                    break;
                };
                // Another reading may have cut one of the new records into several.
                if let Share::Lines { taken, .. } = take.share
                    && old.facts.reading == new.facts.reading
                {
                    lines_taken += taken;
                }
                is_late &= !(matches!(take.share, Share::Whole) && only_moves(new, &old));
                require(is_accounted_for(&old, &take.share, new, self.source(take.source)?), DROPS_A_LINE)?;
                entries.divide(self.as_replaced(old, new)?, &take.share, new);
            }
            require(lines_taken <= new.outcome.records(), DROPS_A_LINE)?;
            overtaken.extend((is_late && !overtaken.contains(&new.file.id)).then_some(new.file.id));
        }
        if !overtaken.is_empty() {
            return Err(Refusal::FilesChanged(overtaken).into());
        }
        for new in files {
            let Some(old) = entries.slot(new.file.source, &new.file.key).take() else { continue };
            if !knew_hunts(new, &old) {
                return Err(Refusal::FilesChanged(vec![new.file.id]).into());
            }
            if new.log.is_some() {
                entries.divide(self.as_replaced(old, new)?, &Share::Nothing, new);
                continue;
            }
            let source = self.source(new.file.source)?;
            let may_go =
                [Share::Whole, Share::Dismissed].iter().any(|it| is_accounted_for(&old, it, new, source));
            require(may_go, DROPS_A_LINE)?;
            entries.hidden.push(old);
        }
        self.note_givers(files)?;
        Ok(entries)
    }

    fn note_givers(&mut self, files: &[PublishedFile]) -> Result<(), Stop> {
        let pairs =
            files.iter().flat_map(|new| takes_of(new).iter().map(|take| (take.source, new.file.source)));
        let givers = pairs.filter(|(from, to)| from != to && self.format >= SEVENTH).map(|(from, _)| from);
        BTreeSet::from_iter(givers)
            .into_iter()
            .try_for_each(|id| self.change_source(id, |state, seq| state.gave_up_lines = Some(seq)))
    }
}
