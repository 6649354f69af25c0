//! Only proof ends a version of an object that was noted and never read. Where two histories give Spoor the same input, both
//! are run, and both are gaps.

use std::ops::Range;
use std::sync::Arc;

use object_store::ObjectStoreExt;
use spoor_catalog::{Command, RegisterUpdate};
use spoor_store::Store;
use spoor_store::testing::{Faults, HashedStore};

use super::failed_once_indexed;
use super::ousted::until_noted;
use crate::cluster::{Cluster, gzip};

#[derive(Clone, Copy, Debug)]
pub enum Etags {
    Md5,
    /// As under KMS.
    Opaque,
    /// As in Azure, for blobs that are written in one instant.
    AllEqual,
}

impl Etags {
    pub fn bucket(self) -> Store {
        match self {
            Self::Md5 => Arc::new(HashedStore::default()),
            Self::AllEqual => Arc::new(HashedStore::of_simultaneous_blobs()),
            Self::Opaque => Arc::new(object_store::memory::InMemory::new()),
        }
    }
}

type Objects<'a> = &'a [(&'a str, Vec<u8>)];

fn log(minutes: Range<u32>) -> String {
    minutes.map(|it| format!("2026-03-01T10:{it:02}:00Z a line\n")).collect()
}

/// Has the objects noted by a node that can fetch none of their bytes, and which then dies.
async fn note_unfetched(cluster: &mut Cluster, objects: Objects<'_>) {
    (0..cluster.nodes.len()).for_each(|node| cluster.kill(node));
    let node = cluster.add_node(|config| config.threads = 0).await;
    cluster.node().logs.set_faults(Faults { denies_reads: true, ..Faults::default() });
    for (key, bytes) in objects {
        cluster.put(key, bytes.clone()).await;
        until_noted(cluster, bytes).await;
    }
    cluster.kill(node);
}

async fn source_with(etags: Etags) -> Cluster {
    let mut cluster = Cluster::empty(etags.bucket());
    cluster.add_node(|_| {}).await;
    cluster.add_source().await;
    cluster
}

async fn delete(cluster: &Cluster, key: &str) {
    cluster.bucket.delete(&spoor_store::object_path(&format!("logs/{key}"))).await.unwrap();
}

/// The noted objects are deleted, and the others land.
async fn gaps(etags: Etags, noted: Objects<'_>, next: Objects<'_>) -> usize {
    let mut cluster = source_with(etags).await;
    note_unfetched(&mut cluster, noted).await;
    for (key, _) in noted {
        delete(&cluster, key).await;
    }
    for (key, bytes) in next {
        cluster.put(key, bytes.clone()).await;
    }
    failed_once_indexed(&mut cluster).await.len()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unfetched_object_that_grows_is_no_gap_if_its_etag_proves_that() {
    let noted = [("a", log(0..5).into())];
    assert_eq!(gaps(Etags::Md5, &noted, &[("a", log(0..9).into())]).await, 0);
    assert_eq!(gaps(Etags::Md5, &noted, &[("a", log(1..10).into())]).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unfetched_gzip_or_kms_object_is_a_gap_whether_it_grows_or_is_replaced_by_a_longer_one() {
    for next in [log(0..20), log(1..21)] {
        assert_eq!(gaps(Etags::Md5, &[("a.gz", gzip(&log(0..5)))], &[("a.gz", gzip(&next))]).await, 1);
        assert_eq!(gaps(Etags::Opaque, &[("a", log(0..5).into())], &[("a", next.into())]).await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unfetched_kms_object_that_is_replaced_by_one_of_its_size_is_a_gap() {
    assert_eq!(gaps(Etags::Opaque, &[("a", log(0..5).into())], &[("a", log(5..10).into())]).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compressed_namesake_ends_a_gap_only_if_its_text_gives_the_etag() {
    let noted = [("app.log", log(0..5).into())];
    for (text, expected) in [(log(0..5), 0), (log(0..9), 0), (log(0..2) + &log(3..9), 1)] {
        assert_eq!(gaps(Etags::Md5, &noted, &[("app.log.gz", gzip(&text))]).await, expected, "{text}");
    }
    assert_eq!(gaps(Etags::Opaque, &noted, &[("app.log.gz", gzip(&log(0..5)))]).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_with_a_drafts_name_is_a_gap_like_any_other() {
    for key in ["switch#2", "upload.tmp", ".pm2/out.log"] {
        assert_eq!(gaps(Etags::Md5, &[(key, log(0..5).into())], &[]).await, 1, "{key}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unfetched_parts_are_gaps_whether_they_were_joined_or_another_object_landed() {
    let parts = [("part-1", log(0..4).into()), ("part-2", log(4..9).into())];
    for next in [log(0..9), log(10..19)] {
        assert_eq!(gaps(Etags::Md5, &parts, &[("whole", next.into())]).await, 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_overlaps_the_version_before_does_not_vouch_for_one_between_them() {
    let mut cluster = source_with(Etags::Md5).await;
    for end in [10, 20] {
        cluster.put("export", log(0..end)).await;
        cluster.settle().await;
    }
    note_unfetched(&mut cluster, &[("export", (log(5..8) + "a late line\n" + &log(8..25)).into())]).await;
    cluster.put("export", log(10..30)).await;
    assert_eq!(failed_once_indexed(&mut cluster).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_held_up_export_is_a_gap_whether_its_count_or_its_user_changes() {
    for (before, after, expected) in [
        (r#""count":1"#, r#""count":2"#, 1),
        (r#""user":"ann""#, r#""user":"bob""#, 1),
        (r#""v":1"#, r#""v":1"#, 0),
    ] {
        let (first, next) = (
            format!(r#"{{{before},"all":[{{"n":1}}]}}"#),
            format!(r#"{{{after},"all":[{{"n":1}},{{"n":2}}]}}"#),
        );
        assert_eq!(
            super::overwritten::gaps_of_a_seen_version("a", first.into(), next.into()).await,
            expected
        );
    }
}

/// As when its discoverer died before it heard of the commit.
#[tokio::test(flavor = "multi_thread")]
async fn a_version_that_was_read_and_has_grown_is_no_gap_for_an_outdated_note() {
    let mut cluster = source_with(Etags::Opaque).await;
    note_unfetched(&mut cluster, &[("a.gz", gzip(&log(0..5)))]).await;
    let snapshot = cluster.node().catalog.latest();
    let (name, note) = snapshot.registers("waiting/").next().unwrap();
    assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
    cluster.put("a.gz", gzip(&log(0..9))).await;
    cluster.settle().await;
    cluster.last_commit_of_the_work().await;
    cluster.node().indexer.abort();
    let registers = vec![RegisterUpdate::set(name, None, note.value.clone())];
    cluster.node().catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
    cluster.kill(cluster.nodes.len() - 1);
    assert_eq!(failed_once_indexed(&mut cluster).await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_blob_with_the_etag_and_size_of_a_lost_one_does_not_end_its_gap() {
    for is_other_read_first in [false, true] {
        let mut cluster = source_with(Etags::AllEqual).await;
        if is_other_read_first {
            cluster.put("b", log(5..10)).await;
            cluster.settle().await;
            cluster.last_commit_of_the_work().await;
        }
        note_unfetched(&mut cluster, &[("a", log(0..5).into())]).await;
        delete(&cluster, "a").await;
        cluster.put("b", log(5..10)).await;
        assert_eq!(failed_once_indexed(&mut cluster).await, ["a"], "{is_other_read_first}");
    }
}
