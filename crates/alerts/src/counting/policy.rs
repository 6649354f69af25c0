//! When a shard gives some of its work to a new one.
//!
//! Each shard costs commits, and each of a partition reads all its matches. So there are as few as will do.

use std::collections::VecDeque;

pub(super) const MOST_PARTITIONS: usize = 64;
/// Of one partition.
const MOST_SHARDS: u32 = 16;
/// A family whose groups take this much weighs on a round as one more match does.
const BYTES_PER_MATCH: usize = 800;
const ROUNDS_BEHIND: usize = 3;

pub(super) struct Load {
    /// Those of the coming round.
    pub matches: u64,
    pub bytes: usize,
    /// It has kept the other rules waiting for a search.
    pub is_slow: bool,
}

/// The positions of the families that the root gives to a new partition before it reads their matches.
pub(super) fn to_detach(loads: &[Load], busy_matches: u64) -> Vec<usize> {
    let weight =
        |it: &Load| if it.is_slow { u64::MAX } else { it.matches.max((it.bytes / BYTES_PER_MATCH) as u64) };
    let mut order = Vec::from_iter(0..loads.len());
    order.sort_by_key(|at| std::cmp::Reverse(weight(&loads[*at])));
    match order.first() {
        Some(&heaviest) if weight(&loads[heaviest]) >= busy_matches => vec![heaviest],
        // No one of them is busy, but together they are.
        _ if loads.iter().map(|it| it.matches).sum::<u64>() >= busy_matches.saturating_mul(5) => {
            order.into_iter().filter(|at| loads[*at].matches > 0).step_by(2).collect()
        }
        _ => Vec::new(),
    }
}

/// How many batches a shard had yet to read after each of its last full rounds.
#[derive(Default)]
pub(super) struct Pace(VecDeque<u64>);

impl Pace {
    pub fn note(&mut self, is_full: bool, batches_left: u64) {
        self.0.push_back(batches_left);
        self.0.drain(..self.0.len().saturating_sub(if is_full { ROUNDS_BEHIND } else { 0 }));
    }

    /// One that is catching up, as after a pause, is left alone: shards are never joined again.
    pub fn calls_for_halving(&self, bits: u32, cores: u32) -> bool {
        self.0.len() == ROUNDS_BEHIND
            && self.0.back() >= self.0.front()
            && 2 << bits <= cores.min(MOST_SHARDS)
    }
}

#[test]
fn only_busy_families_leave_the_root() {
    let detached = |matches: &[u64]| {
        to_detach(
            &Vec::from_iter(matches.iter().map(|&matches| Load { matches, bytes: 0, is_slow: false })),
            10,
        )
    };
    assert!(detached(&[9, 9, 0]).is_empty());
    assert_eq!(detached(&[9, 30, 20]), [1]);
    assert_eq!(detached(&[9, 9, 9, 9, 9, 9, 0]), [0, 2, 4]);
}

#[test]
fn a_shard_is_halved_only_if_it_does_not_catch_up_and_there_are_cores() {
    let is_halved = |left: [u64; 3], bits, cores| {
        let mut pace = Pace::default();
        left.into_iter().for_each(|left| pace.note(true, left));
        pace.calls_for_halving(bits, cores)
    };
    assert!(is_halved([5, 6, 7], 0, 2) && !is_halved([7, 6, 5], 0, 2));
    assert!(!is_halved([5, 6, 7], 1, 3) && !is_halved([5, 6, 7], 4, 1_000));
}
