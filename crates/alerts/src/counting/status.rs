//! What others ask of counting: its status, and which batches it still needs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use spoor_catalog::{AlertPosition, Ledger, Snapshot};
use spoor_model::Timestamp;

use super::progress::{ERROR_REGISTER, LOSS_REGISTER, Progress, read};
use super::shard::{Partitions, Shard, duties};
use super::upgrade::progress;
use crate::Failure;
use crate::batch::{SectionRef, sections_of};
use crate::book::SavePlace;
use crate::error::Result;

const LOSS_SHOWN_FOR: Duration = Duration::from_secs(7 * 86_400);
/// The status must stay quick, however far behind counting is.
const BACKLOG_BATCHES: usize = 20_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CountingStatus {
    /// Matches that are recorded and not yet counted. Of a very long backlog, only its beginning.
    pub backlog: u64,
    /// The age of the oldest of them.
    pub lag_seconds: f64,
    /// For each rule whose verdict waits for files that are not indexed yet, for how long it has.
    pub held_seconds: BTreeMap<String, u64>,
    /// For each rule, how many verdicts it has not given because their windows may lack matches.
    pub not_judged: BTreeMap<String, u64>,
    /// For each of those rules, the sources whose denied or archived files it waits for.
    #[serde(default)]
    pub denied_sources: BTreeMap<String, BTreeSet<String>>,
    /// Always empty, since no match is forgotten for lack of memory. It stays for the programs that read it.
    pub forgotten_early: BTreeMap<String, u64>,
    /// What is holding counting up. No match is skipped meanwhile.
    pub last_error: Option<Failure>,
    /// Stored matches or windows were damaged. Shown for a week, and for as long as matches cannot be read.
    pub last_loss: Option<Failure>,
}

/// How far each shard has come.
pub(crate) struct Cursors {
    shards: Vec<(Shard, Progress)>,
    partitions: Partitions,
}

impl Cursors {
    pub fn of(snapshot: &Snapshot) -> Result<Self> {
        let shards = duties(snapshot).filter_map(Shard::of_duty).map(|it| Ok((it, progress(snapshot, it)?)));
        Ok(Self { shards: shards.collect::<Result<_>>()?, partitions: Partitions::of(snapshot)? })
    }

    /// Whether the section lies past this cursor of a shard that may read it.
    fn precede(&self, section: &SectionRef, cursor: fn(&Progress) -> AlertPosition) -> bool {
        let reads = |shard: &Shard| {
            self.partitions.all.get(&shard.partition).is_none_or(|it| it.bases.contains(&section.label.rule))
        };
        section.label.has_tallies
            && self
                .shards
                .iter()
                .any(|(shard, progress)| cursor(progress) < section.place.batch && reads(shard))
    }

    pub fn may_need(&self, section: &SectionRef) -> bool {
        // A rebuild learns from the findings what is muted, and what was passed on.
        let may_mute = (section.label.alerts || !section.label.has_tallies)
            && self.shards.iter().any(|(_, it)| it.needed_after < it.furthest().min(section.place.batch));
        may_mute || self.precede(section, |progress| progress.needed_after)
    }
}

/// Every shard has passed the saves up to there.
pub(crate) fn slowest(snapshot: &Snapshot) -> SavePlace {
    let shards = Cursors::of(snapshot).into_iter().flat_map(|it| it.shards);
    shards.map(|(_, progress)| progress.place()).reduce(SavePlace::earliest).unwrap_or_default()
}

pub(crate) async fn status(ledger: &Ledger, now: Timestamp) -> Result<CountingStatus> {
    let (snapshot, mut status) = (ledger.snapshot(), CountingStatus::default());
    let mut cursors = Cursors::of(snapshot)?;
    for (shard, progress) in &cursors.shards {
        for (rule, sources) in &progress.denied_sources.0 {
            let names = sources.iter().filter_map(|id| snapshot.source(*id)).map(|it| it.source.name.clone());
            status.denied_sources.entry(rule.clone()).or_default().extend(names);
        }
        for (rule, seconds) in &progress.held_seconds {
            let longest = status.held_seconds.entry(rule.clone()).or_default();
            *longest = *seconds.max(longest);
        }
        for (rule, windows) in &progress.not_judged {
            *status.not_judged.entry(rule.clone()).or_default() += windows;
        }
        let is_shown =
            |loss: &Failure| now.since(loss.at) < LOSS_SHOWN_FOR || !progress.unreadable.is_empty();
        let loss = read(snapshot, &shard.register(LOSS_REGISTER))?.filter(is_shown);
        status.last_loss = status.last_loss.into_iter().chain(loss).max_by_key(|loss| loss.at);
        status.last_error = status.last_error.or(read(snapshot, &shard.register(ERROR_REGISTER))?);
    }
    // One whose rules have all gone stays only for its debts.
    cursors.shards.retain(|(it, _)| *it == Shard::ROOT || cursors.partitions.all.contains_key(&it.partition));
    let slowest = cursors.shards.iter().map(|(_, it)| it.read_through).min();
    if let Some(slowest) = slowest.filter(|it| *it < snapshot.alert_position()) {
        let (mut batches, mut oldest) = (ledger.alert_batches(slowest).take(BACKLOG_BATCHES), None);
        while let Some(batch) = batches.try_next().await? {
            for section in sections_of(&batch)?.iter().filter(|it| cursors.precede(it, |it| it.read_through))
            {
                status.backlog += section.matches;
                oldest.get_or_insert(section.recorded_at);
            }
        }
        status.lag_seconds = oldest.map_or(0.0, |oldest| now.since(oldest).as_secs_f64());
    }
    Ok(status)
}
