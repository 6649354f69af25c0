//! What the index knows of the text of an entry that has no mark: the checksums of its blocks' sections. They are of
//! the decoded text, so they hold in a file that has since been renamed, compressed or added to.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{BufRead, BufReader, Read};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use spoor_catalog::{FileEntry, FileOutcome, Mark};
use spoor_records::{SectionSum, is_asides, own_records, section_sums};
use spoor_segment::Candidate;

use crate::pipeline::fetch::whole_copy::without_overlaps;
use crate::pipeline::text::marks::Marker;

/// Of text that lies in no block, such as a table's header.
const SLACK_MAX: u64 = 1 << 20;
const SKIPPED_LINES_MAX: usize = 16;

#[derive(Serialize, Deserialize)]
pub(super) enum Checksums {
    Sections {
        sums: Vec<SectionSum>,
        slack: usize,
    },
    /// Of a file that has no blocks, or has lost some. It shows nothing if the file was compressed.
    Digest(Mark),
}

impl Checksums {
    /// `rows` are those that the index has of the entry.
    pub fn of(entry: &FileEntry, rows: Vec<Candidate>) -> Option<Self> {
        let of_gap = || postcard::from_bytes(&entry.facts.checksums).ok();
        Self::of_rows(entry, rows).or_else(of_gap).or(Self::digest_of(entry))
    }

    pub fn digest_of(entry: &FileEntry) -> Option<Self> {
        let bytes = entry.file.version.size;
        entry.facts.digest.filter(|_| bytes > 0).map(|hash| Self::Digest(Mark { bytes, hash }))
    }

    fn of_rows(entry: &FileEntry, mut rows: Vec<Candidate>) -> Option<Self> {
        let FileOutcome::Indexed { records: records @ 1.., log_bytes, .. } = entry.outcome else {
            return None;
        };
        rows.retain(|row| !is_asides(&row.info));
        rows.iter().map(|row| own_records(&row.info)).sum::<Option<u64>>().filter(|held| *held == records)?;
        let blocks = without_overlaps(rows)?;
        // A rest's blocks still have the text of the lines that were taken.
        (blocks.iter().map(|block| u64::from(block.info.records)).sum::<u64>() == records).then_some(())?;
        let sums = blocks.iter().map(|block| section_sums(&block.info)).collect::<Option<Vec<_>>>()?.concat();
        let slack = log_bytes.saturating_sub(sums.iter().map(|sum| sum.bytes as u64).sum());
        (slack <= SLACK_MAX).then_some(Self::Sections { sums, slack: slack as usize })
    }
}

/// The part of a text that some checksums have yet to be compared with.
struct Window<R> {
    text: R,
    start: u64,
    bytes: Vec<u8>,
    marker: Marker,
}

impl<R: Read> Window<R> {
    /// It never goes back. What cannot be decoded is for indexing to report.
    fn at(&mut self, start: u64, length: usize) -> &[u8] {
        self.bytes.drain(..((start - self.start) as usize).min(self.bytes.len()));
        self.start = start;
        let held = self.bytes.len();
        self.text.by_ref().take(length.saturating_sub(held) as u64).read_to_end(&mut self.bytes).ok();
        self.marker.add(&self.bytes[held..]);
        &self.bytes
    }
}

/// How much of `text` lies before the section. A copy that was put together has its header only nearly as it was
/// written, so `slack` may be a little off.
fn skipped_before(sum: &SectionSum, text: &[u8], slack: usize) -> Option<usize> {
    let line_ends = (0..text.len()).filter(|&at| slack > 0 && matches!(text[at], b'\r' | b'\n'));
    let between_lines = line_ends.take(SKIPPED_LINES_MAX).flat_map(|at| [at, at + 1]);
    let mut places = [slack, 0].into_iter().take(1 + usize::from(slack > 0)).chain(between_lines);
    places.find(|&at| text.get(at..at + sum.bytes).is_some_and(|section| sum.holds_for(section)))
}

/// For each text that is known by checksums, its length if the text starts with it. The text is read once, and only as far as any of them fits.
pub(super) fn lengths_in(text: impl Read, all: &[Option<Arc<Checksums>>]) -> Vec<Option<u64>> {
    let mut lengths = vec![None; all.len()];
    let (mut marks, mut next) = (Vec::new(), BinaryHeap::new());
    for (at, checksums) in all.iter().enumerate() {
        match checksums.as_deref() {
            Some(Checksums::Sections { slack, .. }) => next.push(Reverse((0, at, 0, *slack))),
            Some(Checksums::Digest(mark)) => marks.push((at, *mark)),
            None => {}
        }
    }
    let marker = Marker::stopping_at(marks.iter().map(|(_, mark)| mark.bytes));
    let mut window = Window { text, start: 0, bytes: Vec::new(), marker };
    while let Some(Reverse((start, at, section, slack))) = next.pop() {
        let Some(Checksums::Sections { sums, .. }) = all[at].as_deref() else { continue };
        let Some(sum) = sums.get(section) else {
            lengths[at] = Some(start);
            continue;
        };
        if let Some(skipped) = skipped_before(sum, window.at(start, sum.bytes + 2 * slack + 8), slack) {
            let end = start + (skipped + sum.bytes) as u64;
            next.push(Reverse((end, at, section + 1, slack.saturating_sub(skipped))));
        }
    }
    let Window { text, mut marker, .. } = window;
    let longest = marks.iter().map(|(_, mark)| mark.bytes).max().unwrap_or_default();
    let mut rest = BufReader::new(text.take(longest.saturating_sub(marker.mark().bytes)));
    while let Ok(piece @ [_, ..]) = rest.fill_buf() {
        let length = piece.len();
        marker.add(piece);
        rest.consume(length);
    }
    for (at, mark) in marks {
        lengths[at] = marker.has_passed(mark).then_some(mark.bytes);
    }
    lengths
}
