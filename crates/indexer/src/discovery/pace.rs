//! How often to list a source, as policy with no I/O.
//!
//! S3 charges $13 a month for one listing a second. So a bucket is listed that often only while files keep coming
//! and no notifications tell of them, and all sources share one budget for the parts where nothing is expected.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::protocol::polling::{NOTIFIED_POLL, QUIET_POLL_MAX};

/// How often a round is planned, and so the shortest polling interval.
pub(crate) const POLL: Duration = Duration::from_secs(1);
/// A source of this many ranges is simply relisted by every poll.
pub(super) const SMALL_SOURCE_RANGES: usize = 4;
/// Beside those that every poll lists.
pub(super) const POLLS_PER_ROUND: usize = 16;

/// Files that come at most this far apart keep a source busy, for a few such gaps after the last.
const BUSY_GAP_MAX: Duration = Duration::from_secs(100);
const BUSY_GAPS: u32 = 3;
const BUSY_FOR_MIN: Duration = Duration::from_secs(10);
/// After that, it is polled this many times in the time that it has been silent.
const POLLS_PER_SILENCE: u32 = 4;
/// With fewer sources than this, quiet ones are polled more often for the same money, up to a limit for each range.
const SOURCES_AT_SLOWEST: u32 = 200;
const QUIET_POLL_PER_RANGE: Duration = Duration::from_secs(6);
/// Spoor's own sources, such as the audit log.
const INTERNAL_POLL: Duration = Duration::from_secs(10);

/// Listings a second, for all sources together.
const SWEEP_BUDGET: f64 = 18.0;
const QUIET_EXTRA_POLL_BUDGET: f64 = 4.0;
const SWEEP_PAGES_PER_SECOND_MAX: f64 = 2.0;
/// A sweep goes faster than that if its share of the budget lets it end in this time, so that a late file alerts in two minutes.
const TIMELY_SWEEP_SECONDS: f64 = 100.0;
const NOTIFIED_SWEEP_SECONDS_PER_PAGE: f64 = 60.0;
/// These hold whatever they cost. The shorter is for a source that has had a file within the hour.
const LIVE_SWEEP_SECONDS_MAX: f64 = 6.0 * 3600.0;
const SWEEP_SECONDS_MAX: f64 = 12.0 * 3600.0;
const LIVE_FOR: Duration = Duration::from_secs(3600);

/// Notifications are relied on once they have told of this many files, and have had this long to miss one.
const ANNOUNCEMENTS_UNTIL_TRUSTED: usize = 3;
const PROBATION: Duration = Duration::from_secs(30);
/// A listing may be this far ahead of a notification.
const ANNOUNCEMENT_DELAY_MAX: Duration = Duration::from_secs(10);
/// One that never comes ends the trust for this long.
const MISS_COUNTS_FOR: Duration = Duration::from_secs(15 * 60);
const UNANNOUNCED_MAX: usize = 1_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Pace {
    /// Between two listings of a range where files are expected.
    pub poll: Duration,
    /// A second, of such ranges beyond the few that every poll lists.
    pub extra_polls: f64,
    pub sweep_pages_per_second: f64,
    /// It is a bucket that is polled as often as the budget allows.
    pub is_busy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// It costs nothing to list.
    Directory,
    Bucket,
    Internal,
}

/// The sources in buckets, this one included.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BucketSources {
    pub sources: u32,
    sweep_weight: f64,
}

/// Shares in proportion to this give the least wait for a late file, on average over the sources.
fn sweep_weight(pages: f64) -> f64 {
    if pages > SMALL_SOURCE_RANGES as f64 { pages.sqrt() } else { 0.0 }
}

impl BucketSources {
    pub fn of(pages: impl Iterator<Item = f64>) -> Self {
        pages.fold(Self::default(), |sum, pages| Self {
            sources: sum.sources + 1,
            sweep_weight: sum.sweep_weight + sweep_weight(pages),
        })
    }
}

/// How a source's files have been arriving.
pub(crate) struct Arrivals {
    /// What the budget allows a busy source.
    pub busy_poll: Duration,
    started: Instant,
    files_found: u64,
    last_landing: Option<Instant>,
    /// The longest of the recent gaps between files.
    usual_gap: Duration,
    /// When notifications began, and how many files they have told of.
    announced: Option<(Instant, usize)>,
    /// Files that a listing found first, and when.
    unannounced: HashMap<Arc<str>, Instant>,
}

impl Arrivals {
    pub fn new(now: Instant) -> Self {
        Self {
            busy_poll: POLL,
            started: now,
            files_found: 0,
            last_landing: None,
            usual_gap: Duration::ZERO,
            announced: None,
            unannounced: HashMap::new(),
        }
    }

    pub fn landed(&mut self, now: Instant) {
        let gap = self.last_landing.replace(now).map_or(Duration::ZERO, |last| now - last);
        // Files that come in one burst must not wear the memory of the gaps between bursts away.
        let remembered = self.usual_gap.saturating_sub(gap / 10);
        self.usual_gap = if gap > BUSY_GAP_MAX { Duration::ZERO } else { gap.max(remembered) };
    }

    /// A listing has found a file that has just landed.
    pub fn found(&mut self, key: &Arc<str>, now: Instant) {
        self.landed(now);
        self.files_found += 1;
        if self.announced.is_some() && self.unannounced.len() < UNANNOUNCED_MAX {
            self.unannounced.entry(key.clone()).or_insert(now);
        }
    }

    pub fn files_found_a_day(&self, now: Instant) -> u32 {
        (self.files_found as f64 * Duration::from_hours(24).div_duration_f64((now - self.started).max(POLL)))
            as u32
    }

    pub fn announced(&mut self, keys: &[String], now: Instant) {
        self.landed(now);
        self.announced.get_or_insert((now, 0)).1 += keys.len();
    }

    /// Call it once announced keys have been looked at, since a listing may find them until then.
    pub fn accounted_for(&mut self, keys: &[String]) {
        for key in keys {
            self.unannounced.remove(key.as_str());
        }
    }

    /// The way that notifications come has failed, so they must prove themselves again.
    pub fn distrust(&mut self) {
        self.announced = None;
    }

    pub fn is_notified(&mut self, now: Instant) -> bool {
        self.unannounced.retain(|_, found| now - *found < MISS_COUNTS_FOR);
        self.announced
            .is_some_and(|(since, files)| files >= ANNOUNCEMENTS_UNTIL_TRUSTED && now - since >= PROBATION)
            && self.unannounced.values().all(|found| now - *found < ANNOUNCEMENT_DELAY_MAX)
    }

    pub fn pace(&mut self, kind: Kind, pages: f64, bucket_sources: BucketSources, now: Instant) -> Pace {
        let (notified, silence) = (self.is_notified(now), now - self.last_landing.unwrap_or(self.started));
        let keeps_its_rhythm = silence <= BUSY_FOR_MIN.max(self.usual_gap.max(self.busy_poll) * BUSY_GAPS);
        let poll = match kind {
            Kind::Directory => POLL,
            Kind::Internal => INTERNAL_POLL,
            Kind::Bucket if notified => NOTIFIED_POLL,
            Kind::Bucket if keeps_its_rhythm => self.busy_poll,
            Kind::Bucket => {
                let for_its_size = QUIET_POLL_PER_RANGE.mul_f64(pages.min(SMALL_SOURCE_RANGES as f64));
                let for_its_company = QUIET_POLL_MAX * bucket_sources.sources / SOURCES_AT_SLOWEST;
                let quiet = for_its_size.max(for_its_company).min(QUIET_POLL_MAX);
                quiet.min(silence / POLLS_PER_SILENCE).max(self.busy_poll)
            }
        };
        let expects_nothing = notified || kind == Kind::Internal;
        let (extra_polls, affordable) = match kind {
            // A record is named by its node's clock before its upload, so it may land pages before the end.
            Kind::Internal => (QUIET_EXTRA_POLL_BUDGET, NOTIFIED_SWEEP_SECONDS_PER_PAGE.recip()),
            // A notification can be lost in any place where files land, and the sweep may take hours to get there.
            _ if notified => {
                (POLLS_PER_ROUND as f64 / poll.as_secs_f64(), NOTIFIED_SWEEP_SECONDS_PER_PAGE.recip())
            }
            Kind::Directory => (f64::INFINITY, f64::INFINITY),
            _ => (
                if keeps_its_rhythm {
                    POLLS_PER_ROUND as f64 / poll.as_secs_f64()
                } else {
                    QUIET_EXTRA_POLL_BUDGET / f64::from(bucket_sources.sources.max(1))
                },
                SWEEP_BUDGET * pages.sqrt() / bucket_sources.sweep_weight.max(pages.sqrt()),
            ),
        };
        let is_live = !expects_nothing && self.last_landing.is_some() && silence < LIVE_FOR;
        let slowest = pages / if is_live { LIVE_SWEEP_SECONDS_MAX } else { SWEEP_SECONDS_MAX };
        let timely =
            Some(pages / TIMELY_SWEEP_SECONDS).filter(|timely| *timely <= affordable.min(SWEEP_BUDGET));
        let fastest = SWEEP_PAGES_PER_SECOND_MAX.max(timely.unwrap_or(0.0)).min(pages / poll.as_secs_f64());
        // Each is polled like a busy one when its discovery starts, which must not slow the others at every deploy.
        let is_busy = kind == Kind::Bucket && !notified && keeps_its_rhythm && self.last_landing.is_some();
        Pace { poll, extra_polls, sweep_pages_per_second: affordable.min(fastest).max(slowest), is_busy }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn poll_seconds(arrivals: &mut Arrivals, now: Instant) -> u64 {
        arrivals.pace(Kind::Bucket, 1.0, BucketSources::of([1.0; 200].into_iter()), now).poll.as_secs()
    }

    fn sweep_seconds(kind: Kind, pages: f64) -> f64 {
        let now = Instant::now();
        let pace = Arrivals::new(now).pace(kind, pages, BucketSources::of([pages].into_iter()), now);
        pages / pace.sweep_pages_per_second
    }

    #[test]
    fn a_late_file_is_found_in_time_wherever_the_budget_for_sweeps_allows() {
        for (kind, pages) in [(Kind::Bucket, 600.0), (Kind::Bucket, 1_790.0), (Kind::Directory, 600.0)] {
            assert!(sweep_seconds(kind, pages) < 101.0, "{kind:?}, {pages}");
        }
    }

    #[test]
    fn a_source_is_busy_for_as_long_as_its_files_keep_their_rhythm() {
        let start = Instant::now();
        let mut arrivals = Arrivals::new(start);
        for second in (0..=600).filter(|second| second % 60 < 5) {
            let now = start + SECOND * second;
            assert!(second <= 60 || poll_seconds(&mut arrivals, now) == 1, "{second}");
            arrivals.found(&"a".into(), now);
        }
        assert_eq!(
            [700, 800, 9_000].map(|second| poll_seconds(&mut arrivals, start + SECOND * second)),
            [1, 45, 45]
        );
        arrivals.found(&"a".into(), start + SECOND * 9_000);
        assert_eq!([9_010, 9_020].map(|second| poll_seconds(&mut arrivals, start + SECOND * second)), [1, 5]);
    }

    #[test]
    fn notifications_are_relied_on_until_they_miss_a_file() {
        let start = Instant::now();
        let (mut arrivals, at) = (Arrivals::new(start), |second| start + SECOND * second);
        for second in 0..=30 {
            assert_eq!(poll_seconds(&mut arrivals, at(second)), if second < 30 { 1 } else { 90 });
            arrivals.found(&"heard of".into(), at(second));
            arrivals.announced(&["heard of".into()], at(second));
            arrivals.accounted_for(&["heard of".into()]);
        }
        arrivals.found(&"missed".into(), at(100));
        assert_eq!([105, 111, 1_001].map(|second| poll_seconds(&mut arrivals, at(second))), [90, 1, 90]);
        arrivals.distrust();
        assert_eq!(poll_seconds(&mut arrivals, at(1_002)), 45);
    }

    #[test]
    fn a_late_file_waits_at_most_six_hours_in_a_live_source_of_any_size() {
        let now = Instant::now();
        let mut arrivals = Arrivals::new(now);
        arrivals.found(&"a".into(), now);
        for (sources, pages, minutes) in
            [(1, 240.0, 2.0), (1, 4_050.0, 34.0), (1, 810_000.0, 360.0), (200, 4_050.0, 360.0)]
        {
            let pace = arrivals.pace(
                Kind::Bucket,
                pages,
                BucketSources::of(std::iter::repeat_n(pages, sources)),
                now,
            );
            assert_eq!((pages / pace.sweep_pages_per_second / 60.0).round(), minutes);
        }
    }
}
