//! Notes what a local file holds when it is found, since it may be gone before it is read: all its unread lines, or none.
//! It blocks.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;

use serde::{Deserialize, Serialize};
use spoor_catalog::{FileEntry, Mark};
use spoor_model::{FileVersion, Timestamp};
use spoor_records::{is_damaged, text_of};

use super::file::{open, stored};
use super::folder::Stat;
use crate::glimpse::Glimpse;
use crate::pipeline::text::marks::{HEAD_BYTES, Marker, first_hole, head, starts_with};

const HOLE_BYTES: usize = 512;
/// Of a longer log that grows in place, the indexed part is not read again at each listing.
const CHECKED_BYTES_MAX: u64 = 64 << 20;
/// So much text is read of any file that is opened, whatever the others have left of their allowance.
const OWN_BYTES: u64 = 64 << 10;

/// What the ledger has under a file's key.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Known {
    version: FileVersion,
    /// Its head, and all of it.
    text: Option<(Mark, Mark)>,
}

impl Known {
    pub fn of(entry: &FileEntry) -> Self {
        let text = entry.facts.stream.as_ref().and_then(|it| Some((it.head?, it.mark)));
        Self { version: entry.file.version.clone(), text: text.filter(|_| entry.is_listed()) }
    }
}

/// A file that a listing has found.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sighted {
    pub key: String,
    pub version: FileVersion,
    pub known: Option<Known>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FirstLook {
    /// Of the first few kilobytes of its text. It has no bytes if no line can be read, and is `None` if it tells nothing.
    pub start: Option<Mark>,
    pub born: Option<Timestamp>,
    pub glimpse: Option<Glimpse>,
    /// It has left its name already, or this node has not got it.
    pub is_missing: bool,
    /// It is other plain text than the ledger's, in the same file and of the same size.
    pub may_be_spliced: bool,
}

impl FirstLook {
    /// Whether the text that was listed had left when its file was to be opened.
    pub fn came_too_late(&self) -> bool {
        self.is_missing && self.start.is_some()
    }
}

impl Sighted {
    /// A guess at how much of it is unread.
    pub fn new_bytes(&self) -> u64 {
        let known = self.known.as_ref().map_or(0, |it| it.version.size);
        self.version.size.checked_sub(known).filter(|it| *it > 0).unwrap_or(self.version.size)
    }

    /// Only tells it from later files that get its inode.
    pub fn glance(&self, root: &Path) -> FirstLook {
        let now = root.join(&self.key).metadata().and_then(|it| Stat::of(&it)).ok();
        let now = now.filter(|it| it.version.etag.inode() == self.version.etag.inode());
        FirstLook { is_missing: now.is_none(), born: now.and_then(|it| it.born), ..FirstLook::default() }
    }

    /// Takes the text that it reads off the `allowance`. From `old_end` on, the file is known to have text that is indexed.
    pub fn look(&self, root: &Path, allowance: &mut u64, old_end: Option<u64>) -> FirstLook {
        let look = open(&root.join(&self.key)).and_then(|file| self.look_into(&file, allowance, old_end));
        match look {
            Ok(look) => look,
            Err(error) if error.kind() == ErrorKind::NotFound => {
                FirstLook { start: Some(Marker::default().mark()), is_missing: true, ..FirstLook::default() }
            }
            Err(_) => self.glance(root),
        }
    }

    fn look_into(&self, file: &File, allowance: &mut u64, old_end: Option<u64>) -> io::Result<FirstLook> {
        let Stat { version: now, born, .. } = Stat::of(&file.metadata()?)?;
        if now.etag.inode() != self.version.etag.inode() || now.size < self.version.size {
            return Err(ErrorKind::NotFound.into());
        }
        let (mut stored_head, mut start) = (Vec::new(), Marker::default());
        stored(file, 0..HEAD_BYTES)?.read_to_end(&mut stored_head)?;
        let head = head(&mut stored(file, 0..now.size)?);
        start.add(&head);
        let (start, is_plain) = (start.mark_before_fill(), stored_head.starts_with(&head));
        if head.is_empty() {
            return Ok(FirstLook { start: Some(start), born, ..FirstLook::default() });
        }
        let known = self.known.as_ref();
        let in_place = known.filter(|it| it.version.etag.inode() == now.etag.inode());
        let indexed = known.and_then(|it| it.text).filter(|(start, _)| starts_with(&head, *start));
        let indexed =
            indexed.map(|(_, all)| all).filter(|it| in_place.is_some() || !is_plain || it.bytes < now.size);
        let most = OWN_BYTES.max(*allowance);
        let mut text = Text { file, size: now.size, is_plain, is_in_place: in_place.is_some(), left: most };
        let mut glimpse = text.glimpse(indexed)?;
        *allowance = allowance.saturating_sub(most - text.left);
        let may_be_spliced = is_plain
            && in_place.is_some_and(|it| it.version.size == now.size)
            && glimpse.as_ref().is_some_and(|it| it.from == 0);
        if let Some(end) = old_end.filter(|_| may_be_spliced) {
            let new_start = mark_of(&mut stored(file, 0..end)?)?;
            glimpse = glimpse.map(|it| it.with_bytes(new_start));
        }
        // Zeros are no start that a file must keep.
        let start = Some(start).filter(|it| it.bytes > 0);
        Ok(FirstLook { start, born, glimpse, is_missing: false, may_be_spliced })
    }
}

struct Text<'a> {
    file: &'a File,
    size: u64,
    is_plain: bool,
    /// Its file had the ledger's text.
    is_in_place: bool,
    /// So much more of it may be read.
    left: u64,
}

impl Text<'_> {
    /// Of what follows the `indexed` text, if it starts with that.
    fn glimpse(&mut self, indexed: Option<Mark>) -> io::Result<Option<Glimpse>> {
        let Self { file, mut size, .. } = *self;
        if self.is_plain {
            let is_trusted = |it: Mark| self.is_in_place && (CHECKED_BYTES_MAX..size).contains(&it.bytes);
            let from = match indexed.filter(|it| it.bytes <= size) {
                Some(it) if is_trusted(it) || mark_of(&mut stored(file, 0..it.bytes)?)? == it => it.bytes,
                _ => 0,
            };
            let mut text = stored(file, from.saturating_sub(1)..size)?;
            return if text.limit() < self.left { self.read(&mut text, from) } else { Ok(None) };
        } else if size.max(indexed.map_or(0, |it| it.bytes)) >= self.left {
            return Ok(None);
        }
        // Zeros inflate to lines that nobody wrote, but a sound file may have some of its own.
        if let Some(hole) = first_hole(&mut stored(file, 0..size)?.chain(&[1][..]), 0, HOLE_BYTES, |_| true)
            && is_damaged(&mut stored(file, 0..size)?)
        {
            size = hole;
        }
        let mut from = 0;
        if let Some(indexed) = indexed {
            let text = Marker::stopping_at([indexed.bytes]).read(&mut stored(file, 0..size)?);
            from = if text.has_passed(indexed) { indexed.bytes } else { 0 };
        }
        let mut stored = stored(file, 0..size)?;
        let Ok(mut text) = text_of(&mut stored) else { return Ok(None) };
        self.left -= io::copy(&mut (&mut text).take(from.saturating_sub(1)), &mut io::sink())?;
        self.read(&mut text, from)
    }

    /// `text` begins as [`Glimpse::of`] needs it to.
    fn read(&mut self, text: &mut dyn Read, from: u64) -> io::Result<Option<Glimpse>> {
        let (mut text, mut before) = (text.take(self.left), Vec::new());
        (&mut text).take(from.min(1)).read_to_end(&mut before)?;
        let mut unread =
            Marked { text: &mut text, marker: Marker::default(), has_hole_first: None, is_binary: false };
        let glimpse = Glimpse::of(&mut before.chain(&mut unread), from)?;
        let (bytes, is_binary) = (unread.marker.mark_before_fill(), from == 0 && unread.is_binary);
        self.left = text.limit();
        Ok((self.left > 0 && !is_binary).then(|| glimpse.with_bytes(bytes)))
    }
}

/// Hashes a text as it is read.
struct Marked<'a> {
    text: &'a mut dyn Read,
    marker: Marker,
    has_hole_first: Option<bool>,
    /// Behind a hole may lie a log that was emptied in place, or the middle of a compressed download.
    is_binary: bool,
}

impl Read for Marked<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.text.read(buffer)?;
        let text = &buffer[..length];
        if *self.has_hole_first.get_or_insert(text.first() == Some(&0)) {
            self.is_binary |= text.iter().any(|byte| (1..b'\t').contains(byte));
        }
        self.marker.add(text);
        Ok(length)
    }
}

fn mark_of(text: &mut dyn Read) -> io::Result<Mark> {
    let mut text = Marked { text, marker: Marker::default(), has_hole_first: Some(false), is_binary: false };
    io::copy(&mut text, &mut io::sink())?;
    Ok(text.marker.mark())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::glimpse::Finder;

    fn gzip(text: &[u8], level: u32) -> Vec<u8> {
        let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::new(level));
        gzip.write_all(text).unwrap();
        gzip.finish().unwrap()
    }

    /// `None` if no lines were noted.
    fn is_found(stored: &[u8], mut allowance: u64, mut other: &[u8]) -> Option<bool> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, stored).unwrap();
        let version = Stat::of(&file.as_file().metadata().unwrap()).unwrap().version;
        let sighted = Sighted { key: file.path().to_str().unwrap().into(), version, known: None };
        let glimpse = sighted.look(Path::new("/"), &mut allowance, None).glimpse?;
        Some(glimpse.is_in(Finder::of(vec![glimpse.clone()]).shares_of(&mut other).values()))
    }

    fn text() -> Vec<u8> {
        String::from_iter(
            (0..4_000u64).map(|it| format!("line {:x}\n", it.wrapping_mul(0x9e37_79b9_7f4a_7c15))),
        )
        .into()
    }

    #[test]
    fn a_compressed_download_with_a_hole_shows_only_lines_that_the_whole_file_has() {
        for hole in [0..16_384, 8_192..16_384] {
            let mut bytes = gzip(&text(), 6);
            bytes[hole.clone()].fill(0);
            assert_eq!(is_found(&bytes, 1 << 20, &text()), (hole.start > 0).then_some(true), "{hole:?}");
        }
    }

    #[test]
    fn zeros_in_a_sound_compressed_file_do_not_end_the_look() {
        let packed = gzip(&[&text()[..], &[0; 2_000], b"\nthe last\n"].concat(), 0);
        assert_eq!(is_found(&packed, 1 << 20, &text()), Some(false));
    }

    #[test]
    fn no_lines_are_noted_of_a_text_that_is_longer_than_the_allowance() {
        for stored in [text(), gzip(&text(), 6)] {
            assert_eq!([70_000, 90_000].map(|most| is_found(&stored, most, &text())), [None, Some(true)]);
        }
    }
}
