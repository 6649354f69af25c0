//! What a local source's files are at this moment. Every call blocks.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use spoor_catalog::Mark;
use spoor_model::{FileVersion, Timestamp};
use spoor_store::directory_e_tag;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::local::open;
use super::marks::{Marker, first_line, head};
use super::neighbours::{Neighbours, keys_by_inode};
use crate::exclusions::Exclusions;

/// A folder with more is read once for a batch, or rewriting all its files would take quadratic time.
const FILES_READ_ANEW_MAX: usize = 200;
/// So many of the files that were last written or moved are searched for a text that has left its name.
const LATEST_SEARCHED: usize = 200;

#[derive(Clone)]
pub(super) struct Folder {
    pub root: Arc<Path>,
    exclusions: Arc<Exclusions>,
    large: Arc<Mutex<HashMap<String, Arc<Neighbours>>>>,
    by_inode: Arc<OnceLock<HashMap<u64, Vec<String>>>>,
    latest: Arc<OnceLock<HashMap<u64, Vec<String>>>>,
}

#[derive(Clone)]
pub(super) struct Stat {
    pub version: FileVersion,
    /// Stays the same through a rename, and tells a file from an earlier one whose inode it has got.
    pub identity: u64,
    /// Files of two file systems can have one identity. This differs between nodes and restarts, so it is never stored.
    pub device: u64,
    /// `None` where the file system does not say.
    pub born: Option<Timestamp>,
    /// When it was last written, moved or linked.
    pub changed: Timestamp,
    pub has_links: bool,
}

impl Stat {
    pub fn of(metadata: &Metadata) -> io::Result<Self> {
        let time = |seconds, nanos| Timestamp(Timestamp::from_seconds(seconds).0.saturating_add(nanos));
        let since_1970 = |time: SystemTime| time.duration_since(UNIX_EPOCH).ok();
        let born = metadata.created().ok().and_then(since_1970).map(|it| Timestamp(it.as_nanos() as i64));
        let modified = time(metadata.mtime(), metadata.mtime_nsec());
        Ok(Self {
            version: FileVersion { etag: directory_e_tag(metadata)?, size: metadata.len(), modified },
            identity: xxh3_64_with_seed(&metadata.ino().to_le_bytes(), born.map_or(0, |it| it.0 as u64)),
            device: metadata.dev(),
            born,
            changed: time(metadata.ctime(), metadata.ctime_nsec()),
            has_links: metadata.nlink() > 1,
        })
    }

    /// A file that was finished before the other began is an earlier generation, however alike they are.
    pub fn may_be_copy_of(&self, original: &Self) -> bool {
        let began = original.born.map(|born| born.min(original.version.modified));
        self.born >= original.born && Some(self.version.modified) >= began
    }
}

impl Folder {
    pub fn new(root: Arc<Path>, exclusions: Arc<Exclusions>) -> Self {
        Self { root, exclusions, large: Arc::default(), by_inode: Arc::default(), latest: Arc::default() }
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

    pub fn starts_with(&self, key: &str, first: u64) -> bool {
        self.open(key).is_ok_and(|(mut file, _)| first_line(&mut file) == Some(first))
    }

    pub fn head(&self, key: &str) -> Vec<u8> {
        self.open(key).map_or_else(|_| Vec::new(), |(mut file, _)| head(&mut file))
    }

    /// The file's text as far as the mark's length.
    pub fn read_to(&self, key: &str, mark: Mark) -> Marker {
        let marker = Marker::stopping_at([mark.bytes]);
        match self.open(key) {
            Ok((file, stat)) => marker.read(&mut file.take(stat.version.size)),
            Err(_) => marker,
        }
    }

    pub fn holds(&self, key: &str, mark: Mark) -> bool {
        self.read_to(key, mark).has_passed(mark)
    }

    /// The source's names are read once for a batch.
    fn by_inode(&self) -> &HashMap<u64, Vec<String>> {
        self.by_inode.get_or_init(|| keys_by_inode(&self.root))
    }

    pub fn keys(&self) -> impl Iterator<Item = &String> {
        self.by_inode().values().flatten()
    }

    /// `inode` is as an ETag has it.
    pub fn keys_of(&self, inode: &str) -> &[String] {
        u64::from_str_radix(inode, 16).ok().and_then(|it| self.by_inode().get(&it)).map_or(&[], Vec::as_slice)
    }

    /// Those of the source's latest files that have this first line. They are looked for once for a batch.
    pub fn latest_starting_with(&self, first: u64) -> &[String] {
        let by_first_line = || {
            let mut keys = Vec::from_iter(self.keys().filter_map(|key| Some((self.find(key)?.changed, key))));
            keys.sort_unstable();
            let mut found = HashMap::<_, Vec<_>>::new();
            for (_, key) in keys.into_iter().rev().take(LATEST_SEARCHED) {
                if let Some(line) = self.open(key).ok().and_then(|(mut file, _)| first_line(&mut file)) {
                    found.entry(line).or_default().push(key.clone());
                }
            }
            found
        };
        self.latest.get_or_init(by_first_line).get(&first).map_or(&[], Vec::as_slice)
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
