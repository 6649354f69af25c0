//! Objects that are overwritten or deleted in a bucket that keeps versions.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use object_store::ObjectStoreExt;
use spoor_model::{Source, TimeRange};
use spoor_store::object_path;
use spoor_store::testing::{Faults, VersionedStore};

use crate::cluster::{Cluster, gzip};
use crate::shown::shown;
use crate::streams::totals;

const KEY: &str = "export.log.gz";

/// Some are dated a year before their neighbours, and so get rows of their own.
fn rows(numbers: Range<u32>) -> Vec<String> {
    let year = |n| if n % 97 == 50 { 2025 } else { 2026 };
    Vec::from_iter(numbers.map(|n| format!("{}-03-01T10:{:02}:{:02}Z event {n}", year(n), n / 60, n % 60)))
}

struct Export {
    bucket: Arc<VersionedStore>,
    cluster: Cluster,
    source: Source,
    /// Has the current objects.
    mirror: tempfile::TempDir,
}

impl Export {
    async fn new() -> Self {
        let bucket = Arc::new(VersionedStore::default());
        let mut cluster = Cluster::empty(bucket.clone());
        cluster.add_node(|config| config.block_bytes = 8_000).await;
        let source = cluster.add_source().await;
        Self { bucket, cluster, source, mirror: tempfile::tempdir().unwrap() }
    }

    async fn write(&self, numbers: Range<u32>) {
        let bytes = gzip(&(rows(numbers).join("\n") + "\n"));
        std::fs::write(self.mirror.path().join(KEY), &bytes).unwrap();
        self.cluster.put(KEY, bytes).await;
        self.cluster.settle().await;
    }

    async fn delete(&self) {
        std::fs::remove_file(self.mirror.path().join(KEY)).unwrap();
        self.bucket.delete(&object_path(&format!("logs/{KEY}"))).await.unwrap();
        self.cluster.settle().await;
    }

    async fn reindex(&self) {
        self.cluster.node().indexer.reindex(self.source.id, TimeRange::ALL).await.unwrap();
        self.cluster.settle().await;
    }

    async fn assert_shows(&self, numbers: Range<u32>, has_gap: bool) {
        let shown = shown(&self.cluster, self.mirror.path()).await;
        let (mut lines, mut expected) =
            (Vec::from_iter(shown.lines.into_iter().map(|it| it.1)), rows(numbers));
        lines.sort();
        expected.sort();
        assert_eq!((lines.len(), shown.unreadable, shown.has_gap), (expected.len(), 0, has_gap));
        assert_eq!(totals(&self.cluster).await.records, lines.len() as u64);
        assert_eq!(lines, expected);
    }

    /// Those that page, and the historical ones.
    async fn alerts(&self) -> (usize, usize) {
        let alerts = self.cluster.alerts().await;
        let historical = alerts.iter().filter(|(.., is_historical)| *is_historical).count();
        (alerts.len() - historical, historical)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_overwrite_is_no_gap_and_pages_a_newer_rule_only_for_its_new_lines() {
    for is_from_before_versioning in [false, true] {
        let export = Export::new().await;
        export.bucket.is_suspended.store(is_from_before_versioning, Relaxed);
        export.write(0..1_000).await;
        export.bucket.is_suspended.store(false, Relaxed);
        export.cluster.add_rule("event").await;
        export.write(600..1_010).await;
        export.assert_shows(0..1_010, false).await;
        assert_eq!(export.alerts().await, (10, 0));

        // What the new version lacks has been copied.
        export.bucket.expire_old_versions().await;
        export.assert_shows(0..1_010, false).await;
        export.reindex().await;
        export.assert_shows(0..1_010, false).await;
        assert_eq!(export.alerts().await, (10, 1_000));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_fails_now_and_then_does_not_pass_for_one_without_the_old_version() {
    let export = Export::new().await;
    export.write(0..1_000).await;
    export.cluster.add_rule("event").await;
    export.cluster.node().logs.set_faults(Faults { error_rate: 0.3, ..Faults::default() });
    export.cluster.put(KEY, gzip(&(rows(600..1_010).join("\n") + "\n"))).await;
    crate::cluster::eventually(async || export.alerts().await.0 > 0).await;
    export.assert_shows(0..1_010, false).await;
    assert_eq!(export.alerts().await, (10, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_version_that_is_denied_or_was_not_kept_leaves_a_gap_and_misses_no_alert() {
    for is_denied in [false, true] {
        let export = Export::new().await;
        export.bucket.denies_versions.store(is_denied, Relaxed);
        export.bucket.is_suspended.store(!is_denied, Relaxed);
        export.write(0..1_000).await;
        export.cluster.add_rule("event").await;
        export.write(600..1_010).await;
        export.assert_shows(600..1_010, true).await;
        assert_eq!(export.alerts().await, (10, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_and_deleted_objects_are_indexed_again_from_their_versions_and_stay_gone() {
    let export = Export::new().await;
    export.write(0..500).await;
    export.delete().await;
    let entry = async || {
        let ledger = export.cluster.node().catalog.confirmed_ledger().await.unwrap();
        ledger.file(export.source.id, KEY).await.unwrap().unwrap()
    };
    let before = entry().await;
    export.reindex().await;
    let after = entry().await;
    assert_ne!(after.file.id, before.file.id);
    assert_eq!((after.file.version, after.facts.gone, after.facts.kept), (before.file.version, true, None));

    export.write(500..600).await;
    export.cluster.add_rule("event").await;
    export.reindex().await;
    export.assert_shows(0..600, false).await;
    assert_eq!((export.alerts().await, totals(&export.cluster).await.files_gone), ((0, 600), 1));

    export.write(400..610).await;
    export.assert_shows(0..610, false).await;
    assert_eq!(export.alerts().await, (10, 600));
}

#[tokio::test(flavor = "multi_thread")]
async fn dismissing_a_sources_losses_spares_a_deleted_object_until_its_version_expires() {
    let export = Export::new().await;
    export.write(0..500).await;
    export.delete().await;
    let dismiss = async || export.cluster.node().indexer.dismiss_lost_files(&export.source).await.unwrap();
    assert_eq!(dismiss().await, 0);
    export.assert_shows(0..500, false).await;
    export.bucket.expire_old_versions().await;
    assert_eq!(dismiss().await, 1);
    export.assert_shows(0..0, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removing_a_source_asks_while_an_old_version_may_have_lines_of_its_own() {
    for is_deleted in [false, true] {
        let export = Export::new().await;
        let at_stake = async || export.cluster.node().indexer.find_only_copy(&export.source).await.unwrap();
        export.write(0..40).await;
        assert_eq!(at_stake().await, None);
        if is_deleted {
            export.delete().await
        } else {
            export.write(60..90).await
        }
        for is_denied in [true, false] {
            export.bucket.denies_versions.store(is_denied, Relaxed);
            assert_eq!(at_stake().await.as_deref(), Some(KEY));
        }
        export.bucket.expire_old_versions().await;
        assert_eq!(at_stake().await, None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_dismissal_by_name_erases_a_version_that_is_denied() {
    let export = Export::new().await;
    export.write(0..40).await;
    export.delete().await;
    let indexer = &export.cluster.node().indexer;
    export.bucket.denies_versions.store(true, Relaxed);
    assert_eq!(indexer.dismiss_lost_files(&export.source).await.unwrap(), 0);
    assert_eq!(indexer.dismiss_files(&export.source, &[KEY.into()]).await.unwrap(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_whose_segment_is_lost_keeps_its_lines_though_its_successor_is_read_first() {
    let export = Export::new().await;
    export.write(0..1_000).await;
    export.cluster.add_rule("event").await;
    export.cluster.lose_all_segments().await;
    export.write(600..1_010).await;
    let catalog = &export.cluster.node().catalog;
    crate::cluster::eventually(async || catalog.latest().segments().all(|it| it.damaged.is_none())).await;
    export.assert_shows(0..1_010, false).await;
    assert_eq!(export.alerts().await, (10, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_slid_out_of_an_export_are_rebuilt_from_its_versions() {
    let export = Export::new().await;
    export.cluster.add_rule("event").await;
    for numbers in [0..1_000, 600..1_300, 700..1_400] {
        export.write(numbers).await;
    }
    export.cluster.lose_all_segments().await;
    let catalog = &export.cluster.node().catalog;
    crate::cluster::eventually(async || catalog.latest().segments().all(|it| it.damaged.is_none())).await;
    export.assert_shows(0..1_400, false).await;
    assert_eq!(export.alerts().await, (1_400, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn removing_a_source_asks_for_an_old_version_until_it_expires_even_if_it_is_excluded() {
    for exclude in [vec![], vec![KEY.to_owned()]] {
        let export = Export::new().await;
        let indexer = &export.cluster.node().indexer;
        export.write(0..500).await;
        let settings = spoor_model::SourceSettings { exclude, ..Default::default() };
        let source = indexer.update_source("logs", settings).await.unwrap();
        assert_eq!(indexer.find_only_copy(&source).await.unwrap(), None);
        export.delete().await;
        assert_eq!(indexer.find_only_copy(&source).await.unwrap().as_deref(), Some(KEY));
        export.bucket.expire_old_versions().await;
        assert_eq!(indexer.find_only_copy(&source).await.unwrap(), None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_gap_of_a_denied_version_ends_when_it_is_allowed_and_shows_each_line_once() {
    let one_history = async |later: &[(u32, u32)]| {
        let export = Export::new().await;
        export.cluster.add_rule("event").await;
        export.bucket.denies_versions.store(true, Relaxed);
        export.write(100..1_000).await;
        for &(from, to) in later {
            export.write(from..to).await;
        }
        let all = later.iter().fold(100..1_000, |all, it| all.start.min(it.0)..all.end.max(it.1));
        assert_eq!(totals(&export.cluster).await.files_failed, 1, "{later:?}");

        export.bucket.denies_versions.store(false, Relaxed);
        let catalog = &export.cluster.node().catalog;
        let has_ended = async || catalog.latest().source(export.source.id).unwrap().gap().is_none();
        crate::cluster::eventually(has_ended).await;
        export.assert_shows(all.clone(), false).await;
        assert_eq!(export.alerts().await, (all.len(), 0), "{later:?}");

        // It is a rest like any other: a copy, whose lines pass to a version that has them.
        export.bucket.expire_old_versions().await;
        export.reindex().await;
        export.assert_shows(all.clone(), false).await;
        export.write(150..800).await;
        export.assert_shows(all.clone(), false).await;
        assert_eq!(export.alerts().await, (all.len(), 0), "{later:?}");
    };
    let histories: [&[_]; 5] = [
        &[(600, 1_010)],
        &[(300, 1_010), (700, 1_020), (1_015, 1_030)],
        &[(800, 1_010), (200, 400)],
        &[(100, 500)],
        &[(0, 600), (300, 1_010)],
    ];
    futures::future::join_all(histories.map(one_history)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_bytes_under_a_second_version_id_outlast_the_first() {
    let export = Export::new().await;
    export.cluster.add_rule("event").await;
    export.write(0..40).await;
    // Objects are dated to the second.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    export.write(0..40).await;
    export.cluster.settle().await;
    let read = export.cluster.records_in_segments();
    export.cluster.settle().await;
    assert_eq!(export.cluster.records_in_segments(), read, "it is indexed again only once");
    export.bucket.expire_old_versions().await;
    export.delete().await;
    export.assert_shows(0..40, false).await;
    assert_eq!(export.alerts().await, (40, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_object_that_could_not_be_indexed_again_is_once_its_version_is_allowed() {
    let export = Export::new().await;
    export.write(0..40).await;
    export.delete().await;
    export.cluster.add_rule("event").await;
    export.bucket.denies_versions.store(true, Relaxed);
    export.reindex().await;
    assert_eq!(totals(&export.cluster).await.files_kept, 1);
    export.bucket.denies_versions.store(false, Relaxed);
    crate::cluster::eventually(async || export.alerts().await == (0, 40)).await;
    assert_eq!(totals(&export.cluster).await.files_kept, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_upload_that_is_current_again_counts_as_another() {
    let export = Export::new().await;
    export.write(0..40).await;
    let ledger = export.cluster.node().catalog.confirmed_ledger().await.unwrap();
    let entry = ledger.file(export.source.id, KEY).await.unwrap().unwrap();
    let mut current = entry.file.version.clone();
    assert!(!entry.was_uploaded_again(&current));
    current.modified = current.modified.minus(std::time::Duration::from_secs(5));
    assert!(entry.was_uploaded_again(&current));
}
