//! A node that sees a bare mount point where another sees the logs.

use std::fs;

use spoor_catalog::{Catalog, Member};
use spoor_model::{Environment, SourceId};
use spoor_net::{Services, serve};

use crate::cluster::{Cluster, eventually};

/// One process has one set of mounts, so the other node is a stand-in that sees whatever it is asked about.
async fn add_node_with_the_volume(cluster: &Cluster) -> Catalog {
    let (services, me) = (Services::default(), Member { address: "mounted".into(), cores: 0 });
    services.register("discovery.look", serve(|_: SourceId| async { Some(0usize) }));
    let (index, transport) = (cluster.index.clone(), cluster.network.join("mounted", services.clone()));
    let catalog = Catalog::start(index, transport, &services, me, Environment::system(), Default::default());
    let catalog = catalog.await.unwrap();
    eventually(async || cluster.node().catalog.members().len() == 2).await;
    catalog
}

async fn has_declined(cluster: &Cluster) {
    eventually(async || cluster.node().catalog.declined().iter().any(|it| it.cause.contains("mounted")))
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_is_empty_only_on_this_node_makes_it_decline_the_source() {
    for mount_point in ["", "inner"] {
        let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
        fs::create_dir_all(folder.path().join(mount_point)).unwrap();
        let url = folder.path().to_str().unwrap();
        cluster.node().indexer.add_source("logs", url, Default::default()).await.unwrap();
        cluster.settle().await;
        let _other = add_node_with_the_volume(&cluster).await;
        has_declined(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_missing_only_on_this_node_is_not_gone() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    for name in ["on the volume", "under the mount point"] {
        fs::write(folder.path().join(name), format!("{name}\n")).unwrap();
    }
    let url = folder.path().to_str().unwrap();
    let source = cluster.node().indexer.add_source("logs", url, Default::default()).await.unwrap();
    cluster.settle().await;
    let _other = add_node_with_the_volume(&cluster).await;
    fs::remove_file(folder.path().join("on the volume")).unwrap();
    has_declined(&cluster).await;
    let ledger = cluster.node().catalog.confirmed_ledger().await.unwrap();
    assert!(!ledger.file(source.id, "on the volume").await.unwrap().unwrap().facts.gone);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue: a lone node takes a bare mount point for an emptied folder"]
async fn known_issue_a_failed_file_stays_failed_while_its_volume_is_away() {
    let (cluster, scratch) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    let folder = scratch.path().join("logs");
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("a.zip"), [&b"PK\x03\x04"[..], &[0; 99]].concat()).unwrap();
    cluster.node().indexer.add_source("logs", folder.to_str().unwrap(), Default::default()).await.unwrap();
    cluster.settle().await;
    let before = cluster.ledger().await;
    assert!(before["a.zip"].is_err());
    fs::rename(&folder, scratch.path().join("away")).unwrap();
    fs::create_dir(&folder).unwrap();
    cluster.settle().await;
    assert_eq!(cluster.ledger().await, before);
}
