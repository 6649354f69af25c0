//! Asks the index which candidates have been seen before. This crate must not know how searches work, so the node does them.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use spoor_catalog::Snapshot;
use spoor_model::{GapKind, SourceId, TimeRange};
use spoor_query::Expr;
use spoor_rules::{Candidate, FirstSeen, SearchedRow};

/// With two fields each, the search is still a hunt.
const CANDIDATES_PER_SEARCH: usize = 128;
/// Each search reads the candidates' own lines again, so more candidates make larger searches instead.
const SEARCHES_MAX: usize = 8;
const SEARCHES_AT_ONCE: usize = 4;

pub trait HistorySearcher: Send + Sync + 'static {
    /// The rows, and then the gaps. A search that fails or is refused has a gap for all its time.
    fn search(&self, search: HistorySearch) -> BoxStream<'static, Found>;
}

pub struct HistorySearch {
    /// The caller pins it.
    pub snapshot: Arc<Snapshot>,
    pub query: String,
    /// Each source's, in place of the query's own.
    pub filters: BTreeMap<SourceId, Expr>,
    /// As if each were one more `where`.
    pub conditions: Vec<Expr>,
    pub time: TimeRange,
    pub limit: u64,
}

pub enum Found {
    Row(SearchedRow),
    /// Neither the limit nor expired lines are one.
    Gap(HistoryGap),
    /// A gap that a search for fewer combinations may not have.
    OverLimit(HistoryGap),
}

#[derive(Clone, Debug, PartialEq)]
pub struct HistoryGap {
    pub kind: GapKind,
    /// Empty if it is of them all.
    pub source: String,
    pub time: TimeRange,
    pub reason: String,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Seen {
    Before,
    Never,
    Unknown(HistoryGap),
}

/// One rule's lines in one snapshot.
pub struct RuleHistory<'a> {
    pub searcher: &'a dyn HistorySearcher,
    pub snapshot: &'a Arc<Snapshot>,
    pub rule: &'a FirstSeen,
    pub filters: BTreeMap<SourceId, Expr>,
}

struct Answer {
    /// For each candidate that was asked for.
    are_known: Vec<bool>,
    /// It met its limit of rows.
    is_cut: bool,
    is_over_limit: bool,
    gaps: Vec<HistoryGap>,
}

impl HistoryGap {
    pub fn describe(&self) -> String {
        if self.source.is_empty() { self.reason.clone() } else { format!("{}: {}", self.source, self.reason) }
    }
}

impl RuleHistory<'_> {
    /// One answer for each.
    pub async fn seen(&self, candidates: &[&Candidate]) -> Vec<Seen> {
        let per_search = candidates.len().div_ceil(SEARCHES_MAX).max(CANDIDATES_PER_SEARCH);
        let searches = Vec::from_iter(candidates.chunks(per_search).map(|it| self.settle(it).boxed()));
        stream::iter(searches).buffered(SEARCHES_AT_ONCE).concat().await
    }

    /// The commonest combinations fill a search's limit, so it is repeated without those that it has settled. One that
    /// meets the scan limit is halved, so that only the costly combinations stay in doubt.
    async fn settle(&self, candidates: &[&Candidate]) -> Vec<Seen> {
        let mut answers = vec![Seen::Never; candidates.len()];
        let is_open = |at: &usize| !self.filters.is_empty() && !candidates[*at].reach.is_empty();
        let (mut open, mut spare_lines) = (
            Vec::from_iter((0..candidates.len()).filter(is_open)),
            candidates.len().max(CANDIDATES_PER_SEARCH) as u64,
        );
        let mut halves = Vec::new();
        while let Some(some) =
            Some(std::mem::take(&mut open)).filter(|it| !it.is_empty()).or_else(|| halves.pop())
        {
            let asked = Vec::from_iter(some.iter().map(|&at| candidates[at]));
            let limit = asked.iter().map(|it| it.unjudged()).sum::<u64>().saturating_add(spare_lines);
            let Answer { are_known, is_cut, is_over_limit, gaps } = self.search(&asked, limit).await;
            let must_halve = is_over_limit && some.len() > 1;
            for (at, is_known) in some.into_iter().zip(are_known) {
                let own = gaps.iter().filter(|gap| gap.time.overlaps(candidates[at].reach));
                answers[at] = match own.max_by_key(|gap| gap.kind) {
                    Some(gap) if gap.kind == GapKind::Moving => Seen::Unknown(gap.clone()),
                    _ if is_known => Seen::Before,
                    _ if is_cut || must_halve => {
                        open.push(at);
                        continue;
                    }
                    gap => gap.cloned().map_or(Seen::Never, Seen::Unknown),
                };
            }
            if must_halve && open.len() > 1 {
                halves.push(open.split_off(open.len() / 2));
            } else if 4 * open.len() > 3 * asked.len() {
                spare_lines = spare_lines.saturating_mul(4);
            }
        }
        answers
    }

    async fn search(&self, asked: &[&Candidate], limit: u64) -> Answer {
        let mut by_key = HashMap::<_, Vec<usize>>::default();
        asked.iter().enumerate().for_each(|(at, it)| by_key.entry(it.combination.key).or_default().push(at));
        let mut answer = self.searcher.search(HistorySearch {
            snapshot: self.snapshot.clone(),
            query: self.rule.query(),
            filters: self.filters.clone(),
            conditions: self.rule.conditions(asked.iter().map(|it| &it.combination)),
            time: asked.iter().map(|it| it.reach).fold(TimeRange::EMPTY, TimeRange::hull),
            limit,
        });
        let (mut found, mut are_known) = (vec![0; asked.len()], vec![false; asked.len()]);
        let (mut rows, mut gaps, mut is_over_limit) = (0, Vec::new(), false);
        while let Some(item) = answer.next().await {
            is_over_limit |= matches!(item, Found::OverLimit(_));
            let row = match item {
                Found::Row(row) => row,
                Found::Gap(gap) | Found::OverLimit(gap) => {
                    gaps.push(gap);
                    continue;
                }
            };
            rows += 1;
            let places = self.rule.key_of(&row).and_then(|key| by_key.get(&key)).into_iter().flatten();
            for &at in places.filter(|&&at| asked[at].reach.contains(row.time)) {
                found[at] += 1;
                are_known[at] |= asked[at].is_known_by(found[at], &row.raw);
            }
        }
        Answer { are_known, is_cut: rows >= limit, is_over_limit, gaps }
    }
}
