//! One leader on a thread of its own, and many followers that share the others.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::memory::InMemory;
use rustix::time::{ClockId, clock_gettime};
use spoor_catalog::{Catalog, Config, Member};
use spoor_model::Environment;
use spoor_net::{Authority, Dialer, Port, Services};
use spoor_simulation::{Link, Samples};
use spoor_store::Store;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, sleep};

use crate::rig::{add_sources, publish};

const SPAN: Duration = Duration::from_secs(20);

async fn start(bucket: Store, key: String) -> Result<Catalog> {
    let (authority, services) = (Authority::from_key(&key)?, Services::default());
    let port =
        Port::new(&authority, authority.client_facing_tls(vec!["localhost".into()])?, services.clone())?;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?.to_string();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let port = port.clone();
            tokio::spawn(async move { port.admit(socket).await.is_ok() });
        }
    });
    let (dialer, environment) =
        (Dialer::new(&authority, address.clone(), services.clone())?, Environment::system());
    let store = Arc::new(Link::new(bucket, Arc::default(), environment.random()));
    let me = Member::new(address, 1);
    Ok(Catalog::start(store, Arc::new(dialer), &services, me, environment, Config::default()).await?)
}

async fn processor_time(of: &Runtime) -> Result<f64> {
    let time = of.spawn(async { clock_gettime(ClockId::ThreadCPUTime) }).await?;
    Ok(Duration::try_from(time)?.as_secs_f64())
}

pub async fn run(size: usize, commits_per_second: f64) -> Result<()> {
    let (bucket, key): (Store, _) = (Arc::new(InMemory::new()), Authority::generate_key()?);
    // A runtime may not be dropped from within another.
    let leaders_thread =
        &*Box::leak(Box::new(Builder::new_multi_thread().worker_threads(1).enable_all().build()?));
    let leader = leaders_thread.spawn(start(bucket.clone(), key.clone())).await??;
    add_sources(&leader).await?;
    let starts = stream::iter(1..size).map(|_| start(bucket.clone(), key.clone()));
    let followers: Arc<Vec<_>> = Arc::new(starts.buffer_unordered(50).try_collect().await?);
    sleep(Duration::from_secs(3)).await;

    let before = processor_time(leaders_thread).await?;
    sleep(SPAN).await;
    let idle = processor_time(leaders_thread).await?;
    println!("{} members, idle: {:.2} cores", leader.members().len(), (idle - before) / SPAN.as_secs_f64());

    let commits = Samples::open_loop(commits_per_second, SPAN, |number| {
        let catalog = followers[number as usize % followers.len()].clone();
        async move { _ = catalog.commit(publish(number..number + 1)).await.expect("the file is new") }
    });
    let mut spread = Samples::default();
    let watch_spread = async {
        let mut changes = leader.changes();
        while changes.changed().await.is_ok() {
            let (seq, started) = (leader.latest().seq(), Instant::now());
            for follower in followers.iter() {
                let _ = follower.changes().wait_for(|snapshot| snapshot.seq() >= seq).await;
            }
            spread.0.push(started.elapsed());
            changes.mark_unchanged();
        }
    };
    let waits = tokio::select! {
        waits = commits => waits,
        () = watch_spread => Samples::default(),
    };
    let cores = (processor_time(leaders_thread).await? - idle) / SPAN.as_secs_f64();
    ensure!(leader.is_leader(), "the leader was deposed");
    println!(
        "{commits_per_second} commits/s: {cores:.2} cores; commit {waits}; last node has it after {spread}"
    );
    Ok(())
}
