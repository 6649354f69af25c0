//! Whether the lines of a local file that has left its name are still in its source. Listings cannot always tell: they may
//! find its next name before its last, or only once it is compressed and moved again. So the folders are asked. Every call blocks.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use spoor_catalog::Mark;
use spoor_model::{FileVersion, Timestamp};

use super::folder::{Folder, Stat};
use super::local::open;
use super::marks::{Marker, head};
use crate::exclusions::Exclusions;
use crate::task::Task;
use spoor_model::rotation::{earlier_keys, follows, generation, uncompressed};

/// A file that is renamed while the folders are read can be missed.
const LOOKS: usize = 3;
const LOOKS_WHILE_FILES_MOVE: usize = 10;
/// Enough to tell any compression by.
const MAGIC_BYTES: usize = 16;

/// The mark of its first few kilobytes, and its birth. The mark is empty if it has left its name already. `None` if it cannot
/// be opened.
pub(crate) fn start_of(root: &Path, Task { key, version, .. }: &Task) -> Option<(Mark, Option<Timestamp>)> {
    let (mut marker, mut born) = (Marker::stopping_at([]), None);
    match open(&root.join(&**key)) {
        Ok(mut file) => {
            let now = Stat::of(&file.metadata().ok()?).ok()?;
            if now.version.etag.inode() == version.etag.inode() {
                marker.add(&head(&mut file));
                born = now.born;
            }
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(_) => return None,
    }
    Some((marker.mark_before_fill(), born))
}

pub(crate) fn begins_with(root: &Path, key: &str, start: Mark) -> bool {
    open(&root.join(key)).is_ok_and(|mut file| {
        let mut marker = Marker::stopping_at([start.bytes]);
        marker.add(&head(&mut file));
        marker.has_passed(start)
    })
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

/// Those whose lines are in no file that listings find.
pub(crate) fn without_heirs(
    root: &Path,
    exclusions: Exclusions,
    is_skipped: impl Fn(&str) -> bool,
    mut tasks: Vec<Task>,
) -> Vec<Task> {
    let exclusions = Arc::new(exclusions);
    tasks.retain(|task| task.start.is_none_or(|start| start.bytes > 0));
    for look in 1..=LOOKS_WHILE_FILES_MOVE {
        let folder = Folder::new(root.into(), exclusions.clone());
        tasks.retain(|task| task.start.is_some() || !has_heir(&folder, task));
        let were_still = leave_out_copied(&folder, &is_skipped, &mut tasks);
        if were_still && look >= LOOKS {
            break;
        }
    }
    tasks
}

/// Whether its name has passed to the next generation of a log, which changes another generation too. Otherwise it was rewritten.
pub(crate) fn is_in_rotation(root: &Path, Task { key, version, born, .. }: &Task) -> bool {
    let folder = Folder::new(root.into(), Arc::new(Exclusions::by(Default::default())));
    let (neighbours, logs) = (folder.neighbours(key), earlier_keys(key));
    let rotated =
        neighbours.rotated_from(key).iter().filter(|it| ***it != **key && !super::has_drafts_name(it));
    let written = born.unwrap_or(Timestamp::MIN).max(version.modified);
    rotated.chain(&logs).any(|it| folder.stat(it).is_ok_and(|it| it.changed >= written))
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

/// A file that has their lines, compressed or not, may have any name. It starts with the same text, and is no older, is
/// the same on disk, or has their name in compressed form: logrotate dates that one before the copy that it was made of.
/// Or it is the longer original of a download that was given up. False if a file left its name before it could be compared.
fn leave_out_copied(folder: &Folder, is_skipped: impl Fn(&str) -> bool, tasks: &mut Vec<Task>) -> bool {
    let traceable = || tasks.iter().filter(|it| it.start.is_some());
    let Some(oldest) = traceable().min_by_key(|it| it.version.modified).cloned() else { return true };
    let inodes = BTreeSet::from_iter(traceable().map(|it| it.version.etag.inode()));
    // The search of a very large source may end before it reaches their folders.
    let mut keys = BTreeSet::from_iter(folder.keys().cloned());
    traceable().for_each(|task| keys.extend(folder.neighbours(&task.key).rotated_from(&task.key).to_vec()));
    let may_have_any = |it: Stat| is_as_new(&it, &oldest) || inodes.contains(&it.version.etag.inode());
    let names = BTreeSet::from_iter(traceable().map(|it| it.key.clone()));
    let originals =
        BTreeSet::from_iter(traceable().filter_map(|it| Some(it.key.rsplit_once('.')?.0.to_owned())));
    let mut were_still = true;
    for key in keys.iter().filter(|key| !folder.excludes(key)) {
        let unpacked = Some(uncompressed(key)).filter(|name| name != key && names.contains(*name));
        let is_related = |it: &Stat| {
            unpacked.is_some()
                || originals.contains(key)
                || tasks.iter().any(|task| is_packed_since(key, it, task))
        };
        if folder.stat(key).is_ok_and(|it| (!is_related(&it) && !may_have_any(it)) || is_skipped(key)) {
            continue;
        }
        let Ok((mut file, stat)) = folder.stat(key).and_then(|_| folder.open(key)) else {
            were_still &= folder.root.join(key).symlink_metadata().is_ok();
            continue;
        };
        // A compressed file that was found after its first bytes passed for plain text.
        let mut stored = [0; MAGIC_BYTES];
        let length = file.read_at(&mut stored, 0).unwrap_or_default();
        let starts = [&head(&mut file), &stored[..length]].map(|bytes| {
            let mut marker = Marker::stopping_at(tasks.iter().filter_map(|it| Some(it.start?.bytes)));
            marker.add(bytes);
            marker
        });
        tasks.retain(|task| {
            let may_be_it = is_as_new(&stat, task)
                || unpacked == Some(&*task.key)
                || is_packed_since(key, &stat, task)
                || (stat.version.size > task.version.size && follows(&task.key, key))
                || stat.version.etag.inode() == task.version.etag.inode();
            !(may_be_it && task.start.is_some_and(|start| starts.iter().any(|it| it.has_passed(start))))
        });
        if tasks.is_empty() {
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
        let (start, born) = start_of(root, &task).unwrap();
        (task.start, task.born) = (Some(start), born);
        let packed = fs::File::create(root.join("app.log.2.gz")).unwrap();
        let mut gzip = flate2::write::GzEncoder::new(packed, Default::default());
        gzip.write_all(text.as_bytes()).unwrap();
        gzip.finish().unwrap().set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
        fs::remove_file(root.join("app.log.1")).unwrap();
        assert_eq!(without_heirs(root, Exclusions::by(Default::default()), |_| false, vec![task]), []);
    }
}
