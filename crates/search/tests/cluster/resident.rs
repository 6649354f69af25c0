//! Slices that a node does itself.

use std::time::Duration;

use spoor_search::*;
use spoor_store::testing::Faults;
use tokio::time::{Instant, sleep, timeout};

use crate::logs::{BUSY, Entry, file, scan};
use crate::rig::{POISON, Rig, request};

fn processes_started(rig: &Rig) -> u64 {
    rig.nodes.iter().map(|node| node.searcher.metrics().workers_started).sum()
}

async fn eight_segments() -> Rig {
    let mut rig = Rig::with_own_reads(3).await;
    rig.publish((0..8).map(|n| vec![file(n, 100, 0..1000)]).collect()).await;
    rig
}

#[tokio::test(start_paused = true)]
async fn a_small_hunt_starts_no_process_unless_it_asks_for_workers() {
    let rig = eight_segments().await;
    let expected = scan(&rig.entries, |entry| entry.address == "10.0.1.7");
    assert!(!expected.is_empty());
    rig.search(request("10.0.1.7")).await.assert_exact(&expected);
    assert_eq!(processes_started(&rig), 0);

    let tuning = Tuning { workers: Some(4), hedging: true, ..Tuning::default() };
    rig.search(SearchRequest { tuning, ..request("10.0.1.7") }).await.assert_exact(&expected);
    assert!(processes_started(&rig) >= 4);
}

#[tokio::test(start_paused = true)]
async fn a_scan_never_runs_in_the_node() {
    let rig = eight_segments().await;
    let answer = rig.search(request("/\\d{9}/")).await;
    answer.assert_exact(&[]);
    assert!(answer.summary.stats.blocks > 0 && processes_started(&rig) > 0);
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_the_node_costs_only_its_block() {
    let mut rig = eight_segments().await;
    let poisoned = file(40, 2, 600..610).into_iter().map(|entry| Entry { source: POISON, ..entry });
    rig.publish(vec![vec![poisoned.collect()]]).await;
    let answer = rig.search(request(BUSY)).await;
    assert_eq!(answer.lines, scan(&rig.entries, |entry| entry.address == BUSY && entry.source != POISON));
    answer.assert_honestly_partial(&scan(&rig.entries, |entry| entry.address == BUSY));
}

#[tokio::test(start_paused = true)]
async fn hunts_stay_exact_while_the_store_errs_and_stalls() {
    let rig = eight_segments().await;
    let stall = Duration::from_secs(100_000);
    rig.faulty.set_faults(Faults { error_rate: 0.05, stall_rate: 0.05, stall, ..Faults::s3() });
    for host in (0..30).chain(0..30) {
        let address = format!("10.0.1.{host}");
        rig.search(request(&address))
            .await
            .assert_exact(&scan(&rig.entries, |entry| entry.address == address));
    }
}

/// A hunt that the node remembers, and then a store that answers no read.
async fn remembered_and_hung() -> Rig {
    let rig = eight_segments().await;
    assert!(!rig.search(request("10.0.1.7")).await.lines.is_empty());
    rig.faulty.set_faults(hung());
    rig
}

fn hung() -> Faults {
    Faults { stall_rate: 1.0, stall: Duration::from_secs(100_000), ..Faults::s3() }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_hunt_ends_as_partial_when_reads_hang() {
    let rig = remembered_and_hung().await;
    let answer = timeout(Duration::from_secs(60), rig.search(request("10.0.1.7"))).await.unwrap();
    assert_eq!(answer.summary.status, Status::Partial);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_hunt_is_cancelled_at_once() {
    let rig = remembered_and_hung().await;
    let searcher = &rig.nodes[2].searcher;
    let cancel = async {
        sleep(Duration::from_millis(200)).await;
        searcher.cancel(searcher.queries(None).await.running[0].id.clone(), None).await;
    };
    let (asked, ()) =
        tokio::join!(timeout(Duration::from_millis(500), searcher.search(request("10.0.1.7"))), cancel);
    assert!(matches!(asked, Ok(Err(SearchError::Cancelled))));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_hunt_is_refused_as_soon_as_a_new_one_by_a_node_without_the_store() {
    let rig = remembered_and_hung().await;
    rig.nodes[2].catalog_store.set_faults(hung());
    sleep(Duration::from_secs(30)).await;
    let refused_after = async |query| {
        let started = Instant::now();
        assert!(matches!(
            rig.nodes[2].searcher.search(request(query)).await,
            Err(SearchError::Unavailable(_))
        ));
        started.elapsed()
    };
    let (new, repeated) = tokio::join!(refused_after("10.0.1.8"), refused_after("10.0.1.7"));
    assert!(repeated <= new, "{repeated:?} and {new:?}");
}

/// Some of its files have been rebuilt elsewhere by then, and it no longer says which.
#[tokio::test(start_paused = true)]
async fn a_repeated_hunt_takes_no_lines_from_a_segment_that_has_been_given_up() {
    let rig = eight_segments().await;
    assert!(!rig.search(request("10.0.1.7")).await.lines.is_empty());
    for segment in rig.nodes[2].catalog.latest().segments().map(|it| it.meta.id) {
        rig.commit(spoor_catalog::Command::MarkDamaged { segment, cause: "a test".into() }).await;
        rig.commit(spoor_catalog::Command::MarkLost { segment }).await;
    }
    assert!(rig.search(request("10.0.1.7")).await.lines.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_scan_waits_for_large_hunts_but_ends_though_they_never_do() {
    let mut rig = Rig::with_own_reads(1).await;
    rig.publish((0..400).map(|n| vec![file(n, 20, 0..1000)]).collect()).await;
    rig.faulty.set_faults(Faults::s3());
    let timed_scan = async |query| {
        let (started, answer) = (Instant::now(), rig.search(request(query)).await);
        answer.assert_exact(&[]);
        assert_eq!(answer.summary.stats.retries, 0);
        started.elapsed().as_secs_f64()
    };
    let busy = scan(&rig.entries, |entry| entry.address == BUSY);
    let hunts = async {
        for nth in 0.. {
            // Probes that only lack a filter would not make it large.
            let large = SearchRequest {
                tuning: crate::routers::UNROUTED,
                ..request(&format!("{BUSY} NOT absent{nth}"))
            };
            rig.search(large).await.assert_exact(&busy);
        }
    };
    let alone = timed_scan("/\\d{9}/").await;
    let beside =
        tokio::select! { biased; () = hunts => unreachable!(), seconds = timed_scan("/\\d{10}/") => seconds };
    assert!((1.5 * alone..2.0 * alone + 5.0).contains(&beside), "{alone} s alone, {beside} s beside hunts");
}
