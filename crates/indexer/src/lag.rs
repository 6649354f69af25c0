//! This node's view of the lag. It only ever falls on word from a source's discoverer, and no wall clock
//! has a say in it.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use spoor_catalog::{Catalog, Snapshot, SourceState, SourcesStamp};
use spoor_model::SourceId;
use tokio::time::Instant;

use crate::age::{Age, UNKNOWN, seconds_if_known};
use crate::protocol::polling::Polling;
use crate::protocol::{Ages, Found, Health, Lags};
use crate::{Lag, SourceStatus};

#[derive(Default)]
pub(crate) struct LagView(Mutex<Known>);

#[derive(Default)]
struct Known {
    sources: HashMap<SourceId, (Health, Instant)>,
    /// `None` until this node has heard from the present dispatcher.
    others_added_within: Option<Age>,
    /// `None` if anything has been heard since it was made.
    ranking: Option<Ranking>,
}

/// Every search asks for the largest lag of thousands of sources. Until more is heard, all grow at the same pace.
struct Ranking {
    made: Instant,
    sources: SourcesStamp,
    /// By the lag, and by that of late files. Those that are not known come first, and then the largest.
    orders: [Vec<(Option<f64>, SourceId)>; 2],
}

impl Ranking {
    fn new(snapshot: &Snapshot, ages: impl Fn(SourceId) -> Ages, now: Instant) -> Self {
        let lags = Vec::from_iter(snapshot.sources().map(|it| it.source.id).map(|id| (lag_by(ages(id)), id)));
        let ranked = |seconds: fn(Lag) -> Option<f64>| {
            let mut order = Vec::from_iter(lags.iter().map(|&(lag, id)| (seconds(lag), id)));
            order.sort_by(|a, b| b.0.unwrap_or(f64::INFINITY).total_cmp(&a.0.unwrap_or(f64::INFINITY)));
            order
        };
        let orders = [ranked(|it| it.seconds), ranked(|it| it.late_seconds)];
        Self { made: now, sources: snapshot.sources_stamp().clone(), orders }
    }

    fn largest(&self, chosen: impl Fn(SourceId) -> bool, now: Instant) -> Lag {
        let [seconds, late_seconds] = self.orders.each_ref().map(|order| {
            let first = order.iter().find(|(_, id)| chosen(*id));
            first.map_or(Some(0.0), |(seconds, _)| Some((*seconds)? + (now - self.made).as_secs_f64()))
        });
        Lag { seconds, late_seconds }
    }
}

impl Known {
    /// `asked` is when the request left, since the reply may have waited a long time for a paused node.
    fn hear(&mut self, source: SourceId, ages: Ages, asked: Instant) -> &mut Health {
        self.ranking = None;
        let (health, heard) = self.sources.entry(source).or_insert_with(|| (Health::default(), asked));
        if asked >= *heard {
            *health = health.after(asked - *heard);
            (health.ages, *heard) = (health.ages.updated(ages), asked);
        }
        health
    }

    /// `added_within` is what this node itself knows of the source's age.
    fn ages(&self, source: SourceId, added_within: Option<Duration>, now: Instant) -> Ages {
        match self.sources.get(&source) {
            // A new leader knows no ages until the source has been listed.
            Some((health, heard)) => {
                Health::of_source_added(added_within).ages.updated(health.ages.after(now - *heard))
            }
            None => {
                let by_leader = self.others_added_within.map(|age| age.at(now));
                Health::of_source_added(by_leader.into_iter().chain(added_within).min()).ages
            }
        }
    }

    fn health(&self, source: SourceId, added_within: Option<Duration>, now: Instant) -> Health {
        let heard = self.sources.get(&source).map(|(health, _)| health.clone());
        Health { ages: self.ages(source, added_within, now), ..heard.unwrap_or_default() }
    }
}

impl LagView {
    pub fn hear_lags(&self, lags: Lags, asked: Instant) {
        let mut known = self.0.lock();
        known.others_added_within = Some(Age::new(lags.others_added_within, asked));
        known.ranking = None;
        for (source, ages) in lags.sources {
            known.hear(source, ages, asked);
        }
    }

    /// A leader that was replaced may not have known of the newest sources.
    pub fn forget_other_sources(&self) {
        let mut known = self.0.lock();
        (known.others_added_within, known.ranking) = (None, None);
    }

    pub fn lags(&self) -> Option<Lags> {
        let (known, now) = (self.0.lock(), Instant::now());
        let sources =
            known.sources.iter().map(|(id, (health, heard))| (*id, health.ages.after(now - *heard)));
        Some(Lags { others_added_within: known.others_added_within?.at(now), sources: sources.collect() })
    }

    pub fn hear_health(&self, sources: Vec<(SourceId, Health)>, asked: Instant) {
        let mut known = self.0.lock();
        for (source, newer) in sources {
            let health = known.hear(source, newer.ages, asked);
            *health = Health { ages: health.ages, ..newer };
        }
    }

    /// `None` if it is not known.
    pub fn of(&self, source: SourceId, catalog: &Catalog, now: Instant) -> Option<Duration> {
        let ages = self.0.lock().ages(source, catalog.added_within(source), now);
        Some(ages.listing?.max(ages.oldest_pending.unwrap_or_default())).filter(|lag| *lag != UNKNOWN)
    }

    pub fn largest(&self, catalog: &Catalog, chosen: impl Fn(SourceId) -> bool) -> Lag {
        let (snapshot, mut known) = (catalog.latest(), self.0.lock());
        let (kept, now) = (known.ranking.take(), Instant::now());
        let anew = || Ranking::new(&snapshot, |id| known.ages(id, catalog.added_within(id), now), now);
        let ranking = kept.filter(|it| it.sources == *snapshot.sources_stamp()).unwrap_or_else(anew);
        known.ranking.insert(ranking).largest(chosen, now)
    }

    pub fn sources(&self, catalog: &Catalog) -> Vec<SourceStatus> {
        let (snapshot, known, now) = (catalog.latest(), self.0.lock(), Instant::now());
        let health = |id| known.health(id, catalog.added_within(id), now);
        snapshot.sources().map(|state| source_status(state, health(state.source.id))).collect()
    }
}

/// The ages of the listing, the full listing and the oldest pending file. None is older than its source.
fn bounded(Ages { listing, full_listing, oldest_pending, source, .. }: Ages) -> [Option<Duration>; 3] {
    let bounded = |age: Duration| if age == UNKNOWN { age } else { age.min(source.unwrap_or(age)) };
    [listing, full_listing, oldest_pending].map(|age| age.map(bounded))
}

fn lag_by(ages: Ages) -> Lag {
    let [listing, full_listing, oldest_pending] = bounded(ages);
    let since =
        |listing: Option<Duration>| seconds_if_known(listing?.max(oldest_pending.unwrap_or_default()));
    Lag { seconds: since(listing), late_seconds: since(full_listing) }
}

fn source_status(state: &SourceState, mut health: Health) -> SourceStatus {
    if let Some(found) = health.ages.found.filter(|_| !health.is_counted) {
        let done = Found::of(&state.totals);
        let left = found.files.saturating_sub(done.files);
        if left > health.files_pending {
            (health.files_pending, health.bytes_pending) = (left, found.bytes.saturating_sub(done.bytes));
        }
    }
    // A file's own date may be wrong, but it was not written after it was indexed.
    let all_indexed_at = state.totals.last_published.filter(|_| health.files_pending == 0);
    let [listing, full_listing, oldest_pending] = bounded(health.ages);
    SourceStatus {
        source: state.source.id,
        lag: lag_by(health.ages),
        files_pending: health.files_pending,
        files_pending_is_estimate: !health.is_counted || health.unnoted.files > 0,
        files_skipped: health.files_skipped,
        skipped_names: health.skipped_names.clone(),
        bytes_pending: health.bytes_pending,
        oldest_pending_seconds: oldest_pending.and_then(seconds_if_known),
        listing_age_seconds: listing.and_then(seconds_if_known),
        full_listing_age_seconds: full_listing.and_then(seconds_if_known),
        last_file_at: health.last_file_at.map(|dated| dated.min(all_indexed_at.unwrap_or(dated))),
        poll_seconds: health.polling.map(|polling| polling.every.as_secs_f64()),
        polling_dollars_per_month: health.polling.map_or(0.0, Polling::dollars_per_month),
        notifications_would_save_dollars_per_month: health
            .polling
            .filter(|_| spoor_store::Provider::of(&state.source.url) == Some(spoor_store::Provider::Aws))
            .map_or(0.0, Polling::saved_by_notifications),
        overlap: None,
        listing_error: health.listing_error,
        indexing_error: health.indexing_error,
        queue_error: health.queue_error,
        unknown_notifications: health.unknown_notifications,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_without_ages_leaves_a_new_source_the_lag_that_its_age_gives() {
        let (now, age, mut known) = (Instant::now(), Some(Duration::from_secs(3)), Known::default());
        known.hear(SourceId(1), Ages::default(), now);
        assert_eq!(known.health(SourceId(1), age, now), Health::of_source_added(age));
        assert_eq!(known.health(SourceId(1), None, now).ages.listing, None);

        let listed = Health::of_source_added(Some(Duration::from_secs(1)));
        known.hear(SourceId(1), listed.ages, now);
        assert_eq!(known.health(SourceId(1), age, now), listed);
    }

    #[test]
    fn a_report_that_seems_older_for_a_pause_does_not_make_its_source_older() {
        let (start, seconds, mut known) = (Instant::now(), Duration::from_secs, Known::default());
        let reported = |age| Health::of_source_added(Some(seconds(age))).ages;
        known.hear(SourceId(1), reported(300), start);
        known.hear(SourceId(1), reported(364).after(seconds(55)), start + seconds(64));
        assert_eq!(known.health(SourceId(1), None, start + seconds(66)).ages.source, Some(seconds(366)));
    }
}
