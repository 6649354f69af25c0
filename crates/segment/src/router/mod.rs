//! A router says which of some hundreds of segments may hold a key, in one small request.
//!
//! It is derived from its members, which never change, and says nothing of any other segment. So one that is
//! out of date, missing or damaged costs requests and never a line.
//!
//! `position` spreads the exact keys of all tables over one line, and `page` codes a stretch of it.

mod ask;
mod build;
mod filter;
mod page;
mod position;
mod route;

pub use ask::{Excerpt, Named};
pub use build::RouterPlan;
pub use filter::{FilterSize, KeyFilter, SoughtKeys};
use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, SegmentId};

use crate::Generation;

const VERSION: u8 = 1;
const MEMBER_BITS: u32 = 10;

/// What the catalog knows of a router.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Router {
    pub generation: Generation,
    pub members: Vec<SegmentId>,
    /// The size of the members' logs when it was built.
    pub log_bytes: u64,
    /// How many each object has.
    pages: Vec<u32>,
    /// Blobs, which share the line of positions equally. The register names them apart from its value.
    #[serde(skip)]
    objects: Vec<ObjectId>,
}

/// What one task of a [`RouterPlan`] wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouterPart {
    object: ObjectId,
    pages: u32,
}

impl Router {
    pub const MEMBERS_MAX: usize = 1 << MEMBER_BITS;
    /// Each router is a register whose name starts with this.
    pub const REGISTERS: &str = "router/";

    pub fn id(&self) -> ObjectId {
        self.objects[0]
    }

    pub fn register_name(id: ObjectId) -> String {
        format!("{}{id}", Self::REGISTERS)
    }

    pub fn bytes(&self) -> u64 {
        self.pages.iter().map(|&pages| u64::from(pages) * page::PAGE_BYTES as u64).sum()
    }

    /// The register's value and blobs.
    pub fn encode(&self) -> (Vec<u8>, Vec<ObjectId>) {
        (postcard::to_extend(self, vec![VERSION]).expect("a vector takes anything"), self.objects.clone())
    }

    /// None if it is not of this version, which leaves its members to be routed afresh.
    pub fn decode(value: &[u8], blobs: &[ObjectId]) -> Option<Self> {
        let router: Self = postcard::from_bytes(value.strip_prefix(&[VERSION])?).ok()?;
        let is_whole = router.pages.len() == blobs.len() && !blobs.is_empty();
        is_whole.then(|| Self { objects: blobs.to_vec(), ..router })
    }
}
