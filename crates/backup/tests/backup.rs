//! Backups of a real catalog, on simulated time and at S3's latency. Objects hold their own keys.

use std::collections::BTreeSet;
use std::ops::Bound::Unbounded;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use spoor_backup::{
    Error, Filling, LastBackup, Options, Plan, Report, Restore, Restoring, Segments, Session, Spared,
};
use spoor_catalog::{
    Amend, Catalog, Command, Config, ExpiredBatch, FileFacts, FileOutcome, Member, PublishedFile,
    RegisterChange, RegisterUpdate, Share, Succession,
};
use spoor_model::{
    AlertBatchMeta, BlockInfo, Environment, FileId, FileRef, FileVersion, ObjectId, ObjectKind, Reading,
    SegmentMeta, SourceId, TimeRange, Timestamp,
};
use spoor_net::Services;
use spoor_net::memory::Network;
use spoor_segment::{Builder, build_segment};
use spoor_store::Store;
use spoor_store::testing::{Faults, FaultyStore, Verb};
use tokio::time::{Instant, sleep, timeout};

const SOURCE: SourceId = SourceId(1);
const AUDIT: SourceId = SourceId(2);
const COPY: &[u8] = b"a copied line";

#[derive(Clone)]
struct Bucket {
    direct: Store,
    distant: FaultyStore,
}

impl Bucket {
    fn new() -> Self {
        let direct: Store = Arc::new(InMemory::new());
        Self {
            distant: FaultyStore::new(direct.clone(), 1, Faults { error_rate: 0.01, ..Faults::s3() }),
            direct,
        }
    }

    fn store(&self) -> Store {
        Arc::new(self.distant.clone())
    }

    async fn put(&self, key: &str) {
        self.direct.put(&key.into(), key.to_owned().into()).await.unwrap();
    }

    async fn get(&self, key: &str) -> Vec<u8> {
        self.direct.get(&key.into()).await.unwrap().bytes().await.unwrap().into()
    }

    /// Changes a bit of a segment's copied line, and gives the bytes as they were.
    async fn corrupt(&self, key: &str) -> Vec<u8> {
        let sound = self.get(key).await;
        let mut corrupt = sound.clone();
        corrupt[sound.windows(COPY.len()).position(|it| it == COPY).unwrap()] ^= 1;
        self.direct.put(&key.into(), corrupt.into()).await.unwrap();
        sound
    }

    async fn delete(&self, key: &str) {
        self.direct.delete(&key.into()).await.unwrap();
    }

    async fn keys(&self, folder: &str) -> BTreeSet<String> {
        self.direct
            .list(Some(&folder.into()))
            .map_ok(|it| it.location.to_string())
            .try_collect()
            .await
            .unwrap()
    }

    async fn restore_to(&self, index: &Self, number: Option<u64>) -> Result<Restore, Error> {
        Restore::open(
            ("s3://backup".into(), self.store()),
            ("s3://restored".into(), index.store()),
            number,
            spoor_catalog::latest_format(),
        )
        .await
    }

    async fn plan(&self, index: &Self) -> Plan {
        let Restore::New(plan) = self.restore_to(index, None).await.unwrap() else { panic!("it has begun") };
        *plan
    }

    /// With a node that has started as early as it may.
    async fn begin_restore(&self) -> (Index, Filling) {
        let bucket = Self::new();
        let filling = self.plan(&bucket).await.begin(&Environment::system()).await.unwrap();
        let (store, _) = Restoring::follow(bucket.store(), |_, _| Ok(self.store())).await.unwrap();
        (Index::start(bucket, store, Config::default()).await, filling)
    }

    async fn restore_afresh(&self) -> Result<Self, Error> {
        let bucket = Self::new();
        self.plan(&bucket).await.begin(&Environment::system()).await?.finish().await.map(|_| bucket)
    }

    /// With a node that cannot read the backup.
    async fn restore(&self) -> Index {
        let bucket = self.restore_afresh().await.unwrap();
        let index = Index::start(bucket.clone(), bucket.store(), Config::default()).await;
        index.assert_whole().await;
        index
    }
}

struct Index {
    bucket: Bucket,
    catalog: Catalog,
}

thread_local! {
    static ENVIRONMENT: std::cell::RefCell<Environment> = Environment::system().into();
}

fn environment() -> Environment {
    ENVIRONMENT.with_borrow(Environment::clone)
}

/// Random IDs and times decide how many runs and chunks a catalog has, and each of those costs a backup two reads.
fn leave_nothing_to_chance() {
    struct Stopped;

    impl spoor_model::Clock for Stopped {
        fn now(&self) -> Timestamp {
            Timestamp::from_seconds(1_772_000_000)
        }
    }

    ENVIRONMENT.set(Environment::seeded(1, Arc::new(Stopped)));
}

/// The leader replaces its objects every few commits, and deletes them a second later.
fn restless() -> Config {
    let sweep_interval = Duration::from_secs(1);
    Config { chunk_bytes: 300, chunks_per_checkpoint: 2, sweep_interval, ..Config::default() }
}

fn segment(id: ObjectId) -> SegmentMeta {
    let (files, blocks, records, log_bytes, compressed_bytes, index_bytes, level, layout) =
        Default::default();
    let (objects, time, sources) = (vec![id], TimeRange::at(Timestamp(5)), vec![SOURCE]);
    SegmentMeta {
        id,
        objects,
        time,
        sources,
        files,
        blocks,
        records,
        log_bytes,
        compressed_bytes,
        index_bytes,
        level,
        layout,
    }
}

fn file(source: SourceId, key: String, copied: bool) -> PublishedFile {
    let (id, version) = (FileId(environment().random()), FileVersion::new("e", 1, Timestamp(5)));
    PublishedFile {
        file: FileRef { id, source, key, version },
        replaces: None,
        outcome: FileOutcome::Indexed {
            records: 1,
            log_bytes: 1,
            time: TimeRange::at(Timestamp(5)),
            warning: None,
        },
        facts: FileFacts {
            copied,
            copy_is_apart: copied,
            reading: Reading { version: Reading::VERSION, settings: 1 },
            ..Default::default()
        },
        alerts: Vec::new(),
        log: None,
    }
}

impl Index {
    async fn start(bucket: Bucket, store: Store, config: Config) -> Self {
        let (services, me) = (Services::default(), Member::new("node", 1));
        let transport = Network::default().join("node", services.clone());
        let catalog = Catalog::start(store, transport, &services, me, environment(), config).await;
        Self { bucket, catalog: catalog.unwrap() }
    }

    async fn new(config: Config) -> Self {
        let bucket = Bucket::new();
        let index = Self::start(bucket.clone(), bucket.store(), config).await;
        for name in ["logs", "_audit"].map(String::from) {
            let (url, added_at, settings) = (format!("s3://{name}"), Timestamp(0), Default::default());
            index.commit(Command::AddSource { name, url, added_at, settings }).await;
        }
        index
    }

    async fn commit(&self, command: Command) {
        self.catalog.commit(command).await.unwrap();
    }

    async fn upload(&self, kind: ObjectKind) -> ObjectId {
        let id = ObjectId::new(&environment(), self.catalog.latest().seq());
        self.bucket.put(&id.key(kind)).await;
        id
    }

    /// In one segment, which it gives, and with one batch of alerts.
    async fn publish(&self, numbers: Range<u64>, copied: bool) -> ObjectId {
        let (id, object) = (self.upload(ObjectKind::Segment).await, self.upload(ObjectKind::Alerts).await);
        let files = numbers.map(|number| file(SOURCE, format!("{number:08}"), copied)).collect();
        let alerts = vec![AlertBatchMeta { object, alerts: 1, summary: vec![1] }];
        self.commit(Command::Publish { files, segments: vec![segment(id)], alerts }).await;
        id
    }

    /// A real segment of one file, as 0.2.0 noted it. Each block is a copy or not. Gives its keys.
    async fn publish_blocks(&self, key: &str, copies: &[bool]) -> BTreeSet<String> {
        let published = PublishedFile { facts: FileFacts::default(), ..file(SOURCE, key.into(), false) };
        let mut builder = Builder::default();
        for (&is_copy, first_record) in copies.iter().zip(1..) {
            let (file, time, raw) =
                (published.file.clone().into(), TimeRange::at(Timestamp(5)), 0..u64::from(!is_copy));
            let info = BlockInfo { file, first_record, records: 1, bytes: 1, time, raw, resume: Vec::new() };
            builder.end_block(info, if is_copy { COPY } else { b"" });
        }
        let built =
            build_segment(vec![builder.take()], &Environment::system(), self.catalog.latest().seq()).unwrap();
        let mut keys = BTreeSet::new();
        for (id, bytes) in built.objects {
            self.bucket.direct.put(&id.key(ObjectKind::Segment).into(), bytes.into()).await.unwrap();
            keys.insert(id.key(ObjectKind::Segment));
        }
        self.commit(Command::Publish {
            files: vec![published],
            segments: vec![built.meta],
            alerts: Vec::new(),
        })
        .await;
        keys
    }

    /// The inputs are deleted at once, as if every pin had lapsed.
    async fn merge(&self, inputs: Vec<ObjectId>) -> ObjectId {
        let id = self.upload(ObjectKind::Segment).await;
        self.commit(Command::Merge { inputs: inputs.clone(), output: Some(segment(id)), dropped: vec![] })
            .await;
        for input in inputs {
            self.bucket.delete(&input.key(ObjectKind::Segment)).await;
        }
        id
    }

    /// Likewise. Gives the new blob's key.
    async fn replace_blob(&self, name: &str) -> String {
        let (blob, old) =
            (self.upload(ObjectKind::Blob).await, self.catalog.latest().register(name).cloned());
        let change = RegisterChange::Set { value: Default::default(), blobs: vec![blob] };
        let update =
            RegisterUpdate { name: name.into(), expected: old.as_ref().map(|it| it.version), change };
        self.commit(Command::Transact { registers: vec![update], alerts: Vec::new() }).await;
        for old in old.iter().flat_map(|it| &it.blobs) {
            self.bucket.delete(&old.key(ObjectKind::Blob)).await;
        }
        blob.key(ObjectKind::Blob)
    }

    async fn try_back_up(&self, target: &Bucket, options: Options) -> Result<Report, Error> {
        let (catalog, target) = (self.catalog.clone(), ("s3://backup".into(), target.store()));
        Session::open(catalog, self.bucket.store(), target, options, environment()).await?.run().await
    }

    async fn back_up(&self, target: &Bucket) -> Report {
        self.try_back_up(target, Options::default()).await.unwrap()
    }

    async fn files(&self) -> u64 {
        let files = self.catalog.ledger().files(SOURCE, (Unbounded, Unbounded));
        files.try_fold(0, async |count, _| Ok(count + 1)).await.unwrap()
    }

    async fn assert_whole(&self) {
        let ledger = self.catalog.ledger();
        let alerts = ledger.alert_batches(0).try_filter(|it| std::future::ready(!it.is_expired()));
        let mut named: BTreeSet<_> =
            alerts.map_ok(|it| it.meta.object.key(ObjectKind::Alerts)).try_collect().await.unwrap();
        named.extend(ledger.named_objects().iter().map(ToString::to_string));
        assert_eq!(&named - &self.bucket.keys("").await, BTreeSet::new());
    }
}

#[tokio::test(start_paused = true)]
async fn all_comes_back_that_is_not_derived_though_no_code_knows_what_it_is() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    let (plain, with_copies) = (index.publish(0..5, false).await, index.publish(5..6, true).await);
    let list = index.replace_blob("a later feature/list").await;
    index.replace_blob("router/1").await;
    let others = ["audit/2026/03/01/10/a.jsonl", "cluster/authority.json", "cluster/later", "traces/1"];
    for key in others {
        index.bucket.put(key).await;
    }
    index.back_up(&backup).await;
    assert!(LastBackup::of(&index.catalog.latest()).is_some());

    let restored = backup.restore().await;
    let (snapshot, keys) = (restored.catalog.latest(), restored.bucket.keys("").await);
    assert_eq!((restored.files().await, snapshot.alert_count()), (6, 2));
    assert!(others.iter().all(|key| keys.contains(*key)), "{keys:?}");
    assert_eq!(restored.bucket.keys("blobs").await, [list].into());
    assert_eq!([plain, with_copies].map(|id| snapshot.segment(id).unwrap().is_lost()), [true, false]);
    assert!(snapshot.register("router/1").is_none());
}

#[tokio::test(start_paused = true)]
async fn copies_are_followed_through_merges_and_what_no_kept_backup_needs_is_deleted() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    let inputs = vec![index.publish(0..5, false).await, index.publish(5..6, true).await];
    // Until no row in memory or in a new run tells of the copy.
    for number in 6..30 {
        index.publish(number..number + 1, false).await;
    }
    sleep(Duration::from_secs(10)).await;
    index.back_up(&backup).await;
    let merged = index.merge(inputs.clone()).await;
    let (register, batches) =
        (RegisterUpdate::set("expiry", None, ""), vec![ExpiredBatch { position: 1, keep_object: false }]);
    index.commit(Command::ExpireAlerts { register, batches }).await;

    let key = |id: ObjectId| id.key(ObjectKind::Segment);
    index.back_up(&backup).await;
    assert_eq!(backup.keys("segments").await, [key(inputs[1]), key(merged)].into());
    assert_eq!(backup.keys("alerts").await.len(), 26);
    index.back_up(&backup).await;
    assert_eq!(backup.keys("segments").await, [key(merged)].into());
    assert_eq!(backup.keys("alerts").await.len(), 25);
    assert!(!backup.restore().await.catalog.latest().segment(merged).unwrap().is_lost());
    let refusal = backup.restore_to(&Bucket::new(), Some(1)).await.err().unwrap().to_string();
    assert!(refusal.ends_with("has no backup 1; it keeps 2, 3"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_rewritten_batch_of_alerts_is_copied_again_and_its_old_object_goes_with_the_backups_that_name_it() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    index.publish(0..1, false).await;
    index.back_up(&backup).await;
    let batch = index.catalog.ledger().alert_batches(0).try_next().await.unwrap().unwrap();
    let (replaces, object) = (batch.meta.object, index.upload(ObjectKind::Alerts).await);
    let meta = AlertBatchMeta { object, ..batch.meta };
    index.commit(Command::ReviseAlertBatch { position: batch.position, replaces, meta }).await;

    let [old, new] = [replaces, object].map(|id| id.key(ObjectKind::Alerts));
    index.back_up(&backup).await;
    assert_eq!(backup.keys("alerts").await, [old, new.clone()].into());
    index.back_up(&backup).await;
    assert_eq!(backup.keys("alerts").await, [new].into());
    backup.restore().await.assert_whole().await;
}

#[tokio::test(start_paused = true)]
async fn the_copies_of_early_releases_are_backed_up_while_their_files_exist() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    index.publish_blocks("in place", &[false, false]).await;
    let mut copies = index.publish_blocks("copied", &[true]).await;
    index.back_up(&backup).await;
    assert_eq!(backup.keys("segments").await, copies);
    copies.extend(
        index.publish_blocks("only its end", &Vec::from_iter((0..=3_000).map(|at| at == 3_000))).await,
    );
    for _ in 0..3 {
        assert!(index.back_up(&backup).await.missing.is_empty());
        assert_eq!(backup.keys("segments").await, copies);
    }
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_segment_is_copied_and_named_until_it_is_mended_though_backups_are_cut_short() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    index.back_up(&backup).await;
    let keys = index.publish_blocks("copied", &[true]).await;
    let key = keys.first().unwrap().as_str();
    let sound = index.bucket.corrupt(key).await;
    let corrupt = index.bucket.get(key).await;
    let until_copied = async {
        while backup.keys("segments").await.is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! { _ = index.back_up(&backup) => panic!("it was not cut short"), () = until_copied => {} }
    for _ in 0..3 {
        assert_eq!(index.back_up(&backup).await.missing, keys);
    }
    let plan = backup.plan(&Bucket::new()).await;
    assert!(plan.missing == keys && plan.others.contains_key(&1) && backup.get(key).await == corrupt);

    index.bucket.direct.put(&key.into(), sound.clone().into()).await.unwrap();
    assert!(index.back_up(&backup).await.missing.is_empty() && backup.get(key).await == sound);
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_cut_short_at_any_moment_leaves_a_whole_one_while_objects_are_deleted_under_it() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    let mut with_copies = index.publish(0..1, true).await;
    let options = Options { keep: Some(1), segments: Some(Segments::Copies), ..Options::default() };
    let churn = async {
        for number in 1.. {
            let new = index.publish(number..number + 1, false).await;
            with_copies = index.merge(vec![with_copies, new]).await;
            index.replace_blob("counting").await;
            sleep(Duration::from_secs(1)).await;
        }
    };
    let backups = async {
        let (mut known, mut cut) = (index.try_back_up(&backup, options).await.unwrap().commit, 0);
        for millis in (0..6_000).step_by(60) {
            match timeout(Duration::from_millis(millis), index.try_back_up(&backup, options)).await {
                Ok(report) => known = report.unwrap().commit,
                Err(_) => cut += 1,
            }
            let restored = backup.restore().await;
            let snapshot = restored.catalog.latest();
            assert!(snapshot.seq() >= known && snapshot.segments().any(|it| !it.is_lost()));
            assert_eq!(restored.files().await, snapshot.alert_count());
        }
        assert!((10..95).contains(&cut), "{cut}");
    };
    tokio::select! { () = churn => {}, () = backups => {} }
}

#[tokio::test(start_paused = true)]
async fn ten_times_the_files_make_neither_an_incremental_backup_dearer_nor_detection_later() {
    leave_nothing_to_chance();
    let mut figures = Vec::new();
    for commits in [30, 300] {
        let (index, backup) =
            (Index::new(Config { chunks_per_checkpoint: 4, ..Config::default() }).await, Bucket::new());
        for commit in 0..commits {
            index.publish(commit * 1_000..(commit + 1) * 1_000, false).await;
            index.bucket.put(&format!("audit/{commit:04}/a")).await;
            let files = vec![file(AUDIT, format!("{commit:04}/a"), false)];
            index.commit(Command::Publish { files, segments: Vec::new(), alerts: Vec::new() }).await;
        }
        sleep(Duration::from_secs(60)).await;
        let first = index.back_up(&backup).await.copied;
        index.publish(9_000_000..9_000_010, false).await;
        let reads = || index.bucket.distant.reads() + backup.distant.reads();
        let (reads_before, next) = (reads(), index.back_up(&backup).await.copied);
        let (reads, began) = (reads() - reads_before, Instant::now());

        let (restored, filling) = backup.begin_restore().await;
        restored.publish(8_000_000..8_000_001, false).await;
        let detecting = began.elapsed();
        assert_eq!((filling.counter().read().bytes, restored.files().await), (0, commits * 1_000 + 11));
        filling.finish().await.unwrap();
        restored.assert_whole().await;
        println!(
            "{commits},000 files: first {first:?}; next {next:?}, {reads} reads; commits after {detecting:?}"
        );
        assert!(next.objects <= 3 && reads < 80 && detecting < Duration::from_secs(5));
        figures.push((first.bytes, reads));
    }
    let [(few_bytes, few_reads), (many_bytes, many_reads)] = figures[..] else { unreachable!() };
    assert!(many_bytes > 8 * few_bytes && many_reads < 2 * few_reads, "{figures:?}");
}

#[tokio::test(start_paused = true)]
async fn an_audit_record_is_copied_whether_it_is_not_indexed_yet_or_was_stored_years_late() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    for (key, is_indexed) in
        [("2026/03/a", true), ("2026/03/b", false), ("2027/01/a", false), ("1970/01/a", true)]
    {
        index.bucket.put(&format!("audit/{key}")).await;
        if is_indexed {
            let files = vec![file(AUDIT, key.into(), false)];
            index.commit(Command::Publish { files, segments: Vec::new(), alerts: Vec::new() }).await;
        }
        index.back_up(&backup).await;
        assert_eq!(backup.keys("audit").await, index.bucket.keys("audit").await);
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_index_itself_and_what_is_restored_from_the_newest_backup_may_replace_it() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    index.publish(0..1, false).await;
    index.back_up(&backup).await;
    let outdated = backup.restore().await;
    index.back_up(&backup).await;
    for stranger in [Index::new(restless()).await, outdated] {
        let refusal = stranger.try_back_up(&backup, Options::default()).await.unwrap_err().to_string();
        assert!(refusal.contains("holds a backup of another index"), "{refusal}");
    }
    let refusal = index.try_back_up(&index.bucket, Options::default()).await.unwrap_err().to_string();
    assert!(refusal.contains("neither empty nor a backup"), "{refusal}");
    assert!(backup.restore_to(&index.bucket, None).await.is_err());

    let heir = backup.restore().await;
    for number in 3..6 {
        heir.publish(number..number + 1, false).await;
        assert_eq!(heir.back_up(&backup).await.number, number);
    }
    assert_eq!(backup.restore().await.files().await, 4);
}

#[tokio::test(start_paused = true)]
async fn backups_of_an_index_that_lacks_objects_name_them_and_keep_the_last_whole_one() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    let old_rules = index.replace_blob("rules").await;
    index.back_up(&backup).await;
    index.publish(0..1, false).await;
    let mut lost = index.bucket.keys("alerts").await;
    lost.insert(index.replace_blob("rules").await);
    for key in &lost {
        index.bucket.delete(key).await;
    }
    for _ in 0..3 {
        assert_eq!(index.back_up(&backup).await.missing, lost);
    }
    let plan = backup.plan(&Bucket::new()).await;
    assert!(plan.missing == lost && plan.others.contains_key(&1));
    assert_eq!(backup.keys("blobs").await, [old_rules].into());

    for key in &lost {
        index.bucket.put(key).await;
    }
    assert!(index.back_up(&backup).await.missing.is_empty());
    backup.restore().await;
}

#[tokio::test(start_paused = true)]
async fn a_first_backup_of_many_alerts_goes_on_where_it_was_cut_short() {
    const BATCHES: u64 = 20_000;
    let (index, backup, mut alerts) = (Index::new(Config::default()).await, Bucket::new(), Vec::new());
    for _ in 0..BATCHES {
        alerts.push(AlertBatchMeta {
            object: index.upload(ObjectKind::Alerts).await,
            alerts: 1,
            summary: vec![1],
        });
    }
    index.commit(Command::Transact { registers: Vec::new(), alerts }).await;
    assert!(timeout(Duration::from_secs(16), index.back_up(&backup)).await.is_err());
    assert!(index.back_up(&backup).await.copied.objects < BATCHES * 2 / 3);
    assert_eq!(backup.keys("alerts").await.len() as u64, BATCHES);
}

#[tokio::test(start_paused = true)]
async fn a_restore_where_only_the_head_was_lost_keeps_the_segments_and_spares_their_successors() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    let (kept, merged) = (index.publish(0..1, false).await, index.publish(1..2, false).await);
    index.back_up(&backup).await;
    let successor = index.merge(vec![merged]).await;
    index.catalog.abort();
    sleep(Duration::from_secs(5)).await;
    index.bucket.delete("catalog/head").await;

    backup.plan(&index.bucket).await.begin(&Environment::system()).await.unwrap().finish().await.unwrap();
    let restored = Index::start(index.bucket.clone(), index.bucket.store(), restless()).await;
    let snapshot = restored.catalog.latest();
    assert_eq!([kept, merged].map(|id| snapshot.segment(id).unwrap().is_lost()), [false, true]);
    for number in 2..9 {
        restored.publish(number..number + 1, false).await;
    }
    restored.commit(Command::FenceUploads { born_before: u64::MAX }).await;
    assert_eq!(restored.catalog.ledger().orphans(ObjectKind::Segment, &[successor]).await.unwrap(), []);

    // It is no younger than those, but may hold an erased line.
    let batch = restored.catalog.ledger().alert_batches(0).try_next().await.unwrap().unwrap();
    let (replaces, object) = (batch.meta.object, restored.upload(ObjectKind::Alerts).await);
    let meta = AlertBatchMeta { object, ..batch.meta };
    restored.commit(Command::ReviseAlertBatch { position: batch.position, replaces, meta }).await;
    assert_eq!(restored.catalog.ledger().orphans(ObjectKind::Alerts, &[replaces]).await.unwrap(), [replaces]);

    // Nor is one that has expired.
    let expired = restored.catalog.ledger().alert_batches(1).try_next().await.unwrap().unwrap().meta.object;
    restored.expire(2).await;
    restored.commit(Command::NoteAlertTraces(vec![(expired, "somewhere".into())])).await;
    let orphans = restored.catalog.ledger().orphans(ObjectKind::Alerts, &[expired, successor]).await;
    assert_eq!(orphans.unwrap(), [expired]);

    // Elsewhere there is nothing to spare.
    restored.back_up(&backup).await;
    let elsewhere = backup.restore().await;
    elsewhere.commit(Command::FenceUploads { born_before: u64::MAX }).await;
    assert_eq!(
        elsewhere.catalog.ledger().orphans(ObjectKind::Segment, &[successor]).await.unwrap(),
        [successor]
    );
}

#[tokio::test(start_paused = true)]
async fn thousands_of_blobs_and_a_large_one_are_copied_once_and_whole() {
    let (index, backup, mut blobs) = (Index::new(Config::default()).await, Bucket::new(), Vec::new());
    for _ in 0..2_500 {
        blobs.push(index.upload(ObjectKind::Blob).await);
    }
    let (key, large) =
        (blobs[0].key(ObjectKind::Blob).into(), Vec::from_iter((0..3_000_000).map(|n: u32| (n % 251) as u8)));
    index.bucket.direct.put(&key, large.clone().into()).await.unwrap();
    let change = RegisterChange::Set { value: Default::default(), blobs };
    let registers = vec![RegisterUpdate { name: "pages".into(), expected: None, change }];
    index.commit(Command::Transact { registers, alerts: Vec::new() }).await;
    index.back_up(&backup).await;
    assert!(index.back_up(&backup).await.copied.objects < 5);
    assert!(backup.restore().await.bucket.direct.get(&key).await.unwrap().bytes().await.unwrap() == large);
}

#[tokio::test(start_paused = true)]
async fn a_restore_leaves_nothing_out_while_the_store_denies_having_what_it_lists() {
    let (index, backup, bucket) = (Index::new(restless()).await, Bucket::new(), Bucket::new());
    index.publish(0..1, false).await;
    index.bucket.put("audit/2026/a").await;
    index.back_up(&backup).await;
    let filling = backup.plan(&bucket).await.begin(&Environment::system()).await.unwrap();
    backup.distant.set_faults(Faults { misses_reads: true, ..Faults::s3() });
    let recover = async {
        sleep(Duration::from_secs(10)).await;
        backup.distant.set_faults(Faults::s3());
    };
    tokio::join!(filling.finish(), recover).0.unwrap();
    for folder in ["alerts", "audit"] {
        assert_eq!(bucket.keys(folder).await, index.bucket.keys(folder).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_in_place_replaces_what_has_been_emptied_or_changed() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    let segment = index.publish_blocks("copied", &[true]).await.pop_first().unwrap();
    index.publish(0..1, false).await;
    let mut emptied = index.bucket.keys("alerts").await;
    emptied.extend([index.replace_blob("rules").await, "audit/2026/a".into(), "cluster/key".into()]);
    for key in &emptied {
        index.bucket.put(key).await;
    }
    index.back_up(&backup).await;
    index.catalog.abort();
    sleep(Duration::from_secs(5)).await;
    index.bucket.delete("catalog/head").await;
    let sound = index.bucket.corrupt(&segment).await;
    for key in &emptied {
        index.bucket.direct.put(&key.as_str().into(), "".into()).await.unwrap();
    }
    backup.plan(&index.bucket).await.begin(&Environment::system()).await.unwrap().finish().await.unwrap();
    assert!(index.bucket.get(&segment).await == sound);
    for key in emptied {
        assert_eq!(index.bucket.get(&key).await, key.as_bytes());
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_does_not_expire_keeps_no_later_one_in_the_backup() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    for number in 0..3 {
        index.publish(number..number + 1, false).await;
    }
    index.back_up(&backup).await;
    for (position, left) in [(2, 2), (1, 1)] {
        let register = RegisterUpdate::set(format!("expiry{position}"), None, "");
        let batches = vec![ExpiredBatch { position, keep_object: false }];
        index.commit(Command::ExpireAlerts { register, batches }).await;
        index.back_up(&backup).await;
        index.back_up(&backup).await;
        assert_eq!(backup.keys("alerts").await.len(), left);
    }
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_restored_without_its_copies_keeps_the_backup_that_has_them() {
    let (index, backup, bucket) = (Index::new(restless()).await, Bucket::new(), Bucket::new());
    let first = index.publish(0..1, true).await;
    index.back_up(&backup).await;
    index.bucket.delete(&index.merge(vec![first]).await.key(ObjectKind::Segment)).await;
    index.back_up(&backup).await;
    backup.plan(&bucket).await.begin(&Environment::system()).await.unwrap().finish().await.unwrap();
    let restored = Index::start(bucket.clone(), bucket.store(), restless()).await;
    for _ in 0..2 {
        assert_eq!(restored.back_up(&backup).await.missing.len(), 1);
    }
    assert_eq!(backup.keys("segments").await, [first.key(ObjectKind::Segment)].into());
}

#[tokio::test(start_paused = true)]
async fn alerts_that_no_backup_has_do_not_keep_an_old_one_for_ever() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    index.back_up(&backup).await;
    index.publish(0..1, false).await;
    index.bucket.delete(index.bucket.keys("alerts").await.first().unwrap()).await;
    for _ in 0..3 {
        assert_eq!(index.back_up(&backup).await.missing.len(), 1);
    }
    assert_eq!(Vec::from_iter(backup.plan(&Bucket::new()).await.others.into_keys()), [3]);
}

#[tokio::test(start_paused = true)]
async fn the_last_copy_of_lines_that_have_become_a_gap_stays_until_that_is_dismissed() {
    // The gap of a file that never had a copy keeps no backup.
    for copied in [true, false] {
        let (index, backup) = (Index::new(restless()).await, Bucket::new());
        let lost = index.publish(0..1, copied).await;
        index.back_up(&backup).await;
        let old = index.catalog.ledger().file(SOURCE, "00000000").await.unwrap().unwrap();
        let takes = vec![old.take(Share::Unknown { checksums: Vec::new(), given: Vec::new() })];
        let (replaces, log) = (Some(old.file.id), Some(Succession { takes, ..Default::default() }));
        let files = vec![PublishedFile { replaces, log, ..file(SOURCE, old.file.key, true) }];
        let segments = vec![segment(index.upload(ObjectKind::Segment).await)];
        index.commit(Command::Publish { files, segments, alerts: Vec::new() }).await;
        index.commit(Command::Merge { inputs: vec![lost], output: None, dropped: Vec::new() }).await;
        let first_is_kept = async || {
            for _ in 0..3 {
                index.back_up(&backup).await;
            }
            backup.plan(&Bucket::new()).await.others.contains_key(&1)
        };
        assert_eq!(index.back_up(&backup).await.missing.contains(&lost.key(ObjectKind::Segment)), copied);
        assert_eq!(first_is_kept().await, copied);

        let gap = index.catalog.ledger().troubled_files(SOURCE).try_next().await.unwrap().unwrap();
        index.commit(Command::Amend { source: SOURCE, files: vec![gap.amend(Amend::ForgetIfGone)] }).await;
        assert!(!first_is_kept().await);
    }
}

#[tokio::test(start_paused = true)]
async fn what_is_damaged_in_the_backups_place_is_copied_again() {
    let damages: [fn(&mut Vec<u8>); 2] =
        [|it| it.truncate(it.len() / 2), |it| it.iter_mut().for_each(|byte| *byte ^= 1)];
    for (folder, damage) in
        ["segments", "catalog", "other", "audit"].into_iter().flat_map(|it| damages.map(|how| (it, how)))
    {
        let (index, backup) = (Index::new(restless()).await, Bucket::new());
        for key in ["cluster/identity", "audit/1/a"] {
            index.bucket.put(key).await;
        }
        for number in 0..10 {
            index.publish_blocks(&number.to_string(), &[true]).await;
        }
        sleep(Duration::from_secs(60)).await;
        index.back_up(&backup).await;
        for key in backup.keys(folder).await {
            let mut bytes = backup.get(&key).await;
            // An audit record has no checksum.
            (if folder == "audit" { damages[0] } else { damage })(&mut bytes);
            backup.direct.put(&key.into(), bytes.into()).await.unwrap();
        }
        assert!(index.back_up(&backup).await.missing.is_empty());
        let restored = Bucket::new();
        let filling = backup.plan(&restored).await.begin(&Environment::system()).await.unwrap();
        assert!(filling.finish().await.unwrap().is_empty(), "{folder}");
        for key in ["cluster/identity", "audit/1/a"] {
            assert_eq!(restored.get(key).await, key.as_bytes());
        }
        assert_eq!(
            Index::start(restored.clone(), restored.store(), Config::default()).await.files().await,
            10
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_sound_copy_that_was_only_written_again_is_not_replaced_by_a_corrupt_origin() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    let key = index.publish_blocks("a", &[true]).await.pop_first().unwrap();
    index.back_up(&backup).await;
    for key in backup.keys("").await {
        backup.direct.put(&key.as_str().into(), backup.get(&key).await.into()).await.unwrap();
    }
    let sound = index.bucket.corrupt(&key).await;
    assert!(index.back_up(&backup).await.missing.is_empty());
    assert_eq!(backup.get(&key).await, sound);
}

/// Its catalog has runs, and rows that are in none.
async fn with_all_kinds_of_object() -> Index {
    let index = Index::new(restless()).await;
    for commit in 0..21 {
        index.publish(commit..commit + 1, false).await;
    }
    index.bucket.put("audit/2026/a").await;
    index.bucket.put("cluster/authority.json").await;
    sleep(Duration::from_secs(60)).await;
    index
}

async fn assert_has_all_kinds_of_object(bucket: Bucket, case: &str) {
    for key in ["audit/2026/a", "cluster/authority.json"] {
        assert_eq!(bucket.get(key).await, key.as_bytes(), "{case}");
    }
    let restored = Index::start(bucket.clone(), bucket.store(), Config::default()).await;
    restored.catalog.ledger().check().await.expect(case);
    assert_eq!(restored.files().await, 21, "{case}");
}

#[tokio::test(start_paused = true)]
async fn a_bit_that_flips_on_its_way_into_a_backup_does_not_stay() {
    let of_index = ["audit/", "authority"].map(|keys| (true, Verb::Get, keys));
    let of_backup = ["audit/", "other/", "catalog/", "spoor-backup"].map(|keys| (false, Verb::Put, keys));
    for (is_index, verb, keys) in [&of_index[..], &of_backup, &[(false, Verb::Get, "spoor-backup")]].concat()
    {
        let (index, backup) = (with_all_kinds_of_object().await, Bucket::new());
        if keys == "spoor-backup" {
            index.back_up(&backup).await;
        }
        let faulty = if is_index { &index.bucket.distant } else { &backup.distant };
        faulty.flip_a_bit(verb, keys);
        index.try_back_up(&backup, Options::default()).await.expect(keys);
        assert!(faulty.has_flipped(), "{keys}");
        assert_has_all_kinds_of_object(backup.restore_afresh().await.unwrap(), keys).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_bit_that_flips_on_its_way_out_of_a_backup_does_not_stay() {
    let (index, backup) = (with_all_kinds_of_object().await, Bucket::new());
    index.back_up(&backup).await;
    let early = [(Verb::Get, "other/"), (Verb::Put, "authority"), (Verb::Put, "catalog/objects")];
    let late =
        [Verb::Get, Verb::Put].map(|verb| ["audit/", "catalog/objects"].map(|keys| (verb, keys))).concat();
    for (case, (verb, keys)) in early.into_iter().chain(late).enumerate() {
        let (bucket, system) = (Bucket::new(), Environment::system());
        let faulty = if verb == Verb::Get { &backup.distant } else { &bucket.distant };
        let plan = backup.plan(&bucket).await;
        if case < early.len() {
            faulty.flip_a_bit(verb, keys);
        }
        let filling = match plan.begin(&system).await {
            Ok(filling) => filling,
            Err(_) => backup.plan(&bucket).await.begin(&system).await.unwrap(),
        };
        if case >= early.len() {
            faulty.flip_a_bit(verb, keys);
        }
        assert_eq!(filling.finish().await.unwrap(), BTreeSet::new());
        assert!(faulty.has_flipped(), "{keys}");
        assert_has_all_kinds_of_object(bucket.clone(), keys).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_a_restore_names_as_missing_can_be_put_back() {
    let (index, backup, bucket) = (Index::new(restless()).await, Bucket::new(), Bucket::new());
    let id = index.publish(0..1, true).await;
    let key = id.key(ObjectKind::Segment);
    index.back_up(&backup).await;
    assert_eq!(backup.plan(&bucket).await.gaps(), []);
    backup.delete(&key).await;
    let plan = backup.plan(&bucket).await;
    assert_eq!(plan.gaps().len(), 1);
    let filling = plan.begin(&Environment::system()).await.unwrap();
    assert_eq!(filling.finish().await.unwrap(), [key.clone()].into());

    bucket.put(&key).await;
    let restored = Index::start(bucket.clone(), bucket.store(), restless()).await;
    assert!(restored.catalog.latest().segment(id).unwrap().damaged.is_some());
    restored.commit(Command::FenceUploads { born_before: u64::MAX }).await;
    assert_eq!(restored.catalog.ledger().orphans(ObjectKind::Segment, &[id]).await.unwrap(), []);
    restored.commit(Command::MarkSound { segment: id }).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_names_every_lost_segment_that_its_own_backup_took() {
    for settings in [[Segments::All, Segments::Copies], [Segments::Copies, Segments::All]] {
        let (index, backup) = (Index::new(restless()).await, Bucket::new());
        let keys = index.publish_blocks("in place", &[false]).await;
        for segments in settings.map(Some) {
            index.try_back_up(&backup, Options { segments, ..Options::default() }).await.unwrap();
        }
        for key in &keys {
            backup.delete(key).await;
        }
        for (segments, number) in settings.into_iter().zip(1..) {
            let restore = backup.restore_to(&Bucket::new(), Some(number)).await.unwrap();
            let Restore::New(plan) = restore else { panic!("it has begun") };
            let named = plan.begin(&Environment::system()).await.unwrap().finish().await.unwrap();
            assert_eq!(named, if segments == Segments::All { keys.clone() } else { BTreeSet::new() });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn backups_name_a_deleted_authority_and_keep_the_last_one_that_has_it() {
    const AUTHORITY: &str = "cluster/authority.json";
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    for key in [AUTHORITY, "a note"] {
        index.bucket.put(key).await;
    }
    index.back_up(&backup).await;
    for key in [AUTHORITY, "a note"] {
        index.bucket.delete(key).await;
    }
    for _ in 0..3 {
        assert_eq!(index.back_up(&backup).await.missing, [AUTHORITY.into()].into());
    }
    let bucket = Bucket::new();
    let Restore::New(plan) = backup.restore_to(&bucket, Some(1)).await.unwrap() else {
        panic!("it has begun")
    };
    plan.begin(&Environment::system()).await.unwrap().finish().await.unwrap();
    assert_eq!(bucket.get(AUTHORITY).await, AUTHORITY.as_bytes());

    index.bucket.put(AUTHORITY).await;
    assert!(index.back_up(&backup).await.missing.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_all_segments_names_those_that_await_their_rebuild() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    let lost = index.publish(0..1, false).await.key(ObjectKind::Segment);
    index.back_up(&backup).await;
    let restored = backup.restore().await;
    assert_eq!(restored.back_up(&Bucket::new()).await.missing, [].into());
    let all = Options { segments: Some(Segments::All), ..Options::default() };
    assert_eq!(restored.try_back_up(&Bucket::new(), all).await.unwrap().missing, [lost].into());
}

#[tokio::test(start_paused = true)]
async fn a_lost_trace_is_named_and_costs_only_itself() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    let lasting = BTreeSet::from(["rule-texts/1", "traces/1"].map(String::from));
    for key in &lasting {
        index.bucket.put(key).await;
    }
    index.back_up(&backup).await;
    for key in &lasting {
        index.bucket.delete(key).await;
    }
    for _ in 0..3 {
        assert_eq!(index.back_up(&backup).await.missing, lasting);
    }
    assert!(backup.restore().await.bucket.keys("").await.is_superset(&lasting));

    for key in &lasting {
        backup.delete(key).await;
    }
    assert_eq!(backup.begin_restore().await.1.finish().await.unwrap(), lasting);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_become_a_trial_backs_up_only_to_a_place_of_its_own() {
    let (index, originals, own) = (Index::new(restless()).await, Bucket::new(), Bucket::new());
    index.back_up(&originals).await;
    // A copy by other tools has the same past.
    let registers = vec![RegisterUpdate::set(spoor_catalog::Snapshot::TRIAL, None, "")];
    index.commit(Command::Transact { registers, alerts: Vec::new() }).await;
    assert!(matches!(index.try_back_up(&originals, Options::default()).await, Err(Error::Refused(_))));
    for number in 1..=2 {
        assert_eq!(index.back_up(&own).await.number, number);
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_indexs_own_folders_are_backed_up() {
    for url in ["s3://shared/audit", "s3://shared/prefix/audit", "/var/spoor/audit"] {
        let (bucket, backup) = (Bucket::new(), Bucket::new());
        let index = Index::start(bucket.clone(), bucket.store(), restless()).await;
        let (name, url, settings) = ("_audit".into(), url.into(), Default::default());
        index.commit(Command::AddSource { name, url, added_at: Timestamp(0), settings }).await;
        // As 0.5.0 allowed.
        let (name, url, settings) = (
            "a".into(),
            index.catalog.latest().sources().next().unwrap().source.url.replace("audit", "cluster"),
            Default::default(),
        );
        index.commit(Command::AddSource { name, url, added_at: Timestamp(0), settings }).await;
        let own = BTreeSet::from(["cluster/authority.json", "rule-texts/1", "traces/1"].map(String::from));
        for key in own.iter().map(String::as_str).chain(["former-logs/a.log", "b.log", "cluster/logs/c.log"])
        {
            bucket.put(key).await;
        }
        assert!(index.back_up(&backup).await.missing.is_empty());
        let mut keys = backup.restore().await.bucket.keys("").await;
        keys.retain(|key| !key.starts_with("catalog/"));
        assert_eq!(keys, own);
    }
}

#[tokio::test(start_paused = true)]
async fn the_way_to_a_backup_does_not_stay_in_the_restored_catalog() {
    let (index, backup, bucket) = (Index::new(restless()).await, Bucket::new(), Bucket::new());
    index.back_up(&backup).await;
    let mut plan = backup.plan(&bucket).await;
    plan.restored.access.external_id = Some("secret".into());
    plan.begin(&Environment::system()).await.unwrap().finish().await.unwrap();
    let restored = Index::start(bucket.clone(), bucket.store(), restless()).await;
    assert_eq!(spoor_backup::Restored::of(&restored.catalog.latest()).unwrap().access.external_id, None);
}

impl Index {
    async fn restart(&mut self, config: Config) {
        self.catalog.abort();
        sleep(Duration::from_secs(5)).await;
        *self = Self::start(self.bucket.clone(), self.bucket.store(), config).await;
        let name = format!("restart {}", environment().random());
        self.commit(Command::Transact {
            registers: vec![RegisterUpdate::set(name, None, "")],
            alerts: Vec::new(),
        })
        .await;
    }

    async fn expire(&self, position: u64) {
        let register = RegisterUpdate::set(format!("expiry{position}"), None, "");
        let batches = vec![ExpiredBatch { position, keep_object: false }];
        self.commit(Command::ExpireAlerts { register, batches }).await;
    }
}

impl Bucket {
    async fn copy(&self) -> Self {
        let copy = Self::new();
        for key in self.keys("").await {
            copy.direct.put(&key.as_str().into(), self.get(&key).await.into()).await.unwrap();
        }
        copy
    }
}

#[tokio::test(start_paused = true)]
async fn backups_go_on_after_any_number_of_leaders_but_not_from_another_history() {
    let (mut index, [whole, cut, old]) =
        (Index::new(Config::default()).await, [(); 3].map(|()| Bucket::new()));
    index.publish(0..1, true).await;
    index.back_up(&whole).await;
    let bucket = index.bucket.copy().await;
    index.back_up(&whole).await;
    let until_begun = async {
        while cut.keys("").await.is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! { _ = index.back_up(&cut) => panic!("it was not cut short"), () = until_begun => {} }
    // As 0.5.0 has left it.
    index.back_up(&old).await;
    let mut manifest: serde_json::Value =
        serde_json::from_slice(&old.get("spoor-backup.json").await).unwrap();
    manifest.as_object_mut().unwrap().remove("place");
    old.direct.put(&"spoor-backup.json".into(), manifest.to_string().into()).await.unwrap();

    let mut rolled_back = Index::start(bucket.clone(), bucket.store(), Config::default()).await;
    for _ in 0..40 {
        index.restart(Config::default()).await;
        rolled_back.restart(Config::default()).await;
    }
    for (place, number) in [(&old, 2), (&whole, 3), (&cut, 1)] {
        assert!(matches!(rolled_back.try_back_up(place, Options::default()).await, Err(Error::Refused(_))));
        assert_eq!(index.back_up(place).await.number, number);
    }
}

#[tokio::test(start_paused = true)]
async fn later_backups_spare_what_an_interrupted_restore_reads_until_it_ends_or_is_abandoned() {
    struct LongAgo;

    impl spoor_model::Clock for LongAgo {
        fn now(&self) -> Timestamp {
            Timestamp(0)
        }
    }

    for is_abandoned in [false, true] {
        let (index, backup, bucket) = (Index::new(restless()).await, Bucket::new(), Bucket::new());
        let first = index.publish(0..1, true).await;
        index.back_up(&backup).await;
        let (plan, late) = (backup.plan(&bucket).await, backup.plan(&Bucket::new()).await);
        let began = if is_abandoned { Environment::seeded(1, Arc::new(LongAgo)) } else { environment() };
        assert!(plan.hold(&began).await.unwrap().is_none());
        drop(plan.begin(&environment()).await.unwrap());
        let merged = index.merge(vec![first]).await;
        index.expire(1).await;
        for number in 2..5 {
            let spared = index.back_up(&backup).await.spared;
            assert_eq!(
                matches!(spared[..], [Spared::Restore { number: 1, .. }]),
                !is_abandoned && number > 2
            );
        }
        if !is_abandoned {
            let Ok(Restore::Begun(filling, _)) = backup.restore_to(&bucket, None).await else {
                panic!("it cannot go on")
            };
            assert_eq!(filling.finish().await.unwrap(), [].into());
            Index::start(bucket.clone(), bucket.store(), Config::default()).await.assert_whole().await;
            assert_eq!(index.back_up(&backup).await.spared, []);
        }
        assert!(matches!(late.hold(&environment()).await, Err(Error::Refused(_))));
        assert_eq!(backup.keys("segments").await, [merged.key(ObjectKind::Segment)].into());
        assert_eq!(&backup.keys("alerts").await | &backup.keys("holds").await, [].into());
    }
}

#[tokio::test(start_paused = true)]
async fn the_way_back_from_an_upgrade_stays_until_it_is_dropped_and_keeps_only_its_own_alerts() {
    let format = spoor_catalog::latest_format() - 1;
    let (mut index, backup) =
        (Index::new(Config { latest_format: format, ..restless() }).await, Bucket::new());
    index.publish(0..1, false).await;
    for _ in 0..2 {
        index.back_up(&backup).await;
    }
    let old_alerts = backup.keys("alerts").await;
    index.restart(restless()).await;
    while index.catalog.format() == format {
        sleep(Duration::from_secs(1)).await;
    }
    let batch = index.catalog.ledger().alert_batches(0).try_next().await.unwrap().unwrap();
    let meta = AlertBatchMeta { object: index.upload(ObjectKind::Alerts).await, ..batch.meta };
    index.commit(Command::ReviseAlertBatch { position: 1, replaces: batch.meta.object, meta }).await;
    let object = index.upload(ObjectKind::Alerts).await;
    let alerts = vec![AlertBatchMeta { object, alerts: 1, summary: vec![1] }];
    index.commit(Command::Transact { registers: Vec::new(), alerts }).await;
    index.back_up(&backup).await;
    index.expire(1).await;
    index.expire(2).await;
    for _ in 0..3 {
        assert_eq!(index.back_up(&backup).await.spared, [Spared::Upgrade { number: 2, format }]);
    }
    let kept = backup.keys("alerts").await;
    assert!(kept.is_superset(&old_alerts) && !kept.contains(&object.key(ObjectKind::Alerts)));
    let [from, to] = [backup.store(), Bucket::new().store()].map(|store| (String::new(), store));
    let Ok(Restore::New(plan)) = Restore::open(from, to, Some(2), format).await else {
        panic!("no way back")
    };
    assert_eq!(plan.begin(&environment()).await.unwrap().finish().await.unwrap(), [].into());

    let options = Options { drop_old_formats: true, ..Options::default() };
    assert_eq!(index.try_back_up(&backup, options).await.unwrap().spared, []);
    assert_eq!(backup.keys("alerts").await, [].into());
}

#[tokio::test(start_paused = true)]
async fn traces_are_copied_many_at_once_and_nodes_start_before_they_are_restored() {
    let (index, backup, bucket) = (Index::new(Config::default()).await, Bucket::new(), Bucket::new());
    for number in 0..2_000 {
        index.bucket.put(&format!("traces/{number}")).await;
    }
    let began = Instant::now();
    index.back_up(&backup).await;
    assert!(began.elapsed() < Duration::from_secs(60), "{:?}", began.elapsed());
    // Written again, the one as it was and the other damaged.
    index.bucket.put("traces/1").await;
    index.bucket.direct.put(&"traces/2".into(), "damaged".into()).await.unwrap();
    assert!(index.back_up(&backup).await.copied.objects < 5);
    assert_eq!((backup.keys("other").await.len(), backup.get("traces/2").await), (1, b"traces/2".into()));

    let filling = backup.plan(&bucket).await.begin(&environment()).await.unwrap();
    assert_eq!(bucket.keys("traces").await, ["traces/2".into()].into());
    let (store, _) = Restoring::follow(bucket.store(), |_, _| Ok(backup.store())).await.unwrap();
    assert_eq!(spoor_store::Reader::from(store).whole(&"traces/7".into()).await.unwrap(), "traces/7");
    assert_eq!(filling.finish().await.unwrap(), [].into());
    assert_eq!(bucket.keys("traces").await, index.bucket.keys("traces").await);
}

#[tokio::test(start_paused = true)]
async fn a_lost_copy_of_the_nodes_own_objects_costs_only_itself() {
    let (index, backup) = (Index::new(restless()).await, Bucket::new());
    index.publish(0..1, true).await;
    index.bucket.put("cluster/clock").await;
    index.back_up(&backup).await;
    backup.delete(backup.keys("other").await.first().unwrap()).await;
    let (restored, filling) = backup.begin_restore().await;
    assert_eq!(filling.finish().await.unwrap(), ["cluster/clock".into()].into());
    restored.assert_whole().await;
}
