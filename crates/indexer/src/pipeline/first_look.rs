//! Notes what a local file holds when it is found, since it may be gone before it is read. It blocks.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::path::Path;

use serde::{Deserialize, Serialize};
use spoor_catalog::{FileEntry, Mark};
use spoor_model::{FileVersion, Timestamp};

use super::folder::Stat;
use super::local::open;
use super::marks::{HEAD_BYTES, Marker, head, starts_with};
use crate::glimpse::{Glimpse, SEEN_BYTES_MAX, Seen};

const HOLE_BYTES: usize = 512;

/// What the ledger has under a file's key.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Known {
    version: FileVersion,
    /// Its head and length.
    text: Option<(Mark, u64)>,
}

impl Known {
    pub fn of(entry: &FileEntry) -> Self {
        let text = entry.facts.stream.as_ref().and_then(|it| Some((it.head?, it.mark.bytes)));
        Self { version: entry.file.version.clone(), text: text.filter(|_| entry.is_listed()) }
    }
}

/// It is empty if the file has left its name already.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FirstLook {
    /// The first few kilobytes of its text.
    pub head: Vec<u8>,
    pub born: Option<Timestamp>,
    pub glimpse: Option<Glimpse>,
    /// The hashes of all its unread lines, which are too many to send.
    #[serde(skip)]
    pub lines: Option<Box<[u64]>>,
}

impl FirstLook {
    /// Looks at `most` so much of its text. `None` if it cannot be opened.
    pub fn at(
        root: &Path,
        key: &str,
        version: &FileVersion,
        known: Option<&Known>,
        most: u64,
    ) -> Option<Self> {
        let mut file = match open(&root.join(key)) {
            Ok(file) => file,
            Err(error) => return (error.kind() == ErrorKind::NotFound).then(Self::default),
        };
        let Stat { version: now, born, .. } = Stat::of(&file.metadata().ok()?).ok()?;
        if now.etag.inode() != version.etag.inode() {
            return Some(Self::default());
        }
        let head = head(&mut file);
        let is_extended = |it: &Known| {
            it.text.is_some_and(|(start, _)| starts_with(&head, start)) && it.version.size < now.size
        };
        let may_be_torn =
            known.is_some_and(|it| it.version.is_overwritten_in_place(&now) && !is_extended(it));
        let (glimpse, lines) = glimpse_of(&file, now.size, &head, known, most).ok().flatten().unzip();
        Some(Self { head, born, glimpse: glimpse.map(|it| it.torn_if(may_be_torn)), lines: lines.flatten() })
    }

    pub fn start(&self) -> Mark {
        let mut marker = Marker::stopping_at([]);
        marker.add(&self.head);
        marker.mark_before_fill()
    }
}

fn glimpse_of(
    mut file: &File,
    size: u64,
    head: &[u8],
    known: Option<&Known>,
    most: u64,
) -> io::Result<Option<Seen>> {
    let stored = move |at, length| {
        let (mut file, mut bytes) = (file, Vec::with_capacity(length as usize));
        file.seek(SeekFrom::Start(at))?;
        file.take(length).read_to_end(&mut bytes).map(|_| bytes)
    };
    let indexed = known.and_then(|it| it.text).filter(|(start, _)| starts_with(head, *start));
    let unread = |end: u64| (indexed.map(|(_, bytes)| bytes).filter(|it| *it < end).unwrap_or(0), end);
    // Behind a hole may lie a log that was emptied in place, or the middle of a compressed download.
    let is_text = |it: Vec<u8>| it.contains(&b'\n') && !it.iter().any(|byte| (1..b'\t').contains(byte));
    if head.is_empty() || (head[0] == 0 && !is_text(stored(size.saturating_sub(HEAD_BYTES), HEAD_BYTES)?)) {
        return Ok(None);
    } else if stored(0, head.len() as u64)? == head {
        return Glimpse::of(unread(size), most, stored);
    }
    // What is new of a compressed file that has changed is at its end.
    let most = if known.is_some() { SEEN_BYTES_MAX } else { most };
    // Zeros inflate to lines that nobody wrote.
    let start = stored(0, most.min(size))?;
    let hole = start
        .chunks(HOLE_BYTES)
        .position(|it| it == [0; HOLE_BYTES])
        .map(|at| start[..at * HOLE_BYTES].iter().rposition(|it| *it != 0).map_or(0, |last| last as u64 + 1));
    file.rewind()?;
    let mut glimpse = Glimpse::of_stored(&mut file.take(hole.unwrap_or(size)), most, unread);
    glimpse.iter_mut().for_each(|it| it.is_partial |= hole.is_some());
    Ok(glimpse.map(|it| (it, None)))
}

#[test]
fn a_compressed_download_with_a_hole_shows_only_lines_that_the_whole_file_has() {
    use std::io::Write;
    let text = String::from_iter(
        (0..3_000u64).map(|it| format!("line {:x}\n", it.wrapping_mul(0x9e37_79b9_7f4a_7c15))),
    );
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    gzip.write_all(text.as_bytes()).unwrap();
    let whole = gzip.finish().unwrap();
    for hole in [0..16_384, 8_192..16_384] {
        let (mut bytes, mut file) = (whole.clone(), tempfile::tempfile().unwrap());
        bytes[hole.clone()].fill(0);
        file.write_all(&bytes).unwrap();
        let glimpse =
            glimpse_of(&file, bytes.len() as u64, &head(&mut &bytes[..]), None, SEEN_BYTES_MAX).unwrap();
        let is_found = glimpse.map(|(it, _)| {
            it.is_in(crate::glimpse::Finder::of(vec![it.clone()]).shares_of(&mut text.as_bytes()).values())
        });
        assert_eq!(is_found, (hole.start > 0).then_some(true), "{hole:?}");
    }
}
