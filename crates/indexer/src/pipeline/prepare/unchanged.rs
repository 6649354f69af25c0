//! After an upgrade, finds the files that read as they did, so that their index can stay.
//!
//! The ledger and the index only tell which files may read otherwise. Each of those is read both ways, which needs no terms,
//! rules, uploads or merges. See journal/upgrades.md.

use std::collections::HashMap;
use std::ops::ControlFlow;

use spoor_catalog::{Amend, FileEntry, Ledger};
use spoor_model::BlockInfo;
use spoor_records::{Block, ReadOptions, ReadingComparison, is_asides, own_records, read_file};
use spoor_rules::RuleSet;
use spoor_segment::Candidate;

use crate::node::Node;
use crate::pipeline::admit::{Admitted, Item, trouble};
use crate::pipeline::fetch::held_blocks::HeldBlocks;
use crate::pipeline::fetch::input::FileInput;
use crate::pipeline::fetch::origin::Origin;
use crate::pipeline::fetch::tools::Tools;
use crate::pipeline::fetch::whole_copy::without_overlaps;
use crate::pipeline::identity::{Opening, RecordSum};
use crate::pipeline::threads::stall_detector::StallDetector;
use crate::task::{Outcome, Reason};

/// Earlier readings made other terms, so all their files are indexed again.
const FIRST_READING_WITH_TODAYS_TERMS: u16 = 2;

/// Takes them out of `files`, each with what is to change in its entry.
pub(crate) async fn take(
    node: &Node,
    ledger: &Ledger,
    (tools, rules): (&Tools, &RuleSet),
    files: &mut Vec<Admitted>,
) -> Result<Vec<(Admitted, Amend)>, Outcome> {
    let candidates = Vec::from_iter(files.iter().filter_map(|it| Some((it, may_stay(ledger, rules, it)?))));
    let mut held =
        HeldBlocks::of(node, ledger, candidates.iter().map(|it| it.1).collect()).await.map_err(trouble)?;
    let (mut inputs, mut checks) = (Vec::new(), Vec::new());
    for (file, entry) in candidates {
        if let Some(blocks) = held.take_undamaged(entry).and_then(|rows| IndexedBlocks::of(entry, rows)) {
            inputs.push(file.input());
            checks.push((file.position, file.item.clone(), blocks));
        }
    }
    if checks.is_empty() {
        return Ok(Vec::new());
    }
    let (options, detector) = (
        ReadOptions { block_bytes: node.config.block_bytes, ..Default::default() },
        StallDetector::default(),
    );
    let inputs = Vec::from_iter(tools.fetcher.start(inputs).into_iter().map(|it| it.watched_by(&detector)));
    let as_of = ledger.snapshot().seq();
    let check_all = move || {
        let mut unzoned = Vec::new();
        let alike = checks.into_iter().zip(inputs).filter_map(|((position, item, blocks), input)| {
            let mut comparison = ReadingComparison::default();
            let (opening, sum) = blocks.read_alike(input, &item, options, &mut comparison)?;
            unzoned.extend(comparison.unzoned.map(|time| (item.source.id, time)));
            let (opening, checksums) = (opening.map(Opening::clue), sum.as_checksums());
            Some((position, Amend::ReadsAlikeWith { reading: item.reading, as_of, opening, checksums }))
        });
        (HashMap::<_, _>::from_iter(alike), unzoned)
    };
    // If it hangs or panics, indexing finds the file that is to blame.
    let alike = tools.pool.run_until(detector.stalled(node.config.stall_limit), check_all).await;
    let (alike, unzoned) = alike.unwrap_or_default();
    crate::pipeline::index::unzoned::note(node, unzoned).await?;
    let files = files.extract_if(.., |it| alike.contains_key(&it.position));
    Ok(files.map(|it| (alike[&it.position].clone(), it)).map(|(change, it)| (it, change)).collect())
}

/// Its entry, unless indexing it again would do more than apply today's reading. A local file, or one with namesakes, gains
/// what it is known by when it rotates or changes.
fn may_stay<'a>(ledger: &Ledger, rules: &RuleSet, file: &'a Admitted) -> Option<&'a FileEntry> {
    let (entry, Admitted { item, plan, .. }) = (file.replaces.as_ref()?, file);
    let is_only_upgraded = matches!(file.leased.task.reason, Reason::Reindex { .. })
        && item.is_redone
        && ledger.snapshot().source(item.source.id)?.reindexing.is_only_upgraded(entry)
        && !rules.need_every_line_of(&item.source);
    let stands_alone = matches!(file.origin, Origin::Bucket(_)) && !plan.can_change;
    let facts = &entry.facts;
    let is_sound = facts.reading.version >= FIRST_READING_WITH_TODAYS_TERMS
        && facts.stream.is_some()
        && facts.kept.is_none()
        && facts.cut_short.is_none()
        && facts.records_read_in_part == 0
        && !(facts.gone || facts.unfinished);
    (is_only_upgraded && stands_alone && is_sound).then_some(entry)
}

/// Each in order, with no record twice.
struct IndexedBlocks {
    of_records: Vec<BlockInfo>,
    of_asides: Vec<BlockInfo>,
}

impl IndexedBlocks {
    /// `None` if some records have no row, as when they had expired.
    fn of(entry: &FileEntry, rows: Vec<Candidate>) -> Option<Self> {
        let (mut of_asides, rows): (Vec<_>, Vec<_>) = rows.into_iter().partition(|row| is_asides(&row.info));
        of_asides.sort_by_key(|row| row.info.first_record);
        rows.iter()
            .map(|row| own_records(&row.info))
            .sum::<Option<u64>>()
            .filter(|it| *it == entry.records())?;
        let [of_records, of_asides] =
            [without_overlaps(rows)?, of_asides].map(|rows| rows.into_iter().map(|row| row.info).collect());
        Some(Self { of_records, of_asides })
    }

    /// `None` as soon as a block differs.
    fn read_alike(
        self,
        mut input: FileInput,
        item: &Item,
        options: ReadOptions,
        comparison: &mut ReadingComparison,
    ) -> Option<(Option<Opening>, RecordSum)> {
        let (mut opening, mut sum) = (None, RecordSum::default());
        let mut is_alike = true;
        let mut left = [&self.of_records[..], &self.of_asides[..]];
        let compare = |block: &Block<'_>| {
            opening.get_or_insert_with(|| Opening::of(block));
            let records = block.records().filter(|raw| raw.number < spoor_model::FIRST_ASIDE);
            sum = records.fold(sum, |sum, raw| sum.plus(RecordSum::of(raw.bytes)));
            let last = block.record(block.record_count() - 1).number;
            let left = &mut left[usize::from(last >= spoor_model::FIRST_ASIDE)];
            let indexed;
            (indexed, *left) = left.split_at(left.partition_point(|info| info.first_record <= last));
            let lacks_its_copy = block.is_copied() && indexed.iter().any(|info| !info.raw.is_empty());
            is_alike &= !lacks_its_copy && comparison.is_alike(block, indexed);
            if is_alike { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let read = read_file(&mut input, item.file.clone(), &item.settings(), item.options(options), compare);
        let is_whole = read.is_ok_and(|summary| {
            summary.unreadable.is_none() && !summary.ends_in_record && summary.garbled_records == 0
        });
        (is_alike && is_whole && input.take_error().is_none() && left.iter().all(|blocks| blocks.is_empty()))
            .then_some((opening.flatten(), sum))
    }
}
