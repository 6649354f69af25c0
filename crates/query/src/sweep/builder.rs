//! Collects a list's entries, refusals and doubts, each once and within the limits.

use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use super::columns::{Columns, REMARKS};
use super::doubts::{Doubt, DoubtKind, Doubts};
use super::entry::is_verbatim;
use super::hosts::{has_usual_ending, is_lookalike};
use super::ranges::{End, Ends, Range, each_range_in};
use super::respellings::each_respelled;
use super::spot::spot;
use super::titles::Role;
use super::variants::{BrokenHashes, variants, with_plain_ampersands};
use super::{Indicator, MAX_INDICATORS, Rejected, Target};
use crate::text::fold;

pub(super) const MAX_LIST_BYTES: usize = 64 << 20;
/// A document of JSON counts as one.
pub(super) const MAX_LINES: usize = 1_000_000;
const MAX_CHOSEN_COLUMNS: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndicatorList {
    /// In the order listed, each once.
    pub indicators: Vec<Indicator>,
    /// To be searched for too. Each has a [`Doubt`].
    pub doubtful: Vec<Indicator>,
    /// To be shown: these were not searched for.
    pub rejected: Vec<Rejected>,
    /// To be shown too: the columns that hold other text, which was not searched for.
    pub unsearched: Option<Rejected>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ListError {
    #[error("the list holds no indicators; give one a line")]
    Empty,
    #[error("the list holds nothing that can be searched for; line {}, `{}`: {}", .0.line, .0.text, .0.reason)]
    AllRejected(Rejected),
    #[error("the list is not text; save it as CSV, or with one indicator a line")]
    Binary,
    #[error("a sweep takes {MAX_INDICATORS} indicators, in a list of up to {MAX_LINES} lines and {} MiB; split this one", MAX_LIST_BYTES >> 20)]
    TooLong,
    #[error("the list has no column `{0}`; its other titles are: {1}")]
    NoColumn(String, String),
    #[error("a sweep takes {MAX_CHOSEN_COLUMNS} columns")]
    TooManyColumns,
}

/// Of ranges, repeats included. A few bytes give many, so the length of the list does not bound that work.
const MOST_NETWORKS_MADE: usize = 30 * MAX_INDICATORS;

pub(super) type Added = Result<(), ListError>;

#[derive(Default)]
pub(super) struct Builder {
    list: IndicatorList,
    seen: HashSet<Target>,
    doubts: Doubts,
    networks_made: usize,
    broken_hashes: BrokenHashes,
    /// Of a range that has each end on a line of its own.
    ends: Ends,
    pub columns: Columns,
    /// Of the text that is being read.
    pub column: String,
    /// Whether the lines are rows of one width, so that a number after an address is another cell.
    pub numbers_are_cells: bool,
    /// Where the line, row or document that is being read starts.
    pub line: usize,
    /// Whether an entry other than plain text has come since this was last cleared.
    pub has_unmistakable: bool,
    /// Whether the text being read only stands beside the list's entries.
    pub is_beside: bool,
    /// How often text has become an entry, been refused or named, or proved to hold no value.
    pub outcomes: usize,
}

impl Builder {
    pub fn new(chosen_columns: &[String]) -> Result<Self, ListError> {
        if chosen_columns.len() > MAX_CHOSEN_COLUMNS {
            return Err(ListError::TooManyColumns);
        }
        Ok(Self { columns: Columns::new(chosen_columns), column: REMARKS.into(), line: 1, ..Self::default() })
    }

    pub fn note_unsearched_in(&mut self, column: &str, text: &str) {
        if column != REMARKS || !self.columns.leave_out_remarks() {
            self.outcomes += 1;
            self.columns.note_unsearched(column, self.line, text);
        }
    }

    pub fn note_unsearched(&mut self, text: &str) {
        let column = std::mem::take(&mut self.column);
        self.note_unsearched_in(&column, text);
        self.column = column;
    }

    pub fn is_empty(&self) -> bool {
        self.list.indicators.is_empty()
    }

    pub fn check_size(&self) -> Added {
        let longest = self.list.indicators.len().max(self.list.rejected.len());
        if longest > MAX_INDICATORS { Err(ListError::TooLong) } else { Ok(()) }
    }

    pub fn reject(&mut self, text: &str, reason: &str) -> Added {
        self.add(Err((text, reason.to_owned())))
    }

    /// Takes `start: 10.1.2.3` and `end: 10.1.2.9`, in turn.
    pub fn add_end(&mut self, key: &str, value: &str) -> Added {
        let range = End::of(key).and_then(|end| self.ends.with(end, value));
        self.add_ranges(range)
    }

    /// The ranges and the odd spellings of a line or a value, wherever in it they stand.
    pub fn add_implied(&mut self, text: &str) -> Added {
        if is_verbatim(text) {
            return Ok(());
        }
        self.add_respelled(text);
        if let Some(plain) = with_plain_ampersands(text) {
            spot(&plain, |found| {
                if found.contains('&') {
                    self.doubt(found, DoubtKind::Respelled);
                }
            });
        }
        each_range_in(text, |range| self.add_ranges([range]))
    }

    pub fn add_respelled(&mut self, text: &str) {
        each_respelled(text, |usual| self.doubt(&usual, DoubtKind::Respelled));
    }

    pub fn add_ranges(&mut self, ranges: impl IntoIterator<Item = Range>) -> Added {
        let reason =
            "if it is a range, write it as a network, such as 10.0.0.0/24; only its ends were searched for";
        ranges.into_iter().try_for_each(|range| match range {
            Range::Sure(networks) | Range::Unlikely(networks) if !self.may_make(networks.len()) => {
                Err(ListError::TooLong)
            }
            Range::Sure(networks) => networks.iter().try_for_each(|it| self.add(parse(&it.to_string()))),
            Range::Unlikely(networks) => {
                networks.iter().for_each(|it| self.doubt(&it.to_string(), DoubtKind::InRange));
                Ok(())
            }
            Range::Perhaps(text) => self.add(Err((&text, reason.to_owned()))),
        })
    }

    fn may_make(&mut self, networks: usize) -> bool {
        self.networks_made += networks;
        self.networks_made <= MOST_NETWORKS_MADE
    }

    pub fn add_broken_hashes(&mut self, line: &str) {
        for word in line.split_whitespace() {
            if let Some(hash) = self.broken_hashes.ending_with(word) {
                self.doubt(&hash, DoubtKind::Wrapped);
            }
        }
    }

    pub fn doubt(&mut self, text: &str, kind: DoubtKind) {
        // A guess that has no shape, such as `a.exe` or `1.2`, would be looked for as text.
        if let Ok(indicator) = parse(text)
            && (kind != DoubtKind::Respelled || indicator.target.kind() != "text")
        {
            self.doubts.add(indicator, Doubt { line: self.line, kind });
        }
    }

    pub fn doubt_parts(&mut self, parts: impl IntoIterator<Item = Indicator>) {
        for part in parts {
            self.doubts.add(part, Doubt { line: self.line, kind: DoubtKind::Part });
        }
    }

    /// Of a comment or a reference. They may be a source's, or entries that somebody has put out of use.
    pub fn add_citations(&mut self, text: &str) {
        self.add_respelled(text);
        spot(text, |found| {
            if !is_lookalike(found) || parse(found).is_ok_and(|it| it.target.kind() != "domain") {
                self.doubt(found, DoubtKind::Cited);
            }
        });
    }

    pub fn add(&mut self, read: Result<Indicator, (&str, String)>) -> Added {
        let is_of_a_file =
            |it: &Indicator| it.target.kind() == "domain" && Role::of(&self.column) == Role::File;
        match read.map(|it| if is_of_a_file(&it) { it.into_file_name() } else { it }) {
            Ok(it) if self.is_beside && it.target.kind() == "domain" && is_lookalike(&it.text) => {
                self.note_unsearched(&it.text)
            }
            Ok(indicator) => {
                self.outcomes += 1;
                self.columns.note_searched(&self.column);
                self.has_unmistakable |= indicator.target.kind() != "text";
                variants(&indicator).into_iter().for_each(|(text, kind)| self.doubt(&text, kind));
                if matches!(&indicator.target, Target::Domain(name) if *name == fold(&indicator.text) && !has_usual_ending(name))
                    && !self.is_beside
                {
                    self.doubts.add_file_name(indicator.clone().into_file_name(), self.line);
                }
                let is_url = indicator.target.kind() == "url";
                let plain = is_url.then(|| with_plain_ampersands(&indicator.text)).flatten();
                if self.seen.insert(indicator.target.clone()) {
                    self.list.indicators.push(indicator);
                }
                if let Some(Ok(plain)) = plain.as_deref().map(parse) {
                    self.add(Ok(plain))?;
                }
            }
            Err((text, reason)) => {
                self.outcomes += 1;
                self.list.rejected.push(Rejected::new(self.line, text, reason));
            }
        }
        self.check_size()
    }

    pub fn finish(mut self) -> Result<IndicatorList, ListError> {
        if let Some((name, titles)) = self.columns.missing() {
            return Err(ListError::NoColumn(name, titles));
        }
        self.list.unsearched = std::mem::take(&mut self.columns).finish();
        if !self.is_empty() {
            let (doubtful, left_out) = self.doubts.finish(&self.seen);
            self.list.doubtful = doubtful;
            self.list.rejected.extend(left_out);
            return Ok(self.list);
        }
        Err(self
            .list
            .rejected
            .into_iter()
            .next()
            .or(self.list.unsearched)
            .map_or(ListError::Empty, ListError::AllRejected))
    }
}

pub(super) fn parse(entry: &str) -> Result<Indicator, (&str, String)> {
    Indicator::parse(entry).map_err(|reason| (entry, reason))
}
