//! One version of a log file, as a stream for a thread outside the runtime.

use std::io::{self, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use spoor_model::{FileRef, VersionId};
use spoor_store::ReadError;
use xxhash_rust::xxh3::Xxh3Default;

use super::download::Download;
use crate::pipeline::local::file::LocalFile;
use crate::pipeline::threads::stall_detector::StallDetector;
use crate::timeline;

const DIGEST_READ_BYTES: usize = 256 << 10;

enum Supply {
    Download(Download),
    /// With what its text must begin with.
    Unopened(Arc<Path>, Vec<u8>),
    Open(LocalFile),
}

/// Gives only bytes of the file's version, and all of them or an error.
pub(crate) struct FileInput {
    file: Arc<FileRef>,
    supply: Supply,
    /// `None` until the first read, which even an empty file needs, to show that it is there.
    left: Option<u64>,
    error: Option<ReadError>,
    stall_detector: StallDetector,
    given: Box<Xxh3Default>,
    /// Of a copy. They arrive only once its own bytes have been read.
    pub(crate) asides: Option<Box<FileInput>>,
}

impl FileInput {
    pub(crate) fn local(root: Arc<Path>, file: Arc<FileRef>) -> Self {
        Self::new(file, Supply::Unopened(root, Vec::new()))
    }

    pub(crate) fn downloaded(download: Download, file: Arc<FileRef>) -> Self {
        Self::new(file, Supply::Download(download))
    }

    fn new(file: Arc<FileRef>, supply: Supply) -> Self {
        Self {
            file,
            supply,
            left: None,
            error: None,
            stall_detector: StallDetector::default(),
            given: Box::default(),
            asides: None,
        }
    }

    pub(crate) fn file(&self) -> &Arc<FileRef> {
        &self.file
    }

    pub(crate) fn watched_by(self, stall_detector: &StallDetector) -> Self {
        let asides = self.asides.map(|it| it.watched_by(stall_detector).into());
        Self { stall_detector: stall_detector.clone(), asides, ..self }
    }

    pub(crate) fn starting_with(mut self, text: &[u8]) -> Self {
        if let Supply::Unopened(_, head) = &mut self.supply {
            *head = text.to_vec();
        }
        self
    }

    /// The ID under which its bucket keeps this version. No listing has that, so it waits for the first range. Call it before
    /// the first read, which gives any error.
    pub(crate) fn version_id(&mut self) -> Option<VersionId> {
        let Supply::Download(download) = &mut self.supply else { return None };
        if self.file.version.size == 0 {
            return None;
        }
        self.stall_detector.beat();
        match timeline::fetching(&self.file.key, || download.fill()) {
            Ok(first) => first.id.clone(),
            Err(error) => {
                self.error = Some(error);
                None
            }
        }
    }

    /// Whether the file is still being written, so that it may only look damaged.
    pub(crate) fn has_grown(&self) -> bool {
        matches!(&self.supply, Supply::Open(file) if file.grown)
    }

    /// `None` unless every byte of the version has been given.
    pub(crate) fn digest(&self) -> Option<u64> {
        (self.left == Some(0)).then(|| self.given.digest())
    }

    /// Any error is kept for [`Self::take_error`].
    pub(crate) fn skip_the_rest(&mut self) {
        let _ = io::copy(&mut BufReader::with_capacity(DIGEST_READ_BYTES, self), &mut io::sink());
    }

    pub(crate) fn read_digest(mut self) -> Result<Option<u64>, ReadError> {
        self.skip_the_rest();
        self.take_error().map_or(Ok(self.digest()), Err)
    }

    /// Why a read failed. Decompressors wrap and reword errors, so the cause is kept here.
    pub fn take_error(&mut self) -> Option<ReadError> {
        self.error.take()
    }

    fn supply(&mut self, buffer: &mut [u8]) -> Result<usize, ReadError> {
        match &mut self.supply {
            Supply::Download(download) => timeline::fetching(&self.file.key, || download.read(buffer)),
            Supply::Unopened(root, head) => {
                let path = root.join(&self.file.key);
                self.supply = Supply::Open(LocalFile::open(&path, &self.file.version, head.clone())?);
                self.supply(buffer)
            }
            Supply::Open(file) => file.read(buffer),
        }
    }
}

impl Read for FileInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.left == Some(0) || buffer.is_empty() {
            return Ok(0);
        }
        let left = self.left.unwrap_or(self.file.version.size);
        self.stall_detector.beat();
        let supplied = self.error.take().map_or_else(|| self.supply(buffer), Err);
        self.stall_detector.beat();
        match supplied {
            Ok(length) if length > 0 || left == 0 => {
                self.left = Some(left.saturating_sub(length as u64));
                self.given.update(&buffer[..length]);
                Ok(length)
            }
            cut_short => Err(io::Error::other(
                self.error.insert(cut_short.err().unwrap_or(ReadError::Changed)).clone(),
            )),
        }
    }
}
