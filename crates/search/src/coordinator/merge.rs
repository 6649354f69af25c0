//! Puts lines that arrive in any order newest first, in bounded memory.
//!
//! Blocks are read newest first, so lines normally leave soon after they arrive. When the blocks' time
//! ranges overlap heavily nothing can leave until the end, and sorted runs go to a temporary file.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::lines::Hit;
use crate::position::Position;

/// What a hit costs besides its text.
const HIT_OVERHEAD_BYTES: usize = 112;
const FILE_BUFFER_BYTES: usize = 32 << 10;
/// So many files that have been joined equally often are joined again. Each takes a descriptor and a buffer.
const FILES_PER_JOIN: usize = 16;

#[derive(Default)]
pub struct Merge {
    runs: BinaryHeap<Run>,
    lines: u64,
    memory_bytes: usize,
}

/// Lines in order. Never none.
enum Run {
    Memory(std::vec::IntoIter<Hit>),
    /// Each line follows its position, so only that is held of the next, however long it is.
    File {
        next: Position,
        input: BufReader<std::fs::File>,
        lines: u64,
        joins: u32,
    },
}

impl Merge {
    /// `hits` are newest first.
    pub fn push(&mut self, hits: Vec<Hit>) {
        self.lines += hits.len() as u64;
        self.memory_bytes += hits.iter().map(cost).sum::<usize>();
        self.runs.extend((!hits.is_empty()).then(|| Run::Memory(hits.into_iter())));
    }

    pub fn lines(&self) -> u64 {
        self.lines
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// The newest line, if no line still to come can be newer. `frontier` bounds those.
    pub fn pop(&mut self, frontier: Option<&Position>) -> io::Result<Option<Hit>> {
        let Some(mut run) = self.runs.peek_mut() else { return Ok(None) };
        if frontier.is_some_and(|frontier| run.next() <= frontier) {
            return Ok(None);
        }
        self.lines -= 1;
        let hit = run.take()?;
        if run.joins().is_none() {
            self.memory_bytes -= cost(&hit);
        }
        if run.lines() == 0 {
            PeekMut::pop(run);
        }
        Ok(Some(hit))
    }

    /// Forgets all but the newest `count` lines, and gives the position of the oldest kept. Does nothing
    /// once lines are in files, where they must stay.
    pub fn keep_newest(&mut self, count: u64) -> io::Result<Option<Position>> {
        if self.runs.iter().any(|run| run.joins().is_some()) {
            return Ok(None);
        }
        let mut kept = Vec::new();
        while (kept.len() as u64) < count
            && let Some(hit) = self.pop(None)?
        {
            kept.push(hit.detached());
        }
        let oldest = kept.last().map(|hit| hit.position.clone());
        *self = Self::default();
        self.push(kept);
        Ok(oldest)
    }

    /// Moves every line that is in memory to a file. Blocks.
    pub fn spill(&mut self) -> io::Result<()> {
        self.join(None)?;
        for joins in 0.. {
            if self.runs.iter().filter(|run| run.joins() == Some(joins)).count() < FILES_PER_JOIN {
                break;
            }
            self.join(Some(joins))?;
        }
        Ok(())
    }

    /// Makes one file of the files that have been joined so often, or with None of the lines in memory.
    fn join(&mut self, joins: Option<u32>) -> io::Result<()> {
        let (chosen, others): (Vec<_>, Vec<_>) = self.runs.drain().partition(|run| run.joins() == joins);
        let (lines, memory_bytes) =
            (chosen.iter().map(Run::lines).sum(), std::mem::take(&mut self.memory_bytes));
        let mut sorted = Self { runs: chosen.into(), lines, memory_bytes };
        self.runs = others.into();
        if lines == 0 {
            return Ok(());
        }
        let mut output = BufWriter::with_capacity(FILE_BUFFER_BYTES, tempfile::tempfile()?);
        while let Some(hit) = sorted.pop(None)? {
            write(&mut output, &hit.position)?;
            write(&mut output, &hit)?;
        }
        let mut file = output.into_inner()?;
        file.rewind()?;
        let mut input = BufReader::with_capacity(FILE_BUFFER_BYTES, file);
        self.runs.push(Run::File {
            next: read(&mut input)?,
            input,
            lines,
            joins: joins.map_or(0, |it| it + 1),
        });
        Ok(())
    }
}

fn write(output: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let encoded = postcard::to_stdvec(value).map_err(io::Error::other)?;
    output.write_all(&encoded.len().to_le_bytes())?;
    output.write_all(&encoded)
}

fn read<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let mut length = [0; size_of::<usize>()];
    input.read_exact(&mut length)?;
    let mut encoded = vec![0; usize::from_le_bytes(length)];
    input.read_exact(&mut encoded)?;
    postcard::from_bytes(&encoded).map_err(io::Error::other)
}

fn cost(hit: &Hit) -> usize {
    HIT_OVERHEAD_BYTES + hit.raw.len() + hit.fields.len()
}

impl Run {
    fn next(&self) -> &Position {
        match self {
            Self::Memory(hits) => &hits.as_slice()[0].position,
            Self::File { next, .. } => next,
        }
    }

    fn lines(&self) -> u64 {
        match self {
            Self::Memory(hits) => hits.len() as u64,
            Self::File { lines, .. } => *lines,
        }
    }

    /// None if it is in memory.
    fn joins(&self) -> Option<u32> {
        if let Self::File { joins, .. } = self { Some(*joins) } else { None }
    }

    /// It must be dropped once its last line is taken.
    fn take(&mut self) -> io::Result<Hit> {
        match self {
            Self::Memory(hits) => Ok(hits.next().expect("a run has a line")),
            Self::File { next, input, lines, .. } => {
                let hit = read(input)?;
                *lines -= 1;
                if *lines > 0 {
                    *next = read(input)?;
                }
                Ok(hit)
            }
        }
    }
}

impl Ord for Run {
    fn cmp(&self, other: &Self) -> Ordering {
        self.next().cmp(other.next())
    }
}

impl PartialOrd for Run {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Run {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Run {}

#[test]
fn a_thousand_spills_keep_few_files_open_and_give_every_line_in_order() {
    use spoor_model::{TimeRange, Timestamp};
    let hit = |record: u64| Hit {
        position: Position { record, ..Position::above(TimeRange::at(Timestamp(0))) },
        time_guessed: false,
        fields_cut: false,
        raw: record.to_string().into(),
        fields: Default::default(),
    };
    let mut merge = Merge::default();
    for round in 0..1_000 {
        merge.push(vec![hit(2_000 + round), hit(round)]);
        merge.push(vec![hit(1_999 - round)]);
        merge.spill().unwrap();
        assert!(merge.runs.len() < 3 * FILES_PER_JOIN && merge.memory_bytes() == 0);
    }
    let lines = std::iter::from_fn(|| merge.pop(None).unwrap()).map(|it| it.raw);
    assert!(lines.eq((0..3_000).rev().map(|record| hit(record).raw)));
}
