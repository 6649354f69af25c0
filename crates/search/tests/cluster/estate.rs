//! Small hunts on a routed index while segments land, with trouble in one place or everywhere, in simulated time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use object_store::memory::InMemory;
use spoor_search::{Config, SearchRequest};
use spoor_store::testing::Faults;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::logs::at;
use crate::rig::{Answer, Node, Rig, own_reads, request};
use crate::routers::{UNROUTED, publish};

const NODES: usize = 12;
const HUNTS: u32 = 160;
const BETWEEN_HUNTS: Duration = Duration::from_millis(25);

type Shape = fn(SearchRequest) -> SearchRequest;

/// A slice for each router.
const ROUTED: Shape = |asked| asked;
/// One slice of 18 probes, as for the loose segments that are too large for a filter.
const PROBING: Shape = |asked| SearchRequest { tuning: UNROUTED, to: Some(at(300)), ..asked };

/// Nine routers, and 120 loose segments whose writers keep their filters.
async fn estate() -> Rig {
    // A true index is far larger than the cache.
    let config = |opener| Config { index_cache_bytes: 0, ..own_reads(opener) };
    let mut rig = Rig::over(Arc::new(InMemory::new()), NODES, config).await;
    for members in publish(&mut rig, 0..180).await.chunks(20) {
        rig.route(members).await;
    }
    rig.writers = Vec::from_iter(0..NODES);
    publish(&mut rig, 180..300).await;
    hunts(&mut rig, 0, &Vec::from_iter(0..NODES), ROUTED).await;
    rig
}

#[derive(Debug)]
struct Cost {
    /// At the store, for each hunt, the keepers' included.
    requests: f64,
    slowest: f64,
}

/// For four seconds, absent hunts come to the `asked` nodes. Twenty segments a second land, of which no member has signed a tenth.
async fn hunts(rig: &mut Rig, round: u64, asked: &[usize], shape: Shape) -> Cost {
    let searchers = Vec::from_iter(asked.iter().map(|&it| rig.nodes[it].searcher.clone()));
    let gets = rig.faulty.gets();
    let hunt = async |number: u32| {
        sleep(BETWEEN_HUNTS * number).await;
        let asked = shape(request(&format!("192.0.{round}.{number}")));
        let answer =
            Answer::of(searchers[number as usize % searchers.len()].search(asked).await.unwrap()).await;
        answer.assert_exact(&[]);
        answer.summary.stats.elapsed_seconds
    };
    let land = async {
        rig.writers = asked.to_vec();
        for first in (300 + 80 * round..).step_by(10).take(8) {
            let writers = std::mem::take(&mut rig.writers);
            let both = async {
                publish(rig, first..first + 1).await;
                rig.writers = writers;
                publish(rig, first + 1..first + 10).await;
            };
            tokio::join!(both, sleep(Duration::from_millis(500)));
        }
    };
    let (mut waits, ()) = tokio::join!(join_all((0..HUNTS).map(hunt)), land);
    waits.sort_by(f64::total_cmp);
    let requests = (rig.faulty.gets() - gets) as f64 / f64::from(HUNTS);
    Cost { requests, slowest: waits[waits.len() - 1] }
}

fn longer(stall_rate: f64, millis: u64) -> Faults {
    Faults { stall_rate, stall: Duration::from_millis(millis), ..Faults::s3() }
}

#[tokio::test(start_paused = true)]
async fn a_lost_zone_holds_up_no_hunt_for_long_whatever_ails_its_stand_ins() {
    let narrow = Faults { spacing: Duration::from_millis(100), ..Faults::default() };
    for faults in [Faults::default(), narrow, longer(1.0, 600_000)] {
        let mut rig = estate().await;
        let (stand_ins, others): (Vec<_>, Vec<_>) =
            (0..NODES).partition(|&it| is_among_first_keepers(&rig, it));
        rig.nodes[8..].iter().for_each(|node| rig.network.isolate(&node.address));
        stand_ins.iter().for_each(|&it| rig.nodes[it].worker_store.set_faults(faults));
        let cost = hunts(&mut rig, 1, &Vec::from_iter(others.into_iter().filter(|&it| it < 8)), ROUTED).await;
        println!("{cost:.2?}");
        assert!(cost.slowest < 1.25);
    }
}

fn is_among_first_keepers(rig: &Rig, node: usize) -> bool {
    let hash = |node: &Node| xxh3_64(node.address.as_bytes());
    rig.nodes.iter().filter(|it| hash(it) < hash(&rig.nodes[node])).count() < 4
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slow_for_everyone_gets_at_most_twice_the_requests() {
    let all = Vec::from_iter(0..NODES);
    let times = |factor| Faults { read_latency: factor * Faults::s3().read_latency, ..Faults::s3() };
    for shape in [PROBING, ROUTED] {
        for faults in [times(40), longer(1.0, 4_000)] {
            let mut rig = estate().await;
            let calm = hunts(&mut rig, 1, &all, shape).await;
            rig.faulty.set_faults(faults);
            let [first, later] =
                [hunts(&mut rig, 2, &all, shape).await, hunts(&mut rig, 3, &all, shape).await];
            println!("{calm:.2?}, {first:.2?}, {later:.2?}");
            // At first the nodes spend what they have saved.
            assert!(first.requests <= 2.5 * calm.requests && later.requests <= 2.0 * calm.requests);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_reads_hang_just_after_a_slow_spell_is_still_found_out() {
    let (mut rig, all) = (estate().await, Vec::from_iter(0..NODES));
    rig.faulty.set_faults(longer(1.0, 1_500));
    hunts(&mut rig, 1, &all, PROBING).await;
    rig.faulty.set_faults(Faults::s3());
    rig.nodes[5].worker_store.set_faults(longer(1.0, 600_000));
    let cost = hunts(&mut rig, 2, &all, PROBING).await;
    println!("{cost:.2?}");
    assert!(cost.slowest < 4.0);
}
