//! Matches that indexing again gives, beside those that were counted.

use super::cases::{NONE, a, add_the_source_again, b, correlation, count};
use super::edits::SETUPS;
use super::rig::Rig;
use crate::fixture::{Landing, seconds};

async fn land(rig: &Rig, key: &str, text: &str, landing: Landing) {
    rig.node.land_under(None, "logs", (key, 0), text, landing).await;
    seconds(10.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_match_that_is_recorded_again_under_another_name_counts_once() {
    // The last setup scans its window, and then knows a line by its number.
    for (setup, lines_before) in SETUPS.into_iter().zip([1, 1, 1, 0]) {
        for fault in ["none", "restart", "lost windows"] {
            let mut rig = Rig::with(1, &count(">= 5"), setup).await;
            rig.land(&a("ann", [0, 0, 1])).await;
            let text = b("bob", 0).repeat(lines_before) + &a("ann", [0, 0, 1, 2]);
            land(&rig, "renamed", &text, Landing::InPlaceOfLost).await;
            rig.suffer(fault).await;
            assert_eq!(rig.outcome().await, NONE, "{fault}");
            rig.land(&a("ann", [2])).await;
            assert_eq!(rig.outcome().await, ["ann 5"], "{fault}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_new_settings_give_another_time() {
    let rig = Rig::new(&count(">= 3").replace("1m", "1d")).await;
    let line = |second| format!("{{\"time\":\"2026-03-01 10:00:0{second}\",\"user\":\"ann\",\"a\":true}}\n");
    land(&rig, "a.json", &(line(0) + &line(1)), Landing::Live).await;
    let id = rig.node.catalog.latest().source_named("logs").unwrap().source.id;
    let mut settings = spoor_model::SourceSettings::default();
    settings.read.timezone = Some("Europe/Paris".into());
    let update = spoor_catalog::Command::UpdateSource { id, replaces: Default::default(), settings };
    rig.node.catalog.commit(update).await.unwrap();
    land(&rig, "a.json.1", &(line(0) + &line(1)), Landing::InPlaceOfLost).await;
    assert_eq!(rig.outcome().await, NONE);
    land(&rig, "b.json", &line(2), Landing::Live).await;
    assert_eq!(rig.outcome().await, ["ann 3"]);
}

#[tokio::test(start_paused = true)]
async fn a_window_that_only_a_new_reading_completes_is_historical() {
    let inner = count(">= 3").replace("id: r", "---\nid: inner");
    let nested = correlation("type: temporal, rules: [inner, b]") + &inner;
    let sequence = correlation("type: temporal_ordered, rules: [b, a]");
    for (rules, live, expected) in [
        (count(">= 3"), a("ann", [0, 1]), "ann 3h"),
        (count("= 3"), a("ann", [0, 1]), "ann 3h"),
        (nested, a("ann", [0, 1]) + &b("ann", 1), "ann 2h"),
        (sequence, b("ann", 1), "ann 2h"),
    ] {
        for setup in &SETUPS[..3] {
            let mut rig = Rig::with(1, &rules, setup).await;
            rig.land(&live).await;
            assert_eq!(rig.outcome().await, NONE);
            land(&rig, "old", &a("ann", [2]), Landing::NewReading).await;
            assert_eq!(rig.outcome().await, [expected], "{rules}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn live_matches_that_await_their_verdict_or_come_later_still_page() {
    let mut rig = Rig::new(&count("= 3")).await;
    rig.land(&a("ann", [0, 1])).await;
    land(&rig, "old", &a("ann", [2]), Landing::NewReading).await;
    assert_eq!(rig.outcome().await, ["ann 3"]);

    let mut rig = Rig::new(&count(">= 3")).await;
    rig.land(&a("ann", [0, 1])).await;
    land(&rig, "old", &a("ann", [2]), Landing::NewReading).await;
    rig.land(&a("ann", [3])).await;
    assert_eq!(rig.outcome().await, ["ann 3h", "ann 4"]);
}

#[tokio::test(start_paused = true)]
async fn another_hosts_equal_lines_count_after_their_source_is_added_again() {
    for (key, expected) in [
        ("db7.json", &["ann 4"][..]),
        ("db7.json.1", &["ann 4"]),
        ("web1.json", &NONE),
        ("web1.json.1", &NONE),
        ("web1.json-20260301.gz", &NONE),
    ] {
        let rig = Rig::new(&count(">= 4")).await;
        land(&rig, "web1.json", &a("ann", 0..2), Landing::Live).await;
        add_the_source_again(&rig, Default::default()).await;
        land(&rig, key, &a("ann", 0..2), Landing::Live).await;
        assert_eq!(rig.outcome().await, expected, "{key}");
    }
}
