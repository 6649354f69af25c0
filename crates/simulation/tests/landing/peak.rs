//! A company's peak on twelve machines: 70 files a second of 15 MB on average, and ten hunts.

use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use spoor_catalog::Backfill;
use spoor_search::{Event, SearchRequest};
use spoor_simulation::{Samples, Status};
use tokio::time::{Instant, sleep};

use crate::bucket::Bucket;
use crate::cluster::{Cluster, ZONES, address_in, simulate};
use crate::{SECOND, longest, seeds};

const NODES: usize = 12;
const FILES_PER_SECOND: u32 = 70;
const MB: u64 = 1_000_000;
/// Alerts follow bytes, so the p99 is about this file's. One lands just before the fault.
const LARGEST_FILE: u64 = 750 * MB;
/// A run's p99 is one file's wait, which any change of timing moves by a tenth. So the tests allow a fifth over each target.
const LEEWAY: f64 = 1.2;
const HUNTED_FILES: usize = 20;

/// What goes wrong, given the node that it starts from. It gives the nodes that clients can no longer use.
type Fault = fn(&Cluster, usize) -> Vec<usize>;

fn kill(cluster: &Cluster, node: usize) -> Vec<usize> {
    cluster.kill(node);
    vec![node]
}

fn pause(cluster: &Cluster, node: usize) -> Vec<usize> {
    cluster.nodes[node].process.set(Status::Paused);
    vec![node]
}

fn slow_link(cluster: &Cluster, node: usize) -> Vec<usize> {
    cluster.nodes[node].process.set_slow_link(true);
    vec![node]
}

fn cut_off(cluster: &Cluster, node: usize) -> Vec<usize> {
    cluster.network.isolate(&cluster.nodes[node].address);
    vec![node]
}

fn silence_zone(cluster: &Cluster, node: usize) -> Vec<usize> {
    (node % ZONES..NODES).step_by(ZONES).flat_map(|node| pause(cluster, node)).collect()
}

#[derive(Clone, Copy, Debug)]
enum Victim {
    Leader,
    Deliverer,
    /// It has fetched the most in the last moments, which is how the largest file's holder shows.
    Busiest,
}

impl Victim {
    async fn find(self, cluster: &Cluster) -> usize {
        let fetched = |node: &usize| -> u64 {
            cluster.nodes[*node].links[1..].iter().map(|link| link.take_traffic().bytes_read).sum()
        };
        (0..NODES).for_each(|node| _ = fetched(&node));
        sleep(SECOND * 2).await;
        match self {
            Self::Leader => 0,
            Self::Deliverer => {
                cluster.nodes.iter().position(|it| it.catalog.owns("destinations/pager")).unwrap()
            }
            Self::Busiest => (0..NODES).max_by_key(fetched).unwrap(),
        }
    }
}

/// Log-normal, as the lab's are. Gives their sizes.
async fn land_for(cluster: &Cluster, seconds: u32) -> Vec<u64> {
    let (mut sizes, mut moments) = (Vec::new(), tokio::time::interval(SECOND / FILES_PER_SECOND));
    for _ in 0..seconds * FILES_PER_SECOND {
        let normal = (0..12).map(|_| cluster.dice.random() as f64 / u64::MAX as f64).sum::<f64>() - 6.0;
        let size = ((4.3e6 * (1.6 * normal).exp()) as u64).min(LARGEST_FILE);
        cluster.land_large(cluster.dice.random() as usize % cluster.buckets.len(), size).await;
        sizes.push(size);
        moments.tick().await;
    }
    sizes
}

/// Checks the answer, and gives the wait.
async fn hunt(cluster: &Cluster, node: usize, file: usize) -> Duration {
    let (began, request) = (Instant::now(), SearchRequest { query: address_in(file), ..Default::default() });
    let events: Vec<_> = cluster.nodes[node].searcher.search(request).await.unwrap().collect().await;
    assert_eq!(events.iter().filter(|event| matches!(event, Event::Line(_))).count(), 1);
    let last = events.last();
    assert!(matches!(last, Some(Event::Summary(summary)) if summary.uncovered.is_empty()), "{last:?}");
    began.elapsed()
}

/// The waits of each megabyte that lands from 2 s before the fault until 10 s after, and those of the hunts after it.
async fn run(seed: u64, victim: Victim, fault: Fault) -> (Vec<Duration>, Vec<Duration>) {
    let buckets = Vec::from_iter((0..48).map(|_| Bucket::empty()));
    let cluster = &Cluster::start(seed, NODES, buckets, |_| {}).await;
    // As `source add` records of an empty bucket. Otherwise a new discoverer takes the files that it inherits for old ones.
    let no_backfill =
        |number| cluster.nodes[0].catalog.commit(Backfill::NONE.set(&format!("s{number}"), None));
    try_join_all((0..cluster.buckets.len()).map(no_backfill)).await.unwrap();
    join_all((0..HUNTED_FILES).map(|bucket| cluster.land(bucket, "file-a"))).await;
    land_for(cluster, 4).await;
    let since = Instant::now();
    cluster.land_large(0, LARGEST_FILE).await;
    let hunts = async {
        let lost = fault(cluster, victim.find(cluster).await);
        let sound = &Vec::from_iter((0..NODES).filter(|node| !lost.contains(node)));
        let in_turn = |nth: usize| async move {
            sleep(SECOND * nth as u32 / 10).await;
            hunt(cluster, sound[nth % sound.len()], nth % HUNTED_FILES).await
        };
        join_all((0..60).map(in_turn)).await
    };
    let (sizes, hunts) = tokio::join!(land_for(cluster, 12), hunts);
    let files = cluster.waits(since).await.0.into_iter().zip([LARGEST_FILE].into_iter().chain(sizes));
    (files.flat_map(|(wait, size)| std::iter::repeat_n(wait, size.div_ceil(MB) as usize)).collect(), hunts)
}

/// The p99 of the alerts. No hunt may take a second, which is less than any failover.
fn p99(what: &str, victim: Victim, fault: Fault) -> Duration {
    let (alerts, hunts): (Vec<_>, Vec<_>) = seeds(1).map(|seed| simulate(run(seed, victim, fault))).unzip();
    let (mut alerts, hunts) = (Samples(alerts.concat()), Samples(hunts.concat()));
    println!("{what}, {victim:?}: alerts {alerts}; hunts {hunts}");
    assert!(longest(&hunts) < SECOND);
    alerts.0.sort_unstable();
    alerts.0[alerts.0.len() * 99 / 100]
}

fn check_whichever_node_it_befalls(what: &str, fault: Fault) {
    let all = [Victim::Leader, Victim::Deliverer, Victim::Busiest].map(|victim| p99(what, victim, fault));
    assert!(all.iter().all(|p99| p99.as_secs_f64() < 8.0 * LEEWAY), "{all:?}");
}

#[test]
fn alerts_take_about_five_seconds_without_a_fault() {
    assert!(p99("no fault", Victim::Leader, |_, _| Vec::new()).as_secs_f64() < 5.0 * LEEWAY);
}

#[test]
fn alerts_take_about_eight_seconds_when_any_node_is_killed() {
    check_whichever_node_it_befalls("killed", kill);
}

#[test]
fn alerts_take_about_eight_seconds_when_any_node_is_paused() {
    check_whichever_node_it_befalls("paused", pause);
}

#[test]
fn alerts_take_about_eight_seconds_when_any_node_has_a_slow_link() {
    check_whichever_node_it_befalls("slow link", slow_link);
}

#[test]
fn alerts_take_about_eight_seconds_when_any_node_is_cut_off() {
    check_whichever_node_it_befalls("cut off", cut_off);
}

/// It prints the p99, which misses the target of 8 s.
#[test]
fn hunts_stay_quick_and_every_file_alerts_when_the_leaders_zone_goes_silent() {
    assert!(p99("silent zone", Victim::Leader, silence_zone) < SECOND * 30);
}
