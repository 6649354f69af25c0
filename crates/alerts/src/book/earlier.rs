//! The texts that rules had before they were edited or removed, which their alerts link to.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_model::ObjectId;
use spoor_rules::EXCEPTION_PREFIX;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::Result;
use crate::stored::{Backend, compute, pack};

/// Every node holds so much with the rules. It is room for about 2,000 of Sigma's.
const MOST_BYTES: usize = 4 << 20;

/// Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct EarlierTexts {
    texts: Vec<Arc<Text>>,
    bytes: usize,
    volumes: Vec<Arc<Volume>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Text {
    id: String,
    version: u32,
    text: String,
}

/// An object with older texts.
#[derive(Serialize, Deserialize)]
struct Volume {
    object: ObjectId,
    bytes: u64,
    hashes: BTreeSet<u32>,
}

fn key_of(volume: ObjectId) -> String {
    format!("rule-texts/{volume}")
}

fn hash(id: &str, version: u32) -> u32 {
    xxh3_64_with_seed(id.as_bytes(), version.into()) as u32
}

impl Text {
    /// It may have to be erased, and a volume never changes.
    fn is_of_exception(&self) -> bool {
        self.id.starts_with(EXCEPTION_PREFIX)
    }
}

impl EarlierTexts {
    /// Gives the ID and the text of each exception.
    pub fn revise(&mut self, revise: impl Fn(&str, &mut String)) {
        for Text { id, text, .. } in
            self.texts.iter_mut().filter(|it| it.is_of_exception()).map(Arc::make_mut)
        {
            revise(id, text);
        }
    }

    pub fn keep(&mut self, id: &str, version: u32, text: String) {
        const OVERHEAD: usize = 100;
        self.bytes += OVERHEAD + id.len() + text.len();
        self.texts.push(Text { id: id.to_owned(), version, text }.into());
    }

    /// Call it before they are saved.
    pub async fn make_room(&mut self, backend: &Backend) -> Result<()> {
        if self.bytes > MOST_BYTES {
            let texts = Vec::from_iter(self.texts.extract_if(.., |it| !it.is_of_exception()));
            let object = backend.new_object();
            let hashes = texts.iter().map(|it| hash(&it.id, it.version)).collect();
            let packed = compute(move || pack(&texts)).await?;
            self.volumes.push(Volume { object, bytes: packed.len() as u64, hashes }.into());
            self.bytes = 0;
            backend.write_for_good(&key_of(object), packed).await?;
        }
        Ok(())
    }

    pub async fn get(&self, backend: &Backend, id: &str, version: u32) -> Result<Option<String>> {
        let find = |texts: &[Arc<Text>]| {
            texts.iter().rfind(|it| it.id == id && it.version == version).map(|it| it.text.clone())
        };
        let mut found = find(&self.texts);
        for volume in self.volumes.iter().rev() {
            if found.is_none() && volume.hashes.contains(&hash(id, version)) {
                found = find(&backend.read_frame::<Vec<_>>(&key_of(volume.object), 0..volume.bytes).await?);
            }
        }
        Ok(found)
    }
}
