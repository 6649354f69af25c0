//! More hunts than the workers can take, in simulated time. What limits them here is requests under way.

use std::time::Duration;

use futures::future::join_all;
use spoor_search::{Config, SearchError, SearchRequest};
use spoor_store::testing::Faults;
use tokio::time::{Instant, sleep};

use crate::logs::file;
use crate::rig::{Answer, Rig, request};

const SEGMENTS: u64 = 1000;
/// A line is known to grow once a hunt has waited in it for 1.5 s. At twice the capacity, that hunt comes after 1.5 s.
const RECOGNISED_WITHIN: Duration = Duration::from_secs(3);

fn usual_requests() -> usize {
    Config::default().hunt_requests_per_core
}

async fn cluster(hunt_requests_per_core: usize) -> Rig {
    let mut rig = Rig::with(3, Config { hunt_requests_per_core, ..Config::default() }).await;
    rig.publish((0..SEGMENTS).map(|n| vec![file(n, 2, n as i64..n as i64 + 1)]).collect()).await;
    sleep(Duration::from_secs(5)).await;
    rig
}

#[derive(Debug, Default)]
struct Tally {
    /// In seconds, shortest first.
    answered: Vec<f64>,
    refused: Vec<f64>,
    /// Of the refused hunts that came once the overload had lasted `RECOGNISED_WITHIN`.
    slowest_later_refusal: f64,
    requests: u64,
    seconds: f64,
}

/// Hunts arrive evenly at all nodes, however many are waiting. Hunt `n` is of principal `name(n)`.
async fn offer(rig: &Rig, hunts: u32, seconds: u64, name: impl Fn(u32) -> String) -> Tally {
    let hunt = async |number: u32| {
        let due = Duration::from_secs(seconds) * number / hunts;
        sleep(due).await;
        let asked = SearchRequest { principal: name(number), ..request(&format!("10.9.9.{}", number % 250)) };
        let started = Instant::now();
        let requests = match rig.nodes[number as usize % rig.nodes.len()].searcher.search(asked).await {
            Ok(events) => {
                let answer = Answer::of(events).await;
                answer.assert_exact(&[]);
                Some(answer.summary.stats.store_requests)
            }
            Err(SearchError::Overloaded) => None,
            Err(error) => panic!("{error}"),
        };
        (started.elapsed().as_secs_f64(), requests, due)
    };
    let started = Instant::now();
    let mut ends = join_all((0..hunts).map(hunt)).await;
    ends.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut tally = Tally { seconds: started.elapsed().as_secs_f64(), ..Tally::default() };
    for (wait, requests, due) in ends {
        if requests.is_none() && due >= RECOGNISED_WITHIN {
            tally.slowest_later_refusal = wait;
        }
        if requests.is_some() { &mut tally.answered } else { &mut tally.refused }.push(wait);
        tally.requests += requests.unwrap_or(0);
    }
    println!(
        "{hunts} in {seconds} s: {:.1} a second, p50 {:.2} s, slowest {:.2} s, {} refused, {:.0} requests each",
        tally.rate(),
        tally.answered[tally.answered.len() / 2],
        tally.slowest(),
        tally.refused.len(),
        tally.requests_each()
    );
    tally
}

impl Tally {
    fn rate(&self) -> f64 {
        self.answered.len() as f64 / self.seconds
    }

    fn requests_each(&self) -> f64 {
        self.requests as f64 / self.answered.len() as f64
    }

    fn slowest(&self) -> f64 {
        self.answered[self.answered.len() - 1]
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_queues_and_a_lasting_overload_is_refused_quickly_without_loss_of_throughput() {
    check_overload(cluster(usual_requests()).await).await;
}

#[tokio::test(start_paused = true)]
async fn overload_is_met_alike_with_four_times_the_requests_under_way() {
    check_overload(cluster(512).await).await;
}

async fn check_overload(rig: Rig) {
    let burst = offer(&rig, 150, 0, |_| "one".into()).await;
    assert!(burst.refused.is_empty());
    for principals in [1, 400] {
        let overload = offer(&rig, 1200, 10, |number| format!("{}", number % principals)).await;
        assert!(overload.refused.len() > 300 && overload.refused.iter().all(|wait| *wait < 1.7));
        assert!(overload.refused[overload.refused.len() / 2] <= 1.0);
        // Half a second in line, after the time that it takes to learn which line is the hunt's.
        assert!(overload.slowest_later_refusal < 0.7, "{}", overload.slowest_later_refusal);
        assert!(overload.rate() > 0.9 * burst.rate() && overload.slowest() < 4.0);
        assert!(overload.requests_each() < 1.1 * burst.requests_each());
        let after = offer(&rig, 10, 1, |_| "0".into()).await;
        assert!(after.refused.is_empty() && after.slowest() < 0.5);
    }
}

#[tokio::test(start_paused = true)]
async fn what_does_not_fit_in_a_full_line_is_refused_at_once() {
    let mut rig = Rig::new(3).await;
    rig.publish(vec![vec![file(0, 2, 0..1)]]).await;
    // At each of three nodes, a principal has three quarters of 96 turns, and 256 places in line.
    let burst = offer(&rig, 3 * (72 + 256 + 10), 0, |_| "one".into()).await;
    assert_eq!(burst.refused, [0.0; 3 * 10]);
}

#[tokio::test(start_paused = true)]
async fn a_modest_principal_hardly_notices_one_that_floods_the_cluster() {
    for requests in [usual_requests(), 512] {
        let rig = cluster(requests).await;
        let (greedy, modest) =
            tokio::join!(offer(&rig, 800, 10, |_| "greedy".into()), offer(&rig, 20, 10, |_| "modest".into()));
        assert!(!greedy.refused.is_empty());
        assert!(modest.refused.is_empty() && modest.slowest() < 1.0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_stalls_under_load_is_given_less_and_hunts_are_refused() {
    // Each node may have 256 probes under way, or 1,024, and a quarter as many set aside.
    check_stall(cluster(usual_requests()).await, 320).await;
    check_stall(cluster(512).await, 1280).await;
}

async fn check_stall(rig: Rig, probes_a_node: usize) {
    rig.faulty.set_faults(Faults { stall_rate: 0.3, stall: Duration::from_secs(5), ..Faults::s3() });
    let most_workers = async {
        let mut most = 0;
        for _ in 0..100 {
            sleep(Duration::from_millis(100)).await;
            let alive = rig.mishaps.lock().started.iter().filter(|worker| !worker.is_finished()).count();
            most = most.max(alive);
        }
        rig.faulty.set_faults(Faults::s3());
        most
    };
    let (stalled, most_workers) = tokio::join!(offer(&rig, 400, 10, |_| "one".into()), most_workers);
    println!("{most_workers} workers");
    // A slice here is 50 probes.
    assert!(most_workers <= 3 * probes_a_node / 50 + 12 && stalled.refused.len() > 300);
    assert!(offer(&rig, 10, 1, |_| "one".into()).await.refused.is_empty());
}
