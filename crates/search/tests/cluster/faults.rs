//! Whatever fails, an answer is exact or names what it lacks.

use std::time::Duration;

use object_store::ObjectStoreExt;
use serde_json::json;
use spoor_catalog::Command;
use spoor_search::*;
use spoor_store::testing::{Broken, Faults, Verb};
use tokio::time::sleep;

use crate::answers::mixed;
use crate::logs::{BUSY, Entry, Key, at, file, in_time_order, scan};
use crate::rig::{Answer, POISON, Rig, index_path, log_path, request};
use crate::routers::UNROUTED;

fn busy(rig: &Rig) -> Vec<Key> {
    scan(&rig.entries, |entry| entry.address == BUSY)
}

fn reasons(answer: &Answer) -> Vec<(&str, &str)> {
    let mut reasons: Vec<_> =
        answer.summary.uncovered.iter().map(|gap| (&*gap.source, &*gap.reason)).collect();
    reasons.dedup();
    reasons
}

fn set_mishaps(rig: &Rig, killed: f64, paused: f64) {
    let mut mishaps = rig.mishaps.lock();
    (mishaps.killed, mishaps.paused) = (killed, paused);
}

#[tokio::test(start_paused = true)]
async fn five_thousand_workers_of_which_some_die_and_some_pause() {
    let mut rig = Rig::with(144, Config { worker_idle_for: Duration::ZERO, ..Config::default() }).await;
    rig.publish((0..50).map(|n| (0..100).map(|f| file(n * 100 + f, 2, 0..1000)).collect()).collect()).await;
    sleep(Duration::from_secs(5)).await;
    let expected = busy(&rig);
    let hunt = |hedging| {
        rig.search(SearchRequest {
            tuning: Tuning { workers: Some(5000), hedging, ..Tuning::default() },
            ..request(BUSY)
        })
    };

    let healthy = hunt(true).await;
    healthy.assert_exact(&expected);
    set_mishaps(&rig, 0.005, 0.02);
    let hedged = hunt(true).await;
    hedged.assert_exact(&expected);
    let unhedged = hunt(false).await;
    unhedged.assert_honestly_partial(&expected);

    let [healthy, hedged, unhedged] = [healthy, hedged, unhedged].map(|answer| answer.summary.stats);
    println!("healthy {healthy:?}\nhedged {hedged:?}\nunhedged {unhedged:?}");
    assert!(healthy.workers >= 5000);
    // Simulated time, so this holds on any machine.
    assert!(hedged.elapsed_seconds <= 2.0 * healthy.elapsed_seconds);
    // An attempt that is cut short may not have reported its one request.
    let requests = hedged.store_requests + hedged.hedges + hedged.retries;
    assert!(requests as f64 <= 1.1 * healthy.store_requests as f64);
}

#[tokio::test(start_paused = true)]
async fn each_piece_counts_once_when_a_third_of_the_workers_fail() {
    let rig = mixed(Config { worker_idle_for: Duration::ZERO, ..Config::default() }).await;
    set_mishaps(&rig, 0.1, 0.2);
    rig.faulty.set_faults(Faults {
        error_rate: 0.05,
        stall_rate: 0.02,
        stall: Duration::from_secs(3),
        ..Faults::s3()
    });
    for workers in [None, Some(20), Some(150)] {
        let tuning = Tuning { workers, hedging: true, ..Tuning::default() };
        rig.search(SearchRequest { tuning, ..request(BUSY) }).await.assert_exact(&busy(&rig));
        let counted = rig.search(SearchRequest { tuning, ..request("user=* | count") }).await;
        assert_eq!(
            (counted.rows, counted.summary.status),
            (vec![json!({"count": rig.entries.len()})], Status::Complete)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_replaces_its_stopped_workers_sooner_than_hedges_would() {
    let mut waits = Vec::new();
    for spins in [false, true] {
        let rig = mixed(Config { worker_idle_for: Duration::ZERO, ..Config::default() }).await;
        set_mishaps(&rig, 0.0, 0.3);
        rig.mishaps.lock().spins = spins;
        let tuning = Tuning { workers: Some(60), hedging: true, ..Tuning::default() };
        let answer = rig.search(SearchRequest { tuning, ..request(BUSY) }).await;
        answer.assert_exact(&busy(&rig));
        waits.push(answer.summary.stats.elapsed_seconds);
    }
    println!("{waits:?}");
    assert!(waits[0] < 0.8 * waits[1].min(1.0) && waits[1] < 2.0);
}

#[tokio::test(start_paused = true)]
async fn lost_and_silent_nodes_are_replaced_and_then_avoided() {
    for workers in [20, 150] {
        let rig = mixed(Config::default()).await;
        rig.network.leave(&rig.nodes[0].address);
        rig.network.isolate(&rig.nodes[1].address);
        let hunt = || {
            rig.search(SearchRequest {
                tuning: Tuning { workers: Some(workers), hedging: true, ..Tuning::default() },
                ..request(BUSY)
            })
        };
        let (first, second) = (hunt().await, hunt().await);
        first.assert_exact(&busy(&rig));
        second.assert_exact(&busy(&rig));
        assert!(
            first.summary.stats.retries > 0 && first.summary.stats.elapsed_seconds < 5.0,
            "{:?}",
            first.summary
        );
        assert_eq!(second.summary.stats.retries, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_hears_no_news_still_sees_every_acknowledged_commit() {
    let mut rig = mixed(Config::default()).await;
    rig.search(request(BUSY)).await.assert_exact(&busy(&rig));
    rig.network.isolate(&rig.nodes[2].address);
    for (round, changed) in [file(30, 50, 0..2000), file(0, 120, 0..2000)].into_iter().enumerate() {
        rig.publish(vec![vec![changed]]).await;
        assert!(rig.nodes[2].catalog.latest().seq() < rig.nodes[0].catalog.latest().seq(), "round {round}");
        rig.search(request(BUSY)).await.assert_exact(&busy(&rig));
    }
    rig.publish(vec![vec![file(1, 10, 0..2000)]]).await;
    assert_eq!(
        rig.search(request(&format!("{BUSY} | count"))).await.rows,
        [json!({"count": busy(&rig).len()})]
    );
}

#[tokio::test(start_paused = true)]
async fn deleted_and_changed_log_files_are_named() {
    let rig = mixed(Config::default()).await;
    let path = |key| log_path(rig.entries.iter().find(|entry| entry.file == key).unwrap());
    rig.bucket.delete(&path("00020.log")).await.unwrap();
    rig.bucket.put(&path("00003.log"), "other".into()).await.unwrap();
    let answer = rig.search(request(BUSY)).await;
    answer.assert_honestly_partial(&busy(&rig));
    assert_eq!(
        reasons(&answer),
        [("auth", "log file 00020.log: deleted"), ("web", "log file 00003.log: changed")]
    );
}

#[tokio::test(start_paused = true)]
async fn a_lost_first_line_does_not_make_a_later_one_look_like_the_first() {
    let mut rig = Rig::new(1).await;
    let mut files: Vec<_> = (0..9).map(|n| file(n, 2, 100 * n as i64..100 * n as i64 + 1)).collect();
    // The other source begins later than the lost file's successors.
    files.retain(|file| file[0].source == "auth" || file[0].second > 400);
    let first = log_path(&files[0][0]);
    rig.publish(vec![files]).await;
    rig.bucket.delete(&first).await.unwrap();

    let to = Some(at(800));
    let sweep = SweepRequest { indicators: vec![BUSY.into()], to, ..Default::default() };
    let swept = Answer::of(rig.nodes[0].searcher.sweep(sweep).await.unwrap()).await;
    let Some(Event::Indicator(report)) = swept.events.last() else { panic!("{swept:?}") };
    let stats =
        rig.search(SearchRequest { to, ..request(&format!("{BUSY} | stats min(@time) as first")) }).await;
    let least = serde_json::from_value(stats.rows[0]["first"].clone()).unwrap();
    for (answer, first_seen) in [(&swept, report.first_seen.unwrap()), (&stats, least)] {
        assert_eq!(reasons(answer), [("auth", "log file 00000.log: deleted")]);
        for (time, source, ..) in busy(&rig).into_iter().filter(|line| line.0 < first_seen) {
            let names = |gap: &Uncovered| gap.source == source && (gap.from..gap.to).contains(&time);
            assert!(
                answer.summary.uncovered.iter().any(names),
                "{time} is before {first_seen}, and in no gap"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lost_files_at_the_ends_cost_only_their_own_times() {
    for lost in [vec![1, 58], (0..30).chain(50..60).collect(), (0..58).step_by(2).collect()] {
        let mut rig = Rig::new(1).await;
        let span = |n: u64| 100 * n as i64..100 * n as i64 + 50;
        let files: Vec<_> = (0..60).map(|n| file(n, 8, span(n))).collect();
        let paths: Vec<_> = files.iter().map(|file| log_path(&file[0])).collect();
        rig.publish(vec![files]).await;
        for &n in &lost {
            rig.bucket.delete(&paths[n as usize]).await.unwrap();
        }
        let (from, to) = (Some(at(100)), Some(at(5900)));
        let in_range = |entry: &Entry| entry.address == BUSY && (100..5900).contains(&entry.second);
        let sound =
            scan(&rig.entries, |entry| in_range(entry) && !lost.contains(&(entry.second as u64 / 100)));
        let times = (sound[sound.len() - 1].0, sound[0].0);
        let counts = sound.len() as u64..=scan(&rig.entries, in_range).len() as u64;

        let sweep = SweepRequest { indicators: vec![BUSY.into()], from, to, ..Default::default() };
        let swept = Answer::of(rig.nodes[0].searcher.sweep(sweep).await.unwrap()).await;
        let Some(Event::Indicator(report)) = swept.events.last() else { panic!("{swept:?}") };
        assert_eq!(report.first_seen.zip(report.last_seen), Some(times));
        assert!(counts.contains(&report.count));
        let query = format!("{BUSY} | stats count, min(@time) as first, max(@time) as last");
        let stats = rig.search(SearchRequest { from, to, ..request(&query) }).await;
        assert_eq!(stats.rows, [json!({"count": report.count, "first": times.0, "last": times.1})]);
        for gap in swept.summary.uncovered.iter().chain(&stats.summary.uncovered) {
            let is_cause = |&n: &u64| at(span(n).start) <= gap.from && gap.to <= at(span(n).end);
            assert!(lost.iter().any(is_cause), "{gap:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_and_lost_segments_are_named_and_reported() {
    let mut rig = Rig::new(2).await;
    let metas =
        rig.publish((0..3).map(|n| vec![file(n, 50, n as i64 * 100..n as i64 * 100 + 50)]).collect()).await;
    for object in &metas[0].objects {
        let size = rig.bucket.head(&index_path(*object)).await.unwrap().size;
        rig.bucket.put(&index_path(*object), vec![7; size as usize].into()).await.unwrap();
    }
    for object in &metas[1].objects {
        rig.bucket.delete(&index_path(*object)).await.unwrap();
    }
    for _once_found_and_once_known in 0..2 {
        let answer = rig.search(request(BUSY)).await;
        answer.assert_honestly_partial(&busy(&rig));
        assert_eq!(answer.lines.len(), 25);
        sleep(Duration::from_secs(2)).await;
        let snapshot = rig.nodes[0].catalog.latest();
        assert_eq!(snapshot.segments().filter(|segment| segment.damaged.is_some()).count(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_query_whose_segment_is_collected_starts_again() {
    let mut rig = Rig::new(1).await;
    let old = rig.publish(vec![vec![file(0, 50, 0..100)]]).await.remove(0);
    rig.faulty.set_faults(Faults { stall_rate: 1.0, stall: Duration::from_secs(5), ..Faults::s3() });
    let events = rig.nodes[0].searcher.search(request(BUSY)).await.unwrap();
    rig.publish(vec![vec![file(0, 50, 0..100)]]).await;
    rig.commit(Command::Merge { inputs: vec![old.id], output: None, dropped: Vec::new() }).await;
    for object in old.objects {
        rig.bucket.delete(&index_path(object)).await.unwrap();
    }
    Answer::of(events).await.assert_exact(&busy(&rig));
}

/// Its caller takes what it finds for the past of that snapshot.
#[tokio::test(start_paused = true)]
async fn one_that_was_given_its_snapshot_fails_and_shows_no_later_line() {
    let mut rig = Rig::new(1).await;
    let old = rig.publish(vec![vec![file(0, 50, 0..100)]]).await.remove(0);
    let snapshot = Some(rig.nodes[0].catalog.confirmed().await.unwrap());
    rig.publish(vec![vec![file(0, 50, 0..100)]]).await;
    rig.commit(Command::Merge { inputs: vec![old.id], output: None, dropped: Vec::new() }).await;
    for object in old.objects {
        rig.bucket.delete(&index_path(object)).await.unwrap();
    }
    let error = match rig.nodes[0].searcher.search(SearchRequest { snapshot, ..request(BUSY) }).await {
        Ok(events) => match futures::StreamExt::collect::<Vec<_>>(events).await.pop() {
            Some(Event::Error { error }) => error,
            last => panic!("{last:?}"),
        },
        Err(error) => error.to_string(),
    };
    assert_eq!(error, SearchError::SnapshotCollected.to_string());
}

#[tokio::test(start_paused = true)]
async fn a_block_that_crashes_workers_costs_only_itself() {
    let mut rig = mixed(Config::default()).await;
    let poisoned = file(40, 2, 600..610).into_iter().map(|entry| Entry { source: POISON, ..entry });
    rig.publish(vec![vec![poisoned.collect()]]).await;
    let answer = rig.search(request(BUSY)).await;
    assert_eq!(answer.lines, scan(&rig.entries, |entry| entry.address == BUSY && entry.source != POISON));
    assert_eq!(reasons(&answer), [(POISON, "reading it crashed every worker that tried")]);
    assert!(rig.nodes.iter().map(|node| node.searcher.metrics().worker_crashes).sum::<u64>() <= 6);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_down_or_hangs_gives_a_partial_answer_in_bounded_time() {
    let mut rig = Rig::new(2).await;
    rig.publish((0..3000).map(|n| vec![in_time_order(file(n, 2, n as i64..n as i64 + 1))]).collect()).await;
    let hangs = Faults { stall_rate: 1.0, stall: Duration::from_secs(100_000), ..Faults::s3() };
    for faults in [Faults { cut_off: true, ..Faults::s3() }, hangs] {
        rig.faulty.set_faults(faults);
        let answer = rig.search(request(BUSY)).await;
        answer.assert_honestly_partial(&busy(&rig));
        assert!(answer.summary.stats.elapsed_seconds < 70.0, "{:?}", answer.summary.stats);
    }
}

#[tokio::test(start_paused = true)]
async fn many_new_workers_do_not_swamp_a_store_that_is_slow_for_all() {
    let mut rig = Rig::with(16, Config { worker_idle_for: Duration::ZERO, ..Config::default() }).await;
    rig.publish((0..1000).map(|n| vec![file(n, 2, 0..1000)]).collect()).await;
    sleep(Duration::from_secs(5)).await;
    rig.faulty.set_faults(Faults { read_latency: Duration::from_secs(1), ..Faults::s3() });
    for workers in [None, Some(200)] {
        let requests = async |hedging| {
            let asked = SearchRequest {
                tuning: Tuning { workers, hedging, ..Tuning::default() },
                ..request(&format!("{BUSY} | count"))
            };
            rig.search(asked).await.summary.stats.store_requests
        };
        let (needed, made) = (requests(false).await, requests(true).await);
        println!("{workers:?}: {made} requests for {needed}");
        assert!(needed >= 1000 && made as f64 <= 1.7 * needed as f64);
    }
}

#[tokio::test(start_paused = true)]
async fn paused_workers_cannot_hold_the_slots_that_their_hedges_need() {
    let mut rig = Rig::new(1).await;
    rig.publish((0..12).map(|n| vec![file(n, 50, 0..100)]).collect()).await;
    rig.faulty.set_faults(Faults { stall_rate: 1.0, stall: Duration::from_millis(100), ..Faults::s3() });
    set_mishaps(&rig, 0.0, 1.0);
    let asked = SearchRequest {
        tuning: Tuning { workers: Some(12), hedging: true, ..Tuning::default() },
        ..request("*")
    };
    let events = rig.nodes[0].searcher.search(asked).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    set_mishaps(&rig, 0.0, 0.0);
    let answer = tokio::time::timeout(Duration::from_secs(10), Answer::of(events)).await.unwrap();
    answer.assert_exact(&scan(&rig.entries, |_| true));
}

#[tokio::test(start_paused = true)]
async fn workers_that_died_while_idle_are_not_blamed_on_a_slice() {
    let mut rig = Rig::new(1).await;
    rig.publish(vec![vec![file(0, 200, 0..100)]]).await;
    rig.search(SearchRequest {
        tuning: Tuning { workers: Some(30), hedging: true, ..Tuning::default() },
        ..request(BUSY)
    })
    .await;
    sleep(Duration::from_secs(1)).await;
    assert!(rig.nodes[0].searcher.metrics().workers_idle >= 20);
    rig.mishaps.lock().started.iter().for_each(|worker| worker.abort());
    sleep(Duration::from_millis(1)).await;
    rig.search(request(BUSY)).await.assert_exact(&busy(&rig));
}

#[tokio::test(start_paused = true)]
async fn a_bad_read_of_the_index_is_neither_a_gap_nor_remembered() {
    let mut rig = Rig::with_own_reads(1).await;
    let metas = rig.publish(vec![vec![file(0, 50, 0..100)]]).await;
    let path = index_path(metas[0].objects[0]);
    let sound = rig.bucket.get(&path).await.unwrap().bytes().await.unwrap();
    rig.bucket.put(&path, vec![7; sound.len()].into()).await.unwrap();
    let mend_after_one_read = async {
        while rig.faulty.reads() == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        rig.bucket.put(&path, sound.into()).await.unwrap();
    };
    let (answer, ()) = tokio::join!(rig.search(request(BUSY)), mend_after_one_read);
    answer.assert_exact(&busy(&rig));
    sleep(Duration::from_secs(2)).await;
    assert!(rig.nodes[0].catalog.latest().segments().all(|segment| segment.damaged.is_none()));
}

#[tokio::test(start_paused = true)]
async fn damage_costs_only_the_queries_that_meet_it() {
    let mut rig = Rig::new(1).await;
    let metas = rig.publish(vec![vec![file(0, 5000, 0..100)]]).await;
    let path = index_path(metas[0].objects[0]);
    let bytes = rig.bucket.get(&path).await.unwrap().bytes().await.unwrap();
    // The block table comes last, and a count needs none of it.
    rig.bucket.put(&path, bytes.slice(..bytes.len() - 1).into()).await.unwrap();
    rig.search(request(BUSY)).await.assert_honestly_partial(&busy(&rig));
    sleep(Duration::from_secs(2)).await;
    assert!(rig.nodes[0].catalog.latest().segment(metas[0].id).unwrap().damaged.is_some());
    let count = rig.search(request(&format!("{BUSY} | count"))).await;
    assert_eq!((count.summary.status, &count.rows[0]["count"]), (Status::Complete, &2500.into()));
}

#[tokio::test(start_paused = true)]
async fn a_node_behind_a_slow_link_still_shares_out_large_hunts_and_others_avoid_it() {
    let mut rig = Rig::with_own_reads(6).await;
    rig.publish((0..600).map(|n| vec![file(n, 2, 0..1000)]).collect()).await;
    rig.network.set_lag(&rig.nodes[5].address, Duration::from_millis(500));
    for (node, avoided) in [(5, 0), (0, 1)] {
        let (searcher, mut places) = (&rig.nodes[node].searcher, 0);
        for hunt in 0..4 {
            // Filters would leave nothing to share out.
            let large = SearchRequest { tuning: UNROUTED, ..request(&format!("10.9.9.{hunt}")) };
            let answer = Answer::of(searcher.search(large).await.unwrap()).await;
            answer.assert_exact(&[]);
            places = answer.summary.stats.workers;
            sleep(Duration::from_millis(1500)).await;
        }
        assert!(places >= 4 && searcher.metrics().nodes_avoided <= avoided, "node {node} used {places}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_does_not_try_its_peers_one_by_one() {
    for workers in [None, Some(20), Some(150)] {
        let mut rig = Rig::new(12).await;
        rig.publish((0..10).map(|n| (0..20).map(|f| file(n * 20 + f, 2, 0..1000)).collect()).collect()).await;
        sleep(Duration::from_secs(5)).await;
        // A slice that fails on the node makes it prefer any other for a while.
        rig.faulty.set_faults(Faults { cut_off: true, ..Faults::default() });
        let hitch = async {
            while rig.nodes[11].searcher.metrics().nodes_avoided == 0 {
                sleep(Duration::from_millis(10)).await;
            }
            rig.faulty.set_faults(Faults::s3());
        };
        tokio::join!(rig.search(request("nobody7x")), hitch);

        rig.network.isolate(&rig.nodes[11].address);
        let tuning = Tuning { workers, ..Tuning::default() };
        let answer = rig.search(SearchRequest { tuning, ..request(BUSY) }).await;
        answer.assert_exact(&busy(&rig));
        assert!(answer.summary.stats.elapsed_seconds < 5.0, "{:?}", answer.summary.stats);
    }
}

#[tokio::test(start_paused = true)]
async fn hedges_that_only_repeat_the_first_reads_do_not_renew_the_patience() {
    for rig in [Rig::new(4).await, Rig::with_own_reads(4).await, Rig::with_own_reads(1).await].iter_mut() {
        rig.publish(vec![vec![file(0, 4, 0..1000)]]).await;
        sleep(Duration::from_secs(1)).await;
        let logs_hang = Broken { verb: Verb::Get, keys: "auth/", after: Duration::from_secs(3_600) };
        // Slow enough that reading the index shows as progress.
        let stall = Duration::from_millis(60);
        rig.faulty.set_faults(Faults { broken: Some(logs_hang), stall_rate: 1.0, stall, ..Faults::s3() });
        for at_once in [1, 40] {
            for answer in futures::future::join_all((0..at_once).map(|_| rig.search(request(BUSY)))).await {
                answer.assert_honestly_partial(&busy(rig));
                assert!(answer.summary.stats.elapsed_seconds < 36.0, "{at_once}: {:?}", answer.summary.stats);
            }
        }
    }
}

async fn four_nodes_with_many_files() -> Rig {
    let mut rig = Rig::new(4).await;
    rig.publish(vec![(0..200).map(|n| file(n, 20, 0..1000)).collect()]).await;
    sleep(Duration::from_secs(5)).await;
    rig
}

/// The median seconds of a minute's scans, and the most nodes that were avoided after one.
async fn scan_for_a_minute(rig: &Rig) -> (f64, usize) {
    let (began, mut waits, mut avoided) = (tokio::time::Instant::now(), Vec::new(), 0);
    while began.elapsed() < Duration::from_secs(60) {
        let answer = rig.search(request("/./ | count")).await;
        assert_eq!(answer.rows, [json!({"count": rig.entries.len()})]);
        waits.push(answer.summary.stats.elapsed_seconds);
        avoided = avoided.max(rig.nodes[3].searcher.metrics().nodes_avoided);
        sleep(Duration::from_millis(500)).await;
    }
    waits.sort_by(f64::total_cmp);
    println!("{waits:.1?}");
    (waits[waits.len() / 2], avoided)
}

#[tokio::test(start_paused = true)]
async fn one_node_that_can_read_the_logs_is_enough_for_a_whole_answer() {
    for sound in 0..4 {
        let rig = four_nodes_with_many_files().await;
        for (_, node) in rig.nodes.iter().enumerate().filter(|(number, _)| *number != sound) {
            node.worker_store.set_faults(Faults { denied_keys: Some(".log"), ..Faults::default() });
        }
        rig.search(request(BUSY)).await.assert_exact(&busy(&rig));
    }
}

fn hanging(keys: &'static str) -> Option<Broken> {
    Some(Broken { verb: Verb::Get, keys, after: Duration::from_secs(3_600) })
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_reads_hang_is_avoided_until_they_work() {
    for (node, keys) in [(1, ".log"), (3, ".log"), (1, "")] {
        let rig = four_nodes_with_many_files().await;
        let (sound, _) = scan_for_a_minute(&rig).await;
        rig.nodes[node].worker_store.set_faults(Faults { broken: hanging(keys), ..Faults::default() });
        let (hung, avoided) = scan_for_a_minute(&rig).await;
        assert!(hung < 1.5 * sound && avoided == 1, "{hung} s against {sound} s, {avoided} avoided");
        rig.nodes[node].worker_store.set_faults(Faults::default());
        sleep(Duration::from_secs(10)).await;
        assert_eq!(scan_for_a_minute(&rig).await.1, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn no_node_is_blamed_for_a_slow_store_or_a_hung_object() {
    let rig = four_nodes_with_many_files().await;
    let slow = Faults { read_latency: Duration::from_millis(500), ..Faults::s3() };
    let fitful = Faults { stall_rate: 0.02, stall: Duration::from_secs(3), ..Faults::s3() };
    for faults in [slow, fitful] {
        rig.faulty.set_faults(faults);
        assert_eq!(scan_for_a_minute(&rig).await.1, 0, "{faults:?}");
    }
    rig.faulty.set_faults(Faults { broken: hanging("00007.log"), ..Faults::s3() });
    for _ in 0..4 {
        assert_eq!(rig.search(request("/./ | count")).await.summary.status, Status::Partial);
        assert_eq!(rig.nodes[3].searcher.metrics().nodes_avoided, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_whose_reads_hang_costs_only_its_own_lines() {
    for rig in [Rig::new(3).await, Rig::with_own_reads(3).await, Rig::with_own_reads(1).await].iter_mut() {
        rig.publish(vec![(0..20).map(|n| file(n, 2, 0..1000)).collect()]).await;
        sleep(Duration::from_secs(1)).await;
        let hangs = Broken { verb: Verb::Get, keys: "00004.log", after: Duration::from_secs(3_600) };
        rig.faulty.set_faults(Faults { broken: Some(hangs), ..Faults::s3() });
        let answer = rig.search(request(BUSY)).await;
        answer.assert_honestly_partial(&busy(rig));
        assert_eq!(answer.lines, scan(&rig.entries, |it| it.address == BUSY && it.file != hangs.keys));
        assert!(answer.summary.uncovered.iter().all(|gap| gap.source == "auth"), "{:?}", answer.summary);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_log_whose_reads_hang_does_not_have_its_source_given_up() {
    let mut rig = Rig::with_own_reads(2).await;
    let older = (1..30).map(|n| file(2 * n, 2, 0..1000));
    rig.publish(vec![older.chain([in_time_order(file(0, 40_000, 1000..9000))]).collect()]).await;
    sleep(Duration::from_secs(1)).await;
    rig.faulty.set_faults(Faults { broken: hanging("00000.log"), ..Faults::s3() });
    for limit in [None, Some(100)] {
        let answer = rig.search(SearchRequest { limit, ..request(BUSY) }).await;
        assert_eq!(answer.lines, scan(&rig.entries, |it| it.address == BUSY && it.file != "00000.log"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_whose_store_is_down_is_given_up_alone() {
    for (seconds, limit) in [(0, None), (0, Some(100)), (3_600, None), (3_600, Some(100))] {
        let mut rig = Rig::with_own_reads(2).await;
        let newer = (0..3000).map(|n| file(2 * n, 2, 1000 + n as i64..1001 + n as i64));
        rig.publish(vec![newer.chain((0..60).map(|n| file(2 * n + 1, 2, 0..1000))).collect()]).await;
        sleep(Duration::from_secs(1)).await;
        let down = Broken { verb: Verb::Get, keys: "auth/", after: Duration::from_secs(seconds) };
        rig.faulty.set_faults(Faults { broken: Some(down), ..Faults::s3() });
        let answer = rig.search(SearchRequest { limit, ..request(BUSY) }).await;
        answer.assert_honestly_partial(&busy(&rig));
        assert_eq!(answer.lines, scan(&rig.entries, |it| it.address == BUSY && it.source == "web"));
        assert!(answer.summary.uncovered.iter().all(|gap| gap.source == "auth"), "{:?}", answer.summary);
        assert!(answer.summary.stats.elapsed_seconds < 150.0, "{:?}", answer.summary.stats);
    }
}
