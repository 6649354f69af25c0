//! Many segments that are missing or lost at once.

use std::collections::BTreeMap;
use std::ops::Bound::Unbounded;
use std::sync::Arc;

use futures::{FutureExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use spoor_catalog::{
    Catalog, Command, FileEntry, FileOutcome, PublishedFile, RegisterUpdate, Segment, Unrebuilt,
};
use spoor_model::{
    BlockInfo, CopyPolicy, Environment, FileId, FileRef, FileVersion, ObjectKind, ReadSettings, SourceId,
    SourceSettings, TimeRange, Timestamp,
};
use spoor_segment::{Builder, build_segment};
use spoor_store::object_path;
use spoor_store::testing::{Broken, Faults, FaultyStore, Verb};
use tokio::sync::watch;

use crate::cluster::{Cluster, LOGS, eventually};

const SOURCE: SourceId = SourceId(1);
/// Three orders' worth.
const FILES: i64 = 6_000;

fn time_of(number: i64) -> Timestamp {
    Timestamp::from_seconds(1_700_000_000 + number * 3_600)
}

/// Keys say nothing of times.
fn key_of(number: i64) -> String {
    format!("{:x}.log", number.wrapping_mul(0x1e37_79b9_7f4a_7c15))
}

struct Rig {
    cluster: Cluster,
    /// Commits of files with earlier lines wait.
    gate: watch::Sender<Timestamp>,
}

impl Rig {
    async fn indexed(files: i64, hidden_files_max: usize, settings: SourceSettings) -> Self {
        let (mut cluster, gate) =
            (Cluster::empty(Arc::new(InMemory::new())), watch::Sender::new(Timestamp::MIN));
        for _ in 0..2 {
            let gate = gate.clone();
            let publish = move |catalog: Catalog, command: Command| {
                let Command::Publish { segments, .. } = &command else { panic!("{command:?}") };
                let earliest = segments.iter().map(|meta| meta.time.from).min().unwrap_or(Timestamp::MAX);
                let mut gate = gate.subscribe();
                async move {
                    drop(gate.wait_for(|from| *from <= earliest).await);
                    catalog.commit(command).await
                }
                .boxed()
            };
            cluster
                .add_node(|it| (it.publish, it.hidden_files_max) = (Arc::new(publish), hidden_files_max))
                .await;
        }
        for number in 0..files {
            cluster.put(&key_of(number), format!("{} evil {number}\n", time_of(number))).await;
        }
        cluster.node().indexer.add_source("logs", LOGS, settings).await.unwrap();
        cluster.settle().await;
        cluster.add_rule("evil").await;
        Self { cluster, gate }
    }

    fn catalog(&self) -> &Catalog {
        &self.cluster.node().catalog
    }

    fn damaged(&self) -> Vec<Segment> {
        self.catalog().latest().segments().filter(|it| it.damaged.is_some()).cloned().collect()
    }

    /// Only one is reported, as by a search.
    async fn delete_all_segments(&self) {
        let snapshot = self.catalog().latest();
        for object in snapshot.segments().flat_map(|segment| &segment.meta.objects) {
            self.cluster.index.delete(&object_path(&object.key(ObjectKind::Segment))).await.unwrap();
        }
        let segment = snapshot.segments().next().unwrap().meta.id;
        self.catalog().commit(Command::MarkDamaged { segment, cause: "a test".into() }).await.unwrap();
    }

    /// The latest time in a gap. Also checks that each file that is in a damaged segment lies in one.
    async fn end_of_gaps(&self) -> Option<Timestamp> {
        let ledger = self.catalog().ledger();
        let damaged = ledger.snapshot().segments().filter(|it| it.damaged.is_some());
        let gaps = BTreeMap::from_iter(damaged.map(|it| {
            let unrebuilt = ledger.snapshot().unrebuilt(it);
            (it.meta.id, Vec::from_iter(unrebuilt.times(SOURCE).map(|time| time.intersect(it.meta.time))))
        }));
        let entries: Vec<FileEntry> =
            ledger.files(SOURCE, (Unbounded, Unbounded)).try_collect().await.unwrap();
        for entry in entries {
            let mut gaps = entry.segments.iter().filter_map(|id| gaps.get(id));
            assert!(gaps.all(|gaps| gaps.iter().any(|gap| gap.covers(entry.time()))), "{entry:?}");
        }
        gaps.into_values().flatten().filter(|gap| !gap.is_empty()).map(|gap| gap.to).max()
    }

    async fn finish(&self, files: i64) {
        self.gate.send_replace(Timestamp::MIN);
        self.cluster.settle().await;
        assert_eq!(self.damaged(), []);
        assert_eq!(self.cluster.ledger().await.len() as i64, files);
        assert_eq!(
            (self.cluster.records_in_segments() as i64, self.cluster.alerts().await.len()),
            (files, 0)
        );
        eventually(async || self.catalog().latest().registers("unrebuilt/").next().is_none()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_report_has_all_missing_segments_rebuilt_and_the_newest_times_leave_the_gap_first() {
    let rig = Rig::indexed(FILES, usize::MAX, Default::default()).await;
    rig.gate.send_replace(time_of(1));
    rig.delete_all_segments().await;
    let all_are_marked = rig.catalog().latest().seq();
    let is_old_and_unmarked = |it: &Segment| it.added <= all_are_marked && it.damaged.is_none();
    eventually(async || !rig.catalog().latest().segments().any(is_old_and_unmarked)).await;
    // The lease of the oldest file cannot end, and may hold files of the second order.
    eventually(async || rig.end_of_gaps().await.unwrap() <= time_of(FILES * 2 / 3)).await;
    rig.cluster.kill(0);
    rig.finish(FILES).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_file_leaves_a_gap_of_only_its_own_time_until_it_is_dismissed() {
    let rig = Rig::indexed(50, usize::MAX, Default::default()).await;
    rig.cluster.bucket.delete(&object_path(&format!("logs/{}", key_of(7)))).await.unwrap();
    rig.cluster.settle().await;
    rig.delete_all_segments().await;
    rig.cluster.settle().await;
    assert_eq!(rig.end_of_gaps().await, Some(Timestamp(time_of(7).0 + 1)));
    let entry = rig.catalog().ledger().file(SOURCE, &key_of(7)).await.unwrap().unwrap();
    let files = vec![entry.amend(spoor_catalog::Amend::ForgetIfGone)];
    rig.catalog().commit(Command::Amend { source: SOURCE, files }).await.unwrap();
    eventually(async || rig.damaged().is_empty()).await;
    rig.finish(49).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn missing_segments_are_given_up_before_their_hidden_files_fill_memory_unless_they_hold_copies() {
    for copy in [CopyPolicy::Auto, CopyPolicy::Always] {
        let mut settings = SourceSettings::default();
        settings.read.copy = copy;
        let rig = Rig::indexed(FILES, 0, settings).await;
        rig.gate.send_replace(time_of(1));
        rig.delete_all_segments().await;
        let is_narrowed = |it: &Segment| rig.catalog().latest().unrebuilt(it).before < Timestamp::MAX;
        eventually(async || rig.damaged().iter().any(is_narrowed)).await;
        if copy == CopyPolicy::Auto {
            eventually(async || rig.damaged().iter().all(|it| it.hidden.is_empty())).await;
        }
        rig.finish(FILES).await;
        let snapshot = rig.catalog().latest();
        let was_given_up = snapshot.retired().flat_map(|it| &it.segment).any(Segment::is_lost);
        assert_eq!(was_given_up, copy == CopyPolicy::Auto);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_must_outlast_its_file_shares_no_segment_with_what_can_be_rebuilt() {
    let (cluster, folder) = (Cluster::of(1).await, tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("live.log"), "2026-03-01T00:00:00Z live\n").unwrap();
    std::fs::write(folder.path().join("old.gz"), crate::cluster::gzip("2026-03-01T00:00:00Z old\n")).unwrap();
    let node = cluster.node();
    node.indexer.add_source("logs", folder.path().to_str().unwrap(), Default::default()).await.unwrap();
    cluster.settle().await;
    let ledger = node.catalog.ledger();
    for (key, is_copied) in [("live.log", true), ("old.gz", false)] {
        let [id] = ledger.file(SOURCE, key).await.unwrap().unwrap().segments[..] else { panic!("{key}") };
        let meta = &ledger.snapshot().segment(id).unwrap().meta;
        assert_eq!((meta.files, meta.holds_only_copies()), (1, is_copied));
    }
}

/// A file that was read with these settings, in a source that has the default ones by now. Gives its times too.
async fn read_earlier_with(read: ReadSettings, is_remembered: bool) -> (Cluster, TimeRange) {
    let cluster = Cluster::of(1).await;
    let node = cluster.node();
    cluster.put("a.json", r#"{"time":"2026-03-01 10:00:00","sent":"2026-02-01 10:00:00"}"#).await;
    node.indexer.add_source("logs", LOGS, SourceSettings { read, ..Default::default() }).await.unwrap();
    cluster.settle().await;
    node.indexer.update_source("logs", Default::default()).await.unwrap();
    if !is_remembered {
        let snapshot = node.catalog.latest();
        let notes = snapshot.registers("read-settings/");
        let registers = notes.map(|(name, it)| RegisterUpdate::delete(name, it.version)).collect();
        node.catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
    }
    let (time, _) = once_settled(&cluster).await;
    cluster.lose_all_segments().await;
    (cluster, time)
}

/// That file's times, and whether a segment is damaged.
async fn once_settled(cluster: &Cluster) -> (TimeRange, bool) {
    cluster.settle().await;
    let ledger = cluster.node().catalog.ledger();
    let time = ledger.file(SOURCE, "a.json").await.unwrap().unwrap().time();
    (time, ledger.snapshot().segments().any(|it| it.damaged.is_some()))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_reads_with_the_settings_of_the_first_reading_and_only_an_order_applies_new_ones() {
    let in_tokyo = ReadSettings { timezone: Some("Asia/Tokyo".into()), ..Default::default() };
    let by_field = ReadSettings { time_field: Some("sent".into()), ..Default::default() };
    for (read, is_remembered, has_gap) in
        [(by_field.clone(), true, false), (in_tokyo, false, false), (by_field, false, true)]
    {
        let (cluster, time) = read_earlier_with(read, is_remembered).await;
        assert_eq!(once_settled(&cluster).await, (time, has_gap));
        cluster.node().indexer.reindex(SOURCE, TimeRange::ALL).await.unwrap();
        assert_ne!(once_settled(&cluster).await.0, time);
        eventually(async || !once_settled(&cluster).await.1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_gaps_of_two_deleted_files_spare_the_times_between_them() {
    let rig = Rig::indexed(20, usize::MAX, Default::default()).await;
    for number in [3, 7] {
        rig.cluster.bucket.delete(&object_path(&format!("logs/{}", key_of(number)))).await.unwrap();
    }
    rig.cluster.settle().await;
    rig.delete_all_segments().await;
    rig.cluster.settle().await;
    let is_in_a_gap = |number: &i64| {
        rig.damaged().iter().any(|it| {
            rig.catalog()
                .latest()
                .unrebuilt(it)
                .times(SOURCE)
                .any(|gap| gap.intersect(it.meta.time).contains(time_of(*number)))
        })
    };
    eventually(async || (0..20).filter(is_in_a_gap).eq([3, 7])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_has_the_files_tried_again_that_an_earlier_round_could_not_read() {
    let cluster = Cluster::of(1).await;
    cluster.put("a.log", "2026-03-01T00:00:00Z a line\n").await;
    cluster.add_source().await;
    cluster.settle().await;
    // What a round leaves that meets a copied log before a listing has noted its new tag.
    let (catalog, mut commands) = (&cluster.node().catalog, Vec::new());
    let snapshot = catalog.latest();
    for Segment { meta, .. } in snapshot.segments() {
        for object in &meta.objects {
            cluster.index.delete(&object_path(&object.key(ObjectKind::Segment))).await.unwrap();
        }
        let tried = Unrebuilt { unreadable: [(SOURCE, meta.time)].into(), ..Unrebuilt::NOTHING };
        commands.push(Command::MarkDamaged { segment: meta.id, cause: "it is missing".into() });
        commands.push(Command::Transact {
            registers: vec![tried.update(&snapshot, meta.id)],
            alerts: Vec::new(),
        });
    }
    catalog.commit(Command::Together(commands)).await.unwrap();
    cluster.settle().await;
    assert!(catalog.latest().segments().all(|it| it.damaged.is_none()));
    assert_eq!(cluster.records_in_segments(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_read_segments_leaves_damaged_ones_to_another() {
    for unable in 0..2 {
        let mut cluster = Cluster::empty(Arc::new(InMemory::new()));
        for number in 0..2 {
            let broken = (number == unable).then_some(Broken {
                verb: Verb::Get,
                keys: "segments/",
                after: Default::default(),
            });
            let index = FaultyStore::new(cluster.index.clone(), 1, Faults { broken, ..Faults::default() });
            cluster.add_node(|it| (it.index, it.threads) = (Arc::new(index), 0)).await;
        }
        cluster.add_source().await;
        eventually(async || cluster.nodes.iter().all(|it| it.catalog.members().len() == 2)).await;
        let (catalog, time) = (&cluster.node().catalog, TimeRange::at(time_of(0)));
        let version = FileVersion::new("e", 1, time.from);
        let (file, mut builder) =
            (FileRef { id: FileId(1), source: SOURCE, key: "a".into(), version }, Builder::default());
        let (shared, resume) = (file.clone().into(), Vec::new());
        builder.end_block(
            BlockInfo { file: shared, first_record: 1, records: 1, bytes: 1, time, raw: 0..1, resume },
            b"",
        );
        let built =
            build_segment(vec![builder.take()], &Environment::system(), catalog.latest().seq()).unwrap();
        for (id, bytes) in built.objects {
            cluster.index.put(&id.key(ObjectKind::Segment).into(), bytes.into()).await.unwrap();
        }
        let outcome = FileOutcome::Indexed { records: 1, log_bytes: 1, time, warning: None };
        let (segment, (replaces, facts, alerts, log)) = (built.meta.id, Default::default());
        let files = vec![PublishedFile { file, replaces, outcome, facts, alerts, log }];
        catalog
            .commit(Command::Publish { files, segments: vec![built.meta], alerts: Vec::new() })
            .await
            .unwrap();

        catalog.commit(Command::MarkDamaged { segment, cause: "a bad read".into() }).await.unwrap();
        eventually(async || catalog.confirmed().await.unwrap().segment(segment).unwrap().damaged.is_none())
            .await;
    }
}
