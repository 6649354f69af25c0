//! What a shard keeps in memory of each object.

use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Meta {
    pub size: u64,
    pub hash: u128,
    pub modified: SystemTime,
    /// Kept only in memory.
    #[serde(skip)]
    pub class: Option<ColdClass>,
}

#[derive(Clone, Copy)]
pub struct ColdClass(pub &'static str);

impl ColdClass {
    pub fn named(name: &str) -> Option<Self> {
        ["STANDARD_IA", "GLACIER_IR"].into_iter().find(|known| *known == name).map(Self)
    }
}

impl Meta {
    pub fn etag(&self) -> String {
        format!("{:032x}", self.hash)
    }
}

pub struct Object {
    pub meta: Meta,
    pub preloaded_from: Option<Box<Path>>,
}
