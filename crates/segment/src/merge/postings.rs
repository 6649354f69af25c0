//! Merges a range of keys of one table of postings.

use bytes::Bytes;
use futures::future::try_join_all;
use spoor_store::Store;

use super::renumber::Renumbering;
use super::{OpenInput, upload};
use crate::SegmentError;
use crate::codec::entries::EntryReader;
use crate::codec::postings::{ListCodec, Postings};
use crate::error::{Malformed, ensure};
use crate::output::PostingsOutput;
use crate::table::{Key, Keys, Scan, Table};

/// Shared by all inputs. Frames and heaps that wait to be merged take up to three times this.
const READ_BYTES_TOTAL: u64 = 48 << 20;
const READ_BYTES_MIN: u64 = 64 << 10;
const READ_BYTES_MAX: u64 = 8 << 20;
/// A few milliseconds of work.
const POSTINGS_PER_TURN: usize = 200_000;

struct Cursor<'a> {
    scan: Scan<'a>,
    codec: ListCodec,
    renumbering: &'a Renumbering,
    entries: EntryReader,
    heap: Bytes,
    last_key: Option<Key>,
}

impl Cursor<'_> {
    fn corrupt(&self, malformed: Malformed) -> SegmentError {
        malformed.of(self.scan.tables.meta.id)
    }

    /// The next key. None if the input has ended or must be filled.
    #[inline]
    fn key(&mut self) -> Result<Option<Key>, Malformed> {
        if self.entries.keys().is_empty()
            && let Some((frame, heap)) = self.scan.pop()
        {
            ensure(
                self.last_key.replace(*frame.keys.end()) < Some(*frame.keys.start()),
                "frames are out of order",
            )?;
            self.entries.open(&frame)?;
            self.heap = heap;
        }
        Ok(self.entries.keys().first().copied())
    }

    #[inline]
    fn add_entry(&mut self, postings: &mut Postings) -> Result<(), Malformed> {
        let start = postings.blocks.len();
        if let Some(list) = self.entries.read(&self.codec, postings)? {
            list.read(&self.codec, &self.heap[list.bytes.start as usize..list.bytes.end as usize], postings)?;
        }
        self.renumbering.apply(postings, start);
        Ok(())
    }
}

pub async fn merge_postings(
    inputs: &[OpenInput],
    table: Table,
    keys: Keys,
    mut output: PostingsOutput<'_>,
    store: &Store,
) -> Result<(), SegmentError> {
    let read_bytes = (READ_BYTES_TOTAL / inputs.len() as u64).clamp(READ_BYTES_MIN, READ_BYTES_MAX);
    let mut cursors: Vec<Cursor<'_>> = inputs
        .iter()
        .map(|OpenInput { tables, renumbering }| {
            let (scan, codec) = (tables.scan(table, keys.clone()), tables.codec(table));
            Cursor {
                scan,
                codec,
                renumbering,
                entries: EntryReader::default(),
                heap: Bytes::new(),
                last_key: None,
            }
        })
        .collect();
    fill(&mut cursors, read_bytes).await?;
    let first_keys =
        cursors.iter_mut().map(|cursor| cursor.key().map_err(|malformed| cursor.corrupt(malformed)));
    let mut tournament = Tournament::new(first_keys.collect::<Result<_, _>>()?);

    let (mut postings, mut work) = (Postings::default(), 0);
    postings.clear();
    while let Some((key, at)) = tournament.winner() {
        let cursor = &mut cursors[at];
        let next = cursor.add_entry(&mut postings).and_then(|()| cursor.key());
        let mut next = next.map_err(|malformed| cursor.corrupt(malformed))?;
        if next.is_none() && !cursor.scan.has_ended() {
            // Keys are spread evenly, so the other inputs are about to run dry too.
            fill(&mut cursors, read_bytes).await?;
            next = cursors[at].key().map_err(|malformed| cursors[at].corrupt(malformed))?;
        }
        tournament.replace_winner(next);
        if tournament.winner().is_some_and(|(next, _)| next == key) {
            continue;
        }
        // A frame at either end of the range may hold keys of a neighbouring task.
        if !postings.blocks.is_empty() && keys.contains(&key) {
            output.push(key, &postings);
        }
        work += postings.blocks.len() + 1;
        postings.clear();
        if work >= POSTINGS_PER_TURN {
            work = 0;
            upload(store, output.output.take_objects()).await?;
            tokio::task::yield_now().await;
        }
    }
    output.finish();
    Ok(())
}

async fn fill(cursors: &mut [Cursor<'_>], read_bytes: u64) -> Result<(), SegmentError> {
    let fills: Vec<_> = cursors.iter_mut().map(|cursor| cursor.scan.fill(read_bytes)).collect();
    try_join_all(fills).await.map(drop)
}

/// A tree of losers: finds the least key, and among equals the first input, in one comparison a level.
struct Tournament {
    /// The winner, and then the loser at each inner node.
    nodes: Vec<Player>,
}

#[derive(Clone, Copy)]
struct Player {
    key: Key,
    /// The input, with [`ENDED`] added once it has no more keys.
    rank: u32,
}

const ENDED: u32 = 1 << 31;

impl Player {
    #[inline(always)]
    fn new(key: Option<Key>, input: u32) -> Self {
        key.map_or(Self { key: Key::MAX, rank: input | ENDED }, |key| Self { key, rank: input })
    }

    /// The winner and the loser. Who wins cannot be predicted, so this takes no branch.
    #[inline(always)]
    fn play(self, other: Self) -> (Self, Self) {
        let (_, wins) = self.key.borrowing_sub(other.key, self.rank < other.rank);
        let pick = |a: Self, b: Self| Self {
            key: std::hint::select_unpredictable(wins, a.key, b.key),
            rank: std::hint::select_unpredictable(wins, a.rank, b.rank),
        };
        (pick(self, other), pick(other, self))
    }
}

impl Tournament {
    fn new(keys: Vec<Option<Key>>) -> Self {
        let leaves: Vec<Player> =
            keys.into_iter().zip(0..).map(|(key, input)| Player::new(key, input)).collect();
        let (mut winners, mut nodes) = (leaves.repeat(2), leaves);
        for node in (1..nodes.len()).rev() {
            (winners[node], nodes[node]) = winners[2 * node].play(winners[2 * node + 1]);
        }
        nodes[0] = winners[1];
        Self { nodes }
    }

    #[inline(always)]
    fn winner(&self) -> Option<(Key, usize)> {
        let Player { key, rank } = self.nodes[0];
        (rank < ENDED).then_some((key, rank as usize))
    }

    #[inline(always)]
    fn replace_winner(&mut self, key: Option<Key>) {
        let input = self.nodes[0].rank;
        let (mut player, mut node) = (Player::new(key, input), (self.nodes.len() + input as usize) / 2);
        while node > 0 {
            (player, self.nodes[node]) = player.play(self.nodes[node]);
            node /= 2;
        }
        self.nodes[0] = player;
    }
}
