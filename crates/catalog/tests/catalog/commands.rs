//! What each command does, and when it is refused.

use futures::TryStreamExt;
use spoor_catalog::{
    Amend, Catalog, Clue, Command, CommitError, FileFailure, FileOutcome, Guard, Kept, PublishedFile,
    Refusal, RegisterChange, RegisterUpdate, Succession,
};
use spoor_model::{FileId, ObjectId, ObjectKind, SourceId, SourceSettings, TimeRange, Timestamp};

use crate::fixture::*;

async fn follower() -> (Vec<Node>, Catalog) {
    let nodes = Cluster::new().start_all(2).await;
    let follower = nodes[1].catalog.clone();
    (nodes, follower)
}

async fn refusal(catalog: &Catalog, command: Command) -> Refusal {
    match catalog.commit(command).await {
        Err(CommitError::Refused(refusal)) => refusal,
        other => panic!("not refused: {other:?}"),
    }
}

fn hidden(catalog: &Catalog, segment: u64) -> Vec<u64> {
    catalog.latest().segment(object(segment)).unwrap().hidden.iter().map(|file| file.0).collect()
}

#[tokio::test(start_paused = true)]
async fn sources_have_unique_names_and_ids_that_never_return() {
    let (_nodes, catalog) = follower().await;
    assert_eq!(refusal(&catalog, add_source("logs")).await, Refusal::SourceExists("logs".into()));
    let settings = SourceSettings { retention_days: Some(7), ..Default::default() };
    let update =
        Command::UpdateSource { id: SOURCE, replaces: Default::default(), settings: settings.clone() };
    catalog.commit(update.clone()).await.unwrap();
    assert_eq!(refusal(&catalog, update).await, Refusal::SourceChanged(SOURCE));
    for from in [9, 5] {
        catalog.commit(Command::Retain { source: SOURCE, from: Timestamp(from) }).await.unwrap();
    }
    let state = catalog.latest().source(SOURCE).unwrap().clone();
    assert_eq!((&state.source.settings, state.retained_from), (&settings, Timestamp(9)));

    catalog.commit(Command::RemoveSource { id: SOURCE }).await.unwrap();
    catalog.commit(add_source("logs")).await.unwrap();
    assert_eq!(catalog.latest().source_named("logs").unwrap().source.id, SourceId(2));
    assert_eq!(refusal(&catalog, publish("a", 1, None)).await, Refusal::UnknownSource(SOURCE));
}

#[tokio::test(start_paused = true)]
async fn a_file_is_published_once_and_a_refused_commit_leaves_nothing() {
    let (_nodes, catalog) = follower().await;
    catalog.commit(publish("a", 1, None)).await.unwrap();
    let before = catalog.latest();
    catalog.commit(publish("a", 1, None)).await.unwrap();
    let (files, segments) = (vec![file("b", 2, None), file("a", 3, None)], vec![segment(2)]);
    let rival = Command::Publish { files, segments, alerts: vec![alert_batch(2)] };
    assert_eq!(refusal(&catalog, rival).await, Refusal::FilesChanged(vec![FileId(3)]));
    let files = vec![file("b", 2, None), file("b", 3, None)];
    let twice = Command::Publish { files, segments: vec![], alerts: vec![] };
    assert!(matches!(refusal(&catalog, twice).await, Refusal::Invalid(_)));
    assert_eq!(catalog.confirmed().await.unwrap(), before);
    assert_eq!((before.segment_count(), before.alert_count(), all_files(&catalog).await.len()), (1, 2, 1));
}

#[tokio::test(start_paused = true)]
async fn the_fence_of_lists_keeps_out_only_lines_that_are_new_to_the_ledger() {
    let (_nodes, catalog) = follower().await;
    let read = |key, id| {
        let mut new = file(key, id, None);
        new.facts.read_as_of = Some(catalog.latest().seq());
        new
    };
    let publish = |new: PublishedFile| {
        let has_lines = new.outcome.records() > 0;
        let segments = Vec::from_iter(has_lines.then(|| segment(new.file.id.0)));
        Command::Publish { files: vec![new], segments, alerts: vec![] }
    };
    catalog.commit(publish(read("a", 1))).await.unwrap();
    let fence = RegisterUpdate::set(spoor_catalog::Snapshot::LIST_FENCE, None, 9u64.to_le_bytes().to_vec());
    catalog.commit(Command::Transact { registers: vec![fence], alerts: vec![] }).await.unwrap();
    assert_eq!(refusal(&catalog, publish(read("b", 2))).await, Refusal::FilesChanged(vec![FileId(2)]));

    let old = all_files(&catalog).await.remove(0);
    let log = Succession { takes: vec![old.take(spoor_catalog::Share::Whole)], ..Succession::default() };
    let mut moved = PublishedFile { log: Some(log), ..read("moved", 3) };
    moved.facts.stream = with_text(3, 1_000).stream;
    assert_eq!(refusal(&catalog, publish(moved.clone())).await, Refusal::FilesChanged(vec![FileId(3)]));
    moved.file.version = old.file.version;
    catalog.commit(publish(moved)).await.unwrap();
    for (key, id, outcome) in [("old", 4, FileOutcome::Expired), ("memory", 5, FileOutcome::Forgotten)] {
        catalog.commit(publish(PublishedFile { outcome, ..read(key, id) })).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_file_is_hidden_wherever_merges_take_it() {
    let (_nodes, catalog) = follower().await;
    for command in
        [publish("a", 1, None), publish("b", 2, None), merge(&[1, 2], 10, &[]), merge(&[10], 11, &[])]
    {
        catalog.commit(command).await.unwrap();
    }
    let before = catalog.latest();
    catalog.commit(publish("a", 3, Some(1))).await.unwrap();
    assert_eq!(hidden(&catalog, 11), [1]);
    // A merge that began here drops file 1, and must inherit file 2.
    catalog.commit(publish("b", 4, Some(2))).await.unwrap();
    catalog.commit(merge(&[11], 12, &[1])).await.unwrap();
    assert_eq!(hidden(&catalog, 12), [2]);
    assert_eq!(catalog.ledger().live_segment(object(1)).await.unwrap(), Some(object(12)));
    assert_eq!(refusal(&catalog, merge(&[3, 11], 13, &[])).await, Refusal::SegmentGone(object(11)));

    let entry = catalog.ledger().file(SOURCE, "a").await.unwrap().unwrap();
    assert_eq!((entry.file.id, entry.alerts), (FileId(3), vec![object(1), object(3)]));
    assert_eq!(catalog.latest().source(SOURCE).unwrap().totals.records, 20);

    let rewound = catalog.at(before.seq()).await.unwrap().unwrap();
    assert!(rewound.segments().eq(before.segments()));
    catalog.commit(Command::Forget { through: before.seq() + 1 }).await.unwrap();
    assert_eq!(catalog.at(before.seq()).await.unwrap(), None);
    assert_eq!(catalog.at(1_000).await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn failed_files_are_counted_and_listed_until_replaced_or_forgotten() {
    let (_nodes, catalog) = follower().await;
    let outcome = FileOutcome::Failed(FileFailure::Content { cause: "cut short".into(), settings: 4 });
    let files = [("a", 1), ("b", 2), ("c", 3)]
        .map(|(key, id)| PublishedFile { outcome: outcome.clone(), ..file(key, id, None) });
    catalog.commit(Command::Publish { files: files.into(), segments: vec![], alerts: vec![] }).await.unwrap();
    catalog.commit(publish("a", 4, Some(1))).await.unwrap();
    catalog.commit(amend("b", 2, Amend::Forget)).await.unwrap();
    catalog.commit(amend("a", 1, Amend::Forget)).await.unwrap();

    let failed: Vec<_> = catalog.ledger().troubled_files(SOURCE).try_collect().await.unwrap();
    assert_eq!(
        Vec::from_iter(failed.iter().map(|entry| (&*entry.file.key, &entry.outcome))),
        [("c", &outcome)]
    );
    let totals = catalog.latest().source(SOURCE).unwrap().totals;
    assert_eq!((totals.files_indexed, totals.files_failed), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn an_object_is_an_orphan_only_once_nothing_names_it_or_can() {
    let (_nodes, catalog) = follower().await;
    for command in [publish("a", 1, None), merge(&[1], 2, &[])] {
        catalog.commit(command).await.unwrap();
    }
    let young = ObjectId { born: 2, random: 4 };
    let orphans =
        async |kind| catalog.ledger().orphans(kind, &[object(1), object(2), object(3), young]).await.unwrap();
    assert_eq!(orphans(ObjectKind::Segment).await, []);
    catalog.commit(Command::FenceUploads { born_before: 2 }).await.unwrap();
    assert_eq!(orphans(ObjectKind::Segment).await, [object(3)]);
    assert_eq!(orphans(ObjectKind::Alerts).await, [object(2), object(3)]);
    assert_eq!(refusal(&catalog, publish("b", 3, None)).await, Refusal::Fenced(object(3)));
    assert_eq!(refusal(&catalog, merge(&[2], 3, &[])).await, Refusal::Fenced(object(3)));
    catalog.commit(Command::Forget { through: catalog.latest().seq() }).await.unwrap();
    assert_eq!(orphans(ObjectKind::Segment).await, [object(1), object(3)]);
}

#[tokio::test(start_paused = true)]
async fn a_transaction_changes_all_its_registers_or_none() {
    let (_nodes, catalog) = follower().await;
    let set = |name: &str, expected, blobs: &[u64]| {
        let change =
            RegisterChange::Set { value: "v".into(), blobs: blobs.iter().copied().map(object).collect() };
        RegisterUpdate { name: name.into(), expected, change }
    };
    let transact = |registers, batch| Command::Transact { registers, alerts: vec![alert_batch(batch)] };
    let first =
        catalog.commit(transact(vec![set("x/a", None, &[1, 2]), set("y", None, &[])], 1)).await.unwrap();
    let stale = transact(vec![set("x/b", None, &[]), set("x/a", None, &[])], 2);
    assert_eq!(refusal(&catalog, stale).await, Refusal::RegisterChanged("x/a".into()));
    let huge = RegisterUpdate::set("z", None, vec![0; RegisterUpdate::MAX_VALUE_BYTES + 1]);
    assert!(matches!(refusal(&catalog, transact(vec![huge], 2)).await, Refusal::Invalid(_)));
    catalog.commit(transact(vec![set("x/a", Some(first.seq), &[2, 3])], 3)).await.unwrap();

    let snapshot = catalog.latest();
    assert_eq!(Vec::from_iter(snapshot.registers("x/").map(|(name, _)| name)), ["x/a"]);
    assert_eq!(Vec::from_iter(snapshot.retired().map(|retired| retired.objects.clone())), [[object(1)]]);
    let batches: Vec<_> = catalog.ledger().alert_batches(0).try_collect().await.unwrap();
    let batches = Vec::from_iter(batches.iter().map(|batch| (batch.position, batch.meta.object)));
    assert_eq!(batches, [(1, object(1)), (2, object(3))]);
}

#[tokio::test(start_paused = true)]
async fn a_blob_that_registers_of_one_kind_share_is_retired_by_the_last() {
    let (_nodes, catalog) = follower().await;
    let retired_by = async |updates: &[(&str, &[u64])]| {
        let set = |(name, blobs): &(&str, &[u64])| RegisterUpdate {
            name: (*name).into(),
            expected: catalog.latest().register(name).map(|it| it.version),
            change: RegisterChange::Set {
                value: "v".into(),
                blobs: blobs.iter().copied().map(object).collect(),
            },
        };
        let registers = updates.iter().map(set).collect();
        catalog.commit(Command::Transact { registers, alerts: Vec::new() }).await.unwrap();
        Vec::from_iter(catalog.latest().retired().flat_map(|retired| retired.objects.clone()))
    };
    assert_eq!(retired_by(&[("x", &[1, 2])]).await, []);
    assert_eq!(retired_by(&[("x", &[]), ("x/a", &[1, 2]), ("x/b", &[2])]).await, []);
    assert_eq!(retired_by(&[("x/a", &[])]).await, [object(1)]);
    assert_eq!(retired_by(&[("x/b", &[])]).await, [object(1), object(2)]);
}

#[tokio::test(start_paused = true)]
async fn a_followers_pin_holds_the_collector_back_until_it_is_dropped() {
    let (nodes, catalog) = follower().await;
    let snapshot = catalog.confirmed().await.unwrap();
    let pin = catalog.pin(&snapshot);
    let later = nodes[0].commit(publish("a", 1, None)).await.unwrap();
    seconds(60.0).await;
    assert_eq!(nodes[0].oldest_pin().await, Some(snapshot.seq()));
    drop(pin);
    seconds(1.0).await;
    assert_eq!(catalog.oldest_pin().await, Some(later.seq));
}

#[tokio::test(start_paused = true)]
async fn an_expired_alert_batch_keeps_its_position_and_hides_no_later_one() {
    let node = Cluster::tiny().start_all(1).await.remove(0);
    for number in 1..=40 {
        node.commit(publish(&number.to_string(), number, None)).await.unwrap();
    }
    let batches = vec![spoor_catalog::ExpiredBatch { position: 1, keep_object: false }];
    node.commit(Command::ExpireAlerts { register: RegisterUpdate::set("a", None, ""), batches })
        .await
        .unwrap();
    let batches: Vec<_> = node.ledger().alert_batches(0).try_collect().await.unwrap();
    assert!(batches.iter().map(|it| (it.position, it.is_expired())).eq((1..=40).map(|at| (at, at == 1))));
}

#[tokio::test(start_paused = true)]
async fn an_order_to_reindex_ends_only_with_a_count_of_none_that_was_taken_after_it() {
    let (_nodes, catalog) = follower().await;
    let due = async || {
        let state = catalog.latest().source(SOURCE).unwrap().clone();
        (
            all_files(&catalog).await.iter().filter(|entry| state.must_reindex(entry)).count(),
            state.files_to_reindex(),
        )
    };
    let count = |as_of, files| Command::CountReindexing { source: SOURCE, as_of, files };
    catalog.commit(publish("a", 1, None)).await.unwrap();
    let before = catalog.commit(publish("b", 2, None)).await.unwrap().seq;
    let order = catalog.commit(Command::Reindex { source: SOURCE, time: TimeRange::ALL }).await.unwrap().seq;
    catalog.commit(count(before, 0)).await.unwrap();
    assert_eq!(due().await, (2, 2));
    for command in [publish("c", 3, None), count(order, 2), publish("a", 4, Some(1))] {
        catalog.commit(command).await.unwrap();
    }
    assert_eq!(due().await, (1, 1));
    let kept = Kept { cause: "deleted".into(), may_pass: true };
    let last = catalog.commit(amend("b", 2, Amend::Keep { kept, gone: true })).await.unwrap().seq;
    assert_eq!(due().await, (0, 1));
    catalog.commit(count(last, 0)).await.unwrap();
    assert_eq!((due().await, hidden(&catalog, 2)), ((0, 0), vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_gap_is_not_narrowed_by_one_who_has_missed_a_failure() {
    let (_nodes, catalog) = follower().await;
    let fail = async |key, id: u64| {
        let outcome = FileOutcome::Failed(FileFailure::Content { cause: "binary".into(), settings: 4 });
        let mut failed = PublishedFile { outcome, ..file(key, id, None) };
        failed.file.version.modified = Timestamp::from_seconds(id as i64);
        catalog
            .commit(Command::Publish { files: vec![failed], segments: vec![], alerts: vec![] })
            .await
            .unwrap()
            .seq
    };
    let zones = 26 * 3_600;
    let end = || catalog.latest().source(SOURCE).unwrap().gap().map(|(time, _)| time.to.seconds() - zones);
    let bound = |as_of, until| Command::BoundUnread {
        source: SOURCE,
        as_of,
        time: TimeRange { from: Timestamp::MIN, to: Timestamp::from_seconds(until + zones) },
    };
    fail("a", 10).await;
    fail("c", 30).await;
    let stale = catalog.commit(amend("c", 30, Amend::Dismiss)).await.unwrap().seq;
    let current = fail("b", 20).await;
    catalog.commit(bound(stale, 11)).await.unwrap();
    assert_eq!(end(), Some(31));
    catalog.commit(bound(current, 21)).await.unwrap();
    assert_eq!(end(), Some(21));

    // One who has missed a failure's end must not have the last word either.
    fail("d", 40).await;
    let stale = catalog.commit(amend("d", 40, Amend::Dismiss)).await.unwrap().seq;
    let current = catalog.commit(amend("b", 20, Amend::Dismiss)).await.unwrap().seq;
    let is_tight = || catalog.latest().source(SOURCE).unwrap().unread.is_tight;
    catalog.commit(bound(stale, 21)).await.unwrap();
    assert!(!is_tight());
    catalog.commit(bound(current, 11)).await.unwrap();
    assert_eq!((end(), is_tight()), (Some(11), true));
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_moves_does_not_hide_a_newer_one_from_a_guard() {
    let (_nodes, catalog) = follower().await;
    let with_clue = |key, stream, newest: Option<u64>| {
        let guard = newest.map_or(Guard::None, Guard::Any);
        let log = Some(Succession { clues: vec![Clue { hash: 7, guard }], ..Succession::default() });
        let files = vec![PublishedFile { log, ..file(key, stream, None) }];
        Command::Publish { files, segments: Vec::new(), alerts: Vec::new() }
    };
    for (key, stream, newest) in [("log.1", 1, Some(0)), ("log", 2, Some(1)), ("log.2", 1, None)] {
        catalog.commit(with_clue(key, stream, newest)).await.unwrap();
    }
    assert_eq!(
        refusal(&catalog, with_clue("copy", 3, Some(1))).await,
        Refusal::FilesChanged(vec![FileId(3)])
    );
}

#[tokio::test(start_paused = true)]
async fn a_limited_view_finds_no_hidden_source_and_hides_none_from_others() {
    let node = Cluster::new().start("node").await;
    for name in ["logs", "logs/inner"] {
        node.commit(add_source(name)).await.unwrap();
    }
    // As one that has just been loaded, it has no index of its sources yet.
    let whole: spoor_catalog::Snapshot =
        postcard::from_bytes(&postcard::to_stdvec(&*node.latest()).unwrap()).unwrap();
    let found = |it: &spoor_catalog::Snapshot| {
        let holders = it.sources_at_or_above("s3://logs/inner/key").count();
        (
            it.source_named("logs").is_some(),
            holders,
            it.sources_below("s3://logs").count(),
            it.nestings().len(),
        )
    };
    assert_eq!(found(&whole.with_sources(|it| it.name != "logs")), (false, 1, 1, 0));
    assert_eq!(found(&whole.with_sources(|it| it.name == "logs")), (true, 1, 0, 0));
    assert_eq!(found(&whole), (true, 2, 1, 1));
}
