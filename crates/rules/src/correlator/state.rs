//! The groups of one counting rule, and one pass over those that have something to be judged.

use serde::{Deserialize, Serialize};
use spoor_model::{TimeRange, Timestamp};

use super::basis::Basis;
use super::bursts::Spellings;
use super::group::{Finding, Group};
use super::groups::Groups;
use super::judge::{Judge, NotYetDue, Session};
use super::large::LargeGroup;
use super::older::Older;
use super::pages::Pages;
use super::pending::Pending;
use super::ranges::without;
use super::retention::Expiry;
use super::spilled::PageName;
use super::weight::passed_on_bytes;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RuleState {
    pub basis: Basis,
    /// What is in memory of each. There may be more in the pages.
    pub groups: Groups,
    pub pages: Pages,
    /// How many windows have had no verdict, since they may lack matches that will never come.
    pub doubted: u64,
    /// The times of the older lines that it had not read when it last judged.
    pub unread: Vec<TimeRange>,
    pub older: Older,
    /// As of the last sweep.
    #[serde(skip)]
    pub expiry: Option<Expiry>,
    /// What its groups have grown by since it was last judged.
    #[serde(skip)]
    pub unjudged_bytes: usize,
    #[serde(skip)]
    pub large: Option<Box<LargeGroup>>,
    /// Pieces of that group, or cloned ones, which go back to the pages at once.
    #[serde(skip)]
    pub rewritten: Vec<(Vec<String>, Group)>,
    #[serde(skip)]
    pub not_yet_due: NotYetDue,
    #[serde(skip)]
    pub pending: Pending,
    #[serde(skip)]
    pub spellings: Spellings,
    /// A hash of what was last stored of it beside its groups and pages.
    #[serde(skip)]
    pub stored_notes: u64,
}

#[derive(Default)]
pub struct Findings {
    /// One for each span.
    pub alerts: Vec<(Vec<String>, Finding)>,
    /// For temporal rules, which need every moment at which a threshold holds.
    pub moments: Vec<(Vec<String>, Finding)>,
    /// More may follow from the same matches.
    pub is_unfinished: bool,
}

impl Findings {
    fn add(&mut self, key: &[String], [alerts, moments]: [Vec<Finding>; 2]) {
        self.alerts.extend(alerts.into_iter().map(|it| (key.to_vec(), it)));
        self.moments.extend(moments.into_iter().map(|it| (key.to_vec(), it)));
    }
}

impl RuleState {
    pub fn new(shape: u64) -> Self {
        Self { basis: Basis { shape, ..Basis::default() }, ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        self.groups.bytes()
    }

    /// When its next window that waits to close may be judged.
    pub fn due(&self) -> Option<Timestamp> {
        self.window_due().into_iter().chain(self.older.retry_at).min()
    }

    /// The same, of those that have not been withheld.
    pub fn window_due(&self) -> Option<Timestamp> {
        self.pages.summaries().filter_map(|it| it.due).chain(self.groups.next_due()).min()
    }

    /// How many windows wait for older lines. A page that two shards share counts in both until it is next read.
    pub fn withheld(&self) -> u64 {
        self.groups.withheld() + self.pages.summaries().map(|it| it.withheld).sum::<u64>()
    }

    /// The earliest with a match that may yet get a verdict with no other coming.
    pub fn awaited_batch(&self) -> Option<u64> {
        let in_pages = self.pages.summaries().filter_map(|it| it.awaited_batch);
        self.groups.iter().filter_map(|(_, group)| group.awaited_batch()).chain(in_pages).min()
    }

    /// A rebuild is to raise nothing for them, as far as their matches have had a verdict.
    pub fn close_batches_before(&mut self, batch: u64) {
        self.basis.judged_before =
            self.basis.judged_before.max(batch.min(self.awaited_batch().unwrap_or(batch)));
    }

    pub fn has_read_more(&self, unread: &[TimeRange], denied_until: Option<Timestamp>) -> bool {
        denied_until < self.older.course.denied_until
            || self.unread.iter().any(|before| !without(*before, unread).is_empty())
    }

    pub fn wanted_pages(&self) -> impl Iterator<Item = PageName> {
        let scanned = self.large.iter().flat_map(|large| large.wanted_pages()).copied();
        scanned.chain(self.pages.wanted().filter(|_| self.large.is_none()))
    }

    /// Has the withheld windows looked at again, if any may get its verdict now.
    fn release(&mut self, session: &Session<'_>) {
        let is_retry_due =
            self.older.retry_at.take_if(|due| *due <= session.at && !session.is_replay).is_some();
        let has_read_more = session
            .unread
            .as_ref()
            .is_some_and(|(unread, _)| self.has_read_more(unread, session.denied_until));
        if (is_retry_due || has_read_more) && self.withheld() > 0 {
            self.groups.extract(|_, group| {
                group.release();
                false
            });
            self.pages.want_withheld();
        }
        let Some((unread, to_search)) = &session.unread else { return };
        if !session.rule.is_threshold() {
            self.older.follow(to_search);
        }
        self.unread.clone_from(unread);
        self.older.course.denied_until = session.denied_until;
    }

    pub fn judge(&mut self, session: &Session<'_>) -> Findings {
        let &Session { output, mut room, .. } = session;
        let now = session.complete_at.unwrap_or(Timestamp::MIN);
        self.go_on_joining(session.rule);
        self.go_on_cloning(session.rule);
        if self.is_cloning() {
            return Findings { is_unfinished: true, ..Findings::default() };
        }
        self.release(session);
        let most_fields = output.feeds.iter().map(|feed| feed.group_by.len()).max();
        let mut findings = Findings::default();
        self.unjudged_bytes = 0;
        self.pages.want_due(now);
        let Self { groups, pages, basis, doubted, unread, older, not_yet_due, .. } = self;
        let mut judge =
            Judge { session, now, pages, basis, doubted, unread, older, not_yet_due, too_large: None };
        if let Some(mut large) = self.large.take() {
            let mut found = Default::default();
            // A scan must not begin while pieces are on their way to the pages.
            let is_done = self.rewritten.is_empty() && large.advance(&mut judge, &mut found);
            findings.add(&large.key, found);
            if !is_done {
                self.large = Some(large);
                return Findings { is_unfinished: true, ..findings };
            }
            groups.join(large.key, large.resident);
            // These have waited for the scan to end, and must come before the next.
            if !self.pending.additions.is_empty()
                || self.spellings.wants_joining
                || judge.older.wants_a_search()
            {
                return Findings { is_unfinished: true, ..findings };
            }
        }
        groups.queue_due(now);
        for _ in 0..groups.to_judge() {
            if room == 0 || self.large.is_some() {
                break;
            }
            groups.judge_next(|key, group| {
                let each = most_fields.map(|fields| passed_on_bytes(key, fields));
                let most = each.map_or(usize::MAX, |each| room.div_ceil(each));
                let found = judge.group(key, group, most);
                if let Some(window) = judge.too_large.take() {
                    self.large =
                        Some(Box::new(LargeGroup::new(&mut judge, key, std::mem::take(group), window)));
                }
                room = room.saturating_sub(each.unwrap_or(0) * found[0].len().max(found[1].len()));
                findings.add(key, found);
            });
        }
        findings.alerts.sort_by(|(a, _), (b, _)| a.cmp(b));
        findings.is_unfinished = groups.to_judge() > 0
            || self.large.is_some()
            || self.pages.wanted().next().is_some()
            || self.older.wants_a_search();
        findings
    }
}
