//! What a file that hangs the indexer leaves behind.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use crate::cluster::{Cluster, eventually};

fn indexing_threads() -> usize {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let names = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("comm")).ok());
    names.filter(|name| name.starts_with("index-")).count()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a thread that a file has hung runs until its node ends"]
async fn known_issue_a_hung_thread_outlives_its_job() {
    static HANGS: AtomicBool = AtomicBool::new(false);
    spoor_indexer::BEFORE_EACH_BLOCK.get_or_init(|| {
        |_| {
            HANGS.store(true, Relaxed);
            std::thread::sleep(Duration::MAX)
        }
    });
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| (config.threads, config.stall_limit) = (1, Duration::from_secs(1))).await;
    cluster.put("a.log", "a line\n").await;
    cluster.add_source().await;
    eventually(async || HANGS.load(Relaxed)).await;
    cluster.kill(0);
    let ended = eventually(async || indexing_threads() == 0);
    tokio::time::timeout(Duration::from_secs(15), ended).await.expect("the thread still runs");
}
