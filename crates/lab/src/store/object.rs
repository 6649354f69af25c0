//! What a shard keeps in memory of each object.

use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Meta {
    pub size: u64,
    pub hash: u128,
    pub modified: SystemTime,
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
