//! A catalog that an earlier build stored must stay readable.
//!
//! If this fails, a stored type has changed shape, perhaps in `spoor-model`. Raise the version in `codec`
//! and keep a way to read the old one.

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use spoor_catalog::{Command, FileFacts, PublishedFile};
use spoor_model::{FileId, Reading};

use crate::fixture::*;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/catalog/format-1.bin");
/// Each added and removed a source, published, merged and replaced a file, failed another, and made every
/// other kind of change. Some rounds lie in each of checkpoint, runs, chunks and head.
const ROUNDS: u64 = 5;

pub async fn with_fixture(cluster: Cluster) -> Cluster {
    let objects: Vec<(String, Vec<u8>)> = postcard::from_bytes(&std::fs::read(FIXTURE).unwrap()).unwrap();
    for (key, bytes) in objects {
        cluster.bucket.put(&key.into(), bytes.into()).await.unwrap();
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn the_first_format_is_still_read() {
    let cluster = with_fixture(Cluster::new()).await;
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

#[tokio::test(start_paused = true)]
async fn files_of_the_first_format_are_counted_as_due_until_they_are_replaced() {
    let cluster = with_fixture(Cluster::tiny()).await;
    let node = cluster.start("writer").await;
    assert!(all_files(&node).await.iter().all(|entry| entry.facts == FileFacts::default()));
    assert_eq!(node.latest().source(SOURCE).unwrap().files_to_reindex(), ROUNDS);

    let facts = FileFacts {
        reading: Reading { version: Reading::VERSION, settings: 7 },
        digest: Some(8),
        guessed_times: 2,
        records_without_fields: 3,
        cut_short: Some("it ends early".into()),
        ..with_text(1, 1_000)
    };
    // Often enough for checkpoints to be written.
    for id in 100..300 {
        let replaces = Some(if id == 100 { 2 } else { id - 1 });
        let files = vec![PublishedFile { facts: facts.clone(), ..file("file0", id, replaces) }];
        node.commit(Command::Publish { files, segments: vec![], alerts: vec![] }).await.unwrap();
    }
    seconds(10.0).await;
    let reader = cluster.start("reader").await;
    assert_eq!(reader.ledger().file(SOURCE, "file0").await.unwrap().unwrap().facts, facts);
    let state = reader.latest().source(SOURCE).unwrap().clone();
    let totals = state.totals;
    assert_eq!((totals.files_indexed, totals.files_failed, totals.records), (ROUNDS, ROUNDS, ROUNDS * 10));
    assert_eq!((totals.guessed_times, totals.records_without_fields, totals.files_cut_short), (2, 3, 1));
    let due = all_files(&reader).await.into_iter().filter(|entry| state.must_reindex(entry));
    assert_eq!(Vec::from_iter(due.map(|entry| entry.file.key)), ["file1", "file2", "file3", "file4"]);
}
