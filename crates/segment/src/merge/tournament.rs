//! A tree of losers: finds the least key, and among equals the first input, in one comparison a level.

use std::hint::select_unpredictable;

use crate::key::{Key, TAIL_BITS, TERM_BITS};

const INPUT_BITS: u32 = 64 - TERM_BITS - TAIL_BITS;

/// Whether a `u64` can be the player.
pub fn fits_a_word(key_max: Key, inputs: usize) -> bool {
    key_max >> (64 - INPUT_BITS) == 0 && inputs < 1 << INPUT_BITS
}

/// An input with its next key.
pub trait Player: Copy + Ord {
    /// An input that has no more keys. It loses to all others.
    const ENDED: Self;

    fn new(key: Key, input: usize) -> Self;
    fn key(self) -> Key;
    fn input(self) -> usize;
}

/// For keys that are no wider than a term, which is nearly all the work.
impl Player for u64 {
    const ENDED: Self = Self::MAX;

    #[inline(always)]
    fn new(key: Key, input: usize) -> Self {
        (key as u64) << INPUT_BITS | input as u64
    }

    #[inline(always)]
    fn key(self) -> Key {
        (self >> INPUT_BITS).into()
    }

    #[inline(always)]
    fn input(self) -> usize {
        self as usize % (1 << INPUT_BITS)
    }
}

impl Player for (Key, usize) {
    const ENDED: Self = (Key::MAX, usize::MAX);

    fn new(key: Key, input: usize) -> Self {
        (key, input)
    }

    fn key(self) -> Key {
        self.0
    }

    fn input(self) -> usize {
        self.1
    }
}

pub struct Tournament<P> {
    /// The winner, and then the loser at each inner node.
    nodes: Vec<P>,
}

/// The winner and the loser. Who wins cannot be predicted, so this takes no branch.
#[inline(always)]
fn play<P: Player>(one: P, other: P) -> (P, P) {
    (select_unpredictable(one < other, one, other), select_unpredictable(one < other, other, one))
}

impl<P: Player> Tournament<P> {
    /// Takes one player for each input, in order.
    pub fn new(leaves: Vec<P>) -> Self {
        let (mut winners, mut nodes) = (leaves.repeat(2), leaves);
        for node in (1..nodes.len()).rev() {
            (winners[node], nodes[node]) = play(winners[2 * node], winners[2 * node + 1]);
        }
        nodes[0] = winners[1];
        Self { nodes }
    }

    #[inline(always)]
    pub fn winner(&self) -> P {
        self.nodes[0]
    }

    /// `player` must be the winner's input again, or ended.
    #[inline(always)]
    pub fn replace_winner(&mut self, mut player: P) {
        let nodes = &mut self.nodes[..];
        let mut node = (nodes.len() + nodes[0].input()) / 2;
        while node > 0 {
            (player, nodes[node]) = play(player, nodes[node]);
            node /= 2;
        }
        nodes[0] = player;
    }
}
