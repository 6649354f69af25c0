//! Aggregates with no filter, which read the segments' summaries in place of the logs.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use spoor_catalog::Command;
use spoor_search::*;
use spoor_store::testing::Faults;
use tokio::time::sleep;

use crate::logs::{SOURCES, at, file, in_time_order};
use crate::rig::{Rig, request};

/// Summaries know no files, so this reads every line.
fn as_scan(request: &SearchRequest) -> SearchRequest {
    SearchRequest { query: format!("@file=* {}", request.query.trim_start_matches("* ")), ..request.clone() }
}

const QUERIES: [&str; 10] = [
    "* | count",
    "* | count by user",
    "* | top 3 IP",
    "* | stats min(@time), max(@time) by user, @source",
    "* | stats count(user), distinct(user), values(user) by @source",
    "* | count by absent",
    r#"* | fieldsummary | where field != "time""#,
    "* | histogram 10m by user",
    "@source=web | count by ip | where count > 1",
    "@file=00003.log | count by user",
];

#[tokio::test(start_paused = true)]
async fn summaries_answer_as_a_scan_does_through_overwrites_merges_retention_and_rights() {
    let (mut unread, mut asked) = (0, 0);
    for seed in 0..4 {
        let (mut rig, mut random) = (Rig::with_own_reads(2).await, StdRng::seed_from_u64(seed));
        let file = |n: u64, lines| in_time_order(file(n, lines, n as i64 * 100..n as i64 * 100 + 150));
        let segments =
            rig.publish((0..8).map(|n| (3 * n..3 * n + 3).map(|n| file(n, 30)).collect()).collect()).await;
        for step in 0..4 {
            match step {
                1 => rig.merge(&segments[2..5]).await,
                2 => drop(rig.publish(vec![vec![file(random.random_range(0..24), 11)]]).await),
                3 => {
                    let (source, from) = (rig.source("web"), at(random.random_range(0..1200)));
                    rig.commit(Command::Retain { source, from }).await;
                }
                _ => {}
            }
            for query in QUERIES {
                let mut bound = |seconds| random.random_ratio(1, 3).then(|| at(random.random_range(seconds)));
                let (from, to) = (bound(0..1000), bound(1000..2500));
                let rights = [(*SOURCES.choose(&mut random).unwrap()).to_owned(), "web".into()];
                let default_sources = random.random_bool(0.3).then(|| rights.into());
                let request = SearchRequest { from, to, default_sources, ..request(query) };
                let scanned = rig.search(as_scan(&request)).await;
                let ours = rig.search(request.clone()).await;
                assert_eq!(ours.rows, scanned.rows, "{request:?}");
                assert_eq!(ours.summary.uncovered, scanned.summary.uncovered, "{request:?}");
                unread += u32::from(ours.summary.stats.blocks < scanned.summary.stats.blocks);
                asked += 1;
            }
        }
    }
    assert!(unread > asked / 3, "{unread} of {asked}");
}

#[tokio::test(start_paused = true)]
async fn the_scan_limit_counts_only_what_summaries_leave() {
    let mut rig = Rig::with(2, Config { scan_limit_bytes: 200_000, ..Config::default() }).await;
    let with_ids = |n: u64| {
        let mut entries = in_time_order(file(n, 1100, n as i64 * 100..n as i64 * 100 + 100));
        entries.iter_mut().for_each(|entry| entry.user = format!("id{n}x{}", entry.record));
        vec![entries]
    };
    rig.publish((0..6).map(with_ids).collect()).await;
    let whole = rig.search(request("* | top 1 ip")).await;
    assert_eq!(
        (&whole.rows[..], whole.summary.stats.raw_bytes),
        (&[json!({"ip": "10.0.0.1", "count": 3300})][..], 0)
    );
    let cut = rig.search(SearchRequest { from: Some(at(50)), ..request("* | top 1 ip") }).await.summary;
    assert!(cut.status == Status::Complete && (1..80_000).contains(&cut.stats.scanned_bytes), "{cut:?}");

    for query in ["* | top 1 user", "@file=* | top 1 ip"] {
        let refusal = rig.nodes[0].searcher.search(request(query)).await.err();
        assert!(matches!(refusal, Some(SearchError::OverLimit(_))), "{query}: {refusal:?}");
    }
    let rights = Some(SOURCES.map(String::from).into());
    let confined = rig.search(SearchRequest { default_sources: rights, ..request("* | top 1 user") }).await;
    assert!(confined.summary.uncovered.iter().any(|gap| gap.code == GapCode::ScanLimit), "{confined:?}");
}

/// Time is simulated, so this measures round trips and queueing alone.
#[tokio::test(start_paused = true)]
async fn a_years_segments_are_counted_in_a_few_round_trips() {
    let mut rig = Rig::with_own_reads(6).await;
    for first in (0..3800).step_by(200) {
        let segment = |n: u64| vec![file(n, 4, n as i64 * 100..n as i64 * 100 + 100)];
        rig.publish((first..first + 200).map(segment).collect()).await;
    }
    sleep(Duration::from_secs(5)).await;
    rig.faulty.set_faults(Faults { error_rate: 0.01, ..Faults::s3() });
    let answer = rig.search(request("* | count by user")).await;
    for row in &answer.rows {
        assert_eq!(row["count"], rig.entries.iter().filter(|entry| row["user"] == entry.user).count());
    }
    let Summary { status, stats, .. } = answer.summary;
    println!("{stats:?}");
    assert_eq!((status, answer.rows.len(), stats.blocks), (Status::Complete, 20, 0));
    assert!(stats.elapsed_seconds < 5.0 && stats.store_requests < 2 * 3800);
}
