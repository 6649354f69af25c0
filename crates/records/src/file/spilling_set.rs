//! A set of hashes that keeps all but the latest in a temporary file, so that no input's size decides its memory.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

type Hash = [u8; 16];

/// A lookup reads one page of a run.
const PAGE_HASHES: usize = 128;

pub(crate) struct SpillingSet {
    latest: HashSet<Hash>,
    run_hashes: usize,
    file: Option<File>,
    runs: Vec<Run>,
    /// Hashes are mostly asked for in the order that they came in, so the next is sought here first.
    last_found_in: usize,
}

/// Sorted hashes in the file.
struct Run {
    start: u64,
    hashes: usize,
    first_of_pages: Vec<Hash>,
}

impl SpillingSet {
    /// It holds at most this many in memory, unless the disk fails.
    pub fn holding(run_hashes: usize) -> Self {
        Self { latest: HashSet::new(), run_hashes, file: None, runs: Vec::new(), last_found_in: 0 }
    }

    pub fn insert(&mut self, hash: u128) {
        if self.latest.insert(hash.to_be_bytes())
            && self.latest.len().is_multiple_of(self.run_hashes)
            && self.spill().is_ok()
        {
            self.latest.clear();
        }
    }

    fn spill(&mut self) -> io::Result<()> {
        let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
        let mut hashes = Vec::from_iter(self.latest.iter().copied());
        hashes.sort_unstable_by_key(|hash| u128::from_be_bytes(*hash));
        let start = self.runs.last().map_or(0, |run| run.offset_of(run.hashes));
        self.file.insert(file).write_all_at(hashes.as_flattened(), start)?;
        let first_of_pages = hashes.iter().step_by(PAGE_HASHES).copied().collect();
        self.runs.push(Run { start, hashes: hashes.len(), first_of_pages });
        Ok(())
    }

    /// False too for one that cannot be read back.
    pub fn contains(&mut self, hash: u128) -> bool {
        let hash = hash.to_be_bytes();
        if self.latest.contains(&hash) {
            return true;
        }
        let Some(file) = &self.file else { return false };
        let mut order = (self.last_found_in..self.runs.len()).chain(0..self.last_found_in);
        let found = order.find(|&at| self.runs[at].contains(file, &hash));
        found.inspect(|&at| self.last_found_in = at).is_some()
    }
}

impl Run {
    fn offset_of(&self, index: usize) -> u64 {
        self.start + (index * size_of::<Hash>()) as u64
    }

    fn contains(&self, file: &File, hash: &Hash) -> bool {
        let first =
            self.first_of_pages.partition_point(|first| first <= hash).saturating_sub(1) * PAGE_HASHES;
        let page = &mut [Hash::default(); PAGE_HASHES][..PAGE_HASHES.min(self.hashes - first)];
        file.read_exact_at(page.as_flattened_mut(), self.offset_of(first)).is_ok()
            && page.binary_search(hash).is_ok()
    }
}

#[test]
fn it_has_exactly_what_was_inserted_and_little_of_it_in_memory() {
    let hash = |number: u32| xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes());
    let mut set = SpillingSet::holding(300);
    (0..5_000).filter(|it| it % 3 > 0).for_each(|it| set.insert(hash(it)));
    assert!(set.latest.len() < 300);
    assert!((0..5_000).map(|it| it * 7 % 5_000).all(|it| set.contains(hash(it)) == (it % 3 > 0)));
}
