//! How long commits stop when the leader fails, and what the election costs the store.

use std::time::Duration;

use anyhow::Result;
use spoor_simulation::{Link, Samples, Status};
use spoor_store::testing::Faults;
use tokio::time::{Instant, sleep};

use crate::rig::{Rig, keep_publishing, publish, scramble};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Dead,
    DeadWithAFifthOfTheNodes,
    Paused,
    CutOffFromPeers,
    CutOffFromStore,
    Leaves,
}

pub async fn run(size: usize, trials: u64) -> Result<()> {
    use Fault::*;
    for fault in [Dead, DeadWithAFifthOfTheNodes, Paused, CutOffFromPeers, CutOffFromStore, Leaves] {
        let (mut waits, mut gets, mut writers) = (Samples::default(), 0, 0);
        for seed in 0..trials {
            let rig = Rig::new(seed);
            let nodes = rig.start_all(size).await?;
            let (leader, client) = (&nodes[0], &nodes[size - 1]);
            // The old leader's own indexer keeps it writing for as long as it can.
            let load = keep_publishing(leader.catalog.clone(), 1_000, 23.0, 10);
            sleep(Duration::from_millis(1_000 + scramble(seed, 0) % 1_000)).await;
            nodes.iter().for_each(|node| _ = node.link.take_traffic());
            let started = Instant::now();
            match fault {
                Dead => rig.kill(leader),
                DeadWithAFifthOfTheNodes => nodes[..=size / 5].iter().for_each(|node| rig.kill(node)),
                Paused => leader.process.set(Status::Paused),
                CutOffFromPeers => rig.network.isolate(&leader.catalog.me().address),
                CutOffFromStore => leader.link.set_faults(Faults { cut_off: true, ..Link::usual_faults() }),
                Leaves => leader.catalog.leave().await,
            }
            client.catalog.commit(publish(0..10)).await?;
            waits.0.push(started.elapsed());
            for traffic in nodes[1..].iter().map(|node| node.link.take_traffic()) {
                gets += traffic.gets;
                writers += u64::from(traffic.puts > 0);
            }
            load.abort();
        }
        let writers = writers as f64 / trials as f64;
        println!("{fault:?}: {waits}; {} GETs; {writers:.1} candidates", gets / trials);
    }
    Ok(())
}
