//! The entries of some statements of a file, and what was left out of them.

use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering};

use indexmap::{IndexMap, IndexSet};
use serde_json::{Map, Value};
use spoor_model::Timestamp;
use spoor_query::shapes::with_plain_ampersands;
use spoor_query::{FeedEntry, Indicator, Rejected, Target};

use super::FeedOptions;
use super::value::{Read, parse};
use super::versions::{Version, Versions};
use crate::error::{ListsError, Result};

/// Each entry is stored with its row, and each alert repeats that.
const MOST_BYTES_OF_A_ROW: usize = 8 << 10;
/// A row of more entries is cut shorter, so that its copies take at most so many times its size.
const MOST_ENTRIES_OF_A_WHOLE_ROW: usize = 64;
const MOST_BYTES_OF_A_CROWDED_ROW: usize = 256;
const MOST_KEY_COLUMNS_NAMED: usize = 8;
const MOST_NAMED: usize = 100;
/// Titles are repeated in each row and a range gives many networks, so a text's size alone does not bound its entries.
const MOST_GROWTH: usize = 64;
const ROOM_BYTES: std::ops::Range<usize> = 16 << 20..256 << 20;

/// What all pieces of a batch share.
pub(super) struct Context<'a> {
    pub options: &'a FeedOptions,
    /// None while they are being collected, when no entries are wanted.
    pub versions: Option<&'a Versions>,
    /// The whole file is one document of JSON, which is then more likely an answer than a row.
    pub is_one_document: bool,
    /// How many more bytes the entries may take.
    room: AtomicIsize,
}

impl<'a> Context<'a> {
    pub fn new(options: &'a FeedOptions, versions: Option<&'a Versions>, text_bytes: usize) -> Self {
        let context = Self { options, versions, is_one_document: false, room: 0.into() };
        context.make_room_for(text_bytes);
        context
    }

    pub fn make_room_for(&self, text_bytes: usize) {
        let room = (MOST_GROWTH * text_bytes).clamp(ROOM_BYTES.start, ROOM_BYTES.end);
        self.room.fetch_max(room as isize, Ordering::Relaxed);
    }

    /// For what the piece has gained. False once there is no room, and reading should stop.
    pub fn charge(&self, piece: &mut Piece) -> bool {
        // Threads would contend for the count at every statement.
        if piece.uncharged >= 1 << 16 {
            self.room.fetch_sub(std::mem::take(&mut piece.uncharged) as isize, Ordering::Relaxed);
        }
        self.room.load(Ordering::Relaxed) >= 0
    }

    pub fn check_room(&self) -> Result<()> {
        if self.room.load(Ordering::Relaxed) >= 0 {
            return Ok(());
        }
        Err(ListsError::TooLarge(format!(
            "the rows of a file may grow {MOST_GROWTH} times as they are read, and one document to {} MiB; \
             shorten its titles, or give it as CSV or JSON lines",
            ROOM_BYTES.end >> 20
        )))
    }
}

#[derive(Default)]
pub(crate) struct Piece {
    /// In the order listed, repeats included.
    pub entries: Vec<FeedEntry>,
    pub withdrawn: u64,
    pub narrowing: u64,
    pub rejected_count: u64,
    /// The first of those.
    pub rejected: Vec<Rejected>,
    /// The first line and text of each column whose text is no indicator.
    pub passed_over: IndexMap<String, (usize, String)>,
    pub key_columns: IndexSet<String>,
    /// The first of a row that was stored, though it may not be as its author meant.
    pub warning: Option<String>,
    /// The paths of JSON's keys.
    pub(super) titles: IndexSet<String>,
    pub(super) versions: Vec<Version>,
    /// Of the statement that is being read.
    pub(super) line: usize,
    /// The keys of the rows in which no title says where the indicators are.
    pub(super) untitled_keys: Vec<usize>,
    uncharged: usize,
}

/// Each `first` below is how many entries there were when the statement began.
impl Piece {
    /// The entries from `first` on name files, although `invoice.zip` has the shape of a host's name.
    pub fn take_for_file_names(&mut self, first: usize) {
        for entry in self.entries[first..].iter_mut().filter(|it| it.target.kind() == "domain") {
            let (text, target) = (entry.text.clone(), entry.target.clone());
            entry.target = Indicator { text, target, doubt: None }.into_file_name().target;
        }
    }

    pub(super) fn add(&mut self, read: Read, is_key: bool) {
        match read {
            Ok(indicator) => {
                // A feed that was made from a web page has `&amp;` in its URLs.
                let is_url = indicator.target.kind() == "url";
                let plain = is_url.then(|| with_plain_ampersands(&indicator.text)).flatten();
                self.push(indicator, true, is_key);
                if let Some(Ok(plain)) = plain.as_deref().map(parse) {
                    self.push(plain, true, is_key);
                }
            }
            Err((text, reason)) => self.reject(&text, &reason),
        }
    }

    pub(super) fn push(
        &mut self,
        Indicator { text, target, .. }: Indicator,
        is_indicator: bool,
        is_key: bool,
    ) {
        self.uncharged += size_of::<FeedEntry>() + text.len() + target.memory_bytes();
        self.entries.push(FeedEntry {
            text,
            target,
            is_indicator,
            is_key,
            valid_until: None,
            row: Arc::default(),
        });
    }

    pub(super) fn reject(&mut self, text: &str, reason: &str) {
        self.rejected_count += 1;
        if self.rejected.len() < MOST_NAMED {
            self.rejected.push(Rejected::new(self.line, text, reason.to_owned()));
        }
    }

    /// Of the line that is being read.
    pub(super) fn warn(&mut self, doubt: std::fmt::Arguments<'_>) {
        self.warning.get_or_insert_with(|| format!("Line {} {doubt}.", self.line));
    }

    pub(super) fn pass_over(&mut self, column: &str, text: &str) {
        let column = &column[..column.floor_char_boundary(40)];
        if self.passed_over.len() < MOST_NAMED && !self.passed_over.contains_key(column) {
            self.passed_over.insert(column.to_owned(), (self.line, cut(text, 40)));
        }
    }

    pub(super) fn name_key(&mut self, column: &str) {
        if self.key_columns.len() < MOST_KEY_COLUMNS_NAMED && !self.key_columns.contains(column) {
            self.key_columns.insert(cut(column, 100));
        }
    }

    pub(super) fn has_hash(&self, first: usize) -> bool {
        self.entries[first..].iter().any(|it| it.is_indicator && it.target.kind() == "hash")
    }

    pub(super) fn end_line(&mut self, first: usize, line: &str) {
        if self.entries[first..].iter().any(|entry| entry.text != line) {
            let row = Value::from(cut(line, room_of_row(self.entries.len() - first)));
            self.give_row(first, &row);
        }
    }

    /// An entry's row is the innermost object around it.
    pub(super) fn end_object(&mut self, first: usize, members: impl FnOnce() -> Map<String, Value>) {
        let own = self.entries[first..].iter().filter(|entry| entry.row.is_empty()).count();
        if let Some(mut members) = (own > 0).then(members).filter(|it| !it.is_empty()) {
            shorten(&mut members, room_of_row(own));
            self.give_row(first, &members.into());
        }
    }

    /// Takes the entries back if that time has come.
    pub(super) fn limit(&mut self, first: usize, valid_until: Option<Timestamp>, now: Timestamp) {
        if valid_until.is_some_and(|until| until <= now) {
            self.withdrawn += self.entries.drain(first..).count() as u64;
            self.untitled_keys.retain(|&at| at < first);
        }
        self.entries[first..].iter_mut().for_each(|entry| entry.valid_until = valid_until);
    }

    /// Stores an object that lists nothing any more, so that an earlier version which is appended later says nothing.
    /// It is a reserve for a value that no indicator has.
    pub(super) fn keep_withdrawal(&mut self) {
        self.push(
            Indicator { text: String::new(), target: Target::Word(String::new()), doubt: None },
            false,
            false,
        );
    }

    fn give_row(&mut self, first: usize, row: &Value) {
        let row = Arc::<str>::from(row.to_string());
        self.uncharged += row.len();
        self.entries[first..].iter_mut().filter(|it| it.row.is_empty()).for_each(|it| it.row = row.clone());
    }

    pub(super) fn take_keys_as_indicators(&mut self) {
        for at in std::mem::take(&mut self.untitled_keys) {
            let key = &mut self.entries[at];
            match parse(&key.text) {
                Ok(read) if read.target == key.target => key.is_indicator = true,
                Ok(Indicator { text, target, .. }) => {
                    let indicator =
                        FeedEntry { text, target, is_indicator: true, is_key: false, ..key.clone() };
                    self.entries.push(indicator);
                }
                Err(_) => {}
            }
            self.passed_over.clear();
        }
    }
}

fn room_of_row(entries: usize) -> usize {
    if entries > MOST_ENTRIES_OF_A_WHOLE_ROW { MOST_BYTES_OF_A_CROWDED_ROW } else { MOST_BYTES_OF_A_ROW }
}

pub(super) fn cut(text: &str, bytes: usize) -> String {
    if text.len() <= bytes {
        text.to_owned()
    } else {
        format!("{}…", &text[..text.floor_char_boundary(bytes)])
    }
}

/// Cuts the longest cells until all fit, and then leaves out the last if the titles alone do not.
fn shorten(members: &mut Map<String, Value>, room: usize) {
    let length = |value: &Value| value.as_str().map_or_else(|| value.to_string().len(), str::len);
    let mut lengths = Vec::from_iter(members.values().map(length));
    let titles: usize = members.keys().map(String::len).sum();
    if titles + lengths.iter().sum::<usize>() <= room {
        return;
    }
    lengths.sort_unstable();
    let (mut left, mut longest) = (room.saturating_sub(titles), 0);
    for (at, length) in lengths.iter().enumerate() {
        longest = left / (lengths.len() - at);
        left -= longest.min(*length);
    }
    let mut left = room;
    members.retain(|title, value| {
        if length(value) > longest {
            *value = cut(&value.as_str().map_or_else(|| value.to_string(), String::from), longest).into();
        }
        left.checked_sub(title.len()).map(|rest| left = rest).is_some()
    });
}
