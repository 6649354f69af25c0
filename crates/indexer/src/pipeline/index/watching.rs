//! Settles a job's lines for the watched lists.
//!
//! A file's commit answers for all its lines and every entry of its version of the lists. New lines simply alert. Lines
//! that it takes from an earlier file alert for the entries that have come since that one's commit, unless a hunt has got
//! there first. So no hunt need follow a line from file to file. See journal/watched-lists.md.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use spoor_alerts::{BatchWriter, ListMatch, Listing, Unrecorded, rule_hash};
use spoor_catalog::Snapshot;
use spoor_lists::{ListsError, Progress, Rank, WatchBuffers, Watched, WatchedList, Watcher};
use spoor_model::Seq;
use spoor_records::{Block, Parser, RawRecord, Record};

use super::pass::cut_of;
use crate::pipeline::admit::Item;
use crate::pipeline::identity::has_own_time;
use crate::pipeline::identity::past::{Line, Past, Review};
use crate::pipeline::pending_blocks::Row;

/// For one reading of a job's files, by all its threads.
pub(crate) struct Watching {
    watcher: Arc<Watcher>,
    snapshot: Arc<Snapshot>,
    /// By list.
    hunted_through: OnceLock<HashMap<String, Rank>>,
    unrecorded: Mutex<Unrecorded>,
}

/// Whether the file's old lines may be owed alerts that only its recorded ones can rule out.
pub(crate) fn needs_recorded(watcher: &Watcher, past: &Past) -> bool {
    watcher
        .lists()
        .iter()
        .any(|list| has_later_entries(list, past.lists_version) && may_have_alerted(list, past))
}

/// Whether lines that were settled for this version of the lists may be owed alerts.
pub(crate) fn has_later_entries(WatchedList { list, .. }: &WatchedList, lists_version: Seq) -> bool {
    list.is_hunted() && list.last_rank().revision > lists_version
}

fn may_have_alerted(list: &WatchedList, past: &Past) -> bool {
    past.matched.as_ref().is_none_or(|rules| rules.contains(&rule_hash(&list.rule.id)))
}

impl Watching {
    pub fn new(watcher: Arc<Watcher>, snapshot: Arc<Snapshot>) -> Self {
        Self { watcher, snapshot, hunted_through: OnceLock::new(), unrecorded: Mutex::default() }
    }

    /// `offset` is where the block starts in its file's text, and `rows` are what indexing has made of it. Gives the
    /// hashes of the lists that matched.
    pub fn judge(
        &self,
        item: &Item,
        (block, offset): (&Block<'_>, u64),
        rows: &[Row],
        (buffers, alerts): (&mut WatchBuffers, &mut BatchWriter),
        is_alive: &dyn Fn(),
    ) -> Result<BTreeSet<u32>, ListsError> {
        let (Item { source, also_in, past, .. }, mut lists) = (item, BTreeSet::new());
        let old_lines_are_settled = (past.review == Review::None || !item.runs_rules)
            && !self.watcher.lists().iter().any(|list| has_later_entries(list, past.lists_version));
        let is_old = |raw: RawRecord<'_>| old_part(item, offset, &raw) == raw.bytes.len();
        // The audit log holds whatever anybody has searched for.
        if source.name.starts_with('_')
            || !also_in.is_empty()
            || (old_lines_are_settled && block.records().all(is_old))
        {
            return Ok(lists);
        }
        let by_number = std::cell::LazyCell::new(|| Vec::from_iter(block.records()));
        self.watcher.each_match(block, rows.iter().map(|row| &row.blocks), buffers, |record, watched| {
            is_alive();
            let raw = by_number[by_number.partition_point(|raw| raw.number < record.number())];
            if let Some(matched) = self.unsettled(item, (block, offset), (raw, record), watched) {
                alerts.push_listed(matched);
            }
            lists.insert(rule_hash(&watched.list.rule.id));
        })?;
        Ok(lists)
    }

    /// The match, if this commit is surely to record it.
    fn unsettled(
        &self,
        item: &Item,
        (block, offset): (&Block<'_>, u64),
        (raw, record): (RawRecord<'_>, &Record<'_>),
        watched: &Watched,
    ) -> Option<ListMatch> {
        let (Item { file, source, past, .. }, list) = (item, &watched.list.list);
        let (old_part, end, time) =
            (old_part(item, offset, &raw), offset + raw.range().end as u64, record.time());
        let is_old = old_part == raw.bytes.len();
        let line = Line {
            number: raw.number,
            text: raw.bytes,
            is_old,
            time: has_own_time(record, file).then_some(time),
        };
        let matched = |historical: bool| ListMatch {
            rule: watched.list.rule.clone(),
            listing: Listing::new(&watched.entry, watched.rank.id, record.time_is_guessed()),
            source: source.clone(),
            file: file.clone(),
            generation: past.generation,
            record: raw.number,
            time,
            historical: historical || item.historical || past.is_historical(&line, end),
            alerts: true,
            raw: Bytes::copy_from_slice(raw.bytes),
        };
        let beginnings = if is_old { Vec::new() } else { beginnings_with(watched, block, raw, old_part) };
        if !is_old && beginnings.is_empty() {
            return Some(matched(false));
        }

        let is_later = watched.rank.revision > past.lists_version;
        let is_reviewed = item.runs_rules && past.reviews(|| cut_of(record.format(), end, raw.bytes.len()));
        // Only more text has shown that it is a record, so it was as good as unread.
        let is_recut = is_reviewed && past.review == Review::Live;
        let is_in_time = is_recut || time >= list.since(watched.entry.added);
        let is_owed = (is_reviewed || (is_later && list.is_hunted())) && is_in_time && !watched.is_flood();
        if !is_owed || self.alert_may_have_expired(past, watched) {
            return None;
        }
        let matched = matched(!is_recut);
        if beginnings.iter().any(|text| matched.is_recorded_as(text, &past.recorded))
            || matched.is_reframed(&past.recorded)
        {
            // Later versions know a match only by its new text.
            return Some(ListMatch { alerts: false, ..matched });
        }
        self.unrecorded.lock().sift(matched, &past.recorded)
    }

    /// Alerts outlast a hunt by far, so those that have expired are not those of a hunt that is under way.
    fn alert_may_have_expired(&self, past: &Past, Watched { list, rank, .. }: &Watched) -> bool {
        let hunted_through = || {
            let of_list = |it: &Arc<WatchedList>| {
                Some((it.list.name.clone(), Progress::of(&self.snapshot, &it.list.name).ok()?.through))
            };
            self.hunted_through
                .get_or_init(|| self.watcher.lists().iter().filter_map(of_list).collect())
                .get(&list.list.name)
        };
        past.recorded.is_incomplete
            && may_have_alerted(list, past)
            && (rank.revision <= past.lists_version || (past.was_hunted && Some(rank) <= hunted_through()))
    }

    /// Once every block has been judged.
    pub fn finish(&self, alerts: &mut BatchWriter) {
        std::mem::take(&mut *self.unrecorded.lock()).finish().for_each(|matched| alerts.push_listed(matched));
    }
}

/// A file whose segment is only rebuilt has no new line.
fn old_part(item: &Item, offset: u64, raw: &RawRecord<'_>) -> usize {
    match item.runs_rules {
        true => item.past.old_part(raw.number, offset + raw.offset as u64, raw.bytes.len()),
        false => raw.bytes.len(),
    }
}

/// What held the entry when only so much of the record had been written. One of several lines was then read line by line.
fn beginnings_with<'a>(
    watched: &Watched,
    block: &Block<'_>,
    raw: RawRecord<'a>,
    written: usize,
) -> Vec<&'a [u8]> {
    let beginning = RawRecord { bytes: &raw.bytes[..written], ..raw };
    if written == 0 {
        return Vec::new();
    }
    let mut parser = Parser::default();
    if !beginning.bytes.contains(&b'\n') {
        return Vec::from_iter(watched.is_in(&parser.parse(block, beginning)).then_some(beginning.bytes));
    }
    let lines = beginning.bytes.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end);
    lines.filter(|line| watched.is_in(&parser.parse_line(line))).collect()
}
