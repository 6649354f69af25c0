//! SlateDB as the catalog's storage, under the store model and load of `catalog-bench`.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use object_store::memory::InMemory;
use slatedb::config::{CompressionCodec, Settings};
use slatedb::{Db, WriteBatch};
use spoor_simulation::{Link, Process, Samples, Status};
use spoor_store::Store;
use spoor_store::testing::Faults;
use tokio::time::Instant;

const SPAN: Duration = Duration::from_secs(120);
const TAKEOVERS: u64 = 20;

async fn open(link: &Link) -> Arc<Db> {
    let settings = Settings {
        flush_interval: Some(Duration::from_millis(5)),
        compression_codec: Some(CompressionCodec::Zstd),
        ..Settings::default()
    };
    let store: Store = Arc::new(link.clone());
    Arc::new(Db::builder("catalog", store).with_settings(settings).build().await.unwrap())
}

/// Blind writes of ten files and a segment. A real catalog would look the files up first.
async fn commit(db: Arc<Db>, number: u64) {
    let mut batch = WriteBatch::new();
    for row in 0..11 {
        batch.put(format!("{row:02}/{number:095}"), [row; 90]);
    }
    db.write(batch).await.unwrap().await_durable().await.unwrap();
}

async fn commits(rate: f64, stall_rate: f64) -> String {
    let link = Link::new(Arc::new(InMemory::new()), Arc::default(), rate as u64);
    let db = open(&link).await;
    link.set_faults(Faults { stall_rate, stall: Duration::from_secs(5), ..Link::usual_faults() });
    link.take_traffic();
    let waits = Samples::open_loop(rate, SPAN, |number| commit(db.clone(), number)).await;
    let puts = link.take_traffic().puts as f64 / SPAN.as_secs_f64();
    format!("{rate}/s, {}% stalls: {waits}; {puts:.1} PUT/s", stall_rate * 100.0)
}

/// From opening to the first commit, after a leader that wrote for 20 s has died.
async fn takeover(seed: u64) -> Duration {
    let (bucket, process): (Store, Arc<Process>) = (Arc::new(InMemory::new()), Arc::default());
    let old = open(&Link::new(bucket.clone(), process.clone(), seed)).await;
    Samples::open_loop(23.0, Duration::from_secs(20), |number| commit(old.clone(), number)).await;
    process.set(Status::Crashed);
    let started = Instant::now();
    commit(open(&Link::new(bucket, Arc::default(), seed + TAKEOVERS)).await, 0).await;
    started.elapsed()
}

#[tokio::main]
async fn main() {
    let cases = [(2.0, 0.0), (23.0, 0.0), (250.0, 0.0), (23.0, 0.005)];
    for line in join_all(cases.map(|(rate, stalls)| commits(rate, stalls))).await {
        println!("{line}");
    }
    println!("takeover, detection excluded: {}", Samples(join_all((0..TAKEOVERS).map(takeover)).await));
}
