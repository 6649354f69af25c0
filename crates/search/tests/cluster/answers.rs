//! A healthy cluster's answers equal a plain scan, and cost what they should.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use spoor_catalog::Command;
use spoor_search::*;
use tokio::time::sleep;

use crate::logs::{BUSY, Entry, SOURCES, at, file, in_time_order, scan};
use crate::rig::{Answer, Rig, request};

/// Segments that overlap in time, one of them with more blocks than a probe lists.
pub async fn mixed(config: Config) -> Rig {
    let mut rig = Rig::with(3, config).await;
    let small = (0..6).map(|n| vec![file(2 * n, 90, 0..1000), in_time_order(file(2 * n + 1, 90, 500..1500))]);
    rig.publish(small.chain([vec![in_time_order(file(20, 4000, 0..2000))]]).collect()).await;
    rig
}

type Case = (&'static str, fn(&Entry) -> bool);
const CASES: [Case; 6] = [
    (BUSY, |entry| entry.address == BUSY),
    ("10.0.1.7", |entry| entry.address == "10.0.1.7"),
    ("user=user3x AND NOT 10.0.0.0/24", |entry| entry.user == "user3x" && entry.address != BUSY),
    ("NOT user3x", |entry| entry.user != "user3x"),
    ("*", |_| true),
    ("10.9.9.9", |_| false),
];

#[tokio::test(start_paused = true)]
async fn lines_and_counts_equal_a_scan_for_any_range_sources_limit_and_width() {
    let rig = mixed(Config::default()).await;
    let mut random = StdRng::seed_from_u64(7);
    for (query, matches) in CASES.into_iter().cycle().take(60) {
        let from = random.random_range(-500..1500);
        let seconds = from..from + random.random_range(0..2500);
        let source = random.random_bool(0.3).then_some("auth");
        let asked = SearchRequest {
            from: Some(at(seconds.start)),
            to: Some(at(seconds.end)),
            sources: source.map(|name| vec![name.into()]),
            tuning: Tuning {
                workers: random.random_bool(0.3).then(|| random.random_range(1..200)),
                hedging: true,
                ..Tuning::default()
            },
            ..request(query)
        };
        let in_scope =
            |entry: &Entry| seconds.contains(&entry.second) && source.is_none_or(|name| name == entry.source);
        let expected = scan(&rig.entries, |entry| matches(entry) && in_scope(entry));
        rig.search(asked.clone()).await.assert_exact(&expected);

        let counted = rig.search(SearchRequest { query: format!("{query} | count"), ..asked.clone() }).await;
        assert_eq!(counted.rows, [json!({"count": expected.len()})], "{query}");

        let stats = format!("{query} | stats count as n, min(@time) as first, max(@time) as last");
        let (first, last) = (expected.last().map(|line| line.0), expected.first().map(|line| line.0));
        let seen = rig.search(SearchRequest { query: stats, ..asked.clone() }).await;
        assert_eq!(seen.rows, [json!({"n": expected.len(), "first": first, "last": last})], "{query}");

        let limit = [1, expected.len().max(1), random.random_range(1..300)][random.random_range(0..3)];
        let limited = rig.search(SearchRequest { limit: Some(limit as u64), ..asked }).await;
        if limit >= expected.len() {
            limited.assert_exact(&expected);
        } else {
            assert_eq!(limited.lines, expected[..limit]);
            limited.assert_honestly_partial(&expected);
            assert!(limited.summary.uncovered.iter().all(|gap| gap.code == GapCode::Limit));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn overlapping_blocks_are_sorted_through_files_when_memory_is_short() {
    let mut rig = Rig::with(1, Config { merge_memory_bytes: 20_000, ..Config::default() }).await;
    rig.publish(vec![vec![file(1, 6000, 0..100)]]).await;
    let all = scan(&rig.entries, |_| true);
    rig.search(request("*")).await.assert_exact(&all);
    assert_eq!(rig.search(request("* | limit 2500")).await.lines, all[..2500]);
}

#[tokio::test(start_paused = true)]
async fn pages_of_one_give_every_equal_line_of_the_first_snapshot() {
    let mut rig = Rig::new(2).await;
    let equal = |seed, lines| {
        file(seed, lines, 5..6).into_iter().map(|entry| Entry {
            address: BUSY.into(),
            user: "a".into(),
            ..entry
        })
    };
    rig.publish(vec![vec![equal(0, 13).collect()], vec![equal(2, 1).collect()]]).await;
    let (expected, mut lines, mut cursor) = (scan(&rig.entries, |_| true), Vec::new(), None);
    for page in 0..14 {
        let asked = SearchRequest { limit: Some(1), cursor, ..request(BUSY) };
        let answer = Answer::of(rig.nodes[page % 2].searcher.search(asked).await.unwrap()).await;
        lines.extend(answer.lines);
        assert_eq!(answer.summary.status == Status::Complete, page == 13);
        cursor = answer.summary.cursor;
        rig.publish(vec![vec![file(100 + page as u64, 4, 0..5)]]).await;
        if page == 0 {
            let other_query = SearchRequest { cursor: cursor.clone(), ..request("other") };
            assert!(matches!(rig.nodes[0].searcher.search(other_query).await, Err(SearchError::Invalid(_))));
        }
    }
    assert_eq!((lines, cursor), (expected, None));
}

#[tokio::test(start_paused = true)]
async fn a_limit_and_an_address_count_read_little_of_many_segments() {
    let mut rig = Rig::new(4).await;
    let hour = |n: u64| vec![in_time_order(file(n, 60, n as i64 * 3600..(n as i64 + 1) * 3600))];
    rig.publish((0..1000).map(hour).collect()).await;
    let expected = scan(&rig.entries, |entry| entry.address == BUSY);

    let newest = rig.search(SearchRequest { limit: Some(100), ..request(BUSY) }).await;
    assert_eq!(newest.lines, expected[..100]);
    let stats = newest.summary.stats;
    assert!(stats.segments <= 130 && stats.blocks <= 400, "{stats:?}");

    let counted = rig.search(request(&format!("{BUSY} | count"))).await;
    assert_eq!((counted.rows, counted.summary.stats.blocks), (vec![json!({"count": expected.len()})], 0));

    let seen = rig.search(request(&format!("{BUSY} | stats min(@time) as first, max(@time) as last"))).await;
    let times = json!({"first": expected.last().unwrap().0, "last": expected[0].0});
    assert_eq!((seen.rows, seen.summary.stats.blocks), (vec![times], 0));

    let absent = rig.search(request("10.9.9.9")).await.summary.stats;
    assert!(absent.segments == 1000 && absent.store_requests <= 1200, "{absent:?}");
}

#[tokio::test(start_paused = true)]
async fn an_address_is_counted_by_time_and_source_from_the_index() {
    let mut rig = mixed(Config::default()).await;
    let inputs = rig.publish((30..34).map(|n| vec![in_time_order(file(n, 2000, 0..2000))]).collect()).await;
    rig.merge(&inputs).await;
    rig.publish(vec![vec![file(31, 10, 0..2000)]]).await;
    let mut random = StdRng::seed_from_u64(11);
    let stages = ["count by @source", "histogram 1d", "histogram 10m", "histogram 1m", "histogram 1s"];
    for round in 0..60 {
        if round == 40 {
            rig.commit(Command::Retain { source: rig.source("auth"), from: at(800) }).await;
        }
        let (stage, address) = (stages[round % 5], [BUSY, "10.0.1.7"][round % 2]);
        let mut bound = |within| (round >= 10).then(|| at(random.random_range(within)));
        let (from, to) = (bound(-200..1000), bound(1000..2200));
        let ask = |filter| rig.search(SearchRequest { from, to, ..request(&format!("{filter} | {stage}")) });
        // The index cannot count an address in one field.
        let (counted, read) = (ask(address.into()).await, ask(format!("ip={address}")).await);
        assert!(!read.rows.is_empty() && counted.rows == read.rows, "round {round}");
        assert_eq!(counted.summary.status, Status::Complete);
        let (counted, read) = (counted.summary.stats.blocks, read.summary.stats.blocks);
        match round {
            0 | 1 | 5 | 6 => assert_eq!(counted, 0),
            2 => assert!(counted < read / 5, "{counted} of {read} blocks"),
            _ => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn blocks_counted_by_the_index_are_not_read_too_when_very_many_are_left() {
    let mut rig = Rig::new(1).await;
    rig.publish(vec![vec![in_time_order(file(0, 200_000, 0..28_000))]]).await;
    let answer = rig.search(request(&format!("{BUSY} | histogram 1s"))).await;
    let total: u64 = answer.rows.iter().map(|row| row["count"].as_u64().unwrap()).sum();
    assert_eq!(total, 100_000);
    assert!(answer.summary.stats.blocks > 17_000, "too few to be put off: {:?}", answer.summary.stats);
}

#[tokio::test(start_paused = true)]
async fn the_estimate_of_a_scan_follows_its_sources() {
    let rig = mixed(Config::default()).await;
    let estimate = async |sources: &[&str]| {
        let sources = Some(sources.iter().map(|name| name.to_string()).collect());
        let explained = rig.nodes[0].searcher.explain(SearchRequest { sources, ..request("*") }).await;
        explained.unwrap().cost.log_bytes as f64
    };
    for source in SOURCES {
        let of_source = rig.entries.iter().filter(|entry| entry.source == source);
        let bytes: usize = of_source.map(|entry| entry.text().len() + 1).sum();
        let ratio = estimate(&[source]).await / bytes as f64;
        assert!((0.8..1.25).contains(&ratio), "{source}: {ratio}");
    }
}

#[tokio::test(start_paused = true)]
async fn aggregates_merge_through_relays() {
    let rig = mixed(Config::default()).await;
    let mut expected = BTreeMap::<_, u64>::new();
    rig.entries.iter().for_each(|entry| *expected.entry(entry.user.clone()).or_default() += 1);
    let tuning = Tuning { workers: Some(150), hedging: true, ..Tuning::default() };
    let answer = rig.search(SearchRequest { tuning, ..request("@file=* | count by user") }).await;
    let count =
        |row: &serde_json::Value| (row["user"].as_str().unwrap().to_owned(), row["count"].as_u64().unwrap());
    assert_eq!(answer.rows.iter().map(count).collect::<BTreeMap<_, _>>(), expected);
    assert!(matches!(answer.events[0], Event::Scan(Cost { segments: 7, .. })));
    // Only a relay sends slices from a node that was not asked, and it answers for all of them at once.
    let calls = rig.nodes[..2].iter().flat_map(|node| node.calls.lock().clone());
    let relayed = calls.filter(|(service, _)| service.starts_with("search.slice")).count();
    assert!(
        relayed >= 20 && answer.summary.stats.slices > 150,
        "{relayed} relayed: {:?}",
        answer.summary.stats
    );
}

#[tokio::test(start_paused = true)]
async fn a_sweep_gives_what_a_hunt_for_each_indicator_would() {
    let rig = mixed(Config::default()).await;
    let cases: [Case; 5] = [
        ("10[.]0[.]0[.]1", CASES[0].1),
        CASES[1],
        CASES[5],
        ("user3x", |entry| entry.user == "user3x"),
        ("10.0.1.4/31", |entry| ["10.0.1.4", "10.0.1.5"].contains(&&*entry.address)),
    ];
    for seconds in [-10..3000, 700..900] {
        let indicators = cases.iter().map(|case| case.0.to_owned()).chain(["---".into()]).collect();
        let asked = SweepRequest {
            indicators,
            from: Some(at(seconds.start)),
            to: Some(at(seconds.end)),
            ..Default::default()
        };
        let mut events = Answer::of(rig.nodes[1].searcher.sweep(asked).await.unwrap()).await.events;
        events.retain(|event| !matches!(event, Event::Progress(_)));
        assert!(matches!(events.remove(0), Event::Rejected(rejected) if rejected.line == 6));
        let report = |(indicator, matches): &Case| {
            let lines = scan(&rig.entries, |entry| matches(entry) && seconds.contains(&entry.second));
            Event::Indicator(IndicatorReport {
                indicator: indicator.to_string(),
                query: spoor_query::Indicator::parse(indicator).unwrap().to_expr().to_string(),
                count: lines.len() as u64,
                first_seen: lines.last().map(|line| line.0),
                last_seen: lines.first().map(|line| line.0),
                sources: Vec::from_iter(
                    lines.iter().map(|line| line.1.clone()).collect::<std::collections::BTreeSet<_>>(),
                ),
            })
        };
        assert_eq!(events, cases.iter().map(report).collect::<Vec<_>>());
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_list_of_indicators_does_not_travel_with_every_slice() {
    let rig = mixed(Config::default()).await;
    for (workers, hit, fewest_slices) in
        [(20, BUSY, 17), (30, "10.0.1.9", 20), (150, "10.0.1.7", 20), (150, "10.0.1.8", 20)]
    {
        rig.nodes.iter().for_each(|node| node.calls.lock().clear());
        let absent = (0..5000).map(|n| format!("10.9.{}.{}", n / 250, n % 250));
        let asked = SweepRequest {
            indicators: absent.chain([hit.into(), "user3x".into()]).collect(),
            tuning: Tuning { workers: Some(workers), hedging: true, ..Tuning::default() },
            ..Default::default()
        };
        let answer = Answer::of(rig.nodes[1].searcher.sweep(asked).await.unwrap()).await;
        let count = |event: &Event| match event {
            Event::Indicator(report) if report.count > 0 => Some(report.count as usize),
            _ => None,
        };
        let expected = [scan(&rig.entries, |e| e.address == hit), scan(&rig.entries, |e| e.user == "user3x")];
        assert!(answer.events.iter().filter_map(count).eq(expected.iter().map(Vec::len)));
        assert_eq!(answer.summary.status, Status::Complete);
        let sent: Vec<_> = rig.nodes.iter().flat_map(|node| node.calls.lock().clone()).collect();
        let fetches = sent.iter().filter(|(service, _)| *service == "search.job").count();
        let slices = sent.iter().filter(|(service, _)| service.starts_with("search.slice")).count();
        assert!((1..=2).contains(&fetches) && slices >= fewest_slices, "{fetches} for {slices}");
        assert!(sent.iter().all(|(_, bytes)| *bytes < 64 << 10));
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_list_of_sources_reaches_each_node_once_whatever_the_hunts_and_their_ranges() {
    for mut rig in [Rig::new(3).await, Rig::with_own_reads(3).await] {
        futures::future::join_all((0..100).map(async |n| rig.add_source(&format!("{n:040}")).await)).await;
        rig.commit(Command::Retain { source: rig.source("web"), from: at(300) }).await;
        for round in 0..6 {
            // Files that land leave the list as it is.
            crate::routers::publish(&mut rig, 400 * round..400 * (round + 1)).await;
            let (from, user) = (100 * round as i64, format!("user{round}x"));
            let is_kept = |it: &Entry| it.second >= if it.source == "web" { from.max(300) } else { from };
            let answer = rig.search(SearchRequest { from: Some(at(from)), ..request(&user) }).await;
            answer.assert_exact(&scan(&rig.entries, |it| it.user == user && is_kept(it)));
        }
        let sent: Vec<_> = rig.nodes.iter().flat_map(|node| node.calls.lock().clone()).collect();
        let count = |name| sent.iter().filter(|(service, _)| service.starts_with(name)).count();
        assert!((1..=2).contains(&count("search.job")) && count("search.slice") > 6);
    }
}

#[tokio::test(start_paused = true)]
async fn context_gives_a_files_neighbouring_lines_whatever_their_times() {
    let mut rig = Rig::new(1).await;
    rig.publish(vec![vec![file(0, 200, 0..100_000), file(2, 200, 0..100_000)]]).await;
    let around = |record: u64| {
        let time = rig.entries.get(record as usize - 1).map(Entry::time);
        let asked = json!({"source": "auth", "file": "00000.log", "record": record, "time": time});
        rig.nodes[0].searcher.context(serde_json::from_value(asked).unwrap())
    };
    for (record, expected) in [(3, 1..=13), (100, 90..=110), (200, 190..=200)] {
        let lines = Answer::of(around(record).await.unwrap()).await.lines;
        assert!(lines.iter().map(|line| (&*line.2, line.3)).eq(expected.map(|record| ("00000.log", record))));
    }
    assert!(matches!(around(201).await, Err(SearchError::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn retention_removal_and_backtest_filters_apply_per_source() {
    let rig = mixed(Config::default()).await;
    let filter = |text| spoor_query::parse(text).unwrap().filter;
    let filters = [(rig.source("auth"), filter("user3x")), (rig.source("web"), filter("user4x"))];
    let backtest = rig.search(SearchRequest { filters: Some(filters.into()), ..request("") }).await;
    backtest.assert_exact(&scan(&rig.entries, |entry| {
        [("auth", "user3x"), ("web", "user4x")].contains(&(entry.source, &entry.user))
    }));

    rig.commit(Command::Retain { source: rig.source("auth"), from: at(800) }).await;
    for web_is_kept in [true, false] {
        let kept = |entry: &Entry| if entry.source == "auth" { entry.second >= 800 } else { web_is_kept };
        let expected = scan(&rig.entries, |entry| entry.address == BUSY && kept(entry));
        rig.search(request(BUSY)).await.assert_exact(&expected);
        assert_eq!(
            rig.search(request(&format!("{BUSY} | count"))).await.rows,
            [json!({"count": expected.len()})]
        );
        if web_is_kept {
            rig.commit(Command::RemoveSource { id: rig.source("web") }).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lines_carry_their_fields_on_request() {
    let mut rig = Rig::new(1).await;
    rig.publish(vec![vec![file(0, 2, 0..1)]]).await;
    let answer = rig.search(SearchRequest { fields: true, ..request(BUSY) }).await;
    let line = answer.events.iter().find(|event| matches!(event, Event::Line(_)));
    let entry = &rig.entries[1];
    let expected = json!({"type": "line", "source": "auth", "file": "00000.log", "record": 2, "time": entry.time(),
        "raw": entry.text(), "fields": {"time": entry.time(), "ip": BUSY, "user": entry.user}});
    assert_eq!(json!(line), expected);
    assert_eq!(
        rig.search(request(&format!("{BUSY} | fields user"))).await.rows,
        [json!({"user": entry.user})]
    );
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_holds_the_query_back_and_is_not_cut() {
    let mut rig = Rig::new(2).await;
    rig.publish(
        (0..40).map(|n| vec![in_time_order(file(n, 1500, n as i64 * 100..n as i64 * 100 + 100))]).collect(),
    )
    .await;
    let searcher = &rig.nodes[1].searcher;
    let events = searcher.search(request("*")).await.unwrap();
    sleep(Duration::from_secs(600)).await;
    assert_eq!((searcher.metrics().queries_running, searcher.metrics().workers_busy), (1, 0));
    Answer::of(events).await.assert_exact(&scan(&rig.entries, |_| true));

    let mut events = searcher.search(request("*")).await.unwrap();
    while !matches!(events.next().await, Some(Event::Line(_))) {}
    drop(events);
    sleep(Duration::from_millis(10)).await;
    assert!(rig.nodes.iter().all(|node| node.searcher.metrics().workers_busy == 0));
    sleep(Config::default().worker_idle_for + Duration::from_secs(5)).await;
    let Metrics { queries, queries_running, workers_idle, .. } = searcher.metrics();
    assert_eq!((queries.complete, queries.cancelled, queries_running, workers_idle), (1, 1, 0, 0));
}

#[tokio::test(start_paused = true)]
async fn overload_refuses_the_principal_that_causes_it() {
    let rig = mixed(Config { hunts_per_core: 2, waiting_per_principal: 2, ..Config::default() }).await;
    let ask = |principal: &str| {
        let asked = SearchRequest { principal: principal.into(), ..request("10.0.1.7") };
        rig.nodes[0]
            .searcher
            .search(asked)
            .then(async |events| Ok::<_, SearchError>(Answer::of(events?).await))
    };
    let answers = futures::future::join_all(["greedy"; 7].into_iter().chain(["modest"]).map(ask)).await;
    let refused: Vec<_> =
        answers.iter().map(|answer| matches!(answer, Err(SearchError::Overloaded))).collect();
    assert_eq!(refused, [false, false, false, false, false, true, true, false]);
}

#[tokio::test(start_paused = true)]
async fn blocks_that_a_probe_puts_off_are_read_once() {
    let mut rig = Rig::with(2, Config::default()).await;
    // Over 20,000 blocks, in zones that overlap and often end at the same second.
    let files = (0..30).map(|n| in_time_order(file(n, 5700, n as i64 / 3 * 4..n as i64 / 3 * 4 + 9)));
    assert!(rig.publish(vec![files.collect()]).await[0].blocks > 20_000);
    let expected = scan(&rig.entries, |entry| entry.address == BUSY);
    rig.search(request(BUSY)).await.assert_exact(&expected);
    let limited = rig.search(SearchRequest { limit: Some(60_000), ..request(BUSY) }).await;
    assert!(limited.lines == expected[..60_000]);
    let counted = rig.search(request(&format!("ip={BUSY} | count"))).await;
    assert_eq!(counted.rows, [json!({"count": expected.len()})]);
}

#[tokio::test(start_paused = true)]
async fn no_line_is_given_twice_while_an_old_pair_of_sources_is_divided() {
    let mut rig = Rig::new(1).await;
    let outer = Vec::from_iter(file(0, 20, 0..100).into_iter().map(|it| Entry { source: SOURCES[0], ..it }));
    let inner = Vec::from_iter(outer.iter().map(|it| Entry { source: SOURCES[1], ..it.clone() }));
    rig.publish(vec![vec![outer], vec![inner]]).await;
    let [outer, inner] = [0, 1].map(|at| rig.source(SOURCES[at]));
    let mut settings = rig.nodes[0].catalog.latest().source(outer).unwrap().source.settings.clone();
    rig.commit(Command::MoveSource { id: inner, url: SOURCES[0].into(), settings: settings.clone() }).await;
    assert_eq!(rig.search(request("*")).await.lines.len(), 20);

    let replaces = settings.clone().into();
    settings.exclude.push("*".into());
    rig.commit(Command::UpdateSource { id: outer, replaces, settings }).await;
    assert_eq!(rig.search(request("*")).await.lines.len(), 20);
    assert_eq!(rig.search(request("* | count")).await.rows, [json!({"count": 20})]);
}

#[tokio::test(start_paused = true)]
async fn an_address_that_stands_for_many_cited_urls_is_counted_once() {
    let mut rig = Rig::new(1).await;
    rig.publish(vec![vec![file(0, 400, 0..1000)]]).await;
    let cited = String::from_iter((0..100_500).map(|n| format!("# see http://{BUSY}/report/{n}x\n")));
    let asked = SweepRequest { list: Some(format!("user1x\n{cited}")), ..Default::default() };
    let answer = Answer::of(rig.nodes[0].searcher.sweep(asked).await.unwrap()).await;
    assert!(format!("{answer:?}").contains("200 lines hold it"), "{answer:?}");
}
