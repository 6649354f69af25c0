//! One thread's single pass over blocks: each record is parsed once, for the index and for the rules.

use std::collections::HashMap;
use std::sync::OnceLock;

use spoor_alerts::{BatchWriter, rule_hash};
use spoor_model::{SourceId, TimeRange, Timestamp};
use spoor_records::{Block, FormsSeen, Parser, RawRecord};
use spoor_rules::{Combination, Detector, Match, RuleSet, Tally};
use spoor_segment::Builder;

use super::findings::{Findings, cut_of};
use super::strays;
use super::watching::Watching;
use crate::pipeline::admit::Item;
use crate::pipeline::identity::past::Line;
use crate::pipeline::identity::{Print, RecordSum};
use crate::pipeline::pending_blocks::Row;

/// Given each block's file key. Tests set it to stand for a record that panics or hangs.
#[doc(hidden)]
pub static BEFORE_EACH_BLOCK: OnceLock<fn(&str)> = OnceLock::new();

pub(crate) struct Pass {
    rules: RuleSet,
    parser: Parser,
    builder: Builder,
    times: Vec<Timestamp>,
    /// Likewise one for each record, if the block needs them.
    prints: Vec<Print>,
    /// The indexes of the records that the builder has.
    added: Vec<u32>,
    pub detectors: HashMap<SourceId, Detector>,
    pub alerts: BatchWriter,
    pub watching: Watching,
}

/// Only a block of the sixth reading has finer sections, and no node of format 5 reads its segment.
fn pack(prints: &[Print], block: &Block<'_>) -> Vec<u8> {
    Print::pack(prints, block.has_finer_sections())
}

impl Pass {
    pub fn new(rules: RuleSet, alerts: BatchWriter) -> Self {
        let (parser, builder, times, prints, added, detectors, watching) = Default::default();
        Self { rules, parser, builder, times, prints, added, detectors, alerts, watching }
    }

    /// `offset` is where the block starts in its file's text.
    pub fn index(
        &mut self,
        item: &Item,
        block: &Block<'_>,
        offset: u64,
        is_alive: &dyn Fn(),
    ) -> (Vec<Row>, Findings) {
        let Self { rules, parser, builder, times, prints, added, detectors, alerts, .. } = self;
        let Item { file, source, also_in, past, .. } = item;
        BEFORE_EACH_BLOCK.get().inspect(|trap| trap(&file.key));
        let mut detector = item
            .runs_rules
            .then(|| detectors.entry(source.id).or_insert_with(|| Detector::new(rules, source)));
        let (mut range, mut findings) = (TimeRange::EMPTY, Findings::default());
        let (mut lasting, mut seen) = (Vec::new(), FormsSeen::new(block));
        let needs_prints = !block.is_copied();
        times.clear();
        prints.clear();
        added.clear();
        builder.start_block(block);
        let as_before = past.older_reading.map(|version| block.as_read_by(version));
        let pieces = if past.recorded.is_empty() { Vec::new() } else { block.pieces() };
        let is_left_out = |raw: &RawRecord<'_>| item.left_out.binary_search(&raw.number).is_ok();
        if !item.left_out.is_empty() {
            findings.bytes_left_out =
                block.records().filter(is_left_out).map(|raw| raw.bytes.len() as u64 + 1).sum();
        }
        parser.each_run(block, block.records().filter(|raw| !is_left_out(raw)), |run, parser| {
            let (first, added_before) = (times.len(), added.len());
            for (raw, record) in run {
                let (time, end) = (record.time(), offset + raw.range().end as u64);
                findings.doubts.note(record);
                seen.note(record);
                if record.lacks_zone() {
                    findings.unzoned = findings.unzoned.hull(TimeRange::at(time));
                }
                if record.expires_with_its_file() {
                    lasting.push(times.len() as u32);
                } else {
                    findings.expiring = findings.expiring.hull(TimeRange::at(time));
                }
                if record.is_aside() {
                    findings.asides += 1;
                } else if past.notes_cut {
                    let cut = cut_of(record.format(), end, raw.bytes.len());
                    findings.cut = findings.cut.wrapping_add(cut);
                    findings.old_cut =
                        findings.old_cut.wrapping_add(if end <= past.old_bytes { cut } else { 0 });
                }
                let print = needs_prints.then(|| Print::of(record, raw.bytes));
                if !record.is_aside() && !item.needs_copy {
                    findings.sum =
                        findings.sum.plus(print.map_or_else(|| RecordSum::of(raw.bytes), RecordSum::from));
                }
                if record.has_own_time() {
                    findings.stated = findings.stated.hull(TimeRange::at(time));
                }
                // A record that may be a stray waits until the times of all are known. A row that is kept has none.
                if added.is_empty()
                    || item.is_read_as_indexed()
                    || (range.from.minus(strays::GAP)..range.to.plus(strays::GAP)).contains(&time)
                {
                    range = range.hull(TimeRange::at(time));
                    added.push(times.len() as u32);
                }
                times.push(time);
                prints.extend(print);
            }
            builder.add_records(added[added_before..].iter().map(|&index| &run[index as usize - first].1));
            for &(raw, ref record) in run {
                // Slow rules can take minutes over a block, which is no hang.
                is_alive();
                let (time, end) = (record.time(), offset + raw.range().end as u64);
                let old_part = past.old_part(raw.number, offset + raw.offset as u64, raw.bytes.len());
                let is_old = old_part == raw.bytes.len();
                if !is_old && end > past.historical_bytes {
                    findings.arrived.add(TimeRange::at(time));
                }
                let Some(detector) = detector.as_mut() else { continue };
                let mut earlier = Vec::new();
                if old_part > 0 && !is_old {
                    let beginning = RawRecord { bytes: &raw.bytes[..old_part], ..raw };
                    findings.begun_cut =
                        cut_of(parser.parse(block, beginning).format(), past.old_bytes, old_part);
                    earlier = matches_of(beginning, block, parser, detector);
                }
                let matched_before = as_before.as_ref().map(|block| {
                    let mut rules = Vec::new();
                    detector.detect(&parser.parse(&block.as_block(), raw), |it| {
                        rules.push(rule_hash(&it.rule.id))
                    });
                    rules
                });
                if is_old && !past.reviews(|| cut_of(record.format(), end, raw.bytes.len())) {
                    continue;
                }
                let line = Line {
                    number: raw.number,
                    text: raw.bytes,
                    is_old,
                    time: record.has_own_time().then_some(time),
                    matched_before,
                };
                detector.detect(record, |matched| {
                    let rule = &matched.rule.id;
                    if also_in.iter().any(|other| rules.get(rule).is_some_and(|rule| rule.reads(other))) {
                        return;
                    }
                    findings.matched.insert(rule_hash(rule));
                    let note = |claim| findings.claim(claim, raw, record);
                    let Some(mut matched) = past.sift(matched, &line, note) else { return };
                    // An earlier release took each piece for a record.
                    let own = pieces[pieces.partition_point(|it| it.0 < raw.offset)..].iter();
                    let mut own = own.take_while(|it| is_old && it.0 == raw.offset);
                    if own.any(|(_, it)| {
                        past.recorded.as_recorded(rule, &String::from_utf8_lossy(it)).is_some()
                    }) {
                        matched = Match { alerts: false, tallies: Vec::new(), combination: None, ..matched };
                    }
                    for (_, counted, sighted) in earlier.iter().filter(|(earlier, ..)| earlier == rule) {
                        matched.alerts = false;
                        // The writer may have paused inside the value that the line is counted under.
                        matched.tallies.retain(|tally| !counted.contains(tally));
                        matched.combination.take_if(|it| Some(&*it) == sighted.as_ref());
                    }
                    alerts
                        .push(matched, item.matched_line(&line, time, past.is_historical(rule, &line, end)));
                });
            }
        });
        findings.forms = seen.forms;
        if added.len() < times.len() || findings.bytes_left_out > 0 {
            return (self.index_by_time(block, &item.left_out, &lasting), findings);
        }
        let range = Row::time_of(range, !lasting.is_empty(), file);
        builder.end_block_with_prints(block.info(range), block.sidecar(), &pack(prints, block));
        (vec![Row { blocks: builder.take(), time: range, is_stray: !lasting.is_empty() }], findings)
    }

    /// `lasting` has the places in `times` of the records that expire with their file.
    fn index_by_time(&mut self, block: &Block<'_>, left_out: &[u64], lasting: &[u32]) -> Vec<Row> {
        let Self { parser, builder, times, prints, added, .. } = self;
        if times.is_empty() {
            builder.take();
            return Vec::new();
        }
        let kept = (0..).zip(block.records()).filter(|(_, raw)| left_out.binary_search(&raw.number).is_err());
        let (rows, kept) = (strays::rows(times), Vec::<u32>::from_iter(kept.map(|(index, _)| index)));
        let index_row = |(position, indexes): (usize, &Vec<u32>)| {
            let instants = indexes.iter().map(|&index| TimeRange::at(times[index as usize]));
            let lasts = indexes.iter().any(|index| lasting.binary_search(index).is_ok());
            let time = Row::time_of(instants.fold(TimeRange::EMPTY, TimeRange::hull), lasts, block.file());
            let prints = pack(
                &Vec::from_iter(indexes.iter().filter_map(|&it| prints.get(it as usize).copied())),
                block,
            );
            let is_built = position == 0 && indexes == added;
            let indexes = &Vec::from_iter(indexes.iter().map(|&index| kept[index as usize]));
            if is_built {
                builder.end_block_with_prints(block.info_of(indexes, time), block.sidecar(), &prints);
            } else {
                let part = (indexes.len() < block.record_count()).then(|| block.part(indexes));
                let part = part.as_ref().map(|part| part.as_block());
                let part = part.as_ref().unwrap_or(block);
                builder.take();
                builder.start_block(part);
                part.records().for_each(|raw| builder.add_record(&parser.parse(part, raw)));
                builder.end_block_with_prints(part.info(time), part.sidecar(), &prints);
            }
            Row { blocks: builder.take(), time, is_stray: position > 0 || lasts }
        };
        rows.iter().enumerate().map(index_row).collect()
    }
}

/// What the beginning of a record matched when it was all that had been written.
fn matches_of(
    beginning: RawRecord<'_>,
    block: &Block<'_>,
    parser: &mut Parser,
    detector: &mut Detector,
) -> Vec<(String, Vec<Tally>, Option<Combination>)> {
    let mut matches = Vec::new();
    let mut note =
        |matched: Match<'_>| matches.push((matched.rule.id.clone(), matched.tallies, matched.combination));
    for raw in block.records_in(beginning) {
        detector.detect(&parser.parse(block, raw), &mut note);
    }
    matches
}

#[cfg(test)]
mod tests {
    use std::ops::ControlFlow;
    use std::time::Duration;

    use spoor_model::Source;
    use spoor_records::{loose_file, read_file};

    use super::*;
    use crate::pipeline::threads::stall_detector::StallDetector;

    #[tokio::test(start_paused = true)]
    async fn slow_records_are_no_hang_while_each_gets_done() {
        let (file, limit) = (loose_file("a.log", Timestamp(0)), Duration::from_secs(60));
        let source = Source {
            id: SourceId(1),
            name: "logs".into(),
            url: "/logs".into(),
            added_at: Timestamp(0),
            settings: Default::default(),
        };
        let item = Item::alone(file.clone(), source.into());
        let signs = std::cell::Cell::new(0);
        let index = |block: &Block<'_>| {
            Pass::new(RuleSet::default(), BatchWriter::default())
                .index(&item, block, 0, &|| signs.update(|signs| signs + 1));
            ControlFlow::Continue(())
        };
        let (records, each) = (32, Duration::from_secs(50));
        let text = "a line\n".repeat(records as usize);
        read_file(text.as_bytes(), file, &Default::default(), Default::default(), index).unwrap();

        let detector = StallDetector::default();
        detector.beat();
        let work = async {
            for _ in 0..signs.get() {
                detector.progress();
                tokio::time::sleep(each * records / signs.get()).await;
            }
        };
        tokio::select! { () = work => {}, _ = detector.stalled(limit) => panic!("it is taken to hang") }
        detector.stalled(limit).await;
    }
}
