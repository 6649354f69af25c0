//! Puts a writer's files into a real directory or a bucket.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use flate2::write::GzEncoder;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use spoor_model::BlockInfo;
use spoor_store::testing::{AppendBlobs, VersionedStore};
use spoor_store::{OldVersion, Store, object_path};

use crate::writer::{File, Files};

pub struct Logs {
    pub url: String,
    pub store: Store,
    /// `None` for a bucket.
    directory: Option<Directory>,
    files: Files,
}

struct Directory {
    parent: tempfile::TempDir,
    /// By the writer's number. None is ever closed, so no inode is used twice and a seed always runs alike.
    opened: BTreeMap<u32, fs::File>,
}

impl Logs {
    pub fn new(is_bucket: bool, keeps_versions: bool) -> Self {
        if is_bucket {
            let url = "s3://bucket/logs".into();
            let store: Store =
                if keeps_versions { Arc::new(VersionedStore::default()) } else { Arc::new(InMemory::new()) };
            return Self { url, store, directory: None, files: Files::new() };
        }
        let directory = Directory { parent: tempfile::tempdir().unwrap(), opened: BTreeMap::new() };
        fs::create_dir(directory.path("")).unwrap();
        let url = fs::canonicalize(directory.path("")).unwrap().to_str().unwrap().to_owned();
        Self { store: spoor_store::open(&url).unwrap(), url, directory: Some(directory), files: Files::new() }
    }

    pub fn of_append_blobs() -> Self {
        Self { store: Arc::new(AppendBlobs::default()), ..Self::new(true, false) }
    }

    pub async fn change_to(&mut self, files: &Files) {
        let mut changed =
            Vec::from_iter(files.iter().filter(|(key, file)| self.files.get(*key) != Some(file)));
        changed.sort_by_key(|(_, file)| file.inode);
        for (key, file) in changed {
            match &mut self.directory {
                Some(directory) => directory.change(key, file, &self.files).await,
                None => drop(self.store.put(&object_path(key), bytes_of(key, file).into()).await.unwrap()),
            }
        }
        let is_moved = |old: &File| files.values().any(|new| new.inode == old.inode);
        for (key, _) in self.files.iter().filter(|(key, old)| !files.contains_key(*key) && !is_moved(old)) {
            self.store.delete(&object_path(key)).await.unwrap();
        }
        self.files = files.clone();
    }

    /// What changes next gets a later date.
    pub async fn tick(&self) {
        if let Some(directory) = &self.directory {
            directory.tick().await;
        }
    }

    /// The block's bytes in the version that was indexed, if the store has that.
    pub async fn by_version(&self, block: &BlockInfo) -> Option<Vec<u8>> {
        let old =
            OldVersion::of(&self.store.clone().into(), object_path(&block.file.key), &block.file.version);
        Some(old.filter(|_| !block.raw.is_empty())?.range(block.raw.clone()).await.unwrap().into())
    }

    /// Empty if there is no such file.
    pub async fn bytes(&self, key: &str) -> Vec<u8> {
        let Ok(file) = self.store.get(&object_path(key)).await else { return Vec::new() };
        file.bytes().await.unwrap().into()
    }
}

impl Directory {
    fn path(&self, key: &str) -> PathBuf {
        self.parent.path().join("logs").join(key)
    }

    async fn change(&mut self, key: &str, file: &File, before: &Files) {
        self.tick().await;
        let (path, bytes) = (self.path(key), bytes_of(key, file));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let old = before.iter().find(|(_, old)| old.inode == file.inode);
        match old {
            Some((old_key, _)) => fs::rename(self.path(old_key), &path).unwrap(),
            None => {
                let new = tempfile::NamedTempFile::new_in(&self.parent).unwrap();
                self.opened.insert(file.inode, new.persist(&path).unwrap());
            }
        }
        if old.is_none_or(|(old_key, old)| bytes_of(old_key, old) != bytes) {
            self.opened[&file.inode].write_all_at(&bytes, 0).unwrap();
            self.opened[&file.inode].set_len(bytes.len() as u64).unwrap();
        }
    }

    /// Files are dated by a coarse clock, and two changes must not get one date.
    async fn tick(&self) {
        let now = || tempfile::tempfile_in(&self.parent).unwrap().metadata().unwrap().modified().unwrap();
        let before = std::time::SystemTime::now();
        while now() <= before {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

fn bytes_of(key: &str, file: &File) -> Vec<u8> {
    let mut text = Vec::new();
    for (at, line) in file.lines.iter().enumerate() {
        let line = line.text() + "\n";
        text.extend(line.bytes().map(|byte| if file.holes.contains(&at) { 0 } else { byte }));
    }
    if let Some(line) = &file.torn {
        let line = line.text();
        text.extend(&line.as_bytes()[..line.len() - 2]);
    }
    if !key.ends_with(".gz") || (text.is_empty() && file.is_unfinished) {
        return text;
    }
    // Flushed line by line, so that an unfinished file is the start of the finished one.
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    for line in text.split_inclusive(|byte| *byte == b'\n').filter(|line| line.ends_with(b"\n")) {
        encoder.write_all(line).unwrap();
        encoder.flush().unwrap();
    }
    if file.is_unfinished { encoder.get_ref().clone() } else { encoder.finish().unwrap() }
}
