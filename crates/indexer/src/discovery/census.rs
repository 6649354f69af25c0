//! A record in the ledger of what the first listing of each key found, for a source too large for its
//! [baseline](super::baseline) to name its files. One that it lacks has landed since, whatever its date and whichever
//! discoverer finds it.
//!
//! A page is recorded before anything is done with its files. journal/census.md has the other designs.

use spoor_catalog::{CensusPart, Command, Ledger};
use spoor_model::{Source, SourceId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::page::{ListedFile, Page};
use super::stalls::Stalls;

/// Nodes may have mirrors of a directory, whose inodes differ. It is stored, so it must not change.
fn hash_of(file: &ListedFile) -> u64 {
    match file.version.etag.inode() {
        _ if file.obstacle.is_some() => hash_of_name(&file.key),
        Some(_) => xxh3_64_with_seed(file.key.as_bytes(), !file.version.size),
        None => file.fingerprint(),
    }
}

/// Stands for any file under that name or in that folder, which was passed over and may come to light later.
fn hash_of_name(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

/// The parts that have been read so far.
pub(super) struct Census<'a> {
    ledger: &'a Ledger,
    source: SourceId,
    stalls: &'a Stalls,
    parts: Vec<CensusPart>,
}

impl<'a> Census<'a> {
    pub fn of(ledger: &'a Ledger, source: SourceId, stalls: &'a Stalls) -> Self {
        Self { ledger, source, stalls, parts: Vec::new() }
    }

    /// What was new to a source is new to one that is split from it.
    pub fn of_parent(ledger: &'a Ledger, source: &Source, stalls: &'a Stalls) -> Option<Self> {
        let parent = &ledger.snapshot().source_named(source.settings.split_from.as_ref()?)?.source;
        (parent.id < source.id && parent.url == source.url).then(|| Self::of(ledger, parent.id, stalls))
    }

    /// The part that covers the key, or else the next.
    async fn part_from(&mut self, key: &str) -> Result<Option<&CensusPart>, String> {
        if let Some(at) = self.parts.iter().position(|part| part.covers(key)) {
            return Ok(self.parts.get(at));
        }
        let part = self.stalls.watch(self.ledger.census_from(self.source, key)).await;
        let Some(part) = part.map_err(|error| error.to_string())? else { return Ok(None) };
        self.parts.retain(|it| it.through != part.through);
        self.parts.push(part);
        Ok(self.parts.last())
    }

    /// False also if its key has never been listed.
    pub async fn lacks(&mut self, file: &ListedFile) -> Result<bool, String> {
        let key = &file.key;
        let Some(part) = self.part_from(key).await?.filter(|it| it.covers(key)) else { return Ok(false) };
        let folders = key.match_indices('/').map(|(slash, _)| &key[..=slash]);
        let mut hashes = [hash_of(file)].into_iter().chain(folders.chain([&**key]).map(hash_of_name));
        Ok(hashes.all(|hash| part.hashes.binary_search(&hash).is_err()))
    }

    /// What records those of the page's keys that it is the first to list. `taker` tells discoverers apart.
    pub async fn extend(
        &mut self,
        page: &Page,
        (after, through): (&str, Option<&str>),
        taker: u64,
    ) -> Result<Option<Command>, String> {
        let (mut parts, mut next) = (Vec::new(), Some(after.to_owned()));
        let is_before_end = |key: &String| through.is_none_or(|through| **key < *through);
        while let Some(after) = next.filter(is_before_end) {
            let known = self.part_from(&format!("{after}\0")).await?;
            next = known.and_then(|it| it.through.clone());
            if known.is_none_or(|it| it.after > after) {
                let end = known.map(|it| it.after.clone()).filter(is_before_end);
                parts.push(part_of(page, after, end.or(through.map(str::to_owned))));
            }
        }
        self.parts.extend(parts.iter().cloned());
        let (source, as_of) = (self.source, self.ledger.snapshot().seq());
        Ok((!parts.is_empty()).then_some(Command::AddToCensus { source, taker, as_of, parts }))
    }
}

fn part_of(page: &Page, after: String, through: Option<String>) -> CensusPart {
    let part = CensusPart { after, through, hashes: Vec::new() };
    let files = page.files.iter().filter(|file| part.covers(&file.key)).map(hash_of);
    let skipped = page.skipped.iter().filter(|name| part.covers(name)).map(|name| hash_of_name(name));
    let mut hashes = Vec::from_iter(files.chain(skipped));
    hashes.sort_unstable();
    CensusPart { hashes, ..part }
}
