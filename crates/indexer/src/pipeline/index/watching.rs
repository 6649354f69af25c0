//! Settles a block's lines for the watched lists.
//!
//! A file's commit answers for all its lines and every entry of its version of the lists. New lines simply alert. Lines
//! that it takes from an earlier file alert for the entries that have come since that one's commit, unless a hunt has got
//! there first. So no hunt need follow a line from file to file. See journal/watched-lists.md.

use std::cell::LazyCell;
use std::collections::HashMap;

use spoor_alerts::{BatchWriter, Claim, Listing, rule_hash};
use spoor_lists::{List, ListsError, WatchBuffers, Watched, Watcher};
use spoor_model::SourceId;
use spoor_query::Matcher;
use spoor_records::{Block, Parser, RawRecord, Record};
use spoor_rules::{Match, RuleSet};

use super::findings::{Findings, cut_of};
use crate::pipeline::admit::Item;
use crate::pipeline::identity::past::{Line, Past, Review};
use crate::pipeline::pending_blocks::Row;

/// What one thread keeps from block to block.
#[derive(Default)]
pub(crate) struct Watching {
    buffers: WatchBuffers,
    /// What a line must meet to escape a list's exceptions.
    filters: HashMap<(String, SourceId), Matcher>,
}

/// A block that has just been indexed.
pub(crate) struct IndexedBlock<'a> {
    pub item: &'a Item,
    pub block: &'a Block<'a>,
    /// Where it starts in its file's text.
    pub offset: u64,
    pub rows: &'a [Row],
}

/// Whether the file's old lines may be owed alerts that only its recorded ones can rule out.
pub(crate) fn needs_recorded(watcher: &Watcher, past: &Past) -> bool {
    watcher.lists().iter().any(|it| is_owed_a_hunt(&it.list, past) && past.may_have_matched(&it.rule.id))
}

fn is_owed_a_hunt(list: &List, past: &Past) -> bool {
    list.is_hunted() && past.predates(list.last_rank().revision)
}

impl Watching {
    pub fn judge(
        &mut self,
        (watcher, rules): (&Watcher, &RuleSet),
        indexed: IndexedBlock<'_>,
        (findings, alerts): (&mut Findings, &mut BatchWriter),
        is_alive: &dyn Fn(),
    ) -> Result<(), ListsError> {
        let IndexedBlock { item, block, rows, .. } = indexed;
        let Item { source, also_in, past, .. } = item;
        let reads = |list: &List| list.reads(source) && !also_in.iter().any(|other| list.reads_name(other));
        let lists = || watcher.lists().iter().map(|it| &it.list).filter(|list| reads(list));
        if watcher.is_empty() || lists().next().is_none() {
            return Ok(());
        }
        let is_reviewed = item.runs_rules && past.review != Review::None;
        if !is_reviewed
            && !lists().any(|list| is_owed_a_hunt(list, past))
            && block.records().all(|raw| indexed.old_part(raw) == raw.bytes.len())
        {
            return Ok(());
        }
        let by_number = LazyCell::new(|| Vec::from_iter(block.records()));
        watcher.each_match(block, rows.iter().map(|row| &row.blocks), &mut self.buffers, |record, watched| {
            is_alive();
            let (list, rule) = (&watched.list.list, &watched.list.rule.id);
            if !reads(list) || item.left_out.binary_search(&record.number()).is_ok() {
                return;
            }
            let filter = self.filters.entry((rule.clone(), source.id)).or_insert_with(|| {
                Matcher::new(&rules.filters_of_list(rule, source)).expect("a rule's patterns have compiled")
            });
            if filter.holds(record) {
                findings.matched.insert(rule_hash(rule));
                let raw = by_number[by_number.partition_point(|raw| raw.number < record.number())];
                indexed.settle((raw, record), watched, findings, alerts);
            }
        })
    }
}

impl IndexedBlock<'_> {
    /// A file whose segment is only rebuilt has no new line.
    fn old_part(&self, raw: RawRecord<'_>) -> usize {
        match self.item.runs_rules {
            true => self.item.past.old_part(raw.number, self.offset + raw.offset as u64, raw.bytes.len()),
            false => raw.bytes.len(),
        }
    }

    /// Records the match, if that is this commit's to do.
    fn settle(
        &self,
        (raw, record): (RawRecord<'_>, &Record<'_>),
        watched: &Watched,
        findings: &mut Findings,
        alerts: &mut BatchWriter,
    ) {
        let (Item { past, runs_rules, .. }, list, rule) = (self.item, &watched.list.list, &watched.list.rule);
        let (old_part, end, time) = (self.old_part(raw), self.offset + raw.range().end as u64, record.time());
        let line = Line {
            number: raw.number,
            text: raw.bytes,
            is_old: old_part == raw.bytes.len(),
            time: record.has_own_time().then_some(time),
            matched_before: None,
        };
        let is_later = past.predates(watched.rank.revision);
        let is_reviewed = *runs_rules && past.reviews(|| cut_of(record.format(), end, raw.bytes.len()));
        // Only more text has shown that it is a record, so it was as good as unread.
        let is_new = !line.is_old || (is_reviewed && past.review == Review::Live);
        let is_owed = (is_reviewed || (is_later && list.is_hunted()))
            && time >= list.since(watched.entry.added)
            && !watched.is_flood();
        if !is_new && !is_owed {
            return;
        }
        let listing = Listing::new(&watched.entry, watched.rank.id, record.time_is_guessed());
        let subject = listing.subject(rule);
        let note = |claim| findings.claim(claim, raw, record);
        let Some(is_unrecorded) = sift(past, (&rule.id, &subject), &line, is_later, note) else { return };
        let has_alerted = |text: &&[u8]| {
            !is_later || past.recorded.as_recorded(&subject, &String::from_utf8_lossy(text)).is_some()
        };
        let has_begun = !line.is_old && self.beginnings_with(watched, raw, old_part).iter().any(has_alerted);
        let is_historical =
            !is_new || past.is_historical(&rule.id, &line, end) || (is_later && past.may_be_expired(&line));
        // One that does not alert is recorded all the same, since later versions know a match only by its new text.
        let matched = Match {
            combination: None,
            rule,
            alerts: is_unrecorded && !has_begun,
            is_time_guessed: record.time_is_guessed(),
            group: listing.group(list, Some(record)),
            tallies: Vec::new(),
        };
        if matched.alerts && !is_new {
            findings.old_matches.note(&list.name, watched.rank, 1);
        }
        alerts.push_listed(listing, matched, self.item.matched_line(&line, time, is_historical));
    }

    /// What held the entry when only so much of the record had been written.
    fn beginnings_with<'a>(&self, watched: &Watched, raw: RawRecord<'a>, written: usize) -> Vec<&'a [u8]> {
        if written == 0 {
            return Vec::new();
        }
        let (begun, mut parser) = (RawRecord { bytes: &raw.bytes[..written], ..raw }, Parser::default());
        let holding = self
            .block
            .records_in(begun)
            .into_iter()
            .filter(|raw| watched.is_in(&parser.parse(self.block, *raw)));
        holding.map(|raw| raw.bytes).collect()
    }
}

/// As [`Past::sift`] for a rule. `None` if the match has been recorded, and false if it has alerted within other bounds.
fn sift(
    past: &Past,
    (rule, subject): (&str, &str),
    line: &Line<'_>,
    is_later: bool,
    mut note: impl FnMut(Claim),
) -> Option<bool> {
    if !line.is_old && !past.may_be_expired(line) {
        return Some(true);
    }
    if past.recorded.may_lack(rule) && past.may_have_matched(rule) && !is_later && !past.has_new_settings {
        return None;
    }
    let text = String::from_utf8_lossy(line.text);
    let meets_all_old_lines = line.is_old && (is_later || past.review == Review::Historical);
    let mut holds = |claim: Claim| {
        if meets_all_old_lines {
            note(claim);
        }
        past.unfounded.binary_search(&(claim, line.number)).is_err()
    };
    match past.recorded.as_recorded(subject, &text) {
        Some(claim) => (!holds(claim)).then_some(true),
        None if past.recorded.has_reframed(subject, &text) => Some(false),
        None => Some(
            !past.recorded.as_cut_out(subject, &text).is_some_and(&mut holds)
                && (is_later
                    || !line.is_old
                    || !past.recorded.as_reframed(subject, &text).is_some_and(holds)),
        ),
    }
}
