//! How long commits and confirmations take.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use spoor_catalog::{Catalog, Command};
use spoor_simulation::{Link, Samples, Status};
use spoor_store::testing::Faults;

use crate::rig::{Rig, keep_publishing, publish};

const FILES_PER_COMMIT: u64 = 10;

fn with_stalls() -> Faults {
    Faults { stall_rate: 0.005, stall: Duration::from_secs(5), ..Link::usual_faults() }
}

pub async fn timed_commits(
    catalog: &Catalog,
    first: u64,
    per_second: f64,
    files: u64,
    span: Duration,
) -> Samples {
    Samples::open_loop(per_second, span, |number| {
        let (catalog, start) = (catalog.clone(), first + number * files);
        async move { _ = catalog.commit(publish(start..start + files)).await.expect("the files are new") }
    })
    .await
}

pub async fn commits(seconds: u64) -> Result<()> {
    let usual = Link::usual_faults();
    let cases = [(2.0, usual), (23.0, usual), (250.0, usual), (23.0, with_stalls())];
    let measure = async |(rate, faults): (f64, Faults)| {
        let rig = Rig::new(rate as u64);
        let node = rig.start_all(1).await?.remove(0);
        node.link.set_faults(faults);
        node.link.take_traffic();
        let waits =
            timed_commits(&node.catalog, 0, rate, FILES_PER_COMMIT, Duration::from_secs(seconds)).await;
        let puts = node.link.take_traffic().puts as f64 / seconds as f64;
        let head = rig.bucket.head(&"catalog/head".into()).await?.size;
        let stalls = faults.stall_rate * 100.0;
        anyhow::Ok(format!("{rate}/s, {stalls}% stalls: {waits}; {puts:.1} PUT/s; head {head} bytes"))
    };
    try_join_all(cases.map(measure)).await?.iter().for_each(|line| println!("{line}"));
    Ok(())
}

/// An empty transaction is the cheapest way through the leader: it shares a write if there is one, and
/// otherwise costs the leader one read of the head.
async fn confirm(catalog: Catalog, through_leader: bool) {
    if through_leader {
        let nothing = Command::Transact { registers: Vec::new(), alerts: Vec::new() };
        catalog.commit(nothing).await.expect("a leader answers in time");
    } else {
        catalog.confirmed().await.expect("the store answers in time");
    }
}

pub async fn confirmations() -> Result<()> {
    for (commits, through_leader) in
        [0.01, 23.0, 250.0].into_iter().flat_map(|rate| [(rate, false), (rate, true)])
    {
        let nodes = Rig::new(1).start_all(3).await?;
        let load = keep_publishing(nodes[1].catalog.clone(), 0, commits, FILES_PER_COMMIT);
        nodes[2].link.take_traffic();
        let ask = |_| confirm(nodes[2].catalog.clone(), through_leader);
        let waits = Samples::open_loop(10.0, Duration::from_secs(200), ask).await;
        let (traffic, count) = (nodes[2].link.take_traffic(), waits.0.len() as f64);
        let (gets, bytes) = (traffic.gets as f64 / count, traffic.bytes_read as f64 / count);
        println!(
            "{}, {commits} commits/s: {waits}; {gets:.2} GETs and {bytes:.0} bytes each",
            way(through_leader)
        );
        load.abort();
    }
    for through_leader in [false, true] {
        let mut waits = Samples::default();
        for seed in 0..50 {
            let nodes = Rig::new(seed).start_all(3).await?;
            let load = keep_publishing(nodes[1].catalog.clone(), 0, 23.0, FILES_PER_COMMIT);
            nodes[0].process.set(Status::Paused);
            let ask = |_| confirm(nodes[2].catalog.clone(), through_leader);
            waits.0.extend(Samples::open_loop(10.0, Duration::from_secs(5), ask).await.0);
            load.abort();
        }
        println!("{}, in the 5 s after the leader is paused: {waits}", way(through_leader));
    }
    Ok(())
}

fn way(through_leader: bool) -> &'static str {
    if through_leader { "through the leader" } else { "against the bucket" }
}
