//! Blocks that share their bytes, and each own some of the records in them.

use spoor_model::{BlockInfo, TimeRange};

use super::resume::Resume;
use crate::codec::{self, Entry};
use crate::edition::Change;
use crate::text::Span;
use crate::{Block, OwnedBlock, RawRecord, Sections, narrow};

impl Block<'_> {
    /// Whether it was read by an edition that cuts up to [`Sections::MOST`] sections, and not eight. No node of format 5 can read such a block.
    pub fn has_finer_sections(&self) -> bool {
        self.context.edition.has(Change::FinerSections)
    }

    /// The number of the record that starts each section but the first.
    pub fn section_starts(&self) -> impl Iterator<Item = u64> + use<> {
        let cuts = Resume::decode(self.resume).map(|resume| resume.cuts);
        cuts.unwrap_or_default().into_iter().scan(self.first_record, |start, cut| {
            *start += u64::from(cut.records);
            Some(*start)
        })
    }

    /// The records that the beginning of one of its records gave, when the file ended there.
    pub fn records_in<'a>(&self, beginning: RawRecord<'a>) -> Vec<RawRecord<'a>> {
        let (mut framer, mut spans) =
            (Resume::decode(self.resume).expect("it was just written").head.framer, Vec::new());
        framer.frame_block(&self.bytes[..beginning.range().end], usize::MAX, &mut spans);
        let within = |span: Span| {
            let (start, end) = (span.start as usize, span.end as usize);
            let bytes = beginning
                .bytes
                .get(start.saturating_sub(beginning.offset)..end.checked_sub(beginning.offset)?)?;
            Some(RawRecord { offset: start.max(beginning.offset), bytes, ..beginning })
        };
        spans.into_iter().filter_map(within).filter(|it| !it.bytes.is_empty()).collect()
    }

    /// The lines of the file that were joined, sorted by the [offset](RawRecord::offset) of the record that each is now a piece of.
    pub fn pieces(&self) -> Vec<(usize, &[u8])> {
        let Some(written) = self.written else { return Vec::new() };
        let mut framer = Resume::decode(self.resume).expect("the block was opened by it").head.framer;
        let (_, runs) = framer.frame_block(written, usize::MAX, &mut Vec::new());
        let records = runs.iter().flat_map(|run| run.origins.chunk_by(|a, b| a.0 == b.0));
        let pieces = records
            .filter(|it| it.len() > 1)
            .flatten()
            .map(|(record, place)| (*record, &written[place.clone()]));
        pieces.map(|(record, line)| (record, line.strip_suffix(b"\n").unwrap_or(line))).collect()
    }

    /// Turns a description of this block into that of a copy, and gives the copy's sidecar too.
    pub fn as_copy(&self, info: BlockInfo) -> (BlockInfo, Vec<u8>) {
        let mut resume = Resume::decode(&info.resume).expect("the block was opened by it");
        resume.head.entry = Entry::Copy;
        resume.cuts.iter_mut().for_each(|cut| (cut.entry, cut.raw_bytes) = (None, 0));
        (BlockInfo { raw: 0..0, resume: resume.encode(), ..info }, codec::copy_of(self.written()))
    }
}

/// `indexes` count from the block's first record. They must rise, and not be empty.
impl Block<'_> {
    /// Like `info`, for a block that has only these of the records.
    pub fn info_of(&self, indexes: &[u32], time: TimeRange) -> BlockInfo {
        let number = |index: u32| self.first_record + u64::from(index);
        let runs =
            indexes.chunk_by(|a, b| a + 1 == *b).map(|run| number(run[0])..number(run[run.len() - 1]) + 1);
        let resume =
            Resume { owned: runs.collect(), ..Resume::decode(self.resume).expect("it was just written") };
        BlockInfo { resume: resume.encode(), ..self.info(time) }
    }

    /// A block that has only these of the records, and only the sections that they lie in. It is for one that
    /// [`crate::read_file`] gave.
    pub fn part(&self, indexes: &[u32]) -> OwnedBlock {
        let section_of = |index: u32| {
            self.section_starts().take_while(|&start| start <= self.first_record + u64::from(index)).count()
        };
        let (first, last) = (section_of(indexes[0]), section_of(indexes[indexes.len() - 1]));
        let whole = self.info_of(indexes, TimeRange::EMPTY);
        let cuts = Resume::decode(&whole.resume).expect("it was just written").cuts;
        let offset: u32 = cuts[..first].iter().map(|cut| cut.bytes).sum();
        let mut info = narrow(&whole, Sections::between(first as u8, last as u8)).unwrap_or(whole);

        let skipped = (info.first_record - self.first_record) as usize;
        let part_of = |text: &[u8]| text[offset as usize..][..info.bytes as usize].to_vec();
        let (bytes, written) = (part_of(self.bytes), self.written.map(part_of));
        let moved = |span: &Span| Span { start: span.start - offset, end: span.end - offset };
        let spans = self.spans[skipped..][..info.records as usize].iter().map(moved).collect();
        let mut context = self.context.clone();
        context.owned = Some(indexes.iter().map(|index| index - skipped as u32).collect());
        for (records, _) in &mut context.envelopes.0 {
            *records = records.start.saturating_sub(skipped)..records.end.saturating_sub(skipped);
        }
        context.envelopes.truncate(info.records as usize);

        let mut resume = Resume::decode(&info.resume).expect("it was just written");
        let sidecar = if matches!(resume.head.entry, Entry::Copy | Entry::WithinCopy { .. }) {
            resume.head.entry = Entry::Copy;
            info.resume = resume.encode();
            codec::copy_of(written.as_ref().unwrap_or(&bytes))
        } else if resume.entries().any(Entry::needs_sidecar) {
            self.sidecar.to_vec()
        } else {
            Vec::new()
        };
        OwnedBlock { info, bytes, written, spans, context, sidecar }
    }
}
