//! Keeps the objects of any index or backup from being read as logs. They hold the audit log, which only admins may see.
//!
//! It takes two things: a key exactly as Spoor makes them, and a *marker* in the same area. So a marker that someone
//! plants hides no log, and audit records that are shipped to a source on purpose are read.

use std::collections::{BTreeSet, HashSet};
use std::path::PathBuf;
use std::sync::LazyLock;

use parking_lot::Mutex;
use regex::Regex;
use spoor_catalog::{BACKUP_MANIFEST, Catalog, LASTING_FOLDERS};
use spoor_store::{ReadError, Reader, Store, object_path};

use super::page::{INDEX_HEAD, INDEX_HEAD_BYTES_MAX, ListedFile, Page};

static OWN_KEY: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x) (?:^|/) (
        audit / [0-9]{4} (?:/[0-9]{2}){3} / [0-9]{4}-[0-9a-f]{16}\.jsonl
        | (?:segments|alerts|blobs) / [0-9a-f]{2} / [0-9a-f]{16}-[0-9]+
        | catalog / (?: head | probe | restoring | objects/[0-9a-f]{16}-[0-9]+\.[0-9]+ )
        | cluster / (?: authority\.(?:json|pem) | probe | clock )
        | (?:LASTING) / [0-9a-f]{16}-[0-9]+
        | (?:other|holds) / [0-9a-f]{16}
        | revoked / [0-9a-f]{64}
        | spoor-backup\.json
    ) $";
    Regex::new(&pattern.replace("LASTING", &LASTING_FOLDERS.join("|"))).expect("the pattern is valid")
});

/// Each with words that it holds. Whatever makes an area writes one of these first, and the head comes last here because
/// a restore deletes its marker once there is one.
const MARKERS: [(&str, Option<&str>); 5] = [
    (BACKUP_MANIFEST, Some("\"alerts_pruned_through\"")),
    ("cluster/authority.json", Some("\"sealed_key\"")),
    ("cluster/probe", Some("conditional writes are tested")),
    ("catalog/restoring", Some("\"image\"")),
    (INDEX_HEAD, None),
];

/// The area that the key would be an object of, with its slash.
fn area_of(key: &str) -> Option<&str> {
    Some(&key[..OWN_KEY.captures(key)?.get(1)?.start()])
}

pub(super) struct OwnObjects {
    logs: Store,
    /// If the source is a directory.
    root: Option<PathBuf>,
    /// Remembered, so that one which is being deleted does not turn into logs.
    areas: Mutex<HashSet<String>>,
}

impl OwnObjects {
    pub fn new(logs: Store, root: Option<PathBuf>) -> Self {
        Self { logs, root, areas: Mutex::default() }
    }

    pub async fn leave_out(&self, page: &mut Page) -> Result<(), ReadError> {
        let area_of = |file: &ListedFile| self.area(&file.key, page.targets.get(&file.key));
        let mut marked = HashSet::new();
        for area in BTreeSet::from_iter(page.files.iter().filter_map(area_of)) {
            marked.extend(self.is_marked(&area).await?.then_some(area));
        }
        if !marked.is_empty() {
            let own = page.files.extract_if(.., |file| area_of(file).is_some_and(|it| marked.contains(&it)));
            page.skipped.extend(own.map(|file| file.key));
        }
        Ok(())
    }

    pub async fn contain(&self, key: &str) -> Result<bool, ReadError> {
        let target = self
            .root
            .as_ref()
            .and_then(|root| root.join(key).canonicalize().ok().filter(|it| *it != root.join(key)));
        match self.area(key, target.as_ref()) {
            Some(area) => self.is_marked(&area).await,
            None => Ok(false),
        }
    }

    /// For a local file it is a real path. `target` is the file's own, if a link leads there.
    fn area(&self, key: &str, target: Option<&PathBuf>) -> Option<String> {
        let behind_link = target.and_then(|it| area_of(it.to_str()?)).map(str::to_owned);
        behind_link.or_else(|| match (area_of(key)?, &self.root) {
            (area, Some(root)) => Some(format!("{}/{area}", root.display())),
            (area, None) => Some(area.to_owned()),
        })
    }

    async fn is_marked(&self, area: &str) -> Result<bool, ReadError> {
        if self.areas.lock().contains(area) {
            return Ok(true);
        }
        let (store, folder) = match self.root.as_ref().map(|_| spoor_store::open(area)) {
            None => (self.logs.clone(), area),
            Some(Ok(store)) => (store, ""),
            // It has gone since it was listed.
            Some(Err(_)) => return Ok(false),
        };
        let reader = Reader::from(store);
        for (name, words) in MARKERS {
            let path = object_path(&format!("{folder}{name}"));
            let is_marker = match (reader.range(&path, 0..INDEX_HEAD_BYTES_MAX, None).await, words) {
                (Ok(bytes), Some(words)) => String::from_utf8_lossy(&bytes).contains(words),
                (Ok(bytes), None) => Catalog::is_own_object(&bytes),
                (Err(error @ ReadError::Unavailable(_)), _) => return Err(error),
                (Err(_), _) => false,
            };
            if is_marker {
                self.areas.lock().insert(area.to_owned());
                return Ok(true);
            }
        }
        Ok(false)
    }
}
