//! Exactly one alert for each match, under one ID, and every one delivered.

use std::collections::{HashMap, HashSet};

use super::answers::describe;
use super::world::World;
use super::{Promise, Verdict};
use crate::check::history::{Alert, Entry, Event, Seconds};
use crate::check::logs::{BURST_THRESHOLD, COUNTING_RULE, digest, tag_name};

/// What an alert is about. A rewritten file has other lines under the same numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Match<'a> {
    Line { tag: u32, file: &'a str, record: u32, digest: u32 },
    Group(u32),
}

pub fn judge(world: &World, history: &[Entry], verdict: &mut Verdict) {
    check_identities(world, history, verdict);
    let delivered: HashSet<&str> = history.iter().flat_map(delivered_ids).collect();
    let mut heard_of = delivered.clone();
    heard_of.extend(history.iter().flat_map(alerts_of).map(|alert| alert.id.as_str()));
    heard_of.extend(check_messages_without_text(history, verdict));
    let owed = owed_matches(world, history);
    check_urgency(world, history, &owed, verdict);
    for entry in history.iter().filter(|entry| entry.start > world.settled) {
        let Event::Alerts { node, alerts } = &entry.event else { continue };
        let mut accuse = |promise, what| verdict.accuse(promise, entry.start, format!("node {node}: {what}"));
        let recorded: HashSet<_> = alerts.iter().filter_map(|alert| match_of(world, alert)).collect();
        for missing in owed.difference(&recorded) {
            let file =
                if let Match::Line { file, .. } = missing { world.file(file).map(describe) } else { None };
            accuse(Promise::OneAlertPerMatch, format!("no alert for {missing:?} {file:?}"));
        }
        for unearned in recorded.difference(&owed).filter(|found| matches!(found, Match::Group(_))) {
            accuse(Promise::OneAlertPerMatch, format!("{unearned:?} is below the threshold"));
        }
        let ids: HashSet<_> = alerts.iter().map(|alert| alert.id.as_str()).collect();
        for id in heard_of.difference(&ids) {
            accuse(
                Promise::OneAlertPerMatch,
                format!("alert {id} was listed or delivered, but is not recorded"),
            );
        }
        for alert in alerts.iter().filter(|alert| !alert.historical && !delivered.contains(alert.id.as_str()))
        {
            accuse(Promise::AlertsDelivered, format!("never delivered: {alert:?}"));
        }
    }
}

pub fn alerts_of(entry: &Entry) -> &[Alert] {
    match &entry.event {
        Event::Alerts { alerts, .. } | Event::Delivered { alerts, .. } => alerts,
        _ => &[],
    }
}

pub fn delivered_ids(entry: &Entry) -> impl Iterator<Item = &str> {
    let ids = if let Event::Delivered { ids, .. } = &entry.event { &ids[..] } else { &[] };
    ids.iter().map(String::as_str)
}

/// Only alerts that were rejected whole may go without their text, and they stay the same otherwise. Gives their IDs.
fn check_messages_without_text<'a>(history: &'a [Entry], verdict: &mut Verdict) -> Vec<&'a str> {
    let rest_of = |alert: &'a Alert| (&alert.id, &alert.rule, alert.record, alert.historical);
    let whole: HashSet<_> = history.iter().flat_map(alerts_of).map(rest_of).collect();
    let (mut rejected, mut sent) = (HashSet::new(), Vec::new());
    for entry in history {
        match &entry.event {
            Event::Rejected { ids } => rejected.extend(ids),
            Event::SentWithoutText { ids, alerts } => {
                if let Some(id) = ids.iter().find(|id| !rejected.contains(id)) {
                    let what = format!("alert {id} lacked its text, though it had not been rejected");
                    verdict.accuse(Promise::AlertsDelivered, entry.end, what);
                }
                for alert in alerts.iter().filter(|alert| !whole.contains(&rest_of(alert))) {
                    let what = format!("no whole alert is like this one: {alert:?}");
                    verdict.accuse(Promise::OneAlertPerMatch, entry.end, what);
                }
                sent.extend(ids.iter().map(String::as_str));
            }
            _ => {}
        }
    }
    sent
}

/// IDs and matches must pair one to one, over every listing and notification of the run.
fn check_identities(world: &World, history: &[Entry], verdict: &mut Verdict) {
    let (mut id_of, mut match_by_id) = (HashMap::new(), HashMap::new());
    for entry in history {
        let mut listed = HashSet::new();
        for alert in alerts_of(entry) {
            let mut accuse =
                |what| verdict.accuse(Promise::OneAlertPerMatch, entry.end, format!("{what}: {alert:?}"));
            let Some(found) = match_of(world, alert) else {
                accuse("nothing matches");
                continue;
            };
            if *id_of.entry(found).or_insert(&alert.id) != &alert.id {
                accuse("a second ID for one match");
            } else if *match_by_id.entry(&alert.id).or_insert(found) != found {
                accuse("one ID for two matches");
            } else if matches!(entry.event, Event::Alerts { .. }) && !listed.insert(&alert.id) {
                accuse("listed twice");
            }
        }
    }
}

/// A match pages if and only if its line is news to the rule: not when a file is indexed or delivered again.
fn check_urgency(world: &World, history: &[Entry], owed: &HashSet<Match>, verdict: &mut Verdict) {
    let sent = |entry: &Entry| {
        if let Event::RuleSaved { tag } = entry.event { Some((tag, entry.start)) } else { None }
    };
    let (rule_sent, mut seen) = (HashMap::<_, _>::from_iter(history.iter().filter_map(sent)), HashSet::new());
    for (entry, alert) in
        history.iter().flat_map(|entry| alerts_of(entry).iter().map(move |alert| (entry, alert)))
    {
        let Some(found) = match_of(world, alert).filter(|_| seen.insert((&alert.id, alert.historical)))
        else {
            continue;
        };
        let is_old = |tag, name, record, digest| {
            let versions = world.files_named(name).flat_map(|file| &file.versions);
            let mut holding = versions.filter(|version| version.holds(record, digest));
            holding.all(|version| rule_sent.get(&tag).is_some_and(|sent| version.known_saved < *sent))
        };
        let fault = match found {
            _ if alert.historical
                && (owed.contains(&found) || world.reindexing.is_none_or(|at| at > entry.end)) =>
            {
                "historical, though its file landed after the source was added"
            }
            Match::Line { tag, file, record, digest }
                if !alert.historical && is_old(tag, file, record, digest) =>
            {
                "it pages, though its file has not changed since before the rule"
            }
            _ => continue,
        };
        verdict.accuse(Promise::OneAlertPerMatch, entry.end, format!("{fault}: {alert:?}"));
    }
}

fn match_of<'a>(world: &'a World, alert: &Alert) -> Option<Match<'a>> {
    let (record, digest) = (alert.record, digest(&alert.raw));
    let file = world.file_holding(&alert.file, record, digest)?;
    let (line, _) = file.versions[file.first_holding(record, digest)?].line(record)?;
    if alert.rule == COUNTING_RULE {
        return line.group.map(Match::Group);
    }
    let tag = line.tag.filter(|&tag| tag_name(tag) == alert.rule)?;
    Some(Match::Line { tag, file: &file.name, record, digest })
}

/// A rule is owed for lines that first landed after it was saved, in versions that were or must be indexed.
fn owed_matches<'a>(world: &'a World, history: &[Entry]) -> HashSet<Match<'a>> {
    let saved_at: HashMap<u32, Seconds> = (history.iter())
        .filter_map(
            |entry| if let Event::RuleSaved { tag } = entry.event { Some((tag, entry.end)) } else { None },
        )
        .collect();
    let (mut owed, mut groups) = (HashSet::new(), HashMap::<u32, usize>::new());
    for file in &world.files {
        let lasting = file.lasts().then(|| file.last());
        for version in file.versions.iter().filter(|version| version.known_saved.is_finite()).chain(lasting) {
            for (&(line, digest), record) in version.lines.iter().zip(1..) {
                let Some(tag) = line.tag else { continue };
                let first_sent =
                    file.first_holding(record, digest).map(|first| file.versions[first].uploads[0].start);
                if saved_at.get(&tag).is_some_and(|&saved| Some(saved) < first_sent) {
                    owed.insert(Match::Line { tag, file: &file.name, record, digest });
                }
            }
        }
        for group in file.last().lines.iter().filter_map(|(line, _)| line.group) {
            *groups.entry(group).or_default() += 1;
        }
    }
    owed.extend(
        groups
            .into_iter()
            .filter(|&(_, lines)| lines >= BURST_THRESHOLD)
            .map(|(group, _)| Match::Group(group)),
    );
    owed
}
