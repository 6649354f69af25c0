//! Files that are hard to find, or to keep hold of.

use futures::StreamExt;

use crate::cluster::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn folder_markers_do_not_stop_discovery() {
    let cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    let job = async |n| {
        for folder in ["", "out/", "out/0/"] {
            cluster.put(&format!("job={n:05}/{folder}"), "").await;
        }
        cluster.put(&format!("job={n:05}/out/0/a"), "evil").await;
    };
    futures::stream::iter(0..1_000).for_each(job).await;
    cluster.add_source().await;
    for _ in 0..3 {
        cluster.settle().await;
    }
    cluster.put("job=99999/a", "evil").await;
    cluster.settle().await;
    let alerts = cluster.alerts().await;
    assert_eq!((alerts.len(), alerts.iter().filter(|(.., historical)| !historical).count()), (1_001, 1));
}
