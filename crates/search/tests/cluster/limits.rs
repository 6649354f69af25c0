//! No query runs away, and no client stops the others.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use spoor_search::*;
use tokio::time::{sleep, timeout};

use crate::logs::{BUSY, at, file, in_time_order, scan};
use crate::rig::{Answer, Rig, request};

async fn cluster(nodes: usize, config: Config) -> Rig {
    let mut rig = Rig::with(nodes, config).await;
    let files =
        |n: u64| (4 * n..4 * n + 4).map(|n| in_time_order(file(n, 400, n as i64 * 50..n as i64 * 50 + 80)));
    rig.publish((0..4).map(|n| files(n).collect()).collect()).await;
    rig
}

async fn states(rig: &Rig) -> Vec<QueryState> {
    rig.nodes[0].searcher.queries(None).await.running.iter().map(|query| query.state).collect()
}

#[tokio::test(start_paused = true)]
async fn answers_that_nobody_reads_give_up_their_turn_and_are_whole_when_read_at_last() {
    let rig = cluster(1, Config { hunts_per_core: 2, scans_at_once: 4, ..Config::default() }).await;
    for (query, limit) in [("*", None), (BUSY, None), (BUSY, Some(3000))] {
        let mut expected = scan(&rig.entries, |entry| query == "*" || entry.address == BUSY);
        expected.truncate(limit.unwrap_or(u64::MAX) as usize);
        let ask = || rig.nodes[0].searcher.search(SearchRequest { limit, ..request(query) });
        let unread = join_all((0..8).map(|_| ask())).await;
        let read = timeout(Duration::from_secs(30), async { Answer::of(ask().await.unwrap()).await });
        assert!(read.await.unwrap().lines == expected);
        assert!(states(&rig).await.contains(&QueryState::SetAside));
        for answer in join_all(unread.into_iter().map(|events| Answer::of(events.unwrap()))).await {
            assert!(answer.lines == expected && answer.summary.lines == expected.len() as u64);
            assert_eq!(answer.summary.cursor.is_some(), limit.is_some());
        }
    }
    assert_eq!(rig.nodes[0].searcher.metrics().memory_held_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_the_node_holds_back_is_not_taken_for_unread_and_shows_no_progress() {
    let rig = cluster(1, Config { hunts_per_core: 2, ..Config::default() }).await;
    let (hold, searcher) = (Hold::until_released(), &rig.nodes[0].searcher);
    let held =
        join_all((0..8).map(|_| searcher.search(SearchRequest { hold: hold.clone(), ..request(BUSY) })));
    let release = async {
        sleep(Duration::from_millis(10_000)).await;
        let running = searcher.queries(None).await.running;
        assert!(
            running.len() == 8 && running.iter().all(|it| it.state != QueryState::SetAside && it.lines == 0)
        );
        assert_eq!(searcher.metrics().queries.spent, Stats::default());
        hold.release();
    };
    for events in tokio::join!(held, release).0 {
        Answer::of(events.unwrap()).await.assert_exact(&scan(&rig.entries, |entry| entry.address == BUSY));
    }
}

#[tokio::test(start_paused = true)]
async fn a_principal_that_uses_up_its_memory_is_refused_and_others_are_not() {
    let rig = cluster(1, Config { memory_bytes: 16 << 20, ..Config::default() }).await;
    let ask =
        |name: &str| rig.nodes[0].searcher.search(SearchRequest { principal: name.into(), ..request(BUSY) });
    let greedy = join_all((0..20).map(|_| ask("greedy"))).await;
    assert_eq!(greedy.iter().filter(|asked| matches!(asked, Err(SearchError::Overloaded))).count(), 7);
    Answer::of(ask("modest").await.unwrap()).await.assert_exact(&scan(&rig.entries, |it| it.address == BUSY));
}

#[tokio::test(start_paused = true)]
async fn a_table_beyond_the_budget_is_an_error() {
    let rig = cluster(1, Config { memory_bytes: 1500 << 10, ..Config::default() }).await;
    assert_eq!(rig.search(request("* | count by user")).await.rows.len(), 20);
    let events = rig.nodes[0].searcher.search(request("* | count by @raw")).await.unwrap();
    let last = events.collect::<Vec<_>>().await.pop();
    assert!(matches!(&last, Some(Event::Error { error }) if error.contains("more memory")), "{last:?}");
}

#[tokio::test(start_paused = true)]
async fn large_regular_expressions_are_refused_together() {
    let rig = cluster(1, Config::default()).await;
    let query = |count| Vec::from_iter((0..count).map(|n| format!(r"/\w{{100}}q{n}|z/"))).join(" OR ");
    assert!(rig.nodes[0].searcher.explain(request(&query(1))).await.is_ok());
    let refusal = rig.nodes[0].searcher.search(request(&query(100))).await.err().unwrap();
    assert!(refusal.to_string().contains("32 MiB"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn the_scan_limit_refuses_or_stops_a_query_unless_it_is_raised() {
    let rig = cluster(2, Config { scan_limit_bytes: 50_000, ..Config::default() }).await;
    let (all, busy) = (scan(&rig.entries, |_| true), scan(&rig.entries, |entry| entry.address == BUSY));
    let Err(SearchError::OverLimit(cost)) = rig.nodes[0].searcher.search(request("/./")).await else {
        panic!()
    };
    assert!(cost.log_bytes > cost.limit_bytes && cost.dollars > 0.0);
    let raised = SearchRequest { max_scan_bytes: Some(cost.log_bytes), ..request("/./") };
    rig.search(raised).await.assert_exact(&all);

    let paged = SearchRequest { limit: Some(100_000), ..request("/./") };
    for (asked, expected) in [(request(BUSY), &busy), (paged, &all)] {
        let stopped = rig.search(asked).await;
        stopped.assert_honestly_partial(expected);
        assert!(stopped.summary.uncovered.iter().all(|gap| gap.code == GapCode::ScanLimit));
        assert!(stopped.summary.stats.scanned_bytes <= 50_000);
    }
    for query in ["* | count".to_owned(), format!("{BUSY} | count")] {
        assert_eq!(rig.search(request(&query)).await.summary.status, Status::Complete);
    }
}

/// One segment, in which `web` has 300 files of one line, a second apart, and `auth` has large ones.
async fn tiny_files_beside_large_ones() -> Rig {
    let mut rig = Rig::with(1, Config::default()).await;
    let tiny = (0..300).map(|n| file(2 * n + 1, 1, n as i64..n as i64 + 1));
    rig.publish(vec![tiny.chain((0..4).map(|n| file(2 * n, 4000, 0..300))).collect()]).await;
    rig
}

async fn assert_complete_within_twice_its_need(rig: &Rig, asked: SearchRequest) {
    let whole = rig.search(asked.clone()).await;
    let max_scan_bytes = Some(2 * whole.summary.stats.scanned_bytes);
    let limited = rig.search(SearchRequest { max_scan_bytes, ..asked }).await;
    assert_eq!((limited.summary.status, limited.rows), (Status::Complete, whole.rows));
}

#[tokio::test(start_paused = true)]
async fn a_source_that_fits_the_scan_limit_is_not_stopped_for_its_neighbours_size() {
    let asked = request("@source=web user=user* | count by user, ip");
    assert_complete_within_twice_its_need(&tiny_files_beside_large_ones().await, asked).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "a known issue: the blocks that are found are taken to be of average size"]
async fn known_issue_a_part_of_a_source_of_tiny_files_fits_the_scan_limit() {
    let asked = request("@source=web (user=user1* OR user=user2x) | count by user, ip");
    let asked = SearchRequest { from: Some(at(200)), ..asked };
    assert_complete_within_twice_its_need(&tiny_files_beside_large_ones().await, asked).await;
}

#[tokio::test(start_paused = true)]
async fn a_query_is_listed_and_cancelled_from_another_node_by_its_owner() {
    let rig = cluster(3, Config::default()).await;
    let asked = SearchRequest { principal: "ada".into(), ..request("*") };
    let events = rig.nodes[2].searcher.search(asked).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    rig.network.isolate(&rig.nodes[1].address);
    let other = &rig.nodes[0].searcher;
    let Queries { running, silent } = other.queries(None).await;
    assert_eq!((running.len(), &*running[0].user, &*running[0].query), (1, "ada", "*"));
    assert_eq!((&running[0].node, &silent[0].0), (&rig.nodes[2].address, &rig.nodes[1].address));

    assert!(other.queries(Some("bob".into())).await.running.is_empty());
    assert!(other.cancel(running[0].id.clone(), Some("bob".into())).await.running.is_empty());
    assert_eq!(other.cancel(running[0].id.clone(), Some("ada".into())).await.running.len(), 1);
    assert!(states(&rig).await.is_empty() && rig.nodes[2].searcher.metrics().queries_running == 0);
    assert!(matches!(events.collect::<Vec<_>>().await.pop(), Some(Event::Error { .. })));
}

#[tokio::test(start_paused = true)]
async fn no_query_reads_past_its_scan_limit_and_one_that_just_fits_is_complete() {
    for nodes in [1, 3] {
        let rig = cluster(nodes, Config::default()).await;
        for (query, limit) in [
            ("10.0.1.7", None),
            ("10.0.1.7", Some(5)),
            (BUSY, None),
            (BUSY, Some(100_000)),
            ("/./", Some(100_000)),
            ("10.0.1.7 | count by user", None),
        ] {
            let within = async |max_scan_bytes| {
                let tuning = Tuning { hedging: false, ..Tuning::default() };
                rig.search(SearchRequest { max_scan_bytes, limit, tuning, ..request(query) }).await
            };
            let whole = within(None).await;
            let needed = whole.summary.stats.scanned_bytes;
            for most in [1, 1_000, needed / 2, needed - 1] {
                let cut = within(Some(most)).await;
                assert!(cut.summary.stats.scanned_bytes <= most, "{query} in {most}: {:?}", cut.summary);
                let is_stopped = cut.summary.uncovered.iter().any(|gap| gap.code == GapCode::ScanLimit);
                assert!(
                    is_stopped || cut.lines == whole.lines && cut.rows == whole.rows,
                    "{query} in {most}"
                );
            }
            let fitting = within(Some(needed)).await;
            assert!(fitting.lines == whole.lines && fitting.rows == whole.rows, "{query}");
            assert_eq!(fitting.summary.status, whole.summary.status, "{query}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_start_of_a_url_is_reported_only_if_further_lines_hold_it() {
    for (listed, logged, expected) in
        [("a,b", "a,b", (1, 0)), ("a,b", "a", (0, 1)), ("a*", "a_1", (1, 0)), ("a*", "a1", (0, 1))]
    {
        let mut rig = Rig::new(1).await;
        rig.publish(vec![vec![vec![crate::logs::Entry {
            user: format!("http://evil.com/{logged}"),
            ..file(0, 1, 0..1).remove(0)
        }]]])
        .await;
        let asked =
            SweepRequest { indicators: vec![format!("http://evil.com/{listed}")], ..Default::default() };
        let events = Answer::of(rig.nodes[0].searcher.sweep(asked).await.unwrap()).await.events;
        let hits = events.iter().filter(|it| matches!(it, Event::Indicator(report) if report.count > 0));
        let reported = events.iter().filter(|it| matches!(it, Event::Rejected(_)));
        assert_eq!((hits.count(), reported.count()), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn subsearches_announce_their_scans_and_share_their_querys_limit() {
    let rig = cluster(1, Config::default()).await;
    let inner = |other| format!("user in (search NOT user={other} | fields user)");
    let query = format!("10.0.1.7 {} {}", inner("a"), inner("b"));
    let explained = rig.nodes[0].searcher.explain(request(&query)).await.unwrap();
    let answer = rig.search(request(&query)).await;
    answer.assert_exact(&scan(&rig.entries, |it| it.address == "10.0.1.7"));
    let cost = |event: &Event| if let Event::Scan(cost) = event { Some(cost.log_bytes) } else { None };
    let [first, second] = Vec::from_iter(answer.events.iter().filter_map(cost))[..] else { panic!() };
    assert!(explained.must_scan && explained.cost.log_bytes == first + second);
    let limited = SearchRequest { max_scan_bytes: Some(first * 3 / 2), ..request(&query) };
    let Summary { uncovered, stats, .. } = rig.search(limited).await.summary;
    assert!(!uncovered.is_empty() && uncovered.iter().all(|gap| gap.code == GapCode::ScanLimit));
    assert!((first..=first * 3 / 2).contains(&stats.scanned_bytes), "{stats:?}");
}
