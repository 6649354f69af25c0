//! A field's value in the earliest or the latest line that has one.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;
use spoor_records::Record;

use super::cell::Cell;
use super::memory::allocation;
use crate::{Input, LineContext};

/// Lines of one time go by source, file and place in the file, so the order of reading never decides.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sighting {
    time: Timestamp,
    source: String,
    file: String,
    record: u64,
    /// Null until a line has one.
    pub value: Cell,
}

type Position<'a> = (Timestamp, &'a str, &'a str, u64);

impl Sighting {
    pub fn none() -> Self {
        Self { time: Timestamp(0), source: String::new(), file: String::new(), record: 0, value: Cell::Null }
    }

    pub fn add(
        &mut self,
        input: &Input,
        (record, context): (&Record<'_>, LineContext<'_>),
        latest: bool,
        bytes: &mut usize,
    ) {
        let position = (record.time(), context.origin.source, context.origin.file, record.number());
        self.offer(position, || Cell::read(input, record, context), latest, bytes);
    }

    pub fn merge(&mut self, other: Self, latest: bool, bytes: &mut usize) {
        let Self { time, source, file, record, value } = other;
        self.offer((time, &source, &file, record), || value, latest, bytes);
    }

    fn offer(
        &mut self,
        position: Position<'_>,
        read: impl FnOnce() -> Cell,
        latest: bool,
        bytes: &mut usize,
    ) {
        let wanted = if latest { Ordering::Greater } else { Ordering::Less };
        let ordering = match self.value {
            Cell::Null => wanted,
            _ => position.cmp(&(self.time, &self.source, &self.file, self.record)),
        };
        if ordering == wanted.reverse() {
            return;
        }
        let value = read();
        // Two versions of a file can have lines that tie, and then only what is shown can order them.
        let by_value = || value.to_json().to_string().cmp(&self.value.to_json().to_string());
        if value == Cell::Null || ordering.then_with(by_value) != wanted {
            return;
        }
        let before = self.memory_bytes();
        (self.time, self.record, self.value) = (position.0, position.3, value);
        position.1.clone_into(&mut self.source);
        position.2.clone_into(&mut self.file);
        *bytes = *bytes + self.memory_bytes() - before;
    }

    fn memory_bytes(&self) -> usize {
        allocation(self.source.len()) + allocation(self.file.len()) + self.value.memory_bytes()
    }
}
