//! Lists a range of a directory tree in the key order of S3.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use spoor_model::{FileVersion, Timestamp};
use spoor_store::{directory_e_tag, is_staged};
use tokio::time::Instant;

use super::lister::{ListedFile, Page};

/// Programs write under such names and then rename, which would show the same lines twice.
pub(super) fn is_ignored(name: &str) -> bool {
    name.starts_with('.')
        || is_staged(name)
        || [".tmp", ".part", ".partial", ".crdownload"].iter().any(|end| name.ends_with(end))
}

/// A folder's names in order, those of folders with their slash.
#[derive(Default)]
struct Names {
    sorted: Vec<String>,
    unusable: Option<String>,
}

type Remembered = Arc<Mutex<Option<(Instant, Arc<Names>)>>>;

pub(super) struct Walker {
    root: PathBuf,
    index_area: Option<String>,
    /// Folders that span several pages, so that one round of listings reads each only once.
    large_folders: Mutex<HashMap<PathBuf, Remembered>>,
}

const LARGE_FOLDERS_REMEMBERED: usize = 32;

struct Walk<'a> {
    after: &'a str,
    through: Option<&'a str>,
    since: Instant,
    limit: usize,
    /// Device and inode of the folders above, to stop at a symbolic link that loops.
    ancestors: Vec<(u64, u64)>,
    page: Page,
}

impl Walker {
    pub fn new(root: PathBuf, index_area: Option<String>) -> Self {
        Self { root, index_area, large_folders: Mutex::default() }
    }

    pub fn page(
        &self,
        after: &str,
        through: Option<&str>,
        since: Instant,
        limit: usize,
    ) -> Result<Page, String> {
        let mut walk = Walk { after, through, since, limit, ancestors: Vec::new(), page: Page::default() };
        self.visit("", &mut walk).map_err(|error| format!("cannot list {}: {error}", self.root.display()))?;
        Ok(walk.page)
    }

    fn visit(&self, prefix: &str, walk: &mut Walk<'_>) -> io::Result<()> {
        let folder = self.root.join(prefix);
        let identity = fs::metadata(&folder).map(|metadata| (metadata.dev(), metadata.ino()))?;
        if walk.ancestors.contains(&identity) {
            return Ok(());
        }
        let names = self.names(&folder, walk)?;
        if let Some(name) = &names.unusable {
            walk.page.skipped = Some(format!("cannot read {prefix}{name}: its name is not plain UTF-8 text"));
        }
        walk.ancestors.push(identity);
        let after = walk.after.strip_prefix(prefix).unwrap_or_default();
        let passed = |name: &String| **name <= *after && !(name.ends_with('/') && after.starts_with(name));
        for name in &names.sorted[names.sorted.partition_point(passed)..] {
            let key = format!("{prefix}{name}");
            if walk.page.rest_after.is_some() || walk.through.is_some_and(|through| *key > *through) {
                break;
            }
            let visited = if Some(&key) == self.index_area.as_ref() {
                Ok(())
            } else if name.ends_with('/') {
                self.visit(&key, walk)
            } else {
                fs::metadata(folder.join(name)).and_then(|metadata| walk.add(&key, &metadata))
            };
            match visited {
                // Gone since its folder was read, or a link that leads nowhere.
                Err(error)
                    if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP)) => {}
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    walk.page.skipped = Some(format!("cannot list {key}: {error}"));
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
    fn add(&mut self, key: &str, metadata: &fs::Metadata) -> io::Result<()> {
        // Reading a pipe or a device might never end.
        if metadata.is_file() {
            let modified =
                Timestamp(Timestamp::from_seconds(metadata.mtime()).0.saturating_add(metadata.mtime_nsec()));
            let version = FileVersion { etag: directory_e_tag(metadata)?, size: metadata.len(), modified };
            self.page.files.push(ListedFile { key: key.to_owned(), version });
            self.page.rest_after = (self.page.files.len() == self.limit).then(|| key.to_owned());
        }
        Ok(())
    }
}

fn read_names(folder: &Path) -> io::Result<Names> {
    let mut names = Names::default();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        match entry.file_name().into_string() {
            Ok(name) if is_ignored(&name) => {}
            Ok(name) if !name.contains(|c: char| c.is_ascii_control()) => {
                let Ok(kind) = entry.file_type() else { continue };
                let is_folder = kind.is_dir() || (kind.is_symlink() && entry.path().is_dir());
                names.sorted.push(if is_folder { name + "/" } else { name });
            }
            _ => names.unusable = Some(format!("{:?}", entry.file_name())),
        }
    }
    names.sorted.sort_unstable();
    Ok(names)
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;

    use super::*;

    #[tokio::test]
    async fn any_range_comes_in_key_order_with_the_stores_own_versions() {
        let root = tempfile::tempdir().unwrap();
        let keys = ["a-b", "a.log", "a/b/c", "a/b0", "a0", "b/%41 é", "z"];
        for key in keys.iter().chain(&["a/.hidden", ".git/x", "b/x.tmp", "b/x#1", "index/head"]) {
            let path = root.path().join(key);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, key).unwrap();
        }
        std::os::unix::fs::symlink(root.path(), root.path().join("a/loop")).unwrap();
        std::os::unix::fs::symlink("nowhere", root.path().join("dangling")).unwrap();
        let walker = Walker::new(root.path().into(), Some("index/".into()));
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
        let store = spoor_store::open(root.path().to_str().unwrap()).unwrap();
        for file in walker.page("", None, Instant::now(), 100).unwrap().files {
            assert_eq!(file, store.head(&spoor_store::object_path(&file.key)).await.unwrap().into());
        }
    }
}
