//! Holds a drill's history to the promises. It does no I/O.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;

use jiff::Timestamp;

use super::history::{Alert, Entry, Event, Found, Match, NO_SUCH_KEY, Promise, Seconds};
use crate::gap::{Code, Uncovered};

/// As docs/internals/promises.md allows.
const LAG_SLACK: Seconds = 2.0;
const FEWEST_ANSWERS: usize = 50;

#[derive(Default)]
pub struct Verdict {
    pub(super) violations: BTreeMap<Promise, Vec<String>>,
    notes: Vec<String>,
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }

    fn accuse(&mut self, promise: Promise, entry: &Entry, evidence: String) {
        let violation = format!("at {:.1} to {:.1} s: {evidence}", entry.start, entry.end);
        self.violations.entry(promise).or_default().push(violation);
    }

    /// One violation for each of `culprits`.
    fn accuse_each(
        &mut self,
        promise: Promise,
        entry: &Entry,
        charge: &str,
        culprits: impl IntoIterator<Item: fmt::Debug>,
    ) {
        culprits
            .into_iter()
            .for_each(|culprit| self.accuse(promise, entry, format!("{charge}: {culprit:?}")));
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const SHOWN: usize = 4;
        self.notes.iter().try_for_each(|note| writeln!(f, "{note}"))?;
        for (promise, violations) in &self.violations {
            writeln!(f, "BROKEN {promise:?}, {} times", violations.len())?;
            let mut shown = violations.iter().step_by(violations.len().div_ceil(SHOWN));
            shown.try_for_each(|violation| writeln!(f, "  {violation:.600}"))?;
        }
        write!(f, "{} violations", self.violations.values().map(Vec::len).sum::<usize>())
    }
}

struct Written<'a> {
    source: &'a str,
    time: Timestamp,
    write: &'a Entry,
    /// When a client first had it, in an answer or an alert.
    saved_by: Seconds,
}

struct World<'a> {
    lines: HashMap<&'a str, Written<'a>>,
    faults: Vec<(&'a str, &'a Entry)>,
}

impl<'a> World<'a> {
    fn of(history: &'a [Entry]) -> World<'a> {
        let mut world = World { lines: HashMap::new(), faults: Vec::new() };
        for write in history {
            match &write.event {
                Event::Wrote { source, time, lines } => {
                    let written = || Written { source, time: *time, write, saved_by: Seconds::INFINITY };
                    world.lines.extend(lines.iter().map(|text| (text.as_str(), written())));
                }
                Event::Fault(name) => world.faults.push((name, write)),
                _ => {}
            }
        }
        for entry in history {
            let seen: Vec<_> = match &entry.event {
                Event::Answered { found: Found::Lines(lines), .. } => lines.iter().collect(),
                Event::Listed(alerts) => alerts.iter().map(|alert| &alert.raw).collect(),
                _ => continue,
            };
            for text in seen {
                if let Some(line) = world.lines.get_mut(text.as_str()) {
                    line.saved_by = line.saved_by.min(entry.end);
                }
            }
        }
        world
    }

    /// Only a fault can cause a gap, and only the store's own word can make a sound file seem deleted.
    fn explains(&self, gap: &Uncovered, answer: &Entry) -> bool {
        let blames_a_file = gap.code.blames_a_log_file() || gap.code == Code::IndexLost;
        self.faults.iter().any(|(name, fault)| {
            fault.start <= answer.end
                && answer.start <= fault.end
                && (!blames_a_file || name.contains(NO_SUCH_KEY))
        })
    }
}

pub fn judge(history: &[Entry]) -> Verdict {
    let (world, mut verdict, mut answers) = (World::of(history), Verdict::default(), 0);
    for entry in history {
        match &entry.event {
            Event::Answered { node, source, found, gaps, lag } => {
                answers += 1;
                let answer =
                    Answer { entry, label: format!("node {node}, {source}"), source, gaps, lag: *lag };
                answer.judge(found, &world, &mut verdict);
            }
            Event::Unanswered { node, status: Some(status), error } if ![429, 503].contains(status) => {
                verdict.accuse(Promise::RefusalsSayRetry, entry, format!("node {node}: {error}"));
            }
            Event::Reached(what) => verdict.notes.push(format!("{what}: {:.0} s", entry.end - entry.start)),
            Event::Broke(promise, evidence) => verdict.accuse(*promise, entry, evidence.clone()),
            Event::Ended { alerts, audited_marks, tokens } => {
                judge_alerts(history, entry, alerts, &mut verdict);
                judge_acknowledged(history, audited_marks, tokens, &mut verdict);
                verdict.notes.push(format!("{answers} answers, {} alerts", alerts.len()));
                if answers < FEWEST_ANSWERS {
                    verdict.accuse(Promise::Exercised, entry, format!("only {answers} answers"));
                }
            }
            _ => {}
        }
    }
    verdict
}

struct Answer<'a> {
    entry: &'a Entry,
    label: String,
    source: &'a str,
    gaps: &'a [Uncovered],
    lag: Option<Seconds>,
}

impl Answer<'_> {
    fn judge(&self, found: &Found, world: &World, verdict: &mut Verdict) {
        let Answer { entry, label, .. } = self;
        let mut accuse =
            |promise, evidence: String| verdict.accuse(promise, entry, format!("{label}: {evidence}"));
        if let Some(gap) = self.gaps.iter().find(|gap| !world.explains(gap, entry)) {
            accuse(Promise::GapsHaveCauses, format!("{gap:?}"));
        }
        let possible: HashMap<_, _> = (world.lines.iter())
            .filter(|(_, line)| line.source == self.source && line.write.start <= entry.end)
            .map(|(&text, line)| (text, line))
            .collect();
        // A backfill is no reason to lack a saved line.
        let is_covered = |line: &Written| {
            let mut gaps = self.gaps.iter().filter(|gap| (gap.from..gap.to).contains(&line.time));
            !gaps.any(|gap| gap.code != crate::gap::Code::Backfill || line.saved_by > entry.start)
        };
        let covered = possible.iter().filter(|(_, line)| is_covered(line));
        let is_saved = |line: &Written| line.saved_by <= entry.start;
        let lines = match found {
            Found::Lines(lines) => lines,
            &Found::Count(count) => {
                let (least, most) = (covered.filter(|(_, line)| is_saved(line)).count(), possible.len());
                if count < least {
                    accuse(Promise::SavedIsVisible, format!("a count of {count}, but {least} were saved"));
                } else if count > most {
                    accuse(Promise::NeverTwice, format!("a count of {count}, but {most} were written"));
                }
                return;
            }
        };
        let mut shown = HashSet::new();
        let repeated: Vec<_> = lines.iter().filter(|text| !shown.insert(text.as_str())).collect();
        if let Some(text) = repeated.first() {
            accuse(Promise::NeverTwice, format!("{} lines, such as {text}", repeated.len()));
        }
        if let Some(text) = shown.iter().find(|text| !possible.contains_key(*text)) {
            accuse(Promise::OnlyRealLines, text.to_string());
        }
        let (lost, waiting): (Vec<_>, Vec<_>) =
            covered.filter(|(text, _)| !shown.contains(*text)).partition(|(_, line)| is_saved(line));
        if let Some((text, _)) = lost.first() {
            accuse(Promise::SavedIsVisible, format!("{} lines lacking, such as {text}", lost.len()));
        }
        let wait = waiting.iter().map(|(_, line)| entry.start - line.write.end).fold(0.0, Seconds::max);
        if let Some(lag) = self.lag.filter(|lag| lag + LAG_SLACK < wait) {
            accuse(Promise::LagReported, format!("a lag of {lag:.1} s, but a line had waited {wait:.1} s"));
        }
    }
}

fn judge_alerts(history: &[Entry], end: &Entry, alerts: &[Alert], verdict: &mut Verdict) {
    let (mut surplus, mut followed) = (BTreeMap::<Match, isize>::new(), Vec::new());
    let mut delivered = HashSet::new();
    for entry in history {
        match &entry.event {
            Event::Owed(owed) => *surplus.entry(owed.clone()).or_default() -= 1,
            Event::Listed(listed) => followed.extend(listed),
            Event::Delivered(ids) => delivered.extend(ids),
            _ => {}
        }
    }
    alerts.iter().for_each(|alert| *surplus.entry(alert.matched()).or_default() += 1);
    let by =
        |sign: isize| surplus.iter().filter(move |(_, it)| it.signum() == sign).map(|(matched, _)| matched);
    verdict.accuse_each(Promise::OneAlertPerMatch, end, "no alert", by(-1));
    verdict.accuse_each(Promise::OneAlertPerMatch, end, "a false or second alert", by(1));
    let moved = followed.iter().enumerate().find(|&(place, &alert)| alerts.get(place) != Some(alert));
    verdict.accuse_each(Promise::OneAlertPerMatch, end, "an alert changed or moved", moved);
    let live: HashSet<_> = alerts.iter().filter(|alert| !alert.historical).map(|alert| &alert.id).collect();
    verdict.accuse_each(Promise::AlertsDelivered, end, "never sent", live.difference(&delivered));
    verdict.accuse_each(
        Promise::AlertsDelivered,
        end,
        "sent, but no live alert",
        delivered.difference(&live),
    );
}

fn judge_acknowledged(history: &[Entry], audited: &[String], tokens: &[String], verdict: &mut Verdict) {
    for entry in history {
        let Event::Acknowledged { mark, is_token } = &entry.event else { continue };
        let (records, kind) =
            (audited.iter().filter(|it| *it == mark).count(), if *is_token { "token" } else { "search" });
        if records != 1 {
            verdict.accuse(Promise::Audited, entry, format!("{records} records of the {kind} {mark}"));
        }
        if *is_token && !tokens.contains(mark) {
            verdict.accuse(Promise::ChangesHold, entry, format!("the token {mark} is gone"));
        }
    }
}
