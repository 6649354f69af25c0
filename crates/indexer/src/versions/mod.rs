//! The versions of objects: which a bucket keeps, which the ledger has judged, and so which are owed.
//!
//! Discovery offers a key that has versions owed as an ordinary pending file, and each job for that key reads the oldest.
//! Both ask [`owed`], so they cannot disagree.

pub(crate) mod fingerprint;
pub(crate) mod judged;
pub(crate) mod kept;
pub(crate) mod owed;
pub(crate) mod states;
