//! Filters of fresh segments save requests and change no answer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use spoor_search::*;
use spoor_store::testing::Faults;
use tokio::time::{Instant, sleep};

use crate::logs::{BUSY, Entry, file, scan};
use crate::rig::{Answer, Rig, index_path, own_reads, request};
use crate::routers::{UNROUTED, publish, sweep};

type Matches<'a> = &'a dyn Fn(&Entry) -> bool;

fn total(rig: &Rig, of: fn(FilterTotals) -> u64) -> u64 {
    rig.nodes.iter().map(|node| of(node.searcher.metrics().filters)).sum()
}

/// Gives its requests.
async fn absent_hunt(rig: &Rig) -> u64 {
    let number = rig.nodes.last().unwrap().searcher.metrics().queries.complete;
    let answer = rig.search(request(&format!("192.0.{}.{}", number / 256, number % 256))).await;
    answer.assert_exact(&[]);
    answer.summary.stats.store_requests
}

async fn hunt_for_a_while(rig: &Rig) {
    for _ in 0..8 {
        absent_hunt(rig).await;
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn at_fifty_segments_a_second_each_is_read_once_and_a_hunt_probes_only_the_newest() {
    for nodes in [1, 12, 36] {
        let mut rig = Rig::with_own_reads(nodes).await;
        publish(&mut rig, 0..100).await;
        hunt_for_a_while(&rig).await;
        let (saved_before, mut live) = (total(&rig, |it| it.probes_saved), 0);
        let mut ticks = tokio::time::interval(Duration::from_millis(200));
        for first in (100..300).step_by(10) {
            ticks.tick().await;
            publish(&mut rig, first..first + 10).await;
            let calls = &rig.nodes.last().unwrap().calls;
            calls.lock().clear();
            assert!(absent_hunt(&rig).await <= 20);
            // Each keeper, and again about what the confirmation of the snapshot adds.
            assert!(calls.lock().iter().filter(|(service, _)| service.contains("filters")).count() <= 2 * 4);
            live += first + 10;
        }
        let probed = live - (total(&rig, |it| it.probes_saved) - saved_before);
        assert!(probed <= 20 * 13, "{probed} of {live}");
        assert!(total(&rig, |it| it.store_requests) <= 330);
    }
}

#[tokio::test(start_paused = true)]
async fn no_filter_is_built_for_a_backfill_or_a_lone_hunt_and_all_go_when_hunts_stop() {
    let mut rig = Rig::with_own_reads(3).await;
    publish(&mut rig, 0..50).await;
    absent_hunt(&rig).await;
    publish(&mut rig, 50..100).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(total(&rig, |it| it.store_requests), 0);
    hunt_for_a_while(&rig).await;
    assert!(total(&rig, |it| it.memory_bytes) > 0);
    sleep(Duration::from_secs(61)).await;
    assert_eq!(total(&rig, |it| it.memory_bytes), 0);
    hunt_for_a_while(&rig).await;
    assert!(total(&rig, |it| it.memory_bytes) > 0);
}

#[tokio::test(start_paused = true)]
async fn silent_keepers_delay_only_the_hunt_that_finds_them_silent() {
    let mut rig = Rig::with_own_reads(4).await;
    publish(&mut rig, 0..20).await;
    hunt_for_a_while(&rig).await;
    rig.faulty.set_faults(Faults::default());
    rig.nodes[3].catalog_store.set_faults(Faults::default());
    rig.network.isolate(&rig.nodes[3].address);
    for (entry, most_millis) in [(0, 250), (1, 5)] {
        let (began, address) = (Instant::now(), &rig.entries[6 * entry].address);
        rig.search(request(address)).await.assert_exact(&scan(&rig.entries, |it| it.address == *address));
        assert!(began.elapsed() < Duration::from_millis(most_millis), "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn writers_keep_the_filters_of_their_segments_and_read_none_back() {
    let mut rig = Rig::with_own_reads(36).await;
    // The leader of so many does no indexing.
    rig.writers = Vec::from_iter(1..36);
    publish(&mut rig, 0..100).await;
    hunt_for_a_while(&rig).await;
    let read = total(&rig, |it| it.store_requests);
    for first in (100..300).step_by(20) {
        publish(&mut rig, first..first + 20).await;
        // A filter passes a few absent keys in a thousand.
        assert!(absent_hunt(&rig).await <= 4);
    }
    assert_eq!(total(&rig, |it| it.store_requests), read);
    assert!(rig.nodes[1..].iter().all(|node| node.searcher.metrics().filters.memory_bytes > 0));
    for address in rig.entries.iter().step_by(301).map(|it| &it.address) {
        rig.search(request(address)).await.assert_exact(&scan(&rig.entries, |it| it.address == *address));
    }
}

#[tokio::test(start_paused = true)]
async fn in_a_large_cluster_no_keeper_reads_much_of_what_the_other_writers_leave() {
    let mut rig = Rig::with_own_reads(128).await;
    rig.writers = Vec::from_iter(1..128);
    publish(&mut rig, 0..254).await;
    hunt_for_a_while(&rig).await;
    let read =
        |rig: &Rig| Vec::from_iter(rig.nodes.iter().map(|it| it.searcher.metrics().filters.store_requests));
    let before = read(&rig);
    for first in (254..508).step_by(32) {
        publish(&mut rig, first..first + 32).await;
        assert!(absent_hunt(&rig).await <= 8);
    }
    let most = read(&rig).iter().zip(before).map(|(after, before)| after - before).max().unwrap();
    println!("{most} reads on the busiest");
    assert!(most <= 10);
    for address in rig.entries.iter().step_by(601).map(|it| &it.address) {
        rig.search(request(address)).await.assert_exact(&scan(&rig.entries, |it| it.address == *address));
    }
}

#[tokio::test(start_paused = true)]
async fn keepers_stand_in_for_writers_that_are_late_paused_or_dead() {
    let faults: [fn(&Rig, &str); 3] = [
        |rig, node| rig.network.set_lag(node, Duration::from_millis(300)),
        |rig, node| rig.network.isolate(node),
        |rig, node| rig.network.leave(node),
    ];
    for fault in faults {
        let mut rig = Rig::with_own_reads(12).await;
        rig.writers = Vec::from_iter(0..12);
        publish(&mut rig, 0..120).await;
        hunt_for_a_while(&rig).await;
        rig.nodes[1..5].iter().for_each(|node| fault(&rig, &node.address));
        let mut requests = Vec::new();
        for _ in 0..20 {
            let began = Instant::now();
            requests.push(absent_hunt(&rig).await);
            assert!(began.elapsed() < Duration::from_millis(800), "{:?}", began.elapsed());
            sleep(Duration::from_millis(50)).await;
        }
        // Forty segments have lost their keeper.
        assert!(requests.iter().sum::<u64>() <= 80 && requests[10..] == [0; 10], "{requests:?}");
    }
}

/// Fifty segments a second land beside a hundred, and from the `fault` on, twenty absent hunts a second come to a node that
/// keeps no filter. Gives their requests in all, and the longest wait.
async fn peak_with(fault: impl FnOnce(&Rig, &[usize])) -> (u64, f64) {
    let mut rig = Rig::with_own_reads(12).await;
    publish(&mut rig, 0..100).await;
    hunt_for_a_while(&rig).await;
    let keeps = |node: &usize| rig.nodes[*node].searcher.metrics().filters.memory_bytes > 0;
    // The first leads, and a fault of the leader is another test's.
    let (keepers, others): (Vec<_>, Vec<_>) = (1..12).partition(keeps);
    let searcher = rig.nodes[others[0]].searcher.clone();
    fault(&rig, &keepers);
    let hunt = async |number: u32| {
        sleep(Duration::from_millis(50) * number).await;
        let answer = Answer::of(searcher.search(request(&format!("192.0.9.{number}"))).await.unwrap()).await;
        answer.assert_exact(&[]);
        answer.summary.stats
    };
    let land = async {
        for first in (100..250).step_by(5) {
            tokio::join!(publish(&mut rig, first..first + 5), sleep(Duration::from_millis(100)));
        }
    };
    let (hunts, ()) = tokio::join!(join_all((0..60).map(hunt)), land);
    let spent = (
        hunts.iter().map(|it| it.store_requests).sum(),
        hunts.iter().map(|it| it.elapsed_seconds).fold(0.0, f64::max),
    );
    println!("{spent:?}, and {} for filters", total(&rig, |it| it.store_requests));
    assert!(total(&rig, |it| it.store_requests) <= 2 * 250);
    spent
}

#[tokio::test(start_paused = true)]
async fn what_lands_while_a_snapshot_is_confirmed_is_filtered_too() {
    let (requests, slowest) = peak_with(|_, _| ()).await;
    assert!(requests <= 60 && slowest < 0.3);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_is_late_all_over_probes_no_more() {
    for millis in [30, 80, 200] {
        let (requests, _) = peak_with(|rig, _| rig.network.set_delay(Duration::from_millis(millis))).await;
        assert!(requests <= 60, "{millis} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn another_keeper_stands_in_for_one_that_is_late_paused_or_dead() {
    let faults: [fn(&Rig, &str); 3] = [
        |rig, node| rig.network.set_lag(node, Duration::from_millis(300)),
        |rig, node| rig.network.isolate(node),
        |rig, node| rig.network.leave(node),
    ];
    for (fault, lost) in faults.into_iter().flat_map(|fault| [(fault, 1), (fault, 2)]) {
        let (requests, slowest) = peak_with(|rig, keepers| {
            keepers[..lost].iter().for_each(|it| fault(rig, &rig.nodes[*it].address))
        })
        .await;
        assert!(requests <= 180 && slowest < 0.8, "{lost} lost");
    }
}

#[tokio::test(start_paused = true)]
async fn another_keeper_stands_in_for_one_whose_reads_hang() {
    let hang = Faults { stall_rate: 1.0, stall: Duration::from_secs(600), ..Faults::default() };
    for (hung, most_seconds) in [(1, 0.5), (2, 0.8)] {
        let (requests, slowest) = peak_with(|rig, keepers| {
            keepers[..hung].iter().for_each(|it| rig.nodes[*it].worker_store.set_faults(hang))
        })
        .await;
        assert!(requests <= 10 && slowest < most_seconds, "{hung} hung");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slow_for_all_makes_no_hunt_probe() {
    for millis in [200, 500] {
        let slow = Faults { stall_rate: 1.0, stall: Duration::from_millis(millis), ..Faults::s3() };
        let (requests, _) = peak_with(|rig, _| rig.faulty.set_faults(slow)).await;
        assert!(requests <= 60, "{millis} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hunt_stays_on_its_node_though_filters_are_lacking() {
    let mut rig = Rig::with_own_reads(3).await;
    publish(&mut rig, 0..400).await;
    rig.nodes[2].calls.lock().clear();
    let answer = rig.search(request("192.0.0.0")).await;
    answer.assert_exact(&[]);
    assert_eq!(total(&rig, |it| it.probes_saved), 0);
    let calls =
        |name| rig.nodes[2].calls.lock().iter().filter(|(service, _)| service.starts_with(name)).count();
    let stats = answer.summary.stats;
    // A late slice is hedged on another node, which depends on the store's draws. No first attempt may leave.
    assert!(calls("search.filters") > 0 && calls("search.slice") as u64 == stats.hedges, "{stats:?}");
    assert!(stats.workers == 1 && 10 * stats.hedges <= stats.slices, "{stats:?}");
}

#[tokio::test(start_paused = true)]
async fn a_segment_too_damaged_for_a_filter_is_probed_and_is_a_gap() {
    let mut rig = Rig::with_own_reads(2).await;
    let metas = publish(&mut rig, 0..20).await;
    rig.bucket.put(&index_path(metas[3].id), vec![0; metas[3].index_bytes as usize].into()).await.unwrap();
    for user in file(3, 6, 30..60).into_iter().map(|entry| entry.user) {
        rig.search(request(&user)).await.assert_honestly_partial(&scan(&rig.entries, |it| it.user == user));
        sleep(Duration::from_millis(100)).await;
    }
    assert!(total(&rig, |it| it.probes_saved) > 0);
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_answer_is_the_same_through_merges_replacements_and_lost_keepers() {
    for seed in 0..9 {
        let (mut rig, mut random) = (Rig::with_own_reads(5).await, StdRng::seed_from_u64(seed));
        rig.writers = Vec::from_iter(0..if seed < 6 { 0 } else { 5 });
        let mut files = 30;
        publish(&mut rig, 0..files).await;
        for _ in 0..20 {
            let latest = rig.nodes[0].catalog.latest();
            let whole = latest.segments().filter(|it| it.hidden.is_empty());
            let mut whole = Vec::from_iter(whole.map(|it| (*it.meta).clone()));
            whole.shuffle(&mut random);
            let victim = &rig.nodes[random.random_range(1..5)];
            match random.random_range(0..4) {
                0 => rig.network.isolate(&victim.address),
                1 => victim.worker_store.set_faults(Faults { error_rate: 0.2, ..Faults::s3() }),
                _ => victim.worker_store.set_faults(Faults::default()),
            }
            match random.random_range(0..4) {
                0 if whole.len() > 10 => rig.merge(&whole[..3]).await,
                1 => drop(rig.route(&whole[..3]).await),
                2 => {
                    let again = file(random.random_range(0..files), 3, 0..300).into_iter();
                    let again = again.map(|entry| Entry { address: "10.0.1.7".into(), ..entry });
                    rig.publish(vec![vec![again.collect()]]).await;
                }
                _ => {
                    publish(&mut rig, files..files + 4).await;
                    files += 4;
                }
            }
            let host = *[7, random.random_range(0..100)].choose(&mut random).unwrap();
            let (address, user) = (format!("10.0.1.{host}"), format!("user{}x", random.random_range(0..20)));
            let network = Vec::from_iter((0..4).map(|at| format!("10.0.1.{}", host / 4 * 4 + at)));
            let mut hunts: [(String, Matches); 7] = [
                (address.clone(), &|it| it.address == address),
                (format!("{}/30", network[0]), &|it| network.contains(&it.address)),
                (format!("user={user}"), &|it| it.user == user),
                (format!("{address} OR {user}"), &|it| it.address == address || it.user == user),
                (format!("{BUSY} {user}"), &|it| it.address == BUSY && it.user == user),
                (format!("{user} NOT {address}"), &|it| it.address != address && it.user == user),
                (format!("{address} OR NOT {user}"), &|it| it.address == address || it.user != user),
            ];
            hunts.shuffle(&mut random);
            for (query, matches) in &hunts[..4] {
                let expected = scan(&rig.entries, matches);
                let answer = rig.search(request(query)).await;
                answer.assert_exact(&expected);
                assert_eq!(
                    answer.summary.stats.segments,
                    rig.nodes[0].catalog.latest().segment_count() as u64
                );
                let counted = rig.search(request(&format!("{query} | count"))).await;
                assert_eq!(counted.rows, [serde_json::json!({"count": expected.len()})]);
            }
            rig.network.heal();
            let indicators = vec![address.clone(), user.clone()];
            let swept = sweep(&rig, indicators.clone(), Tuning::default()).await;
            assert_eq!(swept.events, sweep(&rig, indicators, UNROUTED).await.events);
        }
        assert!(total(&rig, |it| it.probes_saved) > 1000);
    }
}

#[tokio::test(start_paused = true)]
async fn under_format_5_a_node_makes_only_the_calls_that_0_4_0_serves() {
    let of_catalog = spoor_catalog::Config { latest_format: spoor_catalog::FIFTH, ..Default::default() };
    let mut rig = Rig::under(of_catalog, Arc::new(InMemory::new()), 3, own_reads).await;
    publish(&mut rig, 0..20).await;
    hunt_for_a_while(&rig).await;
    let called = BTreeSet::from_iter(rig.nodes.iter().flat_map(|it| it.calls.lock().clone()).map(|it| it.0));
    assert_eq!(Vec::from_iter(called), ["search.ping"]);
}
