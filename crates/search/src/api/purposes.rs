//! What a query's store requests were for.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A request that was tried again counts again under its purpose. Together they are the query's `store_requests`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, derive_more::AddAssign)]
#[serde(default)]
pub struct Purposes {
    pub routers: u64,
    /// Of segments that had blocks to offer.
    pub probes: u64,
    /// Of those that had none, though a router had named them.
    pub false_probes: u64,
    /// Of those that had none, and were in no router that was asked.
    pub loose_probes: u64,
    /// Rows, gzip windows and copies.
    pub block_table: u64,
    pub logs: u64,
    pub hedges: u64,
    /// Of attempts that lost or died, of checks on a remembered answer, and all while the format is 5.
    pub other: u64,
}

impl Purposes {
    pub fn total(&self) -> u64 {
        let Self { routers, probes, false_probes, loose_probes, block_table, logs, hedges, other } = self;
        routers + probes + false_probes + loose_probes + block_table + logs + hedges + other
    }

    /// For a field that clients get, and that takes no byte between nodes, where fields go by position.
    pub(crate) fn serialize_for_clients<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() { self.serialize(out) } else { out.serialize_unit() }
    }

    pub(crate) fn deserialize_for_clients<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            Self::deserialize(input)
        } else {
            <()>::deserialize(input).map(|()| Self::default())
        }
    }
}
