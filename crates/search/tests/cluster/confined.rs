//! What a caller is told is the same whatever the sources hold that it may not see.

use std::time::Duration;

use futures::StreamExt;
use object_store::ObjectStoreExt;
use serde_json::{Value, json};
use spoor_search::*;
use spoor_store::testing::Faults;
use tokio::time::Instant;

use crate::logs::{BUSY, Entry, at, file};
use crate::rig::{Rig, index_path, request};

/// Everything but what only depends on how long the answer took.
async fn told(events: Events) -> Value {
    let plain = |event| match event {
        Event::Progress(progress) => {
            assert_eq!(Progress { lines: 0, elapsed_seconds: 0.0, ..progress }, Progress::default());
            None
        }
        Event::Summary(mut summary) => {
            summary.stats.elapsed_seconds = 0.0;
            summary.cursor.iter_mut().for_each(|cursor| *cursor = cursor.len().to_string());
            Some(json!(summary))
        }
        other => Some(json!(other)),
    };
    events.collect::<Vec<_>>().await.into_iter().filter_map(plain).collect()
}

async fn all_that_auth_is_told(others: Vec<Vec<Entry>>) -> Vec<Value> {
    let mut rig = Rig::with_own_reads(1).await;
    let segments = others.into_iter().map(|other| vec![other]).collect::<Vec<_>>();
    let shared = vec![file(0, 300, 500..600), segments[0][0].clone()];
    let metas = rig.publish([&[shared], &segments[1..]].concat()).await;
    let (searcher, mut all) = (&rig.nodes[0].searcher, Vec::new());
    let default_sources = Some(["auth".to_owned()].into());
    for damaged in [false, true] {
        for (query, limit) in [
            ("secret", None),
            (BUSY, Some(5)),
            ("/x/", None),
            ("* | count by user", Some(1)),
            ("user in (search secret | fields user)", None),
        ] {
            let asked = SearchRequest { limit, default_sources: default_sources.clone(), ..request(query) };
            all.push(json!(
                searcher.explain(SearchRequest { to: Some(at(50)), ..asked.clone() }).await.unwrap()
            ));
            let fresh = SearchRequest {
                tuning: Tuning { workers: damaged.then_some(2), hedging: true, ..Tuning::default() },
                ..asked
            };
            all.push(told(searcher.search(fresh).await.unwrap()).await);
        }
        for object in &metas[0].objects {
            rig.bucket.delete(&index_path(*object)).await.unwrap();
        }
    }
    all
}

#[tokio::test(start_paused = true)]
async fn answers_do_not_depend_on_other_sources() {
    let secrets = file(1, 900, 0..2000).into_iter().map(|entry| Entry { user: "secret".into(), ..entry });
    let busy = all_that_auth_is_told(vec![secrets.collect(), file(3, 50, 0..10)]).await;
    let quiet = all_that_auth_is_told(vec![file(1, 2, 550..551)]).await;
    busy.iter().zip(&quiet).for_each(|(busy, quiet)| assert_eq!(busy, quiet));
}

/// `auth` shares its segments with `web`, in which `rarename` is in one line and `commonname` in `common_lines` of
/// each file. Nothing is kept from one search to the next.
async fn beside_a_hidden_source(segments: u64, common_lines: u64, is_routed: bool) -> Rig {
    let mut rig = Rig::new(1).await;
    let hidden = |n: u64| {
        let named = |entry: Entry| match entry.record {
            1 if n == 3 => Entry { user: "rarename".into(), ..entry },
            1 => entry,
            _ => Entry { user: "commonname".into(), ..entry },
        };
        file(2 * n + 1, common_lines + 1, 0..2000).into_iter().map(named).collect()
    };
    let own = |n: u64| {
        let mut own = file(2 * n, 400, 0..2000);
        own[0].user = format!("own{n}name");
        own
    };
    let metas = rig.publish((0..segments).map(|n| vec![own(n), hidden(n)]).collect()).await;
    if is_routed {
        rig.route(&metas).await;
    }
    rig
}

/// When each event came, and the time that the summary states. Each read takes 100 ms.
async fn times_of(rig: &Rig, query: &str, limit: Option<u64>) -> Vec<u128> {
    let steady = Faults { stall_rate: 1.0, stall: Duration::from_millis(100), ..Faults::default() };
    rig.faulty.set_faults(steady);
    rig.nodes[0].catalog_store.set_faults(steady);
    let asked = SearchRequest { limit, default_sources: Some(["auth".to_owned()].into()), ..request(query) };
    let began = Instant::now();
    let events = rig.nodes[0].searcher.search(asked).await.unwrap();
    let times = events.flat_map(|event| {
        let stated = match event {
            Event::Summary(summary) => Some(Duration::from_secs_f64(summary.stats.elapsed_seconds)),
            _ => None,
        };
        futures::stream::iter(stated.into_iter().chain([began.elapsed()]))
    });
    // Timers round to milliseconds.
    times.map(|time| time.as_millis() / 50).collect().await
}

async fn assert_times_hide(rig: &Rig, name: &str) {
    for (query, limit) in [("{}", None), ("{}", Some(10)), ("{} | count", None), ("{} OR own2name", None)] {
        let held = times_of(rig, &query.replace("{}", name), limit).await;
        assert_eq!(held, times_of(rig, &query.replace("{}", "absentname"), limit).await, "{name} in {query}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_time_of_an_answer_does_not_tell_what_other_sources_hold() {
    for is_routed in [false, true] {
        let rig = beside_a_hidden_source(8, 400, is_routed).await;
        assert_times_hide(&rig, "rarename").await;
        assert_times_hide(&rig, "commonname").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_in_thousands_of_hidden_blocks_takes_no_longer() {
    for is_routed in [false, true] {
        assert_times_hide(&beside_a_hidden_source(100, 200, is_routed).await, "commonname").await;
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "known issue: a hidden name in more segments than are probed at once outlasts the reads that cover a search"]
async fn known_issue_common_name_outlasts_its_cover() {
    assert_times_hide(&beside_a_hidden_source(2500, 40, false).await, "commonname").await;
}

#[tokio::test(start_paused = true)]
async fn a_confined_search_cannot_name_another_source() {
    let rig = beside_a_hidden_source(1, 10, false).await;
    let (sources, default_sources) = (Some(vec!["web".to_owned()]), Some(["auth".to_owned()].into()));
    let asked = SearchRequest { sources, default_sources, ..request("commonname") };
    assert!(matches!(rig.nodes[0].searcher.search(asked).await, Err(spoor_search::SearchError::NotFound(_))));
}
