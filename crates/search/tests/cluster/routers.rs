//! Routers save requests and change no answer.

use std::time::Duration;

use object_store::ObjectStoreExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use spoor_catalog::{Command, RegisterUpdate};
use spoor_model::{ObjectKind, SegmentMeta};
use spoor_search::*;
use spoor_segment::Router;
use spoor_store::object_path;
use spoor_store::testing::Faults;
use tokio::time::sleep;

use crate::logs::{BUSY, Entry, at, file, scan};
use crate::rig::{Answer, Rig, request};

pub const UNROUTED: Tuning = Tuning { workers: None, hedging: true, routing: false };

pub async fn publish(rig: &mut Rig, numbers: std::ops::Range<u64>) -> Vec<SegmentMeta> {
    rig.publish(numbers.map(|n| vec![file(n, 6, n as i64 * 10..n as i64 * 10 + 30)]).collect()).await
}

fn path_of(router: &Router) -> spoor_store::Path {
    object_path(&format!("index/{}", router.id().key(ObjectKind::Blob)))
}

pub async fn sweep(rig: &Rig, indicators: Vec<String>, tuning: Tuning) -> Answer {
    let asked = SweepRequest { indicators, tuning, ..Default::default() };
    let mut answer = Answer::of(rig.nodes[0].searcher.sweep(asked).await.unwrap()).await;
    answer.events.retain(|event| !matches!(event, Event::Progress(_)));
    answer
}

#[tokio::test(start_paused = true)]
async fn a_hunt_asks_each_router_and_then_only_the_segments_named() {
    let mut rig = Rig::new(2).await;
    let metas = publish(&mut rig, 0..200).await;
    for (group, is_wide) in metas[..192].chunks(64).zip([false, true, true]) {
        rig.route_as(is_wide, group).await;
    }
    sleep(Duration::from_secs(1)).await;
    rig.faulty.set_faults(Faults::default());
    let requests = async |asked: SearchRequest| {
        let stats = rig.search(asked).await.summary.stats;
        (stats.segments, stats.store_requests)
    };
    assert_eq!(requests(SearchRequest { tuning: UNROUTED, ..request("10.0.1.200") }).await.0, 200);
    for absent in
        ["10.0.1.200", "nobody7x", "domain(evil.example)", "10.0.1.200 | count", "user1x 10.0.1.200"]
    {
        let (segments, made) = requests(request(absent)).await;
        assert!(segments == 200 && made <= 3 + 8 + 2, "{absent}: {made}");
    }
    let early = SearchRequest { to: Some(at(600)), ..request("10.0.1.200") };
    assert_eq!(requests(early).await, (60, 1));
}

#[tokio::test(start_paused = true)]
async fn a_network_or_a_short_number_is_routed_and_a_draft_is_passed_over() {
    let mut rig = Rig::new(2).await;
    let metas = publish(&mut rig, 0..100).await;
    rig.route(&metas).await;
    let registers = vec![RegisterUpdate::set("router/draft", None, vec![0, 1, 2])];
    rig.commit(Command::Transact { registers, alerts: Vec::new() }).await;
    sleep(Duration::from_secs(1)).await;
    rig.faulty.set_faults(Faults::default());
    for absent in ["10.0.2.0/24", "2001:db8::/64", "71830011"] {
        let stats = rig.search(request(absent)).await.summary.stats;
        assert!(stats.segments == 100 && stats.store_requests <= 3, "{absent}: {stats:?}");
    }
    let expected = scan(&rig.entries, |entry| entry.address.starts_with("10.0.1."));
    rig.search(request("10.0.1.0/24")).await.assert_exact(&expected);
}

#[tokio::test(start_paused = true)]
async fn a_sweep_probes_a_segment_only_for_the_indicators_that_it_may_hold() {
    let mut rig = Rig::new(2).await;
    let metas = publish(&mut rig, 0..100).await;
    rig.route(&metas).await;
    let absent = (0..300).map(|n| format!("192.0.{}.{}", n / 100, n % 100));
    let indicators: Vec<_> = absent.chain(["10.0.1.7".into()]).collect();
    let (routed, unrouted) =
        (sweep(&rig, indicators.clone(), Tuning::default()).await, sweep(&rig, indicators, UNROUTED).await);
    assert_eq!(routed.events, unrouted.events);
    assert!(routed.summary.stats.store_requests * 2 < unrouted.summary.stats.store_requests);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_missing_router_is_no_gap_and_is_dropped() {
    for (is_missing, is_wide) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = Rig::new(1).await;
        let metas = publish(&mut rig, 0..20).await;
        let path = path_of(&rig.route_as(is_wide, &metas).await);
        match is_missing {
            true => rig.bucket.delete(&path).await.unwrap(),
            false => drop(rig.bucket.put(&path, vec![0; 4096].into()).await.unwrap()),
        }
        rig.search(request(BUSY)).await.assert_exact(&scan(&rig.entries, |entry| entry.address == BUSY));
        sleep(Duration::from_secs(2)).await;
        let snapshot = rig.nodes[0].catalog.latest();
        assert_eq!(snapshot.registers(Router::REGISTERS).count(), 0);
        assert!(snapshot.segments().all(|segment| segment.damaged.is_none()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_router_with_one_damaged_object_goes_on_serving_the_keys_of_the_others() {
    let mut rig = Rig::new(2).await;
    let metas = publish(&mut rig, 0..60).await;
    let router = rig.route_in_parts(Some(2000), &metas).await;
    rig.bucket.put(&path_of(&router), vec![0; 4096].into()).await.unwrap();
    let absent = (0..200).map(|n| format!("nobody{n}x"));
    let indicators = Vec::from_iter(absent.clone().chain((0..20).map(|n| format!("user{n}x"))));
    let swept = sweep(&rig, indicators.clone(), Tuning::default()).await;
    assert_eq!(swept.events, sweep(&rig, indicators, UNROUTED).await.events);
    let snapshot = rig.nodes[0].catalog.latest();
    let register = snapshot.register(&Router::register_name(router.id())).unwrap();
    assert_eq!(Router::decode(&register.value, &register.blobs).unwrap().damaged_part(), Some(0));
    let mut unrouted = 0;
    for word in absent.take(60) {
        let requests = rig.search(request(&word)).await.summary.stats.requests;
        // None reads the damaged object again.
        assert!(requests.false_probes < 10 || requests.routers == 0, "{requests:?}");
        unrouted += usize::from(requests.routers == 0);
    }
    assert!((1..30).contains(&unrouted), "{unrouted} with {} objects", router.objects().len());
}

/// The addresses of the damaged object stand for every member, and lie among those that the router still names.
#[tokio::test(start_paused = true)]
async fn a_sweep_past_a_damaged_object_counts_the_blocks_that_its_bound_cuts() {
    let mut rig = Rig::new(2).await;
    let address = |n: u64| match n % 2 {
        0 => format!("{}.{}.0.1", 1 + n * 83 % 200, n % 7),
        _ => format!("2001:db8:{n:x}::1"),
    };
    // With several lines in a segment, the index cannot tell how many are after the bound.
    let spread = |entry: Entry| Entry { address: address(entry.record % 50), ..entry };
    let files = (0..20).map(|n| vec![file(n, 200, 0..100).into_iter().map(spread).collect()]);
    let metas = rig.publish(files.collect()).await;
    let router = rig.route_in_parts(Some(1000), &metas).await;
    let indicators = Vec::from_iter((0..50).map(address));
    let lines_of = |it: &String| scan(&rig.entries, |entry| entry.address == *it && entry.second >= 50).len();
    let expected = Vec::from_iter(indicators.iter().map(|it| lines_of(it) as u64));
    assert!(router.objects().len() > 16);
    // Past 16 of them the router is dropped.
    for object in router.objects() {
        let path = object_path(&format!("index/{}", object.key(ObjectKind::Blob)));
        rig.bucket.put(&path, vec![0; 4096].into()).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let asked = SweepRequest { indicators: indicators.clone(), from: Some(at(50)), ..Default::default() };
        let answer = Answer::of(rig.nodes[0].searcher.sweep(asked).await.unwrap()).await;
        let count = |event: &Event| if let Event::Indicator(it) = event { Some(it.count) } else { None };
        assert_eq!(Vec::from_iter(answer.events.iter().filter_map(count)), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn when_the_store_is_down_the_members_of_a_router_are_a_gap() {
    let mut rig = Rig::new(1).await;
    let metas = publish(&mut rig, 0..20).await;
    rig.route(&metas).await;
    rig.faulty.set_faults(Faults { cut_off: true, ..Faults::s3() });
    rig.search(request(BUSY))
        .await
        .assert_honestly_partial(&scan(&rig.entries, |entry| entry.address == BUSY));
}

/// The asking node is cut off from the leader, so it starts every search on a snapshot that is out of date.
#[tokio::test(start_paused = true)]
async fn answers_are_the_same_through_merges_replacements_retention_and_damage() {
    for seed in 0..6 {
        let (mut rig, mut random) = (Rig::new(2).await, StdRng::seed_from_u64(seed));
        let (mut routers, mut files, mut retained) = (Vec::<Router>::new(), 30, 0);
        publish(&mut rig, 0..files).await;
        for _ in 0..25 {
            let mut live: Vec<_> =
                rig.nodes[0].catalog.latest().segments().map(|it| (*it.meta).clone()).collect();
            live.shuffle(&mut random);
            if random.random() {
                sleep(Duration::from_secs(1)).await;
            }
            rig.network.isolate(&rig.nodes[1].address);
            match random.random_range(0..8) {
                kind @ 0..3 => {
                    let part_bytes = [None, Some(u64::MAX), Some(2000)][kind as usize];
                    routers.push(
                        rig.route_in_parts(part_bytes, &live[..random.random_range(2..live.len())]).await,
                    )
                }
                3 if live.len() > 10
                    && rig.nodes[0].catalog.latest().segments().all(|it| it.hidden.is_empty()) =>
                {
                    rig.merge(&live[..3]).await
                }
                4 => {
                    let again = random.random_range(0..files);
                    let other = |entry| Entry { address: "10.0.1.7".into(), ..entry };
                    rig.publish(vec![vec![file(again, 3, 0..300).into_iter().map(other).collect()]]).await;
                }
                5 => {
                    retained += 5;
                    rig.commit(Command::Retain { source: rig.source("web"), from: at(retained) }).await;
                }
                6 if let Some(router) = routers.choose(&mut random) => {
                    drop(rig.bucket.put(&path_of(router), vec![1; 100].into()).await.unwrap())
                }
                _ => {
                    publish(&mut rig, files..files + 4).await;
                    files += 4;
                }
            }
            let address = format!("10.0.1.{}", [7, random.random_range(0..100)].choose(&mut random).unwrap());
            let (user, is_kept) = (format!("user{}x", random.random_range(0..20)), |entry: &Entry| {
                entry.source != "web" || retained == 0 || entry.second >= retained
            });
            let expected = scan(&rig.entries, |it| is_kept(it) && (it.address == address || it.user == user));
            rig.search(request(&format!("{address} OR {user}"))).await.assert_exact(&expected);
            rig.network.heal();
            let indicators = vec![address, user, "10.0.1.0/28".into(), "10.0.0.0/16".into()];
            let routed = sweep(&rig, indicators.clone(), Tuning::default()).await;
            assert_eq!(routed.events, sweep(&rig, indicators, UNROUTED).await.events);
        }
    }
}
