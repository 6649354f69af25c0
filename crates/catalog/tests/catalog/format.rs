//! A catalog that an earlier build stored must stay readable.
//!
//! If this fails, a stored type has changed shape, perhaps in `spoor-model`. Raise the version in `codec`
//! and keep a way to read the old one. `SPOOR_WRITE_FIXTURE=1` writes the fixture anew.

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use spoor_catalog::{Catalog, Command, FileOutcome, PublishedFile, RegisterChange, RegisterUpdate};
use spoor_model::{FileId, SourceId, Timestamp};

use crate::fixture::*;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/catalog/format-1.bin");
const ROUNDS: u64 = 5;

/// Every kind of change, often enough that some lie in each of checkpoint, runs, chunks and head.
async fn write_history(catalog: &Catalog) {
    for round in 0..ROUNDS {
        let (id, key) = (round * 10, format!("file{round}"));
        let outcome = FileOutcome::Failed { cause: "cut short".into(), tag: 1 };
        let files = vec![PublishedFile { outcome, ..file(&format!("bad{round}"), id + 3, None) }];
        let change = RegisterChange::Set { value: "v".into(), blobs: vec![object(id)] };
        let expected = catalog.latest().register("kept").map(|register| register.version);
        let registers = vec![RegisterUpdate { name: "kept".into(), expected, change }];
        for command in [
            add_source("passing"),
            Command::RemoveSource { id: SourceId(round as u32 + 2) },
            publish(&key, id, None),
            merge(&[id], id + 1, &[]),
            publish(&key, id + 2, Some(id)),
            Command::Publish { files, segments: vec![], alerts: vec![] },
            Command::MarkDamaged { segment: object(id + 2), cause: "checksum".into() },
            Command::Retain { source: SOURCE, from: Timestamp(round as i64) },
            Command::Transact { registers, alerts: vec![] },
            Command::FenceUploads { born_before: 1 },
            Command::Forget { through: round + 1 },
        ] {
            catalog.commit(command).await.unwrap();
        }
    }
}

async fn write_fixture() {
    let mut cluster = Cluster::tiny();
    cluster.config.chunks_per_checkpoint = 5;
    let node = cluster.start_all(1).await.remove(0);
    write_history(&node).await;
    seconds(10.0).await;
    let mut objects = Vec::new();
    for object in cluster.bucket.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = cluster.bucket.get(&object.location).await.unwrap().bytes().await.unwrap();
        objects.push((object.location.to_string(), bytes));
    }
    std::fs::write(FIXTURE, postcard::to_stdvec(&objects).unwrap()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_first_format_is_still_read() {
    if std::env::var_os("SPOOR_WRITE_FIXTURE").is_some() {
        write_fixture().await;
    }
    let cluster = Cluster::new();
    let objects: Vec<(String, Vec<u8>)> = postcard::from_bytes(&std::fs::read(FIXTURE).unwrap()).unwrap();
    for (key, bytes) in objects {
        cluster.bucket.put(&key.into(), bytes.into()).await.unwrap();
    }
    let node = cluster.start("reader").await;
    let snapshot = node.latest();
    assert_eq!(Vec::from_iter(snapshot.sources().map(|state| &state.source.url)), ["s3://logs"]);
    assert_eq!(snapshot.register("kept").unwrap().blobs, [object((ROUNDS - 1) * 10)]);
    let batches: Vec<_> = node.ledger().alert_batches(0).try_collect().await.unwrap();
    for round in 0..ROUNDS {
        let (id, merged) = (round * 10, snapshot.segment(object(round * 10 + 1)).unwrap());
        assert_eq!((&*merged.meta, &merged.hidden[..]), (&segment(id + 1), &[FileId(id)][..]));
        let entry = node.ledger().file(SOURCE, &format!("file{round}")).await.unwrap().unwrap();
        let published = file(&entry.file.key, id + 2, None);
        assert_eq!((entry.file, entry.outcome), (published.file, published.outcome));
        assert_eq!(batches[round as usize * 2].meta, alert_batch(id));
    }
    assert_eq!(all_files(&node).await.len() as u64, ROUNDS * 2);
}
