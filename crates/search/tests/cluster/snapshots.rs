//! An answer is that of one confirmed snapshot, whatever the node knew when it began.

use futures::StreamExt;
use spoor_catalog::{Command, Unrebuilt};
use spoor_search::*;
use spoor_store::testing::Faults;

use crate::answers::mixed;
use crate::logs::{BUSY, Entry, at, file, in_time_order, scan};
use crate::rig::{Answer, Rig, request};

fn page(limit: u64, cursor: Option<String>) -> SearchRequest {
    SearchRequest { limit: Some(limit), cursor, ..request(BUSY) }
}

/// From the bucket too, which a node that misses its leader polls, and so would not be behind.
async fn cut_off_anew(rig: &Rig) {
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    rig.network.isolate(&rig.nodes[2].address);
    rig.nodes[2].catalog_store.set_faults(Faults { cut_off: true, ..Faults::s3() });
}

#[tokio::test(start_paused = true)]
async fn probes_begun_on_a_stale_catalog_are_corrected_for_every_kind_of_change() {
    for workers in [None, Some(1), Some(150)] {
        let mut rig = mixed(Config::default()).await;
        let check = async |rig: &Rig| {
            assert!(rig.nodes[2].catalog.latest().seq() < rig.nodes[0].catalog.latest().seq());
            rig.network.heal();
            rig.nodes[2].catalog_store.set_faults(Faults::s3());
            let asked = SearchRequest {
                tuning: Tuning { workers, hedging: true, ..Tuning::default() },
                ..request(BUSY)
            };
            rig.search(asked).await.assert_exact(&scan(&rig.entries, |entry| entry.address == BUSY));
            cut_off_anew(rig).await;
        };
        cut_off_anew(&rig).await;

        let inputs = rig.publish(vec![vec![file(30, 50, 0..2000)], vec![file(31, 50, 0..2000)]]).await;
        check(&rig).await;
        rig.merge(&inputs).await;
        check(&rig).await;
        rig.publish(vec![vec![file(30, 20, 0..2000)]]).await;
        check(&rig).await;
        rig.commit(Command::Retain { source: rig.source("auth"), from: at(800) }).await;
        rig.entries.retain(|entry| entry.source != "auth" || entry.second >= 800);
        check(&rig).await;
        rig.add_source("zeek").await;
        let added = file(40, 20, 0..2000).into_iter().map(|entry| Entry { source: "zeek", ..entry });
        rig.publish(vec![vec![added.collect()]]).await;
        check(&rig).await;
        rig.commit(Command::RemoveSource { id: rig.source("web") }).await;
        rig.entries.retain(|entry| entry.source != "web");
        check(&rig).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cursor_goes_on_across_a_merge_and_names_a_file_replaced_meanwhile() {
    let mut rig = Rig::new(2).await;
    let inputs = rig.publish((0..4).map(|n| vec![file(n, 40, 0..1000)]).collect()).await;
    let expected = scan(&rig.entries, |entry| entry.address == BUSY);
    let first = rig.search(page(30, None)).await;
    rig.merge(&inputs).await;
    rig.search(page(100, first.summary.cursor.clone())).await.assert_exact(&expected[30..]);

    rig.publish(vec![vec![file(0, 60, 0..2000)]]).await;
    let rest = rig.search(page(100, first.summary.cursor)).await;
    rest.assert_honestly_partial(&expected[30..]);
    for gap in &rest.summary.uncovered {
        assert_eq!((gap.code, gap.file.as_deref()), (spoor_search::GapCode::FileChanged, Some("00000.log")));
        assert_eq!(gap.reason, "log file 00000.log: changed");
    }
}

#[tokio::test(start_paused = true)]
async fn all_pages_together_keep_to_the_querys_own_limit() {
    let rig = mixed(Config::default()).await;
    let query = format!("{BUSY} | limit 7");
    let whole = rig.search(request(&query)).await;
    assert_eq!((whole.lines.len(), whole.summary.cursor), (7, None));
    for size in [1, 3, 7, 8] {
        let (mut lines, mut cursor) = (Vec::new(), None);
        while lines.len() <= 7 && (lines.is_empty() || cursor.is_some()) {
            let page = rig.search(SearchRequest { limit: Some(size), cursor, ..request(&query) }).await;
            lines.extend(page.lines);
            cursor = page.summary.cursor;
        }
        assert_eq!(lines, whole.lines, "in pages of {size}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cursor_gives_nothing_of_a_source_that_is_forbidden_or_has_been_removed() {
    let rig = mixed(Config::default()).await;
    let cursor = rig.search(page(1, None)).await.summary.cursor;
    let only_auth =
        |answer: Answer| !answer.lines.is_empty() && answer.lines.iter().all(|line| line.1 == "auth");
    let narrowed =
        SearchRequest { default_sources: Some(["auth".into()].into()), ..page(5000, cursor.clone()) };
    assert!(only_auth(rig.search(narrowed).await));

    rig.network.isolate(&rig.nodes[2].address);
    rig.commit(Command::RemoveSource { id: rig.source("web") }).await;
    assert!(only_auth(rig.search(page(5000, cursor)).await));
}

#[tokio::test(start_paused = true)]
async fn a_limit_names_the_older_lines_of_a_damaged_segment_too() {
    let mut rig = Rig::new(1).await;
    let metas = rig.publish(vec![vec![file(0, 20, 0..100)], vec![file(1, 20, 500..600)]]).await;
    rig.commit(Command::MarkDamaged { segment: metas[0].id, cause: "a test".into() }).await;
    rig.search(page(3, None))
        .await
        .assert_honestly_partial(&scan(&rig.entries, |entry| entry.address == BUSY));
}

/// The collector may have decided before it heard of the page's pin, or after the pin had lapsed.
#[tokio::test(start_paused = true)]
async fn a_page_whose_segments_are_collected_under_it_is_refused() {
    let mut rig = Rig::new(2).await;
    let inputs = rig.publish((0..4).map(|n| vec![file(n, 40, 0..1000)]).collect()).await;
    let cursor = rig.search(page(30, None)).await.summary.cursor;
    rig.merge(&inputs).await;
    for object in inputs.iter().flat_map(|meta| &meta.objects) {
        let key = format!("index/{}", object.key(spoor_model::ObjectKind::Segment));
        object_store::ObjectStoreExt::delete(&rig.bucket, &key.into()).await.unwrap();
    }
    let refusal = rig.nodes[0].searcher.search(page(100, cursor.clone())).await.err();
    assert!(matches!(refusal, Some(SearchError::CursorExpired)), "{refusal:?}");

    // One that is slow has begun by then, with its progress.
    rig.faulty.set_faults(Faults {
        stall_rate: 1.0,
        stall: std::time::Duration::from_secs(3),
        ..Faults::s3()
    });
    let events = rig.nodes[1].searcher.search(page(100, cursor)).await.unwrap();
    let last = events.collect::<Vec<_>>().await.pop();
    assert!(
        matches!(&last, Some(Event::Error { error }) if *error == SearchError::CursorExpired.to_string()),
        "{last:?}"
    );
}

/// As on a node that was paused until its pins lapsed. The lines can be read, so no gap may stand for them.
#[tokio::test(start_paused = true)]
async fn an_answer_whose_segments_are_collected_after_its_first_lines_fails_and_the_next_is_whole() {
    let mut rig = Rig::new(1).await;
    // In segments this large, the older blocks are looked up only once the newer ones have been sent.
    let files = |half: u64| {
        (half * 40..half * 40 + 40).map(|n| in_time_order(file(n, 400, n as i64 * 50..n as i64 * 50 + 50)))
    };
    let inputs = rig.publish(vec![files(0).collect(), files(1).collect()]).await;
    let tuning = Tuning { workers: Some(1), ..Tuning::default() };
    let asked = SearchRequest { limit: Some(100_000), tuning, ..request("*") };
    let mut events = rig.nodes[0].searcher.search(asked.clone()).await.unwrap();
    while !matches!(events.next().await.unwrap(), Event::Line(_)) {}
    rig.merge(&inputs).await;
    for object in inputs.iter().flat_map(|meta| &meta.objects) {
        let key = format!("index/{}", object.key(spoor_model::ObjectKind::Segment));
        object_store::ObjectStoreExt::delete(&rig.bucket, &key.into()).await.unwrap();
    }
    let last = events.collect::<Vec<_>>().await.pop();
    assert!(
        matches!(&last, Some(Event::Error { error }) if *error == SearchError::SnapshotCollected.to_string()),
        "{last:?}"
    );
    rig.search(asked).await.assert_exact(&scan(&rig.entries, |_| true));
}

#[tokio::test(start_paused = true)]
async fn a_cursor_outlives_the_rebuilding_of_a_lost_segment() {
    let mut rig = Rig::new(2).await;
    let lost = rig.publish((0..4).map(|n| vec![file(n, 40, 0..1000)]).collect()).await.remove(0);
    let expected = scan(&rig.entries, |entry| entry.address == BUSY);
    let cursor = rig.search(page(30, None)).await.summary.cursor;
    for object in lost.objects {
        object_store::ObjectStoreExt::delete(&rig.bucket, &crate::rig::index_path(object)).await.unwrap();
    }
    rig.commit(Command::MarkDamaged { segment: lost.id, cause: "a test".into() }).await;
    rig.publish(vec![vec![file(0, 40, 0..1000)]]).await;
    rig.commit(Command::Merge { inputs: vec![lost.id], output: None, dropped: Vec::new() }).await;
    let rest = rig.search(page(100, cursor)).await;
    rest.assert_honestly_partial(&expected[30..]);
    assert!(rest.lines.len() >= 30);
    rig.search(page(100, None)).await.assert_exact(&expected);
}

#[tokio::test(start_paused = true)]
async fn the_gap_of_a_segment_shrinks_as_it_is_rebuilt_but_not_for_an_earlier_cursor() {
    for is_given_up in [false, true] {
        let mut rig = Rig::new(2).await;
        let lost = rig.publish(vec![vec![file(0, 40, 0..100), file(3, 40, 500..600)]]).await.remove(0);
        rig.publish(vec![vec![file(6, 40, 900..1000)]]).await;
        for object in lost.objects {
            object_store::ObjectStoreExt::delete(&rig.bucket, &crate::rig::index_path(object)).await.unwrap();
        }
        rig.commit(Command::MarkDamaged { segment: lost.id, cause: "a test".into() }).await;
        if is_given_up {
            rig.commit(Command::MarkLost { segment: lost.id }).await;
        }
        let cursor = rig.search(page(5, None)).await.summary.cursor;

        rig.publish(vec![vec![file(3, 40, 500..600)]]).await;
        let unrebuilt = Unrebuilt { before: at(100), ..Unrebuilt::NOTHING };
        let registers = vec![unrebuilt.update(&rig.nodes[0].catalog.latest(), lost.id)];
        rig.commit(Command::Transact { registers, alerts: Vec::new() }).await;
        let since = |second| scan(&rig.entries, |entry| entry.address == BUSY && entry.second >= second);
        rig.search(SearchRequest { from: Some(at(100)), ..request(BUSY) }).await.assert_exact(&since(100));
        let all = rig.search(request(BUSY)).await;
        all.assert_honestly_partial(&since(0));
        assert!(all.summary.uncovered.iter().all(|gap| gap.to <= at(100)));
        rig.search(page(100, cursor)).await.assert_honestly_partial(&since(0)[5..]);
    }
}

#[tokio::test(start_paused = true)]
async fn more_lost_segments_than_can_be_listed_are_all_named_and_cost_no_request() {
    let mut rig = Rig::new(1).await;
    let lost = rig.publish((0..100).map(|n| vec![file(n as u64, 4, n * 10..n * 10 + 5)]).collect()).await;
    for segment in lost.iter().map(|meta| meta.id) {
        rig.commit(Command::MarkDamaged { segment, cause: "a test".into() }).await;
        rig.commit(Command::MarkLost { segment }).await;
    }
    let answer = rig.search(request(BUSY)).await;
    answer.assert_honestly_partial(&scan(&rig.entries, |entry| entry.address == BUSY));
    assert_eq!(answer.summary.stats.store_requests, 0);
    rig.search(SearchRequest { from: Some(at(1_000)), ..request(BUSY) }).await.assert_exact(&[]);
}

#[tokio::test(start_paused = true)]
async fn the_sources_that_hunts_share_follow_each_addition_and_removal() {
    let mut rig = Rig::with_own_reads(1).await;
    rig.publish((0..9).map(|n| vec![file(n, 20, 0..1000)]).collect()).await;
    let (gone, searcher) = (rig.entries[0].source, &rig.nodes[0].searcher);
    rig.search(request(BUSY)).await.assert_exact(&scan(&rig.entries, |it| it.address == BUSY));
    rig.add_source("later").await;
    assert!(searcher.explain(request(BUSY)).await.unwrap().sources.contains(&"later".into()));
    rig.commit(Command::RemoveSource { id: rig.source(gone) }).await;
    rig.search(request(BUSY))
        .await
        .assert_exact(&scan(&rig.entries, |it| it.address == BUSY && it.source != gone));
    assert!(!searcher.explain(request(BUSY)).await.unwrap().sources.contains(&gone.into()));
}
