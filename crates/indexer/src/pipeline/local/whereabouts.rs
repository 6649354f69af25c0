//! Whether the lines of a local file that has left its name are still in its source. Listings cannot always tell: they may
//! find its next name before its last, or only once it is compressed and moved again. So the folders are asked. Every call blocks.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek};
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_catalog::{FileEntry, FileOutcome, Mark};
use spoor_model::FileVersion;
use spoor_model::rotation::{follows, uncompressed};
use spoor_records::text_of;

use super::file::{open, stored};
use super::folder::{Folder, Stat, identity};
use crate::exclusions::Exclusions;
use crate::glimpse::{Finder, Glimpse, Share, Shares, text_number};
use crate::pipeline::text::marks::{HEAD_BYTES, Marker, head, starts_with};
use crate::task::Task;

/// A file that is renamed while the folders are read can be missed.
const LOOKS: usize = 3;
const LOOKS_WHILE_FILES_MOVE: usize = 10;
/// Of the files that neither a name nor a start links with a lost one. The others are searched once they are indexed.
const STRANGERS_BYTES: u64 = 64 << 20;

/// A version that has gone, and what has been found of it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sought {
    pub task: Task,
    pub glimpse: Option<Glimpse>,
    pub shares: Shares,
    /// It had no text, or one file has it or its bytes.
    pub has_heir: bool,
    /// Another node has a later file of its key, so its own will not be read even if it is still there.
    pub is_hidden: bool,
    /// The files in which one search of the folders has found any of it.
    #[serde(skip)]
    pub holders: BTreeMap<String, FileVersion>,
}

impl Sought {
    pub fn of(task: Task) -> Self {
        // In format 5, an earlier discoverer's offer has only its start, which is all of a short file.
        let is_whole = |it: &Mark| it.bytes == task.version.size && (1..HEAD_BYTES).contains(&it.bytes);
        let of_start = || task.start.filter(is_whole).map(Glimpse::of_bytes);
        let glimpse = task.glimpse.as_deref().cloned().or_else(of_start);
        let has_no_text = glimpse.is_none() && task.start.is_some_and(|start| start.bytes == 0);
        Self {
            task,
            glimpse,
            shares: Shares::new(),
            has_heir: has_no_text,
            is_hidden: false,
            holders: BTreeMap::new(),
        }
    }

    fn is_hidden_as(&self, key: &str, file: &Stat) -> bool {
        let Task { version, born, .. } = &self.task;
        self.is_hidden
            && *key == *self.task.key
            && (file.version.etag.inode(), file.born) == (version.etag.inode(), *born)
    }

    pub fn is_found(&self) -> bool {
        self.has_heir || self.glimpse.as_ref().is_some_and(|it| it.is_in(self.shares.values()))
    }
}

pub(crate) fn begins_with(root: &Path, key: &str, start: Mark) -> bool {
    open(&root.join(key)).is_ok_and(|mut file| starts_with(&head(&mut file), start))
}

/// `None` unless the key has that version.
pub(crate) fn shares_of_version(
    root: &Path,
    (key, version): (&str, &FileVersion),
    finder: &Finder,
) -> Option<BTreeMap<usize, Share>> {
    let file = open(&root.join(key)).ok()?;
    let now = Stat::of(&file.metadata().ok()?).ok()?.version;
    now.same_content(version).then(|| shares_of(&file, finder))
}

fn shares_of(mut file: &File, finder: &Finder) -> BTreeMap<usize, Share> {
    let text = file.rewind().ok().and_then(|()| text_of(&mut file).ok());
    text.map(|mut text| finder.shares_of(&mut text)).unwrap_or_default()
}

/// The positions of the glimpses whose bytes the file has, as it is stored or as text.
fn with_bytes_in<'a>(file: &File, glimpses: impl IntoIterator<Item = (usize, &'a Glimpse)>) -> Vec<usize> {
    let (mut by_start, mut found) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (at, glimpse) in glimpses {
        by_start.entry(glimpse.from).or_default().extend(glimpse.bytes().map(|bytes| (at, bytes)));
    }
    for (from, mut wanted) in by_start {
        let mut compare = |text: &mut dyn Read| {
            let marker = Marker::stopping_at(wanted.iter().map(|(_, it)| it.bytes)).read_text(text);
            found.extend(
                wanted.extract_if(.., |(_, it)| it.bytes == 0 || marker.has_passed(*it)).map(|(at, _)| at),
            );
            wanted.is_empty()
        };
        if !stored(file, from..u64::MAX).is_ok_and(|mut it| compare(&mut it))
            && let Ok(mut stored) = stored(file, 0..u64::MAX)
            && let Ok(mut text) = text_of(&mut stored)
            && io::copy(&mut (&mut text).take(from), &mut io::sink()).is_ok()
        {
            compare(&mut text);
        }
    }
    found
}

/// A version of which no lines were noted is owed as a file: the same one, no shorter and with the same start, ends it. Or
/// each large live log would be a gap when its source is added.
fn is_owed_as(task: &Task, file: &FileVersion) -> bool {
    task.version.etag.inode().is_some_and(|it| file.etag.inode() == Some(it))
        && file.size >= task.version.size
}

/// Whether a later version of such a file has been read.
pub(crate) fn is_read_as_file(task: &Task, FileEntry { file, facts, outcome, .. }: &FileEntry) -> bool {
    let Some((text, inode)) = facts.stream.as_ref().zip(file.version.etag.inode()) else { return false };
    task.glimpse.is_none()
        && is_owed_as(task, &file.version)
        && matches!(outcome, FileOutcome::Indexed { .. } | FileOutcome::Expired)
        && (!facts.unfinished || text.mark.bytes >= task.version.size)
        && text.identity == Some(identity(inode, task.born))
        && task.start.is_none_or(|it| text.head == Some(it))
}

/// Whether a local file that was noted under `key` is the entry's under any name. A mapped log gains lines under one version, so
/// the note must be of the entry's text too.
pub(crate) fn is_read_as_version(
    (key, version, glimpse): (&str, &FileVersion, Option<&Glimpse>),
    FileEntry { file, facts, .. }: &FileEntry,
) -> bool {
    let is_its_text = |(noted, text): (&Glimpse, Mark)| match noted.from {
        0 => noted.bytes() == Some(text),
        _ => noted.end() == Some(text.bytes),
    };
    let both = glimpse.zip(facts.stream.as_ref().map(|it| it.mark));
    file.version.same_content(version) && (uncompressed(key) != key || both.is_none_or(is_its_text))
}

/// A file that has lines of a lost version, which is at that position.
pub(crate) type Holder = (usize, String, FileVersion);

/// Notes what the files that listings find have of each.
pub(crate) fn look_for(
    root: &Path,
    exclusions: Exclusions,
    is_skipped: impl Fn(&str) -> bool,
    all: &mut [Sought],
) -> Vec<Holder> {
    let exclusions = Arc::new(exclusions);
    let folder = || Folder::new(root.into(), exclusions.clone());
    // Most have only been rewritten, which spares walking the folders.
    for sought in all.iter_mut() {
        if let Some((glimpse, (file, stat))) =
            sought.glimpse.clone().zip(folder().open(&sought.task.key).ok())
            && !sought.is_hidden_as(&sought.task.key, &stat)
        {
            let has_bytes = !with_bytes_in(&file, [(0, &glimpse)]).is_empty();
            let share =
                (!has_bytes).then(|| shares_of(&file, &Finder::of(vec![glimpse])).remove(&0)).flatten();
            if has_bytes || share.is_some() {
                sought.holders.insert(sought.task.key.to_string(), stat.version.clone());
            }
            sought.has_heir |= has_bytes;
            sought.shares.extend(share.map(|it| (text_number(&stat.version), it)));
        }
    }
    let mut open = Vec::from_iter(all.iter_mut().filter(|it| !it.is_found()));
    let mut read = (HashSet::new(), 0);
    for look in 1..=LOOKS_WHILE_FILES_MOVE {
        let folder = folder();
        let mut were_still = true;
        for sought in &mut open {
            let found = is_on_disk(&folder, &is_skipped, sought);
            were_still &= found.is_some();
            if let Some((key, version)) = found.flatten() {
                sought.has_heir = true;
                sought.holders.insert(key, version);
            }
        }
        open.retain(|it| !it.is_found());
        were_still &= look_in_files(&folder, &is_skipped, &mut open, &mut read);
        open.retain(|it| !it.is_found());
        if were_still && look >= LOOKS {
            break;
        }
    }
    let holders = all.iter_mut().enumerate().flat_map(|(at, Sought { holders, .. })| {
        std::mem::take(holders).into_iter().map(move |(key, version)| (at, key, version))
    });
    holders.collect()
}

/// A name that listings find, if it has the very same file. `None` if one that had it has just gone.
fn is_on_disk(
    folder: &Folder,
    is_skipped: impl Fn(&str) -> bool,
    sought: &Sought,
) -> Option<Option<(String, FileVersion)>> {
    let (task @ Task { version, .. }, own) = (&sought.task, sought.task.key.to_string());
    let is_itself = |key: &str, file: &Stat| {
        // A file that was born later has only been given a deleted one's inode.
        let is_as_old =
            file.born.is_none_or(|born| task.born.map_or(born <= version.modified, |it| it == born));
        let begins_alike = || task.start.is_none_or(|start| begins_with(&folder.root, key, start));
        (file.version.same_content(version)
            || (sought.glimpse.is_none() && is_owed_as(task, &file.version) && is_as_old && begins_alike()))
            && !(folder.excludes(key) || is_skipped(key) || sought.is_hidden_as(key, file))
    };
    if let Some(file) = folder.stat(&own).ok().filter(|it| is_itself(&own, it)) {
        return Some(Some((own, file.version)));
    }
    let mut verdict = Some(None);
    for key in version.etag.inode().map_or(&[][..], |inode| folder.keys_of(inode)) {
        match folder.stat(key) {
            Ok(file) if is_itself(key, &file) => return Some(Some((key.clone(), file.version))),
            Err(error) if error.kind() == ErrorKind::NotFound => verdict = None,
            _ => {}
        }
    }
    verdict
}

/// Earlier generations are older. Some tools cut dates to the second.
fn is_as_new(file: &Stat, task: &Task) -> bool {
    file.version.modified.seconds() >= task.version.modified.seconds()
}

/// Whether it may be the task's file, compressed and rotated on. Its date may be that of the log, so its birth must tell.
fn is_packed_since(key: &str, file: &Stat, task: &Task) -> bool {
    let is_born_since = file.born.zip(task.born).is_some_and(|(packed, plain)| packed >= plain);
    uncompressed(key) != key && follows(key, &task.key) && is_born_since
}

/// A file that has its lines, compressed or not, may have any name. It is no older, is the same on disk, or has its name in
/// compressed form: logrotate dates that one before the copy that it was made of. Or it is the longer original of a
/// download that was given up.
fn may_have_lines(key: &str, file: &Stat, sought @ Sought { task, .. }: &Sought) -> bool {
    let may_be_later = is_as_new(file, task)
        || uncompressed(key) == &*task.key
        || is_packed_since(key, file, task)
        || (file.version.size > task.version.size && follows(&task.key, key))
        || file.version.etag.inode() == task.version.etag.inode();
    may_be_later && !sought.is_hidden_as(key, file)
}

/// `read` has the texts that were searched to their ends, and how many bytes of them were strangers'. False if a file left
/// its name before it could be compared.
fn look_in_files(
    folder: &Folder,
    is_skipped: impl Fn(&str) -> bool,
    all: &mut [&mut Sought],
    (read, strangers_bytes): &mut (HashSet<u64>, u64),
) -> bool {
    let traceable = || all.iter().filter(|it| it.glimpse.is_some()).map(|it| &it.task);
    let Some(oldest) = traceable().min_by_key(|it| it.version.modified).cloned() else { return true };
    let inodes = BTreeSet::from_iter(traceable().map(|it| it.version.etag.inode()));
    // The search of a very large source may end before it reaches their folders.
    let mut keys = BTreeSet::from_iter(folder.keys().cloned());
    traceable().for_each(|task| keys.extend(folder.neighbours(&task.key).rotated_from(&task.key).to_vec()));
    let may_have_any = |it: Stat| is_as_new(&it, &oldest) || inodes.contains(&it.version.etag.inode());
    let names = BTreeSet::from_iter(traceable().map(|it| it.key.clone()));
    let originals =
        BTreeSet::from_iter(traceable().filter_map(|it| Some(it.key.rsplit_once('.')?.0.to_owned())));
    // So that a glimpse has the same position in the finder.
    all.sort_by_key(|it| it.glimpse.is_none());
    let finder = Finder::of(all.iter().filter_map(|it| it.glimpse.clone()).collect());
    let (mut open, mut were_still) = (BTreeSet::from_iter(0..finder.glimpses().len()), true);
    for key in keys.iter().filter(|key| !folder.excludes(key)) {
        let is_related = |it: &Stat| {
            names.contains(uncompressed(key))
                || originals.contains(key)
                || open.iter().any(|&at| is_packed_since(key, it, &all[at].task))
        };
        if folder.stat(key).is_ok_and(|it| (!is_related(&it) && !may_have_any(it)) || is_skipped(key)) {
            continue;
        }
        let Ok((mut file, stat)) = folder.stat(key).and_then(|_| folder.open(key)) else {
            were_still &= folder.root.join(key).symlink_metadata().is_ok();
            continue;
        };
        let (text, mut stored_head) = (head(&mut file), Vec::new());
        let _ = stored(&file, 0..HEAD_BYTES).and_then(|mut it| it.read_to_end(&mut stored_head));
        let heirs = Vec::from_iter(open.iter().copied().filter(|&at| may_have_lines(key, &stat, all[at])));
        // A compressed file that was found after its first byte passed for plain text.
        let begins_alike = |&at: &usize| {
            all[at].task.start.is_none_or(|it| starts_with(&text, it) || starts_with(&stored_head, it))
        };
        let alike = Vec::from_iter(heirs.iter().copied().filter(begins_alike));
        let is_stranger = alike.is_empty() && !heirs.iter().any(|&at| follows(key, &all[at].task.key));
        let (cost, number) = (if is_stranger { stat.version.size } else { 0 }, text_number(&stat.version));
        if *strangers_bytes + cost <= STRANGERS_BYTES && read.insert(number) {
            *strangers_bytes += cost;
            for at in with_bytes_in(&file, alike.into_iter().map(|at| (at, &finder.glimpses()[at]))) {
                all[at].has_heir = true;
                all[at].holders.insert(key.clone(), stat.version.clone());
            }
            if heirs.iter().any(|&at| !all[at].has_heir) {
                for (at, share) in
                    shares_of(&file, &finder).into_iter().filter(|(at, _)| heirs.binary_search(at).is_ok())
                {
                    all[at].shares.insert(number, share);
                    all[at].holders.insert(key.clone(), stat.version.clone());
                }
            }
            open.retain(|&at| !all[at].is_found());
        }
        if open.is_empty() {
            return true;
        }
    }
    were_still
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write;
    use std::time::{Duration, SystemTime};

    use super::*;
    use crate::pipeline::Sighted;
    use crate::task::{Reason, example};

    /// With `copytruncate` and `compress`, the compressed file gets the date of the log, which is before its copy's.
    #[test]
    fn a_copy_that_was_compressed_and_rotated_on_before_it_was_read_is_not_lost() {
        let (folder, text) = (tempfile::tempdir().unwrap(), "2026-03-01T10:00:00Z one line\n");
        let (root, mut task) = (folder.path(), example(1, "app.log.1", 0, Reason::Fresh));
        fs::write(root.join("app.log.1"), text).unwrap();
        task.version = Stat::of(&fs::metadata(root.join("app.log.1")).unwrap()).unwrap().version;
        let sighted = Sighted { key: task.key.to_string(), version: task.version.clone(), known: None };
        let look = sighted.look(root, &mut 0, None);
        (task.start, task.born, task.glimpse) = (look.start, look.born, look.glimpse.map(Box::new));
        let packed = fs::File::create(root.join("app.log.2.gz")).unwrap();
        let mut gzip = flate2::write::GzEncoder::new(packed, Default::default());
        gzip.write_all(text.as_bytes()).unwrap();
        gzip.finish().unwrap().set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
        fs::remove_file(root.join("app.log.1")).unwrap();
        let mut all = [Sought::of(task)];
        look_for(root, Exclusions::by(Default::default()), |_| false, &mut all);
        assert!(all[0].is_found());
    }

    /// In format 5, an earlier discoverer's offer comes back without its note.
    #[test]
    fn a_short_file_whose_lines_were_not_noted_is_proved_by_its_start_and_by_nothing_less() {
        let (line, long) = ("2026-03-01T10:00:00Z one line\n", "2026-03-01T10:00:00Z one line\n".repeat(200));
        for (text, copy, is_found) in [
            (line.repeat(2), line.repeat(3), true),
            (line.repeat(2), format!("{line}2026-03-01T10:00:00Z another!\n"), false),
            (format!("{long}{line}"), format!("{long}2026-03-01T10:00:00Z another!\n"), false),
        ] {
            let folder = tempfile::tempdir().unwrap();
            let (root, mut task) = (folder.path(), example(1, "app.log", 0, Reason::Fresh));
            fs::write(root.join("app.log"), text).unwrap();
            task.version = Stat::of(&fs::metadata(root.join("app.log")).unwrap()).unwrap().version;
            let sighted = Sighted { key: task.key.to_string(), version: task.version.clone(), known: None };
            let look = sighted.look(root, &mut 0, None);
            (task.start, task.born) = (look.start, look.born);
            fs::write(root.join("app.log.1"), copy).unwrap();
            fs::write(root.join("app.log"), "").unwrap();
            let mut all = [Sought::of(task)];
            look_for(root, Exclusions::by(Default::default()), |_| false, &mut all);
            assert_eq!(all[0].is_found(), is_found);
        }
    }
}
