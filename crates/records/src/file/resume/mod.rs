//! What is stored to read a block again, or only some of its sections.

mod older;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use spoor_model::{BlockInfo, FIRST_ASIDE};

use crate::codec::{Checksum, Entry, checksum};
use crate::edition::{Change, Edition};
use crate::formats::Context;
use crate::framing::Framer;
use crate::shape::{LineHabits, Shape};
use crate::time::{FirstTimes, Habits, Inherited, TimeSettings};
use crate::{ReadError, Sections};

/// The first byte of a resume point. `older` has those of earlier releases.
const FORMAT: u8 = 16;
/// The same where `owned` is not empty, so that counting need not decode the others.
const PART_FORMAT: u8 = 17;

/// The contents of `BlockInfo::resume`.
pub(crate) struct Resume {
    pub edition: Edition,
    pub head: Head,
    /// One for each section but the first.
    pub cuts: Vec<Cut>,
    pub inherited: Inherited,
    pub habits: (LineHabits, Habits),
    pub shape: Shape,
    /// The records that are this block's, as runs of their numbers. Empty if all are.
    pub owned: Vec<Range<u64>>,
    pub first_times: FirstTimes,
}

/// Because the settings are in here, changing a source's settings never changes a record that is already indexed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    pub entry: Entry,
    /// Of the first section.
    pub checksum: Checksum,
    /// As it stood at the start of the block.
    pub framer: Framer,
    /// Splitting at line ends gives the same records as `framer`, and is quicker.
    pub plain_lines: bool,
    pub time: TimeSettings,
}

/// Where one section ends and the next starts.
#[derive(Serialize, Deserialize)]
pub(crate) struct Cut {
    /// Of the section that ends.
    pub bytes: u32,
    pub records: u32,
    /// How much further into the log file than the section before it the one that ends reaches.
    pub raw_bytes: u64,
    /// A way in that is nearer than the last, and how far into the block's range of the log file it is.
    pub entry: Option<(Entry, u64)>,
    /// None if it has not changed.
    pub framer: Option<Framer>,
    /// Of the section that starts.
    pub checksum: Checksum,
}

impl Resume {
    pub fn new(head: Head, cuts: Vec<Cut>, context: &Context) -> Self {
        let (inherited, habits) = (context.inherited.clone(), (context.habits, context.time.habits));
        let (shape, first_times) = (context.shape.clone(), context.first_times.clone());
        Self {
            edition: context.edition,
            head,
            cuts,
            inherited,
            habits,
            shape,
            owned: Vec::new(),
            first_times,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let Self { head, cuts, inherited, habits, shape, owned, first_times, .. } = self;
        let format = if owned.is_empty() { FORMAT } else { PART_FORMAT };
        older::encode(self)
            .unwrap_or_else(|| {
                postcard::to_extend(&(head, cuts, inherited, habits, shape, owned, first_times), vec![format])
            })
            .expect("writing to a vector cannot fail")
    }

    fn with_all_parts(edition: Edition, bytes: &[u8]) -> postcard::Result<Self> {
        let ((head, cuts, inherited, habits, shape, owned), rest) = postcard::take_from_bytes(bytes)?;
        let first_times = match edition.has(Change::FirstTimes) {
            true => postcard::from_bytes(rest)?,
            false => FirstTimes::default(),
        };
        Ok(Self { edition, head, cuts, inherited, habits, shape, owned, first_times })
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, ReadError> {
        let damaged = || ReadError::Damaged("the block's resume point is unreadable".into());
        let decoded = match bytes.split_first().ok_or_else(damaged)? {
            (&(FORMAT | PART_FORMAT), rest) => Self::with_all_parts(Edition::default(), rest),
            (&format, rest) => older::decode(format, rest).ok_or_else(|| {
                ReadError::Refused(format!("block format {format} is not known to this version"))
            })?,
        };
        let mut resume = decoded.map_err(|_| damaged())?;
        resume.head.framer.edition = resume.edition;
        Ok(resume)
    }

    /// None if the block owns all its records.
    pub fn owned_indexes(&self, info: &BlockInfo) -> Option<Vec<u32>> {
        let (first, end) = (info.first_record, info.first_record.saturating_add(info.records.into()));
        let numbers = self.owned.iter().flat_map(|run| run.start.max(first)..run.end.min(end));
        let indexes = numbers.map(|number| (number - first) as u32).take(info.records as usize);
        (!self.owned.is_empty()).then(|| indexes.collect())
    }

    /// Every way into the block. A file's first needs no sidecar, but its later ones do.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        [self.head.entry].into_iter().chain(self.cuts.iter().filter_map(|cut| Some(cut.entry?.0)))
    }

    /// Each section's length and checksum, in a block of this length.
    pub fn sections(&self, block_bytes: usize) -> Vec<(usize, Checksum)> {
        let lengths = self.cuts.iter().map(|cut| cut.bytes as usize);
        let last = block_bytes.saturating_sub(lengths.clone().sum());
        let checksums = [self.head.checksum].into_iter().chain(self.cuts.iter().map(|cut| cut.checksum));
        lengths.chain([last]).zip(checksums).collect()
    }
}

/// Whether the block holds no records of the file, but the text between them.
pub fn is_asides(info: &BlockInfo) -> bool {
    info.first_record >= FIRST_ASIDE
}

/// How many records opening the block gives. That is fewer than `info.records` if some belong to another block, for
/// their stray times. None if its description is unreadable.
pub fn own_records(info: &BlockInfo) -> Option<u64> {
    match info.resume.first() {
        Some(&format) if format == PART_FORMAT || older::is_of_a_part(format) => {
            Some(Resume::decode(&info.resume).ok()?.owned_indexes(info)?.len() as u64)
        }
        _ => Some(info.records.into()),
    }
}

/// Their numbers, in order.
pub fn own_numbers(info: &BlockInfo) -> Option<Vec<u64>> {
    let indexes = Resume::decode(&info.resume).ok()?.owned_indexes(info);
    let indexes = indexes.unwrap_or_else(|| (0..info.records).collect());
    Some(indexes.into_iter().map(|index| info.first_record + u64::from(index)).collect())
}

/// Those of its records that an earlier version of its file had. None are known if its description is unreadable.
pub fn first_times_in(info: &BlockInfo) -> FirstTimes {
    Resume::decode(&info.resume).map(|resume| resume.first_times).unwrap_or_default()
}

/// What a section's text can be known by, wherever it stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SectionSum {
    pub bytes: usize,
    checksum: Checksum,
}

impl SectionSum {
    pub fn holds_for(&self, text: &[u8]) -> bool {
        checksum(text) == self.checksum
    }
}

/// In order. None if the block's description is unreadable.
pub fn section_sums(info: &BlockInfo) -> Option<Vec<SectionSum>> {
    let sections = Resume::decode(&info.resume).ok()?.sections(info.bytes as usize);
    Some(sections.into_iter().map(|(bytes, checksum)| SectionSum { bytes, checksum }).collect())
}

/// If not, the block may be opened with an empty one.
pub fn needs_sidecar(info: &BlockInfo) -> bool {
    Resume::decode(&info.resume).is_ok_and(|resume| resume.head.entry.needs_sidecar())
}

/// The first to the last of `sections`, which must not be empty, as a block with the same time and sidecar.
///
/// None if that is the whole block, or if its description is unreadable, which opening it will report.
pub fn narrow(info: &BlockInfo, sections: Sections) -> Option<BlockInfo> {
    if sections == Sections::ALL {
        return None;
    }
    let Resume { edition, mut head, mut cuts, inherited, habits, shape, owned, mut first_times } =
        Resume::decode(&info.resume).ok()?;
    let (first, last) = sections.hull().into_inner();
    let (first, last) = (usize::from(first), usize::from(last).min(cuts.len()));
    if first > last || last - first == cuts.len() {
        return None;
    }

    let mut info = info.clone();
    if last < cuts.len() {
        let through = &cuts[..=last];
        info.bytes = through.iter().try_fold(0u32, |sum, cut| sum.checked_add(cut.bytes))?;
        info.records = through.iter().try_fold(0u32, |sum, cut| sum.checked_add(cut.records))?;
        info.raw.end = through.iter().try_fold(info.raw.start, |end, cut| end.checked_add(cut.raw_bytes))?;
        cuts.truncate(last);
    }
    // Both count from the start of the block's range.
    let (mut raw_start, mut raw_reached) = (0u64, 0u64);
    for cut in cuts.drain(..first) {
        info.bytes = info.bytes.checked_sub(cut.bytes)?;
        info.records = info.records.checked_sub(cut.records)?;
        info.first_record = info.first_record.checked_add(cut.records.into())?;
        raw_reached = raw_reached.checked_add(cut.raw_bytes)?;
        (head.entry, raw_start) = cut.entry.or_else(|| head.entry.further(raw_start, cut.bytes))?;
        head.framer = cut.framer.unwrap_or(head.framer);
        head.checksum = cut.checksum;
    }
    info.raw.start = info.raw.start.checked_add(raw_start).filter(|&start| start <= info.raw.end)?;
    if let Some(cut) = cuts.first_mut() {
        cut.raw_bytes = cut.raw_bytes.checked_add(raw_reached)?.checked_sub(raw_start)?;
    }
    // These count from the old start. Should the result be narrowed again, its head still leads everywhere.
    cuts.iter_mut().for_each(|cut| cut.entry = None);
    first_times.keep_to(info.first_record..info.first_record.saturating_add(info.records.into()));
    info.resume = Resume { edition, head, cuts, inherited, habits, shape, owned, first_times }.encode();
    Some(info)
}
