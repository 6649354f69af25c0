//! Lists a range of a directory tree in the key order of S3.

use std::collections::{HashMap, HashSet};
use std::io::ErrorKind::{InvalidFilename, PermissionDenied};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use spoor_model::{FileVersion, Timestamp};
use spoor_store::{directory_e_tag, object_path};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::drafts::{Drafts, Verdict};
use super::page::{ListedFile, Page};
use crate::key_filter::KeyFilter;
use crate::pipeline::has_drafts_name;
use crate::views::{FolderId, changed, modified};

/// Whether a listing finds the file or folder at this path, which has no link in it, under its own name, or it is the index's.
pub(super) type IsListed = Box<dyn Fn(&Path) -> bool + Send + Sync>;

/// A folder's names in order, those of folders with their slash.
#[derive(Default)]
struct Names {
    sorted: Vec<String>,
    /// Those of `sorted` that stand, escaped, for a name that no key can hold.
    unusable: HashSet<String>,
    links: HashSet<String>,
}

impl Names {
    fn starting_with(&self, start: &str) -> Vec<String> {
        let from = self.sorted.partition_point(|name| name.as_str() < start);
        self.sorted[from..].iter().take_while(|name| name.starts_with(start)).cloned().collect()
    }
}

type Remembered = Arc<Mutex<Option<(Instant, Arc<Names>)>>>;

pub(super) struct Walker {
    root: PathBuf,
    index_area: Option<String>,
    is_listed: IsListed,
    filter: KeyFilter,
    drafts: Drafts,
    /// Folders that span several pages, so that one round of listings reads each only once.
    large_folders: Mutex<HashMap<PathBuf, Remembered>>,
}

const LARGE_FOLDERS_REMEMBERED: usize = 32;
const WALKS_WHILE_FILES_MOVE: usize = 3;

struct Walk<'a> {
    after: &'a str,
    through: Option<&'a str>,
    since: Instant,
    limit: usize,
    /// Device and inode of the folders above, to stop at a symbolic link that loops.
    ancestors: Vec<(u64, u64)>,
    page: Page,
    /// A name went after its folder was read, so its file may have one that was not.
    has_missed: bool,
}

impl Walker {
    pub fn new(
        root: PathBuf,
        index_area: Option<String>,
        is_listed: IsListed,
        filter: KeyFilter,
        drafts: Drafts,
    ) -> Self {
        Self { drafts, root, index_area, is_listed, filter, large_folders: Mutex::default() }
    }

    /// Whether a listing passes over the key for its name.
    pub fn skips(&self, key: &str) -> bool {
        self.judge(key, &|folder, start| read_names(folder).unwrap_or_default().starting_with(start))
            != Verdict::Log
    }

    /// The key may be a folder's. `names` gives those in a folder that start with some text.
    fn judge(&self, key: &str, names: &dyn Fn(&Path, &str) -> Vec<String>) -> Verdict {
        if !has_drafts_name(key) {
            return Verdict::Log;
        }
        // One like `.snapshot` may be far larger than the source.
        if key.ends_with('/') {
            return if self.filter.excludes_folder(key) { Verdict::NoLog } else { Verdict::Log };
        }
        if self.filter.asks_for(key) { Verdict::Log } else { self.drafts.judge(key, names) }
    }

    /// Whether the key leads through a link to what is indexed anyway.
    pub fn is_alias(&self, key: &str) -> bool {
        let path = self.root.join(key);
        fs::canonicalize(&path).is_ok_and(|target| target != path && (self.is_listed)(&target))
    }

    pub fn page(
        &self,
        after: &str,
        through: Option<&str>,
        since: Instant,
        limit: usize,
    ) -> Result<Page, String> {
        let walk = || {
            let (ancestors, page) = Default::default();
            let mut walk = Walk { after, through, since, limit, ancestors, page, has_missed: false };
            self.visit("", Timestamp::MIN, false, &mut walk)
                .map_err(|error| format!("cannot list {}: {error}", self.root.display()))?;
            Ok::<_, String>(walk)
        };
        let mut last = walk()?;
        for _ in 1..WALKS_WHILE_FILES_MOVE {
            if last.has_missed {
                last = walk()?;
            }
        }
        Ok(last.page)
    }

    /// The folders that a listing enters, as far as they can be found by the deadline.
    pub fn folders(&self, deadline: Instant) -> Folders {
        let (mut folders, mut stack) = (Folders::default(), vec![(String::new(), Vec::new())]);
        while let Some((prefix, mut ancestors)) = stack.pop() {
            if Instant::now() >= deadline {
                folders.unknown_from = Some(prefix);
                break;
            }
            let folder = self.root.join(&prefix);
            let (Ok(metadata), Ok(names)) = (fs::metadata(&folder), read_names(&folder)) else { continue };
            if ancestors.contains(&(metadata.dev(), metadata.ino())) {
                continue;
            }
            ancestors.push((metadata.dev(), metadata.ino()));
            folders.fingerprints.push(folder_fingerprint(&prefix, &metadata));
            let inner = names.sorted.iter().rev().filter_map(|name| name.strip_suffix('/'));
            for key in inner.map(|name| format!("{prefix}{name}/")) {
                if Some(&key) != self.index_area.as_ref() && !self.skips(&key) && !self.is_alias(&key) {
                    stack.push((key, ancestors.clone()));
                }
            }
        }
        folders.fingerprints.sort_unstable();
        folders
    }

    /// `moved` is when a folder above was last seen to be renamed.
    fn visit(
        &self,
        prefix: &str,
        moved: Timestamp,
        through_link: bool,
        walk: &mut Walk<'_>,
    ) -> io::Result<()> {
        let folder = self.root.join(prefix);
        // Through `.`, which is denied if its names can be read but its files cannot be looked at.
        let metadata = fs::metadata(folder.join("."))?;
        let identity = (metadata.dev(), metadata.ino());
        // Adding a file to a folder sets both its times, while moving the folder sets only one.
        let moved =
            if changed(&metadata) == modified(&metadata) { moved } else { moved.max(changed(&metadata)) };
        if walk.ancestors.contains(&identity) {
            return Ok(());
        }
        let names = self.names(&folder, walk)?;
        walk.page.folders.push(FolderId::of(prefix, &metadata));
        walk.ancestors.push(identity);
        let after = walk.after.strip_prefix(prefix).unwrap_or_default();
        let passed = |name: &String| **name <= *after && !(name.ends_with('/') && after.starts_with(name));
        for name in &names.sorted[names.sorted.partition_point(passed)..] {
            let key = format!("{prefix}{name}");
            if walk.page.rest_after.is_some() || walk.through.is_some_and(|through| *key > *through) {
                break;
            }
            let is_linked = through_link || names.links.contains(name);
            // A link may be far younger than what it leads to.
            let link = names
                .links
                .contains(name)
                .then(|| fs::symlink_metadata(folder.join(name.trim_end_matches('/'))));
            let moved = link.and_then(Result::ok).map_or(moved, |link| moved.max(changed(&link)));
            let verdict = self.judge(&key, &|_, start| names.starting_with(start));
            let visited = if Some(&key) == self.index_area.as_ref() {
                Ok(())
            } else if verdict == Verdict::NoLog || (is_linked && self.is_alias(&key)) {
                walk.skip(&key);
                Ok(())
            } else if let Verdict::Young(age) = verdict {
                walk.skip(&key);
                walk.page.young_drafts.push((key.clone(), age));
                Ok(())
            } else if names.unusable.contains(name) {
                Err(io::Error::new(InvalidFilename, "its name is not plain UTF-8 text"))
            } else if name.ends_with('/') {
                self.visit(&key, moved, is_linked, walk)
            } else {
                if is_linked && let Ok(target) = fs::canonicalize(folder.join(name)) {
                    walk.page.targets.insert(key.clone(), target);
                }
                fs::metadata(folder.join(name)).and_then(|metadata| walk.add(&key, &metadata, moved))
            };
            match visited {
                // Gone since its folder was read, or a link that leads nowhere.
                Err(error)
                    if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP)) =>
                {
                    walk.has_missed |= !names.links.contains(name) && names.sorted.len() <= walk.limit
                }
                Err(error) if matches!(error.kind(), PermissionDenied | InvalidFilename) => {
                    walk.push(ListedFile::unreadable(key, format!("cannot be listed: {error}")));
                }
                other => other?,
            }
        }
        walk.ancestors.pop();
        Ok(())
    }

    fn names(&self, folder: &Path, walk: &Walk<'_>) -> io::Result<Arc<Names>> {
        let remembered = self.large_folders.lock().get(folder).cloned().unwrap_or_default();
        let mut slot = remembered.lock();
        if let Some((_, names)) = slot.as_ref().filter(|(read, _)| *read >= walk.since) {
            return Ok(names.clone());
        }
        let (read, names) = (Instant::now(), Arc::new(read_names(folder)?));
        *slot = Some((read, names.clone()));
        if names.sorted.len() > walk.limit {
            let mut large_folders = self.large_folders.lock();
            if large_folders.len() > LARGE_FOLDERS_REMEMBERED {
                large_folders.clear();
            }
            large_folders.insert(folder.to_owned(), remembered.clone());
        }
        Ok(names)
    }
}

impl Walk<'_> {
    fn add(&mut self, key: &str, metadata: &fs::Metadata, moved: Timestamp) -> io::Result<()> {
        // Reading a pipe or a device might never end.
        if metadata.is_file() {
            let (etag, landed_by) = (directory_e_tag(metadata)?, changed(metadata).max(moved));
            let version = FileVersion::new(etag, metadata.len(), modified(metadata));
            self.push(ListedFile { key: key.to_owned(), version, landed_by, obstacle: None });
        }
        Ok(())
    }

    fn skip(&mut self, key: &str) {
        if key > self.after {
            self.page.skipped.push(key.to_owned());
        }
    }

    fn push(&mut self, file: ListedFile) {
        // A folder is entered even if its own key lies before the range.
        if *file.key > *self.after {
            self.page.rest_after = (self.page.files.len() + 1 == self.limit).then(|| file.key.clone());
            self.page.files.push(file);
        }
    }
}

/// The folders of a directory at one time.
#[derive(Debug, Default)]
pub(super) struct Folders {
    /// Sorted.
    pub fingerprints: Vec<u64>,
    /// Nothing is known of the keys from this one on.
    pub unknown_from: Option<String>,
}

impl Folders {
    /// Whether the folder that holds this key has come to its place since.
    pub fn lack_folder_of(&self, root: &Path, key: &str) -> bool {
        let prefix = key.rfind('/').map_or("", |slash| &key[..=slash]);
        let is_known =
            |it: fs::Metadata| self.fingerprints.binary_search(&folder_fingerprint(prefix, &it)).is_ok();
        self.unknown_from.as_deref().is_none_or(|unknown| prefix < unknown)
            && !fs::metadata(root.join(prefix)).is_ok_and(is_known)
    }
}

/// Baselines store these, so it must not change.
fn folder_fingerprint(prefix: &str, metadata: &fs::Metadata) -> u64 {
    xxh3_64_with_seed(prefix.as_bytes(), metadata.ino())
}

fn read_names(folder: &Path) -> io::Result<Names> {
    let mut names = Names::default();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        match entry.file_name().into_string() {
            Ok(name) if object_path(&name).as_ref() == name => {
                let Ok(kind) = entry.file_type() else { continue };
                // A link that cannot be followed may lead to either, and a denied folder is a gap.
                let may_be_folder = || {
                    fs::metadata(entry.path())
                        .map_or_else(|error| error.kind() == PermissionDenied, |it| it.is_dir())
                };
                let is_folder = kind.is_dir() || (kind.is_symlink() && may_be_folder());
                let name = if is_folder { name + "/" } else { name };
                names.links.extend(kind.is_symlink().then(|| name.clone()));
                names.sorted.push(name);
            }
            _ => {
                let escaped = entry.file_name().as_encoded_bytes().escape_ascii().to_string();
                names.sorted.push(escaped.clone());
                names.unusable.insert(escaped);
            }
        }
    }
    names.sorted.sort_unstable();
    names.sorted.dedup();
    Ok(names)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use object_store::ObjectStoreExt;

    use super::*;

    fn drafts(root: &Path) -> Drafts {
        Drafts::new(root.into(), Duration::MAX, Timestamp::MIN)
    }

    #[tokio::test]
    async fn any_range_comes_in_key_order_with_the_stores_own_versions() {
        let root = tempfile::tempdir().unwrap();
        let keys = ["a-b", "a.log", "a/b/c", "a/b0", "a0", "b/%41 é", "z"];
        for key in keys.iter().chain(&["a/.hidden", "b/x.tmp", "b/x#1", "index/head"]) {
            let path = root.path().join(key);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, key).unwrap();
        }
        std::os::unix::fs::symlink(root.path(), root.path().join("a/loop")).unwrap();
        std::os::unix::fs::symlink("nowhere", root.path().join("dangling")).unwrap();
        let walker = Walker::new(
            root.path().into(),
            Some("index/".into()),
            Box::new(|_| false),
            KeyFilter::default(),
            drafts(root.path()),
        );
        let bounds = || keys.into_iter().chain(["", "a", "a/", "a/b", "a/c", "c"]);
        for (after, through) in bounds().flat_map(|after| bounds().map(move |through| (after, through))) {
            let page = walker.page(after, Some(through), Instant::now(), 3).unwrap();
            let expected: Vec<_> =
                keys.into_iter().filter(|&key| after < key && key <= through).take(3).collect();
            assert_eq!(
                page.files.iter().map(|file| &file.key).collect::<Vec<_>>(),
                expected,
                "{after} {through}"
            );
            assert_eq!(page.rest_after.as_deref(), expected.get(2).copied());
        }
        let skipped = walker.page("", None, Instant::now(), 100).unwrap().skipped;
        assert_eq!(skipped, ["a/.hidden", "b/x#1", "b/x.tmp"]);
        let store = spoor_store::open(root.path().to_str().unwrap()).unwrap();
        for file in walker.page("", None, Instant::now(), 100).unwrap().files {
            let head = ListedFile::from(store.head(&object_path(&file.key)).await.unwrap());
            assert_eq!((file.key, file.version), (head.key, head.version));
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_folder_that_is_denied_is_listed_as_an_obstacle() {
        use std::os::unix::fs::PermissionsExt;

        let root = tempfile::tempdir().unwrap();
        let permit = |path: &Path, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
        fs::create_dir(root.path().join("private")).unwrap();
        fs::write(root.path().join("public"), "x").unwrap();
        permit(root.path(), 0o755);
        permit(&root.path().join("private"), 0);
        fs::create_dir(root.path().join(".ssh")).unwrap();
        permit(&root.path().join(".ssh"), 0);
        fs::create_dir(root.path().join("unentered")).unwrap();
        fs::write(root.path().join("unentered/log"), "x").unwrap();
        permit(&root.path().join("unentered"), 0o644);
        std::os::unix::fs::symlink("private/log", root.path().join("link")).unwrap();
        let list = || {
            // SAFETY: it takes no pointers. Root could read anything, so this one thread becomes nobody.
            unsafe { libc::setfsuid(65_534) };
            Walker::new(
                root.path().into(),
                None,
                Box::new(|_| false),
                KeyFilter::default(),
                drafts(root.path()),
            )
            .page("", None, Instant::now(), 9)
            .unwrap()
            .files
        };
        let files = std::thread::scope(|scope| scope.spawn(list).join().unwrap());
        permit(&root.path().join(".ssh"), 0o755);
        permit(&root.path().join("private"), 0o755);
        permit(&root.path().join("unentered"), 0o755);
        let listed: Vec<_> = files.iter().map(|file| (&*file.key, file.obstacle.is_some())).collect();
        assert_eq!(
            listed,
            [(".ssh/", true), ("link/", true), ("private/", true), ("public", false), ("unentered/", true)]
        );
    }
}
