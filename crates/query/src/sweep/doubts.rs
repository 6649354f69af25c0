//! What a list may mean as an indicator, but more likely does not.
//!
//! Taking each for an entry would give false hits, and reporting each would make most feeds' sweeps partial. So they
//! are searched for beside the entries, and reported only if some line holds them.

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};

use super::{Indicator, MAX_INDICATORS, Rejected, Target};
use crate::text::joined_hash;

/// A full list still has room for so many.
const SPARE_ROOM: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    pub(super) line: usize,
    pub(super) kind: DoubtKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum DoubtKind {
    Cited,
    Abbreviated,
    BeforePort,
    InRange,
    Wrapped,
    Respelled,
    /// A label, a remark or another [part](super::parts) of a line or a cell.
    Part,
    /// A host's name with an unusual ending. A file's name is found within longer ones too.
    FileName,
}

impl Doubt {
    /// Most labels and remarks are just that, and common in logs. So one that is seen puts only an all-clear in doubt.
    pub fn is_slight(self) -> bool {
        self.kind == DoubtKind::Part
    }

    /// For when `lines` lines hold it.
    pub fn report(self, text: &str, lines: u64) -> Rejected {
        let why = match self.kind {
            DoubtKind::Cited => "the list has it only in a comment or as a source",
            DoubtKind::Abbreviated => "the list has only its last number, which may be a port or a count",
            DoubtKind::BeforePort => "the list has it only if the last group of an address is a port",
            DoubtKind::InRange => "the list has it only if a number after an address gives a range",
            DoubtKind::Wrapped => "the list has it only within or across other text",
            DoubtKind::Respelled => "the list has it only in a spelling that may mean something else",
            DoubtKind::Part => "the list has it only as a label, a remark or a part of an entry",
            DoubtKind::FileName => "it was taken for a host and not for a file",
        };
        let held = if lines == 1 { "1 line holds".to_owned() } else { format!("{lines} lines hold") };
        let advice = match self.kind {
            DoubtKind::FileName => "write `filename:` before it",
            _ => "list it by itself",
        };
        Rejected::new(self.line, text, format!("{why}, but {held} it; {advice} to see where"))
    }
}

#[derive(Default)]
pub(super) struct Doubts {
    by_target: IndexMap<Target, (String, Doubt)>,
    /// Whether a URL's host stands for it, since there are too many.
    are_hosts: bool,
    first_left_out: Option<Rejected>,
    /// A long list of hosts has thousands, so they get only the room that the others leave.
    file_names: IndexMap<Target, (String, Doubt)>,
}

impl Doubts {
    pub fn add(&mut self, Indicator { text, target, .. }: Indicator, doubt: Doubt) {
        let (text, target) = match &target {
            Target::Url(url) if self.are_hosts => url.host(),
            _ => (text, target),
        };
        self.by_target.entry(target).or_insert((text, doubt));
        self.fit(MAX_INDICATORS);
    }

    pub fn add_file_name(&mut self, Indicator { text, target, .. }: Indicator, line: usize) {
        self.file_names.entry(target).or_insert((text, Doubt { line, kind: DoubtKind::FileName }));
    }

    fn fit(&mut self, room: usize) {
        if self.by_target.len() > room && !std::mem::replace(&mut self.are_hosts, true) {
            for (target, (text, doubt)) in std::mem::take(&mut self.by_target) {
                self.add(Indicator { text, target, doubt: None }, doubt);
            }
        }
        if let Some((_, (text, doubt))) = self.by_target.get_index(room) {
            let reason = "the sweep has no room for this and later citations or numbers that may be indicators; split the list";
            self.first_left_out = Some(Rejected::new(doubt.line, text, reason.to_owned()));
            self.by_target.truncate(room);
        }
    }

    /// Those that are not among the `entries`, and the report of any that there is no room for.
    pub fn finish(mut self, entries: &foldhash::HashSet<Target>) -> (Vec<Indicator>, Option<Rejected>) {
        // A hash with marks finds itself without them.
        let joined = |target: &Target| match target {
            Target::Word(word) => joined_hash(word).map(Target::Word),
            _ => None,
        };
        let found_anyway: foldhash::HashSet<_> = entries.iter().filter_map(joined).collect();
        self.by_target.retain(|target, _| !entries.contains(target) && !found_anyway.contains(target));
        let room = MAX_INDICATORS + SPARE_ROOM - entries.len();
        self.fit(room);
        let file_names = self.file_names.into_iter().filter(|(target, _)| !entries.contains(target));
        self.by_target.extend(file_names.take(room - self.by_target.len()));
        let indicator = |(target, (text, doubt))| Indicator { text, target, doubt: Some(doubt) };
        (self.by_target.into_iter().map(indicator).collect(), self.first_left_out)
    }
}
