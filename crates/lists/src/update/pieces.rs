//! Reads a feed of any size with bounded memory. A large one is cut between its rows, and the pieces are read side by side.

use std::io::{BufRead, Read};

use rayon::prelude::*;
use serde::de::IgnoredAny;
use spoor_query::{Feed, FeedOptions, ListError};

use crate::error::{ListsError, Result};

const PIECES_AT_ONCE: usize = 8;
const MOST_BYTES_OF_A_DOCUMENT: u64 = 64 << 20;

pub(super) struct Pieces<R> {
    text: R,
    options: FeedOptions,
    piece_bytes: u64,
    /// What every later piece is read after: the header and a line end, or nothing. None until the first is read.
    header: Option<String>,
    lines_before: usize,
    /// Of what has been read.
    pub ends_with_a_line: bool,
}

impl<R: BufRead> Pieces<R> {
    /// A text of up to `whole_bytes` is read in one piece, so it may hold anything that a sweep's list may.
    pub fn new(text: R, options: FeedOptions, whole_bytes: u64) -> Self {
        Self {
            text,
            options,
            piece_bytes: whole_bytes / PIECES_AT_ONCE as u64,
            header: None,
            lines_before: 0,
            ends_with_a_line: false,
        }
    }

    pub fn is_at_end(&mut self) -> Result<bool> {
        Ok(self.text.fill_buf().map_err(ListsError::unavailable)?.is_empty())
    }

    pub fn into_text(self) -> R {
        self.text
    }

    pub fn read_more(&mut self) -> Result<Vec<Feed>> {
        let Some(header) = self.header.clone() else { return self.read_first().map(|first| vec![first]) };
        let mut pieces = Vec::new();
        while pieces.len() < PIECES_AT_ONCE && !self.is_at_end()? {
            let first_line = self.lines_before - header.lines().count();
            let piece = self.cut(self.piece_bytes)?;
            self.note_end(&piece)?;
            pieces.push((first_line, [header.as_bytes(), &piece].concat()));
        }
        let options =
            FeedOptions { is_table: self.options.is_table || !header.is_empty(), ..self.options.clone() };
        let read = |(first_line, piece): (usize, Vec<u8>)| {
            let mut feed = Feed::read(&piece, &options).map_err(refusal)?;
            if feed.header.as_deref().unwrap_or_default() != header.trim_end_matches('\n') {
                let message = format!(
                    "a list this large must be one table, but another starts after line {first_line}"
                );
                return Err(ListsError::Invalid(message));
            }
            feed.rejected.iter_mut().chain(&mut feed.unsearched).for_each(|it| it.line += first_line);
            Ok(feed)
        };
        pieces.into_par_iter().map(read).collect()
    }

    fn read_first(&mut self) -> Result<Feed> {
        let mut piece = self.cut(self.piece_bytes * PIECES_AT_ONCE as u64)?;
        if !can_be_cut(&piece) {
            self.read_up_to(MOST_BYTES_OF_A_DOCUMENT, &mut piece)?;
        }
        self.note_end(&piece)?;
        let feed = Feed::read(&piece, &self.options).map_err(refusal)?;
        self.options.takes_keys = Some(feed.takes_keys);
        self.header = Some(feed.header.as_ref().map_or(String::new(), |line| format!("{line}\n")));
        Ok(feed)
    }

    /// A sweep makes the best of JSON that is cut short, but a list would lose the rest of its entries to it.
    fn note_end(&mut self, piece: &[u8]) -> Result<()> {
        self.ends_with_a_line = piece.ends_with(b"\n");
        let text = piece.strip_prefix(b"\xef\xbb\xbf").unwrap_or(piece).trim_ascii_start();
        let documents = || serde_json::Deserializer::from_slice(text).into_iter::<IgnoredAny>();
        let is_cut = || documents().find_map(|it| it.err()).is_some_and(|error| error.is_eof());
        match matches!(text, [b'[' | b'{', ..]) && is_cut() {
            true if self.is_at_end()? => Err(ListsError::Invalid(
                "the file's JSON is cut short, so nothing was changed; download it again".into(),
            )),
            true => Err(refusal(ListError::TooLong)),
            false => Ok(()),
        }
    }

    fn read_up_to(&mut self, bytes: u64, into: &mut Vec<u8>) -> Result<usize> {
        self.text.by_ref().take(bytes).read_to_end(into).map_err(ListsError::unavailable)
    }

    /// About so many bytes, up to the end of a line. That is outside quotes, unless one is never closed.
    fn cut(&mut self, bytes: u64) -> Result<Vec<u8>> {
        let count = |text: &[u8], wanted: u8| text.iter().filter(|&&byte| byte == wanted).count();
        let mut piece = Vec::new();
        self.read_up_to(bytes, &mut piece)?;
        let mut quotes = count(&piece, b'"');
        loop {
            let mut line = self.text.by_ref().take(MOST_BYTES_OF_A_DOCUMENT);
            let more = line.read_until(b'\n', &mut piece).map_err(ListsError::unavailable)?;
            quotes += count(&piece[piece.len() - more..], b'"');
            if more == 0 || quotes % 2 == 0 || piece.len() as u64 > 2 * bytes {
                self.lines_before += count(&piece, b'\n');
                return Ok(piece);
            }
        }
    }
}

/// False for UTF-16, and for a document of JSON that has several lines.
fn can_be_cut(start: &[u8]) -> bool {
    let text = start.strip_prefix(b"\xef\xbb\xbf").unwrap_or(start).trim_ascii_start();
    let line = text.split(|&byte| byte == b'\n').next().unwrap_or_default();
    let goes_on = || serde_json::from_slice::<IgnoredAny>(line).is_err_and(|error| error.is_eof());
    match line {
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => false,
        [b'[' | b'{', ..] => !goes_on(),
        _ => true,
    }
}

fn refusal(error: ListError) -> ListsError {
    match error {
        ListError::TooLong => ListsError::TooLarge(format!(
            "a line, a document of JSON or a text in UTF-16 may take {} MiB, its rows may \
             grow 64 times as they are read, and at most {} entries in a row may be refused; give a larger feed as CSV or JSON lines in UTF-8",
            MOST_BYTES_OF_A_DOCUMENT >> 20,
            spoor_query::MAX_INDICATORS
        )),
        other => ListsError::Invalid(other.to_string()),
    }
}
