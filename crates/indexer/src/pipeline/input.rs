//! One version of a log file, as a stream for a thread outside the runtime.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;

use spoor_model::FileRef;
use spoor_store::{Location, OpenError, ReadError, Reader, directory_e_tag};

use super::fetch::Download;
use crate::node::Node;

/// Where a source's files are read from.
#[derive(Clone)]
pub(crate) enum Origin {
    Bucket(Reader),
    /// Read by the indexing thread itself: going through the runtime costs several times as much as
    /// indexing a small file.
    Directory(Arc<Path>),
}

impl Origin {
    pub fn of(node: &Node, url: &str) -> Result<Self, OpenError> {
        // Also for a directory, where it shows that this node has it.
        let reader = node.reader(url)?;
        Ok(match Location::parse(url)? {
            Location::S3 { .. } => Self::Bucket(reader),
            Location::Directory(root) => Self::Directory(root.into()),
        })
    }
}

enum Supply {
    Download(Download),
    Unopened(Arc<Path>),
    Open(File),
}

/// Gives only bytes of the file's version, and all of them or an error.
pub(crate) struct FileInput {
    file: Arc<FileRef>,
    supply: Supply,
    /// `None` until the first read, which even an empty file needs, to show that it is there.
    left: Option<u64>,
    error: Option<ReadError>,
}

impl FileInput {
    pub(super) fn local(root: Arc<Path>, file: Arc<FileRef>) -> Self {
        Self { file, supply: Supply::Unopened(root), left: None, error: None }
    }

    pub(super) fn downloaded(download: Download, file: Arc<FileRef>) -> Self {
        Self { file, supply: Supply::Download(download), left: None, error: None }
    }

    /// Why a read failed. Decompressors wrap and reword errors, so the cause is kept here.
    pub fn take_error(&mut self) -> Option<ReadError> {
        self.error.take()
    }

    fn supply(&mut self, buffer: &mut [u8]) -> Result<usize, ReadError> {
        match &mut self.supply {
            Supply::Download(download) => download.read(buffer),
            Supply::Unopened(root) => {
                self.supply = Supply::Open(File::open(root.join(&self.file.key)).map_err(local_error)?);
                self.supply(buffer)
            }
            Supply::Open(file) => {
                let length = file.read(buffer).map_err(local_error)?;
                let etag =
                    file.metadata().and_then(|metadata| directory_e_tag(&metadata)).map_err(local_error)?;
                if etag == self.file.version.etag { Ok(length) } else { Err(ReadError::Changed) }
            }
        }
    }
}

fn local_error(error: io::Error) -> ReadError {
    match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::NotADirectory | io::ErrorKind::IsADirectory => {
            ReadError::Missing
        }
        io::ErrorKind::PermissionDenied => ReadError::Denied(error.to_string()),
        _ => ReadError::Unavailable(error.to_string()),
    }
}

impl Read for FileInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.left == Some(0) || buffer.is_empty() {
            return Ok(0);
        }
        let left = self.left.unwrap_or(self.file.version.size);
        match self.error.take().map_or_else(|| self.supply(buffer), Err) {
            Ok(length) if length > 0 || left == 0 => {
                self.left = Some(left.saturating_sub(length as u64));
                Ok(length)
            }
            cut_short => Err(io::Error::other(
                self.error.insert(cut_short.err().unwrap_or(ReadError::Changed)).clone(),
            )),
        }
    }
}
