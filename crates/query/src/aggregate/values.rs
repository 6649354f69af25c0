//! The different values of a field, for `values(f)`.

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use spoor_model::Timestamp;

use super::cell::{Cell, Scalar};
use super::memory::{SLACK, allocation};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ValueSet {
    /// Each with whether it was never quoted: `5` and `"5"` are one value, as they are one group.
    texts: HashMap<Box<[u8]>, bool>,
    times: HashSet<Timestamp>,
}

/// A value's entry, and the cell and the JSON that it becomes, since one row holds all the values at once.
const VALUE_BYTES: usize = SLACK * size_of::<(Box<[u8]>, bool)>() + size_of::<(Cell, serde_json::Value)>();

impl ValueSet {
    /// Adds what it allocates to `bytes`.
    pub fn add(&mut self, value: Scalar<'_>, bytes: &mut usize) {
        match value {
            Scalar::Time(time) => *bytes += if self.times.insert(time) { VALUE_BYTES } else { 0 },
            Scalar::Text { bytes: text, bare } => match self.texts.get_mut(text) {
                Some(never_quoted) => *never_quoted &= bare,
                None => {
                    *bytes += VALUE_BYTES + 2 * allocation(text.len());
                    self.texts.insert(text.into(), bare);
                }
            },
        }
    }

    pub fn merge(&mut self, other: &Self, bytes: &mut usize) {
        other.values().for_each(|value| self.add(value, bytes));
    }

    /// A rising list, or null if there are none.
    pub fn to_cell(&self) -> Cell {
        let mut values = Vec::from_iter(self.values());
        values.sort_unstable_by(|a, b| a.compare(*b));
        if values.is_empty() {
            Cell::Null
        } else {
            Cell::List(values.into_iter().map(Scalar::to_cell).collect())
        }
    }

    fn values(&self) -> impl Iterator<Item = Scalar<'_>> {
        let texts = self.texts.iter().map(|(bytes, &bare)| Scalar::Text { bytes, bare });
        texts.chain(self.times.iter().copied().map(Scalar::Time))
    }
}
