//! Puts lines that arrive in any order newest first, in bounded memory.
//!
//! Blocks are read newest first, so lines normally leave soon after they arrive. When the blocks' time
//! ranges overlap heavily nothing can leave until the end, and sorted runs go to a temporary file.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};

use crate::lines::Hit;
use crate::position::Position;

/// What a hit costs besides its text.
const HIT_OVERHEAD_BYTES: usize = 112;
const FILE_BUFFER_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Merge {
    runs: BinaryHeap<Run>,
    lines: u64,
    memory_bytes: usize,
}

struct Run {
    head: Hit,
    rest: Rest,
}

enum Rest {
    Memory(std::vec::IntoIter<Hit>),
    File { input: BufReader<std::fs::File>, remaining: u64 },
}

impl Merge {
    /// `hits` are newest first.
    pub fn push(&mut self, hits: Vec<Hit>) {
        self.lines += hits.len() as u64;
        self.memory_bytes += hits.iter().map(cost).sum::<usize>();
        let mut rest = hits.into_iter();
        self.runs.extend(rest.next().map(|head| Run { head, rest: Rest::Memory(rest) }));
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
        if frontier.is_some_and(|frontier| run.head.position <= *frontier) {
            return Ok(None);
        }
        self.lines -= 1;
        if matches!(run.rest, Rest::Memory(_)) {
            self.memory_bytes -= cost(&run.head);
        }
        Ok(Some(match run.rest.next()? {
            Some(next) => std::mem::replace(&mut run.head, next),
            None => PeekMut::pop(run).head,
        }))
    }

    /// Forgets all but the newest `count` lines, and gives the position of the oldest kept. Does nothing
    /// once lines are in files, where they must stay.
    pub fn keep_newest(&mut self, count: u64) -> io::Result<Option<Position>> {
        if self.runs.iter().any(|run| matches!(run.rest, Rest::File { .. })) {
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
        let (in_memory, in_files): (Vec<_>, Vec<_>) =
            self.runs.drain().partition(|run| matches!(run.rest, Rest::Memory(_)));
        let mut sorted = Self { runs: in_memory.into(), lines: self.lines, memory_bytes: self.memory_bytes };
        (self.runs, self.memory_bytes) = (in_files.into(), 0);
        let Some(head) = sorted.pop(None)? else { return Ok(()) };

        let mut output = BufWriter::with_capacity(FILE_BUFFER_BYTES, tempfile::tempfile()?);
        let (mut remaining, mut encoded) = (0, Vec::new());
        while let Some(hit) = sorted.pop(None)? {
            encoded.clear();
            encoded = postcard::to_extend(&hit, encoded).map_err(io::Error::other)?;
            output.write_all(&encoded.len().to_le_bytes())?;
            output.write_all(&encoded)?;
            remaining += 1;
        }
        let mut file = output.into_inner()?;
        file.rewind()?;
        let input = BufReader::with_capacity(FILE_BUFFER_BYTES, file);
        self.runs.push(Run { head: head.detached(), rest: Rest::File { input, remaining } });
        Ok(())
    }
}

fn cost(hit: &Hit) -> usize {
    HIT_OVERHEAD_BYTES + hit.raw.len() + hit.fields.len()
}

impl Rest {
    fn next(&mut self) -> io::Result<Option<Hit>> {
        match self {
            Self::Memory(hits) => Ok(hits.next()),
            Self::File { remaining: 0, .. } => Ok(None),
            Self::File { input, remaining } => {
                *remaining -= 1;
                let mut length = [0; size_of::<usize>()];
                input.read_exact(&mut length)?;
                let mut encoded = vec![0; usize::from_le_bytes(length)];
                input.read_exact(&mut encoded)?;
                postcard::from_bytes(&encoded).map(Some).map_err(io::Error::other)
            }
        }
    }
}

impl Ord for Run {
    fn cmp(&self, other: &Self) -> Ordering {
        self.head.position.cmp(&other.head.position)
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
