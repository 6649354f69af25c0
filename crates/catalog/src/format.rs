//! The cluster's *format*: one number for all that nodes store for each other and say to each other.
//!
//! The head holds the format in force. The leader raises it once every node knows a later one, so releases can be mixed
//! until then, and a program refuses an index whose format it does not know.
//!
//! A release that changes a stored or sent shape, or how files are read, raises the number here. It goes on writing the
//! old shape while [`crate::Catalog::format`] is lower, and gives a changed call a new service name. The test `shapes` in
//! `spoor-model` notices such a change.

use std::hint::black_box;

use serde::{Deserialize, Serialize};
use spoor_model::Reading;

/// That of 0.4.0, and the earliest that can be in force. An index of an earlier one is raised when a node opens it.
pub const FIFTH: u16 = 5;
/// That of 0.5.0. What the nodes of format 5 cannot read waits for it.
pub const SIXTH: u16 = 6;
/// That of 0.6.0. What the nodes of format 6 cannot read waits for it.
pub const SEVENTH: u16 = 7;

/// It is text so that `grep` can tell a program's format, and a test can make the next release out of this one.
static LATEST: [u8; 25] = *b"spoor cluster format 0007";

/// The latest format that this program knows.
pub fn latest_format() -> u16 {
    let digits = black_box(&LATEST).iter().filter(|byte| byte.is_ascii_digit());
    digits.fold(0, |number, digit| number * 10 + u16::from(digit - b'0'))
}

/// The [`Reading::version`] that files are read by while this format is in force.
pub(crate) fn reading_in(format: u16) -> u16 {
    match format {
        ..=FIFTH => Reading::OF_FORMAT_5,
        SIXTH => Reading::OF_FORMAT_6,
        SEVENTH.. => Reading::VERSION,
    }
}

/// What a node runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub version: String,
    pub latest_format: u16,
}

impl Release {
    pub(crate) fn knowing(latest_format: u16) -> Self {
        Self { version: env!("CARGO_PKG_VERSION").into(), latest_format }
    }
}
