//! Merges a range of keys of one table of postings.

use bytes::Bytes;
use fearless_simd::{Level, dispatch};
use futures::future::try_join_all;
use spoor_store::Store;

use super::renumber::Renumbering;
use super::tournament::{Player, Tournament, fits_a_word};
use super::{OpenInput, upload};
use crate::codec::entries::EntryReader;
use crate::error::{Malformed, ensure};
use crate::key::{Key, Keys, Table};
use crate::lists::postings::{ListCodec, Postings};
use crate::output::PostingsOutput;
use crate::table::Scan;
use crate::term_keys::TermKeys;
use crate::{Generation, SegmentError};

/// Shared by all inputs. Frames and heaps that wait to be merged take up to three times this.
const READ_BYTES_TOTAL: u64 = 48 << 20;
const READ_BYTES_MIN: u64 = 64 << 10;
const READ_BYTES_MAX: u64 = 16 << 20;
/// A few milliseconds of work.
const POSTINGS_PER_TURN: usize = 200_000;

struct Cursor<'a> {
    scan: Scan<'a>,
    read_bytes: u64,
    codec: ListCodec,
    renumbering: &'a Renumbering,
    entries: EntryReader,
    heap: Bytes,
    last_key: Option<Key>,
    key_max: Key,
    /// Those that the output's keys have, and the input's lack.
    tail_bits: u32,
}

impl Cursor<'_> {
    fn corrupt(&self, malformed: Malformed) -> SegmentError {
        malformed.of(self.scan.tables.meta.id)
    }

    /// The next key. None if the input has ended or must be filled.
    #[inline(always)]
    fn key(&mut self) -> Result<Option<Key>, Malformed> {
        if self.entries.keys().is_empty() {
            self.open_frame()?;
        }
        Ok(self.entries.keys().first().map(|key| key << self.tail_bits))
    }

    #[inline(never)]
    fn open_frame(&mut self) -> Result<(), Malformed> {
        let Some((frame, heap)) = self.scan.pop() else { return Ok(()) };
        let (first, last) = frame.keys.clone().into_inner();
        ensure(self.last_key.replace(last) < Some(first) && last <= self.key_max, "frames are out of order")?;
        self.heap = heap;
        self.entries.open(&frame)
    }

    fn player<P: Player>(&mut self, input: usize) -> Result<P, SegmentError> {
        let player = self.key().map(|key| key.map_or(P::ENDED, |key| P::new(key, input)));
        player.map_err(|malformed| self.corrupt(malformed))
    }

    #[inline(always)]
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
    (keys, term_keys): (Keys, TermKeys),
    output: PostingsOutput<'_>,
    store: &Store,
) -> Result<(), SegmentError> {
    let all_bytes: u64 = inputs.iter().map(|input| input.tables.layout.table_bytes(table)).sum();
    let mut cursors: Vec<Cursor<'_>> = inputs
        .iter()
        .map(|OpenInput { tables, renumbering }| {
            let tail_bits = term_keys.tail_bits(table) - tables.layout.term_keys.tail_bits(table);
            let (scan, codec) = (
                tables.scan(table, keys.start() >> tail_bits..=keys.end() >> tail_bits),
                tables.codec(table),
            );
            Cursor {
                scan,
                read_bytes: read_bytes(tables.layout.table_bytes(table), all_bytes),
                codec,
                renumbering,
                entries: EntryReader::default(),
                heap: Bytes::new(),
                last_key: None,
                key_max: tables.layout.key_max(table),
                tail_bits,
            }
        })
        .collect();
    fill(&mut cursors).await?;
    if fits_a_word(term_keys.key_max(Generation::Current, table), inputs.len()) {
        Merger::<u64>::new(cursors, keys, output)?.run(store).await
    } else {
        Merger::<(Key, usize)>::new(cursors, keys, output)?.run(store).await
    }
}

/// In proportion to the input's size, so that all run dry together. With equal reads, one large input among
/// many small ones would make the merge wait for the store hundreds of times.
fn read_bytes(input_bytes: u64, all_bytes: u64) -> u64 {
    let share = input_bytes as f64 / all_bytes.max(1) as f64;
    ((READ_BYTES_TOTAL as f64 * share) as u64).clamp(READ_BYTES_MIN, READ_BYTES_MAX)
}

struct Merger<'a, P> {
    cursors: Vec<Cursor<'a>>,
    tournament: Tournament<P>,
    keys: Keys,
    /// What there is so far of the list of `key`.
    postings: Postings,
    key: Key,
    output: PostingsOutput<'a>,
}

enum Pause {
    /// The winner's entry has been taken, and its input must be filled before it can play again.
    Dry,
    TurnIsOver,
    Ended,
}

impl<'a, P: Player> Merger<'a, P> {
    fn new(
        mut cursors: Vec<Cursor<'a>>,
        keys: Keys,
        output: PostingsOutput<'a>,
    ) -> Result<Self, SegmentError> {
        let players = cursors.iter_mut().enumerate().map(|(input, cursor)| cursor.player(input));
        let (tournament, mut postings) =
            (Tournament::new(players.collect::<Result<_, _>>()?), Postings::default());
        postings.clear();
        Ok(Self { cursors, tournament, keys, postings, key: 0, output })
    }

    async fn run(mut self, store: &Store) -> Result<(), SegmentError> {
        loop {
            let pause = dispatch!(Level::new(), _ => self.take_turn());
            let input = self.tournament.winner().input();
            match pause.map_err(|malformed| self.cursors[input].corrupt(malformed))? {
                Pause::Dry => {
                    // Keys are spread evenly, so the other inputs are about to run dry too.
                    fill(&mut self.cursors).await?;
                    self.tournament.replace_winner(self.cursors[input].player(input)?);
                }
                Pause::TurnIsOver => {}
                Pause::Ended => break,
            }
            upload(store, self.output.output.take_objects()).await?;
            tokio::task::yield_now().await;
        }
        self.output.finish();
        Ok(())
    }

    /// An error is that of the winner's input.
    #[inline(always)]
    fn take_turn(&mut self) -> Result<Pause, Malformed> {
        let Self { cursors, tournament, keys, postings, output, .. } = self;
        let (mut key, mut work) = (self.key, 0);
        let pause = loop {
            let winner = tournament.winner();
            if winner == P::ENDED || winner.key() != key {
                // A frame at either end of the range may hold keys of a neighbouring task.
                if !postings.blocks.is_empty() && keys.contains(&key) {
                    output.push(key, postings);
                }
                work += postings.blocks.len() + 1;
                postings.clear();
                key = winner.key();
                if winner == P::ENDED {
                    break Pause::Ended;
                } else if work >= POSTINGS_PER_TURN {
                    break Pause::TurnIsOver;
                }
            }
            let cursor = &mut cursors[winner.input()];
            cursor.add_entry(postings)?;
            match cursor.key()?.map(|next| P::new(next, winner.input())) {
                None if !cursor.scan.has_ended() => break Pause::Dry,
                next => tournament.replace_winner(next.unwrap_or(P::ENDED)),
            }
        };
        self.key = key;
        Ok(pause)
    }
}

async fn fill(cursors: &mut [Cursor<'_>]) -> Result<(), SegmentError> {
    let fills: Vec<_> = cursors.iter_mut().map(|cursor| cursor.scan.fill(cursor.read_bytes)).collect();
    try_join_all(fills).await.map(drop)
}
