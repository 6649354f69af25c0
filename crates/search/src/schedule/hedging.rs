//! When to send a slice again. Pure: the caller reports what happened and how much time has passed.
//!
//! Time is counted in the caller's ticks, not read from a clock. A parent that was itself paused, starved or
//! held up by a slow reader therefore never blames its children for the time it did not watch them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::guesses::Guesses;

/// How often a running attempt reports to its parent.
pub const PULSE: Duration = Duration::from_millis(100);
const LEAST_SILENCE: Duration = PULSE.saturating_mul(4);
const LEAST_STALL: Duration = PULSE.saturating_mul(3);
/// An attempt that has not been heard for this long may be dead, so another may need to repeat all its work.
const TAKEN_FOR_ALIVE: Duration = Duration::from_secs(2);
const MOST_EARNED_PAUSE: Duration = Duration::from_millis(1500);
/// Below this a hedge cannot win, since it has to make the same store requests.
const LEAST_AGE: Duration = Duration::from_millis(80);
/// An attempt that takes three times as long as most, and at least this, is as good as stalled, as on a narrow link.
const LEAST_CRAWL: Duration = PULSE.saturating_mul(4);
const HEDGES_AT_ONCE: f64 = 2.0;
const HEDGED_SHARE: f64 = 0.08;
/// The budget also grows with time, so that it delays a needed hedge but never forbids it.
const HEDGES_PER_SECOND: f64 = 2.0;

pub type SliceId = u64;
pub type AttemptId = u64;

/// Slices are compared only with others of their kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kind {
    pub probes: bool,
    pub relayed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Start another attempt. The first to finish wins.
    Hedge(SliceId),
    /// The last attempt has gone quiet, or all are on nodes that are out. Start another.
    Replace(SliceId),
    /// No attempt has made progress for the whole patience.
    GiveUp(SliceId),
}

/// Why a slice is to be sent again, from the weakest reason.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    Late,
    Stalled,
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Coordinator,
    Relay,
}

#[derive(Clone, Copy, Default)]
struct Account {
    launched: u64,
    hedged: u64,
}

impl Account {
    fn earned(self, now: Duration) -> f64 {
        HEDGED_SHARE * self.launched as f64 + HEDGES_PER_SECOND * now.as_secs_f64()
    }
}

pub struct Watch {
    role: Role,
    hedging: bool,
    patience: Duration,
    /// How late this node's own link makes every attempt seem.
    pub own_delay: Duration,
    /// Sound nodes have lately been silent for nearly so long.
    pub harmless_silence: Duration,
    /// A scan can wait for a slice that crawls.
    pub is_hunt: bool,
    now: Duration,
    slices: BTreeMap<SliceId, Slice>,
    pub guesses: Guesses,
    total: Account,
    /// So that many small slices of reads do not pay for hedging the few large ones of probes.
    by_kind: BTreeMap<Kind, Account>,
    latencies: BTreeMap<Kind, Samples<(Duration, u64)>>,
    pulse_gaps: Samples<Duration>,
    progress_gaps: Samples<Duration>,
}

struct Slice {
    kind: Kind,
    /// The work of each of its workers, in any unit.
    weight: u64,
    progressed: Duration,
    /// From when the patience counts. Unlike `progressed`, a hedge that only repeats a stalled attempt's first steps
    /// does not renew it.
    advanced: Duration,
    /// Those that the budget has paid for.
    hedges: u64,
    has_guessed: bool,
    attempts: Vec<Attempt>,
}

struct Attempt {
    id: AttemptId,
    started: Duration,
    heard: Duration,
    progressed: Duration,
    /// The bytes that it has read, once it has begun.
    reach: Option<u64>,
    /// When that was first known. Until then it may have been in a queue.
    began: Option<Duration>,
    /// It has been replaced, and not been heard since.
    is_taken_for_lost: bool,
}

impl Attempt {
    /// The pulse that told of its beginning came about a pulse after it.
    fn has_read_for(&self, now: Duration) -> Duration {
        self.began.map_or(Duration::ZERO, |began| now + PULSE - began)
    }
}

impl Watch {
    pub fn new(role: Role, hedging: bool, patience: Duration) -> Self {
        Self {
            role,
            hedging,
            patience,
            own_delay: Duration::ZERO,
            harmless_silence: Duration::ZERO,
            is_hunt: false,
            now: Duration::ZERO,
            slices: BTreeMap::new(),
            guesses: Guesses::default(),
            total: Account::default(),
            by_kind: BTreeMap::new(),
            latencies: BTreeMap::new(),
            pulse_gaps: Samples::default(),
            progress_gaps: Samples::default(),
        }
    }

    pub fn add(&mut self, slice: SliceId, kind: Kind, weight: u64) {
        self.total.launched += 1;
        self.by_kind.entry(kind).or_default().launched += 1;
        self.slices.insert(
            slice,
            Slice {
                kind,
                weight,
                progressed: self.now,
                advanced: self.now,
                hedges: 0,
                has_guessed: false,
                attempts: Vec::new(),
            },
        );
        self.guesses.launched(weight);
    }

    pub fn started(&mut self, slice: SliceId, id: AttemptId) {
        let now = self.now;
        if let Some(slice) = self.slices.get_mut(&slice) {
            slice.attempts.push(Attempt {
                id,
                started: now,
                heard: now,
                progressed: now,
                reach: None,
                began: None,
                is_taken_for_lost: false,
            });
        }
    }

    /// Notes how many bytes an attempt that has begun has read.
    pub fn reached(&mut self, slice: SliceId, attempt: AttemptId, bytes: u64) {
        let attempts = self.slices.get_mut(&slice).into_iter().flat_map(|slice| &mut slice.attempts);
        for known in attempts.filter(|known| known.id == attempt) {
            (known.reach, known.began) = (Some(bytes), known.began.or(Some(self.now)));
        }
    }

    /// Whether this is progress that puts off giving the slice up.
    pub fn pulsed(&mut self, slice: SliceId, attempt: AttemptId, progressed: bool) -> bool {
        let Some(slice) = self.slices.get_mut(&slice) else { return false };
        let alive =
            slice.attempts.iter().filter(|it| it.id == attempt || self.now - it.heard < TAKEN_FOR_ALIVE);
        let furthest = alive.max_by_key(|it| (it.reach, Reverse(it.id)));
        let leads = furthest.is_some_and(|it| it.id == attempt || it.reach.is_none());
        let Some(attempt) = slice.attempts.iter_mut().find(|known| known.id == attempt) else { return false };
        self.pulse_gaps.push(self.now - attempt.heard);
        attempt.heard = self.now;
        if std::mem::take(&mut attempt.is_taken_for_lost) {
            self.total.hedged += 1;
            self.by_kind.entry(slice.kind).or_default().hedged += 1;
            slice.hedges += 1;
        }
        if !progressed {
            return false;
        }
        let gap = self.now - std::mem::replace(&mut attempt.progressed, self.now);
        self.progress_gaps.push(gap);
        slice.progressed = self.now;
        if leads {
            slice.advanced = self.now;
        } else if attempt.reach.is_some() {
            // It may get past the other, so the time that it spends catching up does not count.
            slice.advanced = self.now.min(slice.advanced + gap.min(MOST_EARNED_PAUSE));
        }
        leads
    }

    /// The attempts that have long stood still, and did so all the while that `winner` ran. In a hunt, also those that crawl beside it.
    pub fn stalled_beside(&self, slice: SliceId, winner: AttemptId) -> Vec<AttemptId> {
        let attempts = self.slices.get(&slice).map_or(&[][..], |slice| &slice.attempts);
        let Some(winner) = attempts.iter().find(|known| known.id == winner) else { return Vec::new() };
        let crawl = LEAST_CRAWL.max(3 * (self.now - winner.started));
        let has_stalled = |it: &&Attempt| {
            let stands_still = it.heard > it.progressed
                && it.progressed <= winner.started
                && self.now - it.progressed > LEAST_STALL;
            let crawls = self.is_hunt && it.has_read_for(self.now) > crawl;
            // Silence may be due to this node's own link.
            (stands_still || crawls) && self.now - it.heard < LEAST_SILENCE
        };
        attempts.iter().filter(has_stalled).map(|it| it.id).collect()
    }

    pub fn failed(&mut self, slice: SliceId, attempt: AttemptId) {
        if let Some(slice) = self.slices.get_mut(&slice) {
            slice.attempts.retain(|known| known.id != attempt);
        }
    }

    pub fn finished(&mut self, slice: SliceId, attempt: AttemptId) {
        self.pulsed(slice, attempt, true);
        let Some(slice) = self.slices.remove(&slice) else { return };
        if let Some(winner) = slice.attempts.iter().find(|known| known.id == attempt) {
            self.latencies.entry(slice.kind).or_default().push((self.now - winner.started, slice.weight));
        }
        // A hedge that overtook was no waste. Otherwise a slow node with many slices would use up the budget.
        if slice.attempts.first().is_some_and(|first| first.id != attempt) {
            self.total.hedged -= slice.hedges;
            self.by_kind.entry(slice.kind).or_default().hedged -= slice.hedges;
            if slice.has_guessed {
                self.guesses.won(slice.weight);
            }
        }
    }

    pub fn remove(&mut self, slice: SliceId) {
        self.slices.remove(&slice);
    }

    /// The caller must start an attempt for each `Hedge` and `Replace`, and remove each slice given up.
    /// The `stranded` slices are only on unfit nodes, and there is a better place.
    pub fn tick(&mut self, elapsed: Duration, stranded: &[SliceId]) -> Vec<Action> {
        self.now += elapsed;
        // What is usual right now sets the bar, so a slow store or a busy cluster causes no storm.
        let silence =
            (LEAST_SILENCE + 2 * self.own_delay).max(self.pulse_gaps.quantile(0.9).unwrap_or_default() * 3);
        let silence = silence.max(self.harmless_silence);
        let stall =
            (LEAST_STALL + 2 * self.own_delay).max(self.progress_gaps.quantile(0.9).unwrap_or_default() * 2);
        let usual = self.usual_latencies();

        let mut actions = Vec::new();
        let mut stragglers = Vec::new();
        for (&id, slice) in &self.slices {
            if self.now - slice.advanced >= self.patience {
                actions.push(Action::GiveUp(id));
                continue;
            }
            let Some(last) = slice.attempts.last().filter(|_| self.hedging) else { continue };
            let backoff = 1 << (slice.attempts.len() - 1).min(16);
            // A relay hedges its own workers, so it gets the time to do that before all their work is repeated.
            let slack = if slice.kind.relayed { 3 } else { 1 };
            let stalled_for = self.now - slice.progressed.max(last.started);
            // The last replies of a slow store come far apart, so an attempt may pause for as long as it has run.
            let stall = stall.max((last.progressed - last.started).min(MOST_EARNED_PAUSE));
            // One that may be silent is not hedged as stalled a moment sooner, which would spend the budget.
            let is_alive = last.heard > last.progressed;
            let is_silent = self.now - last.heard > silence * backoff && stalled_for > silence;
            if is_silent || stranded.contains(&id) {
                stragglers.push((Trouble::Lost, stalled_for, id));
            } else if is_alive && stalled_for > stall * backoff * slack {
                stragglers.push((Trouble::Stalled, stalled_for, id));
            } else if let Some(&(latency, weight)) = usual.get(&slice.kind) {
                let size = (slice.weight as f64 / weight.max(1) as f64).max(1.0);
                let (age, late) = (self.now - last.started, LEAST_AGE.max(latency.mul_f64(1.5 * size)));
                if age > late * backoff * slack {
                    let crawls = self.is_hunt && age > LEAST_CRAWL.max(2 * late) * backoff * slack;
                    let crawls = crawls && self.role == Role::Coordinator;
                    stragglers.push((if crawls { Trouble::Stalled } else { Trouble::Late }, stalled_for, id));
                }
            } else if self.is_hunt
                && self.total.hedged == 0
                && last.has_read_for(self.now) > LEAST_CRAWL * backoff * slack
            {
                // With nothing to compare it with, only another node can show whether this one is slow.
                stragglers.push((Trouble::Late, stalled_for, id));
            }
        }

        stragglers.sort_unstable_by(|a, b| b.cmp(a));
        for (trouble, stalled_for, id) in stragglers {
            let slice = self.slices.get_mut(&id).expect("it is running");
            let left = HEDGES_AT_ONCE + self.total.earned(self.now) - self.total.hedged as f64;
            // Whatever others have spent, no slice is given up untried.
            let is_last_chance = stalled_for > self.patience / 4;
            if trouble == Trouble::Lost {
                // It is paid for only if it is heard again. So all that a dead node has move at once, while starved nodes,
                // which all seem lost by turns, soon overdraw the budget.
                if left >= 0.0 || is_last_chance {
                    slice.attempts.last_mut().expect("it has one in trouble").is_taken_for_lost = true;
                    actions.push(Action::Replace(id));
                }
                continue;
            }
            let of_kind = self.by_kind.entry(slice.kind).or_default();
            // An attempt that has stopped may never finish. One that is only late mostly waits for its last
            // request, so it gets half the budget, and no advance from each of a query's many relays.
            let is_advance = self.role == Role::Coordinator && self.total.hedged == 0;
            let worth_it = trouble > Trouble::Late
                || is_advance
                || (of_kind.hedged + 1) as f64 <= of_kind.earned(self.now) / 2.0;
            // A query's many relays must not each have its whole allowance, and repeating one repeats all its workers.
            let is_direct = self.role == Role::Coordinator && !slice.kind.relayed;
            let is_compared = is_direct && usual.contains_key(&slice.kind);
            let is_earned = (self.total.hedged + 1) as f64 <= HEDGED_SHARE * self.total.launched as f64;
            let is_guess = !(is_compared || is_earned || is_last_chance);
            if left >= 1.0
                && worth_it
                && (!is_guess || self.guesses.take(slice.weight, trouble > Trouble::Late))
            {
                self.total.hedged += 1;
                of_kind.hedged += 1;
                slice.hedges += 1;
                slice.has_guessed |= is_guess;
                actions.push(Action::Hedge(id));
            }
        }
        actions
    }

    /// Latency and weight, for each kind of which most slices have finished. Until then the finished ones
    /// are only the lucky ones.
    fn usual_latencies(&self) -> BTreeMap<Kind, (Duration, u64)> {
        (self.latencies.iter())
            .filter(|(kind, samples)| {
                let running = self.slices.values().filter(|slice| slice.kind == **kind).count();
                samples.0.len() >= (2 * running).max(3)
            })
            .filter_map(|(kind, samples)| {
                let weight = samples.0.iter().map(|(_, weight)| weight).sum::<u64>() / samples.0.len() as u64;
                Some((*kind, (samples.quantile(0.75)?.0, weight)))
            })
            .collect()
    }
}

/// The most recent observations.
struct Samples<T>(VecDeque<T>);

impl<T> Default for Samples<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T: Ord + Copy> Samples<T> {
    const KEPT: usize = 256;

    fn push(&mut self, sample: T) {
        if self.0.len() == Self::KEPT {
            self.0.pop_front();
        }
        self.0.push_back(sample);
    }

    fn quantile(&self, share: f64) -> Option<T> {
        let rank = (self.0.len().checked_sub(1)? as f64 * share) as usize;
        Some(*Vec::from(self.0.clone()).select_nth_unstable(rank).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KIND: Kind = Kind { probes: true, relayed: false };
    const PATIENCE: Duration = Duration::from_secs(30);

    fn watching(slices: u64, hedging: bool) -> Watch {
        let mut watch = Watch::new(Role::Coordinator, hedging, PATIENCE);
        for slice in 0..slices {
            watch.add(slice, KIND, 1);
            watch.started(slice, slice);
        }
        watch
    }

    /// Lets pulses pass. `pulse` says whether a slice's attempts are heard, and whether they progress.
    fn run(watch: &mut Watch, pulses: u32, pulse: impl Fn(SliceId) -> Option<bool>) -> Vec<Action> {
        let mut all = Vec::new();
        for _ in 0..pulses {
            for action in watch.tick(PULSE, &[]) {
                match action {
                    Action::Hedge(slice) | Action::Replace(slice) => {
                        watch.started(slice, 1000 + all.len() as u64)
                    }
                    Action::GiveUp(slice) => watch.remove(slice),
                }
                all.push(action);
            }
            let attempts: Vec<_> = (watch.slices.iter())
                .flat_map(|(id, slice)| slice.attempts.iter().map(|attempt| (*id, attempt.id)))
                .collect();
            for (slice, attempt) in attempts {
                if let Some(progressed) = pulse(slice) {
                    watch.pulsed(slice, attempt, progressed);
                }
            }
        }
        all
    }

    #[test]
    fn long_work_that_progresses_is_neither_hedged_nor_cut() {
        assert_eq!(run(&mut watching(10, true), 1000, |_| Some(true)), []);
    }

    #[test]
    fn a_stalled_worker_is_hedged_and_a_quiet_node_replaced() {
        let pulse = |slice| [Some(false), None, Some(true)][slice as usize];
        assert_eq!(run(&mut watching(3, true), 4, |slice| pulse(slice).or(Some(true))), [Action::Hedge(0)]);
        let mut watch = watching(3, true);
        watch.total.hedged = 3;
        watch.finished(2, 2);
        assert_eq!(run(&mut watch, 5, pulse), [Action::Replace(1)]);
    }

    #[test]
    fn all_slices_of_a_silent_zone_are_replaced_at_once_while_the_others_go_on() {
        let replaced = run(&mut watching(99, true), 5, |slice| (slice >= 33).then_some(true));
        assert!(replaced.len() == 33 && (0..33).all(|slice| replaced.contains(&Action::Replace(slice))));
    }

    #[test]
    fn silence_that_proves_harmless_stops_replacements_and_yet_no_slice_is_given_up_untried() {
        let mut watch = watching(100, true);
        assert_eq!(run(&mut watch, 5, |slice| (slice >= 30).then_some(true)).len(), 30);
        assert_eq!(run(&mut watch, 20, |_| Some(true)), []);
        assert_eq!(run(&mut watch, 70, |_| None), []);
        let later = run(&mut watch, 220, |_| None);
        assert!((0..100).all(|slice| later.contains(&Action::Replace(slice))));
    }

    #[test]
    fn a_slow_slice_is_hedged_once_most_have_finished() {
        // A relay has to earn the hedge, which ten slices do not.
        for (role, slices, hedges) in [(Role::Coordinator, 10, 1), (Role::Relay, 30, 1), (Role::Relay, 10, 0)]
        {
            let mut watch = Watch { role, ..watching(slices, true) };
            run(&mut watch, 2, |_| Some(true));
            (1..slices).for_each(|slice| watch.finished(slice, slice));
            assert_eq!(run(&mut watch, 1, |_| Some(true)), []);
            assert_eq!(run(&mut watch, 1, |_| Some(true)), vec![Action::Hedge(0); hedges]);
        }
    }

    #[test]
    fn a_slow_store_causes_no_storm() {
        let hedges = run(&mut watching(100, true), 20, |_| Some(false)).len();
        assert!((1..=14).contains(&hedges), "{hedges} hedges");
    }

    #[test]
    fn without_hedging_a_stalled_slice_is_only_given_up() {
        assert_eq!(run(&mut watching(1, false), 400, |_| None), [Action::GiveUp(0)]);
    }
}
