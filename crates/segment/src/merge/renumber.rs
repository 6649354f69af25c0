//! From an input's block numbers to the output's.

use std::ops::Range;

use crate::BlockSet;
use crate::lists::postings::Postings;

pub struct Renumbering {
    /// The output's numbers for the blocks that are kept.
    pub output: Range<u32>,
    /// Runs of blocks that are left out, each with how many are left out before it.
    dropped: Vec<(Range<u32>, u32)>,
}

impl Renumbering {
    pub fn new(first: u32, blocks: u32, dropped: &BlockSet) -> Self {
        let mut total = 0;
        let with_earlier = |run: Range<u32>| {
            total += run.len() as u32;
            (run.clone(), total - run.len() as u32)
        };
        let dropped = dropped.runs().into_iter().map(with_earlier).collect();
        Self { output: first..first + blocks - total, dropped }
    }

    pub fn new_number(&self, old: u32) -> Option<u32> {
        match self.dropped[..self.dropped.partition_point(|(run, _)| run.start <= old)].last() {
            None => Some(self.output.start + old),
            Some((run, _)) if run.contains(&old) => None,
            Some((run, earlier)) => Some(self.output.start + old - earlier - run.len() as u32),
        }
    }

    /// None unless all of them are kept.
    pub fn whole_run(&self, old: Range<u32>) -> Option<Range<u32>> {
        let new = self.new_number(old.start)?..self.new_number(old.end - 1)? + 1;
        (new.len() == old.len()).then_some(new)
    }

    /// `new` must be one of the output's numbers for this input.
    pub fn old_number(&self, new: u32) -> u32 {
        let kept = new - self.output.start;
        let before =
            &self.dropped[..self.dropped.partition_point(|(run, earlier)| run.start - earlier <= kept)];
        kept + before.last().map_or(0, |(run, earlier)| earlier + run.len() as u32)
    }

    /// Renumbers the postings from `start` on, and removes those of dropped blocks.
    #[inline(always)]
    pub fn apply(&self, postings: &mut Postings, start: usize) {
        match &mut postings.blocks[start..] {
            _ if !self.dropped.is_empty() => self.apply_with_gaps(postings, start),
            [only] => *only += self.output.start,
            numbers => numbers.iter_mut().for_each(|number| *number += self.output.start),
        }
    }

    fn apply_with_gaps(&self, postings: &mut Postings, start: usize) {
        let mut kept = start;
        for at in start..postings.blocks.len() {
            let Some(number) = self.new_number(postings.blocks[at]) else {
                postings.seen = None;
                continue;
            };
            postings.blocks[kept] = number;
            if let Some(&lines) = postings.lines.get(at) {
                postings.lines[kept] = lines;
            }
            if let Some(&sections) = postings.sections.get(at) {
                postings.sections[kept] = sections;
            }
            kept += 1;
        }
        postings.blocks.truncate(kept);
        postings.sections.truncate(kept);
        postings.lines.truncate(kept);
    }
}
