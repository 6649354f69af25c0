//! A page as it is stored. Each piece is encoded by itself, so that finding a few groups does not decode them all.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spoor_model::TimeRange;

use super::group::Group;
use super::weight::group_bytes;
use crate::counting::key_hash;

/// Store it (postcard, with a checksum) under the ID that came with it.
#[derive(Serialize, Deserialize)]
pub struct SpilledPage {
    lengths: Vec<usize>,
    pieces: Bytes,
    #[serde(skip)]
    starts: std::cell::OnceCell<Vec<usize>>,
}

#[derive(Serialize, Deserialize)]
pub struct Piece {
    pub key: Vec<String>,
    pub time: TimeRange,
    pub group: Group,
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
        let Self { key, time, group } = self;
        Listed { time: *time, bytes: group_bytes(key, group), has_alerts: !group.alerted.0.is_empty() }
    }
}

impl SpilledPage {
    /// They are in the order of their keys' hashes.
    pub(super) fn new(pieces: &[Piece]) -> Self {
        let (mut lengths, mut bytes) = (Vec::new(), Vec::new());
        for piece in pieces {
            let start = bytes.len();
            bytes = postcard::to_extend(piece, bytes).expect("plain data always encodes");
            lengths.push(bytes.len() - start);
        }
        Self { lengths, pieces: bytes.into(), starts: Default::default() }
    }

    fn starts(&self) -> &[usize] {
        let start = |next: &mut usize, length: &usize| Some(std::mem::replace(next, *next + length));
        self.starts.get_or_init(|| self.lengths.iter().scan(0, start).collect())
    }

    fn piece(&self, start: usize) -> Piece {
        postcard::from_bytes(&self.pieces[start..]).expect("the page's checksum was right")
    }

    fn pieces_from(&self, first: usize) -> impl Iterator<Item = (u32, Piece)> {
        (first as u32..).zip(self.starts()[first..].iter().map(|start| self.piece(*start)))
    }

    /// Each with its position.
    pub(super) fn pieces(&self) -> impl Iterator<Item = (u32, Piece)> {
        self.pieces_from(0)
    }

    pub(super) fn find(&self, hash: u64) -> impl Iterator<Item = (u32, Piece)> {
        let first = self.starts().partition_point(|start| key_hash(&self.piece(*start).key) < hash);
        self.pieces_from(first).take_while(move |(_, piece)| key_hash(&piece.key) == hash)
    }
}
