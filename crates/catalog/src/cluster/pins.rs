//! The snapshots that this node is using.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use spoor_model::Seq;

#[derive(Clone, Debug, Default)]
pub struct Pins(Arc<Mutex<BTreeMap<Seq, usize>>>);

/// Keeps the collector from the objects of a snapshot until it is dropped.
#[derive(Debug)]
#[must_use = "a pin holds only until it is dropped"]
pub struct Pin {
    pins: Pins,
    seq: Seq,
}

impl Pins {
    pub fn add(&self, seq: Seq) -> Pin {
        *self.0.lock().entry(seq).or_default() += 1;
        Pin { pins: self.clone(), seq }
    }

    pub fn oldest(&self) -> Option<Seq> {
        self.0.lock().keys().next().copied()
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut counts = self.pins.0.lock();
        match counts.get_mut(&self.seq) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(counts.remove(&self.seq)),
        }
    }
}
