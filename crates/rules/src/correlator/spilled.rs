//! A page as it is stored: the lengths of its pieces, and then the pieces in the order of their keys' hashes.
//!
//! The lengths are one zstd frame, and each small block of pieces is another. So a group is found by reading one block,
//! however large the page is. Nodes of format 5 write one frame, and read a row of them as if it were one.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::{ObjectId, TimeRange, Timestamp};
use zstd::bulk::{Compressor, Decompressor};

use super::group::Group;
use super::weight::group_bytes;
use crate::counting::key_hash;

/// Reading so many bytes between two blocks takes less time than a further request.
const LARGEST_GAP: u64 = 256 << 10;

/// The end of a page's times, and its object.
pub type PageName = (Timestamp, ObjectId);

/// With its position in its page.
pub type Placed = (u32, Piece);

#[derive(Debug, thiserror::Error)]
#[error("a page of its windows is damaged: {0}")]
pub struct DamagedPage(String);

fn damaged(cause: impl ToString) -> DamagedPage {
    DamagedPage(cause.to_string())
}

#[derive(Serialize, Deserialize)]
pub struct Piece {
    pub key: Vec<String>,
    pub time: TimeRange,
    pub group: Group,
    /// Of the key.
    #[serde(skip)]
    pub hash: u64,
}

/// What is remembered of a piece that stays in its page.
#[derive(Clone, Copy, Debug)]
pub struct Listed {
    pub time: TimeRange,
    pub bytes: usize,
    pub has_alerts: bool,
}

impl Piece {
    pub fn listed(&self) -> Listed {
        let Self { key, time, group, .. } = self;
        Listed { time: *time, bytes: group_bytes(key, group), has_alerts: !group.alerted.0.is_empty() }
    }

    fn take_from(bytes: &mut &[u8]) -> Result<Self, DamagedPage> {
        let piece: Self;
        (piece, *bytes) = postcard::take_from_bytes(bytes).map_err(damaged)?;
        Ok(Self { hash: key_hash(&piece.key), ..piece })
    }
}

#[derive(Serialize, Deserialize)]
struct SpilledPage {
    lengths: Vec<usize>,
    pieces: Bytes,
}

impl SpilledPage {
    fn new(pieces: &[Piece]) -> Self {
        let (mut lengths, mut bytes) = (Vec::new(), Vec::new());
        for piece in pieces {
            let start = bytes.len();
            bytes = postcard::to_extend(piece, bytes).expect("plain data always encodes");
            lengths.push(bytes.len() - start);
        }
        Self { lengths, pieces: bytes.into() }
    }

    fn open(mut stored: &[u8]) -> Result<(Self, Vec<FrameEnd>), DamagedPage> {
        let (size, mut encoded, mut ends) = (stored.len(), Vec::new(), Vec::new());
        while !stored.is_empty() {
            inflate_frame(&mut stored, &mut encoded)?;
            ends.push(FrameEnd { encoded: encoded.len(), stored: size - stored.len() });
        }
        Ok((postcard::from_bytes(&encoded).map_err(damaged)?, ends))
    }

    /// Without decoding most of the others.
    fn find(&self, hashes: &[u64]) -> Result<Vec<Placed>, DamagedPage> {
        let start = |next: &mut usize, length: &usize| Some(std::mem::replace(next, *next + length));
        let starts = Vec::from_iter(self.lengths.iter().scan(0, start));
        let piece = |start: usize| Piece::take_from(&mut self.pieces.get(start..).unwrap_or_default());
        let mut found = Vec::new();
        for &hash in hashes {
            let first = starts.partition_point(|start| piece(*start).is_ok_and(|it| it.hash < hash));
            for (position, start) in (first as u32..).zip(&starts[first..]) {
                let Some(piece) = Some(piece(*start)?).filter(|it| it.hash == hash) else { break };
                found.push((position, piece));
            }
        }
        Ok(found)
    }
}

thread_local! {
    // Making either asks the processor for its features, which in a virtual machine costs as much as several blocks.
    static COMPRESSOR: RefCell<Compressor<'static>> = {
        let made = Compressor::new(1).and_then(|mut it| it.include_checksum(true).map(|()| it));
        RefCell::new(made.expect("zstd has this level, and checksums"))
    };
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Moves the first frame of `stored` to the end of `encoded`.
fn inflate_frame(stored: &mut &[u8], encoded: &mut Vec<u8>) -> Result<(), DamagedPage> {
    let length = zstd::zstd_safe::find_frame_compressed_size(stored).ok();
    let frame = length.and_then(|it| stored.split_off(..it)).ok_or_else(|| damaged("a frame is broken"))?;
    // The size is believed before the checksum has been seen, so it may be absurd.
    let size = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten();
    encoded.try_reserve(size.ok_or_else(|| damaged("a frame has no size"))? as usize).map_err(damaged)?;
    let mut end = std::io::Cursor::new(encoded);
    end.set_position(end.get_ref().len() as u64);
    DECOMPRESSOR.with_borrow_mut(|it| it.decompress_to_buffer(frame, &mut end)).map(drop).map_err(damaged)
}

/// From the start of its page.
#[derive(Clone, Copy)]
struct FrameEnd {
    encoded: usize,
    stored: usize,
}

/// Where a frame ends.
#[derive(Clone, Copy, Debug)]
struct Boundary {
    /// The upper half of the last hash before it.
    prefix: u32,
    pieces: u32,
    stored: u32,
}

fn prefix(hash: u64) -> u32 {
    (hash >> 32) as u32
}

/// Where a page's blocks lie. It is not stored, since a page is read whole before it joins the index.
#[derive(Clone, Debug)]
pub struct Directory(Box<[Boundary]>);

impl Directory {
    /// None for a page that is not in blocks.
    fn new(frames: &[FrameEnd], lengths: &[usize], hashes: impl Iterator<Item = u64>) -> Option<Self> {
        let (&FrameEnd { mut encoded, stored }, blocks) = frames.split_first()?;
        let mut all = vec![Boundary { prefix: 0, pieces: 0, stored: stored.try_into().ok()? }];
        for ((pieces, length), hash) in (1..).zip(lengths).zip(hashes) {
            encoded += length;
            let end = blocks.get(all.len() - 1)?;
            if end.encoded == encoded {
                all.push(Boundary { prefix: prefix(hash), pieces, stored: end.stored.try_into().ok()? });
            }
        }
        (all.len() == frames.len()).then(|| Self(all.into()))
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// Those that may have these hashes, which are sorted.
    fn blocks_of(&self, hashes: &[u64]) -> Vec<[Boundary; 2]> {
        let (ends, mut blocks, mut next) = (&self.0[1..], Vec::new(), 0);
        for wanted in hashes.iter().copied().map(prefix) {
            // A group that ends a block may go on in the next.
            let first = ends.partition_point(|it| it.prefix < wanted).max(next);
            next = (ends.partition_point(|it| it.prefix <= wanted) + 1).min(ends.len());
            blocks.extend((first..next).map(|at| [self.0[at], ends[at]]));
        }
        blocks
    }
}

/// The pieces are in the order of their hashes. A block ends once it has `block_bytes`, before compression.
pub fn encode_page(pieces: &[Piece], block_bytes: usize) -> (Bytes, Option<Directory>) {
    let page = SpilledPage::new(pieces);
    let encoded = postcard::to_stdvec(&page).expect("plain data always encodes");
    let mut end = encoded.len() - page.pieces.len();
    let mut cuts = vec![end];
    for length in &page.lengths {
        end += length;
        if end - cuts[cuts.len() - 1] >= block_bytes || end == encoded.len() {
            cuts.push(end);
        }
    }
    let (mut stored, mut start) = (Vec::new(), 0);
    let frames = Vec::from_iter(cuts.into_iter().map(|end| {
        let frame = COMPRESSOR.with_borrow_mut(|it| it.compress(&encoded[start..end]));
        stored.extend(frame.expect("compressing in memory cannot fail"));
        start = end;
        FrameEnd { encoded: end, stored: stored.len() }
    }));
    (Bytes::copy_from_slice(&stored), Directory::new(&frames, &page.lengths, pieces.iter().map(|it| it.hash)))
}

/// What to read of a page that is wanted.
#[derive(Clone, Debug)]
pub struct PageRead {
    pub(super) name: PageName,
    /// Of the groups that are wanted, sorted. None for all.
    hashes: Option<Vec<u64>>,
    /// None for the whole.
    blocks: Option<Vec<[Boundary; 2]>>,
}

impl PageRead {
    pub(super) fn of_all(name: PageName) -> Self {
        Self { name, hashes: None, blocks: None }
    }

    pub(super) fn of_groups(name: PageName, mut hashes: Vec<u64>, directory: Option<&Directory>) -> Self {
        hashes.sort_unstable();
        hashes.dedup();
        Self { name, blocks: directory.map(|it| it.blocks_of(&hashes)), hashes: Some(hashes) }
    }

    pub(super) fn is_of_all(&self) -> bool {
        self.hashes.is_none()
    }

    pub fn object(&self) -> ObjectId {
        self.name.1
    }

    /// One for each request. None stands for the whole object.
    pub fn ranges(&self) -> Vec<Option<Range<u64>>> {
        let Some(blocks) = &self.blocks else { return vec![None] };
        runs(blocks).map(|run| Some(run[0][0].stored.into()..run[run.len() - 1][1].stored.into())).collect()
    }

    /// From the bytes of each range. Reading all pieces also gives the directory, if the page is in blocks.
    pub(super) fn decode(&self, parts: &[Bytes]) -> Result<(Vec<Placed>, Option<Directory>), DamagedPage> {
        let whole = || SpilledPage::open(parts.first().map_or(&[], |it| it));
        match (&self.hashes, &self.blocks) {
            (Some(hashes), Some(blocks)) => Ok((find_in_blocks(hashes, blocks, parts)?, None)),
            (Some(hashes), None) => Ok((whole()?.0.find(hashes)?, None)),
            (None, _) => {
                let (SpilledPage { lengths, pieces }, frames) = whole()?;
                let mut rest = &pieces[..];
                let all = (0..lengths.len() as u32).map(|at| Ok((at, Piece::take_from(&mut rest)?)));
                let all = all.collect::<Result<Vec<_>, _>>()?;
                let directory = Directory::new(&frames, &lengths, all.iter().map(|(_, it)| it.hash));
                Ok((all, directory))
            }
        }
    }
}

/// The blocks of each request.
fn runs(blocks: &[[Boundary; 2]]) -> impl Iterator<Item = &[[Boundary; 2]]> {
    blocks.chunk_by(|[_, end], [start, _]| u64::from(start.stored - end.stored) <= LARGEST_GAP)
}

fn find_in_blocks(
    hashes: &[u64],
    blocks: &[[Boundary; 2]],
    parts: &[Bytes],
) -> Result<Vec<Placed>, DamagedPage> {
    let (mut found, mut encoded) = (Vec::new(), Vec::new());
    for (at, run) in runs(blocks).enumerate() {
        for [start, end] in run {
            let [from, to] = [start, end].map(|it| (it.stored - run[0][0].stored) as usize);
            let frame = parts.get(at).and_then(|part| part.get(from..to));
            encoded.clear();
            inflate_frame(&mut frame.ok_or_else(|| damaged("it is cut short"))?, &mut encoded)?;
            let (mut rest, wanted) =
                (&encoded[..], &hashes[..hashes.partition_point(|it| prefix(*it) <= end.prefix)]);
            for position in start.pieces..end.pieces {
                let piece = Piece::take_from(&mut rest)?;
                match wanted.binary_search(&piece.hash) {
                    Ok(_) => found.push((position, piece)),
                    Err(later) if later == wanted.len() => break,
                    Err(_) => {}
                }
            }
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: PageName = (Timestamp(0), ObjectId { born: 0, random: 0 });

    /// Every tenth group has many pieces, which run on through several blocks.
    fn pieces(groups: u64) -> Vec<Piece> {
        let piece = |group: u64, at: i64| {
            let key = vec![format!("{:x}", xxhash_rust::xxh3::xxh3_128(&group.to_le_bytes()))];
            Piece { hash: key_hash(&key), key, time: TimeRange::at(Timestamp(at)), group: Group::default() }
        };
        let of = |group| (0..if group % 10 == 0 { 12 } else { 1 }).map(move |at| piece(group, at));
        let mut all = Vec::from_iter((0..groups).flat_map(of));
        all.sort_by_key(|it| it.hash);
        all
    }

    fn positions(read: &PageRead, stored: &Bytes) -> Result<Vec<u32>, DamagedPage> {
        let part = |range: Option<Range<u64>>| match range {
            Some(range) => stored.slice(range.start as usize..range.end as usize),
            None => stored.clone(),
        };
        let (found, _) = read.decode(&Vec::from_iter(read.ranges().into_iter().map(part)))?;
        Ok(found.into_iter().map(|(position, _)| position).collect())
    }

    /// As format 5 has always written it.
    fn in_one_frame(pieces: &[Piece]) -> Bytes {
        zstd::bulk::compress(&postcard::to_stdvec(&SpilledPage::new(pieces)).unwrap(), 1).unwrap().into()
    }

    #[test]
    fn a_page_in_blocks_inflates_to_the_bytes_of_a_page_in_one_frame() {
        let all = pieces(500);
        let [new, old] = [encode_page(&all, 200).0, in_one_frame(&all)];
        assert_eq!(zstd::decode_all(&new[..]).unwrap(), zstd::decode_all(&old[..]).unwrap());
    }

    #[test]
    fn every_piece_of_a_group_is_found_in_a_page_of_either_kind() {
        for (groups, block_bytes, step) in [(1, 0, 1), (300, 0, 7), (300, 200, 1), (40_000, 4_096, 9_001)] {
            let all = pieces(groups);
            let ((new, written), old) = (encode_page(&all, block_bytes), in_one_frame(&all));
            let directory_of =
                |page: &Bytes| PageRead::of_all(NAME).decode(std::slice::from_ref(page)).unwrap().1;
            let read_back = directory_of(&new);
            assert!(written.is_some() && read_back.is_some() && directory_of(&old).is_none());
            let present = Vec::from_iter(all.iter().step_by(step).map(|it| it.hash));
            let absent = [0, u64::MAX, present[0] - 1, present[0] + 1];
            let several = [
                [&present[..], &absent].concat(),
                absent.to_vec(),
                present.iter().copied().step_by(3).collect(),
            ];
            for hashes in present.iter().map(|it| vec![*it]).chain(several) {
                let own = (0..).zip(&all).filter(|(_, it)| hashes.contains(&it.hash));
                let own = Vec::from_iter(own.map(|(position, _)| position));
                for (page, directory) in [(&new, &written), (&new, &read_back), (&new, &None), (&old, &None)]
                {
                    let read = PageRead::of_groups(NAME, hashes.clone(), directory.as_ref());
                    assert_eq!(positions(&read, page).unwrap(), own);
                }
            }
        }
    }

    #[test]
    fn a_changed_byte_or_a_cut_is_damage_unless_it_changes_nothing() {
        let all = pieces(20);
        let ((sound, directory), hashes) =
            (encode_page(&all, 200), Vec::from_iter(all.iter().map(|it| it.hash)));
        let reads = [PageRead::of_all(NAME), PageRead::of_groups(NAME, hashes, directory.as_ref())];
        let every = Vec::from_iter(0..all.len() as u32);
        for at in 0..sound.len() {
            assert!(reads[0].decode(&[sound.slice(..at)]).is_err(), "cut at {at}");
            let mut changed = sound.to_vec();
            changed[at] ^= 0xc1;
            for read in &reads {
                let found = positions(read, &changed.clone().into());
                assert!(found.ok().is_none_or(|it| it == every), "changed at {at}");
            }
        }
    }
}
