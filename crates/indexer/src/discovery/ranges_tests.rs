//! Runs the listing policy against a model bucket, on a made-up clock.

use std::collections::HashSet;

use spoor_model::Timestamp;

use super::*;
use crate::discovery::pace::{Arrivals, BucketSources, Kind};

const PAGE: usize = 1_000;
/// In January 2027.
const WALL: Timestamp = Timestamp(1_799_000_000_000_000_000);
const ROOM: Room = Room { fresh: u64::MAX, backfill: u64::MAX };

struct World {
    /// When each key landed, in seconds from the start.
    bucket: BTreeMap<String, i64>,
    found: HashSet<String>,
    ranges: Ranges,
    start: Instant,
    second: i64,
    requests: usize,
    arrivals: Arrivals,
    /// If set, it is quiet and one of so many like it. Otherwise it is busy and alone.
    quiet_among: Option<usize>,
    kind: Kind,
}

impl World {
    fn new(files: impl Iterator<Item = (String, i64)>) -> Self {
        let start = Instant::now();
        Self {
            bucket: files.collect(),
            found: HashSet::new(),
            ranges: Ranges::new(PAGE, start),
            start,
            second: 0,
            requests: 0,
            arrivals: Arrivals::new(start),
            quiet_among: None,
            kind: Kind::Bucket,
        }
    }

    fn now(&self) -> Instant {
        self.start + Duration::from_secs(self.second as u64)
    }

    /// Lists until nothing is due, and gives the number of dependent round trips.
    fn list(&mut self) -> usize {
        let mut round_trips = 0;
        loop {
            let scans: Vec<_> = std::iter::from_fn(|| self.ranges.next_scan()).collect();
            if scans.is_empty() {
                return round_trips;
            }
            round_trips += 1;
            scans.iter().for_each(|scan| self.scan(scan));
        }
    }

    fn scan(&mut self, scan: &Scan) {
        self.requests += 1;
        let keys = self.bucket.range::<str, _>((Excluded(&*scan.after), Unbounded));
        let mut page: Vec<_> = keys
            .take_while(|(key, _)| scan.through.as_ref().is_none_or(|end| *key <= end))
            .take(PAGE)
            .collect();
        let rest_after = (page.len() == PAGE).then(|| {
            page.truncate(PAGE * 9 / 10);
            page[page.len() - 1].0.clone()
        });
        self.found.extend(
            page.iter()
                .filter(|(key, _)| !self.found.contains(*key))
                .map(|(key, _)| (*key).clone())
                .collect::<Vec<_>>(),
        );
        let newest = page.iter().map(|(_, landed)| **landed).max();
        let listed = Listed {
            is_failing: false,
            versions_stopped_at: None,
            drafts: Vec::new(),
            skipped: 0,
            oldest_draft: None,
            fingerprints: vec![0; page.len()],
            merged_with_ledger: true,
            rest_after,
            idle: newest.map(|landed| Duration::from_secs((self.second - landed) as u64)),
            grows_at_end: page.last().map(|(_, landed)| **landed) == newest,
            series: Series::of(page.iter().map(|(key, _)| key.as_str()), WALL, self.now()),
            outlook: page.last().and_then(|last| Outlook::of(page[0].0, last.0, WALL)).unwrap_or_default(),
            unqueued: Unqueued::default(),
        };
        self.ranges.listed(scan, listed, self.now());
    }

    fn round(&mut self) {
        self.second += 1;
        let (now, pages) = (self.now(), self.ranges.pages());
        if self.quiet_among.is_none() {
            self.arrivals.found(&"".into(), now);
        }
        let bucket_sources = BucketSources::of(std::iter::repeat_n(pages, self.quiet_among.unwrap_or(1)));
        self.ranges.plan(self.arrivals.pace(self.kind, pages, bucket_sources, now), ROOM, now);
        self.list();
    }

    /// Gives the rounds until it is found.
    fn land(&mut self, key: &str) -> usize {
        self.bucket.insert(key.into(), self.second);
        let rounds = (1..100_000).find(|_| {
            self.round();
            self.found.contains(key)
        });
        rounds.expect("never found")
    }
}

/// A year of files for each stream, the newest of which has just landed.
fn year(streams: usize, files_a_day: i64) -> impl Iterator<Item = (String, i64)> {
    (0..streams).flat_map(move |stream| {
        (0..336 * files_a_day).map(move |n| {
            let (day, age) = (n / files_a_day, (336 * files_a_day - n) * 86_400 / files_a_day);
            (
                format!(
                    "logs/s{stream}/2026/{:02}/{:02}/{:05}.gz",
                    day / 28 + 1,
                    day % 28 + 1,
                    n % files_a_day
                ),
                -age,
            )
        })
    })
}

#[test]
fn a_first_listing_runs_in_parallel_and_misses_nothing() {
    let hashed = (0..300_000u64).map(|n| (format!("{:016x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15)), -1));
    for mut world in [World::new(year(4, 220)), World::new(year(1, 900)), World::new(hashed)] {
        let (round_trips, pages) = (world.list(), world.bucket.len() / PAGE);
        eprintln!("{pages} pages: {round_trips} round trips, {} requests", world.requests);
        assert_eq!(world.found.len(), world.bucket.len());
        assert!(round_trips < pages / 4 && world.requests < pages * 2);
    }
}

fn accounts() -> impl Iterator<Item = u64> {
    (0..20).map(|n| 100_000_000_000 + n * 7_919)
}

/// 300 days of each account, written in the last few minutes and in no order.
fn just_copied(files_a_day: u64) -> World {
    let key = move |account: u64, n: u64| {
        let (month, day) = (n / files_a_day / 28 + 1, n / files_a_day % 28 + 1);
        let folder = format!("AWSLogs/{account}/CloudTrail/us-east-1/2026/{month:02}/{day:02}");
        let age = (account + n).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
        (format!("{folder}/{account}_CloudTrail_{:03}.json.gz", n % files_a_day), -1 - age as i64)
    };
    World::new(accounts().flat_map(|account| (0..300 * files_a_day).map(move |n| key(account, n))))
}

#[test]
fn many_accounts_that_were_just_copied_are_listed_in_parallel_and_polled_where_their_dates_end() {
    let mut world = just_copied(200);
    let (round_trips, pages) = (world.list(), world.bucket.len() / PAGE);
    eprintln!("{pages} pages: {round_trips} round trips, {} requests", world.requests);
    assert_eq!(world.found.len(), world.bucket.len());
    assert!(round_trips < pages / 8 && world.requests < pages * 2);
    // After a gap in the dates, the next key may lie beyond the range in which they ended.
    for date in ["2027/01/03", "2026/11/21"] {
        for account in accounts() {
            let rounds = world.land(&format!("AWSLogs/{account}/CloudTrail/us-east-1/{date}/new.json.gz"));
            assert!(rounds <= 5, "{account}, {date}: {rounds} rounds");
        }
    }
}

#[test]
fn a_new_file_is_found_in_one_round_also_under_a_new_date_and_a_late_one_by_the_sweep() {
    let mut world = World::new(year(5, 100));
    world.list();
    for key in [
        "logs/s1/2026/12/28/00100.gz",
        "logs/s2/2026/12/29/00000.gz",
        "logs/s3/2027/01/01/00000.gz",
        "other/a",
    ] {
        assert_eq!(world.land(key), 1, "{key}");
    }
    assert!(world.land("logs/s2/2026/02/03/late.gz") <= 120);
}

#[test]
fn a_flat_folder_that_grows_quickly_at_several_places_is_kept_up_with() {
    let mut world = World::new(std::iter::empty());
    let mut most_rounds = 0;
    for second in 0..600 {
        world.bucket.extend((0..230).map(|n| (format!("host{}-{second:04}-{n:03}", n % 4), world.second)));
        most_rounds = most_rounds.max(world.land(&format!("host{}-{second:04}-999", second % 4)));
    }
    assert!(most_rounds <= 2, "{most_rounds}");
}

#[test]
fn a_busy_source_costs_a_few_requests_a_second_unless_more_find_its_late_files_in_time() {
    for (files_a_day, most) in [(1, 1), (3_000, 15), (5_500, 5)] {
        let mut world = World::new(year(1, files_a_day));
        world.list();
        (0..5).for_each(|_| world.round());
        world.requests = 0;
        (0..100).for_each(|_| world.round());
        eprintln!("{} keys: {} requests in 100 s", world.bucket.len(), world.requests);
        assert!((100..=most * 100).contains(&world.requests));
    }
}

#[test]
fn two_hundred_quiet_sources_cost_under_500_dollars_a_month_and_lag_covers_what_is_unseen() {
    for files_a_day in [1, 9, 12, 300] {
        let mut world = World::new(year(1, files_a_day));
        world.quiet_among = Some(200);
        world.list();
        (0..200).for_each(|_| world.round());
        world.requests = 0;
        (0..900).for_each(|_| world.round());
        let dollars = world.requests as f64 / 900.0 * 30.0 * 86_400.0 * 200.0 * 5e-6;
        eprintln!("{} keys each: ${dollars:.0}", world.bucket.len());
        assert!(dollars < 500.0);

        let landed = world.now();
        let keys = ["logs/s0/2027/01/01/new.gz", "logs/s0/2026/02/03/late.gz"];
        world.bucket.extend(keys.map(|key| (key.to_owned(), world.second)));
        while !world.found.contains(keys[1]) || !world.found.contains(keys[0]) {
            let summary = world.ranges.summary(world.now());
            assert!(world.found.contains(keys[1]) || summary.everything <= Some(landed));
            assert!(
                world.found.contains(keys[0])
                    || (summary.latest <= Some(landed) && world.now() - landed <= POLL * 45)
            );
            world.round();
        }
    }
}

#[test]
fn a_late_file_that_the_sweep_of_a_large_source_takes_over_two_minutes_to_find_shows_in_the_late_lag() {
    let mut world = World::new(year(1, 5_500));
    world.list();
    let (landed, key) = (world.now(), "logs/s0/2026/06/03/late.gz");
    world.bucket.insert(key.to_owned(), world.second);
    while !world.found.contains(key) {
        assert!(world.ranges.summary(world.now()).everything <= Some(landed));
        world.round();
    }
    assert!(world.now() - landed > Duration::from_secs(120));
}

#[test]
fn a_round_that_comes_late_does_not_pass_for_a_listing() {
    for is_listed_first in [false, true] {
        let mut world = World::new(year(1, 1));
        if is_listed_first {
            world.list();
        }
        let scan = world.ranges.next_scan();
        world.second += 5;
        let pace = world.arrivals.pace(Kind::Bucket, 1.0, BucketSources::of([1.0].into_iter()), world.now());
        world.ranges.plan(pace, ROOM, world.now());
        scan.inspect(|scan| world.scan(scan));
        assert_eq!(world.ranges.summary(world.now()).latest, Some(world.start));
    }
}

#[test]
fn a_listing_that_began_before_a_wait_does_not_count_for_it() {
    let mut world = World::new(year(1, 1));
    let scan = world.ranges.next_scan().unwrap();
    world.second += 1;
    world.ranges.relist(world.now());
    assert!(world.ranges.next_scan().is_none());
    world.scan(&scan);
    assert!(world.ranges.summary(world.now()).everything < Some(world.now()));
    world.list();
    assert_eq!(world.ranges.summary(world.now()).everything, Some(world.now()));
}

#[test]
fn a_full_page_that_ends_with_its_range_leaves_the_next_range_alone() {
    let now = Instant::now();
    let (mut ranges, full_page) =
        (Ranges::new(1_000, now), || Listed { rest_after: Some("m".into()), ..Listed::default() });
    let whole = ranges.next_scan().unwrap();
    ranges.listed(&whole, full_page(), now);
    ranges.relist(now);
    let (first, second) = (ranges.next_scan().unwrap(), ranges.next_scan().unwrap());
    ranges.listed(&first, full_page(), now);
    assert!(ranges.next_scan().is_none(), "{second:?} is listed twice at once");
}

#[test]
fn an_audit_record_whose_name_is_minutes_old_is_found_in_time_for_its_alert() {
    let key = |tenths: i64| format!("{:08}", 1_000_000 + tenths);
    // Ten searches a second, for three hours.
    let files = (-108_000..0).map(|tenths| (key(tenths), tenths / 10));
    let mut world = World { kind: Kind::Internal, ..World::new(files) };
    world.list();
    for minutes in [3, 5, 10, 14] {
        let rounds = world.land(&(key((world.second - minutes * 60) * 10) + "-late"));
        assert!(rounds <= 60, "{minutes} {rounds}");
    }
    let before = world.requests;
    (0..600).for_each(|_| world.round());
    assert!(world.requests - before < 1_200, "{}", world.requests - before);
}

#[test]
fn a_successor_lists_what_was_pending_at_once_and_its_late_lag_covers_the_rest() {
    let (pending, late) = ("logs/s0/2026/03/03/pending.gz", "logs/s0/2026/06/03/late.gz");
    for have_terms_changed in [false, true] {
        let mut world = World::new(year(1, 300));
        world.list();
        world.round();
        let holds_it =
            |after: &str, through: Option<&str>| after < pending && through.is_none_or(|it| pending <= it);
        let (saved, landed) = (world.ranges.saved(holds_it, world.now()), world.now());
        world.bucket.extend([pending, late].map(|key| (key.to_owned(), world.second)));
        world.second += 600;
        let saved = if have_terms_changed { saved.unlisted() } else { saved };
        world.ranges = Ranges::restored(PAGE, saved, POLL * 600, world.now());
        assert_eq!(world.ranges.summary(world.now()).latest, None);
        world.list();
        assert_eq!(world.ranges.summary(world.now()).latest, Some(world.now()));
        assert_eq!([pending, late].map(|key| world.found.contains(key)), [true, have_terms_changed]);
        while !world.found.contains(late) {
            assert!(world.ranges.summary(world.now()).everything.is_some_and(|listed| listed <= landed));
            world.round();
        }
    }
}

#[test]
fn a_lost_notification_costs_one_poll_in_any_place_where_files_land() {
    for stream in 0..8 {
        let mut world = World { quiet_among: Some(200), ..World::new(year(8, 20)) };
        world.list();
        let announced = Vec::from_iter((0..8).map(|stream| format!("logs/s{stream}/2027/01/01/a.gz")));
        for key in &announced {
            world.bucket.insert(key.clone(), 0);
            world.ranges.touch(key, world.now());
        }
        world.arrivals.announced(&announced, world.now());
        (0..60).for_each(|_| world.round());
        assert!(world.arrivals.is_notified(world.now()));
        world.requests = 0;
        let waited = world.land(&format!("logs/s{stream}/2027/01/01/b.gz"));
        assert!(
            waited <= 90 && world.requests <= 21,
            "stream {stream}: {waited} s, {} requests",
            world.requests
        );
    }
}
