//! Files that leave their names while they wait. Only those whose lines are lost are gaps.

mod awaited;
mod late;
mod local_proofs;
mod many;
pub mod ousted;
mod overflow;
mod overwritten;
pub mod proofs;
mod told;
mod unlisted;

use std::fs;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use object_store::ObjectStoreExt;
use object_store::limit::LimitStore;
use spoor_catalog::{Command, FileOutcome, PublishedFile, RegisterUpdate};
use spoor_model::{FileId, FileRef, FileVersion, Overwrites, SourceId, SourceSettings, TimeRange, Timestamp};

use self::proofs::Etags;
use crate::cluster::{Cluster, LOGS, eventually, gzip};
use crate::finding::{add_folder, failed_files, land, with_idle_discoverer, with_idle_discoverer_of};

async fn until_pending(cluster: &Cluster, files: u64) {
    eventually(async || cluster.node().indexer.status().await.files_pending() == files).await;
}

async fn add_source_with(cluster: &Cluster, overwrites: Overwrites) -> SourceId {
    let settings = SourceSettings { overwrites, ..Default::default() };
    cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap().id
}

async fn failed_once_indexed(cluster: &mut Cluster) -> Vec<String> {
    cluster.add_node(|_| {}).await;
    cluster.settle().await;
    failed_files(cluster).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_is_renamed_with_more_files_than_the_queue_holds_leaves_no_gap() {
    let mut cluster = with_idle_discoverer(|config| config.queued_files_max = 4).await;
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    add_folder(&cluster, folder.path()).await;
    let fill = |name: &str, files: usize| {
        let next = tempfile::tempdir().unwrap().keep();
        (0..files).for_each(|n| fs::write(next.join(format!("{name}{n}")), format!("{name} {n}\n")).unwrap());
        fs::rename(next, path(name)).unwrap();
    };
    fill("x", 4);
    until_pending(&cluster, 4).await;
    fill("a", 3_000);
    fs::rename(path("x"), path("y")).unwrap();
    assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
    assert_eq!(cluster.files_indexed().await, 3_004);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_temporary_link_is_no_gap_while_its_twin_is_there_whichever_was_found_first() {
    let mut cluster = with_idle_discoverer(|_| {}).await;
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    add_folder(&cluster, folder.path()).await;
    for (first, second) in [("a-kept", "a-temporary"), ("b-temporary", "b-wanted"), ("c-lost", "c-lost-too")]
    {
        land(&path(first), format!("{first}\n"));
        fs::hard_link(path(first), path(second)).unwrap();
    }
    until_pending(&cluster, 6).await;
    for name in ["a-temporary", "b-temporary", "c-lost", "c-lost-too"] {
        fs::remove_file(path(name)).unwrap();
    }
    assert_eq!(failed_once_indexed(&mut cluster).await, ["c-lost-too"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grown_log_that_was_taken_for_lost_and_comes_back_shows_and_alerts_each_line_once() {
    let (old, new) = ("2026-03-01T10:00:00Z evil one\n", "2026-03-01T10:00:01Z evil two\n");
    for is_local in [false, true] {
        let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
        let (log, away) = (folder.path().join("logs/log"), folder.path().join("away"));
        fs::create_dir(folder.path().join("logs")).unwrap();
        cluster.add_rule("evil").await;
        match is_local {
            true => add_folder(&cluster, &folder.path().join("logs")).await,
            false => drop(cluster.add_source().await),
        }
        let write = async |cluster: &Cluster, text: &str| {
            // Not emptied first, or the version that waits could be the empty one.
            let mut file = fs::File::options().create(true).write(true).truncate(false).open(&log).unwrap();
            file.write_all(text.as_bytes()).unwrap();
            cluster.put("log", text).await;
        };
        write(&cluster, old).await;
        assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
        cluster.kill(1);
        write(&cluster, &[old, new].concat()).await;
        cluster.add_node(|config| config.threads = 0).await;
        until_pending(&cluster, 1).await;
        fs::rename(&log, &away).unwrap();
        cluster.bucket.delete(&"logs/log".into()).await.unwrap();
        assert_eq!(failed_once_indexed(&mut cluster).await, ["log"]);
        fs::rename(&away, &log).unwrap();
        cluster.put("log", [old, new].concat()).await;
        cluster.settle().await;
        assert_eq!(Vec::from_iter(cluster.ledger().await), [("log".into(), Ok(2))], "local: {is_local}");
        assert_eq!(cluster.alerts().await.len(), 2, "local: {is_local}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_numbered_log_that_is_deleted_while_it_waits_is_a_gap() {
    let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
    add_folder(&cluster, folder.path()).await;
    land(&folder.path().join("app.log.4"), "x\n");
    until_pending(&cluster, 1).await;
    fs::remove_file(folder.path().join("app.log.4")).unwrap();
    assert_eq!(failed_once_indexed(&mut cluster).await, ["app.log.4"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_log_is_lost_only_if_no_file_has_its_lines_whichever_name_was_found_first() {
    let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
    let (path, now) = (|name: &str| folder.path().join(name), SystemTime::now());
    let write = |name: &str, bytes: &[u8], hours_ago: u64| {
        fs::write(path("next.part"), bytes).unwrap();
        fs::File::open(path("next.part"))
            .unwrap()
            .set_modified(now - Duration::from_hours(hours_ago))
            .unwrap();
        fs::rename(path("next.part"), path(name)).unwrap();
    };
    add_folder(&cluster, folder.path()).await;
    // The last is an earlier generation that says the same.
    let logs =
        [("a-20260301", "a-20260301.gz", 1), ("b.log.1", "b.log.3.gz", 1), ("c.log.4", "c.log.5.gz", 2)];
    logs.iter().for_each(|(log, packed, hours_ago)| write(packed, &gzip(&format!("{log}\n")), *hours_ago));
    until_pending(&cluster, 3).await;
    logs.iter().for_each(|(log, ..)| write(log, format!("{log}\n").as_bytes(), 1));
    until_pending(&cluster, 6).await;
    logs.iter().for_each(|(log, ..)| fs::remove_file(path(log)).unwrap());
    assert_eq!(failed_once_indexed(&mut cluster).await, ["c.log.4"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_log_that_grows_and_is_compressed_and_moved_between_two_listings_is_no_gap() {
    let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
    let path = |name: &str| folder.path().join(name);
    add_folder(&cluster, folder.path()).await;
    for name in ["kept-20260301", "lost-20260301"] {
        fs::write(path("next.tmp"), format!("a header\n{name}\n")).unwrap();
        fs::rename(path("next.tmp"), path(name)).unwrap();
    }
    until_pending(&cluster, 2).await;
    fs::create_dir_all(path("far/away")).unwrap();
    fs::write(path("far/away/file"), gzip("a header\nkept-20260301\none more\n")).unwrap();
    fs::remove_file(path("kept-20260301")).unwrap();
    fs::remove_file(path("lost-20260301")).unwrap();
    assert_eq!(failed_once_indexed(&mut cluster).await, ["lost-20260301"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_name_or_inode_makes_a_file_with_other_lines_the_heir_of_a_deleted_one() {
    for is_old in [false, true] {
        let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
        let path = |name: &str| folder.path().join(name);
        if !is_old {
            add_folder(&cluster, folder.path()).await;
        }
        for name in ["a.log", "a.log.1", "b.log", "b.log-20260101", "c.7", "c.8", "d.log", "e.log"] {
            land(&path(name), format!("{name}\n"));
        }
        if is_old {
            add_folder(&cluster, folder.path()).await;
        }
        until_pending(&cluster, 8).await;
        ["a.log", "b.log", "c.7"].iter().for_each(|name| fs::remove_file(path(name)).unwrap());
        fs::rename(path("d.log"), path("d.tmp")).unwrap();
        fs::write(path("d.tmp"), "longer, and with the same inode\n").unwrap();
        fs::rename(path("d.tmp"), path("unrelated")).unwrap();
        fs::rename(path("e.log"), path("e.log.part")).unwrap();
        assert_eq!(failed_once_indexed(&mut cluster).await, ["a.log", "b.log", "c.7", "d.log", "e.log"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_object_is_a_gap_unless_another_has_its_bytes_or_is_its_compressed_form() {
    let mut cluster = with_idle_discoverer_of(Etags::Md5.bucket(), |_| {}).await;
    cluster.add_source().await;
    let deleted = ["a.log", "b.log", "export.7", "packed.log"];
    for key in deleted.iter().chain(&["a.log.1", "b-2026-01-01.log", "export.8"]) {
        cluster.put(key, format!("{key}\n")).await;
    }
    cluster.put("packed.log.gz", gzip("packed.log\n")).await;
    until_pending(&cluster, 8).await;
    for key in deleted {
        cluster.bucket.delete(&format!("logs/{key}").into()).await.unwrap();
    }
    assert_eq!(failed_once_indexed(&mut cluster).await, deleted[..3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_to_an_indexed_log_that_is_removed_while_it_waits_is_no_gap() {
    let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
    let path = |name: &str| folder.path().join(name);
    add_folder(&cluster, folder.path()).await;
    fs::write(path("a.log"), "x\n").unwrap();
    assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
    cluster.kill(1);
    fs::hard_link(path("a.log"), path("b.log")).unwrap();
    cluster.add_node(|config| config.threads = 0).await;
    until_pending(&cluster, 1).await;
    fs::remove_file(path("b.log")).unwrap();
    assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_indexed_log_that_is_renamed_and_then_deleted_is_lost_only_if_it_has_grown() {
    let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
    let path = |name: &str| folder.path().join(name);
    add_folder(&cluster, folder.path()).await;
    let moves = [("a.log.2", "a.log.3"), ("b.log", "elsewhere"), ("grown.log", "grown.log.1")];
    moves.iter().for_each(|(name, _)| land(&path(name), format!("{name}\n")));
    assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
    cluster.kill(1);
    moves.iter().for_each(|(from, to)| fs::rename(path(from), path(&format!("{to}.part"))).unwrap());
    fs::write(path("grown.log.1.part"), "grown.log\nmore\n").unwrap();
    moves.iter().for_each(|(_, to)| fs::rename(path(&format!("{to}.part")), path(to)).unwrap());
    cluster.add_node(|config| config.threads = 0).await;
    until_pending(&cluster, 3).await;
    moves.iter().for_each(|(_, name)| fs::remove_file(path(name)).unwrap());
    assert_eq!(failed_once_indexed(&mut cluster).await, ["grown.log.1"]);
}

/// logrotate dates the compressed file by the log's last write, and the copy before it by the rotation.
#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_copy_is_no_gap_if_its_compressed_form_has_its_lines_and_an_earlier_date() {
    let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
    let path = |name: &str| folder.path().join(name);
    add_folder(&cluster, folder.path()).await;
    let copies = [("kept.log.1", "kept.log.1\n"), ("lost.log.1", "other lines\n")];
    copies.iter().for_each(|(name, _)| land(&path(name), format!("{name}\n")));
    until_pending(&cluster, 2).await;
    for (name, text) in copies {
        fs::write(path("next.tmp"), gzip(text)).unwrap();
        let written = SystemTime::now() - Duration::from_hours(1);
        fs::File::open(path("next.tmp")).unwrap().set_modified(written).unwrap();
        fs::rename(path("next.tmp"), path(&format!("{name}.gz"))).unwrap();
        fs::remove_file(path(name)).unwrap();
    }
    assert_eq!(failed_once_indexed(&mut cluster).await, ["lost.log.1"]);
}

/// The names of the files that were deleted unread, and of those that were overwritten.
async fn losses_once_indexed(cluster: &mut Cluster) -> [Vec<String>; 2] {
    let failed = failed_once_indexed(cluster).await;
    let ledger = cluster.node().catalog.confirmed_ledger().await.unwrap();
    let source = ledger.snapshot().source_named("logs").unwrap().source.id;
    let all: Vec<_> = futures::TryStreamExt::try_collect(ledger.troubled_files(source)).await.unwrap();
    let losses = [false, true].map(|is_overwritten| {
        let lost = all.iter().filter(|it| it.went_unread() && it.was_overwritten_unread() == is_overwritten);
        Vec::from_iter(lost.map(|it| it.name().to_owned()))
    });
    assert_eq!(losses.concat().len(), failed.len());
    losses
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_version_is_not_lost_if_another_node_has_indexed_a_later_one() {
    let deleted = vec!["earlier", "same-second-shorter"];
    assert_eq!(losses_beside_indexed_versions(Overwrites::Replace).await, [deleted.clone(), vec![]]);
    // By default its lines are wanted, and nothing shows that a later version has them.
    let overwritten = vec!["later", "same-second-longer"];
    assert_eq!(losses_beside_indexed_versions(Overwrites::default()).await, [deleted, overwritten]);
}

async fn losses_beside_indexed_versions(overwrites: Overwrites) -> [Vec<String>; 2] {
    let mut cluster = with_idle_discoverer(|_| {}).await;
    let source = add_source_with(&cluster, overwrites).await;
    // How much later and longer the indexed version is.
    let indexed =
        [("earlier", -1, 1), ("later", 1, -1), ("same-second-longer", 0, 1), ("same-second-shorter", 0, -1)];
    for (key, ..) in indexed {
        cluster.put(key, format!("{key}\n")).await;
    }
    until_pending(&cluster, 4).await;
    for (number, (key, seconds, bytes)) in indexed.into_iter().enumerate() {
        let path = format!("logs/{key}").into();
        let waiting = cluster.bucket.head(&path).await.unwrap();
        cluster.bucket.delete(&path).await.unwrap();
        let modified =
            Timestamp(waiting.last_modified.timestamp_nanos_opt().unwrap() + seconds * 1_000_000_000);
        let version = FileVersion::new("other", waiting.size.strict_add_signed(bytes), modified);
        let file = PublishedFile {
            file: FileRef { id: FileId(number as u64), source, key: key.into(), version },
            replaces: None,
            outcome: FileOutcome::Indexed { records: 0, log_bytes: 0, time: TimeRange::EMPTY, warning: None },
            facts: Default::default(),
            alerts: Vec::new(),
            log: None,
        };
        let publish = Command::Publish { files: vec![file], segments: Vec::new(), alerts: Vec::new() };
        cluster.node().catalog.commit(publish).await.unwrap();
    }
    losses_once_indexed(&mut cluster).await
}

/// Another node commits a shorter upload of the same second as the version that waits, and the key is deleted.
async fn losses_after_another_upload(
    overwrites: Overwrites,
    is_read_after_the_find: bool,
) -> [Vec<String>; 2] {
    let mut cluster = with_idle_discoverer(|_| {}).await;
    let source = add_source_with(&cluster, overwrites).await;
    let before = cluster.node().catalog.latest().seq();
    cluster.put("a.log", "the first upload\n").await;
    until_pending(&cluster, 1).await;
    let waiting = cluster.bucket.head(&"logs/a.log".into()).await.unwrap();
    let catalog = &cluster.node().catalog;
    let other = spoor_catalog::RegisterUpdate::set("other", None, "");
    let later =
        catalog.commit(Command::Transact { registers: vec![other], alerts: Vec::new() }).await.unwrap().seq;
    let read_as_of = Some(if is_read_after_the_find { later } else { before });
    cluster.bucket.delete(&waiting.location).await.unwrap();
    let modified = Timestamp(waiting.last_modified.timestamp_nanos_opt().unwrap());
    let version = FileVersion::new("second", 0, modified);
    let file = PublishedFile {
        file: FileRef { id: FileId(0), source, key: "a.log".into(), version },
        replaces: None,
        outcome: FileOutcome::Indexed { records: 0, log_bytes: 0, time: TimeRange::EMPTY, warning: None },
        facts: spoor_catalog::FileFacts { read_as_of, ..Default::default() },
        alerts: Vec::new(),
        log: None,
    };
    let publish = Command::Publish { files: vec![file], segments: Vec::new(), alerts: Vec::new() };
    cluster.node().catalog.commit(publish).await.unwrap();
    losses_once_indexed(&mut cluster).await
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_uploads_in_one_second_the_one_that_was_read_after_the_other_was_found_is_the_later() {
    for (overwrites, overwritten) in [(Overwrites::Replace, vec![]), (Overwrites::default(), vec!["a.log"])] {
        assert_eq!(losses_after_another_upload(overwrites, true).await, [vec![], overwritten]);
        // The waiting one may have grown from it.
        assert_eq!(losses_after_another_upload(overwrites, false).await, [vec!["a.log"], vec![]]);
    }
}

/// Two discoverers may offer one file, and the second offer may outlast the file's entry.
#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_is_read_deleted_and_forgotten_while_it_is_still_on_offer_is_no_gap() {
    let mut cluster = with_idle_discoverer(|_| {}).await;
    let source = cluster.add_source().await.id;
    // What a removed source leaves to this one has no digest.
    let entries = [("read", Some(1)), ("read-by-another-source", None)];
    for (key, _) in entries {
        cluster.put(key, format!("{key}\n")).await;
    }
    until_pending(&cluster, 2).await;
    for (number, (key, digest)) in entries.into_iter().enumerate() {
        let waiting = cluster.bucket.head(&format!("logs/{key}").into()).await.unwrap();
        cluster.bucket.delete(&waiting.location).await.unwrap();
        let modified = Timestamp(waiting.last_modified.timestamp_nanos_opt().unwrap());
        let version = FileVersion::new(waiting.e_tag.unwrap(), waiting.size, modified);
        let file = PublishedFile {
            file: FileRef { id: FileId(number as u64), source, key: key.into(), version },
            replaces: None,
            outcome: FileOutcome::Forgotten,
            facts: spoor_catalog::FileFacts { digest, ..Default::default() },
            alerts: Vec::new(),
            log: None,
        };
        let publish = Command::Publish { files: vec![file], segments: Vec::new(), alerts: Vec::new() };
        cluster.node().catalog.commit(publish).await.unwrap();
    }
    assert_eq!(failed_once_indexed(&mut cluster).await, ["read-by-another-source"]);
}

/// Until the catalog has a note of the waiting files, or has none.
pub async fn until_noted(cluster: &Cluster, is_noted: bool) {
    eventually(async || cluster.node().catalog.latest().registers("waiting/").next().is_some() == is_noted)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_has_waited_and_is_deleted_while_every_node_is_down_is_a_gap() {
    for is_local in [false, true] {
        let (mut cluster, folder) = (Cluster::empty(Etags::Md5.bucket()), tempfile::tempdir().unwrap());
        let path = |name: &str| folder.path().join(name);
        let small_queue = |config: &mut spoor_indexer::Config| config.queued_files_max = 3;
        cluster.add_node(|config| config.threads = 0).await;
        for name in ["deleted", "grown", "packed"] {
            fs::write(path(name), format!("{name}\n")).unwrap();
            cluster.put(name, format!("{name}\n")).await;
        }
        match is_local {
            true => add_folder(&cluster, folder.path()).await,
            false => drop(cluster.add_source().await),
        }
        until_noted(&cluster, true).await;
        cluster.kill(0);
        for (name, bytes) in [("grown", b"grown\nmore\n".to_vec()), ("packed.gz", gzip("packed\n"))] {
            fs::write(path(name), &bytes).unwrap();
            cluster.put(name, bytes).await;
        }
        for name in ["deleted", "packed"] {
            fs::remove_file(path(name)).unwrap();
            cluster.bucket.delete(&format!("logs/{name}").into()).await.unwrap();
        }
        cluster.add_node(small_queue).await;
        cluster.settle().await;
        assert_eq!(failed_files(&cluster).await, ["deleted"], "local: {is_local}");
        assert_eq!(cluster.ledger().await.into_values().flatten().sum::<u64>(), 3);
        until_noted(&cluster, false).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_dismissal_spares_a_file_that_was_put_back_meanwhile() {
    let dismiss = async |is_named: bool| {
        let (mut cluster, folder) = (Cluster::of(0).await, tempfile::tempdir().unwrap());
        let (log, away) = (folder.path().join("logs/a.log.gz"), folder.path().join("away"));
        fs::create_dir(folder.path().join("logs")).unwrap();
        let index = Arc::new(LimitStore::new(cluster.index.clone(), 1));
        cluster.add_node(|config| config.index = index.clone()).await;
        add_folder(&cluster, &folder.path().join("logs")).await;
        // A plain file would be copied, and so never lost.
        land(&log, crate::cluster::gzip("a line\n"));
        cluster.settle().await;
        fs::rename(&log, &away).unwrap();
        cluster.settle().await;
        let indexer = &cluster.node().indexer;
        let source = cluster.node().catalog.latest().source_named("logs").unwrap().source.clone();
        // While its body is unread, the node can ask the index nothing.
        let only_request = index.get(&"catalog/head".into()).await.unwrap();
        let mut dismissal = std::pin::pin!(async {
            match is_named {
                true => indexer.dismiss_files(&source, &["a.log.gz".into()]).await.map(drop).ok(),
                false => indexer.dismiss_lost_files(&source).await.map(drop).ok(),
            }
        });
        assert!(tokio::time::timeout(Duration::from_secs(2), &mut dismissal).await.is_err());
        fs::rename(&away, &log).unwrap();
        cluster.settle().await;
        drop(only_request);
        dismissal.await;
        cluster.files_indexed().await
    };
    assert_eq!(tokio::join!(dismiss(false), dismiss(true)), (1, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outdated_note_of_waiting_files_makes_no_gap() {
    // It was read and has been deleted, or it has grown, which its ETag proves.
    for has_grown in [false, true] {
        let mut cluster = Cluster::empty(Etags::Md5.bucket());
        cluster.add_node(|config| config.threads = 0).await;
        cluster.add_source().await;
        cluster.put("log", "one\n").await;
        until_noted(&cluster, true).await;
        let snapshot = cluster.node().catalog.latest();
        let (name, note) = snapshot.registers("waiting/").next().unwrap();
        if has_grown {
            cluster.put("log", "one\ntwo\n").await;
        }
        assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
        until_noted(&cluster, false).await;
        cluster.nodes.iter().for_each(|node| node.indexer.abort());
        let registers = vec![RegisterUpdate::set(name, None, note.value.clone())];
        cluster.node().catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
        (0..2).for_each(|node| cluster.kill(node));
        if !has_grown {
            cluster.bucket.delete(&"logs/log".into()).await.unwrap();
        }
        assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_status_has_counted_is_a_gap_if_it_goes_with_every_node() {
    let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
    add_folder(&cluster, folder.path()).await;
    land(&folder.path().join("app.log"), "x\n");
    until_pending(&cluster, 1).await;
    cluster.kill(0);
    fs::remove_file(folder.path().join("app.log")).unwrap();
    assert_eq!(failed_once_indexed(&mut cluster).await, ["app.log"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compressed_log_that_was_found_after_its_first_byte_and_is_renamed_is_no_gap() {
    let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
    let (path, packed) = (|name: &str| folder.path().join(name), gzip("a line\n"));
    add_folder(&cluster, folder.path()).await;
    fs::write(path("next.tmp"), &packed[..1]).unwrap();
    fs::rename(path("next.tmp"), path("app.log.1.gz")).unwrap();
    until_pending(&cluster, 1).await;
    fs::rename(path("app.log.1.gz"), path("next.tmp")).unwrap();
    fs::write(path("next.tmp"), &packed).unwrap();
    fs::rename(path("next.tmp"), path("app.log.2.gz")).unwrap();
    assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
}

/// Until `status` gives that count for the only source, and it is no estimate.
pub async fn until_counted(cluster: &Cluster, files: u64) {
    eventually(async || {
        let status = cluster.node().indexer.status().await;
        status.files_pending() == files && !status.sources[0].files_pending_is_estimate
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_without_alerts_that_expires_and_is_deleted_before_its_second_offer_is_no_gap() {
    let check = async |is_local: bool| {
        let (mut cluster, folder) = (Cluster::of(0).await, tempfile::tempdir().unwrap());
        let (log, line) = (folder.path().join("log"), "2020-03-01T10:00:00Z quiet\n");
        cluster.add_node(|config| config.threads = 0).await;
        match is_local {
            true => add_folder(&cluster, folder.path()).await,
            false => drop(cluster.add_source().await),
        }
        land(&log, line);
        cluster.put("log", line).await;
        until_noted(&cluster, true).await;
        let snapshot = cluster.node().catalog.latest();
        let (name, note) = snapshot.registers("waiting/").next().unwrap();
        assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
        let (node, source) = (cluster.node(), snapshot.source_named("logs").unwrap().source.id);
        node.indexer.update_source("logs", crate::retention::keeping(7)).await.unwrap();
        let from = spoor_model::Environment::system().now().minus(Duration::from_hours(7 * 24));
        node.catalog.commit(Command::Retain { source, from }).await.unwrap();
        cluster.settle().await;
        assert_eq!(cluster.files_indexed().await, 0);
        fs::remove_file(&log).unwrap();
        cluster.bucket.delete(&"logs/log".into()).await.unwrap();
        cluster.settle().await;
        until_noted(&cluster, false).await;
        // As a second discoverer would that had not heard of the commit.
        cluster.nodes.iter().for_each(|node| node.indexer.abort());
        let registers = vec![RegisterUpdate::set(name, None, note.value.clone())];
        node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
        (0..2).for_each(|node| cluster.kill(node));
        cluster.add_node(|_| {}).await;
        cluster.settle().await;
        cluster.node().catalog.latest().source(source).unwrap().totals.files_failed
    };
    assert_eq!(tokio::join!(check(false), check(true)), (0, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_local_file_that_is_read_deleted_and_forgotten_while_it_is_still_on_offer_is_no_gap() {
    let (mut cluster, folder) = (with_idle_discoverer(|_| {}).await, tempfile::tempdir().unwrap());
    add_folder(&cluster, folder.path()).await;
    land(&folder.path().join("log"), "x\n");
    until_pending(&cluster, 1).await;
    let waiting = cluster.node().indexer.pending_files().await.unwrap().remove(0);
    fs::remove_file(folder.path().join("log")).unwrap();
    let version = FileVersion::new(waiting.etag, waiting.size, Timestamp(0));
    let file = PublishedFile {
        file: FileRef { id: FileId(0), source: waiting.source, key: waiting.key, version },
        replaces: None,
        outcome: FileOutcome::Forgotten,
        facts: spoor_catalog::FileFacts { digest: Some(1), ..Default::default() },
        alerts: Vec::new(),
        log: None,
    };
    let publish = Command::Publish { files: vec![file], segments: Vec::new(), alerts: Vec::new() };
    cluster.node().catalog.commit(publish).await.unwrap();
    assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_twin_that_excused_a_vanished_file_is_a_gap_if_it_goes_too() {
    let mut cluster = with_idle_discoverer(|_| {}).await;
    let name = format!("waiting/{}", cluster.add_source().await.id.0);
    cluster.put("first", "a line\n").await;
    let note = || cluster.node().catalog.latest().register(&name).cloned();
    eventually(async || note().is_some()).await;
    let own = note().unwrap();
    // As a discoverer that was cut off would leave it, had the file been moved.
    let value = String::from_utf8_lossy(&own.value).replace("\"first\"", "\"vanished\"");
    let registers = vec![RegisterUpdate::set(name.clone(), Some(own.version), value)];
    let foreign = cluster.node().catalog.commit(Command::Transact { registers, alerts: Vec::new() });
    foreign.await.unwrap();
    cluster.node().catalog.confirmed().await.unwrap();
    eventually(async || note().is_none_or(|it| !String::from_utf8_lossy(&it.value).contains("vanished")))
        .await;
    cluster.bucket.delete(&"logs/first".into()).await.unwrap();
    assert_eq!(failed_once_indexed(&mut cluster).await, ["first"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dismissed_file_that_an_outdated_note_names_is_no_gap() {
    let mut cluster = Cluster::of(0).await;
    cluster.add_node(|config| config.threads = 0).await;
    let source = cluster.add_source().await;
    cluster.put("log", "a line\n").await;
    until_noted(&cluster, true).await;
    let snapshot = cluster.node().catalog.latest();
    let (name, note) = snapshot.registers("waiting/").next().unwrap();
    assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
    cluster.bucket.delete(&"logs/log".into()).await.unwrap();
    cluster.settle().await;
    assert_eq!(cluster.node().indexer.dismiss_files(&source, &["log".into()]).await.unwrap(), 1);
    until_noted(&cluster, false).await;
    cluster.nodes.iter().for_each(|node| node.indexer.abort());
    let registers = vec![RegisterUpdate::set(name, None, note.value.clone())];
    cluster.node().catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
    (0..2).for_each(|node| cluster.kill(node));
    assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
}
