//! The one sequence of hunts that every contender is asked.
//!
//! Drawing from a fixed popularity would reward speed twice: whoever got further would also meet more
//! repeats. Here each request is new with a fixed chance, and otherwise copies an earlier request. That is
//! Simon's model, whose popularity follows a power law, and every stretch has the same share of repeats.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use spoor_loggen::IndicatorKind;

use crate::truth::Truth;

/// The kinds that are one token to every peer. None of them matches IPv6 across spellings.
const KINDS: [IndicatorKind; 3] = [IndicatorKind::Ipv4, IndicatorKind::Hash, IndicatorKind::KeyId];
const HITS: [u64; 3] = [20, 0, 1];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Request {
    pub indicator: usize,
    pub is_repeat: bool,
}

/// It ends when the corpus has no unused indicators.
pub fn sequence(truth: &Truth, repeat_chance: f64) -> Vec<Request> {
    let classes = KINDS.into_iter().flat_map(|kind| HITS.map(|hits| truth.select(kind, hits).collect()));
    with_repeats(in_turn(classes.collect()), repeat_chance)
}

/// One of each class after another, for as long as all have one, so that the mix never drifts.
fn in_turn(classes: Vec<Vec<usize>>) -> impl Iterator<Item = usize> {
    let rounds = classes.iter().map(Vec::len).min().unwrap_or(0);
    (0..rounds * classes.len()).map(move |nth| classes[nth % classes.len()][nth / classes.len()])
}

fn with_repeats(indicators: impl Iterator<Item = usize>, repeat_chance: f64) -> Vec<Request> {
    let (mut random, mut requests) = (SmallRng::seed_from_u64(0), Vec::new());
    for indicator in indicators {
        requests.push(Request { indicator, is_repeat: false });
        while random.random_bool(repeat_chance) {
            let earlier = requests[random.random_range(0..requests.len())];
            requests.push(Request { is_repeat: true, ..earlier });
        }
    }
    requests
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn classes_take_turns_until_one_runs_out() {
        let indicators: Vec<usize> = in_turn(vec![vec![1, 2, 3], vec![10, 20]]).collect();
        assert_eq!(indicators, [1, 10, 2, 20]);
    }

    #[test]
    fn every_stretch_has_the_same_share_of_true_repeats_and_a_few_are_popular() {
        let requests = with_repeats(0..10_000, 0.75);
        let mut times_asked = HashMap::<usize, usize>::new();
        for request in &requests {
            let times = times_asked.entry(request.indicator).or_default();
            assert_eq!(request.is_repeat, *times > 0);
            *times += 1;
        }
        for stretch in requests.chunks_exact(2_000) {
            let repeats = stretch.iter().filter(|request| request.is_repeat).count();
            assert!((1_420..1_580).contains(&repeats), "{repeats}");
        }
        let mut counts: Vec<usize> = times_asked.into_values().collect();
        counts.sort();
        assert!(counts.iter().rev().take(100).sum::<usize>() > requests.len() / 3);
        assert!(with_repeats(0..100, 0.0).iter().map(|request| request.indicator).eq(0..100));
    }
}
