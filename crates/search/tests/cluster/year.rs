//! Hunts over a year's worth of segments. Time is simulated and computing takes none of it, so these measure
//! round trips and queueing alone.

use std::time::Duration;

use futures::future::join_all;
use spoor_search::{SearchRequest, Tuning};
use spoor_store::testing::Faults;
use tokio::time::sleep;

use crate::logs::{BUSY, file, scan};
use crate::rig::{Answer, Rig, request};

async fn year() -> Rig {
    let mut rig = Rig::new(128).await;
    let segment =
        |n: u64| [2 * n, 2 * n + 1].map(|seed| file(seed, 2, n as i64 * 100..n as i64 * 100 + 100)).to_vec();
    for first in (0..5000).step_by(250) {
        rig.publish((first..first + 250).map(segment).collect()).await;
    }
    sleep(Duration::from_secs(5)).await;
    rig.faulty.set_faults(Faults {
        error_rate: 0.01,
        stall_rate: 0.001,
        stall: Duration::from_secs(3),
        ..Faults::s3()
    });
    rig
}

#[tokio::test(start_paused = true)]
async fn hunts_of_ten_thousand_lines_in_a_year_of_segments_take_few_round_trips() {
    let rig = year().await;
    let hunt = async |number: u64| {
        sleep(Duration::from_millis(25 * number)).await;
        Answer::of(rig.nodes[number as usize * 7].searcher.search(request(BUSY)).await.unwrap()).await
    };
    let expected = scan(&rig.entries, |entry| entry.address == BUSY);
    for answer in join_all((0..9).map(hunt)).await {
        answer.assert_exact(&expected);
        let stats = answer.summary.stats;
        println!("{stats:?}");
        assert!(stats.elapsed_seconds <= 2.0 && stats.store_requests <= 22_000);
    }
}

/// One hunt in ten has 10,000 lines and the rest about 100. Half way, 5% of the nodes fall silent.
#[tokio::test(start_paused = true)]
async fn a_burst_of_forty_hunts_a_second_stays_quick_while_nodes_fail() {
    const HUNTS: usize = 60;
    let rig = year().await;
    let hunt = async |number: usize| {
        sleep(Duration::from_millis(25) * number as u32).await;
        if number == HUNTS / 2 {
            rig.nodes.iter().skip(1).step_by(20).for_each(|node| rig.network.isolate(&node.address));
        }
        let address =
            if number.is_multiple_of(10) { BUSY.into() } else { format!("10.0.1.{}", number % 100) };
        let events = rig.nodes[number % 16 * 8].searcher.search(request(&address)).await.unwrap();
        let answer = Answer::of(events).await;
        answer.assert_exact(&scan(&rig.entries, |entry| entry.address == address));
        answer.summary.stats.elapsed_seconds
    };
    let mut waits = join_all((0..HUNTS).map(hunt)).await;
    for (half, longest) in waits.chunks_mut(HUNTS / 2).zip([2.0, 5.0]) {
        half.sort_by(f64::total_cmp);
        let (median, slowest) = (half[half.len() / 2], half[half.len() - 1]);
        println!("median {median} s, slowest {slowest} s");
        assert!(slowest <= longest && (longest > 2.0 || median <= 0.7));
    }
}

#[tokio::test(start_paused = true)]
async fn a_width_starts_no_more_processes_than_a_node_has_slots_for() {
    let mut rig = Rig::new(1).await;
    rig.publish((0..10).map(|n| (0..80).map(|f| file(n * 80 + f, 2, 0..1000)).collect()).collect()).await;
    let tuning = Tuning { workers: Some(400), hedging: false, ..Tuning::default() };
    let answer = rig.search(SearchRequest { tuning, ..request(BUSY) }).await;
    answer.assert_exact(&scan(&rig.entries, |entry| entry.address == BUSY));
    // Two cores have 64 in each lane of hunts.
    let started = rig.nodes[0].searcher.metrics().workers_started;
    assert!((64..=2 * 64).contains(&started), "{started}");
}

#[tokio::test(start_paused = true)]
async fn a_hunt_that_asks_for_a_width_gets_a_worker_for_every_slice() {
    let mut rig = Rig::new(16).await;
    rig.publish((0..100).map(|n| (0..8).map(|f| file(n * 8 + f, 2, 0..1000)).collect()).collect()).await;
    sleep(Duration::from_secs(5)).await;
    let tuning = Tuning { workers: Some(400), hedging: false, ..Tuning::default() };
    let answer = rig.search(SearchRequest { tuning, ..request(BUSY) }).await;
    answer.assert_exact(&scan(&rig.entries, |entry| entry.address == BUSY));
    assert!(answer.summary.stats.workers >= 400, "{:?}", answer.summary.stats);
}
