//! How long a file takes from landing to its delivered alert, on simulated time, with S3's latency and 1% errors.
//! Outside `peak`, computing takes no time, so these are the waits of the protocols alone. `--nocapture` shows the figures.

mod bucket;
mod cluster;
#[path = "../../src/bin/simulate/determinism.rs"]
mod determinism;
mod peak;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use spoor_model::Timestamp;
use spoor_simulation::{Link, Samples, Status};
use spoor_store::testing::{Broken, Faults, Verb};
use tokio::time::{Instant, sleep};

use bucket::Bucket;
use cluster::{Cluster, START, simulate};

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_hours(24);

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("SPOOR_LANDING_SEEDS").map_or(usual, |seeds| seeds.parse().unwrap())
}

fn longest(waits: &Samples) -> Duration {
    *waits.0.iter().max().unwrap()
}

/// Of the files that land from 2 s before the fault until 10 s after.
fn waits_around(what: &str, fault: fn(&Cluster, usize)) -> Samples {
    let run = async |seed| {
        let cluster = Cluster::start(seed, 4, Vec::from_iter((0..12).map(|_| Bucket::empty())), |_| {}).await;
        cluster.land_for(8).await;
        let since = Instant::now();
        cluster.land_for(2).await;
        fault(&cluster, 1 + seed as usize % 3);
        cluster.land_for(10).await;
        cluster.waits(since).await.0
    };
    let waits = Samples(seeds(6).flat_map(|seed| simulate(run(seed))).collect());
    println!("{what}: {waits}");
    waits
}

#[test]
fn a_file_alerts_within_five_seconds() {
    assert!(longest(&waits_around("no fault", |_, _| {})) < SECOND * 5);
}

#[test]
fn a_file_alerts_within_ten_seconds_when_any_node_is_killed_paused_or_cut_off() {
    let all = [
        waits_around("a follower is killed", |it, follower| it.kill(follower)),
        waits_around("a follower is paused", |it, follower| it.nodes[follower].process.set(Status::Paused)),
        waits_around("a follower is cut off", |it, follower| it.network.isolate(&it.nodes[follower].address)),
        waits_around("the leader is killed", |it, _| it.kill(0)),
        waits_around("the leader is paused", |it, _| it.nodes[0].process.set(Status::Paused)),
        waits_around("the leader is cut off", |it, _| it.network.isolate(&it.nodes[0].address)),
        waits_around("the leader's zone goes silent", |it, follower| {
            [0, follower].iter().for_each(|&node| it.nodes[node].process.set(Status::Paused))
        }),
    ];
    assert!(all.iter().all(|waits| longest(waits) < SECOND * 10));
}

#[test]
fn files_are_fetched_while_a_silent_leader_is_yet_to_be_replaced() {
    for seed in seeds(3) {
        simulate(async {
            let cluster =
                Cluster::start(seed, 4, Vec::from_iter((0..12).map(|_| Bucket::empty())), |_| {}).await;
            let links_to_logs = || cluster.nodes.iter().flat_map(|node| &node.links[1..]);
            let bytes_fetched = || links_to_logs().map(|link| link.take_traffic().bytes_read).sum::<u64>();
            cluster.land_for(8).await;
            cluster.waits(Instant::now()).await;
            cluster.nodes[0].process.set(Status::Paused);
            bytes_fetched();
            for bucket in 0..12 {
                cluster.land(bucket, "file-a").await;
            }
            // Any later, a discoverer would fetch them for its notes.
            sleep(SECOND * 2).await;
            assert!(bytes_fetched() > 0 && !cluster.nodes[1..].iter().any(|node| node.catalog.is_leader()));
        });
    }
}

/// Nodes that turned to a deputy between any two heartbeats would finish no exchange with the leader. And if each took
/// its own link for the slow one, all would give up their duties.
#[test]
fn files_alert_while_every_round_trip_takes_most_of_a_second() {
    simulate(async {
        let cluster = Cluster::start(1, 4, Vec::from_iter((0..12).map(|_| Bucket::empty())), |_| {}).await;
        cluster.land_for(3).await;
        cluster.network.set_delay(Duration::from_millis(450));
        let since = Instant::now();
        cluster.land_for(20).await;
        let waits = cluster.waits(since).await;
        println!("slow round trips: {waits}");
        assert!(waits.0.len() == 200 && longest(&waits) < SECOND * 8);
    });
}

/// Of the files that land in the 10 s after the store is back, with `outage` before that.
fn waits_after(what: &str, outage: &[(Faults, u64)]) -> Samples {
    let run = async |seed| {
        let cluster = Cluster::start(seed, 3, Vec::from_iter((0..4).map(|_| Bucket::empty())), |_| {}).await;
        let mut since = Instant::now();
        for &(faults, seconds) in
            [(Link::usual_faults(), 5)].iter().chain(outage).chain(&[(Link::usual_faults(), 10)])
        {
            cluster.nodes.iter().flat_map(|node| &node.links).for_each(|link| link.set_faults(faults));
            since = Instant::now();
            cluster.land_for(seconds).await;
        }
        cluster.waits(since).await.0
    };
    let waits = Samples(seeds(3).flat_map(|seed| simulate(run(seed))).collect());
    println!("{what}: {waits}");
    waits
}

#[test]
fn a_file_alerts_within_ten_seconds_once_the_store_is_back_after_minutes() {
    let down = Faults { cut_off: true, ..Link::usual_faults() };
    let broken = Some(Broken { verb: Verb::Put, keys: "", after: SECOND / 10 });
    let read_only = Faults { broken, ..Link::usual_faults() };
    let all = [
        waits_after("the store was down", &[(down, 180)]),
        waits_after("reads came back before writes", &[(down, 120), (read_only, 60)]),
    ];
    assert!(all.iter().all(|waits| longest(waits) < SECOND * 10));
}

#[test]
fn busy_sources_keep_to_the_polling_budget_and_status_gives_what_it_costs() {
    simulate(async {
        let buckets = Vec::from_iter((0..12).map(|_| Bucket::empty()));
        let cluster = Cluster::start(1, 3, buckets, |config| config.polling_budget = 55).await;
        let listings = || cluster.buckets.iter().map(|it| it.listings.load(Relaxed)).sum::<u64>();
        cluster.land_for(10).await;
        let (since, before) = (Instant::now(), listings());
        cluster.land_for(120).await;
        let dollars = (listings() - before) as f64 * 5e-6 * (DAY * 30).div_duration_f64(since.elapsed());
        let sources = cluster.nodes[1].indexer.status().await.sources;
        let reported: f64 = sources.iter().map(|it| it.polling_dollars_per_month).sum();
        assert!(
            dollars < 55.0 && (dollars / reported - 1.0).abs() < 0.05,
            "${dollars}, and ${reported} reported"
        );
        assert!(sources.iter().all(|it| it.poll_seconds == Some(3.0)));
        // Ten notifications a second would cost $41.
        let saving: f64 = sources.iter().map(|it| it.notifications_would_save_dollars_per_month).sum();
        assert!((5.0..15.0).contains(&saving), "{saving}");
        assert!(longest(&cluster.waits(since).await) < SECOND * 6);
    });
}

/// Replaces the only node, and checks the files that land meanwhile. Gives the lag once they have alerted.
async fn lag_after_a_move(cluster: &mut Cluster, prefixes: &[String]) -> f64 {
    cluster.kill(cluster.nodes.len() - 1);
    let since = Instant::now();
    cluster.add_node().await;
    for prefix in prefixes {
        cluster.land(0, prefix).await;
        sleep(SECOND / 10).await;
    }
    let waits = cluster.waits(since).await;
    let lag = cluster.nodes.last().unwrap().indexer.status().await.lag();
    println!("{} streams, after a move: {waits}; {lag:?}", prefixes.len());
    assert!(longest(&waits) < SECOND * 10);
    lag.seconds.expect("the lag is known")
}

#[test]
fn new_files_among_730_million_dated_keys_alert_within_ten_seconds_of_a_move_during_the_first_listing() {
    const EACH: u64 = 730_000_000 / 20;
    fn old(number: u64) -> (String, Timestamp) {
        let date = START.minus(DAY * 369).plus((DAY * 365).mul_f64((number % EACH) as f64 / EACH as f64));
        (format!("account{:02}/{}/{number:010}.gz", number / EACH, &date.to_string()[..10]), date)
    }
    simulate(async {
        let mut cluster = Cluster::start(1, 1, vec![Bucket::new((EACH * 20, old))], |_| {}).await;
        let todays = Vec::from_iter((0..20).map(|account| format!("account{account:02}/2026-05-28/a")));
        for seconds in [1, 12] {
            sleep(SECOND * seconds).await;
            lag_after_a_move(&mut cluster, &todays).await;
        }
    });
}

#[test]
fn a_move_after_the_first_listing_lists_only_where_files_land_whatever_their_keys() {
    const EACH: u64 = 200_000;
    let old = |number| (format!("host-{}/a{number:07}", number / EACH), START.minus(DAY * 9));
    simulate(async {
        let mut cluster = Cluster::start(1, 1, vec![Bucket::new((EACH * 10, old))], |_| {}).await;
        let hosts = Vec::from_iter((0..10).map(|host| format!("host-{host}/b")));
        for host in &hosts {
            cluster.land(0, host).await;
        }
        sleep(SECOND * 60).await;
        for _ in 0..3 {
            cluster.buckets[0].listings.store(0, Relaxed);
            assert!(lag_after_a_move(&mut cluster, &hosts).await < 5.0);
            sleep(SECOND * 5).await;
            let listings = cluster.buckets[0].listings.load(Relaxed);
            assert!(listings < 300, "{listings} listings, where all of it takes 2,200");
        }
    });
}

fn set_faults(cluster: &Cluster, faults: Faults) {
    cluster.nodes.iter().flat_map(|node| &node.links).for_each(|link| link.set_faults(faults));
}

fn failing(verb: Verb, after: Duration) -> Faults {
    Faults { broken: Some(Broken { verb, keys: "", after }), ..Link::usual_faults() }
}

/// Whether the leader stayed, and the fewest members, through these faults and the time after each.
fn standing_through(seed: u64, outage: &[Faults]) -> (bool, usize) {
    simulate(async {
        let cluster = Cluster::start(seed, 6, vec![Bucket::empty()], |_| {}).await;
        cluster.land_for(3).await;
        let (catalog, mut fewest) = (&cluster.nodes[1].catalog, usize::MAX);
        let leaders = catalog.leader_changes();
        for &faults in outage.iter().chain(&[Link::usual_faults()]) {
            set_faults(&cluster, faults);
            for _ in 0..400 + seed * 13 {
                sleep(SECOND / 10).await;
                assert!(catalog.declined().iter().all(|it| it.duty != "all"), "seed {seed}");
                fewest = fewest.min(catalog.members().len());
            }
        }
        (!leaders.has_changed().unwrap(), fewest)
    })
}

#[test]
fn an_outage_of_the_store_costs_no_node_its_duties_or_the_lead() {
    let outage = [Verb::Get, Verb::Put].map(|verb| failing(verb, SECOND / 10));
    seeds(6).for_each(|seed| assert_eq!(standing_through(seed, &outage), (true, 6), "seed {seed}"));
}

/// A leader whose own request still hangs is rightly replaced.
#[test]
fn requests_that_hang_on_after_an_outage_put_no_follower_off_the_member_list() {
    seeds(6).for_each(|seed| assert!(standing_through(seed, &[failing(Verb::Get, SECOND * 30)]).1 >= 5));
}

#[test]
fn new_files_alert_ahead_of_a_backlog_that_has_filled_their_sources_queue() {
    for seed in seeds(2) {
        simulate(async {
            let small_queue =
                |it: &mut spoor_indexer::Config| (it.queued_files_max, it.queued_files_min) = (60, 60);
            let cluster = Cluster::start(seed, 3, vec![Bucket::empty()], small_queue).await;
            cluster.land_for(5).await;
            set_faults(&cluster, failing(Verb::Put, SECOND / 10));
            cluster.land_for(80).await;
            set_faults(&cluster, Link::usual_faults());
            let since = Instant::now();
            cluster.land_for(20).await;
            let waits = cluster.waits(since).await;
            println!("behind a full queue: {waits}");
            assert!(longest(&waits) < SECOND * 10);
        });
    }
}

#[test]
fn a_move_forgets_no_place_where_files_have_just_begun_to_land_and_a_wait_during_it_lists_all() {
    const EACH: u64 = 100_000;
    let old = |number| (format!("host-{}/a{number:07}", number / EACH), START.minus(DAY * 9));
    simulate(async {
        let mut cluster = Cluster::start(1, 1, vec![Bucket::new((EACH * 4, old))], |_| {}).await;
        sleep(SECOND * 60).await;
        let hosts = ["host-0/b", "host-2/b"].map(String::from);
        for host in &hosts {
            cluster.land(0, host).await;
        }
        cluster.kill(0);
        cluster.add_node().await;
        let since = Instant::now();
        cluster.nodes[1].indexer.settle().await.unwrap();
        assert!(since.elapsed() < SECOND * 20, "the wait took {:?}", since.elapsed());
        sleep(SECOND * 15).await;
        lag_after_a_move(&mut cluster, &hosts).await;
    });
}
