//! After a retention is made longer, what had expired stays so, and what lands later is searchable.

use object_store::ObjectStoreExt;
use serde_json::json;
use spoor_catalog::Command;
use spoor_model::{SegmentMeta, SourceSettings};
use spoor_search::*;

use crate::logs::{BUSY, Entry, at, file, in_time_order, scan};
use crate::rig::{Answer, Rig, log_path, request};

async fn set_retention(rig: &Rig, days: u32) {
    let (id, catalog) = (rig.source("auth"), &rig.nodes[0].catalog);
    let replaces = catalog.latest().source(id).unwrap().source.settings.clone();
    let settings = SourceSettings { retention_days: Some(days), ..replaces.clone() };
    rig.commit(Command::UpdateSource { id, replaces: replaces.into(), settings }).await;
}

async fn keep_for(rig: &Rig, days: u32) {
    set_retention(rig, days).await;
    let (id, catalog) = (rig.source("auth"), &rig.nodes[0].catalog);
    if let Some(lengthening) = catalog.latest().source(id).unwrap().lengthening {
        rig.commit(Command::Lengthen { source: id, since: lengthening.since, expired: Vec::new() }).await;
    }
}

async fn expire(rig: &mut Rig, second: i64) {
    rig.commit(Command::Retain { source: rig.source("auth"), from: at(second) }).await;
    rig.entries.retain(|entry| entry.source != "auth" || entry.second >= second);
}

async fn assert_all_agree(rig: &Rig) {
    type Case = (&'static str, fn(&Entry) -> bool);
    let cases: [Case; 3] =
        [(BUSY, |entry| entry.address == BUSY), ("user3x", |entry| entry.user == "user3x"), ("*", |_| true)];
    for (query, matches) in cases {
        let expected = scan(&rig.entries, matches);
        let (count, first) = (expected.len(), expected.last().unwrap().0);
        rig.search(request(query)).await.assert_exact(&expected);
        let rows = async |stage| rig.search(request(&format!("{query} | {stage}"))).await.rows;
        assert_eq!(rows("count").await, [json!({ "count": count })]);
        assert_eq!(rows("stats min(@time) as first").await, [json!({ "first": first })]);
        for stage in ["count by @source", "histogram 1m"] {
            let sum: u64 = rows(stage).await.iter().map(|row| row["count"].as_u64().unwrap()).sum();
            assert_eq!(sum, count as u64, "{query} | {stage}");
        }
        if query != "*" {
            let asked = SweepRequest { indicators: vec![query.into()], ..Default::default() };
            let events = Answer::of(rig.nodes[0].searcher.sweep(asked).await.unwrap()).await.events;
            let is_right = |it: &IndicatorReport| (it.count, it.first_seen) == (count as u64, Some(first));
            assert!(events.iter().any(|event| matches!(event, Event::Indicator(it) if is_right(it))));
        }
    }
}

/// Files of `auth` that lie across second 800, in segments that they share with `web`.
async fn lengthened() -> (Rig, Vec<SegmentMeta>) {
    let mut rig = Rig::with_own_reads(2).await;
    let segment =
        |n| vec![file(n, 90, 0..1000), in_time_order(file(n + 2, 400, 0..2000)), file(n + 1, 90, 500..900)];
    let old = rig.publish([0, 4].map(segment).into()).await;
    keep_for(&rig, 1).await;
    expire(&mut rig, 800).await;
    keep_for(&rig, 2).await;
    (rig, old)
}

#[tokio::test(start_paused = true)]
async fn lines_counts_and_sweeps_leave_out_what_had_expired_through_merges_and_a_second_lengthening() {
    let (mut rig, old) = lengthened().await;
    assert_all_agree(&rig).await;
    let new = rig.publish([10, 12].map(|n| vec![file(n, 200, 100..1000)]).into()).await;
    assert_all_agree(&rig).await;
    rig.merge(&old).await;
    assert_all_agree(&rig).await;
    expire(&mut rig, 400).await;
    keep_for(&rig, 3).await;
    rig.merge(&new).await;
    rig.publish(vec![vec![file(14, 200, 0..1000)]]).await;
    assert_all_agree(&rig).await;
}

#[tokio::test(start_paused = true)]
async fn a_longer_retention_holds_for_a_new_file_before_the_bound_has_moved() {
    let mut rig = Rig::with_own_reads(2).await;
    let old = rig.publish([0, 2].map(|n| vec![file(n, 200, 0..1000), file(n + 4, 50, 0..500)]).into()).await;
    keep_for(&rig, 1).await;
    expire(&mut rig, 800).await;
    set_retention(&rig, 2).await;
    rig.publish(vec![vec![file(10, 200, 100..1000)]]).await;
    assert_all_agree(&rig).await;
    rig.merge(&old).await;
    assert_all_agree(&rig).await;
}

#[tokio::test(start_paused = true)]
async fn a_merge_of_expired_lines_with_kept_ones_as_old_is_refused() {
    let (mut rig, old) = lengthened().await;
    let new = rig.publish(vec![vec![file(10, 200, 100..1000)]]).await.remove(0);
    let mut output = old[0].clone();
    output.id.random += 1;
    let merge = Command::Merge { inputs: vec![old[0].id, new.id], output: Some(output), dropped: Vec::new() };
    let refusal = rig.nodes[0].catalog.commit(merge).await.unwrap_err();
    assert!(refusal.to_string().contains("mixes expired lines"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_cursor_finds_no_expired_line_in_segments_that_were_merged_away() {
    for merges_first in [true, false] {
        let mut rig = Rig::new(1).await;
        let old = rig.publish([0, 2].map(|n| vec![file(n, 200, 0..1000)]).into()).await;
        keep_for(&rig, 1).await;
        expire(&mut rig, 800).await;
        let cursor = rig.search(SearchRequest { limit: Some(5), ..request(BUSY) }).await.summary.cursor;
        for merges in [merges_first, !merges_first] {
            if merges { rig.merge(&old).await } else { keep_for(&rig, 2).await }
        }
        let rest = rig.search(SearchRequest { cursor, ..request(BUSY) }).await;
        rest.assert_exact(&scan(&rig.entries, |entry| entry.address == BUSY)[5..]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_expired_lines_of_a_deleted_file_are_no_gap() {
    let (rig, _) = lengthened().await;
    rig.bucket.delete(&log_path(&file(0, 1, 0..1)[0])).await.unwrap();
    let gaps = rig.search(request("*")).await.summary.uncovered;
    assert!(!gaps.is_empty() && gaps.iter().all(|gap| gap.from >= at(800)), "{gaps:?}");
}
