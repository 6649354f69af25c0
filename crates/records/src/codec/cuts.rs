//! Chooses where a block's sections start, and at which of them decoding can.

use super::seek::SeekPoint;
use crate::Sections;
use crate::edition::{Change, Edition};

/// How finely a block is cut. journal/line-bytes.md has what each step costs and saves.
#[derive(Clone, Copy)]
pub(super) struct Grain {
    sections: usize,
    /// A further way into a gzip block costs a window of about 1.3 KB. A block of the usual size gets half this many,
    /// times the root of its share of bytes left by compression.
    entry_halves: u64,
    entries_max: u64,
    /// The end of a section's range is only known to within one step of decoding.
    pub steps: usize,
    /// Inflating in lanes ends those steps a few bytes elsewhere.
    pub has_lanes: bool,
}

impl Grain {
    pub fn of(edition: Edition) -> Self {
        match edition.has(Change::FinerSections) {
            true => Self {
                sections: Sections::MOST,
                entry_halves: 19,
                entries_max: 5,
                steps: 128,
                has_lanes: true,
            },
            false => Self { sections: 8, entry_halves: 13, entries_max: 4, steps: 64, has_lanes: false },
        }
    }
}

/// Of the seek points inside a block of `length` bytes, those that best cut its range of the file into even stretches.
pub(super) fn choose_entries(
    points: impl Iterator<Item = SeekPoint> + Clone,
    input: std::ops::Range<u64>,
    length: usize,
    block_bytes: usize,
    grain: Grain,
) -> Vec<SeekPoint> {
    let bytes = input.end.saturating_sub(input.start);
    let halves = grain.entry_halves * bytes.saturating_mul(length as u64).isqrt() / block_bytes as u64;
    let count = halves.div_ceil(2).min(grain.entries_max);
    let nearest = |at| {
        let ideal = input.start + bytes * at / count;
        let miss = |point: &SeekPoint| (point.input_bit / 8).abs_diff(ideal);
        points.clone().min_by_key(miss).filter(|point| miss(point) < bytes / count * 3 / 4)
    };
    let mut chosen: Vec<SeekPoint> = (1..count).filter_map(nearest).collect();
    chosen.dedup_by_key(|point| point.output);
    chosen
}

/// Rising offsets that cut `length` bytes into sections, as even as they can be with one at each of `entries`.
pub(super) fn section_starts(
    entries: &[usize],
    length: usize,
    block_bytes: usize,
    grain: Grain,
) -> Vec<usize> {
    let bounds: Vec<usize> = [0].into_iter().chain(entries.iter().copied()).chain([length]).collect();
    // Each stretch between entries, with how many sections it has.
    let mut stretches: Vec<_> = bounds.array_windows().map(|&[start, end]| (start..end, 1)).collect();
    let sections = length.div_ceil(block_bytes.div_ceil(grain.sections)).min(grain.sections);
    for _ in stretches.len()..sections {
        let coarsest = stretches.iter_mut().max_by_key(|(stretch, count)| stretch.len() / count);
        coarsest.expect("there is one").1 += 1;
    }
    let starts = stretches
        .into_iter()
        .flat_map(|(stretch, count)| (0..count).map(move |at| stretch.start + stretch.len() * at / count));
    starts.skip(1).collect()
}
