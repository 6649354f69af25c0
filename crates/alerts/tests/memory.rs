//! Counting and delivery hold what they need, and little else. The allocator keeps what they needed at once.

#[expect(dead_code, reason = "the other test program uses the rest")]
#[path = "alerts/fixture.rs"]
mod fixture;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use fixture::{Cluster, seconds};
use futures::TryStreamExt;
use futures::future::join_all;
use spoor_alerts::DestinationKind::{Slack, Webhook};
use spoor_alerts::Outcome;
use spoor_catalog::Command;
use spoor_model::{AlertBatchMeta, ObjectId};

thread_local! {
    static ALLOCATED_HERE: Cell<usize> = const { Cell::new(0) };
}

struct Peak {
    now: AtomicUsize,
    most: AtomicUsize,
}

// SAFETY: every call is passed to the system allocator unchanged.
unsafe impl GlobalAlloc for Peak {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_HERE.set(ALLOCATED_HERE.get() + layout.size());
        self.most.fetch_max(self.now.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller's promises are those that `System` needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        self.now.fetch_sub(layout.size(), Relaxed);
        // SAFETY: `alloc` got the pointer from `System`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static PEAK: Peak = Peak { now: AtomicUsize::new(0), most: AtomicUsize::new(0) };

#[tokio::test(start_paused = true)]
async fn ten_shards_count_bursts_side_by_side_in_little_memory() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    let rule = |at| format!("id: r{at}\nwindow: 1h\nquery: 'act=deny | count by ip | where count >= 5'\n");
    node.add_rules((0..10).map(rule)).await;
    let burst = |ip| format!("{{\"ts\":1780000000,\"act\":\"deny\",\"ip\":\"{ip}\"}}\n").repeat(1_000);
    node.land("first.json", &String::from_iter((0..20).map(burst))).await;
    seconds(120.0).await;
    assert_eq!(node.catalog.latest().registers("counting/").count(), 10);

    let before = PEAK.now.load(Relaxed);
    PEAK.most.store(before, Relaxed);
    let mut most_reads_at_once = 0;
    let watch = async {
        for _ in 0..10_000 {
            let reads = node.store.reads();
            seconds(0.001).await;
            most_reads_at_once = most_reads_at_once.max(node.store.reads() - reads);
        }
    };
    let second = String::from_iter((20..84).map(burst));
    tokio::join!(node.land("second.json", &second), watch);
    seconds(120.0).await;
    let grown = PEAK.most.load(Relaxed) - before;
    assert_eq!(node.all_ids().await.len(), 840);
    // The 640,000 matches take 88 bytes each until they are judged, and their vectors up to a quarter more.
    assert!(grown < 80 << 20 && most_reads_at_once < 12, "{} MiB, {most_reads_at_once} reads", grown >> 20);
}

#[tokio::test(start_paused = true)]
async fn thirty_shards_take_turns_to_count_a_crowd() {
    let mut cluster = Cluster::new(1);
    (cluster.config.counting_bytes, cluster.config.counting_busy_matches) = (8 << 20, 1);
    let node = cluster.start("a").await;
    let reader = |at| {
        format!(
            "id: r{at}\ncorrelation: {{type: event_count, rules: [b], group-by: [ip], timespan: 1h, \
             condition: {{gte: 2}}}}"
        )
    };
    node.add_rules((0..30).map(reader).chain(["id: b\nquery: act=deny".to_owned()])).await;
    let line = |ip| format!("{{\"ts\":1780000000,\"act\":\"deny\",\"ip\":\"{ip}\"}}\n");
    node.land("first.json", &line(0)).await;
    seconds(120.0).await;

    let before = PEAK.now.load(Relaxed);
    PEAK.most.store(before, Relaxed);
    node.land("second.json", &String::from_iter((0..30_000).map(line))).await;
    seconds(300.0).await;
    let grown = PEAK.most.load(Relaxed) - before;
    assert_eq!(node.all_ids().await.len(), 30);
    // The groups of one rule take 15 MiB.
    assert!(grown < 250 << 20, "{} MiB", grown >> 20);
}

#[tokio::test(start_paused = true)]
async fn a_storm_of_long_lines_reaches_many_destinations_in_little_memory() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    node.add_rules((0..4).map(|at| format!("id: r{at}\nquery: evil\ndedup: {{by: [n], for: 1h}}\n"))).await;
    let line = |n| format!("{{\"act\":\"evil\",\"n\":{n},\"script\":\"{}\"}}\n", "a b ".repeat(5_000));
    node.land("storm.json", &String::from_iter((0..1_000).map(line))).await;

    let before = PEAK.now.load(Relaxed);
    PEAK.most.store(before, Relaxed);
    let names = Vec::from_iter((0..12).map(|at| format!("d{at}")));
    for (name, kind) in names.iter().zip([Webhook, Webhook, Slack].into_iter().cycle()) {
        node.add_destination(name, kind).await;
    }
    for replayed in join_all(names.iter().map(|name| node.alerts.replay(name, None))).await {
        assert_eq!(replayed, Ok(4_000));
    }
    for name in &names {
        assert_eq!(node.drained(name).await.delivered, 4_000);
    }
    let grown = PEAK.most.load(Relaxed) - before;
    assert_eq!(BTreeSet::from_iter(cluster.receiver.ids("d0")), node.all_ids().await);
    // The lines of one rule take 20 MB, and 36 turns may be under way.
    assert!(grown < 100 << 20, "{} MiB", grown >> 20);
}

#[tokio::test(start_paused = true)]
async fn lookups_and_listings_unpack_off_the_serving_thread_and_a_few_at_a_time() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    node.add_rules([fixture::word_rule("evil")]).await;
    let line = |n| format!("evil {n} {}\n", "a b ".repeat(5_000));
    node.land("storm.log", &String::from_iter((0..400).map(line))).await;
    seconds(30.0).await;

    let (before, here) = (PEAK.now.load(Relaxed), ALLOCATED_HERE.get());
    PEAK.most.store(before, Relaxed);
    let ids = node.all_ids().await;
    let listed_here = ALLOCATED_HERE.get() - here;
    let find = async |id: &String| {
        assert_eq!(node.alerts.find(id, Default::default()).await.unwrap().unwrap().id, *id);
    };
    join_all(ids.iter().take(50).map(find)).await;
    let (grown, here) = (PEAK.most.load(Relaxed) - before, ALLOCATED_HERE.get() - here);
    // The section takes 8 MB.
    assert!(listed_here < 8 << 20 && here < 50 << 20 && grown < 120 << 20, "{listed_here} {here} {grown}");
}

#[tokio::test(start_paused = true)]
async fn rules_that_have_waited_through_many_batches_do_not_each_go_through_them_all() {
    let cluster = Cluster::new(1);
    let node = cluster.start("a").await;
    let words = Vec::from_iter((0..100).map(|at| format!("sign{at}")));
    node.add_rules(words.iter().map(|it| &**it).chain(["old"]).map(fixture::word_rule)).await;
    node.add_destination("hook", Webhook).await;
    cluster
        .receiver
        .answer(|_| Outcome::Failed { reason: "429".into(), retry_after: Some(Duration::from_secs(600)) });
    node.land_in("logs", "old.log", "old\n", true).await;
    node.land("first.log", &words.join(" ")).await;
    let old = node.catalog.ledger().alert_batches(0).try_next().await.unwrap().unwrap().meta;
    for _ in 0..16 {
        let copy = |_| AlertBatchMeta {
            object: ObjectId::new(&node.environment, node.catalog.latest().seq()),
            ..old.clone()
        };
        node.catalog
            .commit(Command::Transact { registers: Vec::new(), alerts: (0..512).map(copy).collect() })
            .await
            .unwrap();
    }
    node.land("last.log", &words.join(" ")).await;
    cluster.receiver.fail_if(|_| false);
    seconds(580.0).await;

    let before = ALLOCATED_HERE.get();
    assert_eq!(node.drained("hook").await.delivered, 200);
    let allocated = ALLOCATED_HERE.get() - before;
    assert!(allocated < 150 << 20, "{} MiB", allocated >> 20);
}
