//! A table keeps the files that it has rewritten, and their rows are shown once however they are found.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use spoor_loggen::{Pages, write_parquet};
use spoor_model::Timestamp;
use spoor_store::testing::{Broken, Faults, FaultyStore, Verb};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::{Cluster, eventually};
use crate::streams::Site;

/// Its folder, its files in the order of writing with the numbers of their rows, and how many rows it shows.
type Table = (&'static str, Vec<(&'static str, Vec<i64>)>, u64);

fn tables() -> Vec<Table> {
    let (up, down) = (|it: Range<i64>| Vec::from_iter(it), |to| Vec::from_iter((0..to).rev()));
    let half = |from| Vec::from_iter((from..20).step_by(2));
    vec![
        ("joined", vec![("a", up(0..5)), ("b", up(5..15)), ("whole", up(0..15))], 15),
        ("sorted", vec![("y", up(0..5)), ("z", up(5..15)), ("a", down(15)), ("m", up(15..20))], 20),
        ("numbered", vec![("part-1", up(0..5)), ("part-2", up(5..15)), ("part-3", down(15))], 15),
        (
            "twice",
            vec![("e", up(0..5)), ("d", up(5..9)), ("c", up(0..9)), ("b", up(9..15)), ("a", down(15))],
            15,
        ),
        ("spread", vec![("y", up(0..10)), ("z", up(10..20)), ("even", half(0)), ("odd", half(1))], 20),
        ("split", vec![("whole", up(0..15)), ("a", up(0..8)), ("b", up(8..15))], 15),
        ("copied", vec![("a", up(0..5)), ("b", up(0..15)), ("c", up(5..9)), ("d", up(9..15))], 15),
        ("two-writers", vec![("web1", up(0..5)), ("web2", up(0..30))], 35),
    ]
}

fn parquet(table: &str, numbers: &[i64]) -> Vec<u8> {
    let row = |n: &i64| {
        let time = Timestamp::from_seconds(1_772_359_200 + n);
        format!("{{\"time\":\"{time}\",\"id\":\"{table}{n}\",\"by\":\"evil\"}}\n")
    };
    let mut file = Vec::new();
    write_parquet(String::from_iter(numbers.iter().map(row)).as_bytes(), Pages::Snappy, &mut file).unwrap();
    file
}

/// Each table's first files, then their second ones, and so on.
fn rounds() -> impl Iterator<Item = Vec<(String, Vec<u8>)>> {
    let file = |(table, files, _): Table, round: usize| {
        files.get(round).map(|(name, rows)| (format!("{table}/{name}.parquet"), parquet(table, rows)))
    };
    (0..5).map(move |round| tables().into_iter().filter_map(|table| file(table, round)).collect())
}

async fn upload(cluster: &Cluster) {
    for round in rounds() {
        // The bucket dates them by the real clock.
        tokio::time::sleep(Duration::from_secs(1)).await;
        for (key, bytes) in round {
            cluster.put(&key, bytes).await;
        }
    }
}

async fn assert_once(cluster: &Cluster) {
    cluster.settle().await;
    let (mut shown, ledger) =
        (BTreeMap::<String, u64>::new(), cluster.node().catalog.confirmed_ledger().await.unwrap());
    let source = ledger.snapshot().source_named("logs").unwrap().source.id;
    let entries = ledger.entries(source, (std::ops::Bound::Unbounded, std::ops::Bound::Unbounded));
    for entry in futures::TryStreamExt::try_collect::<Vec<_>>(entries).await.unwrap() {
        *shown.entry(entry.name().split('/').next().unwrap().into()).or_default() += entry.records();
    }
    assert_eq!(shown, tables().into_iter().map(|(table, _, rows)| (table.into(), rows)).collect());
    assert_eq!(cluster.alerts().await.len() as u64, shown.values().sum::<u64>());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_was_compacted_before_its_source_was_added_shows_each_row_once() {
    // Small pages part a folder's files, and each has nodes to spare.
    for page_files in [1_000, 2] {
        let mut cluster = Cluster::of(0).await;
        for _ in 0..3 {
            cluster.add_node(|config| config.bucket_page_files = page_files).await;
        }
        cluster.add_rule("evil").await;
        upload(&cluster).await;
        cluster.add_source().await;
        assert_once(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_a_compaction_that_starts_with_a_part_which_is_dated_after_it() {
    let cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    for (name, rows) in [("a", 5..15), ("b", 0..15), ("c", 0..5)] {
        cluster.put(&format!("table/{name}.parquet"), parquet("table", &Vec::from_iter(rows))).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    cluster.add_source().await;
    cluster.settle().await;
    assert_eq!((crate::streams::totals(&cluster).await.records, cluster.alerts().await.len()), (15, 15));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: the README describes it"]
async fn known_issue_so_does_such_a_compaction_in_a_directory() {
    let (site, began) = (Site::without_source(|_| {}).await, SystemTime::now() - Duration::from_secs(9));
    for (second, rows) in (0..).zip([12..24, 0..24, 0..12]) {
        let path = site.path(&format!("part-{second}.parquet"));
        fs::write(&path, parquet("table", &Vec::from_iter(rows))).unwrap();
        File::open(path).unwrap().set_modified(began + Duration::from_secs(second)).unwrap();
    }
    site.add_source(Default::default()).await;
    site.cluster.settle().await;
    assert_eq!(crate::streams::totals(&site.cluster).await.records, 24);
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_in_a_directory() {
    let (site, began) = (Site::without_source(|_| {}).await, SystemTime::now() - Duration::from_hours(48));
    for (round, second) in rounds().zip(0..) {
        for (key, bytes) in round {
            fs::write(site.path(&key), bytes).unwrap();
            File::open(site.path(&key)).unwrap().set_modified(began + Duration::from_secs(second)).unwrap();
        }
    }
    site.add_source(Default::default()).await;
    assert_once(&site.cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_one_that_was_compacted_while_it_could_not_be_listed() {
    let cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    cluster.add_source().await;
    cluster.node().logs.set_faults(Faults { cut_off: true, ..Faults::default() });
    upload(&cluster).await;
    cluster.node().logs.set_faults(Faults::default());
    assert_once(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compacted_file_waits_for_a_part_that_cannot_be_fetched_yet() {
    let cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    upload(&cluster).await;
    let broken = Some(Broken { verb: Verb::Get, keys: "/z.parquet", after: Duration::ZERO });
    cluster.node().logs.set_faults(Faults { broken, ..Faults::default() });
    cluster.add_source().await;
    let indexer = &cluster.node().indexer;
    eventually(async || indexer.status().await.sources[0].indexing_error.is_some()).await;
    cluster.node().logs.set_faults(Faults::default());
    assert_once(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_part_is_not_read_again_for_each_later_one_that_has_its_times_and_words() {
    const FILES: i64 = 60;
    let mut cluster = Cluster::of(0).await;
    let index = FaultyStore::new(cluster.index.clone(), 0, Faults::default());
    cluster.index = Arc::new(index.clone());
    cluster.add_node(|_| {}).await;
    for part in 0..FILES {
        // The same six rare words in every row, and times that span all the others' first rows.
        let row = |second: i64| {
            let time = Timestamp::from_seconds(1_772_359_200 + second);
            format!("{{\"time\":\"{time}\",\"by\":\"host01 host02 host03 host04 host05 host06\"}}\n")
        };
        // A small copy would come with its row of the index, and cost no request.
        let noise = String::from_iter((0..1_000u64).map(|it| format!("{:x} ", xxh3_64(&it.to_le_bytes()))));
        let last = row(200 + part).replace("host06", &noise);
        let (rows, mut file) = ([row(100 + part), row(part), last].concat(), Vec::new());
        write_parquet(rows.as_bytes(), Pages::Snappy, &mut file).unwrap();
        cluster.put(&format!("table/{part:02}.parquet"), file).await;
    }
    cluster.add_source().await;
    cluster.settle().await;
    assert_eq!(crate::streams::totals(&cluster).await.records, 3 * FILES as u64);
    assert!(index.reads() < 8 * FILES as u64, "{}", index.reads());
}
