//! Exports that are older than the index's other objects, or than the program.

use object_store::ObjectStoreExt;
use spoor_catalog::{CatalogError, Command, RegisterChange, RegisterUpdate, export, import};
use spoor_model::{Environment, ObjectId, ObjectKind};
use spoor_store::Path;

use crate::fixture::*;
use crate::format::with_fixture;

fn path(kind: ObjectKind, id: ObjectId) -> Path {
    id.key(kind).into()
}

async fn set_blob(cluster: &Cluster, node: &Node, name: &str, blob: ObjectId) {
    cluster.bucket.put(&path(ObjectKind::Blob, blob), blob.to_string().into()).await.unwrap();
    let expected = node.latest().register(name).map(|register| register.version);
    let change = RegisterChange::Set { value: Default::default(), blobs: vec![blob] };
    let registers = vec![RegisterUpdate { name: name.into(), expected, change }];
    node.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_old_export_brings_its_rules_back_and_spares_the_successors_of_its_segments() {
    let cluster = Cluster::new();
    let node = cluster.start_all(1).await.remove(0);
    let (old_rules, old_router, old_segment, successor) = (object(1), object(2), object(3), object(4));
    set_blob(&cluster, &node, "rules", old_rules).await;
    set_blob(&cluster, &node, "router/a", old_router).await;
    node.commit(publish("a", 3, None)).await.unwrap();
    let mut exported = Vec::new();
    export(cluster.bucket.clone(), &mut exported).await.unwrap();

    cluster.kill(&node);
    cluster.bucket.put(&path(ObjectKind::Segment, successor), "merged".into()).await.unwrap();
    for gone in [path(ObjectKind::Blob, old_rules), path(ObjectKind::Blob, old_router), "catalog/head".into()]
    {
        cluster.bucket.delete(&gone).await.unwrap();
    }
    let imported = import(cluster.bucket.clone(), &Environment::system(), &exported[..]).await.unwrap();

    let rules = cluster.bucket.get(&path(ObjectKind::Blob, old_rules)).await.unwrap();
    assert_eq!(rules.bytes().await.unwrap(), old_rules.to_string());
    let node = cluster.start("restored").await;
    let abandoned = ObjectId { born: node.latest().seq(), random: 5 };
    let later = node.commit(add_source("later")).await.unwrap().seq;
    node.commit(Command::FenceUploads { born_before: later }).await.unwrap();
    let orphans = node.ledger().orphans(ObjectKind::Segment, &[successor, abandoned]).await.unwrap();
    assert_eq!(orphans, [abandoned]);
    assert_eq!(imported.missing, [old_segment.key(ObjectKind::Segment)]);
}

#[tokio::test(start_paused = true)]
async fn no_export_passes_for_a_backup_that_the_index_s_own_release_could_open() {
    let cluster = with_fixture(Cluster::new()).await;
    let refusal = export(cluster.bucket.clone(), Vec::new()).await.unwrap_err().to_string();
    assert!(refusal.contains("earlier release"), "{refusal}");
    cluster.start("upgraded").await.commit(add_source("new")).await.unwrap();
    export(cluster.bucket.clone(), Vec::new()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_index_of_the_last_release_is_not_exported_either() {
    let mut cluster = Cluster::new();
    cluster.config.latest_format -= 1;
    cluster.start("old").await.commit(add_source("a")).await.unwrap();
    let refusal = export(cluster.bucket.clone(), Vec::new()).await;
    assert!(matches!(refusal, Err(CatalogError::OfEarlierRelease)), "{refusal:?}");
}

#[tokio::test(start_paused = true)]
async fn an_export_of_a_later_format_is_refused_and_one_that_names_none_is_imported() {
    let (cluster, mut exported) = (Cluster::new(), Vec::new());
    cluster.start("node").await.commit(add_source("a")).await.unwrap();
    export(cluster.bucket.clone(), &mut exported).await.unwrap();
    // The first frame's length and magic, and then its version and the checksum of that and the rest.
    let (end, known) = (4 + usize::from(exported[3]), spoor_catalog::latest_format());
    assert_eq!(u16::from(exported[7]), known);
    exported[7] += 1;
    let checksum = crc32fast::hash(&[&exported[7..8], &exported[12..end]].concat());
    exported[8..12].copy_from_slice(&checksum.to_le_bytes());

    let (other, environment) = (Cluster::new(), Environment::system());
    let refusal = import(other.bucket.clone(), &environment, &exported[..]).await;
    assert!(matches!(refusal, Err(CatalogError::OfLaterRelease { format, .. }) if format == known + 1));
    import(other.bucket.clone(), &environment, &exported[end..]).await.unwrap();
    assert_eq!(other.start("node").await.latest().sources().count(), 1);
}
