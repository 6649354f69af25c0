//! The state of every counting rule. Pure: the caller supplies the time and stores the state.
//!
//! That time is a stopwatch's. It may start anywhere, and is never compared with a record's.
//!
//! Only an alert mutes, so a match that raised nothing is kept, and a late one can add an alert.

mod event;
mod group;
mod horizon;
mod lookup;
mod memory;
mod payments;
mod reindexed;
mod repeats;
mod sequence;
mod sliding;
mod spill;
mod state;
mod stored;
mod unknown;
mod verdict;
mod waiting;
mod weight;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use event::LinePlace;
use event::{Event, Kind, short_hash};
use group::{Finding, Stretch};
pub use horizon::{Horizon, SourceLag};
use reindexed::Reindexed;
use serde::{Deserialize, Serialize};
pub use spill::SpilledPage;
use spill::{SpillRoom, Standing};
use spoor_model::{ObjectId, RuleInfo, SourceId, TimeRange, Timestamp};
use state::{RuleState, Session};
pub use stored::{Omissions, SettledCorrelator, WallClockCorrelator};
use unknown::joined;
pub use verdict::{CountedAlert, Line, Verdict, Window};
pub(crate) use waiting::GRACE;

use crate::counting::{Counting, Feed, Measure, Tally, value_in_key};
use crate::{Rule, RuleSet};

/// Looking for old matches takes a pass over all of them.
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);

/// What the findings of one pass may take in the rules that read them.
const PASSED_ON_BYTES: usize = 64 << 20;

/// Each is named in the catalog's snapshot.
const MAX_PAGES: usize = 4096;
/// Between passes, groups that wait for their pages may take this much beyond the budget.
const UNFINISHED_BYTES: usize = 256 << 20;

/// What a rule must know of the counting rules that it reads.
#[derive(Default)]
struct Inputs {
    /// The times at which those may be missing.
    missing: Vec<TimeRange>,
    is_unfinished: bool,
}

/// How much later than their lines the findings may come that each rule reads, by its ID.
fn input_delays(rules: &RuleSet) -> impl Fn(&str) -> Duration {
    let mut delays = BTreeMap::<&str, Duration>::new();
    for (rule, counting, output) in rules.counting_in_order() {
        let delay = delays.get(&*rule.info().id).copied().unwrap_or_default() + waiting::delay_of(counting);
        for feed in &output.feeds {
            let longest = delays.entry(&feed.rule).or_default();
            *longest = delay.max(*longest);
        }
    }
    move |id| delays.get(id).copied().unwrap_or_default()
}

/// The open windows of all counting rules. Store it (postcard) with the cursor and the alerts it gave.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Correlator {
    rules: BTreeMap<String, RuleState>,
    /// From versions that kept lines with the windows.
    inherited_lines: Vec<Line>,
    /// No kept match or alert is of an earlier batch.
    oldest_batch: Option<u64>,
    swept_at: Timestamp,
    /// Nothing has been removed since [`Self::mark_stored`].
    #[serde(skip)]
    has_only_grown: bool,
    /// Those that exist, if any may have been removed.
    #[serde(skip)]
    sources: Option<BTreeSet<SourceId>>,
    /// By how many bytes the windows have grown since the last pass began.
    #[serde(skip)]
    grown: usize,
    #[serde(skip)]
    is_unfinished: bool,
}

/// A recorded match.
#[derive(Clone, Copy)]
pub struct Observed<'a> {
    pub line: LinePlace,
    pub source: SourceId,
    pub file: &'a str,
    pub record: u64,
    pub text: &'a str,
    pub time: Timestamp,
    pub historical: bool,
}

impl Correlator {
    /// Takes one recorded match, once, in any order of event time. `now` is no earlier than it was recorded.
    pub fn observe(&mut self, rules: &RuleSet, matched: Observed<'_>, tallies: Vec<Tally>, now: Timestamp) {
        let Observed { line, source, file, record, text, time, historical } = matched;
        let text = (xxhash_rust::xxh3::xxh3_64(text.as_bytes()) as u16).max(1);
        let event = Event {
            source: Some(source),
            line,
            record,
            text,
            kind: Kind::of(historical),
            ..Event::new(time, now)
        };
        for mut tally in tallies {
            let file = short_hash(&(source, file, tally.take_generation()));
            self.add(rules, tally, Event { file, ..event.clone() });
        }
    }

    fn add(&mut self, rules: &RuleSet, mut tally: Tally, event: Event) {
        let Some((shape, counting)) = rules.counting_of(&tally.rule, tally.shape) else { return };
        let is_old = tally.take_old(counting) || event.is_old;
        let values = tally.take_values(counting);
        let is_time_guessed = tally.take_time_guessed() || event.is_time_guessed;
        let is_grouped_loosely = tally.shape != shape;
        let Tally { rule, input, group, value: whole, .. } = tally;
        if self.rules.get(&rule).is_some_and(|state| rules.counting_of(&rule, state.shape).is_none()) {
            self.rules.remove(&rule);
            self.has_only_grown = false;
        }
        self.oldest_batch = self.oldest_batch.into_iter().chain(event.line.in_batch()).min();
        let state = self.rules.entry(rule).or_default();
        state.shape = shape;
        state.first_old_batch = state.first_old_batch.or(event.line.in_batch().filter(|_| is_old));
        self.has_only_grown &= !state.take_over_loose_group(counting, &group);
        if counting.measure == Measure::Distinct && values.iter().all(|(value, _)| *value != whole) {
            state.arrays.insert(whole, values.iter().map(|(value, _)| *value).collect());
        }
        let (bare_bytes, mut grown) = (weight::bare_bytes(&group), 0);
        let group = state.groups.entry(group).or_insert_with(|| {
            grown += bare_bytes;
            group::Group::default()
        });
        let room = group.events.capacity();
        let event = Event { input, is_time_guessed, is_old, is_grouped_loosely, ..event };
        for (value, exact) in values {
            group.push(Event { value, exact: exact.map(Box::new), ..event.clone() });
        }
        grown += (group.events.capacity() - room) * size_of::<Event>();
        state.unjudged_bytes += grown;
        self.grown += grown;
    }

    /// What the windows take in memory. It takes a pass over them.
    pub fn bytes(&self) -> usize {
        self.rules.values().map(RuleState::bytes).sum()
    }

    /// What has been added to that since the last pass began.
    pub fn grown_bytes(&self) -> usize {
        self.grown
    }

    /// A pass adds only so much to the windows, so that the caller can weigh them before it asks for the next.
    pub fn is_unfinished(&self) -> bool {
        self.is_unfinished || self.wanted_page().is_some()
    }

    /// Gives up groups until the rest fit in `budget` bytes, or pages hold `limit`. Call it after `advance`.
    pub fn spill(
        &mut self,
        budget: usize,
        limit: usize,
        mut new_object: impl FnMut() -> ObjectId,
    ) -> Vec<(ObjectId, SpilledPage)> {
        let mut room = SpillRoom {
            bytes: limit.saturating_sub(self.rules.values().map(|state| state.spilled.bytes()).sum()),
            pages: MAX_PAGES.saturating_sub(self.pages().count()),
            largest_group: limit / 16,
            refused: Default::default(),
        };
        let weights = Vec::from_iter(self.rules.values_mut().map(|state| (state.bytes(), state)));
        let mut pages = Vec::new();
        if weights.iter().map(|(bytes, _)| bytes).sum::<usize>() > budget {
            for (bytes, share, state) in weight::shares(weights, budget - budget / 8) {
                pages.extend(state.spilled.take_in(
                    &mut state.groups,
                    bytes - share,
                    &mut room,
                    &mut new_object,
                ));
            }
        }
        self.has_only_grown &= pages.is_empty();
        if room.refused.0 > 0 && self.bytes() > budget {
            self.make_room_in_pages(room.refused);
        }
        pages
    }

    /// Or one flood would fill the pages for a day, and leave all later groups nothing but the memory.
    fn make_room_in_pages(&mut self, (mut needed, standing): (usize, Standing)) {
        let mut all = Vec::from_iter(self.rules.values_mut().map(|it| (it.spilled.bytes(), &mut it.spilled)));
        while needed > 0
            && let Some((bytes, largest)) = all.iter_mut().max_by_key(|(bytes, _)| *bytes)
            && let Some(freed) = largest.give_up_below(standing)
        {
            (*bytes, needed) = (*bytes - freed, needed.saturating_sub(freed));
            self.is_unfinished = true;
        }
    }

    /// Keep these stored with the windows.
    pub fn pages(&self) -> impl Iterator<Item = ObjectId> {
        self.rules.values().flat_map(|state| state.spilled.objects())
    }

    /// Give it to `restore` before the next pass.
    pub fn wanted_page(&self) -> Option<ObjectId> {
        self.rules.values().find_map(|state| state.spilled.wanted())
    }

    pub fn restore(&mut self, rules: &RuleSet, object: ObjectId, page: SpilledPage) {
        let owner = self.rules.iter_mut().find(|(_, state)| state.spilled.objects().any(|it| it == object));
        let Some((id, state)) = owner else { return };
        let Some((restored, (_, rule))) = state.spilled.give_back(object, page).zip(rules.counting(id))
        else {
            return;
        };
        self.grown +=
            restored.groups.iter().map(|(key, group)| weight::group_bytes(key, group)).sum::<usize>();
        state.restore(rule, restored);
        self.has_only_grown = false;
    }

    /// One pass over what was observed. Repeat it while `is_unfinished` before storing the state, and again by `next_due`.
    pub fn advance(&mut self, rules: &RuleSet, horizon: &Horizon) -> Vec<Verdict> {
        self.judge(rules, horizon, false)
    }

    /// For rebuilding lost windows: takes an alert that was recorded, in its place among the matches.
    pub fn recall(
        &mut self,
        rules: &RuleSet,
        rule: &RuleInfo,
        window: &Window,
        seen: Observed<'_>,
        at: Timestamp,
    ) {
        let key = Vec::from_iter(window.group.iter().map(|(_, value)| value.clone()));
        let is_spilled = self.rules.get_mut(&rule.id).is_some_and(|state| state.spilled.want(&key));
        let matches = self.rules.get(&rule.id).and_then(|state| state.groups.get(&key));
        // With no match before it, the alert of an earlier version may be of something else.
        let is_current = rules.get(&rule.id).is_some_and(|now| now.info().version == rule.version);
        let Some((shape, counting)) =
            rules.counting(&rule.id).filter(|_| is_current || is_spilled || matches.is_some())
        else {
            return;
        };
        // Such a threshold is judged again, since the rules that read it need its findings.
        if counting.is_threshold() && rules.is_counted(&rule.id) {
            return;
        }
        let batch = matches.and_then(|group| group.batches().max()).unwrap_or(seen.line.batch);
        self.oldest_batch = self.oldest_batch.into_iter().chain([batch]).min();
        let state =
            self.rules.entry(rule.id.clone()).or_insert_with(|| RuleState { shape, ..RuleState::default() });
        let (group, first) = (state.groups.entry(key).or_default(), window.time.from);
        group.alerted.add(Stretch {
            first,
            last: first.plus(counting.span),
            kind: Kind::of(seen.historical),
            at,
            batch,
        });
        (group.changed, group.is_stored) = (true, false);
    }

    /// In place of `advance` while rebuilding. Windows that wait to close wait again, and only they can alert later.
    pub fn advance_silently(&mut self, rules: &RuleSet) {
        self.judge(rules, &Horizon::at(Timestamp::MIN), true);
    }

    fn judge(&mut self, rules: &RuleSet, horizon: &Horizon, is_replay: bool) -> Vec<Verdict> {
        self.follow(rules);
        // What such a rule misses now would be taken for none once it is enabled again.
        self.doubt_where(rules, |rule| {
            !rule.is_enabled() || rules.bases_of(rule).iter().all(|base| !base.is_enabled())
        });
        let mut verdicts = Vec::new();
        let mut inputs = BTreeMap::<&str, Inputs>::new();
        let input_delay = input_delays(rules);
        let links: usize = rules.counting_in_order().map(|(_, _, output)| output.feeds.len()).sum();
        let room = PASSED_ON_BYTES.div_ceil(links.max(1));
        (self.grown, self.is_unfinished) = (0, false);
        for (rule, counting, output) in rules.counting_in_order() {
            let info = rule.info();
            let Inputs { mut missing, is_unfinished } = inputs.remove(&*info.id).unwrap_or_default();
            missing.extend(&horizon.unsearched);
            let judge = |state: &mut RuleState| {
                state.judge(&Session {
                    rule: counting,
                    output,
                    delay: input_delay(&info.id),
                    complete_at: if is_unfinished {
                        Timestamp::MIN
                    } else {
                        horizon.complete_at(rules, rule)
                    },
                    is_reindexing: horizon.is_reindexing(rules, rule),
                    reindexed: Reindexed { sources: &horizon.lags, since: state.first_old_batch },
                    missing: &missing,
                    is_replay,
                    is_enabled: rule.is_enabled(),
                    sources: self.sources.as_ref(),
                    input_spans: &rules.input_spans(rule),
                    room,
                })
            };
            // On part of its inputs it might raise a historical alert that the rest would have made live.
            // So it waits for them all while it has room, since only what is judged can be freed or spilled.
            let waits =
                |state: &RuleState| is_unfinished && state.unjudged_bytes < 2 * room * counting.inputs.len();
            let found = self.rules.get_mut(&info.id).filter(|it| !waits(it)).map(judge).unwrap_or_default();
            self.is_unfinished |= found.is_unfinished;
            let evicted = self.rules.get(&info.id).filter(|it| it.overflow > 0);
            let lacks = missing.iter().chain(evicted.iter().flat_map(|it| &it.forgotten.summary.times));
            let span = counting.span;
            let lacks = joined(
                lacks.map(|it| TimeRange { from: it.from.minus(span), to: it.to.plus(span) }).collect(),
            );
            for feed in &output.feeds {
                let reader = inputs.entry(&feed.rule).or_default();
                reader.missing = joined([&reader.missing[..], &lacks].concat());
                reader.is_unfinished |= is_unfinished || found.is_unfinished;
            }
            for feed in &output.feeds {
                let is_of_moments = feed.measure.is_temporal() && counting.is_threshold();
                for (key, finding) in if is_of_moments { &found.moments } else { &found.alerts } {
                    self.pass_on(rules, counting, key, finding, feed);
                }
            }
            for (key, finding) in found.alerts.into_iter().filter(|_| output.alerts) {
                let Finding { shown, value, first, last, sources, times_guessed, .. } = finding;
                let group = counting.group_by.iter().cloned().zip(key).collect();
                verdicts.push(Verdict {
                    line: shown.line,
                    rule: info.clone(),
                    historical: shown.kind == Kind::Historical,
                    window: Window { group, value, time: TimeRange::at(first).hull(TimeRange::at(last)) },
                    sources,
                    times_guessed,
                    is_derived: shown.is_derived,
                });
            }
        }
        verdicts
    }

    /// Drops the windows of rules that are gone or count something else now.
    fn follow(&mut self, rules: &RuleSet) {
        let before = self.rules.len();
        self.rules.retain(|id, state| {
            rules.counting_of(id, state.shape).inspect(|(shape, _)| state.shape = *shape).is_some()
        });
        self.has_only_grown &= self.rules.len() == before;
    }

    /// Makes a finding of `inner` a match of the rule that reads it.
    fn pass_on(&mut self, rules: &RuleSet, inner: &Counting, key: &[String], finding: &Finding, feed: &Feed) {
        let read = |field: &str| value_in_key(&key[inner.group_by.iter().position(|name| name == field)?]);
        let Some(tally) = feed.tally(|field| Vec::from_iter(read(field).map(str::to_owned))) else { return };
        let Finding { shown, sources, .. } = finding;
        let mut event = Event {
            source: sources.as_ref().filter(|all| all.len() == 1).and_then(|all| all.first().copied()),
            line: shown.line,
            file: shown.file,
            record: shown.record,
            kind: shown.kind,
            is_derived: true,
            is_old: shown.is_old,
            is_time_guessed: finding.times_guessed,
            ..Event::new(finding.last, finding.at)
        };
        if !feed.measure.is_temporal() {
            (event.file, event.record) = (short_hash(&key), finding.first.0 as u64);
        }
        self.add(rules, tally, event);
    }

    /// Any other source has been removed. Its matches still count, but not twice if it is added again.
    pub fn set_sources(&mut self, sources: BTreeSet<SourceId>) {
        self.sources = Some(sources);
    }

    /// Matches of some rules were lost unread, and may have belonged in any window of theirs that waits to close.
    pub fn doubt_waiting(&mut self, rules: &RuleSet, is_lost: impl Fn(&str) -> bool) {
        self.doubt_where(rules, |rule| rules.bases_of(rule).iter().any(|base| is_lost(&base.info().id)));
    }

    fn doubt_where(&mut self, rules: &RuleSet, is_hit: impl Fn(&Rule) -> bool) {
        for (rule, counting, _) in rules.counting_in_order().filter(|(_, it, _)| !it.is_threshold()) {
            let Some(state) = self.rules.get_mut(&rule.info().id).filter(|_| is_hit(rule)) else { continue };
            for (key, group) in &state.groups {
                self.has_only_grown &= !state.forgotten.add_waiting(key, group, counting.span);
            }
            for time in state.spilled.doubt_waiting() {
                state.forgotten.add_for_a_rebuild(time, counting.span);
                self.has_only_grown = false;
            }
        }
    }

    /// Forgets what is old, and then what does not fit in `budget` bytes. Call it after `spill`.
    pub fn forget(&mut self, rules: &RuleSet, horizon: &Horizon, budget: usize) {
        let budget = if self.is_unfinished { budget + UNFINISHED_BYTES } else { budget };
        let (mut is_swept, mut weights) = (false, Vec::new());
        let sweeps = self.next_sweep().is_some_and(|due| due <= horizon.at);
        let input_delay = input_delays(rules);
        for (rule, counting, _) in rules.counting_in_order() {
            let Some(state) = self.rules.get_mut(&rule.info().id) else { continue };
            state.forgotten.set_present(horizon.date.minus(counting.span + waiting::MEMORY));
            if sweeps {
                let all_read = horizon.behind(rules, rule, |lag| lag.longest);
                let limit = all_read.minus(counting.span + input_delay(&rule.info().id) + waiting::MEMORY);
                is_swept |= state.forget_old(counting, limit);
                state.spilled.want_old(limit);
            }
            weights.push((state.bytes(), (&rule.info().id, counting)));
        }
        if weights.iter().map(|(bytes, ..)| bytes).sum::<usize>() > budget {
            // With room to spare, or every later round would have to do this again.
            for (_, share, (id, counting)) in weight::shares(weights, budget - budget / 32) {
                self.rules.entry(id.clone()).and_modify(|state| state.shrink_to(counting, share));
            }
            is_swept = true;
        }
        self.rules.values_mut().for_each(|state| state.forgotten.thin());
        self.swept_at = if sweeps { horizon.at } else { self.swept_at };
        self.has_only_grown &= !is_swept;
        // Also for pages that were forgotten since the last sweep.
        if is_swept || sweeps {
            self.oldest_batch = self
                .groups()
                .flat_map(group::Group::batches)
                .chain(self.rules.values().filter_map(|state| state.spilled.oldest_batch()))
                .min();
        }
        if sweeps && !self.inherited_lines.is_empty() && !self.has_inherited_match() {
            (self.inherited_lines, self.has_only_grown) = (Vec::new(), false);
        }
        if self.is_empty() {
            self.oldest_batch = None;
        }
    }

    fn is_empty(&self) -> bool {
        self.groups().next().is_none() && self.pages().next().is_none()
    }

    fn groups(&self) -> impl Iterator<Item = &group::Group> {
        self.rules.values().flat_map(|state| state.groups.values())
    }

    /// When a window that waits to close (`count < 3`, an average) must be judged.
    pub fn next_due(&self) -> Option<Timestamp> {
        self.rules.values().filter_map(|state| state.due).min()
    }

    /// When `forget` should be called, even if nothing was observed.
    pub fn next_sweep(&self) -> Option<Timestamp> {
        (!self.is_empty()).then(|| self.swept_at.plus(SWEEP_INTERVAL))
    }

    /// Each rule with a window that is due, and for how long that has been held back by files that are not indexed.
    pub fn overdue(&self, rules: &RuleSet, horizon: &Horizon) -> Vec<(String, Option<Duration>)> {
        let of = |(id, state): (&String, &RuleState)| {
            let due = state.due.filter(|due| *due <= horizon.at)?;
            let is_held = rules.get(id).is_some_and(|rule| horizon.complete_at(rules, rule) < due);
            Some((id.clone(), is_held.then(|| horizon.at.since(due))))
        };
        self.rules.iter().filter_map(of).collect()
    }

    /// The batches from this one on hold the lines of the kept matches, and what would rebuild the windows.
    pub fn oldest_batch(&self) -> Option<u64> {
        self.oldest_batch
    }

    /// Matches forgotten early because the state was full, by rule ID. Belongs in `status`.
    pub fn overflow(&self) -> Vec<(String, u64)> {
        self.by_rule(|state| state.overflow)
    }

    /// Verdicts that were not given because their windows may lack matches, by rule ID.
    pub fn doubted(&self) -> Vec<(String, u64)> {
        self.by_rule(|state| state.doubted)
    }

    fn by_rule(&self, count: fn(&RuleState) -> u64) -> Vec<(String, u64)> {
        let counts = self.rules.iter().map(|(id, state)| (id.clone(), count(state)));
        counts.filter(|(_, count)| *count > 0).collect()
    }
}
