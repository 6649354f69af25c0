//! One shard's objects: a file each, and a sorted index of them in memory.
//!
//! A file holds the object's bytes, then its name and metadata, then the length of those. It is synced
//! before it is renamed into place, so after a crash an object is whole or absent.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Context;
use bytes::Bytes;
use md5::{Digest, Md5};
use parking_lot::RwLock;
use rayon::prelude::*;
use rustix::io::{Errno, ReadWriteFlags};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_128};

use super::listing::{self, Page, Query};
use super::object::{ColdClass, Meta, Object};

const READ_CHUNK: u64 = 512 << 10;
/// An ETag is the object's MD5, as on S3. A larger object gets a quicker hash, which proves as little as an ETag under KMS.
const MD5_BYTES_MAX: u64 = 256 << 10;

/// Whether a read may block on the disk or on a write. One that may not fails instead.
#[derive(Clone, Copy)]
pub enum Wait {
    Allowed,
    Never,
}

pub struct Disk {
    directory: PathBuf,
    staging: PathBuf,
    objects: RwLock<BTreeMap<String, Object>>,
    /// Held, by a name's hash, while its file and its index entry may disagree.
    locks: Vec<RwLock<()>>,
    clock_ahead: jiff::SignedDuration,
    opaque_etags: bool,
    _sole_owner: File,
}

impl Disk {
    pub fn open(root: &Path, clock_ahead_seconds: i64, opaque_etags: bool) -> anyhow::Result<Disk> {
        let (directory, staging) = (root.join("objects"), root.join("staging"));
        fs::create_dir_all(&directory)?;
        fs::create_dir_all(&staging)?;
        let sole_owner = File::open(root)?;
        sole_owner.try_lock().with_context(|| format!("another store is using {}", root.display()))?;
        sole_owner.sync_all()?;
        for unfinished in fs::read_dir(&staging)? {
            fs::remove_file(unfinished?.path())?;
        }
        let objects = fs::read_dir(&directory)?.par_bridge().map(|entry| {
            let path = entry?.path();
            let (name, meta) = read_trailer(&path).with_context(|| format!("reading {}", path.display()))?;
            Ok((name, Object { meta, preloaded_from: None }))
        });
        let objects = RwLock::new(objects.collect::<anyhow::Result<_>>()?);
        let locks = (0..4096).map(|_| RwLock::new(())).collect();
        let clock_ahead = jiff::SignedDuration::from_secs(clock_ahead_seconds);
        Ok(Disk { directory, staging, objects, locks, clock_ahead, opaque_etags, _sole_owner: sole_owner })
    }

    pub fn now(&self) -> jiff::Timestamp {
        jiff::Timestamp::now() + self.clock_ahead
    }

    /// Serves the wanted files in place. Their ETags come from size and time, to save reading them.
    pub fn preload(
        &self,
        bucket: &str,
        directory: &Path,
        wanted: impl Fn(&str) -> bool,
    ) -> anyhow::Result<()> {
        for entry in walkdir::WalkDir::new(directory).follow_links(true) {
            let entry = entry?;
            let key = entry.path().strip_prefix(directory)?.to_str().context("a file name is not UTF-8")?;
            if entry.file_type().is_file() && wanted(key) {
                let (size, modified) = (entry.metadata()?.len(), entry.metadata()?.modified()?);
                let meta = Meta {
                    size,
                    modified,
                    class: None,
                    hash: xxh3_128(&postcard::to_stdvec(&(key, size, modified))?),
                };
                let object = Object { meta, preloaded_from: Some(entry.path().into()) };
                self.objects.write().entry(format!("{bucket}/{key}")).or_insert(object);
            }
        }
        Ok(())
    }

    pub fn meta(&self, name: &str) -> Option<Meta> {
        self.objects.read().get(name).map(|object| object.meta)
    }

    /// The file stays this version whatever is written later.
    pub fn read(&self, name: &str, wait: Wait) -> io::Result<Option<(Meta, File)>> {
        let _unchanging = match wait {
            Wait::Allowed => self.lock(name).read(),
            Wait::Never => self.lock(name).try_read().ok_or(io::ErrorKind::WouldBlock)?,
        };
        let found = self.objects.read().get(name).map(|object| (object.meta, object.preloaded_from.clone()));
        let Some((meta, preloaded_from)) = found else { return Ok(None) };
        Ok(Some((meta, File::open(preloaded_from.map_or_else(|| self.path(name), PathBuf::from))?)))
    }

    /// Writes the object if `check`, given the current version, allows it; nothing comes between the two.
    pub fn write<Refusal>(
        &self,
        name: &str,
        chunks: impl Iterator<Item = io::Result<Bytes>>,
        parts: usize,
        class: Option<ColdClass>,
        check: impl FnOnce(Option<Meta>) -> Result<(), Refusal>,
    ) -> io::Result<Result<Meta, Refusal>> {
        let (mut file, mut meta) = self.stage(chunks)?;
        // As on S3, the same bytes get another ETag if they come in parts.
        meta.hash ^= parts as u128;
        meta.class = class;
        file.write_all(&trailer(name, meta)?)?;
        file.as_file().sync_data()?;

        let _exclusive = self.lock(name).write();
        if let Err(refusal) = check(self.meta(name)) {
            return Ok(Err(refusal));
        }
        file.persist(self.path(name))?;
        let synced = File::open(&self.directory).and_then(|directory| directory.sync_all());
        self.objects.write().insert(name.into(), Object { meta, preloaded_from: None });
        synced.map(|()| Ok(meta))
    }

    /// Keeps another process's object with its ETag and time. It is not synced, since the original is.
    pub fn write_copy(&self, name: &str, meta: Meta, bytes: Bytes) -> io::Result<()> {
        let (mut file, _) = self.stage([Ok(bytes)].into_iter())?;
        file.write_all(&trailer(name, meta)?)?;
        let _exclusive = self.lock(name).write();
        file.persist(self.path(name))?;
        self.objects.write().insert(name.into(), Object { meta, preloaded_from: None });
        Ok(())
    }

    /// Writes a file that is no object yet, and goes when it is dropped.
    pub fn stage(
        &self,
        chunks: impl Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<(NamedTempFile, Meta)> {
        let mut file = NamedTempFile::new_in(&self.staging)?;
        let (mut hasher, mut md5, mut size) = (Xxh3::new(), (!self.opaque_etags).then(Md5::new), 0);
        for chunk in chunks {
            let chunk = chunk?;
            hasher.update(&chunk);
            file.write_all(&chunk)?;
            size += chunk.len() as u64;
            md5 = md5.filter(|_| size <= MD5_BYTES_MAX).map(|it| it.chain_update(&chunk));
        }
        Ok((
            file,
            Meta {
                size,
                hash: md5.map_or_else(|| hasher.digest128(), |it| u128::from_be_bytes(it.finalize().into())),
                class: None,
                modified: SystemTime::UNIX_EPOCH + self.now().as_duration().unsigned_abs(),
            },
        ))
    }

    pub fn delete(&self, names: &[String]) -> io::Result<()> {
        for name in names {
            let _exclusive = self.lock(name).write();
            let removed = self.objects.write().remove(name);
            if removed.is_some_and(|object| object.preloaded_from.is_none()) {
                fs::remove_file(self.path(name))?;
            }
        }
        File::open(&self.directory)?.sync_all()
    }

    pub fn list(&self, query: &Query) -> Page {
        listing::list(&self.objects.read(), query)
    }

    fn lock(&self, name: &str) -> &RwLock<()> {
        &self.locks[xxh3_64(name.as_bytes()) as usize % self.locks.len()]
    }

    fn path(&self, name: &str) -> PathBuf {
        self.directory.join(format!("{:032x}", xxh3_128(name.as_bytes())))
    }
}

/// Takes the next chunk off the front of `span`.
pub fn read_chunk(file: &File, span: &mut Range<u64>, wait: Wait) -> io::Result<Bytes> {
    let mut chunk = vec![0; (span.end - span.start).min(READ_CHUNK) as usize];
    match wait {
        Wait::Allowed => file.read_exact_at(&mut chunk, span.start)?,
        Wait::Never => {
            let buffers = &mut [io::IoSliceMut::new(&mut chunk)];
            match rustix::io::preadv2(file, buffers, span.start, ReadWriteFlags::NOWAIT) {
                Ok(length) if length == chunk.len() => {}
                // tmpfs does not know the flag, and has no disk to wait for.
                Err(Errno::OPNOTSUPP) => file.read_exact_at(&mut chunk, span.start)?,
                _ => return Err(io::ErrorKind::WouldBlock.into()),
            }
        }
    }
    span.start += chunk.len() as u64;
    Ok(chunk.into())
}

fn trailer(name: &str, meta: Meta) -> io::Result<Vec<u8>> {
    let mut trailer = postcard::to_stdvec(&(name, meta)).map_err(io::Error::other)?;
    trailer.extend((trailer.len() as u32).to_le_bytes());
    Ok(trailer)
}

fn read_trailer(path: &Path) -> anyhow::Result<(String, Meta)> {
    let file = File::open(path)?;
    let end = file.metadata()?.len().checked_sub(4).context("too short")?;
    let mut length = [0; 4];
    file.read_exact_at(&mut length, end)?;
    let start = end.checked_sub(u32::from_le_bytes(length).into()).context("too short")?;
    let mut trailer = vec![0; (end - start) as usize];
    file.read_exact_at(&mut trailer, start)?;
    Ok(postcard::from_bytes(&trailer)?)
}
