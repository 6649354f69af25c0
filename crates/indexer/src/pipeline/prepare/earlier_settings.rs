//! A change of a source's settings reaches an indexed file only by a user's order. A rebuild or an upgrade reads it with
//! those that it was read with, or its lines would move to other times.

use std::collections::HashMap;
use std::sync::Arc;

use spoor_catalog::{FileEntry, FileOutcome, Snapshot};
use spoor_model::{CopyPolicy, DateOrder, ReadSettings, Reading, Source};

use super::from_copy::dates_past_retention;
use crate::failure::settings_tag;
use crate::pipeline::admit::Admitted;
use crate::pipeline::index::crew::FileResult;
use crate::task::Reason;

pub(crate) const UNKNOWN: &str = "it was read with settings that are no longer known: give the source those once \
    more, or run `spoor source reindex` to apply the present ones";

/// Its entry, if it is about to be read with other settings than that was, and nobody has asked for it.
fn read_otherwise<'a>(snapshot: &Snapshot, file: &'a Admitted) -> Option<&'a FileEntry> {
    let (entry, state) = (file.replaces.as_ref()?, snapshot.source(file.item.source.id)?);
    // One that was kept still owes an order. 0.1.0 and 0.2.0 noted no settings.
    let is_free = state.reindexing.is_asked_for(entry)
        || entry.facts.kept.is_some()
        || entry.facts.reading == Reading::default();
    (file.item.is_redone
        && !is_free
        && entry.facts.reading.settings != settings_tag(&file.item.source.settings.read))
    .then_some(entry)
}

pub(crate) fn apply(snapshot: &Snapshot, files: &mut [Admitted]) {
    let mut sources = HashMap::new();
    for file in files {
        let Some(entry) = read_otherwise(snapshot, file) else { continue };
        let (id, reading) = (entry.file.source, entry.facts.reading);
        let find = || as_it_was(snapshot, &file.item.source, reading.settings);
        let Some(source) = sources.entry((id, reading.settings)).or_insert_with(find).clone() else {
            continue;
        };
        let item = Arc::make_mut(&mut file.item);
        item.reading.settings = reading.settings;
        let is_only_rebuilt =
            matches!(file.leased.task.reason, Reason::Rebuild { .. }) && reading == item.reading;
        (item.source, item.runs_rules) = (source, !is_only_rebuilt);
    }
}

/// A new version takes over saved lines. If changed settings would make those expire, which nobody has ordered and the next
/// overwrite would make final, it is to be read as they were. True then.
pub(crate) fn spare_saved_lines(snapshot: &Snapshot, file: &mut Admitted, result: &FileResult) -> bool {
    let item = &file.item;
    let is_as_set =
        !item.is_redone && snapshot.source(item.source.id).is_some_and(|it| it.source == item.source);
    let would_expire = |old: &&FileEntry| {
        old.facts.reading.settings != item.reading.settings
            && old.facts.guessed_times < old.records()
            && snapshot
                .source(old.file.source)
                .is_some_and(|it| it.retained_from <= old.time().from || result.time.to <= it.retained_from)
            && dates_past_retention(snapshot, old, result)
    };
    let tag =
        file.plan.sources().filter(|_| is_as_set).find(would_expire).map(|old| old.facts.reading.settings);
    let Some((tag, source)) = tag.and_then(|tag| Some((tag, as_it_was(snapshot, &item.source, tag)?))) else {
        return false;
    };
    tracing::warn!(
        source = source.name,
        file = item.file.key,
        "a log keeps its earlier settings until `spoor source reindex`, since these would make its saved lines expire"
    );
    let item = Arc::make_mut(&mut file.item);
    (item.source, item.reading.settings) = (source, tag);
    true
}

/// Has it read with its entry's settings. False if those are the present ones, or are not known.
pub(crate) fn revert(snapshot: &Snapshot, file: &mut Admitted) -> bool {
    let tag = file
        .replaces
        .as_ref()
        .map(|it| it.facts.reading.settings)
        .filter(|it| *it != file.item.reading.settings);
    let Some((tag, source)) = tag.and_then(|tag| Some((tag, as_it_was(snapshot, &file.item.source, tag)?)))
    else {
        return false;
    };
    let item = Arc::make_mut(&mut file.item);
    (item.source, item.reading.settings) = (source, tag);
    true
}

fn as_it_was(snapshot: &Snapshot, source: &Source, tag: u64) -> Option<Arc<Source>> {
    let mut known = snapshot.earlier_read_settings(source.id);
    known.extend([source.settings.read.clone(), ReadSettings::default()]);
    let mut candidates = known.iter().cloned().chain(known.iter().flat_map(variants));
    let mut source = source.clone();
    source.settings.read = candidates.find(|it| settings_tag(it) == tag)?;
    Some(source.into())
}

/// Earlier releases kept no settings. Those that have few values can be found again by their fingerprint.
fn variants(known: &ReadSettings) -> Vec<ReadSettings> {
    let offset = |quarters: i32| {
        format!(
            "{}{:02}:{:02}",
            if quarters < 0 { '-' } else { '+' },
            quarters.abs() / 4,
            quarters.abs() % 4 * 15
        )
    };
    let zones = jiff::tz::db().available().map(|name| name.to_string()).chain((-48..=56).map(offset));
    let mut variants = Vec::new();
    for timezone in zones.map(Some).chain([None, known.timezone.clone()]) {
        for date_order in [None, Some(DateOrder::DayFirst), Some(DateOrder::MonthFirst)] {
            for copy in [CopyPolicy::Auto, CopyPolicy::Always] {
                variants.push(ReadSettings { timezone: timezone.clone(), date_order, copy, ..known.clone() });
            }
        }
    }
    variants
}

/// Whether a rebuild that lacked the file's own settings has found other lines or times. Then those stay a gap.
pub(crate) fn has_moved_lines(snapshot: &Snapshot, file: &Admitted, result: &FileResult) -> bool {
    let (Reason::Rebuild { .. }, Ok(summary)) = (file.leased.task.reason, &result.read) else { return false };
    let Some(entry) = read_otherwise(snapshot, file) else { return false };
    !matches!(entry.outcome, FileOutcome::Indexed { records, time, .. } if (records, time) == (summary.records, result.time))
}
