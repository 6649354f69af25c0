//! The commands that publish, replace and amend files.

use std::collections::{BTreeMap, BTreeSet};

use spoor_model::{AlertBatchMeta, FileId, ObjectId, SegmentId, SegmentMeta, Seq, SourceId, Timestamp};

use super::{DROPS_A_LINE, Draft, Stop, distinct, require};
use crate::codec;
use crate::state::change::Change;
use crate::state::rows::Table;
use crate::state::succession::Clue;
use crate::state::{Amend, Amendment, FileEntry, FileFacts, FileOutcome, KnownBy, PublishedFile, Refusal};

/// A key's entry before and after.
pub(super) type Replacement = (Option<FileEntry>, Option<FileEntry>);
type Holds = fn(&FileEntry) -> bool;

const TABLES: [(Table, Holds); 5] = [
    (Table::Files, |_| true),
    (Table::TroubledFiles, FileEntry::is_troubled),
    (Table::UndecodedFiles, FileEntry::is_undecoded),
    (Table::GoneFiles, |entry| entry.facts.gone),
    (Table::DuplicateFiles, |entry| entry.facts.duplicate_of.is_some()),
];

impl Draft<'_> {
    pub(super) fn entries<'k>(
        &self,
        files: impl Iterator<Item = (SourceId, &'k str)>,
    ) -> Result<Vec<Option<FileEntry>>, Stop> {
        let (mut sources, mut keys) = (Vec::new(), Vec::new());
        for (source, key) in files {
            sources.push(self.source(source)?.source.id);
            keys.push(Table::Files.file_key(source, key));
        }
        require(distinct(keys.iter()), "a file is named twice")?;
        let rows = sources.into_iter().zip(&keys).zip(self.read(&keys)?);
        let entries =
            rows.map(|((source, key), row)| row.map(|row| FileEntry::decode(source, key, row)).transpose());
        Ok(entries.collect::<Result<_, _>>()?)
    }

    pub(super) fn require_entries(
        &self,
        source: SourceId,
        files: &[(String, Option<FileId>)],
    ) -> Result<(), Stop> {
        let entries = self.entries(files.iter().map(|(key, _)| (source, key.as_str())))?;
        match entries.iter().map(|it| Some(it.as_ref()?.file.id)).eq(files.iter().map(|(_, id)| *id)) {
            true => Ok(()),
            false => Err(Refusal::FilesChanged(Vec::new()).into()),
        }
    }

    pub(super) fn publish(
        &mut self,
        files: &[PublishedFile],
        segments: &[SegmentMeta],
        alerts: &[AlertBatchMeta],
    ) -> Result<(), Stop> {
        require(!files.is_empty(), "there is no file to publish")?;
        require(distinct(segments.iter().map(|meta| meta.id)), "a segment is named twice")?;
        let entries = self.entries(files.iter().map(|new| (new.file.source, new.file.key.as_str())))?;
        let held = || files.iter().zip(entries.iter().map(|entry| Some(entry.as_ref()?.file.id)));
        if held().all(|(new, held)| held == Some(new.file.id)) {
            return Ok(());
        }
        let changed = held().filter(|(new, held)| *held != new.replaces || *held == Some(new.file.id));
        let changed: Vec<_> = changed.map(|(new, _)| new.file.id).collect();
        if !changed.is_empty() {
            return Err(Refusal::FilesChanged(changed).into());
        }
        let earlier_alerts = |(new, old): (&PublishedFile, &Option<FileEntry>)| match &new.log {
            Some(succession) => succession.alerts.clone(),
            None => old.as_ref().map(|old| old.alerts.clone()).unwrap_or_default(),
        };
        let earlier_alerts = Vec::from_iter(files.iter().zip(&entries).map(earlier_alerts));
        let segments_of = |source, facts: &FileFacts| {
            let may_hold = |meta: &&SegmentMeta| match meta.holds_only_copies() {
                true => facts.copied || facts.copy_is_apart,
                false => !facts.copy_is_apart,
            };
            let (holders, others): (Vec<_>, Vec<_>) =
                segments.iter().filter(|meta| meta.sources.contains(&source)).partition(may_hold);
            // Naming too many costs only room in their lists of hidden files.
            Vec::from_iter(if holders.is_empty() { others } else { holders }.iter().map(|meta| meta.id))
        };
        let mut entries = self.succeed(files, entries, &segments_of)?;
        self.hide(entries.hidden.iter())?;
        for meta in segments {
            meta.objects.iter().try_for_each(|object| self.admit(*object))?;
            self.add_segment(meta, Vec::new())?;
        }
        self.record_alerts(alerts)?;

        for (new, earlier_alerts) in files.iter().zip(earlier_alerts) {
            let in_commit = |object: &ObjectId| alerts.iter().any(|batch| batch.object == *object);
            require(new.alerts.iter().all(in_commit), "a file names an alert batch of another commit")?;
            entries.put(FileEntry {
                file: new.file.clone(),
                outcome: new.outcome.clone(),
                facts: new.facts.clone(),
                seq: self.seq,
                segments: segments_of(new.file.source, &new.facts),
                alerts: [earlier_alerts, new.alerts.clone()].concat(),
            });
        }
        entries.alert_lists.drain(..).for_each(|(key, list)| self.write(key, list));
        let now = Some(self.now);
        entries.by_source().into_iter().try_for_each(|(source, entries)| self.replace(source, &entries, now))
    }

    pub(super) fn amend(&mut self, source: SourceId, files: &[Amendment]) -> Result<(), Stop> {
        let entries = self.entries(files.iter().map(|file| (source, file.key.as_str())))?;
        let (retained_from, mut replaced, mut forgotten) =
            (self.source(source)?.expired_by(), Vec::new(), Vec::new());
        let mut clues = Vec::new();
        for (Amendment { id, change, .. }, entry) in files.iter().zip(entries) {
            let Some(mut old) =
                entry.filter(|entry| entry.file.id == *id && self.amended.insert((source, *id)))
            else {
                continue;
            };
            let mut new = amended(old.clone(), change, retained_from, self.seq);
            if let Some(new) = new.as_mut().filter(|it| it.facts.gone || matches!(change, Amend::Keep { .. }))
            {
                let (state, awaits_fetch) =
                    (self.source(source)?, new.facts.kept.as_ref().is_some_and(|it| it.may_pass));
                let lacks = state.lacks_lines_of(&old) || (awaits_fetch && state.may_have_misdated(&old));
                new.set_lacks_expired_lines(!new.facts.gone && lacks);
            }
            require(!matches!(change, Amend::Forget | Amend::PutOff) || old.records() == 0, DROPS_A_LINE)?;
            if let (Amend::Retag { .. } | Amend::Adopt, Some(new)) = (change, &new) {
                let inode = Clue::of_inode(&new.file.version.etag);
                clues.extend(inode.map(|hash| (new.file.clone(), new.stream_id(), hash)));
            }
            if let Amend::ReadsAlikeWith { opening: Some(hash), .. } = change {
                clues.push((old.file.clone(), old.stream_id(), *hash));
            }
            // An object whose lines have expired can still be moved, and must not alert again.
            if let Some(new) = &mut new
                && [&old.outcome, &new.outcome].contains(&&FileOutcome::Expired)
                && old.opening_clue().is_some()
            {
                new.facts.known_by = old.facts.known_by;
            }
            if let Some(key) = old.key_by_time().filter(|_| *change == Amend::Adopt) {
                self.write(key, Some(old.encode()));
            }
            if new.as_ref() != Some(&old) {
                let forgets = matches!(change, Amend::Forget | Amend::ForgetIfGone);
                forgotten.extend(forgets.then(|| old.clone()));
                // A verdict is known by its version's ID.
                old.file.version.id.take_if(|_| *change == Amend::PutOff);
                replaced.push((Some(old), new));
            }
        }
        self.leave(Vec::from_iter(
            clues.iter().map(|(file, stream, hash)| (file, *stream, Clue::unguarded(*hash))),
        ))?;
        self.remove_openings(&replaced)?;
        self.hide(forgotten.iter())?;
        self.replace(source, &replaced, None)
    }

    pub(super) fn replace(
        &mut self,
        source: SourceId,
        entries: &[Replacement],
        published: Option<Timestamp>,
    ) -> Result<(), Stop> {
        self.leave_verdicts(entries, published.is_some())?;
        for (old, new) in entries {
            let Some(FileEntry { file, .. }) = old.as_ref().or(new.as_ref()) else { continue };
            let value = new.as_ref().map(FileEntry::encode);
            for (table, holds) in TABLES {
                let holds = |entry: &Option<FileEntry>| entry.as_ref().is_some_and(holds);
                if holds(old) || holds(new) {
                    self.write(table.file_key(source, &file.key), value.clone().filter(|_| holds(new)));
                }
            }
            let [old_key, new_key] = [old, new].map(|entry| entry.as_ref()?.key_by_time());
            if let Some(key) = old_key.filter(|key| Some(key) != new_key.as_ref()) {
                self.write(key, None);
            }
            if let Some(key) = new_key {
                self.write(key, value);
            }
        }
        let now = self.now;
        self.change_source(source, |state, seq| {
            entries.iter().for_each(|(old, new)| state.replace(old.as_ref(), new.as_ref(), seq, now));
            state.totals.last_published = published.or(state.totals.last_published);
        })
    }

    /// Hides the files wherever merges have taken them.
    fn hide<'e>(&mut self, entries: impl Iterator<Item = &'e FileEntry>) -> Result<(), Stop> {
        let places = entries.flat_map(|entry| entry.segments.iter().map(|segment| (*segment, entry.file.id)));
        let mut places: Vec<_> = places.collect();
        let mut hidden = BTreeMap::<SegmentId, BTreeSet<FileId>>::new();
        while !places.is_empty() {
            for (segment, file) in places.extract_if(.., |(id, _)| self.snapshot.segment(*id).is_some()) {
                hidden.entry(segment).or_default().insert(file);
            }
            let keys: Vec<_> =
                places.iter().map(|(segment, _)| Table::Forwards.object_key(*segment)).collect();
            let mut onward = Vec::new();
            for ((segment, file), row) in places.into_iter().zip(self.read(&keys)?) {
                let row = row.ok_or_else(|| codec::corrupt(format!("segment {segment} left no trace")))?;
                onward.extend(codec::decode::<Option<SegmentId>>(row)?.map(|successor| (successor, file)));
            }
            places = onward;
        }
        self.changes.extend(hidden.into_iter().map(|(id, files)| Change::Hide(id, Vec::from_iter(files))));
        Ok(())
    }
}

/// What must be known of a file whose lines have left the index, in case its text comes back.
pub(super) fn memory(entry: FileEntry, outcome: FileOutcome) -> FileEntry {
    let FileFacts { reading, digest, stream, generation, read_as_of, overwritten, checksums, given, .. } =
        entry.facts;
    let facts = FileFacts {
        listed: entry.facts.listed,
        reading,
        digest,
        stream,
        generation,
        read_as_of,
        overwritten,
        checksums,
        given,
        ..FileFacts::default()
    };
    FileEntry { outcome, facts, segments: Vec::new(), ..entry }
}

fn amended(mut entry: FileEntry, change: &Amend, retained_from: Timestamp, seq: Seq) -> Option<FileEntry> {
    let is_indexed = matches!(entry.outcome, FileOutcome::Indexed { .. });
    match change {
        // Its time stays, since times that were guessed from it must.
        Amend::Retag { etag, identity } => {
            (entry.file.version.etag, entry.facts.gone) = (etag.clone(), false);
            entry.facts.stream.iter_mut().for_each(|it| it.identity = *identity);
        }
        Amend::ForgetIfGone if entry.facts.gone || entry.is_displaced() => {
            // A job that is indexing it again must be refused, or the lines would come back.
            entry.file.id.0 = entry.file.id.0.wrapping_add(1);
            // A note of waiting files may still name it, and only its entry shows that it was read.
            if !entry.is_displaced() {
                return Some(memory(entry, FileOutcome::Forgotten));
            }
            return amended(entry, &Amend::Forget, retained_from, seq);
        }
        Amend::Gone(true) if entry.facts.duplicate_of.is_some() => {
            return amended(entry, &Amend::Forget, retained_from, seq);
        }
        Amend::Gone(gone) => {
            entry.facts.gone = *gone && is_indexed;
            entry.facts.deleted_while_denied = *gone && !is_indexed;
        }
        Amend::Keep { kept, gone } if is_indexed => {
            (entry.facts.kept, entry.facts.gone, entry.seq) = (Some(kept.clone()), *gone, seq);
            entry.doubt_first_reading();
        }
        Amend::Dismiss => {
            entry.facts.dismissed |= entry.is_unread() || entry.facts.excused;
            entry.facts.undecoded_is_dismissed |= entry.is_undecoded();
        }
        &Amend::ReadsAlikeWith { reading, as_of, opening, ref checksums } => {
            entry.facts.known_by = opening.map(KnownBy::Opening);
            entry.facts.checksums = checksums.clone();
            return amended(entry, &Amend::ReadsAlike { reading, as_of }, retained_from, seq);
        }
        Amend::ReadsAlike { reading, as_of } => {
            (entry.facts.reading, entry.seq) = (*reading, entry.seq.max(*as_of));
            entry.facts.may_be_misread = false;
        }
        Amend::MarkMisread => entry.facts.may_be_misread = true,
        Amend::Redate(date) => entry.facts.dated_again = Some(*date),
        Amend::Excuse(excused) => entry.facts.excused = *excused,
        // No search or merge looks at blocks that old, so they need not be hidden.
        Amend::Expire if entry.is_listed() && entry.time().to <= retained_from => {
            entry = FileEntry { seq, ..memory(entry, FileOutcome::Expired) }
        }
        // Or a notification that is repeated, or a listing of versions, would make a lost object of it.
        Amend::Forget if is_object_without_text(&entry) => entry = memory(entry, FileOutcome::Forgotten),
        Amend::Forget if entry.alerts.is_empty() && (entry.facts.generation == 0 || entry.is_displaced()) => {
            return None;
        }
        Amend::Forget => entry = memory(entry, FileOutcome::Forgotten),
        Amend::PutOff => {
            entry = amended(entry, &Amend::Forget, retained_from, seq)?;
            entry.file.version =
                spoor_model::FileVersion::new(spoor_model::Tag::Unknown, 0, Timestamp::default());
        }
        Amend::Adopt => entry.adopt_undecoded(),
        Amend::Keep { .. } | Amend::Expire | Amend::ForgetIfGone => {}
    }
    Some(entry)
}

fn is_object_without_text(entry: &FileEntry) -> bool {
    let etag = &entry.file.version.etag;
    (matches!(entry.outcome, FileOutcome::Failed { .. }) || entry.facts.duplicate_of.is_some())
        && !entry.is_displaced()
        && etag.inode().is_none()
        && *etag != spoor_model::Tag::Unknown
}
