//! The index's copy of a file outlasts the file, dismissals and attempts that fail.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::FutureExt;
use object_store::ObjectStoreExt;
use spoor_catalog::{Amend, Command, FileFacts, Kept, Snapshot};
use spoor_model::{CopyPolicy, Reading, SegmentMeta, Source, SourceSettings, TimeRange};
use spoor_store::testing::{Broken, Faults, Verb};

use crate::cluster::{Cluster, LOGS, eventually};

const MARCH: &str = "2026-03-01T10:00:00Z one\n2026-03-01T10:00:01Z two\n";
const APRIL: &str = "2026-04-01T10:00:00Z three\n";
const UNREADABLE: &[u8] = b"PK\x03\x04\x14\0\0\0\x08\0";

fn utf16(text: &str) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
}

/// One node, whose entries and segments are like those of 0.2.0 for as long as the flag is set.
pub(crate) async fn of_old_release() -> (Cluster, Arc<AtomicBool>) {
    let (mut cluster, is_old) = (Cluster::of(0).await, Arc::new(AtomicBool::new(true)));
    let own = is_old.clone();
    cluster
        .add_node(|config| {
            config.publish = Arc::new(move |catalog, mut command| {
                if let (Command::Publish { files, segments, .. }, true) = (&mut command, own.load(SeqCst)) {
                    files.iter_mut().for_each(|file| (file.facts, file.log) = (FileFacts::default(), None));
                    segments.iter_mut().for_each(|meta| meta.level &= !SegmentMeta::COPIES);
                }
                async move { catalog.commit(command).await }.boxed()
            })
        })
        .await;
    (cluster, is_old)
}

/// Two files that are copied and one that is not, all indexed by 0.2.0 and then deleted.
async fn upgraded_after_deletion() -> (Cluster, Source) {
    let (cluster, is_old) = of_old_release().await;
    let source = cluster.add_source().await;
    let files = [("a", utf16(MARCH)), ("b", utf16(APRIL)), ("plain", MARCH.into())];
    for (key, bytes) in files.clone() {
        cluster.put(key, bytes).await;
    }
    cluster.settle().await;
    for (key, _) in files {
        cluster.bucket.delete(&format!("logs/{key}").into()).await.unwrap();
    }
    cluster.settle().await;
    is_old.store(false, SeqCst);
    (cluster, source)
}

async fn records(cluster: &Cluster) -> u64 {
    cluster.ledger().await.into_values().flatten().sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_file_of_an_old_release_is_dismissed_only_if_the_index_has_no_copy() {
    for has_failed in [false, true] {
        let (cluster, source) = upgraded_after_deletion().await;
        let node = cluster.node();
        for key in ["a", "b", "plain"].into_iter().filter(|_| has_failed) {
            let entry = node.catalog.ledger().file(source.id, key).await.unwrap().unwrap();
            let kept = Kept { cause: "deleted".into(), may_pass: true };
            let files = vec![entry.amend(Amend::Keep { kept, gone: true })];
            node.catalog.commit(Command::Amend { source: source.id, files }).await.unwrap();
        }
        // Of a copy that stays in its old reading, only that is accepted.
        for dismissed in [if has_failed { 3 } else { 1 }, 0] {
            assert_eq!(node.indexer.dismiss_lost_files(&source).await.unwrap(), dismissed);
            assert!(cluster.ledger().await.into_keys().eq(["a", "b"]));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_the_logs_only_puts_off_reading_a_deleted_file_from_its_copy() {
    let (cluster, source) = upgraded_after_deletion().await;
    let node = cluster.node();
    let broken = Broken { verb: Verb::Get, keys: "logs/", after: Duration::ZERO };
    node.logs.set_faults(Faults { broken: Some(broken), ..Faults::default() });
    node.indexer.reindex(source.id, TimeRange::ALL).await.unwrap();
    eventually(async || node.indexer.status().await.sources[0].indexing_error.is_some()).await;
    node.logs.set_faults(Faults::default());
    cluster.settle().await;
    for key in ["a", "b"] {
        let facts = node.catalog.ledger().file(source.id, key).await.unwrap().unwrap().facts;
        assert_eq!((facts.copied, facts.reading.version), (true, Reading::VERSION));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_stays_when_its_file_is_overwritten_by_another_whatever_release_or_settings_read_it() {
    let others = [(UNREADABLE, 2), (b"", 2), (APRIL.as_bytes(), 3)];
    for (is_local, is_upgraded) in [(false, false), (false, true), (true, false), (true, true)] {
        let (cluster, is_old) = of_old_release().await;
        is_old.store(is_upgraded, SeqCst);
        let (folder, indexer) = (tempfile::tempdir().unwrap(), &cluster.node().indexer);
        let write = async |key: usize, bytes: &[u8]| {
            cluster.put(&format!("log{key}"), bytes).await;
            fs::write(folder.path().join("next.tmp"), bytes).unwrap();
            fs::rename(folder.path().join("next.tmp"), folder.path().join(format!("log{key}"))).unwrap();
        };
        let mut settings = SourceSettings { exclude: vec!["*.tmp".into()], ..Default::default() };
        let url = if is_local { folder.path().to_str().unwrap() } else { LOGS };
        let source = indexer.add_source("logs", url, settings.clone()).await.unwrap();
        for key in 0..others.len() {
            write(key, &utf16(&MARCH.replace("one", &key.to_string()))).await;
        }
        cluster.settle().await;
        is_old.store(false, SeqCst);
        settings.read.copy = CopyPolicy::Always;
        indexer.update_source("logs", settings).await.unwrap();
        for (key, (bytes, _)) in others.iter().enumerate() {
            write(key, bytes).await;
        }
        cluster.settle().await;
        for _ in 0..2 {
            indexer.dismiss_files(&source, &["log0".into()]).await.unwrap();
            indexer.dismiss_lost_files(&source).await.unwrap();
        }
        let expected: u64 = others.iter().map(|(_, records)| records).sum();
        assert_eq!(records(&cluster).await, expected, "local: {is_local}, upgraded: {is_upgraded}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overwritten_file_stays_as_a_deleted_one_whatever_release_or_settings_read_it() {
    let (timeless, march) = ("starting up\n", MARCH.as_bytes());
    let cases: [(&[u8], &str, u64); 4] =
        [(march, APRIL, 3), (march, timeless, 3), (march, "", 2), (&utf16(MARCH), timeless, 3)];
    let overwrite = async |is_local: bool, is_upgraded: bool, (old, new, expected): (&[u8], &str, u64)| {
        let (cluster, is_old) = of_old_release().await;
        is_old.store(is_upgraded, SeqCst);
        let (folder, indexer) = (tempfile::tempdir().unwrap(), &cluster.node().indexer);
        let write = async |bytes: &[u8]| {
            cluster.put("log", bytes).await;
            fs::write(folder.path().join("next.tmp"), bytes).unwrap();
            fs::rename(folder.path().join("next.tmp"), folder.path().join("log")).unwrap();
            cluster.settle().await;
        };
        let url = if is_local { folder.path().to_str().unwrap() } else { LOGS };
        indexer.add_source("logs", url, Default::default()).await.unwrap();
        write(old).await;
        is_old.store(false, SeqCst);
        let mut settings = SourceSettings::default();
        settings.read.copy = CopyPolicy::Always;
        indexer.update_source("logs", settings).await.unwrap();
        write(new.as_bytes()).await;
        assert_eq!(records(&cluster).await, expected, "local: {is_local}, upgraded: {is_upgraded}, {new}");
    };
    for (is_local, is_upgraded) in [(false, false), (false, true), (true, false), (true, true)] {
        futures::future::join_all(cases.map(|case| overwrite(is_local, is_upgraded, case))).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copied_log_of_an_old_release_that_is_rotated_or_grows_shows_its_lines_once() {
    let (cluster, is_old) = of_old_release().await;
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    cluster.node().indexer.add_source("logs", path("").to_str().unwrap(), Default::default()).await.unwrap();
    fs::write(path("rotated.log"), utf16(MARCH)).unwrap();
    fs::write(path("grown.log"), utf16("no time\n")).unwrap();
    cluster.settle().await;
    is_old.store(false, SeqCst);
    fs::copy(path("rotated.log"), path("rotated.log.1")).unwrap();
    fs::write(path("rotated.log"), utf16(APRIL)).unwrap();
    let mut grown = fs::File::options().append(true).open(path("grown.log")).unwrap();
    std::io::Write::write_all(&mut grown, &utf16(APRIL)[2..]).unwrap();
    cluster.settle().await;
    assert_eq!(records(&cluster).await, 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn naming_a_deleted_file_drops_its_copy() {
    let (cluster, source) = upgraded_after_deletion().await;
    assert_eq!(cluster.node().indexer.dismiss_files(&source, &["a".into()]).await.unwrap(), 1);
    assert!(cluster.ledger().await.into_keys().eq(["b", "plain"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_commit_that_drops_a_dismissed_copy_also_ends_the_cursors_that_show_it() {
    let (cluster, source) = upgraded_after_deletion().await;
    let catalog = &cluster.node().catalog;
    let hidden = |snapshot: &Snapshot| Vec::from_iter(snapshot.segments().map(|it| it.hidden.len()));
    let before = hidden(&catalog.latest());
    cluster.node().indexer.dismiss_files(&source, &["a".into()]).await.unwrap();
    let end = catalog.latest().register(&Snapshot::register_of_dismissals(source.id)).unwrap().version;
    let hidden_at = async |seq| hidden(&catalog.at(seq).await.unwrap().unwrap());
    assert!(hidden_at(end - 1).await == before && hidden_at(end).await != before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_can_be_erased_from_a_log_whose_undecoded_text_has_been_dismissed() {
    let (cluster, mut settings) = (Cluster::of(1).await, spoor_model::SourceSettings::default());
    settings.read.copy = spoor_model::CopyPolicy::Always;
    let indexer = &cluster.node().indexer;
    let source = indexer.add_source("logs", crate::cluster::LOGS, settings).await.unwrap();
    for second in [&b"secret"[..], b"calm"] {
        let lines = [&b"first"[..], second, b"caf\xe9", b"last"];
        let line = |(at, text)| [format!("2026-03-01T10:00:0{at}Z ").as_bytes(), text, b"\n"].concat();
        cluster.put("a.log", Vec::from_iter(lines.into_iter().enumerate().flat_map(line))).await;
        cluster.settle().await;
    }
    let totals = || cluster.node().catalog.latest().source(source.id).unwrap().totals;
    assert!(totals().records > 4 && totals().files_undecoded > 0);
    // The first accepts the undecoded text, and only the second gives up sound lines.
    for _ in 0..2 {
        indexer.dismiss_files(&source, &["a.log".into()]).await.unwrap();
    }
    assert_eq!(totals().records, 4);
}
