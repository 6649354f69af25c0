//! Logs that are seen, or cut, in the middle of a record. A test's first assertion is its control.

use std::fs;

use spoor_alerts::RuleFile;
use spoor_model::{CopyPolicy, SourceSettings, TimeRange};

use crate::cluster::eventually;
use crate::finding::land;
use crate::streams::{Site, alerts, dated, totals};

async fn save_rules(site: &Site, text: &str) {
    let file = RuleFile { name: "rules.yml".into(), text: text.into() };
    site.cluster.node().alerts.rules().add(vec![file]).await.unwrap();
}

/// Its writer pauses after so many bytes, for longer than half a record is held back.
async fn write_with_a_pause(site: &Site, text: &str, bytes: usize) {
    for text in [&text[..bytes], text] {
        fs::write(site.path("app.log"), text).unwrap();
        site.cluster.settle().await;
    }
}

async fn copying_site() -> Site {
    let (site, mut settings) = (Site::without_source(|_| {}).await, SourceSettings::default());
    settings.read.copy = CopyPolicy::Always;
    site.add_source(settings).await;
    site
}

fn document(minute: u32, word: &str) -> String {
    format!(
        "{{\n  \"ts\": \"2026-03-01T10:{minute:02}:00Z\",\n  \"cmd\": \"{word}\",\n  \"user\": \"ann\"\n}}\n"
    )
}

/// A line and a document, each with where its writer stops: just before the word that would keep it from matching.
fn records_with_a_stop() -> [(String, usize); 2] {
    [dated(1, "mimikatz by ann"), document(1, "mimikatz")]
        .map(|text| (text.clone(), text.find("ann").unwrap()))
}

/// Nothing tells a writer that has ended in the middle of a record from one that will go on.
#[tokio::test(flavor = "multi_thread")]
async fn half_a_record_that_stands_still_alerts_whether_or_not_its_writer_goes_on() {
    for (text, stop) in records_with_a_stop() {
        for last_version in [&text[..stop], &text] {
            let site = Site::new().await;
            save_rules(&site, "id: r\nquery: mimikatz NOT ann").await;
            write_with_a_pause(&site, last_version, stop).await;
            assert_eq!(site.alerts().await.len(), 1, "{last_version}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_with_more_patience_waits_for_the_rest_of_a_record() {
    for (text, stop) in records_with_a_stop() {
        let (site, hasty) = (Site::without_source(|_| {}).await, tempfile::tempdir().unwrap());
        site.add_source(SourceSettings { writer_patience_seconds: Some(3_600), ..Default::default() }).await;
        let indexer = &site.cluster.node().indexer;
        indexer.add_source("hasty", hasty.path().to_str().unwrap(), Default::default()).await.unwrap();
        save_rules(&site, "id: r\nquery: mimikatz NOT ann").await;
        land(&site.path("patient.log"), &text[..stop]);
        // Two in a row outlast the node's own patience with the first file.
        for (count, name) in [(1, "first.log"), (2, "second.log")] {
            land(&hasty.path().join(name), &text[..stop]);
            eventually(async || site.cluster.alerts().await.len() >= count).await;
        }
        fs::write(site.path("patient.log"), &text).unwrap();
        assert_eq!(totals(&site.cluster).await.records, 1);
        let files = Vec::from_iter(site.cluster.alerts().await.into_iter().map(|(file, ..)| file));
        assert_eq!(files, ["first.log", "second.log"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_half_written_line_counts_once_although_another_rules_value_was_cut() {
    let run = async |fields: &[&str]| {
        let site = Site::new().await;
        let mut rules = "id: failed\ndetection: {s: {result: failure}, condition: s}\n".to_owned();
        for field in fields {
            let count = format!("rules: [failed], group-by: [{field}], timespan: 5m, condition: {{gte: 2}}");
            rules += &format!("---\nid: {field}\ncorrelation: {{type: event_count, {count}}}\n");
        }
        save_rules(&site, &rules).await;
        let line = dated(1, "result=failure user=eve end=yes");
        write_with_a_pause(&site, &line, line.len() - 3).await;
        let source = site.cluster.node().catalog.latest().source_named("logs").unwrap().source.id;
        site.cluster.node().indexer.reindex(source, TimeRange::ALL).await.unwrap();
        site.cluster.settle().await;
        // Matches are counted in the order of their commits.
        let later = ["a", "b"].map(|end| dated(1, &format!("result=failure user=bob end={end}")));
        land(&site.path("later.log"), later.concat());
        eventually(async || alerts(&site.cluster).await.iter().any(|it| it.contains("bob"))).await;
        Vec::from_iter(alerts(&site.cluster).await.into_iter().filter(|it| it.contains("eve")))
    };
    let (alone, beside_another) = tokio::join!(run(&["user"]), run(&["user", "end"]));
    assert_eq!(alone, [""; 0]);
    assert_eq!(beside_another, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn finishing_half_a_document_pages_no_newer_rule_for_the_documents_before_it() {
    let run = async |missing: usize| {
        let (site, text) = (Site::new().await, document(1, "worse") + &document(2, "fine"));
        fs::write(site.path("app.log"), &text[..text.len() - missing]).unwrap();
        site.cluster.settle().await;
        site.cluster.add_rule("worse").await;
        fs::write(site.path("app.log"), text + &document(3, "worse")).unwrap();
        site.alerts().await.iter().filter(|it| !it.starts_with("old: ")).count()
    };
    let (whole, half) = tokio::join!(run(0), run(10));
    assert_eq!(whole, 1);
    assert_eq!(half, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn half_a_saved_record_at_the_end_of_a_copy_is_not_counted() {
    let run = async |record: fn(u32, &str) -> String, missing: usize| {
        let site = copying_site().await;
        let text = |count| String::from_iter((0..count).map(|it| record(it, "a long deed")));
        land(&site.path("app.log"), text(10));
        site.cluster.settle().await;
        land(&site.path("app.log.1"), &text(10)[..text(6).len() - missing]);
        fs::write(site.path("app.log"), "").unwrap();
        let totals = totals(&site.cluster).await;
        (totals.records, totals.files_failed)
    };
    let (whole, line, indented) = tokio::join!(run(document, 0), run(dated, 8), run(document, 8));
    assert_eq!(whole, (10, 0));
    assert_eq!([line, indented], [(10, 0); 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archived_start_doubles_no_record_of_several_lines() {
    let run = async |record: fn(u32, &str) -> String| {
        let text = |minutes: std::ops::Range<u32>| String::from_iter(minutes.map(|it| record(it, "evil")));
        let mut site = copying_site().await;
        land(&site.path("a.log"), text(0..40));
        site.cluster.settle().await;
        site.cluster.kill(0);
        land(&site.path("a.log.1"), text(0..25));
        fs::write(site.path("a.log"), text(25..45)).unwrap();
        site.cluster.add_node(|_| {}).await;
        (totals(&site.cluster).await.records, site.alerts().await.len())
    };
    let (lines, documents) = tokio::join!(run(dated), run(document));
    assert_eq!(lines, (45, 45));
    assert_eq!(documents, (45, 45));
}
