//! The lines that are still known of a text which has left its file: those of the index's copy or the bucket's old version,
//! or else its prints, or else those that alerted.

use spoor_alerts::Lineage;
use spoor_catalog::{FileEntry, FileOutcome};
use spoor_model::rotation::former_names;
use spoor_model::{BlockInfo, TimeRange};
use spoor_records::{Block, BlockReader, Parser, is_asides, own_numbers, own_records};
use spoor_segment::{Candidate, Sidecar};
use spoor_store::{OldVersion, ReadError, Reader};

use super::lines::{Equality, Line, ZONES_APART};
use super::plan::add_matches_of;
use super::prints::Print;
use super::recoded;
use super::subject::{Context, unavailable};
use crate::node::Node;
use crate::pipeline::fetch::held_blocks::{HeldBlocks, report_row};

#[derive(Default)]
pub(super) struct Saved {
    pub lines: Vec<Line>,
    /// One of its records starts with the version's last piece, and is longer.
    pub completes_tail: bool,
    /// All its rows, if they can be read.
    pub rows: Vec<Candidate>,
}

/// Reads the rows that are `wanted`. `None` if one is damaged for good, or has neither text nor prints.
pub(super) async fn in_rows(
    context: &Context<'_>,
    entry: &FileEntry,
    old: Option<&OldVersion>,
    equality: Equality,
    tail: Vec<u8>,
    is_wanted: impl Fn(&BlockInfo) -> bool,
) -> Result<Option<Saved>, ReadError> {
    let mut held = HeldBlocks::of(context.node, context.ledger, vec![entry]).await.map_err(unavailable)?;
    held.require_settled(entry).map_err(unavailable)?;
    let Some(mut rows) = held.take_undamaged(entry) else { return Ok(None) };
    rows.sort_by_key(|row| row.info.first_record);
    let wanted = rows.iter().filter(|row| is_wanted(&row.info)).cloned();
    let (wanted, printed): (Vec<_>, Vec<_>) =
        wanted.partition(|row| old.is_some() || row.info.raw.is_empty());
    let Some(lines) = in_prints(context.node, entry, &printed, equality).await? else { return Ok(None) };
    let source = context.ledger.snapshot().source(entry.file.source);
    let settings = source.map(|it| it.source.settings.read.clone()).unwrap_or_default();
    let add = move |saved: &mut Saved, block: &Block<'_>, _: &[u8]| {
        let mut parser = Parser::default();
        for raw in block.records() {
            let recoded = recoded::record(raw.bytes, &settings);
            let text = recoded.as_deref().unwrap_or(raw.bytes);
            saved.lines.push(Line::of(&parser.parse(block, raw), text, equality));
            saved.completes_tail |=
                !tail.is_empty() && raw.bytes.len() > tail.len() && raw.bytes.starts_with(&tail);
        }
    };
    fold((context.node, entry), old, &wanted, Saved { lines, rows, ..Saved::default() }, add).await
}

async fn in_prints(
    node: &Node,
    entry: &FileEntry,
    rows: &[Candidate],
    equality: Equality,
) -> Result<Option<Vec<Line>>, ReadError> {
    let Some(places) = rows.iter().map(|row| row.prints.as_deref()).collect::<Option<Vec<_>>>() else {
        return Ok(None);
    };
    let stored = match Sidecar::read_all(&node.config.index.clone().into(), &places).await {
        Ok(stored) => stored,
        Err(error) => return Err(unavailable(report_row(node, entry, error).await)),
    };
    let mut lines = Vec::new();
    for (row, stored) in rows.iter().zip(stored) {
        let Some((prints, numbers)) = Print::unpack(&stored).zip(own_numbers(&row.info)) else {
            return Ok(None);
        };
        lines
            .extend(prints.into_iter().zip(numbers).map(|(it, number)| Line::of_print(it, number, equality)));
    }
    Ok(Some(lines))
}

/// Those of which the index no longer has every record.
pub(super) async fn with_dropped_rows<'a>(
    context: &Context<'_>,
    mut entries: Vec<&'a FileEntry>,
) -> Result<Vec<&'a FileEntry>, ReadError> {
    let mut held =
        HeldBlocks::of(context.node, context.ledger, entries.clone()).await.map_err(unavailable)?;
    entries.retain(|entry| {
        let rows = held.take_rows(entry);
        let records =
            rows.iter().filter(|row| !is_asides(&row.info)).filter_map(|row| own_records(&row.info));
        entry.outcome == FileOutcome::Expired || records.sum::<u64>() < entry.records()
    });
    Ok(entries)
}

/// `None` unless the index has a copy of it.
pub(super) async fn last_record(
    context: &Context<'_>,
    entry: &FileEntry,
) -> Result<Option<Vec<u8>>, ReadError> {
    let number = entry.records();
    let mut held = HeldBlocks::of(context.node, context.ledger, vec![entry]).await.map_err(unavailable)?;
    let mut rows = held.take_rows(entry);
    rows.retain(|Candidate { info, .. }| {
        info.raw.is_empty()
            && (info.first_record..info.first_record + u64::from(info.records)).contains(&number)
    });
    let find = move |found: &mut Vec<u8>, block: &Block<'_>, _: &[u8]| {
        block.records().filter(|raw| raw.number == number).for_each(|raw| *found = raw.bytes.to_vec());
    };
    Ok(fold((context.node, entry), None, &rows, Vec::new(), find).await?.filter(|it| !it.is_empty()))
}

pub(super) async fn in_alerts(context: &Context<'_>, entry: &FileEntry) -> Result<Saved, ReadError> {
    let mut lineage = Lineage { lists_lines: true, ..Lineage::default() };
    add_matches_of(context.ledger, entry, &mut lineage).await.map_err(unavailable)?;
    let recorded = context.node.rules.recorded(&[lineage], former_names).await.map_err(unavailable)?;
    // It may list the batches of texts that it took only some lines from.
    let mut times = Some(entry.time()).filter(|_| !entry.stated().is_empty()).unwrap_or(TimeRange::ALL);
    // An alert keeps the time that its line had in the zone of then.
    let snapshot = context.ledger.snapshot();
    let zone = snapshot.source(entry.file.source).and_then(|it| it.source.settings.read.timezone.as_ref());
    if snapshot.earlier_read_settings(entry.file.source).iter().any(|it| it.timezone.as_ref() != zone) {
        times = TimeRange { from: times.from.minus(ZONES_APART), to: times.to.plus(ZONES_APART) };
    }
    let lines = recorded
        .iter()
        .flat_map(|it| &it.lines)
        .filter(|it| times.contains(it.time) && entry.facts.given.binary_search(&it.record).is_err());
    let lines = lines.flat_map(|it| Line::of_alert(it.text.as_bytes(), it.record, it.time));
    // Two alerts may date one record differently, as after a change of zone. It still stands for only one new line.
    let mut lines = Vec::from_iter(lines);
    lines.sort_by_key(|it| (it.number, it.hash));
    lines.dedup_by_key(|it| (it.number, it.hash));
    Ok(Saved { lines, ..Saved::default() })
}

/// `read` is given each row with its sidecar, on a thread that may block. `None` if one does not decode. Those that are no copies
/// are read from `old`.
pub(super) async fn fold<T: Send + 'static>(
    (node, entry): (&Node, &FileEntry),
    old: Option<&OldVersion>,
    rows: &[Candidate],
    mut state: T,
    read: impl Fn(&mut T, &Block<'_>, &[u8]) + Clone + Send + 'static,
) -> Result<Option<T>, ReadError> {
    let index = &Reader::from(node.config.index.clone());
    for Candidate { info, sidecar, .. } in rows {
        let sidecar = match sidecar.read(index).await {
            Ok(sidecar) => sidecar,
            Err(error) => return Err(unavailable(report_row(node, entry, error).await)),
        };
        let raw = match old.filter(|_| !info.raw.is_empty()) {
            // It could be read a moment ago. The subject is not to blame, and its next attempt asks again.
            Some(old) => old.range(info.raw.clone()).await.map_err(unavailable)?,
            None => Default::default(),
        };
        let (info, read) = (info.clone(), read.clone());
        let open = move || {
            read(&mut state, &BlockReader::default().open(&info, &raw, &sidecar).ok()?, &sidecar);
            Some(state)
        };
        let Ok(Some(next)) = tokio::task::spawn_blocking(open).await else { return Ok(None) };
        state = next;
    }
    Ok(Some(state))
}
