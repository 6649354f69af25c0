//! Gives each request its turn at a bucket that throttles, whether it does so as a whole or only under some prefixes.
//!
//! All prefixes start at one common [`Gate`]. When a request is refused there, its prefix keeps that gate, and the others
//! go on at a copy, so that a prefix is slowed only if it is refused itself. Those that are refused in the same burst
//! stay together, which is what a limit on the whole bucket needs. journal/throttled-prefixes.md

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::gate::{FORGOTTEN_AFTER, Gate, Reply, Temper};
use crate::queue::Rank;
use crate::refusals::{FirstTries, Refusals};

/// A bucket that has answered nothing for so long is not throttling but down.
const DOWN_AFTER: Duration = Duration::from_secs(20);
/// A wait that rounds to nothing would spin.
const SHORTEST_SLEEP: Duration = Duration::from_millis(1);
/// The rate changes while a request waits.
const LONGEST_SLEEP: Duration = Duration::from_millis(100);

/// Who goes first at a bucket that throttles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Priority {
    /// Never held back: the catalog's few requests, on which all others depend.
    Vital,
    /// Hunts, indexing and alerts.
    #[default]
    Normal,
    /// Scans and merges.
    Background,
}

/// Stands for the place of a source or an index within its bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Prefix(u64);

impl Prefix {
    pub fn of(prefix: &str) -> Self {
        Self(BuildHasherDefault::<DefaultHasher>::new().hash_one(prefix.trim_end_matches('/')))
    }
}

#[derive(Debug)]
pub(crate) struct Pacer(Mutex<State>);

#[derive(Debug)]
struct State {
    common: Gate,
    /// A gate keeps its number when it stops being the common one.
    common_number: u64,
    apart: BTreeMap<u64, Apart>,
    /// The prefixes that are not at the common gate.
    refused: HashMap<Prefix, Refused>,
    answered_at: Instant,
    first_tries: FirstTries,
}

#[derive(Debug)]
struct Apart {
    gate: Gate,
    refused_at: Instant,
}

#[derive(Debug)]
struct Refused {
    gate: u64,
    at: Instant,
}

/// A request that waits, or is under way.
pub(crate) struct Turn<'a> {
    pacer: &'a Pacer,
    prefix: Prefix,
    gate: u64,
    /// In the queue, if it has had to wait.
    number: Option<u64>,
    /// When it went. If there has been another since, its reply says nothing of the rate.
    cuts: u64,
}

impl Pacer {
    pub fn new(temper: Temper) -> Self {
        let now = Instant::now();
        Self(Mutex::new(State {
            common: Gate::new(temper, now),
            common_number: 0,
            apart: BTreeMap::new(),
            refused: HashMap::new(),
            answered_at: now,
            first_tries: FirstTries::default(),
        }))
    }

    /// `None` if it would have to wait for a bucket that is down.
    pub async fn turn(&self, prefix: Prefix, rank: Rank) -> Option<Turn<'_>> {
        'join: loop {
            let (gate, joined) = {
                let (mut state, now) = (self.0.lock(), Instant::now());
                state.forget(now);
                let gate = state.gate_of(prefix);
                (gate, state.gate(gate).join(rank, now))
            };
            let (number, mut rung) = match joined {
                Ok(cuts) => return Some(Turn { pacer: self, prefix, gate, number: None, cuts }),
                Err(waiting) => waiting,
            };
            let mut turn = Turn { pacer: self, prefix, gate, number: Some(number), cuts: 0 };
            loop {
                let (wait, has_moved) = {
                    let mut state = self.0.lock();
                    (state.gate(gate).wait_of(number, Instant::now()), state.gate_of(prefix) != gate)
                };
                if wait.is_some() && self.is_down() {
                    return None;
                }
                if wait.is_some() && has_moved {
                    continue 'join;
                }
                if let Ok(cuts) =
                    timeout(wait.unwrap_or_default().clamp(SHORTEST_SLEEP, LONGEST_SLEEP), &mut rung).await
                {
                    turn.cuts = cuts.expect("only its own turn takes it out unrung");
                    return Some(turn);
                }
            }
        }
    }

    pub fn is_down(&self) -> bool {
        self.0.lock().answered_at.elapsed() > DOWN_AFTER
    }
}

impl Turn<'_> {
    pub fn end(self, reply: Reply, refusals: &mut Refusals) {
        let (mut state, now) = (self.pacer.0.lock(), Instant::now());
        let is_refused = matches!(reply, Reply::Throttled | Reply::Busy);
        if refusals.count == 0 && reply != Reply::Failed {
            state.first_tries.refused += u64::from(is_refused);
            state.first_tries.answered += u64::from(!is_refused);
        }
        if is_refused {
            refusals.note(state.first_tries, now);
        }
        // One object must not lower the rate for all others.
        let reply = if is_refused && refusals.are_the_only_ones() { Reply::Failed } else { reply };
        if reply == Reply::Answered {
            state.answered_at = now;
        }
        state.gate(self.gate).hear(self.cuts, reply, now);
        if is_refused {
            state.set_apart(self.prefix, self.gate, now);
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.pacer.0.lock().gate(self.gate).leave(self.number);
    }
}

impl State {
    fn gate(&mut self, number: u64) -> &mut Gate {
        match number == self.common_number {
            true => &mut self.common,
            false => &mut self.apart.get_mut(&number).expect("a gate stays while it has requests").gate,
        }
    }

    /// A prefix is back at the common gate once only others are refused at its own.
    fn gate_of(&self, prefix: Prefix) -> u64 {
        let is_still = |it: &&Refused| self.apart[&it.gate].refused_at - it.at <= FORGOTTEN_AFTER;
        self.refused.get(&prefix).filter(is_still).map_or(self.common_number, |it| it.gate)
    }

    /// For a prefix that has been refused at this gate.
    fn set_apart(&mut self, prefix: Prefix, gate: u64, now: Instant) {
        if gate == self.common_number {
            let copy = self.common.fork();
            self.apart
                .insert(gate, Apart { gate: std::mem::replace(&mut self.common, copy), refused_at: now });
            self.common_number += 1;
        }
        let gate = Some(self.gate_of(prefix)).filter(|own| *own != self.common_number).unwrap_or(gate);
        self.apart.entry(gate).and_modify(|it| it.refused_at = now);
        self.refused.insert(prefix, Refused { gate, at: now });
    }

    fn forget(&mut self, now: Instant) {
        if self.common.is_forgotten(now) && self.apart.values().all(|it| it.gate.is_forgotten(now)) {
            self.answered_at = now;
        }
        for (number, idle) in self.apart.extract_if(.., |_, it| it.gate.is_idle(now)) {
            self.common.absorb(&idle.gate);
            self.refused.retain(|_, it| it.gate != number);
        }
    }
}
