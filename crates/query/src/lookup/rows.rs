//! A table's rows, packed so that millions fit in memory.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::key::{Key, network_in};
use crate::text::{Address, Network};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Rows {
    /// Each [`Row`] as it is encoded.
    bytes: Vec<u8>,
    /// In the order of the rows.
    starts: Vec<u32>,
    /// The lengths of the keys' networks.
    prefixes: BTreeSet<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Row<'a> {
    pub(super) key: &'a [u8],
    /// Those that are not empty, each encoded with its column.
    cells: &'a [u8],
}

impl<'a> Row<'a> {
    pub fn cell(self, column: usize) -> Option<&'a str> {
        self.cells().find(|(at, _)| *at == column).map(|(_, text)| text)
    }

    pub(super) fn cells(self) -> impl Iterator<Item = (usize, &'a str)> {
        each_in(self.cells)
    }
}

/// The values that were encoded one after the other.
pub(super) fn each_in<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, bytes) = (!bytes.is_empty()).then(|| first_in(bytes))?;
        Some(value)
    })
}

fn first_in<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> (T, &'a [u8]) {
    postcard::take_from_bytes(bytes).expect("rows are only read as they were written")
}

pub(super) fn append<W: Extend<u8>>(bytes: W, value: impl Serialize) -> W {
    postcard::to_extend(&value, bytes).expect("plain data always encodes")
}

impl Rows {
    pub const fn new() -> Self {
        Self { bytes: Vec::new(), starts: Vec::new(), prefixes: BTreeSet::new() }
    }

    /// With only the cells of these columns. Each row stays, since it hides wider networks even with no cell.
    pub fn narrowed<'a>(rows: impl Iterator<Item = Row<'a>>, columns: &[usize]) -> Self {
        let mut narrowed = Self::new();
        for row in rows {
            narrowed.push(row.key, row.cells().filter(|(column, _)| columns.contains(column)));
        }
        narrowed.bytes.shrink_to_fit();
        narrowed.starts.shrink_to_fit();
        narrowed
    }

    pub fn push<'a>(&mut self, key: &[u8], cells: impl Iterator<Item = (usize, &'a str)>) {
        let cells = &cells.fold(SmallVec::<[u8; 128]>::new(), append);
        self.prefixes.extend(network_in(key).map(Network::prefix));
        self.starts.push(self.bytes.len().try_into().expect("every table has a limit far below 4 GiB"));
        self.bytes = append(std::mem::take(&mut self.bytes), Row { key, cells });
    }

    /// Without repeats.
    pub fn sorted(mut self) -> Self {
        let mut starts = std::mem::take(&mut self.starts);
        let by_cells = |a, b| self.at(a).cells.cmp(self.at(b).cells);
        starts.sort_unstable_by(|&a, &b| self.key_at(a).cmp(self.key_at(b)).then_with(|| by_cells(a, b)));
        starts.dedup_by_key(|start| self.at(*start));
        Self { starts, ..self }
    }

    fn at(&self, start: u32) -> Row<'_> {
        first_in(&self.bytes[start as usize..]).0
    }

    /// Searching and sorting do little else, so a length of one byte is not left to the decoder.
    fn key_at(&self, start: u32) -> &[u8] {
        match &self.bytes[start as usize..] {
            [length @ ..0x80, rest @ ..] => &rest[..usize::from(*length)],
            _ => self.at(start).key,
        }
    }

    fn each<'a>(&'a self, starts: &'a [u32]) -> impl ExactSizeIterator<Item = Row<'a>> + Clone + use<'a> {
        starts.iter().map(|&start| self.at(start))
    }

    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        self.each(&self.starts)
    }

    /// Each key with its rows.
    pub fn by_key(&self) -> impl Iterator<Item = (&[u8], impl Iterator<Item = Row<'_>> + Clone)> {
        let groups = self.starts.chunk_by(|&a, &b| self.key_at(a) == self.key_at(b));
        groups.map(|starts| (self.key_at(starts[0]), self.each(starts)))
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.starts[..])
    }

    /// For an address, those of the narrowest network that holds it.
    pub fn of<'a>(&'a self, key: &Key, spelling: &[u8]) -> impl ExactSizeIterator<Item = Row<'a>> + use<'a> {
        let through = match key {
            Key::Network(address) => self.through_narrowest(address.first(), spelling),
            Key::Folded(_) => Some(self.through(key)).filter(|it| self.last_key(it) == Some(&key.bytes())),
        };
        let through = through.unwrap_or_default();
        let last = self.last_key(through);
        let count = through.iter().rev().take_while(|&&start| Some(self.key_at(start)) == last).count();
        self.each(&through[through.len() - count..])
    }

    /// Of the networks that hold an address, the narrowest sorts last. One that sorts before another network which
    /// does not hold the address must span both.
    fn through_narrowest(&self, address: Address, spelling: &[u8]) -> Option<&[u32]> {
        let mut longest = Address::BITS as u8;
        loop {
            let prefix = *self.prefixes.range(..=longest).next_back()?;
            let through = self.through(&Key::Network(Network::new(address, prefix)));
            let last = network_in(self.last_key(through)?)?;
            if last.contains(address) {
                return last.holds(address, spelling).then_some(through);
            }
            longest = (last.first() ^ address).leading_zeros() as u8;
        }
    }

    /// The rows up to the last that has this key, or would.
    fn through(&self, key: &Key) -> &[u32] {
        let key = &key.bytes()[..];
        &self.starts[..self.starts.partition_point(|&start| self.key_at(start) <= key)]
    }

    fn last_key(&self, starts: &[u32]) -> Option<&[u8]> {
        starts.last().map(|&start| self.key_at(start))
    }
}
