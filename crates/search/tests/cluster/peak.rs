//! Twelve nodes at their peak while one of them fails, in simulated time.

use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spoor_search::{Event, SearchRequest, Status, SweepRequest, Tuning};
use spoor_store::testing::Faults;
use tokio::time::{Instant, sleep};

use crate::logs::{BUSY, at, file, scan};
use crate::rig::{Answer, Node, Rig, request};

const HUNTS: u32 = 48;
const BETWEEN_HUNTS: Duration = Duration::from_millis(150);
const VICTIM: usize = 5;

async fn twelve() -> Rig {
    let mut rig = Rig::with_own_reads(12).await;
    rig.publish((0..100).map(|n| (0..12).map(|f| file(n * 12 + f, 2, 0..1000)).collect()).collect()).await;
    sleep(Duration::from_secs(5)).await;
    rig
}

/// 200 ms of delay, and what indexing leaves of 100 Mbit/s for requests of 50 KB.
fn slow_down(rig: &Rig, node: &Node) {
    let (stall, spacing) = (Duration::from_millis(200), Duration::from_millis(15));
    rig.network.set_lag(&node.address, stall);
    node.worker_store.set_faults(Faults { stall_rate: 1.0, stall, spacing, ..Faults::default() });
    node.catalog_store.set_faults(Faults { stall_rate: 1.0, stall, ..Faults::s3() });
}

/// Every fifth hunt has 1,200 lines, and a sweep runs beside them. The fault comes as the first hunts are under
/// way. Gives the slowest hunt and the sweep, in seconds.
async fn peak(rig: &Rig, asked: &[usize], fault: impl FnOnce()) -> (f64, f64) {
    let searcher = |number: u32| &rig.nodes[asked[number as usize % asked.len()]].searcher;
    let hunt = async |number: u32| {
        sleep(BETWEEN_HUNTS * number).await;
        let address = if number.is_multiple_of(5) { BUSY.into() } else { format!("10.0.1.{number}") };
        // A range of its own, so that no answer is remembered.
        let asked = SearchRequest { to: Some(at(2000 + i64::from(number))), ..request(&address) };
        let answer = Answer::of(searcher(number).search(asked).await.unwrap()).await;
        answer.assert_exact(&scan(&rig.entries, |entry| entry.address == address));
        answer.summary.stats.elapsed_seconds
    };
    let sweep = async {
        let (started, users) = (Instant::now(), (0..20).map(|n| format!("user{n}x")));
        let indicators = (0..200).map(|n| format!("10.9.9.{n}")).chain(users).collect();
        let events = searcher(1).sweep(SweepRequest { indicators, ..Default::default() }).await;
        assert_eq!(Answer::of(events.unwrap()).await.summary.status, Status::Complete);
        started.elapsed().as_secs_f64()
    };
    let fail = async {
        sleep(BETWEEN_HUNTS).await;
        fault();
    };
    let (waits, sweep, ()) = tokio::join!(join_all((0..HUNTS).map(hunt)), sweep, fail);
    let slowest = waits.iter().copied().fold(0.0, f64::max);
    println!(
        "slowest {slowest:.2} s, sweep {sweep:.2} s, large {:.2?}",
        Vec::from_iter(waits.iter().step_by(5))
    );
    (slowest, sweep)
}

fn unfit(rig: &Rig) -> Vec<usize> {
    (0..12).filter(|number| rig.nodes[*number].searcher.has_slow_link()).collect()
}

fn all_but_the_victim() -> Vec<usize> {
    (0..12).filter(|number| *number != VICTIM).collect()
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_holds_up_neither_the_queries_of_others_nor_its_own() {
    let rig = twelve().await;
    let others = peak(&rig, &all_but_the_victim(), || slow_down(&rig, &rig.nodes[VICTIM])).await;
    let own = peak(&rig, &[0, VICTIM, 2, 3, 4, 6], || ()).await;
    assert!(others.0 <= 1.0 && others.1 <= 2.0 && own.0 <= 2.0 && own.1 <= 2.0);
    assert_eq!(unfit(&rig), [VICTIM]);

    rig.network.set_lag(&rig.nodes[VICTIM].address, Duration::ZERO);
    sleep(Duration::from_secs(2)).await;
    assert!(
        unfit(&rig).is_empty() && rig.nodes.iter().all(|node| node.searcher.metrics().nodes_avoided == 0)
    );
}

#[tokio::test(start_paused = true)]
async fn a_node_that_falls_silent_holds_up_no_hunt_for_a_second() {
    let rig = twelve().await;
    let (slowest, sweep) =
        peak(&rig, &all_but_the_victim(), || rig.network.isolate(&rig.nodes[VICTIM].address)).await;
    assert!(slowest <= 1.0 && sweep <= 2.0 && unfit(&rig).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_from_its_peers_answers_alone() {
    let rig = twelve().await;
    let (slowest, sweep) = peak(&rig, &[0, 1, 2, 3], || rig.network.isolate(&rig.nodes[0].address)).await;
    assert!(slowest <= 2.0 && sweep <= 2.0 && unfit(&rig).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_narrow_link_that_no_ping_shows_holds_up_no_hunt_of_others() {
    let rig = twelve().await;
    let narrow = Faults { spacing: Duration::from_millis(30), ..Faults::default() };
    let (slowest, sweep) =
        peak(&rig, &all_but_the_victim(), || rig.nodes[VICTIM].worker_store.set_faults(narrow)).await;
    assert!(slowest <= 1.0 && sweep <= 2.0);
}

#[tokio::test(start_paused = true)]
async fn a_third_of_the_nodes_falling_silent_holds_up_no_hunt_for_a_second() {
    let rig = twelve().await;
    let lose_a_zone = || rig.nodes[8..].iter().for_each(|node| rig.network.isolate(&node.address));
    let (slowest, sweep) = peak(&rig, &Vec::from_iter(0..8), lose_a_zone).await;
    assert!(slowest <= 1.0 && sweep <= 2.0 && unfit(&rig).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_answers_pings_but_reads_slowly_holds_up_not_even_its_own_hunts() {
    let longer =
        |stall_rate, millis| Faults { stall_rate, stall: Duration::from_millis(millis), ..Faults::default() };
    let narrow = Faults { spacing: Duration::from_millis(100), ..Faults::default() };
    let mut slowest = Vec::new();
    for faults in [longer(1.0, 250), longer(0.3, 1_000), narrow] {
        let rig = twelve().await;
        slowest
            .push(peak(&rig, &[0, VICTIM, 2], || rig.nodes[VICTIM].worker_store.set_faults(faults)).await.0);
    }
    assert!(slowest.iter().all(|seconds| *seconds <= 1.4), "{slowest:.2?}");
}

#[tokio::test(start_paused = true)]
async fn a_sweep_does_not_wait_behind_scans_that_get_no_core() {
    let mut seconds = Vec::new();
    for starves_scans in [false, true] {
        let rig = twelve().await;
        rig.mishaps.lock().starves_scans = starves_scans;
        let scans = join_all((0..2).map(async |_| {
            let counted = rig.search(request("/./ | count")).await;
            assert_eq!(counted.rows[0]["count"], rig.entries.len());
        }));
        let sweep = async {
            sleep(Duration::from_millis(if starves_scans { 5_000 } else { 0 })).await;
            let indicators =
                (0..200).map(|n| format!("10.9.9.{n}")).chain((0..20).map(|n| format!("user{n}x")));
            let swept = crate::routers::sweep(&rig, indicators.collect(), Tuning::default()).await;
            let count = |it: &Event| if let Event::Indicator(report) = it { report.count } else { 0 };
            assert_eq!(swept.events.iter().map(count).sum::<u64>(), rig.entries.len() as u64);
            swept.summary.stats.elapsed_seconds
        };
        seconds.push(tokio::join!(scans, sweep).1);
    }
    println!("{seconds:.2?}");
    assert!(seconds[1] < 2.0 * seconds[0]);
}

#[tokio::test(start_paused = true)]
async fn relays_do_not_feed_a_store_that_all_their_workers_wait_for() {
    let mut rig = Rig::new(72).await;
    rig.publish((0..10).map(|n| (0..100).map(|f| file(n * 100 + f, 2, 0..1000)).collect()).collect()).await;
    sleep(Duration::from_secs(5)).await;
    rig.faulty.set_faults(Faults { spacing: Duration::from_millis(8), ..Faults::s3() });
    let tuning = Tuning { workers: Some(500), ..Tuning::default() };
    let answer = rig.search(SearchRequest { tuning, is_background: true, ..request(BUSY) }).await;
    answer.assert_exact(&scan(&rig.entries, |entry| entry.address == BUSY));
    let stats = answer.summary.stats;
    println!(
        "{} hedges of {} slices, {} requests, {:.1} s",
        stats.hedges, stats.slices, stats.store_requests, stats.elapsed_seconds
    );
    assert!(2 * stats.store_requests < 3 * 1_000);
}

/// Each node runs for about a second, and then stands still for about 0.4 s.
#[tokio::test(start_paused = true)]
async fn starved_nodes_are_not_given_all_their_work_again() {
    let mut rig = Rig::new(16).await;
    rig.publish((0..8).map(|n| (0..50).map(|f| file(n * 50 + f, 2, 0..1000)).collect()).collect()).await;
    sleep(Duration::from_secs(5)).await;
    rig.faulty.set_faults(Faults { stall_rate: 1.0, stall: Duration::from_secs(1), ..Faults::s3() });
    let starve = async {
        let (mut random, mut stands_still) = (StdRng::seed_from_u64(1), [false; 16]);
        loop {
            rig.network.heal();
            for (node, stands_still) in rig.nodes.iter().zip(&mut stands_still) {
                *stands_still ^= random.random_bool(if *stands_still { 0.25 } else { 0.1 });
                stands_still.then(|| rig.network.isolate(&node.address));
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    let hunts = async {
        let mut repeated = 0;
        for node in &rig.nodes[..3] {
            let asked =
                SearchRequest { tuning: Tuning { workers: Some(400), ..Tuning::default() }, ..request(BUSY) };
            let answer = Answer::of(node.searcher.search(asked).await.unwrap()).await;
            answer.assert_exact(&scan(&rig.entries, |entry| entry.address == BUSY));
            repeated += answer.summary.stats.retries + answer.summary.stats.hedges;
        }
        repeated
    };
    let repeated = tokio::select! {
        biased;
        repeated = hunts => repeated,
        never = starve => never,
    };
    println!("{repeated} slices sent again");
    assert!(repeated < 3 * 400 / 2);
}
