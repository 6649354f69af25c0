//! How many rounds of reads a hunt takes over a routed year, on a store whose every read takes the same time.

use std::ops::Range;
use std::time::Duration;

use spoor_model::ObjectKind;
use spoor_search::SearchRequest;
use spoor_segment::Router;
use spoor_store::testing::{Broken, Faults, Verb};
use tokio::time::sleep;

use crate::logs::{BUSY, at, file, scan};
use crate::rig::{Rig, request};

const READ: Duration = Duration::from_millis(30);

fn steady() -> Faults {
    Faults { stall_rate: 1.0, stall: READ, ..Faults::default() }
}

async fn year(nodes: usize, segments: u64, lines: u64) -> (Rig, Vec<Router>) {
    let (mut rig, mut routers) = (Rig::with_own_reads(nodes).await, Vec::new());
    for first in (0..segments).step_by(200) {
        let segment = |n: u64| vec![file(n, lines, n as i64 * 100..n as i64 * 100 + 100)];
        let members = rig.publish((first..first + 200).map(segment).collect()).await;
        routers.push(rig.route(&members).await);
    }
    sleep(Duration::from_secs(5)).await;
    rig.faulty.set_faults(steady());
    rig.nodes.iter().for_each(|node| node.catalog_store.set_faults(steady()));
    (rig, routers)
}

#[tokio::test(start_paused = true)]
async fn what_one_router_names_is_read_while_another_is_slow() {
    let (rig, routers) = year(1, 600, 2).await;
    let keys = routers[0].id().key(ObjectKind::Blob).leak();
    rig.faulty
        .set_faults(Faults { broken: Some(Broken { verb: Verb::Get, keys, after: 8 * READ }), ..steady() });
    let (expected, before) = (scan(&rig.entries, |entry| entry.address == "10.0.1.7"), rig.faulty.reads());
    let meanwhile = async {
        sleep(7 * READ).await;
        rig.faulty.set_faults(steady());
        rig.faulty.reads() - before
    };
    let (answer, reads) = tokio::join!(rig.search(request("10.0.1.7")), meanwhile);
    answer.assert_exact(&expected);
    let of_the_others =
        scan(&rig.entries, |entry| entry.address == "10.0.1.7" && entry.second >= 20_000).len() as u64;
    assert!(of_the_others > 0 && reads >= 2 + 2 * of_the_others, "{reads} reads for {of_the_others} lines");
}

#[tokio::test(start_paused = true)]
async fn a_large_hunt_takes_one_round_of_slices_on_all_twelve_nodes() {
    let (rig, _) = year(12, 2400, 2).await;
    let answer = rig.search(request(BUSY)).await;
    answer.assert_exact(&scan(&rig.entries, |entry| entry.address == BUSY));
    let stats = answer.summary.stats;
    assert!(stats.workers == 12 && stats.slices >= 60, "{stats:?}");
    assert!(stats.elapsed_seconds < 5.0 * READ.as_secs_f64(), "{stats:?}");
}

#[tokio::test(start_paused = true)]
async fn the_first_page_of_a_rare_indicator_takes_no_more_rounds_than_all_its_lines() {
    let (rig, _) = year(3, 1600, 40).await;
    let whole = rig.search(request("10.0.1.8")).await.summary.stats;
    let page = rig.search(SearchRequest { limit: Some(100), ..request("10.0.1.7") }).await;
    assert!(page.lines == scan(&rig.entries, |entry| entry.address == "10.0.1.7")[..100]);
    let page = page.summary.stats;
    assert!(page.elapsed_seconds < whole.elapsed_seconds + READ.as_secs_f64(), "{page:?} {whole:?}");
    assert!(page.store_requests < whole.store_requests * 2 / 3, "{page:?} {whole:?}");
}

#[tokio::test(start_paused = true)]
async fn a_hunt_says_what_each_request_was_for() {
    for address in ["10.0.1.7", BUSY] {
        let (mut rig, routers) = year(3, 600, 2).await;
        rig.publish((600..602).map(|n| vec![file(n, 50, 0..100)]).collect()).await;
        let (before, answer) = (rig.faulty.reads(), rig.search(request(address)).await);
        let (stats, told) = (answer.summary.stats, answer.summary.stats.requests);
        let files =
            std::collections::BTreeSet::from_iter(answer.lines.iter().map(|line| &line.2)).len() as u64;
        assert_eq!((told.total(), stats.store_requests), (rig.faulty.reads() - before, told.total()));
        assert_eq!((told.routers, told.hedges, told.other), (routers.len() as u64, 0, 0), "{told:?}");
        assert!(told.logs >= files && told.logs <= stats.blocks, "{told:?}");
        assert!(told.probes <= files && told.probes + told.block_table > files, "{told:?}");
        assert!(told.false_probes <= 5 && told.loose_probes <= 2, "{told:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_store_costs_a_hunt_few_hedges_whatever_its_node_has_saved() {
    let (rig, _) = year(1, 600, 20).await;
    rig.search(request("10.0.1.6")).await;
    rig.faulty.set_faults(Faults { stall: 8 * READ, ..steady() });
    let stats = rig.search(request("10.0.1.7")).await.summary.stats;
    let hedges = stats.requests.hedges;
    assert!(hedges > 0 && hedges <= 8 + (stats.store_requests - hedges) / 5, "{stats:?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_hunt_does_not_wait_for_a_larger_one_of_the_same_caller() {
    let (rig, _) = year(1, 4000, 2).await;
    // Each has segments of its own, so that none finds the index in the cache.
    let hunt = async |segments: Range<i64>| {
        let (from, to) = (segments.start * 100, segments.end * 100);
        let answer =
            rig.search(SearchRequest { from: Some(at(from)), to: Some(at(to)), ..request(BUSY) }).await;
        answer.assert_exact(&scan(&rig.entries, |it| it.address == BUSY && (from..to).contains(&it.second)));
        answer.summary.stats.elapsed_seconds
    };
    let alone = hunt(0..400).await;
    let later = async {
        sleep(2 * READ).await;
        hunt(400..800).await
    };
    let (larger, beside) = tokio::join!(hunt(800..4000), later);
    println!("{alone:.2} s alone, and {beside:.2} beside one that took {larger:.2}");
    assert!(beside < 1.75 * alone && larger < 8.0 * alone);
}
