//! Finds the texts that have some of a version's dated lines, by hunting a few of those in the index. No name is needed.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::io::Read;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::Mutex;
use spoor_catalog::FileEntry;
use spoor_model::{CopyPolicy, FIRST_ASIDE, FileId, SegmentMeta, TimeRange, Timestamp};
use spoor_query::{Expr, Pattern, Test};
use spoor_records::{Block, BlockReader, Following, Parser, RawRecord, follow_file, is_of_rows};
use spoor_segment::{Candidate, Plan, Scope, SegmentError, SegmentReader};
use spoor_store::ReadError;
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_64;

use super::lines::Surveyor;
use super::opening::Opening;
use super::subject::{Context, Subject, blocking, unavailable};
use crate::pipeline::text::decoding::unless_undecodable;
use crate::readable::is_damage;

/// At each end of a block.
const RECORDS_SEARCHED: usize = 16;
const BYTES_HUNTED: usize = 4 << 10;
const WORDS_HUNTED: usize = 6;
/// For one line. It takes as many logs with its words at its time to hide the one that has it.
const BLOCKS_MAX: usize = 64;

/// A dated record.
#[derive(Clone)]
pub struct Sample {
    pub number: u64,
    /// Where it ends in the text.
    pub end: u64,
    pub time: Timestamp,
    hash: u64,
    words: Vec<String>,
}

/// The hashes of the samples that a block has. `None` if it cannot be read.
type Held = Option<Vec<u64>>;
/// Its file, its first record and how many it has.
type BlockKey = (FileId, u64, u32);

/// Hunts samples together, so that a block which may have many of them is read once.
pub struct Hunt {
    hashes: Arc<HashSet<u64>>,
    blocks: Mutex<HashMap<BlockKey, Arc<OnceCell<Held>>>>,
}

impl Hunt {
    pub fn of<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> Self {
        Self { hashes: Arc::new(samples.into_iter().map(|it| it.hash).collect()), blocks: Mutex::default() }
    }

    async fn read(
        &self,
        context: &Context<'_>,
        subject: &Subject<'_>,
        row: Candidate,
    ) -> Result<Held, ReadError> {
        let Some(sidecar) =
            unless_damaged(row.sidecar.read(&context.node.config.index.clone().into()).await)?
        else {
            return Ok(None);
        };
        let (info, folder, hashes) = (row.info, subject.folder.clone(), self.hashes.clone());
        let held = move || {
            let mut raw = vec![0; (info.raw.end - info.raw.start) as usize];
            if !raw.is_empty() {
                folder?.open(&info.file.key).ok()?.0.read_exact_at(&mut raw, info.raw.start).ok()?;
            }
            let mut reader = BlockReader::default();
            let block = reader.open(&info, &raw, &sidecar).ok()?;
            Some(block.records().map(|it| xxh3_64(it.bytes)).filter(|it| hashes.contains(it)).collect())
        };
        blocking(held).await
    }
}

pub(super) struct Hunted {
    pub sample: Sample,
    /// The entries that have an equal line.
    pub holders: Vec<FileId>,
}

#[derive(Default)]
pub(super) struct Samples {
    /// The text ends in the middle of a record, or of its compression.
    pub is_unfinished: bool,
    pub is_parquet: bool,
    pub opening: Option<Opening>,
    /// The first of each quarter and the last, since an edit or a window may leave out any of those.
    pub lines: Vec<Sample>,
}

fn quarters(length: usize) -> impl Iterator<Item = usize> {
    (0..4).map(move |quarter| length * quarter / 4)
}

/// Identifiers and numbers first, and then the longest.
fn rarest_words(record: &[u8]) -> Vec<String> {
    let text = String::from_utf8_lossy(&record[..record.len().min(BYTES_HUNTED)]);
    let mut words = Vec::from_iter(text.split(|it: char| it.is_ascii() && !it.is_ascii_alphanumeric()));
    words.truncate(words.len() - usize::from(record.len() > BYTES_HUNTED));
    words.retain(|word| !word.is_empty() && word.is_ascii());
    words.sort_by_key(|word| {
        Reverse((word.len() > 2, word.contains(|it: char| it.is_ascii_digit()), word.len()))
    });
    words.into_iter().take(WORDS_HUNTED).map(str::to_owned).collect()
}

impl Samples {
    /// With `is_start_enough` it reads only the first block.
    pub fn read(mut of: Surveyor, is_start_enough: bool, stored: &mut dyn Read) -> Result<Self, ReadError> {
        of.settings.copy = CopyPolicy::Auto;
        let (offset, mut parser, mut opening, mut all) = (Cell::new(0), Parser::default(), None, Vec::new());
        let mut sink = |block: &Block<'_>| {
            opening = opening.or_else(|| Opening::of(block));
            let is_new =
                |raw: &RawRecord<'_>| raw.number < FIRST_ASIDE && offset.get() + raw.offset as u64 >= of.from;
            let mut sample = |raw| Sample::of(&mut parser, block, raw, offset.get());
            let records = Vec::from_iter(block.records().filter(is_new));
            for from in quarters(records.len()) {
                all.extend(records[from..].iter().copied().take(RECORDS_SEARCHED).find_map(&mut sample));
            }
            all.extend(records.into_iter().rev().take(RECORDS_SEARCHED).find_map(sample));
            if is_start_enough { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let on_text = &mut |text: &[u8]| offset.update(|it| it + text.len() as u64);
        let following = Following { is_open: of.is_open, on_text, earlier_asides: None, first_time: None };
        let read =
            follow_file(stored, of.file.clone(), &of.settings, Default::default(), following, &mut sink);
        let places = quarters(all.len()).chain([all.len().saturating_sub(1)]);
        let mut lines = Vec::from_iter(places.filter_map(|at| all.get(at).cloned()));
        lines.dedup_by_key(|it| it.number);
        let summary = unless_undecodable(read)?.unwrap_or_default();
        let is_unfinished = summary.is_unfinished || summary.unreadable.is_some();
        Ok(Self {
            is_unfinished,
            is_parquet: summary.encodings.iter().any(|it| it == "parquet"),
            opening,
            lines,
        })
    }
}

/// A damaged segment must not hold up every new file of its times. Clues and names still lead to its entries.
fn unless_damaged<T>(read: Result<T, SegmentError>) -> Result<Option<T>, ReadError> {
    read.map(Some).or_else(|error| if is_damage(&error) { Ok(None) } else { Err(unavailable(error)) })
}

impl Sample {
    /// `offset` is where the block starts in the text.
    fn of(parser: &mut Parser, block: &Block<'_>, raw: RawRecord<'_>, offset: u64) -> Option<Self> {
        let record = parser.parse(block, raw);
        record.has_own_time().then(|| Self {
            number: raw.number,
            end: offset + raw.range().end as u64,
            time: record.time(),
            hash: xxh3_64(raw.bytes),
            words: rarest_words(raw.bytes),
        })
    }

    /// For a file's first block.
    pub fn of_first(block: &Block<'_>) -> Option<Self> {
        let mut parser = Parser::default();
        block.records().take(RECORDS_SEARCHED).find_map(|raw| Self::of(&mut parser, block, raw, 0))
    }

    /// The entries of the subject's source that have an equal line, or may have if that cannot be read.
    pub async fn holders(
        &self,
        context: &Context<'_>,
        subject: &Subject<'_>,
    ) -> Result<Vec<FileEntry>, ReadError> {
        self.holders_in(&Hunt::of([self]), context, subject).await
    }

    /// The same, as a part of a hunt that is of this sample too.
    pub async fn holders_in(
        &self,
        hunt: &Hunt,
        context: &Context<'_>,
        subject: &Subject<'_>,
    ) -> Result<Vec<FileEntry>, ReadError> {
        let mut holders: Vec<FileEntry> = Vec::new();
        let segments = context.ledger.snapshot().segments().map(|it| (&*it.meta, &it.hidden[..]));
        for row in
            self.rows(context, subject, Vec::from_iter(segments.filter(|(it, _)| self.is_near(it)))).await?
        {
            let file = row.info.file.clone();
            if holders.iter().all(|it| it.file.id != file.id)
                && self.may_be_in(hunt, context, subject, row).await?
            {
                holders.extend(context.ledger.entry_of(&file).await.map_err(unavailable)?);
            }
        }
        Ok(holders)
    }

    /// One of these files that has an equal line. Their segments are uploaded, but not committed.
    pub async fn holder_among(
        &self,
        hunt: &Hunt,
        context: &Context<'_>,
        subject: &Subject<'_>,
        (files, segments): (&[FileId], &[SegmentMeta]),
    ) -> Result<Option<FileId>, ReadError> {
        let segments = Vec::from_iter(segments.iter().filter(|it| self.is_near(it)).map(|it| (it, &[][..])));
        for row in self.rows(context, subject, segments).await? {
            let id = row.info.file.id;
            if files.contains(&id) && self.may_be_in(hunt, context, subject, row).await? {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    fn is_near(&self, segment: &SegmentMeta) -> bool {
        segment.time.overlaps(TimeRange::at(self.time)) && !segment.objects.is_empty()
    }

    /// Takes each segment with its hidden files.
    async fn rows(
        &self,
        context: &Context<'_>,
        subject: &Subject<'_>,
        segments: Vec<(&SegmentMeta, &[FileId])>,
    ) -> Result<Vec<Candidate>, ReadError> {
        let words = self.words.iter().map(|word| Expr::anywhere(Test::Pattern(Pattern::word(word))));
        let (plan, time, source) =
            (Plan::new(&Expr::all(words)), TimeRange::at(self.time), subject.file.source);
        let mut rows = Vec::new();
        for (meta, hidden) in segments {
            if meta.sources.contains(&source) && rows.len() < BLOCKS_MAX {
                let scope = Scope { time, sources: Some(vec![source]), hidden: hidden.to_vec() };
                let read = async {
                    let reader = SegmentReader::new(context.node.config.index.clone().into(), meta)?;
                    reader.blocks(&reader.probe(&plan, &scope).await?, &scope).await
                };
                rows.extend(unless_damaged(read.await)?.unwrap_or_default());
            }
        }
        rows.truncate(BLOCKS_MAX);
        Ok(rows)
    }

    async fn may_be_in(
        &self,
        hunt: &Hunt,
        context: &Context<'_>,
        subject: &Subject<'_>,
        row: Candidate,
    ) -> Result<bool, ReadError> {
        // An object is written whole, so marks tell all that matters of any but a table's.
        if subject.folder.is_none() && !is_of_rows(&row.info) {
            return Ok(true);
        }
        let key = (row.info.file.id, row.info.first_record, row.info.records);
        let block = hunt.blocks.lock().entry(key).or_default().clone();
        let held = block.get_or_try_init(|| hunt.read(context, subject, row)).await?;
        Ok(held.as_ref().is_none_or(|it| it.contains(&self.hash)))
    }
}
