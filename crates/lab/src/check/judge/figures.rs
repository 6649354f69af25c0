//! How much a run exercised, and how long things took.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::alerts::{alerts_of, delivered_ids};
use super::world::World;
use super::{Promise, Verdict};
use crate::check::coverage::{COLLECTED, Coverage};
use crate::check::history::{Entry, Event, Page, Question, Seconds, Shape};
use crate::check::logs::{COUNTING_RULE, Term, digest};
use crate::gap::Code;
use crate::report::percentile;

/// A run with none of any of these has proved nothing about it.
const REQUIRED: [&str; 7] = [
    "questions new to their node",
    "questions repeated to a node",
    "answers: complete",
    "lines returned",
    "alerts delivered",
    "alerts of the counting rule",
    "final listings of alerts",
];

pub fn count(world: &World, history: &[Entry], verdict: &mut Verdict) {
    let mut tally = BTreeMap::<String, usize>::new();
    let mut add = |name: &str, count: usize| *tally.entry(name.into()).or_default() += count;
    add("files", world.files.len());
    add("files, large", world.files.iter().filter(|file| file.last().content.wide).count());
    add("alerts delivered", first_deliveries(history).len());
    let (mut counted, mut asked, mut coverage) = (0, HashSet::new(), Coverage::default());
    for entry in history {
        coverage.note(entry);
        match &entry.event {
            Event::Uploaded { .. } => add("uploads", 1),
            Event::Deleted { .. } => add("files deleted", 1),
            Event::Gone { nodes } => add("nodes gone for good", nodes.len()),
            Event::Fault { .. } => add("faults of nodes, network and store", 1),
            Event::IndexDamaged { .. } => add("segment objects damaged", 1),
            Event::RetentionSet { .. } => add("times that retention was shortened", 1),
            Event::SentWithoutText { .. } => add("messages without the logs' text", 1),
            Event::ReceiverDown => add("outages of the webhook", 1),
            Event::Settled => {
                add("seconds of load", entry.start as usize);
                add("seconds to catch up", (entry.end - entry.start).ceil() as usize);
            }
            Event::Alerts { alerts, .. } if entry.start > world.settled => {
                add("final listings of alerts", 1);
                counted = alerts.iter().filter(|alert| alert.rule == COUNTING_RULE).count();
            }
            Event::Asked { question, pages } => {
                let is_new = asked.insert((question, pages[0].node));
                add(if is_new { "questions new to their node" } else { "questions repeated to a node" }, 1);
                if matches!(question.terms[0], Term::Needle(..)) {
                    add("questions for needles in large files", 1);
                    add("lines returned for needles", pages.iter().map(|page| page.lines.len()).sum());
                }
                add("calls for context", usize::from(question.around.is_some()));
                add("jobs run again", pages[0].restarts.len());
                add("pages by cursor", pages.len() - 1);
                for page in pages {
                    add(&format!("answers: {}", outcome(page)), 1);
                    add("lines returned", page.lines.len());
                    if page.summary.as_ref().is_some_and(|summary| summary.stats.workers == Some(0)) {
                        add("lines returned with no worker", page.lines.len());
                    }
                    add("hedges", page.summary.as_ref().map_or(0, |summary| summary.stats.hedges as usize));
                    add("retries", page.summary.as_ref().map_or(0, |summary| summary.stats.retries as usize));
                }
            }
            _ => {}
        }
    }
    add("alerts of the counting rule", counted);
    coverage.figures().into_iter().for_each(|(name, count)| add(name, count));
    let required = REQUIRED.into_iter().chain(coverage.figures().into_iter().map(|(name, _)| name));
    for name in required.filter(|&name| tally.get(name).is_none_or(|&count| count == 0)) {
        verdict.accuse(Promise::Exercised, 0.0, format!("this is zero: {name}"));
    }
    verdict.figures.extend(tally.into_iter().map(|(name, count)| (name, count.to_string())));
    let quarters = if world.beside {
        "not watched".into()
    } else {
        format!("{:?}", collected_by_quarter(world, history))
    };
    verdict.figures.push((format!("{COLLECTED}, by quarter of the run"), quarters));
}

/// A total would hide that deletion stopped.
fn collected_by_quarter(world: &World, history: &[Entry]) -> [usize; 4] {
    let mut quarters = [0; 4];
    for entry in history {
        if let Event::Collected { objects } = entry.event {
            quarters[((4.0 * entry.end / world.settled) as usize).min(3)] += objects;
        }
    }
    quarters
}

/// Without the long names in a reason, so that like ones are counted together.
fn outcome(page: &Page) -> String {
    let Some(summary) = &page.summary else {
        return match page.failure.as_ref().and_then(|failure| failure.http_status) {
            None => "none, node unreachable".into(),
            Some(200) => "none, cut short".into(),
            Some(status) => format!("none, refused with {status}"),
        };
    };
    let is_ours = |code: Code| matches!(code, Code::Limit | Code::FilesFailed) || code.blames_a_log_file();
    match summary.uncovered.iter().find(|gap| !is_ours(gap.code)) {
        Some(gap) => {
            let words = gap.reason.split(' ').filter(|word| word.len() < 16);
            format!("partial, {}", words.collect::<Vec<_>>().join(" "))
        }
        None if summary.uncovered.is_empty() => "complete".into(),
        None => "partial only by a limit or a bad log file".into(),
    }
}

pub fn time(world: &World, history: &[Entry], verdict: &mut Verdict) {
    let (mut asked, mut first_hunts, mut repeated_hunts) = (HashSet::new(), Vec::new(), Vec::new());
    let mut ready_hunts = Vec::new();
    let spells: Vec<_> =
        history.iter().filter(|entry| matches!(entry.event, Event::NotReady { .. })).collect();
    let was_not_ready = |page: &Page| {
        let mut meanwhile = spells.iter().filter(|spell| spell.start < page.end && page.start < spell.end);
        meanwhile.any(|spell| matches!(spell.event, Event::NotReady { node } if node == page.node))
    };
    for entry in history {
        if let Event::Asked { question, pages } = &entry.event
            && let Question { shape: Shape::Lines, limit: None, twin: None, terms, .. } = question
            && matches!(terms[0], Term::Address(_))
            && pages[0].summary.is_some()
        {
            let is_new = asked.insert((question, pages[0].node));
            let hunts = if is_new { &mut first_hunts } else { &mut repeated_hunts };
            hunts.push(pages[0].end - pages[0].start);
            ready_hunts.extend(hunts.last().filter(|_| !world.beside && !was_not_ready(&pages[0])));
        }
    }
    let listings = (history.iter())
        .filter(|entry| entry.start > world.settled && matches!(entry.event, Event::Alerts { .. }))
        .map(|entry| entry.end - entry.start);
    let journeys = alert_journeys(world, history);
    let outages: Vec<_> = history.iter().filter(|entry| matches!(entry.event, Event::ReceiverDown)).collect();
    let met_no_outage = |(landed, delivered): &&(Seconds, Seconds)| {
        outages.iter().all(|down| down.end < *landed || *delivered < down.start)
    };
    let wait = |(landed, delivered): &(Seconds, Seconds)| delivered - landed;
    for (name, waits) in [
        ("first address hunt, if answered", first_hunts),
        ("repeated address hunt, if answered", repeated_hunts),
        ("either, on a node that said it was ready", ready_hunts),
        ("landing to webhook", journeys.iter().map(wait).collect()),
        (
            "landing to webhook, outside its outages",
            journeys.iter().filter(met_no_outage).map(wait).collect(),
        ),
        ("commits stalled at a change of leader", failovers(history)),
        ("listing every alert, on all nodes at once", listings.collect()),
    ] {
        let waits: Vec<Seconds> = waits;
        if !waits.is_empty() {
            let [p50, p90, p99, most] =
                [0.5, 0.9, 0.99, 1.0 - f64::EPSILON].map(|share| percentile(waits.clone(), share));
            let figure = format!(
                "p50 {p50:.2} s, p90 {p90:.2} s, p99 {p99:.2} s, max {most:.2} s, of {}",
                waits.len()
            );
            verdict.figures.push((name.into(), figure));
        }
    }
}

fn first_deliveries(history: &[Entry]) -> HashMap<&str, Seconds> {
    history.iter().rev().flat_map(|entry| delivered_ids(entry).map(|id| (id, entry.end))).collect()
}

/// From landing to first delivery, for the rule that was there from the start.
fn alert_journeys(world: &World, history: &[Entry]) -> Vec<(Seconds, Seconds)> {
    let (mut deliveries, first_rule) = (first_deliveries(history), crate::check::logs::tag_name(0));
    let alerts = history.iter().flat_map(alerts_of).filter(|alert| alert.rule == first_rule);
    let journeys = alerts.filter_map(|alert| {
        let file = world.file_holding(&alert.file, alert.record, digest(&alert.raw))?;
        let version = &file.versions[file.first_holding(alert.record, digest(&alert.raw))?];
        Some((version.uploads[0].end, deliveries.remove(alert.id.as_str())?))
    });
    journeys.collect()
}

/// The longest gap between acknowledged commits near each moment that a new leader was first named.
fn failovers(history: &[Entry]) -> Vec<Seconds> {
    /// News of a leader may come a little before or after its first commit.
    const NEAR: Seconds = 1.0;
    let commits: Vec<_> = history
        .iter()
        .filter(|entry| matches!(entry.event, Event::Committed))
        .map(|entry| entry.end)
        .collect();
    let (mut opinions, mut leader, mut gaps) = (HashMap::new(), None, BTreeMap::new());
    for entry in history {
        let Event::Status { node, status } = &entry.event else { continue };
        let Some(named) = status.leader().filter(|_| status.current) else { continue };
        // A deposed leader may go on naming itself, which is no news.
        if opinions.insert(node, named) != Some(named)
            && leader.replace(named).is_some_and(|old| old != named)
        {
            let near =
                commits.windows(2).filter(|gap| gap[0] < entry.end + NEAR && entry.end - NEAR < gap[1]);
            gaps.extend(
                near.map(|gap| (gap[0].to_bits(), gap[1] - gap[0])).max_by(|a, b| a.1.total_cmp(&b.1)),
            );
        }
    }
    gaps.into_values().collect()
}
