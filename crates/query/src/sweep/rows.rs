//! Gives each entry of a list that is to be stored the row, object or line that it came from, and tells which are keys.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashSet;
use indexmap::IndexSet;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use spoor_model::Timestamp;

use super::Indicator;
use super::hosts::is_file_name;
use super::remarks::content;
use super::withdrawal::{stix_id, valid_until};
use crate::Target;
use crate::text::fold;

/// Each entry is stored with its row, and each alert repeats that.
const MOST_BYTES_OF_A_ROW: usize = 8 << 10;
/// A row of more entries is cut shorter, so that its copies take at most so many times its size.
const MOST_ENTRIES_OF_A_WHOLE_ROW: usize = 64;
const MOST_BYTES_OF_A_CROWDED_ROW: usize = 256;
const MOST_KEY_COLUMNS_NAMED: usize = 8;
/// Titles are repeated in each row and a range gives many networks, so a text's size alone does not bound its entries.
const MOST_GROWTH: usize = 64;
const ROOM_BYTES: Range<usize> = 16 << 20..256 << 20;

/// Stored lists hold these as they are encoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedEntry {
    /// As it was listed.
    pub text: String,
    pub target: Target,
    /// For `list(NAME)` and for watching.
    pub is_indicator: bool,
    /// For `in list(NAME)` and for `lookup`.
    pub is_key: bool,
    pub valid_until: Option<Timestamp>,
    /// JSON: an object for a table's row or an object, and a string for a line. Empty if it would only repeat `text`.
    pub row: Arc<str>,
}

/// The entries so far, repeats included. Each `first` below is what [`Self::next`] was when the row began.
pub(super) struct Rows {
    entries: Vec<FeedEntry>,
    /// How many more bytes they may take.
    room: Option<usize>,
    now: Timestamp,
    /// The keys of the rows in which no title says where the indicators are.
    untitled_keys: Vec<usize>,
    stix_objects: Vec<(String, Range<usize>)>,
    revoked: HashSet<String>,
    pub narrowing: u64,
    pub key_columns: IndexSet<String>,
}

impl Rows {
    pub fn new(text_bytes: usize, now: Timestamp) -> Self {
        let room = Some((MOST_GROWTH * text_bytes).clamp(ROOM_BYTES.start, ROOM_BYTES.end));
        let (entries, untitled_keys, stix_objects, revoked, narrowing, key_columns) = Default::default();
        Self { entries, room, now, untitled_keys, stix_objects, revoked, narrowing, key_columns }
    }

    /// The number of the next entry.
    pub fn next(&self) -> usize {
        self.entries.len()
    }

    pub fn is_full(&self) -> bool {
        self.room.is_none()
    }

    fn charge(&mut self, bytes: usize) {
        self.room = self.room.and_then(|room| room.checked_sub(bytes));
    }

    pub fn add(&mut self, Indicator { text, target, .. }: Indicator) {
        self.charge(size_of::<FeedEntry>() + text.len() + target.memory_bytes());
        let row = Arc::default();
        self.entries.push(FeedEntry {
            text,
            target,
            is_indicator: true,
            is_key: false,
            valid_until: None,
            row,
        });
    }

    pub fn mark_keys(&mut self, first: usize, column: Option<&str>) {
        self.entries[first..].iter_mut().for_each(|entry| entry.is_key = true);
        if let Some(column) = column.filter(|_| first < self.next()) {
            self.name_key(column);
        }
    }

    fn name_key(&mut self, column: &str) {
        if self.key_columns.len() < MOST_KEY_COLUMNS_NAMED && !self.key_columns.contains(column) {
            self.key_columns.insert(column.chars().take(100).collect());
        }
    }

    /// The whole cell is a key of the row, whatever indicators it holds. Unless the row has a known title, it may become one.
    pub fn add_key(&mut self, first: usize, (column, cell): (&str, &str), has_known_title: bool) {
        if cell.is_empty() {
            return;
        }
        self.name_key(column);
        // A mistake in an indicator has been reported with the cell. As a key, it is text.
        let as_text = |_| Indicator { text: cell.to_owned(), target: Target::Word(fold(cell)), doubt: None };
        let key = Indicator::parse(cell).unwrap_or_else(as_text);
        let is_same = |it: &FeedEntry| {
            it.target == key.target && (it.text == key.text || matches!(key.target, Target::Network(_)))
        };
        let at = self.entries[first..].iter().position(is_same).map_or(self.next(), |at| first + at);
        if at == self.next() {
            self.add(key);
            self.entries[at].is_indicator = false;
        }
        self.entries[at].is_key = true;
        self.untitled_keys.extend((!has_known_title).then_some(at));
    }

    /// All that it lists is a key, but not what its comment mentions. With a first cell, only that is.
    pub fn end_line(&mut self, first: usize, line: &str, first_cell: Option<&str>) {
        let listed = content(line).split(" ;").next().unwrap_or_default();
        let comment = line.rsplit_once(listed).map_or("", |(_, comment)| comment);
        match first_cell {
            Some(cell) => self.add_key(first, ("1", cell), true),
            None => self.entries[first..].iter_mut().for_each(|entry| {
                entry.is_key = !comment.contains(&entry.text) || listed.contains(&entry.text);
            }),
        }
        if self.entries[first..].iter().any(|entry| entry.text != line) {
            let row = Value::from(cut(line, room_of_row(self.next() - first))).to_string();
            self.give_row(first, row);
        }
    }

    /// An entry's row is the innermost object around it. If it has no key and may be keyed, its first member is that.
    pub fn end_object(&mut self, first: usize, members: Map<String, Value>, may_be_keyed: bool) {
        if may_be_keyed
            && !self.entries[first..].iter().any(|it| it.is_key || !it.row.is_empty())
            && let Some((title, value)) = members.iter().next().filter(|(_, value)| !value.is_array())
        {
            self.add_key(
                first,
                (title, &value.as_str().map_or_else(|| value.to_string(), String::from)),
                false,
            );
        }
        if let Some(id) = stix_id(&members) {
            self.stix_objects.push((id.to_owned(), first..self.next()));
            self.revoked.extend((valid_until(&members) == Some(Timestamp::MIN)).then(|| id.to_owned()));
        }
        self.end_members(first, members);
    }

    pub fn end_row<'a>(&mut self, first: usize, cells: impl Iterator<Item = (String, &'a String)>) {
        let mut row = Map::new();
        for (at, (title, cell)) in cells.enumerate().filter(|_| first < self.entries.len()) {
            let title = if row.contains_key(&title) { format!("{title}_{}", at + 1) } else { title };
            row.insert(title, cell.as_str().into());
        }
        self.end_members(first, row);
    }

    fn end_members(&mut self, first: usize, mut members: Map<String, Value>) {
        if let Some(until) = valid_until(&members) {
            self.entries[first..]
                .iter_mut()
                .for_each(|it| it.valid_until = Some(it.valid_until.map_or(until, |own| own.min(until))));
        }
        let own = self.entries[first..].iter().filter(|entry| entry.row.is_empty()).count();
        if own == 0 || members.is_empty() {
            return;
        }
        // A pattern says by itself how its parts go together.
        if !members.contains_key("pattern") {
            self.leave_out_name_of_hash(first);
        }
        shorten(&mut members, room_of_row(own));
        self.give_row(first, Value::from(members).to_string());
    }

    /// `svchost.exe` beside a hash says what that file was called, and not that every file of the name is bad.
    fn leave_out_name_of_hash(&mut self, first: usize) {
        let own = || {
            (first..self.next())
                .filter(|&at| self.entries[at].row.is_empty() && self.entries[at].is_indicator)
        };
        let is_kind = |at: usize, kind: &str| self.entries[at].target.kind() == kind;
        let names =
            Vec::from_iter(own().filter(|&at| is_file_name(&self.entries[at].text) && is_kind(at, "text")));
        if let [name] = names[..]
            && own().any(|at| is_kind(at, "hash"))
        {
            self.entries[name].is_indicator = false;
            self.narrowing += 1;
        }
    }

    fn give_row(&mut self, first: usize, row: String) {
        self.charge(row.len());
        let row = Arc::<str>::from(row);
        self.entries[first..].iter_mut().filter(|it| it.row.is_empty()).for_each(|it| it.row = row.clone());
    }

    /// Unless that is `settled`, only if there is no other indicator. Says whether it did.
    pub fn take_keys_as_indicators(&mut self, settled: Option<bool>) -> bool {
        let has_none = || !self.untitled_keys.is_empty() && !self.entries.iter().any(|it| it.is_indicator);
        let takes_keys = settled.unwrap_or_else(has_none);
        for &at in self.untitled_keys.iter().filter(|_| takes_keys) {
            self.entries[at].is_indicator |= Indicator::parse(&self.entries[at].text).is_ok();
        }
        takes_keys
    }

    /// Those that stand, and those that are withdrawn.
    pub fn finish(mut self) -> (Vec<FeedEntry>, Vec<FeedEntry>) {
        for (_, entries) in self.stix_objects.into_iter().filter(|(id, _)| self.revoked.contains(id)) {
            self.entries[entries].iter_mut().for_each(|entry| entry.valid_until = Some(Timestamp::MIN));
        }
        self.entries.retain(|entry| entry.is_indicator || entry.is_key);
        let is_withdrawn = |entry: &mut FeedEntry| entry.valid_until.is_some_and(|until| until <= self.now);
        let withdrawn = self.entries.extract_if(.., is_withdrawn).collect();
        (self.entries, withdrawn)
    }
}

fn room_of_row(entries: usize) -> usize {
    if entries > MOST_ENTRIES_OF_A_WHOLE_ROW { MOST_BYTES_OF_A_CROWDED_ROW } else { MOST_BYTES_OF_A_ROW }
}

fn cut(text: &str, bytes: usize) -> String {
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
