//! Reads one version of a file in a directory, which may be appended to meanwhile.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Take};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use spoor_model::{FileVersion, Tag};
use spoor_store::{ReadError, directory_e_tag};
use xxhash_rust::xxh3::Xxh3Default;

use crate::pipeline::text::marks::head;

const CHUNK_BYTES: u64 = 64 << 10;

pub(crate) struct LocalFile {
    file: File,
    etag: Tag,
    position: u64,
    /// The version's size.
    end: u64,
    pub grown: bool,
    given: Box<Xxh3Default>,
    /// What its text began with when its kin were found.
    head: Vec<u8>,
}

impl LocalFile {
    pub fn open(path: &Path, version: &FileVersion, head: Vec<u8>) -> Result<Self, ReadError> {
        let file = open(path).map_err(explain)?;
        let (etag, end) = (version.etag.clone(), version.size);
        Ok(Self { file, etag, position: 0, end, grown: false, given: Box::default(), head })
    }

    /// The last bytes are given only once all are known to be of one version.
    pub fn read(&mut self, buffer: &mut [u8]) -> Result<usize, ReadError> {
        let wanted = (self.end - self.position).min(buffer.len() as u64) as usize;
        let read = self.file.read(&mut buffer[..wanted]);
        self.check_version()?;
        let length = read.map_err(explain)?;
        self.given.update(&buffer[..length]);
        self.position += length as u64;
        let intact = match self.position == self.end {
            true => !self.grown || self.is_still_its_version().map_err(explain)?,
            false => length > 0,
        };
        if intact { Ok(length) } else { Err(ReadError::Changed) }
    }

    fn check_version(&mut self) -> Result<(), ReadError> {
        let etag = self.file.metadata().and_then(|metadata| directory_e_tag(&metadata)).map_err(explain)?;
        if etag == self.etag {
            return Ok(());
        }
        if !self.etag.has_grown_to(&etag) {
            return Err(ReadError::Changed);
        }
        self.grown = true;
        Ok(())
    }

    /// A longer file may also be one that was truncated and written anew while it was read, or just before.
    fn is_still_its_version(&mut self) -> io::Result<bool> {
        let (mut hash, mut chunk) = (Xxh3Default::new(), vec![0; CHUNK_BYTES as usize]);
        for start in (0..self.end).step_by(chunk.len()) {
            let chunk = &mut chunk[..(self.end - start).min(CHUNK_BYTES) as usize];
            self.file.read_exact_at(chunk, start)?;
            hash.update(chunk);
        }
        self.file.rewind()?;
        Ok(hash.digest() == self.given.digest()
            && head(&mut (&self.file).take(self.end)).starts_with(&self.head))
    }
}

pub(crate) fn open(path: &Path) -> io::Result<File> {
    // A pipe may have taken the file's place, and opening that would wait for ever.
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
    if file.metadata()?.is_file() { Ok(file) } else { Err(io::ErrorKind::NotFound.into()) }
}

/// It moves the file's position.
pub(crate) fn stored(mut file: &File, bytes: Range<u64>) -> io::Result<Take<&File>> {
    file.seek(SeekFrom::Start(bytes.start))?;
    Ok(file.take(bytes.end - bytes.start))
}

pub(crate) fn explain(error: io::Error) -> ReadError {
    match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::NotADirectory | io::ErrorKind::IsADirectory => {
            ReadError::Missing
        }
        io::ErrorKind::UnexpectedEof => ReadError::Changed,
        io::ErrorKind::PermissionDenied => ReadError::Denied(error.to_string()),
        _ => ReadError::Unavailable(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Reads `first` bytes of `before`, writes `after` in place, and reads on.
    fn read_across(before: &str, first: usize, after: &str) -> Result<String, ReadError> {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        fs::write(&path, before).unwrap();
        let etag = directory_e_tag(&fs::metadata(&path).unwrap()).unwrap();
        let version = FileVersion::new(etag, before.len() as u64, Default::default());
        let (mut file, mut text) = (LocalFile::open(&path, &version, before.into())?, vec![0; 100]);
        let mut length = if first > 0 { file.read(&mut text[..first])? } else { 0 };
        fs::write(&path, after).unwrap();
        while length < before.len() {
            length += file.read(&mut text[length..length + 3])?;
        }
        Ok(String::from_utf8_lossy(&text[..length]).into())
    }

    #[test]
    fn a_file_that_grows_gives_the_bytes_of_its_version() {
        assert_eq!(read_across("one\ntwo\n", 2, "one\ntwo\nthree\n").unwrap(), "one\ntwo\n");
        assert_eq!(read_across("one\ntw", 2, "one\ntwo\n").unwrap(), "one\ntw");
    }

    #[test]
    fn the_next_generation_of_a_log_is_not_taken_for_its_growth() {
        assert_eq!(read_across("one\ntwo\n", 0, "three\nfour\n"), Err(ReadError::Changed));
    }

    #[test]
    fn bytes_of_two_versions_are_never_given() {
        for (before, first, after) in [("one\ntwo\n", 2, "ONE\ntwo\nthree\n"), ("one\ntwo\n", 2, "one\n")] {
            assert_eq!(read_across(before, first, after), Err(ReadError::Changed), "{after}");
        }
    }
}
