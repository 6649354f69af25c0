//! A match is kept however late the rest of its window comes, unless a retention of alerts has passed it.

use spoor_alerts::AlertFilter;
use spoor_model::ObjectKind;

use super::cases::{NONE, a, count, crowd};
use super::rig::{EPOCH, Rig};
use crate::fixture::{Cluster, seconds};

const DAY: i64 = 86_400;

/// Old matches are worth a page as soon as there are a few.
async fn with_small_pages(rules: &str) -> Rig {
    Rig::with(1, rules, |config| config.counting_page_bytes = 4_000).await
}

#[tokio::test(start_paused = true)]
async fn a_file_that_comes_over_a_day_late_is_counted_with_the_rest_of_its_window() {
    let ceiling = count("< 2").replace("id: r", "id: few");
    let mut rig = with_small_pages(&format!("{}---\n{ceiling}", count(">= 3"))).await;
    let faults = [("none", 0), ("restart", 1_000), ("lost page", 2_000), ("lost windows", 3_000)];
    for (_, at) in faults {
        rig.land(&(a("busy", at..at + 2) + &a("quiet", at..at + 2) + &a("alerted", at..at + 3))).await;
    }
    seconds(26.0 * 3600.0).await;
    assert!(rig.pages().await.len() >= 2);
    for (done, (fault, at)) in faults.into_iter().enumerate() {
        rig.suffer(fault).await;
        rig.land(&(a("busy", [at + 30]) + &a("quiet", [at + 62]) + &a("alerted", at + 3..at + 6))).await;
        assert_eq!(rig.outcome().await, [vec!["alerted 3"; 4], vec!["busy 3"; done + 1]].concat(), "{fault}");
        let few = rig.node.list(AlertFilter { rule: Some("few".into()), ..Default::default() }).await;
        assert!(few.len() == done + 1 && few.iter().all(|it| it.raw.contains("quiet")), "{fault}");
        assert!(rig.status().await.not_judged.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn live_matches_of_a_busy_group_leave_its_history_in_the_store() {
    let mut rig = with_small_pages(&count("< 2")).await;
    rig.land(&a("busy", 0..500)).await;
    seconds(26.0 * 3600.0).await;
    let pages = rig.pages().await;
    assert!(pages.len() > 5);
    // Reading any of them would show as a loss.
    for _ in &pages {
        rig.lose_a_page().await;
    }
    rig.suffer("restart").await;
    rig.land(&a("busy", [2 * DAY])).await;
    assert_eq!((rig.outcome().await, rig.status().await.last_loss), (vec!["busy 1".to_owned()], None));
}

#[tokio::test(start_paused = true)]
async fn a_long_history_is_not_read_again_for_a_page_that_is_missing_for_a_moment() {
    let mut rig = Rig::with(1, &count(">= 2"), |config| config.counting_bytes = 0).await;
    for user in 0..210 {
        rig.node.land(&format!("u{user}.json"), &a(&format!("u{user}"), [10])).await;
    }
    seconds(60.0).await;
    let page = rig.pages().await[0].key(ObjectKind::Blob);
    let all_again = crowd(210);
    tokio::join!(rig.cluster.lie_about(&page, None, 20.0), rig.node.land("again.json", &all_again));
    rig.land(&a("last", 0..2)).await;
    assert_eq!((rig.outcome().await.len(), rig.status().await.last_loss), (211, None));
}

#[tokio::test(start_paused = true)]
async fn small_pages_are_merged() {
    let mut rig = Rig::with(1, &count(">= 2"), |config| config.counting_page_bytes = 10_000).await;
    for user in 0..60 {
        rig.land(&a(&format!("u{user}"), [10])).await;
        seconds(650.0).await;
    }
    seconds(26.0 * 3600.0).await;
    assert!((1..=16).contains(&rig.pages().await.len()));
    rig.land(&crowd(60)).await;
    assert_eq!(rig.outcome().await.len(), 60);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_raises_nothing_for_old_windows_that_a_new_condition_would_meet() {
    let mut rig = Rig::new(&count("< 2")).await;
    rig.land(&a("old", 0..2)).await;
    seconds(3_600.0).await;
    rig.land(&a("recent", 0..5)).await;
    seconds(3_600.0).await;
    assert!(rig.save(&count("< 3")).await);
    rig.land(&a("waiting", 0..2)).await;
    rig.lose_windows().await;
    assert_eq!(rig.outcome().await, ["waiting 2"]);
}

#[tokio::test(start_paused = true)]
async fn what_has_passed_the_retention_of_alerts_is_forgotten_and_not_taken_for_none() {
    for (condition, expected) in [("< 2", &["elsewhere 1"][..]), (">= 3", &NONE)] {
        let mut cluster = Cluster::with_one_clock(1);
        cluster.config.counting_page_bytes = 4_000;
        let mut rig = Rig::on(cluster, &(count(condition) + "---\nid: each\nquery: a=true\n")).await;
        rig.node.keep_alerts_for(Some(1)).await;
        // The one that is dated far ahead must keep no batch from expiring.
        rig.land(&(a("busy", [0, 1]) + &a("ahead", [9_000 * DAY; 2]))).await;
        seconds(26.0 * 3600.0).await;
        assert_eq!(rig.node.list(AlertFilter::default()).await, []);
        rig.land(&(a("busy", [30]) + &a("elsewhere", [9_000]))).await;
        assert_eq!(rig.outcome().await, expected);
        assert_eq!(rig.status().await.not_judged["r"], 1, "{condition}");
    }
}

#[tokio::test(start_paused = true)]
async fn old_matches_of_many_dates_withhold_no_verdict_between_them() {
    let mut rig = Rig::new(&count("< 3")).await;
    rig.land(&a("ann", [2, 4, 10, 20, 30, 40, 50, 60, 70].into_iter().flat_map(|day| [day * DAY; 3]))).await;
    seconds((3 * DAY) as f64).await;
    rig.land(&a("ann", [3 * DAY])).await;
    assert_eq!(rig.outcome().await, ["ann 1"]);
}

#[tokio::test(start_paused = true)]
async fn nor_do_those_of_past_and_future_dates() {
    let mut rig = Rig::new(&count("< 3")).await;
    let today = rig.node.environment.now().seconds() - EPOCH;
    let days = (-200..0).map(|at| at * 10).chain([2, 4]).chain((1..200).map(|at| at * 10));
    rig.land(&a("ann", days.flat_map(|day| [today + day * DAY; 3]))).await;
    seconds((3 * DAY) as f64).await;
    rig.land(&a("ann", [today + 3 * DAY])).await;
    assert_eq!(rig.outcome().await, ["ann 1"]);
}

#[tokio::test(start_paused = true)]
async fn nor_do_those_of_thousands_of_future_dates() {
    for retention in [None, Some(1)] {
        let mut rig = Rig::new(&count("< 3")).await;
        rig.node.keep_alerts_for(retention).await;
        let then = rig.node.environment.now().seconds() - EPOCH + 26 * 3600;
        let times = [-300, 300].into_iter().chain((1..8300).map(|at| at * 900 + 300));
        rig.land(&a("ann", times.flat_map(|time| [then + time; 3]))).await;
        seconds(26.0 * 3600.0 - 600.0).await;
        rig.land(&a("ann", [then])).await;
        assert_eq!(rig.outcome().await, ["ann 1"]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_alert_outlasts_the_retention_while_its_rule_has_older_matches() {
    let mut rig = Rig::on(Cluster::with_one_clock(1), &count(">= 3").replace("1m", "7d")).await;
    rig.node.alerts.set_retention_days(Some(1)).await.unwrap();
    rig.land(&(a("ann", 0..2) + &a("bob", 0..3))).await;
    seconds(26.0 * 3600.0).await;
    assert_eq!(rig.so_far().await, ["bob 3"]);
}
