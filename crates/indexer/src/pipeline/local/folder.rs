//! What a local source's files are at this moment. Every call blocks.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File, Metadata};
use std::io::{self};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use spoor_model::rotation::split;
use spoor_model::{FileVersion, Timestamp};
use spoor_store::directory_e_tag;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::file::open;
use super::neighbours::{Neighbours, keys_by_inode, keys_in_folder};
use crate::exclusions::Exclusions;

/// A folder with more is read once for a batch, or rewriting all its files would take quadratic time.
const FILES_READ_ANEW_MAX: usize = 200;
/// A file in a tree of snapshots has a link in each.
const LINKS_MAX: usize = 8;

#[derive(Clone)]
pub(crate) struct Folder {
    pub root: Arc<Path>,
    exclusions: Arc<Exclusions>,
    large: Arc<Mutex<HashMap<String, Arc<Neighbours>>>>,
    by_inode: Arc<OnceLock<HashMap<u64, Vec<String>>>>,
}

#[derive(Clone)]
pub(crate) struct Stat {
    pub version: FileVersion,
    /// Stays the same through a rename, and tells a file from an earlier one whose inode it has got.
    pub identity: u64,
    /// Files of two file systems can have one identity. This differs between nodes and restarts, so it is never stored.
    pub device: u64,
    pub links: u64,
    /// `None` where the file system does not say.
    pub born: Option<Timestamp>,
    /// When it was last written, moved or linked.
    pub changed: Timestamp,
}

/// [`Stat::identity`].
pub(crate) fn identity(inode: u64, born: Option<Timestamp>) -> u64 {
    xxh3_64_with_seed(&inode.to_le_bytes(), born.map_or(0, |it| it.0 as u64))
}

impl Stat {
    pub fn of(metadata: &Metadata) -> io::Result<Self> {
        let time = |seconds, nanos| Timestamp(Timestamp::from_seconds(seconds).0.saturating_add(nanos));
        let since_1970 = |time: SystemTime| time.duration_since(UNIX_EPOCH).ok();
        let born = metadata.created().ok().and_then(since_1970).map(|it| Timestamp(it.as_nanos() as i64));
        let modified = time(metadata.mtime(), metadata.mtime_nsec());
        Ok(Self {
            version: FileVersion::new(directory_e_tag(metadata)?, metadata.len(), modified),
            identity: identity(metadata.ino(), born),
            device: metadata.dev(),
            links: metadata.nlink(),
            born,
            changed: time(metadata.ctime(), metadata.ctime_nsec()),
        })
    }
}

impl Folder {
    pub fn new(root: Arc<Path>, exclusions: Arc<Exclusions>) -> Self {
        Self { root, exclusions, large: Arc::default(), by_inode: Arc::default() }
    }

    pub fn stat(&self, key: &str) -> io::Result<Stat> {
        let metadata = fs::metadata(self.root.join(key))?;
        if metadata.is_file() { Stat::of(&metadata) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    pub fn excludes(&self, key: &str) -> bool {
        self.exclusions.contain(key)
    }

    /// `None` unless the source has such a file.
    pub fn find(&self, key: &str) -> Option<Stat> {
        self.stat(key).ok().filter(|_| !self.excludes(key))
    }

    pub fn open(&self, key: &str) -> io::Result<(File, Stat)> {
        let file = open(&self.root.join(key))?;
        let stat = Stat::of(&file.metadata()?)?;
        Ok((file, stat))
    }

    /// The source's names are read once for a batch.
    fn by_inode(&self) -> &HashMap<u64, Vec<String>> {
        self.by_inode.get_or_init(|| keys_by_inode(&self.root))
    }

    pub fn keys(&self) -> impl Iterator<Item = &String> {
        self.by_inode().values().flatten()
    }

    pub fn keys_of(&self, inode: u64) -> &[String] {
        self.by_inode().get(&inode).map_or(&[], Vec::as_slice)
    }

    /// The names of an inode that had this key. Most renames stay in their folder, which spares reading the others.
    pub fn names_near(&self, key: &str, inode: u64) -> Vec<String> {
        let is_it = |name: &String| self.stat(name).is_ok_and(|it| it.version.etag.inode() == Some(inode));
        let mut names = keys_in_folder(&self.root, split(key).0, inode);
        if !names.iter().any(is_it) {
            names = self.keys_of(inode).to_vec();
        }
        names
    }

    /// The file's other keys: the one that it is a symbolic link to, and its hard links.
    pub fn links_of(&self, key: &str, file: &Stat) -> Vec<String> {
        let target = || {
            let (root, path) = (self.root.canonicalize().ok()?, self.root.join(key).canonicalize().ok()?);
            Some(path.strip_prefix(root).ok()?.to_str()?.to_owned())
        };
        let inode = file.version.etag.inode().filter(|_| file.links > 1 && file.version.size > 0);
        let hard = inode.into_iter().flat_map(|inode| self.keys_of(inode)).take(LINKS_MAX).cloned();
        Vec::from_iter(BTreeSet::from_iter(hard.chain(target()).filter(|name| name != key)))
    }

    pub fn neighbours(&self, key: &str) -> Arc<Neighbours> {
        let prefix = &key[..key.rfind('/').map_or(0, |slash| slash + 1)];
        let mut large = self.large.lock();
        if let Some(known) = large.get(prefix) {
            return known.clone();
        }
        let read = Arc::new(Neighbours::read(&self.root, prefix, |key| Some(self.find(key)?.identity)));
        large.extend((read.files > FILES_READ_ANEW_MAX).then(|| (prefix.to_owned(), read.clone())));
        read
    }
}
