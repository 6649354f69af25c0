//! Turns a file's bytes into text, some whole lines at a time.

use std::io::{BufRead, Read, Seek};

use encoding_rs::WINDOWS_1252;
use spoor_query::list_text;

use super::invalid;
use crate::error::{ListsError, Result};

const MOST_BYTES_AT_ONCE: usize = 64 << 20;
/// However small the batches are, the first has enough to settle the format.
const LEAST_BYTES_AT_FIRST: usize = 1 << 10;
const GUESSED: &str = "Windows-1252";

pub(super) struct Text<R> {
    file: R,
    batch_bytes: usize,
    /// It ends with a line end.
    buffer: String,
    consumed: usize,
    is_all_read: bool,
    /// Where the unread text starts, from 1.
    pub line: usize,
    pub encoding: &'static str,
    pub ends_with_a_line: bool,
}

impl<R: BufRead + Seek> Text<R> {
    pub fn open(file: R, batch_bytes: usize) -> Result<Self> {
        let (buffer, consumed, is_all_read, line, ends_with_a_line) = Default::default();
        let mut text = Self {
            file,
            batch_bytes,
            buffer,
            consumed,
            is_all_read,
            line,
            encoding: "UTF-8",
            ends_with_a_line,
        };
        text.rewind().map(|()| text)
    }

    pub fn rewind(&mut self) -> Result<()> {
        self.file.rewind().map_err(ListsError::unavailable)?;
        (self.buffer, self.consumed, self.line) = (String::new(), 0, 1);
        if matches!(
            self.file.fill_buf().map_err(ListsError::unavailable)?,
            [0xff, 0xfe, ..] | [0xfe, 0xff, ..]
        ) {
            self.encoding = "UTF-16";
            return self.read(MOST_BYTES_AT_ONCE + 1);
        }
        self.read(self.batch_bytes.max(LEAST_BYTES_AT_FIRST))
    }

    pub fn fill(&mut self) -> Result<()> {
        match self.batch_bytes.checked_sub(self.unread().len()) {
            Some(lacking @ 1..) if !self.is_all_read => self.read(lacking),
            _ => Ok(()),
        }
    }

    /// For a statement that goes on past the unread text. False at the end of the file.
    pub fn extend(&mut self) -> Result<bool> {
        let (had_more, length) = (!self.is_all_read, self.unread().len());
        match MOST_BYTES_AT_ONCE.saturating_sub(length) {
            _ if !had_more => {}
            0 => return Err(too_large()),
            room => self.read(length.min(room))?,
        }
        Ok(had_more)
    }

    fn read(&mut self, bytes: usize) -> Result<()> {
        let mut raw = Vec::new();
        self.file.by_ref().take(bytes as u64).read_to_end(&mut raw).map_err(ListsError::unavailable)?;
        let mut rest_of_line = self.file.by_ref().take(MOST_BYTES_AT_ONCE as u64);
        rest_of_line.read_until(b'\n', &mut raw).map_err(ListsError::unavailable)?;
        self.is_all_read = self.file.fill_buf().map_err(ListsError::unavailable)?.is_empty();
        self.buffer.drain(..std::mem::take(&mut self.consumed));
        let known = self.buffer.len();
        if known + raw.len() > MOST_BYTES_AT_ONCE + self.batch_bytes
            || self.encoding == "UTF-16" && !self.is_all_read
        {
            return Err(too_large());
        }
        self.decode(&raw);
        if self.buffer[known..].contains('\0') {
            return Err(invalid(spoor_query::ListError::Binary.to_string()));
        }
        // Files that were joined keep their byte-order marks, and `copy` ends one with Ctrl-Z.
        if self.buffer[known..].contains('\u{feff}') {
            let read = self.buffer.split_off(known);
            self.buffer.extend(read.split_inclusive('\n').map(|line| line.trim_start_matches('\u{feff}')));
        }
        self.buffer.truncate(self.buffer.trim_end_matches('\x1a').len());
        self.ends_with_a_line = self.buffer.ends_with('\n');
        if !self.ends_with_a_line && !self.buffer.is_empty() {
            self.buffer.push('\n');
        }
        Ok(())
    }

    fn decode(&mut self, raw: &[u8]) {
        if self.encoding == "UTF-16" {
            return self.buffer.push_str(&list_text(raw));
        }
        if let Ok(text) = str::from_utf8(raw) {
            return self.buffer.push_str(text);
        }
        self.encoding = GUESSED;
        for line in raw.split_inclusive(|&byte| byte == b'\n') {
            let line = line.strip_prefix(b"\xef\xbb\xbf").unwrap_or(line);
            self.buffer += &str::from_utf8(line)
                .map_or_else(|_| WINDOWS_1252.decode_without_bom_handling(line).0, Into::into);
        }
    }
}

impl<R> Text<R> {
    pub fn unread(&self) -> &str {
        &self.buffer[self.consumed..]
    }

    pub fn consume(&mut self, bytes: usize) {
        self.line += lines_in(&self.unread()[..bytes]);
        self.consumed += bytes;
    }

    pub fn is_all_read(&self) -> bool {
        self.is_all_read
    }

    pub fn warning(&self) -> Option<String> {
        (self.encoding == GUESSED).then(|| {
            format!("Lines that are not UTF-8 were read as {GUESSED}. If they are in another code page, save the list as UTF-8.")
        })
    }

    pub fn into_file(self) -> R {
        self.file
    }
}

fn too_large() -> ListsError {
    ListsError::TooLarge(format!(
        "a line, a document of JSON or a text in UTF-16 may take {} MiB; give a larger feed as CSV or JSON lines in UTF-8",
        MOST_BYTES_AT_ONCE >> 20
    ))
}

pub(super) fn lines_in(text: &str) -> usize {
    text.bytes().filter(|&byte| byte == b'\n').count()
}
