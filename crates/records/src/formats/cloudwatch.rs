//! CloudWatch Logs events: another program's record in `message`, and where it came from in an envelope.

use std::cell::Cell;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{BatchKind, JSON, SharedMembers, TEXT, batch, json, parse_line};
use crate::Kind;
use crate::table::nodes::Node;
use crate::table::{Fields, Table};
use crate::text::escapes::unescape;

/// The envelope's keys that say where its events came from, and their names beside an event's own field.
const NAMES: [[&str; 2]; 3] =
    [["owner", "envelope.owner"], ["logGroup", "envelope.logGroup"], ["logStream", "envelope.logStream"]];

/// A value for each of `NAMES`, empty if the envelope has none. Or else a page's members, which its layout stores,
/// or those of a batch of some kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Envelope(
    [Vec<u8>; NAMES.len()],
    #[serde(skip)] SharedMembers,
    #[serde(skip)] Option<BatchKind>,
);

impl Envelope {
    /// Takes a member as it is written, quotes included. False if a value of a key that it [shares](Self::shares) is lost.
    pub fn note(&mut self, key: &[u8], value: &[u8]) -> bool {
        let position = NAMES.iter().position(|[name, _]| unquoted(key) == Some(name.as_bytes()));
        let Some(position) = position else { return true };
        let Some(value) = unquoted(value).and_then(unescape) else { return false };
        std::mem::replace(&mut self.0[position], value).is_empty()
    }

    /// Whether the events have this member as a field. The key is as written.
    pub fn shares(key: &[u8]) -> bool {
        NAMES.iter().any(|[name, _]| unquoted(key) == Some(name.as_bytes()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Vec::is_empty)
    }

    pub fn kind(&self) -> Option<BatchKind> {
        self.2
    }

    /// None unless it is a batch that says how its records are read.
    #[inline]
    pub(super) fn parse_own(&self, fields: &mut Fields<'_>) -> Option<()> {
        batch::parse(self.2?, &self.1, fields)
    }

    pub fn values(&self) -> impl Iterator<Item = &[u8]> {
        self.members().map(|(_, value)| value).filter(|value| !value.is_empty())
    }

    /// Each path with its value.
    pub fn members(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let named = NAMES.iter().zip(&self.0).map(|([name, _], value)| (name.as_bytes(), &value[..]));
        let of_page = self.1.iter().map(|(path, value)| (&path[..], &value[..]));
        named.filter(|(_, value)| !value.is_empty()).chain(of_page)
    }

    pub fn add_to(&self, raw: &[u8], table: &mut Table) {
        for ([name, other_name], value) in NAMES.iter().zip(&self.0).filter(|(_, value)| !value.is_empty()) {
            let name = if table.view(raw, &[]).find(name.as_bytes()).is_empty() { name } else { other_name };
            Fields::new(table, raw, raw, 0).add_decoded(name, |out| out.extend_from_slice(value));
        }
        let own_nodes = table.nodes.count();
        for (path, value) in self.1.iter().filter(|_| self.2 != Some(BatchKind::Tables)) {
            let is_taken = table.view(raw, &[]).find(path).next().is_some_and(|index| index < own_nodes);
            let name = [if is_taken { &b"envelope."[..] } else { b"" }, path].concat();
            Fields::new(table, raw, raw, 0).add_decoded(name, |out| out.extend_from_slice(value));
        }
    }
}

fn unquoted(string: &[u8]) -> Option<&[u8]> {
    string.strip_prefix(b"\"")?.strip_suffix(b"\"")
}

/// Which records of a block stand in which envelope, by their indexes, rising.
#[derive(Clone, Debug, Default)]
pub(crate) struct Envelopes(pub Vec<(Range<usize>, Envelope)>);

impl Envelopes {
    pub fn add(&mut self, index: usize, envelope: &Envelope) {
        match self.0.last_mut() {
            Some((records, last)) if records.end == index && last == envelope => records.end += 1,
            _ if envelope.is_empty() => {}
            _ => self.0.push((index..index + 1, envelope.clone())),
        }
    }

    pub fn add_batch(&mut self, index: usize, members: &SharedMembers, kind: Option<BatchKind>) {
        match self.0.last_mut() {
            Some((records, last)) if records.end == index && last.2 == kind && last.1 == *members => {
                records.end += 1
            }
            _ => self.0.push((index..index + 1, Envelope(Default::default(), members.clone(), kind))),
        }
    }

    pub fn truncate(&mut self, records: usize) {
        self.0.retain_mut(|(indexes, _)| {
            indexes.end = indexes.end.min(records);
            indexes.start < records
        });
    }

    #[inline]
    pub fn of(&self, index: usize) -> Option<&Envelope> {
        let (records, envelope) = self.0.get(self.0.partition_point(|(records, _)| records.end <= index))?;
        records.contains(&index).then_some(envelope)
    }
}

/// Gives the message's format, if it has one.
pub(super) fn parse_message(raw: &[u8], table: &mut Table, scratch: &Cell<Vec<u8>>) -> Option<&'static str> {
    let view = table.view(raw, &[]);
    let is_message = |node: &&Node| node.parent == 0 && view.key(node) == b"message";
    let span = table.nodes.all().iter().find(is_message).filter(|node| node.kind == Kind::String)?.value;
    let mut message = scratch.take();
    message.clear();
    message.extend_from_slice(span.of(view.text).trim_ascii_end());
    table.has_inner_record = true;
    let mut fields = Fields::new(table, raw, &message, span.start as usize);
    let format = match json::parse_embedded(&message, &mut fields) {
        Some(()) => JSON,
        None => parse_line(&message, &mut fields),
    };
    scratch.set(message);
    (format != TEXT).then_some(format)
}
