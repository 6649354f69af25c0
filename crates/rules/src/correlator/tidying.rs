//! Moves pieces of groups between memory and pages: those that are old, and those that do not fit.
//!
//! There is no limit to the pages, so a flood makes rounds slower, and the matches wait in their batches meanwhile.

use std::time::Duration;

use bytes::Bytes;
use spoor_model::{ObjectId, Timestamp};

use super::Correlator;
use super::event::Kind;
use super::group::Group;
use super::horizon::Horizon;
use super::judging::input_delays;
use super::lines::Lines;
use super::retention::Expiry;
use super::spilled::{DamagedPage, PageRead};
use super::state::RuleState;
use super::weight::{group_bytes, shares};
use crate::RuleSet;
use crate::counting::Counting;

/// Looking for old matches takes a pass over all of them.
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);
/// How long past its rule's span a match stays in memory if there is room, and is kept whatever the retention.
const IN_MEMORY: Duration = Duration::from_hours(24);
/// One part in so many of the memory remembers the sizes and times of pieces that stay in their pages.
const LISTED_SHARE: usize = 32;

/// In bytes, as groups weigh in memory.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// For all rules. The indexes of the pages have half as much again, and may borrow three quarters of it.
    pub memory: usize,
    pub page: usize,
}

type Leaving = Vec<(Vec<String>, Group)>;

impl Correlator {
    /// Call it after each `advance`, and by `next_sweep`. Store the pages that it gives before the windows.
    pub fn tidy(
        &mut self,
        rules: &RuleSet,
        horizon: &Horizon,
        limits: Limits,
        mut new_object: impl FnMut() -> ObjectId,
    ) -> Vec<(ObjectId, Bytes)> {
        let mut pages = Vec::new();
        self.rules.values_mut().for_each(|state| state.pages.limit_tables(limits.memory / 8));
        let is_scanning = self.rules.values().any(|state| state.large.is_some());
        if !is_scanning && self.next_sweep().is_some_and(|due| due <= horizon.at) {
            pages = self.sweep(rules, horizon, limits, &mut new_object);
        }
        for (id, state) in self.rules.iter_mut().filter(|(_, state)| !state.rewritten.is_empty()) {
            let Some((_, rule)) = rules.counting(id) else { continue };
            let pieces = std::mem::take(&mut state.rewritten);
            pages.extend(state.pages.write(rule, pieces, limits.page, &mut new_object));
        }
        self.lend_to_indexes(limits);
        let room = limits.memory - self.lent;
        let weights = Vec::from_iter(self.rules.iter_mut().map(|(id, state)| (state.bytes(), (id, state))));
        if weights.iter().map(|(bytes, _)| bytes).sum::<usize>() > room {
            // With room to spare, or every later round would have to do this again.
            for (bytes, share, (id, state)) in shares(weights, room - room / 8) {
                let Some((_, rule)) = rules.counting(id) else { continue };
                let leaving = state.take_idle(rule, bytes - share, limits);
                pages.extend(state.pages.write(rule, leaving, limits.page, &mut new_object));
            }
        }
        // Until then, they are how a group knows that it has been given all its pieces.
        if !self.is_unfinished() {
            self.trim_caches(limits);
        }
        pages
    }

    fn sweep(
        &mut self,
        rules: &RuleSet,
        horizon: &Horizon,
        limits: Limits,
        mut new_object: impl FnMut() -> ObjectId,
    ) -> Vec<(ObjectId, Bytes)> {
        let awaited_below = self.awaited_below(rules);
        let (input_delay, mut pages) = (input_delays(rules), Vec::new());
        for (rule, counting, _) in rules.counting_in_order() {
            let Some(state) = self.rules.get_mut(&rule.info().id) else { continue };
            let in_use = counting.span + input_delay(&rule.info().id) + IN_MEMORY;
            state.expiry = horizon.retention.map(|(kept_for, date)| Expiry {
                arrived_by: horizon.behind(rules, rule, |lag| lag.longest).minus(in_use.max(kept_for)),
                dated_before: date.minus(in_use.max(kept_for)),
            });
            if let Some(expiry) = state.expiry {
                state.expire(counting, expiry);
                state.pages.want_expired(expiry);
                if !counting.is_threshold() {
                    let recent = state.oldest_batch(horizon.at.minus(IN_MEMORY / 2));
                    let recent = recent.unwrap_or(self.newest_batch);
                    state.close_batches_before(recent.min(awaited_below(&rule.info().id)));
                }
            }
            state.pages.want_small(limits.page);
            let leaving = state.take_old(counting, horizon.at.minus(in_use), limits);
            pages.extend(state.pages.write(counting, leaving, limits.page, &mut new_object));
        }
        self.swept_at = horizon.at;
        // A match that has outlived the retention only by its date does not hold its batch, or one line of 2099 would.
        let held =
            |it: &RuleState| it.oldest_batch(it.expiry.map_or(Timestamp::MIN, |expiry| expiry.arrived_by));
        self.oldest_batch = self.rules.values().filter_map(held).min();
        pages
    }

    /// A group takes seventy times the room of its entry, and without a hot table every round reads all its pages.
    fn lend_to_indexes(&mut self, limits: Limits) {
        let hot = self.rules.values().flat_map(|state| state.pages.tables()).filter(|table| table.is_hot);
        let needed = hot.map(|table| table.bytes).sum::<usize>() + limits.memory / LISTED_SHARE;
        self.lent = needed.saturating_sub(limits.memory / 2).min(limits.memory - limits.memory / 4);
    }

    fn trim_caches(&mut self, limits: Limits) {
        // The pages that were just written may have begun a table.
        self.lend_to_indexes(limits);
        let mut for_listed = limits.memory / LISTED_SHARE;
        let mut room = limits.memory / 2 + self.lent - for_listed;
        let mut all = Vec::from_iter(self.rules.values_mut().map(|state| &mut state.pages));
        let mut tables = Vec::new();
        for (rule, pages) in all.iter_mut().enumerate() {
            for_listed -= pages.trim_listed(for_listed);
            tables.extend(pages.tables().map(|table| (table, rule)));
        }
        tables.sort_unstable();
        for (table, rule) in tables.into_iter().rev() {
            match room.checked_sub(table.bytes) {
                Some(left) => room = left,
                None => all[rule].evict(table),
            }
        }
    }

    /// When `tidy` should be called, even if nothing was observed.
    pub fn next_sweep(&self) -> Option<Timestamp> {
        let has_any = self.oldest_batch.is_some() || self.bytes() > 0 || self.pages().next().is_some();
        has_any.then(|| self.swept_at.plus(SWEEP_INTERVAL))
    }

    /// Keep these stored with the windows.
    pub fn pages(&self) -> impl Iterator<Item = ObjectId> {
        self.rules.values().flat_map(|state| state.pages.objects())
    }

    /// Read some and give them to `restore`, from the first on, before the next pass.
    pub fn wanted_pages(&self) -> impl Iterator<Item = PageRead> {
        self.rules.values().flat_map(|state| {
            let borrower = state.large.as_ref().filter(|it| !it.rewrites()).map(|it| &it.key[..]);
            state.wanted_pages().map(move |page| state.pages.read_of(page, borrower))
        })
    }

    /// `parts` has the bytes of each of its ranges.
    pub fn restore(&mut self, rules: &RuleSet, read: &PageRead, parts: &[Bytes]) -> Result<(), DamagedPage> {
        let name @ (_, object) = read.name;
        let owner = self.rules.iter_mut().find(|(_, state)| state.pages.has(name));
        let Some((id, state)) = owner else { return Ok(()) };
        let Some((_, rule)) = rules.counting(id) else { return Ok(()) };
        let input_spans = &rules.get(id).map(|it| rules.input_spans(it)).unwrap_or_default();
        let lines = Lines {
            rule,
            sources: &self.sources,
            input_spans,
            refiltered: state.basis.refiltered(rules, id),
        };
        if let Some(large) = &mut state.large {
            large.note_read(name);
            if !large.rewrites() {
                state.pages.lend(read, parts, &large.key)?.iter().for_each(|it| large.look_at(lines, it));
                return Ok(());
            }
        }
        let pieces = state.pages.take_back(rule, read, parts, |key| self.scope.has(id, key))?;
        for (key, mut piece) in state.brought_up_to_date(rule, object, pieces) {
            if let Some(expiry) = state.expiry {
                state.basis.expired.add(rule.values_in(&key), expiry.apply(&mut piece, rule));
            }
            if piece.is_empty() {
                continue;
            }
            if !self.scope.keeps_spellings_apart {
                state.note_spelling(rule, &key);
            }
            if piece.changed {
                piece.release();
            }
            self.grown += group_bytes(&key, &piece);
            if let Some(large) = state.large.as_mut().filter(|large| large.key == key) {
                large.rewrite(lines, &mut piece);
                state.rewritten.extend((!piece.is_empty()).then_some((key, piece)));
                continue;
            }
            // All the pages come back for that, and need not fit in memory.
            if state.is_cloning() && !piece.changed {
                state.rewritten.push((key, piece));
                continue;
            }
            state.groups.join(key, piece);
        }
        Ok(())
    }
}

impl RuleState {
    fn expire(&mut self, rule: &Counting, expiry: Expiry) {
        self.groups.extract(|key, group| {
            let time = expiry.apply(group, rule);
            self.basis.expired.add(rule.values_in(key), time);
            group.is_stored &= time.is_empty();
            false
        });
    }

    /// Of what arrived after that time, or has yet to be judged.
    fn oldest_batch(&self, after: Timestamp) -> Option<u64> {
        let pages = self.pages.summaries().filter(|it| it.last_used > after || it.due.is_some());
        let in_memory = self.groups.iter().flat_map(|(_, group)| group.batches(after));
        pages.filter_map(|it| it.oldest_batch).chain(in_memory).min()
    }

    /// What had arrived by `limit` and has been judged, once that is worth a page.
    fn take_old(&mut self, rule: &Counting, limit: Timestamp, limits: Limits) -> Leaving {
        let start =
            |group: &Group| Some(group).filter(|it| !it.changed).map(|it| it.settled_start(rule, limit));
        let weigh = |(key, group): (&Vec<String>, &Group)| match start(group) {
            Some((Timestamp::MAX, _)) => group_bytes(key, group),
            part => part.map_or(0, |(_, bytes)| bytes),
        };
        if self.groups.iter().map(weigh).sum::<usize>() < limits.page / 32 {
            return Vec::new();
        }
        let mut starts = Vec::new();
        let mut leaving = self.groups.extract(|key, group| match start(group) {
            Some((Timestamp::MAX, _)) => true,
            Some((end, 1..)) => {
                starts.push((key.to_vec(), group.split_before(rule, end)));
                false
            }
            _ => false,
        });
        leaving.extend(starts.into_iter().filter(|(_, piece)| !piece.is_empty()));
        leaving
    }

    /// About so many bytes, if as many are not being judged. Historical groups go first, and then the longest unused.
    fn take_idle(&mut self, rule: &Counting, mut excess: usize, limits: Limits) -> Leaving {
        let mut leaving = Vec::new();
        // A group that is working through a long row of windows gives back those that it has passed.
        if !rule.is_threshold() && self.groups.to_judge() > 0 {
            self.groups.extract(|key, group| {
                if group.changed && group_bytes(key, group) > limits.page {
                    group.put_in_order(rule);
                    let (end, _) = group.settled_start(rule, Timestamp(Timestamp::MAX.0 - 1));
                    let piece = group.split_before(rule, end.minus(2 * rule.span));
                    excess = excess.saturating_sub(group_bytes(key, &piece));
                    leaving.extend((!piece.is_empty()).then(|| (key.to_vec(), piece)));
                }
                false
            });
        }
        let standing = |group: &Group| {
            let mut kinds =
                group.events.iter().map(|it| it.kind).chain(group.alerted.0.iter().map(|it| it.kind));
            (kinds.any(|kind| kind == Kind::Live), group.last_used().max(group.last_arrival))
        };
        let idle = self.groups.iter().enumerate().filter(|(_, (_, group))| !group.changed);
        let mut idle =
            Vec::from_iter(idle.map(|(at, (key, group))| (standing(group), at, group_bytes(key, group))));
        idle.sort_unstable();
        let mut goes = vec![false; self.groups.len()];
        for (_, at, bytes) in idle {
            goes[at] = excess > 0;
            excess = excess.saturating_sub(bytes);
        }
        let mut goes = goes.into_iter();
        leaving.extend(self.groups.extract(|_, _| goes.next().unwrap_or(false)));
        leaving
    }
}
