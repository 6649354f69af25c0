//! Tells whether today's reading of a block is the one that an earlier release indexed.
//!
//! It reads the text both ways and compares, so no list of what a release changed can be wrong or forgotten.

use spoor_model::{BlockInfo, LineEnd, ReadSettings, TimeRange};

use super::bookkeeping::Bookkeeping;
use super::resume::{Head, Resume};
use crate::edition::{Change, Edition, Framing};
use crate::formats::Layout;
use crate::framing::{Framer, may_be_batch};
use crate::record::ports::has_port;
use crate::record::spaced_bytes::has_spaced_bytes;
use crate::{Block, BlockReader, OwnedBlock, Parser, Record, section_sums};

#[derive(Default)]
pub struct ReadingComparison {
    reader: BlockReader,
    parsers: [Parser; 2],
    /// The times of the records so far that [lack a zone](Record::lacks_zone), which no earlier release noted.
    pub unzoned: Option<TimeRange>,
}

impl ReadingComparison {
    /// Whether these indexed blocks, one after another, have this block's text and give its records, times and fields.
    pub fn is_alike(&mut self, block: &Block<'_>, indexed: &[BlockInfo]) -> bool {
        let ([parser, old_parser], mut text, mut records) =
            (&mut self.parsers, block.written(), block.records());
        let mut is_next = |info: &BlockInfo| {
            let bytes = text.split_off(..info.bytes as usize)?;
            let mut rest = bytes;
            for sum in section_sums(info)? {
                rest.split_off(..sum.bytes).filter(|section| sum.holds_for(section))?;
            }
            let old = self.reader.open_whole(info, bytes).ok()?;
            let is_same = |was| {
                let Some(is) = records.next().map(|is| parser.parse(block, is)) else { return false };
                if is.lacks_zone() {
                    self.unzoned =
                        Some(self.unzoned.unwrap_or(TimeRange::EMPTY).hull(TimeRange::at(is.time())));
                }
                are_alike(&is, &old_parser.parse(&old, was))
            };
            old.records().all(is_same).then_some(())
        };
        indexed.iter().all(|info| is_next(info).is_some()) && records.next().is_none()
    }
}

/// Whether a [`Reading::version`](spoor_model::Reading::version) before this one indexed it.
pub fn is_read_before(block: &BlockInfo, version: u16) -> bool {
    Resume::decode(&block.resume).is_ok_and(|resume| resume.edition < Edition::of_reading(version))
}

/// True too if its description is unreadable.
pub fn is_framed(block: &BlockInfo, framing: Framing) -> bool {
    let Ok(Resume { head: Head { framer, plain_lines, .. }, cuts, .. }) = Resume::decode(&block.resume)
    else {
        return true;
    };
    match (framing, &framer.layout) {
        (Framing::Any, _) => true,
        (Framing::Json, layout) => layout.is_json(),
        (Framing::Page, _) => {
            let later = cuts.iter().filter_map(|cut| cut.framer.as_ref());
            !plain_lines && Framer::may_meet_page([&framer].into_iter().chain(later))
        }
        (Framing::CloudWatch, layout) => layout.is_cloudwatch(),
        (Framing::SeveralLines, Layout::Lines { .. }) => framer.line_end == 0 || !plain_lines,
        (Framing::SeveralLines, Layout::Columns(header)) => header.has_quotes() && !plain_lines,
        (Framing::SeveralLines, layout) => {
            matches!(layout, Layout::Counted | Layout::Rows(_)) && !plain_lines
        }
    }
}

/// Settings that cut and date a file's records as this block's were. Only the encoding and the policy on copies are `today`'s.
pub fn settings_of(block: &BlockInfo, today: &ReadSettings) -> Option<ReadSettings> {
    let Resume { head: Head { framer, time, .. }, shape, .. } = Resume::decode(&block.resume).ok()?;
    let line_end = match framer.line_end {
        b'\n' => LineEnd::Lf,
        b'\r' => LineEnd::Cr,
        _ => LineEnd::Nul,
    };
    Some(ReadSettings {
        format: framer.layout.format_name().map(str::to_owned),
        time_field: time.field,
        time_format: time.format,
        timezone: time.zone,
        date_order: time.date_order,
        copy: today.copy,
        wrapper: shape.wrapper,
        encoding: today.encoding.clone(),
        line_end: Some(line_end),
        log_format: shape.log_format,
    })
}

/// Whether its file may be a table's bookkeeping, which an earlier release took for a log.
pub fn may_be_no_log(block: &BlockInfo) -> bool {
    Bookkeeping::named(&block.file.key).is_some()
        && Resume::decode(&block.resume).is_ok_and(|resume| resume.edition.lacks(Change::BookkeepingIsNoLog))
}

impl Block<'_> {
    /// Whether its text bears that out.
    pub fn is_bookkeeping(&self) -> bool {
        Bookkeeping::named(&self.file.key).is_some_and(|kind| kind.fills(self.bytes))
    }

    /// Whether it has a batch for a record, or a part of one, which today's reading would cut into several.
    pub fn has_unopened_batch(&self) -> bool {
        self.context.edition.lacks(Change::BatchesOfShippers)
            && self.context.layout.is_json()
            && self.records().any(|raw| may_be_batch(raw.bytes))
    }

    /// The same records with today's times and fields.
    pub fn as_read_today(&self) -> OwnedBlock {
        let mut today = self.to_owned();
        let context = &mut today.context;
        (context.edition, context.time.edition, context.is_undated) = Default::default();
        today
    }

    /// The same records with the fields and readings of this [`Reading::version`](spoor_model::Reading::version).
    pub fn as_read_by(&self, version: u16) -> OwnedBlock {
        let mut then = self.to_owned();
        then.context.edition = Edition::of_reading(version);
        then
    }
}

fn are_alike(new: &Record<'_>, old: &Record<'_>) -> bool {
    let [is, was] = [new, old].map(|record| {
        let (view, table) = (record.view(), record.view().table);
        let time = (record.time(), record.time_doubt(), record.expires_with_its_file());
        let whole = (record.number(), record.raw(), time, record.log_type());
        // A message of pairs had the same fields before it had a format, and no rule is chosen by that one alone.
        let inner_formats = Vec::from_iter(table.inner_formats.iter().filter(|it| **it != "key-value"));
        let wrappers = Vec::from_iter(table.wrappers.iter().map(|it| it.node));
        let shape = (
            table.format,
            inner_formats,
            wrappers,
            &table.doubtful,
            &table.written_values,
            table.has_inner_record,
        );
        let fields =
            table.nodes.all().iter().map(move |node| (view.key(node), node.value, node.kind, node.parent));
        let readings = table.readings.iter().map(|it| (it.node, it.is_of_key, it.text));
        ((whole, shape, view.text), fields, readings)
    });
    let has_other_terms = || {
        old.context.edition.lacks(Change::PortsAfterDots)
            && (has_name_at_two_levels(new) || has_port(new.text()))
            || !old.knows_spaced_bytes() && has_spaced_bytes(new.text())
    };
    is.0 == was.0 && is.1.eq(was.1) && is.2.eq(was.2) && !has_other_terms()
}

/// Which of such fields a name finds has changed too, though the fields have not.
fn has_name_at_two_levels(record: &Record<'_>) -> bool {
    let view = record.view();
    if view.table.wrappers.is_empty() {
        return false;
    }
    let is_level =
        |parent: u32| parent == 0 || view.table.wrappers.iter().any(|it| it.node + 1 == parent as usize);
    let at_levels = view.table.nodes.all().iter().filter(|node| is_level(node.parent));
    let first_step = |node| view.key(node).split(|byte| *byte == b'.').next().map(<[u8]>::to_ascii_lowercase);
    let mut names = Vec::from_iter(at_levels.map(|node| (first_step(node), node.parent)));
    names.sort_unstable();
    names.windows(2).any(|pair| pair[0].0 == pair[1].0 && pair[0].1 != pair[1].1)
}
