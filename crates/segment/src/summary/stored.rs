//! Summaries as frames, one for each key.
//!
//! ```text
//! body = 0 entry  |  1 CRC-32 of the heap        the heap holds the entry as a zstd frame
//! ```
//!
//! An entry is in postcard: the directory at key 0, and otherwise a list of buckets with their groups.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::field::Bucket;
use super::group::Directory;
use crate::SegmentError;
use crate::error::{Malformed, ensure};
use crate::key::{Key, Keys, Table};
use crate::table::{Frame, Share, TableWriter, Tables, checksum};

pub const DIRECTORY_KEY: Key = 0;
/// Larger entries would widen the window that every lookup reads.
const INLINE_BYTES_MAX: usize = 1 << 10;
const BAD: Malformed = Malformed("a summary does not decode");

/// One key's, by rising group.
pub type Buckets = Vec<(u32, Bucket)>;

pub struct SummaryWriter {
    pub table: TableWriter,
    compressor: zstd::bulk::Compressor<'static>,
}

impl SummaryWriter {
    pub fn new(table: Table, share: Share) -> Self {
        let compressor = zstd::bulk::Compressor::new(1).expect("the level exists");
        Self { table: TableWriter::new(table, share), compressor }
    }

    pub fn push(&mut self, key: Key, entry: &impl Serialize) {
        let inline = postcard::to_stdvec(&(0u8, entry)).expect("plain data always encodes");
        if inline.len() <= INLINE_BYTES_MAX {
            return self.table.push(key..=key, &inline, &[]);
        }
        let heap = self.compressor.compress(&inline[1..]).expect("the buffer is sized by zstd");
        self.table.push(key..=key, &[&[1][..], &checksum(0, key as u64, &heap)].concat(), &heap);
    }
}

fn read_entry<T: DeserializeOwned>(frame: &Frame, heap: &[u8]) -> Result<T, Malformed> {
    match &frame.body[..] {
        [0, entry @ ..] => postcard::from_bytes(entry).map_err(|_| BAD),
        [1, ..] => {
            check_heap(frame, heap)?;
            let bytes = zstd::zstd_safe::get_frame_content_size(heap).ok().flatten().ok_or(BAD)?;
            postcard::from_bytes(&zstd::bulk::decompress(heap, bytes as usize).map_err(|_| BAD)?)
                .map_err(|_| BAD)
        }
        _ => Err(BAD),
    }
}

pub fn read_buckets(frame: &Frame, heap: &[u8], directory: &Directory) -> Result<Buckets, Malformed> {
    let buckets: Buckets = read_entry(frame, heap)?;
    ensure(buckets.iter().all(|(group, _)| (*group as usize) < directory.groups.len()), BAD.0)?;
    Ok(buckets)
}

pub fn verify_frame(frame: &Frame, heap: &[u8]) -> Result<(), Malformed> {
    if *frame.keys.start() == DIRECTORY_KEY {
        return read_entry::<Directory>(frame, heap).map(drop);
    }
    let buckets: Buckets = read_entry(frame, heap)?;
    let mut counts = buckets.iter().flat_map(|(_, bucket)| &bucket.fields).flat_map(|field| &field.counts);
    counts.try_for_each(|counts| counts.unpack().map(drop))
}

impl Tables {
    /// The directory, and the entries of these keys. One round trip, or two if any is large.
    ///
    /// In a segment without the table, no block is in a group.
    pub async fn summaries(
        &self,
        table: Table,
        keys: Option<Keys>,
    ) -> Result<(Directory, Vec<Buckets>), SegmentError> {
        if self.layout.table(table).is_empty() {
            return Ok((
                Directory { groups: Vec::new(), ungrouped: (0..self.meta.blocks).into() },
                Vec::new(),
            ));
        }
        let (wanted, mut frames) =
            (Vec::from_iter([DIRECTORY_KEY..=DIRECTORY_KEY].into_iter().chain(keys)), Vec::new());
        let keep = |frame: &Frame, _| {
            frames.push((frame.clone(), bytes::Bytes::new()));
            Ok(())
        };
        self.find(table, &wanted, keep).await?;
        frames.sort_by_key(|(frame, _)| *frame.keys.start());
        let mut large = Vec::from_iter(frames.iter_mut().filter(|(frame, _)| frame.heap.len() > 0));
        let heaps = Vec::from_iter(large.iter().map(|(frame, _)| frame.heap.clone()));
        let keep = |at: usize, heap: bytes::Bytes| {
            // Checked here too, so that bytes which were read wrongly leave the cache.
            check_heap(&large[at].0, &heap).map(|()| large[at].1 = heap)
        };
        self.fetcher.read_each(&heaps, keep).await?;
        let decode = || {
            let [(first, heap), others @ ..] = &frames[..] else { return Err(BAD) };
            ensure(*first.keys.start() == DIRECTORY_KEY, BAD.0)?;
            let directory = read_entry(first, heap)?;
            let entries = others.iter().map(|(frame, heap)| read_buckets(frame, heap, &directory));
            let entries = entries.collect::<Result<_, _>>()?;
            Ok((directory, entries))
        };
        decode().map_err(|malformed| malformed.of(self.meta.id))
    }
}

fn check_heap(frame: &Frame, heap: &[u8]) -> Result<(), Malformed> {
    ensure(
        frame.body.ends_with(&checksum(0, *frame.keys.start() as u64, heap)),
        "a summary fails its checksum",
    )
}
