//! Where new files land, and as which sources.

use std::collections::HashMap;

use spoor_loggen::Source;
use tokio::time::Instant;

/// Each is a folder, a rule, and the word that the rule looks for.
pub const CANARY: &str = "canary";

pub const STORM: &str = "storm";

/// When each file's upload was acknowledged, by source and key.
pub type Landed = HashMap<(String, String), Instant>;

pub fn source_name(folder: &str) -> String {
    format!("live-{folder}")
}

pub fn folders() -> impl Iterator<Item = &'static str> {
    Source::ALL.into_iter().map(Source::name).chain([CANARY])
}
