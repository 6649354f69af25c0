//! Where new files land, and as which sources.

use std::collections::HashMap;

use spoor_loggen::Source;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

/// Each is a folder, a rule, and the word that the rule looks for.
pub const CANARY: &str = "canary";

pub const STORM: &str = "storm";

/// When each file's upload was acknowledged, by source and key.
pub type Landed = HashMap<(String, String), Instant>;

pub fn source_name(folder: &str) -> String {
    format!("live-{folder}")
}

/// One for each kind of log in each account, and the canaries'.
pub fn folders(accounts: u32) -> impl Iterator<Item = String> {
    let of_account = |account| Source::ALL.map(|kind| folder(kind, account));
    (0..accounts).flat_map(of_account).chain([CANARY.to_owned()])
}

/// Accounts are unevenly busy: the first hundredth of them get a tenth of the files.
pub fn folder_for(kind: Source, key: &str, accounts: u32) -> String {
    let draw = (xxh3_64(key.as_bytes()) >> 32) as f64 / 2f64.powi(32);
    folder(kind, (draw * draw * f64::from(accounts)) as u32)
}

fn folder(kind: Source, account: u32) -> String {
    if account == 0 { kind.name().to_owned() } else { format!("{}-{account}", kind.name()) }
}
