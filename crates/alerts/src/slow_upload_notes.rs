//! The registers of the objects that notifications have shown to be new, though their dates are old. A notification is
//! not sent again once it is acknowledged, so this must be durable first.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, RegisterUpdate};
use spoor_model::{SourceId, Tag};

use crate::batch::{RuleKey, SectionPosition};
use crate::error::{AlertsError, Result};
use crate::stored::{Backend, encode};

pub(crate) const REGISTERS: &str = "slow-uploads/";
/// Every node holds every register.
const MOST_OPEN: usize = 20_000;

#[derive(Serialize, Deserialize)]
pub(crate) struct SlowUpload {
    pub source: SourceId,
    pub key: String,
    pub etag: Tag,
    /// None until its plain alerts have been copied.
    pub counting: Option<Counting>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Counting {
    /// The sections that have its counted matches, then those with findings that rest on them, in the order of counting.
    pub sections: Vec<SectionPosition>,
    pub rules: BTreeSet<RuleKey>,
    pub copied_through: AlertPosition,
}

pub(crate) async fn note(backend: &Backend, source: SourceId, objects: Vec<(String, Tag)>) -> Result<()> {
    let values = BTreeMap::from_iter(objects.into_iter().map(|(key, etag)| {
        let value = encode(&SlowUpload { source, key, etag, counting: None });
        (format!("{REGISTERS}{:032x}", xxhash_rust::xxh3::xxh3_128(&value)), value)
    }));
    loop {
        let snapshot = backend.catalog.confirmed().await?;
        let new = values.iter().filter(|(name, _)| snapshot.register(name).is_none());
        let new = Vec::from_iter(new.map(|(name, value)| RegisterUpdate::set(name, None, value.clone())));
        if !new.is_empty() && snapshot.registers(REGISTERS).count() >= MOST_OPEN {
            let cause =
                format!("{MOST_OPEN} new objects with old dates have failed, or wait to be read or counted");
            return Err(AlertsError::Unavailable(cause));
        }
        if new.is_empty() || backend.transact(new, Vec::new()).await?.is_some() {
            return Ok(());
        }
    }
}
