//! Names of the immutable objects in the index area.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Environment, Signature};

/// The position of a commit in the catalog's one order.
pub type Seq = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ObjectKind {
    Segment,
    Alerts,
    /// A large value that a catalog register points to, such as the rule set.
    Blob,
}

impl ObjectKind {
    pub const ALL: [Self; 3] = [Self::Segment, Self::Alerts, Self::Blob];

    pub fn folder(self) -> &'static str {
        match self {
            Self::Segment => "segments",
            Self::Alerts => "alerts",
            Self::Blob => "blobs",
        }
    }
}

/// Names one immutable object. No name is ever used for two different contents.
///
/// `born` is the catalog position that the writer knew when it began. The catalog refuses commits that
/// name objects born before its upload fence, so older objects that it does not know are safe to delete
/// whatever any clock says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    pub born: Seq,
    pub random: u64,
}

/// Between the bits that pick a folder and those that number a segment's objects.
const SIGNATURE_SHIFT: u32 = 40;

impl ObjectId {
    pub fn new(environment: &Environment, born: Seq) -> Self {
        Self { born, random: environment.random() }
    }

    pub fn signed(environment: &Environment, born: Seq) -> Self {
        let id = Self::new(environment, born);
        let change = environment.signature.map_or(0, |it| it.0 ^ id.signature().0);
        Self { born, random: id.random ^ u64::from(change) << SIGNATURE_SHIFT }
    }

    pub fn signature(self) -> Signature {
        Signature((self.random >> SIGNATURE_SHIFT) as u16)
    }

    /// The key below the index area. S3 limits requests per prefix, so the random part picks the folder.
    /// Its last byte counts too, since a segment's objects are numbered consecutively.
    pub fn key(self, kind: ObjectKind) -> String {
        let [first, .., last] = self.random.to_be_bytes();
        format!("{}/{:02x}/{self}", kind.folder(), first ^ last)
    }

    pub fn from_key(key: &str) -> Option<Self> {
        let (random, born) = key.rsplit('/').next()?.split_once('-')?;
        Some(Self { born: born.parse().ok()?, random: u64::from_str_radix(random, 16).ok()? })
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}", self.random, self.born)
    }
}

#[test]
fn consecutive_objects_lie_under_different_prefixes() {
    let ids = (0..256).map(|number| ObjectId { born: 7, random: 0xab00_0000_0000_0000 + number });
    let mut folders = std::collections::BTreeSet::new();
    for id in ids {
        let key = id.key(ObjectKind::Segment);
        assert_eq!(ObjectId::from_key(&key), Some(id));
        assert!(folders.insert(key.rsplit_once('/').unwrap().0.to_owned()));
    }
}
