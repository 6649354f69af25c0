//! Indexing again tells a rule's new matches from its old ones, whatever has become of those.

use futures::{StreamExt, TryStreamExt};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use spoor_alerts::RuleFile;
use spoor_model::{SourceId, TimeRange, Timestamp};

use crate::cluster::Cluster;
use crate::finding::land;
use crate::format_5::{in_format_5, replace_node};
use crate::rereading::with_copies;
use crate::streams::Site;

const WIDER: &str = "id: evil\nquery: evil OR worse";

fn line(second: i64, text: &str) -> String {
    format!("{} {text}\n", Timestamp::from_seconds(1_772_359_200 + second))
}

async fn save(cluster: &Cluster, text: &str) {
    let file = RuleFile { name: String::new(), text: text.into() };
    cluster.node().alerts.rules().add(vec![file]).await.unwrap();
}

async fn lose_alerts(cluster: &Cluster) {
    let batches = cluster.index.list(Some(&"alerts".into())).map_ok(|it| it.location).boxed();
    cluster.index.delete_stream(batches).try_collect::<Vec<_>>().await.unwrap();
}

async fn alerts_after_reindex(cluster: &Cluster, source: SourceId) -> u64 {
    cluster.node().indexer.reindex(source, TimeRange::ALL).await.unwrap();
    let mut changes = cluster.node().catalog.changes();
    drop(changes.wait_for(|it| it.source(source).unwrap().reindexing.is_done()).await);
    cluster.node().catalog.latest().alert_count()
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_alerts_hide_no_new_match_of_their_rule() {
    let cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    let source = cluster.add_source().await.id;
    for (key, alerts) in [("few.log", 1), ("storm.log", 2_000)] {
        cluster.put(key, format!("evil {key}\n").repeat(alerts) + "worse\n").await;
        cluster.settle().await;
    }
    lose_alerts(&cluster).await;
    save(&cluster, WIDER).await;
    assert_eq!(alerts_after_reindex(&cluster, source).await, 2_003);
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_do_those_of_many_commits_in_lines_that_were_trimmed_off() {
    let cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    let source = with_copies(&cluster).await;
    let of = |second| line(second, if second == 0 { "worse" } else { "evil" });
    for seconds in (2..=67).map(|end| 0..end).chain(std::iter::once(60..68)) {
        cluster.put("app.log", String::from_iter(seconds.map(of))).await;
        cluster.settle().await;
    }
    save(&cluster, WIDER).await;
    for _ in 0..2 {
        assert_eq!(alerts_after_reindex(&cluster, source).await, 68);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_lines_that_a_trim_divided_have_a_match_each() {
    let cluster = Cluster::of(1).await;
    let source = with_copies(&cluster).await;
    let of = |second| if second % 10 == 2 { line(2, "evil") } else { line(second, "fine") };
    for seconds in [0..10, 0..20, 8..21] {
        cluster.put("app.log", String::from_iter(seconds.map(of))).await;
        cluster.settle().await;
        save(&cluster, WIDER).await;
    }
    assert_eq!(cluster.node().catalog.latest().alert_count(), 1);
    for _ in 0..2 {
        assert_eq!(alerts_after_reindex(&cluster, source).await, 2);
    }
}

/// Its rule meets only some lines, since it comes and goes. What is trimmed off stays in a rest, or goes to an archive.
#[tokio::test(flavor = "multi_thread")]
async fn so_have_those_of_a_log_that_slides_under_a_rule_that_comes_and_goes() {
    futures::future::join_all((0..6).map(slide)).await;
}

async fn slide(seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let cluster = Cluster::of(1).await;
    let source = with_copies(&cluster).await;
    let repeated = if seed.is_multiple_of(2) { line(2, "evil") } else { "evil\n".to_owned() };
    let of = |second| if second % 3 == 2 { repeated.clone() } else { line(second, "fine") };
    let (mut start, mut end) = (0, 12);
    for version in 0..6 {
        let query = if version > 0 && random.random() { "evil" } else { "worse" };
        save(&cluster, &format!("id: evil\nquery: {query}")).await;
        let trimmed = start..start + version.min(1) * 6 * random.random_range(0..2);
        (start, end) = (trimmed.end, end + 6);
        // Else the lines that it gains would be taken for the equal ones that it loses.
        for start in [trimmed.start, start] {
            cluster.put("app.log", String::from_iter((start..end).map(of))).await;
            cluster.settle().await;
        }
        if seed >= 3 && !trimmed.is_empty() {
            cluster.put(&format!("app.log.{version}"), String::from_iter(trimmed.map(of))).await;
            cluster.settle().await;
        }
    }
    save(&cluster, WIDER).await;
    for _ in 0..2 {
        assert_eq!(alerts_after_reindex(&cluster, source).await, end as u64 / 3, "seed {seed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_counted_matches_are_recorded_again_rather_than_hide_new_ones() {
    let cluster = Cluster::of(1).await;
    cluster.add_rule("evil").await;
    let reader = "id: c\ncorrelation: {type: event_count, rules: [evil], timespan: 1m, condition: {gte: 9}}";
    save(&cluster, reader).await;
    let source = cluster.add_source().await.id;
    cluster.put("a.log", "evil\nworse\n").await;
    cluster.settle().await;
    cluster.node().alerts.rules().remove(["c".to_owned()]).await.unwrap();
    lose_alerts(&cluster).await;
    save(&cluster, WIDER).await;
    for _ in 0..2 {
        assert_eq!(alerts_after_reindex(&cluster, source).await, 2);
    }
    assert_eq!(cluster.alerts().await, [("a.log".into(), 1, true), ("a.log".into(), 2, true)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_records_what_only_its_reading_finds_and_none_of_the_lost_alerts() {
    let mut cluster = in_format_5().await;
    save(&cluster, "id: guest\nquery: '\"ann@evil.com\"'").await;
    let reader = "id: c\ncorrelation: {type: event_count, rules: [guest], timespan: 1m, condition: {gte: 9}}";
    save(&cluster, reader).await;
    let source = cluster.add_source().await.id;
    cluster.put("a.log", "by ann@evil.com\nby ann_evil.com#EXT#@corp.onmicrosoft.com\n").await;
    cluster.settle().await;
    cluster.node().alerts.rules().remove(["c".to_owned()]).await.unwrap();
    lose_alerts(&cluster).await;
    replace_node(&mut cluster).await;
    cluster.settle().await;
    assert_eq!(cluster.alerts().await, [("a.log".into(), 2, true)]);
    assert_eq!(alerts_after_reindex(&cluster, source).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_lines_in_parts_that_all_have_unrelated_names_have_a_match_each() {
    let site = Site::without_source(|_| {}).await;
    let (source, cluster) = (site.add_source(Default::default()).await.id, &site.cluster);
    let text = |seconds: std::ops::Range<i64>| {
        String::from_iter(seconds.map(|it| if it % 10 == 2 { line(2, "worse") } else { line(it, "fine") }))
    };
    for end in [10, 20] {
        std::fs::write(site.path("app.log"), text(0..end)).unwrap();
        cluster.settle().await;
        save(cluster, WIDER).await;
    }
    land(&site.path("app.log"), text(8..20));
    cluster.settle().await;
    land(&site.path("app.log.1"), text(0..8));
    cluster.settle().await;
    for (from, to) in [("app.log.1", "first"), ("app.log", "second")] {
        std::fs::rename(site.path(from), site.path(to)).unwrap();
        cluster.settle().await;
    }
    assert_eq!(Vec::from_iter(cluster.ledger().await), [("first".into(), Ok(8)), ("second".into(), Ok(12))]);
    assert_eq!(cluster.node().catalog.latest().alert_count(), 1);
    for _ in 0..2 {
        assert_eq!(alerts_after_reindex(cluster, source).await, 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_counted_matches_of_an_unchanged_rule_are_recorded_again_once() {
    let cluster = Cluster::of(1).await;
    save(&cluster, "id: burst\nwindow: 1d\nquery: 'wipe | count | where count >= 5'").await;
    let source = cluster.add_source().await.id;
    cluster.put("a.log", line(0, "wipe") + &line(1, "wipe")).await;
    cluster.settle().await;
    lose_alerts(&cluster).await;
    for _ in 0..2 {
        assert_eq!(alerts_after_reindex(&cluster, source).await, 0);
        assert_eq!(cluster.index.list(Some(&"alerts".into())).count().await, 1);
    }
}
