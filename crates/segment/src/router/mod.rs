//! A router says which of up to some thousands of segments may hold a key, in one small request.
//!
//! It is derived from its members, which never change, and says nothing of any other segment. So one that is
//! out of date, missing or damaged costs requests and never a line.
//!
//! `position` spreads the exact keys of all tables over one line. `page` and `build` make the *narrow* routers of format 5,
//! and `wide` those of format 6.

mod ask;
mod build;
mod filter;
mod keys;
mod named;
mod page;
mod position;
mod route;
mod wide;

use std::collections::BTreeSet;

pub use ask::Excerpt;
pub use build::RouterPlan;
pub use filter::{FilterSize, KeyFilter, SoughtKeys};
pub use named::{Named, NamedPlans};
use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, SegmentId};

pub use wide::{WidePart, WidePlan, WideTask};

use crate::Generation;
use wide::Band;

const VERSION: u8 = 1;
const WIDE_VERSION: u8 = 2;
/// Of a narrow router.
const MEMBER_BITS: u32 = 10;
/// With more objects to mend, the loss is probably of all.
const DAMAGED_PARTS_MAX: usize = 16;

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
    /// It follows the rest in the register's value.
    #[serde(skip)]
    wide: Option<Wide>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Wide {
    /// The members are in their order.
    bands: Vec<Band>,
    /// Of all objects, with their heaps.
    bytes: u64,
    /// The objects that have been found damaged or missing, by number. Their keys stand for every member.
    damaged: BTreeSet<u32>,
    /// The router's, once an object has been replaced.
    id: Option<ObjectId>,
}

/// What one task of a [`RouterPlan`] wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouterPart {
    object: ObjectId,
    pages: u32,
}

impl Router {
    pub const MEMBERS_MAX: usize = 1 << MEMBER_BITS;
    pub const WIDE_MEMBERS_MAX: usize = 1 << wide::MEMBER_BITS;
    /// Each router is a register whose name starts with this.
    pub const REGISTERS: &str = "router/";

    pub fn id(&self) -> ObjectId {
        self.wide.as_ref().and_then(|wide| wide.id).unwrap_or(self.objects[0])
    }

    pub fn objects(&self) -> &[ObjectId] {
        &self.objects
    }

    /// The number of an object that is to be [built again](WidePlan::to_mend).
    pub fn damaged_part(&self) -> Option<u32> {
        self.wide.as_ref()?.damaged.first().copied()
    }

    /// Passes over objects that are not its own. None if it is better dropped than mended.
    pub fn with_damage(&self, objects: &[ObjectId]) -> Option<Self> {
        let mut marked = self.clone();
        let damaged = &mut marked.wide.as_mut()?.damaged;
        damaged.extend((0..).zip(&self.objects).filter(|(_, it)| objects.contains(it)).map(|(at, _)| at));
        (damaged.len() <= DAMAGED_PARTS_MAX).then_some(marked)
    }

    pub fn register_name(id: ObjectId) -> String {
        format!("{}{id}", Self::REGISTERS)
    }

    pub fn is_wide(&self) -> bool {
        self.wide.is_some()
    }

    pub fn bytes(&self) -> u64 {
        let of_pages = || self.pages.iter().map(|&pages| u64::from(pages) * page::PAGE_BYTES as u64).sum();
        self.wide.as_ref().map_or_else(of_pages, |wide| wide.bytes)
    }

    fn part(&self, at: u32) -> RouterPart {
        RouterPart { object: self.objects[at as usize], pages: self.pages[at as usize] }
    }

    /// The register's value and blobs.
    pub fn encode(&self) -> (Vec<u8>, Vec<ObjectId>) {
        let value = match &self.wide {
            None => postcard::to_extend(self, vec![VERSION]),
            Some(wide) => postcard::to_extend(&(self, wide), vec![WIDE_VERSION]),
        };
        (value.expect("a vector takes anything"), self.objects.clone())
    }

    /// None if it is of no known version, which leaves its members to be routed afresh.
    pub fn decode(value: &[u8], blobs: &[ObjectId]) -> Option<Self> {
        let (router, wide): (Self, Option<Wide>) = match value.split_first()? {
            (&VERSION, rest) => (postcard::from_bytes(rest).ok()?, None),
            (&WIDE_VERSION, rest) => {
                postcard::from_bytes(rest).map(|(router, wide)| (router, Some(wide))).ok()?
            }
            _ => return None,
        };
        let is_whole = router.pages.len() == blobs.len()
            && !blobs.is_empty()
            && wide
                .iter()
                .all(|it| Band::hold(&it.bands, router.members.len()) && !router.pages.contains(&0));
        is_whole.then(|| Self { objects: blobs.to_vec(), wide, ..router })
    }
}
