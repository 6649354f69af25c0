//! Chunks, checkpoints, runs and exports.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use object_store::{ObjectMeta, ObjectStoreExt};
use spoor_catalog::{Amend, Catalog, CatalogError, Command, RegisterUpdate, SIXTH, export, import};
use spoor_model::{Environment, SegmentMeta, SystemClock};
use spoor_store::testing::Faults;

use crate::fixture::*;

type Model = BTreeMap<String, u64>;

/// Random publishes, replacements and removals over a few thousand keys.
async fn churn(catalog: &Catalog, model: &mut Model, seed: u64, commits: u64) {
    let random = Environment::seeded(seed, Arc::new(SystemClock));
    let key = || format!("{}/é{}", random.random() % 50, random.random() % 100);
    for _ in 0..commits {
        let batch: Model = (0..20).map(|_| (key(), random.random())).collect();
        let files = batch.iter().map(|(key, id)| file(key, *id, model.get(key).copied())).collect();
        let alerts = vec![alert_batch(random.random())];
        catalog.commit(Command::Publish { files, segments: vec![], alerts }).await.unwrap();
        model.extend(batch);
        if let Some((key, id)) = model.remove_entry(&key()) {
            // A dismissal leaves a memory under the next ID.
            for (id, change) in [(id, Amend::Gone(true)), (id, Amend::ForgetIfGone), (id + 1, Amend::Forget)]
            {
                catalog.commit(amend(&key, id, change)).await.unwrap();
            }
        }
    }
}

async fn assert_holds(catalog: &Catalog, model: &Model) {
    let listed = all_files(catalog).await.into_iter().map(|entry| (entry.file.key, entry.file.id.0));
    assert!(listed.eq(model.clone()));
    assert_eq!(catalog.latest().source(SOURCE).unwrap().totals.files_indexed, model.len() as u64);
}

async fn objects(cluster: &Cluster) -> Vec<ObjectMeta> {
    cluster.bucket.list(Some(&"catalog/objects".into())).try_collect().await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_ledger_equals_a_map_through_compactions_and_the_loss_of_every_node() {
    let (cluster, mut model) = (Cluster::tiny(), Model::new());
    let mut node = cluster.start_all(1).await.remove(0);
    for round in 0..4 {
        churn(&node, &mut model, round, 100).await;
        cluster.kill(&node);
        node = cluster.start(&format!("fresh{round}")).await;
        assert_holds(&node, &model).await;
    }
    let ledger = node.ledger();
    for key in (0..300).map(|number| format!("{}/é{}", number % 60, number / 3)) {
        let found = ledger.file(SOURCE, &key).await.unwrap();
        assert_eq!(found.map(|entry| entry.file.id.0), model.get(&key).copied());
    }
    let keys: Vec<&str> = model.keys().map(String::as_str).step_by(701).collect();
    for pair in keys.windows(2) {
        for range in [
            (Included(pair[0]), Excluded(pair[1])),
            (Excluded(pair[0]), Included(pair[1])),
            (Excluded(pair[1]), Unbounded),
        ] {
            let listed: Vec<_> =
                ledger.files(SOURCE, range).map_ok(|entry| entry.file.key).try_collect().await.unwrap();
            assert!(listed.iter().eq(model.range::<str, _>(range).map(|(key, _)| key)));
        }
        assert_eq!(ledger.files(SOURCE, (Included(pair[1]), Included(pair[0]))).count().await, 0);
    }
    for after in [0, 250, 399, 400, u64::MAX] {
        let positions: Vec<_> =
            ledger.alert_batches(after).map_ok(|batch| batch.position).try_collect().await.unwrap();
        assert!(positions.into_iter().eq(after.saturating_add(1)..=400));
    }
    seconds(60.0).await;
    assert!(objects(&cluster).await.len() < 40, "old objects are deleted");
    assert!(cluster.bucket.head(&"catalog/head".into()).await.unwrap().size < 4_000);
}

#[tokio::test(start_paused = true)]
async fn a_node_and_a_scan_that_fall_far_behind_carry_on() {
    let (cluster, mut model) = (Cluster::tiny(), Model::new());
    let nodes = cluster.start_all(2).await;
    churn(&nodes[0], &mut model, 1, 100).await;
    let (old_ledger, old_keys) =
        (nodes[1].confirmed_ledger().await.unwrap(), Vec::from_iter(model.keys().cloned()));
    let mut scan = old_ledger.files(SOURCE, (Unbounded, Unbounded)).map_ok(|entry| entry.file.key);
    let first = scan.try_next().await.unwrap();

    cluster.network.isolate(&nodes[1].me().address);
    nodes[1].store.set_faults(Faults { cut_off: true, ..Faults::s3() });
    churn(&nodes[0], &mut model, 2, 400).await;
    nodes[1].store.set_faults(Faults::s3());
    let scanned = [Vec::from_iter(first), scan.try_collect().await.unwrap()].concat();
    assert!(scanned.is_sorted_by(|a, b| a < b));
    assert!(old_keys.iter().all(|key| scanned.contains(key) || !model.contains_key(key)));
    assert_holds(&nodes[1], &model).await;
    assert_eq!(nodes[1].latest(), nodes[0].latest());
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_missing_object_is_an_error() {
    let (cluster, mut model) = (Cluster::tiny(), Model::new());
    let node = cluster.start_all(1).await.remove(0);
    churn(&node, &mut model, 1, 30).await;
    seconds(20.0).await;
    cluster.kill(&node);
    let head = cluster.bucket.head(&"catalog/head".into()).await.unwrap();
    for path in objects(&cluster).await.into_iter().chain([head]).map(|object| object.location) {
        let intact = cluster.bucket.get(&path).await.unwrap().bytes().await.unwrap();
        let mut damaged = intact.to_vec();
        damaged[intact.len() / 2] ^= 1;
        cluster.bucket.put(&path, damaged.into()).await.unwrap();
        let outcome = export(cluster.bucket.clone(), Vec::new()).await;
        assert!(matches!(outcome, Err(CatalogError::Corrupt(_))), "{path}: {outcome:?}");
        cluster.bucket.delete(&path).await.unwrap();
        let outcome = export(cluster.bucket.clone(), Vec::new()).await;
        assert!(
            matches!(outcome, Err(CatalogError::Missing(_) | CatalogError::NoHead)),
            "{path}: {outcome:?}"
        );
        cluster.bucket.put(&path, intact.into()).await.unwrap();
    }
    cluster.bucket.delete(&"catalog/head".into()).await.unwrap();
    assert!(matches!(cluster.try_start("new").await, Err(CatalogError::NoHead)));
}

#[tokio::test(start_paused = true)]
async fn an_export_restores_the_same_catalog_and_only_when_whole() {
    let (cluster, mut model) = (Cluster::tiny(), Model::new());
    let node = cluster.start_all(1).await.remove(0);
    churn(&node, &mut model, 1, 50).await;
    let mut exported = Vec::new();
    assert_eq!(export(cluster.bucket.clone(), &mut exported).await.unwrap(), node.latest().seq());

    let (other, environment) = (Cluster::new(), Environment::system());
    for broken in [&exported[..exported.len() - 1], &exported[..exported.len() / 2], b"", b"not an export"] {
        assert!(matches!(
            import(other.bucket.clone(), &environment, broken).await,
            Err(CatalogError::Corrupt(_))
        ));
    }
    import(other.bucket.clone(), &environment, &exported[..]).await.unwrap();
    assert!(matches!(
        import(other.bucket.clone(), &environment, &exported[..]).await,
        Err(CatalogError::AlreadyExists)
    ));
    let restored = other.start("restored").await;
    let (imported, original) = (restored.latest(), node.latest());
    assert!(imported.backfill("logs").is_some_and(|(it, _)| !it.has_ended));
    assert!(imported.registers("").filter(|(name, _)| *name != "backfill/logs").eq(original.registers("")));
    assert!(imported.sources().eq(original.sources()) && imported.segments().eq(original.segments()));
    assert!(imported.retired().eq(original.retired()));
    let counters = |it: &spoor_catalog::Snapshot| {
        (it.seq(), it.alert_position(), it.alert_count(), it.upload_fence(), it.forgotten_through())
    };
    assert_eq!(counters(&imported), counters(&original));
    churn(&restored, &mut model, 2, 10).await;
    assert_holds(&restored, &model).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_nodes_on_a_directory_lose_no_update() {
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::tiny();
    cluster.bucket = spoor_store::open(folder.path().to_str().unwrap()).unwrap();
    let count_to_ten = async |address| {
        let node = cluster.start(address).await;
        node.store.set_faults(Faults::default());
        let mut counted = 0;
        while counted < 10 {
            let old = node.confirmed().await.unwrap().register("count").cloned();
            let value = vec![old.as_ref().map_or(1, |old| old.value[0] + 1)];
            let registers = vec![RegisterUpdate::set("count", old.map(|old| old.version), value)];
            counted += u32::from(node.commit(Command::Transact { registers, alerts: vec![] }).await.is_ok());
        }
        node
    };
    let nodes = futures::future::join_all(["a", "b", "c"].map(count_to_ten)).await;
    assert_eq!(nodes[0].confirmed().await.unwrap().register("count").unwrap().value[..], [30]);
}

/// Reads of the head compete with its writes, and the slower those are, the larger it grows.
#[tokio::test(start_paused = true)]
async fn in_format_6_a_large_head_is_read_once_at_a_time_and_a_small_one_more_often() {
    let mut reads = Vec::new();
    for bytes in [100, 300_000] {
        let mut cluster = Cluster::new();
        cluster.config.latest_format = SIXTH;
        let nodes = cluster.start_all(2).await;
        let random = Environment::seeded(1, Arc::new(SystemClock));
        let layout = (0..bytes).map(|_| random.random() as u8).collect();
        let segments = vec![SegmentMeta { layout, ..segment(1) }];
        let files = vec![file("a", 1, None)];
        nodes[0].commit(Command::Publish { files, segments, alerts: Vec::new() }).await.unwrap();
        // Its next write would move the commit out of the head.
        nodes[0].abort();
        nodes[1].confirmed().await.unwrap();
        nodes[1].store.set_faults(Faults {
            stall_rate: 1.0,
            stall: Duration::from_millis(400),
            ..Faults::default()
        });
        let before = nodes[1].store.gets();
        let confirm = async |nth: u32| {
            seconds(0.01 * f64::from(nth)).await;
            nodes[1].confirmed().await.unwrap();
        };
        futures::future::join_all((0..20).map(confirm)).await;
        reads.push(nodes[1].store.gets() - before);
    }
    assert!(3 * reads[1] < reads[0], "{reads:?}");
}

#[tokio::test(start_paused = true)]
async fn a_draft_that_was_never_stored_is_in_no_snapshot() {
    let cluster = Cluster::new();
    let nodes = cluster.start_all(4).await;
    nodes[0].store.set_faults(Faults { swallows_writes: true, ..Faults::s3() });
    let leader = nodes[0].clone();
    tokio::spawn(async move { leader.commit(add_source("lost")).await });
    seconds(0.5).await;
    cluster.kill(&nodes[0]);
    // It keeps the draft, and learns of the next leader's first head, which has the same number, only from the store.
    cluster.network.isolate(&nodes[3].me().address);
    for _ in 0..200 {
        assert_eq!(nodes[3].confirmed().await.unwrap().source_count(), 1);
    }
    assert!(nodes[3].leader().is_some_and(|leader| leader != nodes[0].me().address));
}

#[tokio::test(start_paused = true)]
async fn a_commit_too_large_for_the_head_does_not_keep_purged_ones_alive() {
    let cluster = Cluster::new();
    let node = cluster.start_all(1).await.remove(0);
    let random = Environment::seeded(1, Arc::new(SystemClock));
    let noise = |bytes| Vec::from_iter((0..bytes).map(|_| random.random() as u8));
    let transact = |registers| node.commit(Command::Transact { registers, alerts: Vec::new() });
    let secret = noise(5_000);
    let set = transact(vec![RegisterUpdate::set("secret", None, secret.clone())]).await.unwrap();
    let purge = RegisterUpdate::set(RegisterUpdate::PURGE, None, Vec::new());
    transact(vec![RegisterUpdate::set("secret", Some(set.seq), Vec::new()), purge]).await.unwrap();
    transact(vec![RegisterUpdate::set("large", None, noise(200_000))]).await.unwrap();
    seconds(10.0).await;
    for object in objects(&cluster).await {
        let bytes = cluster.bucket.get(&object.location).await.unwrap().bytes().await.unwrap();
        assert!(!bytes.windows(32).any(|it| *it == secret[2_000..2_032]), "{}", object.location);
    }
    assert_eq!(cluster.start("fresh").await.latest(), node.latest());
}
