//! An entry of a stored list, and what tells it from the others.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use spoor_model::{Seq, Timestamp};
use spoor_query::{FeedEntry, Target};

/// The same for every spelling of an indicator. Cryptographic, so that no row of a feed can be made to hide another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryId([u8; 12]);

impl EntryId {
    pub const LAST: Self = Self([u8::MAX; _]);

    pub fn of(entry: &FeedEntry) -> Self {
        match (entry.is_indicator, entry.is_key) {
            (true, _) => Self::of_indicator(&entry.target),
            // Several rows may have one key.
            (false, true) => {
                Self::hash(postcard::to_stdvec(&(false, &entry.target, &entry.text, &entry.row)))
            }
            (false, false) => Self::hash(postcard::to_stdvec(&(2u8, &entry.target, &entry.text, &entry.row))),
        }
    }

    pub(crate) fn of_indicator(target: &Target) -> Self {
        Self::hash(postcard::to_stdvec(&(true, target)))
    }

    fn hash(encoded: postcard::Result<Vec<u8>>) -> Self {
        let digest = Sha256::digest(encoded.expect("plain data always encodes"));
        Self(std::array::from_fn(|at| digest[at]))
    }
}

impl fmt::Display for EntryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// A time that is kept for each of millions of entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Second(u32);

impl Second {
    pub fn of(time: Timestamp) -> Self {
        Self(time.seconds().clamp(0, u32::MAX.into()) as u32)
    }

    pub fn start(self) -> Timestamp {
        Timestamp::from_seconds(self.0.into())
    }

    pub fn end(self) -> Timestamp {
        Timestamp::from_seconds(i64::from(self.0) + 1)
    }
}

/// When an entry came.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Added {
    /// Exactly the [versions](crate::version_in) of the lists from this one on have the entry. It is zero in the part
    /// that brings it, which is written before its commit is known.
    pub revision: Seq,
    pub at: Second,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub listed: FeedEntry,
    pub added: Added,
    /// When it was last written. A list that is replaced renews all its entries without that.
    pub(crate) written: Second,
}

/// An entry's place in the order in which a list is hunted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rank {
    pub revision: Seq,
    pub id: EntryId,
}

impl Entry {
    pub fn rank(&self) -> Rank {
        Rank { revision: self.added.revision, id: EntryId::of(&self.listed) }
    }

    pub(crate) fn valid_until(&self) -> Option<Second> {
        self.listed.valid_until.map(Second::of)
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.listed.text.len() + self.listed.row.len() + self.listed.target.memory_bytes()
    }
}
