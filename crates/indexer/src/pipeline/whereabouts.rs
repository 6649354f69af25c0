//! Whether the lines of a local file that has left its name are still in its source. Listings cannot always tell: they may
//! find its next name before its last, or only once it is compressed and moved again. So the folders are asked. Every call blocks.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::File;
use std::io::{ErrorKind, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_catalog::Mark;
use spoor_model::FileVersion;
use spoor_model::rotation::{earlier_keys, follows, generation, uncompressed};
use spoor_records::text_of;

use super::folder::{Folder, Stat};
use super::local::open;
use super::marks::{HEAD_BYTES, head, starts_with};
use crate::exclusions::Exclusions;
use crate::glimpse::{Finder, Glimpse, Share, Shares, text_number};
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
    /// A file has all of it, by other evidence than its lines.
    pub has_heir: bool,
    /// Another node has a later file of its key, so its own will not be read even if it is still there.
    pub is_hidden: bool,
}

impl Sought {
    pub fn of(task: Task) -> Self {
        let glimpse = task.glimpse.as_deref().cloned();
        let has_no_text = glimpse.is_none() && task.start.is_some_and(|start| start.bytes == 0);
        Self { task, glimpse, shares: Shares::new(), has_heir: has_no_text, is_hidden: false }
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

/// Whether this file begins like the lost one or, if that was never opened, is the very same file.
pub(crate) fn continues(root: &Path, key: &str, lost: &FileVersion, start: Option<Mark>) -> bool {
    // One that was born later has only been given its inode.
    let is_itself = |it: Stat| {
        lost.etag.has_grown_to(&it.version.etag) && it.born.is_some_and(|born| born <= lost.modified)
    };
    match start {
        Some(start) => begins_with(root, key, start),
        None => root.join(key).metadata().and_then(|it| Stat::of(&it)).is_ok_and(is_itself),
    }
}

/// Notes what the files that listings find have of each.
pub(crate) fn look_for(
    root: &Path,
    exclusions: Exclusions,
    is_skipped: impl Fn(&str) -> bool,
    all: &mut [Sought],
) {
    let exclusions = Arc::new(exclusions);
    let folder = || Folder::new(root.into(), exclusions.clone());
    // Most have only been rewritten, which spares walking the folders.
    for sought in all.iter_mut() {
        if let Some((glimpse, (file, stat))) =
            sought.glimpse.clone().zip(folder().open(&sought.task.key).ok())
            && !sought.is_hidden_as(&sought.task.key, &stat)
        {
            let shares = shares_of(&file, &Finder::of(vec![glimpse])).into_values();
            sought.shares.extend(shares.map(|it| (text_number(&stat.version), it)));
        }
    }
    let mut open = Vec::from_iter(all.iter_mut().filter(|it| !it.is_found()));
    let mut read = (HashSet::new(), 0);
    for look in 1..=LOOKS_WHILE_FILES_MOVE {
        let folder = folder();
        open.iter_mut().for_each(|it| it.has_heir = it.task.start.is_none() && has_heir(&folder, &it.task));
        open.retain(|it| !it.is_found());
        let were_still = look_in_files(&folder, &is_skipped, &mut open, &mut read);
        open.retain(|it| !it.is_found());
        if were_still && look >= LOOKS {
            break;
        }
    }
}

/// Whether another name has its inode, or is that of a later generation.
fn has_heir(folder: &Folder, task: &Task) -> bool {
    is_rotated(folder, task) || is_renamed(folder, task)
}

fn is_heir(folder: &Folder, key: &str, fits: impl Fn(&Stat) -> bool) -> bool {
    match folder.stat(key) {
        Ok(stat) => fits(&stat) && folder.find(key).is_some(),
        // It is on the move.
        Err(error) => error.kind() == ErrorKind::NotFound,
    }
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

fn is_renamed(folder: &Folder, Task { key, version, .. }: &Task) -> bool {
    // A file that is shorter, or was born later, has only been given a deleted one's inode.
    let is_itself = |it: &Stat| {
        let is_as_old = it.born.is_none_or(|born| born <= version.modified);
        it.version.same_content(version) || (it.version.size >= version.size && is_as_old)
    };
    let names = version.etag.inode().map_or(&[][..], |inode| folder.keys_of(inode));
    names.iter().any(|name| *name != **key && is_heir(folder, name, is_itself))
}

fn is_rotated(folder: &Folder, task: &Task) -> bool {
    let (neighbours, own) = (folder.neighbours(&task.key), generation(&task.key));
    let is_later =
        |key: &&String| own.zip(generation(key)).is_some_and(|(own, it)| own.0 == it.0 && own.1 <= it.1);
    let logs = earlier_keys(&task.key);
    let shifted = logs.iter().flat_map(|log| neighbours.rotated_from(log)).filter(is_later);
    let mut rotated = neighbours.rotated_from(&task.key).iter().chain(shifted);
    rotated.any(|key| *key != *task.key && is_heir(folder, key, |it| is_as_new(it, task)))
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
    let traceable = || all.iter().map(|it| &it.task).filter(|it| it.start.is_some());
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
    let (mut open, mut were_still) = (BTreeSet::from_iter(0..all.len()), true);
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
        let (text, mut stored) = (head(&mut file), [0; HEAD_BYTES as usize]);
        let length = file.read_at(&mut stored, 0).unwrap_or_default();
        let mut is_stranger = true;
        open.retain(|&at| {
            let may_be_it = may_have_lines(key, &stat, all[at]);
            let Sought { task, glimpse, has_heir, .. } = &mut *all[at];
            if let Some(start) = task.start.filter(|_| may_be_it) {
                let begins_alike = starts_with(&text, start);
                is_stranger &= !begins_alike && !follows(key, &task.key);
                // A compressed file that was found after its first bytes passed for plain text.
                *has_heir =
                    if begins_alike { glimpse.is_none() } else { starts_with(&stored[..length], start) };
            }
            !*has_heir
        });
        let (cost, number) = (if is_stranger { stat.version.size } else { 0 }, text_number(&stat.version));
        if *strangers_bytes + cost <= STRANGERS_BYTES && read.insert(number) {
            *strangers_bytes += cost;
            for (at, share) in shares_of(&file, &finder) {
                if may_have_lines(key, &stat, all[at]) {
                    all[at].shares.insert(number, share);
                }
                if all[at].is_found() {
                    open.remove(&at);
                }
            }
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
    use crate::pipeline::first_look::FirstLook;
    use crate::task::{Reason, example};

    #[test]
    fn a_log_that_was_never_opened_is_continued_only_by_itself() {
        let folder = tempfile::tempdir().unwrap();
        let (root, mut log) = (folder.path(), fs::File::create(folder.path().join("app.log")).unwrap());
        log.write_all(b"one\n").unwrap();
        let Stat { version: lost, born, .. } = Stat::of(&log.metadata().unwrap()).unwrap();
        log.write_all(b"two\n").unwrap();
        fs::rename(root.join("app.log"), root.join("app.log.1")).unwrap();
        fs::write(root.join("app.log"), "other lines\n").unwrap();
        assert_eq!(continues(root, "app.log.1", &lost, None), born.is_some());
        assert!(!continues(root, "app.log", &lost, None));
        let had_its_inode = FileVersion { modified: lost.modified.minus(Duration::from_hours(1)), ..lost };
        assert!(!continues(root, "app.log.1", &had_its_inode, None));
    }

    /// With `copytruncate` and `compress`, the compressed file gets the date of the log, which is before its copy's.
    #[test]
    fn a_copy_that_was_compressed_and_rotated_on_before_it_was_read_is_not_lost() {
        let (folder, text) = (tempfile::tempdir().unwrap(), "2026-03-01T10:00:00Z one line\n");
        let (root, mut task) = (folder.path(), example(1, "app.log.1", 0, Reason::Fresh));
        fs::write(root.join("app.log.1"), text).unwrap();
        task.version = Stat::of(&fs::metadata(root.join("app.log.1")).unwrap()).unwrap().version;
        let look = FirstLook::at(root, &task.key, &task.version, None, 1 << 20).unwrap();
        (task.start, task.born, task.glimpse) = (Some(look.start()), look.born, look.glimpse.map(Box::new));
        let packed = fs::File::create(root.join("app.log.2.gz")).unwrap();
        let mut gzip = flate2::write::GzEncoder::new(packed, Default::default());
        gzip.write_all(text.as_bytes()).unwrap();
        gzip.finish().unwrap().set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
        fs::remove_file(root.join("app.log.1")).unwrap();
        let mut all = [Sought::of(task)];
        look_for(root, Exclusions::by(Default::default()), |_| false, &mut all);
        assert!(all[0].is_found());
    }
}
