//! What one line or one query can make a node hold.

use spoor_search::*;

use crate::logs::{BUSY, Entry, file};
use crate::rig::{Answer, Rig, request};

#[tokio::test(start_paused = true)]
async fn the_fields_of_a_line_are_bounded_by_its_size() {
    let (mut rig, mut entries) = (Rig::new(1).await, file(0, 2, 0..1));
    let members = Vec::from_iter((0..2000).map(|n| format!(r#""{n}":0"#))).join(",");
    entries[0].user = format!(r#"ada","{}":{{{members}}},"last":"x"#, "k".repeat(10_000));
    rig.publish(vec![vec![entries]]).await;
    let answer = rig.search(SearchRequest { fields: true, ..request("*") }).await;
    assert_eq!(answer.lines.len(), 2);
    for event in &answer.events {
        let Event::Line(line) = event else { continue };
        let sent = serde_json::to_value(line).unwrap();
        assert!(sent["fields"].to_string().len() < 12 * line.raw.len() && sent["fields"]["ip"].is_string());
        assert_eq!(sent["fields_cut"] == true, line.record == 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_query_of_thousands_of_lookups_is_left_to_worker_processes() {
    let mut rig = Rig::with_own_reads(1).await;
    rig.publish((0..4).map(|n| vec![file(n, 10, 0..10)]).collect()).await;
    for (networks, needs_workers) in [(10, false), (4000, true)] {
        let listed = Vec::from_iter((0..networks).map(|n| format!("10.{}.{}.0/25", n / 256, n % 256)));
        let answer = rig.search(request(&format!("ip in ({})", listed.join(",")))).await;
        assert_eq!((answer.lines.len(), answer.summary.status), (40, Status::Complete));
        assert_eq!(rig.nodes[0].searcher.metrics().workers_started > 0, needs_workers);
    }
}

#[test]
fn regular_expressions_are_not_compiled_on_the_thread_that_serves() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().start_paused(true).max_blocking_threads(1).build().unwrap().block_on(async {
        let rig = Rig::new(1).await;
        let (release, released) = std::sync::mpsc::channel::<()>();
        let _other_thread_is_busy = tokio::task::spawn_blocking(move || released.recv());
        // A mistake ends the request before it would wait for anything else.
        let mut asked = Box::pin(rig.nodes[0].searcher.search(request(r"/\w{20}/ (")));
        assert!(futures::poll!(&mut asked).is_pending());
        drop(release);
        assert!(matches!(asked.await, Err(SearchError::Parse(_))));
    });
}

/// Each line falls in 10,000 groups of `count by user, a, b`, which take over a megabyte.
fn many_groups(seed: u64, lines: u64) -> Vec<Entry> {
    let hundred = serde_json::to_string(&Vec::from_iter(0..100)).unwrap();
    let widen = |entry: Entry| Entry {
        user: format!(r#"{seed}-{}","a":{hundred},"b":{hundred},"c":"x"#, entry.record),
        ..entry
    };
    file(seed, lines, 0..10).into_iter().map(widen).collect()
}

#[tokio::test(start_paused = true)]
async fn a_slice_sends_its_table_before_it_grows_large() {
    let mut rig = Rig::with_own_reads(1).await;
    rig.publish(vec![vec![many_groups(0, 16)]]).await;
    let small = rig.search(request(&format!("{BUSY} | count by user | count"))).await;
    let large = rig.search(request(&format!("{BUSY} | count by user, a, b | count"))).await;
    assert_eq!((&small.rows[0]["count"], &large.rows[0]["count"]), (&8.into(), &80_000.into()));
    assert!(large.summary.stats.slices > small.summary.stats.slices);
}

#[tokio::test(start_paused = true)]
async fn a_block_that_makes_a_huge_table_is_left_to_a_process_that_then_ends() {
    let (mut rig, mut entries) = (Rig::with_own_reads(1).await, many_groups(0, 2));
    entries[1].user.insert_str(0, &"u".repeat(8000));
    rig.publish(vec![vec![entries]]).await;
    let answer = rig.search(request(&format!("{BUSY} | count by user, a, b | limit 1"))).await;
    let metrics = rig.nodes[0].searcher.metrics();
    assert_eq!((answer.rows.len(), answer.summary.status), (1, Status::Complete));
    assert!(metrics.workers_started > 0 && metrics.workers_idle == 0);
}

/// The most workers that were alive at once during the work.
async fn most_workers(rig: &Rig, work: impl Future<Output = ()>) -> usize {
    let mut most = 0;
    let count = async {
        loop {
            most = most.max(rig.mishaps.lock().started.iter().filter(|it| !it.is_finished()).count());
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    };
    tokio::select! { () = work => most, () = count => unreachable!() }
}

#[tokio::test(start_paused = true)]
async fn giant_records_are_read_only_as_many_at_once_as_the_budget_allows() {
    let mut rig = Rig::with(1, Config { memory_bytes: 64 << 20, ..Config::default() }).await;
    let giant = |seed| vec![Entry { user: "u ".repeat(2_200_000), ..file(seed, 1, 0..1).remove(0) }];
    rig.publish(vec![(0..4).map(giant).collect()]).await;
    let tuning = Tuning { workers: Some(4), ..Tuning::default() };
    let count = async {
        let answer =
            rig.search(SearchRequest { tuning, ..request("@file=* | stats count(ip) as count") }).await;
        assert_eq!((&answer.rows[0]["count"], answer.summary.stats.blocks), (&4.into(), 4));
    };
    // One is left over from looking the blocks up.
    assert!(most_workers(&rig, count).await <= 2);
}

#[tokio::test(start_paused = true)]
async fn a_sweep_of_long_urls_is_held_by_only_as_many_workers_as_the_budget_allows() {
    let mut rig = Rig::with(1, Config { memory_bytes: 24 << 20, ..Config::default() }).await;
    rig.publish((0..8).map(|n| vec![file(n, 2, 0..1)]).collect()).await;
    let indicators = (0..4000).map(|n| format!("http://host{n}.example/{}", "folder/".repeat(25))).collect();
    let sweep = async {
        let events = rig.nodes[0].searcher.sweep(SweepRequest { indicators, ..Default::default() }).await;
        assert_eq!(Answer::of(events.unwrap()).await.summary.status, Status::Complete);
    };
    assert_eq!(most_workers(&rig, sweep).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_source_with_an_underscore_is_searched_only_by_name_whatever_the_caller_may_see() {
    let mut rig = Rig::new(1).await;
    rig.add_source("_audit").await;
    let audited = file(2, 2, 0..1).into_iter().map(|entry| Entry { source: "_audit", ..entry });
    rig.publish(vec![vec![file(1, 4, 0..1), audited.collect()]]).await;
    let asked =
        SearchRequest { default_sources: Some(["web".into(), "_audit".into()].into()), ..request("*") };
    assert_eq!(rig.search(asked.clone()).await.lines.len(), 4);
    assert_eq!(
        rig.search(SearchRequest { sources: Some(vec!["_audit".into()]), ..asked }).await.lines.len(),
        2
    );
}

#[tokio::test(start_paused = true)]
async fn a_sweep_holds_as_much_of_the_budget_as_its_urls_take() {
    let mut rig = Rig::new(1).await;
    rig.publish(vec![vec![file(0, 2, 0..1)]]).await;
    let indicators =
        Vec::from_iter((0..4000).map(|n| format!("http://host{n}.example/{}", "folder/".repeat(100))));
    let listed: usize = indicators.iter().map(String::len).sum();
    let searcher = &rig.nodes[0].searcher;
    let _unread = searcher.sweep(SweepRequest { indicators, ..Default::default() }).await.unwrap();
    // Each has its text and its path, in the question and again in the job.
    assert!(searcher.metrics().memory_held_bytes > 4 * listed);
}
