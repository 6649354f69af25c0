//! Finds the alerts that an entry has had, so that the one for a flood stands for exactly its other lines.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use spoor_catalog::Ledger;
use spoor_lists::{Entry, Hunt, HuntError, List, OldLines};
use spoor_model::{Overwrites, TimeRange, Timestamp};

use crate::batch::{MatchedText, READ_AHEAD, RuleKey};
use crate::error::Result;
use crate::spans::{self, Sought};
use crate::stored::Backend;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct AlertedLine {
    /// None if it is a guess, which may change with its file.
    time: Option<Timestamp>,
    text: MatchedText,
    /// Its source drops the lines that a new version of their file lacks.
    may_be_replaced: bool,
}

/// For each entry, its alerts up to the ledger's commit on lines that a hunt for it would find.
pub(super) async fn alerted(
    backend: &Backend,
    ledger: &Ledger,
    list: &List,
    entries: &[&Entry],
) -> Result<Vec<Vec<AlertedLine>>> {
    let mut lines = vec![Vec::new(); entries.len()];
    let Some(first) = entries.iter().map(|entry| list.since(entry.added)).min() else { return Ok(lines) };
    let places = BTreeMap::from_iter(entries.iter().map(|entry| entry.rank().id).zip(0..));
    let sought = Sought {
        rule: Some(RuleKey::of(&list.rule().id)),
        since: Some(first),
        positions: 0..u64::MAX,
        newest_first: true,
    };
    let mut wanted: Vec<_> = spans::sections(backend.clone(), ledger.clone(), sought).try_collect().await?;
    wanted.retain(|section| ledger.snapshot().source(section.label.source).is_some());
    let reads = Vec::from_iter(wanted.iter().map(|section| section.read(backend)));
    let mut sections = stream::iter(reads).buffered(READ_AHEAD);
    while let Some(section) = sections.try_next().await? {
        let source = ledger.snapshot().source_named(&section.source);
        let may_be_replaced = source.is_some_and(|it| it.source.settings.overwrites == Overwrites::Replace);
        for alert in &section.entries {
            if let Some(listing) = alert.counted.listing()
                && listing.flood.is_none()
                && let Some(&at) = places.get(&listing.entry)
                && alert.time >= list.since(entries[at].added)
            {
                let time = Some(alert.time).filter(|_| !listing.time_guessed);
                lines[at].push(AlertedLine { time, text: MatchedText::of("", &alert.raw), may_be_replaced });
            }
        }
    }
    Ok(lines)
}

#[derive(Default)]
pub(super) struct StillFound {
    pub lines: u64,
    /// Some of them were taken on trust, and may have been replaced.
    pub is_unsure: bool,
    pub unread: Option<(TimeRange, String)>,
}

impl StillFound {
    fn trust(&mut self, lines: &[AlertedLine]) {
        self.lines += lines.len() as u64;
        self.is_unsure |= lines.iter().any(|line| line.may_be_replaced);
    }
}

/// How many of the lines the hunt still finds. Others have been replaced or dismissed since they alerted. It searches
/// only their times, since the entry's other lines may be millions. A line that cannot be singled out so counts as found.
pub(super) async fn still_found(
    old_lines: &dyn OldLines,
    hunt: &Hunt,
    mut lines: Vec<AlertedLine>,
    most_bytes: usize,
) -> std::result::Result<StillFound, HuntError> {
    lines.sort_unstable();
    let (undated, dated) = lines.split_at(lines.partition_point(|line| line.time.is_none()));
    let instants = Vec::from_iter(dated.chunk_by(|a, b| a.time == b.time));
    let (mut total, mut waiting) = (StillFound::default(), vec![&instants[..]]);
    total.trust(undated);
    while let Some(some) = waiting.pop().filter(|some| !some.is_empty()) {
        let time = some
            .iter()
            .filter_map(|it| it[0].time)
            .map(TimeRange::at)
            .fold(TimeRange::EMPTY, TimeRange::hull);
        match old_lines.lines(Hunt { time, ..hunt.clone() }, most_bytes).await {
            Ok(found) => {
                let mut texts = BTreeMap::<_, usize>::new();
                for line in &found.items {
                    *texts.entry(MatchedText::of("", &String::from_utf8_lossy(&line.raw))).or_default() += 1;
                }
                let equal_lines = some.iter().flat_map(|instant| instant.chunk_by(PartialEq::eq));
                total.lines += equal_lines
                    .map(|it| it.len().min(texts.get(&it[0].text).copied().unwrap_or(0)))
                    .sum::<usize>() as u64;
                total.unread = total.unread.or(found.unread);
            }
            Err(error @ HuntError::Failed(_)) => return Err(error),
            Err(_) if some.len() > 1 => waiting.extend([&some[some.len() / 2..], &some[..some.len() / 2]]),
            Err(_) => total.trust(some[0]),
        }
    }
    Ok(total)
}
